//! Cuts the power in updates and drops, after etcd's issue 17780 and Scylla's 14870.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Command;

use quorate_protocol::formats::bounds::State;
use quorate_protocol::storage::Storage;
use quorate_protocol::storage::writes::{Change, WriteStore};

use super::model::Tops;
use super::{
    DELETED, commit_of, dead_at, deleted, dropping, erasing, reopen, segments, storing, values,
};
use crate::author::key;
use crate::faults::inject;
use crate::harness::{Image, as_child, child_dir, eventually, open};

#[test]
fn a_torn_update_is_dropped_whole() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let (mut store, batch) = (open(dir.path()), values(0..3, 2));
    model.commit(&mut store, &storing(batch.clone(), State::Accepted));
    let before = Image::of(dir.path());
    let mut commit =
        commit_of([(key(0), Change::State(batch[0].rank().fingerprint, State::Final))]);
    commit.updates.extend(erasing([1]).updates);
    commit.updates.extend(storing(values([2], 1), State::Copied).updates);
    store.writer.commit(&commit, || Ok(())).unwrap();
    let after = Image::of(dir.path());
    let (name, new) = after.data_files().next().unwrap();
    let mut old = before.0[name].clone();
    old.resize(new.len(), 0);
    let changed = Vec::from_iter((0..new.len()).filter(|&at| old[at] != new[at]));
    for cut in (changed[0] + 1..=changed[changed.len() - 1]).step_by(7) {
        for torn in [[&new[..cut], &old[cut..]], [&old[..cut], &new[cut..]]] {
            let mut image = after.clone();
            image.0.insert(name.clone(), torn.concat());
            let dir = image.restore();
            let store = open(dir.path());
            assert!(!store.damaged, "cut at {cut}");
            model.check(&store.reader);
        }
    }
    model.apply(&commit);
    reopen(store, dir.path(), &model);
}

/// Has a byte for each key that a read has shown as dropped.
const SEEN: &str = "seen";

/// Drops the deleted keys, and waits for the first segment of their tombstones to go.
fn drop_and_watch(dir: &Path, older: usize) {
    let (first, mut store) = (dir.join(&segments(dir)[older]), open(dir));
    let (mut seen, mut left) = (File::create(dir.join(SEEN)).unwrap(), Vec::from_iter(DELETED));
    store.writer.commit(&dropping(dead_at(20)), || Ok(())).unwrap();
    while !left.is_empty() {
        let gone = left.extract_if(.., |number| store.reader.entry(&key(*number)).is_none());
        seen.write_all(&Vec::from_iter(gone.map(|number| number as u8))).unwrap();
        std::thread::yield_now();
    }
    eventually(|| !first.exists());
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_drop_may_be_killed_in_any_call_that_changes_a_file() {
    if let Some(dir) = child_dir() {
        return drop_and_watch(&dir, 4);
    }
    let ((image, before, older), mut partial) = (deleted(), 0);
    assert_eq!(older.len(), 4);
    let calls = ["/^rename", "unlinkat", "pwrite64", "fallocate", "fsync", "fdatasync"];
    let tombstones = image.data_files().nth(older.len()).unwrap().0.to_str();
    // strace counts each thread's calls apart, so the early ones of background threads are aimed at by path.
    for file in [None, Some("bitmap.0"), Some("bitmap.1"), tombstones] {
        for call in calls {
            for nth in 1.. {
                let (dir, mut model) = (image.restore(), before.clone());
                let (path, fault) =
                    (file.map(|it| dir.path().join(it)), format!("{call}:signal=KILL:when={nth}"));
                let (has_finished, _) = inject(dir.path(), path.as_deref(), &fault);
                let seen = fs::read(dir.path().join(SEEN)).unwrap_or_default();
                let mut store = open(dir.path());
                assert!(!store.damaged, "{fault} in {file:?}");

                // Each key has its tombstone or nothing, and nothing only under the horizon that was noted.
                let gone =
                    Vec::from_iter(DELETED.filter(|n| store.reader.entry(&key(*n)).is_none()));
                assert!(seen.iter().all(|&n| gone.contains(&n.into())), "{fault} in {file:?}");
                gone.iter().for_each(|number| _ = model.tops.remove(&key(*number)));
                model.notes.extend(store.reader.notes().unwrap());
                assert!(gone.is_empty() || !model.notes.is_empty());
                model.check(&store.reader);
                partial += usize::from(!gone.is_empty() && gone.len() < DELETED.count());

                model.commit(&mut store, &dropping(dead_at(20)));
                model.settle(&store.reader);
                reopen(store, dir.path(), &model);
                if has_finished {
                    break;
                }
            }
        }
    }
    assert!(partial > 5, "only {partial} kills came amid the drops");
}

/// A kill loses nothing that was written, so this checks what a loss of power would need.
#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_bitmap_is_durable_before_the_log_names_it_and_the_last_one_goes() {
    if let Some(dir) = child_dir() {
        return drop_and_watch(&dir, 4);
    }
    let (dir, traces) = (deleted().0.restore(), tempfile::tempdir().unwrap());
    let mut strace = Command::new("strace");
    strace.args(["-ff", "-y", "-s0", "-e", "trace=pwrite64,fsync,fdatasync,unlinkat", "-o"]);
    strace.arg(traces.path().join("thread")).arg(std::env::current_exe().unwrap());
    assert!(as_child(&mut strace, dir.path()).output().unwrap().status.success());
    let traces = Image::of(traces.path()).0.into_values().map(|it| String::from_utf8(it).unwrap());
    let step = |line: &str| {
        let file = ["bitmap.0", "bitmap.1", ".log", "format", "draft"]
            .into_iter()
            .find(|it| line.contains(it));
        format!("{} {}; ", line.split('(').next().unwrap(), file.unwrap_or("directory"))
    };
    let steps = String::from_iter(traces.flat_map(|trace| Vec::from_iter(trace.lines().map(step))));
    for (new, old) in [("bitmap.0", "bitmap.1"), ("bitmap.1", "bitmap.0")] {
        let (_, rest) = steps.split_once(&format!("pwrite64 {new}; ")).unwrap();
        let (between, _) = rest.split_once(&format!("unlinkat {old}; ")).unwrap();
        assert!(between.starts_with(&format!("fsync {new}; fsync directory; ")), "{between}");
        assert!(between.contains("pwrite64 .log; fdatasync .log; "), "{between}");
    }
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn an_erasure_that_comes_while_a_bitmap_is_saved_outlasts_it() {
    let (first, second) = (erasing(0..100), erasing(100..103));
    if let Some(dir) = child_dir() {
        let mut store = open(&dir);
        store.writer.commit(&first, || Ok(())).unwrap();
        eventually(|| dir.join("bitmap.0").exists());
        return store.writer.commit(&second, || Ok(())).unwrap();
    }
    let (image, mut model, _) = deleted();
    let dir = image.restore();
    let bitmap = dir.path().join("bitmap.0");
    assert_eq!(inject(dir.path(), [bitmap], "fsync:delay_enter=1s"), (true, 0));
    [first, second].iter().for_each(|commit| model.apply(commit));
    model.check(&open(dir.path()).reader);
}
