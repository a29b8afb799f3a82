//! Batching without being woken for each packet.

use std::time::{Duration, Instant};

/// Longer turns would take up too much of a read's latency budget.
const MAX_STRETCH: usize = 4;
/// Load is judged over this many intervals.
const WINDOW: u32 = 16;
/// Pacing pays once an interval gathers this many operations.
const WORTHWHILE: f64 = 4.0;
/// Pacing ends at once after this many turns in a row that gathered no batch.
const THIN_TURNS: u32 = 3;
/// A few callers that each wait for their answers look busy, but pacing only slows them. It is
/// given up if its first window keeps less than this share of the rate, and gathers small batches.
const KEPT_SHARE: f64 = 0.7;
/// It is then not tried again for this many intervals.
const REST: u32 = 1024;

#[derive(Clone, Copy, Debug)]
enum Mode {
    Free,
    /// The first paced window, and the rate before it.
    Trying(f64),
    Pacing,
    Resting,
}

/// Keeps a busy loop's turns apart, so that each has more to batch.
///
/// It sleeps only while operations arrive both fast and concurrently. An idle loop, a lightly
/// loaded one, and one that serves a single operation at a time never wait.
#[derive(Debug)]
pub struct Pacer {
    base: Duration,
    interval: Duration,
    mode: Mode,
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
        let (now, mode) = (Instant::now(), Mode::Free);
        Self {
            base: interval,
            interval,
            mode,
            turn_start: now,
            window_start: now,
            operations: 0,
            thin_turns: 0,
        }
    }

    /// Multiplies the interval. A turn costs a packet for each peer, so a loop with many peers needs
    /// longer turns to fill them.
    pub fn stretch(&mut self, factor: usize) {
        self.interval = self.base * factor.clamp(1, MAX_STRETCH) as u32;
    }

    /// Ends a turn, after its flush. `operations` is how many the turn took in. A replica counts
    /// each session's as one, and a client counts those newly submitted, not replies.
    pub fn pause(&mut self, operations: usize) {
        let wait = self.end_turn(Instant::now(), operations);
        if !wait.is_zero() {
            std::thread::sleep(wait);
        }
    }

    fn is_pacing(&self) -> bool {
        matches!(self.mode, Mode::Trying(_) | Mode::Pacing)
    }

    fn end_turn(&mut self, now: Instant, operations: usize) -> Duration {
        if operations > 1 || self.operations > 0 {
            self.operations += operations;
        }
        self.thin_turns = if operations > 1 || !self.is_pacing() { 0 } else { self.thin_turns + 1 };
        let window = now.saturating_duration_since(self.window_start);
        let length = if matches!(self.mode, Mode::Resting) { REST } else { WINDOW };
        if self.thin_turns >= THIN_TURNS {
            self.end_window(now, 0.0);
        } else if window > self.interval * length {
            self.end_window(now, self.operations as f64 * self.interval.div_duration_f64(window));
        }
        let next = if self.is_pacing() { now.max(self.turn_start + self.interval) } else { now };
        self.turn_start = next;
        next - now
    }

    /// `rate` is the window's operations per interval.
    fn end_window(&mut self, now: Instant, rate: f64) {
        self.mode = match self.mode {
            Mode::Trying(before) if rate < (before * KEPT_SHARE).min(2.0 * WORTHWHILE) => {
                Mode::Resting
            }
            _ if rate < WORTHWHILE => Mode::Free,
            Mode::Free | Mode::Resting => Mode::Trying(rate),
            Mode::Trying(_) | Mode::Pacing => Mode::Pacing,
        };
        (self.window_start, self.operations, self.thin_turns) = (now, 0, 0);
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
    fn a_few_callers_that_wait_for_their_answers_are_seldom_slowed() {
        let (mut pacer, mut now) = (Pacer::new(Pacer::DEFAULT_INTERVAL), Instant::now());
        assert!(waits(&mut pacer, &mut now, 80, 4) < 40);
    }

    #[test]
    fn a_stretched_interval_gathers_a_load_that_was_too_light() {
        let (mut pacer, mut now) = (Pacer::new(Pacer::DEFAULT_INTERVAL), Instant::now());
        assert_eq!(waits(&mut pacer, &mut now, 500, 6), 0);
        pacer.stretch(4);
        assert!(waits(&mut pacer, &mut now, 500, 6) > 0);
    }

    #[test]
    fn a_zero_interval_never_waits() {
        assert_eq!(waits(&mut Pacer::new(Duration::ZERO), &mut Instant::now(), 5, 100), 0);
    }
}
