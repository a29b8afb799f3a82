//! Reads that must not wait for the disk.

use std::fs::File;
use std::task::Poll;

use quorate_protocol::record::MAX_CIPHERTEXT;
use quorate_protocol::storage::Storage;
use rustix::fs::{Advice, fadvise};

use crate::author::{Author, key};
use crate::harness::{Image, Model, eventually, open, puts};

#[test]
fn a_record_that_is_tried_for_comes_without_a_blocking_read() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    model.commit(&mut store, &puts(&mut author, 0..50, 300));
    model.commit(&mut store, &puts(&mut author, [50], MAX_CIPHERTEXT));
    for (name, _) in Image::of(dir.path()).data_files() {
        fadvise(File::open(dir.path().join(name)).unwrap(), 0, None, Advice::DontNeed).unwrap();
    }
    assert_eq!(store.reader.try_record(&key(51)), Ok(Poll::Ready(None)));
    for (key, record) in &model.records {
        eventually(|| match store.reader.try_record(key).unwrap() {
            Poll::Ready(found) => found.unwrap() == *record,
            Poll::Pending => false,
        });
    }
}

#[test]
fn a_try_past_the_end_of_a_cut_file_reports_damage() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let mut store = open(dir.path());
    Model::default().commit(&mut store, &puts(&mut author, [0], 300));
    for (name, _) in Image::of(dir.path()).data_files() {
        File::create(dir.path().join(name)).unwrap();
    }
    assert!(store.reader.try_record(&key(0)).is_err());
    assert!(store.reader.damage().is_some());
}
