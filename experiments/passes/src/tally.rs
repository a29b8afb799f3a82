//! The two tests of a quorum's answers, for one key, as in the model of ballots.

use crate::formats::{Answer, Ballot, Context, Incarnations, State, Top, ballot_of, reached_by};
use crate::mutation::Mutation::ReachIncludesWatermark;

#[derive(Clone, Default)]
pub struct Tally {
    pub answers: Vec<Answer>,
    known: Incarnations,
}

impl Tally {
    /// Keeps each member's latest answer, unless its incarnation is superseded.
    pub fn add(&mut self, answer: Answer) {
        self.answers.retain(|it| it.from.member != answer.from.member);
        self.answers.push(answer);
        self.known =
            std::array::from_fn(|member| self.known[member].max(answer.from.known[member]));
        self.answers.retain(|it| it.from.known[it.from.member] == self.known[it.from.member]);
    }

    fn holders(&self, top: Top) -> impl Iterator<Item = &Answer> {
        self.answers.iter().filter(move |it| it.top == top)
    }

    pub fn is_decided(&self, top: Top, cx: &Context) -> bool {
        let claims = |least| self.holders(top).filter(|it| it.state >= least).count();
        claims(State::Accepted) >= cx.quorum() || claims(State::Final) > cx.f
    }

    /// If the candidate is current, the seal that 2f+1 of those who agree have reached.
    pub fn current_through(&self, top: Top, cx: &Context) -> Option<Ballot> {
        let watermark =
            reached_by(cx.f + 1, self.holders(top).map(|it| it.from.watermark)).unwrap_or(0);
        let reach = ballot_of(top).max(watermark);
        // A watermark says nothing of a write at that very ballot.
        let is_reached = |other: Top| {
            other.is_none_or(|it| {
                it.ballot < reach || it.ballot == reach && cx.is(ReachIncludesWatermark)
            })
        };
        let agrees =
            |it: &&Answer| it.top == top || is_reached(it.top) && it.from.horizon.ballot <= reach;
        reached_by(cx.quorum(), self.answers.iter().filter(agrees).map(|it| it.from.seal))
    }

    /// A current candidate with its seal. Decided ones come first, and then lower ones.
    pub fn best(&self, cx: &Context) -> Option<(Top, Ballot)> {
        let current =
            self.answers.iter().filter_map(|it| Some((it.top, self.current_through(it.top, cx)?)));
        current.min_by_key(|&(top, _)| (!self.is_decided(top, cx), top))
    }
}
