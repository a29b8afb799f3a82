//! A replica's part in rotating a data key: closing the old generation, and saying so.

mod checkpoints;

pub(super) use self::checkpoints::Checkpoints;
use super::log::staging::Waiter;
use super::{Outcome, Replica, SessionId};
use crate::credential::Holder;
use crate::crypto::PublicKey;
use crate::fact::Topic;
use crate::map::slot;
use crate::record::{Namespace, Record, Version};
use crate::rotation::{Decree, FIRST_GENERATION, MAX_MEMBERS, Rank};
use crate::storage::Storage;
use crate::wire::{Denial, Refusal, Reply, RequestId};

/// How a rotation stands on this replica.
#[derive(Clone, Copy, Default)]
pub(crate) struct Closure {
    /// The rotation that is still on its way to the disk.
    pending: Option<Rank>,
    /// Whether that one overtook another on its way, so that clients hear of it only once it lands.
    is_untold: bool,
    /// Whether it is sure to have taken no old record since the generation was closed.
    frozen: bool,
}

impl<S: Storage> Replica<S> {
    /// Acts on a verified rotation that is news, and has just been staged.
    pub(crate) fn rotate(&mut self, decree: Decree) {
        let namespace = decree.namespace;
        let known = self.verifier.rotation(&namespace).map(|known| known.generation);
        let is_merging = self.is_merging();
        let closure = self.closures.entry(namespace).or_default();
        // Clients were told of the first, and each request since has been refused. Telling them of
        // every one would let a burst of decrees take memory for each times all the sessions.
        let is_untold = closure.pending.replace(decree.rank()).is_some();
        closure.is_untold = is_untold;
        if known != Some(decree.generation) {
            closure.frozen = !is_merging;
        }
        let (rank, generation) = (decree.rank(), decree.generation);
        self.verifier.adopt(decree);
        self.advance_checkpoint(namespace, |_| FIRST_GENERATION);
        // Every ballot so far belongs to a closed generation, and so does the ceiling over them.
        if known != Some(generation) {
            self.drop_fact(Topic::Ceiling(namespace));
            self.staging.wait(Waiter::Generation(namespace, generation));
        }
        self.staging.wait(Waiter::Rotation(namespace, rank));
        if !is_untold {
            self.tell_rotation_to_clients(namespace);
        }
    }

    pub(crate) fn rotation_landed(&mut self, namespace: Namespace, rank: Rank) {
        if let Some(closure) = self.closures.get_mut(&namespace)
            && closure.pending.take_if(|pending| *pending == rank).is_some()
            && std::mem::take(&mut closure.is_untold)
        {
            self.tell_rotation_to_clients(namespace);
        }
    }

    /// A merge takes old records from anybody, even those that a liar has kept back until now.
    pub(crate) fn thaw(&mut self) {
        let frozen = self.closures.iter_mut().filter_map(|(namespace, closure)| {
            std::mem::take(&mut closure.frozen).then_some(*namespace)
        });
        for namespace in frozen.collect::<Vec<_>>() {
            self.tell_rotation_to_clients(namespace);
        }
    }

    fn tell_rotation_to_clients(&mut self, namespace: Namespace) {
        for session in self.sessions.clients_of(namespace) {
            self.tell_rotation(session, namespace);
        }
    }

    pub(crate) fn tell_rotation(&mut self, session: SessionId, namespace: Namespace) {
        if let Some(decree) = self.verifier.rotation(&namespace) {
            let frozen = self.closures.get(&namespace).is_some_and(|closure| closure.frozen);
            self.sessions.tell_rotation(session, decree, frozen);
            self.tell_checkpoint(session, namespace);
        }
    }

    /// Whether the writer's credential could no longer open a session. Feeds and merges never ask,
    /// since what it saved before must stay.
    pub(crate) fn has_lapsed(&self, writer: &Holder) -> bool {
        let credential = self.verifier.writer(writer);
        credential.is_some_and(|credential| self.check_access(credential).is_err())
    }

    /// Shows a revocation of one of `keys`, so that the owner gives the data key to none that has one.
    pub(crate) fn show_revoked(
        &mut self,
        session: SessionId,
        request: RequestId,
        namespace: Namespace,
        keys: &[PublicKey],
    ) -> Outcome {
        if keys.len() > MAX_MEMBERS {
            return Err(Denial::Violation.into());
        }
        if !self.state.is_voting() {
            return Err(Refusal::CatchingUp.into());
        }
        let revocation = |&key| self.facts.get(&Topic::Revoked(Holder { namespace, key }));
        let facts = keys.iter().find_map(revocation).into_iter().cloned().collect();
        self.sessions.reply(session, Reply::Facts { request, facts, more: false });
        Ok(())
    }

    /// A client that has offered a rotation takes each later answer to come from a replica that
    /// will never forget it.
    pub(crate) fn check_closed(&self, namespace: &Namespace) -> Result<(), Refusal> {
        let is_pending = self.closures.get(namespace).is_some_and(|c| c.pending.is_some());
        if is_pending { Err(Refusal::CatchingUp) } else { Ok(()) }
    }

    /// Whether it takes from a client what `writer` signed at `version`.
    pub(crate) fn check_generation(
        &self,
        writer: &Holder,
        version: &Version,
    ) -> Result<(), Refusal> {
        let is_open = !self.verifier.generations(&writer.namespace).is_old(version)
            && self.verifier.permits(writer, version);
        if is_open { Ok(()) } else { Err(Refusal::Inapplicable) }
    }

    /// Whether it takes `record` from a peer. It needs old ones only for slots that it has yet to
    /// merge.
    pub(crate) fn wants_from_peer(&self, record: &Record) -> bool {
        let generations = self.verifier.generations(&record.key.namespace);
        !generations.is_old(&record.version)
            || (!self.is_void(&record.key, &record.version)
                && (self.is_merging() || !self.owned.contains(slot(&record.key.id))))
    }
}
