//! Decides when a copy asks the members to put off the namespace's writes.
//!
//! A hold is released as soon as a round has changed nothing, so its length only bounds one that misses. Members
//! refuse the next until they have rested. Each would begin it at another round if it were asked for all along, so
//! the copy waits until all have.

use quorate_protocol::time::Micros;
use quorate_protocol::wire::REST_AFTER_HOLD;

/// The holds of one try. Times are on the steady clock.
#[derive(Default)]
pub(super) struct Holds {
    /// When the last began, and when it ends.
    last: Option<(Micros, Micros)>,
    count: u32,
}

impl Holds {
    /// How long to ask for as a round begins, if at all. A new hold has this `length`, and none begins without one.
    pub(super) fn ask(&mut self, now: Micros, length: Option<Micros>) -> Option<Micros> {
        // A member's hold begins when the request arrives, so its rest ends later too.
        let has_rested = |(began, end)| now >= end + (REST_AFTER_HOLD + 1) * (end - began);
        if let Some(length) = length.filter(|_| self.last.is_none_or(has_rested)) {
            (self.last, self.count) = (Some((now, now + length)), self.count + 1);
        }
        self.left(now)
    }

    /// What is left of the present one.
    pub(super) fn left(&self, now: Micros) -> Option<Micros> {
        self.last.map(|(_, end)| end.saturating_sub(now)).filter(|left| *left > 0)
    }

    pub(super) fn release(&mut self, now: Micros) {
        self.last.iter_mut().for_each(|(_, end)| *end = now.min(*end));
    }

    /// Notes that the members have refused the last, since they rest after an earlier copy's.
    pub(super) fn refused(&mut self) {
        self.count -= u32::from(self.last.take().is_some());
    }

    /// How many have ended.
    pub(super) fn ended(&self, now: Micros) -> u32 {
        self.count - u32::from(self.left(now).is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hold_is_not_prolonged_and_the_next_waits_for_the_members_rest() {
        let mut holds = Holds::default();
        assert_eq!(holds.ask(0, None), None);
        assert_eq!([0, 60].map(|now| holds.ask(now, Some(100))), [Some(100), Some(40)]);
        assert_eq!((holds.ask(70, None), holds.ended(70)), (Some(30), 0));
        assert_eq!([100, 1099].map(|now| holds.ask(now, Some(100))), [None, None]);
        assert_eq!((holds.ask(1100, Some(100)), holds.ended(1100)), (Some(100), 1));
    }

    #[test]
    fn a_hold_that_is_released_has_a_shorter_rest() {
        let mut holds = Holds::default();
        holds.ask(0, Some(100));
        holds.release(10);
        assert_eq!([20, 110].map(|now| holds.ask(now, Some(100))), [None, Some(100)]);
    }

    #[test]
    fn a_refused_hold_does_not_count() {
        let mut holds = Holds::default();
        holds.ask(0, Some(100));
        holds.refused();
        assert_eq!((holds.ask(10, Some(100)), holds.ended(200)), (Some(100), 1));
    }
}
