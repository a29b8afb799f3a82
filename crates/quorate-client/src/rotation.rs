//! Rotating a namespace's data key, as its owner. `quorate namespace rotate` is built on this.
//!
//! 1. [`Rotator::latest`] learns the latest [`Decree`].
//! 2. [`Rotator::begin`] signs the next. [`Rotator::agree`] makes sure that it has no rival,
//!    and [`Rotator::deliver`] puts it into effect.
//! 3. [`Rotator::carry_all`] moves every key to the new generation.
//! 4. [`Rotator::complete`] signs that all have moved. That is agreed and delivered too.
//! 5. [`Rotator::sweep`] runs the sweep that it names, and [`Rotator::end_sweep`] signs the last decree.
//!
//! Keep the last decree, and open the next `Rotator` with it. Servers whose disks are restored from
//! an earlier time have forgotten it.

mod checkpoints;
mod decrees;
mod numbers;
mod register;
mod sweep;

use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures_util::{Stream, StreamExt};
use quorate_protocol::client::Operation;
use quorate_protocol::composite::Purpose;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::map::{Map, SLOTS};
use quorate_protocol::record::Id;
pub use quorate_protocol::rotation::Decree;
use quorate_protocol::rotation::{Disks, Mandate};
use quorate_protocol::wire::{Reply, Request};

pub use self::decrees::DecreeError;
use crate::admin::Admin;
use crate::keys::{Owner, Role};
use crate::pending::Finish;
use crate::{Client, Error, OpenError, Options, Scan, ScanPosition};

/// Why a step of a rotation was not taken.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
#[non_exhaustive]
pub enum RotationError {
    #[error(transparent)]
    Cluster(#[from] Error),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Decree(#[from] DecreeError),
    #[error("another copy of the owner's file has changed the data key or its holders meanwhile")]
    Overtaken,
    #[error("{0} has been revoked, so it is not given the data key")]
    Revoked(PublicKey),
    #[error(
        "2f+1 servers hold a key's record from before the last completed rotation, so it may be \
         the last copy of a saved write, and nothing was discarded"
    )]
    MayBeSaved,
}

fn first_id(slot: usize) -> Id {
    Id(((slot as u128) << (u128::BITS - SLOTS.ilog2())).to_be_bytes())
}

/// The owner's client.
#[derive(Debug)]
pub struct Rotator {
    client: Client,
    owner: Owner,
    options: Options,
    /// What its client assumes.
    disks: Disks,
}

impl Rotator {
    /// A client that knows `decree`, and offers it to every replica that it reaches.
    pub fn open(
        owner: &Owner,
        map: Map,
        options: Options,
        decree: Option<&Decree>,
    ) -> Result<Self, OpenError> {
        let access = owner.grant(owner.key.clone(), Role::Writer, None);
        let client = Client::knowing(map, &access, options.clone(), decree, Mandate::default())?;
        Ok(Self { client, owner: owner.clone(), options, disks: Disks::Unknown })
    }

    /// Puts a decree into effect. Returns the latest, which another copy of the owner's file may
    /// have signed since.
    pub fn deliver(&mut self, decree: &Decree) -> Result<Decree, RotationError> {
        *self = Self::open(&self.owner, self.map(), self.options.clone(), Some(decree))?;
        Ok(self.sync()?.unwrap_or_else(|| decree.clone()))
    }

    /// Lets it carry the records that the last completed rotation left behind, until it next
    /// delivers a decree. Call it only if the disks were restored or salvaged from before that
    /// rotation. If they were not, it may carry a record that a dropped writer signed afterwards.
    pub fn assume_restored(&mut self) -> Result<(), OpenError> {
        *self = self.assuming(Disks::Restored)?;
        Ok(())
    }

    fn assuming(&self, disks: Disks) -> Result<Self, OpenError> {
        self.acting(Mandate { disks, sweep: None })
    }

