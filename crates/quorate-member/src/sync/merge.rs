//! When a replica has merged enough to vote: after a reboot or a lost disk, and on slots that a new
//! map gives it.
//!
//! Facts come first, since they name the namespaces and their eras. So the merge of no namespace may end until
//! the replica has listed the facts of 2f+1 voters, or of every member.

use std::collections::BTreeSet;

use super::duties::{Role, duties};
use super::peers::{Follower, Listing};
use super::sets::Set;
use crate::Replica;
use quorate_protocol::incarnation::{Condition, LEAP};
use quorate_protocol::map::{Layout, NodeId, Phase};
use quorate_protocol::rules::pass::count_as_lost;
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::status::{Cause, Need, Wait};
use quorate_protocol::storage::Storage;

/// What it has finished in this epoch and incarnation.
#[derive(Default)]
pub(super) struct Merge {
    /// Whether it has merged the facts of the groups in which it may have voted.
    pub(super) has_facts: bool,
    /// The serial numbers of the new sets whose old groups' facts it has merged.
    informed: BTreeSet<u64>,
    /// Those of them that have once caught up.
    copied: BTreeSet<u64>,
}

/// How a merge from one group's members stands.
#[derive(Default)]
struct Tally {
    /// How many more voting members it needs.
    needed: usize,
    missing: Vec<NodeId>,
    lost: Vec<NodeId>,
    /// What a namespace needs that no peer can give.
    need: Option<Need>,
    /// Whether it has merged from every other member, each after all had been fenced.
    has_everyone: bool,
}

impl<S: Storage> Replica<S> {
    pub(crate) fn is_merging(&self) -> bool {
        !self.state.is_voting() || self.sessions.standing().adopting
    }

    /// The groups in which it may have voted, and so must fence and merge.
    pub(super) fn homes(&self) -> Vec<Vec<NodeId>> {
        let map = &self.state.map;
        let home =
            |layout: &Layout| Some(layout.members(layout.group_with(self.state.me?)?).to_vec());
        let mut homes: Vec<Vec<NodeId>> = map.layouts().filter_map(home).collect();
        if let Phase::Copying { next } = &map.phase {
            // Nobody has voted in the next layout yet. A newcomer still asks its future group,
            // whose members would show it a later map if it had.
            homes.truncate(1);
            // A lone newcomer asks the present group instead, which has one more member to answer
            // while f are silent. Any 2f+1 of those share f+1 with any 2f+1 of its future peers.
            if let Some((me, group)) = self.state.me.and_then(|me| Some((me, next.group_with(me)?)))
            {
                let present = map.layout.members(group);
                if next.members(group).iter().filter(|node| !present.contains(node)).eq([&me]) {
                    homes = vec![present.to_vec()];
                }
            }
        }
        homes
    }

    /// The last whole listing of a peer's facts, unless the peer has since been superseded.
    fn listed(&self, peer: NodeId) -> Option<(&Follower, Listing)> {
        let follower = self.peers.get(peer).filter(|follower| self.is_current(follower))?;
        Some((follower, follower.listed?))
    }

    fn tally(&self, members: impl IntoIterator<Item = NodeId>) -> Tally {
        let needed = self.state.map.quorum();
        let mut tally = Tally { needed, has_everyone: true, ..Tally::default() };
        let (mut last_fence, mut first_listing) = (0, u64::MAX);
        for peer in members {
            let listed = self.listed(peer);
            let is_declared = self.peers.overrides.declared.contains(&peer);
            let is_own = Some(peer) == self.state.me;
            let own = is_own.then_some(self.state.identity.condition);
            match own.or(listed.map(|(_, listing)| listing.condition)) {
                condition if is_declared || condition == Some(Condition::Voting) => {
                    tally.needed = tally.needed.saturating_sub(1);
                }
                condition => {
                    tally.missing.extend((!is_own).then_some(peer));
                    tally.lost.extend((condition == Some(Condition::Lost)).then_some(peer));
                }
            }
            // Only a mate of a replica that does not vote needs a fence.
            let unneeded = (self.state.is_voting() || !self.peers.is_mate(peer)).then_some(0);
            match listed.and_then(|(it, listing)| Some((unneeded.or(it.fenced)?, listing.began))) {
                _ if is_own || is_declared => {}
                Some((fenced, began)) => {
                    (last_fence, first_listing) =
                        (last_fence.max(fenced), first_listing.min(began));
                }
                None => tally.has_everyone = false,
            }
        }
        tally.has_everyone &= last_fence < first_listing;
        tally
    }

    /// Whether so many disks are gone that a saved write may have no honest copy left, and the
    /// operator has not accepted that.
    fn needs_salvage(&self, tally: &Tally) -> bool {
        let map = &self.state.map;
        let waiting =
            tally.missing.iter().chain(&self.state.me).filter(|it| !tally.lost.contains(it));
        let members = (tally.lost.iter().map(|it| (*it, Condition::Lost)))
            .chain(waiting.map(|it| (*it, Condition::Unproven)));
        let lost = count_as_lost(Faults(map.faults()), members, |it| map.may_be_swapped_in(*it));
        lost.len() > map.faults() && !self.peers.overrides.is_salvage
    }

