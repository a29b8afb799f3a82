//! Bounds what one peer can make a replica do for repair, over all its sessions and incarnations.
//!
//! The [pace](super::pace) keeps repair to a share of the time, and a liar that merged or listed for ever would take
//! that whole share. So each peer also has a *ration*, which covers three whole merges and refills slowly. It is
//! counted in keys and not in time, so that it goes as far on a slow machine as on a quick one.

use std::collections::BTreeMap;

use quorate_protocol::map::NodeId;
use quorate_protocol::storage::Usage;
use quorate_protocol::time::Micros;

/// How long one key takes to come back. That is about a hundred times as long as it takes to serve.
const REFILL: Micros = 100;
/// A merge has each key listed and looked up, some of them twice, and may fetch them all from one peer.
const VISITS_A_MERGE: u64 = 3;
const MERGES: u64 = 3;

/// How many keys it counts for to read and send so many writes, which have so many bytes in all.
pub(crate) fn of_writes(count: u64, bytes: u64) -> u64 {
    2 * count + bytes / 1024
}

pub(crate) struct Rations {
    /// How many keys a whole ration has, beyond what the store adds.
    least: u64,
    size: u64,
    /// The time by which live writes have brought every refill forward.
    credit: Micros,
    /// When each peer's is whole again, by a clock that is ahead by the credit.
    whole_at: BTreeMap<NodeId, Micros>,
}

impl Rations {
    pub(crate) fn new(least: u64) -> Self {
        Self { least, size: least, credit: 0, whole_at: BTreeMap::new() }
    }

    pub(crate) fn fit(&mut self, now: Micros, Usage { keys, bytes }: Usage) {
        self.size = self.least + MERGES * (VISITS_A_MERGE * keys + of_writes(keys, bytes));
        self.whole_at.retain(|_, at| *at > now + self.credit);
    }

    /// Notes live writes, which any peer may have missed.
    pub(crate) fn credit(&mut self, keys: u64) {
        self.credit += keys * REFILL;
    }

    /// When the peer has any of its ration left.
    pub(crate) fn ready(&self, peer: NodeId) -> Micros {
        let whole_at = self.whole_at.get(&peer).copied().unwrap_or(0);
        whole_at.saturating_sub(self.credit + self.size * REFILL)
    }

    pub(crate) fn spend(&mut self, now: Micros, peer: NodeId, keys: u64) {
        let whole_at = self.whole_at.entry(peer).or_default();
        *whole_at = (*whole_at).max(now + self.credit) + keys * REFILL;
    }
}
