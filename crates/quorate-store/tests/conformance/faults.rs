//! System calls that fail, and a process that is killed in any of them. strace brings that about.

mod bad_pages;
mod old_damage;
mod read_errors;
mod undo;

use std::fs;
use std::path::Path;
use std::process::Command;

use quorate_protocol::storage::Commit;
use quorate_store::CommitError;

use crate::author::Author;
use crate::harness::{Image, Model, RESERVE, as_child, child_dir, eventually, open, puts};
use crate::strays::released_store;

/// Runs the current test as a child, with this `fault` in the calls that touch `paths`, if any are
/// given. strace counts each thread's calls apart.
///
/// Returns whether the child passed, and the faults that it met.
pub fn inject(
    dir: &Path,
    paths: impl IntoIterator<Item: AsRef<Path>>,
    fault: &str,
) -> (bool, usize) {
    let calls = fault.split(':').next().unwrap();
    let mut strace = Command::new("strace");
    strace.args(["-f", "-e", &format!("trace={calls}"), "-e", &format!("inject={fault}")]);
    for path in paths {
        let path = path.as_ref();
        // The store names a file relative to its directory.
        strace.arg("-P").arg(path).arg("-P").arg(path.file_name().unwrap());
    }
    strace.arg(std::env::current_exe().unwrap());
    let output = as_child(&mut strace, dir).output().unwrap();
    let (report, trace) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    let is_killed = trace.contains("killed by SIGKILL");
    assert!(is_killed || report.contains("1 passed"), "{fault}: {report}\n{trace}");
    (!is_killed, trace.matches("(INJECTED)").count())
}

fn commits() -> Vec<Commit> {
    let mut author = Author::default();
    (0..5).map(|n| puts(&mut author, 2 * n..2 * n + 2, 500)).collect()
}

fn check(dir: &Path, commits: &[Commit]) {
    let (store, mut model) = (open(dir), Model::default());
    commits.iter().for_each(|commit| model.apply(commit));
    assert!(!store.damaged);
    model.check(&store.reader);
}

/// A new store, and its one segment.
fn empty_store() -> (tempfile::TempDir, std::path::PathBuf) {
    let dir = tempfile::tempdir().unwrap();
    drop(open(dir.path()));
    let segment = dir.path().join(Image::of(dir.path()).data_files().next().unwrap().0);
    (dir, segment)
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_write_or_sync_that_finds_no_space_is_a_full_disk() {
    let Some(dir) = child_dir() else {
        for fault in ["fdatasync:error=ENOSPC:when=3", "pwrite64:error=EDQUOT:when=4"] {
            let (dir, segment) = empty_store();
            assert_eq!(inject(dir.path(), Some(&segment), fault), (true, 1));
            check(dir.path(), &commits());
        }
        return;
    };
    let (mut store, mut model, commits) = (open(&dir), Model::default(), commits());
    commits[..2].iter().for_each(|commit| model.commit(&mut store, commit));
    let refused = store.writer.commit(&commits[2], || panic!("it is not durable"));
    assert!(matches!(refused, Err(CommitError::Full)), "{refused:?}");
    model.check(&store.reader);
    check(Image::of(&dir).restore().path(), &commits[..2]);
    commits[2..].iter().for_each(|commit| model.commit(&mut store, commit));
}

/// Btrfs needs new space to overwrite a page, although `fallocate` has succeeded.
#[test]
#[ignore = "needs strace; tests/run runs it"]
fn an_essential_write_that_finds_no_space_draws_on_the_reserve() {
    let Some(dir) = child_dir() else {
        for fault in ["fdatasync:error=ENOSPC:when=3..4", "pwrite64:error=ENOSPC:when=4..5"] {
            let (dir, segment) = empty_store();
            assert_eq!(inject(dir.path(), Some(&segment), fault), (true, 2));
            check(dir.path(), &commits());
        }
        return;
    };
    let (mut store, mut model) = (open(&dir), Model::default());
    for commit in commits() {
        model.commit(&mut store, &Commit { is_essential: true, ..commit });
    }
}

/// Btrfs needs space even to cut a file.
#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_commit_survives_if_cutting_it_off_finds_no_space_either() {
    let Some(dir) = child_dir() else {
        for is_essential in [false, true] {
            let (dir, segment) = empty_store();
            is_essential.then(|| fs::write(dir.path().join("essential"), "").unwrap());
            let fault = "fdatasync,ftruncate:error=ENOSPC:when=1";
            assert!(matches!(inject(dir.path(), Some(&segment), fault), (true, 2..)));
            check(dir.path(), &commits());
        }
        return;
    };
    let (mut store, is_essential) = (open(&dir), dir.join("essential").exists());
    // This thread's calls are counted apart from those of the open.
    let commit = move || {
        let first = store.writer.commit(&Commit { is_essential, ..commits().remove(0) }, || Ok(()));
        assert!(
            matches!((is_essential, &first), (true, Ok(())) | (false, Err(CommitError::Full))),
            "{first:?}"
        );
        for commit in &commits()[usize::from(is_essential)..] {
            store.writer.commit(commit, || Ok(())).unwrap();
        }
    };
    std::thread::spawn(commit).join().unwrap();
}

/// An open writes the last frame again, for which Btrfs needs new space too.
#[test]
#[ignore = "needs strace; tests/run runs it"]
fn an_open_that_finds_no_space_draws_on_the_reserve() {
    if let Some(dir) = child_dir() {
        return drop(open(&dir));
    }
    for fault in ["pwrite64:error=ENOSPC:when=1..2", "fsync:error=ENOSPC:when=1..2"] {
        let (dir, segment) = empty_store();
        Model::default().commit(&mut open(dir.path()), &commits()[0]);
        assert_eq!(inject(dir.path(), Some(&segment), fault), (true, 2));
        check(dir.path(), &commits()[..1]);
    }
}

