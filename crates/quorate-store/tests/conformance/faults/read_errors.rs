//! Reads that fail, though the disk holds every byte.

use std::fs;
use std::path::{Path, PathBuf};

use quorate_protocol::storage::writes::WriteStore;
use quorate_protocol::storage::{Damaged, Storage};
use quorate_store::OpenError;

use super::inject;
use crate::author::NAMESPACE;
use crate::author::key;
use crate::damage::filled;
use crate::harness::{Image, child_dir, eventually, open, options};
use crate::strays::released_store;
use crate::tops::erasing;

pub const READS_FAIL: &str = "pread64,preadv2:error=EIO";

fn first_segment(image: &Image) -> &PathBuf {
    image.data_files().next().unwrap().0
}

/// The contents of the files that the store has kept because it could not read them.
fn kept(dir: &Path) -> Vec<Vec<u8>> {
    let files = Image::of(dir).0.into_iter();
    files.filter(|(name, _)| name.extension().is_some_and(|e| e == "unread")).map(|f| f.1).collect()
}

/// The name under which a rescue keeps this file, until it is confirmed.
pub fn undo_file(file: &Path) -> PathBuf {
    match file.to_string_lossy().starts_with("format-") {
        true => "format.undo".into(),
        false => file.with_added_extension("undo"),
    }
}

/// Has the child rescue a store whose `file` can't be read, and confirm that while the errors last.
fn rescue_for_good(dir: &Path, file: &Path) {
    for failing in [file.into(), undo_file(file)] {
        assert!(matches!(inject(dir, [dir.join(failing)], READS_FAIL), (true, 1..)));
    }
}

/// The child's part of that.
fn rescue_or_confirm(dir: &Path) -> Result<(), OpenError> {
    match dir.join("format.undo").exists() {
        true => open(dir).writer.confirm_rescue().map(Ok).unwrap(),
        false => quorate_store::rescue(dir, options()),
    }
}

