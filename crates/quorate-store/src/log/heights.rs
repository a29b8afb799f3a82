//! Bounds on records' heights, small enough to stay in the processor's cache.
//!
//! A put's counter is the time, so it is above nearly every record in the store. These bounds say
//! so with no visit to the index.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use quorate_protocol::record::{Height, Key};

use super::summary::{BOUNDS, Bounds};

/// Far more than the puts that overtake one on its way here.
const BUCKETS: usize = 1 << 12;
const COUNTER_BITS: u32 = 56;

#[derive(Default)]
pub struct Heights {
    /// Covers what the store held when it opened.
    opened: Bounds,
    /// Cover what it has been given since, for each class of namespaces that is in use.
    buckets: [OnceLock<Box<[AtomicU64]>>; BOUNDS],
}

/// Never lower for a greater height.
fn pack(Height { generation, counter }: Height) -> u64 {
    let counter = counter.min((1 << COUNTER_BITS) - 1);
    u8::try_from(generation).map_or(u64::MAX, |high| u64::from(high) << COUNTER_BITS | counter)
}

/// Ids are hashes. A client that crowds a bucket only sends lookups on to the index.
fn bucket(key: &Key) -> usize {
    usize::from(u16::from_le_bytes([key.id.0[14], key.id.0[15]])) % BUCKETS
}

impl Heights {
    pub fn new(opened: Bounds) -> Self {
        Self { opened, ..Self::default() }
    }

    /// Must come before readers can see the record. One thread calls it at a time.
    pub fn cover(&self, key: &Key, height: Height) {
        let zeros = || (0..BUCKETS).map(|_| AtomicU64::new(0)).collect();
        let bound = &self.buckets[Bounds::class(key.namespace)].get_or_init(zeros)[bucket(key)];
        bound.store(pack(height).max(bound.load(Acquire)), Release);
    }

    /// True only if any record of `key` is lower than `height`.
    pub fn is_below(&self, key: &Key, height: Height) -> bool {
        let buckets = self.buckets[Bounds::class(key.namespace)].get();
        self.opened.of(key.namespace) < height
            && buckets.is_none_or(|buckets| buckets[bucket(key)].load(Acquire) < pack(height))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packing_keeps_the_order_of_extreme_heights() {
        let counters = [0, 1, (1 << COUNTER_BITS) - 1, 1 << COUNTER_BITS, u64::MAX];
        let heights = [0, 1, 255, 256, u32::MAX]
            .map(|generation| counters.map(|counter| Height { generation, counter }));
        assert!(heights.as_flattened().is_sorted_by_key(|&height| pack(height)));
    }
}
