//! When a heavily loaded client sends.
//!
//! Whatever it sends costs a packet each way, and a wake-up, at seven replicas or more. So under
//! heavy load new operations leave together, on a beat. Replies are still read between beats, which
//! costs no packet.
//!
//! A signed batch costs more: 17 signature checks and a share of ten commits. Batches leave on a
//! slower grid of the wall clock, so that those of all clients arrive just before the same commit.
//!
//! All of this [slows down](super::slowdown) while a queue stands.

use quorate_protocol::time::{Micros, Now};

use super::slowdown::Slowdown;

/// A beat lasts this many paces, and twice as many for a client of several groups.
const PACES: Micros = 4;
/// Signed batches leave once in this many paces.
const PACES_A_BATCH: Micros = 12;
/// Between beats, replies are read once in this many paces.
const PACES_A_TURN: Micros = 2;
/// Load is judged over this many beats.
const WINDOW: Micros = 16;
/// Beats begin once each would gather this many operations.
const WORTHWHILE: f64 = 24.0;
/// Under a queue, they end once each gathers fewer than this many.
const THIN: f64 = 19.0;
/// The rate without beats is measured over this many windows, since one is too noisy.
const MEASURED: u32 = 4;
/// The rate with beats is smoothed over about this many.
const SMOOTHED: f64 = 12.0;
/// Beats don't change an offered load's rate, but they slow callers that wait for their answers.
/// So they are given up whenever they keep less than this share of the measured rate.
const KEPT_SHARE: f64 = 0.95;
/// The rate is then measured over this many windows, so that trying again costs little.
const REST: u32 = 32;
/// Beats outlast a queue by this many windows, since they may be what drained it.
const AFTER_QUEUE: u32 = 32;
/// The measurement is repeated once the rate is this many times higher, or after `RETRIAL` windows.
const OUTGROWN: f64 = 1.1;
const RETRIAL: u32 = 640;
/// A first pass may be luck, so it holds for only this many.
const FIRST_RETRIAL: u32 = 12;

#[derive(Clone, Copy)]
enum Mode {
    Free,
    /// No beats for this many windows, of which `age` have passed, with this sum of rates.
    Measuring {
        windows: u32,
        age: u32,
        sum: f64,
    },
    /// Beats for `age` windows so far, with the rate before them and the smoothed rate since.
    Beating {
        age: u32,
        before: f64,
        since: f64,
    },
    /// Beats because a queue stood, this many windows ago.
    Queued(u32),
}

pub(super) struct Beat {
    slowdown: Slowdown,
    phase: Micros,
    mode: Mode,
    /// Whether the last beats ran until their retrial.
    has_passed: bool,
    next: Option<Micros>,
    next_batch: Micros,
    window_start: Micros,
    operations: usize,
}

impl Beat {
    /// With a `pace` of zero there is never a beat.
    pub(super) fn new(pace: Micros) -> Self {
        let phase = rand::random::<u16>().into();
        Self {
            slowdown: Slowdown::new(pace),
            phase,
            mode: Mode::Free,
            has_passed: false,
            next: None,
            next_batch: 0,
            window_start: 0,
            operations: 0,
        }
    }

    /// When the next beat falls, if the load is heavy.
    pub(super) fn next(&self) -> Option<Micros> {
        self.next
    }

    /// Until when signed batches wait, if the load is heavy.
    pub(super) fn next_batch(&self) -> Option<Micros> {
        Some(self.next?.max(self.next_batch))
    }

    /// Whether new operations may leave.
    pub(super) fn is_due(&self, now: Micros) -> bool {
        self.next.is_none_or(|next| next <= now)
    }

    /// When to read replies again, after a turn that began at `now`.
    pub(super) fn next_turn(&self, now: Micros) -> Option<Micros> {
        let (beat, turn) = (self.next?, now + PACES_A_TURN * self.slowdown.pace());
        Some(if turn + self.slowdown.pace() < beat { turn } else { beat })
    }

    /// Notes how long requests now wait in queues.
    pub(super) fn observe(&mut self, queueing: Micros) {
        self.slowdown.observe(queueing);
    }

