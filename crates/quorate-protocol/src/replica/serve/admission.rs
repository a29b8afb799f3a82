//! Applies the rules of `space` to writes, write-backs and repair, before anything is staged. A commit
//! that finds no room can't be taken apart, and would hold up every later one.

use super::space::{Change, Occupancy, Room, Source};
use crate::batch::{Batch, Hint, Item};
use crate::fact::{Fact, Topic};
use crate::map::slot;
use crate::record::{Hashed, Key, Namespace, Stamp};
use crate::replica::{Outcome, Replica, SessionId};
use crate::storage::{Damaged, Storage, size};
use crate::time::{Micros, SECOND};
use crate::wire::{Refusal, Reply, RequestId};

/// How often repair goes back for skipped records at most. That reads each peer's facts, and its feed
/// from the bookmark, and a namespace can cause it by filling and freeing its room.
const RETRY_GAP: Micros = 30 * SECOND;
const MERGE_RETRY_GAP: Micros = SECOND;
/// How many writers of its own speed may share the disk's last free space.
const RIVALS: u64 = 32;
/// A namespace's open proposals may take one part in this many of the free space, or else of the reserve.
const PROPOSALS_SHARE: u64 = 16;

impl<S: Storage> Replica<S> {
    /// The store's room once all that is staged is on the disk.
    fn room(&self) -> Room {
        Room::of(self.records.storage.space()).after(self.staging.bytes() as u64)
    }

    fn occupancy(&self, namespace: Namespace) -> Occupancy {
        let quota = self.quota(namespace);
        let used = quota.map_or(0, |_| {
            self.records.storage.usage(&namespace).bytes + self.staging.size_of(&namespace)
        });
        Occupancy { namespace, used, quota, room: self.room() }
    }

    /// Why `namespace` can't grow, if it can't.
    pub(crate) fn shortage(&self, namespace: Namespace) -> Option<Refusal> {
        self.occupancy(namespace).shortage(size(0))
    }

    /// Whether it refuses writes that grow, for lack of disk space.
    pub(crate) fn is_out_of_space(&self) -> bool {
        self.staging.is_disk_full() || self.room().free < size(0)
    }

    /// Other programs, and other replicas, may take the free space before a commit does. So as the disk
    /// fills, it stages no more at once than the reserve could take.
    pub(crate) fn check_pace(&self, bytes: u64) -> Result<(), Refusal> {
        let Room { free, reserve_size, .. } = Room::of(self.records.storage.space());
        let staged = self.staging.bytes() as u64;
        let is_safe = staged + bytes <= (reserve_size / 4).max(free / RIVALS);
        if is_safe || staged <= reserve_size / 64 { Ok(()) } else { Err(Refusal::Overloaded) }
    }

    fn change(&self, key: &Key, length: usize) -> Change {
        let staged = self.staging.held(key).map(|staged| size(staged.ciphertext().len()));
        Change::of(staged.or_else(|| self.records.storage.size(key)), size(length))
    }

    /// Tells a proposer whether its namespace is full, if that is news to its session.
    pub(crate) fn tell_shortage(&mut self, session: SessionId, namespace: Namespace) {
        let shortage = self.shortage(namespace);
        if let Some(open) = self.sessions.get(session)
            && std::mem::replace(&mut open.shortage_told, shortage) != shortage
        {
            self.sessions.reply(session, Reply::Shortage(shortage));
        }
    }

    fn draw(&mut self, occupancy: &Occupancy, write: (Change, Source, u64)) -> Outcome {
        let least_overdraft = self.tuning.limits.quota_overdraft_bytes;
        Ok(self.overdrafts.draw(occupancy, write, least_overdraft)?)
    }

    /// Finds room for a record that outranks the one that it holds.
    pub(crate) fn admit_record(&mut self, record: &Hashed, source: Source) -> Outcome {
        let (key, stamp, length) =
            (&record.record.key, &record.stamp, record.record.ciphertext.len());
        let occupancy = self.occupancy(key.namespace);
        if occupancy.shortage(size(length)).is_none() {
            return Ok(());
        }
        // It ends an open proposal, as the record of that proposal does.
        let closes = self.acceptor.open.of_key(key).any(|open| open.stamp() == *stamp);
        let change = if closes { Change::Halves } else { self.change(key, length) };
        self.draw(&occupancy, (change, source, size(length)))
    }

    /// The same for a record from a peer. One that it need not store needs none.
    pub(crate) fn has_room_for_fetched(&mut self, fetched: &Hashed) -> Result<bool, Damaged> {
        let (key, length) = (&fetched.record.key, fetched.record.ciphertext.len());
        // What a new owner does not copy before the switch, it must merge while the keys wait.
        let is_merge = self.is_merging() || !self.owned.contains(slot(&key.id));
        let source = if is_merge { Source::Merge } else { Source::Repair };
        Ok(self.occupancy(key.namespace).shortage(size(length)).is_none()
            || !self.is_highest(key, &fetched.stamp)?
            || self.admit_record(fetched, source).is_ok())
    }

    /// Every new segment of the store repeats the open proposals, and compaction can't free them. So as
    /// the disk fills, a namespace may have only a few at a time.
    fn limit_proposals(&mut self) {
        let Room { free, reserve_size, .. } = self.room();
        self.acceptor.open.disk_limit =
            (free.max(reserve_size) / PROPOSALS_SHARE).try_into().unwrap_or(usize::MAX);
    }

