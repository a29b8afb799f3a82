//! The operator's remedies for a merge that waits, and the emergencies that go with them.

use std::collections::BTreeSet;

use rand::Rng;

use super::duties::Role;
use super::peers::Follower;
use crate::{Outcome, Replica, SessionId};
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::incarnation::{Condition, Override, Remedy, Verdict};
use quorate_protocol::map::{GroupId, NodeId};
use quorate_protocol::status::Need;
use quorate_protocol::storage::Storage;
use quorate_protocol::wire::Refusal;

/// What the operator has allowed in one wait.
#[derive(Default)]
pub(super) struct Overrides {
    /// Names the wait.
    pub(super) ticket: u64,
    /// The peers that it has declared faulty.
    pub(super) declared: BTreeSet<NodeId>,
    /// Whether it has said that the disk is intact.
    is_vouch: bool,
    /// Whether it has let the replica merge from what is left.
    pub(super) is_salvage: bool,
    /// What it has said of the keys that the salvage finds doubted.
    verdict: Verdict,
    /// Whether the replica has since asked the other groups for their [leftovers](super::leftovers).
    pub(super) has_asked_donors: bool,
}

impl Overrides {
    pub(super) fn new(ticket: u64) -> Self {
        Self { ticket, ..Self::default() }
    }
}

impl<S: Storage> Replica<S> {
    /// Begins a new wait, to which no earlier override applies.
    pub(super) fn begin_wait(&mut self) {
        self.peers.overrides = Overrides::new(self.rng.next_u64());
        self.sets.each.iter_mut().for_each(|set| set.passes.end_wait());
    }

    /// An intact disk is not enough if it never had the slots.
    pub(super) fn may_vouch(&self) -> bool {
        let (identity, established) = (&self.state.identity, self.state.established());
        // One that was swapped in has still to merge what its group has saved since the switch.
        let has_swap = self.state.may_be_swapped_in();
        let is_newcomer = established.count() == 0
            && (has_swap || self.state.is_adopting() || !self.state.may_have_voted());
        identity.condition == Condition::Unproven
            && identity.merged.covers(&established)
            && !is_newcomer
    }

    /// A vouch holds once 2f peers have its incarnation, less those declared faulty. Then any later merge of
    /// its own hears of it and takes a higher number, which voids the votes that it is about to cast.
    pub(super) fn is_vouched_for(&self) -> bool {
        // A lost peer may be running on the wrong directory, and forget the fence with it.
        let is_on_its_disk = |follower: &Follower| {
            follower.standing.as_ref().is_some_and(|standing| standing.condition != Condition::Lost)
        };
        let has_it = |peer: &&NodeId| {
            let follower = self.peers.get(**peer).filter(|follower| self.is_current(follower));
            follower.is_some_and(|follower| follower.fenced.is_some() && is_on_its_disk(follower))
                || self.peers.overrides.declared.contains(peer)
        };
        let enough = 2 * self.state.map.faults();
        self.peers.overrides.is_vouch
            && self.homes().iter().all(|members| members.iter().filter(has_it).count() >= enough)
    }

