//! One namespace with many sessions, against the queues and budgets that all namespaces share.

use quorate_member::Tuning;
use quorate_protocol::audit::{Challenge, MAX_CHALLENGES};
use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::messages::{Ask, Round};
use quorate_protocol::limits::Limits;
use quorate_protocol::record::{Key, MAX_VALUE};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::group::{Caller, Group, LONG_AGO, id};
use crate::passes::write;
use crate::writes;
use crate::writes::Writer;

/// A counter that replicas take for some seconds after [`crowd_and_neighbour`].
const LATER: u64 = LONG_AGO;
const SESSIONS: usize = 100;
const VALUE: usize = 64 << 10;
const SMALL_BUDGET: usize = 1 << 20;

fn put(writer: &Writer, key: usize, length: usize) -> Request {
    let ballot = writes::ballot(LATER);
    writer.write(writes::item(id(key), ballot, vec![7; length]))
}

fn get(key: usize) -> Request {
    writes::read(1, id(key))
}

fn has_value(replies: &[Reply]) -> bool {
    replies.iter().any(|reply| writes::value(reply).is_some())
}

fn with_small_budgets() -> Group {
    let limits =
        Limits { turn_record_bytes: SMALL_BUDGET, cold_bytes: SMALL_BUDGET, ..Limits::default() };
    Group::tuned(Tuning { max_staged_bytes: SMALL_BUDGET, limits, ..Tuning::default() })
}

/// Two namespaces have stored key 0 long ago, and the first also has a small value for each later session.
/// It has many sessions to member 0, and the second has one.
fn crowd_and_neighbour(group: &mut Group, length: usize) -> (Vec<Caller>, Caller) {
    let [crowd, neighbour] = [1, 2].map(|namespace| group.writer(namespace));
    let item = |key, length| writes::item(id(key), writes::ballot(1), vec![7; length]);
    for member in 0..4 {
        assert!(
            write(group, &crowd, member, item(0, length))
                && write(group, &neighbour, member, item(0, 10))
        );
        let caller = crowd.call(group, member);
        group.send(caller, crowd.write_all((1..SESSIONS).map(|key| item(key, 10)).collect()));
    }
    group.run(LONG_AGO);
    let callers: Vec<Caller> = (0..SESSIONS).map(|_| crowd.call(group, 0)).collect();
    let other = neighbour.call(group, 0);
    group.run(2 * SECOND);
    group.replies(other);
    (callers, other)
}

/// The most bytes of records that member 0 reads in one of the next turns, counting what it has read
/// since `before`.
fn most_read_in_a_turn(group: &mut Group, mut before: usize, turns: usize) -> usize {
    let turn = |_| {
        group.run(MILLISECOND);
        let now = group.disks[0].bytes_read();
        now - std::mem::replace(&mut before, now)
    };
    (0..turns).map(turn).max().unwrap()
}

#[test]
fn audits_read_little_in_a_turn_and_hold_up_no_other_namespace() {
    let mut group = Group::new();
    let (crowd, other) = crowd_and_neighbour(&mut group, MAX_VALUE);
    let challenges = vec![Challenge { id: id(0), vote: Digest([0; 24]) }; MAX_CHALLENGES];
    let audit = Request::Audit { request: 1, challenges };
    let before = group.disks[0].bytes_read();
    for &caller in &crowd[..2] {
        (0..4).for_each(|_| group.send(caller, audit.clone()));
    }
    group.send(other, audit);
    let most = most_read_in_a_turn(&mut group, before, 50);
    assert!(most <= 2 * MAX_VALUE, "it read {} MiB in a turn", most >> 20);

    let is_answered = |group: &mut Group, caller| {
        group.replies(caller).iter().any(|reply| {
            matches!(reply, Reply::Audited { testimonies, .. }
                if testimonies.iter().flatten().count() == MAX_CHALLENGES)
        })
    };
    assert!(is_answered(&mut group, other));
    group.run(2 * SECOND);
    assert!(crowd[..2].iter().all(|&caller| is_answered(&mut group, caller)));
}