/// Runs `test` in a child, with a store in `well`. Reads of its first segment fail while the test has
/// that directory renamed to `failing`.
fn with_a_switch(test: impl FnOnce(&Path, &Path)) {
    if let Some(root) = child_dir() {
        return test(&root.join("well"), &root.join("failing"));
    }
    let (root, image) = (tempfile::tempdir().unwrap(), filled().0);
    fs::rename(image.restore().path(), root.path().join("well")).unwrap();
    let segment = root.path().join("failing").join(first_segment(&image));
    assert!(matches!(inject(root.path(), Some(&segment), READS_FAIL), (true, 1..)));
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn an_open_that_meets_an_error_in_any_read_loses_nothing() {
    if let Some(dir) = child_dir() {
        let opened = quorate_store::open(dir, options()).map(|store| store.damaged);
        return assert!(matches!(opened, Ok(false) | Err(OpenError::Unread { .. })), "{opened:?}");
    }
    for (image, model) in [filled(), released_store()] {
        let newest = image.data_files().last().unwrap().0;
        for file in [first_segment(&image), newest, image.format_file()] {
            for nth in 1.. {
                let (dir, fault) = (image.restore(), format!("pread64:error=EIO:when={nth}+"));
                let (_, errors) = inject(dir.path(), Some(&dir.path().join(file)), &fault);
                let store = open(dir.path());
                assert!(!store.damaged, "{fault} in {file:?}");
                model.check(&store.reader);
                if errors == 0 {
                    assert!(nth > 1 || file == Path::new("format-log-1"), "{file:?} was not read");
                    break;
                }
            }
        }
    }
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_record_is_readable_again_once_the_errors_have_passed() {
    with_a_switch(|well, failing| {
        let (store, model) = (open(well), filled().1);
        fs::rename(well, failing).unwrap();
        assert_eq!(store.reader.write(&key(2)), Err(Damaged::Record(key(2))));
        // Compaction would mend the record too, but stops at the error in the segment's summary.
        eventually(|| store.reader.damage().is_some());
        fs::rename(failing, well).unwrap();
        eventually(|| store.reader.write(&key(2)) == Ok(Some(model.records[&key(2)].signed())));
        drop(store);
        let store = open(well);
        assert!(!store.damaged);
        model.check(&store.reader);
    });
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_read_in_the_background_that_never_ends_is_made_to_wait() {
    let (image, model) = filled();
    if let Some(dir) = child_dir() {
        let (store, expected) = (open(&dir), Some(model.records[&key(2)].signed()));
        return eventually(|| store.reader.try_write(&key(2)) == Ok(expected.clone().into()));
    }
    // A page with a bad sector never enters the kernel's cache.
    let (dir, fault) = (image.restore(), "preadv2:error=EAGAIN");
    assert!(matches!(inject(dir.path(), None::<&Path>, fault), (true, 2..)));
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn an_error_in_a_summary_is_no_damage() {
    with_a_switch(|well, failing| {
        let store = open(well);
        fs::rename(well, failing).unwrap();
        assert!(matches!(
            store.reader.try_entries(&[(NAMESPACE, Default::default())].into(), 0, 1),
            Err(Damaged::Unread(_))
        ));
        drop(store);
        fs::rename(failing, well).unwrap();
        assert!(!open(well).damaged);
    });
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn the_file_of_a_discarded_record_is_kept() {
    with_a_switch(|well, failing| {
        let (mut store, image) = (open(well), Image::of(well));
        fs::rename(well, failing).unwrap();
        assert!(store.reader.write(&key(2)).is_err());
        store.writer.commit(&erasing([2]), || Ok(())).unwrap();
        assert_eq!(store.reader.write(&key(2)), Ok(None));
        drop(store);
        fs::rename(failing, well).unwrap();
        assert_eq!(kept(well), [image.0[first_segment(&image)].clone()]);
    });
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_rescue_loses_only_the_bad_file_and_keeps_it() {
    if let Some(dir) = child_dir() {
        return rescue_or_confirm(&dir).unwrap();
    }
    let (image, model) = filled();
    let (dir, name) = (image.restore(), first_segment(&image));
    rescue_for_good(dir.path(), name);
    let store = open(dir.path());
    assert!(store.damaged);
    assert_eq!(kept(dir.path()), [image.0[name].clone()]);
    let records = model.records.values();
    let lost =
        records.filter(|&record| store.reader.write(record.key()) != Ok(Some(record.signed())));
    assert!((1..=30).contains(&lost.count()));
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_rescue_changes_nothing_while_the_whole_disk_fails() {
    if let Some(dir) = child_dir() {
        let refused = quorate_store::rescue(dir, options());
        return assert!(matches!(refused, Err(OpenError::Unread { .. })), "{refused:?}");
    }
    let image = filled().0;
    let dir = image.restore();
    let paths = Vec::from_iter(image.0.keys().map(|name| dir.path().join(name)));
    assert!(matches!(inject(dir.path(), &paths, READS_FAIL), (true, 1..)));
    assert!(Image::of(dir.path()).0 == image.0);
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_rescue_of_the_format_file_loses_no_record() {
    if let Some(dir) = child_dir() {
        // strace goes by the path, so it fails the read of the copy too.
        return drop(rescue_or_confirm(&dir));
    }
    let (image, model) = filled();
    let dir = image.restore();
    rescue_for_good(dir.path(), image.format_file());
    let store = open(dir.path());
    assert!(store.damaged);
    model.check(&store.reader);
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_rescue_changes_nothing_if_errors_come_and_go() {
    if let Some(dir) = child_dir() {
        return drop(quorate_store::rescue(dir, options()));
    }
    let image = filled().0;
    for errors in ["2+2", "1..5", "2..10", "1..12"] {
        let (dir, fault) = (image.restore(), format!("pread64:error=EIO:when={errors}"));
        inject(dir.path(), [dir.path().join(first_segment(&image))], &fault);
        assert!(Image::of(dir.path()).0 == image.0, "{fault}");
    }
}
