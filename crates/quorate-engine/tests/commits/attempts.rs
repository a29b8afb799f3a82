//! The owner's steps.

use std::collections::BTreeSet;

use quorate_engine::transactions::attempt::AttemptStep::{
    Answer, Commit, Lock, ReadReceipt, Validate,
};
use quorate_engine::transactions::attempt::{Attempt, AttemptStep, Prepared};
use quorate_engine::transactions::cleanup::CleanupStep::{
    Abort, Done, Remove, SaveReceipt, Unlock,
};
use quorate_engine::transactions::resolve::Resolution;
use quorate_engine::transactions::seen::Seen;
use quorate_engine::transactions::status::State::{Aborted, Committed, Open};
use quorate_engine::transactions::status::{AttemptId, Copies, Serial, Status};
use quorate_engine::transactions::version::{Body, Intent, Stamp, Version};

use crate::samples::*;

const ABORTED: AttemptStep = Answer(Resolution::Aborted);
const COMMITTED: AttemptStep = Answer(Resolution::Committed);

fn z(stamp: u64) -> Seen {
    seen(Z, value(stamp, "z", None))
}

/// The attempt renews X, which expires at 30. Y has expired.
fn locking(ballot: u64, own_deadline: Option<u64>) -> Attempt {
    let locked =
        [(X, 30, Some(change("new", None))), (Y, 5, None)].map(|(key, deadline, change)| {
            let version = value(10, "old", Some(deadline));
            (key, Prepared { ballot: at(ballot), version, is_live: change.is_some(), change })
        });
    Attempt::new((ID, &listed(Open)), locked.into(), vec![z(1).premise()], (own_deadline, false))
}

fn validated(own_deadline: Option<u64>, later: Option<Seen>, now: u64) -> Attempt {
    let mut attempt = locking(110, own_deadline);
    [X, Y].into_iter().for_each(|key| attempt.saved_intent(key));
    attempt.validated(&[later], time(now));
    attempt
}

fn committing() -> Attempt {
    validated(None, Some(z(1)), 20)
}

#[test]
fn an_attempt_locks_every_key_then_validates_and_commits() {
    let mut attempt = locking(110, None);
    let [x, y] = [X, Y].map(|key| attempt.intent(key).unwrap().1);
    assert_eq!((x.old, x.new), (value(10, "old", Some(30)), value(110, "new", None)));
    assert_eq!((y.new, y.premises.deadline), (deleted(10), Some(30)));
    assert_eq!(x.premises, y.premises);
    assert_eq!((&x.premises.unlocked[..], x.premises.locks), (&[z(1).premise()][..], 2));
    attempt.saved_intent(X);
    attempt.validated(&[Some(z(1))], time(20));
    assert_eq!(attempt.step(), Lock(&BTreeSet::from([Y])));
    attempt.saved_intent(Y);
    assert_eq!(attempt.step(), Validate(&x.premises));
    attempt.validated(&[Some(z(1))], time(20));
    assert!(attempt.step() == Commit && attempt.cleanup().is_none());
    attempt.saved_commit(listed(Committed), &RESOLVER);
    assert_eq!(attempt.step(), COMMITTED);

    let mut cleanup = attempt.cleanup().unwrap();
    assert!(matches!(cleanup.step(), Unlock(keys, _) if keys.len() == 2));
    [X, Y].into_iter().for_each(|key| cleanup.saved_key(key, at(111)));
    assert_eq!(cleanup.step(), Remove);
}

/// Kvrocks's issue 1298: keys that are renewed together at their deadline are all renewed or all expire.
#[test]
fn validation_fails_past_any_deadline_or_change() {
    for (own_deadline, later, now, expected) in [
        (None, Some(z(1)), 29, Commit),
        (None, Some(z(1)), 30, ABORTED),
        (Some(25), Some(z(1)), 25, ABORTED),
        (None, Some(z(2)), 20, ABORTED),
        (None, Some(Seen { is_live: false, ..z(1) }), 20, ABORTED),
        (None, None, 20, ABORTED),
    ] {
        assert_eq!(validated(own_deadline, later, now).step(), expected);
    }
}

#[test]
fn no_intent_is_sent_above_the_limit() {
    assert!(locking(LIMIT, None).intent(X).is_some());
    let late = locking(LIMIT + 1, None);
    assert_eq!((late.step(), late.intent(X)), (ABORTED, None));
}

#[test]
fn a_preempted_intent_is_sent_again_only_over_the_same_version() {
    let old = value(10, "old", Some(30));
    let under = |id, old: &Version, new: &Version| {
        Body::Intent(Box::new(Intent { id, old: old.clone(), new: new.clone(), ..intent() }))
    };
    let rival = AttemptId { serial: Serial { ballot: at(90), place: 0 }, ..ID };
    let (none, decided) = (Copies::default(), copies(&listed(Open)));
    for (ballot, parent, copies, is_sent) in [
        (120, Body::Plain(old.clone()), &none, true),
        (LIMIT + 1, Body::Plain(old.clone()), &none, false),
        (120, Body::Plain(value(115, "old", Some(30))), &none, false),
        (120, under(ID, &old, &deleted(110)), &none, true),
        (120, under(rival, &deleted(1), &old), &decided, true),
        (120, under(rival, &old, &deleted(115)), &decided, false),
        (120, under(rival, &old, &old), &none, false),
    ] {
        let mut attempt = locking(110, None);
        attempt.prepared_again(X, at(ballot), &parent, copies);
        assert_eq!(attempt.intent(X).map(|it| it.0), is_sent.then_some(at(ballot)), "{parent:?}");
        assert_eq!(attempt.step() == ABORTED, !is_sent);
    }
}

#[test]
fn an_owner_aborts_before_it_rolls_back_and_leaves_a_receipt() {
    let unknown = Answer(Resolution::Unknown);
    for (mut attempt, answer) in [(locking(110, None), ABORTED), (committing(), unknown)] {
        attempt.give_up();
        assert_eq!(attempt.step(), answer);
        let mut cleanup = attempt.cleanup().unwrap();
        assert_eq!(cleanup.step(), Abort);
        cleanup.saved_status(&listed(Aborted));
        assert_eq!(cleanup.step(), Unlock(&BTreeSet::from([X, Y]), at(110)));
        [X, Y].into_iter().for_each(|key| cleanup.saved_key(key, at(111)));
        assert_eq!(cleanup.step(), SaveReceipt);
    }
}

/// CockroachDB's issue 103817: the commit's reply is lost, and a rival finishes the attempt.
#[test]
fn an_owner_whose_entry_is_gone_resolves_its_id() {
    for (stamp, expected) in
        [(Stamp::Missing(horizon(0, 0)), COMMITTED), (Stamp::Written(at(300)), ABORTED)]
    {
        let (mut attempt, mut status) = (committing(), Status::clone(&gone(Committed).status));
        assert!(!status.commit(SERIAL));
        attempt.saved_commit(saved(500, status), &RESOLVER);
        assert_eq!(attempt.step(), ReadReceipt);
        attempt.read_receipt(stamp, &RESOLVER);
        assert_eq!((attempt.step(), attempt.cleanup().unwrap().step()), (expected, Done));
    }
    let mut attempt = committing();
    attempt.saved_commit(listed(Aborted), &RESOLVER);
    assert_eq!(attempt.step(), ABORTED);
}
