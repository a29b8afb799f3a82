//! The keys that a replica has given away, and still holds.
//!
//! A settled map says that the new owners once had those keys. If disks have been restored since, the old
//! owners may have the only copies. So an old owner drops a slot only once 2f+1 of its owners vote on it,
//! and a group that is salvaged first merges what the other groups have left over.

use super::duties::Role;
use crate::incarnation::{Condition, Standing};
use crate::map::{GroupId, NodeId, Phase, SLOTS, SlotSet};
use crate::replica::Replica;
use crate::replica::state::{MAPS_IN_A_CHANGE, Name, State};
use crate::storage::Storage;

/// The groups that own a replica's leftovers.
fn owners(State { map, leftovers, .. }: &State) -> impl Iterator<Item = (&GroupId, &Vec<NodeId>)> {
    let owns = |group| (0..SLOTS).any(|it| leftovers.contains(it) && map.layout.slots[it] == group);
    map.layout.groups.iter().filter(move |(group, _)| leftovers.count() > 0 && owns(**group))
}

impl<S: Storage> Replica<S> {
    /// Stages its next state, with the leftovers' note.
    pub(super) fn stage_leftovers(&mut self) {
        let (name, slots) = (Name::Leftovers, &self.next.leftovers);
        let note = if slots.count() > 0 { name.set(slots) } else { name.delete() };
        self.staging.replace_note(self.now.steady, note);
        self.staging.state(&self.next);
    }

    /// Drops the leftovers whose owners vote on them.
    pub(super) fn review_leftovers(&mut self) {
        let State { map, leftovers, .. } = &self.state;
        let votes = |peer: &&NodeId| {
            let standing = self.peers.standing(**peer);
            standing.is_some_and(|it| it.map == map.digest() && it.is_voting() && !it.adopting)
        };
        let safe: Vec<GroupId> = owners(&self.state)
            .filter(|(_, members)| members.iter().filter(votes).count() >= map.quorum())
            .map(|(group, _)| *group)
            .collect();
        if !safe.is_empty() && !self.staging.is_changing_state() {
            let stays = |slot| leftovers.contains(slot) && !safe.contains(&map.layout.slots[slot]);
            self.next.leftovers = SlotSet::from_fn(stays);
            self.stage_leftovers();
        }
    }

    /// Whether f+1 members of its group say that they have their keys, and so all that the old owners had. The
    /// leftovers could then only bring back dropped keys. Fewer may all lie, and leave those as the last copies.
    fn has_intact_mates(&self) -> bool {
        let standings = self.peers.mates().filter_map(|mate| self.peers.standing(mate));
        let is_intact = |it: &&Standing| {
            it.map == self.state.map.digest() && it.condition != Condition::Lost && !it.adopting
        };
        self.state.map.phase == Phase::Settled
            && standings.filter(is_intact).count() > self.state.map.faults()
    }

    /// The groups that it has yet to ask for leftovers, while it is being salvaged.
    pub(super) fn donors(&self) -> impl Iterator<Item = (&GroupId, &Vec<NodeId>)> {
        let (State { map, me, .. }, overrides) = (&self.state, &self.peers.overrides);
        let is_due = overrides.is_salvage
            && !overrides.has_asked_donors
            && !(self.state.is_voting() || self.peers.merge.has_facts)
            && map.epoch() > MAPS_IN_A_CHANGE
            && !self.has_intact_mates();
        let own = me.and_then(|me| map.layout.group_with(me));
        map.layout.groups.iter().filter(move |(group, _)| is_due && Some(**group) != own)
    }

    /// The slots that it has never merged, and that 2f+1 of these members have left over. If that may yet be
    /// so of more, it returns the members that have not answered.
    pub(super) fn legacy_of(&self, members: &[NodeId]) -> Result<SlotSet, Vec<NodeId>> {
        let State { map, identity, .. } = &self.state;
        let lacked = self.state.established().without(&identity.merged);
        let (mut shown, mut silent, mut declared) = (Vec::new(), Vec::new(), 0);
        for member in members {
            match self.peers.standing(*member).filter(|it| it.map == map.digest()) {
                _ if self.peers.overrides.declared.contains(member) => declared += 1,
                Some(standing) => shown.extend(&standing.leftovers),
                None => silent.push(*member),
            }
        }
        let held_with = |others: usize| {
            let holders = |slot| shown.iter().filter(|it| it.contains(slot)).count() + declared;
            SlotSet::from_fn(|slot| lacked.contains(slot) && holders(slot) + others >= map.quorum())
        };
        Some(held_with(0)).filter(|held| *held == held_with(silent.len())).ok_or(silent)
    }

    /// Whether it has yet to merge what other groups have left over.
    pub(super) fn is_inheriting(&self) -> bool {
        self.donors().next().is_some()
            || [&self.state, &self.next].iter().any(|it| !it.legacies.is_empty())
    }

    /// Begins that merge once every group has answered, or ends it.
    pub(super) fn review_legacies(&mut self) {
        let found = self.donors().map(|(group, members)| Ok((*group, self.legacy_of(members)?)));
        let Ok(found) = Result::<Vec<_>, Vec<NodeId>>::from_iter(found) else { return };
        let is_unheard = |mate| {
            self.peers.standing(mate).is_none() && !self.peers.overrides.declared.contains(&mate)
        };
        if found.iter().any(|(_, slots)| slots.count() > 0) && self.peers.mates().any(is_unheard) {
            return;
        }
        let mut legacies = self.state.legacies.clone();
        if self.sets.in_role(Role::Heir).all(|set| self.has_merged_outside(set)) {
            legacies.clear();
        }
        self.peers.overrides.has_asked_donors |= !found.is_empty();
        for (group, slots) in found {
            let slots = legacies.iter().fold(slots, |slots, (_, taken)| slots.without(taken));
            legacies.extend((slots.count() > 0).then_some((group, slots)));
        }
        if legacies != self.state.legacies {
            self.next.legacies = legacies;
            self.staging.state(&self.next);
        }
    }

    /// The peers whose standings it needs on account of leftovers, its own or theirs.
    pub(super) fn leftover_peers(&self) -> impl Iterator<Item = NodeId> {
        owners(&self.state).chain(self.donors()).flat_map(|(_, members)| members).copied()
    }
}
