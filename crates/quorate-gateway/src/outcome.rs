//! How a command ends.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::ErrorKind::{BadRecord, InvalidInput, NoRoom, WrongKind};
use quorate_client::{Cause, Error, ErrorKind, Reason, TransactionId};

use crate::resp::Reply;
use crate::users::NOPERM;

pub(crate) const OVERDUE: &str = "the timeout passed before the replicas answered";
pub(crate) const NO_ROOM: &str = "the gateway has no memory left for the reply";
/// Null would say that a key has been written, and a client that watches nothing would miss it.
pub(crate) const FAILED_WATCH: &str =
    "EXECABORT Transaction discarded because an earlier WATCH failed.";
const RESOLVE: &str = "; to learn the outcome, send QUORATE.RESOLVE";
pub(crate) const PARTLY_FLUSHED: &str = "only some keys may have been deleted, so send it again";

pub(crate) type Outcome = Result<Reply, Failure>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Failure {
    pub(crate) outcome_unknown: bool,
    /// Whether too many replicas were down. A client then fails a call after a second, whatever its deadline.
    pub(crate) is_outage: bool,
    /// Whether the client refused it for having too much to do.
    pub(crate) is_overload: bool,
    /// Whether the client ran out of time, or had too little left to begin.
    pub(crate) is_timeout: bool,
    /// Whether the namespace is full.
    pub(crate) lacks_room: bool,
    /// Whether the writes behind it may go on, as when it has passed a limit or a quota, and so is at fault itself.
    pub(crate) is_isolated: bool,
    /// The transaction whose outcome is unknown, if it can be resolved.
    pub(crate) attempt: Option<TransactionId>,
    pub(crate) cause: Arc<str>,
}

impl Failure {
    pub(crate) fn not_applied(cause: &str) -> Self {
        let (outcome_unknown, is_outage, is_overload, is_timeout, lacks_room) = Default::default();
        Self {
            outcome_unknown,
            is_outage,
            is_overload,
            is_timeout,
            lacks_room,
            is_isolated: false,
            attempt: None,
            cause: cause.into(),
        }
    }

    pub(crate) fn own_fault(cause: &str) -> Self {
        Self { is_isolated: true, ..Self::not_applied(cause) }
    }

    pub(crate) fn unknown(cause: &str) -> Self {
        Self { outcome_unknown: true, ..Self::not_applied(cause) }
    }

    /// An unknown outcome that resolving this attempt will tell.
    pub(crate) fn undecided(cause: &str, attempt: TransactionId) -> Self {
        Self { attempt: Some(attempt), ..Self::unknown(&format!("{cause}{RESOLVE} {attempt}")) }
    }

    /// Whether a write that fails so refuses those behind it in an ordered pipeline, which may depend on it.
    pub(crate) fn halts(&self) -> bool {
        !self.is_isolated || self.outcome_unknown || self.is_transient()
    }

    /// Whether it is due to an outage, overload or the timeout.
    pub(crate) fn is_transient(&self) -> bool {
        self.is_outage || self.is_overload || self.is_timeout
    }

    /// Redis has neither code, so no stock client retries on them, as some do on TRYAGAIN, LOADING
    /// and CLUSTERDOWN.
    pub(crate) fn into_reply(self) -> Reply {
        Reply::Error(match (self.outcome_unknown, self.cause) {
            (true, cause) if cause.contains(RESOLVE) || cause.starts_with(PARTLY_FLUSHED) => {
                format!("UNKNOWN {cause}")
            }
            (true, cause) => {
                format!("UNKNOWN {cause}; to learn the outcome, send SETTLE with the key")
            }
            // A wave that has run out of time gives its one failure to all of its commands.
            (false, cause) if cause.starts_with(NOPERM) && !self.is_timeout => cause.to_string(),
            (false, cause) if *cause == *FAILED_WATCH => cause.to_string(),
            (false, cause) => format!("NOTAPPLIED {cause}"),
        })
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let advice = error.transaction().map(|id| format!("{RESOLVE} {id}")).unwrap_or_default();
        // A long cause is cut short, and part of an id can be another transaction's.
        let reason = match error.reason() {
            Reason::Undecided(undecided) => &undecided.1,
            reason => reason,
        };
        let cause = format!("{reason}{advice}").into();
        let is_outage = error.kind() == ErrorKind::Unavailable;
        let is_overload = error.kind() == ErrorKind::Overloaded;
        let is_timeout = error.kind() == ErrorKind::Timeout;
        let is_isolated = *reason == Reason::Protocol(Cause::ReadOnly)
            || matches!(error.kind(), InvalidInput | WrongKind | BadRecord | NoRoom);
        Self {
            outcome_unknown: error.is_outcome_unknown(),
            is_outage,
            is_overload,
            is_timeout,
            lacks_room: error.kind() == NoRoom,
            is_isolated,
            attempt: error.transaction(),
            cause,
        }
    }
}

/// A failure's cause is shared by the steps of one operation, and is not counted.
pub(crate) fn size(outcome: &Outcome) -> usize {
    outcome.as_ref().map_or(0, Reply::size)
}
