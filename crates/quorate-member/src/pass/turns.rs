//! Shares a replica's time among its followers, by start-time fair queueing.
//!
//! A follower chooses how costly its requests are. So the next turn goes to the one that has had the least time,
//! and not the fewest answers. An idle follower saves up no time.

use std::collections::BTreeMap;

use quorate_protocol::map::NodeId;
use quorate_protocol::time::Micros;

#[derive(Clone, Copy, Default)]
struct Account {
    /// The virtual time at which its last turn ended.
    finish: Micros,
    rested_at: Micros,
}

/// Its accounts outlast sessions and incarnations.
#[derive(Default)]
pub(super) struct Turns {
    /// The virtual time at which the last turn began.
    start: Micros,
    accounts: BTreeMap<NodeId, Account>,
}

impl Turns {
    fn account(&self, follower: NodeId) -> Account {
        self.accounts.get(&follower).copied().unwrap_or_default()
    }

    /// The follower with the lowest place goes first.
    pub(super) fn place(&self, follower: NodeId) -> Micros {
        self.account(follower).finish.max(self.start)
    }

    pub(super) fn served(&mut self, follower: NodeId, effort: Micros) {
        self.start = self.place(follower);
        self.accounts.entry(follower).or_default().finish = self.start + effort;
    }

    /// Puts a follower's next turn off, for work that it has had out of turn.
    pub(super) fn rest(&mut self, now: Micros, follower: NodeId, time: Micros) {
        let Account { rested_at, .. } = self.accounts.entry(follower).or_default();
        *rested_at = now.max(*rested_at) + time;
    }

    pub(super) fn rested_at(&self, follower: NodeId) -> Micros {
        self.account(follower).rested_at
    }
}
