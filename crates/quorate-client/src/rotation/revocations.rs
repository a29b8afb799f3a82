//! Revoking a credential.
//!
//! A *revocation* ends its sessions at each replica that it reaches, and needs no quorum. A charter then
//! voids its signatures.

use std::cell::Cell;
use std::collections::BTreeSet;

use quorate_protocol::credential::{Grant, Holder, Revocation, Role};
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::formats::era::{Charter, Listing, MAX_LISTED, MAX_MEMBERS};
use quorate_protocol::time::Now;
use quorate_protocol::wire::{Reply, Request};

use super::{CharterError, RotationError, Rotator};

/// Expired credentials leave so many places in a charter free for stolen ones.
const KEPT_FOR_THIEVES: usize = 1024;

/// The keys of the `expired` credentials that `charter` is to list. If room is short, it passes over those that can
/// sign nothing and would not get the next data key.
fn worth_listing(charter: &Charter, expired: &[&Grant]) -> Result<Vec<PublicKey>, CharterError> {
    let fits = |grants: &[&Grant]| {
        let new = grants.iter().filter(|it| !charter.listed.contains_key(&it.holder)).count();
        new == 0 || charter.listed.len() + new + KEPT_FOR_THIEVES <= MAX_LISTED
    };
    let is_shut_out = charter.members_only_from.is_some() && !charter.keyring.is_rotating;
    let mut grants = expired.to_vec();
    if !fits(&grants) {
        let may_sign = |it: &Grant| it.role == Role::Writer && !is_shut_out;
        grants.retain(|it| may_sign(it) || charter.listed.contains_key(&it.holder));
    }
    let keys = grants.iter().map(|it| it.holder);
    if fits(&grants) { Ok(keys.collect()) } else { Err(CharterError::TooMany) }
}

impl Rotator {
    /// [Revokes](Self::revoke) those of `grants` that have expired by the servers' clocks as well as by this machine's,
    /// and returns their keys. If the charter is short of room, it leaves out readers and those whom a finished
    /// rotation has shut out. If the rest don't fit either, it fails and has changed nothing.
    pub fn revoke_expired(&mut self, grants: &[Grant]) -> Result<Vec<PublicKey>, RotationError> {
        self.latest()?;
        let now = self.deliver()?.time(self.admin.map()).min(Now::read().wall);
        let expired = Vec::from_iter(grants.iter().filter(|it| it.has_expired(now)));
        let keys = worth_listing(self.charter(), &expired)?;
        // An era pauses the namespace's writes, so a command that runs on a schedule must not begin idle ones.
        if !keys.is_empty() || !self.exchange_revocations(&[], &[])?.is_empty() {
            self.revoke(&keys)?;
        }
        Ok(keys)
    }

    /// Ends the sessions of `holders` and voids their signatures. Once it returns, they can plant no write,
    /// even through lying servers. Until it has succeeded they may, even if their sessions have ended.
    ///
    /// It does the same for every credential that has only had its sessions ended, by a call
    /// that failed or by an earlier release.
    pub fn revoke(&mut self, holders: &[PublicKey]) -> Result<(), RotationError> {
        if holders.contains(&self.owner.key.public()) {
            return Err(RotationError::OwnKey);
        }
        let mut unlisted = self.exchange_revocations(holders, &[])?;
        unlisted.extend(holders);
        self.list_revocations(unlisted)?;
        if self.certificate().is_some() { self.shut_out() } else { Ok(()) }
    }

    /// Has the charter revoke `unlisted`, and then all whose revocations only servers have.
    pub(super) fn list_revocations(
        &mut self,
        mut unlisted: BTreeSet<PublicKey>,
    ) -> Result<(), RotationError> {
        loop {
            self.amend(|rotator| {
                unlisted.retain(|key| !rotator.charter().has_revoked(key));
                if unlisted.is_empty() {
                    return Ok(rotator.charter().clone());
                }
                let (era, keys) = (rotator.next_era()?, Vec::from_iter(unlisted.iter().copied()));
                Ok(rotator.charter().clone().revoke(era, &keys)?)
            })?;
            unlisted = self.exchange_revocations(&[], &[])?;
            if unlisted.is_empty() {
                return Ok(());
            }
        }
    }

    /// Fails if any of `holders` has been revoked, by any copy of the owner's file.
    pub fn check_unrevoked(&mut self, holders: &[PublicKey]) -> Result<(), RotationError> {
        if holders.len() > MAX_MEMBERS {
            return Err(CharterError::TooManyMembers.into());
        }
        let unlisted = self.exchange_revocations(&[], holders)?;
        match holders.iter().find(|key| unlisted.contains(key) || self.charter().has_revoked(key)) {
            Some(key) => Err(CharterError::Revoked(*key).into()),
            None => Ok(()),
        }
    }

    /// The revoked credentials that had been given the current data key. Only a new rotation takes it from them.
    pub fn revoked_holders(&mut self) -> Result<BTreeSet<PublicKey>, RotationError> {
        let members = Vec::from_iter(self.charter().members().copied());
        // The charter still lists one that has only had its sessions ended.
        let mut revoked = self.exchange_revocations(&[], &members)?;
        let charter = self.charter();
        revoked.retain(|key| charter.allows(key, charter.keyring.current));
        revoked.extend(charter.listed.iter().filter_map(|(key, listing)| {
            matches!(listing, Listing::Revoked(era) if *era > charter.keyring.current)
                .then_some(key)
        }));
        Ok(revoked)
    }

    /// Gives every replica the revocations of `revoked`. Returns those of `asked` that a quorum of any group
    /// shows, and some of those whose signatures still count.
    pub(super) fn exchange_revocations(
        &mut self,
        revoked: &[PublicKey],
        asked: &[PublicKey],
    ) -> Result<BTreeSet<PublicKey>, RotationError> {
        let Self { owner, admin, eras, timeout, .. } = self;
        let offers = Vec::from_iter(revoked.iter().map(|key| Request::Learn(owner.revoke(*key))));
        let last = Cell::new(0);
        let requests = |request| {
            last.set(request);
            [&offers[..], &[Request::Revoked { request, keys: asked.to_vec() }]].concat()
        };
        let mut found = BTreeSet::new();
        admin.ask_quorums(requests, *timeout, |_, _, reply| {
            let Reply::Revoked { request, revocations } = reply else { return None };
            for signed in revocations {
                let Revocation(Holder { namespace, key }) = signed.body;
                let is_wanted = asked.contains(&key) || eras.charter().allows(&key, eras.latest());
                if is_wanted && !found.contains(&key) {
                    // A revocation proves itself, so no liar can make one up.
                    let is_own = signed.is_by(&owner.cluster, &owner.key.public());
                    found.insert((is_own && namespace == owner.namespace()).then_some(key)?);
                }
            }
            (request == last.get()).then_some(())
        })?;
        Ok(found)
    }
}
