//! Decides when a process is quiet enough to give memory back, and to do without huge pages.

use std::time::Duration;

/// A process is quiet if it has used no more than [`QUIET_CPU`] in this time. Page faults then cost it little.
const QUIET_PERIOD: Duration = Duration::from_secs(10);
const QUIET_CPU: Duration = Duration::from_millis(2500);
pub const HUGE_PAGE_BYTES: u64 = 2 << 20;

/// How long the process has been watched, and the CPU time that it has used.
#[derive(Clone, Copy, Default)]
pub struct Times {
    pub elapsed: Duration,
    pub cpu: Duration,
}

#[derive(Default)]
pub struct Rest {
    last_look: Times,
    period_start: Times,
    is_quiet: bool,
    /// The bytes that purges have given back.
    pub given_back: u64,
}

impl Rest {
    pub fn new(start: Times) -> Self {
        Self { last_look: start, period_start: start, ..Self::default() }
    }

    /// Returns whether a quiet period has just ended.
    pub fn look(&mut self, now: Times) -> bool {
        let then = std::mem::replace(&mut self.last_look, now);
        let is_calm = (now.cpu - then.cpu).div_duration_f64(now.elapsed - then.elapsed)
            <= QUIET_CPU.div_duration_f64(QUIET_PERIOD);
        // A load that has begun late in a period would have its pages split by the purge, so the period goes on.
        let used = now.cpu - self.period_start.cpu;
        let has_ended = now.elapsed - self.period_start.elapsed >= QUIET_PERIOD
            && (is_calm || used > QUIET_CPU);
        self.is_quiet = (self.is_quiet || has_ended) && used <= QUIET_CPU;
        if has_ended {
            self.period_start = now;
        }
        self.is_quiet && has_ended
    }

    /// The kernel would otherwise fill the holes of a purge, to make huge pages of them again. A process that has
    /// yet to grow has none, and would build its heap of small pages once its load comes.
    pub fn shuns_huge_pages(&self) -> bool {
        self.is_quiet && self.given_back > HUGE_PAGE_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Looks once a second while the process uses so much of a core. Returns how many purges were due.
    fn run(rest: &mut Rest, seconds: usize, share: f64) -> usize {
        let second = Duration::from_secs(1);
        let look = |_: &usize| {
            let Times { elapsed, cpu } = rest.last_look;
            rest.look(Times { elapsed: elapsed + second, cpu: cpu + second.mul_f64(share) })
        };
        (0..seconds).filter(look).count()
    }

    #[test]
    fn only_a_quiet_process_that_has_given_memory_back_shuns_huge_pages() {
        let mut rest = Rest::default();
        assert_eq!(run(&mut rest, 13, 0.01), 1);
        assert!(!rest.shuns_huge_pages());
        rest.given_back = 2 * HUGE_PAGE_BYTES;
        assert!(rest.shuns_huge_pages());
        run(&mut rest, 3, 1.0);
        assert!(!rest.shuns_huge_pages());
    }

    #[test]
    fn a_load_that_begins_late_in_a_quiet_period_meets_no_purge() {
        let mut rest = Rest::default();
        assert_eq!(run(&mut rest, 9, 0.01) + run(&mut rest, 30, 1.0), 0);
        assert!(run(&mut rest, 20, 0.01) > 0);
    }
}
