//! A store in memory, with a change feed that compacts.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::Poll;

use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::record::{Fingerprint, Height, Key, Namespace, Record, Stamp};
use quorate_protocol::storage::{
    self, Commit, Damaged, FeedPage, Held, Position, Retain, Space, Storage, Usage,
};
use rand::{Rng, RngExt};

use quorate_protocol::time::Micros;

/// All that a disk holds. A clone is a snapshot.
#[derive(Clone, Default)]
pub struct Image {
    records: BTreeMap<Key, (Position, Held)>,
    feed: BTreeMap<Position, (Key, Fingerprint)>,
    end: Position,
    notes: BTreeMap<Vec<u8>, Rc<[u8]>>,
    keep_only: Option<SlotSet>,
    rules: BTreeMap<Namespace, Retain>,
    /// A record whose damage the store can't tell the extent of.
    pub rotten: Option<Key>,
    /// Records in damaged blocks, and whether the store has found that out since it opened.
    bad_blocks: BTreeMap<Key, Cell<bool>>,
    /// Discarded records, which a restart may bring back until the next compaction.
    discarded: Vec<Held>,
    /// Whether damage has been dropped since the last commit.
    salvaged: bool,
}

impl Image {
    pub fn stamp(&self, key: &Key) -> Stamp {
        self.records.get(key).map_or(Stamp::ABSENT, |(_, record)| *record.stamp())
    }

    /// The record as it was written, whatever damage it has suffered since.
    pub fn record(&self, key: &Key) -> Option<Record> {
        self.records.get(key).map(|(_, held)| held.record())
    }

    /// Damages the block that holds `key`, and up to `more` records after it.
    pub fn damage_block(&mut self, key: Key, more: usize) {
        let after = self.feed.range(self.records[&key].0..);
        let current =
            after.filter(|(at, (key, _))| self.records.get(key).map(|r| r.0) == Some(**at));
        for (_, (key, _)) in current.take(1 + more) {
            self.bad_blocks.entry(*key).or_default();
        }
    }

    pub fn is_bad(&self, key: &Key) -> bool {
        self.bad_blocks.contains_key(key)
    }

    pub fn is_damaged(&self) -> bool {
        self.rotten.is_some() || !self.bad_blocks.is_empty()
    }

    /// Finds every damaged block.
    pub fn scrub(&self) {
        self.bad_blocks.values().for_each(|is_found| is_found.set(true));
    }

    /// A copy from before any damage.
    pub fn undamaged(&self) -> Self {
        Self { rotten: None, bad_blocks: BTreeMap::new(), discarded: Vec::new(), ..self.clone() }
    }

    fn is_unreadable(&self, key: &Key) -> bool {
        self.bad_blocks.get(key).is_some_and(Cell::get)
    }

    pub fn has_note(&self, value: &[u8]) -> bool {
        self.notes.values().any(|note| **note == *value)
    }

    /// How many notes have `bytes` in their name.
    pub fn notes_naming(&self, bytes: &[u8]) -> usize {
        self.notes.keys().filter(|name| name.windows(bytes.len()).any(|part| part == bytes)).count()
    }

    pub fn keys(&self) -> Vec<Key> {
        self.records.keys().copied().collect()
    }

    fn append(&mut self, record: Held) {
        self.bad_blocks.remove(&record.key());
        self.feed.insert(self.end, (record.key(), record.fingerprint()));
        self.records.insert(record.key(), (self.end, record));
        self.end += 1;
    }

    pub fn apply(&mut self, commit: &Commit) {
        self.salvaged = false;
        for (name, value) in &commit.notes {
            match value {
                Some(value) => self.notes.insert(name.clone(), value[..].into()),
                None => self.notes.remove(name),
            };
        }
        if commit.keep_only.is_some() {
            self.keep_only.clone_from(&commit.keep_only);
        }
        for &(namespace, mut rule) in &commit.retain {
            match (rule, self.rules.get(&namespace)) {
                (Retain::From(new), Some(Retain::From(old))) => rule = Retain::From(new.max(*old)),
                (Retain::Nothing, _) => self.records.retain(|key, _| key.namespace != namespace),
                _ => {}
            }
            self.rules.insert(namespace, rule);
        }
        for key in &commit.discard {
            if self.is_unreadable(key) {
                self.discarded.extend(self.records.remove(key).map(|(_, record)| record));
                self.feed.retain(|_, (listed, _)| listed != key);
            }
        }
        commit.records.iter().for_each(|record| self.append(record.clone()));
        // Only old generations stay until the next compaction.
        let is_hidden = |key: &Key| {
            self.keep_only.as_ref().is_some_and(|slots| !slots.contains(slot(&key.id)))
                || self.rules.get(&key.namespace) == Some(&Retain::Nothing)
        };
        self.records.retain(|key, _| !is_hidden(key));
        self.feed.retain(|_, (key, _)| !is_hidden(key));
        self.discarded.retain(|held| !is_hidden(&held.key()));
        self.bad_blocks.retain(|key, _| self.records.contains_key(key));
    }

