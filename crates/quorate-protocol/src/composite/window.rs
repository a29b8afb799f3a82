//! How many operations a long job keeps in flight.
//!
//! It takes as many as fill the round trips at its present rate, and few enough more that they
//! wait in queues for only some milliseconds, since that is where they delay other clients. So
//! distance costs it little speed, and a busy cluster slows it down.

use crate::time::Micros;

/// So many more may be in flight, however slow the cluster is.
const MIN_OPERATIONS: usize = 256;
/// The same for carries, each of which costs a replica up to eight puts' work.
const MIN_CARRIES: usize = 32;
/// A queue that others keep long would starve so few. So there is a spare one for each such time
/// spent in queues, up to [`MIN_OPERATIONS`]: 2,000 a second, a twelfth of what a group can carry.
const QUEUED_PER_SPARE: Micros = 500;
const MAX_OPERATIONS: usize = 1 << 15;
/// The operations in flight aim at this many bytes, judging by the largest recent value.
pub const MAX_BYTES: usize = 16 << 20;

/// The limit, which follows how long operations take. Times are on the steady clock.
pub struct Window {
    /// Operations may take this much longer than the fastest did, and a quarter of that one's time.
    delay: Micros,
    /// How many more than that it keeps in flight, at least.
    spare: usize,
    size: usize,
    /// The least time that an operation has taken.
    fastest: Micros,
    /// When this round began, and how many operations have ended in it.
    began: Micros,
    ended: usize,
}

impl Window {
    /// For gets or puts that may wait for `delay` in queues.
    pub fn new(now: Micros, delay: Micros) -> Self {
        Self::with_spare(now, delay, MIN_OPERATIONS)
    }

    /// For a rotation.
    pub fn of_carries(now: Micros, delay: Micros) -> Self {
        Self::with_spare(now, delay, MIN_CARRIES)
    }

    fn with_spare(now: Micros, delay: Micros, spare: usize) -> Self {
        Self { delay, spare, size: spare, fastest: Micros::MAX, began: now, ended: 0 }
    }

    /// How many operations may be in flight.
    pub fn size(&self) -> usize {
        self.size
    }

    /// Notes that an operation has succeeded.
    pub fn ended(&mut self, began: Micros, now: Micros) {
        self.fastest = self.fastest.min(now - began);
        self.ended += 1;
        if self.ended >= self.size {
            let (round, allowed) =
                ((now - self.began).max(self.fastest), self.fastest * 5 / 4 + self.delay);
            let growth = (allowed as f64 / round as f64).min(2.0);
            let owed = ((round - self.fastest) / QUEUED_PER_SPARE) as usize;
            let spare = owed.clamp(self.spare, MIN_OPERATIONS);
            self.size = ((self.ended as f64 * growth) as usize + spare).min(MAX_OPERATIONS);
            (self.began, self.ended) = (now, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Micros = 3000;

    /// The size that it settles at, if the cluster is so far away and serves so many a millisecond.
    fn settled(round_trip_ms: u64, rate: usize) -> usize {
        settle(Window::new(0, DELAY), round_trip_ms, rate)
    }

    fn settle(mut window: Window, round_trip_ms: u64, rate: usize) -> usize {
        let (mut now, round_trip) = (window.began, 1000 * round_trip_ms);
        window.ended(now, now + round_trip);
        for _ in 0..200 {
            let (began, size) = (now, window.size());
            now += round_trip.max((1000 * size / rate) as u64);
            (0..size).for_each(|_| window.ended(began, now));
        }
        window.size()
    }

    #[test]
    fn it_fills_the_round_trip_and_queues_no_more_than_it_may() {
        assert!(settled(4, 100).abs_diff(800 + MIN_OPERATIONS) < 20);
        assert!(settled(100, 100).abs_diff(12_800 + MIN_OPERATIONS) < 100);
        assert!(settled(4, 10).abs_diff(80 + MIN_OPERATIONS) < 20);
        assert_eq!(settled(1000, 1000), MAX_OPERATIONS);
    }

    #[test]
    fn a_rotation_keeps_its_queue_short_when_live_traffic_leaves_it_little() {
        for rate in [5, 10, 25] {
            let size = settle(Window::of_carries(0, DELAY), 4, rate);
            assert!(size >= 4 * rate, "{size} don't fill the round trip at {rate} a millisecond");
            let queued_ms = size / rate - 4;
            assert!(queued_ms <= 10, "{queued_ms} ms of queue at {rate} a millisecond");
        }
        assert!(settle(Window::of_carries(0, DELAY), 100, 25) >= 2500);
    }

    #[test]
    fn a_queue_that_others_keep_does_not_starve_a_rotation() {
        for (queued_ms, least) in [(20, 40), (50, 100), (100, 200), (1000, MIN_OPERATIONS)] {
            let mut window = Window::of_carries(0, DELAY);
            window.fastest = 1000;
            let size = settle(window, 1 + queued_ms, 25);
            assert!((least..least + 16).contains(&size), "{size} in a queue of {queued_ms} ms");
        }
    }
}
