//! How much a client slows its beat while a queue stands.
//!
//! Where packets are what queues, more of them only make it worse. With a slower beat, each carries
//! more.

use quorate_protocol::time::Micros;

/// The pace slows, by a step a window, until a standing queue lasts about this many paces.
const PACES_A_QUEUE: Micros = 8;
/// It begins to slow only for a queue of this many paces, as waiting callers hold a short one.
const PACES_A_LONG_QUEUE: Micros = 32;
/// It slows to this many times the configured pace at most.
const MAX_STEPS: Micros = 8;
/// Once a queue has come back, each step back waits for this many windows without one.
const WARY_WINDOWS: u32 = 16;

#[derive(Clone, Copy, PartialEq)]
enum Course {
    Slowing,
    Recovering,
    /// The queue came back, so the slow pace is probably what keeps it away.
    Wary,
}

pub(super) struct Slowdown {
    /// The configured pace, and the multiple of it that is in force.
    base: Micros,
    steps: Micros,
    /// The least queueing in this window, so that a passing stall slows nothing.
    standing_queue: Micros,
    /// Windows in a row whose queue was too short for this pace.
    calm: u32,
    course: Course,
}

impl Slowdown {
    pub(super) fn new(base: Micros) -> Self {
        Self { base, steps: 1, standing_queue: Micros::MAX, calm: 0, course: Course::Slowing }
    }

    pub(super) fn pace(&self) -> Micros {
        self.base * self.steps
    }

    pub(super) fn is_slow(&self) -> bool {
        self.steps > 1
    }

    /// Notes how long requests now wait in queues.
    pub(super) fn observe(&mut self, queueing: Micros) {
        self.standing_queue = self.standing_queue.min(queueing);
    }

    /// `was_queued` says whether the beat is one that a recent queue began.
    pub(super) fn end_window(&mut self, was_queued: bool) {
        let queue = std::mem::replace(&mut self.standing_queue, Micros::MAX);
        if !was_queued && !self.is_slow() && queue < PACES_A_LONG_QUEUE * self.base {
            *self = Self::new(self.base);
            return;
        }
        let wanted = queue.checked_div(PACES_A_QUEUE * self.base).unwrap_or(0).clamp(1, MAX_STEPS);
        self.calm = if wanted < self.steps { self.calm + 1 } else { 0 };
        if wanted > self.steps {
            self.steps += 1;
            if self.course == Course::Recovering {
                self.course = Course::Wary;
            }
        } else if self.calm > 0 && self.course != Course::Wary {
            (self.steps, self.course) = (self.steps - 1, Course::Recovering);
        } else if self.calm >= WARY_WINDOWS {
            (self.steps, self.calm) = (self.steps - 1, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::time::SECOND;

    use super::*;

    /// Runs so many windows, and counts those with a queue. One stands at a pace below `needed`.
    fn queued_windows(slowdown: &mut Slowdown, windows: usize, needed: Micros) -> usize {
        let is_queued = |_: &usize| {
            let is_queued = slowdown.pace() < needed;
            slowdown.observe(if is_queued { SECOND } else { 0 });
            slowdown.end_window(true);
            is_queued
        };
        (0..windows).filter(is_queued).count()
    }

    #[test]
    fn a_lasting_overload_is_seldom_let_back() {
        let mut slowdown = Slowdown::new(250);
        assert!(queued_windows(&mut slowdown, 1000, 1000) < 70);
        queued_windows(&mut slowdown, 100, 0);
        assert!(!slowdown.is_slow(), "once it has ended");
    }

    #[test]
    fn a_single_queue_is_forgotten_as_fast_as_it_came() {
        let mut slowdown = Slowdown::new(250);
        queued_windows(&mut slowdown, 20, SECOND);
        assert_eq!(slowdown.pace(), 2000);
        queued_windows(&mut slowdown, 7, 0);
        assert!(!slowdown.is_slow());
    }
}
