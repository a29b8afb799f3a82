//! Stores of the format `log-1`, as the released build wrote them.

use std::path::Path;

use crate::author::Author;
use crate::format::history;
use crate::harness::{Image, Model, eventually, open, puts};

fn fixture(name: &str) -> Image {
    Image::of(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name))
}

fn released() -> (Image, Model) {
    let mut model = Model::default();
    history().iter().for_each(|commit| model.apply(commit));
    (fixture("log-1"), model)
}

#[test]
fn a_released_store_opens_and_compaction_replaces_its_segments() {
    let (image, mut model) = released();
    let dir = image.restore();
    let mut store = open(dir.path());
    assert!(!store.damaged);
    model.check(&store.reader);
    // The released build refuses any other format file than its own.
    assert!(!dir.path().join("format-log-1").exists());
    assert!(Image::of(dir.path()).format_file().to_string_lossy().starts_with("format-log-2"));

    let mut author = Author::default();
    author.counter = 1000;
    eventually(|| {
        model.commit(&mut store, &puts(&mut author, (0..31).filter(|n| n % 4 != 0), 200));
        image.data_files().all(|(name, _)| !dir.path().join(name).exists())
    });
    drop(store);
    let store = open(dir.path());
    assert!(!store.damaged);
    model.check(&store.reader);
}
