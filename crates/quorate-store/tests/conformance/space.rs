//! Running out of space, and reclaiming it.

mod essentials;
mod long_notes;
mod upgraded;

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use quorate_protocol::map::SlotSet;
use quorate_protocol::storage::{Commit, Retain, Storage};
use quorate_store::{CommitError, Opened, Options};
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::author::{Author, OTHER, finals};
use crate::harness::{Image, Model, RESERVE, as_child, child_dir, eventually, open, options, puts};
use crate::strays::released_store;

/// Runs `test` in a child that has a small file system of its own, which needs user namespaces.
pub fn on_a_small_disk(size: &str, test: impl FnOnce(&Path)) {
    if let Some(dir) = child_dir() {
        return test(&dir);
    }
    let dir = tempfile::tempdir().unwrap();
    let output = as_child(&mut with_a_disk(size, dir.path()), dir.path()).output().unwrap();
    let has_passed = String::from_utf8_lossy(&output.stdout).contains("1 passed");
    assert!(has_passed, "under `unshare -Urm`: {}", String::from_utf8_lossy(&output.stderr));
}

/// Runs the tests' program with a file system of this size on `dir`.
pub fn with_a_disk(size: &str, dir: &Path) -> Command {
    let mut command = Command::new("unshare");
    let script = r#"mount -t tmpfs -o "$1" tmpfs "$2" && shift 2 && exec "$@""#;
    command.args(["-Urm", "sh", "-c", script, "sh", size]).arg(dir);
    command.arg(std::env::current_exe().unwrap());
    command
}

#[test]
fn a_full_disk_refuses_commits_and_recovers() {
    on_a_small_disk("size=4m", fill_and_free);
}

fn fill_and_free(disk: &Path) {
    let (dir, ballast) = (disk.join("store"), disk.join("ballast"));
    let (mut author, mut model) = (Author::default(), Model::default());
    for round in 0..12 {
        let mut store = open(&dir);
        model.commit(&mut store, &puts(&mut author, 0..10, 300));
        let space = statvfs(disk).unwrap();
        let length = space.f_bavail * space.f_frsize - (32 << 10) - round * 4096;
        fallocate(File::create(&ballast).unwrap(), FallocateFlags::empty(), 0, length).unwrap();
        let refused = loop {
            let start = author.counter;
            let commit = puts(&mut author, start..start + 1 + round, 300);
            match store.writer.commit(&commit, || Ok(())) {
                Ok(()) => model.apply(&commit),
                Err(CommitError::Full) => break commit,
                Err(error) => panic!("{error}"),
            }
        };
        model.check(&store.reader);
        if round % 2 == 0 {
            drop(store);
            fs::write(disk.join("rest"), vec![0; 1 << 20]).unwrap_err();
            store = open(&dir);
            assert!(!store.damaged);
            model.check(&store.reader);
            let _ = fs::remove_file(disk.join("rest"));
        }
        fs::remove_file(&ballast).unwrap();
        model.commit(&mut store, &refused);
        model.check(&store.reader);
    }
}

#[test]
fn the_spare_makes_way_on_a_full_disk() {
    on_a_small_disk("size=1m", |disk| {
        let (dir, mut author) = (disk.join("store"), Author::default());
        let (mut store, mut model) = (open(&dir), Model::default());
        let spare = dir.join("segment.spare");
        let segments = || Vec::from_iter(Image::of(&dir).data_files().map(|file| file.0.clone()));
        model.commit(&mut store, &puts(&mut author, 0..20, 500));
        model.commit(&mut store, &puts(&mut author, 0..20, 500));
        eventually(|| spare.exists());
        let before = segments();
        fs::write(disk.join("ballast"), vec![0; 1 << 20]).unwrap_err();

        // It needs one more page. The rename comes just before the writer is told of the spare.
        let commit = puts(&mut author, 20..30, 400);
        eventually(|| store.writer.commit(&commit, || Ok(())).is_ok());
        model.apply(&commit);
        assert!(!spare.exists());
        assert_eq!(segments(), before, "the spare became a segment instead");
        model.check(&store.reader);

        drop(store);
        let store = open(&dir);
        assert!(!store.damaged);
        model.check(&store.reader);
    });
}

