//! Dropping records, and getting their space back.

use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::storage::writes::WriteStore;
use quorate_protocol::storage::{Commit, Retain, Storage, Usage};
use quorate_store::{Opened, Options};

use crate::author::{Author, NAMESPACE, OTHER, finals, key};
use crate::harness::{Image, Model, eventually, listing, open, options, puts, stored_by};

fn keep(slots: impl Fn(usize) -> bool) -> Commit {
    Commit { keep_only: Some(SlotSet::from_fn(slots)), ..Commit::default() }
}

fn retain(namespace: Namespace, rule: Retain) -> Commit {
    Commit { retain: vec![(namespace, rule)], ..Commit::default() }
}

#[test]
fn a_slot_that_comes_back_has_only_what_was_written_since() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    // Too little is dropped for compaction to run, so only the rule keeps the records away.
    model.commit(&mut store, &puts(&mut author, 0..200, 100));
    model.commit(&mut store, &puts(&mut author, 0..2, 100));
    model.commit(&mut store, &keep(|kept| (0..2).all(|n| slot(&key(n).id) != kept)));
    let back = Commit { keep_only: keep(|_| true).keep_only, ..puts(&mut author, [1], 50) };
    model.commit(&mut store, &back);
    for _ in 0..3 {
        assert_eq!(store.reader.write(&key(0)), Ok(None));
        assert_eq!(store.reader.entry(&key(0)), None);
        assert_eq!(listing(&store.reader), model.fingerprints());
        let start = author.counter;
        model.commit(&mut store, &puts(&mut author, start..start + 50, 100));
        drop(store);
        store = open(dir.path());
        model.check(&store.reader);
    }
}

/// Every segment is nine parts [`NAMESPACE`] and one part [`OTHER`].
fn shared(store: &mut Opened, model: &mut Model) {
    let (mut author, mut other) = (Author::default(), Author::new(OTHER));
    for round in 0..40 {
        let mut commit = puts(&mut author, round * 9..round * 9 + 9, 300);
        commit.updates.extend(finals(other.batch([(round, 300)])));
        model.commit(store, &commit);
    }
}

#[test]
fn an_evicted_namespace_gives_its_space_back_even_from_segments_that_are_nearly_full() {
    for restarts in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let (mut store, mut model) = (open(dir.path()), Model::default());
        shared(&mut store, &mut model);
        drop(store);
        store = open(dir.path());
        let (before, image) = (store.reader.stats().disk_bytes, Image::of(dir.path()));
        model.commit(&mut store, &retain(OTHER, Retain::Nothing));
        assert_eq!(store.reader.write(&Key { namespace: OTHER, ..key(0) }), Ok(None));
        if restarts {
            drop(store);
            store = open(dir.path());
        }
        eventually(|| image.data_files().all(|(name, _)| !dir.path().join(name).exists()));
        assert!(store.reader.stats().disk_bytes < before);
        eventually(|| store.reader.usage(&OTHER) == Usage::default());
        model.check(&store.reader);
    }
}

#[test]
fn a_void_generation_is_dropped_for_good_and_its_files_go() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::new(OTHER));
    let (mut store, mut model) = (open(dir.path()), Model::default());
    for start in (0..100).step_by(10) {
        model.commit(&mut store, &puts(&mut author, start..start + 10, 300));
    }
    let old = store.reader.stats().disk_bytes;
    author.generation = 2;
    model.commit(&mut store, &puts(&mut author, 5..15, 300));
    model.commit(&mut store, &retain(OTHER, Retain::From(2)));
    model.commit(&mut store, &retain(OTHER, Retain::From(1)));
    eventually(|| store.reader.stats().disk_bytes < old / 5);
    author.generation = 1;
    model.commit(&mut store, &puts(&mut author, [50], 300));
    assert_eq!(store.reader.usage(&OTHER).keys, 10);
    model.check(&store.reader);
    drop(store);
    model.check(&open(dir.path()).reader);
}

#[test]
fn a_small_namespace_cannot_have_the_whole_log_rewritten() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    let mut other = Author::new(OTHER);
    for round in 0..10 {
        let mut commit = puts(&mut author, round * 100..round * 100 + 100, 100);
        commit.updates.extend(finals(other.batch([(round, 100)])));
        model.commit(&mut store, &commit);
    }
    let end = store.reader.feed_end();
    model.commit(&mut store, &retain(OTHER, Retain::From(2)));
    eventually(|| store.reader.usage(&OTHER) == Usage::default());
    // A later sweep ends only after the step of compaction that follows the first.
    model.commit(&mut store, &keep(|kept| kept != slot(&key(0).id)));
    eventually(|| store.reader.usages() == model.usages());
    assert_eq!(store.reader.feed_end(), end, "records were moved");
}

#[test]
fn keys_that_are_given_away_do_not_have_the_whole_log_rewritten() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, mut model) = (open(dir.path()), Model::default());
    shared(&mut store, &mut model);
    let end = store.reader.feed_end();
    // A later sweep ends only after the step of compaction that follows the first.
    for share in [8, 4] {
        model.commit(&mut store, &keep(|kept| kept % share != 0));
        eventually(|| store.reader.usages() == model.usages());
    }
    assert_eq!(store.reader.feed_end(), end, "records were moved");
    model.check(&store.reader);
}

#[test]
fn no_namespaces_generation_or_clock_spoils_anothers_bound() {
    const NAMESPACES: u64 = 10_000;
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let options = Options { min_segment_bytes: 1 << 20, ..options() };
    let mut store = quorate_store::open(&dir, options.clone()).unwrap();
    let mut commit = puts(&mut author, 0..10, 10);
    for number in 0..NAMESPACES {
        let mut other = Author::new(Namespace((number << 8 | 7).to_le_bytes()));
        (other.generation, other.counter) = (1 + number as u32 % 300, u64::MAX / 2);
        commit.updates.extend(finals(other.batch([(0, 10)])));
    }
    store.writer.commit(&commit, || Ok(())).unwrap();
    store.writer.commit(&Commit::default(), || Ok(())).unwrap();
    for _ in 0..3 {
        let bound = |key: &Key| store.reader.entry(key).unwrap().bound;
        assert!(
            (0..10).map(|n| bound(&key(n))).all(|it| (it.era.0, it.counter) == (1, author.counter))
        );
        for held in stored_by(&commit) {
            let (bound, ballot) = (bound(held.key()), held.header().ballot);
            assert!(ballot <= bound && ballot.era == bound.era);
        }
        assert_eq!(store.reader.usages().len() as u64, NAMESPACES + 1);
        assert_eq!(store.reader.usage(&NAMESPACE).keys, 10);
        drop(store);
        store = quorate_store::open(&dir, options.clone()).unwrap();
    }
}
