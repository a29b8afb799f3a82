//! The keys that a replica has given away, and still holds.
//!
//! A settled map says that the new owners once had those keys. If disks have been restored since, the old
//! owners may have the only copies. So an old owner drops a slot only once 2f+1 of its owners vote on it,
//! and a group that is salvaged first merges what the other groups have left over.

use crate::map::{GroupId, NodeId, SLOTS, SlotSet};
use crate::replica::Replica;
use crate::replica::state::{Name, State};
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

    /// The peers whose standings it needs on account of leftovers.
    pub(super) fn leftover_peers(&self) -> impl Iterator<Item = NodeId> {
        owners(&self.state).flat_map(|(_, members)| members).copied()
    }
}
