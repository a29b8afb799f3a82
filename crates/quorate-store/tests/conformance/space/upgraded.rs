//! Stores of the format `log-1`, which kept no reserve, on disks that can't hold a whole one.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use quorate_protocol::storage::Storage;
use quorate_store::Options;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use super::{essential, on_a_small_disk};
use crate::author::Author;
use crate::harness::{Model, eventually, options, puts};
use crate::strays::released_store;

const SEGMENT: u64 = 512 << 10;

/// Puts a released store on `disk`, and fills all but `spare` bytes of the rest.
fn released_store_on(disk: &Path, spare: u64) -> (PathBuf, Model) {
    let (image, model) = released_store();
    let dir = disk.join("store");
    fs::create_dir(&dir).unwrap();
    image.0.iter().for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
    let free = statvfs(disk).map(|space| space.f_bavail * space.f_frsize).unwrap();
    let ballast = File::create(disk.join("ballast")).unwrap();
    fallocate(ballast, FallocateFlags::empty(), 0, free - spare).unwrap();
    (dir, model)
}

#[test]
fn a_released_store_with_half_a_reserve_has_room_for_deletes() {
    on_a_small_disk("size=4m", |disk| {
        let (dir, mut model) = released_store_on(disk, SEGMENT);
        let mut author = Author::default();
        author.counter = 1000;
        // A restart must not take the room away again.
        for round in 0..2 {
            let options = Options { min_segment_bytes: SEGMENT, ..options() };
            let mut store = quorate_store::open(&dir, options).unwrap();
            let space = store.reader.space();
            assert!(space.is_full);
            // A replica takes no delete with less than an eighth left.
            assert!(space.reserve_left > space.reserve_size / 4, "{space:?}");
            model.commit(&mut store, &essential(puts(&mut author, [round], 0)));
            model.check(&store.reader);
        }
    });
}

#[test]
fn a_released_store_keeps_its_room_for_deletes_once_its_old_segments_are_gone() {
    on_a_small_disk("size=4m", |disk| {
        let (dir, mut model) = released_store_on(disk, SEGMENT);
        let mut author = Author::default();
        author.counter = 1000;
        let options = Options { min_segment_bytes: SEGMENT, ..options() };
        let mut store = quorate_store::open(&dir, options.clone()).unwrap();
        model.commit(&mut store, &essential(puts(&mut author, [0], 0)));
        let (released, _) = released_store();
        eventually(|| released.data_files().all(|(name, _)| !dir.join(name).exists()));
        drop(store);
        let space = quorate_store::open(&dir, options).unwrap().reader.space();
        assert!(space.is_full && space.reserve_left > space.reserve_size / 4, "{space:?}");
    });
}

#[test]
fn known_issue_a_released_store_that_filled_its_disk_has_no_room_for_deletes() {
    on_a_small_disk("size=4m", |disk| {
        let (dir, model) = released_store_on(disk, 8 << 10);
        let options = Options { min_segment_bytes: SEGMENT, ..options() };
        let store = quorate_store::open(&dir, options).unwrap();
        model.check(&store.reader);
        let space = store.reader.space();
        assert!(space.reserve_left < space.reserve_size / 8, "the known issue is gone: {space:?}");
    });
}
