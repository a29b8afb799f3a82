//! The keys that a replica has given away, and still holds.
//!
//! A settled map says that the new owners once had those keys. If disks have been restored since, the old
//! owners may have the only copies. So an old owner drops a slot only once 2f+1 of its owners vote on it,
//! and a group that is salvaged first merges what the other groups have left over.

use super::peers::Follower;
use crate::map::{GroupId, Map, NodeId, SLOTS, SlotSet};
use crate::replica::Replica;
use crate::replica::state::{MAPS_IN_A_CHANGE, Name, State};
use crate::storage::Storage;

/// The slots that a replica holds although the map gives it none of them.
pub(crate) struct Leftovers(SlotSet);

impl Leftovers {
    pub(crate) fn new(slots: Option<SlotSet>) -> Self {
        Self(slots.unwrap_or_else(|| SlotSet::from_fn(|_| false)))
    }

    pub(crate) fn slots(&self) -> &SlotSet {
        &self.0
    }

    /// The groups that own them under `map`.
    fn owners<'a>(&self, map: &'a Map) -> impl Iterator<Item = (&'a GroupId, &'a Vec<NodeId>)> {
        let owns = |group| (0..SLOTS).any(|s| self.0.contains(s) && map.layout.slots[s] == group);
        map.layout.groups.iter().filter(move |(group, _)| self.0.count() > 0 && owns(**group))
    }
}

impl<S: Storage> Replica<S> {
    /// Adds those of `before` that the staged map takes away.
    pub(crate) fn keep_leftovers_of(&mut self, before: &SlotSet) {
        let (held, kept) = (self.leftovers.0.union(before), self.next.kept());
        self.set_leftovers(SlotSet::from_fn(|slot| held.contains(slot) && !kept.contains(slot)));
    }

    fn set_leftovers(&mut self, slots: SlotSet) {
        if slots != self.leftovers.0 {
            let name = Name::Leftovers;
            let note = if slots.count() > 0 { name.set(&slots) } else { name.delete() };
            self.staging.replace_note(self.now.steady, note);
            self.leftovers.0 = slots;
        }
    }

    /// Drops the leftovers whose owners vote on them.
    pub(crate) fn review_leftovers(&mut self) {
        let map = self.state.map.clone();
        let votes = |peer: &&NodeId| {
            let standing = self.followers.get(**peer).and_then(|it| it.standing.as_ref());
            standing.is_some_and(|it| it.map == map.digest() && it.is_voting() && !it.adopting)
        };
        let safe: Vec<GroupId> = (self.leftovers.owners(&map))
            .filter(|(_, members)| members.iter().filter(votes).count() >= map.quorum())
            .map(|(group, _)| *group)
            .collect();
        if !safe.is_empty() && !self.staging.is_changing_state() {
            let stays = |s| self.leftovers.0.contains(s) && !safe.contains(&map.layout.slots[s]);
            self.set_leftovers(SlotSet::from_fn(stays));
            self.take_up_duties();
        }
    }

    /// The groups that may have left over some of its keys, while it is being salvaged.
    pub(super) fn donors(&self) -> impl Iterator<Item = &Vec<NodeId>> {
        let State { map, me, .. } = &self.state;
        let is_needed =
            self.followers.salvaging && !self.state.is_voting() && map.epoch() > MAPS_IN_A_CHANGE;
        let own = me.and_then(|me| map.layout.group_with(me));
        let others = map.layout.groups.iter().filter(move |(group, _)| Some(**group) != own);
        others.filter(move |_| is_needed).map(|(_, members)| members)
    }

    /// Whether it has all that a member of those groups has left over.
    pub(super) fn has_leftovers_of(&self, peer: NodeId) -> bool {
        let standing = self.followers.get(peer).and_then(|follower| follower.standing.as_ref());
        standing.is_some_and(|it| it.map == self.state.map.digest() && !it.has_leftovers)
            || self.merged_from(peer).is_some()
    }

    /// The peers whose standings it needs on account of leftovers, its own or theirs.
    pub(super) fn leftover_peers(&self) -> impl Iterator<Item = NodeId> {
        let owners = self.leftovers.owners(&self.state.map).flat_map(|(_, members)| members);
        owners.chain(self.donors().flatten()).copied()
    }

    /// Whether it needs more of a peer than its standing.
    pub(super) fn pulls_from(&self, follower: &Follower) -> bool {
        let has_peer = |members: &Vec<NodeId>| members.contains(&follower.peer);
        let has_leftovers = follower.standing.as_ref().is_some_and(|it| it.has_leftovers);
        self.followers.is_mate(follower.peer)
            || self.sources.iter().any(has_peer)
            || has_leftovers && self.donors().any(has_peer)
    }
}
