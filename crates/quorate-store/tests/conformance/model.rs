//! Random commits, restarts and feed reads, against the model.

use std::collections::BTreeMap;
use std::time::Duration;

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use quorate_protocol::storage::{Commit, Storage};

use crate::author::Author;
use crate::harness::{Model, follow, open};

#[derive(Clone, Debug)]
enum Step {
    /// Each key's length, how many records share a batch, and the notes.
    Commit(BTreeMap<u64, usize>, usize, Vec<(u8, Option<usize>)>),
    Reopen,
    Follow,
    /// Lets background work run.
    Pause,
}

fn step() -> impl Strategy<Value = Step> {
    let length = prop_oneof![20 => 0..400_usize, 1 => 3500..9000_usize];
    let notes = vec((0..4_u8, proptest::option::of(0..60_usize)), 0..4);
    let commit = (btree_map(0..150_u64, length, 0..40), 1..40_usize, notes);
    prop_oneof![
        40 => commit.prop_map(|(writes, batch, notes)| Step::Commit(writes, batch, notes)),
        4 => Just(Step::Reopen),
        6 => Just(Step::Follow),
        1 => Just(Step::Pause),
    ]
}

#[test]
fn the_store_acts_as_a_map() {
    let config = ProptestConfig { cases: 24, failure_persistence: None, ..Default::default() };
    proptest!(config, |(steps in vec(step(), 0..100))| run(steps));
}

fn run(steps: Vec<Step>) {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    let (mut cursor, mut seen) = (0, BTreeMap::new());
    for step in steps {
        let end = store.reader.feed_end();
        match step {
            Step::Commit(writes, batch, notes) => {
                let writes = Vec::from_iter(writes);
                let records = writes.chunks(batch).flat_map(|b| author.batch(b.to_vec())).collect();
                let note =
                    |(name, length): (u8, Option<_>)| (vec![name], length.map(|n| vec![1; n]));
                let notes = notes.into_iter().map(note).collect();
                model.commit(&mut store, &Commit { records, notes, ..Commit::default() });
            }
            Step::Reopen => {
                drop(store);
                store = open(dir.path());
                assert!(!store.damaged);
            }
            Step::Follow => {
                cursor = follow(&store.reader, cursor, &mut seen);
                assert_eq!(seen, model.fingerprints());
            }
            Step::Pause => std::thread::sleep(Duration::from_millis(120)),
        }
        assert!(store.reader.feed_end() >= end);
        model.check(&store.reader);
    }
}
