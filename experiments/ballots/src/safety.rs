//! What a finished history must satisfy.

use crate::context::Context;
use crate::history::{Call, Outcome, Reliance};
use crate::linearize::{Leftover, is_linearizable};
use crate::scenario::{Plot, Scenario};
use crate::signed::{ABSENT, Time, Value, Write};

pub fn check(plot: &Plot, cx: &Context) -> Result<(), &'static str> {
    if plot.era_completed.is_some_and(|completed| has_old_write_surfaced(plot, completed, cx)) {
        return Err("WRONG: a write of an old era surfaced after the horizon had passed it");
    }
    if cx.history.lacks_certificate {
        return Err("WRONG: a call was saved without 2f+1 votes");
    }
    if plot.era_began.is_none() && has_origin_changed(cx) {
        return Err("WRONG: one value was read with two origins");
    }
    let is_right = match (plot.scenario, plot.era_began) {
        (Scenario::Restore, Some(restored)) => is_restore_right(plot, restored, cx),
        (Scenario::Theft, _) => {
            plot.era_completed.is_none_or(|completed| is_right_after_theft(plot, completed, cx))
        }
        (_, upgraded) => is_linearizable(&cx.history.calls, &[None], &[], upgraded.unwrap_or(0)),
    };
    is_right.then_some(()).ok_or("WRONG: the history is not linearizable")
}

fn has_origin_changed(cx: &Context) -> bool {
    let decided =
        Vec::from_iter(cx.history.calls.iter().filter_map(|call| decided_write(call, cx)));
    decided.iter().any(|a| {
        decided.iter().any(|b| a.value.is_some() && a.value == b.value && a.origin != b.origin)
    })
}

/// The write on whose strength a call returned a value or was saved.
pub fn decided_write<'a>(call: &Call, cx: &'a Context) -> Option<&'a Write> {
    let last = cx.history.reliances.iter().rfind(|it| it.call == call.number)?;
    matches!(call.outcome, Outcome::Read(_) | Outcome::Saved(_)).then(|| cx.write(last.write))
}

/// Later calls may meet one write of the old eras, which was signed in time, and not once they have found none.
fn has_old_write_surfaced(plot: &Plot, completed: Time, cx: &Context) -> bool {
    let began = |it: &Reliance| cx.history.calls[it.call].began;
    let is_late_and_old =
        |it: &&Reliance| began(it) > completed && cx.ballot(it.write) < plot.new_era;
    let old = Vec::from_iter(cx.history.reliances.iter().filter(is_late_and_old));
    old.iter().filter(|it| it.write != ABSENT).any(|it| {
        let conflicts = |other: &&Reliance| match other.write {
            ABSENT => other.at < began(it) && cx.write(it.write).value_at(other.at).is_some(),
            write => write != it.write,
        };
        it.write >= plot.signed_by_then || old.iter().any(conflicts)
    })
}

/// The key restarts at or after the last write that was saved before the oldest copy. One erased write may surface.
/// A key that was dropped above a lowered horizon may also restart at any copy's top, or at a write above the floor.
fn is_restore_right(plot: &Plot, restored: Time, cx: &Context) -> bool {
    let (before, after): (Vec<Call>, Vec<Call>) =
        cx.history.calls.iter().partition(|call| call.began < restored);
    let saved = before
        .iter()
        .filter(|call| call.ended < plot.oldest_copy)
        .filter_map(|call| decided_write(call, cx));
    let least = saved.map(|write| write.ballot).max().unwrap_or_default();
    let is_on_a_copy =
        |write: &Write| plot.copies.iter().flatten().any(|it| cx.ballot(it.top) == write.ballot);
    let may_return = |write: &Write| {
        plot.lowered_floor.is_some_and(|floor| write.ballot >= floor || is_on_a_copy(write))
    };
    let is_older =
        |write: &Write| write.call.is_none_or(|call| cx.history.calls[call].began < restored);
    let values = values(
        cx.signed.writes.iter().filter(|it| is_older(it) && (it.ballot >= least || may_return(it))),
    );
    is_linearizable(&before, &[None], &[], 0)
        && is_linearizable(&after, &values.clone(), &[Leftover { values, ended: restored }], 0)
}

/// The key may start with any value. Only writes that earlier honest calls signed in the new era may change it unasked.
fn is_right_after_theft(plot: &Plot, completed: Time, cx: &Context) -> bool {
    let after =
        Vec::from_iter(cx.history.calls.iter().copied().filter(|call| call.began > completed));
    let leftovers =
        cx.signed.writes.iter().filter(|write| write.ballot >= plot.new_era).filter_map(|write| {
            let call = cx.history.calls[write.call?];
            (call.began < completed)
                .then(|| Leftover { values: vec![write.value], ended: call.ended })
        });
    is_linearizable(
        &after,
        &values(cx.signed.writes[..plot.signed_by_then].iter()),
        &Vec::from_iter(leftovers),
        0,
    )
}

fn values<'a>(writes: impl Iterator<Item = &'a Write>) -> Vec<Option<Value>> {
    let mut values = Vec::from_iter(writes.map(|write| write.value));
    values.sort_unstable();
    values.dedup();
    values
}
