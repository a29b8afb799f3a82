//! Bounds the credentials and revocations that an owner can make a replica keep.
//!
//! An owner can give each replica different ones, so a merge may bring more than any bound.
//!
//! **Revocations.** A namespace that has reached the limit is *restricted*: only its owner and the
//! members of its rotation may connect. Revocations of others then add nothing, and are dropped. A
//! merge from a replica brings either all that it was given, or enough to restrict the namespace.
//!
//! **Writers.** Clients bring credentials up to the limit, and write-backs and repair up to twice
//! that. A merge takes more, since any may be needed by a saved record, and does without a peer whose
//! credentials pass even that bound. A completed rotation voids the records of everyone that it does
//! not list, and their credentials can go.

use crate::credential::{Credential, Holder};
use crate::fact::{Fact, Topic};
use crate::record::Namespace;
use crate::replica::sync::peers::Follower;
use crate::replica::{Outcome, Replica, SessionId};
use crate::rotation::MAX_MEMBERS;
use crate::storage::Storage;
use crate::wire::{Denial, Refusal};

/// How many times the limit on writers all namespaces together may have beyond what repair takes.
const MERGED_WRITERS: usize = 16;

impl<S: Storage> Replica<S> {
    /// Whether the namespace's rotation gives `holder` the current data key.
    fn has_data_key(&self, holder: &Holder) -> bool {
        self.verifier.rotation(&holder.namespace).is_some() && self.verifier.is_member(holder)
    }

    fn is_owner_or_member(&self, credential: &Credential) -> bool {
        let holder = credential.holder();
        holder.key == credential.admission.body.owner || self.has_data_key(&holder)
    }

    /// More revocations than the range allows come from a store that had no limit, and so has
    /// dropped none.
    fn is_restricted(&self, namespace: &Namespace) -> bool {
        let limit = self.tuning.limits.revocations;
        (limit..=limit + MAX_MEMBERS).contains(&self.facts.counts(namespace).revocations)
    }

    /// Whether a credential whose signatures are good may have a session.
    pub(crate) fn check_access(&self, credential: &Credential) -> Result<(), Denial> {
        let holder = credential.holder();
        if self.evictions.contains(&holder.namespace) {
            Err(Denial::Evicted)
        } else if credential.grant.body.has_expired(self.now.wall) {
            Err(Denial::Expired)
        } else if self.facts.contains_key(&Topic::Revoked(holder))
            || self.followers.skipped.is_revoked(&holder)
        {
            Err(Denial::Revoked)
        } else if self.is_restricted(&holder.namespace) && !self.is_owner_or_member(credential) {
            Err(Denial::Restricted)
        } else {
            Ok(())
        }
    }

    /// Once a rotation is complete, it serves only those who have the data key. The others keep their
    /// sessions, in which they are told of a share.
    pub(crate) fn check_has_data_key(&mut self, session: SessionId) -> Result<(), Refusal> {
        let Some(credential) = self.sessions.get(session).and_then(|open| open.credential.clone())
        else {
            return Ok(());
        };
        let decree = self.verifier.rotation(&credential.holder().namespace);
        let is_shut_out =
            decree.is_some_and(|decree| decree.complete) && !self.is_owner_or_member(&credential);
        if is_shut_out { Err(Refusal::Inapplicable) } else { Ok(()) }
    }

    /// Ends the sessions of `namespace` that it would no longer open.
    pub(crate) fn review_sessions(&mut self, namespace: Namespace) {
        for session in self.sessions.clients_of(namespace) {
            let credential = self.sessions.get(session).and_then(|open| open.credential.clone());
            if let Some(Err(why)) = credential.map(|credential| self.check_access(&credential)) {
                self.sessions.deny(session, why);
            }
        }
    }

    /// Shuts out the holder of a revocation for which the disk has no room. After a restart, its peers
    /// show it the revocation again before it takes a client's record.
    pub(crate) fn revoke_in_memory(&mut self, holder: Holder) {
        self.followers.skipped.revoke(holder, self.tuning.limits.revocations + MAX_MEMBERS);
        self.sessions.revoke(holder);
    }

    /// Whether a revocation that it lacks would keep anybody out.
    pub(crate) fn needs_revocation(&self, holder: &Holder) -> bool {
        !self.is_restricted(&holder.namespace) || self.has_data_key(holder)
    }

    /// Restricting a namespace that has no rotation would lock all of its clients out. So its owner
    /// is turned down at half the limit, which leaves room for those that only peers have.
    pub(crate) fn check_revocation_room(&self, holder: Holder) -> Result<(), Denial> {
        let has_room = self.facts.counts(&holder.namespace).revocations
            < self.tuning.limits.revocations / 2
            || self.verifier.rotation(&holder.namespace).is_some()
            || self.facts.contains_key(&Topic::Revoked(holder));
        if has_room { Ok(()) } else { Err(Denial::TooManyRevocations) }
    }

