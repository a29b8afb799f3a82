//! What the members have said of one of a writer's ballots.

use std::collections::BTreeMap;

use crate::formats::ballot::Ballot;
use crate::formats::messages::Verdict;
use crate::rules::quorum::Faults;
use crate::rules::tally::{Answer, Tally};

#[derive(Clone, Copy, Debug)]
struct Standing {
    /// The latest. `None` if it has only voted.
    verdict: Option<Verdict>,
    tail: Ballot,
    has_lapsed: bool,
}

#[derive(Debug)]
pub(super) struct Promises {
    faults: Faults,
    ballot: Ballot,
    members: BTreeMap<usize, Standing>,
    /// What members have shown while their promises stood.
    tally: Tally,
}

impl Promises {
    pub(super) fn new(faults: Faults, ballot: Ballot) -> Self {
        Self { faults, ballot, members: BTreeMap::new(), tally: Tally::new(faults) }
    }

    pub(super) fn ballot(&self) -> Ballot {
        self.ballot
    }

    pub(super) fn tally(&self) -> &Tally {
        &self.tally
    }

    pub(super) fn note(&mut self, member: usize, verdict: Option<Verdict>, tail: Ballot) {
        let standing = Standing { verdict, tail, has_lapsed: false };
        let known = self.members.entry(member).or_insert(standing);
        let has_lapsed = known.has_lapsed || verdict == Some(Verdict::Lapsed);
        *known = Standing { has_lapsed, ..standing };
    }

    /// Counts the answer that came with a promise.
    pub(super) fn promised(&mut self, answer: Answer) {
        if answer.top.ballot <= self.ballot {
            self.tally.add(answer);
        }
    }

    /// Counts a later answer of a member whose promise stands. A parent must be below its child.
    pub(super) fn refine(&mut self, answer: Answer) {
        if self.has_promised(answer.member) && answer.top.ballot < self.ballot {
            self.tally.add(answer);
        }
    }

    pub(super) fn has_promised(&self, member: usize) -> bool {
        self.tally.answers().iter().any(|answer| answer.member == member)
    }

    /// The writer no longer counts this member's promise.
    pub(super) fn release(&mut self, member: usize) {
        self.tally.forget(member);
    }

    pub(super) fn forget(&mut self, member: usize) {
        self.release(member);
        self.members.remove(&member);
    }

    fn saying(&self, test: impl Fn(&Standing) -> bool) -> impl Iterator<Item = usize> {
        self.members.iter().filter(move |(_, standing)| test(standing)).map(|(member, _)| *member)
    }

    fn preempting(&self) -> impl Iterator<Item = usize> {
        self.saying(|standing| standing.verdict == Some(Verdict::Preempted))
    }

    /// Whether some member says that the ballot is too low. It may be lying.
    pub(super) fn is_doubted(&self) -> bool {
        self.preempting().next().is_some()
    }

    /// Whether the ballot can't get a quorum. It waits for 2f+1 answers, or quick liars would choose the tail.
    pub(super) fn is_lost(&self) -> bool {
        self.faults.include_honest(self.preempting())
            && self.faults.is_quorum(self.saying(|_| true))
    }

    /// Whether turns lapse while some member refuses, so that rivals may each hold too few promises.
    pub(super) fn is_deadlocked(&self) -> bool {
        self.is_doubted() && self.faults.include_honest(self.saying(|standing| standing.has_lapsed))
    }

    /// Whether an honest member has it in a queue, where waiting is the way forward.
    pub(super) fn is_queued(&self) -> bool {
        let waits =
            |it: &Standing| matches!(it.verdict, Some(Verdict::Queued | Verdict::Recalled(_)));
        self.faults.include_honest(self.saying(waits))
    }

    /// Some honest member has been asked for this ballot or a higher one of its era.
    pub(super) fn believed_tail(&self) -> Ballot {
        if self.members.is_empty() {
            return Ballot::ZERO;
        }
        let tails = self.members.iter().map(|(member, standing)| (*member, standing.tail));
        let Some(reached) = self.faults.reached_by_honest(tails.clone()) else {
            return Ballot::ZERO;
        };
        let in_era = self.faults.reached_by_honest(tails.filter(|it| it.1.era == reached.era));
        in_era.unwrap_or(reached.min(Ballot::first_of(reached.era)))
    }
}
