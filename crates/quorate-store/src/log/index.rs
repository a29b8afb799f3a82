//! The in-memory index: 44 bytes a key, in tables that are 86% to 93% full.
//!
//! It holds a hash of each key and not the key. The hash is SipHash under a secret drawn at every
//! open, so a client can't aim for a collision or crowd a shard, and 108 of its bits tell keys
//! apart: 12 pick the shard and 96 are stored. Among 500 million keys, the chance that any two
//! collide is about 2^-50.

use std::hint::black_box;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable};
use parking_lot::{Mutex, MutexGuard};
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::storage;
use siphasher::sip128::SipHasher13;
use smallvec::SmallVec;

use super::cells::Cells;

/// Enough that regrowing one, which blocks its readers, copies 6 MB at 500 million keys.
const SHARDS: usize = 1 << 12;
/// How many lookups [`Index::visit`] overlaps.
const OVERLAP: usize = 32;
/// The same for a [`Loader`], which needs only one lock for them.
const LOAD_OVERLAP: usize = 128;
/// Cells after the start of a search, one for each line of the processor's cache.
const FETCHED: [usize; 6] = [0, 1, 3, 4, 6, 7];
/// Enough for one shard's part of a full segment, which is 64 records on average.
const LOAD_ROOM: usize = 96;

/// How many segments can be open.
pub const MAX_SEGMENTS: usize = 1 << 17;
/// How long a segment can be.
pub const MAX_OFFSET: u64 = 1 << 30;

/// The bits of a record's ordinal in its segment that a location holds.
pub const ORDINAL_MASK: usize = 0xff;

/// A record's [`storage::size`], as a floating-point number of nine bits. Zero is no record's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Size(u16);

impl Size {
    pub const BITS: u32 = 9;
    const UNIT: u64 = 16;

    pub fn of(ciphertext: usize) -> Self {
        let units = storage::size(ciphertext) / Self::UNIT;
        let exponent = (units | 32).ilog2() - 5;
        Self(exponent as u16 * 32 + (units >> exponent) as u16)
    }

    /// From the low bits of `word`.
    pub fn from_bits(word: u32) -> Self {
        Self((word % (1 << Self::BITS)) as u16)
    }

    pub fn bits(self) -> u32 {
        self.0.into()
    }

    pub fn bytes(self) -> u64 {
        let exponent = (self.0 / 32).saturating_sub(1);
        (u64::from(self.0 - exponent * 32) * Self::UNIT) << exponent
    }
}

/// Where a record is: its segment's place in the table (17 bits), its block's offset (30), the end
/// of its ordinal (8), and its size (9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct Location(u64);

impl Location {
    pub fn new(place: usize, offset: u32, ordinal: usize, size: Size) -> Self {
        let (ordinal, size) = ((ordinal & ORDINAL_MASK) as u64, u64::from(size.bits()));
        Self((place as u64) << 47 | u64::from(offset) << 17 | ordinal << 9 | size)
    }

    pub fn place(self) -> usize {
        (self.0 >> 47) as usize
    }

    pub fn offset(self) -> u32 {
        (self.0 >> 17 & (MAX_OFFSET - 1)) as u32
    }

    pub fn ordinal(self) -> usize {
        (self.0 >> 9) as usize & ORDINAL_MASK
    }

    pub fn size(self) -> Size {
        Size::from_bits(self.0 as u32)
    }
}

/// A key, as the index knows it.
#[derive(Clone, Copy, Default)]
pub struct Digest {
    shard: u32,
    high: u64,
    low: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
struct Cell {
    high: u64,
    low: u32,
    fingerprint: [u8; 24],
    location: Location,
}

const _: () = assert!(size_of::<Cell>() == 44);

impl Cell {
    fn new(digest: Digest, fingerprint: Fingerprint, location: Location) -> Self {
        Self { high: digest.high, low: digest.low, fingerprint: fingerprint.0, location }
    }

    /// Sorts after every key, so it ends a search.
    const EMPTY: Self =
        Self { high: u64::MAX, low: u32::MAX, fingerprint: [0; 24], location: Location(0) };

