//! The order in which connections are read and written.
//!
//! Thousands of sessions may each send one request at the same moment. In one queue, a gateway that
//! carries thousands of requests a second would wait behind all of them for each of its turns. So
//! the *regulars* have a queue of their own, and each turn serves only a slice of the *crowd*.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A caller is a regular once its requests, at this much each, have run a second ahead of the clock.
const PER_REQUEST: Duration = Duration::from_millis(50);
const AHEAD: Duration = Duration::from_secs(1);
/// How long it stays one after its last request, at most.
const LINGER: Duration = Duration::from_secs(10);
/// A new caller is one for this long, or each step of its handshake would wait for the crowd.
const WELCOME: Duration = Duration::from_millis(100);

/// How much a caller has asked lately.
pub(super) struct Usage(Instant);

impl Usage {
    pub(super) fn new(now: Instant) -> Self {
        Self(now + AHEAD + WELCOME)
    }

    pub(super) fn add(&mut self, now: Instant, requests: usize) {
        self.0 = (self.0.max(now) + PER_REQUEST * requests as u32).min(now + AHEAD + LINGER);
    }

    pub(super) fn is_regular(&self, now: Instant) -> bool {
        self.0 > now + AHEAD
    }
}

#[derive(Default)]
pub(super) struct Ready {
    pub(super) regulars: VecDeque<u64>,
    pub(super) crowd: VecDeque<u64>,
}

impl Ready {
    pub(super) fn push(&mut self, id: u64, is_regular: bool) {
        if is_regular { &mut self.regulars } else { &mut self.crowd }.push_back(id);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.regulars.is_empty() && self.crowd.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_new_and_busy_callers_are_regulars() {
        let start = Instant::now();
        let (mut usage, at) = (Usage::new(start), |ms| start + Duration::from_millis(ms));
        assert!(usage.is_regular(at(50)) && !usage.is_regular(at(200)));
        for ms in (2000..4000).step_by(100) {
            usage.add(at(ms), 1);
            assert!(!usage.is_regular(at(ms)), "ten requests a second");
        }
        usage.add(at(4000), 1000);
        assert!(usage.is_regular(at(13_000)) && !usage.is_regular(at(14_000)));
    }
}
