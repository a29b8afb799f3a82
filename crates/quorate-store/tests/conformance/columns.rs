//! The calls that answer a column of reads must agree with the general ones.

use std::fs::File;
use std::task::Poll;

use quorate_protocol::record::{Fingerprint, Key, MAX_CIPHERTEXT};
use quorate_protocol::storage::writes::WriteStore;
use quorate_protocol::storage::{Commit, Damaged, Retain, Storage};
use quorate_store::Reader;
use rustix::fs::{Advice, fadvise};

use crate::author::{Author, NAMESPACE, OTHER, finals, key};
use crate::harness::{Image, Model, eventually, open, puts, stored_by};

fn fingerprints_match(reader: &Reader, model: &Model, keys: &[Key]) -> bool {
    let mut found = vec![Fingerprint::NO_ANSWER];
    reader.fingerprints(keys, &mut found);
    let held = |key| model.records.get(key).map_or(Fingerprint::ABSENT, |it| it.rank().fingerprint);
    found[0] == Fingerprint::NO_ANSWER && found[1..].iter().copied().eq(keys.iter().map(held))
}

#[test]
fn a_column_has_each_keys_fingerprint_even_if_keys_repeat_or_were_just_dropped() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    let keys = Vec::from_iter((0..1500).map(|n| key(n / 3)));
    assert!(fingerprints_match(&store.reader, &model, &keys));
    model.commit(&mut store, &puts(&mut author, (0..500).step_by(2), 10));
    for length in [0, 1, 31, 32, 33, keys.len()] {
        assert!(fingerprints_match(&store.reader, &model, &keys[..length]));
    }
    let retain = vec![(NAMESPACE, Retain::Nothing)];
    model.commit(&mut store, &Commit { retain, ..Commit::default() });
    assert!(fingerprints_match(&store.reader, &model, &keys));
}

#[test]
fn a_column_misses_no_key_while_others_are_written() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    model.commit(&mut store, &puts(&mut author, 0..200, 10));
    let keys = Vec::from_iter((0..200).map(key));
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| {
            for first in (200..10_000).step_by(200) {
                store.writer.commit(&puts(&mut author, first..first + 200, 10), || Ok(())).unwrap();
            }
        });
        while !writing.is_finished() {
            assert!(fingerprints_match(&store.reader, &model, &keys));
        }
    });
}

#[test]
fn records_that_are_read_ahead_come_whether_near_apart_absent_or_cold() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    for start in (0..600).step_by(50) {
        model.commit(&mut store, &puts(&mut author, start..start + 60, start as usize * 4));
    }
    let keys = Vec::from_iter((0..700).chain((0..700).rev().step_by(3)).chain([5, 5]).map(key));
    drop(store);
    let store = open(dir.path());
    for file in std::fs::read_dir(&dir).unwrap() {
        _ = File::open(file.unwrap().path()).map(|file| fadvise(file, 0, None, Advice::DontNeed));
    }
    store.reader.read_ahead(&keys, 1 << 20);
    for key in &keys {
        let expected = Poll::Ready(model.records.get(key).map(|record| record.signed()));
        eventually(|| store.reader.try_write(key).unwrap() == expected);
    }
}

#[test]
fn a_value_is_its_records_version_and_ciphertext() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    let lengths = (0..2500).step_by(7).chain([MAX_CIPHERTEXT]);
    let mut records = author.batch((0..).zip(lengths));
    records.extend(Author::new(OTHER).batch([(0, 5), (1, 6)]));
    model.commit(&mut store, &Commit { updates: finals(records), ..Commit::default() });
    assert_eq!(store.reader.try_value(&key(u64::MAX)), Ok(Poll::Ready(None)));
    for (key, record) in model.records {
        let expected = Poll::Ready(Some(record.signed().write));
        eventually(|| store.reader.try_value(&key).unwrap() == expected);
    }
}

#[test]
fn a_value_with_a_flipped_bit_reports_damage() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let mut store = open(dir.path());
    let commit = puts(&mut author, [0], 300);
    Model::default().commit(&mut store, &commit);
    for (name, bytes) in Image::of(dir.path()).data_files() {
        let mut bytes = bytes.clone();
        let at = memchr::memmem::find(&bytes, stored_by(&commit)[0].ciphertext()).unwrap();
        bytes[at + 100] ^= 1;
        std::fs::write(dir.path().join(name), bytes).unwrap();
    }
    assert_eq!(store.reader.try_value(&key(0)), Err(Damaged::Record(key(0))));
    assert_eq!(store.reader.unreadable_tops(), [key(0)]);
}
