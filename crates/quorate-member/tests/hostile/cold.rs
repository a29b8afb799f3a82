//! A replica whose records are on the disk and not in memory.

use quorate_protocol::formats::messages::{Ask, Tell, Verdict};
use quorate_protocol::map::SlotSet;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Refusal, Reply, Request};

use crate::group::{Caller, Group, LONG_AGO, id, key};
use crate::passes::{held, put, write};
use crate::writes;
use crate::writes::{Writer, read};

/// Member 0 holds key 0 with counter 5, and its disk has stalled.
fn stalled() -> (Group, Writer, Caller) {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 5))));
    group.run(LONG_AGO);
    let caller = writer.call(&mut group, 0);
    group.replies(caller);
    group.disks[0].stall(true);
    (group, writer, caller)
}

/// The ids or rounds of the requests that have been answered, in rising order. A batch's is 1.
fn answered(group: &mut Group, caller: Caller) -> Vec<u64> {
    let number = |reply: &Reply| match reply {
        Reply::Tell { tell: Tell::Shown(round, _), .. } => Some(round.0),
        Reply::Voted(_) => Some(1),
        _ => reply.request(),
    };
    let mut numbers = Vec::from_iter(group.replies(caller).iter().filter_map(number));
    numbers.sort_unstable();
    numbers
}

#[test]
fn a_cold_read_holds_up_nothing_else() {
    let (mut group, writer, caller) = stalled();
    group.send(caller, read(10, id(0)));
    group.send(caller, writes::lookup(11, vec![id(0)], 0));
    group.send(caller, read(12, id(1)));
    group.send(caller, writer.write(put(2, group.now)));
    assert_eq!(answered(&mut group, caller), [1, 11, 12]);
    assert_eq!(group.disks[0].waits(), 0);

    group.disks[0].stall(false);
    let answers = group.answers(caller);
    assert_eq!(Vec::from_iter(answers.iter().map(writes::value)), [Some(&b"value"[..])]);
}

#[test]
fn a_record_that_never_comes_is_waited_for_in_the_end() {
    let (mut group, _, caller) = stalled();
    group.send(caller, read(10, id(0)));
    group.run(2 * SECOND);
    assert_eq!(answered(&mut group, caller), [10]);
}

/// Each request would otherwise take a place at the disk, and begin its patience anew.
#[test]
fn requests_for_one_record_share_one_wait() {
    let (mut group, _, caller) = stalled();
    (0..3000).for_each(|request| group.send(caller, read(request, id(0))));
    group.run(200 * MILLISECOND);
    assert_eq!(answered(&mut group, caller), Vec::from_iter(0..3000));
}

#[test]
fn a_flood_of_cold_reads_is_shed_and_starves_no_other_session() {
    let (mut group, writer, flooder) = stalled();
    let other = writer.call(&mut group, 0);
    (0..5000).for_each(|request| group.send(flooder, read(request, id(0))));
    group.send(other, read(10, id(0)));
    let is_shed = |reply: &&Reply| writes::refused(reply) == Some(Refusal::Overloaded);
    let shed = group.replies(flooder).iter().filter(is_shed).count();
    assert!((900..1000).contains(&shed), "{shed}");

    group.disks[0].stall(false);
    group.run(100 * MILLISECOND);
    assert_eq!(answered(&mut group, flooder).len(), 5000 - shed);
    assert_eq!(answered(&mut group, other), [10]);
}

#[test]
fn a_write_reads_no_top() {
    let (mut group, writer, caller) = stalled();
    let counter = group.now;
    group.send(caller, writes::prepare(id(0), writes::ballot(counter), 0));
    assert!(group.replies(caller).iter().any(writes::is_promise));
    group.send(caller, writer.write(put(0, counter)));
    assert!(group.replies(caller).iter().any(writes::is_vote));
    assert_eq!(group.disks[0].waits(), 0);
}

#[test]
fn a_false_parent_does_not_let_a_lower_write_in() {
    let (mut group, writer, caller) = stalled();
    let mut lower = put(0, 2);
    lower.1.header.trail = [writer.hash(put(0, 5)).rank().fingerprint].into_iter().collect();
    group.send(caller, writer.write(lower));
    group.run(10 * MILLISECOND);
    group.disks[0].stall(false);
    group.run(SECOND);
    let verdicts = Vec::from_iter(group.answers(caller).iter().map(writes::verdict));
    assert_eq!(verdicts, [Some((2, Verdict::Preempted))]);
    assert_eq!(held(&group, 0, 0), Some(5));
}

#[test]
fn a_cold_feed_holds_up_nothing() {
    let (mut group, _, caller) = stalled();
    let slots = SlotSet::from_fn(|_| true);
    group.send(
        caller,
        Request::List {
            request: 10,
            slots,
            cursor: Default::default(),
            with_fingerprints: false,
            since: Default::default(),
        },
    );
    group.send(caller, writes::lookup(11, vec![id(0)], 0));
    group.run(20 * MILLISECOND);
    assert_eq!(answered(&mut group, caller), [11]);
    assert_eq!(group.disks[0].waits(), 0);

    group.disks[0].stall(false);
    group.run(SECOND);
    let replies = group.replies(caller);
    let [Reply::Listed { request: 10, ids, more: false, .. }] = &replies[..] else {
        panic!("{replies:?}")
    };
    assert_eq!(*ids, [id(0)]);
    assert_eq!(group.disks[0].waits(), 0);
}

/// Each would otherwise hold the key for a whole turn, with no writer left to end that.
#[test]
fn a_prepare_that_is_released_while_it_waits_for_the_disk_takes_no_turn() {
    let (mut group, writer, known) = stalled();
    group.commit_time = 10 * MILLISECOND;
    let newcomer = writer.sibling(key(50));
    let unknown = newcomer.connect(&mut group, 0);
    for (key, writer, caller) in [(0, &writer, known), (1, &newcomer, unknown)] {
        let first = group.now + 2 * SECOND;
        let prepare = |counter| writes::prepare(id(key), writes::ballot(counter), 2 * SECOND);
        let leave = Request::Ask(id(key), Ask::Leave(writes::ballot(first)));
        for request in [writer.ceiling(1, first + 2), prepare(first), leave, prepare(first + 1)] {
            group.send(caller, request);
        }
        group.run(50 * MILLISECOND);
        let last = group.answers(caller).pop().unwrap();
        assert_eq!(writes::verdict(&last), Some((first + 1, Verdict::Promised)));
    }
}
