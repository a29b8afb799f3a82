//! The proposals whose bases are not yet superseded, and the room that they may take.
//!
//! An open proposal may have been chosen, so only a higher record or a closed generation removes it.
//! A namespace's proposals fill its room, and after that only a writer that adopts an abandoned
//! proposal can add one, in the reserve of the member that offered it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use crate::limits::Limits;
use crate::proposal::{Instance, Proposal, Reserve};
use crate::record::{Key, Namespace, Version};
use crate::time::Micros;

/// Gives the order in which instances were opened here. A higher ballot does not change it.
pub(super) type Serial = u64;

struct Entry {
    proposal: Proposal,
    serial: Serial,
    /// Present if it was accepted while its namespace had no room.
    reserve: Option<Reserve>,
}

/// What one namespace holds.
#[derive(Default)]
struct Holdings {
    /// Of all its proposals, including those in the reserve.
    bytes: usize,
    reserved: BTreeMap<Reserve, usize>,
    /// Each instance, and when its proposal counts as abandoned.
    oldest_first: BTreeMap<Serial, (Instance, Micros)>,
}

/// Where an accepted proposal goes: in a reserve, or with `None` in its namespace's room.
pub(super) type Room = Option<Reserve>;

pub(super) struct OpenProposals {
    limits: Limits,
    entries: BTreeMap<Instance, Entry>,
    /// Only for namespaces that have an open proposal.
    holdings: BTreeMap<Namespace, Holdings>,
    bytes: usize,
    last_serial: Serial,
}

impl OpenProposals {
    pub(super) fn new(limits: Limits) -> Self {
        let (entries, holdings) = Default::default();
        Self { limits, entries, holdings, bytes: 0, last_serial: 0 }
    }

    pub(super) fn bytes_of(&self, namespace: &Namespace) -> usize {
        self.holdings.get(namespace).map_or(0, |own| own.bytes)
    }

    pub(super) fn namespaces(&self) -> impl Iterator<Item = Namespace> {
        self.holdings.keys().copied()
    }

    pub(super) fn get(&self, key: Key, base: Version) -> Option<&Proposal> {
        self.entries.get(&(key, base)).map(|entry| &entry.proposal)
    }

    /// In the order of their instances.
    pub(super) fn after(&self, after: Option<Instance>) -> impl Iterator<Item = &Proposal> {
        let rest = self.entries.range((after.map_or(Unbounded, Excluded), Unbounded));
        rest.map(|(_, entry)| &entry.proposal)
    }

    /// In the order of their bases.
    pub(super) fn of_key(&self, key: Key) -> impl Iterator<Item = &Proposal> {
        let rest = self.entries.range((key, Version::ABSENT)..).map(|(_, entry)| &entry.proposal);
        rest.take_while(move |proposal| proposal.key == key)
    }

    /// A namespace's proposals, oldest first, each with the time at which it counts as abandoned.
    pub(super) fn oldest_first(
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
        self.bytes < self.limits.total_proposal_bytes / 16 * (16 - doublings)
    }

    /// Whether a namespace may add a proposal of this weight without the reserve.
    pub(super) fn has_room(&self, namespace: &Namespace, weight: usize) -> bool {
        let held = self.bytes_of(namespace);
        held < self.limits.open_proposal_bytes && self.fits_in_total(held + weight)
    }

    /// Where `proposal` can go, if anywhere. An adopter's accept names a `reserve`.
    pub(super) fn room_for(&self, proposal: &Proposal, reserve: Option<Reserve>) -> Option<Room> {
        let (namespace, weight) = (proposal.key.namespace, proposal.weight());
        match self.entries.get(&proposal.instance()) {
            // An open instance can always be finished with a proposal that is no larger.
            Some(held) if weight <= held.proposal.weight() => Some(held.reserve),
            _ if self.has_room(&namespace, weight) => Some(None),
            Some(held) if held.reserve.is_some_and(|own| own.is_oldest) => Some(held.reserve),
            _ => reserve
                .filter(|reserve| self.reserve_has_room(&namespace, reserve, weight))
                .map(Some),
        }
    }

    /// A member's oldest proposal has a place of its own, whatever its size. That alone makes sure
    /// that a backlog drains. The room for the rest of its offer makes it drain quickly.
    fn reserve_has_room(&self, namespace: &Namespace, reserve: &Reserve, weight: usize) -> bool {
        let reserved = self.holdings.get(namespace).and_then(|own| own.reserved.get(reserve));
        let held = reserved.copied().unwrap_or(0);
        let is_free = if reserve.is_oldest { held == 0 } else { held < self.limits.offer_bytes };
        is_free && self.fits_in_total(held + weight)
    }

    /// Keeps `proposal` in place of any other in its instance. If the instance is new here, it
    /// counts as abandoned from `due`.
    pub(super) fn insert(&mut self, proposal: Proposal, reserve: Room, due: Micros) {
        let instance = proposal.instance();
        let (serial, due) = self.take(&instance).map_or((self.last_serial + 1, due), |old| old.1);
        self.last_serial = self.last_serial.max(serial);
        let own = self.holdings.entry(proposal.key.namespace).or_default();
        own.oldest_first.insert(serial, (instance, due));
        own.bytes += proposal.weight();
        if let Some(reserve) = reserve {
            *own.reserved.entry(reserve).or_default() += proposal.weight();
        }
        self.bytes += proposal.weight();
        self.entries.insert(instance, Entry { proposal, serial, reserve });
    }

    pub(super) fn remove(&mut self, instance: &Instance) -> Option<Proposal> {
        self.take(instance).map(|(proposal, _)| proposal)
    }

    fn take(&mut self, instance: &Instance) -> Option<(Proposal, (Serial, Micros))> {
        let Entry { proposal, serial, reserve } = self.entries.remove(instance)?;
        let namespace = instance.0.namespace;
        let own = self.holdings.get_mut(&namespace).expect("every entry is counted");
        let (_, due) = own.oldest_first.remove(&serial).expect("every entry has its place");
        own.bytes -= proposal.weight();
        if let Some(reserved) = reserve.and_then(|reserve| own.reserved.get_mut(&reserve)) {
            *reserved -= proposal.weight();
        }
        if own.oldest_first.is_empty() {
            self.holdings.remove(&namespace);
        }
        self.bytes -= proposal.weight();
        Some((proposal, (serial, due)))
    }
}