    /// Drops the revocations past the limit that restricting the namespace makes needless.
    pub(crate) fn trim_revocations(&mut self, namespace: Namespace, newest: Option<Holder>) {
        let count = self.facts.counts(&namespace).revocations;
        let Some(excess) = count.checked_sub(self.tuning.limits.revocations) else { return };
        let needless = (self.facts.holders(Topic::Revoked, namespace))
            .filter(|holder| Some(*holder) != newest && !self.has_data_key(holder));
        for holder in needless.take(excess).collect::<Vec<_>>() {
            self.drop_fact(Topic::Revoked(holder));
        }
        self.review_sessions(namespace);
    }

    /// Whether all that `writer` has signed is void.
    fn is_obsolete(&self, writer: &Holder) -> bool {
        let decree = self.verifier.rotation(&writer.namespace);
        decree.is_some_and(|decree| decree.member(&writer.key).is_none())
            && self.has_voided_old_generations(&writer.namespace)
    }

    /// Such a namespace keeps even obsolete credentials, which let clients check what they are shown.
    fn has_few_writers(&self, namespace: &Namespace) -> bool {
        self.facts.counts(namespace).writers < self.tuning.limits.writers / 2
    }

    /// Whether it may have dropped, or turned down, a writer's credential in `namespace`.
    fn is_short_of_writer_room(&self, namespace: &Namespace) -> bool {
        self.facts.counts(namespace).writers >= 2 * self.tuning.limits.writers
    }

    /// Whether it does not know `writer`, and that may be for lack of room.
    pub(crate) fn lacks_room_for(&self, writer: &Holder) -> bool {
        self.verifier.writer(writer).is_none() && self.is_short_of_writer_room(&writer.namespace)
    }

    /// Whether it does not know `writer`, and may have turned the credential down when this follower's
    /// peer sent it. A merge lists every credential first.
    pub(crate) fn may_have_turned_down(&self, follower: &Follower, writer: &Holder) -> bool {
        let is_owed = || self.followers.skipped.is_owed_to(follower.retries);
        !self.is_merging()
            && (self.lacks_room_for(writer)
                || (is_owed() && self.verifier.writer(writer).is_none()))
    }

    /// The room that is kept for a rotation's members, so that the owner can always rotate.
    fn has_member_room(&self, credential: &Credential) -> bool {
        let Holder { namespace, key } = credential.holder();
        let room = 2 * (self.tuning.limits.writers + MAX_MEMBERS);
        key == credential.admission.body.owner
            || (self.has_data_key(&credential.holder())
                && self.facts.counts(&namespace).writers < room)
    }

    /// Whether only a merge may bring this credential.
    pub(crate) fn is_surplus(&self, credential: &Credential) -> bool {
        self.is_short_of_writer_room(&credential.holder().namespace)
            && !self.has_member_room(credential)
    }

    /// Whether not even a merge may. The store repeats every credential in each segment.
    pub(crate) fn is_past_every_bound(&self, credential: &Credential) -> bool {
        let limit = self.tuning.limits.writers;
        self.is_surplus(credential) && self.facts.writers_past(2 * limit) >= MERGED_WRITERS * limit
    }

    /// Whether to keep a credential that a peer or a reader passes on.
    pub(crate) fn wants_writer(&self, credential: &Credential) -> bool {
        let writer = credential.holder();
        let has_room = self.is_merging() || !self.is_surplus(credential);
        self.has_few_writers(&writer.namespace) || (has_room && !self.is_obsolete(&writer))
    }

    /// Keeps the credential of a session that is about to write, so that what it signs can always be
    /// handed on.
    pub(crate) fn admit_writer(&mut self, session: SessionId) -> Outcome {
        let Some(open) = self.sessions.get(session).filter(|open| !open.is_admitted) else {
            return Ok(());
        };
        let Some(credential) = open.credential.clone() else { return Ok(()) };
        let writer = credential.holder();
        if !self.facts.contains_key(&Topic::Writer(writer)) {
            let has_room =
                self.facts.counts(&writer.namespace).writers < self.tuning.limits.writers;
            if !has_room && !self.has_member_room(&credential) {
                return Err(Refusal::TooManyWriters.into());
            }
            let fact = Fact::Writer(Box::new(credential.0.clone()));
            if !self.has_room_for_fact(&fact) {
                return Err(Refusal::DiskFull.into());
            }
            self.verifier.trust((*credential).clone());
            self.keep(fact);
        }
        if let Some(open) = self.sessions.get(session) {
            open.is_admitted = true;
        }
        Ok(())
    }

    /// Frees the room that a new rotation of `namespace` frees.
    pub(crate) fn apply_rotation_to_credentials(&mut self, namespace: Namespace) {
        // What it turned down may concern one of the new members.
        if self.is_restricted(&namespace) || self.is_short_of_writer_room(&namespace) {
            self.followers.skipped.retry();
        }
        self.trim_revocations(namespace, None);
        if self.has_few_writers(&namespace) {
            return;
        }
        let obsolete = self.facts.holders(Topic::Writer, namespace).filter(|w| self.is_obsolete(w));
        for writer in obsolete.collect::<Vec<_>>() {
            self.drop_fact(Topic::Writer(writer));
        }
        for session in self.sessions.clients_of(namespace) {
            if let Some(open) = self.sessions.get(session) {
                open.is_admitted = false;
            }
        }
    }
}
