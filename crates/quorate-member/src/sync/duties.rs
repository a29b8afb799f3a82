//! Which sets of slots a map gives a replica, and which group it follows for each.
//!
//! Slots share a set if they have the same old group and the same new one. So all members of a group agree on
//! its sets, and a settled map leaves each with one.

use std::collections::BTreeSet;

use crate::pass;
use crate::state::State;
use quorate_protocol::formats::horizon::Scope;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{GroupId, NodeId, Phase, SLOTS, SlotSet};

/// What a replica is to a set of slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// It votes on them, in each namespace that it has merged.
    Owner,
    /// It is copying them from their old group, or making its last merge from that.
    Newcomer,
    /// It has voted on them, and their new owners merge from it.
    Leaver,
    /// It holds them although the map no longer asks for that.
    Donor,
    /// It is being salvaged, and merges them from their donors first.
    Heir,
}

impl Role {
    /// Whether it follows a group that it is no member of.
    pub(super) fn is_outside(self) -> bool {
        matches!(self, Self::Newcomer | Self::Heir)
    }

    /// The condition of a set in this role, in a replica that is in `condition`. A donor votes no more, so it
    /// has nothing to prove. It has nobody to merge from either.
    pub(super) fn condition(self, condition: Condition) -> Condition {
        match (self, condition) {
            (Self::Donor, Condition::Unproven) => Condition::Voting,
            _ => condition,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Duty {
    pub(super) node: NodeId,
    pub(super) role: Role,
    /// The group that it follows.
    pub(super) id: GroupId,
    pub(super) group: pass::Group,
}

impl Duty {
    pub(super) fn slots(&self) -> &SlotSet {
        &self.group.scope.slots
    }

    /// Names the set in notes and requests.
    pub(super) fn first_slot(&self) -> u16 {
        self.slots().first().expect("no set is empty")
    }

    pub(super) fn members(&self) -> impl Iterator<Item = NodeId> {
        self.group.scope.members.iter().map(|(node, _)| *node)
    }

    /// Whether it must wait for a rebuild. A copy could take the room that the slots which the replica serves need.
    pub(super) fn is_put_off(&self, state: &State) -> bool {
        self.role == Role::Newcomer
            && state.identity.condition == Condition::Lost
            && matches!(state.map.phase, Phase::Copying { .. })
            && state.map.layout.group_with(self.node).is_some()
    }

    pub(super) fn follows(&self, peer: NodeId) -> bool {
        self.role != Role::Donor && self.group.scope.member(peer).is_some()
    }
}

pub(super) fn duties(state: &State) -> Vec<Duty> {
    let (map, Some(node)) = (&state.map, state.me) else { return Vec::new() };
    let (old, new) = match &map.phase {
        Phase::Settled => (&map.layout, &map.layout),
        Phase::Copying { next } => (&map.layout, next),
        Phase::Switching { previous, .. } => (previous, &map.layout),
    };
    let legacy = state.legacies.first();
    let kept = legacy.iter().fold(state.kept(), |kept, (_, slots)| kept.without(slots));
    let route = |slot: usize| (old.slots[slot], map.layout.slots[slot]);
    let routes = BTreeSet::from_iter((0..SLOTS).filter(|slot| kept.contains(*slot)).map(route));
    let duty = |(from, to): (GroupId, GroupId)| {
        let slots = SlotSet::from_fn(|slot| kept.contains(slot) && route(slot) == (from, to));
        let was_member = old.members(from).contains(&node);
        let role = match map.layout.members(to).contains(&node) {
            true if was_member || state.identity.merged.covers(&slots) => Role::Owner,
            false if was_member => Role::Leaver,
            _ => Role::Newcomer,
        };
        let phase = match (&map.phase, role) {
            (Phase::Switching { .. }, Role::Leaver | Role::Newcomer) => {
                let staying = old.members(from).iter().filter(|it| new.members(to).contains(it));
                pass::Phase::Switched { staying: staying.copied().collect() }
            }
            _ => pass::Phase::Serving,
        };
        let (layout, id) = if role == Role::Owner { (&map.layout, to) } else { (old, from) };
        let before = Scope::of(map, old, from, SlotSet::from_fn(|slot| old.slots[slot] == from));
        // A member that stays counts only with its horizon, which the new group may have raised since.
        let after =
            (role == Role::Newcomer).then(|| Scope::of(map, &map.layout, to, slots.clone()));
        let other_scopes = [before].into_iter().chain(after).collect();
        let (epoch, scope) = (map.epoch(), Scope::of(map, layout, id, slots));
        let members = layout.members(id).iter().copied();
        let swapped_in = members.filter(|it| map.may_be_swapped_in(*it)).collect();
        let group = pass::Group { epoch, scope, other_scopes, phase, swapped_in };
        Duty { node, role, id, group }
    };
    let settled = |role, id, slots: &SlotSet| {
        let (epoch, scope) = (map.epoch(), Scope::of(map, &map.layout, id, slots.clone()));
        let phase = pass::Phase::Switched { staying: Vec::new() };
        Duty {
            node,
            role,
            id,
            group: pass::Group {
                epoch,
                scope,
                other_scopes: Vec::new(),
                phase,
                swapped_in: Vec::new(),
            },
        }
    };
    let own = map.layout.group_with(node).filter(|_| state.leftovers.count() > 0);
    let donor = own.map(|own| settled(Role::Donor, own, &state.leftovers));
    let heir = legacy.map(|(donors, slots)| settled(Role::Heir, *donors, slots));
    routes.into_iter().map(duty).chain(donor).chain(heir).collect()
}
