//! Turns a commit's updates into the records and marks of its frame.

use std::collections::HashMap;

use ahash::RandomState;

use quorate_protocol::formats::ballot::Form;
use quorate_protocol::formats::batch::Held;
use quorate_protocol::record::Key;
use quorate_protocol::storage::writes::{Change, WriteStore};
use quorate_protocol::storage::{Commit, Storage};

use super::marks::{self, Erasure};
use super::state::State;

pub struct Plan<'a> {
    /// Every write, in order. One that the same commit replaces is logged whole too.
    pub writes: Vec<&'a Held>,
    pub marks: marks::Change,
}

/// A rule for generations can drop a record, and spare the higher write that it replaced.
fn may_vanish(top: &Option<Held>) -> bool {
    top.as_ref().is_none_or(|it| it.header().ballot.form == Form::Record)
}

impl<'a> Plan<'a> {
    /// The caller must hold the appender until the frame is shown, so that no top moves.
    pub fn new(state: &State, commit: &'a Commit) -> Self {
        let (mut restated, mut has_vanishing) = (Vec::new(), false);
        for &(namespace, ref update) in &commit.updates {
            restated.reserve(update.keys.len());
            for &(id, ref change) in &update.keys {
                match change {
                    Change::State(fingerprint, _) => {
                        restated.push((Key { namespace, id }, *fingerprint))
                    }
                    Change::Top(write, _) => has_vanishing |= may_vanish(write),
                }
            }
        }
        let count: usize = commit.updates.iter().map(|(_, update)| update.keys.len()).sum();
        let mut stored = state.positions(&restated).into_iter();

        // The tops that this commit has changed so far, as indexes of its writes. Most commits never ask.
        let looks_back = has_vanishing || !restated.is_empty();
        let mut changed = HashMap::<_, Option<u32>, _>::with_capacity_and_hasher(
            if looks_back { count - restated.len() } else { 0 },
            RandomState::with_seed(rand::random::<u64>() as usize),
        );
        let mut writes = Vec::<&Held>::with_capacity(count - restated.len());
        let (first, mut states) = (state.feed_end(), Vec::with_capacity(count));
        let mut marks = marks::Change::default();
        for &(namespace, ref update) in &commit.updates {
            for &(id, ref change) in &update.keys {
                let (key, next) = (Key { namespace, id }, first + writes.len() as u64);
                // Numbers hash in a fraction of the time that bytes take.
                let name = (u64::from_le_bytes(namespace.0), u128::from_le_bytes(id.0));
                match change {
                    Change::State(fingerprint, new) => {
                        let stored = stored.next().expect("each has been looked up");
                        let is_named =
                            |at: &u32| writes[*at as usize].rank().fingerprint == *fingerprint;
                        let added =
                            |at: &Option<u32>| Some(first + u64::from(at.filter(is_named)?));
                        if let Some(position) = changed.get(&name).map_or(stored, added) {
                            states.push((position, *new));
                        }
                    }
                    Change::Top(write, new) => {
                        let index = write.as_ref().map(|_| writes.len() as u32);
                        let earlier = looks_back.then(|| changed.insert(name, index)).flatten();
                        let has_top = || {
                            earlier.map_or_else(|| state.entry(&key).is_some(), |it| it.is_some())
                        };
                        if may_vanish(write) && has_top() {
                            marks.erasures.push(Erasure { key, before: next });
                        }
                        if let Some(write) = write {
                            assert_eq!(*write.key(), key, "a write is stored under its own key");
                            writes.push(write);
                            states.push((next, *new));
                        }
                    }
                }
            }
        }
        marks.set(&state.marks.lock(), &states);
        Self { writes, marks }
    }
}
