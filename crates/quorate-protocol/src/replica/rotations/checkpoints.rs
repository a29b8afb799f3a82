//! A replica's [`Checkpoint`] of each namespace's rotations.
//!
//! A slot advances on the owner's word, if this replica's life has been unbroken since before the
//! owner listed the slot's keys. It also advances on the word of f+1 members of a group that keeps
//! the slot, which is how rebuilt replicas and new owners come by it. A member's word counts only
//! once its records have been taken in too. Otherwise a checkpoint could outlive every disk that has
//! the carried records, and void the old ones on disks that are restored.

use std::collections::{BTreeMap, BTreeSet};

use crate::crypto::PublicKey;
use crate::map::{NodeId, slot};
use crate::record::{Key, Namespace, Version};
use crate::replica::log::staging::Waiter;
use crate::replica::state::Name;
use crate::replica::sync::peers::Follower;
use crate::replica::{Output, Replica, SessionId};
use crate::rotation::{Carried, Checkpoint, Decree, FIRST_GENERATION, Ticket, reached_by};
use crate::storage::Storage;
use crate::wire::{Reply, Request};

#[derive(Default)]
struct Own {
    /// What it will have on disk once everything staged is there.
    staged: Checkpoint,
    /// What it tells others.
    durable: Checkpoint,
}

/// What peers have said of a namespace.
#[derive(Default)]
struct Survey {
    /// Those of peers whose records it has.
    claims: BTreeMap<NodeId, Checkpoint>,
    /// The answers in the passes of `asked`, until those end.
    pending: BTreeMap<NodeId, Checkpoint>,
    /// The pass in which each peer was last asked.
    asked: BTreeMap<NodeId, u64>,
    awaited: BTreeSet<NodeId>,
}

#[derive(Default)]
pub(in crate::replica) struct Checkpoints {
    /// One for each namespace that has been rotated.
    own: BTreeMap<Namespace, Own>,
    /// One for each of those in which some of its slots have not reached the decree's generation.
    surveys: BTreeMap<Namespace, Survey>,
}

impl<S: Storage> Replica<S> {
    /// Takes up the checkpoints on its disk, after the decrees.
    pub(in crate::replica) fn restore_checkpoints(
        &mut self,
        stored: BTreeMap<Namespace, Checkpoint>,
        is_damaged: bool,
    ) {
        let own = |durable: Checkpoint| Own { staged: durable.clone(), durable };
        self.checkpoints.own = stored.into_iter().map(|(name, at)| (name, own(at))).collect();
        // A decree is written together with a checkpoint, so one without is from a release that
        // had none. That release voided records on the decree alone.
        let bare =
            self.verifier.rotations().filter(|d| !self.checkpoints.own.contains_key(&d.namespace));
        for decree in Vec::from_iter(bare.cloned()) {
            let reached = if is_damaged { FIRST_GENERATION } else { decree.generations().oldest() };
            self.advance_checkpoint(decree.namespace, |_| reached);
            let own = self.checkpoints.own.entry(decree.namespace).or_default();
            own.durable.clone_from(&own.staged);
        }
    }

    /// Raises each slot that it keeps to the generation that `reached` gives, and drops the others.
    pub(super) fn advance_checkpoint(
        &mut self,
        namespace: Namespace,
        reached: impl Fn(usize) -> u32,
    ) {
        let known = self.checkpoints.own.get(&namespace).map(|own| &own.staged);
        let next = Checkpoint::from_fn(|slot| match self.kept.contains(slot) {
            true => reached(slot).max(known.map_or(0, |known| known.generation(slot))),
            false => FIRST_GENERATION,
        });
        let goal = self.verifier.rotation(&namespace).map(|decree| decree.generation);
        if goal.is_none_or(|goal| next.covers(&self.kept, goal)) {
            self.checkpoints.surveys.remove(&namespace);
        } else {
            self.checkpoints.surveys.entry(namespace).or_default();
        }
        if known != Some(&next) {
            self.staging.note(self.now.steady, Name::Checkpoint(namespace).set(&next));
            self.staging.wait(Waiter::Checkpoint(namespace, next.clone()));
            self.checkpoints.own.entry(namespace).or_default().staged = next;
        }
    }

    pub(in crate::replica) fn drop_checkpoint(&mut self, namespace: Namespace) {
        self.checkpoints.surveys.remove(&namespace);
        if self.checkpoints.own.remove(&namespace).is_some() {
            self.staging.note(self.now.steady, Name::Checkpoint(namespace).delete());
        }
    }

    /// Call it when its slots or its peers may have changed.
    pub(in crate::replica) fn review_checkpoints(&mut self) {
        self.checkpoints.surveys.clear();
        for namespace in Vec::from_iter(self.checkpoints.own.keys().copied()) {
            self.advance_checkpoint(namespace, |_| FIRST_GENERATION);
        }
    }

