//! Behaviour on a sound disk.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, io, thread};

use quorate_files::Lock;
use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::record::MAX_CIPHERTEXT;
use quorate_protocol::storage::{Commit, Storage};
use quorate_store::{CommitError, OpenError};

use crate::author::{Author, NAMESPACE, finals, key};
use crate::harness::{Image, Model, eventually, follow, keys_of, listing, open, options, puts};

#[test]
fn a_commit_is_hidden_until_its_marker_is_written() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(&dir.path().join("not/yet")), Model::default());
    assert!(!store.damaged);
    for round in 0..3 {
        let (commit, mut marked) = (puts(&mut author, round..round + 5, 10), false);
        let marker = || {
            model.check(&store.reader);
            marked = true;
            Ok(())
        };
        store.writer.commit(&commit, marker).unwrap();
        assert!(marked);
        model.apply(&commit);
        model.check(&store.reader);
    }
}

#[test]
fn a_failed_commit_poisons_the_writer() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    model.commit(&mut store, &puts(&mut author, 0..5, 10));
    let commit = puts(&mut author, 3..9, 10);
    // The commit is on disk by now, so this must not pass for a full disk that changed nothing.
    let failed = store.writer.commit(&commit, || Err(io::ErrorKind::StorageFull.into()));
    assert!(matches!(failed, Err(CommitError::Failed(_))));
    assert!(matches!(store.writer.commit(&commit, || Ok(())), Err(CommitError::Poisoned)));
    model.check(&store.reader);
    drop(store);
    model.apply(&commit);
    model.check(&open(dir.path()).reader);
}

#[test]
fn only_one_opens_a_store() {
    let dir = tempfile::tempdir().unwrap();
    let reader = open(dir.path()).reader;
    assert!(matches!(quorate_store::open(&dir, options()), Err(OpenError::Locked(_))));
    drop(reader);
    open(dir.path());
}

/// Two machines that share a file system see each other's locks on files, and not those on directories.
#[test]
fn a_second_machine_does_not_open_a_store() {
    let lock =
        |dir: &Path| Lock::take(fs::File::open(dir.join(Image::of(dir).format_file())).unwrap());
    let mut flagless = Image::fixture("log-3");
    flagless.0.remove(&flagless.format_file().clone());
    for image in [Image::default(), Image::fixture("log-1"), Image::fixture("log-3"), flagless] {
        let dir = image.restore();
        let store = open(dir.path());
        assert!(lock(dir.path()).is_err());
        drop(store);

        let (_held, before) = (lock(dir.path()).unwrap(), Image::of(dir.path()));
        assert!(matches!(quorate_store::open(&dir, options()), Err(OpenError::Locked(_))));
        assert!(matches!(quorate_store::rescue(&dir, options()), Err(OpenError::Locked(_))));
        assert!(Image::of(dir.path()).0 == before.0);
    }
}

#[test]
fn foreign_files_are_refused() {
    let later = ("format-log-5-0000000000000001", "start the release that wrote it");
    for (file, cause) in [("format-log-3", "\"log-3\""), later, ("a.jpg", "nor a store")] {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(file), "+").unwrap();
        let error = quorate_store::open(&dir, options()).err().unwrap().to_string();
        assert!(error.contains(cause), "{error}");
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 1);
    }
}

#[test]
fn the_largest_records_fit() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    for _ in 0..4 {
        let lengths = [MAX_CIPHERTEXT, 0, MAX_CIPHERTEXT, 4000, 1].into_iter().chain([0; 251]);
        let notes = vec![(Vec::new(), Some(vec![9; MAX_CIPHERTEXT]))];
        let records = author.batch((0..).zip(lengths));
        model.commit(&mut store, &Commit { updates: finals(records), notes, ..Commit::default() });
        model.check(&store.reader);
    }
    drop(store);
    model.check(&open(dir.path()).reader);
}

#[test]
fn unwanted_slots_are_dropped() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    for start in (0..600).step_by(20) {
        model.commit(&mut store, &puts(&mut author, start..start + 20, 100));
    }
    let keep = |slots| Commit { keep_only: Some(slots), ..Commit::default() };
    model.commit(&mut store, &keep(SlotSet::from_fn(|slot| slot % 4 == 0)));
    model.records.retain(|key, _| slot(&key.id).is_multiple_of(4));
    eventually(|| {
        model.commit(&mut store, &Commit::default());
        store.reader.usages() == model.usages()
    });
    model.check(&store.reader);

    model.commit(&mut store, &keep(SlotSet::from_fn(|_| true)));
    for start in (0..600).step_by(20) {
        model.commit(&mut store, &puts(&mut author, start..start + 20, 100));
    }
    model.check(&store.reader);
    drop(store);
    model.check(&open(dir.path()).reader);
}

/// A merge relies on this: reaching the feed's end lists every key, however records move meanwhile.
#[test]
fn a_follower_misses_nothing_under_churn() {
    const KEYS: u64 = 300;
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    model.commit(&mut store, &puts(&mut author, 0..KEYS, 100));
    let (reader, done) = (store.reader.clone(), AtomicBool::new(false));
    thread::scope(|scope| {
        let follower = scope.spawn(|| {
            let (mut cursor, mut seen) = (0, BTreeMap::new());
            while !done.load(Relaxed) {
                assert_eq!(listing(&reader).len() as u64, KEYS);
                assert_eq!(keys_of(&reader, NAMESPACE, 7).0.len() as u64, KEYS);
                assert!((0..KEYS).all(|n| reader.write(&key(n)).unwrap().is_some()));
                cursor = follow(&reader, cursor, &mut seen);
            }
            follow(&reader, cursor, &mut seen);
            seen
        });
        for _ in 0..1500 {
            let start = rand::random_range(0..KEYS - 10);
            model.commit(&mut store, &puts(&mut author, start..start + 10, 100));
        }
        done.store(true, Relaxed);
        assert_eq!(follower.join().unwrap(), model.fingerprints());
    });
}
