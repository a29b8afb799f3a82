//! When a heavily loaded client sends.
//!
//! Whatever it sends costs a packet each way, and a wake-up, at seven replicas or more. So under
//! heavy load new operations leave together, on a beat. Replies are still read between beats, which
//! costs no packet.
//!
//! A signed batch costs more: 17 signature checks and a share of ten commits. Batches leave on a
//! slower grid of the wall clock, so that those of all clients arrive just before the same commit.
//!
//! Where packets are what queues, more of them only make it worse. So all of this slows down while
//! a queue stands, and each packet then carries more.

use quorate_protocol::time::{Micros, Now};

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
/// They end once each gathers fewer than this many.
const THIN: f64 = 19.0;
/// Callers that wait for their answers are only slowed, which shows once many wait for writes. Beats
/// are given up if their first `TRIAL` windows keep less than this share of the rate, and not tried
/// again for `REST` windows.
const KEPT_SHARE: f64 = 0.88;
const TRIAL: Micros = 4;
const REST: Micros = 32;
/// The trial is repeated after this many windows, since the callers may have changed.
const RETRIAL: u32 = 128;
/// The pace slows, by a step a window, until a standing queue lasts about this many paces.
const PACES_A_QUEUE: Micros = 8;
/// It slows to this many times the configured pace at most.
const MAX_SLOWDOWN: Micros = 8;

#[derive(Clone, Copy)]
enum Mode {
    Free,
    /// The first windows of beats, and the rate before them.
    Trying(f64),
    /// How many windows it has lasted.
    Kept(u32),
    Resting,
}

pub(super) struct Beat {
    /// The configured pace, and the multiple of it that is in force.
    base: Micros,
    pace: Micros,
    /// The least queueing in this window, so that a passing stall slows nothing.
    standing_queue: Micros,
    phase: Micros,
    mode: Mode,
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
            base: pace,
            pace,
            standing_queue: Micros::MAX,
            phase,
            mode: Mode::Free,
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
        let (beat, turn) = (self.next?, now + PACES_A_TURN * self.pace);
        Some(if turn + self.pace < beat { turn } else { beat })
    }

    /// Notes how long requests now wait in queues.
    pub(super) fn observe(&mut self, queueing: Micros) {
        self.standing_queue = self.standing_queue.min(queueing);
    }

    /// Notes a turn in which this many new operations left, for a client of this many groups.
    pub(super) fn sent(&mut self, now: Now, operations: usize, groups: usize) {
        let length = self.pace * PACES * groups.clamp(1, 2) as Micros;
        let is_queueing = self.wanted_pace() > self.base;
        let windows = match self.mode {
            Mode::Resting if is_queueing => 1,
            Mode::Resting => REST,
            Mode::Trying(_) => TRIAL,
            Mode::Free | Mode::Kept(_) => 1,
        };
        self.operations += operations;
        let elapsed = now.steady - self.window_start;
        if elapsed > windows * WINDOW * length {
            self.mode = self.judge(self.operations as f64 * length as f64 / elapsed as f64);
            self.pace = self.wanted_pace().clamp(self.pace - self.base, self.pace + self.base);
            (self.window_start, self.operations) = (now.steady, 0);
            self.standing_queue = Micros::MAX;
        }
        if self.next_batch <= now.steady {
            self.next_batch = now.next_on_grid(self.pace * PACES_A_BATCH, 0);
        }
        // Clients of many groups keep their own phases, or every server would be woken at once.
        let phase = if groups > 1 { self.phase } else { 0 };
        let next = now.next_on_grid(length, phase);
        self.next = matches!(self.mode, Mode::Trying(_) | Mode::Kept(_)).then_some(next);
    }

    fn wanted_pace(&self) -> Micros {
        let steps = self.standing_queue.checked_div(PACES_A_QUEUE * self.base).unwrap_or(0);
        self.base * steps.clamp(1, MAX_SLOWDOWN)
    }

    /// `rate` is the window's operations a beat.
    fn judge(&self, rate: f64) -> Mode {
        match self.mode {
            // The queue sets the rate, so a trial would show nothing.
            _ if self.pace > self.base && rate >= THIN => Mode::Kept(0),
            Mode::Trying(before) if rate < before * KEPT_SHARE => Mode::Resting,
            Mode::Free | Mode::Resting if rate >= WORTHWHILE => Mode::Trying(rate),
            Mode::Trying(_) => Mode::Kept(0),
            Mode::Kept(age) if age < RETRIAL && rate >= THIN => Mode::Kept(age + 1),
            _ => Mode::Free,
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
        assert_eq!(longest_beat(&mut beat, &mut now, |_| 8_000), 4_000);
        assert_eq!(longest_beat(&mut beat, &mut now, |_| SECOND), 8_000, "bounded");
        assert_eq!(longest_beat(&mut beat, &mut now, |_| 0), 0, "once the queue has gone");
    }

    #[test]
    fn a_pace_of_zero_never_waits() {
        assert_eq!(share(&mut Beat::new(0), &mut 0, 200, |wait| wait), 0);
    }
}
