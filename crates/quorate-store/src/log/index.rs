//! The in-memory index: 44 bytes a key, in tables that are 86% to 93% full, apart from a fixed headroom.
//!
//! It holds a hash of each key and not the key. The hash is 96 bits of SipHash under a secret drawn at
//! every open, so a client can't aim for a collision or crowd a table. Among 500 million keys, the
//! chance that any two collide is about 2^-39.
//!
//! The tables are split one at a time as keys are added, as in Litwin's linear hashing. So each stays
//! large enough for huge pages, and small enough to resize between two commits.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable};
use parking_lot::{Mutex, RwLock, RwLockUpgradableReadGuard};
use prefetch_index::prefetch_index;
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::storage;
use siphasher::sip128::SipHasher13;

use super::table::{self, Hash, OVERLAP, SLOT_BYTES, Table};

/// The average that tables are split at. They then take from 3 to 13 MB.
const KEYS_PER_TABLE: usize = 1 << 17;

/// How many records before its use a loader asks for a piece of memory.
const AHEAD: usize = 12;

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

/// Where a record is: its segment's place in the table (17 bits), its offset (30), the end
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

pub struct Index {
    hasher: SipHasher13,
    /// One lock serves a whole column of lookups. It is held for writing only over cells that are
    /// already in the processor's cache, and never while a table is resized.
    tables: RwLock<Vec<Table>>,
    keys: AtomicU64,
    /// How many further keys the tables make room for in all. A small index then grows by half at a time, and not by
    /// a twentieth.
    headroom: usize,
    /// The most keys that it has had before a removal. Under half of those it takes no headroom.
    most_keys: AtomicU64,
}

type Writing<'a> = RwLockUpgradableReadGuard<'a, Vec<Table>>;

/// Which of this many `tables` has the key. The first few have been split, and the rest have not.
#[inline]
fn route(hash: Hash, tables: usize) -> usize {
    let span = tables.next_power_of_two();
    let at = hash.route() & (span - 1);
    if at < tables { at } else { at - span / 2 }
}

#[inline]
fn table_of(tables: &[Table], hash: Hash) -> &Table {
    &tables[route(hash, tables.len())]
}

fn prefetch(tables: &[Table], hashes: &[Hash]) {
    table::prefetch(hashes.iter().map(|&hash| (table_of(tables, hash), hash)));
}

impl Index {
    pub fn new() -> Self {
        let hasher = SipHasher13::new_with_key(&rand::random());
        let tables = RwLock::new(vec![Table::default()]);
        Self { hasher, tables, keys: AtomicU64::new(0), headroom: 0, most_keys: AtomicU64::new(0) }
    }

    /// Lets it take up to this many `bytes` more.
    pub fn set_headroom(&mut self, bytes: usize) {
        // A table keeps its share while the number of tables doubles.
        self.headroom = bytes / 2 * 86 / 100 / SLOT_BYTES;
    }

    /// How many keys to make room for, in one of so many `tables` that has this many `keys`.
    fn room(&self, keys: usize, tables: usize) -> usize {
        let has_shrunk = self.keys() < self.most_keys.load(Relaxed) / 2;
        if has_shrunk { keys } else { keys + (keys / 2).min(self.headroom / tables) }
    }

    /// Readers go on with the old table while the new one is built.
    fn resize(&self, tables: &mut Writing, at: usize) {
        let resized = tables[at].resized(self.room(tables[at].keys(), tables.len()));
        drop(tables.with_upgraded(|tables| std::mem::replace(&mut tables[at], resized)));
    }

    fn split_next(&self, tables: &mut Writing) {
        let bit = 1 << tables.len().ilog2();
        let at = tables.len() - bit;
        let [low, high] = tables[at].split(bit, |keys| self.room(keys, tables.len() + 1));
        drop(tables.with_upgraded(|tables| {
            tables.push(high);
            std::mem::replace(&mut tables[at], low)
        }));
    }

