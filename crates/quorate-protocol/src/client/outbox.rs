//! Records and proposals that wait to share a signature.

use std::collections::{BTreeMap, VecDeque};

use super::context::Context;
use super::jobs::JobId;
use super::{Cipher, Client, Tuning};
use crate::batch::{Item, MAX_ITEMS};
use crate::map::GroupId;
use crate::time::Micros;
use crate::wire::FRAME_BUDGET;

#[derive(Default)]
struct Tray {
    items: VecDeque<(JobId, Item)>,
    /// The bytes of the batches sent and not yet finished, and when the last was sent.
    in_flight: usize,
    sent: Micros,
}

fn weight<'a>(items: impl Iterator<Item = &'a Item>) -> usize {
    items.map(|item| item.ciphertext.len() + size_of::<Item>()).sum()
}

impl Tray {
    /// With nothing in flight nobody waits. Otherwise items linger, so that batches grow with load.
    fn due(&self, tuning: &Tuning, groups: usize) -> Micros {
        match self.items.len() {
            0 => Micros::MAX,
            _ if self.in_flight >= tuning.limits.batch_bytes_in_flight => Micros::MAX,
            waiting if self.in_flight == 0 || waiting >= tuning.batch_items => 0,
            _ => self.sent + tuning.linger * groups.min(3) as Micros,
        }
    }
}

#[derive(Default)]
pub(super) struct Outbox {
    trays: BTreeMap<GroupId, Tray>,
    /// If set, it takes the place of lingering.
    beat: Option<Micros>,
}

impl Outbox {
    /// When a tray's next batch leaves.
    fn due(&self, tray: &Tray, tuning: &Tuning) -> Micros {
        let due = tray.due(tuning, self.trays.len());
        self.beat.filter(|_| due < Micros::MAX).unwrap_or(due)
    }

    pub(super) fn next_wake(&self, tuning: &Tuning) -> Micros {
        self.trays.values().map(|tray| self.due(tray, tuning)).min().unwrap_or(Micros::MAX)
    }

    /// The next batch that is due.
    pub(super) fn take(
        &mut self,
        now: Micros,
        tuning: &Tuning,
    ) -> Option<(GroupId, Vec<(JobId, Item)>)> {
        let (&group, _) = self.trays.iter().find(|(_, tray)| self.due(tray, tuning) <= now)?;
        let tray = self.trays.get_mut(&group)?;
        let mut bytes = 0;
        let fits = |(_, item): &&(JobId, Item)| {
            let before = bytes;
            bytes += item.ciphertext.len();
            before < FRAME_BUDGET
        };
        let count =
            tray.items.iter().take(tuning.batch_items.clamp(1, MAX_ITEMS)).take_while(fits).count();
        let items: Vec<_> = tray.items.drain(..count).collect();
        tray.sent = now;
        Some((group, items))
    }

    /// Counts a batch as in flight, until it has [finished](Self::finished).
    pub(super) fn started(&mut self, group: GroupId, items: &[(JobId, Item)]) {
        self.trays.entry(group).or_default().in_flight +=
            weight(items.iter().map(|(_, item)| item));
    }

    pub(super) fn finished(&mut self, group: GroupId, items: &[Item]) {
        if let Some(tray) = self.trays.get_mut(&group) {
            tray.in_flight -= weight(items.iter());
        }
    }

    /// Drops what has waited past its deadline.
    pub(super) fn retain(&mut self, is_open: impl Fn(JobId) -> bool) {
        self.trays.values_mut().for_each(|tray| tray.items.retain(|(job, _)| is_open(*job)));
    }

    /// Empties it, for a new map to sort again.
    pub(super) fn drain(&mut self) -> Vec<(JobId, Item)> {
        std::mem::take(&mut self.trays).into_values().flat_map(|tray| tray.items).collect()
    }
}

impl<C: Cipher> Client<C> {
    /// Holds batches until `beat`, when the driver will send other requests anyway.
    pub fn hold_batches(&mut self, beat: Option<Micros>) {
        self.cx.outbox.beat = beat;
    }
}

impl<C: Cipher> Context<C> {
    /// Queues a record or a proposal for its group's next batch.
    pub(super) fn post(&mut self, job: JobId, item: Item) {
        let group = self.group_of(&item.id);
        self.outbox.trays.entry(group).or_default().items.push_back((job, item));
    }
}
