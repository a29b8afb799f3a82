//! Rotating a namespace's data key, as its owner. `quorate namespace rotate` is built on this.
//!
//! 1. [`Rotator::open`] learns the latest [`Decree`].
//! 2. [`Owner::begin_rotation`] signs the next, and a new `Rotator` delivers it.
//! 3. [`Rotator::carry`] moves every key to the new generation.
//! 4. [`Owner::complete_rotation`] signs that all have moved, and a new `Rotator` delivers that.
//!
//! Store each decree durably before delivering it, and never sign two from the same one.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures_util::stream::SelectAll;
use futures_util::{Stream, StreamExt};
use hmac::{Hmac, KeyInit, Mac};
use quorate_protocol::client::Operation;
use quorate_protocol::crypto::{PublicKey, Signed, encode};
use quorate_protocol::map::{Map, SLOTS};
use quorate_protocol::record::Id;
pub use quorate_protocol::rotation::Decree;
use quorate_protocol::rotation::{FIRST_GENERATION, MAX_MEMBERS, Member, Rotation};
use sha2::Sha256;

use crate::keys::{Owner, Role};
use crate::pending::Finish;
use crate::share::{self, DataKeys};
use crate::{Client, Error, OpenError, Options, Scan, ScanPosition};

/// A group carries keys about as fast as one core of the owner's machine can ask it to.
const GROUPS_AT_ONCE: usize = 4;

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

impl Owner {
    /// Later keys are derived from the owner's, so its file never changes.
    fn data_key(&self, generation: u32) -> [u8; 32] {
        if generation == FIRST_GENERATION {
            return self.secrets.first_data_key;
        }
        let mac = Hmac::<Sha256>::new_from_slice(self.key.seed()).expect("any length will do");
        let label = encode(&("quorate/1/data-key", self.cluster, self.namespace(), generation));
        mac.chain_update(label).finalize().into_bytes().into()
    }

    /// Signs `rotation` under the next serial, with the current data key given to `holders`.
    fn decree(&self, mut rotation: Rotation, holders: &[PublicKey]) -> Result<Decree, DecreeError> {
        let generation = rotation.generation;
        let keys = DataKeys::new([self.data_key(generation - 1), self.data_key(generation)]);
        let mut members: BTreeMap<_, _> = rotation.members.drain(..).map(|m| (m.key, m)).collect();
        for &key in holders {
            let share = share::seal(&keys, &key).ok_or(DecreeError::BadKey(key))?;
            members.insert(key, Member { key, generation, share });
        }
        if members.len() > MAX_MEMBERS {
            return Err(DecreeError::TooMany);
        }
        rotation.members.extend(members.into_values());
        rotation.serial += 1;
        let rotation = Signed::new(&self.cluster, &self.key, rotation);
        Ok(Decree((self.admission.clone(), rotation).into()))
    }

    /// Begins the generation after `last`, which only the owner and `keep` can read and write.
    pub fn begin_rotation(
        &self,
        last: Option<&Decree>,
        keep: &[PublicKey],
    ) -> Result<Decree, DecreeError> {
        if last.is_some_and(|last| !last.complete) {
            return Err(DecreeError::Unfinished);
        }
        let previous = last.map_or(FIRST_GENERATION, |last| last.generation);
        // What those left behind have signed stays valid until it has been carried over.
        let members = (last.iter().flat_map(|last| &last.members))
            .filter(|member| member.generation == previous)
            .map(|member| Member { share: Default::default(), ..*member })
            .collect();
        let (namespace, generation) = (self.namespace(), previous + 1);
        let rotation = Rotation { namespace, generation, complete: false, serial: 0, members };
        self.decree(rotation, &[keep, &[self.key.public()]].concat())
    }

    /// Gives the current data key to more credentials.
    pub fn share(&self, last: &Decree, holders: &[PublicKey]) -> Result<Decree, DecreeError> {
        self.decree(Rotation::clone(last), holders)
    }

