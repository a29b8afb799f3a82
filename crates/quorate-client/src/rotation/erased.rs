//! Keeps what the owner's charters have said, although a restore has erased them.
//!
//! After a restore, another copy of the owner's file can sign a charter that outranks an erased one, and
//! lacks its revocations, its rotation and its data keys.

use std::collections::BTreeSet;

use quorate_protocol::crypto::PublicKey;
use quorate_protocol::formats::era::Keyring;

use super::{Charter, Era, RotationError, Rotator};

/// What all the charters that a rotator has seen say together.
#[derive(Default)]
pub(super) struct Seen {
    pub(super) data_keys: BTreeSet<Era>,
    revoked: BTreeSet<PublicKey>,
    /// The latest data key that any had as its current one, and who was given that.
    last_rotation: (Era, BTreeSet<PublicKey>),
}

impl Seen {
    pub(super) fn add(&mut self, charter: &Charter) {
        let Keyring { current, previous, .. } = charter.keyring;
        self.data_keys.extend(charter.retired.keys().chain([&current, &previous]));
        self.revoked.extend(charter.listed.keys().filter(|key| charter.has_revoked(key)));
        if current >= self.last_rotation.0 {
            self.last_rotation = (current, charter.members().copied().collect());
        }
    }
}

impl Rotator {
    /// Whether its charter has undone nothing of another that it has seen. If not, keep the earlier
    /// [certificate](Self::certificate) until [`latest`](Self::latest) has succeeded.
    pub fn is_charter_whole(&self) -> bool {
        let last = self.charter();
        self.seen.last_rotation.0 <= last.keyring.current
            && !self.seen.revoked.iter().any(|key| last.allows(key, last.era))
    }

    /// Repeats the revocations and the rotation that the latest charter has undone. One charter does both, so
    /// that no interruption leaves a later one that has only a part.
    pub(super) fn repeat_erased(&mut self) -> Result<(), RotationError> {
        if self.is_charter_whole() {
            return Ok(());
        }
        let (last, members) = (self.charter().clone(), self.seen.last_rotation.1.clone());
        let lacks_rotation = self.seen.last_rotation.0 > last.keyring.current;
        // A crowded charter forgets the revocations of those that it shuts out anyway.
        let is_undone = |key: &PublicKey| lacks_rotation || last.allows(key, last.era);
        let revoked = Vec::from_iter(self.seen.revoked.iter().copied().filter(is_undone));
        let era = self.next_era()?;
        if self.charter().edition() != last.edition() {
            return Err(RotationError::Overtaken);
        }
        let mut next = last.clone().revoke(era, &revoked)?;
        if lacks_rotation {
            // The same era begins a rotation, which also does the work of any that is under way.
            (next.era, next.keyring.is_rotating) = (last.era, false);
            let kept = members.difference(&self.seen.revoked).map(|key| (*key, Default::default()));
            next = next.rotate(era, kept.collect())?;
        }
        self.publish(next)
    }
}
