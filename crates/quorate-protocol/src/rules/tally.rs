//! The two tests by which gets, prepares, passes and merges all read answers: *decided* and *current*.
//!
//! A *candidate* is a write, or "absent". An honest voter that accepted a chosen write holds that write
//! or a higher one, unless it has dropped the key under a higher horizon. Any 2f+1 members include such
//! a voter. So a candidate with which 2f+1 agree is never older than a write that was chosen before
//! they were asked.

use std::cmp::Reverse;

use super::quorum::Faults;
use crate::formats::ballot::{Ballot, Rank};
use crate::formats::bounds::{Bounds, Horizon, State};
use crate::formats::unsettled::Ending;
use crate::record::Fingerprint;

/// What one member says of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The member's index in its group.
    pub member: usize,
    /// Its top. The ballot may be an upper bound, since a store's index has no ballots.
    pub top: Rank,
    /// What it knows of that top.
    pub state: State,
    /// Its bounds when it answered.
    pub bounds: Bounds,
}

impl Answer {
    /// No chosen write that this member had accepted, if it is honest, has a higher ballot.
    pub fn bound(&self) -> Ballot {
        self.top.ballot.max(self.bounds.horizon.ballot)
    }

    /// Whether this member holds a write, or may have promised its ballot before its writer's credential ended.
    pub fn backs(&self, write: Rank, ending: Ending) -> bool {
        self.holds(write.fingerprint)
            || write.ballot < self.bounds.ceiling
                && self.bounds.unsettled.may_precede(ending, write.ballot)
    }

    fn holds(&self, fingerprint: Fingerprint) -> bool {
        self.top.fingerprint == fingerprint
    }
}

/// Whether an answer [agrees](Tally::agreeing) with a candidate whose reach is at least this.
#[inline]
pub(super) fn agrees(answer: &Answer, candidate: Rank, reach: Ballot) -> bool {
    let is_below = answer.top.ballot < reach || answer.top < candidate;
    answer.holds(candidate.fingerprint) || is_below && answer.bound() <= reach
}

/// The most answers that are kept of one member. Its first always stays, since that is its lowest.
const ANSWERS_EACH: usize = 4;

/// One group's answers about one key. A member may give several, and counts once if any passes a test.
///
/// Its owner adds only the answers of voters in one epoch, and [forgets](Tally::forget) a member whose
/// incarnation is superseded.
#[derive(Clone, Debug)]
pub struct Tally {
    faults: Faults,
    answers: Vec<Answer>,
}

impl Tally {
    /// A tally with no answer.
    pub fn new(faults: Faults) -> Self {
        Self { faults, answers: Vec::new() }
    }

    /// How many of the group's members may lie.
    pub fn faults(&self) -> Faults {
        self.faults
    }

    /// The answers, in the order in which they came.
    pub fn answers(&self) -> &[Answer] {
        &self.answers
    }

    /// Takes in an answer.
    pub fn add(&mut self, answer: Answer) {
        if self.answers.contains(&answer) {
            return;
        }
        let mut own =
            (0..self.answers.len()).filter(|&at| self.answers[at].member == answer.member);
        if own.clone().count() >= ANSWERS_EACH {
            let second = own.nth(1).expect("the member has several answers");
            self.answers.remove(second);
        }
        self.answers.push(answer);
    }

    /// Drops every answer of `member`.
    pub fn forget(&mut self, member: usize) {
        self.answers.retain(|answer| answer.member != member);
    }

    /// The answers that pass `test`.
    #[must_use]
    pub fn only(&self, test: impl Fn(&Answer) -> bool) -> Self {
        Self { faults: self.faults, answers: self.answers.iter().copied().filter(test).collect() }
    }

    /// The answers as they are if `write` outranks its `ancestors`, unless that changes none. A holder may have
    /// shown only a bound.
    pub fn with_ancestors(&self, write: Ballot, ancestors: &[Fingerprint]) -> Option<Self> {
        let is_loose = |Answer { top, .. }: &Answer| {
            top.ballot >= write
                && top.ballot.era == write.era
                && ancestors.contains(&top.fingerprint)
        };
        let mut tally = self.answers.iter().any(is_loose).then(|| self.clone())?;
        let loose = tally.answers.iter_mut().filter(|it| is_loose(it));
        loose.for_each(|it| it.top.ballot = write.previous());
        Some(tally)
    }

