//! How many operations a connection may have in flight.
//!
//! The budget counts a value only once it has been read. A window bounds what is on its way, by
//! expecting values as large as the connection's recent ones.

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
}

/// Whether one more operation may start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Open,
    /// Not before the connection has seen more of its values' sizes.
    SlowStart,
    Full,
}

impl Window {
    pub(crate) fn new(shared: Arc<InFlight>) -> Self {
        Self { shared, charged: 0, recent: 0, assumed: MAX_VALUE }
    }

    /// Judges one operation beyond the `running` ones, if all their replies have `room` bytes.
    pub(crate) fn judge(&self, running: usize, room: usize) -> Verdict {
        let limit = self.limit();
        let fits = |size: usize| running == 0 || (running + 1) * size.max(LEAST_COST) <= limit;
        if (running + 1) * self.recent.max(self.assumed) > room || !fits(self.recent) {
            Verdict::Full
        } else if fits(self.assumed) {
            Verdict::Open
        } else if limit == CONNECTION_COST {
            Verdict::SlowStart
        } else {
            Verdict::Full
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

    pub(crate) fn operation_ended(&mut self) {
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
