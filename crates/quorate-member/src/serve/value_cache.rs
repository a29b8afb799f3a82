//! The small values that lookups have lately read, so that reading them again needs no system call.
//!
//! A value is found by its write's fingerprint, which covers its key and header. So an entry never
//! goes out of date, and the store's index says whether it is still the one to give.
//!
//! Entries lie in a ring, where new ones overwrite the oldest. Once the ring is full, a value gets in
//! only at its second miss, so a scan or a large working set does not push out the popular values.

use borsh::BorshDeserialize;
use bytes::Bytes;
use prefetch_index::prefetch_index;

use quorate_protocol::formats::write::{Header, Write};
use quorate_protocol::record::Fingerprint;

/// A longer value costs more to hash and send than to read from the store.
const LONGEST_VALUE: usize = 2048;
/// A ring of this many bytes is not worth freeing.
const SMALL: usize = 4 << 20;
const CACHE_LINE: usize = 64;
/// About how many cache lines an entry has.
const PREFETCHED_LINES: usize = 7;
const TAG_BITS: u32 = 16;

/// Each slot is an entry's position, followed by a few bits of its fingerprint. A position counts the
/// bytes ever written. A slot whose entry has been overwritten stands for a first miss.
#[derive(Clone, Default)]
#[repr(align(64))]
struct Bucket([u64; 8]);

pub(crate) struct ValueCache {
    /// Both are empty until the first value comes.
    buckets: Vec<Bucket>,
    ring: Vec<u8>,
    capacity: usize,
    /// The position of the next entry. It starts a lap ahead, so that an empty slot has no entry.
    end: u64,
}

impl ValueCache {
    /// A cache that takes at most this much memory.
    pub(crate) fn new(bytes: usize) -> Self {
        let capacity = bytes - bytes / 16;
        Self { buckets: Vec::new(), ring: Vec::new(), capacity, end: 2 * capacity as u64 }
    }

    /// Frees its memory if most of its entries must be of values that have since been replaced or dropped.
    pub(crate) fn fit(&mut self, stored_bytes: impl FnOnce() -> u64) {
        if self.ring.len() > SMALL && (self.ring.len() - SMALL) as u64 / 2 > stored_bytes() {
            (self.buckets, self.ring) = Default::default();
        }
    }

    /// A fingerprint's bucket and tag. Whoever picks fingerprints that share them causes only misses.
    fn place(&self, fingerprint: &Fingerprint) -> (usize, u64) {
        let bits = u64::from_le_bytes(*fingerprint.0.first_chunk().expect("it has 24 bytes"));
        let bucket = (u128::from(bits) * self.buckets.len() as u128) >> 64;
        (bucket as usize, bits % (1 << TAG_BITS))
    }

    fn slot(&self, fingerprint: &Fingerprint) -> Option<u64> {
        let (bucket, tag) = self.place(fingerprint);
        self.buckets.get(bucket)?.0.into_iter().find(|slot| slot % (1 << TAG_BITS) == tag)
    }

    /// Where in the ring the entry with this fingerprint's tag begins.
    fn offset(&self, fingerprint: &Fingerprint) -> Option<usize> {
        let (position, capacity) = (self.slot(fingerprint)? >> TAG_BITS, self.capacity as u64);
        (self.end <= position + capacity).then(|| (position % capacity) as usize)
    }

