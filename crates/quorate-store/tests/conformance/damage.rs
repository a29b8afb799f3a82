//! Bytes that change or vanish after they were synced.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use quorate_protocol::storage::writes::WriteStore;
use quorate_protocol::storage::{Commit, Storage};
use quorate_store::Options;

use crate::author::Author;
use crate::harness::{Image, Model, eventually, in_summary, listing, open, options, puts};
use crate::unreadable::mend;

/// A closed store of several files, none of which needs compacting.
pub fn filled() -> (Image, Model) {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    for start in (0..100).step_by(5) {
        model.commit(&mut store, &puts(&mut author, start..start + 6, 200));
    }
    drop(store);
    // Opening writes whatever summaries are due.
    open(dir.path());
    (Image::of(dir.path()), model)
}

/// Checks that a store either holds all of `model` or owns up, and that it can then be refilled.
/// Returns how many records it lost, if it owned up.
fn check_honest(dir: &Path, model: &Model) -> Option<usize> {
    let mut store = open(dir);
    if !store.damaged {
        for (key, record) in &model.records {
            assert!(store.reader.write(key).map_or(true, |found| found == Some(record.signed())));
        }
        assert!(store.reader.notes().map_or(true, |n| BTreeMap::from_iter(n) == model.notes));
        let _ = store.reader.try_entries(
            &[(crate::author::NAMESPACE, Default::default())].into(),
            0,
            usize::MAX,
        );
        if store.reader.damage().is_none() {
            let lost = mend(&mut store, model);
            model.check(&store.reader);
            return (lost > 0).then_some(lost);
        }
    }
    drop(store);
    assert!(open(dir).damaged);
    let mut store = open(dir);
    assert!(store.damaged, "the damage was forgotten before a commit recorded it");

    let mut left = Model::default();
    left.notes.extend(store.reader.notes().unwrap());
    left.records.extend(
        model.records.keys().filter_map(|k| {
            Some((*k, Author::default().loose(*k, store.reader.write(k).unwrap()?)))
        }),
    );
    let lost = model
        .records
        .iter()
        .filter(|(k, v)| left.records.get(k).map(|it| it.signed()) != Some(v.signed()))
        .count();
    let mut author = Author::default();
    author.counter = 1000;
    left.commit(&mut store, &puts(&mut author, 0..50, 10));
    drop(store);
    let store = open(dir);
    assert!(!store.damaged);
    for (key, record) in &left.records {
        assert_eq!(store.reader.write(key).unwrap(), Some(record.signed()));
        assert!(listing(&store.reader).contains_key(key));
    }
    Some(lost)
}

fn flipped(image: &Image, name: &PathBuf, at: usize) -> tempfile::TempDir {
    let mut image = image.clone();
    image.0.get_mut(name).unwrap()[at] ^= 0x10;
    image.restore()
}

#[test]
fn damage_is_never_read_as_absence() {
    let (image, model) = filled();
    let mut losses = Vec::new();
    for (name, bytes) in image.data_files() {
        for at in (0..bytes.len()).step_by(97) {
            losses.extend(check_honest(flipped(&image, name, at).path(), &model));
        }
    }
    assert!(losses.len() > 10);
    assert!(losses.iter().all(|&lost| lost <= 6), "more than one commit was lost");
}

#[test]
fn damage_among_the_latest_commits_is_not_read_as_the_end() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    for number in 0..3 {
        model.commit(&mut store, &puts(&mut author, [number], 40));
    }
    let image = Image::of(dir.path());
    let (name, bytes) = image.data_files().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    let value = bytes.windows(40).position(|window| window == [1; 40]).unwrap();
    let first_record = memchr::memmem::find(bytes, &crate::author::key(0).id.0).unwrap() - 8;
    for at in 0..value + 80 {
        let is_whole = check_honest(flipped(&image, name, at).path(), &model).is_none();
        assert_eq!(is_whole, at < first_record, "byte {at}");
    }
}

/// A cleanly closed store of one segment, with a commit of each of these numbers of records.
fn unsealed(commits: &[usize], length: usize) -> (Image, Model) {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    for (start, &count) in (0..).step_by(10).zip(commits) {
        model.commit(&mut store, &puts(&mut author, (start..).take(count), length));
    }
    drop(store);
    (Image::of(dir.path()), model)
}

#[test]
fn a_flipped_bit_in_a_record_of_the_newest_segment_costs_only_its_block() {
    let (image, model) = unsealed(&[3, 1, 3], 40);
    let (name, bytes) = image.data_files().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    let check = |at, most| {
        let dir = flipped(&image, name, at);
        assert!(!open(dir.path()).damaged, "byte {at} cost the whole store");
        assert_eq!(listing(&open(dir.path()).reader), model.fingerprints());
        assert!(check_honest(dir.path(), &model).unwrap_or(0) <= most, "byte {at}");
    };
    for (key, record) in &model.records {
        let id = memchr::memmem::find(bytes, &key.id.0).unwrap();
        let end = id + memchr::memmem::find(&bytes[id..], record.ciphertext()).unwrap() + 40;
        (id..end).step_by(5).for_each(|at| check(at, 1));
        (id - 8..id).chain(end..end + 10).for_each(|at| check(at, 3));
    }
    // These are the last proofs, and what follows them.
    let end = bytes.iter().rposition(|&byte| byte != 0).unwrap();
    (end - 150..=end).for_each(|at| check(at, 3));
}

