//! What the checks allow after a restore of a whole group.
//!
//! A restore ends one history and begins another. In the new one, each restored key starts with what was
//! decided before the oldest copy, and any higher write that was ever signed may take effect once.

use std::collections::BTreeSet;

use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::Key;

use super::{Oracle, written};
use crate::history::{Action, Entry, Outcome, Value};

#[derive(Default)]
pub struct Restores {
    /// When every member had entered the last one's era, on the history's clock.
    ended: u64,
    /// The first ballot of that era.
    pub first_ballot: Ballot,
    /// The values that had been signed by then.
    pub values: BTreeSet<Value>,
}

impl Restores {
    pub fn is_under_way(&self) -> bool {
        self.ended == u64::MAX
    }

    /// Whether a call that began then may have met disks from before a restore.
    pub fn overlap(&self, start: u64) -> bool {
        start < self.ended
    }
}

impl Oracle {
    /// Adds a call to the history. Of one that overlaps a restore, it keeps only what that may have written.
    pub fn record(&mut self, entry: Entry) {
        if !self.restores.overlap(entry.start) {
            return self.history.push(entry);
        }
        let action = match written(entry.action) {
            Some(value) if self.restores.values.insert(value) => Action::Put { value },
            None if entry.action == Action::Delete => Action::Delete,
            _ => return,
        };
        self.history.push(Entry { action, outcome: Outcome::Pending, ..entry });
    }

    /// The disks are about to be replaced. `running` are the calls that have yet to end.
    pub fn begin_restore(&mut self, running: impl IntoIterator<Item = Entry>) {
        // A running call may not have signed its value yet.
        let signed = self.restores.values.clone();
        running.into_iter().for_each(|entry| self.record(entry));
        self.restores.values = signed;
        self.judge_history();
        // A write that an earlier restore left open may have died since, and its call may sign the value again.
        self.restores.values = self.writes.all_decided().flat_map(|it| it.values.clone()).collect();
        (self.history, self.unknowns) = Default::default();
        self.restores.ended = u64::MAX;
    }

    /// Every member has entered the era. Each key comes with the time of its oldest copy.
    pub fn end_restore(&mut self, first_ballot: Ballot, keys: impl Iterator<Item = (Key, u64)>) {
        let end = self.tick();
        (self.restores.ended, self.restores.first_ballot) = (end, first_ballot);
        self.history.clear();
        for (index, (key, copied_at)) in (0..).zip(keys) {
            self.writes.forget_decided_since(&key, copied_at);
            let base = self.writes.last_decided(&key, |_, _| true);
            let mut entries = Vec::new();
            for signed in self.writes.signed_from(&key, base) {
                let action =
                    signed.values.last().map_or(Action::Delete, |&value| Action::Put { value });
                let outcome =
                    if signed.write.rank() == base { Outcome::Done } else { Outcome::Pending };
                if action == Action::Delete || entries.iter().all(|it: &Entry| it.action != action)
                {
                    let (client, key, start) = (u32::MAX, index, 0);
                    entries.push(Entry { client, key, action, start, end, outcome });
                }
                self.restores.values.extend(&signed.values);
            }
            self.history.extend(entries);
        }
    }
}
