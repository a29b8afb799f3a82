//! What the checks allow after a restore of a whole group.
//!
//! A restore ends one history and begins another. In the new one, each restored key starts with what was
//! decided before the oldest copy, and any higher write that was ever signed may take effect once. Other
//! groups' keys keep their history. On marked copies, every call that begins after the change of disks is in the new one.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::record::Key;

use super::{Oracle, written};
use crate::history::{Action, Entry, Outcome, Value};
use crate::sim::user::CALLS;

#[derive(Default)]
pub struct Restores {
    /// When every member had entered the last one's era, on the history's clock.
    ended: u64,
    /// The first ballot of that era.
    pub first_ballot: Ballot,
    /// The values that had been decided when it began.
    decided: BTreeSet<Value>,
    /// Those that the last restore of their key has left open, each with that key.
    open: BTreeMap<Value, u64>,
    /// When the last one began, if its copies were marked.
    marked: Option<u64>,
    /// The keys that it left alone, each with the time at which its history began.
    spared: BTreeMap<u64, u64>,
    /// The writes of the calls that began before it and ended during it, unless they were not applied.
    late: Vec<Entry>,
}

impl Restores {
    pub fn is_under_way(&self) -> bool {
        self.ended == u64::MAX
    }

    /// Whether a call that began then may have met disks from before a restore.
    pub fn overlap(&self, start: u64) -> bool {
        start < self.ended
    }

    /// Whether a value is from before its key's history, and may take effect in that.
    pub fn allows(&self, value: Value) -> bool {
        self.decided.contains(&value) || self.open.contains_key(&value)
    }

    fn history_began(&self, key: u64) -> u64 {
        self.spared.get(&key).copied().or(self.marked).unwrap_or(self.ended)
    }

    fn is_judged(&self, call: &Entry) -> bool {
        call.start >= self.history_began(call.key)
    }
}

impl Oracle {
    /// Adds a call to the history. Of one from before its key's history, it keeps only what that may have written.
    pub fn record(&mut self, entry: Entry) {
        if self.restores.is_judged(&entry) {
            return self.history.push(entry);
        }
        let is_new = |value| self.history.iter().all(|it| written(it.action) != Some(value));
        let action = match written(entry.action) {
            Some(value) if !self.restores.allows(value) => {
                self.restores.open.insert(value, entry.key);
                if !is_new(value) {
                    return;
                }
                Action::Put { value }
            }
            None if entry.action == Action::Delete => Action::Delete,
            _ => return,
        };
        let write = Entry { action, outcome: Outcome::Pending, ..entry };
        if self.restores.is_under_way() && entry.outcome != Outcome::NotApplied {
            self.restores.late.push(write);
        }
        self.history.push(write);
    }

    /// A client may merge a new call behind one from before the restore. The new call then reads a value with which
    /// no write ends, so only the earlier call can stand for it.
    fn add_merged_values(&mut self, index: u64, key: &Key, running: &[Entry]) {
        let signed = || self.writes.signed_from(key, Rank::ABSENT);
        let is_sent = |value| {
            let first = signed().find(|it| it.values.contains(&value));
            first.is_some_and(|it| it.write.rank().ballot >= self.restores.first_ballot)
        };
        let unfinished = running
            .iter()
            .filter(|it| !self.restores.is_judged(it) && written(it.action).is_some_and(is_sent))
            .map(|it| Entry { end: self.restores.ended, ..*it });
        let earlier = self.restores.late.iter().copied().chain(unfinished);
        for call in earlier.filter(|it| it.key == index) {
            let Some(value) = written(call.action) else { continue };
            let is_behind = |it: &Entry| {
                let (Action::Get { found: read } | Action::Update { read, .. }) = it.action else {
                    return false;
                };
                (it.client, it.key, read) == (call.client, index, Some(value))
                    && self.restores.is_judged(it)
                    && it.start < call.end
            };
            if self.history.iter().chain(running).any(is_behind)
                && self.history.iter().all(|it| written(it.action) != Some(value))
                && signed().all(|it| it.values.last() != Some(&value))
            {
                let (action, outcome) = (Action::Put { value }, Outcome::Pending);
                self.history.push(Entry { action, outcome, ..call });
            }
        }
    }

