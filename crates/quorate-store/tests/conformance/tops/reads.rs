//! States, bounds and listings.

use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::storage::writes::{Change, WriteStore};
use quorate_protocol::storage::{Commit, Retain};
use quorate_protocol::time::SECOND;

use super::model::{Tops, list};
use super::{churn_away, commit_of, reopen, segments, storing, values};
use crate::author::{Author, NAMESPACE, OTHER, key};
use crate::harness::{eventually, open, puts};

#[test]
fn an_open_top_stays_open_when_it_is_moved_and_after_a_restart() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let mut store = open(dir.path());
    for (first, state) in [(0, State::Accepted), (2, State::Final), (4, State::Copied)] {
        model.commit(&mut store, &storing(values(first..first + 2, 1), state));
    }
    let first = segments(dir.path());
    churn_away(&mut store, &mut model, dir.path(), &first);
    let mut store = reopen(store, dir.path(), &model);
    assert_eq!(store.reader.open_tops().unwrap().len(), 4);

    // Only a change that names the very top counts.
    let named = values(0..1, 1).into_iter().chain(values(1..2, 2));
    let finals = named.map(|it| (*it.key(), Change::State(it.rank().fingerprint, State::Final)));
    model.commit(&mut store, &commit_of(finals));
    let store = reopen(store, dir.path(), &model);
    assert_eq!(store.reader.open_tops().unwrap().len(), 3);
}

#[test]
fn a_batch_turns_final_in_a_few_bytes() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let mut store = quorate_store::open(&dir, Default::default()).unwrap();
    let batch = values(0..256, 1);
    model.commit(&mut store, &storing(batch.clone(), State::Accepted));
    let before = store.reader.stats().disk_bytes;
    let finals =
        batch.iter().map(|it| (*it.key(), Change::State(it.rank().fingerprint, State::Final)));
    model.commit(&mut store, &commit_of(finals));
    assert!(store.reader.stats().disk_bytes - before < 200);
    reopen(store, dir.path(), &model);
}

#[test]
fn a_listing_passes_over_segments_below_its_ballot_and_gives_each_top_its_position() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let mut store = open(dir.path());
    for n in 0..20 {
        model.commit(&mut store, &storing(values(40 * n..40 * (n + 1), 10 * n), State::Final));
    }
    let store = reopen(store, dir.path(), &model);
    let (listed, stretches) = list(&store.reader, NAMESPACE, Ballot::at(Era::FIRST, 190 * SECOND));
    assert_eq!((listed.len(), stretches), (40, 6));
    assert!(listed.iter().all(|(key, entry)| store.reader.entry(key) == Some(*entry)));
    let (keys, entries): (Vec<_>, Vec<_>) = listed.iter().map(|it| (*it.0, Some(*it.1))).unzip();
    assert_eq!(store.reader.entries(&keys), entries);
    assert_eq!(list(&store.reader, OTHER, Ballot::ZERO).1, 1);
}

#[test]
fn a_stored_record_is_bounded_below_every_write_of_its_era() {
    let (dir, mut author, mut model) =
        (tempfile::tempdir().unwrap(), Author::default(), Tops::default());
    let (mut store, first) = (open(dir.path()), Ballot::first_of(Era::FIRST));
    author.counter = u64::MAX - 10;
    model.commit(&mut store, &puts(&mut author, 0..3, 10));
    assert!(store.reader.entry(&key(0)).unwrap().bound < first);
    model.commit(&mut store, &storing(values([3], 1), State::Final));
    model.check(&store.reader);
    assert_eq!(Vec::from_iter(list(&store.reader, NAMESPACE, first).0.into_keys()), [key(3)]);
}

#[test]
fn a_rule_for_generations_drops_no_write_and_brings_back_none() {
    let (dir, mut author, mut model) =
        (tempfile::tempdir().unwrap(), Author::default(), Tops::default());
    let mut store = open(dir.path());
    model.commit(&mut store, &storing(values(0..200, 1), State::Final));
    let record = author.batch([(0, 10)])[0].signed();
    model.commit(&mut store, &Commit::default());
    let mut store = reopen(store, dir.path(), &model);
    model.commit(&mut store, &storing(vec![author.loose(key(0), record)], State::Final));
    let retain = vec![(NAMESPACE, Retain::From(2))];
    model.commit(&mut store, &Commit { retain, ..Commit::default() });
    eventually(|| store.reader.entry(&key(0)).is_none());
    model.tops.remove(&key(0));
    reopen(store, dir.path(), &model);
}
