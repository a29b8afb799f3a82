//! The unanswered writes of connections that have ended.
//!
//! Their senders take them for unknown, and may go on to settle or overwrite their keys on another
//! connection. Those commands wait here, or the older write could take effect after them.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};

use foldhash::fast::RandomState;

use crate::steps::StepId;

/// A key's hash, the place of the write's connection among those that have ended, and its step.
type Entry = (u64, u64, StepId);

/// It is bounded by what the connections may hold.
#[derive(Default)]
pub(crate) struct AbandonedWrites {
    entries: Mutex<BTreeSet<Entry>>,
    /// Spares most commands the lock.
    has_any: AtomicBool,
    hasher: RandomState,
    ended_connections: AtomicU64,
}

impl AbandonedWrites {
    /// Whether a command on `key` must wait. If it is abandoned itself, it waits only for the
    /// connections that ended before its own, so no two wait for each other.
    pub(crate) fn precede(&self, key: &[u8], own: Option<&AbandonedWrite>) -> bool {
        self.has_any.load(Acquire) && {
            let (hash, place) =
                (self.hasher.hash_one(key), own.map_or(u64::MAX, |own| own.entry.1));
            self.entries().range((hash, 0, 0)..(hash, place, 0)).next().is_some()
        }
    }

    /// Gives a connection that has just ended its place.
    pub(crate) fn next_place(&self) -> u64 {
        self.ended_connections.fetch_add(1, Relaxed)
    }

    pub(crate) fn add(self: &Arc<Self>, key: &[u8], place: u64, step: StepId) -> AbandonedWrite {
        let (entry, mut entries) = ((self.hasher.hash_one(key), place, step), self.entries());
        entries.insert(entry);
        self.has_any.store(true, Release);
        AbandonedWrite { all: self.clone(), entry }
    }

    fn entries(&self) -> MutexGuard<'_, BTreeSet<Entry>> {
        self.entries.lock().expect("never poisoned")
    }
}

/// Keep it until the write has ended.
pub(crate) struct AbandonedWrite {
    all: Arc<AbandonedWrites>,
    entry: Entry,
}

impl Drop for AbandonedWrite {
    fn drop(&mut self) {
        let mut entries = self.all.entries();
        entries.remove(&self.entry);
        self.all.has_any.store(!entries.is_empty(), Release);
    }
}
