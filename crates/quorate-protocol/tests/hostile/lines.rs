//! Crowds on one key: what moves the deadline of an update in line, and which puts are checked.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use quorate_protocol::client::{Cause, Event, Operation, Output};
use quorate_protocol::proposal::{Ballot, Proposal};
use quorate_protocol::record::Key;
use quorate_protocol::replica;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Notice, Prepare, Reply, Request, RequestId, Want};

use crate::group::{self, Caller, Group, id};
use crate::wired::{STEP, Wired};
use crate::writes;

const UPDATE: u64 = 1;
const TURN: Micros = SECOND / 10;

/// Runs an update behind 8 s of older turns. Notices come only from the first `tellers` members,
/// and member 0 makes up more. Returns how the update ended, and in which second.
fn wait_in_line(timeouts: RangeInclusive<Micros>, tellers: usize) -> (Result<(), Cause>, Micros) {
    let mut group = Group::new();
    let writer = group.writer(1);
    let rivals = [0, 1, 2, 3].map(|member| writer.call(&mut group, member));
    for rival in rivals {
        (1..=8 * SECOND / TURN).for_each(|time| prepare(&mut group, rival, time));
    }
    update(group, timeouts, |group, member, waiting, replies| {
        answer_notices(group, rivals[member]);
        replies.retain(|reply| member < tellers || !matches!(reply, Reply::Notice { .. }));
        let made_up = waiting.filter(|_| member == 0);
        replies.extend(made_up.map(|request| Reply::Notice { request, notice: Notice::Moving }));
    })
}

/// Runs an update. `tamper` is given the group, a member, the prepare under way, and its replies.
fn update(
    mut group: Group,
    timeouts: RangeInclusive<Micros>,
    mut tamper: impl FnMut(&mut Group, usize, Option<RequestId>, &mut Vec<Reply>),
) -> (Result<(), Cause>, Micros) {
    let began = group.now;
    let (mut client, callers) = group::connected_client(&mut group);
    let update = Operation::Update(Box::new(|_| Some(vec![1])));
    let deadlines = began + timeouts.start()..=began + timeouts.end();
    client.submit_patiently(group.clock(), UPDATE, id(1), update, deadlines);

    let mut waiting = None;
    while group.now < began + 60 * SECOND {
        let mut outputs = Vec::new();
        client.poll(group.clock(), &mut outputs);
        for output in outputs {
            match output {
                Output::Send(_, Request::Hello { .. }) => {}
                Output::Send(node, request) => {
                    waiting = request.id().filter(|_| matches!(request, Request::Prepare { .. }));
                    let caller = callers.iter().find(|caller| group.node(caller.0) == node);
                    group.send(*caller.unwrap(), request);
                }
                Output::Done(UPDATE, result) => {
                    let result = result.map(drop).map_err(|failure| failure.cause);
                    return (result, (group.now - began) / SECOND);
                }
                _ => {}
            }
        }
        for (member, &caller) in callers.iter().enumerate() {
            let mut replies = group.replies(caller);
            tamper(&mut group, member, waiting, &mut replies);
            for reply in replies {
                client.handle(group.clock(), Event::Reply(group.node(member), reply));
            }
        }
    }
    panic!("the update never ended");
}

#[test]
fn an_update_outlasts_its_timeout_while_the_line_moves() {
    assert_eq!(wait_in_line(5 * SECOND..=30 * SECOND, 4), (Ok(()), 8));
}

#[test]
fn a_callers_latest_deadline_holds_in_a_line_that_moves() {
    for latest in [5, 7] {
        let ended = wait_in_line(5 * SECOND..=latest * SECOND, 4);
        assert!(matches!(ended, (Err(Cause::Deadline { .. }), second) if second == latest));
    }
}

#[test]
fn a_liars_notices_move_no_deadline() {
    let ended = wait_in_line(5 * SECOND..=30 * SECOND, 1);
    assert!(matches!(ended, (Err(Cause::Deadline { .. }), 5)), "{ended:?}");
}

