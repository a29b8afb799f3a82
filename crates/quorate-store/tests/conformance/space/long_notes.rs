//! Long notes, as many credentials make, on disks with little room.

use std::fs::{self, File};
use std::path::Path;

use quorate_protocol::storage::{Commit, Storage};
use quorate_store::Opened;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use super::{essential, fill, on_a_small_disk, open_with_small_segments};
use crate::author::Author;
use crate::harness::{Model, RESERVE, eventually, puts};

/// A commit that sets the note `name` to this many bytes, or deletes it.
fn note(name: u8, length: Option<usize>) -> Commit {
    let notes = vec![(vec![name], length.map(|length| vec![7; length]))];
    essential(Commit { notes, ..Commit::default() })
}

/// Commits as a replica does, which tries again while the disk is full.
fn insist(store: &mut Opened, model: &mut Model, commit: &Commit) {
    eventually(|| store.writer.commit(commit, || Ok(())).is_ok());
    model.apply(commit);
}

fn reserve(dir: &Path) -> u64 {
    fs::metadata(dir.join(RESERVE)).unwrap().len()
}

#[test]
fn the_reserve_holds_one_checkpoint_and_gives_its_room_back() {
    const NOTE: usize = 1 << 20;
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open_with_small_segments(dir.path()), Model::default());
    model.commit(&mut store, &note(0, Some(NOTE)));
    model.commit(&mut store, &puts(&mut author, 0..10, 100));
    assert!((NOTE..NOTE * 5 / 4).contains(&(reserve(dir.path()) as usize)));
    model.commit(&mut store, &note(0, None));
    eventually(|| reserve(dir.path()) <= 256 << 10);
}

#[test]
fn updates_go_on_when_the_disk_is_full() {
    on_a_small_disk("size=4m", |disk| {
        let (dir, mut author) = (disk.join("store"), Author::default());
        let (mut store, mut model) = (open_with_small_segments(&dir), Model::default());
        model.commit(&mut store, &puts(&mut author, [0], 16_000));
        fill(disk);
        for _ in 0..50 {
            insist(&mut store, &mut model, &note(0, Some(16_000)));
            insist(&mut store, &mut model, &essential(puts(&mut author, [0], 16_000)));
            insist(&mut store, &mut model, &note(0, None));
        }
        model.check(&store.reader);
    });
}

/// Another program fills the disk while the notes are far longer than the part for essential commits.
#[test]
fn overwrites_go_on_beside_notes_that_stay() {
    on_a_small_disk("size=4m", |disk| {
        let (dir, mut author) = (disk.join("store"), Author::default());
        let (mut store, mut model) = (open_with_small_segments(&dir), Model::default());
        model.commit(&mut store, &puts(&mut author, 0..100, 1000));
        model.commit(&mut store, &note(0, Some(600_000)));
        fill(disk);
        for turn in 0..100 {
            let start = turn % 20 * 5;
            insist(&mut store, &mut model, &essential(puts(&mut author, start..start + 5, 1000)));
        }
        model.check(&store.reader);
    });
}

/// Release 0.2.0 sized the reserve at ten times the notes, and could leave it with the whole disk.
#[test]
fn a_reserve_that_took_the_whole_disk_is_cut_back() {
    on_a_small_disk("size=4m", |disk| {
        let (dir, mut author) = (disk.join("store"), Author::default());
        let (mut store, mut model) = (open_with_small_segments(&dir), Model::default());
        model.commit(&mut store, &note(0, Some(600_000)));
        drop(store);
        let space = statvfs(disk).unwrap();
        let all = reserve(&dir) + space.f_bavail * space.f_frsize;
        let file = File::options().write(true).open(dir.join(RESERVE)).unwrap();
        fallocate(file, FallocateFlags::empty(), 0, all).unwrap();

        store = open_with_small_segments(&dir);
        assert!(!store.reader.space().is_full);
        for start in (0..500).step_by(10) {
            model.commit(&mut store, &puts(&mut author, start..start + 10, 1000));
        }
        model.check(&store.reader);
    });
}

/// The disk takes the notes, and then has no room for the reserve to hold their checkpoint too.
#[test]
fn notes_that_the_reserve_does_not_cover_can_still_be_deleted() {
    on_a_small_disk("size=1200k", |disk| {
        let (dir, mut author) = (disk.join("store"), Author::default());
        let (mut store, mut model) = (open_with_small_segments(&dir), Model::default());
        model.commit(&mut store, &note(0, Some(600_000)));
        assert!(store.reader.space().reserve_left >= 60_000);
        for _ in 0..8 {
            model.commit(&mut store, &essential(puts(&mut author, 0..5, 1000)));
        }
        model.commit(&mut store, &note(0, None));
        eventually(|| !store.reader.space().is_full);
        model.check(&store.reader);
    });
}
