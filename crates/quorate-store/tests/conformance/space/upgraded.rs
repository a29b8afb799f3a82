//! Stores of the format `log-1`, which kept no reserve, on disks that can't hold a whole one.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use quorate_protocol::storage::Storage;
use quorate_store::Options;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use super::{essential, on_a_small_disk};
use crate::author::Author;
use crate::harness::{Model, RESERVE, eventually, options, puts};
use crate::strays::released_store;

const SEGMENT: u64 = 512 << 10;

/// Puts a released store on `disk`, and fills all but `spare` bytes of the rest.
fn released_store_on(disk: &Path, spare: u64) -> (PathBuf, Model) {
    let (image, model) = released_store();
    let dir = disk.join("store");
    fs::create_dir(&dir).unwrap();
    image.0.iter().for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
    leave_free(disk, spare);
    (dir, model)
}

fn leave_free(disk: &Path, spare: u64) {
    let free = statvfs(disk).map(|space| space.f_bavail * space.f_frsize).unwrap();
    let ballast = File::create(disk.join("ballast")).unwrap();
    fallocate(ballast, FallocateFlags::empty(), 0, free - spare).unwrap();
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

/// Every segment has more current records than the disk has room for.
#[test]
fn scattered_deletes_go_on_with_no_room_to_move_a_whole_segment() {
    const KEYS: u64 = 1200;
    on_a_small_disk("size=8m", |disk| {
        let (dir, mut author, mut model) =
            (disk.join("store"), Author::default(), Model::default());
        let open = || {
            let store =
                quorate_store::open(&dir, Options { min_segment_bytes: SEGMENT, ..options() });
            store.inspect(|store| assert!(!store.damaged)).unwrap()
        };
        let mut store = open();
        for first in (0..KEYS).step_by(10) {
            model.commit(&mut store, &puts(&mut author, first..first + 10, 2000));
        }
        drop(store);
        // It writes the summaries that are due.
        open();
        fs::remove_file(dir.join(RESERVE)).unwrap();
        File::create(dir.join("reserve.short")).unwrap();
        leave_free(disk, SEGMENT / 2);

        let mut store = open();
        for step in 0..KEYS / 10 {
            let keys = (0..10).map(|part| part * KEYS / 10 + step);
            // A replica takes no delete with less than an eighth left.
            eventually(|| store.reader.space().reserve_left > SEGMENT / 8);
            model.commit(&mut store, &essential(puts(&mut author, keys, 400)));
            if step % 30 == 29 {
                model.check(&store.reader);
                drop(store);
                store = open();
            }
        }
        model.check(&store.reader);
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
