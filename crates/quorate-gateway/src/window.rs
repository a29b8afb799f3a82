//! How many operations a connection may have in flight.
//!
//! The budget counts a value only once it has been read. A window bounds what is on its way, by
//! expecting values as large as the connection's recent ones. It also keeps a long pipeline from
//! starting more operations than the cluster ends well within the timeout.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use quorate_client::MAX_VALUE;

/// The least that an operation counts for.
const LEAST_COST: usize = 4 << 10;
/// What one connection may have in flight: 4,096 small values, or 16 of the largest.
const CONNECTION_COST: usize = 16 << 20;
/// What all connections may have in flight, beyond their first operations. It is well within a
/// client's own limits, which refuse whoever comes next.
const SHARED_COST: usize = 64 << 20;
/// What a connection may have in flight however busy the others are.
const ASSURED_COST: usize = 64 << 10;
/// How many operations a long pipeline has in flight, at least and at most.
const WIDTHS: (usize, usize) = (ASSURED_COST / LEAST_COST, CONNECTION_COST / LEAST_COST);

/// What all connections have in flight.
#[derive(Default)]
pub(crate) struct InFlight {
    cost: AtomicUsize,
    /// How many connections have a part in `cost`.
    sharers: AtomicUsize,
}

pub(crate) struct Window {
    shared: Arc<InFlight>,
    /// Its part of `shared`.
    charged: usize,
    /// The largest recent value. It fades by an eighth with each operation.
    recent: usize,
    /// What a new connection assumes in place of `recent`. It fades alike.
    assumed: usize,
    /// For a long pipeline. Each quick operation adds one, and each slow one takes one away.
    width: usize,
}

/// Whether one more operation may start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Open,
    /// Not until one of the others has ended.
    Crowded,
    /// Not until there is memory for its value.
    Full,
}

impl Window {
    pub(crate) fn new(shared: Arc<InFlight>) -> Self {
        Self { shared, charged: 0, recent: 0, assumed: MAX_VALUE, width: WIDTHS.0 }
    }

    /// Judges one operation beyond the `running` ones, if all their replies have `room` bytes.
    pub(crate) fn judge(&self, running: usize, room: usize, is_long: bool) -> Verdict {
        let (count, size) = (running + 1, self.recent.max(self.assumed));
        let overruns = |size: usize| running > 0 && count * size.max(LEAST_COST) > self.limit();
        if count * size > room || (self.recent > LEAST_COST && overruns(self.recent)) {
            Verdict::Full
        } else if overruns(size) || (is_long && count > self.width) {
            Verdict::Crowded
        } else {
            Verdict::Open
        }
    }

    /// What the others leave, or else an equal share. They then shrink as their operations end.
    fn limit(&self) -> usize {
        let left = (SHARED_COST + self.charged).saturating_sub(self.shared.cost.load(Relaxed));
        let sharers = self.shared.sharers.load(Relaxed) + usize::from(self.charged == 0);
        left.max(SHARED_COST / sharers).clamp(ASSURED_COST, CONNECTION_COST)
    }

    pub(crate) fn saw(&mut self, size: usize) {
        self.recent = self.recent.max(size);
    }

    pub(crate) fn operation_ended(&mut self, was_quick: bool) {
        let width = if was_quick { self.width + 1 } else { self.width - 1 };
        self.width = width.clamp(WIDTHS.0, WIDTHS.1);
        [self.recent, self.assumed] = [self.recent, self.assumed].map(|size| size * 7 / 8);
    }

    /// Tells the other connections how many operations this one has in flight.
    pub(crate) fn record(&mut self, running: usize) {
        let size = self.recent.max(self.assumed).max(LEAST_COST);
        let cost = (running.saturating_sub(1) * size).min(CONNECTION_COST);
        if cost != self.charged {
            // Atomic addition wraps, so these subtract too.
            self.shared.cost.fetch_add(cost.wrapping_sub(self.charged), Relaxed);
            self.shared.sharers.fetch_add(cost.min(1).wrapping_sub(self.charged.min(1)), Relaxed);
            self.charged = cost;
        }
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        self.record(0);
    }
}
