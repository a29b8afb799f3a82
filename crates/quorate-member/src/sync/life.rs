//! A replica's incarnations and maps: how each is staged, and what follows once it is on disk.

use std::collections::BTreeMap;

use rand::Rng;

use super::duties::Duty;
use crate::facts::Unlearned;
use crate::state::{Name, State};
use crate::{Output, Replica};
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::incarnation::{Condition, Incarnation};
use quorate_protocol::map::{Map, MapError, NodeId, Phase, SignedMap, SlotSet};
use quorate_protocol::storage::Storage;

impl<S: Storage> Replica<S> {
    /// The latest that it knows of another replica.
    pub(super) fn incarnation_of(&self, peer: NodeId) -> Option<&Signed<Incarnation>> {
        match self.facts.get(&Topic::Incarnation(peer)) {
            Some(Fact::Incarnation(signed)) => Some(signed),
            _ => None,
        }
    }

    /// The numbers of the other members of a duty's group, in any layout. Its followers may be in either.
    pub(super) fn incarnations_for(&self, duty: &Duty) -> BTreeMap<NodeId, u32> {
        let members = self.state.map.layouts().flat_map(|layout| layout.members(duty.id));
        let others = members.filter(|member| **member != duty.node);
        others.filter_map(|&it| Some((it, self.incarnation_of(it)?.body.number))).collect()
    }

    pub(super) fn share_incarnations(&mut self) {
        self.for_each_set(|replica, set| {
            for (node, number) in replica.incarnations_for(&set.duty) {
                set.passes.learn_incarnation(node, number);
            }
        });
    }

    /// Takes in an incarnation if it is news.
    pub(crate) fn learn_incarnation(
        &mut self,
        signed: Signed<Incarnation>,
    ) -> Result<(), Unlearned> {
        let (claimed, fact) = (signed.body, Fact::Incarnation(signed));
        let is_own = Some(claimed.node) == self.next.me;
        let is_news = match self.incarnation_of(claimed.node) {
            _ if is_own => self.is_rival(&claimed),
            _ if !self.next.map.nodes.contains_key(&claimed.node) => false,
            known => known.is_none_or(|known| known.body.number < claimed.number),
        };
        if !is_news {
            return Ok(());
        }
        if !self.verifier.fact(&self.next.map, &fact) {
            return Err(Unlearned::Forged);
        }
        if !is_own {
            self.keep(fact);
            self.share_incarnations();
            return Ok(());
        }
        // The server may have voted in an incarnation that this disk has never heard of. The operator has given up
        // those votes if a restore erased it.
        let is_erased = claimed.number < self.peers.erased_below;
        if !is_erased && !claimed.may_be_provisional() {
            self.next.identity.condition = Condition::Lost;
        } else if !is_erased && !claimed.is_provisional() {
            // The disk may be intact, but nobody can vouch for that.
            self.next.identity.merged = SlotSet::from_fn(|_| false);
        }
        self.reincarnate(claimed.number);
        Ok(())
    }

    /// Whether an incarnation of this replica would void its votes, or keep peers from its fence.
    fn is_rival(&self, other: &Incarnation) -> bool {
        let own = &self.next.identity;
        other.number > own.number()
            || (other.number == own.number()
                && other.nonce != own.nonce()
                && !self.next.is_voting())
    }

    /// Stages a new incarnation, numbered above its own and `above`.
    pub(crate) fn reincarnate(&mut self, above: u32) {
        self.stage_incarnation(above, self.next.identity.condition == Condition::Lost);
    }

    pub(super) fn stage_incarnation(&mut self, above: u32, provisional: bool) {
        let Some(node) = self.next.me else { return };
        let above = above.max(self.peers.erased_below);
        let number = self.next.identity.number().max(above).saturating_add(1);
        let incarnation = Incarnation::new(node, number, self.rng.next_u64(), provisional);
        let signed = Signed::new(&self.next.map.cluster, &self.key, incarnation);
        self.next.identity.begin(signed, self.store.feed_end());
        self.staging.state(&self.next);
        self.peers.merge = Default::default();
        self.seat_guests();
        for set in &mut self.sets.each {
            match set.duty.role.condition(self.next.identity.condition) {
                Condition::Voting => set.passes.learn_incarnation(set.duty.node, number),
                condition => set.passes.begin_merge(condition, number, true),
            }
        }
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
        let (condition, old) = (self.next.identity.condition, self.next.map.clone());
        self.next.install(map);
        self.keep_former_map(&old);
        self.staging.note(self.now.steady, Name::Map.set(self.next.map.signed()));
        self.end_reservation();
        self.staging.keep_only(self.stored_slots());
        let identity = &self.next.identity;
        let is_unnamed = identity.incarnation.is_none() || self.next.has_new_id();
        if is_unnamed || identity.condition != condition {
            self.reincarnate(0);
        }
        self.stage_leftovers();
    }

    /// Until a staged map takes effect, reads may still need the slots that it gives up.
    fn stored_slots(&self) -> SlotSet {
        self.state.held().union(&self.next.held())
    }

    /// Puts into effect a state that is now on disk.
    pub(crate) fn enter(&mut self, state: State) {
        let old = std::mem::replace(&mut self.state, state);
        let is_same_map = old.map.digest() == self.state.map.digest();
        if !is_same_map || old.identity.nonce() != self.state.identity.nonce() {
            self.peers.restart();
            // A lost disk's merges are one wait, however many of its old incarnations it hears of on the way.
            if !(is_same_map && old.identity.is_provisional()) {
                self.begin_wait();
            }
        }
        if let Err(damage) = self.rearrange() {
            return self.stop(Output::Damaged(damage));
        }
        let is_switching = |map: &Map| matches!(map.phase, Phase::Switching { .. });
        if !is_same_map && (is_switching(&old.map) || is_switching(&self.state.map)) {
            self.peers.report.switched_at = Some(self.now.steady);
            // The operator of a busy cluster settles a switch after two seconds.
            let pauses = if is_switching(&self.state.map) { 3 } else { 1 };
            let until = self.now.steady + pauses * self.tuning.passes.lateness;
            self.sets.each.iter_mut().for_each(|set| set.passes.put_off_listings(until));
        }
        self.take_up_duties();
    }

    /// Does what the state in effect asks of it, once the sets fit that.
    pub(crate) fn take_up_duties(&mut self) {
        if self.state.me.is_none() && self.state.identity.incarnation.is_some() {
            return self.stop(Output::Retired);
        }
        self.staging.keep_only(self.stored_slots());
        self.share_incarnations();
        self.share_former_groups();
        self.review_emergency();
        // A set may now follow another group, with another restore.
        self.for_each_set(|replica, set| {
            replica.sets.namespaces.iter().for_each(|it| replica.enter_eras_in(set, it));
        });
        self.seat_guests();
        self.choose_sessions();
        self.finish_merges();
        self.review_progress();
        self.announce();
    }
}
