//! The versions that reads return, and that swaps compare.

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_engine::composite::Answer;
use quorate_engine::transactions::seen::{is_unchanged, public, was_written};
use quorate_engine::transactions::version::Version as Stored;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record;

/// Names one state of one key. Every write gives the key another, even if the value stays the same, and so
/// does its expiry. A [`settle`](crate::Client::settle) and a rotation of the data key don't.
/// Nor does a function that leaves a content as it is, since nothing is then written.
///
/// It is valid in every client of the namespace, and can be stored or sent with Borsh. Compare versions
/// and not their bytes, which differ between reads of an absent key.
#[derive(Clone, Copy, Debug, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version(pub(crate) record::Version);

impl PartialEq for Version {
    fn eq(&self, other: &Self) -> bool {
        is_unchanged(self.0, other.0) && is_unchanged(other.0, self.0)
    }
}

impl Version {
    pub(crate) fn of(get: &Answer) -> Self {
        Self(get.version.expect("a get succeeds only with a version"))
    }

    /// Whether a key that had this version, and `later` another, has surely not changed in between. Unlike
    /// `==`, this still holds once the servers have dropped a key that was already deleted.
    pub fn is_confirmed_by(self, later: Self) -> bool {
        is_unchanged(self.0, later.0)
    }

    /// Whether the key was written in between, if that can be told. An expiry is no write.
    #[doc(hidden)]
    pub fn was_written_before(self, later: Self) -> Option<bool> {
        was_written(self.0, later.0)
    }

    /// Whether the key, of which an update has `found` this, has surely been written since.
    pub(crate) fn is_replaced_by(self, found: &Stored) -> bool {
        was_written(self.0, public(found, found.content.is_some(), Ballot::ZERO)) == Some(true)
    }
}

/// What [`Client::get_versioned`](crate::Client::get_versioned) read.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Versioned {
    /// The value, or `None` for an absent key.
    pub value: Option<Vec<u8>>,
    /// An absent key has a version too.
    pub version: Version,
}

#[doc(hidden)]
impl From<Version> for quorate_protocol::record::Version {
    fn from(version: Version) -> Self {
        version.0
    }
}
