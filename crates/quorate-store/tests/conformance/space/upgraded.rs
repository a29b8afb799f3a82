//! Stores of the format `log-1`, which kept no reserve, on disks that can't hold a whole one.

use std::fs::{self, File};

use quorate_protocol::storage::Storage;
use quorate_store::Options;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use super::{essential, on_a_small_disk};
use crate::author::Author;
use crate::harness::{options, puts};
use crate::strays::released_store;

#[test]
fn a_released_store_with_half_a_reserve_has_room_for_deletes() {
    const SEGMENT: u64 = 512 << 10;
    let (image, mut model) = released_store();
    on_a_small_disk("size=4m", |disk| {
        let dir = disk.join("store");
        fs::create_dir(&dir).unwrap();
        image.0.iter().for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
        let free = statvfs(disk).map(|space| space.f_bavail * space.f_frsize).unwrap();
        let ballast = File::create(disk.join("ballast")).unwrap();
        fallocate(ballast, FallocateFlags::empty(), 0, free - SEGMENT).unwrap();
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
