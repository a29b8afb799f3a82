//! Reads that must not wait for the disk.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::task::Poll;

use quorate_protocol::map::SlotSet;
use quorate_protocol::record::MAX_CIPHERTEXT;
use quorate_protocol::storage::Commit;
use quorate_protocol::storage::writes::WriteStore;
use quorate_store::Options;
use rustix::fs::{Advice, fadvise};

use crate::author::{Author, NAMESPACE, OTHER, finals, key};
use crate::harness::{Image, Model, eventually, keys_of, open, options, puts};

#[test]
fn a_record_that_is_tried_for_comes_without_a_blocking_read() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    model.commit(&mut store, &puts(&mut author, 0..50, 300));
    model.commit(&mut store, &puts(&mut author, [50], MAX_CIPHERTEXT));
    for (name, _) in Image::of(dir.path()).data_files() {
        fadvise(File::open(dir.path().join(name)).unwrap(), 0, None, Advice::DontNeed).unwrap();
    }
    assert_eq!(store.reader.try_write(&key(51)), Ok(Poll::Ready(None)));
    for (key, record) in &model.records {
        eventually(|| match store.reader.try_write(key).unwrap() {
            Poll::Ready(found) => found.unwrap() == record.signed(),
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
    assert!(store.reader.try_write(&key(0)).is_err());
    assert!(store.reader.damage().is_some());
}

#[test]
fn listing_a_namespace_that_is_in_every_segment_reads_a_page_for_each_of_its_records() {
    const PAGE: u64 = 2048;
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let options = Options { min_segment_bytes: 4 << 20, ..options() };
    let mut store = quorate_store::open(&dir, options.clone()).unwrap();
    let mut small = Author::new(OTHER);
    for round in 0..400 {
        let mut commit = puts(&mut author, round * 250..round * 250 + 250, 0);
        commit.updates.extend(finals(small.batch((round % 100 == 50).then_some((round, 0)))));
        store.writer.commit(&commit, || Ok(())).unwrap();
    }
    for _ in 0..2 {
        let (keys, read) = keys_of(&store.reader, OTHER, PAGE as usize);
        assert!(keys.len() == 4 && read <= 4, "{read}");
        assert_eq!(keys_of(&store.reader, NAMESPACE, PAGE as usize).0.len(), 100_000);
        drop(store);
        store = quorate_store::open(&dir, options.clone()).unwrap();
        for (name, _) in Image::of(dir.path()).data_files() {
            fadvise(File::open(dir.path().join(name)).unwrap(), 0, None, Advice::DontNeed).unwrap();
        }
    }
}

#[test]
fn listing_a_namespace_that_is_in_every_page_of_the_feed_reads_a_page_for_each_segment() {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let options = Options { min_segment_bytes: 2 << 20, ..options() };
    let mut store = quorate_store::open(&dir, options.clone()).unwrap();
    let (mut small, mut model) = (Author::new(OTHER), Model::default());
    for round in 0..300 {
        let mut commit = puts(&mut author, round * 250..round * 250 + 250, 0);
        commit.updates.extend(finals(small.batch([(round, 0)])));
        model.commit(&mut store, &commit);
    }
    drop(store);
    let mut store = quorate_store::open(&dir, options).unwrap();
    let segments = Image::of(dir.path()).data_files().count() as u64;
    let own = |model: &Model| {
        model.fingerprints().into_iter().filter(|(key, _)| key.namespace == OTHER).collect()
    };
    // The feed has 37 pages. The newest segment has no summary, and is listed from up to 11 of them.
    let (keys, pages) = keys_of(&store.reader, OTHER, 2048);
    assert!(keys == own(&model) && pages < segments + 11, "{pages} of {segments}");
    assert_eq!(keys_of(&store.reader, OTHER, 7).0, own(&model));

    let keep_only = Some(SlotSet::from_fn(|slot| slot % 50 != 0));
    model.commit(&mut store, &Commit { keep_only, ..Commit::default() });
    assert_eq!(keys_of(&store.reader, OTHER, 2048).0, own(&model));

    // Its list has the last copy of each of its ids. A bad one is passed over.
    for (name, bytes) in Image::of(dir.path()).data_files().take(2) {
        let file = File::options().write(true).open(dir.path().join(name)).unwrap();
        let last = (0..300).filter_map(|it| memchr::memmem::rfind(bytes, &key(it).id.0)).max();
        file.write_all_at(b"rot", last.unwrap() as u64).unwrap();
    }
    let (keys, more_pages) = keys_of(&store.reader, OTHER, 2048);
    assert!(keys == own(&model) && more_pages > pages && store.reader.damage().is_none());
}