fn prepare(group: &mut Group, caller: Caller, time: Micros) {
    let (ballot, want) = (Ballot { time, proposer: 0 }, Want::Fingerprint);
    let prepare = Prepare { id: id(1), ballot, want, turn: TURN as u32, pursuit: None };
    group.send(caller, Request::Prepare { request: time, prepare });
}

/// Keeps the places of the caller's prepares, as a running client does. Returns its replies.
fn answer_notices(group: &mut Group, caller: Caller) -> Vec<Reply> {
    let replies = group.heard(caller);
    for reply in &replies {
        if let &Reply::Notice { request: time, .. } = reply {
            group
                .send(caller, Request::Waiting { id: id(1), ballot: Ballot { time, proposer: 0 } });
        }
    }
    replies
}

#[test]
fn a_paused_crowd_holds_up_a_line_for_seconds_and_not_for_a_turn_each() {
    let mut group = Group::new();
    let writer = group.writer(1);
    for member in 0..4 {
        let paused = writer.call(&mut group, member);
        (1..=600).for_each(|time| prepare(&mut group, paused, time));
    }
    let ended = update(group, 5 * SECOND..=5 * SECOND, |_, _, _, _| {});
    assert!(matches!(ended, (Ok(()), _)), "the crowd held the update up: {ended:?}");
}

/// Lines up a high ballot, and then lower ones for four seconds of turns, one every `gap`. Returns
/// whether the high one is promised within three seconds.
fn is_served_beside_rivals(gap: Micros) -> bool {
    const HIGH: Micros = 1000;
    let mut group = Group::new();
    let writer = group.writer(1);
    let (rivals, ahead) = (writer.call(&mut group, 0), writer.call(&mut group, 0));
    prepare(&mut group, rivals, 1);
    group.run(TURN / 2);
    prepare(&mut group, ahead, HIGH);
    let mut heard = Vec::new();
    let mut run = |group: &mut Group, time| {
        for _ in 0..time / MILLISECOND {
            group.run(MILLISECOND);
            answer_notices(group, rivals);
            heard.extend(answer_notices(group, ahead));
        }
    };
    for time in 2..40 {
        prepare(&mut group, rivals, time);
        run(&mut group, gap);
    }
    run(&mut group, 3 * SECOND - 38 * gap);
    heard.iter().any(|reply| matches!(reply, Reply::Promised { .. }))
}

#[test]
fn a_ballot_from_a_fast_clock_is_not_overtaken_for_ever() {
    assert!(is_served_beside_rivals(3 * TURN / 4));
}

#[test]
fn waiters_that_a_fast_clock_passes_learn_all_of_its_lead() {
    const HIGH: Micros = 1000;
    let mut group = Group::new();
    let writer = group.writer(1);
    let (rivals, ahead) = (writer.call(&mut group, 0), writer.call(&mut group, 0));
    prepare(&mut group, rivals, 1);
    prepare(&mut group, ahead, HIGH);
    let began = group.now;
    let named = (2..40).find_map(|time| {
        prepare(&mut group, rivals, time);
        group.run(TURN / 2);
        group.replies(rivals).into_iter().find_map(|reply| match reply {
            Reply::Outbid { promised, .. } => Some(promised.time),
            _ => None,
        })
    });
    let present = HIGH + group.now - began;
    assert!(named.is_some_and(|named| (present - TURN..=present).contains(&named)), "{named:?}");
}

#[test]
fn a_burst_of_ballots_is_served_in_their_order() {
    assert!(!is_served_beside_rivals(0));
}

#[test]
fn an_update_outwaits_a_slow_member_while_a_liar_refuses_every_ballot() {
    outwait_a_slow_member(Group::new());
}

/// Every member offers the proposal to the updating client, whose adoptions are then its rivals.
#[test]
fn adopters_do_not_starve_an_update_that_waits_for_a_slow_member() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let Proposal { bid, version, ciphertext, .. } = writer.proposal(id(1), vec![0].into());
    let accept = writer.write(writes::item(id(1), version, Some(bid), ciphertext));
    for member in 0..4 {
        let caller = writer.call(&mut group, member);
        group.send(caller, accept.clone());
        group.replies(caller);
        group.tell(member, replica::Event::Closed(caller.1));
    }
    group.run(2 * SECOND);
    outwait_a_slow_member(group);
}

