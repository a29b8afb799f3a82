//! The proposals whose bases are not yet superseded, and the room that they may take.
//!
//! An open proposal may have been chosen, so only a higher record or a closed generation removes it.
//! A namespace's proposals fill its room, and after that only a writer that adopts an abandoned
//! proposal can add one, in the reserve of the member that offered it. So can a rotation's sweep.

use std::collections::BTreeMap;
use std::sync::Arc;

use smallvec::SmallVec;

use super::held::{HeldProposal, in_order};
use super::key_table::KeyTable;
use super::logged::LoggedBatches;
use crate::batch::{BatchEntry, HashedBatch};
use crate::composite::MAX_BYTES;
use crate::crypto::Verified;
use crate::fact::{Fact, Topic};
use crate::limits::Limits;
use crate::map::NodeId;
use crate::proposal::{Bid, Instance, Proposal, Reserve};
use crate::record::{Key, MAX_CIPHERTEXT, Namespace, Version};
use crate::replica::log::staging::Note;
use crate::replica::state::Name;
use crate::table::hasher;
use crate::time::{Micros, SECOND};

/// By this long after a replica's start, no writer still acts on an offer from before it. A writer
/// gives an offer up after 60 s.
const OUTDATED_OFFERS_END: Micros = 120 * SECOND;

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
    /// A rotation's sweep proposed it when there was no other room.
    Sweep,
}

struct Entry {
    proposal: HeldProposal,
    serial: Serial,
    room: Room,
    /// Whether the replica has voted for it in its present epoch and incarnation, and says so.
    is_claimed: bool,
}

fn name((key, base): Instance) -> Name {
    Name::Fact(Topic::Proposal(key, base))
}

/// What one namespace holds.
#[derive(Default)]
struct Holdings {
    bytes: usize,
    /// Those of them that are in reserves.
    reserved: usize,
    rooms: BTreeMap<Room, usize>,
    /// Each instance whose proposal has left its batch, and when that counts as abandoned.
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
    /// Each key's, in the order of their bases.
    entries: KeyTable<SmallVec<[Entry; 1]>>,
    batches: LoggedBatches,
    /// The changes that the disk needs, for the replica to stage.
    pub(crate) notes: Vec<Note>,
    /// Only for namespaces that have an open proposal.
    holdings: BTreeMap<Namespace, Holdings>,
    bytes: usize,
    /// The sum of [`Holdings::shared`].
    shared: usize,
    last_serial: Serial,
    /// When to empty the reserves. The first sweep sets it.
    reserves_lapse: Option<Micros>,
    /// A lower limit on each namespace's, for a disk that has little room.
    pub(crate) disk_limit: usize,
}

impl OpenProposals {
    pub(crate) fn new(limits: Limits, seed: u64) -> Self {
        let (entries, (batches, notes, holdings)) =
            (KeyTable::new(hasher(seed)), Default::default());
        Self {
            limits,
            entries,
            batches,
            notes,
            holdings,
            bytes: 0,
            shared: 0,
            last_serial: 0,
            reserves_lapse: None,
            disk_limit: usize::MAX,
        }
    }

    pub(crate) fn bytes_of(&self, namespace: &Namespace) -> usize {
        self.holdings.get(namespace).map_or(0, |own| own.bytes)
    }

    pub(crate) fn namespaces(&self) -> impl Iterator<Item = Namespace> {
        self.holdings.keys().copied()
    }

    /// A hint that this key is about to be looked up.
    pub(crate) fn prefetch(&self, key: &Key) {
        if self.entries.len() > 0 {
            self.entries.prefetch(key);
        }
    }

    /// Gives back the room that a burst took.
    pub(crate) fn sweep(&mut self, now: Micros) {
        self.entries.retain(|_, _| true);
        if now >= *self.reserves_lapse.get_or_insert(now + OUTDATED_OFFERS_END) {
            self.reserves_lapse = Some(Micros::MAX);
            self.empty_reserves();
        }
    }

