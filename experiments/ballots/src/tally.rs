//! The two rules by which gets, prepares, passes and merges all read answers: *current* and *decided*.

use crate::context::Context;
use crate::promises::Grant;
use crate::signed::{ABSENT, Ballot, Horizon, Id, Incarnations};
use crate::variant::Variant::*;

/// What a replica says of its top.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub enum Claim {
    Copied,
    #[default]
    Accepted,
    /// It knows that the write was chosen.
    Final,
}

/// How far the key's move to another group has gone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Move {
    #[default]
    NotBegun,
    /// The last merge before the switch, during which old owners don't endorse.
    Copying,
    Switched,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Answer {
    pub member: usize,
    pub known: Incarnations,
    pub map: Move,
    pub is_voting: bool,
    pub is_granted: bool,
    pub grant: Grant,
    pub top: Id,
    pub claim: Claim,
    /// The incarnations that it knew at its latest accept, unless a restore has come since.
    pub accepted_in: Option<Incarnations>,
    pub marked: Option<Id>,
    /// Its own vote for the marked write comes with the mark.
    pub has_voted_for_marked: bool,
    /// Stands for its clock, from which a client works out what that showed at any instant of the call.
    pub clock_error: i32,
    pub ceiling: Ballot,
    pub seal: Ballot,
    pub watermark: Ballot,
    pub endorsed: Ballot,
    pub horizon: Horizon,
}

impl Answer {
    /// No decided write that an honest member ever accepted is above its bound.
    pub fn bound(&self, cx: &Context) -> Ballot {
        if cx.is(BoundIgnoresHorizon) || cx.is(HorizonOnlyIfAbsent) && self.top != ABSENT {
            return cx.ballot(self.top);
        }
        cx.ballot(self.top).max(self.horizon.ballot)
    }
}

/// The answers of one group. A member may have several, and counts once if any of them passes a test.
#[derive(Clone, Default)]
pub struct Tally {
    pub answers: Vec<Answer>,
    pub known: Incarnations,
}

pub fn learn(known: &mut Incarnations, other: &Incarnations) {
    known.iter_mut().zip(other).for_each(|(mine, theirs)| *mine = (*mine).max(*theirs));
}

impl Tally {
    pub fn add(&mut self, answer: Answer, cx: &Context) {
        if !self.answers.contains(&answer) {
            self.answers.push(answer);
        }
        if answer.known != self.known {
            learn(&mut self.known, &answer.known);
            self.answers
                .retain(|it| it.known[it.member] == self.known[it.member] || cx.is(NoFence));
        }
    }

    pub fn only(&self, test: impl Fn(&Answer) -> bool) -> Self {
        let mut rest = self.clone();
        rest.answers.retain(test);
        rest
    }

    pub fn members(&self, test: impl Fn(&Answer) -> bool) -> usize {
        self.answers
            .iter()
            .filter(|it| test(it))
            .fold(0u32, |set, it| set | 1 << it.member)
            .count_ones() as usize
    }

    pub fn has_quorum(&self, cx: &Context, test: impl Fn(&Answer) -> bool) -> bool {
        self.members(test) >= cx.quorum()
    }

    /// Everything that some member showed, with the lowest first.
    pub fn candidates(&self, cx: &Context) -> Vec<Id> {
        let mut shown =
            Vec::from_iter(self.answers.iter().flat_map(|it| [Some(it.top), it.marked]).flatten());
        shown.sort_unstable_by_key(|&id| cx.rank(id));
        shown.dedup();
        shown
    }

    /// The candidate's ballot, or the watermark that f+1 of its holders have reached if that is higher.
    fn reach(&self, id: Id, cx: &Context) -> Ballot {
        let mut watermarks = [Ballot::ZERO; 10];
        for holder in self.answers.iter().filter(|it| it.top == id && !cx.is(NoReach)) {
            watermarks[holder.member] = watermarks[holder.member].max(holder.watermark);
        }
        watermarks[..cx.members()].sort_unstable_by(|a, b| b.cmp(a));
        watermarks[cx.f - usize::from(cx.is(FewWatermarks))].max(cx.ballot(id))
    }

    pub fn agreeing(&self, id: Id, cx: &Context) -> usize {
        let reach = self.reach(id, cx);
        let is_outranked =
            |it: &Answer| cx.rank(it.top) < cx.rank(id) && !cx.is(AgreementIgnoresDigest);
        let is_below =
            |it: &Answer| cx.ballot(it.top) < reach || is_outranked(it) || cx.is(AgreesAtReach);
        self.members(|it| it.top == id || is_below(it) && it.bound(cx) <= reach)
    }

    pub fn claiming(&self, id: Id, claim: Claim) -> usize {
        self.members(|it| it.top == id && it.claim >= claim)
    }

    /// Nothing newer was decided before these answers were asked for.
    pub fn is_current(&self, id: Id, cx: &Context) -> bool {
        self.agreeing(id, cx) >= cx.quorum() - usize::from(cx.is(SmallQuorum))
    }

    /// The replicas' own evidence, which no writer can forge.
    pub fn is_decided(&self, id: Id, cx: &Context) -> bool {
        self.claiming(id, Claim::Accepted) >= cx.quorum() - usize::from(cx.is(FewAccepts))
            || self.claiming(id, Claim::Final) > cx.f - usize::from(cx.is(FewFinals))
    }

    /// 2f+1 members hold accepts that would have made a certificate, whatever has become of their disks since.
    pub fn was_chosen(&self, id: Id, cx: &Context) -> bool {
        self.answers.iter().filter_map(|it| it.accepted_in).any(|latest| {
            self.has_quorum(cx, |it| {
                let fits = |known: Incarnations| {
                    (known[it.member] == latest[it.member] || cx.is(OldAcceptOfAnyIncarnation))
                        && (known.iter().zip(latest).all(|(a, b)| *a <= b)
                            || cx.is(OldAcceptKnewLater))
                };
                let is_vote = it.claim == Claim::Accepted && it.accepted_in.is_some_and(fits);
                it.top == id && (is_vote || it.claim == Claim::Final)
            })
        })
    }

    /// The answers hold 2f+1 signed votes for the write.
    pub fn is_certified(&self, id: Id, cx: &Context) -> bool {
        if cx.variant.forwards_votes() {
            return self.is_marked(id, cx);
        }
        let has_voted = |it: &Answer| {
            it.top == id && it.claim >= Claim::Accepted
                || it.marked == Some(id) && it.has_voted_for_marked
        };
        self.has_quorum(cx, has_voted)
            || cx.is(SavedWithoutVotes) && self.is_decided_or_marked(id, cx)
    }

    /// Clients believe a commit mark of the latest era. No thief can forge votes, so only a restore voids those.
    fn is_marked(&self, id: Id, cx: &Context) -> bool {
        let is_void = |it: &Answer| match cx.variant {
            MarksOutliveEra | MarkedVotesOutliveRestore => false,
            MarksAreVotes => cx.ballot(id) < cx.restored_at && it.ceiling >= cx.restored_at,
            _ => it.ceiling.era > cx.ballot(id).era,
        };
        !self.answers.iter().any(is_void) && self.answers.iter().any(|it| it.marked == Some(id))
    }

    pub fn is_decided_or_marked(&self, id: Id, cx: &Context) -> bool {
        self.is_marked(id, cx) || self.is_decided(id, cx)
    }
}
