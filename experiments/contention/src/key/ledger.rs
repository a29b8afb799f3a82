//! Every signed write, and what the calls of a run came to.

use super::message::Ballot;
use crate::agenda::Time;
use crate::samples::Samples;
use std::collections::BTreeMap;

struct Write {
    parent: Ballot,
    /// The calls that it and its ancestors applied.
    total: usize,
}

#[derive(Default)]
pub struct Ledger {
    writes: BTreeMap<Ballot, Write>,
    /// The highest write on which a call has ended.
    pub newest: Ballot,
    pub gets: Samples,
    pub saved: Samples,
    pub unknown: usize,
    pub last_saved_at: Time,
    /// The age of the oldest call that a live client had not ended when the run did.
    pub oldest_get: Time,
    pub oldest_write: Time,
}

impl Ledger {
    pub fn sign(&mut self, ballot: Ballot, parent: Ballot, calls: usize) {
        assert!(parent < ballot, "a parent is below its child");
        let earlier =
            self.writes.insert(ballot, Write { parent, total: self.total(parent) + calls });
        assert!(earlier.is_none(), "a ballot has one write");
    }

    pub fn total(&self, ballot: Ballot) -> usize {
        self.writes.get(&ballot).map_or(0, |write| write.total)
    }

    /// A write and its ancestors, newest first.
    pub fn lineage(&self, ballot: Ballot) -> impl Iterator<Item = Ballot> {
        std::iter::successors(Some(ballot), |it| self.writes.get(it).map(|write| write.parent))
    }

    /// Notes that a call took this write for decided.
    pub fn rely_on(&mut self, ballot: Ballot) {
        let (older, newer) = (ballot.min(self.newest), ballot.max(self.newest));
        assert_eq!(
            self.lineage(newer).find(|&it| it <= older),
            Some(older),
            "decided writes form one chain"
        );
        self.newest = newer;
    }
}