/// Each call makes one extent on Btrfs, and cutting off a part of one frees nothing.
#[test]
#[ignore = "needs strace; tests/run runs it"]
fn the_reserve_is_taken_in_small_extents() {
    if let Some(dir) = child_dir() {
        return drop(quorate_store::open(&dir, Default::default()).unwrap());
    }
    let dir = tempfile::tempdir().unwrap();
    let mut strace = Command::new("strace");
    strace.args(["-f", "-e", "trace=fallocate"]).arg(std::env::current_exe().unwrap());
    let trace = as_child(&mut strace, dir.path()).output().unwrap().stderr;
    let calls = String::from_utf8_lossy(&trace).matches("fallocate(").count() as u64;
    assert!(calls << 18 >= fs::metadata(dir.path().join(RESERVE)).unwrap().len(), "{calls} calls");
}

/// XFS wants the whole of a range free, even the part that the file has already.
#[test]
#[ignore = "needs strace; tests/run runs it"]
fn the_reserve_asks_only_for_the_space_that_it_lacks() {
    const LACKING: u64 = 8192;
    if let Some(dir) = child_dir() {
        return drop(open(&dir));
    }
    let (dir, _) = empty_store();
    let reserve = dir.path().join(RESERVE);
    let whole = fs::metadata(&reserve).unwrap().len();
    fs::File::options().write(true).open(&reserve).unwrap().set_len(whole - LACKING).unwrap();
    let mut strace = Command::new("strace");
    strace.args(["-f", "-e", "trace=fallocate", "-P"]).arg(&reserve);
    strace.arg(std::env::current_exe().unwrap());
    let trace = String::from_utf8(as_child(&mut strace, dir.path()).output().unwrap().stderr);
    let calls =
        Vec::from_iter(trace.as_ref().unwrap().lines().filter(|it| it.contains("fallocate(")));
    let tail = format!(", 0, {}, {LACKING}", whole - LACKING);
    assert!(matches!(calls[..], [call] if call.contains(&tail)), "{calls:?}");
    assert_eq!(fs::metadata(&reserve).unwrap().len(), whole);
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn after_a_failed_sync_the_log_goes_back_to_its_last_commit() {
    let Some(dir) = child_dir() else {
        let (dir, segment) = empty_store();
        assert_eq!(inject(dir.path(), Some(&segment), "fdatasync:error=EIO:when=3"), (true, 1));
        return check(dir.path(), &commits()[..2]);
    };
    let (mut store, commits) = (open(&dir), commits());
    commits[..2].iter().for_each(|commit| store.writer.commit(commit, || Ok(())).unwrap());
    let failed = store.writer.commit(&commits[2], || panic!("it is not durable"));
    assert!(matches!(failed, Err(CommitError::Failed(_))), "{failed:?}");
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_draft_that_fails_changes_nothing() {
    let history = || {
        let mut author = Author::default();
        [puts(&mut author, 0..20, 500), puts(&mut author, 20..22, 10)]
    };
    let Some(dir) = child_dir() else {
        for fault in [
            "openat:error=EACCES",
            "openat:error=EROFS",
            "fsync:error=ENOSPC",
            "/^rename:error=EPERM",
        ] {
            let (dir, _) = empty_store();
            let draft = dir.path().join("segment.draft");
            assert_eq!(inject(dir.path(), Some(&draft), &format!("{fault}:when=1")), (true, 1));
            check(dir.path(), &history());
        }
        return;
    };
    let (mut store, [first, second]) = (open(&dir), history());
    store.writer.commit(&first, || Ok(())).unwrap();
    let refused = store.writer.commit(&second, || Ok(()));
    assert!(matches!(refused, Err(CommitError::Full)), "{refused:?}");
    store.writer.commit(&second, || Ok(())).unwrap();
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_retired_segment_that_cannot_be_removed_at_once_is_removed_later() {
    let Some(dir) = child_dir() else {
        let (dir, segment) = empty_store();
        let fault = "/^(rename|unlink):error=EIO:when=1..3";
        return assert!(matches!(inject(dir.path(), Some(&segment), fault), (true, 3..)));
    };
    let segment = dir.join(Image::of(&dir).data_files().next().unwrap().0);
    let (mut store, mut model, mut author) = (open(&dir), Model::default(), Author::default());
    model.commit(&mut store, &puts(&mut author, 0..20, 500));
    model.commit(&mut store, &puts(&mut author, 0..20, 500));
    eventually(|| !fs::exists(&segment).unwrap());
    model.check(&store.reader);
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn an_upgrade_may_be_killed_in_any_call_that_changes_a_file() {
    if let Some(dir) = child_dir() {
        return drop(open(&dir));
    }
    let ((image, model), mut kills) = (released_store(), 0);
    // Sealed segments are upgraded by several threads, so each is aimed at by its path.
    for file in image.data_files().map(|(name, _)| Some(name)).chain([None]) {
        for call in ["/^rename", "pwrite64", "ftruncate", "fallocate", "fsync", "fdatasync"] {
            for nth in 1.. {
                let dir = image.restore();
                let path = file.map(|name| dir.path().join(name));
                let fault = format!("{call}:signal=KILL:when={nth}");
                let (has_finished, _) = inject(dir.path(), path.as_deref(), &fault);
                let left = Image::of(dir.path());
                assert!(left.0 == image.0 || !left.0.contains_key(Path::new("format-log-1")));
                let store = open(dir.path());
                assert!(!store.damaged, "{fault} in {file:?}");
                model.check(&store.reader);
                if has_finished {
                    break;
                }
                kills += 1;
            }
        }
    }
    assert!(kills > 30, "only {kills} kills");
}
