//! The decrees that an owner signs.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use quorate_protocol::crypto::{PublicKey, Signed};
use quorate_protocol::rotation::{
    Decree, Extension, FIRST_GENERATION, MAX_MEMBERS, Member, Rotation, Sweep,
};
use quorate_protocol::time::{Micros, Now, SECOND};

use crate::keys::Owner;
use crate::share::{self, DataKeys};

/// Why an owner can't sign a decree.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum DecreeError {
    #[error("{0} is not a valid public key")]
    BadKey(PublicKey),
    #[error("a rotation can list at most {MAX_MEMBERS} credentials, counting those it drops")]
    TooMany,
    #[error("the last rotation is not complete")]
    Unfinished,
}

/// Quarters of a second since 2024, which last until 2058. With these as serials, a decree outranks
/// those of its generation that a restore has erased, and that a client may offer again.
fn serial_by_clock() -> u32 {
    const EPOCH: Micros = 1_704_067_200 * SECOND;
    u32::try_from(Now::read().wall.saturating_sub(EPOCH) / (SECOND / 4)).unwrap_or(0)
}

impl Owner {
    /// Later keys are derived from the owner's, so its file never changes.
    fn data_key(&self, generation: u32) -> [u8; 32] {
        if generation == FIRST_GENERATION {
            return self.secrets.first_data_key;
        }
        share::later_data_key(&self.key, &self.cluster, self.namespace(), generation)
    }

    /// Signs `rotation`, having given the data key to each of its generation's members that lacks it.
    pub(super) fn sign(&self, mut rotation: Rotation) -> Result<Decree, DecreeError> {
        let generation = rotation.generation;
        let keys = DataKeys::new([self.data_key(rotation.previous()), self.data_key(generation)]);
        let lacks_key = |m: &&mut Member| m.generation == generation && m.share.is_empty();
        for Member { key, share, .. } in rotation.members.iter_mut().filter(lacks_key) {
            *share = share::seal(&keys, key).ok_or(DecreeError::BadKey(*key))?;
        }
        let rotation = Signed::new(&self.cluster, &self.key, rotation);
        Ok(Decree((self.admission.clone(), rotation).into()))
    }

    /// Signs `rotation` under the next serial, with the current data key given to `holders`.
    fn decree(&self, mut rotation: Rotation, holders: &[PublicKey]) -> Result<Decree, DecreeError> {
        let (generation, oldest) = (rotation.generation, rotation.generations().oldest());
        let joining = holders.iter().map(|&key| Member { key, generation, share: "".into() });
        let members = rotation.members.drain(..).chain(joining).map(|m| (m.key, m));
        let mut members = Vec::from_iter(BTreeMap::from_iter(members).into_values());
        // Those that earlier rotations dropped stay while there is room, since a restore of the
        // disks can bring their records back.
        members.sort_by_key(|member| (member.is_credential(), Reverse(member.generation)));
        let places = MAX_MEMBERS + usize::from(members.first().is_some_and(|m| !m.is_credential()));
        if members.get(places).is_some_and(|member| member.generation >= oldest) {
            return Err(DecreeError::TooMany);
        }
        members.truncate(places);
        members.sort_by_key(|member| member.key);
        self.sign(Rotation {
            serial: serial_by_clock().max(rotation.serial + 1),
            members,
            ..rotation
        })
    }

    /// Begins the number after `last`, as earlier releases did. It lets tests make what those stored.
    /// A restore may have erased that number, so use [`Rotator::begin`](super::Rotator::begin).
    #[doc(hidden)]
    pub fn begin_rotation(
        &self,
        last: Option<&Decree>,
        keep: &[PublicKey],
    ) -> Result<Decree, DecreeError> {
        self.begin(last, keep, FIRST_GENERATION)
    }

    /// Begins the generation after `last`, or `least` if that is later.
    pub(super) fn begin(
        &self,
        last: Option<&Decree>,
        keep: &[PublicKey],
        least: u32,
    ) -> Result<Decree, DecreeError> {
        if last.is_some_and(|last| !last.complete) {
            return Err(DecreeError::Unfinished);
        }
        let previous = last.map_or(FIRST_GENERATION, |last| last.generation);
        let (namespace, generation) = (self.namespace(), least.max(previous + 1));
        // What those left behind have signed stays valid until it has been carried over.
        let earlier = (last.iter().flat_map(|last| last.credentials()))
            .map(|member| Member { share: Default::default(), ..*member });
        let members = earlier.collect();
        let mut rotation = Rotation { namespace, generation, complete: false, serial: 0, members };
        rotation.set_extension(Extension { previous, sweep: Sweep::NotBegun });
        self.decree(rotation, &[keep, &[self.key.public()]].concat())
    }

    /// Gives the current data key to more credentials.
    pub fn share(&self, last: &Decree, holders: &[PublicKey]) -> Result<Decree, DecreeError> {
        self.decree(Rotation::clone(last), holders)
    }

    /// Completes `last` with no sweep, as earlier releases did. It lets tests make what those stored.
    /// An open carry may still take effect, so use [`Rotator::complete`](super::Rotator::complete).
    #[doc(hidden)]
    pub fn complete_rotation(&self, last: &Decree) -> Result<Decree, DecreeError> {
        self.with_sweep(last, last.generations().sweep())
    }

    /// The complete form of `last`, with its sweep in this state.
    pub(super) fn with_sweep(&self, last: &Decree, sweep: Sweep) -> Result<Decree, DecreeError> {
        // Proposers may have ignored carries since, so none may be accepted again.
        let sweep = if last.generations().sweep() == Sweep::Ended { Sweep::Ended } else { sweep };
        let mut rotation = Rotation { complete: true, ..Rotation::clone(last) };
        rotation.set_extension(Extension { sweep, ..last.extension() });
        self.decree(rotation, &[])
    }

    /// Whether `holders`, and nobody else but the owner, have the data key of `decree`.
    pub fn shares_with_exactly(&self, decree: &Decree, holders: &[PublicKey]) -> bool {
        let has_key = |member: &Member| member.generation == decree.generation;
        holders.iter().all(|key| decree.member(key).is_some_and(has_key))
            && (decree.members.iter().filter(|member| has_key(member)))
                .all(|member| member.key == self.key.public() || holders.contains(&member.key))
    }
}