    fn is_empty(&self) -> bool {
        self.location.0 == 0
    }
}

/// Linear probing with the cells kept in hash order. Searches stay short when the table is nearly
/// full, and resizing is one sequential pass, so it can afford to grow by a twentieth at a time.
#[derive(Default)]
struct Shard {
    /// The home cells, and then whatever spilled past the last of them.
    cells: Cells<Cell>,
    homes: usize,
    keys: usize,
}

impl Shard {
    fn home(&self, high: u64) -> usize {
        ((u128::from(high) * self.homes as u128) >> 64) as usize
    }

    /// Brings the start of each cell's search into the processor's cache. The inner loop is tight,
    /// so that the processor runs far ahead in it.
    fn fetch(&self, wanted: &[(Cell, u32)]) {
        let cells = &*self.cells;
        for step in &FETCHED[..4] {
            let homes = wanted.iter().map(|(cell, _)| self.home(cell.high));
            let nearby = homes.filter_map(|home| cells.get(home + step));
            black_box(nearby.fold(0, |touched, cell| touched ^ cell.high));
        }
    }

    /// Where the key is, or where it belongs.
    fn find(&self, digest: Digest) -> Result<usize, usize> {
        self.search(digest.high, digest.low)
    }

    #[inline]
    fn get(&self, digest: Digest) -> Option<(Fingerprint, Location)> {
        let cell = &self.cells[self.find(digest).ok()?];
        Some((Fingerprint(cell.fingerprint), cell.location))
    }

    #[inline]
    fn search(&self, high: u64, low: u32) -> Result<usize, usize> {
        let wanted = (high, low);
        let mut at = self.home(high);
        let cells = &*self.cells;
        while let Some(cell) = cells.get(at) {
            if (cell.high, cell.low) >= wanted {
                let found = (cell.high, cell.low) == wanted && !cell.is_empty();
                return if found { Ok(at) } else { Err(at) };
            }
            at += 1;
        }
        Err(at)
    }

    /// Stores `cell`, unless `keep` prefers its key's old location. Returns the one that lost.
    #[inline]
    fn offer(&mut self, cell: Cell, keep: impl Fn(Location) -> bool) -> Option<Location> {
        match self.search(cell.high, cell.low) {
            Ok(at) if keep(self.cells[at].location) => Some(cell.location),
            Ok(at) => Some(std::mem::replace(&mut self.cells[at], cell).location),
            Err(at) => {
                self.insert_at(at, cell);
                None
            }
        }
    }

    fn insert_at(&mut self, at: usize, cell: Cell) {
        let gap = self.cells[at..].iter().position(Cell::is_empty).map(|run| at + run);
        let gap = gap.unwrap_or_else(|| {
            let end = self.cells.len();
            self.spill();
            end
        });
        self.cells.copy_within(at..gap, at + 1);
        self.cells[at] = cell;
        self.keys += 1;
        if self.keys * 100 > self.homes * 93 {
            self.resize(self.keys);
        }
    }

    fn remove_at(&mut self, mut at: usize) {
        while let Some(&next) = self.cells.get(at + 1)
            && !next.is_empty()
            && self.home(next.high) <= at
        {
            self.cells[at] = next;
            at += 1;
        }
        self.cells[at] = Cell::EMPTY;
        self.keys -= 1;
        self.trim();
    }

    fn spill(&mut self) {
        let mut longer = Cells::filled(Cell::EMPTY, self.cells.len() + self.homes / 256 + 1);
        longer[..self.cells.len()].copy_from_slice(&self.cells);
        self.cells = longer;
    }

    fn trim(&mut self) {
        if (self.keys + 1) * 100 < self.homes * 86 {
            self.resize(self.keys);
        }
    }

