//! Counts the memory that connections hold, and decides who may take more.
//!
//! The first half of the shared budget serves pipelines. The second is kept for each connection's
//! oldest command, so that peers who don't read can slow others' pipelines but not stop them.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::limits::{
    ALLOWANCE, BACKLOG_BYTES, CALL_BYTES, CONNECTION_BYTES, LOOKOUT_BYTES, PIPELINE_BYTES, WORKERS,
};

/// The bytes that connections share.
pub(crate) struct Budget {
    used: AtomicUsize,
    limit: usize,
    /// A permit for each byte of [`CALL_BYTES`].
    calls: [Arc<Semaphore>; CALL_BYTES.len()],
    /// A permit for each thread that slow runs may take.
    pub(crate) workers: Arc<Semaphore>,
}

impl Budget {
    pub(crate) fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self {
            used: AtomicUsize::new(0),
            limit,
            calls: CALL_BYTES.map(|(_, shared)| Semaphore::new(shared).into()),
            workers: Semaphore::new(WORKERS).into(),
        })
    }

    pub(crate) fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    /// Waits in line for `bytes` of the calls' memory.
    pub(crate) async fn charge_call(&self, bytes: usize) -> OwnedSemaphorePermit {
        let class = CALL_BYTES.partition_point(|(largest, _)| *largest < bytes);
        let permits = bytes.min(CALL_BYTES[class].1) as u32;
        self.calls[class].clone().acquire_many_owned(permits).await.expect("it is never closed")
    }

    pub(crate) fn is_scarce(&self) -> bool {
        self.used() >= self.limit / 2
    }

    fn free(&self) -> usize {
        self.limit.saturating_sub(self.used())
    }
}

/// What one connection holds. An update reserves from it on a client's thread.
struct Ledger {
    budget: Arc<Budget>,
    held: AtomicUsize,
    /// The part of `held` that is input read ahead.
    backlog: AtomicUsize,
}

impl Ledger {
    /// Replaces `old` bytes of what is held by `new`.
    fn exchange(&self, old: usize, new: usize) {
        if old == new {
            return;
        }
        // Atomic addition wraps, so these subtract too.
        let before = self.held.fetch_add(new.wrapping_sub(old), Relaxed);
        let [from, to] = [before, before + new - old].map(|held| held.saturating_sub(ALLOWANCE));
        if from != to {
            self.budget.used.fetch_add(to.wrapping_sub(from), Relaxed);
        }
    }

    /// Adds `bytes` to what is held and to `part`, or returns false if they don't fit.
    fn take(&self, bytes: usize, is_oldest: bool, part: &mut usize) -> bool {
        let fits = bytes == 0 || bytes <= self.room(is_oldest);
        if fits {
            self.exchange(0, bytes);
            *part += bytes;
        }
        fits
    }

    fn pipeline_limit(&self) -> usize {
        if self.budget.is_scarce() { ALLOWANCE } else { PIPELINE_BYTES }
    }

    fn room(&self, is_oldest: bool) -> usize {
        let held = self.held.load(Relaxed);
        let later = (self.pipeline_limit() + self.backlog.load(Relaxed)).saturating_sub(held);
        let own = if is_oldest { CONNECTION_BYTES.saturating_sub(held) } else { later };
        own.min(ALLOWANCE.saturating_sub(held) + self.budget.free())
    }
}

/// One connection's part of the budget.
pub(crate) struct Account {
    ledger: Arc<Ledger>,
    /// What it holds outside reservations.
    own: usize,
}

impl Account {
    pub(crate) fn new(budget: Arc<Budget>) -> Self {
        Self { ledger: Arc::new(Ledger { budget, held: 0.into(), backlog: 0.into() }), own: 0 }
    }

    /// Records how much the connection holds now, in its backlog and otherwise.
    pub(crate) fn record(&mut self, backlog: usize, other: usize) {
        self.ledger.backlog.store(backlog, Relaxed);
        self.ledger.exchange(std::mem::replace(&mut self.own, backlog + other), self.own);
    }

    /// Whether it holds any of the shared budget.
    pub(crate) fn is_charged(&self) -> bool {
        self.own > ALLOWANCE
    }

    /// How much its commands and unsent replies may hold now.
    pub(crate) fn pipeline_limit(&self) -> usize {
        self.ledger.pipeline_limit()
    }

    /// How many more bytes of replies its oldest command may have, or else its later ones.
    pub(crate) fn room(&self, is_oldest: bool) -> usize {
        self.ledger.room(is_oldest)
    }

    /// How large the next request may be, if `received` bytes of it are held already.
    pub(crate) fn request_room(&self, received: usize) -> usize {
        (received + self.ledger.budget.free()).max(ALLOWANCE)
    }

    /// A connection that `can_advance` without reading ahead stops well before memory is scarce.
    pub(crate) fn may_read_ahead(&self, can_advance: bool) -> bool {
        let (backlog, budget) = (self.ledger.backlog.load(Relaxed), &self.ledger.budget);
        let limit = budget.limit / if can_advance { 4 } else { 2 };
        backlog == 0 || (backlog < BACKLOG_BYTES && budget.used() < limit)
    }

    /// Whether it may read ahead though its peer does not need that.
    pub(crate) fn may_look_out(&self) -> bool {
        let Ledger { backlog, budget, .. } = &*self.ledger;
        backlog.load(Relaxed) < LOOKOUT_BYTES && budget.used() < budget.limit / 8
    }

    /// Counts a reply of `bytes`, or returns false if it doesn't fit.
    pub(crate) fn take(&mut self, bytes: usize, is_oldest: bool) -> bool {
        self.ledger.take(bytes, is_oldest, &mut self.own)
    }

    pub(crate) fn reservation(&self) -> Reservation {
        Reservation { ledger: self.ledger.clone(), bytes: 0 }
    }

    /// Takes over the bytes of a reservation whose replies the connection now holds.
    pub(crate) fn adopt(&mut self, reservation: &mut Reservation) {
        self.own += std::mem::take(&mut reservation.bytes);
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.record(0, 0);
    }
}

/// Room that is set aside for one operation's replies.
pub(crate) struct Reservation {
    ledger: Arc<Ledger>,
    bytes: usize,
}

impl Reservation {
    /// An empty one of the same connection.
    pub(crate) fn another(&self) -> Self {
        Self { ledger: self.ledger.clone(), bytes: 0 }
    }

    pub(crate) fn budget(&self) -> &Arc<Budget> {
        &self.ledger.budget
    }

    /// Sets `bytes` more aside, or returns false if they don't fit.
    pub(crate) fn grow(&mut self, bytes: usize, is_oldest: bool) -> bool {
        self.ledger.take(bytes, is_oldest, &mut self.bytes)
    }

    pub(crate) fn clear(&mut self) {
        self.ledger.exchange(std::mem::take(&mut self.bytes), 0);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.clear();
    }
}
