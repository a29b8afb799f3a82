//! A short way to judge the usual key of a rebuild or a comparison: f+1 voters hold the expected write as final,
//! and 2f+1 agree with it. It concludes only what [`Lookup::judge`] could, and leaves every other key to that.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;

use super::{Lookup, Stage, Wanted};
use crate::pass::namespace::Pass;
use crate::pass::view::Context;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::pass::Stance;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::record::Fingerprint;
use quorate_protocol::rules::pass::find_final;
use quorate_protocol::rules::tally::Answer;

/// The voters whose answers count, from the highest minimum ballot down.
pub(super) struct Voters {
    /// Each one's place among the answers that have been heard, unless it is the replica itself.
    places: Vec<Option<usize>>,
    /// Their answers for the key in hand.
    answers: Vec<Answer>,
    /// Whether they are too few, and more may answer. A second lookup would have every peer read its disk.
    are_awaited: bool,
}

impl Lookup {
    /// There are none if the lookup can have no usual key.
    pub(super) fn voters(&self, cx: Context, pass: &Pass, may_wait: bool) -> Option<Voters> {
        let view = cx.view;
        self.question.expected.as_ref().filter(|_| view.is_usual())?;
        let heard = self.heard.iter().enumerate();
        let peers = heard.map(|(at, it)| (Some(at), it.member, it.stance, &it.head_starts));
        let own =
            view.me().map(|me| (None, me, pass.stance(view), &pass.books().durable().head_starts));
        let counts = |it: &Stance| {
            it.condition == Condition::Voting
                && pass.can_count(cx.view, it)
                && pass.floor() <= it.bounds.minimum
        };
        let mut all = Vec::from_iter(peers.chain(own).filter(|it| counts(&it.2)));
        let are_awaited = may_wait && !view.faults().is_quorum(all.iter().map(|it| it.1));
        // The bounds of the others differ from key to key.
        all.retain(|(.., head_starts)| head_starts.is_empty());
        all.sort_unstable_by_key(|it| Reverse(it.2.bounds.minimum));
        let blank = |(place, member, Stance { bounds, .. }, _)| {
            (place, Answer { member, top: Rank::ABSENT, state: State::Copied, bounds })
        };
        let (places, answers) = all.into_iter().map(blank).unzip();
        Some(Voters { places, answers, are_awaited })
    }

    pub(super) fn judge_usual(
        &self,
        cx: Context,
        pass: &mut Pass,
        Voters { places, answers, are_awaited }: &mut Voters,
        (index, key): (usize, &mut Wanted),
    ) -> Option<Stage> {
        let (faults, expected) = (cx.view.faults(), self.question.expected.as_ref()?[index]);
        let before = key.before.filter(|it| !it.is_open && !pass.is_unreadable(&key.id))?;
        if *are_awaited {
            return Some(Stage::Asking);
        }
        for (answer, place) in answers.iter_mut().zip(places) {
            let own = (before.top.rank, before.top.state);
            (answer.top, answer.state) = place.map_or(own, |at| self.heard[at].tops[index]);
        }
        let is_expected = |it: &Rank| it.fingerprint == expected && expected != Fingerprint::ABSENT;
        let mut known = key.fetched.iter().map(|it| it.rank()).chain([before.candidate()]);
        let Some(rank) = known.find(is_expected) else {
            let holders = || answers.iter().filter(|it| is_expected(&it.top));
            find_final(faults, answers, holders().next().filter(|_| key.tried.is_empty())?.top)?;
            return key.fetch_from(cx, self.namespace(), holders().map(|it| it.member));
        };
        let finding = find_final(faults, answers, rank)?;
        let is_stored = Self::unchanged(cx, pass, key)?.adopt(cx, pass, key, rank, finding);
        self.question.is_stored[index].store(is_stored, Relaxed);
        Some(Stage::Ended)
    }
}
