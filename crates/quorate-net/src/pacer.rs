//! Batching without being woken for each packet.

use std::time::{Duration, Instant};

/// Load is judged over this many intervals.
const WINDOW: u32 = 16;
/// Pacing pays once an interval gathers this many operations.
const WORTHWHILE: f64 = 4.0;
/// Pacing ends at once after this many turns in a row that gathered no batch.
const THIN_TURNS: u32 = 3;

/// Keeps a busy loop's turns apart, so that each has more to batch.
///
/// It sleeps only while operations arrive both fast and concurrently. An idle loop, a lightly
/// loaded one, and one that serves a single operation at a time never wait.
#[derive(Debug)]
pub struct Pacer {
    interval: Duration,
    pacing: bool,
    turn_start: Instant,
    window_start: Instant,
    /// Those in this window, from its first turn that took in several at once.
    operations: usize,
    thin_turns: u32,
}

impl Pacer {
    /// The usual least time between a busy loop's turns.
    pub const DEFAULT_INTERVAL: Duration = Duration::from_micros(250);

    /// A pacer with this interval. Zero turns pacing off.
    pub fn new(interval: Duration) -> Self {
        let now = Instant::now();
        Self {
            interval,
            pacing: false,
            turn_start: now,
            window_start: now,
            operations: 0,
            thin_turns: 0,
        }
    }

    /// Ends a turn, after its flush. `operations` is how many the turn took in: requests that want
    /// an answer at a replica, and newly submitted operations (not replies) at a client.
    pub fn pause(&mut self, operations: usize) {
        let wait = self.end_turn(Instant::now(), operations);
        if !wait.is_zero() {
            std::thread::sleep(wait);
        }
    }

    fn end_turn(&mut self, now: Instant, operations: usize) -> Duration {
        if operations > 1 || self.operations > 0 {
            self.operations += operations;
        }
        self.thin_turns = if operations > 1 { 0 } else { self.thin_turns.saturating_add(1) };
        let window = now.saturating_duration_since(self.window_start);
        if self.pacing && self.thin_turns >= THIN_TURNS {
            self.begin_window(now, false);
        } else if window > self.interval * WINDOW {
            let rate = self.operations as f64 * self.interval.div_duration_f64(window);
            self.begin_window(now, rate >= WORTHWHILE);
            self.thin_turns = 0;
        }
        let next = if self.pacing { now.max(self.turn_start + self.interval) } else { now };
        self.turn_start = next;
        next - now
    }

    fn begin_window(&mut self, now: Instant, pacing: bool) {
        (self.window_start, self.pacing, self.operations) = (now, pacing, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs turns of `micros` each under a virtual clock, and counts those that waited.
    fn waits(pacer: &mut Pacer, now: &mut Instant, micros: u64, operations: usize) -> usize {
        let turn = |_: &u32| {
            *now += Duration::from_micros(micros);
            let wait = pacer.end_turn(*now, operations);
            *now += wait;
            !wait.is_zero()
        };
        (0..2000).filter(turn).count()
    }

    #[test]
    fn only_a_fast_concurrent_load_waits() {
        let (mut pacer, mut now) = (Pacer::new(Pacer::DEFAULT_INTERVAL), Instant::now());
        assert_eq!(waits(&mut pacer, &mut now, 10, 1), 0, "sequential");
        assert_eq!(waits(&mut pacer, &mut now, 200, 2), 0, "light");
        assert!(waits(&mut pacer, &mut now, 50, 10) > 1800, "busy");
        assert!(waits(&mut pacer, &mut now, 10, 1) <= THIN_TURNS as usize, "sequential again");
    }

    #[test]
    fn a_zero_interval_never_waits() {
        assert_eq!(waits(&mut Pacer::new(Duration::ZERO), &mut Instant::now(), 5, 100), 0);
    }
}
