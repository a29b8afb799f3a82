//! Turns a commit's updates into the records and marks of its frame.

use std::collections::HashMap;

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
        state.prefetch(&Vec::from_iter(restated.map(|(key, _)| key)));

        // The tops that this commit has changed so far.
        let mut changed = HashMap::<Key, Option<(Fingerprint, Position)>>::with_capacity(count);
        let (first, mut states) = (state.feed_end(), Vec::new());
        for (key, change) in changes {
            let stored = || state.entry(&key).map(|it| (it.fingerprint, it.position));
            let top = || changed.get(&key).copied().unwrap_or_else(stored);
            let next = first + plan.writes.len() as u64;
            match change {
                Change::State(fingerprint, new) => {
                    let top = top().filter(|(found, _)| found == fingerprint);
                    states.extend(top.map(|(_, position)| (position, *new)));
                }
                Change::Top(write, new) => {
                    // A rule for generations can drop a record, and spare the higher write that it replaced.
                    let may_vanish =
                        write.as_ref().is_none_or(|it| it.header().ballot.form == Form::Record);
                    if may_vanish && top().is_some() {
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
        states.into_iter().for_each(|(position, new)| plan.marks.set(&marks, position, new));
        plan
    }
}
