//! A store in memory that can be cold, full or damaged.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::Poll;

use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::batch::SignedWrite;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::storage::memory::MemoryStore;
use quorate_protocol::storage::writes::{Entry, Listing, WriteStore};
use quorate_protocol::storage::{Commit, Damaged, Note, Position, Space, Storage, Usage};
use quorate_protocol::time::Micros;
use rand::{Rng, RngExt};

/// All that a disk holds. A clone is a snapshot.
#[derive(Clone, Default)]
pub struct Image {
    /// As they were written, whatever damage they have suffered since.
    pub contents: MemoryStore,
    /// A top whose damage the store can't tell the extent of.
    pub rotten: Option<Key>,
    /// Tops in damaged blocks, and whether the store has found that out since it opened.
    bad_blocks: BTreeMap<Key, Cell<bool>>,
    /// Whether damage has been dropped since the last commit.
    salvaged: bool,
}

impl Image {
    pub fn rank(&self, key: &Key) -> Rank {
        self.contents.top(key).map_or(Rank::ABSENT, |(write, _)| write.rank())
    }

    /// In the feed's order.
    pub fn keys(&self) -> Vec<Key> {
        self.contents.tops().map(|(write, _)| *write.key()).collect()
    }

    /// Damages the block that holds `key`, and up to `more` tops after it.
    pub fn damage_block(&mut self, key: Key, more: usize) {
        for key in self.keys().into_iter().skip_while(|other| *other != key).take(1 + more) {
            self.bad_blocks.entry(key).or_default();
        }
    }

    pub fn is_bad(&self, key: &Key) -> bool {
        self.bad_blocks.contains_key(key)
    }

    pub fn is_damaged(&self) -> bool {
        self.rotten.is_some() || !self.bad_blocks.is_empty()
    }

    pub fn has_damage_in(&self, namespace: Namespace) -> bool {
        self.rotten.is_some() || self.bad_blocks.keys().any(|key| key.namespace == namespace)
    }

    /// Finds every damaged block.
    pub fn scrub(&self) {
        self.bad_blocks.values().for_each(|is_found| is_found.set(true));
    }

    /// A copy from before any damage.
    pub fn undamaged(&self) -> Self {
        Self { rotten: None, bad_blocks: BTreeMap::new(), ..self.clone() }
    }

    pub fn has_note(&self, value: &[u8]) -> bool {
        self.contents.notes.values().any(|note| note[..] == *value)
    }

    /// How many notes have `bytes` in their name.
    pub fn notes_naming(&self, bytes: &[u8]) -> usize {
        let names = self.contents.notes.keys();
        names.filter(|name| name.windows(bytes.len()).any(|part| part == bytes)).count()
    }

    pub fn apply(&mut self, commit: &Commit) {
        let before =
            Vec::from_iter(self.bad_blocks.keys().filter_map(|it| self.contents.entry(it)));
        self.salvaged = false;
        self.contents.apply(commit);
        for Entry { key, position, .. } in before {
            if self.contents.entry(&key).is_none_or(|now| now.position != position) {
                self.bad_blocks.remove(&key);
            }
        }
    }

    /// Moves some tops to the feed's end, as reclaiming space does.
    pub fn shuffle(&mut self, rng: &mut impl Rng) {
        for key in self.keys().into_iter().filter(|_| rng.random_bool(0.5)) {
            match self.bad_blocks.get(&key) {
                Some(is_found) => is_found.set(true),
                None => self.contents.relocate(&key),
            }
        }
    }

    /// Opens the store after a stop. Returns whether it has dropped damage since its last commit.
    /// That takes the rotten top, any open one that can't be read, and whatever lay near them.
    pub fn reopen(&mut self, rng: &mut impl Rng) -> bool {
        self.bad_blocks.values().for_each(|is_found| is_found.set(false));
        let is_open = |key: &Key| self.contents.top(key).is_some_and(|top| top.1 != State::Final);
        let mut lost = Vec::from_iter(self.bad_blocks.keys().copied().filter(is_open));
        lost.extend(self.rotten.take());
        if lost.is_empty() {
            return self.salvaged;
        }
        self.salvaged = true;
        let spread = if rng.random() { 0.3 } else { 0.0 };
        for key in self.keys() {
            if lost.contains(&key) || rng.random_bool(spread) {
                self.contents.erase(&key);
                self.bad_blocks.remove(&key);
            } else if rng.random_bool(spread)
                && let Some((write, _)) = self.contents.erase(&key)
            {
                // A top whose state is lost reads as final.
                self.contents.store(write, State::Final);
            }
        }
        self.contents.notes.retain(|_, _| !rng.random_bool(spread));
        true
    }

    fn check_intact(&self, key: &Key) -> Result<(), Damaged> {
        let is_intact = self.rotten != Some(*key);
        is_intact.then_some(()).ok_or_else(|| Damaged::Store("a checksum failed".into()))
    }
}

