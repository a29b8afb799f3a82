//! Read errors that pass only after a rescue.

use std::fs;
use std::path::{Path, PathBuf};

use quorate_protocol::formats::bounds::State;
use quorate_store::Opened;
use tempfile::TempDir;

use super::inject;
use super::read_errors::{READS_FAIL, undo_file};
use crate::damage::filled;
use crate::harness::{Image, child_dir, eventually, open, options};
use crate::tops::{erasing, storing, values};

/// The files that an open leaves, apart from those that it could not read.
fn after_open(dir: &Path) -> Image {
    assert!(!open(dir).damaged);
    let mut image = Image::of(dir);
    image.0.retain(|name, _| name.extension().is_none_or(|it| it != "unread"));
    image
}

/// Has the child rescue a store whose `file` can't be read, and then run on it while those errors last.
fn rescued(image: &Image, file: &Path) -> TempDir {
    let dir = image.restore();
    for failing in [file.into(), undo_file(file)] {
        assert!(matches!(inject(dir.path(), [dir.path().join(failing)], READS_FAIL), (true, 1..)));
    }
    dir
}

/// The child's part of [`rescued`].
fn rescue_or_open(dir: &Path) -> Option<Opened> {
    if dir.join("format.undo").exists() {
        return Some(open(dir));
    }
    // strace goes by the path, so it fails a read of the format file's copy too.
    _ = quorate_store::rescue(dir, options());
    None
}

/// Writes until compaction has retired the segments of the store's open, and a bitmap has been saved.
fn churn(mut store: Opened, dir: &Path) {
    let (old, mut counter) = (Image::of(dir), 1000);
    let commit = |store: &mut Opened, commit| store.writer.commit(&commit, || Ok(())).unwrap();
    eventually(|| {
        counter += 1;
        commit(&mut store, storing(values(0..310, counter), State::Final));
        commit(&mut store, erasing(0..100));
        counter > 1010 && old.data_files().all(|(name, _)| !dir.join(name).exists())
    });
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn every_file_returns_as_it_was_once_the_errors_have_passed() {
    if let Some(dir) = child_dir() {
        return rescue_or_open(&dir).into_iter().for_each(|store| churn(store, &dir));
    }
    let (mut rotten, with_bitmap) =
        (filled().0, after_open(Image::fixture("log-3").restore().path()));
    // The rescued store checks every record, and drops this one from its summary.
    let second = rotten.data_files().nth(1).unwrap().0.clone();
    rotten.0.get_mut(&second).unwrap()[3000] ^= 1;
    for image in [filled().0, rotten, with_bitmap] {
        let expected = after_open(image.restore().path());
        for file in image.0.keys() {
            assert!(after_open(rescued(&image, file).path()).0 == expected.0, "{file:?}");
        }
    }
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_kill_at_any_step_of_the_return_loses_nothing() {
    if let Some(dir) = child_dir() {
        return drop(rescue_or_open(&dir));
    }
    let (image, model) = filled();
    let before = Image::of(rescued(&image, image.data_files().last().unwrap().0).path());
    for call in ["unlinkat", "linkat", "renameat", "pwrite64", "fsync"] {
        for nth in 1.. {
            let (dir, fault) = (before.restore(), format!("{call}:signal=KILL:when={nth}"));
            let (has_passed, _) = inject(dir.path(), None::<PathBuf>, &fault);
            let store = open(dir.path());
            assert!(!store.damaged, "{fault}");
            model.check(&store.reader);
            if has_passed {
                assert!(nth > 1, "{call} was not called");
                break;
            }
        }
    }
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn an_open_store_notices_that_the_errors_have_passed() {
    if let Some(dir) = child_dir() {
        let Some(store) = rescue_or_open(&dir) else { return };
        assert!(store.damaged && !store.reader.can_undo_rescue());
        let elsewhere = dir.with_extension("well");
        fs::rename(&dir, &elsewhere).unwrap();
        eventually(|| store.reader.can_undo_rescue());
        drop(store);
        return fs::rename(elsewhere, dir).unwrap();
    }
    let (image, model) = filled();
    let dir = rescued(&image, image.data_files().next().unwrap().0);
    model.check(&open(dir.path()).reader);
}
