//! How much a bulk job may keep in flight, so that its client's limits slow it and never refuse it.

use crate::config::Tuning;
use crate::link::OVERHEAD;

/// Half of a client's limits, and at least one operation. The rest is for its other calls.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    operations: usize,
    bytes: usize,
}

impl Room {
    pub(crate) fn new(tuning: &Tuning) -> Self {
        let (operations, bytes) = (tuning.machine().max_in_flight, tuning.bytes_in_flight());
        Self { operations: (operations / 2).max(1), bytes: (bytes / 2).max(1) }
    }

    /// Whether nothing more may start beside these operations, whose arguments have these bytes.
    pub(crate) fn is_full(self, operations: usize, bytes: usize) -> bool {
        operations >= self.operations || bytes + operations * OVERHEAD >= self.bytes
    }

    /// How many operations it takes, if each has arguments of up to `bytes`.
    pub(crate) fn count(self, bytes: usize) -> usize {
        self.operations.min(self.bytes.div_ceil(bytes + OVERHEAD))
    }
}
