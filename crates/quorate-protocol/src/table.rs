//! Hash tables that replay under a seed, yet can't be flooded by a peer that picks the keys.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;

use foldhash::fast::FixedState;

pub(crate) type Table<K, V> = HashMap<K, V, FixedState>;

pub(crate) fn table<K, V>(seed: u64) -> Table<K, V> {
    HashMap::with_hasher(FixedState::with_seed(seed))
}

/// A set that remembers at least its `capacity` newest members, and at most twice as many.
pub(crate) struct RecentSet<T> {
    young: HashSet<T, FixedState>,
    old: HashSet<T, FixedState>,
    capacity: usize,
}

impl<T: Hash + Eq> RecentSet<T> {
    pub(crate) fn new(capacity: usize, seed: u64) -> Self {
        let set = || HashSet::with_hasher(FixedState::with_seed(seed));
        Self { young: set(), old: set(), capacity }
    }

    pub(crate) fn insert(&mut self, member: T) {
        if self.young.len() >= self.capacity {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.young.insert(member);
    }

    pub(crate) fn clear(&mut self) {
        self.young.clear();
        self.old.clear();
    }

    pub(crate) fn contains(&self, member: &T) -> bool {
        self.young.contains(member) || self.old.contains(member)
    }
}
