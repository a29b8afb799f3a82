//! Decides which records a namespace may still store, once it is at its quota or its share, or the disk is full.
//! A namespace that has neighbours and no quota is at its *share* when it holds [`SHARE`] times the free space.
//! Garbage counts as free for a share, since the store may put off compaction until the disk is nearly full.
//! Writes that outrun compaction there wait for it, so that the last free space stays for their neighbours.
//!
//! Such a namespace is *full*. Its clients are told before they sign a write that grows a record, so
//! little is left to refuse. But what was signed just before must still be stored everywhere, or reads
//! of its key could not finish. So a full namespace has an *overdraft*, which limits how far it grows
//! from the least that it has held since it became full. On a full disk, all overdrafts together are a quarter of the store's reserve,
//! and half of it for identity writes, or three quarters if there is one tenant. While three quarters are left, those
//! of repair and identity writes are not divided among the namespaces. Past a share, the overdraft is the free space, so it ends at half of what that was.
//!
//! | A write that | Is stored |
//! |---|---|
//! | Grows its key | Within the overdraft: a quarter for any write, up to seven sixteenths for smaller ones, half for repair and essential writes, nine sixteenths for small essential ones, and all for identity writes |
//! | Does not | While half the reserve is left. After that, half as much again as the overdraft |
//! | Shrinks its key, as the end of a lock does, or is an identity write that does not grow it | While a quarter of the reserve is left. After that, as much again as the overdraft |
//! | Halves its key, as deletes of large values do, or comes in a merge | While an eighth of the reserve is left |
//! | Is of a slot that another group still serves | Only in free space |
//!
//! Every namespace is also full once the index has as many keys as memory allows. New keys then have an overdraft of an
//! eighth of those, of which any write may use a quarter, essential writes half, repair three quarters, and identity writes seven eighths.
//! One writer can use all that up. So each namespace also has a [spare](Spares) part of what is left, and a register
//! always has room for its one key.
//!
//! Writes from peers need no room in a quota, or a full namespace's watermark would stop.
//!
//! Credentials, revocations and eras' certificates have an overdraft of their own, half as large, so that a thief
//! can't use up the room to revoke it. The last sixteenth of the reserve is the replica's own, so that fences, revocations and evictions go on.

use std::collections::BTreeMap;

use quorate_protocol::crypto::PublicKey;
use quorate_protocol::record::{MAX_CIPHERTEXT, Namespace};
use quorate_protocol::storage::{Space, grows, size};
use quorate_protocol::wire::{Refusal, Shortage};

/// The longest ciphertext of a small write. Receipts and aborts are small, and they let a client drop
/// the large status records that may have used the overdraft up.
const SMALL: usize = 256;
/// Past its quarter of the overdraft, a write that is not small may take one part in this many of what is
/// left of three eighths. So a burst of large writes leaves room for the status records of transactions.
const WRITE_SHARE: u64 = 16;
/// So one namespace takes at most seven eighths of what the others have left.
const SHARE: u64 = 7;
/// Once facts have half of their room, a namespace may have one part in this many of the rest.
const FACT_SHARE: u64 = 256;
/// The namespaces' spare keys together are one part in this many of what is left of the index's overdraft.
const SPARE_SHARE: u64 = 4;

/// What a record does to the space that its key takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Change {
    Grows,
    /// It leaves garbage, which compaction turns back into room.
    Replaces,
    /// The same, but a key can't shrink for ever.
    Shrinks,
    /// It frees more than it takes.
    Halves,
}

impl Change {
    /// For a record of size `new` in place of one of size `old`.
    pub(crate) fn of(old: Option<u64>, new: u64) -> Self {
        match old {
            Some(old) if 2 * new <= old => Self::Halves,
            Some(old) if new < old => Self::Shrinks,
            Some(old) if !grows(old, new) => Self::Replaces,
            _ => Self::Grows,
        }
    }

    pub(super) fn frees(self) -> bool {
        matches!(self, Self::Shrinks | Self::Halves)
    }
}

/// What a write is for. A writer that lies about it uses up only its own namespace's overdraft.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Caller,
    /// Its writer knew that the namespace is full, so it is no part of the burst that filled it.
    Essential,
    /// It repeats an earlier write, so that reads of its key can finish.
    Identity,
    /// It comes from a peer.
    Repair,
    Merge,
    /// It is of a slot that its group gains in a change, which can still be called off.
    Gain,
}

