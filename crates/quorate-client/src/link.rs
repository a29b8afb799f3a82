//! What a client's handles share with its thread: a queue one way, and a report the other.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use quorate_net::{Traffic, Waker};
use quorate_protocol::client::{Cause, Counters, Operation, Reputation};
use quorate_protocol::map::{Epoch, Map, NodeId};
use quorate_protocol::record::Id;
use quorate_protocol::rotation::Decree;
use quorate_protocol::time::{Micros, Now};

use crate::error::Reason;
use crate::health::Health;
use crate::pending::Completion;

/// Counted for each operation beyond its name and values, so that reads fill the budget too.
pub(crate) const OVERHEAD: usize = 256;
/// How many maps are kept for the certificates that were made under them.
const MAPS_KEPT: usize = 64;

pub(crate) struct Submission {
    pub(crate) id: Id,
    pub(crate) operation: Operation,
    /// From its deadline to the latest that a moving line may make that. They count from the call,
    /// so that a process that is paused with a write queued does not send it long afterwards.
    pub(crate) deadlines: RangeInclusive<Micros>,
    /// Its share of the budget.
    pub(crate) bytes: usize,
    pub(crate) completion: Completion,
}

pub(crate) struct Report {
    pub(crate) map: Map,
    /// What `map` has been, oldest first.
    maps: VecDeque<Map>,
    pub(crate) rotation: Option<Decree>,
    pub(crate) reputations: Vec<(NodeId, Reputation)>,
    pub(crate) health: Vec<(NodeId, Health)>,
    pub(crate) counters: Counters,
    pub(crate) traffic: Traffic,
    pub(crate) cpu_time: Duration,
}

impl Report {
    pub(crate) fn map_of(&self, epoch: Epoch) -> Option<&Map> {
        std::iter::once(&self.map).chain(&self.maps).find(|map| map.epoch() == epoch)
    }

    fn keep_map(&mut self) {
        if self.maps.back().is_none_or(|last| last.epoch() != self.map.epoch()) {
            if self.maps.len() == MAPS_KEPT {
                self.maps.pop_front();
            }
            self.maps.push_back(self.map.clone());
        }
    }
}

#[derive(Default)]
struct Queue {
    submissions: Vec<Submission>,
    /// Present if the thread may be blocked: how many submissions it is to be woken for.
    wake_at: Option<usize>,
    /// One side has gone.
    closed: bool,
}

struct Shared {
    queue: Mutex<Queue>,
    bytes_in_flight: AtomicUsize,
    report: Mutex<Report>,
    /// The keys that have a put in doubt, and whether there is any, which needs no lock.
    in_doubt: Mutex<BTreeSet<Id>>,
    has_doubts: AtomicBool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes both ends.
pub(crate) fn new(map: Map, waker: Waker, budget: usize) -> (Link, Inbox) {
    let (counters, traffic, cpu_time) = Default::default();
    let report = Mutex::new(Report {
        map,
        maps: VecDeque::new(),
        rotation: None,
        reputations: Vec::new(),
        health: Vec::new(),
        counters,
        traffic,
        cpu_time,
    });
    let (queue, bytes_in_flight, in_doubt, has_doubts) = Default::default();
    let shared = Arc::new(Shared { queue, bytes_in_flight, report, in_doubt, has_doubts });
    (Link { shared: shared.clone(), waker, budget }, Inbox(shared))
}

/// The handles' end.
pub(crate) struct Link {
    shared: Arc<Shared>,
    waker: Waker,
    budget: usize,
}

impl Link {
    pub(crate) fn submit(
        &self,
        id: Id,
        operation: Operation,
        bytes: usize,
        timeouts: RangeInclusive<Micros>,
        completion: Completion,
    ) -> Result<(), Reason> {
        let (bytes, now) = (bytes + OVERHEAD, Now::read().steady);
        let deadlines = now + timeouts.start()..=now + timeouts.end();
        let mut queue = lock(&self.shared.queue);
        if queue.closed {
            return Err(Reason::Stopped);
        }
        if self.shared.bytes_in_flight.load(Ordering::Relaxed) >= self.budget {
            return Err(Reason::Protocol(Cause::Overloaded));
        }
        self.shared.bytes_in_flight.fetch_add(bytes, Ordering::Relaxed);
        queue.submissions.push(Submission { id, operation, deadlines, bytes, completion });
        let waiting = queue.submissions.len();
        let asleep = queue.wake_at.take_if(|count| waiting >= *count).is_some();
        drop(queue);
        if asleep {
            self.waker.wake();
        }
        Ok(())
    }

    pub(crate) fn report(&self) -> MutexGuard<'_, Report> {
        lock(&self.shared.report)
    }

    pub(crate) fn is_in_doubt(&self, id: impl FnOnce() -> Id) -> bool {
        self.shared.has_doubts.load(Ordering::Acquire)
            && lock(&self.shared.in_doubt).contains(&id())
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        lock(&self.shared.queue).closed = true;
        self.waker.wake();
    }
}

/// The thread's end. Dropping it, as a panic does, fails what is queued and what comes later.
pub(crate) struct Inbox(Arc<Shared>);

impl Inbox {
    /// Whether fewer than `count` submissions are queued. If so, reaching that many wakes the thread.
    pub(crate) fn may_sleep(&self, count: usize) -> bool {
        let mut queue = lock(&self.0.queue);
        queue.wake_at = (queue.submissions.len() < count).then_some(count);
        queue.wake_at.is_some()
    }

    /// Swaps the queue for `empty`. Returns whether every handle has been dropped.
    pub(crate) fn take(&self, empty: &mut Vec<Submission>) -> bool {
        let mut queue = lock(&self.0.queue);
        queue.wake_at = None;
        std::mem::swap(&mut queue.submissions, empty);
        queue.closed
    }

    /// Gives back the budget of operations that have ended.
    pub(crate) fn release(&self, bytes: usize) {
        self.0.bytes_in_flight.fetch_sub(bytes, Ordering::Relaxed);
    }

    pub(crate) fn set_in_doubt(&self, id: Id, is_in_doubt: bool) {
        let mut ids = lock(&self.0.in_doubt);
        _ = if is_in_doubt { ids.insert(id) } else { ids.remove(&id) };
        self.0.has_doubts.store(!ids.is_empty(), Ordering::Release);
    }

    /// The report, to change. A map that the thread replaces stays in [`Report::map_of`].
    pub(crate) fn report(&self) -> MutexGuard<'_, Report> {
        let mut report = lock(&self.0.report);
        report.keep_map();
        report
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        lock(&self.0.queue).closed = true;
        self.take(&mut Vec::new());
    }
}
