//! A member's disk, which a test can fill, stall, damage and copy.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::Poll;

use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::batch::{Held, SignedWrite};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::storage::memory::MemoryStore;
use quorate_protocol::storage::writes::{Change, Dead, Entry, Listing, WriteStore};
use quorate_protocol::storage::{Commit, Damaged, Note, Position, Space, Storage, Usage};

#[derive(Clone, Default)]
struct Contents {
    store: MemoryStore,
    /// Whether its unreadable tops gave errors, and not bad checksums.
    is_stalled: bool,
    waits: usize,
    bytes_read: usize,
    last_order: Dead,
}

#[derive(Clone, Default)]
pub struct Memory(Rc<RefCell<Contents>>);

/// The length of each ciphertext that `commit` stores.
pub fn lengths(commit: &Commit) -> impl Iterator<Item = usize> {
    commit.updates.iter().flat_map(|(_, update)| &update.keys).filter_map(|(_, it)| match it {
        Change::Top(Some(write), _) => Some(write.ciphertext().len()),
        _ => None,
    })
}

impl Memory {
    /// Its index then bounds each top by the highest ballot that it has stored.
    pub fn use_one_segment(&self) {
        self.0.borrow_mut().store.segment_bits = 32;
    }

    pub fn commit(&self, commit: &Commit) {
        let Contents { store, last_order, .. } = &mut *self.0.borrow_mut();
        *last_order = commit.updates.iter().find_map(|(_, it)| it.dead).unwrap_or(*last_order);
        if let Some(Space { reserve_left, .. }) = &mut store.space {
            let writes = lengths(commit).map(|length| length + 200);
            let is_new = |(name, _): &&(Vec<u8>, _)| !store.notes.contains_key(name);
            let added = commit.notes.iter().filter(is_new).flat_map(|(_, value)| value);
            let bytes = writes.chain(added.map(Vec::len)).sum::<usize>() as u64;
            *reserve_left = reserve_left.checked_sub(bytes).expect("the reserve is used up");
        }
        store.apply(commit);
    }

    /// What it was last told to drop.
    pub fn last_order(&self) -> Dead {
        self.0.borrow().last_order
    }

    /// A second disk with the same contents.
    pub fn copy(&self) -> Self {
        Self(Rc::new(self.0.as_ref().clone()))
    }

    /// The key's top, even if that is unreadable.
    pub fn top(&self, key: &Key) -> Option<Held> {
        self.0.borrow().store.top(key).map(|(write, _)| write.clone())
    }

    pub fn state(&self, key: &Key) -> Option<State> {
        self.0.borrow().store.top(key).map(|(_, state)| state)
    }

    /// Stores a write behind its replica's back, which then lies that the write is final.
    pub fn plant(&self, write: Held) {
        self.plant_as(write, State::Final);
    }

    pub fn plant_as(&self, write: Held, state: State) {
        self.0.borrow_mut().store.store(write, state);
    }

    /// From now on, writes and new notes come out of this reserve, and nothing refills it.
    pub fn set_space(&self, space: Space) {
        self.0.borrow_mut().store.space = Some(space);
    }

    /// While it is stalled, no write is in memory or comes there.
    pub fn stall(&self, is_stalled: bool) {
        self.0.borrow_mut().is_stalled = is_stalled;
    }

    /// How many reads have waited for it while it was stalled.
    pub fn waits(&self) -> usize {
        self.0.borrow().waits
    }

    /// The bytes of ciphertext that have been read from it.
    pub fn bytes_read(&self) -> usize {
        self.0.borrow().bytes_read
    }

    /// Makes the top of `key` unreadable.
    pub fn damage(&self, key: Key) {
        assert!(self.top(&key).is_some());
        self.0.borrow_mut().store.spoil(&key);
    }

    /// Makes every top readable again, as when an error of the disk passes.
    pub fn recover(&self) {
        let store = &mut self.0.borrow_mut().store;
        store.unreadable_tops().iter().for_each(|key| store.heal(key));
    }

    /// Loses a fact, as damage may.
    pub fn lose(&self, fact: &Fact) {
        let lost = borsh::to_vec(fact).unwrap();
        self.0.borrow_mut().store.notes.retain(|_, note| *note != lost);
    }

    pub fn note_bytes(&self) -> usize {
        self.0.borrow().store.notes.values().map(Vec::len).sum()
    }
}

impl WriteStore for Memory {
    fn entry(&self, key: &Key) -> Option<Entry> {
        self.0.borrow().store.entry(key)
    }

    fn try_write(&self, key: &Key) -> Result<Poll<Option<SignedWrite>>, Damaged> {
        let is_cold = self.0.borrow().is_stalled && self.entry(key).is_some();
        if is_cold { Ok(Poll::Pending) } else { self.write(key).map(Poll::Ready) }
    }

    /// Only the feed's start is ever too old to be in memory.
    fn try_entries(
        &self,
        wanted: &BTreeMap<Namespace, Ballot>,
        from: Position,
        limit: usize,
    ) -> Result<Poll<Listing>, Damaged> {
        let Contents { store, is_stalled, .. } = &*self.0.borrow();
        if from == 0 && *is_stalled {
            Ok(Poll::Pending)
        } else {
            store.try_entries(wanted, from, limit)
        }
    }

    fn is_empty(&self, namespace: &Namespace) -> bool {
        self.0.borrow().store.is_empty(namespace)
    }

    fn unreadable_tops(&self) -> Vec<Key> {
        self.0.borrow().store.unreadable_tops()
    }

    fn open_tops(&self) -> Result<Vec<(Key, Rank, State)>, Damaged> {
        self.0.borrow().store.open_tops()
    }
}

impl Storage for Memory {
    fn write(&self, key: &Key) -> Result<Option<SignedWrite>, Damaged> {
        let mut contents = self.0.borrow_mut();
        Ok(contents.store.write(key)?.inspect(|found| {
            contents.waits += usize::from(contents.is_stalled);
            contents.bytes_read += found.write.ciphertext.len();
        }))
    }

    fn feed_end(&self) -> Position {
        self.0.borrow().store.feed_end()
    }

    fn size(&self, key: &Key) -> Option<u64> {
        self.0.borrow().store.size(key)
    }

    fn usage(&self, namespace: &Namespace) -> Usage {
        self.0.borrow().store.usage(namespace)
    }

    fn usages(&self) -> Vec<(Namespace, Usage)> {
        self.0.borrow().store.usages()
    }

    fn space(&self) -> Space {
        self.0.borrow().store.space()
    }

    fn notes(&self) -> Result<Vec<Note>, Damaged> {
        self.0.borrow().store.notes()
    }
}
