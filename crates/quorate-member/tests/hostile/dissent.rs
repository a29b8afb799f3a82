//! What one member's word about a key costs a write that the others carry.

use quorate_engine::client::{Decision, Operation, Replacement, Write};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::messages::{Ask, Tell, Verdict};
use quorate_protocol::formats::write::Flags;
use quorate_protocol::record::Id;
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::{Reply, Request};

use crate::wired::{STEP, Wired};

fn warmed() -> Wired {
    let mut wired = Wired::new();
    wired.perform(1000, Operation::put(vec![]));
    wired
}

/// The prepares or writes in a request.
fn ballots(request: Request) -> Vec<(Id, Ballot)> {
    match request {
        Request::Lookup { lookup, .. } => {
            lookup.reads.iter().filter_map(|id| Some((*id, lookup.prepare?.ballot))).collect()
        }
        Request::Write { batch, .. } => {
            batch.writes.iter().map(|(id, write)| (*id, write.header.ballot)).collect()
        }
        _ => Vec::new(),
    }
}

fn preempt(wired: &mut Wired, member: usize, (id, ballot): (Id, Ballot)) {
    let tell = Tell::Verdict { ballot, verdict: Verdict::Preempted, tail: ballot, shown: None };
    wired.hear(member, Reply::Tell { id, tell, clock: wired.group.clock().wall });
}

#[test]
fn a_liars_verdicts_give_unopposed_writes_no_work() {
    let mut wired = warmed();
    let (before, mut lies) = (wired.client.counters().reviews, 0);
    wired.is_lost = |member, it| member == 0 && !ballots(it.clone()).is_empty();
    (0..100).for_each(|key| wired.submit(key, Operation::put(vec![])));
    while wired.ended.len() < 100 {
        wired.run(STEP);
        for refused in wired.last_lost.take().into_iter().flat_map(ballots) {
            preempt(&mut wired, 0, refused);
            lies += 1;
        }
    }
    assert!(wired.ended.values().all(Result::is_ok) && lies >= 200, "{lies}");
    let reviews = wired.client.counters().reviews - before;
    assert!(reviews < 50, "{reviews}");
}

#[test]
fn a_write_that_one_member_refuses_beside_a_silent_one_is_made_again() {
    let mut wired = warmed();
    wired.is_lost = |member, it| member < 2 && matches!(it, Request::Write { .. });
    wired.submit(1, Operation::put(vec![]));
    while wired.last_lost.is_none() {
        wired.run(STEP);
    }
    let refused = ballots(wired.last_lost.take().unwrap())[0];
    preempt(&mut wired, 1, refused);
    wired.is_lost = |member, _| member == 0;
    wired.finish(1).unwrap();
}

#[test]
fn an_offer_is_withdrawn_only_for_a_member_whose_promise_it_has_counted() {
    for (lost, is_withdrawn) in [(3, false), (0, true)] {
        let mut wired = warmed();
        wired.is_lost = |member, it| member == 3 || matches!(it, Request::Ask(_, Ask::Prepare(_)));
        let pending = Write { longest_hold: 2 * SECOND, ..Write::new(|_| Decision::Pending) };
        wired.submit(1, pending.into());
        wired.run(5 * STEP);
        wired.is_lost = |_, it| matches!(it, Request::Ask(_, Ask::Prepare(_)));
        wired.last_lost = None;
        wired.reconnect(lost);
        wired.client.wake(crate::group::id(1));
        wired.run(3 * STEP);
        assert_eq!(wired.last_lost.is_some(), is_withdrawn, "{lost}");
    }
}

#[test]
fn puts_over_flagged_values_stay_in_their_columns_and_others_fetch_nothing() {
    let mut wired = warmed();
    let mut write = |keys: std::ops::Range<usize>, operation: fn() -> Operation| {
        let before = (wired.client.counters().reviews, wired.down.carried);
        keys.clone().for_each(|key| wired.submit(key, operation()));
        keys.for_each(|key| _ = wired.finish(key).unwrap());
        (wired.client.counters().reviews - before.0, wired.down.carried - before.1)
    };
    write(0..200, || {
        let flags = Flags { is_blind: false, is_intent: true };
        Write::new(move |_| {
            Decision::Write(Replacement { flags, ..Replacement::new(vec![1; 300]) })
        })
        .into()
    });
    let put = || Operation::put(vec![2; 1000]);
    let (first, second) = (write(0..100, put).0, write(100..200, put).0);
    assert!(first >= 100 && second < 50, "{first} {second}");
    let bytes = (0..20).map(|_| write(0..200, put).1).last().unwrap();
    assert!(bytes < 200 * 500, "{bytes}");
}