    /// The member of each answer that passes `test`. One may come several times.
    pub fn members(&self, test: impl Fn(&Answer) -> bool) -> impl Iterator<Item = usize> {
        self.answers.iter().filter(move |answer| test(answer)).map(|answer| answer.member)
    }

    /// Whether 2f+1 members gave an answer that passes `test`.
    pub fn has_quorum(&self, test: impl Fn(&Answer) -> bool) -> bool {
        self.faults.is_quorum(self.members(test))
    }

    /// The tops that members show, each once, in no useful order.
    pub fn fingerprints(&self) -> Vec<Fingerprint> {
        let mut shown: Vec<_> = self.answers.iter().map(|answer| answer.top.fingerprint).collect();
        shown.sort_unstable();
        shown.dedup();
        shown
    }

    /// The members that hold this top in `least` or a surer state.
    pub fn holders(&self, top: Fingerprint, least: State) -> impl Iterator<Item = usize> {
        self.members(move |answer| answer.holds(top) && answer.state >= least)
    }

    /// Whether the members' own word shows that the candidate was chosen.
    pub fn is_decided(&self, candidate: Fingerprint) -> bool {
        self.faults.is_quorum(self.holders(candidate, State::Accepted))
            || self.faults.include_honest(self.holders(candidate, State::Final))
    }

    /// The lowest ballot that the [bounds](Answer::bound) of 2f+1 members don't exceed. Any write above
    /// it is current.
    pub fn quorum_bound(&self) -> Option<Ballot> {
        let bounds = self.answers.iter().map(|answer| (answer.member, Reverse(answer.bound())));
        self.faults.reached_by_quorum(bounds).map(|Reverse(bound)| bound)
    }

    /// The watermark that f+1 holders of this top have reached, or zero.
    pub fn watermark_of(&self, top: Fingerprint) -> Ballot {
        let holders = self.answers.iter().filter(|answer| answer.holds(top));
        let watermarks = holders.map(|holder| (holder.member, holder.bounds.watermark));
        self.faults.reached_by_honest(watermarks).unwrap_or_default()
    }

    /// The candidate's ballot, or the watermark that f+1 of its holders have reached if that is higher.
    /// No other write above the candidate and below its reach can ever be chosen.
    pub(super) fn reach(&self, candidate: Rank) -> Ballot {
        self.watermark_of(candidate.fingerprint).max(candidate.ballot)
    }

    /// The members that agree with a candidate. Each holds it, or has a top strictly below its reach
    /// and a horizon that does not exceed that.
    ///
    /// The caller must know that the candidate's ballot is its true one or lower. So
    /// [`Ballot::ZERO`] will do until a header is known.
    pub fn agreeing(&self, candidate: Rank) -> impl Iterator<Item = usize> {
        let reach = self.reach(candidate);
        self.members(move |answer| agrees(answer, candidate, reach))
    }

    /// If the candidate is "absent" and current, a ripe horizon under which any chosen write was dropped.
    ///
    /// Each part is the lowest at which the answers that don't exceed it make "absent" current by themselves. One of
    /// those is from an honest voter for the write. If that still holds the write, it agrees only by the reach, and
    /// an honest one of the f+1 that give the reach has dropped it.
    pub fn missing_under(&self, candidate: Rank) -> Option<Horizon> {
        candidate.is_absent().then_some(())?;
        Some(Horizon {
            ballot: self.lowest_for_absence(|bounds| bounds.ripe_horizon().ballot)?,
            clock: self.lowest_for_absence(|bounds| bounds.horizon.clock)?,
        })
    }

    fn lowest_for_absence<T: Ord + Copy>(&self, part: impl Fn(&Bounds) -> T) -> Option<T> {
        let mut shown = Vec::from_iter(self.answers.iter().map(|answer| part(&answer.bounds)));
        shown.sort_unstable();
        shown.dedup();
        let suffices =
            |most: &T| self.only(|it| part(&it.bounds) <= *most).is_current(Rank::ABSENT);
        shown.into_iter().find(suffices)
    }

    /// Whether 2f+1 members [agree](Tally::agreeing) with a candidate, so that nothing newer was chosen
    /// before they were asked.
    pub fn is_current(&self, candidate: Rank) -> bool {
        self.faults.is_quorum(self.agreeing(candidate))
    }
}
