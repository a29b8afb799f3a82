//! The proposals whose bases are not yet superseded, and the room that they may take.
//!
//! An open proposal may have been chosen, so only a higher record or a closed generation removes it.
//! A namespace's proposals fill its room, and after that only a writer that adopts an abandoned
//! proposal can add one, in the reserve of the member that offered it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use crate::limits::Limits;
use crate::map::NodeId;
use crate::proposal::{Instance, Proposal, Reserve};
use crate::record::{Key, MAX_CIPHERTEXT, Namespace, Version};
use crate::time::Micros;

/// Gives the order in which instances were opened here. A higher ballot does not change it.
pub(crate) type Serial = u64;

/// What a proposal is charged to, within its namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Room {
    /// Nothing in particular, as when it was found on the disk.
    Ordinary,
    /// It was accepted since the replica started, without a reserve.
    Accepted,
    Reserve(Reserve),
    /// This peer listed it in a merge.
    Merged(NodeId),
}

struct Entry {
    proposal: Proposal,
    serial: Serial,
    room: Room,
}

/// What one namespace holds.
#[derive(Default)]
struct Holdings {
    bytes: usize,
    /// Those of them that are in reserves.
    reserved: usize,
    rooms: BTreeMap<Room, usize>,
    /// Each instance, and when its proposal counts as abandoned.
    oldest_first: BTreeMap<Serial, (Instance, Micros)>,
}

impl Holdings {
    /// What it takes of the room that namespaces share. A merge brings the union of the peers'
    /// proposals, and other namespaces must not pay for that.
    fn shared(&self, limits: &Limits) -> usize {
        (self.bytes - self.reserved).min(limits.open_proposal_bytes) + self.reserved
    }
}

pub(crate) struct OpenProposals {
    limits: Limits,
    entries: BTreeMap<Instance, Entry>,
    /// Only for namespaces that have an open proposal.
    holdings: BTreeMap<Namespace, Holdings>,
    bytes: usize,
    /// The sum of [`Holdings::shared`].
    shared: usize,
    last_serial: Serial,
}

impl OpenProposals {
    pub(crate) fn new(limits: Limits) -> Self {
        let (entries, holdings) = Default::default();
        Self { limits, entries, holdings, bytes: 0, shared: 0, last_serial: 0 }
    }

    pub(crate) fn bytes_of(&self, namespace: &Namespace) -> usize {
        self.holdings.get(namespace).map_or(0, |own| own.bytes)
    }

    pub(crate) fn namespaces(&self) -> impl Iterator<Item = Namespace> {
        self.holdings.keys().copied()
    }

    pub(crate) fn get(&self, key: Key, base: Version) -> Option<&Proposal> {
        self.entries.get(&(key, base)).map(|entry| &entry.proposal)
    }

    /// In the order of their instances.
    pub(crate) fn after(&self, after: Option<Instance>) -> impl Iterator<Item = &Proposal> {
        let rest = self.entries.range((after.map_or(Unbounded, Excluded), Unbounded));
        rest.map(|(_, entry)| &entry.proposal)
    }

    /// In the order of their bases.
    pub(crate) fn of_key(&self, key: Key) -> impl Iterator<Item = &Proposal> {
        let rest = self.entries.range((key, Version::ABSENT)..).map(|(_, entry)| &entry.proposal);
        rest.take_while(move |proposal| proposal.key == key)
    }

    /// A namespace's proposals, oldest first, each with the time at which it counts as abandoned.
    pub(crate) fn oldest_first(
        &self,
        namespace: &Namespace,
    ) -> impl Iterator<Item = (Serial, Micros, &Proposal)> {
        let order = self.holdings.get(namespace).into_iter().flat_map(|own| &own.oldest_first);
        order.map(|(&serial, (instance, due))| (serial, *due, &self.entries[instance].proposal))
    }

    /// Whether all namespaces together leave room for one that would then hold `held` bytes.
    ///
    /// Each doubling of `held`, from a thousandth of a namespace's room, closes a further sixteenth
    /// of the total to it. So namespaces that hoard proposals stop long before those that hold few.
    fn fits_in_total(&self, held: usize) -> bool {
        let thousandths = (held.saturating_mul(1024) / self.limits.open_proposal_bytes).min(1023);
        let doublings = (usize::BITS - thousandths.leading_zeros()) as usize;
        self.shared < self.limits.total_proposal_bytes / 16 * (16 - doublings)
            && self.bytes < self.limits.max_proposal_bytes
    }

    /// Whether a proposal of this weight fits in its namespace's room.
    pub(crate) fn has_room(&self, namespace: &Namespace, weight: usize) -> bool {
        let held = self.bytes_of(namespace);
        held < self.limits.open_proposal_bytes && self.fits_in_total(held + weight)
    }

    /// Whether a proposal of this weight may be accepted without a reserve. A restart or a merge can
    /// leave a namespace far over its room, and a few updates need not wait for all that to drain.
    pub(crate) fn may_accept(&self, namespace: &Namespace, weight: usize) -> bool {
        let few = self.limits.offer_bytes.min(self.limits.open_proposal_bytes);
        self.has_room(namespace, weight) || {
            let accepted = self.bytes_in(namespace, Room::Accepted) + weight;
            accepted < few && self.fits_in_total(accepted)
        }
    }

    fn bytes_in(&self, namespace: &Namespace, room: Room) -> usize {
        self.holdings.get(namespace).and_then(|own| own.rooms.get(&room)).copied().unwrap_or(0)
    }

