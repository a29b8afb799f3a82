//! A store in memory, for the simulator and for tests.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use super::writes::{Change, Entry, Listing, WriteStore};
use super::{Commit, Damaged, Note, Position, Retain, Space, Storage, Usage, size};
use crate::formats::ballot::{Ballot, Rank};
use crate::formats::batch::{Held, SignedWrite};
use crate::formats::bounds::State;
use crate::map::{SlotSet, slot};
use crate::record::{Key, Namespace};
use crate::time::SECOND;

/// All that a disk holds. A clone is a snapshot.
#[derive(Clone, Default)]
pub struct MemoryStore {
    index: BTreeMap<Key, Position>,
    feed: BTreeMap<Position, (Held, State)>,
    end: Position,
    /// The highest ballot of each namespace in each segment, which is all that an entry shows.
    bounds: BTreeMap<(Position, Namespace), Ballot>,
    usages: BTreeMap<Namespace, Usage>,
    keep_only: Option<SlotSet>,
    evicted: BTreeSet<Namespace>,
    unreadable: BTreeSet<Key>,
    /// A segment has two to this power of tops. Set it before storing any.
    pub segment_bits: u32,
    /// Its notes, by name.
    pub notes: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The room that it reports, unless that is unlimited.
    pub space: Option<Space>,
    /// How many dead tops it has dropped.
    pub drops: usize,
}

impl MemoryStore {
    /// The key's top, even if it is unreadable.
    pub fn top(&self, key: &Key) -> Option<(&Held, State)> {
        self.feed.get(self.index.get(key)?).map(|(write, state)| (write, *state))
    }

    /// Every top, in the feed's order.
    pub fn tops(&self) -> impl Iterator<Item = (&Held, State)> {
        self.feed.values().map(|(write, state)| (write, *state))
    }

    /// Makes `write` its key's top, at the feed's end.
    pub fn store(&mut self, write: Held, state: State) {
        let key = *write.key();
        self.erase(&key);
        let bound = self.bounds.entry((self.end >> self.segment_bits, key.namespace)).or_default();
        *bound = write.rank().ballot.max(*bound);
        let usage = self.usages.entry(key.namespace).or_default();
        (usage.keys, usage.bytes) = (usage.keys + 1, usage.bytes + size(write.ciphertext().len()));
        self.index.insert(key, self.end);
        self.feed.insert(self.end, (write, state));
        self.end += 1;
    }

    /// Makes the key absent, and returns its top.
    pub fn erase(&mut self, key: &Key) -> Option<(Held, State)> {
        self.unreadable.remove(key);
        let (write, state) = self.feed.remove(&self.index.remove(key)?)?;
        let usage = self.usages.get_mut(&key.namespace)?;
        (usage.keys, usage.bytes) = (usage.keys - 1, usage.bytes - size(write.ciphertext().len()));
        Some((write, state))
    }

    fn erase_where(&mut self, is_unwanted: impl Fn(&Held) -> bool) -> usize {
        let unwanted = self.tops().filter(|(write, _)| is_unwanted(write));
        let keys = Vec::from_iter(unwanted.map(|(write, _)| *write.key()));
        keys.iter().filter_map(|key| self.erase(key)).count()
    }

    /// Moves a readable top to the feed's end, as compaction does.
    pub fn relocate(&mut self, key: &Key) {
        if let Some((write, state)) = self.top(key).filter(|_| !self.unreadable.contains(key)) {
            self.store(write.clone(), state);
        }
    }

    /// Makes the key's top unreadable, until it is replaced or erased.
    pub fn spoil(&mut self, key: &Key) {
        self.unreadable.extend(self.index.contains_key(key).then_some(*key));
    }

    /// Makes it readable again, as when an error of the disk passes.
    pub fn heal(&mut self, key: &Key) {
        self.unreadable.remove(key);
    }

    /// Takes in a commit. What it drops goes at once.
    pub fn apply(&mut self, commit: &Commit) {
        for (name, value) in commit.notes.iter().cloned() {
            match value {
                Some(value) => self.notes.insert(name, value),
                None => self.notes.remove(&name),
            };
        }
        if let Some(slots) = &commit.keep_only
            && self.keep_only.replace(slots.clone()).as_ref() != Some(slots)
        {
            self.erase_where(|write| !slots.contains(slot(&write.key().id)));
        }
        for &(namespace, rule) in &commit.retain {
            if rule != Retain::Nothing {
                self.evicted.remove(&namespace);
            } else if self.evicted.insert(namespace) {
                self.erase_where(|write| write.key().namespace == namespace);
            }
        }
        for (namespace, update) in &commit.updates {
            if let Some(dead) = update.dead {
                self.drops += self.erase_where(|it| {
                    it.key().namespace == *namespace && dead.includes(it.header())
                });
            }
            for (id, change) in &update.keys {
                self.change(Key { namespace: *namespace, id: *id }, change);
            }
        }
    }