/// What a replica can see of its disk.
#[derive(Clone, Default)]
pub struct Store {
    pub image: Rc<RefCell<Image>>,
    /// Present if the cache can be cold. Each try stirs it, to pick those that find it so.
    pub cache: Option<Cell<u64>>,
    pub shortage: Rc<Cell<Option<Shortage>>>,
}

impl Store {
    /// A number below eight, if the cache can be cold.
    fn stir(&self) -> Option<u64> {
        let cache = self.cache.as_ref()?;
        cache.set(cache.get().wrapping_add(0x9e37_79b9_7f4a_7c15));
        // Successive numbers must be independent, or some keys would never load.
        let mix = |it: u64| (it ^ it >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        Some(mix(mix(cache.get() ^ self.feed_end())) >> 61)
    }
}

impl WriteStore for Store {
    fn entry(&self, key: &Key) -> Option<Entry> {
        self.image.borrow().contents.entry(key)
    }

    fn try_write(&self, key: &Key) -> Result<Poll<Option<SignedWrite>>, Damaged> {
        let write = self.write(key)?;
        // Some keys are so slow to load that later messages often overtake.
        let cold_in_eight = if key.id.0[15] % 16 < 4 { 7 } else { 2 };
        let is_cold = self.stir().is_some_and(|eighth| eighth < cold_in_eight);
        Ok(if is_cold && write.is_some() { Poll::Pending } else { Poll::Ready(write) })
    }

    fn try_entries(
        &self,
        wanted: &BTreeMap<Namespace, Ballot>,
        from: Position,
        limit: usize,
    ) -> Result<Poll<Listing>, Damaged> {
        let image = self.image.borrow();
        let listed = image.contents.try_entries(wanted, from, limit)?;
        let Poll::Ready(Listing { entries, .. }) = &listed else { return Ok(listed) };
        entries.iter().try_for_each(|entry| image.check_intact(&entry.key))?;
        let is_cold = !entries.is_empty() && self.stir().is_some_and(|eighth| eighth < 2);
        Ok(if is_cold { Poll::Pending } else { listed })
    }

    fn is_empty(&self, namespace: &Namespace) -> bool {
        self.image.borrow().contents.is_empty(namespace)
    }

    fn unreadable_tops(&self) -> Vec<Key> {
        let bad_blocks = &self.image.borrow().bad_blocks;
        bad_blocks.iter().filter(|(_, is_found)| is_found.get()).map(|(key, _)| *key).collect()
    }

    fn open_tops(&self) -> Result<Vec<(Key, Rank, State)>, Damaged> {
        let image = self.image.borrow();
        let open = image.contents.open_tops()?;
        match open.iter().any(|(key, ..)| image.is_bad(key)) {
            true => Err(Damaged::Store("an open top can't be read".into())),
            false => Ok(open),
        }
    }
}

impl Storage for Store {
    fn write(&self, key: &Key) -> Result<Option<SignedWrite>, Damaged> {
        let image = self.image.borrow();
        image.check_intact(key)?;
        if let Some(is_found) = image.bad_blocks.get(key) {
            is_found.set(true);
            return Err(Damaged::Record(*key));
        }
        image.contents.write(key)
    }

    fn feed_end(&self) -> Position {
        self.image.borrow().contents.feed_end()
    }

    fn size(&self, key: &Key) -> Option<u64> {
        self.image.borrow().contents.size(key)
    }

    fn usage(&self, namespace: &Namespace) -> Usage {
        self.image.borrow().contents.usage(namespace)
    }

    fn usages(&self) -> Vec<(Namespace, Usage)> {
        self.image.borrow().contents.usages()
    }

    fn space(&self) -> Space {
        self.shortage.get().map_or(Space::UNLIMITED, |shortage| shortage.space(self))
    }

    fn notes(&self) -> Result<Vec<Note>, Damaged> {
        self.image.borrow().contents.notes()
    }
}

/// A time in which a disk has little or no free space. Compaction keeps up, so only growth uses the reserve.
#[derive(Clone, Copy)]
pub struct Shortage {
    pub until: Micros,
    /// What the records took when it began.
    used: u64,
    free: u64,
    reserve: u64,
}

fn used(store: &Store) -> u64 {
    store.usages().iter().map(|(_, usage)| usage.bytes).sum()
}

impl Shortage {
    pub fn new(store: &Store, until: Micros, free: u64, reserve: u64) -> Self {
        Self { until, used: used(store), free, reserve }
    }

    pub fn space(self, store: &Store) -> Space {
        let grown = used(store).saturating_sub(self.used);
        let reserve_left = self.reserve.saturating_sub(grown.saturating_sub(self.free));
        Space {
            is_full: grown >= self.free,
            free_bytes: self.free.saturating_sub(grown),
            garbage_bytes: 0,
            reserve_size: self.reserve,
            reserve_left,
        }
    }
}