    /// Voids every older record. **Whatever [`Rotator::carry`] has not reached is lost.**
    pub fn complete_rotation(&self, last: &Decree) -> Result<Decree, DecreeError> {
        self.decree(Rotation { complete: true, ..Rotation::clone(last) }, &[])
    }

    /// Whether `holders`, and nobody else but the owner, have the data key of `decree`.
    pub fn shares_with_exactly(&self, decree: &Decree, holders: &[PublicKey]) -> bool {
        let has_key = |member: &Member| member.generation == decree.generation;
        holders.iter().all(|key| decree.member(key).is_some_and(has_key))
            && (decree.members.iter().filter(|member| has_key(member)))
                .all(|member| member.key == self.key.public() || holders.contains(&member.key))
    }
}

fn first_id(slot: usize) -> Id {
    Id(((slot as u128) << (u128::BITS - SLOTS.ilog2())).to_be_bytes())
}

/// The owner's client.
#[derive(Debug)]
pub struct Rotator(Client);

impl Rotator {
    /// A client that knows `decree`, and offers it to every replica that it reaches.
    pub fn open(
        owner: &Owner,
        map: Map,
        options: Options,
        decree: Option<&Decree>,
    ) -> Result<Self, OpenError> {
        let access = owner.grant(owner.key.clone(), Role::Writer, None);
        Client::knowing(map, &access, options, decree).map(Self)
    }

    /// Returns the latest decree, once 2f+1 replicas of every group have on disk the one that it
    /// was opened with, or a later one. Any read ensures that of its group.
    pub fn sync(&self) -> Result<Option<Decree>, Error> {
        loop {
            let map = self.0.map();
            let slots = map.layout.slots.iter().enumerate();
            let one_each: BTreeMap<_, _> = slots.map(|(slot, group)| (group, slot)).collect();
            let read = |slot| self.0.submit(first_id(slot), Operation::Get, 0, Finish::plaintext());
            for slots in Vec::from_iter(one_each.into_values()).chunks(self.0.room().count(0)) {
                let reads: Vec<_> = slots.iter().copied().map(read).collect();
                reads.into_iter().try_for_each(|read| read.wait().map(drop))?;
            }
            // Only the operator can make an epoch, so this ends.
            if self.0.map().epoch() == map.epoch() {
                return Ok(self.0.rotation());
            }
        }
    }

    /// Carries each key into the current generation, deleted ones too. A position holds only within
    /// one generation.
    pub fn carry(&self, position: ScanPosition) -> Carry {
        let map = self.0.map();
        let groups: Vec<_> = map.layout.groups.keys().collect();
        let parts = groups.len().min(GROUPS_AT_ONCE).min(self.0.room().count(0));
        let client = self.0.split(parts);
        let part_of =
            |slot| groups.partition_point(|&&group| group < map.layout.slots[slot]) % parts;
        let scan = |part| client.scan_from(position.part(|slot| part_of(slot) == part)).carrying();
        Carry((0..parts).map(scan).collect())
    }

    /// The newest map that it knows.
    pub fn map(&self) -> Map {
        self.0.map()
    }
}

/// The stream of [`Rotator::carry`]: scans of several groups at once. It gives an item for each key,
/// and works only while polled. An error does not end it: polled again, it tries again.
#[must_use = "nothing is carried unless it is polled"]
pub struct Carry(SelectAll<Scan>);

impl Carry {
    /// Every key before this position has been carried.
    pub fn position(&self) -> ScanPosition {
        ScanPosition::join(&self.0.iter().map(Scan::position).collect::<Vec<_>>())
    }

    /// Blocks this thread for the next key.
    pub fn wait_next(&mut self) -> Option<Result<(), Error>> {
        futures_executor::block_on(self.next())
    }
}

impl Stream for Carry {
    type Item = Result<(), Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.0.poll_next_unpin(context).map_ok(drop)
    }
}