    /// The groups in which it may have voted, and whose facts it has yet to merge.
    fn unrecovered(&self) -> Vec<Tally> {
        let is_open = |it: &Tally| {
            it.needed > 0 && (!it.has_everyone || self.needs_salvage(it) || self.awaits_newer_map())
        };
        let has_facts = self.state.is_voting() || self.peers.merge.has_facts;
        let homes = if has_facts { Vec::new() } else { self.homes() };
        let donors = self.find_legacies().err();
        let donors = donors.map(|missing| Tally { needed: 1, missing, ..Tally::default() });
        homes.into_iter().map(|members| self.tally(members)).filter(is_open).chain(donors).collect()
    }

    /// How the merge of a new set's facts stands, unless that is over.
    fn uninformed(&self, set: &Set) -> Option<Tally> {
        let is_open = !self.peers.merge.informed.contains(&set.serial);
        // Lost disks may have held every trace of a namespace, whose own merge then can't refuse.
        let has_lost_too_many = |it: &Tally| {
            it.lost.len() > self.state.map.faults() && !self.peers.overrides.is_salvage
        };
        is_open
            .then(|| self.tally(set.duty.members()))
            .filter(|it| it.needed > 0 && (!it.has_everyone || has_lost_too_many(it)))
    }

    /// Lets each merge end that may, and stages what follows from those that have.
    pub(super) fn finish_merges(&mut self) {
        let is_steady = self.state.me.is_some() && !self.staging.is_changing_state();
        if is_steady {
            self.review_facts();
        }
        let Merge { has_facts, informed, copied } = &mut self.peers.merge;
        let may_vote = self.next.is_voting() || *has_facts && !self.next.identity.is_provisional();
        for Set { duty, passes, serial, .. } in &mut self.sets.each {
            let is_informed = informed.contains(serial);
            let condition = self.state.identity.condition.max(self.next.identity.condition);
            passes.set_condition(duty.role.condition(condition));
            let has_facts = *has_facts || self.next.is_voting();
            passes.set_informed(if duty.role.is_outside() { is_informed } else { has_facts });
            passes.hold_merges(if duty.role.is_outside() { !is_informed } else { !may_vote });
            if is_informed && !copied.contains(serial) && passes.is_caught_up(self.now.steady) {
                copied.insert(*serial);
            }
        }
        self.share_overrides();
        if is_steady && !self.adopt() && self.has_recovered() {
            self.resume_voting();
        }
        self.review_origin();
    }

    fn review_facts(&mut self) {
        if !self.state.is_voting() && !self.peers.merge.has_facts {
            self.review_legacies();
            let has_merged = self.unrecovered().is_empty() && !self.is_inheriting();
            // The merge has brought its peers' revocations, even if none of them votes yet.
            self.peers.is_informed |= has_merged;
            self.peers.merge.has_facts = has_merged || self.is_vouched_for();
        }
        let new = self.sets.outside();
        let informed = new.filter(|set| self.uninformed(set).is_none()).map(|set| set.serial);
        self.peers.merge.informed = informed.collect();
    }

    /// Whether it has merged a set's facts and all its namespaces from a group that it is no member of.
    pub(super) fn has_merged_outside(&self, set: &Set) -> bool {
        self.peers.merge.informed.contains(&set.serial) && !set.passes.is_merging()
    }

    /// Becomes an owner of a set that it has merged from its old group since the switch, if there is one.
    ///
    /// A replica that does not vote may have voted in the new group, or stand for a member that has. So it
    /// then merges from that group too.
    fn adopt(&mut self) -> bool {
        let is_ready = |set: &Set| set.duty.role == Role::Newcomer && self.has_merged_outside(set);
        let (Phase::Switching { .. }, Some(ready)) =
            (&self.state.map.phase, self.sets.each.iter().position(is_ready))
        else {
            return false;
        };
        let set = &mut self.sets.each[ready];
        let identity = &mut self.next.identity;
        identity.merged = identity.merged.union(set.duty.slots());
        let duty = duties(&self.next).into_iter().find(|duty| duty.slots() == set.duty.slots());
        set.reassign(duty.expect("only a map changes the sets"));
        if !self.next.is_voting() {
            set.passes.begin_merge(self.next.identity.condition, self.next.identity.number(), true);
        }
        self.staging.state(&self.next);
        true
    }

    /// The sets that it must merge before it votes at all. It votes on no slot that it is gaining before the
    /// switch, which has a merge of its own.
    pub(super) fn needed_sets(&self) -> impl Iterator<Item = &Set> {
        let is_copying = matches!(self.state.map.phase, Phase::Copying { .. });
        self.sets.each.iter().filter(move |set| match set.duty.role {
            Role::Owner | Role::Leaver | Role::Heir => true,
            Role::Newcomer => !is_copying,
            Role::Donor => false,
        })
    }

