//! Single pages that the disk can't read.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use quorate_store::Options;

use crate::author::Author;
use crate::harness::{Image, Model, as_child, child_dir, in_summary, open, options, puts};

const PAGE: u64 = 4096;

/// Runs `test` in a child, which fails the reads of the pages that are listed in the given file.
fn with_bad_pages(test: impl FnOnce(&Path)) {
    if let Some(dir) = child_dir() {
        return test(&dir.join("pages"));
    }
    let dir = tempfile::tempdir().unwrap();
    let [source, library] = ["bad_pages.c", "bad_pages.so"].map(|name| dir.path().join(name));
    fs::write(&source, include_str!("bad_pages.c")).unwrap();
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source).arg("-ldl");
    assert!(cc.status().unwrap().success());
    let mut child = Command::new(std::env::current_exe().unwrap());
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
    with_bad_pages(|list| {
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
