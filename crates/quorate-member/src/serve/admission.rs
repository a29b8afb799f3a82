//! Applies the rules of `space` to writes and facts, before anything is staged. A commit that finds no
//! room can't be taken apart, and would hold up every later one.

use std::collections::BTreeMap;

use super::space::{Change, Keys, Occupancy, Overdrafts, Room, Source, Spares, admits_facts};
use crate::{Replica, SessionId};
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::batch::HashedBatch;
use quorate_protocol::formats::era::REGISTER_ID;
use quorate_protocol::formats::votes::Bitmap;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::map::{GroupId, Phase, slot};
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::{Storage, size};
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::{Refusal, Reply};

/// How many writers of its own speed may share the disk's last free space.
const RIVALS: u64 = 32;
/// Once a peer's write has found no room, no others of its namespace are fetched from that group for this long,
/// unless room comes free.
const FETCH_PAUSE: Micros = 5 * SECOND;

/// What has been given room, and what has not. Passes see the replica only through a shared reference,
/// so it is kept in a cell.
#[derive(Default)]
pub(super) struct Admissions {
    overdrafts: Overdrafts,
    spares: Spares,
    /// Whether several namespaces have records here.
    is_shared: bool,
    /// The sizes of peers' writes that wait for a commit to begin.
    from_peers: u64,
    /// How many writes that may add keys wait for a commit to begin, and how many the commit in flight has.
    new_keys: [u64; 2],
    /// When fetches may go on, for each namespace and [source](Replica::source_of) that has had no room for one, and
    /// what was left of the reserve then.
    turned_away: BTreeMap<(Namespace, GroupId), (Micros, u64)>,
}

fn size_of_batch(batch: &HashedBatch) -> u64 {
    batch.size_of(Bitmap::all(batch.writes().len()))
}

impl<S: Storage> Replica<S> {
    /// The store's room once all that is staged is on the disk.
    fn room(&self) -> Room {
        Room::of(self.store.space()).after(self.staged())
    }

    /// The index's keys, as they are on the disk.
    pub(crate) fn keys(&self) -> Keys {
        self.tuning.max_keys.map_or(Keys::UNLIMITED, |most| Keys { held: self.store.keys(), most })
    }

    /// The same, with all that may be added by what is staged.
    fn keys_to_come(&self) -> Keys {
        let (keys, staged) = (self.keys(), self.serving.admissions.borrow().new_keys);
        Keys { held: keys.held + staged[0] + staged[1], ..keys }
    }

    fn staged(&self) -> u64 {
        self.staging.bytes() as u64 + self.serving.admissions.borrow().from_peers
    }

    fn used(&self, namespace: &Namespace) -> u64 {
        self.store.usage(namespace).bytes + self.staging.size_of(namespace)
    }

