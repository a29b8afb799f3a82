//! Bounds the credentials and revocations that an owner can make a replica keep.
//!
//! An owner can give each replica different ones, so a merge may bring more than any bound.
//!
//! **Revocations.** A namespace that has reached the limit is *restricted*: only its owner and the
//! members of its charter may connect. Revocations of others then add nothing, and are dropped. A
//! merge from a replica brings either all that it was given, or enough to restrict the namespace.
//!
//! **Writers.** Clients bring credentials up to the limit, and repair up to twice that. A merge takes
//! more, since an undecided write may need any, and does without a peer whose credentials pass even that
//! bound. A finished rotation leaves nothing undecided of those whom it shut out, so their credentials can go.

use crate::{Outcome, Replica, SessionId};
use quorate_protocol::credential::{Credential, Holder};
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::formats::era::{Charter, MAX_MEMBERS};
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Storage;
use quorate_protocol::wire::{Denial, Refusal};

/// How many times the limit on writers all namespaces together may have beyond what repair takes.
const MERGED_WRITERS: usize = 16;

impl<S: Storage> Replica<S> {
    /// Whether the namespace's charter gives `holder` the current data key.
    fn has_data_key(&self, holder: &Holder) -> bool {
        self.verifier.charter(&holder.namespace).is_some_and(|it| it.share(&holder.key).is_some())
    }

    /// The namespace's charter, if a rotation has ever begun.
    fn rotated(&self, namespace: &Namespace) -> Option<&Charter> {
        self.verifier.charter(namespace).filter(|it| it.members_only_from.is_some())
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

    pub(crate) fn is_revoked(&self, holder: &Holder) -> bool {
        self.facts.contains_key(&Topic::Revoked(*holder))
            || self.upkeep.is_revoked(holder)
            || self
                .verifier
                .charter(&holder.namespace)
                .is_some_and(|it| it.has_revoked(&holder.key))
    }

    /// Whether a credential whose signatures are good may have a session.
    pub(crate) fn check_access(&self, credential: &Credential) -> Result<(), Denial> {
        let holder = credential.holder();
        if self.evictions.contains(&holder.namespace) {
            Err(Denial::Evicted)
        } else if credential.grant.body.has_expired(self.now.wall) {
            Err(Denial::Expired)
        } else if self.is_revoked(&holder) {
            Err(Denial::Revoked)
        } else if self.is_restricted(&holder.namespace) && !self.is_owner_or_member(credential) {
            Err(Denial::Restricted)
        } else {
            Ok(())
        }
    }

    /// Whether it serves `holder` the namespace's keys.
    pub(crate) fn check_client(&self, holder: &Holder) -> Result<(), Refusal> {
        self.check_open(&holder.namespace)?;
        self.check_member(holder)
    }

    /// Once a rotation has begun, it serves only those who have the data key. The others keep their
    /// sessions, in which they are told of a share.
    pub(crate) fn check_member(&self, holder: &Holder) -> Result<(), Refusal> {
        let is_shut_out =
            (self.rotated(&holder.namespace)).is_some_and(|it| it.share(&holder.key).is_none());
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

    /// Whether a revocation that it lacks would keep anybody out.
    pub(crate) fn needs_revocation(&self, holder: &Holder) -> bool {
        !self.is_restricted(&holder.namespace) || self.has_data_key(holder)
    }

    /// Restricting a namespace that has no rotation would lock all of its clients out. So its owner
    /// is turned down at half the limit, which leaves room for those that only peers have.
    pub(crate) fn check_revocation_room(&self, holder: Holder) -> Result<(), Denial> {
        let has_room = self.facts.counts(&holder.namespace).revocations
            < self.tuning.limits.revocations / 2
            || self.rotated(&holder.namespace).is_some()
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

    /// Whether nothing that `writer` has signed can be undecided any more. A restore may have undone the rotation.
    fn is_obsolete(&self, writer: &Holder) -> bool {
        let is_restoring = self.sets.holds_clients()
            || self.sets.ids().any(|set| self.sets[set].is_restoring(&writer.namespace));
        !is_restoring
            && (self.rotated(&writer.namespace)).is_some_and(|it| {
                !it.keyring.is_rotating && !it.allows(&writer.key, it.keyring.current)
            })
    }

    /// Such a namespace keeps even obsolete credentials, which let clients check what they are shown.
    fn has_few_writers(&self, namespace: &Namespace) -> bool {
        self.facts.counts(namespace).writers < self.tuning.limits.writers / 2
    }

    /// Whether it may have dropped, or turned down, a writer's credential in `namespace`.
    fn is_short_of_writer_room(&self, namespace: &Namespace) -> bool {
        self.facts.counts(namespace).writers >= 2 * self.tuning.limits.writers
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
            let fact = Fact::Writer(Box::new(Credential::clone(&credential)));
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

    /// Ends the sessions of those whom a new charter revokes, and frees the room that it frees.
    pub(crate) fn apply_charter_to_credentials(&mut self, namespace: Namespace) {
        self.review_sessions(namespace);
        // What it turned down may concern one of the new members.
        if self.is_restricted(&namespace) || self.is_short_of_writer_room(&namespace) {
            self.upkeep.retry();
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