    #[inline]
    fn hash(&self, key: &Key) -> Hash {
        let mut bytes = [0; 24];
        bytes[..8].copy_from_slice(&key.namespace.0);
        bytes[8..].copy_from_slice(&key.id.0);
        let hash = self.hasher.hash(&bytes);
        Hash::new(hash.h2 as u32, hash.h1)
    }

    /// Calls `visit` with each run of `items` that is worth overlapping, and its keys' hashes.
    fn in_runs<T>(
        &self,
        items: &[T],
        key: impl Fn(&T) -> &Key,
        mut visit: impl FnMut(&[T], &[Hash]),
    ) {
        let mut hashes = [Hash::default(); OVERLAP];
        for items in items.chunks(OVERLAP) {
            hashes.iter_mut().zip(items).for_each(|(one, item)| *one = self.hash(key(item)));
            visit(items, &hashes[..items.len()]);
        }
    }

    pub fn get(&self, key: &Key) -> Option<(Fingerprint, Location)> {
        let (hash, tables) = (self.hash(key), self.tables.read());
        table_of(&tables, hash).get(hash).map(|cell| (Fingerprint(cell.fingerprint), cell.location))
    }

    /// Brings the keys' cells into the processor's cache.
    pub fn prefetch(&self, keys: &[Key]) {
        self.in_runs(keys, |key| key, |_, hashes| prefetch(&self.tables.read(), hashes));
    }

    /// Appends the fingerprint of each key.
    pub fn fingerprints(&self, keys: &[Key], out: &mut Vec<Fingerprint>) {
        self.get_all(keys, out, |found| found.map_or(Fingerprint::ABSENT, |it| it.0));
    }

    /// Appends a `part` of what [`Index::get`] gives for each key.
    pub fn get_all<T>(
        &self,
        keys: &[Key],
        out: &mut Vec<T>,
        part: impl Fn(Option<(Fingerprint, Location)>) -> T,
    ) {
        let look_up = |_: &[Key], hashes: &[Hash]| {
            let tables = self.tables.read();
            prefetch(&tables, hashes);
            let cells = hashes.iter().map(|&hash| table_of(&tables, hash).get(hash));
            out.extend(
                cells.map(|cell| part(cell.map(|it| (Fingerprint(it.fingerprint), it.location)))),
            );
        };
        self.in_runs(keys, |key| key, look_up);
    }

    /// Sets the record of each item's key to what `record` gives. Calls `replaced` with each item
    /// and the location that its key had.
    pub fn set_all<T>(
        &self,
        items: &[T],
        key: impl Fn(&T) -> &Key,
        mut record: impl FnMut(&T) -> (Fingerprint, Location),
        mut replaced: impl FnMut(&T, Option<Location>),
    ) {
        let (mut tables, mut grown) = (self.tables.upgradable_read(), Vec::new());
        self.in_runs(items, key, |items, hashes| {
            prefetch(&tables, hashes);
            tables.with_upgraded(|tables| {
                for (item, &hash) in items.iter().zip(hashes) {
                    let table = route(hash, tables.len());
                    let (fingerprint, location) = record(item);
                    let old = tables[table].offer(hash, (fingerprint.0, location), |_| false);
                    grown.extend(old.is_none().then_some(table));
                    replaced(item, old);
                }
            });
            self.keys.fetch_add(grown.len() as u64, Relaxed);
            for table in grown.drain(..) {
                if tables[table].is_crowded() {
                    self.resize(&mut tables, table);
                }
            }
            if self.keys() as usize > tables.len() * KEYS_PER_TABLE {
                self.split_next(&mut tables);
            }
        });
    }

    /// Removes the key if its record is at `location`, and says whether it was.
    pub fn remove(&self, key: &Key, location: Location) -> bool {
        let (hash, mut tables) = (self.hash(key), self.tables.upgradable_read());
        let table = route(hash, tables.len());
        let is_removed = tables[table].get(hash).is_some_and(|cell| cell.location == location)
            && tables.with_upgraded(|tables| tables[table].remove(hash, location));
        self.most_keys.fetch_max(self.keys.fetch_sub(is_removed.into(), Relaxed), Relaxed);
        if tables[table].is_sparse(self.room(tables[table].keys(), tables.len())) {
            self.resize(&mut tables, table);
        }
        is_removed
    }

