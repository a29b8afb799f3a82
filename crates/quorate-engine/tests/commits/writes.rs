//! Updates and puts.

use quorate_engine::client::Times;
use quorate_engine::transactions::status::State::{Aborted, Committed, Open};
use quorate_engine::transactions::version::{Body, Change, Version};
use quorate_engine::transactions::writes::UpdateStep::{Answer, DecideParent, Renew, Wait, Write};
use quorate_engine::transactions::writes::{flags, missing, update, version_under};
use quorate_protocol::register::Purpose::{Effect, Housekeeping};
use quorate_protocol::register::{Goal, Parent};

use crate::samples::*;

fn parent(is_decided: bool) -> Parent {
    let (ballot, watermark, is_settled) = (at(70), at(50), is_decided);
    Parent { ballot, write: None, is_decided, is_settled, watermark, missing_under: None }
}

#[test]
fn a_writer_waits_only_for_an_open_entry() {
    let intent = intent();
    for (copy, expected) in [
        (listed(Open), None),
        (listed(Aborted), Some(&intent.old)),
        (listed(Committed), Some(&intent.new)),
        (gone(Committed), Some(&intent.new)),
    ] {
        assert_eq!(version_under(&intent, copy.status.state(SERIAL)), expected);
    }
}

#[test]
fn only_a_callers_unconditional_write_is_blind() {
    let (plain, locked) = (Body::Plain(deleted(1)), Body::Intent(Box::new(intent())));
    let annotated = Body::Plain(Version { annotation: "n".into(), ..deleted(1) });
    for (goal, purpose, body, expected) in [
        (Goal::Overwrite, Effect, &plain, (true, false)),
        (Goal::Overwrite, Housekeeping, &plain, (false, false)),
        (Goal::Update, Effect, &plain, (false, false)),
        (Goal::Update, Housekeeping, &plain, (false, false)),
        (Goal::Overwrite, Effect, &annotated, (true, true)),
        (Goal::Update, Effect, &annotated, (false, true)),
        (Goal::Overwrite, Effect, &locked, (false, true)),
    ] {
        let flags = flags(goal, purpose, body);
        assert_eq!((flags.is_blind, flags.is_intent), expected, "{goal:?} {purpose:?} {body:?}");
    }
}

#[test]
fn an_intent_is_never_dropped() {
    let mut intent = intent();
    (intent.old, intent.new) = (deleted(1), deleted(2));
    let plain = [deleted(1), value(1, "v", Some(9)), value(1, "v", None)].map(Body::Plain);
    assert_eq!(plain.map(|body| body.discard_after(5)), [Some(5), Some(9), None]);
    assert_eq!(Body::Intent(Box::new(intent)).discard_after(5), None);
}

#[test]
fn an_update_minds_its_parents_deadline() {
    let (mortal, lasting) = (value(1, "v", Some(10)), value(1, "v", None));
    let set = |deadline| Some(change("w", deadline));
    let written = |deadline| Write(value(70, "w", deadline), Effect);
    for (is_decided, found, now, change, expected) in [
        (true, &lasting, 5, set(Some(99)), written(Some(99))),
        (false, &lasting, 5, set(None), written(None)),
        (false, &mortal, 5, set(Some(10)), DecideParent(mortal.clone())),
        (true, &mortal, 5, set(Some(10)), written(Some(10))),
        (true, &mortal, 5, Some(Change::default()), Write(deleted(70), Effect)),
        (true, &mortal, 5, set(Some(11)), Renew),
        (true, &mortal, 5, set(None), Renew),
        (false, &mortal, 10, set(None), written(None)),
        (true, &mortal, 5, None, Answer),
        (true, &mortal, 10, None, Write(deleted(1), Housekeeping)),
    ] {
        let step = update(&parent(is_decided), (found, false), time(now), |is_live| {
            assert_eq!(is_live, now < 10);
            change
        });
        assert_eq!(step, expected, "{found:?} at {now}");
    }
    let in_doubt = Times { earlier: 9, later: 10 };
    assert_eq!(update(&parent(true), (&mortal, false), in_doubt, |_| unreachable!()), Wait);
}

#[test]
fn a_failed_comparison_rests_on_no_undecided_parent_or_intent() {
    let found = value(1, "v", None);
    for (is_decided, was_locked) in [(false, false), (true, true)] {
        let step = update(&parent(is_decided), (&found, was_locked), time(0), |_| None);
        assert_eq!(step, Write(found.clone(), Housekeeping));
    }
}

#[test]
fn an_annotation_outlasts_every_write_that_gives_none() {
    let old = Version { annotation: "n".into(), ..value(1, "v", Some(1)) };
    assert_eq!(old.kept(false).annotation, "n");
    assert_eq!(old.changed(at(2), Change::default()).annotation, "n");
    let annotated = Change { annotation: "m".into(), ..Change::default() };
    assert_eq!(old.changed(at(2), annotated).annotation, "m");
}

#[test]
fn a_tombstone_keeps_no_horizon_above_its_ballot() {
    let under =
        |counter| missing(&Parent { missing_under: Some(horizon(counter, 3)), ..parent(true) });
    assert_eq!([5, u64::MAX].map(under), [5, 70].map(|it| Some(Version::missing(horizon(it, 3)))));
    assert_eq!(missing(&parent(true)), None);
}

#[test]
fn a_scripts_time_outlasts_other_writes_whatever_their_clocks_show() {
    let timed = deleted(1).changed(at(2), Change { script_time: Some(5), ..change("v", None) });
    let after = |counter| timed.changed(at(counter), Change::default()).script_time;
    assert_eq!([timed.script_time, after(1_000_000), after(3_000_000)], [Some(5); 3]);
}
