//! A store of the format `log-2`, as the released build wrote it.

use std::path::Path;

use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::storage::{Commit, Retain};

use crate::author::{Author, NAMESPACE, OTHER, finals, key};
use crate::harness::{Image, Model, open, puts};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/log-2");

/// Leaves a retired segment, a sealed one with a summary, and a deleted note.
pub fn history() -> Vec<Commit> {
    let mut author = Author::default();
    let mut commits = vec![puts(&mut author, 0..2, 5000)];
    commits[0].notes.extend([b"kept", b"gone"].map(|name| (name.to_vec(), Some(vec![5]))));
    commits.extend((0..30).step_by(5).map(|start| puts(&mut author, start..start + 6, 200)));
    commits.push(Commit { notes: vec![(b"gone".to_vec(), None)], ..Commit::default() });
    commits
}

/// Drops too little for any segment to be compacted, so the fixture needs the rule.
pub fn rules() -> Commit {
    let mut author = Author::new(OTHER);
    let keep_only = Some(SlotSet::from_fn(|kept| kept != slot(&key(29).id)));
    let retain = vec![(NAMESPACE, Retain::From(1)), (OTHER, Retain::Nothing)];
    Commit { updates: finals(author.batch([(0, 10)])), keep_only, retain, ..Commit::default() }
}

#[test]
fn version_2_still_opens() {
    let image = Image::of(Path::new(FIXTURE));
    let (dir, mut model) = (image.restore(), Model::default());
    history().iter().chain([&rules()]).for_each(|commit| model.apply(commit));
    let store = open(dir.path());
    assert!(!store.damaged);
    model.check(&store.reader);
    let (name, sealed) = image.data_files().next().unwrap();
    assert!(Image::of(dir.path()).0[name] == *sealed, "the summary had to be rebuilt");
}