/// What a replica may still write.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// Without touching the reserve.
    pub(crate) free: u64,
    garbage: u64,
    pub(crate) reserve_left: u64,
    pub(crate) reserve_size: u64,
}

impl Room {
    pub(crate) fn of(space: Space) -> Self {
        let Space { is_full, free_bytes, garbage_bytes: garbage, reserve_left, reserve_size } =
            space;
        Self { free: if is_full { 0 } else { free_bytes }, garbage, reserve_left, reserve_size }
    }

    /// What current records leave of the disk. Overwrites and compaction hardly change it.
    fn unused(self) -> u64 {
        self.free + self.garbage
    }

    /// Whether `bytes` more, of a namespace that holds `used`, should wait for compaction. They must leave
    /// some space free for smaller namespaces, or one in `part` of that.
    pub(super) fn awaits_compaction(self, used: u64, bytes: u64, part: u64) -> bool {
        let kept = (used / SHARE).min(self.unused() / 2).min(self.reserve_size / 8) / part;
        // Compaction may rest once a quarter of the reserve's size is free.
        let wanted = (kept + bytes).min(self.reserve_size / 4);
        self.free < wanted && wanted <= self.unused()
    }

    /// Whether `bytes` more leave at least one in `part` of the reserve.
    fn keeps(self, part: u64, bytes: u64) -> bool {
        bytes <= self.free || self.reserve_left >= self.reserve_size / part + bytes
    }

    /// What is left once `bytes` more are written.
    pub(crate) fn after(self, bytes: u64) -> Self {
        let reserve_left = self.reserve_left.saturating_sub(bytes.saturating_sub(self.free));
        Self { free: self.free.saturating_sub(bytes), reserve_left, ..self }
    }
}

/// How many keys the index has, counting those that have been admitted, and how many its memory allows.
#[derive(Clone, Copy)]
pub(crate) struct Keys {
    pub(crate) held: u64,
    pub(crate) most: u64,
}

impl Keys {
    pub(crate) const UNLIMITED: Self = Self { held: 0, most: u64::MAX / 2 };

    pub(crate) fn are_full(self) -> bool {
        self.held >= self.most
    }

    pub(crate) fn percent(self) -> u8 {
        (self.held * 100 / self.most.max(1)).try_into().unwrap_or(u8::MAX)
    }

    /// Counts a new key, or says why it can't be stored.
    pub(crate) fn add(&mut self, source: Source) -> Result<(), Refusal> {
        let overdraft = match source {
            Source::Gain => 0,
            Source::Caller => self.most / 32,
            Source::Essential => self.most / 16,
            // A member that has missed essential writes, and their spares, must be able to catch up.
            Source::Repair => self.most / 32 * 3,
            Source::Identity => self.most / 8 - self.most / 64,
            Source::Merge => self.most / 8,
        };
        if self.held >= self.most + overdraft {
            return Err(Refusal::MemoryFull);
        }
        self.held += 1;
        Ok(())
    }
}

/// The new keys that have been stored past their part of the index's overdraft, since the index became full.
///
/// A delete of several keys needs one for its transaction's status, and a revocation one for each write that the
/// thief has left unfinished. No neighbour may use up the room for those, and no other writer of the namespace.
#[derive(Default)]
pub(crate) struct Spares {
    namespaces: BTreeMap<Namespace, u64>,
    /// Repair has no writer.
    writers: BTreeMap<(Namespace, Option<PublicKey>), u64>,
    /// How many namespaces share the index.
    sharers: u64,
}

impl Spares {
    /// Counts a new key that [`Keys::add`] has refused, if its namespace has one to spare. A writer gets at most half
    /// of what the others have left.
    pub(crate) fn draw(
        &mut self,
        keys: &mut Keys,
        writer: (Namespace, Option<PublicKey>),
        source: Source,
    ) -> Result<(), Refusal> {
        let left = (keys.most + keys.most / 8).saturating_sub(keys.held);
        let share = left.div_ceil(SPARE_SHARE * self.sharers.max(1));
        let drawn = self.namespaces.get(&writer.0).copied().unwrap_or(0);
        let own = self.writers.get(&writer).copied().unwrap_or(0);
        if matches!(source, Source::Caller | Source::Gain) || drawn + own >= share {
            return Err(Refusal::MemoryFull);
        }
        self.namespaces.insert(writer.0, drawn + 1);
        self.writers.insert(writer, own + 1);
        keys.held += 1;
        Ok(())
    }

