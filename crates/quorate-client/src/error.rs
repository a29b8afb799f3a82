//! Why an operation failed, or a client could not be opened.

use quorate_protocol::client::{Cause, Failure};
use quorate_protocol::record::{MAX_NAME, MAX_VALUE};

/// How an operation failed. A read changes nothing, so it is always [`Error::NotApplied`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It has not taken effect and never will, so it is safe to try again.
    #[error("not applied: {0}")]
    NotApplied(Reason),
    /// The write may have taken effect, or may yet. Trying again could apply it twice, and a read
    /// does not decide it: [`Client::settle`](crate::Client::settle) does.
    #[error("outcome unknown: {0}. Call `settle` on the key before you repeat the write")]
    OutcomeUnknown(Reason),
}

impl Error {
    /// Whether the write may have taken effect, or may yet.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::OutcomeUnknown(_))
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

/// What went wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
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

/// Why a client could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// A configuration, map or credential file is missing or invalid.
    #[error(transparent)]
    File(#[from] quorate_files::Error),
    /// The credential and the map name different clusters.
    #[error("the credential was issued for another cluster than the map describes")]
    WrongCluster,
    /// The chain of signatures from the operator is broken.
    #[error("the credential is not signed by the cluster's operator and the namespace's owner")]
    BadCredential,
    /// The private key is not the one that the credential names.
    #[error("the private key does not match the credential")]
    WrongKey,
    /// With these secrets the namespace would look empty.
    #[error("wrong secret: these are not the secrets that the namespace was created with")]
    WrongSecret,
    /// A rotation's decree is not this namespace's.
    #[error("the rotation is not signed by the owner of this namespace")]
    ForeignDecree,
    /// An operator's tool was given another key.
    #[error(transparent)]
    NotTheOperator(#[from] crate::keys::NotTheOperator),
    /// The system refused a thread or a poller.
    #[error("can't start the client: {0}")]
    Io(#[from] std::io::Error),
}