/// Makes a commit of these keys, with values of this length.
type Load = fn(&mut Author, Range<u64>, usize) -> Commit;

#[test]
fn the_log_stays_within_half_again_of_its_records() {
    assert_stays_within_half_again(|author, keys, length| writes(author, keys, length));
}

#[test]
fn the_log_stays_within_half_again_while_an_earlier_releases_records_are_overwritten() {
    assert_stays_within_half_again(puts);
}

fn assert_stays_within_half_again(load: Load) {
    const KEYS: u64 = 4096;
    const VALUE: usize = 300;
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let small = Options { min_segment_bytes: 64 << 10, slack_percent: 0, ..options() };
    let (mut store, mut model) = (quorate_store::open(&dir, small).unwrap(), Model::default());
    let size = || {
        let files =
            fs::read_dir(&dir).unwrap().flatten().filter(|file| file.file_name() != RESERVE);
        files.filter_map(|file| Some(file.metadata().ok()?.len())).sum::<u64>()
    };
    let budget = KEYS * (VALUE as u64 + 300);
    for start in (0..KEYS).step_by(64) {
        model.commit(&mut store, &load(&mut author, start..start + 64, VALUE + 44));
    }
    assert!(size() <= budget);
    for _ in 0..500 {
        let keys = rand::seq::index::sample(&mut rand::rng(), KEYS as usize, 64);
        model.commit(&mut store, &writes(&author, keys.iter().map(|n| n as u64), VALUE + 44));
    }
    eventually(|| size() <= budget * 3 / 2);
    assert!(fs::metadata(dir.path().join(RESERVE)).unwrap().len() <= 256 << 10);
    assert_eq!(store.reader.stats().keys, KEYS);
    model.check(&store.reader);
}

#[test]
fn the_log_takes_slack_on_a_roomy_disk_and_gives_it_back() {
    const KEYS: u64 = 4096;
    on_a_small_disk("size=16m", |disk| {
        let small = Options { min_segment_bytes: 64 << 10, ..options() };
        let mut store = quorate_store::open(disk.join("store"), small).unwrap();
        let (mut model, author) = (Model::default(), Author::default());
        for start in (0..KEYS).step_by(64) {
            model.commit(&mut store, &writes(&author, start..start + 64, 344));
        }
        for _ in 0..300 {
            let keys = rand::seq::index::sample(&mut rand::rng(), KEYS as usize, 64);
            model.commit(&mut store, &writes(&author, keys.iter().map(|n| n as u64), 344));
        }
        let percent = || store.reader.stats().disk_bytes * 100 / (KEYS * 600);
        eventually(|| percent() <= 210);
        assert!(percent() > 180, "{}", percent());
        let free = rustix::fs::statvfs(disk).map(|it| it.f_bavail * it.f_frsize).unwrap();
        fs::write(disk.join("another's"), vec![1; free as usize - (256 << 10)]).unwrap();
        eventually(|| percent() <= 170);
        model.check(&store.reader);
    });
}

#[test]
fn a_small_log_is_small() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = quorate_store::open(&dir, Options::default()).unwrap();
    Model::default().commit(&mut store, &puts(&mut Author::default(), 0..3, 100));
    assert!(Image::of(dir.path()).0.values().map(Vec::len).sum::<usize>() <= 8 << 10);
    assert!(fs::metadata(dir.path().join(RESERVE)).unwrap().len() <= 9 << 20);
    assert!(store.reader.stats().index_bytes <= 256 << 10);
}

/// A reused file still holds whole, sound frames of the segment that it was.
#[test]
fn what_a_reused_file_held_is_never_read_again() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    let spare = dir.path().join("segment.spare");
    model.commit(&mut store, &puts(&mut author, 0..20, 500));
    let first = Image::of(dir.path()).data_files().next().unwrap().1.len();
    model.commit(&mut store, &puts(&mut author, 0..20, 500));
    eventually(|| spare.exists());
    // The rename comes just before the writer is told.
    let mut serial = 100;
    eventually(|| {
        serial += 1;
        model.commit(&mut store, &puts(&mut author, [serial], 10));
        !spare.exists()
    });

    let crashed = Image::of(dir.path());
    assert!(crashed.data_files().last().unwrap().1.len() >= first);
    let dir = crashed.restore();
    let store = open(dir.path());
    assert!(!store.damaged);
    model.check(&store.reader);
}

