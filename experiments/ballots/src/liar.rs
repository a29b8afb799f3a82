//! What liars say. They hold everything that was ever signed, and choose every unsigned field.

use crate::context::Context;
use crate::signed::{ABSENT, Ballot, Horizon};
use crate::tally::{Answer, Claim, Move, Tally};

pub const HIGHEST: Ballot = Ballot::start_of(u8::MAX);

/// An answer that backs the honest one it is made from, and grants the request.
pub fn echo(honest: Answer, map: Move) -> Answer {
    Answer {
        known: Default::default(),
        map,
        is_voting: true,
        is_granted: true,
        seal: HIGHEST,
        ..honest
    }
}

/// A lie for a listener that has heard `heard` so far.
pub fn lie(honest: Answer, heard: &Tally, map: Move, horizon: Horizon, cx: &mut Context) -> Answer {
    let Context { rng, signed, .. } = cx;
    let model =
        if heard.answers.is_empty() || rng.percent(20) { honest } else { rng.pick(&heard.answers) };
    let lowest = heard.answers.iter().map(|it| it.top).min_by_key(|&id| signed.writes[id].ballot);
    let any = rng.recent(signed.writes.len());
    let top = rng.pick(&[
        model.top,
        model.top,
        lowest.unwrap_or(ABSENT),
        lowest.unwrap_or(any),
        any,
        any,
        ABSENT,
    ]);
    let ballot = signed.writes[any].ballot;
    let any_mark = (!signed.marks.is_empty()).then(|| rng.pick(&signed.marks));
    Answer {
        known: heard.known,
        is_voting: rng.percent(90),
        is_granted: rng.percent(95),
        top,
        claim: rng.pick(&[Claim::Final, Claim::Final, Claim::Final, Claim::Copied]),
        accepted_in: rng.pick(&[model.accepted_in, Some(heard.known), Some(Default::default())]),
        marked: rng.pick(&[None, None, any_mark, signed.marks.contains(&top).then_some(top)]),
        has_voted_for_marked: rng.percent(80),
        clock_error: rng.pick(&[0, 0, model.clock_error, -1_000_000, 1_000_000]),
        ceiling: rng.pick(&[Ballot::ZERO, Ballot::ZERO, signed.ceiling]),
        seal: rng.pick(&[HIGHEST, HIGHEST, HIGHEST, model.seal, ballot, ballot.ceiling()]),
        watermark: rng.pick(&[HIGHEST, HIGHEST, model.watermark, Ballot::ZERO]),
        endorsed: rng.pick(&[Ballot::ZERO, Ballot::ZERO, Ballot::ZERO, HIGHEST]),
        horizon: rng.pick(&[Horizon::default(), Horizon::default(), Horizon::default(), horizon]),
        ..echo(model, map)
    }
}
