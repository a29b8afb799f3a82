//! What the store knows of each namespace that has a record: its usage, and bounds on its heights.
//!
//! A put's counter is the time, so it is above nearly every record of its namespace. The bounds say
//! so with no visit to the index, and are small enough to stay in the processor's cache.

use std::collections::BTreeMap;

use parking_lot::RwLock;
use prefetch_index::prefetch_index;
use quorate_protocol::record::{Height, Key, Namespace};
use quorate_protocol::storage::Usage;
use smallvec::SmallVec;

use super::index::Size;
use super::summary::{Bound, Entry};

/// Far more than the puts that overtake one on its way here.
const MAX_BUCKETS: usize = 1 << 12;
/// A namespace starts with few buckets, and they double as it grows.
const MIN_BUCKETS: usize = 1 << 6;
const KEYS_PER_BUCKET: u64 = 16;

/// A change in one namespace's usage.
#[derive(Clone, Copy, Default)]
pub struct Delta {
    keys: i64,
    bytes: i64,
}

impl Delta {
    pub fn add(&mut self, size: Size) {
        self.keys += 1;
        self.bytes += size.bytes() as i64;
    }

    pub fn remove(&mut self, size: Size) {
        self.keys -= 1;
        self.bytes -= size.bytes() as i64;
    }
}

/// Deltas in order. Adjacent ones of a namespace are merged.
#[derive(Default)]
pub struct Changes(SmallVec<[(Namespace, Delta); 4]>);

impl Changes {
    pub fn of(&mut self, namespace: Namespace) -> &mut Delta {
        if self.0.last().is_none_or(|(last, _)| *last != namespace) {
            self.0.push((namespace, Delta::default()));
        }
        &mut self.0.last_mut().expect("one was just pushed").1
    }
}

struct Account {
    usage: Usage,
    /// The highest of any record.
    generation: u32,
    /// For each bucket of ids, the highest counter in that generation.
    counters: Box<[u64]>,
}

impl Default for Account {
    fn default() -> Self {
        Self { usage: Usage::default(), generation: 0, counters: [0; MIN_BUCKETS].into() }
    }
}

impl Account {
    /// Ids are hashes. A client that crowds a bucket only sends its own lookups on to the index.
    fn bucket(&self, key: &Key) -> usize {
        usize::from(u16::from_le_bytes([key.id.0[14], key.id.0[15]])) & (self.counters.len() - 1)
    }

    fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        keys.for_each(|key| prefetch_index(&self.counters, self.bucket(key)));
    }

    fn is_below(&self, key: &Key, height: Height) -> bool {
        Height { generation: self.generation, counter: self.counters[self.bucket(key)] } < height
    }

    /// The counters that must cover a record of `generation`: none, if that is an old one.
    fn counters_for(&mut self, generation: u32) -> &mut [u64] {
        if generation > self.generation {
            self.generation = generation;
            self.counters.fill(0);
        }
        if generation == self.generation { &mut self.counters } else { &mut [] }
    }

    /// Loading threads report out of order, so usage may pass below zero until they finish.
    fn add(&mut self, delta: Delta) {
        self.usage.keys = self.usage.keys.wrapping_add_signed(delta.keys);
        self.usage.bytes = self.usage.bytes.wrapping_add_signed(delta.bytes);
    }

    fn grow(&mut self) {
        let wanted = (self.usage.keys / KEYS_PER_BUCKET).min(MAX_BUCKETS as u64) as usize;
        while self.counters.len() < wanted {
            self.counters = self.counters.repeat(2).into();
        }
    }
}

#[derive(Default)]
pub struct Namespaces(RwLock<BTreeMap<Namespace, Account>>);

impl Namespaces {
    /// Takes in a segment at start-up. Call [`Namespaces::settle`] after the last.
    pub fn load(&self, bounds: &[Bound], deltas: &[Delta]) {
        let mut accounts = self.0.write();
        for (bound, &delta) in bounds.iter().zip(deltas) {
            let (account, highest) =
                (accounts.entry(bound.namespace).or_default(), bound.highest());
            account.add(delta);
            let counters = account.counters_for(highest.generation).iter_mut();
            counters.for_each(|counter| *counter = highest.counter.max(*counter));
        }
    }

    pub fn settle(&self) {
        let mut accounts = self.0.write();
        accounts.retain(|_, account| account.usage.keys > 0);
        accounts.values_mut().for_each(Account::grow);
    }

    /// Raises the bounds. It must come before readers can see the `entries`, which have `heights`.
    pub fn cover(&self, entries: &[Entry], mut heights: &[Height]) {
        let mut accounts = self.0.write();
        for run in entries.chunk_by(|a, b| a.key.namespace == b.key.namespace) {
            let account = accounts.entry(run[0].key.namespace).or_default();
            let heights = heights.split_off(..run.len()).expect("each entry has a height");
            account.prefetch(run.iter().map(Entry::key));
            for (entry, height) in run.iter().zip(heights) {
                let bucket = account.bucket(&entry.key);
                if let Some(counter) = account.counters_for(height.generation).get_mut(bucket) {
                    *counter = height.counter.max(*counter);
                }
            }
        }
    }

    /// Each namespace must have a record, or have just been covered.
    pub fn adjust(&self, changes: &Changes) {
        if changes.0.is_empty() {
            return;
        }
        let mut accounts = self.0.write();
        for (namespace, delta) in &changes.0 {
            let account = accounts.get_mut(namespace).expect("a record's namespace has an account");
            account.add(*delta);
            account.grow();
            if account.usage.keys == 0 {
                accounts.remove(namespace);
            }
        }
    }

    /// True only if any record of `key` is lower than `height`.
    pub fn is_below(&self, key: &Key, height: Height) -> bool {
        self.0.read().get(&key.namespace).is_none_or(|account| account.is_below(key, height))
    }

    /// Appends [`Namespaces::is_below`] of each key and height.
    pub fn are_below(&self, probes: &[(Key, Height)], out: &mut Vec<bool>) {
        let accounts = self.0.read();
        for run in probes.chunk_by(|(a, _), (b, _)| a.namespace == b.namespace) {
            let account = accounts.get(&run[0].0.namespace);
            account.inspect(|account| account.prefetch(run.iter().map(|(key, _)| key)));
            out.extend(
                run.iter().map(|(key, height)| account.is_none_or(|a| a.is_below(key, *height))),
            );
        }
    }

    /// A namespace has an account from before its first record can be seen.
    pub fn has_account(&self, namespace: &Namespace) -> bool {
        self.0.read().contains_key(namespace)
    }

    pub fn usage(&self, namespace: &Namespace) -> Usage {
        self.0.read().get(namespace).map_or_else(Usage::default, |account| account.usage)
    }

    pub fn usages(&self) -> Vec<(Namespace, Usage)> {
        let accounts = self.0.read();
        let all = accounts.iter().map(|(namespace, account)| (*namespace, account.usage));
        all.filter(|(_, usage)| usage.keys > 0).collect()
    }
}
