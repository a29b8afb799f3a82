//! How many bytes of writes one group may have under way. It can't change an answer.
//!
//! A few large values fill a link long before their number reaches a [limit](super::flow). More would
//! only wait ahead of the earlier writes' last rounds, until all of them ended as unknown. So writes get
//! what the group has lately saved in a fraction of their timeout.

use quorate_protocol::time::{Micros, SECOND};

/// Values of this size fill a link before their number fills a batch.
pub(crate) const LARGE: usize = 16 << 10;
/// Writes of this size can reach the limit on bytes before that on their number.
const HEAVY: usize = 2 << 10;
const FIRST_BYTES: usize = 2 << 20;
const LEAST_BYTES: usize = 256 << 10;
const MOST_BYTES: usize = 16 << 20;
/// A write waits behind the other writes' bytes in each of its rounds, and may have waited to begin.
const BATCHES_A_TIMEOUT: Micros = 4;

pub(crate) struct Bandwidth {
    /// No write begins while those that have begun hold this many bytes.
    pub(crate) limit: usize,
    /// The usual size of the values of updates that gave no size. It stands for that of one that has yet to run.
    pub(crate) update_bytes: usize,
    timeout: Micros,
    /// The usual time of a batch.
    batch_time: Micros,
    /// When the limit last held nothing back, or its bytes were on their way.
    busy_at: Micros,
}

impl Default for Bandwidth {
    fn default() -> Self {
        Self { limit: FIRST_BYTES, update_bytes: 0, timeout: 5 * SECOND, batch_time: 0, busy_at: 0 }
    }
}

impl Bandwidth {
    pub(crate) fn allow_for(&mut self, timeout: Micros) {
        self.timeout = timeout.max(SECOND);
    }

    /// How many bytes may be on their way to a member. One batch that hangs never takes them all.
    pub(crate) fn window(&self) -> usize {
        self.limit.max(FIRST_BYTES)
    }

    /// Raises a limit that is filled by writes which send nothing, as when they wait in their keys' lines.
    pub(crate) fn review(&mut self, now: Micros, begun: usize, on_wire: usize) {
        if begun < self.limit || on_wire >= LEAST_BYTES {
            self.busy_at = now;
        } else if now >= self.busy_at + SECOND {
            (self.limit, self.busy_at) = (MOST_BYTES.min(2 * self.limit), now);
        }
    }

    /// Whether a write of so many `rounds` has `waited` until it would probably end as unknown. One that
    /// has not waited always begins, so the usual time stays known.
    pub(crate) fn is_too_late(
        &self,
        size: usize,
        rounds: Micros,
        waited: Micros,
        left: Micros,
    ) -> bool {
        let spare = self.batch_time / 2;
        self.load(size) >= HEAVY && waited > spare && left < rounds * self.batch_time + spare
    }

    /// `size` is zero for an update that has yet to run.
    pub(crate) fn is_large(&self, size: usize) -> bool {
        self.load(size) >= LARGE
    }

    /// What a write of `size` counts for.
    pub(crate) fn load(&self, size: usize) -> usize {
        if size == 0 { self.update_bytes } else { size }
    }

    pub(crate) fn proposed(&mut self, bytes: usize) {
        self.update_bytes = (7 * self.update_bytes + bytes) / 8;
    }

    /// Notes that a batch took `time`, and that `bytes` were under way once it was sent. `distance` is
    /// the part of the time that no byte adds to.
    pub(crate) fn finished(&mut self, bytes: usize, time: Micros, distance: Micros) {
        self.batch_time = (3 * self.batch_time + time) / 4;
        let target = self.timeout / BATCHES_A_TIMEOUT;
        let target = target.max(distance + target / 2);
        let fitting = (bytes as Micros).saturating_mul(target) / time.max(1);
        let fitting = fitting.clamp(LEAST_BYTES as Micros, MOST_BYTES as Micros) as usize;
        // A quick batch shows only that so many bytes fit, and a slow small one was not slow for its size.
        if time <= target {
            self.limit = self.limit.max(fitting);
        } else if bytes >= LEAST_BYTES {
            self.limit = self.limit.min(fitting);
        }
    }
}