    /// The disks are about to be replaced. `running` are the calls that have yet to end.
    pub fn begin_restore(&mut self, running: Vec<Entry>, spared: Vec<u64>, is_marked: bool) {
        let (judged, running): (Vec<_>, Vec<_>) =
            running.into_iter().partition(|it| self.restores.is_judged(it));
        // A running call may not have signed its value yet.
        let signed = self.restores.open.clone();
        running.into_iter().for_each(|entry| self.record(entry));
        self.restores.open = signed;
        let kept = self.history.iter().copied().filter(|it| spared.contains(&it.key)).collect();
        self.history.extend(judged);
        self.judge_history();
        // A write that an earlier restore left open may have died since, and its call may sign the value again.
        // A spared key's history goes on, so what is open there stays open.
        self.restores.open.retain(|_, key| spared.contains(key));
        self.restores.decided =
            self.writes.all_decided().flat_map(|it| it.values.clone()).collect();
        (self.history, self.unknowns) = (kept, Default::default());
        self.restores.spared =
            spared.into_iter().map(|key| (key, self.restores.history_began(key))).collect();
        self.restores.marked = is_marked.then(|| self.tick());
        self.restores.ended = u64::MAX;
        self.restores.late.clear();
    }

    /// Every member has entered the era. Each key comes with the time of its oldest copy.
    pub fn end_restore(
        &mut self,
        first_ballot: Ballot,
        running: &[Entry],
        keys: impl Iterator<Item = (Key, u64)>,
    ) {
        (self.restores.ended, self.restores.first_ballot) = (self.tick(), first_ballot);
        let spared = self.restores.spared.clone();
        self.history.retain(|it| spared.contains_key(&it.key) || self.restores.is_judged(it));
        let judged = self.history.iter().chain(running).filter(|it| self.restores.is_judged(it));
        let judged = BTreeSet::from_iter(judged.map(|it| it.start).filter(|start| *start > 0));
        for (index, (key, copied_at)) in (0..).zip(keys).filter(|it| !spared.contains_key(&it.0)) {
            let end = self.restores.history_began(index);
            self.writes.forget_decided_since(&key, copied_at);
            let base = self.writes.last_decided(&key, |_, _| true);
            let mut entries = Vec::new();
            for signed in self.writes.signed_from(&key, base) {
                if signed.values.last().is_some_and(|value| judged.contains(&(value / CALLS))) {
                    continue;
                }
                let action =
                    signed.values.last().map_or(Action::Delete, |&value| Action::Put { value });
                let outcome =
                    if signed.write.rank() == base { Outcome::Done } else { Outcome::Pending };
                if action == Action::Delete || entries.iter().all(|it: &Entry| it.action != action)
                {
                    let (client, key, start) = (u32::MAX, index, 0);
                    entries.push(Entry { client, key, action, start, end, outcome });
                }
                self.restores.open.extend(signed.values.iter().map(|&value| (value, index)));
            }
            self.history.extend(entries);
            self.add_merged_values(index, &key, running);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EARLIER: Entry = Entry {
        client: 0,
        key: 0,
        action: Action::Update { read: None, wrote: Some(1001) },
        start: 1,
        end: 4,
        outcome: Outcome::Done,
    };
    const LATER: Entry = Entry {
        action: Action::Update { read: Some(1001), wrote: Some(3001) },
        start: 3,
        end: 5,
        ..EARLIER
    };

    /// Judges two calls that end during a restore onto marked copies, which begins at time 2.
    fn passes(earlier: Entry, later: Entry) -> bool {
        let mut oracle = Oracle { ticks: 1, ..Oracle::default() };
        oracle.begin_restore(vec![], vec![], true);
        oracle.record(earlier);
        oracle.record(later);
        oracle.ticks = 9;
        let key = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        oracle.end_restore(Ballot::ZERO, &[], [(key, 0)].into_iter());
        oracle.judge_history();
        oracle.finding.is_none()
    }

    #[test]
    fn only_a_merged_call_may_read_a_value_that_ends_no_write() {
        assert!(passes(EARLIER, LATER));
        assert!(!passes(Entry { outcome: Outcome::NotApplied, ..EARLIER }, LATER));
        assert!(!passes(EARLIER, Entry { client: 1, ..LATER }));
        assert!(!passes(EARLIER, Entry { start: 5, end: 6, ..LATER }));
    }
}
