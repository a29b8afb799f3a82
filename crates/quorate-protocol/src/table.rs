//! Hash tables that replay under a seed, yet can't be flooded by a peer that picks the keys.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasherDefault, Hash, Hasher};

use ahash::RandomState;

/// A hash table with a seeded hasher.
pub type Table<K, V> = HashMap<K, V, RandomState>;

/// Every one of the hasher's keys depends on the secret seed.
pub fn hasher(seed: u64) -> RandomState {
    let key = |odd: u64| seed.wrapping_mul(odd).rotate_left(32);
    RandomState::with_seeds(seed, key(0x9e37_79b9), key(0x85eb_ca6b), key(0xc2b2_ae35))
}

/// An empty table whose order depends only on `seed`.
pub fn table<K, V>(seed: u64) -> Table<K, V> {
    HashMap::with_hasher(hasher(seed))
}

/// A hint that these keys are about to be used. The probes are independent, so their cache misses overlap.
pub fn prefetch<K: Hash + Eq, V>(table: &Table<K, V>, keys: impl Iterator<Item = K>) {
    if !table.is_empty() {
        std::hint::black_box(keys.filter(|key| table.contains_key(key)).count());
    }
}

/// A table whose keys its owner counts up. Those made together lie together, so a burst of replies
/// walks memory in order. No peer may choose a key that is inserted.
pub type SerialTable<V> = HashMap<u64, V, BuildHasherDefault<Serial>>;

/// The hasher of a [`SerialTable`].
#[derive(Default)]
pub struct Serial(u64);

impl Hasher for Serial {
    fn write(&mut self, _: &[u8]) {
        unreachable!("the keys are numbers");
    }

    /// The table picks a bucket by the low bits, and tells neighbours apart by the top seven. The
    /// gaps end a search for a key that has gone.
    fn write_u64(&mut self, serial: u64) {
        self.0 = serial.wrapping_add(serial / 4) ^ serial << 57;
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

/// A set that remembers at least its `capacity` newest members, and at most twice as many.
pub(crate) struct RecentSet<T> {
    young: HashSet<T, RandomState>,
    old: HashSet<T, RandomState>,
    capacity: usize,
}

impl<T: Hash + Eq> RecentSet<T> {
    pub(crate) fn new(capacity: usize, seed: u64) -> Self {
        let set = || HashSet::with_hasher(hasher(seed));
        Self { young: set(), old: set(), capacity }
    }

    pub(crate) fn insert(&mut self, member: T) {
        if self.young.len() >= self.capacity {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.young.insert(member);
    }

    pub(crate) fn contains(&self, member: &T) -> bool {
        self.young.contains(member) || self.old.contains(member)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Id;

    /// Foldhash's `FixedState` multiplies by an id's second half XOR this constant, whatever its
    /// seed. Such ids all hashed alike.
    #[test]
    fn ids_chosen_without_the_seed_do_not_collide() {
        let table = table::<Id, ()>(1);
        let id = |n: u128| Id((0x3f84_d5b5_b547_0917 << 64 | n).to_le_bytes());
        let hashes: HashSet<u64> = (0..100).map(|n| table.hasher().hash_one(id(n))).collect();
        assert_eq!(hashes.len(), 100);
    }
}
