//! Turns a commit's updates into the records and marks of its frame.

use std::collections::HashMap;

use ahash::RandomState;

use quorate_protocol::formats::ballot::Form;
use quorate_protocol::formats::batch::Held;
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::storage::writes::{Change, WriteStore};
use quorate_protocol::storage::{Commit, Position, Storage};

use super::marks::{self, Erasure};
use super::state::State;

#[derive(Default)]
pub struct Plan<'a> {
    /// Every write, in order. One that the same commit replaces is logged whole too.
    pub writes: Vec<&'a Held>,
    pub marks: marks::Change,
}

impl<'a> Plan<'a> {
    /// The caller must hold the appender until the frame is shown, so that no top moves.
    pub fn new(state: &State, commit: &'a Commit) -> Self {
        let mut plan = Self::default();
        let count = commit.updates.iter().map(|(_, update)| update.keys.len()).sum();
        if count == 0 {
            return plan;
        }
        let changes = commit.updates.iter().flat_map(|&(namespace, ref update)| {
            update.keys.iter().map(move |(id, change)| (Key { namespace, id: *id }, change))
        });
        let restated = changes.clone().filter(|(_, change)| matches!(change, Change::State(..)));
        let mut restated = state.places(&Vec::from_iter(restated.map(|(key, _)| key))).into_iter();

        // The tops that this commit has changed so far.
        let mut changed =
            HashMap::<Key, Option<(Fingerprint, Position)>, _>::with_capacity_and_hasher(
                count,
                RandomState::with_seed(rand::random::<u64>() as usize),
            );
        let (first, mut states) = (state.feed_end(), Vec::new());
        for (key, change) in changes {
            let next = first + plan.writes.len() as u64;
            match change {
                Change::State(fingerprint, new) => {
                    let stored = restated.next().expect("each has been looked up");
                    let top = changed.get(&key).copied().unwrap_or(stored);
                    let top = top.filter(|(found, _)| found == fingerprint);
                    states.extend(top.map(|(_, position)| (position, *new)));
                }
                Change::Top(write, new) => {
                    // A rule for generations can drop a record, and spare the higher write that it replaced.
                    let may_vanish =
                        write.as_ref().is_none_or(|it| it.header().ballot.form == Form::Record);
                    let has_top = || {
                        changed
                            .get(&key)
                            .map_or_else(|| state.entry(&key).is_some(), Option::is_some)
                    };
                    if may_vanish && has_top() {
                        plan.marks.erasures.push(Erasure { key, before: next });
                    }
                    changed.insert(key, write.as_ref().map(|it| (it.rank().fingerprint, next)));
                    if let Some(write) = write {
                        assert_eq!(*write.key(), key, "a write is stored under its own key");
                        plan.writes.push(write);
                        states.push((next, *new));
                    }
                }
            }
        }
        let marks = state.marks.lock();
        plan.marks.set(&marks, &states);
        plan
    }
}