    pub(crate) fn renew(&mut self, sharers: usize, keys: Keys) {
        if !keys.are_full() {
            *self = Self::default();
        }
        self.sharers = sharers as u64;
    }
}

/// How things stand for one namespace, counting what is staged.
#[derive(Clone, Copy)]
pub(crate) struct Occupancy {
    pub(crate) namespace: Namespace,
    pub(crate) used: u64,
    pub(crate) quota: Option<u64>,
    /// Whether it has no quota, and other namespaces use the disk.
    pub(crate) must_share: bool,
    pub(crate) room: Room,
    pub(crate) keys: Keys,
}

impl Occupancy {
    pub(super) fn add(&mut self, bytes: u64) {
        (self.used, self.room) = (self.used + bytes, self.room.after(bytes));
    }

    /// What writers are told, once the namespace is full or one write could pass its quota.
    pub(super) fn warning(&self) -> Option<Shortage> {
        let full = self.shortage(size(0)).map(|why| Shortage { why, left: 0 });
        full.or_else(|| {
            let left = self.quota? - self.used;
            (left < size(MAX_CIPHERTEXT)).then_some(Shortage { why: Refusal::OverQuota, left })
        })
    }

    /// Why `bytes` more would not fit.
    pub(crate) fn shortage(&self, bytes: u64) -> Option<Refusal> {
        if self.quota.is_some_and(|quota| self.used.saturating_add(bytes) > quota) {
            Some(Refusal::OverQuota)
        } else if bytes > self.room.free {
            Some(Refusal::DiskFull)
        } else if self.must_share && self.used / SHARE > self.room.unused() {
            Some(Refusal::OverShare)
        } else {
            self.keys.are_full().then_some(Refusal::MemoryFull)
        }
    }
}

/// Whether a namespace may have `own` bytes of facts, if all then have `total`. A store that has more notes than
/// it can hold fails every commit. A merge needs all that its peers have.
pub(super) fn admits_facts(own: u64, total: u64, limit: u64, is_merge: bool) -> bool {
    let Some(left) = limit.checked_sub(total) else { return false };
    is_merge || total <= left || own <= left / FACT_SHARE
}

/// The bytes that full namespaces have written.
#[derive(Default)]
pub(crate) struct Overdrafts {
    /// Since the namespace became full.
    grown: BTreeMap<Namespace, u64>,
    /// The least that each has held since then.
    floors: BTreeMap<Namespace, u64>,
    /// Since half the reserve was last left.
    replaced: BTreeMap<Namespace, u64>,
    /// For writes that shrink or repeat, since a quarter of the reserve was last left.
    relief: BTreeMap<Namespace, u64>,
    /// For facts, since the disk became full.
    facts: BTreeMap<Namespace, u64>,
    /// How many namespaces share the disk.
    namespaces: u64,
    /// Whether those are one namespace and at most its register.
    pub(super) has_one_tenant: bool,
}

