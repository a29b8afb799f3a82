//! Random commits, restarts and feed reads, against the model.

use std::collections::BTreeMap;
use std::time::Duration;

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use quorate_protocol::map::SlotSet;
use quorate_protocol::storage::{Commit, Retain, Storage};

use crate::author::{Author, OTHER, finals};
use crate::harness::{Model, eventually, follow, listing, open};

#[derive(Clone, Debug)]
enum Step {
    /// Each key's length, how many records share a batch, and the notes.
    Commit(BTreeMap<u64, usize>, usize, Vec<(u8, Option<usize>)>),
    /// Keeps the slots whose number, modulo 8, is a bit of this.
    Keep(u8),
    Retain(Retain),
    /// Writes from now on are in the other namespace, and perhaps in its next generation.
    Switch(bool),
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
        3 => prop_oneof![Just(u8::MAX), any::<u8>()].prop_map(Step::Keep),
        3 => (0..4_u32).prop_map(|generation| Step::Retain(Retain::From(generation))),
        1 => Just(Step::Retain(Retain::Nothing)),
        5 => any::<bool>().prop_map(Step::Switch),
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
    let mut other = Author::new(OTHER);
    let (mut cursor, mut seen) = (0, BTreeMap::new());
    for step in steps {
        let end = store.reader.feed_end();
        match step {
            Step::Commit(writes, batch, notes) => {
                let writes = Vec::from_iter(writes);
                let records: Vec<_> =
                    writes.chunks(batch).flat_map(|b| author.batch(b.to_vec())).collect();
                let note =
                    |(name, length): (u8, Option<_>)| (vec![name], length.map(|n| vec![1; n]));
                let notes = notes.into_iter().map(note).collect();
                model.commit(
                    &mut store,
                    &Commit { updates: finals(records), notes, ..Commit::default() },
                );
            }
            Step::Keep(bits) => {
                let keep_only = Some(SlotSet::from_fn(|slot| bits >> (slot % 8) & 1 == 1));
                model.commit(&mut store, &Commit { keep_only, ..Commit::default() });
            }
            Step::Retain(rule) => {
                let retain = vec![(OTHER, rule)];
                model.commit(&mut store, &Commit { retain, ..Commit::default() });
            }
            Step::Switch(rotates) => {
                std::mem::swap(&mut author, &mut other);
                author.generation += u32::from(rotates);
            }
            Step::Reopen => {
                drop(store);
                store = open(dir.path());
                assert_eq!(store.reader.usages(), model.usages());
                assert!(!store.damaged);
            }
            Step::Follow => {
                cursor = follow(&store.reader, cursor, &mut seen);
                assert_eq!(seen, model.fingerprints());
            }
            Step::Pause => std::thread::sleep(Duration::from_millis(120)),
        }
        assert!(store.reader.feed_end() >= end);
        // The next step may well come before a sweep, unless a generation has to go.
        eventually(|| listing(&store.reader).len() == model.records.len());
        seen.retain(|key, _| model.records.contains_key(key));
        model.check_records(&store.reader);
    }
    eventually(|| store.reader.usages() == model.usages());
}
