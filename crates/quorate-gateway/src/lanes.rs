//! Keeps one connection's commands on each key in order, while different keys go concurrently.
//!
//! A key has one operation in flight at most. The steps that wait behind it have all been sent and
//! none has been answered, so they may take effect at one instant, and go as one operation.

use std::collections::hash_map::Entry;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use smallvec::SmallVec;

use crate::action::{Action, Cell, fold};
use crate::resp::Reply;
use crate::store::{Failure, Operation, Store};

/// Numbers a connection's steps from 0. A step is one command's action on one key.
pub(crate) type StepId = u64;

pub(crate) type Outcome = Result<Reply, Failure>;

type Steps = SmallVec<[(StepId, Action); 1]>;

pub(crate) struct Lanes<S: Store> {
    store: S,
    /// The waiting steps of each key that is in `idle` or `running`.
    waiting: HashMap<Bytes, Steps>,
    /// Keys with waiting steps and nothing in flight.
    idle: Vec<Bytes>,
    running: FuturesUnordered<Run<S::Call>>,
    /// Keys with a write that may yet take effect, and the last step that failed for it. A later
    /// step could be overtaken by that write, so it is refused.
    fences: HashMap<Bytes, StepId>,
}

impl<S: Store> Lanes<S> {
    pub(crate) fn new(store: S) -> Self {
        let (waiting, fences) = Default::default();
        Self { store, waiting, idle: Vec::new(), running: FuturesUnordered::new(), fences }
    }

    /// Queues a step, unless its key is fenced.
    pub(crate) fn push(&mut self, key: &Bytes, id: StepId, action: Action) -> Result<(), Failure> {
        if self.fences.contains_key(key) {
            return Err(fenced());
        }
        match self.waiting.entry(key.clone()) {
            Entry::Occupied(lane) => lane.into_mut().push((id, action)),
            Entry::Vacant(lane) => {
                lane.insert(Steps::from_buf([(id, action)]));
                self.idle.push(key.clone());
            }
        }
        Ok(())
    }

    /// Starts what can start, and reports each step that has ended. `done` is also told whether
    /// the step could write.
    pub(crate) fn poll(&mut self, cx: &mut Context, mut done: impl FnMut(StepId, bool, Outcome)) {
        while let Some(key) = self.idle.pop() {
            self.start(key);
        }
        while let Poll::Ready(Some((key, steps, result))) = self.running.poll_next_unpin(cx) {
            let mut cell = result.map(Cell::new);
            for (id, action) in &steps {
                let outcome = match &mut cell {
                    Ok(cell) => Ok(cell.apply(action)),
                    Err(failure) if action.is_read() => Err(failure.for_read()),
                    Err(failure) => Err(failure.clone()),
                };
                done(*id, !action.is_read(), outcome);
            }
            if let (Err(Failure { outcome_unknown: true, .. }), Some((last, _))) =
                (&cell, steps.last())
            {
                for (id, _) in self.waiting.remove(&key).unwrap_or_default() {
                    done(id, false, Err(fenced()));
                }
                self.fences.insert(Bytes::copy_from_slice(&key), *last);
            } else {
                self.start(key);
            }
        }
    }

    /// Starts the cheapest operation that serves the key's first waiting step, with all the steps
    /// that can ride on it.
    fn start(&mut self, key: Bytes) {
        let Some(waiting) = self.waiting.get_mut(&key).filter(|steps| !steps.is_empty()) else {
            self.waiting.remove(&key);
            return;
        };
        // Reads go without the writes behind them, since those may then need no consensus.
        let reads = waiting.iter().take_while(|(_, action)| action.is_read()).count();
        let steps = if reads == 0 || reads == waiting.len() {
            std::mem::take(waiting)
        } else {
            waiting.drain(..reads).collect()
        };
        let actions = steps.iter().map(|(_, action)| action);
        let operation = if reads > 0 {
            Operation::Get
        } else if steps[0].1.is_blind() {
            Operation::Put(fold(None, actions).value)
        } else {
            Operation::Update(actions.cloned().collect())
        };
        let call = self.store.start(&key, operation);
        self.running.push(Run { key, steps, call });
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
        self.waiting.shrink_to(keys);
        self.idle.shrink_to(keys);
        self.fences.shrink_to(0);
    }
}

fn fenced() -> Failure {
    Failure::not_applied("an earlier write to this key in the pipeline may yet take effect")
}

/// An operation in flight, and the steps that it serves.
struct Run<C> {
    key: Bytes,
    steps: Steps,
    call: C,
}

impl<C: Future + Unpin> Future for Run<C> {
    type Output = (Bytes, Steps, C::Output);

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let result = ready!(Pin::new(&mut self.call).poll(cx));
        Poll::Ready((std::mem::take(&mut self.key), std::mem::take(&mut self.steps), result))
    }
}
