//! How many bytes of writes one group may have under way. It can't change an answer.
//!
//! A few large values fill a link long before their number reaches a [limit](super::flow). More would
//! only wait ahead of the earlier writes' last rounds, until all of them ended as unknown. So writes get
//! what the group has lately saved in a fraction of their timeout.
//!
//! Members with little memory refuse so many. Each new batch would then take the room that a refused one is waiting
//! for, so a refusal lowers the limit too.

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
/// After a refusal, the limit may grow by one part in this many of the bytes that are saved.
const REGROWTH: usize = 16;

pub(crate) struct Bandwidth {
    /// No write begins while those that have begun hold this many bytes.
    pub(crate) limit: usize,
    /// The usual size of the values of updates that gave no size. It stands for that of one that has yet to run.
    pub(crate) update_bytes: usize,
    /// The most that the members seem to have room for.
    room: usize,
    timeout: Micros,
    /// The usual time of a batch.
    batch_time: Micros,
    /// When the limit last held nothing back, or its bytes were on their way.
    busy_at: Micros,
}

impl Default for Bandwidth {
    fn default() -> Self {
        let (limit, room) = (FIRST_BYTES, MOST_BYTES);
        Self { limit, update_bytes: 0, room, timeout: 5 * SECOND, batch_time: 0, busy_at: 0 }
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

    /// Notes that a member had no room for a batch, and that `bytes` were under way once that was sent. Unless an
    /// honest member has said so, it counts only if the batch is `time` old, and so would lower the limit anyway.
    pub(crate) fn refused(&mut self, bytes: usize, is_honest: bool, time: Micros) {
        if bytes >= LEAST_BYTES && (is_honest || time > self.timeout / BATCHES_A_TIMEOUT) {
            self.room = self.room.min(bytes / 2).max(LEAST_BYTES);
            self.limit = self.limit.min(self.room);
        }
    }

    /// Notes that a batch of `size` took `time`, and that `bytes` were under way once it was sent. `distance` is
    /// the part of the time that no byte adds to.
    pub(crate) fn finished(
        &mut self,
        (size, bytes): (usize, usize),
        time: Micros,
        distance: Micros,
    ) {
        self.room = MOST_BYTES.min(self.room + size / REGROWTH);
        self.batch_time = (3 * self.batch_time + time) / 4;
        let target = self.timeout / BATCHES_A_TIMEOUT;
        let target = target.max(distance + target / 2);
        let fitting = (bytes as Micros).saturating_mul(target) / time.max(1);
        let fitting = fitting.clamp(LEAST_BYTES as Micros, self.room as Micros) as usize;
        // A quick batch shows only that so many bytes fit, and a slow small one was not slow for its size.
        if time <= target {
            self.limit = self.limit.max(fitting);
        } else if bytes >= LEAST_BYTES {
            self.limit = self.limit.min(fitting);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn after_quick_batches(mut bandwidth: Bandwidth, count: usize) -> Bandwidth {
        (0..count).for_each(|_| bandwidth.finished((MIB, MIB), 1000, 0));
        bandwidth
    }

    #[test]
    fn a_refusal_halves_the_limit_and_quick_batches_bring_it_back_slowly() {
        let mut bandwidth = after_quick_batches(Bandwidth::default(), 1);
        bandwidth.refused(4 * MIB, true, 0);
        assert_eq!(bandwidth.limit, 2 * MIB);
        let bandwidth = after_quick_batches(bandwidth, REGROWTH);
        assert_eq!(bandwidth.limit, 3 * MIB);
        assert_eq!(after_quick_batches(bandwidth, 1000).limit, MOST_BYTES);
    }

    #[test]
    fn a_liars_refusal_of_a_quick_batch_or_any_of_a_small_one_changes_nothing() {
        let mut bandwidth = after_quick_batches(Bandwidth::default(), 1);
        bandwidth.refused(4 * MIB, false, SECOND);
        bandwidth.refused(1000, true, 0);
        assert_eq!(bandwidth.limit, MOST_BYTES);
        bandwidth.refused(4 * MIB, false, 2 * SECOND);
        assert_eq!(bandwidth.limit, 2 * MIB);
    }
}
