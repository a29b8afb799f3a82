//! The scripts that a gateway knows, by their digests.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use lru::LruCache;
use quorate_scripts::{Digest, Script, digest_of};

use super::Compiler;
use crate::resp::Reply;

/// The most memory for the scripts of `SCRIPT LOAD`, and again for those of `EVAL`.
pub(super) const SHELF_BYTES: usize = 16 << 20;
const OVERHEAD: usize = 256;

pub(crate) type Entry = (Arc<Script>, Arc<Habits>);

/// What a script's runs have shown. It only saves runs, and no answer rests on it.
#[derive(Default)]
pub(crate) struct Habits {
    pub(crate) has_run: Flag,
    /// Whether one has called a command that writes, one that needs the time, or one on a key that
    /// was not declared.
    pub(crate) writes: Flag,
    pub(crate) needs_time: Flag,
    pub(crate) strays: Flag,
    /// Whether the last one was too slow for the client's thread.
    pub(crate) is_slow: Flag,
    /// Whether one has needed a large heap.
    pub(crate) is_large: Flag,
    last_duration: Mutex<Duration>,
    /// How many connections [keep](super::Sent) it.
    pub(super) keepers: AtomicUsize,
}

impl Habits {
    /// How long the last run on a worker took.
    pub(crate) fn last_duration(&self) -> MutexGuard<'_, Duration> {
        self.last_duration.lock().expect("never poisoned")
    }
}

#[derive(Default)]
pub(crate) struct Flag(AtomicBool);

impl Flag {
    pub(crate) fn get(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) fn set(&self, is_on: bool) {
        self.0.store(is_on, Ordering::Relaxed);
    }
}

/// A caller of `EVAL` has the source, so a flood of those must not push out what others have loaded.
#[derive(Default)]
pub(crate) struct Cache {
    evaluated: Mutex<Shelf>,
    loaded: Mutex<Shelf>,
}

struct Shelf {
    entries: LruCache<Digest, Entry>,
    bytes: usize,
}

impl Default for Shelf {
    fn default() -> Self {
        Self { entries: LruCache::unbounded(), bytes: 0 }
    }
}

fn lock(shelf: &Mutex<Shelf>) -> MutexGuard<'_, Shelf> {
    shelf.lock().expect("never poisoned")
}

impl Cache {
    pub(crate) fn find(&self, name: &[u8]) -> Option<Entry> {
        let mut digest = Digest::try_from(name).ok()?;
        digest.make_ascii_lowercase();
        let on = |shelf| lock(shelf).entries.get(&digest).cloned();
        on(&self.loaded).or_else(|| on(&self.evaluated))
    }

    /// SHA-1 has collisions, and a caller that sends a source gets that source run.
    pub(super) fn with_source(&self, source: &[u8]) -> Option<Entry> {
        self.find(&digest_of(source)).filter(|it| it.0.source() == source)
    }

    /// Finds or compiles the script with this source.
    pub(crate) fn add(&self, source: &[u8], is_loaded: bool) -> Result<Entry, Reply> {
        self.add_by(&mut Compiler::Idle, source, is_loaded)
    }

    /// The same for a connection's request.
    pub(super) fn add_by(
        &self,
        compiler: &mut Compiler,
        source: &[u8],
        is_loaded: bool,
    ) -> Result<Entry, Reply> {
        let entry = match self.with_source(source) {
            Some(entry) if !is_loaded => return Ok(entry),
            Some(entry) => entry,
            None => (compiler.compile(source).map_err(Reply::error)?.into(), Arc::default()),
        };
        lock(if is_loaded { &self.loaded } else { &self.evaluated }).insert(entry.clone());
        Ok(entry)
    }

    pub(crate) fn clear(&self) {
        *lock(&self.loaded) = Shelf::default();
        *lock(&self.evaluated) = Shelf::default();
    }
}

impl Shelf {
    fn insert(&mut self, entry: Entry) {
        let size = |(script, _): &Entry| script.size() + OVERHEAD;
        self.bytes += size(&entry);
        self.bytes -= self.entries.put(*entry.0.digest(), entry).as_ref().map_or(0, size);
        while self.bytes > SHELF_BYTES {
            self.bytes -= self.entries.pop_lru().map_or(0, |(_, oldest)| size(&oldest));
        }
    }
}

#[test]
fn a_flood_of_scripts_pushes_out_only_its_own_kind_and_the_unused_first() {
    let cache = Cache::default();
    let add =
        |source: &str, is_loaded| *cache.add(source.as_bytes(), is_loaded).unwrap().0.digest();
    let [loaded, used, unused] =
        [add("return 1", true), add("return 2", false), add("return 3", false)];
    for number in 0..200 {
        add(&format!("return {number} --{}", " ".repeat(100_000)), false);
        assert!(cache.find(&used).is_some());
    }
    assert!(cache.find(&loaded).is_some() && cache.find(&unused).is_none());
    assert!(lock(&cache.evaluated).bytes <= SHELF_BYTES);
}
