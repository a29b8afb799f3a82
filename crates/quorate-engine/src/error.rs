//! Why an operation failed.

use crate::client::{Cause, Failure};
use crate::composite::{MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEYS};
use crate::envelope::Kind;
use crate::transactions::id::TransactionId;
use quorate_protocol::record::{MAX_NAME, MAX_VALUE};
use quorate_protocol::wire::Denial;

/// How an operation failed. A read changes nothing, so it is always [`Error::NotApplied`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It has not taken effect and never will, so it is safe to try again.
    #[error("not applied: {0}")]
    NotApplied(Reason),
    /// The write may have taken effect, or may yet. Trying again could apply it twice, and a read
    /// does not decide it: `Client::settle` does, or `Client::resolve` for a transaction.
    #[error("outcome unknown: {}. {}", .0, advice(.0))]
    OutcomeUnknown(Reason),
}

fn advice(reason: &Reason) -> &'static str {
    match reason {
        Reason::Undecided(..) => "Call `resolve` with its id before you repeat it",
        _ => "Call `settle` on the key before you repeat the write",
    }
}

impl Error {
    /// Whether the write may have taken effect, or may yet.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::OutcomeUnknown(_))
    }

    /// What sort of failure it is.
    pub fn kind(&self) -> ErrorKind {
        self.reason().kind()
    }

    /// Whether to make the same call again, after a pause: it has not taken effect, and what stopped
    /// it can pass by itself.
    pub fn is_retryable(&self) -> bool {
        use ErrorKind::{Conflict, Overloaded, Timeout, Unavailable};
        !self.is_outcome_unknown()
            && matches!(self.kind(), Timeout | Unavailable | Overloaded | Conflict)
    }

    /// What went wrong.
    pub fn reason(&self) -> &Reason {
        let (Self::NotApplied(reason) | Self::OutcomeUnknown(reason)) = self;
        reason
    }

    /// The id to resolve, if this is a transaction's unknown outcome.
    pub fn transaction(&self) -> Option<TransactionId> {
        if let Reason::Undecided(undecided) = self.reason() { Some(undecided.0) } else { None }
    }

    pub(crate) fn undecided(id: TransactionId, error: Self) -> Self {
        Self::OutcomeUnknown(Reason::Undecided(Box::new((id, error.reason().clone()))))
    }

    /// The error of a step whose own effect, if any, is none of the caller's.
    #[doc(hidden)]
    pub fn into_not_applied(self) -> Self {
        Self::NotApplied(self.reason().clone())
    }

    pub(crate) fn is_conflict(&self) -> bool {
        self.kind() == ErrorKind::Conflict
    }
}

impl From<Cause> for Error {
    fn from(cause: Cause) -> Self {
        Self::NotApplied(Reason::Protocol(cause))
    }
}

impl From<Failure> for Error {
    fn from(Failure { outcome_unknown, cause }: Failure) -> Self {
        let kind = if outcome_unknown { Self::OutcomeUnknown } else { Self::NotApplied };
        kind(Reason::Protocol(cause))
    }
}

/// The sorts of failure that a caller may want to treat differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[non_exhaustive]
pub enum ErrorKind {
    /// The timeout passed.
    Timeout,
    /// More than f replicas of the key's group are down or refusing.
    Unavailable,
    /// This client, or the key's group, has too much work.
    Overloaded,
    /// Other clients got in the write's way, and hid how it ended.
    Conflict,
    /// A quota or a disk is full.
    NoRoom,
    /// The credential does not allow it.
    Denied,
    /// A name or value is too long, a command was refused, or an update's function panicked.
    InvalidInput,
    /// The key holds another kind of value than the call works on.
    WrongKind,
    /// The key's record can't be read or replaced until somebody mends it.
    BadRecord,
    /// This machine's clock is too far from the replicas' to judge a key's deadline.
    Clock,
    /// The client's thread has ended, or the system refused it a resource.
    System,
}