    /// Drops the records of old generations.
    fn sweep(&mut self) {
        self.records.retain(|key, (_, held)| match self.rules.get(&key.namespace) {
            Some(Retain::From(oldest)) => held.stamp().version.generation >= *oldest,
            _ => true,
        });
        self.bad_blocks.retain(|key, _| self.records.contains_key(key));
    }

    /// Drops records that are no longer needed, and the feed's superseded entries.
    pub fn compact(&mut self) {
        self.sweep();
        self.discarded.clear();
        self.feed.retain(|at, (key, _)| self.records.get(key).is_some_and(|(now, _)| now == at));
    }

    /// Moves some records to the feed's end, as reclaiming space does.
    pub fn shuffle(&mut self, rng: &mut impl Rng) {
        for key in self.keys().into_iter().filter(|_| rng.random_bool(0.5)) {
            match self.bad_blocks.get(&key) {
                Some(is_found) => is_found.set(true),
                None => self.append(self.records[&key].1.clone()),
            }
        }
        self.compact();
    }

    /// Opens the store after a stop. Returns whether it has dropped damage since its last commit.
    /// That takes the rotten record and whatever lay near it.
    pub fn reopen(&mut self, rng: &mut impl Rng) -> bool {
        for record in std::mem::take(&mut self.discarded) {
            let key = record.key();
            if !self.records.contains_key(&key) {
                self.append(record);
                self.bad_blocks.insert(key, Cell::default());
            }
        }
        self.bad_blocks.values().for_each(|is_found| is_found.set(false));
        self.sweep();
        let Some(rotten) = self.rotten.take() else { return self.salvaged };
        self.salvaged = true;
        let spread = if rng.random() { 0.3 } else { 0.0 };
        self.records.retain(|key, _| *key != rotten && !rng.random_bool(spread));
        self.notes.retain(|_, _| !rng.random_bool(spread));
        self.compact();
        true
    }

    fn check_intact(&self, key: &Key) -> Result<(), Damaged> {
        let is_intact = self.rotten != Some(*key);
        is_intact.then_some(()).ok_or_else(|| Damaged::Store("a checksum failed".into()))
    }

    /// Reads a record, which finds any damage to its block.
    fn read(&self, key: &Key) -> Result<Option<&Held>, Damaged> {
        self.bad_blocks.get(key).inspect(|is_found| is_found.set(true));
        self.look_up(key)
    }

    /// Finds a record in the index.
    fn look_up(&self, key: &Key) -> Result<Option<&Held>, Damaged> {
        self.check_intact(key)?;
        if self.is_unreadable(key) {
            return Err(Damaged::Record(*key));
        }
        Ok(self.records.get(key).map(|(_, record)| record))
    }
}

/// What a replica can see of its disk.
#[derive(Clone, Default)]
pub struct Store {
    pub image: Rc<RefCell<Image>>,
    /// Whether [`Storage::is_surely_below`] ever says yes, and [`Storage::skip_to`] skips.
    pub shortcuts: bool,
    /// Present if the cache can be cold. Each try stirs it, to pick those that find it so.
    pub cache: Option<Cell<u64>>,
    pub shortage: Rc<Cell<Option<Shortage>>>,
}

impl Store {
    /// A number below eight, if the cache can be cold.
    fn stir(&self) -> Option<u64> {
        let cache = self.cache.as_ref()?;
        let stirred = (cache.get() ^ self.feed_end()).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        cache.set(stirred.rotate_left(32) ^ 1);
        Some(stirred >> 61)
    }
}

impl Storage for Store {
    fn fingerprint(&self, key: &Key) -> Result<Option<Fingerprint>, Damaged> {
        Ok(self.image.borrow().look_up(key)?.map(|held| held.fingerprint()))
    }

