//! What a replica can be caught at.

use borsh::{BorshDeserialize, BorshSerialize};

/// Something that no honest replica sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs)]
#[non_exhaustive]
pub enum Offence {
    #[error("a record that no writer signed")]
    ForgedRecord,
    #[error("a vote with a false signature")]
    ForgedVote,
    #[error("a false credential")]
    ForgedCredential,
    #[error("a map that the operator did not sign, or one that forks")]
    ForgedMap,
    #[error("a rotation that the owner did not sign")]
    ForgedRotation,
    #[error("an eviction that the operator did not sign")]
    ForgedEviction,
    #[error("a false incarnation")]
    ForgedIncarnation,
    #[error("a reply that does not fit its request, or holds something false")]
    UnfitReply,
}
