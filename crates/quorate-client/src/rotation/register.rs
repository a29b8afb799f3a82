//! How copies of the owner's file agree on each decree.
//!
//! The latest one is kept in the namespace's [register](quorate_protocol::record::Namespace::register),
//! and replaced by compare-and-swap. It is kept unsigned and without its shares, so a decree that
//! loses gives nobody a key, and any copy can deliver the one that won.

use quorate_protocol::client::Operation;
use quorate_protocol::crypto::{PublicKey, encode};
use quorate_protocol::rotation::{Decree, Member, REGISTER_ID, Rank, Rotation};

use super::{RotationError, Rotator};
use crate::Client;
use crate::pending::Finish;

/// A key that no share can be sealed to. Release 0.3.0 listed it in the register, among the members.
const UNSEALABLE: PublicKey = PublicKey([0; 32]);

fn decode(plaintext: Option<&[u8]>) -> Option<Rotation> {
    let mut plan: Rotation = borsh::from_slice(plaintext?).ok()?;
    plan.members.retain(|member| member.key != UNSEALABLE);
    Some(plan)
}

fn rank(decree: Option<&Decree>) -> Option<Rank> {
    decree.map(|decree| decree.rank())
}

/// Whether the register's `held` follows the decree of rank `last`. One that skips the generation of
/// `last` does not. That generation was erased by a restore and has since come back, with writes.
fn follows(held: &Rotation, last: Option<Rank>) -> bool {
    let is_skipped = |(generation, ..): Rank| {
        !held.complete && held.previous() < generation && generation < held.generation
    };
    Some(held.rank()) > last && !last.is_some_and(is_skipped)
}

/// The members that the register's `held` has added to the rotation of `last`, and `last` lacks.
///
/// A complete decree that a restore has erased outranks every share that was made under the restored,
/// unfinished one. Merges would pass over what those members have saved. Only a number that was skipped
/// to is sure to name the same rotation in both.
fn outranked_members(held: &Rotation, last: &Rotation) -> Vec<PublicKey> {
    let is_same = (held.generation, held.previous()) == (last.generation, last.previous())
        && last.previous() + 1 < last.generation;
    let is_lacking = |member: &&Member| {
        is_same
            && member.generation == last.generation
            && !last.permits(&member.key, last.generation)
    };
    held.credentials().filter(is_lacking).map(|member| member.key).collect()
}

impl Rotator {
    /// Writes `next` unless the register is past `last`, and returns what the register held. It
    /// writes in any case, which settles a proposal that a killed command left open.
    fn swap(
        &self,
        last: Option<Rank>,
        next: Option<Vec<u8>>,
    ) -> Result<Option<Rotation>, RotationError> {
        let client = Client::new(self.map(), &self.owner.register_access(), self.options.clone())?;
        let swap = move |found: Option<&[u8]>| {
            let next =
                next.as_deref().filter(|_| !decode(found).is_some_and(|held| follows(&held, last)));
            Some(next.or(found).unwrap_or_default().to_vec())
        };
        let swap = Operation::Update(Box::new(swap));
        Ok(decode(client.submit(REGISTER_ID, swap, 0, Finish::plaintext()).wait()?.as_deref()))
    }

    /// Makes `next` the one successor of `last`. Show it to nobody unless this succeeds.
    pub fn agree(&self, last: Option<&Decree>, next: &Decree) -> Result<(), RotationError> {
        let bare = |member: &Member| Member { share: Default::default(), ..*member };
        let plan = Rotation { members: next.members.iter().map(bare).collect(), ..**next };
        let held = self.swap(rank(last), Some(encode(&plan)))?;
        match held.filter(|held| follows(held, rank(last))) {
            Some(other) if other != plan => Err(RotationError::Overtaken),
            _ => Ok(()),
        }
    }

    /// The latest decree. It delivers one that was agreed, and then not delivered everywhere. It also
    /// repeats a share that a decree from before a restore has outranked.
    pub fn latest(&mut self) -> Result<Option<Decree>, RotationError> {
        let (agreed, delivered) = (self.swap(None, None)?, self.sync()?);
        let Some(agreed) = agreed else { return Ok(delivered) };
        if follows(&agreed, rank(delivered.as_ref())) {
            return self.deliver(&self.owner.sign(agreed)?).map(Some);
        }
        let Some(last) = delivered else { return Ok(None) };
        let members = outranked_members(&agreed, &last);
        if members.is_empty() {
            return Ok(Some(last));
        }
        let shared = self.owner.share(&last, &members)?;
        self.agree(Some(&last), &shared)?;
        self.deliver(&shared).map(Some)
    }
}

#[test]
fn a_plan_that_the_last_release_stored_is_read_without_its_false_member() {
    use quorate_protocol::record::Namespace;
    use quorate_protocol::rotation::Extension;

    let extension = Extension { previous: 1, ..Extension::implied(900) };
    let (namespace, members) = (Namespace([1; 8]), vec![extension.entry(900)]);
    let plan = Rotation { namespace, generation: 900, complete: false, serial: 1, members };
    let mut stored = plan.clone();
    stored.members.insert(0, Member { key: UNSEALABLE, generation: 900, share: "".into() });
    assert_eq!(decode(Some(&encode(&stored))), Some(plan));
}
