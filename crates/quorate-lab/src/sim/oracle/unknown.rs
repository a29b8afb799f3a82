//! Checks that a write of unknown outcome can't take effect once it has been settled.
//!
//! Linearizability lets such a write take effect at any later time. Quorate promises more: a saved
//! write or settle ends every write of its key that had failed or crashed before it began, even if
//! it was absorbed.

use super::super::user::{CALLS, Kind};
use super::super::values::Lineage;
use crate::history::Entry;

/// A write whose outcome its caller never learned.
struct Unknown {
    entry: Entry,
    /// When the first operation that settles it ended, and what that found.
    settled: Option<(u64, Lineage)>,
}

#[derive(Default)]
pub struct Unknowns(Vec<Unknown>);

impl Unknowns {
    pub fn add(&mut self, entry: Entry, kind: Kind) {
        if matches!(kind, Kind::Put | Kind::Update | Kind::Swap) {
            self.0.push(Unknown { entry, settled: None });
        }
    }

    /// Notes a successful operation. Returns how many writes it has settled.
    pub fn settle(&mut self, by: &Entry, kind: Kind, found: &Lineage) -> u64 {
        let is_settled = |unknown: &&mut Unknown| {
            let Unknown { entry, settled } = unknown;
            let applies = by.action.is_write() || kind == Kind::Settle;
            applies && settled.is_none() && entry.key == by.key && entry.end < by.start
        };
        let mut count = 0;
        for unknown in self.0.iter_mut().filter(is_settled) {
            unknown.settled = Some((by.end, found.clone()));
            count += 1;
        }
        count
    }

    /// The write that shows in what `reader` found, though it was settled without effect before.
    pub fn resurrected(&self, reader: &Entry, found: &Lineage) -> Option<u64> {
        let has_returned = |unknown: &&Unknown| {
            let Some((at, then)) = &unknown.settled else { return false };
            let shows = |values: &Lineage| values.iter().any(|v| v / CALLS == unknown.entry.start);
            *at < reader.start && shows(found) && !shows(then)
        };
        self.0.iter().find(has_returned).map(|unknown| unknown.entry.start)
    }
}
