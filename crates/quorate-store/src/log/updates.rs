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

impl<'a> Plan<'a> {
    /// The caller must hold the appender until the frame is shown, so that no top moves.
    pub fn new(state: &State, commit: &'a Commit) -> Self {
        let changes = commit.updates.iter().flat_map(|(namespace, update)| {
            update.keys.iter().map(|(id, change)| (*namespace, id, change))
        });
        let restated =
            Vec::from_iter(changes.clone().filter_map(|(namespace, &id, change)| match change {
                Change::State(fingerprint, _) => Some((Key { namespace, id }, *fingerprint)),
                Change::Top(..) => None,
            }));
        let (count, mut stored) = (changes.clone().count(), state.positions(&restated).into_iter());

        // The tops that this commit has changed so far, as indexes of its writes.
        let mut changed = HashMap::<_, Option<u32>, _>::with_capacity_and_hasher(
            count - restated.len(),
            RandomState::with_seed(rand::random::<u64>() as usize),
        );
        let mut writes = Vec::<&Held>::with_capacity(count - restated.len());
        let (first, mut states) = (state.feed_end(), Vec::with_capacity(count));
        let mut marks = marks::Change::default();
        for (namespace, id, change) in changes {
            let (key, next) = (Key { namespace, id: *id }, first + writes.len() as u64);
            match change {
                Change::State(fingerprint, new) => {
                    let stored = stored.next().expect("each has been looked up");
                    let is_named =
                        |at: &u32| writes[*at as usize].rank().fingerprint == *fingerprint;
                    let added = |at: &Option<u32>| Some(first + u64::from(at.filter(is_named)?));
                    let top = changed.get(&(namespace, id)).map_or(stored, added);
                    states.extend(top.map(|position| (position, *new)));
                }
                Change::Top(write, new) => {
                    let earlier = changed
                        .insert((namespace, id), write.as_ref().map(|_| writes.len() as u32));
                    // A rule for generations can drop a record, and spare the higher write that it replaced.
                    let may_vanish =
                        write.as_ref().is_none_or(|it| it.header().ballot.form == Form::Record);
                    let has_top =
                        || earlier.map_or_else(|| state.entry(&key).is_some(), |it| it.is_some());
                    if may_vanish && has_top() {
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
        marks.set(&state.marks.lock(), &states);
        Self { writes, marks }
    }
}