/// Takes all the space that `disk` has left, as another program might.
fn fill(disk: &Path) {
    let mut ballast = File::options().append(true).create(true).open(disk.join("ballast")).unwrap();
    io::copy(&mut io::repeat(1), &mut ballast).unwrap_err();
}

fn open_with_small_segments(dir: &Path) -> Opened {
    quorate_store::open(dir, Options { min_segment_bytes: 64 << 10, ..options() }).unwrap()
}

/// Writes new keys until a commit is refused, and returns how many were taken.
fn load(store: &mut Opened, model: &mut Model, author: &mut Author) -> u64 {
    for start in (0..).step_by(16) {
        let commit = puts(author, start..start + 16, 1000);
        match store.writer.commit(&commit, || Ok(())) {
            Ok(()) => model.apply(&commit),
            Err(CommitError::Full) => return start,
            Err(error) => panic!("{error}"),
        }
    }
    unreachable!()
}

/// Like [`puts`], in the form that replicas write. A record over another also logs an erasure.
fn writes(author: &Author, keys: impl IntoIterator<Item = u64>, length: usize) -> Commit {
    let writes = author
        .writes(keys.into_iter().map(|key| (key, author.header(author.counter + 1, None), length)));
    Commit { updates: finals(writes), ..Commit::default() }
}

fn essential(commit: Commit) -> Commit {
    Commit { is_essential: true, ..commit }
}

#[test]
fn random_overwrites_go_on_when_the_records_take_four_fifths_of_the_disk() {
    overwrite_four_fifths(6600, |author, keys, length| writes(author, keys, length), 300);
}

/// A write has a longer header than a record, so these have shorter values, and take as much room.
#[test]
fn random_overwrites_go_on_when_an_earlier_releases_records_take_four_fifths_of_the_disk() {
    overwrite_four_fifths(7312, puts, 268);
}

fn overwrite_four_fifths(keys: u64, load: Load, length: usize) {
    on_a_small_disk("size=4m", |disk| {
        let (dir, mut author) = (disk.join("store"), Author::default());
        let (mut store, mut model) = (open_with_small_segments(&dir), Model::default());
        for start in (0..keys).step_by(16) {
            model.commit(&mut store, &load(&mut author, start..start + 16, 300));
        }
        // Summaries count only once they are written.
        eventually(|| store.reader.stats().disk_bytes > (4 << 20) * 4 / 5);
        for _ in 0..3 * keys / 16 {
            let picked = rand::seq::index::sample(&mut rand::rng(), keys as usize, 16);
            model.commit(&mut store, &writes(&author, picked.iter().map(|n| n as u64), length));
        }
        model.check(&store.reader);
    });
}

#[test]
fn only_garbage_that_compaction_would_take_is_reported() {
    let (dir, author) = (tempfile::tempdir().unwrap(), Author::default());
    let garbage_after = |keys: Vec<u64>| {
        let mut store = open_with_small_segments(dir.path());
        for keys in keys.chunks(10) {
            store.writer.commit(&writes(&author, keys.iter().copied(), 300), || Ok(())).unwrap();
        }
        drop(store);
        open_with_small_segments(dir.path()).reader.space().garbage_bytes
    };
    assert_eq!(garbage_after((0..2000).chain((0..1800).step_by(59)).collect()), 0);
    assert!(garbage_after((0..2000).step_by(10).collect()) > 200 * 300);
}

