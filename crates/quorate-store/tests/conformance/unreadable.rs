//! Damage that touches only some records.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::storage::writes::WriteStore;
use quorate_protocol::storage::{Commit, Damaged, Retain, Storage};
use quorate_store::{Opened, Options};

use crate::author::{Author, NAMESPACE, finals, key};
use crate::damage::filled;
use crate::harness::{Image, Model, eventually, listing, open, options, puts};
use crate::tops::erasing;

/// Stores again each record that can't be read, and returns how many there were.
pub fn mend(store: &mut Opened, model: &Model) -> usize {
    let is_bad = |key: &Key| store.reader.write(key) == Err(Damaged::Record(*key));
    let bad = model.records.values().filter(|record| is_bad(record.key())).cloned();
    let commit = Commit { updates: finals(bad), ..Commit::default() };
    if !commit.updates.is_empty() {
        store.writer.commit(&commit, || Ok(())).unwrap();
    }
    commit.updates.len()
}

/// Flips a bit of the key's ciphertext in an open store, and returns its file.
fn rot(dir: &Path, model: &Model, key: &Key) -> PathBuf {
    let (image, ciphertext) = (Image::of(dir), model.records[key].ciphertext());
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
        let (reader, fingerprint) = (store.reader.clone(), model.records[&bad].rank().fingerprint);
        assert_eq!(reader.try_write(&bad), Err(Damaged::Record(bad)));
        assert_eq!(reader.try_value(&bad), Err(Damaged::Record(bad)));
        assert_eq!(reader.entry(&bad).unwrap().fingerprint, fingerprint);
        assert_eq!(reader.write(&bad), Err(Damaged::Record(bad)));
        let mut column = Vec::new();
        reader.fingerprints(&[bad, key(50)], &mut column);
        assert_eq!(column, [Fingerprint::NO_ANSWER, model.fingerprints()[&key(50)]]);
        assert!(reader.unreadable_tops().contains(&bad));
        assert_eq!((listing(&reader), reader.usages()), (model.fingerprints(), model.usages()));

        assert!((1..=6).contains(&mend(&mut store, &model)));
        assert_eq!(reader.unreadable_tops(), []);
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
    let bad = key(2);
    rot(dir.path(), &model, &bad);
    for _ in 0..2 {
        let store = quorate_store::open(&dir, scrubbing.clone()).unwrap();
        eventually(|| store.reader.unreadable_tops().contains(&bad));
        assert!(!store.damaged && store.reader.damage().is_none());
    }
}

#[test]
fn compaction_finds_a_bad_record_and_keeps_its_segment_until_it_is_gone() {
    let (image, mut model) = filled();
    let (dir, mut author) = (image.restore(), Author::default());
    let mut store = quorate_store::open(&dir, Options { slack_percent: 0, ..options() }).unwrap();
    let file = rot(dir.path(), &model, &key(2));
    // With no slack, a segment is compacted once some of it is dropped.
    let dropped = [0, 1, 4, 5].map(|n| slot(&key(n).id));
    let keep_only = Some(SlotSet::from_fn(|slot| !dropped.contains(&slot)));
    model.commit(&mut store, &Commit { keep_only, ..Commit::default() });
    eventually(|| !store.reader.unreadable_tops().is_empty());
    // Other segments go on being compacted.
    author.counter = 1000;
    for _ in 0..20 {
        model.commit(&mut store, &puts(&mut author, 3..100, 150));
    }
    eventually(|| store.reader.stats().disk_bytes < 150_000);
    assert!(file.exists());
    assert_eq!(store.reader.unreadable_tops(), [key(2)]);

    store.writer.commit(&erasing([2]), || Ok(())).unwrap();
    model.records.remove(&key(2));
    assert_eq!((store.reader.write(&key(2)), store.reader.unreadable_tops()), (Ok(None), vec![]));
    eventually(|| !file.exists());
    model.check(&store.reader);
}

#[test]
fn a_dropped_record_is_no_longer_unreadable() {
    let (image, mut model) = filled();
    let dir = image.restore();
    let mut store = open(dir.path());
    let file = rot(dir.path(), &model, &key(2));
    assert!(store.reader.write(&key(2)).is_err());
    let retain = vec![(NAMESPACE, Retain::Nothing)];
    model.commit(&mut store, &Commit { retain, ..Commit::default() });
    assert_eq!((store.reader.write(&key(2)), store.reader.unreadable_tops()), (Ok(None), vec![]));
    eventually(|| !file.exists());
}