#[test]
fn a_flipped_bit_in_the_header_of_a_synced_commit_costs_nothing() {
    let (image, model) = unsealed(&[3, 0, 3], 40);
    let (name, bytes) = image.data_files().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    for at in (0..bytes.len()).filter(|at| is_in_header(bytes, *at)) {
        assert_eq!(check_honest(flipped(&image, name, at).path(), &model), None, "byte {at}");
    }
}

#[test]
fn a_rebuilt_header_vouches_for_no_damaged_note() {
    let (mut image, _) = unsealed(&[3, 1], 40);
    let name = image.data_files().max_by_key(|(_, bytes)| bytes.len()).unwrap().0.clone();
    let bytes = image.0.get_mut(&name).unwrap();
    let note = memchr::memmem::find(bytes, b"counter").unwrap();
    let header = memchr::memmem::rfind(&bytes[..note], &bytes[..8]).unwrap();
    [header, note].into_iter().for_each(|at| bytes[at] ^= 1);
    assert!(open(image.restore().path()).damaged);
}

/// Each header has 28 bytes, and begins with its segment's salt.
fn is_in_header(bytes: &[u8], at: usize) -> bool {
    (at.saturating_sub(27)..=at).any(|start| bytes[start..].starts_with(&bytes[..8]))
}

/// That covers the checkpoint, each commit's notes, their lengths and their parities.
#[test]
fn no_flipped_bit_in_the_newest_segment_costs_the_disk() {
    let (image, model) = unsealed(&[2, 0, 1, 0], 40);
    let (name, bytes) = image.data_files().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    for at in 0..=bytes.iter().rposition(|&byte| byte != 0).unwrap() {
        let dir = flipped(&image, name, at);
        let store = open(dir.path());
        assert!(!store.damaged, "byte {at} cost the whole store");
        assert_eq!(BTreeMap::from_iter(store.reader.notes().unwrap()), model.notes, "byte {at}");
        assert_eq!(listing(&store.reader), model.fingerprints(), "byte {at}");
    }
}

/// Opens a store whose newest segment has zeros for these runs of a long note.
fn with_zeros_in_a_note(runs: &[std::ops::Range<usize>]) -> (bool, bool) {
    let note = Vec::from_iter((0..160_000_u32).map(|n| (n * 31 % 251 + 1) as u8));
    let (dir, notes) = (tempfile::tempdir().unwrap(), vec![(b"long".to_vec(), Some(note.clone()))]);
    let mut store = open(dir.path());
    store.writer.commit(&Commit { notes, ..Commit::default() }, || Ok(())).unwrap();
    drop(store);
    let mut image = Image::of(dir.path());
    let name = image.data_files().last().unwrap().0.clone();
    let bytes = image.0.get_mut(&name).unwrap();
    let start = memchr::memmem::find(bytes, &note).unwrap();
    runs.iter().for_each(|run| bytes[start..][run.clone()].fill(0));
    let dir = image.restore();
    let store = open(dir.path());
    (store.damaged, store.reader.notes().unwrap().contains(&(b"long".to_vec(), note)))
}

#[test]
fn a_zeroed_page_of_a_long_note_is_mended_and_two_are_reported() {
    for start in (0..150_000).step_by(3001) {
        assert_eq!(with_zeros_in_a_note(&[(start..start + 4096); 1]), (false, true), "at {start}");
    }
    assert_eq!(with_zeros_in_a_note(&[0..4096, 50_000..54_096]), (true, false));
}

#[test]
#[should_panic(expected = "the disk counts as lost")]
fn known_issue_a_zeroed_sector_of_the_newest_segment_costs_the_disk() {
    let (mut image, _) = unsealed(&[3, 3, 3], 40);
    let name = image.data_files().max_by_key(|(_, bytes)| bytes.len()).unwrap().0.clone();
    image.0.get_mut(&name).unwrap()[512..1024].fill(0);
    assert!(!open(image.restore().path()).damaged, "the disk counts as lost");
}

#[test]
fn two_bad_records_of_one_commit_are_not_taken_for_one() {
    let (mut image, _) = unsealed(&[3, 1], 40);
    let name = image.data_files().max_by_key(|(_, bytes)| bytes.len()).unwrap().0.clone();
    let bytes = image.0.get_mut(&name).unwrap();
    for number in [0, 2] {
        let id = memchr::memmem::find(bytes, &crate::author::key(number).id.0).unwrap();
        bytes[id] ^= 1;
    }
    assert!(open(image.restore().path()).damaged);
}

