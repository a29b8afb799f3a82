//! A short way to judge the usual key of a rebuild or a comparison: f+1 voters hold the expected write as final,
//! and 2f+1 agree with it. It concludes only what [`Lookup::judge`] could, and leaves every other key to that.

use std::cmp::Reverse;

use super::{Holders, Lookup, Own, Stage, Wanted};
use crate::pass::namespace::Pass;
use crate::pass::view::Context;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::pass::{RUN, Stance};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::record::Fingerprint;
use quorate_protocol::rules::pass::{Finding, find_final};
use quorate_protocol::rules::tally::Answer;

/// The voters whose answers count, from the highest minimum ballot down.
pub(super) struct Voters {
    /// Each one's place among the answers that have been heard, unless it is the replica itself.
    places: Vec<Option<usize>>,
    /// Their answers for the key in hand.
    answers: Vec<Answer>,
    /// Whether they are too few, and more may answer. A second lookup would have every peer read its disk.
    are_awaited: bool,
    /// What the store shows of the run in hand, for the keys whose expected writes the replica has.
    stored: [Option<Fingerprint>; RUN],
    /// The peers that have confirmed that whole run, if they are enough by themselves, and what they show. A holder's
    /// ballot plays no part in that, so it is the same for each key.
    confirmed: Option<(Holders, Finding)>,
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
        Some(Voters { places, answers, are_awaited, stored: [None; RUN], confirmed: None })
    }

    /// Does what the keys of a run have in common. The first has the index `first`.
    pub(super) fn begin_run(
        &self,
        cx: Context,
        pass: &Pass,
        voters: &mut Voters,
        first: usize,
        run: &[Wanted],
    ) {
        if voters.are_awaited {
            return;
        }
        let may_end = |at: &usize| {
            matches!(run[*at].stage, Stage::Asking) && self.at_hand(first + at, &run[*at]).is_some()
        };
        let places = Vec::from_iter((0..run.len()).filter(may_end));
        pass.prefetch(places.iter().map(|at| run[*at].id));
        let found = pass.books().stored(cx.host, places.iter().map(|at| run[*at].id));
        voters.stored = [None; RUN];
        places.into_iter().zip(found).for_each(|(at, it)| voters.stored[at] = Some(it));

        let confirmation = |(place, answer): (&Option<usize>, &Answer)| {
            let tops = Some(&self.heard[(*place)?].tops).filter(|it| it.confirms(first))?;
            let (top, state) = tops.get(first);
            Some(Answer { top, state, ..*answer })
        };
        let all =
            Vec::from_iter(voters.places.iter().zip(&voters.answers).filter_map(confirmation));
        let finding = all.first().and_then(|it| find_final(cx.view.faults(), &all, it.top));
        voters.confirmed =
            finding.map(|found| (all.iter().map(|it| it.member as u16).collect(), found));
    }

    /// The expected write, if the replica holds it or has fetched it. Its ballot is its true one or lower.
    fn at_hand(&self, index: usize, key: &Wanted) -> Option<Rank> {
        let expected = self.question.expected.as_ref()?[index];
        let mut known = key.fetched.iter().map(|it| it.rank()).chain([key.before?.candidate()]);
        known.find(|it| it.fingerprint == expected && !it.is_absent())
    }

    pub(super) fn judge_usual(
        &self,
        cx: Context,
        pass: &mut Pass,
        Voters { places, answers, are_awaited, stored, confirmed }: &mut Voters,
        (index, key): (usize, &mut Wanted),
    ) -> Option<Stage> {
        let (faults, expected) = (cx.view.faults(), self.question.expected.as_ref()?[index]);
        let before = key.before.filter(|it| !it.is_open && !pass.is_unreadable(&key.id))?;
        if *are_awaited {
            return Some(Stage::Asking);
        }
        if confirmed.is_none() {
            for (answer, place) in answers.iter_mut().zip(places) {
                let own = (before.top.rank, before.top.state);
                (answer.top, answer.state) = place.map_or(own, |at| self.heard[at].tops.get(index));
            }
        }
        let Some(rank) = self.at_hand(index, key) else {
            (key.tried.is_empty() && expected != Fingerprint::ABSENT).then_some(())?;
            if let Some((holders, _)) = confirmed {
                return Stage::fetching(cx, self.namespace(), Holders::from_slice(holders));
            }
            let holders = || answers.iter().filter(|it| it.top.fingerprint == expected);
            find_final(faults, answers, holders().next()?.top)?;
            return key.fetch_from(cx, self.namespace(), holders().map(|it| it.member));
        };
        let shared = confirmed.as_ref().map(|(_, finding)| *finding);
        let finding = shared.or_else(|| find_final(faults, answers, rank))?;
        let own = Own::by_fingerprint(pass, key.id, stored[index % RUN]?);
        if own.filter(|own| key.began_with(own))?.adopt(cx, pass, key, rank, finding) {
            self.question.note_stored(index);
        }
        Some(Stage::Ended)
    }
}
