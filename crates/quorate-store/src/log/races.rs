//! Tests of reads that find a record just before compaction frees its space.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;

use quorate_protocol::formats::bounds;
use quorate_protocol::storage::Commit;
use quorate_protocol::storage::writes::{Change, Update, WriteStore};
use tempfile::TempDir;

use super::author::{Author, NAMESPACE, key};
use super::{State, Writer};
use crate::Options;
use crate::directory::Directory;

fn put(writer: &mut Writer, author: &mut Author) {
    let change = Change::Top(author.batch([(0, 100)]).pop(), bounds::State::Accepted);
    let update = Update { keys: vec![(key(0).id, change)], dead: None };
    let commit = Commit { updates: vec![(NAMESPACE, update)], ..Commit::default() };
    writer.commit(&commit, &mut || Ok(())).unwrap();
}

/// A store with one open top, and a call that replaces the top and frees its space.
fn store(dir: &TempDir) -> (Arc<State>, impl FnOnce()) {
    let directory = Arc::new(Directory::open(dir.path(), None, None).unwrap());
    let (state, mut writer) = super::open(&directory, &Options::default()).unwrap();
    let mut author = Author::default();
    put(&mut writer, &mut author);
    (state.clone(), move || {
        put(&mut writer, &mut author);
        let (_, location) = state.find(&key(0)).unwrap();
        state.segments.read().at(location).free_until(location.offset()).unwrap();
    })
}

#[test]
fn a_read_of_freed_space_is_no_damage() {
    let dir = tempfile::tempdir().unwrap();
    let (state, free) = store(&dir);
    let free = RefCell::new(Some(free));
    let found = state.read(&key(0), |segment, location, _| {
        free.take().into_iter().for_each(|free| free());
        segment.record(&key(0), location)
    });
    assert!(found.unwrap().is_some());
    assert!(!state.segments.read().order.iter().any(|it| it.has_bad_block.load(Acquire)));
}

#[test]
fn an_open_top_is_found_though_its_space_is_freed_after_the_listing() {
    let dir = tempfile::tempdir().unwrap();
    let (state, free) = store(&dir);
    let listed = state.list_open();
    free();
    let tops = state.read_listed(listed).unwrap();
    assert_eq!(tops.len(), 1);
    assert_eq!(tops, state.open_tops().unwrap());
}