    pub(in crate::replica) fn checkpoint_landed(&mut self, namespace: Namespace, at: Checkpoint) {
        // An eviction may have come meanwhile.
        let Some(own) = self.checkpoints.own.get_mut(&namespace) else { return };
        own.durable = at;
        // A later one is on its way, so a burst of reports costs each session one reply.
        if own.durable != own.staged {
            return;
        }
        self.apply_rotation_to_credentials(namespace);
        for session in self.sessions.clients_of(namespace) {
            self.tell_checkpoint(session, namespace);
        }
    }

    /// A restore gives a replica a new incarnation, and only a new map moves slots.
    fn ticket(&self) -> Ticket {
        self.next.identity.nonce().wrapping_add(self.state.map.epoch())
    }

    pub(in crate::replica) fn tell_checkpoint(&mut self, session: SessionId, namespace: Namespace) {
        let own = self.checkpoints.own.get(&namespace);
        let checkpoint = own.map(|own| own.durable.clone()).unwrap_or_default();
        let ticket = self.ticket();
        self.sessions.reply(session, Reply::Checkpoint { namespace, ticket, checkpoint });
    }

    /// Takes a client's report, if that client is the owner.
    pub(in crate::replica) fn take_report(
        &mut self,
        namespace: Namespace,
        sender: PublicKey,
        Carried { generation, slots, tickets }: Carried,
    ) {
        let decree = self.verifier.rotation(&namespace);
        // A report of a skipped number would void the keys that are yet to be carried.
        let is_known =
            |decree: &Decree| [decree.previous(), decree.generation].contains(&generation);
        if decree.is_some_and(|decree| decree.owner() == sender && is_known(decree))
            && tickets.contains(&self.ticket())
            && self.checkpoints.surveys.contains_key(&namespace)
            && self.check_room().is_ok()
        {
            self.advance_checkpoint(namespace, |slot| match slots.contains(slot) {
                true => generation,
                false => FIRST_GENERATION,
            });
        }
    }

    /// Asks a peer for the checkpoints that may be ahead of its own, once in a pass. The answers
    /// come before those to any later request, so a merge has them before it ends.
    pub(in crate::replica) fn ask_for_checkpoints(&mut self, follower: &Follower) {
        let (peer, Some(pass)) = (follower.peer, follower.pass) else { return };
        for (&namespace, survey) in &mut self.checkpoints.surveys {
            if survey.asked.insert(peer, pass.began) != Some(pass.began) {
                survey.pending.remove(&peer);
                survey.awaited.insert(peer);
                let request = Request::Checkpoint { namespace, carried: None };
                self.sessions.outputs.push(Output::Send(peer, request));
            }
        }
    }

    pub(in crate::replica) fn hear_checkpoint(
        &mut self,
        peer: NodeId,
        namespace: Namespace,
        claim: Checkpoint,
    ) {
        let Some(survey) = self.checkpoints.surveys.get_mut(&namespace) else { return };
        if !survey.awaited.remove(&peer) {
            return;
        }
        survey.pending.insert(peer, claim);
    }

    /// Counts what a peer claimed in a pass that has just reached the end of its feed.
    pub(in crate::replica) fn count_checkpoint_claims(&mut self, follower: &Follower) {
        let (peer, Some(pass)) = (follower.peer, follower.pass) else { return };
        let mut changed = Vec::new();
        for (&namespace, survey) in &mut self.checkpoints.surveys {
            if let Some(claim) = survey.pending.remove(&peer)
                && survey.asked.get(&peer) == Some(&pass.began)
                && !follower.has_skipped
                && survey.claims.insert(peer, claim.clone()) != Some(claim)
            {
                changed.push(namespace);
            }
        }
        changed.into_iter().for_each(|namespace| self.adopt_claims(namespace));
    }

    fn adopt_claims(&mut self, namespace: Namespace) {
        let Some(survey) = self.checkpoints.surveys.get(&namespace) else { return };
        let (map, claims) = (self.state.map.clone(), survey.claims.clone());
        self.advance_checkpoint(namespace, |slot| {
            let reached = map.layouts().map(|layout| {
                let members = layout.members(layout.slots[slot]).iter();
                reached_by(map.faults() + 1, members.filter_map(|node| claims.get(node)), slot)
            });
            reached.max().unwrap_or(FIRST_GENERATION)
        });
    }

    /// Whether a record with this version stands for an absent key, so that nobody needs it.
    pub(in crate::replica) fn is_void(&self, key: &Key, version: &Version) -> bool {
        let own = self.checkpoints.own.get(&key.namespace);
        self.verifier.generations(&key.namespace).is_void(version)
            && own.is_some_and(|own| own.staged.generation(slot(&key.id)) > version.generation)
    }

    /// Whether a rotation has been completed, and the last such stands in all the slots that it keeps.
    pub(in crate::replica) fn has_voided_old_generations(&self, namespace: &Namespace) -> bool {
        let own = self.checkpoints.own.get(namespace);
        let oldest = self.verifier.generations(namespace).oldest();
        oldest > FIRST_GENERATION && own.is_some_and(|own| own.staged.covers(&self.kept, oldest))
    }

    /// Whether a merge may still need old records of some namespace.
    pub(in crate::replica) fn is_rotating(&self) -> bool {
        self.verifier.is_rotating() || !self.checkpoints.surveys.is_empty()
    }
}
