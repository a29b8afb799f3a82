//! Reopens a namespace after a restore or a salvage, and repeats what the erased charters have said.
//!
//! An erased charter is not delivered again, since another copy of the owner's file may have outranked it. A new
//! charter says the same from a new era on.

#[cfg(test)]
mod model;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::formats::era::{Edition, Keyring, Listing, MAX_LISTED, MAX_MEMBERS};
use quorate_protocol::time::{Micros, SECOND};

use super::{Charter, CharterError, Era, RotationError, Rotator};
use crate::keys::random_bytes;

/// An era that is no further ahead than this was numbered by a right clock.
const CLOCK_SKEW: Micros = 60 * SECOND;
/// More eras than any restore erases.
const LEAST_LEAP: u32 = 1 << 16;

/// What all the charters that a rotator has seen say together.
#[derive(Default)]
pub(super) struct Seen {
    /// The highest.
    pub(super) edition: Edition,
    data_keys: BTreeSet<Era>,
    revoked: BTreeSet<PublicKey>,
    reopened: BTreeMap<Era, Era>,
    /// Of the last charter that has the latest data key. A key from after a recovery is later than any from before.
    rotation: Option<(Keyring, (Era, Era, Edition))>,
    /// Who may have been given that key.
    holders: BTreeSet<PublicKey>,
}

impl Seen {
    pub(super) fn add(&mut self, charter: &Charter) {
        let (Keyring { current, previous, .. }, edition) = (charter.keyring, charter.edition());
        self.edition = self.edition.max(edition);
        self.data_keys.extend(charter.retired.keys().chain([&current, &previous]));
        self.reopened.extend(&charter.reopened);
        self.revoked.extend(charter.listed.keys().filter(|key| charter.has_revoked(key)));
        // Release 0.2.0 counted its rotations by one, so such a number may name two of them.
        let is_same_key = self.data_key() == current && previous.0 + 1 < current.0;
        let recovery = if current > Era::FIRST { charter.last_reopened() } else { Era(0) };
        let is_later = self.rotation.is_none_or(|(_, then)| then < (recovery, current, edition));
        if is_later {
            self.rotation = Some((charter.keyring, (recovery, current, edition)));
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
            && self.reopened.keys().last() <= Some(&charter.last_reopened())
            && self.data_key() <= charter.keyring.current
            && self.unrevoked(charter, false).is_empty()
    }

    /// The revocations that `last` lacks. A crowded charter forgets those that a rotation shuts out anyway.
    fn unrevoked(&self, last: &Charter, will_rotate: bool) -> Vec<PublicKey> {
        let mut keys =
            Vec::from_iter(self.revoked.iter().copied().filter(|it| !last.has_revoked(it)));
        let has_rotation = will_rotate || self.data_key() > Era::FIRST;
        if has_rotation && last.listed.len() + keys.len() > MAX_LISTED / 2 {
            keys.retain(|key| last.share(key).is_some());
        }
        keys
    }

    /// The successor of the charter in force that says all of it. It voids nobody below `era`.
    ///
    /// If `members` are given, it also begins a rotation that keeps only those.
    fn repeat(
        &self,
        last: &Charter,
        era: Era,
        members: Option<&BTreeSet<PublicKey>>,
    ) -> Result<Charter, CharterError> {
        let unrevoked = self.unrevoked(last, members.is_some());
        let mut next = last.clone().reopen(self.reopened.clone());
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
        if members.is_some()
            || next.keyring.is_rotating && is_spoilt
            || !next.keyring.is_rotating && next.listed.len() > MAX_LISTED
        {
            let members = members.cloned().unwrap_or_else(|| next.members().copied().collect());
            let members = members.into_iter().map(|key| (key, Bytes::new())).collect();
            (next.era, next.keyring.is_rotating) = (last.era, false);
            next = next.rotate(era, members)?;
        }
        self.data_keys.iter().for_each(|key| next.retire(*key));
        Ok(next)
    }

    /// Whether a [repeat](Self::repeat) would add anything to `last`.
    fn adds_to(&self, last: &Charter) -> bool {
        let era = Era(last.era.0.saturating_add(1));
        let is_same = || self.repeat(last, era, None) == Ok(Charter { era, ..last.clone() });
        !self.is_said_by(last) || era > last.era && !is_same()
    }
}

/// The era after which a reopening begins its own, if `last` is the highest that is known.
///
/// Eras that are ahead of the clocks count by one, so those that a restore has erased had the very next numbers. A data
/// key is derived from its era, and one that came again would be known to a thief. So it leaps over them, and by
/// a random distance, since a second restore of the same copies erases the first leap too.
pub(super) fn past_erased_eras(last: Era, clock: Micros) -> Era {
    if Micros::from(last.0) * SECOND <= clock + CLOCK_SKEW {
        return last;
    }
    let leap = LEAST_LEAP + u32::from_le_bytes(random_bytes()) % (3 * LEAST_LEAP);
    last.0.checked_add(leap).map_or(last, Era)
}

/// Whether the last rotation of `record` was erased. Another copy of the owner's file may since have made a later
/// one, without knowing whom that had left out.
fn lacks_key_of(charter: &Charter, record: &Charter) -> bool {
    let (Keyring { current, previous, .. }, key) = (charter.keyring, record.keyring.current);
    ![Era::FIRST, current, previous].contains(&key) && !charter.retired.contains_key(&key)
}

impl Rotator {
    /// Notes credentials that the owner has revoked before. [`reopen`](Self::reopen) lists any that a restore has undone.
    pub fn recall_revoked(&mut self, holders: impl IntoIterator<Item = PublicKey>) {
        let own = self.owner.key.public();
        self.seen.revoked.extend(holders.into_iter().filter(|key| *key != own));
    }

