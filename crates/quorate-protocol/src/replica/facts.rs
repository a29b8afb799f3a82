//! Taking in facts, maps and incarnations, and what follows from each.

use rand::Rng;

use super::log::staging::Waiter;
use super::paxos::recall::Recalled;
use super::state::{Name, State};
use super::{Output, Replica};
use crate::crypto::Signed;
use crate::fact::{Fact, Topic};
use crate::incarnation::{Condition, Incarnation, Standing};
use crate::map::{Map, MapError, SignedMap, SlotSet, slot};
use crate::record::Key;
use crate::storage::{Damaged, Storage};

impl<S: Storage> Replica<S> {
    /// Takes in `fact` if it is news. Returns false if it is news that does not prove itself.
    pub(crate) fn learn(&mut self, fact: Fact) -> Result<bool, Damaged> {
        let is_news = match &fact {
            _ if fact.topic().namespace().is_some_and(|n| self.evictions.contains(&n)) => false,
            Fact::Incarnation(signed) if Some(signed.body.node) == self.next.me => {
                self.is_rival(&signed.body)
            }
            Fact::Incarnation(signed) if !self.next.map.nodes.contains_key(&signed.body.node) => {
                false
            }
            Fact::Proposal(proposal) => {
                let Key { namespace, id } = &proposal.key;
                self.kept.contains(slot(id))
                    && !self.verifier.generations(namespace).is_old(&proposal.version)
                    && self.verifier.admits(&proposal.key, proposal.proof.signer, &proposal.version)
                    && self.outbids_open(proposal)
                    // What superseded it may have been discarded since.
                    && (!self.acceptor.has_superseded(proposal)
                        || self.mending.discarded().contains(&proposal.key))
            }
            _ if fact.ceiling().is_some() && !self.verifier.is_current_ceiling(&fact) => false,
            Fact::Writer(credential) if !self.wants_writer(credential) => false,
            Fact::Revoked(revoked) if !self.needs_revocation(&revoked.1.body.0) => false,
            _ => self.facts.get(&fact.topic()).is_none_or(|known| fact.outranks(known)),
        };
        if !is_news {
            return Ok(true);
        }
        if !self.verifier.fact(&self.next.map, &fact) {
            return Ok(false);
        }
        if !self.has_room_for_fact(&fact) {
            match fact.topic() {
                Topic::Writer(writer) => self.verifier.forget_writer(&writer),
                Topic::Revoked(holder) => self.revoke_in_memory(holder),
                _ => {}
            }
            self.followers.skipped.has_just_skipped_fact = true;
            return Ok(true);
        }
        match fact {
            Fact::Proposal(proposal) => self.keep_proposal(*proposal)?,
            Fact::Incarnation(rival) if Some(rival.body.node) == self.next.me => {
                // The server may have voted in an incarnation that this disk has never heard of.
                if !rival.body.may_be_provisional() {
                    self.next.identity.condition = Condition::Lost;
                    self.mending.is_only_loss = false;
                } else if !rival.body.is_provisional() {
                    // The disk may be intact, but nobody can vouch for that.
                    self.next.identity.merged = SlotSet::from_fn(|_| false);
                }
                self.reincarnate(rival.body.number);
            }
            fact => self.keep(fact),
        }
        Ok(true)
    }

    /// Whether an incarnation of this replica would void its votes, or keep peers from its fence.
    fn is_rival(&self, other: &Incarnation) -> bool {
        let own = &self.next.identity;
        other.number > own.number()
            || (other.number == own.number()
                && other.nonce != own.nonce()
                && !self.next.is_voting())
    }

    /// Keeps a verified fact that is news.
    pub(crate) fn keep(&mut self, fact: Fact) {
        let topic = fact.topic();
        // These two can be raised without end, so a full disk is owed only the last of each.
        if self.staging.is_disk_full() && matches!(topic, Topic::Ceiling(_) | Topic::Incarnation(_))
        {
            self.unstaged.insert(topic);
        } else {
            self.stage_fact(&fact);
        }
        if let Fact::Rotation(decree) = &fact {
            self.rotate(decree.clone());
        }
        self.facts.insert(fact);
        match topic {
            Topic::Revoked(holder) => {
                self.staging.hurry();
                self.sessions.revoke(holder);
                self.trim_revocations(holder.namespace, Some(holder));
            }
            Topic::Order(namespace) => self.apply_order(namespace),
            Topic::Rotation(namespace) => self.apply_rotation_to_credentials(namespace),
            Topic::Writer(writer) => self.await_credential(writer),
            _ => {}
        }
    }

    fn stage_fact(&mut self, fact: &Fact) {
        self.staging.replace_note(self.now.steady, Name::Fact(fact.topic()).set(fact));
        if let (Topic::Ceiling(namespace), Some(time)) = (fact.topic(), fact.ceiling()) {
            self.staging.wait(Waiter::Ceiling(namespace, time));
        }
    }

    /// Stages what it learned while the disk was full. Call it before any request can wait again.
    pub(crate) fn stage_late_facts(&mut self) {
        while let Some(topic) = self.unstaged.pop_first() {
            if let Some(fact) = self.facts.get(&topic).cloned() {
                self.stage_fact(&fact);
            }
        }
    }

