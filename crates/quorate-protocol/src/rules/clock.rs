//! What time it is, for a key's deadline.
//!
//! A client has two times: its own and the replicas'. With f liars and one wrong clock, the earlier
//! of them is never ahead of the true time, and the later is never behind it. A deadline between the
//! two is in doubt, and a call waits that out, as Spanner does with its TrueTime.

use borsh::{BorshDeserialize, BorshSerialize};

use std::ops::RangeInclusive;

use super::quorum::Faults;
use crate::time::{MILLISECOND, Micros, Now, SECOND};

/// How far a client's clock may be from the replicas'.
pub const CLOCK_TOLERANCE: Micros = 2 * SECOND;
/// How far two clocks may differ and both count as right.
pub const CLOCK_AGREEMENT: Micros = 100 * MILLISECOND;

/// A client's time and the replicas', since the Unix epoch. They agree within [`CLOCK_TOLERANCE`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Times {
    /// A deadline has passed only if this has reached it.
    pub earlier: Micros,
    /// A key is found only if this is short of its deadline. A new deadline counts from this.
    pub later: Micros,
}

impl Times {
    /// Whether a key with this deadline has expired.
    pub fn has_passed(&self, deadline: Micros) -> bool {
        deadline <= self.earlier
    }

    /// Whether a key with this deadline was alive when the clocks were read.
    pub fn is_before(&self, deadline: Micros) -> bool {
        self.later < deadline
    }

    /// Whether this deadline has passed by every right clock, so that no later call finds its key alive.
    pub fn has_passed_for_all(&self, deadline: Micros) -> bool {
        self.has_passed(deadline.saturating_add(CLOCK_AGREEMENT))
    }

    /// Brings `later` up to date, for times that were asked for at `asked` and have come by `now`.
    /// If the replicas are still ahead of this machine, their clocks may have been read at once. If this
    /// machine is further ahead than that allows, they overrule it.
    #[must_use]
    pub fn advanced(self, asked: Now, now: Now) -> Self {
        let latest = self.later + now.steady.saturating_sub(asked.steady);
        Self { later: if self.later > now.wall { latest } else { latest.min(now.wall) }, ..self }
    }
}

/// Takes one clock from each of some members, and what the client's own showed while it asked them.
/// Gives nothing short of a quorum, and how far the two times differ if that is too far.
pub fn times(
    faults: Faults,
    clocks: &mut [(usize, Micros)],
    own: RangeInclusive<Micros>,
) -> Option<Result<Times, Micros>> {
    if !faults.is_quorum(clocks.iter().map(|(member, _)| *member)) {
        return None;
    }
    clocks.sort_unstable_by_key(|(_, clock)| *clock);
    // f+1 have not passed the first of these, and f+1 have reached the second.
    let (lowest, highest) = (clocks[faults.0].1, clocks[clocks.len() - 1 - faults.0].1);
    let (first, last) = own.into_inner();
    let replicas = last.clamp(lowest, highest);
    let own = replicas.clamp(first.min(last), last);
    let (earlier, later) = (own.min(replicas), own.max(replicas));
    // Unless f is 0, a right clock is among 2f+1. So the client's fast clock leaves nothing in doubt.
    let ceiling = if faults.0 > 0 { clocks[2 * faults.0].1 } else { later };
    let (times, gap) = (Times { earlier, later: later.min(ceiling) }, later - earlier);
    Some(if gap <= CLOCK_TOLERANCE { Ok(times) } else { Err(gap) })
}

#[test]
fn the_later_time_catches_up_with_a_slow_answer() {
    let (asked, now) = (Now { steady: 0, wall: 100 }, Now { steady: 30, wall: 130 });
    for (later, expected) in [(20, 50), (100, 130), (120, 130), (150, 180)] {
        let advanced = Times { earlier: 100, later }.advanced(asked, now);
        assert_eq!(advanced, Times { earlier: 100, later: expected });
    }
}

#[test]
fn liars_and_one_wrong_clock_move_neither_time_the_wrong_way() {
    let judge = |clocks: &[u64], own: RangeInclusive<u64>| {
        let mut clocks = Vec::from_iter(clocks.iter().map(|clock| clock * SECOND).enumerate());
        let times = times(Faults(1), &mut clocks, own.start() * SECOND..=own.end() * SECOND);
        times.map(|it| {
            it.map(|it| (it.earlier / SECOND, it.later / SECOND)).map_err(|it| it / SECOND)
        })
    };
    // The true time is 100.
    for (clocks, own, expected) in [
        (&[100, 100][..], 100..=100, None),
        (&[100, 100, 900], 100..=100, Some(Ok((100, 100)))),
        (&[0, 100, 100], 100..=100, Some(Ok((100, 100)))),
        // 2f+1 members overrule the client's fast clock.
        (&[100, 100, 100], 102..=102, Some(Ok((100, 100)))),
        (&[100, 100, 100, 900], 102..=102, Some(Ok((100, 100)))),
        (&[0, 99, 100], 100..=100, Some(Ok((99, 100)))),
        // A liar backs the client's wrong clock.
        (&[100, 100, 102], 102..=102, Some(Ok((100, 102)))),
        (&[98, 100, 100, 100], 98..=98, Some(Ok((98, 100)))),
        (&[100, 100, 100, 900], 900..=900, Some(Err(800))),
        (&[50, 100, 100], 50..=50, Some(Err(50))),
        // A liar backs a replica's wrong clock, until the last member has answered.
        (&[100, 102, 102], 100..=100, Some(Ok((100, 102)))),
        (&[100, 900, 900], 100..=100, Some(Err(800))),
        (&[100, 100, 900, 900], 100..=100, Some(Ok((100, 100)))),
        // The answers took long, which is no skew.
        (&[100, 100, 100], 100..=130, Some(Ok((100, 100)))),
    ] {
        assert_eq!(judge(clocks, own.clone()), expected, "{clocks:?} and {own:?}");
    }
}

/// This machine's clock is slow by 20, and the answer takes 30 to come back.
#[test]
#[should_panic(expected = "the lifetime counts from before the answer came")]
fn known_issue_a_slow_clock_and_a_slow_answer_shorten_a_lifetime() {
    let (asked, now) = (Now { steady: 0, wall: 100 }, Now { steady: 30, wall: 130 });
    let later = Times { earlier: 120, later: 120 }.advanced(asked, now).later;
    assert!(later >= 150, "the lifetime counts from before the answer came");
}
