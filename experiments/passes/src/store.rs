//! A segmented log, and an index that every restart builds again.

use std::collections::{BTreeMap, BTreeSet};

use crate::formats::{Context, Key, State, Top, Write};
use crate::mutation::Mutation::RetiresEarly;

pub type Position = usize;

const SEGMENT: usize = 4;

#[derive(Clone, Copy)]
struct Entry {
    key: Key,
    /// An entry with no write is an erasure.
    top: Top,
    state: State,
}

#[derive(Clone, Default)]
pub struct Store {
    log: BTreeMap<Position, Entry>,
    pub end: Position,
    checkpoint_end: Position,
    checkpoint_live: BTreeSet<Position>,
    index: BTreeMap<Key, Position>,
    /// The keys whose values can't be read. Their summaries are intact.
    pub unreadable: BTreeSet<Key>,
}

impl Store {
    pub fn top(&self, key: Key) -> Top {
        self.log[self.index.get(&key)?].top
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.index.keys().copied()
    }

    /// The current records, in log order.
    pub fn tops_from(&self, start: Position) -> impl Iterator<Item = (Position, Write, State)> {
        let live =
            self.log.range(start..).filter(|&(at, entry)| self.index.get(&entry.key) == Some(at));
        live.filter_map(|(&at, entry)| Some((at, entry.top?, entry.state)))
    }

    pub fn append(&mut self, key: Key, top: Top, state: State) {
        self.log.insert(self.end, Entry { key, top, state });
        self.load(self.end);
        self.end += 1;
    }

    fn load(&mut self, at: Position) {
        let Entry { key, top, .. } = self.log[&at];
        match top {
            Some(_) => self.index.insert(key, at),
            None => self.index.remove(&key),
        };
    }

    /// Stands for a note in the next commit.
    pub fn set_state(&mut self, key: Key, state: State) {
        self.log.entry(self.index[&key]).and_modify(|entry| entry.state = state);
    }

    /// Writes nothing, so a restart must repeat it.
    pub fn drop_key(&mut self, key: Key) {
        self.index.remove(&key);
    }

    pub fn checkpoint(&mut self) {
        self.checkpoint_end = self.end;
        self.checkpoint_live = self.index.values().copied().collect();
    }

    /// Retires the first segment that has an entry at `near` or later, if it may.
    pub fn compact(&mut self, near: Position, cx: &Context) {
        let Some(start) = self.log.range(near..).next().map(|(at, _)| at - at % SEGMENT) else {
            return;
        };
        let entries =
            Vec::from_iter(self.log.range(start..start + SEGMENT).map(|(&at, &entry)| (at, entry)));
        let must_wait = entries
            .iter()
            .any(|(at, it)| *at >= self.checkpoint_end && !self.index.contains_key(&it.key));
        if start + SEGMENT > self.end || must_wait && !cx.is(RetiresEarly) {
            return;
        }
        for (at, Entry { key, top, state }) in entries {
            if self.index.get(&key) == Some(&at) {
                self.append(key, top, state);
            }
            self.log.remove(&at);
        }
    }

    /// The latest position wins, since a top can fall.
    pub fn reopen(&mut self) {
        self.index.clear();
        for at in Vec::from_iter(self.log.keys().copied()) {
            if at >= self.checkpoint_end || self.checkpoint_live.contains(&at) {
                self.load(at);
            }
        }
    }
}