    fn unreadable(&self) -> Vec<(Key, Fingerprint)> {
        let image = self.image.borrow();
        let found = image.bad_blocks.keys().filter(|key| image.is_unreadable(key));
        found.map(|key| (*key, image.records[key].1.fingerprint())).collect()
    }

    fn record(&self, key: &Key) -> Result<Option<Record>, Damaged> {
        Ok(self.image.borrow().read(key)?.map(|held| held.record()))
    }

    fn try_record(&self, key: &Key) -> Result<Poll<Option<Record>>, Damaged> {
        let Some(eighth) = self.stir() else { return self.record(key).map(Poll::Ready) };
        // Some keys are so slow to load that later messages often overtake, and some never come.
        let cold_in_eight = match key.id.0[15] % 16 {
            0 => 8,
            1..4 => 7,
            _ => 2,
        };
        let record = self.record(key)?;
        let is_cold = record.is_some() && eighth < cold_in_eight;
        Ok(if is_cold { Poll::Pending } else { Poll::Ready(record) })
    }

    fn is_surely_below(&self, key: &Key, height: Height) -> bool {
        let image = self.image.borrow();
        let held = image.records.get(key);
        self.shortcuts && held.is_none_or(|(_, held)| held.stamp().version.height() < height)
    }

    fn feed(&self, from: Position, limit: usize) -> Result<FeedPage, Damaged> {
        let image = self.image.borrow();
        let mut rest = image.feed.range(from..);
        let entries: Vec<_> = rest.by_ref().take(limit.max(1)).map(|(_, entry)| *entry).collect();
        entries.iter().try_for_each(|(key, _)| image.check_intact(key))?;
        Ok(FeedPage { entries, next: rest.next().map_or(image.end, |(at, _)| *at), end: image.end })
    }

    fn try_feed(&self, from: Position, limit: usize) -> Result<Poll<FeedPage>, Damaged> {
        let page = self.feed(from, limit)?;
        let is_cold = !page.entries.is_empty() && self.stir().is_some_and(|eighth| eighth < 2);
        Ok(if is_cold { Poll::Pending } else { Poll::Ready(page) })
    }

    fn skip_to(&self, namespace: &Namespace, from: Position) -> Position {
        let image = self.image.borrow();
        let next = image.feed.range(from..).find(|(_, (key, _))| key.namespace == *namespace);
        if self.shortcuts { next.map_or(image.end, |(at, _)| *at).max(from) } else { from }
    }

    fn feed_end(&self) -> Position {
        self.image.borrow().end
    }

    fn size(&self, key: &Key) -> Option<u64> {
        let image = self.image.borrow();
        image.records.get(key).map(|(_, held)| storage::size(held.ciphertext().len()))
    }

    fn usage(&self, namespace: &Namespace) -> Usage {
        let found = self.usages().into_iter().find(|(other, _)| other == namespace);
        found.map_or_else(Usage::default, |(_, usage)| usage)
    }

    fn usages(&self) -> Vec<(Namespace, Usage)> {
        let mut usages = BTreeMap::<_, Usage>::new();
        for key in self.image.borrow().records.keys() {
            let usage = usages.entry(key.namespace).or_default();
            usage.keys += 1;
            usage.bytes += self.size(key).unwrap_or(0);
        }
        usages.into_iter().collect()
    }

    fn space(&self) -> Space {
        self.shortage.get().map_or(Space::UNLIMITED, |shortage| shortage.space(self))
    }

    fn notes(&self) -> Result<Vec<(Vec<u8>, Vec<u8>)>, Damaged> {
        let notes = &self.image.borrow().notes;
        Ok(notes.iter().map(|(name, value)| (name.clone(), value.to_vec())).collect())
    }
}

/// A time in which a disk has no free space. Compaction keeps up, so only growth uses the reserve.
#[derive(Clone, Copy)]
pub struct Shortage {
    pub until: Micros,
    /// What the records took when it began.
    used: u64,
    reserve: u64,
}

fn used(store: &Store) -> u64 {
    store.usages().iter().map(|(_, usage)| usage.bytes).sum()
}

impl Shortage {
    pub fn new(store: &Store, until: Micros, reserve: u64) -> Self {
        Self { until, used: used(store), reserve }
    }

    pub fn space(self, store: &Store) -> Space {
        let reserve_left = self.reserve.saturating_sub(used(store).saturating_sub(self.used));
        Space { is_full: true, free_bytes: 0, reserve_size: self.reserve, reserve_left }
    }
}