    fn resize(&mut self, keys: usize) {
        self.homes = (keys * 100).div_ceil(88);
        let room = self.homes + (self.homes / 128).min(64);
        let old = std::mem::replace(&mut self.cells, Cells::filled(Cell::EMPTY, room));
        let mut free = 0;
        for &cell in old.iter().filter(|cell| !cell.is_empty()) {
            let at = self.home(cell.high).max(free);
            if at == self.cells.len() {
                self.spill();
            }
            self.cells[at] = cell;
            free = at + 1;
        }
    }
}

pub struct Index {
    hasher: SipHasher13,
    shards: Box<[Mutex<Shard>]>,
    keys: AtomicU64,
}

impl Index {
    /// After loading it, call [`Index::settle`].
    pub fn new() -> Self {
        let hasher = SipHasher13::new_with_key(&rand::random());
        let shards = (0..SHARDS).map(|_| Mutex::default()).collect();
        Self { hasher, shards, keys: AtomicU64::new(0) }
    }

    #[inline]
    pub fn digest(&self, key: &Key) -> Digest {
        let mut bytes = [0; 24];
        bytes[..8].copy_from_slice(&key.namespace.0);
        bytes[8..].copy_from_slice(&key.id.0);
        let hash = self.hasher.hash(&bytes);
        Digest { shard: (hash.h2 >> 32) as u32 % SHARDS as u32, high: hash.h1, low: hash.h2 as u32 }
    }

    /// Calls `visit` with each item and its key's digest. A lookup is mostly a wait for memory, so
    /// this fetches the cells of several keys at once beforehand.
    pub fn visit<'a, T>(
        &self,
        items: &'a [T],
        key: impl Fn(&T) -> &Key,
        mut visit: impl FnMut(&'a T, Digest),
    ) {
        for items in items.chunks(OVERLAP) {
            let digests = self.digests(items.iter().map(&key));
            drop(self.fetch(&digests[..items.len()]));
            items.iter().zip(digests).for_each(|(item, digest)| visit(item, digest));
        }
    }

    /// Appends the fingerprint of each key. A key is hashed once, and its shard locked once.
    pub fn fingerprints(&self, keys: &[Key], out: &mut Vec<Option<Fingerprint>>) {
        let fingerprint = |shard: &Shard, digest| Some(shard.get(digest)?.0);
        for keys in keys.chunks(OVERLAP) {
            let (digests, start) = (self.digests(keys.iter()), out.len());
            let digests = &digests[..keys.len()];
            let mut busy = SmallVec::<[usize; OVERLAP]>::new();
            out.extend(self.fetch(digests).iter().zip(digests).enumerate().map(
                |(n, (shard, &one))| {
                    busy.extend(shard.is_none().then_some(n));
                    fingerprint(shard.as_ref()?, one)
                },
            ));
            // Waiting for a lock is safe only now that the others are released.
            for n in busy {
                out[start + n] = fingerprint(&self.shard(digests[n]).lock(), digests[n]);
            }
        }
    }

    fn digests<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> [Digest; OVERLAP] {
        let mut digests = [Digest::default(); OVERLAP];
        digests.iter_mut().zip(keys).for_each(|(digest, key)| *digest = self.digest(key));
        digests
    }

    fn shard(&self, digest: Digest) -> &Mutex<Shard> {
        &self.shards[digest.shard as usize]
    }

    /// Locks each digest's shard unless it is locked already, and brings the cells of its search
    /// into the processor's cache. Each loop is tight, so that the processor runs far ahead in it.
    /// Taking a lock waits for earlier loads, so it has its own.
    fn fetch(&self, digests: &[Digest]) -> [Option<MutexGuard<'_, Shard>>; OVERLAP] {
        let shards = digests.iter().map(|&digest| self.shard(digest));
        black_box(shards.clone().fold(false, |touched, shard| touched ^ shard.is_locked()));
        let mut locked = [const { None }; OVERLAP];
        locked.iter_mut().zip(shards).for_each(|(guard, shard)| *guard = shard.try_lock());
        let mut runs: [&[Cell]; OVERLAP] = [&[]; OVERLAP];
        let runs = &mut runs[..digests.len()];
        for ((run, shard), one) in runs.iter_mut().zip(&locked).zip(digests) {
            *run = shard.as_ref().map_or(&[], |shard| &shard.cells[shard.home(one.high)..]);
        }
        // Key by key, since the lines of one key share a page.
        let nearby = |run: &&[Cell]| {
            let cells = FETCHED.iter().filter_map(|&step| run.get(step));
            cells.fold(0, |touched, cell| touched ^ cell.high)
        };
        black_box(runs.iter().map(nearby).fold(0, |touched, run| touched ^ run));
        locked
    }

