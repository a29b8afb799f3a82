//! Bounds how long runs of commands keep a thread that other connections need.
//!
//! Such a thread has a token bucket of time, which fills at half the speed of the clock. A run may take half of
//! what is there. So a lone pipeline goes in long runs, and any number of them leave time for the rest.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

pub(crate) const BUCKET: Duration = Duration::from_millis(100);
/// Any run may take so long.
const FREE: Duration = Duration::from_millis(1);
/// Nothing can interrupt a command, so one may go through only so many bytes for each microsecond of its run,
/// and within these bounds.
const BYTES_PER_MICRO: usize = 128;
const WIDEST: (usize, usize) = (256 << 10, 4 << 20);

thread_local! {
    /// When the thread's bucket will be full again.
    static FULL_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Decides whether a run may go on to a command that goes through so many bytes.
pub(crate) type Allows<'a> = &'a dyn Fn(usize) -> bool;

/// One run on a client's thread, or on a connection's. It begins with its first command.
#[derive(Default)]
pub(crate) struct Effort {
    run: Cell<Option<Run>>,
    /// The time that it gets even from an empty bucket.
    least: Duration,
}

#[derive(Clone, Copy)]
struct Run {
    began: Instant,
    /// How much CPU time it may take after [`FREE`]. A busy machine so makes no run shorter.
    time: Duration,
    /// The thread's CPU time takes a system call, and is first read after that.
    first_cpu: Option<Duration>,
    next_check: Instant,
}

pub(crate) fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn time_in_bucket(now: Instant) -> Duration {
    BUCKET.saturating_sub(FULL_AT.get().map_or(Duration::ZERO, |full| (full - now) / 2))
}

/// Whether the thread's bucket is at least half full.
pub(crate) fn has_spare_time() -> bool {
    time_in_bucket(Instant::now()) >= BUCKET / 2
}

impl Effort {
    pub(crate) fn at_least(least: Duration) -> Self {
        Self { run: Cell::default(), least }
    }

    /// Whether the run may go on to a command that goes through so many `bytes`.
    pub(crate) fn allows(&self, bytes: usize) -> bool {
        let now = Instant::now();
        let mut run = self.run.get().unwrap_or_else(|| {
            let time = self.least.max(time_in_bucket(now) / 2) + FREE;
            Run { began: now, time, first_cpu: None, next_check: now + FREE }
        });
        if run.next_check <= now {
            let cpu = thread_cpu();
            run.next_check = now + run.time.saturating_sub(cpu - *run.first_cpu.get_or_insert(cpu));
        }
        self.run.set(Some(run));
        let widest = (run.time.as_micros() as usize * BYTES_PER_MICRO).clamp(WIDEST.0, WIDEST.1);
        now < run.next_check && bytes <= widest
    }
}

impl Drop for Effort {
    fn drop(&mut self) {
        let Some(Run { began, .. }) = self.run.get() else { return };
        let took = began.elapsed();
        if took > FREE / 4 {
            let full = FULL_AT.get().unwrap_or(began).max(began) + 2 * took;
            FULL_AT.set(Some(full.min(began + took + 3 * BUCKET)));
        }
    }
}

#[test]
fn runs_that_would_never_end_share_one_bucket() {
    let began = thread_cpu();
    for _ in 0..100 {
        let effort = Effort::default();
        while effort.allows(0) {}
    }
    assert!(thread_cpu() - began < 8 * BUCKET);
}
