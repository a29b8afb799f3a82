//! Why an operation failed.

use crate::client::{Cause, Failure};
use crate::record::{MAX_NAME, MAX_VALUE};
use crate::wire::Denial;

/// How an operation failed. A read changes nothing, so it is always [`Error::NotApplied`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It has not taken effect and never will, so it is safe to try again.
    #[error("not applied: {0}")]
    NotApplied(Reason),
    /// The write may have taken effect, or may yet. Trying again could apply it twice, and a read
    /// does not decide it: `Client::settle` does.
    #[error("outcome unknown: {0}. Call `settle` on the key before you repeat the write")]
    OutcomeUnknown(Reason),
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
    /// Other clients or a rotation got in the write's way, and hid how it ended.
    Conflict,
    /// A quota or a disk is full.
    NoRoom,
    /// The credential does not allow it.
    Denied,
    /// A name or value is too long, or an update's function panicked.
    InvalidInput,
    /// The key's record can't be read or replaced until somebody mends it.
    BadRecord,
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
            Self::Malformed => ErrorKind::BadRecord,
            Self::System(_) | Self::Stopped => ErrorKind::System,
            Self::Protocol(cause) => match cause {
                Cause::Deadline { .. } => ErrorKind::Timeout,
                Cause::Unavailable { .. } => ErrorKind::Unavailable,
                Cause::Overloaded | Cause::TooManyInDoubt { .. } => ErrorKind::Overloaded,
                Cause::Forgotten | Cause::Rotated => ErrorKind::Conflict,
                Cause::NoRoom { .. } | Cause::Denied(Denial::DiskFull) => ErrorKind::NoRoom,
                Cause::Denied(_) | Cause::ReadOnly | Cause::LeftBehind(_) => ErrorKind::Denied,
                Cause::Undecryptable(_) | Cause::VersionExhausted | Cause::Restored(_) => {
                    ErrorKind::BadRecord
                }
            },
        }
    }

    /// Whether a writer of the namespace stored something that no client would have.
    pub fn is_unreadable_record(&self) -> bool {
        matches!(self, Self::Malformed | Self::Protocol(Cause::Undecryptable(_)))
    }
}

impl From<std::io::Error> for Reason {
    fn from(error: std::io::Error) -> Self {
        Self::System(error.to_string())
    }
}