    /// Where an accepted proposal can go, if anywhere. An adopter's accept names a `reserve`.
    pub(crate) fn room_for(&self, proposal: &Proposal, reserve: Option<Reserve>) -> Option<Room> {
        let (namespace, weight) = (proposal.key.namespace, proposal.weight());
        match self.entries.get(&proposal.instance()) {
            // An open instance can always be finished with a proposal that is no larger.
            Some(held) if weight <= held.proposal.weight() => Some(held.room),
            _ if self.may_accept(&namespace, weight) => Some(Room::Accepted),
            Some(&Entry { room: room @ Room::Reserve(own), .. }) if own.is_oldest => Some(room),
            _ => reserve.filter(|r| self.reserve_fits(&namespace, *r, weight)).map(Room::Reserve),
        }
    }

    /// Whether a register may take `proposal`. Its one record needs little room, and with a
    /// namespace's, one owner could leave more on the members than a merge can take.
    pub(crate) fn fits_in_register(&self, proposal: &Proposal) -> bool {
        let held = self.get(proposal.key, proposal.bid.base);
        self.bytes_of(&proposal.key.namespace) <= self.limits.open_proposal_bytes / 32
            || held.is_some_and(|held| proposal.weight() <= held.weight())
    }

    /// A member's oldest proposal has a place of its own, whatever its size. That alone makes sure
    /// that a backlog drains. The room for the rest of its offer makes it drain quickly.
    fn reserve_fits(&self, namespace: &Namespace, reserve: Reserve, weight: usize) -> bool {
        let held = self.bytes_in(namespace, Room::Reserve(reserve));
        let is_free =
            if reserve.is_oldest { held == 0 } else { held + weight <= self.limits.offer_bytes };
        is_free && self.fits_in_total(held + weight)
    }

    /// Whether a merge may take one more of a namespace's proposals from `peer`.
    ///
    /// A liar with a writer's key has any number to give. An honest peer has its own, and those
    /// that it once merged. Of the latter, only f members' sets can't be had from other peers too.
    pub(crate) fn may_merge(&self, namespace: &Namespace, peer: NodeId, faults: usize) -> bool {
        let Limits { open_proposal_bytes, offer_bytes, max_proposal_bytes, .. } = self.limits;
        let reserves = (3 * faults + 1) * (offer_bytes + MAX_CIPHERTEXT);
        let one_member = open_proposal_bytes + MAX_CIPHERTEXT + reserves;
        self.bytes_in(namespace, Room::Merged(peer)) < (faults + 1) * one_member
            && self.bytes < max_proposal_bytes / 16 * 15
    }

    /// Notes that `peer` has listed an instance. If another was charged for it, the one with more
    /// to spare now is, so that the first to answer does not pay for what all of them hold.
    pub(crate) fn listed_by(&mut self, instance: &Instance, peer: NodeId) {
        let (namespace, room) = (instance.0.namespace, Room::Merged(peer));
        if let Some(&Entry { room: other @ Room::Merged(_), .. }) = self.entries.get(instance)
            && self.bytes_in(&namespace, room) < self.bytes_in(&namespace, other)
        {
            self.move_to(instance, room);
        }
    }

    pub(crate) fn move_to(&mut self, instance: &Instance, room: Room) {
        if let Some(proposal) = self.get(instance.0, instance.1).cloned() {
            self.insert(proposal, room, 0);
        }
    }

    /// Keeps `proposal` in place of any other in its instance. If the instance is new here, it
    /// counts as abandoned from `due`.
    pub(crate) fn insert(&mut self, proposal: Proposal, room: Room, due: Micros) {
        let instance = proposal.instance();
        let (serial, due) = self.take(&instance).map_or((self.last_serial + 1, due), |old| old.1);
        self.last_serial = self.last_serial.max(serial);
        let own = self.count(&proposal, room, |bytes, weight| *bytes += weight);
        own.oldest_first.insert(serial, (instance, due));
        self.entries.insert(instance, Entry { proposal, serial, room });
    }

    pub(crate) fn remove(&mut self, instance: &Instance) -> Option<Proposal> {
        self.take(instance).map(|(proposal, _)| proposal)
    }

    fn take(&mut self, instance: &Instance) -> Option<(Proposal, (Serial, Micros))> {
        let Entry { proposal, serial, room } = self.entries.remove(instance)?;
        let own = self.count(&proposal, room, |bytes, weight| *bytes -= weight);
        let (_, due) = own.oldest_first.remove(&serial).expect("every entry has its place");
        if own.oldest_first.is_empty() {
            self.holdings.remove(&instance.0.namespace);
        }
        Some((proposal, (serial, due)))
    }

    /// Applies `change` to every sum that a proposal is part of, and returns its namespace's.
    fn count(
        &mut self,
        proposal: &Proposal,
        room: Room,
        change: impl Fn(&mut usize, usize),
    ) -> &mut Holdings {
        let own = self.holdings.entry(proposal.key.namespace).or_default();
        self.shared -= own.shared(&self.limits);
        let reserved = matches!(room, Room::Reserve(_)).then_some(&mut own.reserved);
        let in_room = own.rooms.entry(room).or_default();
        let sums = [&mut self.bytes, &mut own.bytes, in_room].into_iter().chain(reserved);
        sums.for_each(|bytes| change(bytes, proposal.weight()));
        self.shared += own.shared(&self.limits);
        own
    }
}
