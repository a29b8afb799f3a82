//! Revoking a credential.
//!
//! A *revocation* ends its sessions at each replica that it reaches, and needs no quorum. A charter then
//! voids its signatures.

use std::cell::Cell;
use std::collections::BTreeSet;

use quorate_protocol::credential::{Holder, Revocation};
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::formats::era::{Listing, MAX_MEMBERS};
use quorate_protocol::wire::{Reply, Request};

use super::{CharterError, RotationError, Rotator};

impl Rotator {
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