    /// Removes a fact from memory and from the disk.
    pub(crate) fn drop_fact(&mut self, topic: Topic) {
        self.facts.remove(&topic);
        self.staging.replace_note(self.now.steady, Name::Fact(topic).delete());
        if let Topic::Writer(writer) = topic {
            self.verifier.forget_writer(&writer);
        }
    }

    /// Stages a new incarnation, numbered above its own and `above`.
    pub(crate) fn reincarnate(&mut self, above: u32) {
        self.stage_incarnation(above, self.next.identity.condition == Condition::Lost);
    }

    pub(crate) fn stage_incarnation(&mut self, above: u32, provisional: bool) {
        let Some(node) = self.next.me else { return };
        let number = self.next.identity.number().max(above).saturating_add(1);
        let incarnation = Incarnation::new(node, number, self.rng.next_u64(), provisional);
        let signed = Signed::new(&self.next.map.cluster, &self.key, incarnation);
        self.next.identity.begin(signed, self.records.storage.feed_end());
        self.stage_state_and_loss();
    }

    /// Stages `signed` if it is a newer map of this cluster. Returns false if it is forged.
    pub(crate) fn offer_map(&mut self, signed: SignedMap) -> bool {
        match self.next.map.advance(signed) {
            Ok(map) => {
                self.stage_map(map);
                true
            }
            Err(error) => error != MapError::Unsigned,
        }
    }

    pub(crate) fn stage_map(&mut self, map: Map) {
        let (condition, kept) = (self.next.identity.condition, self.next.kept());
        let is_old_disk = self.next.install(map);
        self.keep_leftovers_of(&kept);
        self.mending.is_only_loss &= !is_old_disk;
        self.staging.note(self.now.steady, Name::Map.set(self.next.map.signed()));
        self.end_reservation();
        self.staging.keep_only(self.stored_slots());
        let identity = &self.next.identity;
        let is_unnamed = identity.incarnation.is_none() || self.next.has_new_id();
        if is_unnamed || identity.condition != condition {
            self.reincarnate(0);
        }
        self.stage_state_and_loss();
    }

    /// Until a staged map takes effect, reads may still need the slots that it gives up.
    fn stored_slots(&self) -> SlotSet {
        self.kept.union(&self.next.kept()).union(self.leftovers.slots())
    }

    /// Puts into effect a state that is now on disk.
    pub(crate) fn enter(&mut self, state: State) {
        let old = std::mem::replace(&mut self.state, state);
        let identity = &self.state.identity;
        let has_merged = !old.identity.merged.covers(&identity.merged)
            || (self.state.is_voting() && !old.is_voting());
        let is_new_life = old.identity.nonce() != identity.nonce();
        let recalled = self.followers.recall.outcome.take();
        if has_merged {
            self.forget(recalled);
        }
        if is_new_life || old.map.digest() != self.state.map.digest() {
            self.followers.restart();
            // A lost disk's two merges are one wait.
            let is_same_wait = old.identity.is_provisional()
                && !self.state.identity.is_provisional()
                && old.map.digest() == self.state.map.digest();
            if !is_same_wait {
                self.followers.begin_wait(self.rng.next_u64());
            }
        } else if has_merged && old.is_recovering_in_copy() {
            // The followers go back for the slots that it is gaining.
            self.followers.restart();
        }
        self.take_up_duties();
    }

    /// After a restart or a merge, it stands in for a memory that it does not have.
    pub(crate) fn forget(&mut self, recalled: Option<Recalled>) {
        self.acceptor.forget_promises();
        // A newcomer that is still copying has accepted nothing.
        if self.state.may_have_voted() {
            self.acceptor.forget_proposals(recalled);
        }
    }

    /// Works out what the state in effect asks of it.
    pub(crate) fn take_up_duties(&mut self) {
        if self.state.me.is_none() && self.state.identity.incarnation.is_some() {
            return self.stop(Output::Retired);
        }
        (self.owned, self.kept) = (self.state.owned(), self.state.kept());
        self.sources = self.find_sources();
        self.staging.keep_only(self.stored_slots());
        let held = self.kept.union(self.leftovers.slots());
        self.drop_proposals(|key| !held.contains(slot(&key.id)));
        self.review_checkpoints();
        self.review_discarded();
        self.choose_sessions();
        self.announce();
        if self.is_merging() {
            self.thaw();
        }
    }

    /// Brings the standing up to date.
    pub(crate) fn announce(&mut self) {
        let mut standing = Standing::of(&self.state.map, self.state.identity.condition);
        standing.adopting = self.state.is_adopting();
        standing.has_leftovers = self.leftovers.slots().count() > 0;
        standing.behind = self.followers.schedule.behind;
        let known = |peer| match self.facts.get(&Topic::Incarnation(peer)) {
            Some(Fact::Incarnation(signed)) => Some(signed.clone()),
            _ => None,
        };
        standing.incarnations.extend(self.state.identity.incarnation.clone());
        standing.incarnations.extend(self.followers.mates().filter_map(known));
        self.sessions.announce(&self.state.map, standing);
    }
}
