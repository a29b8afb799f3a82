//! The writes that one peer has shown in one namespace, and that the replica may lack.

use std::collections::BTreeMap;

use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::record::Id;
use quorate_protocol::table::{Table, prefetch, table};

/// What a peer has shown of one key. Its ballots may be upper bounds.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hint {
    pub(super) latest: Rank,
    /// The highest ballot of any other write.
    earlier: Option<Ballot>,
    /// The peer counts for no higher watermark.
    allows: Ballot,
    /// A merge must still look the key up.
    pub(super) blocks_merge: bool,
}

impl Hint {
    /// A write that a receipt names. The session has had receipts for all the peer's lower ones.
    pub(super) fn of_receipt(write: Rank) -> Self {
        Self { latest: write, earlier: None, allows: write.ballot, blocks_merge: false }
    }

    /// A top that a listing names. It may hide a saved write of any lower ballot.
    pub(super) fn of_listing(top: Rank) -> Self {
        Self { latest: top, earlier: None, allows: Ballot::ZERO, blocks_merge: true }
    }

    pub(super) fn is_below(&self, ballot: Ballot) -> bool {
        self.latest.ballot < ballot && self.earlier < Some(ballot)
    }

    /// Whether each of its writes is `top` or a lower one. That one's ballot must be its true one or lower.
    pub(super) fn is_covered_by(&self, top: Rank) -> bool {
        (self.latest.fingerprint == top.fingerprint || self.latest.ballot < top.ballot)
            && self.earlier < Some(top.ballot)
    }
}

pub(super) struct Hints {
    by_key: Table<Id, Hint>,
    /// How many hints allow each ballot.
    allowed: BTreeMap<Ballot, usize>,
    blocking: usize,
}

impl Hints {
    pub(super) fn new(seed: u64) -> Self {
        Self { by_key: table(seed), allowed: BTreeMap::new(), blocking: 0 }
    }

    pub(super) fn len(&self) -> usize {
        self.by_key.len()
    }

    pub(super) fn get(&self, id: &Id) -> Option<&Hint> {
        self.by_key.get(id)
    }

    pub(super) fn prefetch(&self, ids: impl Iterator<Item = Id>) {
        prefetch(&self.by_key, ids);
    }

    /// The highest watermark that they all allow.
    pub(super) fn allows(&self) -> Ballot {
        self.allowed.keys().next().copied().unwrap_or(Ballot::MAX)
    }

    /// The same for some keys alone. It goes through them all.
    pub(super) fn allows_among(&self, is_among: impl Fn(&Id) -> bool) -> Ballot {
        let among = self.by_key.iter().filter(|(id, _)| is_among(id));
        among.map(|(_, hint)| hint.allows).min().unwrap_or(Ballot::MAX)
    }

    pub(super) fn block_merge(&self) -> bool {
        self.blocking > 0
    }

    /// Has a merge wait for every hint. Returns their keys.
    pub(super) fn block_merge_again(&mut self) -> Vec<Id> {
        self.by_key.values_mut().for_each(|hint| hint.blocks_merge = true);
        self.blocking = self.by_key.len();
        let mut ids = Vec::from_iter(self.by_key.keys().copied());
        ids.sort_unstable();
        ids
    }

    pub(super) fn add(&mut self, id: Id, mut new: Hint) {
        if let Some(old) = self.remove(&id) {
            let is_other = old.latest.fingerprint != new.latest.fingerprint;
            new.earlier = old.earlier.max(is_other.then_some(old.latest.ballot));
            new.allows = new.allows.min(old.allows);
            new.blocks_merge |= old.blocks_merge;
        }
        self.insert(id, new);
    }

    /// The peer has since shown this top. Its earlier ones are lower or can never be chosen, whatever their bounds.
    pub(super) fn renew(&mut self, id: &Id, top: Rank) {
        if let Some(hint) = self.by_key.get_mut(id).filter(|_| !top.is_absent()) {
            let is_tighter = hint.latest.fingerprint == top.fingerprint && hint.latest < top;
            (hint.latest, hint.earlier) = (if is_tighter { hint.latest } else { top }, None);
        }
    }

    /// Notes a lookup by which the replica holds every write of the key that can be chosen below `through`.
    pub(super) fn looked_up(&mut self, id: Id, through: Ballot) {
        if let Some(hint) = self.remove(&id).filter(|hint| !hint.is_below(through)) {
            self.insert(id, Hint { allows: hint.allows.max(through), blocks_merge: false, ..hint });
        }
    }

    /// Removes the key's hint if it passes `test`.
    pub(super) fn dismiss(&mut self, id: &Id, test: impl FnOnce(&Hint) -> bool) {
        if self.get(id).is_some_and(test) {
            self.remove(id);
        }
    }

    fn insert(&mut self, id: Id, hint: Hint) {
        *self.allowed.entry(hint.allows).or_default() += 1;
        self.blocking += usize::from(hint.blocks_merge);
        self.by_key.insert(id, hint);
    }

    fn remove(&mut self, id: &Id) -> Option<Hint> {
        let hint = self.by_key.remove(id)?;
        self.blocking -= usize::from(hint.blocks_merge);
        let count = self.allowed.get_mut(&hint.allows).expect("every hint is counted");
        *count -= 1;
        if *count == 0 {
            self.allowed.remove(&hint.allows);
        }
        Some(hint)
    }
}
