//! What a replica must check, and say first, before it promises or answers.

use std::sync::Arc;

use quorate_protocol::credential::Role;
use quorate_protocol::formats::messages::{Ask, Prepare, Verdict};
use quorate_protocol::record::Fingerprint;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Denial, Lookup, Reply, Request};

use crate::group::{Caller, Group, id, key};
use crate::passes::put;
use crate::writes::{self, Writer};

/// A writer whose credential and ceiling are on the disk of the member that it has called.
fn called() -> (Group, Writer, Caller) {
    let mut group = Group::new();
    let writer = group.writer(1);
    let caller = writer.call(&mut group, 0);
    group.run(10 * MILLISECOND);
    group.heard(caller);
    (group, writer, caller)
}

fn prepare(counter: u64) -> Request {
    writes::prepare(id(0), writes::ballot(counter), SECOND)
}

fn column(counter: u64, patience: u32) -> Request {
    let prepare = Prepare { ballot: writes::ballot(counter), turn: 1_000_000, is_urgent: false };
    let lookup =
        Lookup { reads: vec![id(0)], prepare: Some(prepare), patience, ..Lookup::default() };
    Request::Lookup { request: 7, lookup: Arc::new(lookup), values: (0, 0) }
}

fn is_promise(reply: &Reply) -> bool {
    matches!(reply, Reply::Found { found, .. } if found.fingerprints != [Fingerprint::NO_ANSWER])
        || writes::is_promise(reply)
}

/// The second promise makes the recall void. A writer that heard them the other way round would hand back
/// in vain, and wait for a turn that it has.
#[test]
fn a_recall_precedes_a_later_promise() {
    for again in [prepare(5), column(5, 0)] {
        let (mut group, _, caller) = called();
        [prepare(5), prepare(4), again].into_iter().for_each(|it| group.send(caller, it));
        let answers = group.answers(caller);
        let is_recall = |it| matches!(writes::verdict(it), Some((5, Verdict::Recalled(_))));
        let recall = answers.iter().position(is_recall).unwrap();
        assert!(answers[recall..].iter().any(is_promise), "{answers:?}");
    }
}

#[test]
fn a_leave_does_not_overtake_a_column_that_waits_for_a_commit() {
    let (mut group, writer, caller) = called();
    group.commit_time = 10 * MILLISECOND;
    let leave = Request::Ask(id(0), Ask::Leave(writes::ballot(5)));
    [writer.write(put(1, 1)), column(5, 20_000), leave]
        .into_iter()
        .for_each(|it| group.send(caller, it));
    group.run(50 * MILLISECOND);
    group.heard(caller);
    group.send(caller, prepare(6));
    assert!(group.answers(caller).iter().any(is_promise));
}

#[test]
fn new_bounds_precede_every_kind_of_answer() {
    for request in [writes::read(1, id(0)), writes::lookup(1, Vec::new(), 0), prepare(5)] {
        let (mut group, writer, caller) = called();
        group.send(caller, writer.ceiling(1, 100 * SECOND));
        group.run(10 * MILLISECOND);
        group.send(caller, request);
        let replies = group.replies(caller);
        let [.., Reply::Bounds(bounds), _] = &replies[..] else { panic!("{replies:?}") };
        assert_eq!(bounds[0].1.ceiling, writes::ballot(100 * SECOND));
    }
}

#[test]
fn a_forged_ceiling_or_a_readers_prepare_ends_the_session() {
    let (mut group, writer, caller) = called();
    let mut forged = writer.signed_ceiling(1, 100 * SECOND);
    forged.body.clock += 1;
    let reader = writer.issue(key(50), Role::Reader);
    let [first, second] = [(); 2].map(|()| reader.connect(&mut group, 0));
    for (caller, request) in
        [(caller, Request::Ceiling(forged.into())), (first, prepare(5)), (second, column(5, 0))]
    {
        group.send(caller, request);
        assert_eq!(group.answers(caller), [Reply::Denied(Denial::Violation)]);
    }
}

/// Its writer may have died, or have had its write refused. Once it has signed, it may not leave.
#[test]
fn a_long_turn_holds_up_a_rival_for_only_two_seconds() {
    let (mut group, _, caller) = called();
    group.send(caller, writes::prepare(id(0), writes::ballot(5), 60 * SECOND));
    group.run(2 * SECOND);
    group.heard(caller);
    group.send(caller, prepare(6));
    assert!(group.answers(caller).iter().any(is_promise));
}
