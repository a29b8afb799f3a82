//! Writes that wait to share a signature.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use crate::client::context::Context;
use crate::client::jobs::JobId;
use crate::client::{Cipher, Tuning};
use quorate_protocol::formats::batch::MAX_ITEMS;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::map::GroupId;
use quorate_protocol::record::Id;
use quorate_protocol::wire::FRAME_BUDGET;

/// About what a write takes on the wire, apart from its ciphertext.
const HEADER_BYTES: usize = 96;

#[derive(Default)]
struct Tray {
    items: VecDeque<(JobId, Arc<HashedWrite>)>,
    /// The weight of `items`.
    bytes: usize,
    /// The bytes of the batches sent and not yet finished.
    on_wire: usize,
}

pub(super) fn weight(write: &HashedWrite) -> usize {
    write.ciphertext().len() + HEADER_BYTES
}

#[derive(Default)]
pub(crate) struct Outbox {
    trays: BTreeMap<GroupId, Tray>,
    /// The keys whose calls write although they know that the namespace is full.
    pub(super) essential: BTreeSet<Id>,
}

impl Outbox {
    /// How many of a group's items could be sent now, if `limit` bytes may be on their way.
    pub(crate) fn ready(&self, (group, limit): (GroupId, usize), tuning: &Tuning) -> usize {
        let has_room = |tray: &&Tray| tray.on_wire < limit.min(tuning.limits.batch_bytes_in_flight);
        self.trays.get(&group).filter(has_room).map_or(0, |tray| tray.items.len())
    }

    /// How much of a group's items waits.
    pub(crate) fn bytes(&self, group: GroupId) -> usize {
        self.trays.get(&group).map_or(0, |tray| tray.bytes)
    }

    /// How many bytes are on their way to each member of a group.
    pub(crate) fn on_wire(&self, group: GroupId) -> usize {
        self.trays.get(&group).map_or(0, |tray| tray.on_wire)
    }

    /// A group's next items to sign together.
    pub(crate) fn take(
        &mut self,
        (group, limit): (GroupId, usize),
        tuning: &Tuning,
    ) -> Option<Vec<(JobId, Arc<HashedWrite>)>> {
        let most = self.ready((group, limit), tuning).min(tuning.batch_items.clamp(1, MAX_ITEMS));
        let tray = self.trays.get_mut(&group).filter(|_| most > 0)?;
        let mut bytes = 0;
        let fits = |(_, item): &&(JobId, Arc<HashedWrite>)| {
            let before = bytes;
            bytes += item.ciphertext().len();
            before < FRAME_BUDGET
        };
        let count = tray.items.iter().take(most).take_while(fits).count();
        tray.bytes -= tray.items.range(..count).map(|(_, item)| weight(item)).sum::<usize>();
        Some(tray.items.drain(..count).collect())
    }

    /// Counts a batch as in flight, until it has [finished](Self::finished). Returns how many bytes are
    /// then on their way to each member.
    pub(crate) fn started(&mut self, group: GroupId, bytes: usize) -> usize {
        let tray = self.trays.entry(group).or_default();
        tray.on_wire += bytes;
        tray.on_wire
    }

    pub(crate) fn finished(&mut self, group: GroupId, bytes: usize) {
        self.trays.entry(group).or_default().on_wire -= bytes;
    }

    /// Takes a call's write back, so that no batch has two of one key.
    pub(crate) fn withdraw(&mut self, group: GroupId, job: JobId) {
        let Some(tray) = self.trays.get_mut(&group) else { return };
        let place = tray.items.iter().position(|(other, _)| *other == job);
        tray.bytes -=
            place.and_then(|at| tray.items.remove(at)).map_or(0, |(_, write)| weight(&write));
    }
}

impl<C: Cipher> Context<C> {
    /// Queues a write for its group's next batch.
    pub(crate) fn post(&mut self, group: GroupId, job: JobId, write: Arc<HashedWrite>) {
        self.queue(group);
        let tray = self.outbox.trays.entry(group).or_default();
        tray.bytes += weight(&write);
        tray.items.push_back((job, write));
    }
}