/// Or else a replica would refuse new keys whenever a segment is half moved.
#[test]
fn compaction_on_a_nearly_full_disk_leaves_the_free_space_to_commits() {
    const SEGMENT: u64 = 2 << 20;
    on_a_small_disk("size=32m", |disk| {
        let (author, options) =
            (Author::default(), Options { min_segment_bytes: SEGMENT, ..options() });
        let mut store = quorate_store::open(disk.join("store"), options.clone()).unwrap();
        for keys in Vec::from_iter((0..2000).chain((0..2000).step_by(10))).chunks(10) {
            store.writer.commit(&writes(&author, keys.iter().copied(), 8000), || Ok(())).unwrap();
        }
        drop(store);
        let store = quorate_store::open(disk.join("store"), options).unwrap();
        let space = || store.reader.space();
        let ballast = File::create(disk.join("ballast")).unwrap();
        let before = space();
        fallocate(ballast, FallocateFlags::empty(), 0, before.free_bytes - SEGMENT / 2).unwrap();
        let end = store.reader.feed_end();
        while store.reader.feed_end() < end + 600 {
            assert!(space().free_bytes > SEGMENT / 4, "{:?}", space());
        }
    });
}

#[test]
fn deletes_get_a_store_out_of_a_disk_that_it_filled() {
    on_a_small_disk("size=4m", |disk| {
        let (dir, mut author) = (disk.join("store"), Author::default());
        let (mut store, mut model) = (open_with_small_segments(&dir), Model::default());
        let keys = load(&mut store, &mut model, &mut author);
        fill(disk);
        eventually(|| store.reader.space().is_full);
        drop(store);
        store = open_with_small_segments(&dir);
        assert!(store.reader.space().is_full && !store.damaged);

        // They are spread evenly, and take several times the reserve's room.
        let mut doomed =
            rand::seq::index::sample(&mut rand::rng(), keys as usize, 1500).into_iter();
        while doomed.len() > 0 {
            let deletes = puts(&mut author, doomed.by_ref().take(10).map(|n| n as u64), 60);
            model.commit(&mut store, &essential(deletes));
        }
        eventually(|| !store.reader.space().is_full);
        for start in (keys..keys + 500).step_by(10) {
            model.commit(&mut store, &puts(&mut author, start..start + 10, 1000));
        }
        model.check(&store.reader);
    });
}

#[test]
fn essential_commits_leave_room_for_a_restart_and_for_compaction() {
    on_a_small_disk("size=4m", |disk| {
        let (dir, mut author) = (disk.join("store"), Author::default());
        let (mut store, mut model) = (open_with_small_segments(&dir), Model::default());
        let keys = load(&mut store, &mut model, &mut author);
        fill(disk);
        let before = store.reader.space();
        let mut taken = 0;
        while let commit = essential(puts(&mut author, [keys + taken], 1000))
            && store.writer.commit(&commit, || Ok(())).is_ok()
        {
            model.apply(&commit);
            taken += 1;
        }
        assert!(taken * 1300 > before.reserve_left * 3 / 4 && before.reserve_left > 32 << 10);
        assert!(store.reader.space().reserve_left < 8 << 10);

        drop(store);
        fill(disk);
        let image = Image::of(&dir);
        store = open_with_small_segments(&dir);
        let full = store.reader.stats().disk_bytes;
        let keep_only = Some(SlotSet::from_fn(|slot| slot % 8 != 0));
        model.commit(&mut store, &essential(Commit { keep_only, ..puts(&mut author, [], 0) }));
        // Moved records may fill the newest segment, until too little of it is dropped to matter.
        let sealed = image.data_files().count() - 1;
        eventually(|| image.data_files().take(sealed).all(|(name, _)| !dir.join(name).exists()));
        assert!(store.reader.stats().disk_bytes < full * 19 / 20);
        eventually(|| !store.reader.space().is_full);
        model.commit(&mut store, &puts(&mut author, 0..20, 1000));
        eventually(|| store.reader.usages() == model.usages());
        model.check(&store.reader);
    });
}

#[test]
fn a_released_store_opens_on_a_full_disk() {
    let (image, mut model) = released_store();
    on_a_small_disk("size=1m", |disk| {
        let dir = disk.join("store");
        fs::create_dir(&dir).unwrap();
        image.0.iter().for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
        fill(disk);
        drop(open(&dir));
        let mut store = open(&dir);
        assert!(!store.damaged && store.reader.space().is_full);
        model.check(&store.reader);
        fs::remove_file(disk.join("ballast")).unwrap();
        eventually(|| !store.reader.space().is_full);
        model.commit(&mut store, &puts(&mut Author::default(), 100..110, 10));
        model.check(&store.reader);
    });
}