    fn change(&mut self, key: Key, change: &Change) {
        let is_kept = self.keep_only.as_ref().is_none_or(|slots| slots.contains(slot(&key.id)))
            && !self.evicted.contains(&key.namespace);
        match change {
            Change::Top(Some(write), state) if is_kept => self.store(write.clone(), *state),
            Change::Top(..) => drop(self.erase(&key)),
            Change::State(fingerprint, new) => {
                if let Some((write, state)) =
                    self.index.get(&key).and_then(|at| self.feed.get_mut(at))
                    && write.rank().fingerprint == *fingerprint
                {
                    *state = *new;
                }
            }
        }
    }
}

impl WriteStore for MemoryStore {
    fn entry(&self, key: &Key) -> Option<Entry> {
        let position = *self.index.get(key)?;
        let fingerprint = self.feed[&position].0.rank().fingerprint;
        let bound = self.bounds[&(position >> self.segment_bits, key.namespace)];
        Some(Entry { key: *key, fingerprint, bound, position })
    }

    fn try_write(&self, key: &Key) -> Result<Poll<Option<SignedWrite>>, Damaged> {
        self.write(key).map(Poll::Ready)
    }

    fn try_entries(
        &self,
        wanted: &BTreeMap<Namespace, Ballot>,
        from: Position,
        limit: usize,
    ) -> Result<Poll<Listing>, Damaged> {
        let all = self.feed.range(from..).filter_map(|(_, (write, _))| {
            let (mut entry, ballot) = (self.entry(write.key())?, write.rank().ballot);
            // The log's summaries still have such a top's ballot, to about a second.
            if self.unreadable.contains(write.key()) {
                let counter = ballot.counter.saturating_add(SECOND);
                entry.bound = entry.bound.min(Ballot { counter, ..ballot });
            }
            Some(entry)
        });
        let mut due =
            all.filter(|it| wanted.get(&it.key.namespace).is_some_and(|least| it.bound >= *least));
        let entries = due.by_ref().take(limit.max(1)).collect();
        let next = due.next().map(|entry| entry.position);
        Ok(Poll::Ready(Listing {
            entries,
            next: next.unwrap_or(self.end),
            is_last: next.is_none(),
        }))
    }

    fn is_empty(&self, namespace: &Namespace) -> bool {
        self.usage(namespace).keys == 0
    }

    fn unreadable_tops(&self) -> Vec<Key> {
        self.unreadable.iter().copied().collect()
    }

    fn open_tops(&self) -> Result<Vec<(Key, Rank, State)>, Damaged> {
        let open = self.tops().filter(|(_, state)| *state != State::Final);
        Ok(open.map(|(write, state)| (*write.key(), write.rank(), state)).collect())
    }
}

impl Storage for MemoryStore {
    fn write(&self, key: &Key) -> Result<Option<SignedWrite>, Damaged> {
        if self.unreadable.contains(key) {
            return Err(Damaged::Record(*key));
        }
        Ok(self.top(key).map(|(write, _)| write.signed()))
    }

    fn feed_end(&self) -> Position {
        self.end
    }

    fn size(&self, key: &Key) -> Option<u64> {
        self.top(key).map(|(write, _)| size(write.ciphertext().len()))
    }

    fn usage(&self, namespace: &Namespace) -> Usage {
        self.usages.get(namespace).copied().unwrap_or_default()
    }

    fn usages(&self) -> Vec<(Namespace, Usage)> {
        let all = self.usages.iter().map(|(namespace, usage)| (*namespace, *usage));
        all.filter(|(_, usage)| usage.keys > 0).collect()
    }

    fn space(&self) -> Space {
        self.space.unwrap_or(Space::UNLIMITED)
    }

    fn notes(&self) -> Result<Vec<Note>, Damaged> {
        Ok(self.notes.clone().into_iter().collect())
    }
}
