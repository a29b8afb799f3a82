//! The passes of each set of slots, and which set a key is in.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Index, IndexMut, Range};

use smallvec::SmallVec;

use super::drops::Drops;
use super::duties::{Duty, Role};
use crate::pass::Passes;
use crate::{Origin, SessionId};
use quorate_protocol::map::{NodeId, SlotSet, slot};
use quorate_protocol::record::{Id, Key, Namespace};
use quorate_protocol::time::Micros;
use quorate_protocol::wire::{Refusal, RequestId};

/// A set's place among the sets. It changes when a state takes effect.
pub(crate) type SetId = usize;

pub(super) struct Set {
    pub(super) duty: Duty,
    pub(super) passes: Passes,
    /// No other set of this process has it.
    pub(super) serial: u64,
    /// Why the state in effect lets no client be answered, if it does not.
    pub(super) refusal: Option<Refusal>,
    /// The peers that its passes follow, each with its requests in flight and since when they have waited.
    pub(super) followed: BTreeMap<NodeId, VecDeque<(RequestId, Micros)>>,
    /// Its followers' sessions, each with the requests that it has yet to answer.
    pub(super) followers: BTreeMap<NodeId, (SessionId, VecDeque<RequestId>)>,
}

impl Set {
    pub(super) fn set_following(&mut self, peer: NodeId, is_wanted: bool) {
        if !is_wanted && self.followed.remove(&peer).is_some() {
            self.passes.disconnected(peer);
        } else if is_wanted && self.duty.follows(peer) && !self.followed.contains_key(&peer) {
            self.followed.insert(peer, VecDeque::new());
            self.passes.connected(peer);
        }
    }

    /// The oldest request in flight to a peer, and since when it has waited.
    pub(super) fn asked(&self, peer: NodeId) -> Option<(RequestId, Micros)> {
        self.followed.get(&peer)?.front().copied()
    }

    /// Takes up another duty for the same slots.
    pub(super) fn reassign(&mut self, duty: Duty) {
        if duty != self.duty {
            let peers = std::mem::take(&mut self.followed).into_keys();
            peers.for_each(|peer| self.passes.disconnected(peer));
            self.passes.regroup(duty.group.clone());
            self.duty = duty;
        }
    }

    fn check_votes(&self, namespace: &Namespace) -> Result<(), Refusal> {
        let is_merging = || (!self.passes.votes(namespace)).then_some(Refusal::CatchingUp);
        self.refusal.or_else(is_merging).map_or(Ok(()), Err)
    }
}

/// No slot is in two sets, and every set has every namespace.
#[derive(Default)]
pub(crate) struct Sets {
    pub(super) each: Vec<Set>,
    pub(super) namespaces: BTreeSet<Namespace>,
    /// The [guests](super::guests), which are not among those.
    pub(super) guests: BTreeSet<Namespace>,
    pub(super) last_serial: u64,
    /// Marks the cursors of them all. Newcomers go on from theirs when a switch splits the set that they follow.
    pub(super) issuer: Option<u64>,
    pub(super) drops: Drops,
    /// While the disk counts as a copy, only its group is answered.
    pub(crate) origin: Origin,
    /// Whether the operator has ended a restore of this disk since the replica started.
    pub(super) is_released: bool,
}

impl Sets {
    pub(crate) fn ids(&self) -> Range<SetId> {
        0..self.each.len()
    }

    pub(crate) fn slots(&self, set: SetId) -> &SlotSet {
        self.each[set].duty.slots()
    }

    pub(crate) fn holds_clients(&self) -> bool {
        self.origin != Origin::Own
    }

    /// The set that has `id`, whether or not the replica votes on it.
    pub(crate) fn keeper(&self, id: &Id) -> Option<SetId> {
        self.each.iter().position(|set| set.duty.slots().contains(slot(id)))
    }

    /// The set that has `key`, if the replica votes on it now.
    pub(crate) fn voter(&self, key: &Key) -> Result<SetId, Refusal> {
        let set = self.keeper(&key.id).ok_or(Refusal::Moved)?;
        self.check_set(set, &key.namespace).map(|()| set)
    }

    /// The same for many keys of one namespace.
    pub(crate) fn voters(
        &self,
        namespace: &Namespace,
        ids: impl Iterator<Item = Id>,
    ) -> Vec<Result<SetId, Refusal>> {
        let of_set = |set| self.check_set(set, namespace).map(|()| set);
        let sets: SmallVec<[_; 4]> = self.ids().map(of_set).collect();
        ids.map(|id| self.keeper(&id).map_or(Err(Refusal::Moved), |set| sets[set])).collect()
    }

    /// Whether the replica votes on a set's keys of one namespace.
    pub(crate) fn check_set(&self, set: SetId, namespace: &Namespace) -> Result<(), Refusal> {
        self.each[set].check_votes(namespace)?;
        if self.holds_clients() { Err(Refusal::CatchingUp) } else { Ok(()) }
    }

    /// Whether it votes on all of a namespace's keys in these slots.
    pub(crate) fn check_votes(
        &self,
        namespace: &Namespace,
        slots: &SlotSet,
    ) -> Result<(), Refusal> {
        let mut found = 0;
        for set in self.ids() {
            let shared = self.slots(set).intersection(slots).count();
            if shared > 0 {
                self.check_set(set, namespace)?;
            }
            found += shared;
        }
        if found == slots.count() { Ok(()) } else { Err(Refusal::Moved) }
    }

    /// Whether it may list those keys. A restored group's lists could leave out a key that an erased write then fills.
    pub(crate) fn check_lists(
        &self,
        namespace: &Namespace,
        slots: &SlotSet,
    ) -> Result<(), Refusal> {
        self.check_votes(namespace, slots)?;
        let mut asked =
            self.each.iter().filter(|it| it.duty.slots().intersection(slots).count() > 0);
        let is_restoring = asked.any(|set| set.passes.is_restoring(namespace));
        if is_restoring { Err(Refusal::CatchingUp) } else { Ok(()) }
    }

    /// When a commit must begin, as of the last poll.
    pub(crate) fn commit_by(&self) -> Micros {
        self.each.iter().map(|set| set.passes.commit_by()).fold(self.drops.commit_by(), Micros::min)
    }

    /// How many entries the passes and acceptors hold in memory.
    pub(crate) fn backlog(&self, namespace: &Namespace) -> [(&'static str, usize); 3] {
        let passes = || self.each.iter().map(|set| &set.passes);
        let acceptors = || passes().filter_map(|it| it.acceptor(namespace));
        [
            ("open writes", acceptors().map(|it| it.open_writes()).sum()),
            ("entries of acceptors", acceptors().map(|it| it.backlog()).sum()),
            ("entries of passes", passes().map(|it| it.backlog_of(namespace)).sum()),
        ]
    }

    pub(super) fn in_role(&self, role: Role) -> impl Iterator<Item = &Set> {
        self.each.iter().filter(move |set| set.duty.role == role)
    }

    /// The sets that it merges from groups that it is no member of.
    pub(super) fn outside(&self) -> impl Iterator<Item = &Set> {
        self.each.iter().filter(|set| set.duty.role.is_outside())
    }
}

impl Index<SetId> for Sets {
    type Output = Passes;

    fn index(&self, set: SetId) -> &Passes {
        &self.each[set].passes
    }
}

impl IndexMut<SetId> for Sets {
    fn index_mut(&mut self, set: SetId) -> &mut Passes {
        &mut self.each[set].passes
    }
}
