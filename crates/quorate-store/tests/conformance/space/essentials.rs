//! The reserve's part for essential commits: how large it is, and how it comes back.

use std::fs::{self, File};
use std::path::Path;

use quorate_protocol::storage::{Commit, Storage};
use quorate_store::{Opened, Options};

use super::{essential, fill, on_a_small_disk};
use crate::author::Author;
use crate::harness::{Model, RESERVE, eventually, options, puts};

const SEGMENT: u64 = 64 << 10;

fn open(dir: &Path) -> Opened {
    let options = Options { min_segment_bytes: SEGMENT, essential_bytes: 4 * SEGMENT, ..options() };
    quorate_store::open(dir, options).unwrap()
}

/// A store of 0.2.0 has a reserve with no headroom.
#[test]
fn headroom_counts_once_the_reserve_has_found_room_for_it() {
    on_a_small_disk("size=4m", |disk| {
        let dir = disk.join("store");
        let store = open(&dir);
        assert_eq!(store.reader.space().reserve_size, 4 * SEGMENT);
        drop(store);
        let reserve = File::options().write(true).open(dir.join(RESERVE)).unwrap();
        reserve.set_len(reserve.metadata().unwrap().len() - 3 * SEGMENT).unwrap();
        fill(disk);

        let store = open(&dir);
        let space = store.reader.space();
        assert!(space.reserve_size < 2 * SEGMENT && space.reserve_left >= SEGMENT, "{space:?}");
        fs::remove_file(disk.join("ballast")).unwrap();
        eventually(|| store.reader.space().reserve_left == 4 * SEGMENT);
    });
}

/// Each segment has dead notes for a twelfth of its length, and no other garbage.
#[test]
fn thinly_spread_dead_notes_are_reclaimed_once_the_reserve_runs_low() {
    on_a_small_disk("size=8m", |disk| {
        let (dir, mut author) = (disk.join("store"), Author::default());
        let (mut store, mut model) = (open(&dir), Model::default());
        for key in 0..300 {
            for note in [Some(vec![7; 640]), None] {
                model.commit(
                    &mut store,
                    &Commit { notes: vec![(vec![0], note)], ..Commit::default() },
                );
            }
            model.commit(&mut store, &puts(&mut author, [key], 10_000));
        }
        fill(disk);
        let size = store.reader.space().reserve_size;
        for key in 300..300 + size * 5 / 8 / 10_000 {
            model.commit(&mut store, &essential(puts(&mut author, [key], 10_000)));
        }
        eventually(|| store.reader.space().reserve_left >= size / 2);
        model.check(&store.reader);
    });
}
