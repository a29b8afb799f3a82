//! How answers judge a deadline.

use crate::context::Context;
use crate::signed::{NEVER, Time};
use crate::tally::Tally;
use crate::variant::Variant::*;

/// What a client's clock and the members' showed at one instant.
pub struct Clocks<'a> {
    pub instant: Time,
    pub own_error: i32,
    pub answers: &'a Tally,
}

impl Clocks<'_> {
    /// The earlier time has reached the deadline.
    pub fn have_reached(&self, deadline: Time, cx: &Context) -> bool {
        self.agree(cx, |error| self.reading(error) >= deadline)
    }

    /// The later time has not reached the deadline, or the clocks of 2f+1 members have not.
    pub fn are_before(&self, deadline: Time, cx: &Context) -> bool {
        let is_before = |error| self.reading(error) < deadline;
        deadline == NEVER
            || self.agree(cx, is_before)
            || self.answers.has_quorum(cx, |it| is_before(it.clock_error))
    }

    fn agree(&self, cx: &Context, test: impl Fn(i32) -> bool) -> bool {
        (test(self.own_error) || cx.is(GroupClockOnly))
            && (self.answers.members(|it| test(it.clock_error)) > cx.f || cx.is(OwnClockOnly))
    }

    fn reading(&self, error: i32) -> Time {
        self.instant.saturating_add_signed(error)
    }
}
