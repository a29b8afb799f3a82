//! Keeps a write that was given up from taking effect after what its sender did next.
//!
//! There is one rule. A write that replaces a key, and a settle, leave a *cutoff* in the key's
//! annotation: the time at which their gateway received them. A write that was received before a cutoff
//! that reaches it is not applied. The check runs inside the write's own update or transaction, so nothing
//! can come between the two, and it can only refuse, so no clock can make an answer wrong.
//!
//! `cutoffs` is the rule and `arrivals` gives the times, with `lobby` and `door` for new connections. `line` only spares refusals.

mod arrivals;
mod cutoffs;
mod door;
mod line;
mod lobby;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::time::Micros;

pub(crate) use self::arrivals::{Arrivals, Sender, Succession};
pub(crate) use self::cutoffs::{Cutoffs, Reach, Write};
pub(crate) use self::door::Door;
pub(crate) use self::line::{Blocker, Ticket};

pub(crate) const SUPERSEDED: &str =
    "another connection has settled or overwritten the key while this waited";

/// When the gateway received a command, by the clock of its [`Arrivals`].
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Received {
    pub(crate) at: Micros,
    /// It came no earlier than this. The two differ if it may have waited through a pause of the thread.
    pub(crate) earliest: Micros,
}
