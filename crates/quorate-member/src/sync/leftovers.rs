//! The keys that a replica has given away, and still holds.
//!
//! A settled map says that the new owners once had those keys. If disks have been restored since, the old
//! owners may have the only copies. So an old owner drops a slot only once 2f+1 of its owners vote on it,
//! and a group that is salvaged first merges what any other server has left over.

use super::duties::Role;
use crate::Replica;
use crate::state::{MAPS_IN_A_CHANGE, Name, State};
use quorate_protocol::formats::pass::{Body, MAX_REPORTS, Page, Reply, Report, Request, Stance};
use quorate_protocol::incarnation::{Condition, Standing};
use quorate_protocol::map::{GroupId, NodeId, Phase, SLOTS, SlotSet};
use quorate_protocol::storage::Storage;

/// The groups that own a replica's leftovers.
fn owners(State { map, leftovers, .. }: &State) -> impl Iterator<Item = (&GroupId, &Vec<NodeId>)> {
    let owns = |group| (0..SLOTS).any(|it| leftovers.contains(it) && map.layout.slots[it] == group);
    map.layout.groups.iter().filter(move |(group, _)| leftovers.count() > 0 && owns(**group))
}

/// Splits `slots` into parts of which each of the `held` sets has all or nothing, and counts those that have all.
fn split_by_holders(slots: &SlotSet, held: &[&SlotSet]) -> Vec<(SlotSet, usize)> {
    held.iter().fold(vec![(slots.clone(), 0)], |parts, held| {
        let halves = |(part, holders): (SlotSet, usize)| {
            [(part.intersection(held), holders + 1), (part.without(held), holders)]
        };
        parts.into_iter().flat_map(halves).filter(|(part, _)| part.count() > 0).collect()
    })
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

    /// The slots that it has never merged, and that any member of another group has left over. Each part has the
    /// same holders throughout.
    ///
    /// A server that has not answered may hold the last copy, and would erase it on its return. So it returns
    /// those instead, unless 2f+1 members of some group hold each slot.
    pub(super) fn find_legacies(&self) -> Result<Vec<(GroupId, SlotSet)>, Vec<NodeId>> {
        let State { map, identity, .. } = &self.state;
        let lacked = self.state.established().without(&identity.merged);
        let (mut found, mut silent, mut scarce) = (Vec::new(), Vec::new(), lacked.clone());
        for (group, members) in self.donors() {
            let (mut shown, mut declared) = (Vec::new(), 0);
            for member in members {
                match self.peers.standing(*member).filter(|it| it.map == map.digest()) {
                    _ if self.peers.overrides.declared.contains(member) => declared += 1,
                    Some(standing) => shown.extend(&standing.leftovers),
                    None => silent.push(*member),
                }
            }
            for (slots, holders) in split_by_holders(&lacked, &shown) {
                if holders + declared >= map.quorum() {
                    scarce = scarce.without(&slots);
                }
                found.extend((holders > 0).then_some((*group, slots)));
            }
        }
        if silent.is_empty() || scarce.count() == 0 { Ok(found) } else { Err(silent) }
    }

    /// Whether it has yet to merge what other groups have left over.
    pub(super) fn is_inheriting(&self) -> bool {
        self.donors().next().is_some()
            || [&self.state, &self.next].iter().any(|it| !it.legacies.is_empty())
    }

    /// Begins those merges once every group has answered, and ends each in turn.
    pub(super) fn review_legacies(&mut self) {
        let Ok(mut found) = self.find_legacies() else { return };
        let is_unheard = |mate| {
            self.peers.standing(mate).is_none() && !self.peers.overrides.declared.contains(&mate)
        };
        if !found.is_empty() && self.peers.mates().any(is_unheard) {
            return;
        }
        let mut legacies = self.state.legacies.clone();
        if self.sets.in_role(Role::Heir).any(|set| self.has_merged_outside(set)) {
            legacies.remove(0);
        }
        let has_asked = self.donors().next().is_some();
        self.peers.overrides.has_asked_donors |= has_asked;
        found.retain(|it| !legacies.contains(it));
        legacies.extend(found);
        if legacies != self.state.legacies {
            self.next.legacies = legacies;
            self.staging.state(&self.next);
        }
    }

    /// What it answers an heir about slots that it does not hold. It then counts as a lost disk, so that the heir
    /// can merge from every member of its group, however few of them hold the slots.
    pub(super) fn answer_heir(&self, request: Request) -> Reply {
        let page = |ends_listing| Body::Page(Page { ends_listing, ..Page::default() });
        let (namespaces, body) = match request {
            Request::Open(_) => (Vec::new(), page(false)),
            Request::Pull { again, entries, .. } => (again, page(entries > 0)),
            Request::Lookup { namespace, ids, .. } => (vec![namespace], Body::absent(ids.len())),
            Request::Fetch(..) | Request::Batches(_) => (Vec::new(), Body::Closed),
        };
        let report = |namespace| Report {
            namespace,
            stance: Stance::vacant(),
            evidence: Default::default(),
        };
        let incarnations = self.sessions.standing().incarnations.iter();
        Reply {
            epoch: self.state.map.epoch(),
            incarnations: incarnations.map(|it| (it.body.node, it.body.number)).collect(),
            reports: namespaces.into_iter().take(MAX_REPORTS).map(report).collect(),
            body,
        }
    }

    /// The peers whose standings it needs on account of leftovers, its own or theirs.
    pub(super) fn leftover_peers(&self) -> impl Iterator<Item = NodeId> {
        owners(&self.state).chain(self.donors()).flat_map(|(_, members)| members).copied()
    }
}