    fn acting(&self, mandate: Mandate) -> Result<Self, OpenError> {
        let (access, decree) = (self.client.access(), self.client.rotation());
        let (owner, options) = (self.owner.clone(), self.options.clone());
        let client =
            Client::knowing(self.map(), access, options.clone(), decree.as_ref(), mandate)?;
        Ok(Self { client, owner, options, disks: mandate.disks })
    }

    fn admin(&self) -> Result<Admin, OpenError> {
        Admin::as_client(self.map(), self.client.access())
    }

    /// Fails if any of `holders` has been revoked, by any copy of the owner's file.
    pub fn check_unrevoked(&self, holders: &[PublicKey]) -> Result<(), RotationError> {
        let asking = |request| vec![Request::Revoked { request, keys: holders.to_vec() }];
        // A revocation proves itself, so no liar can make one up.
        let proven = |fact: &Fact| match (fact, fact.topic()) {
            (Fact::Revoked(signed), Topic::Revoked(holder))
                if holder.namespace == self.owner.namespace()
                    && holders.contains(&holder.key)
                    && signed.1.is_by(self.owner.cluster(), &self.owner.key.public()) =>
            {
                Some(holder.key)
            }
            _ => None,
        };
        let answers = self.admin()?.ask_quorums(asking, self.options.timeout, |_, _, reply| {
            let Reply::Facts { facts, .. } = reply else { return None };
            Some(facts.first().and_then(proven))
        })?;
        answers
            .into_values()
            .flatten()
            .next()
            .map_or(Ok(()), |key| Err(RotationError::Revoked(key)))
    }

    /// Returns the latest decree, once 2f+1 replicas of every group have on disk the one that it
    /// was opened with, or a later one. Any read ensures that of its group.
    pub fn sync(&self) -> Result<Option<Decree>, Error> {
        loop {
            let map = self.client.map();
            let slots = map.layout.slots.iter().enumerate();
            let one_each: BTreeMap<_, _> = slots.map(|(slot, group)| (group, slot)).collect();
            let read =
                |slot| self.client.submit(first_id(slot), Operation::Get, 0, Finish::plaintext());
            for slots in Vec::from_iter(one_each.into_values()).chunks(self.client.room().count(0))
            {
                let reads: Vec<_> = slots.iter().copied().map(read).collect();
                // A thief can store rubbish under these ids, and a quorum has answered even then.
                let mut errors = reads.into_iter().filter_map(|read| read.wait().err());
                errors.find(|error| !error.reason().is_unreadable_record()).map_or(Ok(()), Err)?;
            }
            // Only the operator can make an epoch, so this ends.
            if self.client.map().epoch() == map.epoch() {
                return Ok(self.client.rotation());
            }
        }
    }

    /// Carries each key into the current generation, deleted ones too. A position holds only within
    /// one generation, and only while no disks are restored. [`Rotator::carry_all`] sees to both.
    ///
    /// A record of the current generation that does not decrypt is saved as it is, so its key stays
    /// unreadable until it is overwritten.
    pub fn carry(&self, position: ScanPosition) -> Carry {
        Carry(Scan::new(&self.client, &position, Purpose::Carry).skip_unreadable())
    }

    /// The newest map that it knows.
    pub fn map(&self) -> Map {
        self.client.map()
    }
}

/// The stream of [`Rotator::carry`]: a scan that gives an item for each key,
/// and works only while polled. An error does not end it: polled again, it tries again.
#[must_use = "nothing is carried unless it is polled"]
pub struct Carry(Scan);

impl Carry {
    /// Every key before this position has been carried.
    pub fn position(&self) -> ScanPosition {
        self.0.position()
    }

    /// Blocks this thread for the next key.
    pub fn wait_next(&mut self) -> Option<Result<(), Error>> {
        pollster::block_on(self.next())
    }
}

impl Stream for Carry {
    type Item = Result<(), Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.0.poll_next_unpin(context).map_ok(drop)
    }
}
