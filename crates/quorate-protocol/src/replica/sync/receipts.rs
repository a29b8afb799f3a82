//! A short account of the latest commits, for peers that are up to date.
//!
//! Such a peer got the same writers' batches, so one fingerprint for a batch tells it that nothing
//! is missing. Checking each record against each peer's feed cost a third of a write's CPU. A peer
//! that has missed a batch asks for the records of the commit that took it.

use std::collections::{BTreeSet, VecDeque};

use crate::record::{Fingerprint, Key};
use crate::storage::{Held, Position};

const MAX_RECEIPTS: usize = 1 << 16;
const MAX_ENTRIES: usize = 1 << 17;

struct Account {
    /// The feed's end after the commit.
    end: Position,
    receipts: Box<[Fingerprint]>,
    /// Its records. Empty once they have been dropped for room.
    entries: Box<[(Key, Fingerprint)]>,
}

/// A receipt is the fingerprint of a writer's batch, of which a commit may have only some records.
pub(crate) struct Receipts {
    /// They cover every record committed at this position or later, moved since or not.
    start: Position,
    commits: VecDeque<Account>,
    /// How many of the oldest commits have no entries left.
    stripped: usize,
    receipts: usize,
    entries: usize,
}

impl Receipts {
    pub(crate) fn new(feed_end: Position) -> Self {
        Self { start: feed_end, commits: VecDeque::new(), stripped: 0, receipts: 0, entries: 0 }
    }

    pub(crate) fn add(&mut self, end: Position, mut receipts: Vec<Fingerprint>, records: &[Held]) {
        if records.is_empty() {
            return;
        }
        receipts.dedup();
        self.receipts += receipts.len();
        self.entries += records.len();
        let entries = records.iter().map(|held| (held.key(), held.fingerprint())).collect();
        self.commits.push_back(Account { end, receipts: receipts.into(), entries });
        while self.entries > MAX_ENTRIES {
            self.entries -= std::mem::take(&mut self.commits[self.stripped].entries).len();
            self.stripped += 1;
        }
        while let Some(oldest) = self.commits.pop_front_if(|_| self.receipts > MAX_RECEIPTS) {
            self.receipts -= oldest.receipts.len();
            self.entries -= oldest.entries.len();
            (self.start, self.stripped) = (oldest.end, self.stripped.saturating_sub(1));
        }
    }

    /// The commits that reach past `from`, until they have `limit` receipts.
    fn window(&self, from: Position, limit: usize) -> Option<impl Iterator<Item = &Account>> {
        let (first, mut count) = (self.commits.partition_point(|commit| commit.end <= from), 0);
        let mut last = from;
        (from >= self.start).then(|| {
            self.commits.range(first..).take_while(move |commit| {
                // No cursor can stand between commits that were noted with one end.
                let is_in = count < limit || commit.end == last;
                (count, last) = (count + commit.receipts.len(), commit.end);
                is_in
            })
        })
    }

    /// About `limit` receipts from `from` on. If that leaves some out, it gives the position that
    /// these cover too.
    pub(crate) fn since(
        &self,
        from: Position,
        limit: usize,
    ) -> Option<(Vec<Fingerprint>, Option<Position>)> {
        let (mut receipts, mut reach) = (Vec::new(), None);
        for commit in self.window(from, limit)? {
            receipts.extend(&commit.receipts);
            reach = Some(commit.end);
        }
        Some((receipts, reach.filter(|&reach| reach < self.end())))
    }

    /// The records behind those of the receipts that [`Receipts::since`] gives that are `missed`,
    /// unless it has dropped some, or there are more than `most`.
    pub(crate) fn behind(
        &self,
        (from, limit): (Position, usize),
        missed: &[Fingerprint],
        most: usize,
    ) -> Option<Vec<(Key, Fingerprint)>> {
        let (missed, mut entries) = (BTreeSet::from_iter(missed), Vec::new());
        for commit in self.window(from, limit)? {
            if commit.receipts.iter().any(|receipt| missed.contains(receipt)) {
                if commit.entries.is_empty() || entries.len() + commit.entries.len() > most {
                    return None;
                }
                entries.extend(&commit.entries);
            }
        }
        Some(entries)
    }

    /// The feed's end after the last commit of a record.
    pub(crate) fn end(&self) -> Position {
        self.commits.back().map_or(self.start, |commit| commit.end)
    }
}
