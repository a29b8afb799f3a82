//! How much a replica's repair holds back while its machine is short of cores.
//!
//! A share of its own time means nothing if other replicas or a gateway need the same cores. So a replica with a
//! backlog rests in proportion to how long its thread waits for one, as a process of low priority would. It gets all
//! the idle cores, and a small part of busy ones. See journal/switching-under-load.md.

use crate::ThreadTimes;
use quorate_protocol::time::{Micros, SECOND};

/// At first it rests this many times as long as it has waited.
const FIRST_WEIGHT: u64 = 16;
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
        self.weight * waited.min(100 * LONGEST_WAIT)
    }
}
