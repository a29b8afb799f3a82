//! Checks that a write of unknown outcome can't take effect once it has been settled.
//!
//! Linearizability lets such a write take effect at any later time. These rules promise more:
//!
//! - A settle ends every update of its key that had failed or crashed before it began, unless that
//!   update built on another put than the value that the settle found.
//! - A client's put, update or settle ends that client's own earlier puts of the key.

use super::super::user::{CALLS, Kind};
use super::super::values::Lineage;
use crate::history::{Entry, Value};

/// A write whose outcome its caller never learned.
struct Unknown {
    entry: Entry,
    is_put: bool,
    /// Whether its client still runs.
    is_remembered: bool,
    /// When the first operation that settles it ended, and what that found.
    settled: Option<(u64, Lineage)>,
}

#[derive(Default)]
pub struct Unknowns(Vec<Unknown>);

fn is_put(value: &Value) -> bool {
    value.is_multiple_of(CALLS)
}

impl Unknowns {
    pub fn add(&mut self, entry: Entry, kind: Kind) {
        if matches!(kind, Kind::Put | Kind::Update | Kind::Swap) {
            let is_put = kind == Kind::Put;
            self.0.push(Unknown { entry, is_put, is_remembered: true, settled: None });
        }
    }

    pub fn client_died(&mut self, client: u32) {
        let own = self.0.iter_mut().filter(|unknown| unknown.entry.client == client);
        own.for_each(|unknown| unknown.is_remembered = false);
    }

    /// Notes a successful operation. Returns how many writes it has settled.
    pub fn settle(&mut self, by: &Entry, kind: Kind, found: &Lineage) -> u64 {
        let is_settled = |unknown: &&mut Unknown| {
            let Unknown { entry, is_put, is_remembered, settled } = unknown;
            let is_own = *is_remembered && entry.client == by.client;
            let applies = if *is_put { is_own && kind != Kind::Get } else { kind == Kind::Settle };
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
            let is_on_another_put = !unknown.is_put
                && found.first().is_some_and(is_put)
                && found.first() != then.first();
            *at < reader.start && shows(found) && !shows(then) && !is_on_another_put
        };
        self.0.iter().find(has_returned).map(|unknown| unknown.entry.start)
    }
}
