//! Why an operation failed, or a client could not be opened.

pub use quorate_engine::error::{Error, ErrorKind, Reason};

/// Why a client could not be opened.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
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
    /// A charter is not this namespace's.
    #[error("the charter is not signed by the owner of this namespace")]
    ForeignCharter,
    /// An operator's tool was given another key.
    #[error(transparent)]
    NotTheOperator(#[from] crate::keys::NotTheOperator),
    /// The system refused a thread or a poller.
    #[error("can't start the client: {0}")]
    Io(#[from] std::io::Error),
}
