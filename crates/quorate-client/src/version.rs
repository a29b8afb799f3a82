//! The versions that reads return, and that swaps compare.

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::record;

/// Names one state of one key. Every write gives the key another, even if the value stays the same.
/// So do [`settle`](crate::Client::settle) and a rotation of the data key.
///
/// It is valid in every client of the namespace, and can be stored or sent with Borsh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version(pub(crate) record::Version);

/// What [`Client::get_versioned`](crate::Client::get_versioned) read.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Versioned {
    /// The value, or `None` for an absent key.
    pub value: Option<Vec<u8>>,
    /// An absent key has a version too.
    pub version: Version,
}
