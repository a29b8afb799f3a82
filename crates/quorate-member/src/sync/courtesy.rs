//! How much a newcomer's copy holds back while its machine is short of cores.
//!
//! A share of its own time means nothing if other replicas or a gateway need the same cores. So a newcomer with a
//! backlog rests in proportion to how long its thread waits for one, as a process of low priority would. It gets all
//! the idle cores, and a small part of busy ones. See journal/switching-under-load.md.

use crate::ThreadTimes;
use quorate_protocol::time::{Micros, SECOND};

/// At first it rests this many times as long as it has waited.
const FIRST_WEIGHT: u64 = 24;
/// Even beside idle cores, waking up takes this much of its running time, in percent.
const USUAL_WAIT: u64 = 25;
/// The weight halves whenever the backlog has not shrunk in this time, so that repair always overtakes live writes.
const TRIAL: Micros = 2 * SECOND;
/// No longer wait counts, for each unit of work.
const LONGEST_WAIT: u64 = 4;

/// It lasts as long as one backlog.
pub(super) struct Courtesy {
    weight: u64,
    /// When the present trial began, and the backlog then.
    trial: (Micros, u64),
    last: ThreadTimes,
    /// What the times have lately grown by.
    recent: ThreadTimes,
}

impl Courtesy {
    pub(super) fn new(now: Micros, times: ThreadTimes) -> Self {
        let (trial, recent) = ((now, u64::MAX), ThreadTimes::default());
        Self { weight: FIRST_WEIGHT, trial, last: times, recent }
    }

    /// Returns how long repair should rest, in percent of its work.
    pub(super) fn review(&mut self, now: Micros, backlog: u64, times: ThreadTimes) -> u64 {
        if self.trial.0 + TRIAL <= now {
            let (_, before) = std::mem::replace(&mut self.trial, (now, backlog));
            self.weight >>= u32::from(backlog >= before);
        }
        let (last, recent) = (std::mem::replace(&mut self.last, times), &mut self.recent);
        recent.running += times.running.saturating_sub(last.running);
        recent.waiting += times.waiting.saturating_sub(last.waiting);
        let waited = 100 * recent.waiting / recent.running.max(1);
        (recent.running, recent.waiting) = (recent.running * 7 / 8, recent.waiting * 7 / 8);
        self.weight * waited.saturating_sub(USUAL_WAIT).min(100 * LONGEST_WAIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rest in each of 20 seconds, if the thread waits so long for each 100 ms that it runs.
    fn rests(waiting: Micros, backlog: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut courtesy = Courtesy::new(0, ThreadTimes::default());
        let times = |second| ThreadTimes { running: second * 100_000, waiting: second * waiting };
        (1..=20).map(|it| courtesy.review(it * SECOND, backlog(it), times(it))).collect()
    }

    #[test]
    fn repair_rests_only_while_cores_are_short_and_its_backlog_shrinks() {
        assert_eq!(rests(20_000, |second| 100 - second), [0; 20]);
        assert!(rests(50_000, |second| 100 - second).iter().all(|it| (570..=600).contains(it)));
        let overtaken = rests(50_000, |second| 100 + second);
        assert_eq!((overtaken[0], overtaken[19]), (600, 0));
    }
}