    /// The operator closes the namespaces before it brings a salvage in its own session. Any other session brings one
    /// that was signed offline, which holds clients until a restore has closed them.
    ///
    /// A mate's salvage holds them too while it needs one itself, since it can then merge from that mate without.
    pub(crate) fn apply_override(
        &mut self,
        session: SessionId,
        order: Signed<Override>,
    ) -> Outcome {
        if self.staging.is_changing_state() {
            // That passes with the next commit, so the operator should ask again.
            return Err(Refusal::Overloaded.into());
        }
        let (map, may_vouch) = (self.state.map.clone(), self.may_vouch());
        let is_own = Some(order.body.node) == self.state.me;
        let need = self.wait().map(|wait| wait.need);
        let is_current =
            is_own && order.body.ticket == self.peers.overrides.ticket && need.is_some();
        let is_shared = self.peers.is_mate(order.body.node) && need == Some(Need::Salvage);
        if !(is_current || is_shared) || !order.is_by(&map.cluster, &map.cluster.operator) {
            return Err(Refusal::Inapplicable.into());
        }
        let is_online = self.sessions.get(session).is_some_and(|it| it.key == map.cluster.operator);
        if matches!(order.body.remedy, Remedy::Salvage | Remedy::SalvageWith(_)) && !is_online {
            self.hold_clients();
        }
        let overrides = &mut self.peers.overrides;
        match order.body.remedy {
            _ if !is_own => return Err(Refusal::Inapplicable.into()),
            Remedy::Vouch if may_vouch => overrides.is_vouch = true,
            Remedy::Salvage => {
                overrides.is_salvage = true;
                self.choose_sessions();
            }
            Remedy::SalvageWith(verdict) => {
                (overrides.is_salvage, overrides.verdict) = (true, verdict);
                self.choose_sessions();
            }
            Remedy::Declare(faulty) => {
                let mut declared = overrides.declared.clone();
                declared.extend(faulty);
                let is_tolerable = |members: &Vec<NodeId>| {
                    members.iter().filter(|peer| declared.contains(peer)).count() <= map.faults()
                };
                if declared.contains(&order.body.node)
                    || !map.layouts().flat_map(|layout| layout.groups.values()).all(is_tolerable)
                {
                    return Err(Refusal::Inapplicable.into());
                }
                overrides.declared = declared;
            }
            Remedy::Vouch => return Err(Refusal::Inapplicable.into()),
        }
        self.finish_merges();
        Ok(())
    }

    /// The declared members of the groups that a salvage merges from, until the operator has given a verdict. Any may
    /// be the only one to know that a key was dropped, and can't be asked.
    pub(super) fn unheard_witnesses(&self) -> Vec<NodeId> {
        let Overrides { declared, is_salvage, verdict, .. } = &self.peers.overrides;
        let is_member =
            |node: &NodeId| self.needed_sets().any(|it| it.duty.members().any(|it| it == *node));
        let is_open = *is_salvage && !verdict.keeps_the_rest;
        declared.iter().copied().filter(|node| is_open && is_member(node)).collect()
    }

    /// Passes forget their overrides with each merge, and one wait may have several.
    pub(super) fn share_overrides(&mut self) {
        let Overrides { declared, is_vouch, is_salvage, verdict, .. } = &self.peers.overrides;
        if declared.is_empty() && !is_vouch && !is_salvage || self.check_incarnated().is_err() {
            return;
        }
        if self.wait().is_none() && self.has_copied() {
            return self.begin_wait();
        }
        if !self.unheard_witnesses().is_empty() {
            return;
        }
        // A watermark from before it has the leftovers would tell its mates that theirs are dead.
        let is_inheriting = self.is_inheriting();
        for set in &mut self.sets.each {
            let may_salvage = *is_salvage && (set.duty.role == Role::Heir || !is_inheriting);
            let remedies = [
                (!declared.is_empty()).then(|| Remedy::Declare(declared.iter().copied().collect())),
                (*is_vouch && !set.duty.role.is_outside()).then_some(Remedy::Vouch),
                may_salvage.then(|| Remedy::SalvageWith(verdict.clone())),
            ];
            remedies.iter().flatten().for_each(|remedy| _ = set.passes.apply_override(remedy));
        }
    }

    pub(super) fn is_in_emergency(&self, group: GroupId) -> bool {
        matches!(self.facts.get(&Topic::Emergency(group)), Some(Fact::Emergency(it)) if it.body.is_on(&self.state.map))
    }

    /// Acts on the emergencies that it knows of.
    pub(crate) fn review_emergency(&mut self) {
        self.for_each_set(|replica, set| {
            // An heir's own tops may be later than all of its donors'.
            set.passes.set_overridden(
                set.duty.role == Role::Heir || replica.is_in_emergency(set.duty.id),
            );
        });
        self.announce();
    }
}
