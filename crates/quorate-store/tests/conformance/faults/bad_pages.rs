//! Single pages that the disk can't read.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use quorate_protocol::storage::{Commit, Storage};
use quorate_store::{OpenError, Options};

use crate::author::Author;
use crate::harness::{Image, Model, as_child, child_dir, in_summary, open, options, puts};
use crate::space::with_a_disk;

const PAGE: u64 = 4096;

/// Runs `test` in a child, which fails the reads of the pages that are listed in the given file. It also gets a small disk.
fn with_bad_pages(test: impl FnOnce(&Path, &Path)) {
    if let Some(dir) = child_dir() {
        return test(&dir.join("pages"), &dir.join("disk"));
    }
    let dir = tempfile::tempdir().unwrap();
    let [source, library] = ["bad_pages.c", "bad_pages.so"].map(|name| dir.path().join(name));
    fs::write(&source, include_str!("bad_pages.c")).unwrap();
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source).arg("-ldl");
    assert!(cc.status().unwrap().success());
    fs::create_dir(dir.path().join("disk")).unwrap();
    let mut child = with_a_disk("size=8m", &dir.path().join("disk"));
    child.env("LD_PRELOAD", library).env("BAD_PAGES", dir.path().join("pages"));
    let output = as_child(&mut child, dir.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
}

/// A closed store whose first segment has whole pages within one value, and within its summary.
fn with_a_long_segment() -> (Image, Model) {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let options = Options { min_segment_bytes: 64 << 10, ..options() };
    let mut store = quorate_store::open(dir.path(), options).unwrap();
    let mut model = Model::default();
    model.commit(&mut store, &puts(&mut author, [0], 20_000));
    for start in (1..1000).step_by(100) {
        model.commit(&mut store, &puts(&mut author, start..start + 100, 10));
    }
    drop(store);
    // Opening writes whatever summaries are due.
    open(dir.path());
    (Image::of(dir.path()), model)
}

/// A replica keeps the way back only if its store opens as damaged.
#[test]
fn a_rescue_that_gives_up_records_of_a_sealed_segment_is_damage() {
    with_bad_pages(|list, _| {
        let (image, model) = with_a_long_segment();
        let (name, bytes) = image.data_files().next().unwrap();
        let frames_end = in_summary(bytes) - 30;
        let pages = Vec::from_iter((0..bytes.len() as u64).step_by(PAGE as usize));
        let last = *pages.last().unwrap();
        assert!(frames_end + PAGE <= last);
        // The last page says where the frames end.
        for bad in pages.iter().flat_map(|&page| [[page, page], [page, last]]) {
            let dir = image.restore();
            let inode = dir.path().join(name).metadata().unwrap().ino();
            fs::write(list, bad.map(|page| format!("{inode} {page}\n")).concat()).unwrap();
            quorate_store::rescue(dir.path(), options()).unwrap();
            assert_eq!(open(dir.path()).damaged, bad[0] < frames_end, "{bad:?}");
            fs::remove_file(list).unwrap();
            let store = open(dir.path());
            assert!(!store.damaged, "{bad:?}");
            model.check(&store.reader);
        }
    });
}

/// Puts a store on the disk, and fails a page of its first segment. That is in the summary or else in a value.
fn with_a_bad_page(list: &Path, dir: &Path, is_in_summary: bool) -> Model {
    let (image, model) = with_a_long_segment();
    fs::create_dir(dir).unwrap();
    image.0.iter().for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
    // Its reserve must suit the length of its segments.
    quorate_store::open(dir, Options { min_segment_bytes: 256 << 10, ..options() }).unwrap();
    let (name, bytes) = image.data_files().next().unwrap();
    let page = if is_in_summary { in_summary(bytes).next_multiple_of(PAGE) } else { PAGE };
    fs::write(list, format!("{} {page}\n", dir.join(name).metadata().unwrap().ino())).unwrap();
    model
}

fn fill(disk: &Path) {
    fs::write(disk.join("ballast"), vec![0; 8 << 20]).unwrap_err();
}

#[test]
fn a_full_disk_waits_for_its_bad_pages_and_loses_nothing_once_they_can_be_read() {
    with_bad_pages(|list, disk| {
        let dir = disk.join("store");
        let model = with_a_bad_page(list, &dir, false);
        fill(disk);
        let rescued = quorate_store::rescue(&dir, options());
        fs::remove_file(list).unwrap();
        let store = open(&dir);
        assert!(!store.damaged);
        model.check(&store.reader);
        assert!(matches!(rescued, Err(OpenError::Unread { cause, .. }) if cause.contains("MiB")));
    });
}

#[test]
fn a_full_disk_gets_past_a_bad_page_of_a_summary() {
    with_bad_pages(|list, disk| {
        let dir = disk.join("store");
        let model = with_a_bad_page(list, &dir, true);
        fill(disk);
        quorate_store::rescue(&dir, options()).unwrap();
        let store = open(&dir);
        assert!(!store.damaged);
        model.check(&store.reader);
    });
}

#[test]
fn a_disk_that_fills_after_a_rescue_keeps_the_way_back_until_it_merges() {
    with_bad_pages(|list, disk| {
        for has_merged in [false, true] {
            let dir = disk.join("store");
            let model = with_a_bad_page(list, &dir, false);
            quorate_store::rescue(&dir, options()).unwrap();
            let mut store = open(&dir);
            fill(disk);
            let notes = vec![(b"long".to_vec(), Some(vec![0; 1 << 20]))];
            store.writer.commit(&Commit { notes, ..Commit::default() }, || Ok(())).unwrap_err();
            assert!(store.damaged && store.reader.space().is_full);
            if has_merged {
                _ = store.writer.commit(&puts(&mut Author::default(), [2000], 10), || Ok(()));
            }
            drop(store);
            fs::remove_file(list).and_then(|()| fs::remove_file(disk.join("ballast"))).unwrap();
            assert_eq!(dir.join("format.undo").exists(), !has_merged);
            if !has_merged {
                model.check(&open(&dir).reader);
            }
            fs::remove_dir_all(dir).unwrap();
        }
    });
}
