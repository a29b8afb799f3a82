//! What a store should hold after its updates.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::batch::{Held, SignedWrite};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::storage::writes::{Change, Entry, WriteStore};
use quorate_protocol::storage::{self, Commit, Damaged, Storage};
use quorate_store::{Opened, Reader};

use crate::author::{NAMESPACE, OTHER};
use crate::harness::{Model, eventually};

#[derive(Clone, Debug)]
pub struct Top {
    pub write: SignedWrite,
    pub rank: Rank,
    pub state: State,
}

impl Top {
    fn new(write: &Held, state: State) -> Self {
        Self { write: write.signed(), rank: write.rank(), state }
    }
}

#[derive(Clone, Default)]
pub struct Tops {
    pub tops: BTreeMap<Key, Top>,
    pub notes: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Every key that has had a top.
    known: BTreeSet<Key>,
    slots: Option<SlotSet>,
}

impl From<Model> for Tops {
    fn from(Model { records, notes, .. }: Model) -> Self {
        let known = records.keys().copied().collect();
        let tops = records
            .into_iter()
            .map(|(key, record)| (key, Top::new(&record, State::Final)))
            .collect();
        Self { tops, notes, known, slots: None }
    }
}

impl Tops {
    pub fn apply(&mut self, commit: &Commit) {
        for &(namespace, ref update) in &commit.updates {
            if let Some(dead) = update.dead {
                let is_dead = |top: &Top| dead.includes(&top.write.write.header);
                self.tops.retain(|key, top| key.namespace != namespace || !is_dead(top));
            }
            for (id, change) in &update.keys {
                let key = Key { namespace, id: *id };
                self.known.insert(key);
                match change {
                    Change::Top(Some(write), state) => {
                        _ = self.tops.insert(key, Top::new(write, *state))
                    }
                    Change::Top(None, _) => _ = self.tops.remove(&key),
                    Change::State(fingerprint, state) => {
                        let top = self.tops.get_mut(&key);
                        let top = top.filter(|top| top.rank.fingerprint == *fingerprint);
                        top.into_iter().for_each(|top| top.state = *state);
                    }
                }
            }
        }
        for (name, value) in commit.notes.clone() {
            match value {
                Some(value) => self.notes.insert(name, value),
                None => self.notes.remove(&name),
            };
        }
        self.slots = commit.keep_only.clone().or(self.slots.take());
        self.tops.retain(|key, _| self.slots.as_ref().is_none_or(|it| it.contains(slot(&key.id))));
    }

    pub fn commit(&mut self, store: &mut Opened, commit: &Commit) {
        store.writer.commit(commit, || Ok(())).unwrap();
        self.apply(commit);
    }

    /// Waits for the store's background work to take out what the model lacks, and then checks it.
    #[track_caller]
    pub fn settle(&self, reader: &Reader) {
        let keys = || reader.usages().iter().map(|(_, usage)| usage.keys).sum::<u64>();
        eventually(|| keys() <= self.tops.len() as u64);
        self.check(reader);
    }

    #[track_caller]
    pub fn check(&self, reader: &Reader) {
        let keys = Vec::from_iter(self.known.iter().copied());
        let together = reader.entries(&keys).into_iter().zip(reader.read_ahead(&keys, 1 << 20));
        for (key, (entry, write)) in keys.iter().zip(together) {
            let top = self.tops.get(key);
            assert_eq!(entry.map(|it| it.fingerprint), top.map(|it| it.rank.fingerprint));
            assert!(entry.map(|it| it.bound) >= top.map(|it| it.rank.ballot));
            assert!(write.is_none() || write.as_ref() == top.map(|it| &it.write));
        }
        for key in &self.known {
            let (top, entry) = (self.tops.get(key), reader.entry(key));
            assert_eq!(
                entry.map(|it| it.fingerprint),
                top.map(|it| it.rank.fingerprint),
                "{key:?}"
            );
            assert!(entry.map(|it| it.bound) >= top.map(|it| it.rank.ballot));
            assert_eq!(read(reader, key).unwrap().as_ref(), top.map(|it| &it.write));
        }
        let mut open = reader.open_tops().unwrap();
        open.sort();
        let expected = self.tops.iter().map(|(key, top)| (*key, top.rank, top.state));
        assert_eq!(open, Vec::from_iter(expected.filter(|(.., state)| *state != State::Final)));

        for namespace in [NAMESPACE, OTHER] {
            let tops = self.tops.iter().filter(|(key, _)| key.namespace == namespace);
            let sizes =
                tops.clone().map(|(_, top)| storage::size(top.write.write.ciphertext.len()));
            assert_eq!(reader.usage(&namespace).bytes, sizes.sum());
            assert_eq!(reader.is_empty(&namespace), tops.clone().next().is_none());
            let middle = tops.clone().next().map(|(_, top)| top.rank.ballot);
            for least in middle.into_iter().chain([Ballot::ZERO]) {
                let (listed, _) = list(reader, namespace, least);
                for (key, top) in tops.clone().filter(|(_, top)| top.rank.ballot >= least) {
                    assert!(listed[key].bound >= top.rank.ballot);
                }
                for (key, entry) in listed {
                    assert_eq!(entry.fingerprint, self.tops[&key].rank.fingerprint);
                    assert_eq!(key.namespace, namespace);
                }
            }
        }
        assert_eq!(BTreeMap::from_iter(reader.notes().unwrap()), self.notes);
        assert_eq!(reader.damage(), None);
    }
}

pub fn read(reader: &Reader, key: &Key) -> Result<Option<SignedWrite>, Damaged> {
    loop {
        if let Poll::Ready(found) = reader.try_write(key)? {
            return Ok(found);
        }
    }
}

/// Lists a namespace from a ballot up. Also returns how many stretches that took.
pub fn list(reader: &Reader, namespace: Namespace, least: Ballot) -> (BTreeMap<Key, Entry>, usize) {
    let (wanted, mut entries) = (BTreeMap::from([(namespace, least)]), BTreeMap::new());
    let (mut from, mut stretches) = (0, 0);
    loop {
        let Poll::Ready(listing) = reader.try_entries(&wanted, from, 7).unwrap() else { continue };
        assert!(listing.entries.is_sorted_by(|a, b| a.position < b.position));
        assert!(listing.entries.iter().all(|it| (from..listing.next).contains(&it.position)));
        entries.extend(listing.entries.iter().map(|it| (it.key, *it)));
        stretches += 1;
        if listing.is_last {
            return (entries, stretches);
        }
        assert!(listing.next > from);
        from = listing.next;
    }
}
