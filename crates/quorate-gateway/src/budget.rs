//! The gateway's one budget of memory, and who may take more of it.
//!
//! What is in use is all that the process has allocated, and what is set aside for work that is about to allocate.
//! Pipelines get a third of the budget. The rest is kept for calls and for each connection's oldest command, so
//! that peers who don't read can slow others' pipelines but not stop them. See journal/one-memory-budget.md.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::heap;
use crate::limits::{
    ALLOWANCE, BACKLOG_BYTES, CONNECTION_BYTES, LOOKOUT_BYTES, MAX_CONNECTIONS, PIPELINE_BYTES,
    SMALL_HEAP, WORKERS,
};

pub(crate) const NO_MEMORY: &str = "the gateway has no memory left for the command";

/// A charge of up to this size is treated like a connection's allowance.
const SMALL: usize = 64 << 10;
/// How often a charge that is first in its line looks for room, and the pause after each look.
const LOOKS: (usize, Duration) = (10, Duration::from_millis(20));

/// What memory is set aside for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The keys of a call.
    Call,
    /// A slow run that has no script, and one that has.
    Transaction,
    Script,
    /// One command of a slow run.
    Command,
}

/// Charges of one purpose and of up to a size wait in one line, and have up to a share of the budget together. So
/// none waits for one of another sort.
const LINES: [(Purpose, usize, usize); 8] = [
    (Purpose::Call, SMALL, 256 << 20),
    (Purpose::Call, 4 << 20, 128 << 20),
    (Purpose::Call, usize::MAX, 128 << 20),
    (Purpose::Transaction, usize::MAX, 256 << 20),
    (Purpose::Script, 2 * SMALL_HEAP, 256 << 20),
    (Purpose::Script, usize::MAX, 512 << 20),
    (Purpose::Command, 32 << 20, 128 << 20),
    (Purpose::Command, usize::MAX, 384 << 20),
];

pub(crate) struct Budget {
    /// What connections hold or have reserved, beyond their allowances.
    buffered: AtomicUsize,
    /// The sum of the charges.
    charged: AtomicUsize,
    limit: usize,
    /// A permit for each byte of a line's share.
    lines: [Arc<Semaphore>; LINES.len()],
}

/// Memory that is set aside until this is dropped.
pub(crate) struct Charge {
    budget: Arc<Budget>,
    bytes: usize,
    _share: OwnedSemaphorePermit,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.budget.charged.fetch_sub(self.bytes, Relaxed);
    }
}

impl Budget {
    pub(crate) fn new(limit: usize) -> Arc<Self> {
        let lines = LINES.map(|(_, _, share)| Semaphore::new(share).into());
        Arc::new(Self { buffered: 0.into(), charged: 0.into(), limit, lines })
    }

    pub(crate) fn buffered(&self) -> usize {
        self.buffered.load(Relaxed)
    }

    /// Waits in line for `bytes`, or gives `None` if the budget has no room for them.
    pub(crate) async fn charge(self: &Arc<Self>, purpose: Purpose, bytes: usize) -> Option<Charge> {
        let line = LINES.iter().position(|line| line.0 == purpose && bytes <= line.1);
        let line = line.expect("each purpose has a line for any size");
        let share = self.lines[line].clone().acquire_many_owned(bytes.min(LINES[line].2) as u32);
        let _share = share.await.expect("it is never closed");
        let limit = match bytes {
            ..=SMALL => self.ceiling(),
            // The rest is for requests and replies, which can't wait.
            _ => self.limit / 8 * 7,
        };
        let add = |charged| Some(charged + bytes).filter(|sum| self.allocated() + sum <= limit);
        for _ in 0..LOOKS.0 {
            if self.charged.try_update(Relaxed, Relaxed, add).is_ok() {
                return Some(Charge { budget: self.clone(), bytes, _share });
            }
            sleep(LOOKS.1).await;
        }
        None
    }

    pub(crate) fn is_scarce(&self) -> bool {
        !self.has_room_below(self.limit / 3)
    }

    /// Whether no operation may start.
    pub(crate) fn is_exhausted(&self) -> bool {
        self.allocated() >= self.ceiling()
    }

    /// Whether connections hold less than `buffered`, and a third of the budget is not allocated.
    fn has_room_below(&self, buffered: usize) -> bool {
        self.buffered() < buffered && self.allocated() < self.limit / 3 * 2
    }

    fn allocated(&self) -> usize {
        heap::counted_bytes().max(self.buffered())
    }

    /// The limit, with all connections' allowances.
    fn ceiling(&self) -> usize {
        self.limit + MAX_CONNECTIONS * ALLOWANCE
    }

    fn free(&self) -> usize {
        self.limit.saturating_sub(self.allocated() + self.charged.load(Relaxed))
    }
}

/// What one connection holds. An update reserves from it on a client's thread.
struct Ledger {
    budget: Arc<Budget>,
    held: AtomicUsize,
    /// The part of `held` that is input read ahead.
    backlog: AtomicUsize,
    /// The largest value that its calls have read, since the connection last asked.
    largest: AtomicUsize,
    /// A permit for each thread that its slow runs may take.
    workers: Arc<Semaphore>,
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
            self.budget.buffered.fetch_add(to.wrapping_sub(from), Relaxed);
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
        let workers = Semaphore::new(WORKERS).into();
        Self {
            ledger: Ledger {
                budget,
                held: 0.into(),
                backlog: 0.into(),
                largest: 0.into(),
                workers,
            }
            .into(),
            own: 0,
        }
    }

    /// Records how much the connection holds now, in its backlog and otherwise.
    pub(crate) fn record(&mut self, backlog: usize, other: usize) {
        self.ledger.backlog.store(backlog, Relaxed);
        self.ledger.exchange(std::mem::replace(&mut self.own, backlog + other), self.own);
    }

    pub(crate) fn prefetch(&self) {
        crate::cache::prefetch(&*self.ledger);
    }

    pub(crate) fn budget(&self) -> &Budget {
        &self.ledger.budget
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
        let limit = budget.limit / if can_advance { 6 } else { 3 };
        backlog == 0 || (backlog < BACKLOG_BYTES && budget.has_room_below(limit))
    }

    /// Whether it may read ahead though its peer does not need that.
    pub(crate) fn may_look_out(&self) -> bool {
        let Ledger { backlog, budget, .. } = &*self.ledger;
        backlog.load(Relaxed) < LOOKOUT_BYTES && budget.has_room_below(budget.limit / 12)
    }

    /// Counts a reply of `bytes`, or returns false if it doesn't fit.
    pub(crate) fn take(&mut self, bytes: usize, is_oldest: bool) -> bool {
        self.ledger.take(bytes, is_oldest, &mut self.own)
    }

    /// The largest value that its calls have read since it last asked.
    pub(crate) fn take_largest(&self) -> usize {
        self.ledger.largest.swap(0, Relaxed)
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

    pub(crate) fn workers(&self) -> &Arc<Semaphore> {
        &self.ledger.workers
    }

    /// Tells the connection the sizes of values that a call has read, which its reply need not show.
    pub(crate) fn saw(&self, sizes: impl Iterator<Item = usize>) {
        self.ledger.largest.fetch_max(sizes.max().unwrap_or(0), Relaxed);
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
