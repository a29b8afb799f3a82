//! The id by which a caller resolves a transaction of unknown outcome.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use super::status::AttemptId;
use super::upgrade::OldId;
use quorate_protocol::crypto::encode;

/// Names one attempt at a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum TransactionId {
    /// This release or a later one made it.
    #[doc(hidden)]
    Attempt(AttemptId),
    /// Release 0.2.0 or 0.3.0 made it.
    #[doc(hidden)]
    Old(OldId),
}

impl fmt::Display for TransactionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(match self {
            Self::Attempt(id) => encode(id),
            Self::Old(id) => encode(id),
        }))
    }
}

/// A text that no [`TransactionId`] is displayed as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a transaction's id is 80 hexadecimal digits, or 46 if an earlier release gave it")]
pub struct BadTransactionId;

impl FromStr for TransactionId {
    type Err = BadTransactionId;

    fn from_str(text: &str) -> Result<Self, BadTransactionId> {
        let bytes = hex::decode(text).map_err(|_| BadTransactionId)?;
        let own = borsh::from_slice(&bytes).map(Self::Attempt);
        own.or_else(|_| borsh::from_slice(&bytes).map(Self::Old)).map_err(|_| BadTransactionId)
    }
}