    /// Counts the reserves' proposals as ordinary ones, as a start does.
    ///
    /// A writer that has not noticed a member's restart may fill that member's place with a proposal
    /// that is no longer its oldest. Doing this only once keeps a bound on what the reserves let in.
    fn empty_reserves(&mut self) {
        let entries = self.entries.values().flatten();
        let reserved = entries.filter(|entry| matches!(entry.room, Room::Reserve(_)));
        for instance in Vec::from_iter(reserved.map(|entry| entry.proposal.instance())) {
            self.move_to(&instance, Room::Ordinary);
        }
    }

    fn entries_of(&self, key: &Key) -> &[Entry] {
        self.entries.get(key).map_or(&[], |entries| entries)
    }

    fn entry(&self, (key, base): &Instance) -> Option<&Entry> {
        let entries = self.entries_of(key);
        place(entries, base).ok().map(|place| &entries[place])
    }

    pub(crate) fn get(&self, instance: &Instance) -> Option<&HeldProposal> {
        self.entry(instance).map(|entry| &entry.proposal)
    }

    /// In no order.
    pub(crate) fn all(&self) -> impl Iterator<Item = &HeldProposal> {
        self.entries.values().flatten().map(|entry| &entry.proposal)
    }

    /// The first `limit` after `after`, in the order of their instances.
    pub(crate) fn after(
        &self,
        after: Option<Instance>,
        limit: usize,
    ) -> impl Iterator<Item = Proposal> {
        in_order(self.all().map(|held| (held.instance(), held)), after, limit)
    }

    /// In the order of their bases.
    pub(crate) fn of_key(&self, key: &Key) -> impl Iterator<Item = &HeldProposal> {
        self.entries_of(key).iter().map(|entry| &entry.proposal)
    }

    /// That of the key's proposal with the lowest base.
    pub(crate) fn first_bid(&self, key: &Key) -> Option<Bid> {
        self.of_key(key).next().map(HeldProposal::bid)
    }

    /// A version that the key's record does not exceed, if an open proposal shows one. The record was
    /// checked when the proposal came, and a higher one would have superseded it since.
    pub(crate) fn bound(&self, key: &Key) -> Option<Version> {
        let checked = self.entries_of(key).iter().find(|entry| entry.room != Room::Ordinary);
        checked.map(|entry| entry.proposal.bid().base)
    }

    /// Notes the vote for an accept. Returns false if the proposal is open, and the key has too many
    /// for the next proposer to build on it.
    pub(crate) fn claim(&mut self, key: &Key, bid: Bid) -> bool {
        let Some(entries) = self.entries.get_mut(key) else { return true };
        let bytes: usize = entries.iter().map(|entry| entry.proposal.weight()).sum();
        let voted = entries.iter_mut().find(|entry| entry.proposal.bid() == bid);
        voted.is_none_or(|entry| {
            entry.is_claimed = bytes <= self.limits.chain_bytes;
            entry.is_claimed
        })
    }

    /// The last of the key's proposals that it has claimed.
    pub(crate) fn claimed(&self, key: &Key) -> Option<Bid> {
        self.entries_of(key)
            .iter()
            .rfind(|entry| entry.is_claimed)
            .map(|entry| entry.proposal.bid())
    }

    /// Accepts count together only within one epoch and incarnation.
    pub(crate) fn disown_claims(&mut self) {
        self.entries
            .iter_mut()
            .flat_map(|(_, entries)| entries)
            .for_each(|entry| entry.is_claimed = false);
    }

    /// A namespace's proposals that have left their batches, oldest first, each with the time at which
    /// it counts as abandoned.
    pub(crate) fn oldest_first(
        &self,
        namespace: &Namespace,
    ) -> impl Iterator<Item = (Serial, Micros, &HeldProposal)> {
        let order = self.holdings.get(namespace).into_iter().flat_map(|own| &own.oldest_first);
        order.filter_map(|(&serial, (instance, due))| Some((serial, *due, self.get(instance)?)))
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
        held < self.limits.open_proposal_bytes.min(self.disk_limit)
            && self.fits_in_total(held + weight)
    }

    /// Whether a proposal of this weight may be accepted without a reserve. A restart or a merge can
    /// leave a namespace far over its room, and a few updates need not wait for all that to drain.
    pub(crate) fn may_accept(&self, namespace: &Namespace, weight: usize) -> bool {
        let few = self.limits.offer_bytes.min(self.limits.open_proposal_bytes).min(self.disk_limit);
        self.has_room(namespace, weight) || {
            let accepted = self.bytes_in(namespace, Room::Accepted) + weight;
            accepted < few && self.fits_in_total(accepted)
        }
    }

