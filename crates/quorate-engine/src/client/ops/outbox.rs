//! Writes that wait to share a signature.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use super::writes::RowId;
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

struct Item {
    call: JobId,
    write: Arc<HashedWrite>,
    /// Its weight, which is needed when the write is no longer in the processor's cache.
    bytes: usize,
}

#[derive(Default)]
struct Tray {
    items: VecDeque<Item>,
    /// The rows whose functions run when the next batch is signed.
    due: Vec<RowId>,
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
        self.trays.get(&group).filter(has_room).map_or(0, |tray| tray.items.len() + tray.due.len())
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
    ) -> Option<(Vec<JobId>, Vec<Arc<HashedWrite>>)> {
        let most = self.ready((group, limit), tuning).min(tuning.batch_items.clamp(1, MAX_ITEMS));
        let tray = self.trays.get_mut(&group)?;
        let mut bytes = 0;
        let fits = |item: &&Item| {
            let before = bytes;
            bytes += item.bytes - HEADER_BYTES;
            before < FRAME_BUDGET
        };
        let count = tray.items.iter().take(most).take_while(fits).count();
        tray.bytes -= tray.items.range(..count).map(|item| item.bytes).sum::<usize>();
        (count > 0).then(|| tray.items.drain(..count).map(|item| (item.call, item.write)).unzip())
    }

    pub(crate) fn take_due(&mut self, group: GroupId) -> Vec<RowId> {
        self.trays.get_mut(&group).map_or_else(Vec::new, |tray| std::mem::take(&mut tray.due))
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
        let place = tray.items.iter().position(|item| item.call == job);
        tray.bytes -= place.and_then(|at| tray.items.remove(at)).map_or(0, |item| item.bytes);
    }
}

impl<C: Cipher> Context<C> {
    /// Queues a write for its group's next batch.
    pub(crate) fn post(&mut self, group: GroupId, job: JobId, write: Arc<HashedWrite>) {
        self.queue(group);
        let tray = self.outbox.trays.entry(group).or_default();
        let bytes = weight(&write);
        tray.bytes += bytes;
        tray.items.push_back(Item { call: job, write, bytes });
    }

    /// Has a row fall due when its group's next batch is signed.
    pub(crate) fn postpone(&mut self, group: GroupId, row: RowId) {
        self.queue(group);
        self.outbox.trays.entry(group).or_default().due.push(row);
    }
}