/// What went wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Reason {
    /// A deadline, a missing quorum, a refused credential, overload and the like.
    #[error(transparent)]
    Protocol(Cause),
    /// The key's name has this many bytes.
    #[error("the key has {0} bytes, and the limit is {MAX_NAME}")]
    NameTooLong(usize),
    /// The value has this many bytes.
    #[error("the value has {0} bytes, and the limit is {MAX_VALUE}")]
    ValueTooLong(usize),
    /// The key holds this kind of value, and the call works on another.
    #[error("the key holds a {0}, and the call is for another kind of value")]
    WrongKind(Kind),
    /// A command would have made its key's value too long.
    #[error("the value would be longer than {MAX_VALUE} bytes; use several keys")]
    WouldOverflow,
    /// A command was refused with Redis's message, for its arguments or for what its key holds.
    #[error("{0}")]
    Refused(String),
    /// The transaction or snapshot has too many keys, or adds too much to them.
    #[error(
        "a transaction may have {MAX_TRANSACTION_KEYS} keys, and add {MAX_TRANSACTION_BYTES} bytes to them"
    )]
    TransactionTooLarge,
    /// The values of the transaction's keys have more than this many bytes, which is its caller's limit.
    #[error("the keys of a transaction may hold {0} bytes together; use several")]
    KeysTooLarge(usize),
    /// A transaction's declared keys are not distinct, or its function changed one that it may not write.
    #[error("a transaction must declare each key once, and change only those that it may write")]
    Undeclared,
    /// This transaction's commit was sent, and did not end for this reason.
    #[error("{} (transaction {})", .0.1, .0.0)]
    Undecided(Box<(TransactionId, Reason)>),
    /// Nothing is left that could say how the transaction ended.
    #[error(
        "the transaction can't be resolved: its id is of another namespace, or precedes a restore, or \
         is over 30 days old"
    )]
    Unresolvable,
    /// The update's function panicked on the current value.
    #[error("the update function panicked")]
    Panicked,
    /// A writer of the namespace stored something else than this key's name and a value.
    #[error("the record holds another key's name, or is in a format that this client can't read")]
    Malformed,
    /// The system refused a scan a thread, a poller or room in the temporary directory.
    #[error("can't list keys, which needs a thread and room in TMPDIR: {0}")]
    System(String),
    /// The client's thread has ended, and has logged why.
    #[error("the client has stopped")]
    Stopped,
}

impl Reason {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::NameTooLong(_) | Self::ValueTooLong(_) | Self::Panicked => {
                ErrorKind::InvalidInput
            }
            Self::TransactionTooLarge | Self::KeysTooLarge(_) | Self::Undeclared => {
                ErrorKind::InvalidInput
            }
            Self::WouldOverflow | Self::Refused(_) | Self::Unresolvable => ErrorKind::InvalidInput,
            Self::WrongKind(_) => ErrorKind::WrongKind,
            Self::Undecided(undecided) => undecided.1.kind(),
            Self::Malformed => ErrorKind::BadRecord,
            Self::System(_) | Self::Stopped => ErrorKind::System,
            Self::Protocol(cause) => match cause {
                Cause::Deadline { .. } | Cause::Locked | Cause::Unfinished => ErrorKind::Timeout,
                Cause::Unavailable { .. } => ErrorKind::Unavailable,
                Cause::Overloaded => ErrorKind::Overloaded,
                Cause::ClockSkew { .. } => ErrorKind::Clock,
                Cause::Forgotten => ErrorKind::Conflict,
                Cause::NoRoom { .. } | Cause::Denied(Denial::DiskFull) => ErrorKind::NoRoom,
                Cause::Denied(_) | Cause::ReadOnly | Cause::LeftBehind(_) => ErrorKind::Denied,
                Cause::Undecryptable(_) | Cause::VersionExhausted | Cause::BadStatus => {
                    ErrorKind::BadRecord
                }
            },
        }
    }

    /// Whether a writer of the namespace stored something that no client would have.
    pub fn is_unreadable_record(&self) -> bool {
        matches!(self, Self::Malformed | Self::Protocol(Cause::Undecryptable(_) | Cause::BadStatus))
    }
}

impl From<std::io::Error> for Reason {
    fn from(error: std::io::Error) -> Self {
        Self::System(error.to_string())
    }
}