#[test]
fn a_summary_that_goes_bad_in_service_costs_nothing() {
    let (image, model) = filled();
    let (name, bytes) = image.data_files().next().unwrap();
    let at = in_summary(bytes);
    for is_cut in [false, true] {
        let dir = image.restore();
        let scrubbing = Options { scrub_bytes_per_second: 1 << 30, ..options() };
        let store = quorate_store::open(&dir, scrubbing).unwrap();
        let file = File::options().write(true).open(dir.path().join(name)).unwrap();
        if is_cut { file.set_len(at) } else { file.write_all_at(b"rot", at) }.unwrap();
        eventually(|| store.reader.damage().is_some());
        drop(store);
        assert_eq!(check_honest(dir.path(), &model), None);
    }
}

#[test]
fn a_bad_summary_hides_no_later_loss() {
    let (image, _) = filled();
    let dir = image.restore();
    let mut store = open(dir.path());
    store.writer.commit(&puts(&mut Author::default(), [200], 10), || Ok(())).unwrap();
    let image = Image::of(dir.path());
    let cut = |name, length| {
        let file = File::options().write(true).open(dir.path().join(name)).unwrap();
        file.set_len(length as u64).unwrap();
    };
    let (oldest, bytes) = image.data_files().next().unwrap();
    cut(oldest, in_summary(bytes) as usize);
    let wanted = [(crate::author::NAMESPACE, Default::default())].into();
    eventually(|| store.reader.try_entries(&wanted, 0, usize::MAX).is_err());
    // The next open would take this for a torn write.
    let (key, (newest, bytes)) = (crate::author::key(200), image.data_files().last().unwrap());
    cut(newest, memchr::memmem::find(bytes, &key.id.0).unwrap());
    store.reader.write(&key).unwrap_err();
    drop(store);
    assert_eq!(Image::of(dir.path()).0[image.format_file()][0], b'!');
}

#[test]
fn the_scrub_finds_a_bad_summary_and_the_next_open_honours_it() {
    let (image, model) = filled();
    let dir = image.restore();
    let scrubbing = Options { scrub_bytes_per_second: 1 << 30, ..options() };
    let mut store = quorate_store::open(&dir, scrubbing).unwrap();
    assert!(!store.damaged && store.reader.damage().is_none());
    let (name, bytes) = image.data_files().next().unwrap();
    let value = bytes.windows(200).position(|window| window == [3; 200]).unwrap();
    let file = File::options().write(true).open(dir.path().join(name)).unwrap();
    // With one bad record, the frames would still give the whole summary.
    file.write_all_at(&[0; 500], value as u64 + 9).unwrap();
    file.write_all_at(b"rot", in_summary(bytes)).unwrap();
    eventually(|| store.reader.damage().is_some());
    // A commit clears only the damage that was there at the open.
    store.writer.commit(&Commit::default(), || Ok(())).unwrap();
    drop(store);
    assert!(open(dir.path()).damaged);
    assert!(check_honest(dir.path(), &model).unwrap() > 0);
}

#[test]
fn the_log_notices_any_missing_segment() {
    let (image, model) = filled();
    assert!(image.data_files().count() > 3);
    for (name, _) in image.data_files() {
        let mut image = image.clone();
        image.0.remove(name);
        assert!(check_honest(image.restore().path(), &model).is_some());
    }
}

#[test]
fn the_log_notices_a_sealed_segment_cut_anywhere() {
    let (image, model) = filled();
    let (name, bytes) = image.data_files().next().unwrap();
    let frames = (0..bytes.len() - 8).filter(|&at| bytes[at..at + 8] == bytes[..8]);
    for cut in frames.chain((0..bytes.len()).step_by(211)) {
        let mut image = image.clone();
        image.0.get_mut(name).unwrap().truncate(cut);
        check_honest(image.restore().path(), &model);
    }
}

#[test]
fn the_log_takes_a_garbled_flag_as_raised() {
    let (image, model) = filled();
    let dir = flipped(&image, image.format_file(), 0);
    assert_eq!(check_honest(dir.path(), &model), Some(0));
}

/// A summary leaves out superseded records, so losing what superseded them is more than a tear.
#[test]
fn the_log_notices_a_lost_tail_that_a_summary_relies_on() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    model.commit(&mut store, &puts(&mut author, 0..60, 600));
    let before = model.clone();
    let frames_length = Image::of(dir.path()).data_files().next().unwrap().1.len();
    model.commit(&mut store, &puts(&mut author, [0], 200));
    let sealed_length = || Image::of(dir.path()).data_files().next().unwrap().1.len();
    eventually(|| sealed_length() > frames_length + 60 * 44 + 4);
    let mut image = Image::of(dir.path());
    let newest = image.data_files().last().unwrap().0.clone();
    image.0.get_mut(&newest).unwrap().truncate(200);
    check_honest(image.restore().path(), &before);
}
