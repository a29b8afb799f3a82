//! Records in memory, found by key.

use ahash::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::record::Key;
use crate::storage::Held;

/// A key with its hash, which serves for every table that is searched with the same hasher.
pub(crate) struct HashedKey {
    key: Key,
    hash: u32,
}

impl HashedKey {
    pub(crate) fn new(hasher: &RandomState, key: Key) -> Self {
        Self { key, hash: hasher.hash_one(key) as u32 }
    }
}

/// The table picks a bucket by the low bits, and tells neighbours apart by the top seven.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// The highest record of each key that it was given, in the order in which the keys first came.
#[derive(Default)]
pub(crate) struct Memtable {
    records: Vec<Held>,
    /// Each key's hash and its index in `records`. Entries this small stay in the processor's cache.
    places: HashTable<(u32, u32)>,
}

impl Memtable {
    pub(crate) fn with_capacity(count: usize) -> Self {
        Self { records: Vec::with_capacity(count), places: HashTable::with_capacity(count) }
    }

    pub(crate) fn records(&self) -> &[Held] {
        &self.records
    }

    pub(crate) fn get(&self, &HashedKey { key, hash }: &HashedKey) -> Option<&Held> {
        let record = |&(_, index): &(u32, u32)| &self.records[index as usize];
        let is_key = |place: &(u32, u32)| place.0 == hash && record(place).key() == key;
        self.places.find(widen(hash), is_key).map(record)
    }

    /// Keeps `record` unless its key has one that is as high, and returns whether it did.
    pub(crate) fn offer(&mut self, &HashedKey { key, hash }: &HashedKey, record: Held) -> bool {
        let Self { records, places } = self;
        let is_key = |place: &(u32, u32)| place.0 == hash && records[place.1 as usize].key() == key;
        match places.entry(widen(hash), is_key, |place| widen(place.0)) {
            Entry::Occupied(place) => {
                let kept = &mut records[place.get().1 as usize];
                if kept.stamp() >= record.stamp() {
                    return false;
                }
                *kept = record;
            }
            Entry::Vacant(place) => {
                place.insert((hash, records.len() as u32));
                records.push(record);
            }
        }
        true
    }
}