    /// Notes a turn in which this many new operations left, for a client of this many groups.
    pub(super) fn sent(&mut self, now: Now, operations: usize, groups: usize) {
        let length = self.slowdown.pace() * PACES * groups.clamp(1, 2) as Micros;
        self.operations += operations;
        let elapsed = now.steady - self.window_start;
        if elapsed > WINDOW * length {
            self.mode = self.judge(self.operations as f64 * length as f64 / elapsed as f64);
            self.slowdown.end_window(matches!(self.mode, Mode::Queued(_)));
            (self.window_start, self.operations) = (now.steady, 0);
        }
        if self.next_batch <= now.steady {
            self.next_batch = now.next_on_grid(self.slowdown.pace() * PACES_A_BATCH, 0);
        }
        // Clients of many groups keep their own phases, or every server would be woken at once.
        let phase = if groups > 1 { self.phase } else { 0 };
        let next = now.next_on_grid(length, phase);
        self.next = matches!(self.mode, Mode::Beating { .. } | Mode::Queued(_)).then_some(next);
    }

    /// `rate` is the window's operations a beat.
    fn judge(&mut self, rate: f64) -> Mode {
        let measure = |windows| Mode::Measuring { windows, age: 0, sum: 0.0 };
        match self.mode {
            // The queue sets the rate, so a comparison would show nothing.
            _ if self.slowdown.is_slow() && rate >= THIN => Mode::Queued(0),
            Mode::Queued(age) if age < AFTER_QUEUE && rate >= THIN => Mode::Queued(age + 1),
            // This window isn't counted: the load began in it, or was recovering from beats.
            Mode::Free if rate >= WORTHWHILE => measure(MEASURED),
            Mode::Free | Mode::Queued(_) => Mode::Free,
            Mode::Measuring { windows, age, sum } if age + 1 < windows => {
                Mode::Measuring { windows, age: age + 1, sum: sum + rate }
            }
            Mode::Measuring { windows, sum, .. } => match (sum + rate) / f64::from(windows) {
                ..WORTHWHILE => Mode::Free,
                before => Mode::Beating { age: 0, before, since: before },
            },
            Mode::Beating { age, before, since } => {
                let since = since + (rate - since) / SMOOTHED;
                let retrial = if self.has_passed { RETRIAL } else { FIRST_RETRIAL };
                if since < before * KEPT_SHARE {
                    self.has_passed = false;
                    measure(REST)
                } else if since > before * OUTGROWN || age == retrial {
                    self.has_passed = age == retrial;
                    Mode::Free
                } else {
                    Mode::Beating { age: age + 1, before, since }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::time::SECOND;

    use super::*;

    /// Runs ten seconds of turns, `gap` apart unless a beat holds them, and returns the percentage
    /// of that time with a beat. `load` gives the operations that a wait gathers.
    fn share(beat: &mut Beat, now: &mut Micros, gap: Micros, load: fn(Micros) -> Micros) -> Micros {
        let (end, mut held) = (*now + 10 * SECOND, 0);
        while *now < end {
            let wait = beat.next().map_or(gap, |next| next - *now);
            held += if beat.is_due(*now) { 0 } else { wait };
            *now += wait;
            beat.observe(0);
            beat.sent(Now { steady: *now, wall: *now }, load(wait) as usize, 1);
        }
        held * 10 / SECOND
    }

    #[test]
    fn only_a_heavy_load_has_a_beat() {
        let (mut beat, mut now) = (Beat::new(250), 0);
        assert_eq!(share(&mut beat, &mut now, 200, |wait| wait / 100), 0, "10,000 a second");
        assert!(share(&mut beat, &mut now, 200, |wait| wait / 20) > 97, "50,000 a second");
        assert_eq!(share(&mut beat, &mut now, 300, |_| 1), 0, "one at a time");
    }

    #[test]
    fn callers_that_wait_for_their_answers_are_seldom_slowed() {
        let (mut beat, mut now) = (Beat::new(250), 0);
        assert!(share(&mut beat, &mut now, 500, |_| 32) < 13);
        assert!(share(&mut beat, &mut now, 200, |wait| wait / 20) > 90);
        assert!(share(&mut beat, &mut now, 500, |_| 32) < 32, "after a load that kept it");
    }

    #[test]
    fn a_rate_that_sinks_after_the_first_beats_fails_the_trial() {
        let (mut beat, mut steady, mut beats) = (Beat::new(250), 0, 0);
        while steady < 200_000 {
            beats += u32::from(beat.next().is_some());
            steady = beat.next().unwrap_or(steady + 1_000);
            beat.observe(0);
            beat.sent(Now { steady, wall: steady }, if beats < 20 { 44 } else { 30 }, 1);
        }
        assert!(beats > 0 && beat.next().is_none());
    }

    /// Runs twenty seconds, and returns the operations a millisecond. `rate` gives those at each
    /// moment, with a beat or without.
    fn mean_rate(mut rate: impl FnMut(Micros, bool) -> Micros) -> Micros {
        let (mut beat, mut steady, mut total) = (Beat::new(250), 0, 0);
        while steady < 20 * SECOND {
            steady += 1_000;
            let operations = rate(steady, beat.next().is_some());
            total += operations;
            beat.observe(0);
            beat.sent(Now { steady, wall: steady }, operations as usize, 1);
        }
        total / 20_000
    }

    #[test]
    fn callers_that_take_a_while_to_recover_from_beats_keep_their_rate() {
        let mut last_beat = 0;
        let rate = mean_rate(|now, has_beat| {
            last_beat = if has_beat { now } else { last_beat };
            if now < last_beat + 15_000 { 75 } else { 100 }
        });
        assert!(rate >= 97, "{rate}");
    }

    #[test]
    fn callers_that_start_slowly_keep_their_rate() {
        for at_first in [40, 75] {
            let rate = mean_rate(|now, has_beat| match (now, has_beat) {
                (..150_000, _) => at_first,
                (_, true) => 75,
                (_, false) => 100,
            });
            assert!(rate >= 97, "{rate} after {at_first}");
        }
    }

    #[test]
    fn a_queue_slows_the_beat_at_once_during_a_rest() {
        let (mut beat, mut now) = (Beat::new(250), 0);
        share(&mut beat, &mut now, 500, |_| 32);
        for steady in (now..now + 100_000).step_by(1_000) {
            beat.observe(8_000);
            beat.sent(Now { steady, wall: steady }, 64, 1);
        }
        assert!(beat.next().is_some() && beat.slowdown.is_slow());
    }

    #[test]
    fn clients_that_began_apart_send_their_batches_together() {
        let wall_times = [0, 1_234].map(|began| {
            let (mut beat, mut steady) = (Beat::new(250), 0);
            while steady + began < SECOND + 500 {
                beat.observe(0);
                beat.sent(Now { steady, wall: steady + began }, 50, 1);
                steady = beat.next().unwrap_or(steady + 1_000);
            }
            beat.next_batch().unwrap() + began
        });
        assert_eq!(wall_times, [1_002_000; 2]);
    }

    /// Runs two seconds of 10,000 operations a second, and returns the longest beat of the second.
    fn longest_beat(beat: &mut Beat, now: &mut Micros, queueing: fn(Micros) -> Micros) -> Micros {
        let (end, mut longest) = (*now + 2 * SECOND, 0);
        while *now < end {
            let wait = beat.next().map(|next| next - *now);
            longest = longest.max(wait.filter(|_| *now + SECOND > end).unwrap_or(0));
            *now += wait.unwrap_or(200);
            beat.observe(queueing(*now));
            beat.sent(Now { steady: *now, wall: *now }, wait.unwrap_or(200) as usize / 100, 1);
        }
        longest
    }

    #[test]
    fn a_standing_queue_slows_the_beat_and_a_passing_one_does_not() {
        let (mut beat, mut now) = (Beat::new(250), 0);
        let stalls = |now| if now % 100_000 < 10_000 { 50_000 } else { 0 };
        assert_eq!(longest_beat(&mut beat, &mut now, stalls), 0);
        assert_eq!(longest_beat(&mut beat, &mut now, |_| 6_000), 0, "too short to begin");
        assert_eq!(longest_beat(&mut beat, &mut now, |_| 8_000), 4_000);
        assert_eq!(longest_beat(&mut beat, &mut now, |_| 6_000), 3_000, "but it goes on");
        assert_eq!(longest_beat(&mut beat, &mut now, |_| 0), 0, "until the queue has gone");
        assert_eq!(longest_beat(&mut beat, &mut now, |_| SECOND), 8_000, "bounded");
        assert_eq!(longest_beat(&mut beat, &mut now, |_| 0), 0, "once the queue has gone");
    }

    #[test]
    fn a_queue_that_came_back_is_remembered_for_up_to_twenty_seconds() {
        let (mut beat, mut steady) = (Beat::new(250), 0);
        // Returns whether a client of four groups is still slow at `end`.
        let mut run_until = |end, queueing| {
            while steady < end {
                steady = beat.next().unwrap_or(steady + 1_000);
                beat.observe(queueing);
                beat.sent(Now { steady, wall: steady }, 100, 4);
            }
            beat.slowdown.is_slow()
        };
        assert!(run_until(2 * SECOND, SECOND) && run_until(2_600_000, 0));
        assert!(run_until(4 * SECOND, SECOND) && run_until(14 * SECOND, 0));
        assert!(!run_until(24 * SECOND, 0));
    }

    #[test]
    fn a_pace_of_zero_never_waits() {
        assert_eq!(share(&mut Beat::new(0), &mut 0, 200, |wait| wait), 0);
    }
}
