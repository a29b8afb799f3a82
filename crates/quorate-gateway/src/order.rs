//! Keeps a write that was given up from taking effect after what its sender did next.
//!
//! There is one rule. A write that replaces a key, and a settle, leave a *cutoff* in the key's
//! annotation: the time at which their gateway received them. A write that was received before a cutoff
//! that reaches it is not applied. The check runs inside the write's own update or transaction, so nothing
//! can come between the two, and it can only refuse, so no clock can make an answer wrong.
//!
//! `cutoffs` is the rule and `arrivals` gives the times. `line` only spares refusals.

mod arrivals;
mod cutoffs;
mod line;

use std::sync::Arc;

use quorate_protocol::time::Micros;
use tokio::time::Instant;

pub(crate) use self::arrivals::{Arrivals, Sender};
use self::cutoffs::Write;
pub(crate) use self::cutoffs::{Cutoffs, Reach};
pub(crate) use self::line::{Blocker, Ticket};

pub(crate) const SUPERSEDED: &str =
    "another connection has settled or overwritten the key while this waited";

/// When the gateway received a command, by the clock of its [`Arrivals`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Received {
    pub(crate) at: Micros,
    /// It came no earlier than this. The two differ if it may have waited through a pause of the thread.
    pub(crate) earliest: Micros,
}

/// Applies the rule to the writes of one operation.
#[derive(Clone)]
pub(crate) struct Judge {
    pub(crate) sender: Arc<Sender>,
    /// When the operation's timeout ends. It runs longer only in a pipeline that waits out a stall.
    pub(crate) due: Instant,
}

impl Judge {
    /// Whether a write may follow the record that has these `cutoffs`.
    pub(crate) fn admits(&self, received: Received, cutoffs: &Cutoffs) -> bool {
        let is_overdue = self.due < Instant::now();
        // Such a write may have been answered already.
        let is_dropped =
            self.sender.is_killed() || is_overdue && self.sender.leaving.is_cancelled();
        let write = self.sender.write(received);
        !is_dropped
            && !self.sender.all.may_outlast_cutoffs(received)
            && !cutoffs.end(&Write { is_given_up: write.is_given_up || is_overdue, ..write })
    }

    /// Leaves the cutoff of a command that is being applied.
    pub(crate) fn raise(&self, received: Received, reach: Reach, cutoffs: &mut Cutoffs) {
        cutoffs.raise(&self.sender.write(received), reach);
    }
}