    /// Whether the namespace is closed, and the servers have a rotation or a revocation that is later than every
    /// certificate which the rotator was opened with. Those then can't show whom the owner had shut out.
    pub fn has_missed_a_charter(&mut self) -> Result<bool, RotationError> {
        self.catch_up()?;
        let charter = self.charter();
        let has_missed = |record: &Charter| {
            let mut revoked = charter.listed.keys().filter(|key| charter.has_revoked(key));
            record.precedence() < charter.precedence()
                && (record.keyring.current < charter.keyring.current
                    || revoked.any(|key| !record.has_revoked(key)))
        };
        Ok(!self.eras.unanswered().is_empty() && self.records.iter().all(has_missed))
    }

    /// Has the servers serve the namespace again after a restore or a salvage. It lets in only the owner and `keep`,
    /// or else whom the last known rotation kept. Either way it begins a rotation, since the restore may have erased
    /// the only charter that shows who had the data key. With neither, it lets in all who are not revoked.
    /// It lists every revocation that it or a server knows of.
    ///
    /// Call [`finish`](Self::finish) next.
    pub fn reopen(&mut self, keep: Option<&[PublicKey]>) -> Result<(), RotationError> {
        loop {
            self.catch_up()?;
            let unlisted = self.exchange_revocations(&[], &[])?;
            self.recall_revoked(unlisted);
            let members = self.members_after_recovery(keep)?;
            let closed = self.eras.unanswered().clone();
            let published = self.publish_repeat(|seen, last, era| {
                let next = seen.repeat(last, era, members.as_ref())?;
                Ok(next.reopen(closed.into_iter().map(|recovery| (recovery, era))))
            });
            if !matches!(published, Err(RotationError::Overtaken)) {
                published?;
                // A server shows only so many at once.
                return self.list_revocations(BTreeSet::new());
            }
        }
    }

    fn members_after_recovery(
        &mut self,
        keep: Option<&[PublicKey]>,
    ) -> Result<Option<BTreeSet<PublicKey>>, RotationError> {
        let kept = match keep {
            Some(keep) => {
                self.check_unrevoked(keep)?;
                if let Some(key) = keep.iter().find(|key| self.seen.revoked.contains(key)) {
                    return Err(CharterError::Revoked(*key).into());
                }
                keep.to_vec()
            }
            None if self.seen.data_key() > Era::FIRST => {
                let holders = self.seen.holders.difference(&self.seen.revoked);
                let is_lacking = |record: &&Charter| {
                    let later = self.records.iter().filter(|it| it.edition() > record.edition());
                    later.chain([self.charter()]).all(|it| lacks_key_of(it, record))
                };
                let erased = Vec::from_iter(self.records.iter().filter(is_lacking));
                let holders = holders.filter(|key| erased.iter().all(|it| it.allows(key, it.era)));
                let mut holders = Vec::from_iter(holders.copied().take(MAX_MEMBERS));
                let ended = self.exchange_revocations(&[], &holders)?;
                holders.retain(|key| !ended.contains(key));
                self.recall_revoked(ended);
                holders
            }
            None => return Ok(None),
        };
        Ok(Some(kept.into_iter().chain([self.owner.key.public()]).collect()))
    }

    /// One charter says it all, so that no interruption leaves a later one that has only a part. If an erased charter
    /// or a recovery from before 0.5.0 began the latest era, it is signed even if it adds nothing.
    pub(super) fn repeat_erased(&mut self) -> Result<(), RotationError> {
        let is_outdated = self.eras.is_in_recovery() && self.charter().era > Era::FIRST;
        if !is_outdated && !self.seen.adds_to(self.charter()) {
            return Ok(());
        }
        self.publish_repeat(|seen, last, era| seen.repeat(last, era, None))
    }

    /// Publishes what `next` makes of the charter in a new era, unless it learns of another certificate first.
    fn publish_repeat(
        &mut self,
        next: impl FnOnce(&Seen, &Charter, Era) -> Result<Charter, CharterError>,
    ) -> Result<(), RotationError> {
        let (known, edition) = (self.eras.summary(), self.seen.edition);
        let era = self.next_era()?;
        if (self.eras.summary(), self.seen.edition) != (known, edition) {
            return Err(RotationError::Overtaken);
        }
        self.succeed(edition, next(&self.seen, self.charter(), era)?)
    }
}
