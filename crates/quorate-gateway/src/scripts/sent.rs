//! The scripts whose sources a connection has sent, which its transactions may name by digest for as long as it lives.
//!
//! ioredis sends a source once on each connection, and again only after a `NOSCRIPT` outside a transaction. Without
//! these, a script that the cache has dropped would fail each of that connection's later transactions.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::Compiler;
use super::cache::{Entry, SHELF_BYTES};

/// What one connection keeps. The oldest give way.
const MOST_SCRIPTS: usize = 128;
const MOST_BYTES: usize = 1 << 20;

pub(crate) struct Sent {
    /// For the source that it is sending.
    pub(crate) compiler: Compiler,
    entries: VecDeque<Entry>,
    bytes: usize,
    /// What all connections keep, with each script counted once.
    total: Arc<AtomicUsize>,
}

impl Sent {
    pub(super) fn new(total: Arc<AtomicUsize>) -> Self {
        Self { compiler: Compiler::Idle, entries: VecDeque::new(), bytes: 0, total }
    }

    pub(super) fn find(&self, digest: &[u8]) -> Option<Entry> {
        self.entries.iter().rfind(|it| it.0.digest().eq_ignore_ascii_case(digest)).cloned()
    }

    pub(super) fn keep(&mut self, entry: &Entry) {
        let ((script, habits), size) = (entry, entry.0.size());
        if self.entries.iter().any(|it| Arc::ptr_eq(&it.0, script)) {
            return;
        }
        while self.entries.len() == MOST_SCRIPTS || self.bytes + size > MOST_BYTES {
            let Some(oldest) = self.entries.pop_front() else { return };
            self.release(&oldest);
        }
        let is_first = habits.keepers.fetch_add(1, Relaxed) == 0;
        self.bytes += size;
        if is_first && self.total.fetch_add(size, Relaxed) + size > SHELF_BYTES {
            return self.release(entry);
        }
        self.entries.push_back(entry.clone());
    }

    fn release(&mut self, (script, habits): &Entry) {
        self.bytes -= script.size();
        if habits.keepers.fetch_sub(1, Relaxed) == 1 {
            self.total.fetch_sub(script.size(), Relaxed);
        }
    }
}

impl Drop for Sent {
    fn drop(&mut self) {
        std::mem::take(&mut self.entries).iter().for_each(|entry| self.release(entry));
    }
}

#[test]
fn connections_keep_a_bounded_amount_and_count_a_shared_script_once() {
    let (cache, total) = (super::Cache::default(), Arc::<AtomicUsize>::default());
    let script = |number| {
        cache.add(format!("return {number} --{}", " ".repeat(100_000)).as_bytes(), false).unwrap()
    };
    let (shared, mut all) = (script(0), Vec::from_iter((0..40).map(|_| Sent::new(total.clone()))));
    all.iter_mut().for_each(|it| it.keep(&shared));
    assert_eq!(total.load(Relaxed), shared.0.size());
    for (index, sent) in all.iter_mut().enumerate().skip(1) {
        (0..12).for_each(|number| sent.keep(&script(index * 12 + number)));
        assert!(sent.bytes <= MOST_BYTES && total.load(Relaxed) <= SHELF_BYTES);
    }
    assert!(all[0].find(shared.0.digest()).is_some() && all[1].find(shared.0.digest()).is_none());
    drop(all);
    assert_eq!(total.load(Relaxed), 0);
}
