//! Keeps repair to a share of the time of a replica that serves clients.
//!
//! A live request waits for whatever the replica is doing. The state machine has no clock to time its work
//! with, so it counts each kind at about what that costs.

use super::ration::Rations;
use quorate_protocol::map::NodeId;
use quorate_protocol::time::{MILLISECOND, Micros};

/// How long after a client's request the replica counts as serving clients.
const LIVE_FOR: Micros = 100 * MILLISECOND;
/// How much of its share it may save up, so that a late turn loses none.
const SAVED: Micros = 2 * MILLISECOND;
/// How long it waits before it asks the store again for what is being read.
pub(super) const DISK_WAIT: Micros = 200;
/// The microseconds that it takes to list or probe so many keys.
pub(super) fn of_probes(count: usize) -> Micros {
    count.div_ceil(4) as Micros
}

/// The same for judging one key, in a lookup.
pub(super) fn of_verdict(is_usual: bool) -> Micros {
    if is_usual { 1 } else { 5 }
}

/// The same for reading and sending a write with this long a ciphertext, or for staging it.
pub(super) fn of_write(bytes: usize) -> Micros {
    4 + bytes as Micros / 1024
}

pub(super) struct Pace {
    /// Repair gets one part of the time in this many.
    parts: Micros,
    /// The time up to which that is spent.
    spent: Micros,
    live_until: Micros,
    pub(super) rations: Rations,
}

impl Pace {
    pub(super) fn new(parts: Micros, least_ration: u64) -> Self {
        Self { parts, spent: 0, live_until: 0, rations: Rations::new(least_ration) }
    }

    /// Notes clients' requests, which pay for `credit` more of repair.
    pub(super) fn note_clients(&mut self, now: Micros, credit: Micros) {
        self.spent = self.spent.saturating_sub(credit * self.parts);
        self.live_until = now + LIVE_FOR;
    }

    fn has_clients(&self, now: Micros) -> bool {
        now < self.live_until
    }

    /// When more work may begin.
    pub(super) fn ready(&self) -> Micros {
        self.spent.min(self.live_until)
    }

    /// The same for work that this peer causes.
    pub(super) fn ready_for(&self, peer: NodeId) -> Micros {
        self.spent.max(self.rations.ready(peer)).min(self.live_until)
    }

    /// Takes so many keys from a peer's ration.
    pub(super) fn charge(&mut self, now: Micros, peer: NodeId, keys: u64) {
        if self.has_clients(now) {
            self.rations.spend(now, peer, keys);
        }
    }

    pub(super) fn spend(&mut self, now: Micros, effort: Micros) {
        if self.has_clients(now) {
            self.spent = self.spent.max(now.saturating_sub(SAVED)) + effort * self.parts;
        }
    }
}