impl Overdrafts {
    /// Charges a record of `bytes` that does not fit, or says why it can't be stored. A quota's
    /// overdraft is an eighth of it, and at least `least_overdraft`.
    pub(crate) fn draw(
        &mut self,
        occupancy: &Occupancy,
        (change, source, bytes): (Change, Source, u64),
        least_overdraft: u64,
    ) -> Result<(), Refusal> {
        let Some(shortage) = occupancy.shortage(bytes) else { return Ok(()) };
        if source == Source::Gain {
            return Err(shortage);
        }
        let Room { free, reserve_size, .. } = occupancy.room;
        let (is_on_reserve, keeps) = (bytes > free, |part| occupancy.room.keeps(part, bytes));
        if keeps(2) || occupancy.room.reserve_left >= reserve_size / 2 {
            self.replaced.clear();
        }
        if keeps(4) || occupancy.room.reserve_left >= reserve_size / 4 {
            self.relief.clear();
        }
        let is_relief = change != Change::Replaces || source == Source::Identity;
        let is_unmetered = match change {
            _ if source == Source::Merge => keeps(8),
            Change::Grows => false,
            Change::Halves => keeps(8),
            Change::Replaces | Change::Shrinks => keeps(if is_relief { 4 } else { 2 }),
        };
        if is_unmetered {
            return Ok(());
        }
        if !keeps(16) {
            return Err(Refusal::DiskFull);
        }
        // Members with room may have accepted a whole burst, and reads need each of those writes repeated.
        let part = if (source, change) == (Source::Identity, Change::Grows) { 2 } else { 4 };
        // That burst is no smaller for the namespace's having many neighbours.
        let is_due = change == Change::Grows && matches!(source, Source::Repair | Source::Identity);
        let has_plenty = occupancy.room.reserve_left >= reserve_size / 4 * 3 + bytes;
        let of_reserve = match source {
            Source::Identity if is_due && self.has_one_tenant => reserve_size / 4 * 3,
            _ if is_due && has_plenty => reserve_size / part,
            _ => reserve_size / part / self.namespaces.max(1),
        };
        let of_disk = match shortage {
            Refusal::OverShare => of_reserve.max(occupancy.room.unused()),
            _ if is_on_reserve => of_reserve,
            _ => u64::MAX,
        };
        let (drawn, limit, why) = match (change, occupancy.quota) {
            (Change::Grows, Some(quota)) if shortage == Refusal::OverQuota => {
                (&mut self.grown, of_disk.min(least_overdraft.max(quota / 8)), shortage)
            }
            (Change::Grows, _) => (&mut self.grown, of_disk, shortage),
            _ if is_relief => (&mut self.relief, of_disk, Refusal::DiskFull),
            _ => (&mut self.replaced, of_disk, Refusal::DiskFull),
        };
        let is_small = bytes <= size(SMALL);
        let limit = match (source, change) {
            (Source::Caller, Change::Grows) if is_small => limit / 16 * 7,
            (Source::Caller, Change::Grows) => {
                (limit / 4).max((limit / 8 * 3).saturating_sub(WRITE_SHARE * bytes))
            }
            (Source::Essential, Change::Grows) if is_small => limit / 16 * 9,
            (
                Source::Caller | Source::Essential | Source::Repair,
                Change::Grows | Change::Replaces,
            ) => limit / 2,
            (Source::Identity | Source::Merge | Source::Gain, _)
            | (_, Change::Shrinks | Change::Halves) => limit,
        };
        let drawn = drawn.entry(occupancy.namespace).or_default();
        if *drawn >= limit {
            return Err(why);
        }
        *drawn += bytes;
        Ok(())
    }

    /// Gives a full namespace back what it has drawn and no longer holds. On a full disk, compaction
    /// must have made that room again.
    pub(crate) fn give_back(&mut self, namespace: Namespace, held: u64, room: Room) {
        let drawn = self.grown.entry(namespace).or_default();
        let floor = self.floors.entry(namespace).or_insert(held.saturating_sub(*drawn));
        *floor = held.min(*floor);
        if room.free > 0 || room.keeps(2, 1) {
            *drawn = (held - *floor).min(*drawn);
        }
    }

    /// Charges a fact of `bytes` if it does not fit on the disk. Returns whether it can be stored.
    pub(crate) fn draw_for_fact(
        &mut self,
        (namespace, room): (Namespace, Room),
        is_merge: bool,
        bytes: u64,
    ) -> bool {
        if bytes <= room.free || (is_merge && room.keeps(8, bytes)) {
            return true;
        }
        let drawn = self.facts.entry(namespace).or_default();
        let has_room =
            room.keeps(16, bytes) && *drawn < room.reserve_size / 8 / self.namespaces.max(1);
        *drawn += if has_room { bytes } else { 0 };
        has_room
    }

    /// Gives back the overdraft of each namespace that is no longer full.
    pub(crate) fn renew(&mut self, namespaces: usize, is_full: impl Fn(Namespace) -> bool) {
        self.namespaces = namespaces as u64;
        self.grown.retain(|namespace, _| is_full(*namespace));
        self.floors.retain(|namespace, _| self.grown.contains_key(namespace));
    }

    /// Call it when the disk is not full.
    pub(crate) fn renew_for_facts(&mut self) {
        self.facts.clear();
    }
}