    /// Puts [`Fingerprint::NO_ANSWER`] in place of the key's fingerprint, if its record is at
    /// `location`. Returns the true one, unless that was hidden already.
    pub fn hide_fingerprint(&self, key: &Key, location: Location) -> Option<Fingerprint> {
        let (hash, mut tables) = (self.hash(key), self.tables.write());
        let table = route(hash, tables.len());
        let cell = tables[table].get_mut(hash).filter(|cell| cell.location == location)?;
        let old = std::mem::replace(&mut cell.fingerprint, Fingerprint::NO_ANSWER.0);
        Some(Fingerprint(old)).filter(|old| *old != Fingerprint::NO_ANSWER)
    }

    /// Undoes [`Index::hide_fingerprint`], if the key's record is still at `location`.
    pub fn reveal_fingerprint(&self, key: &Key, location: Location, fingerprint: Fingerprint) {
        let (hash, mut tables) = (self.hash(key), self.tables.write());
        let table = route(hash, tables.len());
        if let Some(cell) = tables[table].get_mut(hash).filter(|cell| cell.location == location) {
            cell.fingerprint = fingerprint.0;
        }
    }

    #[cfg(test)]
    pub fn count(&self, new_keys: u64) {
        self.keys.fetch_add(new_keys, Relaxed);
    }

    pub fn keys(&self) -> u64 {
        self.keys.load(Relaxed)
    }

    pub fn bytes(&self) -> u64 {
        self.tables.read().iter().map(|table| (table.bytes() + size_of_val(table)) as u64).sum()
    }
}

/// An index's tables at start-up, while several [`Loader`]s fill them.
pub struct Loading<'a> {
    index: &'a Index,
    tables: Box<[Mutex<Table>]>,
    /// How many keys it is expected to end with.
    keys: usize,
}

impl<'a> Loading<'a> {
    /// For an empty index that will have about this many `keys`.
    pub fn new(index: &'a Index, keys: u64) -> Self {
        let keys = keys as usize;
        let tables = (0..keys.div_ceil(KEYS_PER_TABLE).max(1)).map(|_| Mutex::default()).collect();
        Self { index, tables, keys }
    }

    /// How many keys a table is expected to end with.
    fn share(&self, table: usize) -> usize {
        let span = self.tables.len().next_power_of_two();
        let is_whole = table < span / 2 && table + span / 2 >= self.tables.len();
        (self.keys / span) << u32::from(is_whole)
    }

    pub fn loader(&self) -> Loader<'_> {
        Loader { loading: self, waiting: self.tables.iter().map(|_| Vec::new()).collect() }
    }

    /// Gives the tables to the index, without the room that loading did not need.
    pub fn finish(self) {
        let trim = |table: Table| {
            if table.is_sparse(table.keys()) { table.resized(table.keys()) } else { table }
        };
        let tables = Vec::from_iter(self.tables.into_iter().map(Mutex::into_inner).map(trim));
        self.index.keys.store(tables.iter().map(|table| table.keys() as u64).sum(), Relaxed);
        *self.index.tables.write() = tables;
    }
}

/// Sorts many records by table, and then takes each table's lock once.
pub struct Loader<'a> {
    loading: &'a Loading<'a>,
    waiting: Vec<Vec<Waiting>>,
}

struct Waiting {
    hash: Hash,
    record: ([u8; 24], Location),
    label: u32,
}