    fn bytes_in(&self, namespace: &Namespace, room: Room) -> usize {
        self.holdings.get(namespace).and_then(|own| own.rooms.get(&room)).copied().unwrap_or(0)
    }

    /// Where an accepted proposal can go, if anywhere. An adopter's accept names a `reserve`.
    pub(crate) fn room_for(
        &self,
        proposal: &HeldProposal,
        reserve: Option<Reserve>,
    ) -> Option<Room> {
        let (namespace, weight) = (proposal.key().namespace, proposal.weight());
        match self.entry(&proposal.instance()) {
            // An open instance can always be finished with a proposal that is no larger.
            Some(held) if weight <= held.proposal.weight() => Some(held.room),
            _ if self.may_accept(&namespace, weight) => Some(Room::Accepted),
            Some(&Entry { room: room @ Room::Reserve(own), .. }) if own.is_oldest => Some(room),
            _ => reserve.filter(|r| self.reserve_fits(&namespace, *r, weight)).map(Room::Reserve),
        }
    }

    /// The further room that a rotation's sweep has. It is as large as what a sweep keeps in flight.
    pub(crate) fn room_for_sweep(&self, proposal: &HeldProposal) -> Option<Room> {
        let bytes = self.bytes_in(&proposal.key().namespace, Room::Sweep) + proposal.weight();
        (bytes <= MAX_BYTES && self.fits_in_total(bytes)).then_some(Room::Sweep)
    }

    /// Whether a register may take `proposal`. Its one record needs little room, and with a
    /// namespace's, one owner could leave more on the members than a merge can take.
    pub(crate) fn fits_in_register(&self, proposal: &HeldProposal) -> bool {
        let held = self.get(&proposal.instance());
        self.bytes_of(&proposal.key().namespace) <= self.limits.open_proposal_bytes / 32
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
        if let Some(&Entry { room: other @ Room::Merged(_), .. }) = self.entry(instance)
            && self.bytes_in(&namespace, room) < self.bytes_in(&namespace, other)
        {
            self.move_to(instance, room);
        }
    }

    /// Charges a proposal that is not in a batch to another room.
    pub(crate) fn move_to(&mut self, instance @ (key, base): &Instance, room: Room) {
        let Some(entries) = self.entries.get_mut(key) else { return };
        let Ok(place) = place(entries, base) else { return };
        let (old, weight) = (entries[place].room, entries[place].proposal.weight());
        entries[place].room = room;
        self.count(instance.0.namespace, room, |bytes| *bytes += weight);
        self.count(instance.0.namespace, old, |bytes| *bytes -= weight);
    }

    /// Keeps `proposal` in place of any other in its instance, and gives it a note of its own. If the
    /// instance is new here, it counts as abandoned from `due`.
    pub(crate) fn insert(&mut self, proposal: Proposal, room: Room, due: Micros) {
        let note = name(proposal.instance()).set(&Fact::Proposal(Box::new(proposal.clone())));
        self.insert_logged(proposal, room, due);
        self.notes.push(note);
    }

    /// The same, for a proposal whose own note is on the disk.
    pub(crate) fn insert_logged(&mut self, proposal: Proposal, room: Room, due: Micros) {
        let instance = proposal.instance();
        let old = self.take(&instance);
        let serial = old.as_ref().map_or(self.last_serial + 1, |(entry, _)| entry.serial);
        let due = old.and_then(|(_, due)| due).unwrap_or(due);
        let own = self.add(HeldProposal::alone(proposal), serial, room);
        own.oldest_first.insert(serial, (instance, due));
    }

    /// The serial of the last instance that was opened.
    pub(crate) fn last_serial(&self) -> Serial {
        self.last_serial
    }

    /// Opens an instance with a proposal that stays in its batch. [`Self::log_batch`] must follow.
    pub(crate) fn insert_in_batch(&mut self, proposal: HeldProposal) {
        self.add(proposal, self.last_serial + 1, Room::Accepted);
    }

