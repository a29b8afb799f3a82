//! Repeats what the owner's charters have said, although a restore has erased them.
//!
//! An erased charter is not delivered again, since whoever it shuts out may have written meanwhile, and another copy
//! of the owner's file may have outranked it. A new charter says the same from a new era on.

#[cfg(test)]
mod model;

use std::collections::BTreeSet;

use bytes::Bytes;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::formats::era::{Edition, Keyring, Listing, MAX_LISTED, MAX_MEMBERS};

use super::{Charter, CharterError, Era, RotationError, Rotator};

/// What all the charters that a rotator has seen say together.
#[derive(Default)]
pub(super) struct Seen {
    /// The highest.
    pub(super) edition: Edition,
    data_keys: BTreeSet<Era>,
    revoked: BTreeSet<PublicKey>,
    /// Of the last charter that has the latest data key.
    rotation: Option<(Keyring, Edition)>,
    /// Who may have been given that key.
    holders: BTreeSet<PublicKey>,
}

impl Seen {
    pub(super) fn add(&mut self, charter: &Charter) {
        let (Keyring { current, previous, .. }, edition) = (charter.keyring, charter.edition());
        self.edition = self.edition.max(edition);
        self.data_keys.extend(charter.retired.keys().chain([&current, &previous]));
        self.revoked.extend(charter.listed.keys().filter(|key| charter.has_revoked(key)));
        // Release 0.2.0 counted its rotations by one, so such a number may name two of them.
        let is_same_key = self.data_key() == current && previous.0 + 1 < current.0;
        let is_later =
            self.rotation.is_none_or(|(it, then)| (it.current, then) < (current, edition));
        if is_later {
            self.rotation = Some((charter.keyring, edition));
            self.holders.retain(|_| is_same_key);
        }
        if is_later || is_same_key {
            let had_it =
                |key: &&PublicKey| charter.has_revoked(key) && charter.allows(key, current);
            self.holders.extend(charter.listed.keys().filter(had_it).chain(charter.members()));
        }
    }

    fn data_key(&self) -> Era {
        self.rotation.map_or(Era::FIRST, |(keyring, _)| keyring.current)
    }

    /// Whether `charter` outranks them all, and has their revocations and their last rotation.
    pub(super) fn is_said_by(&self, charter: &Charter) -> bool {
        self.edition <= charter.edition()
            && self.data_key() <= charter.keyring.current
            && self.unrevoked(charter).is_empty()
    }

    /// The revocations that `last` lacks. A crowded charter forgets those that a rotation shuts out anyway.
    fn unrevoked(&self, last: &Charter) -> Vec<PublicKey> {
        let mut keys =
            Vec::from_iter(self.revoked.iter().copied().filter(|it| !last.has_revoked(it)));
        if self.data_key() > Era::FIRST && last.listed.len() + keys.len() > MAX_LISTED / 2 {
            keys.retain(|key| last.share(key).is_some());
        }
        keys
    }

    /// The successor of the charter in force that says all of it. It voids nobody below `era`.
    fn repeat(&self, last: &Charter, era: Era) -> Result<Charter, CharterError> {
        let (mut next, unrevoked) = (last.clone(), self.unrevoked(last));
        let kept = &self.holders - &self.revoked;
        let left_out = last.members().filter(|key| !kept.contains(key));
        next.listed.extend(left_out.map(|key| (*key, Listing::LeftOut(era))));
        next = next.revoke(era, &unrevoked)?;
        let room = MAX_MEMBERS - next.members().count();
        let mut unsealed =
            Vec::from_iter(kept.iter().filter(|it| next.share(it).is_none()).take(room));
        let erased = self.rotation.filter(|(it, _)| it.current > last.keyring.current);
        if let Some((keyring, _)) = erased {
            next.keyring = keyring;
            next.members_only_from.get_or_insert(era);
            next.retired.clear();
            unsealed.extend(kept.iter().filter(|key| next.share(key).is_some()));
        }
        next.listed.extend(unsealed.into_iter().map(|key| (*key, Listing::Member(Bytes::new()))));
        // A rotation that is under way begins again, or it would end on a thief's key, or pass over later writes.
        // One also makes room.
        let is_spoilt = erased.is_some() || unrevoked.iter().any(|key| self.holders.contains(key));
        if next.keyring.is_rotating && is_spoilt
            || !next.keyring.is_rotating && next.listed.len() > MAX_LISTED
        {
            let members = next.members().map(|key| (*key, Bytes::new())).collect();
            (next.era, next.keyring.is_rotating) = (last.era, false);
            next = next.rotate(era, members)?;
        }
        self.data_keys.iter().for_each(|key| next.retire(*key));
        Ok(next)
    }

    /// Whether a [repeat](Self::repeat) would add anything to `last`.
    fn adds_to(&self, last: &Charter) -> bool {
        let era = Era(last.era.0.saturating_add(1));
        let is_same = || self.repeat(last, era) == Ok(Charter { era, ..last.clone() });
        !self.is_said_by(last) || era > last.era && !is_same()
    }
}

impl Rotator {
    /// Notes credentials that the owner has revoked before. [`latest`](Self::latest) lists any that a restore has undone.
    pub fn recall_revoked(&mut self, holders: impl IntoIterator<Item = PublicKey>) {
        let own = self.owner.key.public();
        self.seen.revoked.extend(holders.into_iter().filter(|key| *key != own));
    }

    /// Ends the sessions of the revoked credentials that its charter lets in. Unlike a new charter, that needs no
    /// group that serves.
    pub(super) fn end_revoked_sessions(&mut self) {
        let charter = self.eras.charter();
        let admitted = self.seen.revoked.iter().filter(|key| charter.allows(key, charter.era));
        let revocations = Vec::from_iter(admitted.map(|key| self.owner.revoke(*key)));
        // The charter that follows shuts them out even where these find no room, so nothing may keep it from coming.
        _ = self.admin.store_facts(&revocations, self.timeout);
    }

    /// One charter says it all, so that no interruption leaves a later one that has only a part. After a recovery it
    /// is signed even if it adds nothing, so that no erased charter can outrank its successors.
    pub(super) fn repeat_erased(&mut self) -> Result<(), RotationError> {
        let (last, edition) = (self.charter().clone(), self.seen.edition);
        let is_outdated = self.eras.is_in_recovery() && last.era > Era::FIRST;
        if !is_outdated && !self.seen.adds_to(&last) {
            return Ok(());
        }
        let era = self.next_era()?;
        if self.seen.edition != edition || *self.charter() != last {
            return Err(RotationError::Overtaken);
        }
        self.succeed(edition, self.seen.repeat(&last, era)?)
    }
}
