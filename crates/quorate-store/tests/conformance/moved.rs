//! A directory that is covered, or files that are deleted, while their store is open.

use std::fs;
use std::path::Path;

use quorate_protocol::storage::Commit;
use quorate_store::{CommitError, Options};

use crate::author::Author;
use crate::harness::{Image, Model, RESERVE, eventually, open, options, puts};

/// That is what a store sees when a volume is mounted over its directory.
#[test]
fn a_store_stays_in_its_directory_when_its_path_leads_elsewhere() {
    let (root, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (path, covered) = (root.path().join("store"), root.path().join("covered"));
    let (mut store, mut model) = (open(&path), Model::default());
    let first = Image::of(&path).data_files().next().unwrap().0.clone();
    fs::rename(&path, &covered).unwrap();
    fs::create_dir(&path).unwrap();
    for _ in 0..10 {
        model.commit(&mut store, &puts(&mut author, 0..20, 500));
    }
    assert_eq!(fs::read_dir(&path).unwrap().count(), 0);
    eventually(|| !covered.join(&first).exists());
    drop(store);
    let store = open(&covered);
    assert!(!store.damaged);
    model.check(&store.reader);
}

#[test]
fn a_deleted_store_confirms_no_commit() {
    let (root, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let path = root.path().join("store");
    let mut store = open(&path);
    fs::remove_dir_all(&path).unwrap();
    let failed = store.writer.commit(&puts(&mut author, [0], 10), || panic!("it is not durable"));
    assert!(matches!(failed, Err(CommitError::Failed(_))), "{failed:?}");
}

#[test]
fn no_commit_is_confirmed_in_a_segment_that_was_deleted_moved_or_replaced_by_a_copy() {
    let mishaps: [fn(&Path, &Path); 3] = [
        |segment, _| fs::remove_file(segment).unwrap(),
        |segment, elsewhere| fs::rename(segment, elsewhere).unwrap(),
        |segment, elsewhere| {
            fs::copy(segment, elsewhere).unwrap();
            fs::rename(elsewhere, segment).unwrap();
        },
    ];
    for mishap in mishaps {
        let (root, mut author) = (tempfile::tempdir().unwrap(), Author::default());
        let path = root.path().join("store");
        let mut store = open(&path);
        let segment = path.join(Image::of(&path).data_files().next().unwrap().0);
        mishap(&segment, &root.path().join("elsewhere"));
        let commit = puts(&mut author, [0], 10);
        let failed = store.writer.commit(&commit, || panic!("it is not durable"));
        assert!(matches!(failed, Err(CommitError::Failed(_))), "{failed:?}");
    }
}

#[test]
fn an_idle_store_notices_that_any_of_its_files_is_gone() {
    let image = Image::fixture("log-3");
    let needed = Vec::from_iter(image.0.keys().filter(|name| *name != Path::new(RESERVE)));
    assert!(needed.len() > 3 && needed.iter().any(|name| *name == Path::new("bitmap.0")));
    let stores = Vec::from_iter(needed.into_iter().map(|name| {
        let dir = image.restore();
        // Compaction may retire a segment, whose file is then needed no more.
        let options = Options { slack_percent: 10_000, ..options() };
        let store = quorate_store::open(&dir, options).unwrap();
        // The open has renamed the format's file.
        let name = name.to_str().unwrap().replace("log-3", "log-4");
        fs::remove_file(dir.path().join(&name)).unwrap();
        (name, store, dir)
    }));
    for (name, mut store, _dir) in stores {
        eventually(|| store.reader.missing_file() == Some(&name));
        let failed = store.writer.commit(&Commit::default(), || panic!("it is not durable"));
        assert!(matches!(failed, Err(CommitError::Failed(_))), "{failed:?}");
    }
}