    /// Gives one note to the proposals of a batch that were inserted since the serial was `after`.
    pub(crate) fn log_batch(
        &mut self,
        accepted: (Arc<Verified<HashedBatch>>, Vec<u16>),
        after: Serial,
        due: Micros,
    ) {
        self.notes.push(self.batches.add(accepted, after, due));
    }

    /// Takes the proposals of old batches out of them.
    pub(crate) fn unpack(&mut self, now: Micros) {
        while let Some(logged) = self.batches.next_to_unpack(now, self.limits.logged_batch_bytes) {
            let (batch, due) = (logged.batch.clone(), logged.due);
            for index in logged.indices.clone() {
                let sought = HeldProposal::InBatch(BatchEntry { batch: batch.clone(), index });
                if let Some(Entry { proposal: HeldProposal::InBatch(held), room, .. }) =
                    self.entry(&sought.instance())
                    && Arc::ptr_eq(&held.batch, &batch)
                {
                    self.insert(sought.to_proposal(), *room, due);
                }
            }
        }
    }

    fn add(&mut self, proposal: HeldProposal, serial: Serial, room: Room) -> &mut Holdings {
        let ((key, base), weight) = (proposal.instance(), proposal.weight());
        self.last_serial = self.last_serial.max(serial);
        let entries = self.entries.get_or_insert_with(key, SmallVec::new);
        let place = place(entries, &base).expect_err("an instance has one proposal");
        entries.insert(place, Entry { proposal, serial, room, is_claimed: false });
        self.count(key.namespace, room, |bytes| *bytes += weight)
    }

    /// Ends an instance, on the disk too. Returns its proposal, and whether that was claimed.
    pub(crate) fn remove(&mut self, instance: &Instance) -> Option<(HeldProposal, bool)> {
        let (Entry { proposal, is_claimed, .. }, _) = self.take(instance)?;
        if matches!(proposal, HeldProposal::Alone(_)) {
            self.notes.push(name(*instance).delete());
        }
        Some((proposal, is_claimed))
    }

    /// Ends the instances whose proposals `is_unwanted` picks.
    pub(crate) fn remove_where(&mut self, is_unwanted: impl Fn(&HeldProposal) -> bool) {
        let mut unwanted =
            Vec::from_iter(self.all().filter(|p| is_unwanted(p)).map(|p| p.instance()));
        unwanted.sort_unstable();
        unwanted.iter().for_each(|instance| drop(self.remove(instance)));
    }

    /// Takes out an entry, with the time at which it counts as abandoned unless it is in a batch.
    fn take(&mut self, (key, base): &Instance) -> Option<(Entry, Option<Micros>)> {
        let entries = self.entries.get_mut(key)?;
        let entry = entries.remove(place(entries, base).ok()?);
        if entries.is_empty() {
            self.entries.remove(key);
        }
        if matches!(entry.proposal, HeldProposal::InBatch(_)) {
            self.notes.extend(self.batches.release(entry.serial));
        }
        let weight = entry.proposal.weight();
        let own = self.count(key.namespace, entry.room, |bytes| *bytes -= weight);
        let due = own.oldest_first.remove(&entry.serial).map(|(_, due)| due);
        if own.bytes == 0 {
            self.holdings.remove(&key.namespace);
        }
        Some((entry, due))
    }

    /// Applies `change` to every sum that a proposal in this room is part of, and returns its namespace's.
    fn count(
        &mut self,
        namespace: Namespace,
        room: Room,
        change: impl Fn(&mut usize),
    ) -> &mut Holdings {
        let own = self.holdings.entry(namespace).or_default();
        self.shared -= own.shared(&self.limits);
        let reserved = matches!(room, Room::Reserve(_)).then_some(&mut own.reserved);
        let in_room = own.rooms.entry(room).or_default();
        [&mut self.bytes, &mut own.bytes, in_room].into_iter().chain(reserved).for_each(change);
        self.shared += own.shared(&self.limits);
        own
    }
}

/// Where the proposal on `base` is among a key's, or where it would go.
fn place(entries: &[Entry], base: &Version) -> Result<usize, usize> {
    entries.binary_search_by_key(base, |entry| entry.proposal.bid().base)
}
