//! The note in which a replica keeps its identity, for a store whose old segments have none of their own.

use super::state::Identity;
use quorate_protocol::crypto::encode;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::storage::Position;
use quorate_protocol::wire::Cursor;

/// A replica's key, its incarnation, and where its feed ended in the earlier ones.
pub struct IdentityNote(Identity);

impl IdentityNote {
    /// Decodes the note's value.
    pub fn decode(value: &[u8]) -> Option<Self> {
        borsh::from_slice(value).ok().map(Self)
    }

    /// Whether this disk is known to have had the `earlier` identity when its feed reached `position`.
    /// A disk forgets its earlier incarnations when it is salvaged, and keeps only the latest.
    pub fn descends_from(&self, earlier: &Self, position: Position) -> bool {
        self.0.resume(Cursor { issuer: earlier.0.nonce(), position }) == position
    }

    /// The note's value for a disk that no marker proves, and that must merge before it votes.
    pub fn into_unproven(mut self) -> Vec<u8> {
        if self.0.condition == Condition::Voting {
            self.0.condition = Condition::Unproven;
        }
        encode(&self.0)
    }
}