    pub fn get(&self, key: &Key) -> Option<(Fingerprint, Location)> {
        let digest = self.digest(key);
        self.shard(digest).lock().get(digest)
    }

    /// Sets the key's record, and returns the location that it had.
    /// The caller reports new keys to [`Index::count`].
    pub fn offer(
        &self,
        digest: Digest,
        fingerprint: Fingerprint,
        location: Location,
    ) -> Option<Location> {
        let cell = Cell::new(digest, fingerprint, location);
        self.shard(digest).lock().offer(cell, |_| false)
    }

    /// Removes the key if its record is at `location`, and says whether it was.
    pub fn remove(&self, key: &Key, location: Location) -> bool {
        let digest = self.digest(key);
        let mut shard = self.shard(digest).lock();
        let at = shard.find(digest).ok().filter(|&at| shard.cells[at].location.0 == location.0);
        at.inspect(|&at| {
            shard.remove_at(at);
            self.keys.fetch_sub(1, Relaxed);
        })
        .is_some()
    }

    /// Puts [`Fingerprint::NO_ANSWER`] in place of the key's fingerprint, if its record is at
    /// `location`. Returns the true one, unless that was hidden already.
    pub fn hide_fingerprint(&self, key: &Key, location: Location) -> Option<Fingerprint> {
        let digest = self.digest(key);
        let mut shard = self.shard(digest).lock();
        let at = shard.find(digest).ok().filter(|&at| shard.cells[at].location.0 == location.0)?;
        let old = std::mem::replace(&mut shard.cells[at].fingerprint, Fingerprint::NO_ANSWER.0);
        Some(Fingerprint(old)).filter(|old| *old != Fingerprint::NO_ANSWER)
    }

    pub fn count(&self, new_keys: u64) {
        self.keys.fetch_add(new_keys, Relaxed);
    }

    /// Gives back the room that loading did not need.
    pub fn settle(&self) {
        self.shards.iter().for_each(|shard| shard.lock().trim());
    }

    pub fn keys(&self) -> u64 {
        self.keys.load(Relaxed)
    }

    pub fn bytes(&self) -> u64 {
        let cells: usize = self.shards.iter().map(|shard| shard.lock().cells.len()).sum();
        (cells * size_of::<Cell>() + size_of_val(&*self.shards)) as u64
    }
}

/// Fills an index at start-up. It sorts many records by shard, and then takes each shard's lock once
/// and overlaps the waits for its memory. Several may work at once.
pub struct Loader<'a> {
    index: &'a Index,
    /// How many keys a shard is expected to end with.
    share: usize,
    /// Each with its tag.
    waiting: Vec<Vec<(Cell, u32)>>,
}

impl<'a> Loader<'a> {
    /// For an index that will have about this many `keys`.
    pub fn new(index: &'a Index, keys: u64) -> Self {
        let share = keys as usize / SHARDS;
        let waiting = (0..SHARDS).map(|_| Vec::with_capacity(share.min(LOAD_ROOM))).collect();
        Self { index, share, waiting }
    }

    pub fn push(&mut self, key: &Key, fingerprint: Fingerprint, location: Location, tag: u32) {
        let digest = self.index.digest(key);
        self.waiting[digest.shard as usize].push((Cell::new(digest, fingerprint, location), tag));
    }

