//! Stores of the format `log-1`, as the released build wrote them.

use std::path::Path;

use crate::author::{Author, key};
use crate::format::history;
use crate::harness::{Image, Model, eventually, listing, open, puts, stored_by};
use crate::strays::released_store;

fn released() -> (Image, Model) {
    let mut model = Model::default();
    history().iter().for_each(|commit| model.apply(commit));
    (Image::fixture("log-1"), model)
}

#[test]
fn a_released_store_opens_and_compaction_replaces_its_segments() {
    let (image, mut model) = released();
    let dir = image.restore();
    let mut store = open(dir.path());
    assert!(!store.damaged);
    model.check(&store.reader);
    // The released build refuses any other format file than its own.
    assert!(!dir.path().join("format-log-1").exists());
    assert!(Image::of(dir.path()).format_file().to_string_lossy().starts_with("format-log-4"));

    let mut author = Author::default();
    author.counter = 1000;
    eventually(|| {
        model.commit(&mut store, &puts(&mut author, (0..31).filter(|n| n % 4 != 0), 200));
        image.data_files().all(|(name, _)| !dir.path().join(name).exists())
    });
    drop(store);
    let store = open(dir.path());
    assert!(!store.damaged);
    model.check(&store.reader);
}

#[test]
fn released_segments_are_migrated_even_if_they_hold_no_garbage() {
    let (image, mut model) = released_store();
    let dir = image.restore();
    let mut store = open(dir.path());
    model.commit(&mut store, &puts(&mut Author::default(), [1000], 200));
    eventually(|| image.data_files().all(|(name, _)| !dir.path().join(name).exists()));
    drop(store);
    let store = open(dir.path());
    assert!(!store.damaged);
    model.check(&store.reader);
}

#[test]
fn only_the_first_open_hashes_the_records_again() {
    let (image, model) = released_store();
    let dir = image.restore();
    drop(open(dir.path()));
    let mut upgraded = Image::of(dir.path());
    // Reading the records would now find them all damaged.
    for (name, _) in image.data_files() {
        upgraded.0.get_mut(name).unwrap()[..1500].fill(0);
    }
    let dir = upgraded.restore();
    let store = open(dir.path());
    assert!(!store.damaged);
    assert_eq!(listing(&store.reader), model.fingerprints());
}

/// A power loss may keep any part of a summary that was being written over the old one.
#[test]
fn an_upgrade_may_be_torn_anywhere() {
    let (mut image, model) = released_store();
    let dir = image.restore();
    drop(open(dir.path()));
    let upgraded = Image::of(dir.path());
    let flag = image.0.remove(Path::new("format-log-1")).unwrap();
    image.0.insert(upgraded.format_file().clone(), flag);
    let (name, old) = image.data_files().nth(1).unwrap();
    let new = &upgraded.0[name];
    let first = old.iter().zip(new).position(|(old, new)| old != new).unwrap();
    for cut in (first..new.len()).step_by(37) {
        let zeroed = [&new[..first], &vec![0; cut - first], &new[cut..]].concat();
        for torn in
            [[&new[..cut], old.get(cut..).unwrap_or(&[])].concat(), new[..cut].into(), zeroed]
        {
            let mut image = image.clone();
            image.0.insert(name.clone(), torn);
            let dir = image.restore();
            let store = open(dir.path());
            assert!(!store.damaged, "cut at {cut}");
            model.check(&store.reader);
        }
    }
}

/// The released build salvaged this fixture. The bad block, which is still in it, held four new
/// keys and an overwrite.
#[test]
fn damage_that_the_released_build_left_behind_is_not_found_again() {
    let (dir, (_, mut model)) = (Image::fixture("log-1-salvaged").restore(), released_store());
    let first = puts(&mut Author::default(), 0..6, 200);
    model.records.insert(key(5), stored_by(&first).remove(5));
    (6..10).for_each(|lost| drop(model.records.remove(&key(lost))));
    for _ in 0..2 {
        let store = open(dir.path());
        assert!(!store.damaged);
        model.check(&store.reader);
    }
}

#[test]
fn an_upgrade_finds_a_bad_record_and_keeps_the_damage_flag() {
    let (image, _) = released_store();
    let (name, bytes) = image.data_files().next().unwrap();
    let value = bytes.windows(200).position(|window| window == [9; 200]).unwrap();
    for (file, at, keys) in [(name, value, 77), (image.format_file(), 0, 81)] {
        let mut image = image.clone();
        image.0.get_mut(file).unwrap()[at] ^= 1;
        let dir = image.restore();
        for _ in 0..2 {
            let store = open(dir.path());
            assert!(store.damaged);
            assert_eq!(store.reader.stats().keys, keys);
        }
    }
}
