//! The keys whose puts the gateway has answered as unknown before their clients did.
//!
//! A client orders a key's updates after its own unknown put. A client whose thread is late has not
//! seen that put fail yet. So until the put ends, no update or settle of its key starts.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use foldhash::HashMap;

/// It is bounded by what the clients may have in flight.
#[derive(Default)]
pub(crate) struct OverduePuts {
    /// How many each key has.
    counts: Mutex<HashMap<Bytes, usize>>,
    /// Spares each update the lock.
    has_any: AtomicBool,
}

impl OverduePuts {
    pub(crate) fn contains(&self, key: &Bytes) -> bool {
        self.has_any.load(Acquire) && self.counts().contains_key(key)
    }

    pub(crate) fn add(self: &Arc<Self>, key: &[u8]) -> OverduePut {
        // A copy, so that it keeps no connection's input in memory.
        let (key, mut counts) = (Bytes::copy_from_slice(key), self.counts());
        *counts.entry(key.clone()).or_default() += 1;
        self.has_any.store(true, Release);
        OverduePut { all: self.clone(), key }
    }

    fn counts(&self) -> MutexGuard<'_, HashMap<Bytes, usize>> {
        self.counts.lock().expect("never poisoned")
    }
}

/// Keep it until the put has ended.
pub(crate) struct OverduePut {
    all: Arc<OverduePuts>,
    key: Bytes,
}

impl Drop for OverduePut {
    fn drop(&mut self) {
        let mut counts = self.all.counts();
        let count = counts.get_mut(&self.key).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.key);
        }
        self.all.has_any.store(!counts.is_empty(), Release);
    }
}
