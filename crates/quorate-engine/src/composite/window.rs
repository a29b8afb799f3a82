//! How many operations a long job keeps in flight.
//!
//! It takes as many as fill the round trips at its present rate, and few enough more that they
//! wait in queues for only some milliseconds, since that is where they delay other clients. So
//! distance costs it little speed, and a busy cluster slows it down.

use quorate_protocol::record::MAX_VALUE;
use quorate_protocol::time::{MILLISECOND, Micros};

/// So many more may be in flight, however slow the cluster is.
const MIN_OPERATIONS: usize = 256;
const MAX_OPERATIONS: usize = 1 << 15;
/// How long writes may wait in queues. With less, their batches are too small to share the cost of a signature.
const WRITE_DELAY: Micros = 10 * MILLISECOND;
/// The same, for a job that matters more than other clients' latency.
const HURRIED_DELAY: Micros = 60 * MILLISECOND;
/// The most bytes in flight, and the fewest that it allows.
pub const MAX_BYTES: usize = 16 << 20;
const MIN_BYTES: usize = 128 << 10;
/// The bytes in flight grow until operations wait this much longer than they may in queues. A slow
/// link then carries them well within their timeouts.
const TRANSFER: Micros = 250 * MILLISECOND;

/// The limit, which follows how long operations take. Times are on the steady clock.
pub struct Window {
    /// Operations may take this much longer than the fastest did, and a quarter of that one's time.
    delay: Micros,
    size: usize,
    bytes: usize,
    /// The least time that an operation has taken.
    fastest: Micros,
    /// When this round began, and how many operations have ended in it.
    began: Micros,
    ended: usize,
}

impl Window {
    /// For gets that may wait for `delay` in queues.
    pub fn new(now: Micros, delay: Micros) -> Self {
        // A get's size is not known, so this has room for only a few at first.
        let bytes = 4 * MAX_VALUE;
        Self { delay, size: MIN_OPERATIONS, bytes, fastest: Micros::MAX, began: now, ended: 0 }
    }

    /// For updates, such as a rotation's.
    pub fn of_updates(now: Micros) -> Self {
        Self::new(now, WRITE_DELAY)
    }

    /// For puts, each of which goes to every member of its group.
    pub fn of_puts(now: Micros) -> Self {
        Self { bytes: MIN_BYTES, ..Self::of_updates(now) }
    }

    /// The same, with longer queues.
    #[must_use]
    pub fn hurried(self) -> Self {
        self.with_delay(HURRIED_DELAY)
    }

    /// The same, with queues of this length.
    #[must_use]
    pub fn with_delay(self, delay: Micros) -> Self {
        Self { delay, ..self }
    }

    /// How many operations may be in flight.
    pub fn size(&self) -> usize {
        self.size
    }

    /// How many bytes may be in flight. One operation may always be.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Notes that a write has failed. A group on full disks takes few bytes at a time, so it starts small again.
    pub fn write_failed(&mut self) {
        self.bytes = MIN_BYTES;
    }

    /// Notes that a get has run out of time, perhaps since too many bytes were in flight.
    pub fn timed_out(&mut self) {
        self.bytes = (self.bytes / 2).max(MIN_BYTES);
    }

    /// Notes that an operation has succeeded, and has moved a value of this many bytes.
    pub fn ended(&mut self, began: Micros, now: Micros, bytes: usize) {
        self.fastest = self.fastest.min(now - began);
        self.bytes = match now - began <= self.fastest + self.delay + TRANSFER {
            true => (self.bytes + bytes).min(MAX_BYTES),
            false => self.bytes.saturating_sub(bytes / 2).max(MIN_BYTES),
        };
        self.ended += 1;
        if self.ended >= self.size {
            let (round, allowed) =
                ((now - self.began).max(self.fastest), self.fastest * 5 / 4 + self.delay);
            let growth = (allowed as f64 / round as f64).min(2.0);
            self.size =
                ((self.ended as f64 * growth) as usize + MIN_OPERATIONS).min(MAX_OPERATIONS);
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
        window.ended(now, now + round_trip, 0);
        for _ in 0..200 {
            let (began, size) = (now, window.size());
            now += round_trip.max((1000 * size / rate) as u64);
            (0..size).for_each(|_| window.ended(began, now, 0));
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

    /// Puts values of 100 KB over a link with no other traffic. Gives the longest time that one took.
    fn slowest_put(bytes_per_second: u64) -> (Micros, Window) {
        const VALUE: usize = 100_000;
        let (mut window, mut running) = (Window::of_puts(0), std::collections::VecDeque::new());
        let (mut now, mut free_at, mut slowest) = (0, 0, 0);
        for _ in 0..2000 {
            while running.len() * VALUE < window.bytes() {
                free_at = now.max(free_at) + VALUE as u64 * 1_000_000 / bytes_per_second;
                running.push_back((now, free_at + 20 * MILLISECOND));
            }
            let (began, ended) = running.pop_front().unwrap();
            (now, slowest) = (ended, slowest.max(ended - began));
            window.ended(began, now, VALUE);
        }
        (slowest, window)
    }

    #[test]
    fn the_bytes_in_flight_fit_the_link() {
        for rate in [200_000, 1_500_000, 20_000_000] {
            assert!(slowest_put(rate).0 < 2000 * MILLISECOND, "{rate}");
        }
        assert_eq!(slowest_put(1_000_000_000).1.bytes(), MAX_BYTES);
    }

    /// Live traffic waits behind that queue.
    #[test]
    fn a_rotation_keeps_its_queue_short_when_live_traffic_leaves_it_little() {
        for (rate, longest_ms) in [(5, 62), (10, 36), (25, 21)] {
            let size = settle(Window::of_updates(0), 4, rate);
            assert!(size >= 4 * rate, "{size} don't fill the round trip at {rate} a millisecond");
            let queued_ms = size / rate - 4;
            assert!(queued_ms <= longest_ms, "{queued_ms} ms of queue at {rate} a millisecond");
        }
        assert!(settle(Window::of_updates(0), 100, 25) >= 2500);
    }

    /// K36. The group serves ten operations a millisecond, and other clients keep thousands in flight.
    #[test]
    #[should_panic(expected = "the rotation is starved")]
    fn known_issue_a_rotation_gets_ever_less_of_a_group_that_others_saturate() {
        let keys_a_second = |others: u64| {
            let (mut window, mut now, mut keys) = (Window::of_updates(0), 0, 0);
            window.fastest = MILLISECOND;
            for _ in 0..200 {
                let (began, size) = (now, window.size() as u64);
                (now, keys) = (now + (others + size) * MILLISECOND / 10, keys + size);
                (0..size).for_each(|_| window.ended(began, now, 0));
            }
            keys * 1000 * MILLISECOND / now
        };
        let rates = [4096, 16_384].map(keys_a_second);
        assert!(rates[0] >= 650 || rates[1] >= 170, "the rotation is starved: {rates:?}");
    }

    #[test]
    fn a_queue_that_others_keep_does_not_starve_a_rotation() {
        for queued_ms in [20, 100, 1000] {
            let mut window = Window::of_updates(0);
            window.fastest = 1000;
            assert!(settle(window, 1 + queued_ms, 25) >= MIN_OPERATIONS);
        }
    }
}