    /// A namespace that waits for a writer goes on merging, and holds up no other.
    fn has_recovered(&self) -> bool {
        let is_provisional = self.state.identity.is_provisional();
        let has_merged = |Set { duty, passes, .. }: &Set| {
            let now = self.now.steady;
            !duty.role.is_outside()
                && if is_provisional { passes.is_caught_up(now) } else { passes.has_resumed(now) }
        };
        !self.state.is_voting()
            && self.peers.merge.has_facts
            && (self.has_leapt() || self.needed_sets().all(has_merged))
    }

    /// Whether it has taken its present incarnation only to have its group record that.
    fn has_leapt(&self) -> bool {
        self.peers.leapt_to == Some(self.state.identity.nonce())
    }

    /// A provisional incarnation gives way to one that may vote, which fences and merges again. That
    /// is brief, since the first merge has brought the writes.
    ///
    /// A liar may have kept an incarnation that went with the lost disk, and could force a merge with it. That is
    /// at most one leap and some restarts above what the group had recorded. So the replica leaps twice.
    fn resume_voting(&mut self) {
        if self.next.identity.is_provisional() {
            let is_first = !self.has_leapt();
            self.stage_incarnation(self.next.identity.number().saturating_add(LEAP - 1), is_first);
            self.peers.leapt_to = is_first.then(|| self.next.identity.nonce());
            return;
        }
        self.next.identity.condition = Condition::Voting;
        self.next.identity.merged = self.next.identity.merged.union(&self.next.established());
        self.staging.state(&self.next);
    }

    /// What a namespace of a set that is still merging waits for.
    fn unmerged(&self, Set { duty, passes, .. }: &Set) -> Option<Tally> {
        let cause = passes.progress(self.now.steady, self, &passes.most_stuck()?)?.cause?;
        let others = || duty.members().filter(|member| *member != duty.node);
        let spare = others().count() - self.state.map.quorum();
        let (missing, lost) = match cause {
            Cause::Full => return Some(Tally { need: Some(Need::Room), ..Tally::default() }),
            Cause::Doubted(witnesses) => {
                return Some(Tally { need: Some(Need::Verdict(witnesses)), ..Tally::default() });
            }
            Cause::Following(missing)
            | Cause::Unverified(missing)
            | Cause::Disputed(_, missing) => (missing, Vec::new()),
            Cause::Lost(lost) => (others().filter(|it| lost.contains(it)).collect(), lost),
            _ => (others().collect(), Vec::new()),
        };
        let own = (self.state.identity.condition == Condition::Lost).then_some(duty.node);
        let lost = BTreeSet::from_iter(lost.into_iter().chain(own)).into_iter().collect();
        Some(Tally {
            needed: missing.len().saturating_sub(spare),
            missing,
            lost,
            ..Tally::default()
        })
    }

    /// What it waits for, if it is merging.
    pub(super) fn wait(&self) -> Option<Wait> {
        let is_merging = self.is_merging() || self.needed_sets().any(|it| it.passes.is_merging());
        // The wait begins once the new incarnation is on disk. An earlier ticket would be void.
        if !is_merging || self.check_incarnated().is_err() {
            return None;
        }
        let mut open = self.unrecovered();
        if open.is_empty() {
            let facts = |set: &Set| self.uninformed(set).filter(|_| set.duty.role.is_outside());
            open.extend(
                self.needed_sets().filter_map(|it| facts(it).or_else(|| self.unmerged(it))),
            );
        }
        let union = |list: fn(&Tally) -> &Vec<NodeId>| {
            open.iter().flat_map(list).copied().collect::<BTreeSet<_>>().into_iter().collect()
        };
        let unheard = self.unheard_witnesses();
        Some(Wait {
            ticket: self.peers.overrides.ticket,
            needed: open.iter().map(|tally| tally.needed as u32).max().unwrap_or(0),
            missing: union(|tally| &tally.missing),
            lost: union(|tally| &tally.lost),
            may_vouch: self.may_vouch(),
            need: match open.iter().any(|tally| self.needs_salvage(tally)) {
                true => Need::Salvage,
                false if !unheard.is_empty() => Need::Verdict(unheard),
                false => open.iter().find_map(|tally| tally.need.clone()).unwrap_or_default(),
            },
        })
    }

    /// Whether it has once caught up with each group that it takes slots from, and still has room to keep up.
    pub(super) fn has_copied(&self) -> bool {
        let mut new = self.sets.in_role(Role::Newcomer);
        self.state.me.is_some()
            && new.all(|set| self.peers.merge.copied.contains(&set.serial))
            && !self.lacks_room_for_copy()
    }

    pub(super) fn lacks_room_for_copy(&self) -> bool {
        self.sets.in_role(Role::Newcomer).any(|set| set.passes.lacks_room())
    }
}
