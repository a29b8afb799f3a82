//! A short account of the latest commits, for peers that are up to date.
//!
//! Such a peer got the same writers' batches, so one fingerprint for a batch tells it that nothing
//! is missing. Checking each record against each peer's feed cost a third of a write's CPU.

use std::collections::VecDeque;

use crate::record::Fingerprint;
use crate::storage::Position;

const CAPACITY: usize = 1 << 16;

/// A receipt is the fingerprint of a writer's batch, or of a record that came alone.
pub(super) struct Receipts {
    /// They cover every record committed at this position or later, moved since or not.
    start: Position,
    /// Each with the feed's end after its commit.
    kept: VecDeque<(Position, Fingerprint)>,
}

impl Receipts {
    pub(super) fn new(feed_end: Position) -> Self {
        Self { start: feed_end, kept: VecDeque::new() }
    }

    pub(super) fn add(&mut self, feed_end: Position, receipts: Vec<Fingerprint>) {
        self.kept.extend(receipts.into_iter().map(|receipt| (feed_end, receipt)));
        for (end, _) in self.kept.drain(..self.kept.len().saturating_sub(CAPACITY)) {
            self.start = end;
        }
    }

    /// The receipts of the commits that reach past `from`: whole commits, until there are `limit`.
    /// If that leaves some out, it gives the position that these cover too.
    pub(super) fn since(
        &self,
        from: Position,
        limit: usize,
    ) -> Option<(Vec<Fingerprint>, Option<Position>)> {
        if from < self.start {
            return None;
        }
        let first = self.kept.partition_point(|(end, _)| *end <= from);
        let reach = self.kept.get(first + limit - 1).map(|(end, _)| *end);
        let last = self.kept.partition_point(|(end, _)| reach.is_none_or(|reach| *end <= reach));
        let receipts = self.kept.range(first..last).map(|(_, receipt)| *receipt).collect();
        Some((receipts, reach.filter(|_| last < self.kept.len())))
    }

    /// The feed's end after the last commit of a record.
    pub(super) fn end(&self) -> Position {
        self.kept.back().map_or(self.start, |(end, _)| *end)
    }
}