    /// A hint that these are about to be looked up.
    pub(crate) fn prefetch<'a>(&self, fingerprints: impl Iterator<Item = &'a Fingerprint> + Clone) {
        fingerprints.clone().for_each(|one| prefetch_index(&self.buckets, self.place(one).0));
        for offset in fingerprints.filter_map(|one| self.offset(one)) {
            (0..PREFETCHED_LINES).for_each(|n| prefetch_index(&self.ring, offset + n * CACHE_LINE));
        }
    }

    pub(crate) fn get(&self, fingerprint: &Fingerprint) -> Option<Write> {
        let mut entry = self.ring[self.offset(fingerprint)?..].strip_prefix(&fingerprint.0)?;
        let (header, length) = <(Header, u32)>::deserialize(&mut entry).ok()?;
        Some(Write { header, ciphertext: Bytes::copy_from_slice(&entry[..length as usize]) })
    }

    /// Notes a miss. Returns whether the value should be [inserted](Self::insert).
    pub(crate) fn admits(&mut self, fingerprint: &Fingerprint, length: usize) -> bool {
        if length > LONGEST_VALUE.min(self.capacity / 16) || self.capacity < 16 * CACHE_LINE {
            return false;
        }
        if self.ring.len() < self.capacity || self.slot(fingerprint).is_some() {
            return true;
        }
        // Skipping a byte keeps first misses in order, so that the oldest is the one to be replaced.
        self.point(fingerprint, self.end - self.capacity as u64);
        self.end += 1;
        false
    }

    pub(crate) fn insert(&mut self, fingerprint: &Fingerprint, write: &Write) {
        let (entry, capacity) =
            ((fingerprint, &write.header, &write.ciphertext[..]), self.capacity);
        let length = borsh::object_length(&entry).expect("counting can't fail");
        // It starts afresh before its positions run out, after 2^47 bytes.
        if self.buckets.is_empty() || self.end >> (63 - TAG_BITS) > 0 {
            self.buckets = vec![Bucket::default(); capacity / 15 / CACHE_LINE];
            (self.ring, self.end) = (Vec::with_capacity(capacity), 2 * capacity as u64);
        }
        let mut offset = (self.end % capacity as u64) as usize;
        if offset + length > capacity {
            self.ring.resize(capacity, 0);
            (self.end, offset) = (self.end + (capacity - offset) as u64, 0);
        }
        self.ring.resize(self.ring.len().max(offset + length), 0);
        borsh::to_writer(&mut self.ring[offset..], &entry).expect("there is room");
        self.point(fingerprint, self.end);
        self.end += length as u64;
    }

    /// Sets the fingerprint's slot, in place of the bucket's oldest if it has none.
    fn point(&mut self, fingerprint: &Fingerprint, position: u64) {
        let (bucket, tag) = self.place(fingerprint);
        let slots = self.buckets[bucket].0.iter_mut();
        let chosen = slots.min_by_key(|slot| (**slot % (1 << TAG_BITS) != tag, **slot));
        *chosen.expect("a bucket has slots") = position << TAG_BITS | tag;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_protocol::formats::ballot::{Ballot, Era};
    use quorate_protocol::formats::write::HashedWrite;
    use quorate_protocol::record::{Id, Key, Namespace};

    /// Reads the record with this number, and returns whether the cache had it.
    fn read(cache: &mut ValueCache, number: u64) -> bool {
        let header = Header { ballot: Ballot::at(Era::FIRST, number), ..Header::default() };
        let write = Write { header, ciphertext: vec![number as u8; number as usize % 400].into() };
        let key = Key { namespace: Namespace([0; 8]), id: Id([0; 16]) };
        let fingerprint = HashedWrite::new(key, write.clone()).rank().fingerprint;
        cache.prefetch([fingerprint].iter());
        let found = cache.get(&fingerprint);
        found.iter().for_each(|found| assert_eq!(*found, write));
        if found.is_none() && cache.admits(&fingerprint, write.ciphertext.len()) {
            cache.insert(&fingerprint, &write);
        }
        found.is_some()
    }

    #[test]
    fn it_frees_its_memory_once_the_store_has_shrunk() {
        let mut cache = ValueCache::new(16 << 20);
        (0..30_000).for_each(|number| _ = read(&mut cache, number));
        cache.fit(|| 8 << 20);
        assert!(read(&mut cache, 7));
        cache.fit(|| 1000);
        assert_eq!(cache.ring.capacity() + cache.buckets.capacity(), 0);
        assert!(!read(&mut cache, 7) && read(&mut cache, 7));
    }

    #[test]
    fn it_gives_only_what_it_was_given_and_keeps_to_its_size() {
        for bytes in [0, 100, 1200, 4 << 10, 64 << 10] {
            let mut cache = ValueCache::new(bytes);
            let hits = (0..30_000).filter(|step| read(&mut cache, step / 3 % 1009)).count();
            assert_eq!(hits > 0, bytes > 1000);
            assert!(cache.ring.capacity() + cache.buckets.len() * CACHE_LINE <= bytes);
        }
    }

    #[test]
    fn a_scan_does_not_push_out_popular_values() {
        let mut cache = ValueCache::new(1 << 20);
        (1000..10_000).chain(0..500).chain(0..500).for_each(|number| _ = read(&mut cache, number));
        // In a crowded bucket, one first miss can replace another.
        let cached: Vec<u64> = (0..500).filter(|&number| read(&mut cache, number)).collect();
        assert!(cached.len() > 450, "{}", cached.len());
        (10_000..100_000).for_each(|number| _ = read(&mut cache, number));
        // About one of them shares its bucket and tag with a scanned value.
        assert!(cached.into_iter().filter(|&number| !read(&mut cache, number)).count() <= 3);
    }
}
