//! How copies of the owner's file agree on each charter.
//!
//! The latest one is kept in the namespace's [register](quorate_protocol::record::Namespace::register),
//! and replaced by compare-and-swap. It is kept as a *plan*, unsigned and without its keys. So a charter
//! that loses gives nobody a key, and any copy can deliver the one that won.

use bytes::Bytes;
use quorate_engine::client::Operation;
use quorate_protocol::crypto::{Statement, encode};
use quorate_protocol::formats::era::{Edition, Listing, REGISTER_ID};
use quorate_protocol::rotation::Rotation;

use super::{Charter, RotationError};
use crate::keys::Owner;
use crate::{Client, Error, Map, OpenError, Options};

/// A plan begins with this. Without it, the register holds what a release before 0.4.0 planned.
const TAG: &[u8] = Charter::DOMAIN.as_bytes();

pub(super) struct Register(Client);

fn decode(plaintext: Option<&[u8]>) -> Option<Charter> {
    match plaintext?.strip_prefix(TAG) {
        Some(plan) => borsh::from_slice(plan).ok(),
        None => Some(Charter::from(&borsh::from_slice::<Rotation>(plaintext?).ok()?)),
    }
}

impl Register {
    pub(super) fn open(owner: &Owner, map: Map, options: Options) -> Result<Self, OpenError> {
        Client::new(map, &owner.register_access(), options).map(Self)
    }

    fn run(&self, operation: Operation) -> Result<Option<Charter>, Error> {
        Ok(decode(self.0.raw(REGISTER_ID, operation).wait()?.plaintext.as_deref()))
    }

    /// The latest plan. No write that a killed command left unfinished can take effect afterwards.
    pub(super) fn read(&self) -> Result<Option<Charter>, Error> {
        self.run(Operation::settle())
    }

    /// Makes `next` the one successor of the charter of edition `last`.
    pub(super) fn replace(&self, last: Edition, mut next: Charter) -> Result<(), RotationError> {
        next.retired.values_mut().for_each(Bytes::clear);
        let members = next.listed.values_mut().filter(|it| matches!(it, Listing::Member(_)));
        members.for_each(|listing| *listing = Listing::Member(Bytes::new()));
        let (plan, is_later) =
            ([TAG, &encode(&next)].concat(), move |it: &Charter| it.edition() > last);
        let swap = move |found: Option<&[u8]>| {
            decode(found).filter(is_later).is_none().then(|| plan.clone())
        };
        match self.run(Operation::update(swap))?.filter(is_later) {
            Some(other) if other != next => Err(RotationError::Overtaken),
            _ => Ok(()),
        }
    }
}

#[test]
fn a_plan_that_the_last_release_stored_is_read_without_its_false_members() {
    use quorate_protocol::crypto::PublicKey;
    use quorate_protocol::record::Namespace;
    use quorate_protocol::rotation::Member;

    let member = |key, generation| Member { key: PublicKey(key), generation, share: Bytes::new() };
    let mut extension = [0; 32];
    extension[22..26].copy_from_slice(&900_u32.to_be_bytes());
    let members = vec![member([0; 32], 900), member(extension, 7), member([5; 32], 900)];
    let stored = Rotation {
        namespace: Namespace([1; 8]),
        generation: 900,
        complete: false,
        serial: 1,
        members,
    };
    let plan = decode(Some(&encode(&stored))).unwrap();
    assert_eq!(Vec::from_iter(plan.listed.keys()), [&PublicKey([5; 32])]);
    assert_eq!((plan.keyring.previous.0, plan.keyring.current.0), (7, 900));
}
