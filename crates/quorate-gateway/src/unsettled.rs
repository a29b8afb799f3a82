//! The keys on which a connection has a write of unknown outcome that nothing has ended since.
//!
//! The next update of such a key writes even if it changes nothing, which ends that write, and the next
//! transaction settles the key first.

use std::hash::BuildHasher;
use std::sync::{Mutex, MutexGuard};

use foldhash::HashSet;
use foldhash::fast::RandomState;
use quorate_client::MAX_TRANSACTION_KEYS;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Each connection may list one block of keys, and the process has spare blocks for those that need more.
const BLOCK: usize = MAX_TRANSACTION_KEYS;
static SPARE_BLOCKS: Semaphore = Semaphore::const_new(256);

pub(crate) struct Unsettled {
    /// Gives a key's lane.
    hasher: RandomState,
    spare_blocks: &'static Semaphore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    lanes: HashSet<u64>,
    /// Whether the lanes were too many to list. It then lists those that are known to be settled.
    is_inverted: bool,
    spare_blocks: Vec<SemaphorePermit<'static>>,
    /// The undeclared keys that a barrier of unknown outcome may have written, until it has ended.
    strays: Vec<Vec<u8>>,
}

impl Unsettled {
    pub(crate) fn new(hasher: RandomState) -> Self {
        Self { hasher, spare_blocks: &SPARE_BLOCKS, state: Mutex::default() }
    }

    pub(crate) fn has(&self, key: &[u8]) -> bool {
        let state = self.state();
        let is_listed = !state.lanes.is_empty() && state.lanes.contains(&self.hasher.hash_one(key));
        is_listed != state.is_inverted
    }

    pub(crate) fn add(&self, key: &[u8]) {
        let (lane, mut state) = (self.hasher.hash_one(key), self.state());
        if state.is_inverted {
            state.lanes.remove(&lane);
        } else if state.lanes.len() < BLOCK * (1 + state.spare_blocks.len()) {
            state.lanes.insert(lane);
        } else if let Ok(block) = self.spare_blocks.try_acquire() {
            state.spare_blocks.push(block);
            state.lanes.insert(lane);
        } else {
            (state.lanes, state.spare_blocks) = Default::default();
            state.is_inverted = true;
        }
    }

    /// Notes that a key's earlier writes have ended.
    pub(crate) fn remove(&self, key: &[u8]) {
        let mut state = self.state();
        if state.is_inverted {
            let lane = self.hasher.hash_one(key);
            if state.lanes.len() == BLOCK && !state.lanes.contains(&lane) {
                state.lanes.clear();
            }
            state.lanes.insert(lane);
        } else if !state.lanes.is_empty()
            && state.lanes.remove(&self.hasher.hash_one(key))
            && state.lanes.len() + BLOCK / 2 < BLOCK * state.spare_blocks.len()
        {
            state.spare_blocks.pop();
            state.lanes.shrink_to_fit();
        }
    }

    pub(crate) fn note_stray(&self, key: &[u8]) {
        self.state().strays.push(key.into());
    }

    pub(crate) fn take_strays(&self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.state().strays)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("never poisoned")
    }
}

#[test]
fn past_its_room_a_connection_doubts_every_key_but_those_that_it_has_settled() {
    static ONE: Semaphore = Semaphore::const_new(1);
    let unsettled = Unsettled { spare_blocks: &ONE, ..Unsettled::new(RandomState::default()) };
    let key = usize::to_le_bytes;
    let add = |number| unsettled.add(&key(number));
    (0..3 * BLOCK).for_each(add);
    assert!(unsettled.has(&key(0)) && unsettled.has(b"other"));
    (0..3 * BLOCK).for_each(|number| unsettled.remove(&key(number)));
    assert_eq!(unsettled.state().lanes.len(), BLOCK);
    add(2 * BLOCK);
    let left = (2 * BLOCK..3 * BLOCK).filter(|&number| unsettled.has(&key(number)));
    assert_eq!(Vec::from_iter(left), [2 * BLOCK]);
}