    /// Puts what was pushed in the index. Of a key's locations the greatest stays, and the others
    /// are returned, each with the tag that its key was pushed with this time.
    pub fn flush(&mut self) -> Vec<(Location, u32)> {
        let (mut losers, mut offered) = (Vec::new(), 0);
        // Loaders would follow each other from lock to lock, so a busy shard is left until last.
        for wait in [false, true] {
            for (shard, cells) in self.index.shards.iter().zip(&mut self.waiting) {
                if cells.is_empty() || (!wait && shard.is_locked()) {
                    continue;
                }
                let mut shard = shard.lock();
                // Sized on first use, so that the loaders share the work of getting its memory.
                if shard.homes < self.share {
                    shard.resize(self.share);
                }
                for cells in cells.chunks(LOAD_OVERLAP) {
                    shard.fetch(cells);
                    let offer = |&(cell, tag): &(Cell, u32)| {
                        let new = cell.location;
                        Some((shard.offer(cell, |old| old > new)?, tag))
                    };
                    losers.extend(cells.iter().filter_map(offer));
                }
                offered += cells.len();
                cells.clear();
            }
        }
        self.index.count((offered - losers.len()) as u64);
        losers
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use proptest::prelude::*;
    use quorate_protocol::record::{Id, MAX_CIPHERTEXT, Namespace};

    use super::*;

    proptest! {
            #[test]
            fn a_shard_acts_as_a_map(
                steps in prop::collection::vec((any::<u8>(), 0..3_u32, any::<bool>()), 0..2000),
                crowded: bool,
            ) {
                let (mut shard, mut model) = (Shard::default(), HashMap::new());
                let digest = |high: u8, low| {
                    let high = if crowded { u64::MAX - u64::from(high) } else { u64::from(high) << 56 };
                    Digest { shard: 0, high, low: u32::MAX - low }
                };
                for (step, (high, low, add)) in steps.into_iter().enumerate() {
                    let wanted = digest(high, low);
                    let found = shard.find(wanted);
                    let location = found.ok().map(|at| shard.cells[at].location);
                    prop_assert_eq!(location, model.get(&(high, low)).copied());
                    match found {
                        Err(at) if add => {
                            let location = Location::new(0, step as u32, 0, Size::of(0));
                            model.insert((high, low), location);
    let Digest { high, low, .. } = wanted;
                            shard.insert_at(at, Cell { high, low, location, ..Cell::EMPTY });
                        }
                        Ok(at) if !add => {
                            shard.remove_at(at);
                            model.remove(&(high, low));
                        }
                        _ => {}
                    }
                }
                prop_assert_eq!(shard.keys, model.len());
            }
        }

    #[test]
    fn a_location_holds_any_records_size() {
        for length in 0..=MAX_CIPHERTEXT {
            let location = Location::new(MAX_SEGMENTS - 1, 1, ORDINAL_MASK, Size::of(length));
            assert_eq!(location.size().bytes(), storage::size(length));
        }
    }

    #[test]
    fn loaders_keep_each_keys_greatest_location_and_return_the_others() {
        const KEYS: u32 = 50_000;
        let key = |n| Key { namespace: Namespace([1; 8]), id: Id(u128::from(n).to_le_bytes()) };
        let at = |place, n| Location::new(place, n, 0, Size::of(0));
        for expected in [0, KEYS, 10 * KEYS] {
            let index = Index::new();
            let load = |places: [usize; 2]| {
                let mut loader = Loader::new(&index, expected.into());
                let losers = places.map(|place| {
                    let fingerprint = Fingerprint([place as u8; 24]);
                    (0..KEYS).for_each(|n| loader.push(&key(n), fingerprint, at(place, n), n));
                    loader.flush()
                });
                losers.concat()
            };
            let mut losers = std::thread::scope(|scope| {
                let loaders = [[0, 4], [5, 1], [3, 2]].map(|two| scope.spawn(move || load(two)));
                loaders.map(|loader| loader.join().unwrap()).concat()
            });
            index.settle();
            losers.sort();
            let older = (0..5).flat_map(|place| (0..KEYS).map(move |n| (at(place, n), n)));
            assert!(losers.into_iter().eq(older));
            assert!(
                (0..KEYS).all(|n| index.get(&key(n)) == Some((Fingerprint([5; 24]), at(5, n))))
            );
            assert_eq!(index.keys(), KEYS.into());
        }
    }

    #[test]
    fn a_key_takes_at_most_52_bytes() {
        let index = Index::new();
        for n in 1..=3_000_000_u128 {
            let key = Key { namespace: Namespace([1; 8]), id: Id(n.to_le_bytes()) };
            index.offer(index.digest(&key), Fingerprint([0; 24]), Location(1));
            if n >= 1_000_000 && n % 100_000 == 0 {
                assert!(u128::from(index.bytes()) <= 52 * n, "{} at {n}", index.bytes());
            }
        }
    }
}
