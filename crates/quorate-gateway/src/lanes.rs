//! Keeps one connection's commands on each key in order, while different keys go concurrently.
//!
//! A key has one operation in flight at most. The steps that wait behind it have all been sent and
//! none has been answered, so they may take effect at one instant, and go as one operation.

use std::hash::BuildHasher;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use foldhash::HashMap;
use foldhash::fast::RandomState;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hashbrown::hash_table::{Entry, HashTable};
use slab::Slab;
use smallvec::SmallVec;

use crate::action::{Action, Cell, fold};
use crate::resp::Reply;
use crate::store::{Failure, Operation, Store};

/// Numbers a connection's steps from 0. A step is one command's action on one key.
pub(crate) type StepId = u64;

pub(crate) type Outcome = Result<Reply, Failure>;

type Steps = SmallVec<[(StepId, Action); 1]>;

/// A key that has steps.
struct Lane {
    key: Bytes,
    hash: u64,
    /// Those that the operation in flight serves, and those behind it.
    riding: Steps,
    waiting: Steps,
}

pub(crate) struct Lanes<S: Store> {
    store: S,
    lanes: Slab<Lane>,
    /// Finds a key's place in `lanes`. A key is hashed once, and not compared again when it leaves.
    places: HashTable<usize>,
    hasher: RandomState,
    /// Lanes with waiting steps and nothing in flight.
    idle: Vec<usize>,
    running: FuturesUnordered<Run<S::Call>>,
    /// Keys with a write that may yet take effect, and the last step that failed for it. A later
    /// step could be overtaken by that write, so it is refused.
    fences: HashMap<Bytes, StepId>,
}

impl<S: Store> Lanes<S> {
    pub(crate) fn new(store: S) -> Self {
        let (lanes, places, hasher, idle, running, fences) = Default::default();
        Self { store, lanes, places, hasher, idle, running, fences }
    }

    /// Queues a step, unless its key is fenced.
    pub(crate) fn push(&mut self, key: &Bytes, id: StepId, action: Action) -> Result<(), Failure> {
        if self.fences.contains_key(key) {
            return Err(fenced());
        }
        let (hash, lanes) = (self.hasher.hash_one(&key[..]), &mut self.lanes);
        let is_it = |place: &usize| lanes[*place].hash == hash && lanes[*place].key == key;
        match self.places.entry(hash, is_it, |place| lanes[*place].hash) {
            Entry::Occupied(place) => lanes[*place.get()].waiting.push((id, action)),
            Entry::Vacant(entry) => {
                let (riding, waiting) = (Steps::new(), Steps::from_buf([(id, action)]));
                let place = lanes.insert(Lane { key: key.clone(), hash, riding, waiting });
                entry.insert(place);
                self.idle.push(place);
            }
        }
        Ok(())
    }

    /// Starts what can start, and reports each step that has ended. `done` is also told whether
    /// the step could write.
    pub(crate) fn poll(&mut self, cx: &mut Context, mut done: impl FnMut(StepId, bool, Outcome)) {
        while let Some(place) = self.idle.pop() {
            self.start(place);
        }
        while let Poll::Ready(Some((place, result))) = self.running.poll_next_unpin(cx) {
            let (lane, mut cell) = (&mut self.lanes[place], result.map(Cell::new));
            let is_unknown = matches!(cell, Err(Failure { outcome_unknown: true, .. }));
            if let Some((last, _)) = lane.riding.last().filter(|_| is_unknown) {
                self.fences.insert(Bytes::copy_from_slice(&lane.key), *last);
            }
            for (id, action) in lane.riding.drain(..) {
                let outcome = match &mut cell {
                    Ok(cell) => Ok(cell.apply(&action)),
                    Err(failure) if action.is_read() => Err(failure.for_read()),
                    Err(failure) => Err(failure.clone()),
                };
                done(id, !action.is_read(), outcome);
            }
            if is_unknown {
                lane.waiting.drain(..).for_each(|(id, _)| done(id, false, Err(fenced())));
            }
            self.start(place);
        }
    }

    /// Starts the cheapest operation that serves the lane's first waiting step, with all the steps
    /// that can ride on it. With none waiting, the lane ends.
    fn start(&mut self, place: usize) {
        let Lane { key, hash, riding, waiting } = &mut self.lanes[place];
        if waiting.is_empty() {
            _ = self.places.find_entry(*hash, |other| *other == place).map(|entry| entry.remove());
            self.lanes.remove(place);
            return;
        }
        // Reads go without the writes behind them, since those may then need no consensus.
        let reads = waiting.iter().take_while(|(_, action)| action.is_read()).count();
        if reads == 0 || reads == waiting.len() {
            std::mem::swap(riding, waiting);
        } else {
            riding.extend(waiting.drain(..reads));
        }
        let actions = riding.iter().map(|(_, action)| action);
        let operation = if reads > 0 {
            Operation::Get
        } else if riding[0].1.is_blind() {
            Operation::Put(fold(None, actions).value)
        } else {
            Operation::Update(actions.cloned().collect())
        };
        self.running.push(Run { place, call: self.store.start(key, operation) });
    }

    pub(crate) fn fences(&self) -> usize {
        self.fences.len()
    }

    /// Lifts the fences of the steps before `answered`.
    pub(crate) fn lift_fences(&mut self, answered: StepId) {
        if !self.fences.is_empty() {
            self.fences.retain(|_, step| *step >= answered);
        }
    }

    /// Gives back the memory that a deep pipeline left.
    pub(crate) fn shrink_to(&mut self, keys: usize) {
        self.places.shrink_to(keys, |place| self.lanes[*place].hash);
        self.lanes.shrink_to_fit();
        self.idle.shrink_to(keys);
        self.fences.shrink_to(0);
    }
}

fn fenced() -> Failure {
    Failure::not_applied("an earlier write to this key in the pipeline may yet take effect")
}

/// An operation in flight, and the place of its lane.
struct Run<C> {
    place: usize,
    call: C,
}

impl<C: Future + Unpin> Future for Run<C> {
    type Output = (usize, C::Output);

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        Pin::new(&mut self.call).poll(cx).map(|result| (self.place, result))
    }
}
