//! Records and proposals that wait to share a signature.

use std::collections::{BTreeMap, VecDeque};

use super::write::Write;
use crate::batch::{Item, MAX_ITEMS};
use crate::client::context::Context;
use crate::client::jobs::JobId;
use crate::client::policy::bandwidth::LARGE;
use crate::client::{Cipher, Tuning};
use crate::map::GroupId;
use crate::wire::FRAME_BUDGET;

#[derive(Default)]
struct Tray {
    items: VecDeque<(JobId, Item)>,
    /// The weight of `items`.
    bytes: usize,
    /// The bytes of the batches sent and not yet finished.
    in_flight: usize,
    /// Those bytes, less the values that members have accepted and so are not sent.
    on_wire: usize,
}

pub(super) fn weight<'a>(items: impl Iterator<Item = &'a Item>) -> usize {
    items.map(|item| item.ciphertext.len() + size_of::<Item>()).sum()
}

#[derive(Default)]
pub(crate) struct Outbox {
    trays: BTreeMap<GroupId, Tray>,
}

impl Outbox {
    /// How many of a group's items could be sent now, if `limit` bytes may be on their way.
    pub(crate) fn ready(&self, (group, limit): (GroupId, usize), tuning: &Tuning) -> usize {
        let has_room = |tray: &&Tray| {
            tray.in_flight < tuning.limits.batch_bytes_in_flight && tray.on_wire < limit
        };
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
    ) -> Option<Vec<(JobId, Item)>> {
        let most = self.ready((group, limit), tuning).min(tuning.batch_items.clamp(1, MAX_ITEMS));
        let tray = self.trays.get_mut(&group).filter(|_| most > 0)?;
        let mut bytes = 0;
        let fits = |(_, item): &&(JobId, Item)| {
            let before = bytes;
            bytes += item.ciphertext.len();
            before < FRAME_BUDGET
        };
        let count = tray.items.iter().take(most).take_while(fits).count();
        tray.bytes -= weight(tray.items.range(..count).map(|(_, item)| item));
        Some(tray.items.drain(..count).collect())
    }

    /// Counts a batch as in flight, until it has [finished](Self::finished). Returns how many bytes are
    /// then on their way to each member.
    pub(crate) fn started(&mut self, group: GroupId, write: &Write) -> usize {
        let tray = self.trays.entry(group).or_default();
        tray.in_flight += weight(write.items().iter());
        tray.on_wire += write.first_bytes;
        tray.on_wire
    }

    pub(crate) fn finished(&mut self, group: GroupId, write: &Write) {
        if let Some(tray) = self.trays.get_mut(&group) {
            tray.in_flight -= weight(write.items().iter());
            tray.on_wire -= write.first_bytes;
        }
    }

    /// Drops what has waited past its deadline.
    pub(crate) fn retain(&mut self, is_open: impl Fn(JobId) -> bool) {
        for tray in self.trays.values_mut() {
            tray.items.retain(|(job, _)| is_open(*job));
            tray.bytes = weight(tray.items.iter().map(|(_, item)| item));
        }
    }

    /// Empties it, for a new map to sort again.
    pub(crate) fn drain(&mut self) -> Vec<(JobId, Item)> {
        std::mem::take(&mut self.trays).into_values().flat_map(|tray| tray.items).collect()
    }
}

impl<C: Cipher> Context<C> {
    /// Queues a record or a proposal for its group's next batch.
    pub(crate) fn post(&mut self, job: JobId, item: Item) {
        let group = self.group_of(&item.id);
        self.queue(group);
        let tray = self.outbox.trays.entry(group).or_default();
        tray.bytes += weight(std::iter::once(&item));
        // The store of a large value ends its update, so it goes ahead of those that have further to go.
        match item.bid.is_none() && item.ciphertext.len() >= LARGE {
            true => tray.items.push_front((job, item)),
            false => tray.items.push_back((job, item)),
        }
    }
}
