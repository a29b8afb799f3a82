//! Damage that touches only some records.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::storage::{Commit, Damaged, Retain, Storage};
use quorate_store::{Opened, Options};

use crate::author::{Author, NAMESPACE, key};
use crate::damage::filled;
use crate::harness::{Image, Model, eventually, listing, open, options, puts};

/// Stores again each record that can't be read, and returns how many there were.
pub fn mend(store: &mut Opened, model: &Model) -> usize {
    let is_bad = |key: &Key| store.reader.record(key) == Err(Damaged::Record(*key));
    let bad = model.records.values().filter(|record| is_bad(&record.key)).cloned();
    let commit = Commit { records: Author::default().verify(bad.collect()), ..Commit::default() };
    if !commit.records.is_empty() {
        store.writer.commit(&commit, || Ok(())).unwrap();
    }
    commit.records.len()
}

/// Flips a bit of the key's ciphertext in an open store, and returns its file.
fn rot(dir: &Path, model: &Model, key: &Key) -> PathBuf {
    let (image, ciphertext) = (Image::of(dir), &model.records[key].ciphertext);
    let ends = |bytes: &Vec<u8>| {
        let id =
            memchr::memmem::rfind(&bytes[..memchr::memmem::rfind(bytes, ciphertext)?], &key.id.0)?;
        Some(id + memchr::memmem::find(&bytes[id..], ciphertext)? + 100)
    };
    let found = image.data_files().filter_map(|(name, bytes)| Some((dir.join(name), ends(bytes)?)));
    let (path, at) = found.last().unwrap();
    let file = File::options().write(true).open(&path).unwrap();
    file.write_all_at(&[ciphertext[100] ^ 1], at as u64).unwrap();
    path
}

#[test]
fn a_bad_record_costs_only_its_block_and_is_mended_by_storing_it_again() {
    // In a sealed segment, and in the newest.
    for bad in [key(2), key(100)] {
        let (image, model) = filled();
        let dir = image.restore();
        let mut store = open(dir.path());
        let file = rot(dir.path(), &model, &bad);
        let (reader, fingerprint) = (store.reader.clone(), model.records[&bad].fingerprint());
        let mut found = Vec::new();
        reader.try_records(&[key(50), bad, key(51)], &mut found).unwrap();
        assert_eq!(found, [Some(model.records[&key(50)].clone())]);
        assert_eq!(reader.try_records(&[bad], &mut found), Err(Damaged::Record(bad)));
        assert_eq!(reader.try_value(&bad), Err(Damaged::Record(bad)));
        assert_eq!(reader.fingerprint(&bad), Err(Damaged::Record(bad)));
        assert_eq!(reader.record(&bad), Err(Damaged::Record(bad)));
        let mut column = Vec::new();
        reader.fingerprints(&[bad, key(50)], &mut column).unwrap();
        assert_eq!(column, [Some(Fingerprint::NO_ANSWER), Some(model.fingerprints()[&key(50)])]);
        assert!(reader.unreadable().contains(&(bad, fingerprint)));
        assert_eq!((listing(&reader), reader.usages()), (model.fingerprints(), model.usages()));

        assert!((1..=6).contains(&mend(&mut store, &model)));
        assert_eq!(reader.unreadable(), []);
        eventually(|| !file.exists());
        model.check(&reader);
        drop((store, reader));
        let store = open(dir.path());
        assert!(!store.damaged);
        model.check(&store.reader);
    }
}

#[test]
fn the_scrub_finds_a_bad_record_and_a_restart_finds_it_again() {
    let (image, model) = filled();
    let dir = image.restore();
    let scrubbing = Options { scrub_bytes_per_second: 1 << 30, ..options() };
    let bad = (key(2), model.records[&key(2)].fingerprint());
    rot(dir.path(), &model, &bad.0);
    for _ in 0..2 {
        let store = quorate_store::open(&dir, scrubbing.clone()).unwrap();
        eventually(|| store.reader.unreadable().contains(&bad));
        assert!(!store.damaged && store.reader.damage().is_none());
    }
}

#[test]
fn compaction_finds_a_bad_record_and_keeps_its_segment_until_it_is_gone() {
    let (image, mut model) = filled();
    let (dir, mut author) = (image.restore(), Author::default());
    let mut store = open(dir.path());
    let file = rot(dir.path(), &model, &key(2));
    // A segment is compacted once some of it is dropped.
    let dropped = [0, 1, 4, 5].map(|n| slot(&key(n).id));
    let keep_only = Some(SlotSet::from_fn(|slot| !dropped.contains(&slot)));
    model.commit(&mut store, &Commit { keep_only, ..Commit::default() });
    eventually(|| !store.reader.unreadable().is_empty());
    // Other segments go on being compacted.
    author.counter = 1000;
    for _ in 0..20 {
        model.commit(&mut store, &puts(&mut author, 3..100, 150));
    }
    eventually(|| store.reader.stats().disk_bytes < 150_000);
    assert!(file.exists());
    assert_eq!(store.reader.unreadable(), [(key(2), model.records[&key(2)].fingerprint())]);

    let discard = Commit { discard: vec![key(2), key(3)], ..Commit::default() };
    store.writer.commit(&discard, || Ok(())).unwrap();
    model.records.remove(&key(2));
    assert_eq!((store.reader.record(&key(2)), store.reader.unreadable()), (Ok(None), vec![]));
    eventually(|| !file.exists());
    model.check(&store.reader);
}

#[test]
fn a_dropped_record_is_no_longer_unreadable() {
    let (image, mut model) = filled();
    let dir = image.restore();
    let mut store = open(dir.path());
    let file = rot(dir.path(), &model, &key(2));
    assert!(store.reader.record(&key(2)).is_err());
    let retain = vec![(NAMESPACE, Retain::Nothing)];
    model.commit(&mut store, &Commit { retain, ..Commit::default() });
    assert_eq!((store.reader.record(&key(2)), store.reader.unreadable()), (Ok(None), vec![]));
    eventually(|| !file.exists());
}