#[track_caller]
fn outwait_a_slow_member(group: Group) {
    let (promised, mut held) = (Ballot::highest_at(Micros::MAX), VecDeque::new());
    let ended = update(group, 30 * SECOND..=30 * SECOND, |group, member, _, replies| {
        for reply in replies.iter_mut().filter(|_| member == 0) {
            match reply {
                &mut Reply::Promised { request, .. } => {
                    *reply = Reply::Outbid { request, promised, ceiling: None }
                }
                Reply::Written { outbid, .. } => *outbid = vec![(0, promised)],
                _ => {}
            }
        }
        if member == 1 {
            held.extend(replies.drain(..).map(|reply| (group.now + SECOND / 2, reply)));
            while let Some((_, reply)) = held.pop_front_if(|(due, _)| *due <= group.now) {
                replies.push(reply);
            }
        }
    });
    assert_eq!(ended.0, Ok(()));
}

/// Sends one member a put of one key at each counter, from a session each, and spoils the signature
/// of `forged`. Returns who got a vote, and the counter that the member then holds.
fn put_together(counters: [u64; 3], forged: u64) -> ([bool; 3], u64) {
    let mut group = Group::new();
    let writer = group.writer(1);
    let callers = counters.map(|counter| {
        let version = writes::version(counter);
        let item = writes::record(id(1), version, vec![1]);
        let (caller, mut write) = (writer.call(&mut group, 0), writer.write(item));
        if let (true, Request::Write { batch, .. }) = (counter == forged, &mut write) {
            Arc::make_mut(batch).signature.0[40] ^= 1;
        }
        group.send(caller, write);
        caller
    });
    let is_vote = |reply: &Reply| matches!(reply, Reply::Written { .. });
    let voted = callers.map(|caller| group.replies(caller).iter().any(is_vote));
    let held = group.disks[0].record(&Key { namespace: writer.namespace, id: id(1) });
    (voted, held.unwrap().unwrap().version.counter)
}

#[test]
fn a_forged_put_stands_in_for_no_lower_one() {
    assert_eq!(put_together([1, 3, 2], 3), ([true, false, true], 2));
}

#[test]
fn a_put_that_is_outranked_gets_its_vote_unless_it_is_forged_and_is_not_stored() {
    assert_eq!(put_together([1, 3, 2], 2), ([true, true, false], 3));
}

/// A rival beside the members takes a new ballot at every step, and learns leads as a client does.
/// So each ballot that the distant client takes from its clock is old when it arrives.
#[test]
fn a_distant_client_gets_turns_beside_a_near_one_and_their_ballots_stay_near_the_clock() {
    let mut wired = Wired::new_at(5 * STEP);
    let writer = wired.group.writer(1);
    let rival = Vec::from_iter((0..4).map(|member| writer.call(&mut wired.group, member)));
    let mut lead = 0;
    for _ in 0..50 {
        wired.submit(1, Operation::Update(Box::new(|_| Some(vec![1]))));
        while wired.ended.is_empty() {
            let wall = wired.group.clock().wall;
            let (ballot, want) = (Ballot { time: wall + lead, proposer: 0 }, Want::Fingerprint);
            let prepare = Prepare { id: id(1), ballot, want, turn: 1, pursuit: None };
            for &caller in &rival {
                wired.group.send(caller, Request::Prepare { request: wall, prepare });
                for reply in wired.group.replies(caller) {
                    if let Reply::Outbid { promised, .. } = reply {
                        lead = lead.max((promised.time + 1).saturating_sub(wall));
                    }
                }
            }
            wired.run(STEP);
        }
        assert_eq!(wired.finish(1).err(), None);
    }
    assert!(lead < SECOND / 4, "{lead}");
}