/// To show a header, the replica reads and hashes the whole write.
#[test]
fn small_requests_read_a_bounded_amount_in_a_turn() {
    let mut group = with_small_budgets();
    let (crowd, _) = crowd_and_neighbour(&mut group, VALUE);
    let header = Request::Ask(id(0), Ask::Read { round: Round(1), wants_value: false });
    let rival = group.writer(1).write(writes::item(id(0), writes::ballot(1), "rival"));
    for (request, least) in
        [(header, 1), (writes::prepare(id(0), writes::ballot(LATER), 0), 0), (rival, 0)]
    {
        let before = group.disks[0].bytes_read();
        crowd.iter().for_each(|&caller| group.send(caller, request.clone()));
        let most = most_read_in_a_turn(&mut group, before, 10);
        assert!((least..2 * SMALL_BUDGET).contains(&most), "{most} bytes for {request:?}");
    }
}

#[test]
fn a_crowd_of_readers_leaves_room_in_a_turn_for_another_namespace() {
    let mut group = with_small_budgets();
    let (crowd, other) = crowd_and_neighbour(&mut group, VALUE);
    crowd.iter().for_each(|&caller| group.send(caller, get(0)));
    group.send(other, get(0));
    assert!(has_value(&group.replies(other)));
    assert!(!has_value(&group.replies(crowd[SESSIONS - 1])), "the budget was never reached");
}

#[test]
fn a_crowd_of_cold_reads_leaves_room_and_a_turn_for_another_namespace() {
    let limits = Limits { cold_bytes: SMALL_BUDGET / 8, cold_reads: 1, ..Limits::default() };
    let mut group = Group::tuned(Tuning { limits, ..Tuning::default() });
    let (crowd, other) = crowd_and_neighbour(&mut group, 10);
    // Reads of one key would share a wait, and make no queue.
    group.disks[0].stall(true);
    crowd.iter().enumerate().for_each(|(key, &caller)| group.send(caller, get(key)));
    group.send(other, get(0));
    group.run(MILLISECOND);
    group.disks[0].stall(false);
    group.run(2 * MILLISECOND);
    assert!(has_value(&group.replies(other)));
    assert!(!has_value(&group.replies(crowd[30])), "the crowd's queue was short");
}

/// Member 0's disk is slow, and the crowd's writes fill all the room that it is given.
fn flood_writes(group: &mut Group, crowd: &[Caller]) {
    group.commit_time = SECOND / 2;
    let writer = group.writer(1);
    for (key, &caller) in crowd.iter().enumerate() {
        group.send(caller, put(&writer, key + 1, VALUE));
    }
    let last = group.answers(crowd[SESSIONS - 1]);
    assert!(matches!(last.last(), Some(Reply::Refused { .. })), "{last:?}");
}

#[test]
fn a_crowd_of_writers_leaves_room_for_the_writes_of_another_namespace() {
    let mut group = with_small_budgets();
    let (crowd, other) = crowd_and_neighbour(&mut group, 10);
    let neighbour = group.writer(2);

    flood_writes(&mut group, &crowd);
    group.send(other, put(&neighbour, 1, 10));

    group.run(2 * SECOND);
    let replies = group.answers(other);
    assert!(matches!(replies[..], [Reply::Voted(_)]), "{replies:?}");
}

#[test]
fn a_crowd_of_writers_does_not_stop_repair() {
    let mut group = with_small_budgets();
    let (crowd, _) = crowd_and_neighbour(&mut group, 10);
    let (flooder, neighbour) = (group.writer(1), group.writer(2));
    let elsewhere = neighbour.call(&mut group, 1);
    group.send(elsewhere, put(&neighbour, 1, 10));
    group.commit_time = 100 * MILLISECOND;
    // Each commit is large, and the next is sent as it begins.
    for key in 0..200 {
        group.send(crowd[key % SESSIONS], put(&flooder, key + 1, VALUE));
        group.run(10 * MILLISECOND);
    }
    let key = Key { namespace: neighbour.namespace, id: id(1) };
    assert!(group.disks[0].top(&key).is_some());
}