    fn give_back_overdraft(&mut self, namespace: Namespace) {
        let stored =
            self.records.storage.usage(&namespace).bytes + self.staging.size_of(&namespace);
        let held = stored + self.acceptor.open.bytes_of(&namespace) as u64;
        self.overdrafts.give_back(namespace, held, self.room());
    }

    /// Finds room for all of a batch, or else names the items that have none, so that their writer can sign
    /// the others again without them. Records that it need not store need none.
    pub(crate) fn admit_batch(
        &mut self,
        (session, request): (SessionId, RequestId),
        namespace: Namespace,
        batch: &Batch,
        stamps: &[Stamp],
    ) -> Outcome {
        self.limit_proposals();
        let mut occupancy = self.occupancy(namespace);
        let bytes = batch.items.iter().map(|item| size(item.ciphertext.len())).sum();
        self.check_pace(bytes)?;
        if occupancy.shortage(bytes).is_none() {
            return Ok(());
        }
        self.give_back_overdraft(namespace);
        let (balance, mut refusal, mut items) = (self.overdrafts.balance(namespace), None, vec![]);
        for (index, (item, stamp)) in (0..).zip(batch.items.iter().zip(stamps)) {
            let is_adopted = matches!(batch.hint(index), Some(Hint::Adopted(_)));
            if let Err(error) = self.admit_item(&mut occupancy, item, stamp, is_adopted) {
                refusal.get_or_insert(error);
                items.push(index);
            }
        }
        let Some(refusal) = refusal else { return Ok(()) };
        self.overdrafts.refund(balance);
        if items.len() < batch.items.len() {
            self.sessions.reply(session, Reply::Unreadable { request, items });
        }
        Err(refusal)
    }

    /// Finds room for one item of a batch, and counts it in `occupancy`.
    fn admit_item(
        &mut self,
        occupancy: &mut Occupancy,
        item: &Item,
        stamp: &Stamp,
        is_adopted: bool,
    ) -> Outcome {
        let (key, length) =
            (Key { namespace: occupancy.namespace, id: item.id }, item.ciphertext.len());
        let is_proposed = self.acceptor.open.of_key(&key).any(|open| open.stamp() == *stamp);
        let (change, source) = match (item.bid, self.change(&key, length)) {
            (None, _) if !self.is_highest(&key, stamp)? => return Ok(()),
            // It takes the place of its proposal, which nothing else can free.
            (None, _) if is_proposed => (Change::Halves, Source::Write),
            (None, change) => (change, Source::Write),
            (Some(_), _) if is_proposed => (Change::Replaces, Source::Relief),
            (Some(_), _) if !occupancy.room.can_finish(size(length)) => {
                return Err(Refusal::DiskFull.into());
            }
            // A proposal frees nothing, and can be made again and again.
            (Some(_), Change::Halves) => (Change::Replaces, Source::Relief),
            (Some(_), Change::Replaces) if is_adopted => (Change::Replaces, Source::Relief),
            (Some(_), change) => (change, Source::Proposal),
        };
        self.draw(occupancy, (change, source, size(length)))?;
        occupancy.used += size(length);
        occupancy.room = occupancy.room.after(size(length));
        Ok(())
    }

    /// Finds room for a verified fact that is news. Those that are not a namespace's own, or that only
    /// replace another, always have room.
    pub(crate) fn has_room_for_fact(&mut self, fact: &Fact) -> bool {
        if matches!(fact, Fact::Writer(credential) if self.is_past_every_bound(credential)) {
            return false;
        }
        let namespace = match fact.topic() {
            Topic::Incarnation(_) | Topic::Ceiling(_) | Topic::Order(_) => None,
            topic => topic.namespace(),
        };
        namespace.is_none_or(|namespace| {
            let bytes = borsh::object_length(fact).unwrap_or(0) as u64;
            self.overdrafts.draw_for_fact((namespace, self.room()), self.is_merging(), bytes)
        })
    }

    /// Renews overdrafts, and has repair go back for what there is room for now.
    pub(crate) fn review_space(&mut self) {
        self.limit_proposals();
        let mut overdrafts = std::mem::take(&mut self.overdrafts);
        let namespaces = self.records.storage.usages().len();
        overdrafts.renew(namespaces, |namespace| self.shortage(namespace).is_some());
        self.overdrafts = overdrafts;

        let Room { reserve_left, reserve_size, .. } = self.room();
        let may_merge = self.is_merging() && reserve_left > reserve_size / 4;
        let has_room = |namespace: &Namespace| may_merge || self.shortage(*namespace).is_none();
        let (skipped, is_full) = (&self.followers.skipped, self.is_out_of_space());
        let may_take_facts = skipped.lacks_facts && (may_merge || !is_full);
        if may_take_facts || skipped.for_space.iter().any(has_room) {
            self.followers.skipped.retry();
        }
        if !is_full {
            self.overdrafts.renew_for_facts();
        }
        let gap = if self.is_merging() { MERGE_RETRY_GAP } else { RETRY_GAP };
        self.followers.skipped.poll(self.now.steady, gap);
    }
}
