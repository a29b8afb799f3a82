//! Applies the rules of `space` to writes and facts, before anything is staged. A commit that finds no
//! room can't be taken apart, and would hold up every later one.

use super::space::{Change, Gauge, Occupancy, Room, Source};
use crate::formats::batch::HashedBatch;
use crate::record::Namespace;
use crate::replica::{Replica, SessionId};
use crate::storage::{Storage, size};
use crate::wire::{Refusal, Reply};

/// How many writers of its own speed may share the disk's last free space.
const RIVALS: u64 = 32;

impl<S: Storage> Replica<S> {
    fn gauge(&self) -> Gauge<'_, S> {
        Gauge::new(&self.store, &self.staging)
    }

    fn occupancy(&self, namespace: Namespace) -> Occupancy {
        self.gauge().occupancy(namespace, self.quota(namespace))
    }

    /// Why `namespace` can't grow, if it can't.
    pub(crate) fn shortage(&self, namespace: Namespace) -> Option<Refusal> {
        self.occupancy(namespace).shortage(size(0))
    }

    /// Whether it refuses writes that grow, for lack of disk space.
    pub(crate) fn is_out_of_space(&self) -> bool {
        self.staging.is_disk_full() || self.gauge().room().free < size(0)
    }

    /// Other programs, and other replicas, may take the free space before a commit does. So as the disk
    /// fills, it stages no more at once than the reserve could take.
    fn check_pace(&self, bytes: u64) -> Result<(), Refusal> {
        let Room { free, reserve_size, .. } = Room::of(self.store.space());
        let staged = self.staging.bytes() as u64;
        let is_safe = staged + bytes <= (reserve_size / 4).max(free / RIVALS);
        if is_safe || staged <= reserve_size / 64 { Ok(()) } else { Err(Refusal::Overloaded) }
    }

    /// Tells a writer whether its namespace is full, if that is news to its session.
    pub(super) fn tell_shortage(&mut self, session: SessionId, namespace: Namespace) {
        let shortage = self.shortage(namespace);
        if let Some(open) = self.sessions.get(session)
            && std::mem::replace(&mut open.told.shortage, shortage) != shortage
        {
            self.sessions.reply(session, Reply::Shortage(shortage));
        }
    }

    /// Finds room for each write of `batch` whose verdict is not yet a refusal, or else makes it one.
    pub(super) fn admit_batch<T>(
        &mut self,
        batch: &HashedBatch,
        verdicts: &mut [Result<T, Refusal>],
    ) -> Result<(), Refusal> {
        let namespace = batch.writer().namespace;
        let mut occupancy = self.occupancy(namespace);
        let bytes = batch.writes().iter().map(|write| size(write.ciphertext().len())).sum();
        self.check_pace(bytes)?;
        if occupancy.shortage(bytes).is_none() {
            return Ok(());
        }
        let (used, least) =
            (self.gauge().used(&namespace), self.tuning.limits.quota_overdraft_bytes);
        self.serving.overdrafts.give_back(namespace, used, occupancy.room);
        for (write, verdict) in batch.writes().iter().zip(verdicts).filter(|(_, it)| it.is_ok()) {
            let bytes = size(write.ciphertext().len());
            let change = Change::of(self.store.size(write.key()), bytes);
            let source =
                write.header().inherited_origin.map_or(Source::Caller, |_| Source::Identity);
            match self.serving.overdrafts.draw(&occupancy, (change, source, bytes), least) {
                Ok(()) => occupancy.add(bytes),
                Err(why) => *verdict = Err(why),
            }
        }
        Ok(())
    }

    /// Finds room for a namespace's own fact of so many `bytes`.
    pub(crate) fn draw_for_fact(&mut self, namespace: Namespace, bytes: u64) -> bool {
        let (room, is_merging) = (self.gauge().room(), self.is_merging());
        self.serving.overdrafts.draw_for_fact((namespace, room), is_merging, bytes)
    }

    /// Renews overdrafts.
    pub(crate) fn review_space(&mut self) {
        let mut overdrafts = std::mem::take(&mut self.serving.overdrafts);
        overdrafts.renew(self.store.usages().len(), |namespace| self.shortage(namespace).is_some());
        if !self.is_out_of_space() {
            overdrafts.renew_for_facts();
        }
        self.serving.overdrafts = overdrafts;
    }
}
