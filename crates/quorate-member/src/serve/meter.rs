//! Bounds the bytes that clients' requests read or show in one turn. Replies are built before the network
//! can push back, so small requests for large values would otherwise take any amount of memory and time.

use crate::session::budget::{Account, Budget, Level};
use quorate_protocol::limits::Limits;
use quorate_protocol::wire::Refusal;

pub(super) struct Meter {
    level: Level,
    budget: Budget,
}

impl Meter {
    pub(super) fn new(limits: &Limits) -> Self {
        let (limit, session_limit) = (limits.turn_record_bytes, limits.session_reply_bytes);
        Self { level: Level { total: 0, limit, session_limit }, budget: Budget::default() }
    }

    /// Whether this turn has room for `account`, whose session may have so many `shares` of its own.
    pub(super) fn check(&self, account: Account, shares: usize) -> Result<(), Refusal> {
        let level = Level { session_limit: shares * self.level.session_limit, ..self.level };
        if self.budget.has_room(account, level) { Ok(()) } else { Err(Refusal::Overloaded) }
    }

    pub(super) fn charge(&mut self, account: Account, bytes: usize) {
        self.level.total += bytes;
        // Most turns stay far below the limit, and need no accounts.
        if self.level.total > self.level.limit / 128 {
            self.budget.charge(account, bytes);
        }
    }

    pub(super) fn reset(&mut self) {
        (self.level.total, self.budget) = (0, Budget::default());
    }
}