impl Loader<'_> {
    pub fn push(&mut self, key: &Key, fingerprint: Fingerprint, location: Location, label: u32) {
        let hash = self.loading.index.hash(key);
        let table = route(hash, self.waiting.len());
        let waiting = &mut self.waiting[table];
        waiting.push(Waiting { hash, record: (fingerprint.0, location), label });
        prefetch_index(&*waiting, waiting.len() + 1);
    }

    /// Puts what was pushed in the tables. Of a key's locations the greatest stays, and the others
    /// are returned, each with the label that its key was pushed with this time.
    pub fn flush(&mut self) -> Vec<(Location, u32)> {
        let mut losers = Vec::new();
        // Loaders would follow each other from lock to lock, so a busy table is left until last.
        for wait in [false, true] {
            for (at, waiting) in self.waiting.iter_mut().enumerate() {
                let table = &self.loading.tables[at];
                if waiting.is_empty() || (!wait && table.is_locked()) {
                    continue;
                }
                let mut table = table.lock();
                // Sized on first use, so that the loaders share the work of getting its memory.
                if table.keys() == 0 {
                    *table = table.resized(self.loading.share(at));
                }
                // Each record's tags and then its cells are on their way while earlier records are stored.
                for step in 0..waiting.len() + 2 * AHEAD {
                    let behind = |steps| waiting.get(step.checked_sub(steps)?);
                    behind(0).inspect(|one| table.prefetch_tags(one.hash));
                    behind(AHEAD).inspect(|one| table.prefetch_cells(one.hash));
                    if let Some(&Waiting { hash, record, label }) = behind(2 * AHEAD) {
                        let loser = table.offer(hash, record, |old| old > record.1);
                        losers.extend(loser.map(|loser| (loser, label)));
                        if table.is_crowded() {
                            *table = table.resized(table.keys());
                        }
                    }
                }
                waiting.clear();
            }
        }
        losers
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::record::{Id, MAX_CIPHERTEXT, Namespace};

    use super::*;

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
            let loading = Loading::new(&index, expected.into());
            let load = |places: [usize; 2]| {
                let mut loader = loading.loader();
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
            loading.finish();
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
    fn a_key_takes_at_most_52_bytes_and_survives_every_split() {
        assert_grows_within(0);
    }

    #[test]
    fn headroom_stays_within_its_bytes_and_spares_most_resizes() {
        assert!(assert_grows_within(32 << 20) * 3 < assert_grows_within(0));
    }

    #[test]
    fn an_index_that_has_lost_most_of_its_keys_keeps_no_headroom() {
        let mut index = Index::new();
        index.set_headroom(32 << 20);
        let key =
            |n: u64| Key { namespace: Namespace([1; 8]), id: Id(u128::from(n).to_le_bytes()) };
        let added = Vec::from_iter((0..20_000).map(|n| (key(n), Location(n))));
        index.set_all(&added, |it| &it.0, |it| (Fingerprint([0; 24]), it.1), |_, _| {});
        for (key, location) in &added[..18_000] {
            assert!(index.remove(key, *location));
        }
        assert!(index.bytes() <= 53 * 2000, "{}", index.bytes());
    }

    /// Returns about how often a table was resized.
    fn assert_grows_within(headroom: u64) -> usize {
        let (mut index, mut sizes) = (Index::new(), std::collections::BTreeSet::new());
        index.set_headroom(headroom as usize);
        let key =
            |n: u32| Key { namespace: Namespace([1; 8]), id: Id(u128::from(n).to_le_bytes()) };
        let record = |n: u32| (Fingerprint([0; 24]), Location(n.into()));
        for keys in (1000..=1_500_000).step_by(1000) {
            let added = Vec::from_iter((keys - 1000..keys).map(|n| (key(n), n)));
            index.set_all(
                &added,
                |(key, _)| key,
                |(_, n)| record(*n),
                |_, old| assert!(old.is_none()),
            );
            assert!(
                index.bytes() <= 52 * u64::from(keys) + headroom,
                "{} at {keys}",
                index.bytes()
            );
            sizes.insert(index.bytes());
        }
        assert!((0..1_500_000).all(|n| index.get(&key(n)) == Some(record(n))));
        sizes.len()
    }
}