    fn occupancy(&self, namespace: Namespace) -> Occupancy {
        let quota = self.quota(namespace);
        let must_share = quota.is_none() && self.serving.admissions.borrow().is_shared;
        let used = if quota.is_some() || must_share { self.used(&namespace) } else { 0 };
        Occupancy { namespace, used, quota, must_share, room: self.room(), keys: self.keys() }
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
    /// fills, it stages no more at once than the reserve could take. A source may fill one in `part` of that.
    fn keeps_pace(&self, bytes: u64, part: u64) -> bool {
        let Room { free, reserve_size, .. } = Room::of(self.store.space());
        let staged = self.staged();
        let is_safe = staged + bytes <= (reserve_size / 4).max(free / RIVALS) / part;
        // While a commit is stuck, everything is refused for lack of room instead.
        is_safe || staged <= reserve_size / 64 || self.staging.is_disk_full()
    }

    fn awaits_compaction(&self, namespace: &Namespace, bytes: u64, part: u64) -> bool {
        let is_shared = self.serving.admissions.borrow().is_shared;
        is_shared && self.room().awaits_compaction(self.used(namespace), bytes, part)
    }

    /// A batch waits for room that is on its way. Were it refused, its writer would make do with the other members.
    /// This one would fall behind, and offer writers the room that it needs to catch up.
    pub(super) fn must_wait(&self, batch: &HashedBatch) -> bool {
        !self.keeps_pace(size_of_batch(batch), 1) || self.outruns_compaction(batch)
    }

    /// Deletes need not wait, since they make room. Nor need identity writes, since reads wait for them.
    fn outruns_compaction(&self, batch: &HashedBatch) -> bool {
        let can_wait =
            |it: &HashedWrite| it.header().inherited_origin.is_none() && !self.change(it).frees();
        self.awaits_compaction(&batch.writer().namespace, size_of_batch(batch), 1)
            && batch.writes().iter().any(can_wait)
    }

    fn change(&self, write: &HashedWrite) -> Change {
        Change::of(self.store.size(write.key()), size(write.ciphertext().len()))
    }

    /// Tells a writer whether its namespace is short of room, if that is news to its session.
    pub(crate) fn tell_shortage(&mut self, session: SessionId, namespace: Namespace) {
        let shortage = self.occupancy(namespace).warning();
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
        essential: Bitmap,
        verdicts: &mut [Result<T, Refusal>],
    ) {
        let namespace = batch.writer().namespace;
        let mut occupancy = self.occupancy(namespace);
        let (mut keys, count) = (self.keys_to_come(), batch.writes().len() as u64);
        // Far from the limit, it need not look up which keys are new.
        if occupancy.shortage(size_of_batch(batch)).is_none() && keys.held + count <= keys.most {
            self.serving.admissions.get_mut().new_keys[0] += count;
            return;
        }
        let (used, least) = (self.used(&namespace), self.tuning.limits.quota_overdraft_bytes);
        let Admissions { overdrafts, spares, new_keys, .. } =
            &mut *self.serving.admissions.borrow_mut();
        let before = keys.held;
        overdrafts.give_back(namespace, used, occupancy.room);
        for (at, verdict) in verdicts.iter_mut().enumerate().filter(|(_, it)| it.is_ok()) {
            let write = &batch.writes()[at];
            let bytes = size(write.ciphertext().len());
            let source = match write.header().inherited_origin {
                Some(_) => Source::Identity,
                None if essential.contains(at) => Source::Essential,
                None => Source::Caller,
            };
            let draw = |()| overdrafts.draw(&occupancy, (self.change(write), source, bytes), least);
            let signer = Some(batch.writer().key);
            match self.add_key((&mut keys, spares), (write, signer), source).and_then(draw) {
                Ok(()) => occupancy.add(bytes),
                Err(why) => *verdict = Err(why),
            }
        }
        new_keys[0] += keys.held - before;
    }

    /// Counts a write's key, if that is new. An owner needs its register to revoke, rotate or reopen.
    fn add_key(
        &self,
        (keys, spares): (&mut Keys, &mut Spares),
        (write, signer): (&HashedWrite, Option<PublicKey>),
        source: Source,
    ) -> Result<(), Refusal> {
        let key = write.key();
        if self.store.size(key).is_some()
            || key.id == REGISTER_ID && self.is_register(key.namespace)
        {
            return Ok(());
        }
        keys.add(source).or_else(|_| spares.draw(keys, (key.namespace, signer), source))
    }

    /// Finds room on the disk and in the index for a write that a pass is about to stage.
    pub(crate) fn admit_from_peer(&self, write: &HashedWrite, source: Source) -> bool {
        let (namespace, bytes) = (write.key().namespace, size(write.ciphertext().len()));
        // The pass tries again later. The other half is for clients.
        if !self.keeps_pace(bytes, 2) {
            return false;
        }
        if source == Source::Repair
            && self.awaits_compaction(&namespace, bytes, 2)
            && !self.change(write).frees()
        {
            return false;
        }
        let (room, mut keys) = (self.room(), self.keys_to_come());
        let mut admissions = self.serving.admissions.borrow_mut();
        let has_memory = !keys.are_full()
            || self.add_key((&mut keys, &mut admissions.spares), (write, None), source).is_ok();
        let keys = Keys::UNLIMITED;
        let occupancy =
            Occupancy { namespace, used: 0, quota: None, must_share: false, room, keys };
        let mut draw = || {
            admissions.overdrafts.draw(&occupancy, (self.change(write), source, bytes), 0).is_ok()
        };
        let has_room =
            has_memory && !self.staging.is_disk_full() && (bytes <= occupancy.room.free || draw());
        if has_room {
            admissions.from_peers += bytes;
            admissions.new_keys[0] += 1;
        } else {
            let paused = (namespace, self.source_of(slot(&write.key().id)));
            let until = self.now.steady + FETCH_PAUSE;
            admissions.turned_away.insert(paused, (until, occupancy.room.reserve_left));
        }
        has_room
    }

    /// Whether that has lately failed for `namespace`, in the set that has `slot`.
    pub(crate) fn has_turned_away(&self, namespace: &Namespace, slot: usize) -> bool {
        let paused = (*namespace, self.source_of(slot));
        self.serving.admissions.borrow().turned_away.contains_key(&paused)
    }

    /// The group that had a slot before the change under way. Keys that a member gains may never fit, and must not
    /// hold up those of its own group.
    fn source_of(&self, slot: usize) -> GroupId {
        match &self.state.map.phase {
            Phase::Switching { previous, .. } => previous.slots[slot],
            Phase::Settled | Phase::Copying { .. } => self.state.map.layout.slots[slot],
        }
    }

    /// The commit that has just begun counts the peers' writes from now on.
    pub(crate) fn hand_over_admissions(&mut self) {
        let admissions = self.serving.admissions.get_mut();
        (admissions.from_peers, admissions.new_keys) = (0, [0, admissions.new_keys[0]]);
    }

    /// The index has the keys of the commit that has just ended.
    pub(crate) fn land_admissions(&mut self) {
        self.serving.admissions.get_mut().new_keys[1] = 0;
    }

    /// Finds room for a namespace's own fact.
    pub(crate) fn draw_for_fact(&mut self, namespace: Namespace, fact: &Fact) -> bool {
        let (room, is_merging, bytes) = (self.room(), self.is_merging(), fact.bytes());
        let (own, total) = self.facts.bytes(&namespace);
        let added = bytes.saturating_sub(self.facts.get(&fact.topic()).map_or(0, Fact::bytes));
        // A namespace has one charter, and needs that to shut a thief out and to drop its other facts.
        let own = if fact.certificate().is_some() { added } else { own + added };
        let overdrafts = &mut self.serving.admissions.get_mut().overdrafts;
        (added == 0 || admits_facts(own, total + added, self.tuning.limits.fact_bytes, is_merging))
            && overdrafts.draw_for_fact((namespace, room), is_merging, bytes)
    }

    /// Renews overdrafts, and lets fetches go on.
    pub(crate) fn review_space(&mut self) {
        let mut overdrafts = std::mem::take(&mut self.serving.admissions.get_mut().overdrafts);
        let stored = self.store.usages();
        let tenants = stored.iter().filter(|(it, usage)| usage.keys > 0 && !self.is_register(*it));
        let tenants = tenants.take(2).count();
        self.serving.admissions.get_mut().is_shared = tenants > 1;
        overdrafts.has_one_tenant = tenants == 1;
        overdrafts.renew(stored.len(), |namespace| self.shortage(namespace).is_some());
        let (is_full, left) = (self.is_out_of_space(), self.room().reserve_left);
        if !is_full {
            overdrafts.renew_for_facts();
        }
        let keys = self.keys();
        let is_full = is_full || keys.are_full();
        let admissions = self.serving.admissions.get_mut();
        admissions.spares.renew(stored.len(), keys);
        admissions.overdrafts = overdrafts;
        admissions
            .turned_away
            .retain(|_, (until, then)| is_full && left <= *then && self.now.steady < *until);
    }
}
