//! A hash table whose entries can be prefetched, which the standard one's can't.
//!
//! A write visits the acceptor twice, and its entries have left the processor's cache in between.
//! Asking for a whole batch's at once overlaps those trips to memory.

use std::ops::Range;

use ahash::RandomState;
use prefetch_index::prefetch_index;

use quorate_protocol::record::Id;
use quorate_protocol::table::hasher;

const LEAST_BUCKETS: usize = 16;
const CACHE_LINE: usize = 64;
/// An insertion prefetches the entry of the one this much later.
const AHEAD: usize = 4;

/// An id's hash, and the place of its entry.
#[derive(Clone, Copy)]
struct Bucket {
    hash: u32,
    place: u32,
}

/// An id with its hash, which holds in every table that has the same seed.
#[derive(Clone, Copy)]
pub(super) struct Hashed {
    pub(super) id: Id,
    pub(super) hash: u32,
}

const EMPTY: Bucket = Bucket { hash: 0, place: u32::MAX };

/// A hint that all of `value` is about to be used.
#[inline]
pub(super) fn prefetch<T>(value: &T) {
    // The library counts from the start of a slice, and never reads that.
    let origin: &[u8] = &[];
    let start = std::ptr::from_ref(value).addr().wrapping_sub(origin.as_ptr().addr());
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE) {
        prefetch_index(origin, start + offset);
    }
    prefetch_index(origin, start + size_of::<T>() - 1);
}

/// How much room to add to a full array of this length.
///
/// A copy to new pages stalls the loop and leaves the old ones behind, while room that is never touched costs nothing.
/// So a long array grows fourfold.
pub(super) fn growth(length: usize) -> usize {
    if length < 1 << 11 { length.max(4) } else { 3 * length }
}

struct Entry<V> {
    id: Id,
    value: Option<V>,
}

/// Small buckets with linear probing, at most half of which are in use, over entries that never move.
pub(super) struct IdMap<V> {
    buckets: Vec<Bucket>,
    entries: Vec<Entry<V>>,
    /// The places of the vacant entries. The last was freed last, and is the likeliest to be cached.
    vacant: Vec<u32>,
    hasher: RandomState,
}

impl<V> IdMap<V> {
    pub(super) fn new(seed: u64) -> Self {
        Self::with_hasher(hasher(seed))
    }