/// A segment is sealed at 262,144 records, however long its checkpoint. Moving them would only write
/// that checkpoint again.
#[test]
fn long_notes_do_not_keep_compaction_busy() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let mut store = open(dir.path());
    let mut commit = |commit: Commit| store.writer.commit(&commit, || Ok(())).unwrap();
    commit(Commit { notes: vec![(vec![0], Some(vec![0; 40 << 20]))], ..Commit::default() });
    let batch = |start: u64| author.batch((start..start + 256).map(|number| (number, 0)));
    let records: Vec<_> = (0..1 << 18).step_by(256).flat_map(batch).collect();
    commit(Commit { updates: finals(records), ..Commit::default() });
    // The second of these is swept only after the step of compaction that follows the first.
    for _ in 0..2 {
        let mut other = Author::new(OTHER);
        let retain = |rule| vec![(OTHER, rule)];
        commit(Commit { retain: retain(Retain::From(1)), ..puts(&mut other, [0], 0) });
        commit(Commit { retain: retain(Retain::Nothing), ..Commit::default() });
        eventually(|| store.reader.usage(&OTHER).keys == 0);
    }
    assert_eq!(store.reader.feed_end(), (1 << 18) + 2, "records were moved");
}

#[test]
fn a_burst_of_compaction_keeps_its_files_for_new_segments_until_the_disk_fills_or_the_store_opens()
{
    const KEYS: u64 = 8192;
    on_a_small_disk("size=128m", |disk| {
        let dir = disk.join("store");
        let roomy = Options { min_segment_bytes: 64 << 10, slack_percent: 200, ..options() };
        let mut store = quorate_store::open(&dir, roomy.clone()).unwrap();
        let (mut model, author) = (Model::default(), Author::default());
        let spares = || {
            let names = fs::read_dir(&dir).unwrap().flatten().map(|file| file.file_name());
            names.filter(|name| name.to_string_lossy().starts_with("segment.spare")).count()
        };
        let mut overwrite_until_a_burst = |store: &mut Opened| {
            eventually(|| {
                for _ in 0..4 {
                    let keys = rand::seq::index::sample(&mut rand::rng(), KEYS as usize, 64);
                    model.commit(store, &writes(&author, keys.iter().map(|n| n as u64), 344));
                }
                spares() > 2
            });
            model.check(&store.reader);
        };
        overwrite_until_a_burst(&mut store);
        drop(store);
        let mut store = quorate_store::open(&dir, Options { slack_percent: 900, ..roomy }).unwrap();
        assert!(!store.damaged && spares() <= 1);
        drop(store);

        store = quorate_store::open(&dir, roomy).unwrap();
        overwrite_until_a_burst(&mut store);
        _ = fs::write(disk.join("another's"), vec![1; 128 << 20]);
        let free = || statvfs(disk).map(|it| it.f_bavail * it.f_frsize).unwrap();
        eventually(|| spares() == 0 || free() > 1 << 20);
        model.check(&store.reader);
    });
}

#[test]
fn a_small_log_takes_its_least_slack_and_gives_it_back() {
    const KEYS: u64 = 1024;
    on_a_small_disk("size=32m", |disk| {
        let small =
            Options { min_segment_bytes: 64 << 10, least_slack_bytes: 4 << 20, ..options() };
        let mut store = quorate_store::open(disk.join("store"), small).unwrap();
        let (mut model, author) = (Model::default(), Author::default());
        for _ in 0..300 {
            let keys = rand::seq::index::sample(&mut rand::rng(), KEYS as usize, 64);
            model.commit(&mut store, &writes(&author, keys.iter().map(|n| n as u64), 344));
        }
        let beyond_budget = || store.reader.stats().disk_bytes.saturating_sub(KEYS * 900);
        eventually(|| beyond_budget() <= 4 << 20);
        // Segments that have no current record go in any case.
        assert!(beyond_budget() > 1 << 20, "{}", beyond_budget());
        let free = statvfs(disk).map(|it| it.f_bavail * it.f_frsize).unwrap();
        fs::write(disk.join("another's"), vec![1; free as usize - (256 << 10)]).unwrap();
        eventually(|| beyond_budget() <= 2 << 20 && !store.reader.space().is_full);
        model.check(&store.reader);
    });
}
