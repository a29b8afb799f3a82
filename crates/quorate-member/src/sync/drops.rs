//! Tells the store which tops are dead.
//!
//! The store drops by namespace, so a top is dead only if it would be in every set of slots. An order stands
//! while the store works through it, so one that has become too high is lowered at once.

use std::collections::{BTreeMap, BTreeSet};

use super::sets::Sets;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::writes::{Dead, Update};
use quorate_protocol::time::{Micros, SECOND};

/// The store reads many summaries for each order, so it gets one this often at most.
const INTERVAL: Micros = 60 * SECOND;

#[derive(Default)]
pub(super) struct Drops {
    /// The orders that stand, and name anything.
    standing: BTreeMap<Namespace, Dead>,
    /// The namespaces whose order may be out of date, and when the store may next be told.
    outdated: BTreeSet<Namespace>,
    next_at: Micros,
}

impl Drops {
    pub(super) fn review(&mut self, namespace: Namespace) {
        self.outdated.insert(namespace);
    }

    /// A new set may have a lower horizon than the others, and a restore lowers them all.
    pub(super) fn review_all(&mut self) {
        self.outdated.extend(self.standing.keys());
        self.next_at = 0;
    }

    pub(super) fn commit_by(&self) -> Micros {
        if self.outdated.is_empty() { Micros::MAX } else { self.next_at }
    }
}

impl Sets {
    /// The orders that the next commit must hold.
    pub(super) fn take_drops(&mut self, now: Micros, grace: Micros) -> Vec<(Namespace, Update)> {
        if now < self.drops.commit_by() {
            return Vec::new();
        }
        self.drops.next_at = now + INTERVAL.min(grace / 64);
        let outdated = std::mem::take(&mut self.drops.outdated);
        let order = |namespace: Namespace| {
            let new = self.dead(&namespace);
            let old = match new {
                Some(dead) => self.drops.standing.insert(namespace, dead),
                None => self.drops.standing.remove(&namespace),
            };
            let update = Update { keys: Vec::new(), dead: Some(new.unwrap_or_default()) };
            (old != new).then_some((namespace, update))
        };
        outdated.into_iter().filter_map(order).collect()
    }

    fn dead(&self, namespace: &Namespace) -> Option<Dead> {
        let each = || self.each.iter().filter_map(|set| set.passes.dead(namespace));
        let below = each().map(|it| it.below).min()?;
        let clock = each().map(|it| it.clock).min()?;
        (below > Ballot::ZERO).then_some(Dead { below, clock })
    }
}