    fn with_hasher(hasher: RandomState) -> Self {
        Self {
            buckets: vec![EMPTY; LEAST_BUCKETS],
            entries: Vec::new(),
            vacant: Vec::new(),
            hasher,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.entries.len() - self.vacant.len()
    }

    #[inline]
    pub(super) fn hashed(&self, id: Id) -> Hashed {
        Hashed { id, hash: self.hasher.hash_one(u128::from_le_bytes(id.0)) as u32 }
    }

    #[inline]
    fn wrap(&self, at: usize) -> usize {
        at & (self.buckets.len() - 1)
    }

    /// The first bucket with this `hash` whose entry `is_wanted`, or else the empty one that ends the search.
    #[inline]
    fn search(&self, hash: u32, is_wanted: impl Fn(usize) -> bool) -> Result<usize, usize> {
        let mut at = self.wrap(hash as usize);
        loop {
            match self.buckets[at] {
                bucket if bucket.place == EMPTY.place => return Err(at),
                bucket if bucket.hash == hash && is_wanted(bucket.place as usize) => return Ok(at),
                _ => at = self.wrap(at + 1),
            }
        }
    }

    #[inline]
    fn find(&self, Hashed { id, hash }: Hashed) -> Result<usize, usize> {
        self.search(hash, |place| self.entries[place].id == id)
    }

    #[inline]
    fn place(&self, key: Hashed) -> Option<usize> {
        Some(self.buckets[self.find(key).ok()?].place as usize)
    }

    /// A hint that these keys are about to be looked up, if their entries have just been used.
    #[inline]
    pub(super) fn prefetch_buckets(&self, keys: &[Hashed]) {
        keys.iter().for_each(|key| prefetch_index(&self.buckets, self.wrap(key.hash as usize)));
    }

    /// The same for their entries too.
    #[inline]
    pub(super) fn prefetch(&self, keys: &[Hashed]) {
        self.prefetch_buckets(keys);
        for at in keys.iter().filter_map(|key| self.search(key.hash, |_| true).ok()) {
            self.prefetch_place(self.buckets[at].place);
        }
    }

    #[inline]
    fn prefetch_place(&self, place: u32) {
        prefetch(&self.entries[place as usize]);
    }

    #[inline]
    pub(super) fn get(&self, key: Hashed) -> Option<&V> {
        self.entries[self.place(key)?].value.as_ref()
    }

    #[inline]
    pub(super) fn get_mut(&mut self, key: Hashed) -> Option<&mut V> {
        let place = self.place(key)?;
        self.entries[place].value.as_mut()
    }

    /// The entries whose keys have this hash.
    pub(super) fn with_hash(&self, hash: u32) -> impl Iterator<Item = (Hashed, &V)> {
        let buckets = (hash as usize..).map(|at| self.buckets[self.wrap(at)]);
        let alike =
            buckets.take_while(|it| it.place != EMPTY.place).filter(move |it| it.hash == hash);
        let entries = alike.map(|bucket| &self.entries[bucket.place as usize]);
        entries.filter_map(move |it| Some((Hashed { id: it.id, hash }, it.value.as_ref()?)))
    }

    #[inline]
    pub(super) fn insert(&mut self, key: Hashed, value: V) -> Option<V> {
        self.entry(key).replace(value)
    }

    #[inline]
    pub(super) fn get_or_insert_with(&mut self, key: Hashed, new: impl FnOnce() -> V) -> &mut V {
        self.entry(key).get_or_insert_with(new)
    }

    /// The caller must leave a value in it.
    #[inline]
    fn entry(&mut self, key @ Hashed { id, hash }: Hashed) -> &mut Option<V> {
        if 2 * self.len() >= self.buckets.len() {
            self.grow();
        }
        let at = self.find(key).unwrap_or_else(|at| {
            let place = self.vacant.pop().unwrap_or_else(|| {
                if self.entries.len() == self.entries.capacity() {
                    self.entries.reserve_exact(growth(self.entries.len()));
                }
                self.entries.push(Entry { id, value: None });
                self.entries.len() as u32 - 1
            });
            self.vacant.iter().rev().nth(AHEAD).inspect(|later| self.prefetch_place(**later));
            self.entries[place as usize].id = id;
            self.buckets[at] = Bucket { hash, place };
            at
        });
        &mut self.entries[self.buckets[at].place as usize].value
    }

    #[cold]
    fn grow(&mut self) {
        let doubled = vec![EMPTY; 2 * self.buckets.len()];
        let old = std::mem::replace(&mut self.buckets, doubled);
        for bucket in old.into_iter().filter(|bucket| bucket.place != EMPTY.place) {
            let (Ok(at) | Err(at)) = self.search(bucket.hash, |_| false);
            self.buckets[at] = bucket;
        }
    }

    #[inline]
    pub(super) fn remove(&mut self, key: Hashed) {
        let Ok(mut hole) = self.find(key) else { return };
        self.entries[self.buckets[hole].place as usize].value = None;
        self.vacant.push(self.buckets[hole].place);
        // Moves back the later buckets whose searches would have ended at the hole.
        let mut at = self.wrap(hole + 1);
        while self.buckets[at].place != EMPTY.place {
            let from_home = self.wrap(at.wrapping_sub(self.buckets[at].hash as usize));
            if from_home >= self.wrap(at.wrapping_sub(hole)) {
                (self.buckets[hole], hole) = (self.buckets[at], at);
            }
            at = self.wrap(at + 1);
        }
        self.buckets[hole] = EMPTY;
    }

    /// Gives back the memory that a burst has left unused.
    pub(super) fn shrink(&mut self) {
        if self.len() < self.entries.len() / 16 {
            let old = std::mem::replace(self, Self::with_hasher(self.hasher.clone()));
            for (id, value) in old.entries.into_iter().filter_map(|it| Some((it.id, it.value?))) {
                self.insert(self.hashed(id), value);
            }
        }
    }

    /// How many places it has for entries. An entry keeps its place until the table shrinks.
    pub(super) fn places(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Id, &V)> {
        self.in_places(0..self.places())
    }

    pub(super) fn in_places(&self, places: Range<usize>) -> impl Iterator<Item = (Id, &V)> {
        self.entries[places].iter().filter_map(|it| Some((it.id, it.value.as_ref()?)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::ChaCha12Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_acts_as_a_map_while_it_grows_and_shrinks() {
        let (mut map, mut model) = (IdMap::new(1), BTreeMap::new());
        let mut rng = ChaCha12Rng::seed_from_u64(2);
        for step in 0..200_000 {
            let id = Id(rng.random_range(0..2000_u128).to_le_bytes());
            if rng.random_bool(if step / 20_000 % 2 == 0 { 0.7 } else { 0.01 }) {
                *map.get_or_insert_with(map.hashed(id), || step) += 1;
                *model.entry(id).or_insert(step) += 1;
            } else {
                map.remove(map.hashed(id));
                model.remove(&id);
            }
            map.shrink();
            let other = Id(rng.random_range(0..2000_u128).to_le_bytes());
            map.prefetch(&[map.hashed(other)]);
            assert_eq!((map.get(map.hashed(other)), map.len()), (model.get(&other), model.len()));
        }
        assert_eq!(BTreeMap::from_iter(map.iter().map(|(id, it)| (id, *it))), model);
        assert!(map.entries.len() < 200);
    }
}
