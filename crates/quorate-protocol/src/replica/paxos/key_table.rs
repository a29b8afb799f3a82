//! A hash table whose entries can be prefetched, which the standard one's can't.
//!
//! A swap visits the acceptor five times, and its entries have left the processor's cache in between.
//! Asking for a whole batch's at once overlaps those trips to memory.

use ahash::RandomState;
use prefetch_index::prefetch_index;

use crate::record::Key;

const LEAST_SLOTS: usize = 16;

/// Open addressing with linear probing. At most two slots in three are in use.
pub(crate) struct KeyTable<V> {
    slots: Vec<Option<(Key, V)>>,
    len: usize,
    pub(crate) hasher: RandomState,
}

impl<V> KeyTable<V> {
    pub(crate) fn new(hasher: RandomState) -> Self {
        Self { slots: (0..LEAST_SLOTS).map(|_| None).collect(), len: 0, hasher }
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    fn wrap(&self, place: usize) -> usize {
        place & (self.slots.len() - 1)
    }

    fn home(&self, key: &Key) -> usize {
        self.wrap(self.hasher.hash_one(key) as usize)
    }

    /// The slot that has `key`, or the empty one that would take it.
    fn place(&self, key: &Key) -> usize {
        let mut place = self.home(key);
        while self.slots[place].as_ref().is_some_and(|(other, _)| other != key) {
            place = self.wrap(place + 1);
        }
        place
    }

    pub(crate) fn prefetch(&self, key: &Key) {
        let home = self.home(key);
        prefetch_index(&self.slots, home);
        prefetch_index(&self.slots, self.wrap(home + 1));
    }

    pub(crate) fn get(&self, key: &Key) -> Option<&V> {
        let slot = (self.len > 0).then(|| &self.slots[self.place(key)])?;
        slot.as_ref().map(|(_, value)| value)
    }

    pub(crate) fn get_mut(&mut self, key: &Key) -> Option<&mut V> {
        let place = self.place(key);
        self.slots[place].as_mut().map(|(_, value)| value)
    }

    pub(crate) fn get_or_insert_with(&mut self, key: Key, new: impl FnOnce() -> V) -> &mut V {
        if 3 * self.len >= 2 * self.slots.len() {
            self.resize(2 * self.slots.len());
        }
        let place = self.place(&key);
        self.len += usize::from(self.slots[place].is_none());
        &mut self.slots[place].get_or_insert_with(|| (key, new())).1
    }

    fn resize(&mut self, slots: usize) {
        let old = std::mem::replace(&mut self.slots, (0..slots).map(|_| None).collect());
        for (key, value) in old.into_iter().flatten() {
            let place = self.place(&key);
            self.slots[place] = Some((key, value));
        }
    }

    pub(crate) fn remove(&mut self, key: &Key) {
        self.vacate(self.place(key));
    }

    /// Empties a slot, and moves back the later entries whose searches would have ended there.
    fn vacate(&mut self, mut hole: usize) {
        if self.slots[hole].take().is_none() {
            return;
        }
        self.len -= 1;
        let mut place = self.wrap(hole + 1);
        while let Some((key, _)) = &self.slots[place] {
            if self.wrap(place.wrapping_sub(self.home(key))) >= self.wrap(place.wrapping_sub(hole))
            {
                self.slots.swap(hole, place);
                hole = place;
            }
            place = self.wrap(place + 1);
        }
    }

    /// Drops the entries that `keep` does not, and gives back room. It may ask twice about one that it keeps.
    pub(crate) fn retain(&mut self, mut keep: impl FnMut(&Key, &mut V) -> bool) {
        let before = self.len;
        for place in 0..self.slots.len() {
            while self.slots[place].as_mut().is_some_and(|(key, value)| !keep(key, value)) {
                self.vacate(place);
            }
        }
        if 16 * before < self.slots.len() {
            self.resize((4 * before).next_power_of_two().max(LEAST_SLOTS));
        }
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &V> {
        self.slots.iter().flatten().map(|(_, value)| value)
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (&Key, &mut V)> {
        self.slots.iter_mut().flatten().map(|(key, value)| (&*key, value))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::record::{Id, Namespace};

    proptest! {
        #[test]
        fn it_acts_like_a_map(seed: u64, steps in prop::collection::vec((0..20_u8, 0..60_u8), 0..400)) {
            let key = |byte| Key { namespace: Namespace([0; 8]), id: Id([byte; 16]) };
            let (mut table, mut map) = (KeyTable::new(crate::table::hasher(seed)), BTreeMap::new());
            for (step, (action, byte)) in steps.into_iter().enumerate() {
                match action {
                    0 => {
                        table.retain(|key, _| key.id.0[0] < byte);
                        map.retain(|key: &Key, _| key.id.0[0] < byte);
                    }
                    1..7 => {
                        table.remove(&key(byte));
                        map.remove(&key(byte));
                    }
                    _ => prop_assert_eq!(table.get_or_insert_with(key(byte), || step), map.entry(key(byte)).or_insert(step)),
                }
                prop_assert_eq!(table.len(), map.len());
                prop_assert!((0..60).all(|byte| table.get(&key(byte)) == map.get(&key(byte))));
            }
        }
    }
}
