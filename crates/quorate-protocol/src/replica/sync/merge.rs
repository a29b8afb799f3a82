//! When a replica has merged enough to vote: after a reboot or a lost disk, and on slots that a new
//! map gives it.

use std::collections::{BTreeMap, BTreeSet};

use super::peers::{Follower, Pass};
use crate::crypto::Signed;
use crate::incarnation::{Condition, Override, Remedy};
use crate::map::{Layout, NodeId, Phase, SLOTS};
use crate::replica::{Outcome, Replica};
use crate::status::Wait;
use crate::storage::Storage;
use crate::wire::Refusal;

/// How a merge from one group's members stands.
struct Tally {
    /// How many more voting members it needs.
    needed: usize,
    missing: Vec<NodeId>,
    lost: Vec<NodeId>,
    /// Whether it has merged from every other member, each after all had been fenced.
    has_everyone: bool,
}

impl<S: Storage> Replica<S> {
    pub(crate) fn is_merging(&self) -> bool {
        !self.state.is_voting() || self.sessions.standing().adopting
    }

    /// The groups in which it may have voted, and so must fence and merge.
    fn homes(&self) -> Vec<Vec<NodeId>> {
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

    /// The groups that hold, or held, the slots that the change under way gives it.
    pub(crate) fn find_sources(&self) -> Vec<Vec<NodeId>> {
        let from = match &self.state.map.phase {
            Phase::Settled => return Vec::new(),
            Phase::Copying { .. } => &self.state.map.layout,
            Phase::Switching { previous, .. } => previous,
        };
        let (established, merged) = (self.state.established(), &self.state.identity.merged);
        let gained =
            |&s: &usize| self.kept.contains(s) && !established.contains(s) && !merged.contains(s);
        let groups: BTreeSet<_> = (0..SLOTS).filter(gained).map(|slot| from.slots[slot]).collect();
        groups.into_iter().map(|group| from.members(group).to_vec()).collect()
    }

    /// The last whole merge from a peer, unless the peer has since been superseded.
    pub(crate) fn merged_from(&self, peer: NodeId) -> Option<(&Follower, Pass)> {
        let follower = self.followers.get(peer).filter(|follower| self.is_current(follower))?;
        Some((follower, follower.finished.filter(|pass| pass.is_merge)?))
    }

    fn tally(&self, members: &[NodeId]) -> Tally {
        let declared = members.iter().filter(|peer| self.followers.declared.contains(peer)).count();
        let needed = self.state.map.quorum() - declared;
        let mut tally = Tally { needed, missing: Vec::new(), lost: Vec::new(), has_everyone: true };
        let (mut last_fence, mut first_pass) = (0, u64::MAX);
        for &peer in members.iter().filter(|peer| !self.followers.declared.contains(peer)) {
            if Some(peer) == self.state.me {
                tally
                    .lost
                    .extend((self.state.identity.condition == Condition::Lost).then_some(peer));
                continue;
            }
            let merged = self.merged_from(peer);
            match merged.map(|(_, pass)| pass.condition) {
                Some(Condition::Voting) => tally.needed = tally.needed.saturating_sub(1),
                condition => {
                    tally.missing.push(peer);
                    tally.lost.extend((condition == Some(Condition::Lost)).then_some(peer));
                }
            }
            match merged.and_then(|(follower, pass)| Some((follower.fenced?, pass.began))) {
                Some((fenced, began)) => {
                    (last_fence, first_pass) = (last_fence.max(fenced), first_pass.min(began));
                }
                None => tally.has_everyone = false,
            }
        }
        tally.has_everyone &= last_fence < first_pass;
        tally
    }

    /// How many members may have been swapped in and not merged yet. Each stands for a disk that has
    /// left with what was saved since the switch, as a lost one has.
    fn swapped(&self, tally: &Tally) -> usize {
        let map = &self.state.map;
        let Phase::Switching { previous, since } = &map.phase else { return 0 };
        let waiting = tally.missing.iter().chain(&self.state.me);
        let fresh = waiting
            .filter(|node| previous.group_with(**node).is_none() && !tally.lost.contains(node));
        if *since == map.epoch() { 0 } else { fresh.count().min(map.faults()) }
    }

    /// Whether so many disks are gone that a saved write may have no honest copy left, and the
    /// operator has not accepted that.
    fn needs_salvage(&self, tally: &Tally) -> bool {
        let is_too_many = |lost: usize| lost + self.swapped(tally) > self.state.map.faults();
        is_too_many(tally.lost.len())
            && !self.followers.salvaging
            && is_too_many(self.most_lost(&tally.lost))
    }

    /// The most of these lost members that may have lost the record of any one key.
    fn most_lost(&self, lost: &[NodeId]) -> usize {
        let (mut of_all, mut of_each) = (0, BTreeMap::new());
        for &member in lost {
            let keys = match self.followers.get(member) {
                Some(follower) => follower.fenced.and(follower.only_loss.as_ref()),
                None => self.only_loss(),
            };
            of_all += usize::from(keys.is_none());
            keys.into_iter().flatten().for_each(|key| *of_each.entry(key).or_insert(0) += 1);
        }
        of_all + of_each.into_values().max().unwrap_or(0)
    }

    /// The merges that keep it from voting at all.
    fn unrecovered(&self) -> Vec<Tally> {
        let tallies = self.homes().into_iter().map(|members| self.tally(&members));
        let mut open: Vec<_> = tallies.filter(|tally| tally.needed > 0).collect();
        let lacks_voters = !open.is_empty();
        open.retain(|t| !t.has_everyone || self.needs_salvage(t) || self.awaits_newer_map());
        let donors =
            self.donors().filter(|_| lacks_voters).map(|members| self.donor_tally(members));
        open.into_iter().chain(donors.filter(|tally| tally.needed > 0)).collect()
    }

    /// How the merge of a group's leftovers stands. Its members need not vote.
    fn donor_tally(&self, members: &[NodeId]) -> Tally {
        let is_missing = |peer: &NodeId| {
            !self.has_leftovers_of(*peer) && !self.followers.declared.contains(peer)
        };
        let missing: Vec<_> = members.iter().copied().filter(is_missing).collect();
        let needed = missing.len().saturating_sub(self.state.map.faults());
        Tally { needed, missing, lost: Vec::new(), has_everyone: false }
    }

    /// Whether 2f peers have its incarnation, less those declared faulty. Then any later merge of its
    /// own hears of it and takes a higher number, which voids the votes that it is about to cast.
    fn is_fenced(&self) -> bool {
        // A lost peer may be running on the wrong directory, and forget the fence with it.
        let is_on_its_disk = |follower: &Follower| {
            follower.standing.as_ref().is_some_and(|standing| standing.condition != Condition::Lost)
        };
        let has_it = |peer: &&NodeId| {
            let follower = self.followers.get(**peer).filter(|follower| self.is_current(follower));
            follower.is_some_and(|follower| follower.fenced.is_some() && is_on_its_disk(follower))
                || self.followers.declared.contains(peer)
        };
        let enough = 2 * self.state.map.faults();
        self.homes().iter().all(|members| members.iter().filter(has_it).count() >= enough)
    }

    /// The merges that keep it from voting on new slots.
    fn unadopted(&self) -> Vec<Tally> {
        let tallies = self.sources.iter().map(|members| self.tally(members));
        tallies.filter(|tally| tally.needed > 0).collect()
    }

    /// Stages the end of each merge that is complete. What it merged is staged before that.
    pub(crate) fn finish_merges(&mut self) {
        if !self.is_merging() || self.state.me.is_none() || self.staging.is_changing_state() {
            return;
        }
        if !self.state.is_voting() {
            let has_merged = self.unrecovered().is_empty();
            // The merge has brought its peers' facts, even if none of them votes yet.
            self.followers.is_informed |= has_merged;
            if has_merged || (self.followers.vouched && self.is_fenced()) {
                self.resume_voting();
            }
        } else if self.unadopted().is_empty() && self.finish_recall() {
            self.next.identity.merged = self.next.identity.merged.union(&self.owned);
            self.staging.state(&self.next);
        }
    }

    /// A provisional incarnation gives way to one that may vote, which fences and merges again. That
    /// is brief, since the first merge has brought the records.
    fn resume_voting(&mut self) {
        if self.next.identity.is_provisional() {
            return self.stage_incarnation(0, false);
        }
        self.next.identity.condition = Condition::Voting;
        self.next.identity.merged = self.next.identity.merged.union(&self.next.established());
        self.staging.state(&self.next);
    }

    /// An intact disk is not enough if it never had the slots.
    fn may_vouch(&self) -> bool {
        let (identity, established) = (&self.state.identity, self.state.established());
        // One that was swapped in has still to merge what its group has saved since the switch.
        let is_newcomer =
            established.count() == 0 && (self.state.is_adopting() || !self.state.may_have_voted());
        identity.condition == Condition::Unproven
            && identity.merged.covers(&established)
            && !is_newcomer
    }

    pub(crate) fn apply_override(&mut self, order: Signed<Override>) -> Outcome {
        if self.staging.is_changing_state() {
            // That passes with the next commit, so the operator should ask again.
            return Err(Refusal::Overloaded.into());
        }
        let map = self.state.map.clone();
        let applies = self.is_merging()
            && Some(order.body.node) == self.state.me
            && order.body.ticket == self.followers.ticket
            && order.is_by(&map.cluster, &map.cluster.operator);
        match order.body.remedy {
            Remedy::Vouch if applies && self.may_vouch() => self.followers.vouched = true,
            Remedy::Salvage if applies && !self.state.is_voting() => {
                self.followers.salvaging = true;
                self.choose_sessions();
            }
            Remedy::Declare(faulty) if applies => {
                let mut declared = self.followers.declared.clone();
                declared.extend(faulty);
                let is_tolerable = |members: &Vec<NodeId>| {
                    members.iter().filter(|peer| declared.contains(peer)).count() <= map.faults()
                };
                if declared.contains(&order.body.node)
                    || !map.layouts().flat_map(|layout| layout.groups.values()).all(is_tolerable)
                {
                    return Err(Refusal::Inapplicable.into());
                }
                self.followers.declared = declared;
            }
            _ => return Err(Refusal::Inapplicable.into()),
        }
        self.finish_merges();
        Ok(())
    }

    /// What it waits for, if it is merging.
    pub(crate) fn wait(&self) -> Option<Wait> {
        // The wait begins once the new incarnation is on disk. An earlier ticket would be void.
        if !self.is_merging() || self.check_incarnated().is_err() {
            return None;
        }
        let open = if self.state.is_voting() { self.unadopted() } else { self.unrecovered() };
        let union = |list: fn(&Tally) -> &Vec<NodeId>| {
            open.iter().flat_map(list).copied().collect::<BTreeSet<_>>().into_iter().collect()
        };
        Some(Wait {
            ticket: self.followers.ticket,
            needed: open.iter().map(|tally| tally.needed as u32).max().unwrap_or(0),
            missing: union(|tally| &tally.missing),
            lost: union(|tally| &tally.lost),
            may_vouch: self.may_vouch(),
            needs_salvage: !self.state.is_voting() && open.iter().any(|t| self.needs_salvage(t)),
        })
    }

    /// Whether it has once reached the end of 2f+1 feeds of each group that it takes slots from.
    /// Each server declared faulty lowers that by one, as it does for a merge.
    pub(crate) fn has_copied(&self) -> bool {
        let is_copied = |peer: &&NodeId| {
            self.followers.declared.contains(peer)
                || self.followers.get(**peer).is_some_and(|follower| follower.finished.is_some())
        };
        let enough = |members: &Vec<NodeId>| {
            members.iter().filter(is_copied).count() >= self.state.map.quorum()
        };
        self.state.me.is_some() && self.sources.iter().all(enough)
    }
}
