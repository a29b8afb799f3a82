//! A directory that is covered or deleted while its store is open.

use std::fs;

use quorate_store::CommitError;

use crate::author::Author;
use crate::harness::{Image, Model, eventually, open, puts};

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
