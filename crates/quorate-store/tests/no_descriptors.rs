//! Alone in its process, since it uses up the process's file descriptors.

use std::fs::File;

use quorate_protocol::storage::{Commit, Storage};
use quorate_store::{CommitError, Options};
use rustix::process::{Resource, Rlimit, setrlimit};

#[test]
fn a_store_with_no_descriptor_for_its_next_segment_refuses_commits_and_recovers() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { min_segment_bytes: 4096, ..Options::default() };
    let mut store = quorate_store::open(&dir, options).unwrap();
    let note = |byte| (vec![0], vec![byte]);
    let mut commit = |(name, value): (Vec<u8>, Vec<u8>)| {
        // It fills a segment, and leaves the next checkpoint short.
        let notes = vec![(name.clone(), Some(vec![0; 8192])), (name, Some(value))];
        let commit = Commit { notes, ..Commit::default() };
        store.writer.commit(&commit, || Ok(()))
    };
    commit(note(1)).unwrap();

    setrlimit(Resource::Nofile, Rlimit { current: Some(64), maximum: Some(64) }).unwrap();
    let hoard: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    let refused = commit(note(2));
    assert!(matches!(refused, Err(CommitError::Full)), "{refused:?}");

    drop(hoard);
    commit(note(3)).unwrap();
    assert_eq!(store.reader.notes().unwrap(), [note(3)]);
}
