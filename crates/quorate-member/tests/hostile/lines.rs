//! Crowds on one key: what moves the deadline of an update in line, and which puts are checked.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use quorate_engine::client::{Cause, Event, Operation, Output};
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::messages::{Shown, Tell, Verdict};
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::clients::connected_client;
use crate::group::{Caller, Group, LONG_AGO, id};
use crate::passes::{put, write};
use crate::wired::{STEP, Wired};
use crate::writes;
use crate::writes::Writer;

const UPDATE: u64 = 1;
const TURN: Micros = SECOND / 10;

/// Runs an update behind 8 s of older turns. Only the first `tellers` members show that the line moves,
/// and member 0 makes up more. Returns how the update ended, and in which second.
fn wait_in_line(timeouts: RangeInclusive<Micros>, tellers: usize) -> (Result<(), Cause>, Micros) {
    let mut group = Group::new();
    let mut rivals = line_up(&mut group);
    update(group, timeouts, |group, member, waiting, replies| {
        rivals[member].take_turns(group);
        let made_up = Fingerprint([group.now.to_le_bytes(); 3].as_flattened().try_into().unwrap());
        for reply in replies.iter_mut().filter(|_| member >= tellers) {
            if let Reply::Tell {
                tell: Tell::Verdict { ballot, verdict: Verdict::Queued, .. },
                ..
            } = *reply
            {
                *reply = queued(ballot, Rank::ABSENT);
            }
        }
        let top = Rank { ballot: writes::ballot(group.now), fingerprint: made_up };
        replies.extend(waiting.filter(|_| member == 0).map(|ballot| queued(ballot, top)));
    })
}

/// Has 8 s of turns wait at every member.
fn line_up(group: &mut Group) -> [Rivals; 4] {
    [0, 1, 2, 3].map(|member| {
        let rivals = Rivals::new(group, member);
        (1..=8 * SECOND / TURN).for_each(|counter| prepare(group, rivals.caller, counter));
        rivals
    })
}

fn queued(ballot: Ballot, top: Rank) -> Reply {
    let shown = Some(Box::new(Shown { top, state: State::Final, body: None, proof: None }));
    let tell = Tell::Verdict { ballot, verdict: Verdict::Queued, tail: ballot, shown };
    Reply::Tell { id: id(1), tell, clock: 0 }
}

/// Writers of key 1 at one member. Their turns take [`TURN`] each, and end with a write.
struct Rivals {
    writer: Writer,
    caller: Caller,
    promised: Option<u64>,
    turn_ends: Micros,
}

impl Rivals {
    fn new(group: &mut Group, member: usize) -> Self {
        let writer = group.writer(1);
        Self {
            caller: writer.call(group, member),
            writer,
            promised: None,
            turn_ends: group.now + TURN,
        }
    }

    fn take_turns(&mut self, group: &mut Group) {
        let promise = group.heard(self.caller).into_iter().rfind(writes::is_promise);
        self.promised = promise.and_then(|it| Some(writes::verdict(&it)?.0)).or(self.promised);
        if let Some(counter) = self.promised.take_if(|_| self.turn_ends <= group.now) {
            group.send(self.caller, self.writer.write(put(1, counter)));
            self.turn_ends += TURN;
        }
    }
}

/// Runs an update. `tamper` is given the group, a member, the prepare under way, and its replies.
fn update(
    mut group: Group,
    timeouts: RangeInclusive<Micros>,
    mut tamper: impl FnMut(&mut Group, usize, Option<Ballot>, &mut Vec<Reply>),
) -> (Result<(), Cause>, Micros) {
    let began = group.now;
    let (mut client, callers) = connected_client(&mut group);
    let update = Operation::update(|_| Some(vec![1]));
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
                    waiting = writes::prepared(&request).or(waiting);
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

fn prepare(group: &mut Group, caller: Caller, counter: u64) {
    group.send(caller, writes::prepare(id(1), writes::ballot(counter), TURN));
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
    let mut crowd = Rivals::new(&mut group, 0);
    let (rivals, ahead) = (crowd.caller, crowd.writer.call(&mut group, 0));
    prepare(&mut group, rivals, 1);
    group.run(TURN / 2);
    prepare(&mut group, ahead, HIGH);
    let mut heard = Vec::new();
    let mut run = |group: &mut Group, time| {
        for _ in 0..time / MILLISECOND {
            group.run(MILLISECOND);
            crowd.take_turns(group);
            heard.extend(group.heard(ahead));
        }
    };
    for time in 2..40 {
        prepare(&mut group, rivals, time);
        run(&mut group, gap);
    }
    run(&mut group, 3 * SECOND - 38 * gap);
    heard.iter().any(writes::is_promise)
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
    group.replies(rivals);
    prepare(&mut group, rivals, 2);
    let answers = group.answers(rivals);
    let [Reply::Tell { tell: Tell::Verdict { tail, .. }, .. }] = answers[..] else {
        panic!("{answers:?}")
    };
    assert_eq!(tail, writes::ballot(HIGH));
}

#[test]
fn a_burst_of_ballots_is_served_in_their_order() {
    assert!(!is_served_beside_rivals(0));
}

#[test]
fn an_update_outwaits_a_slow_member_while_a_liar_refuses_every_ballot() {
    outwait_a_slow_member(Group::new());
}

/// Each member holds another write, and offers the key to the updating client.
#[test]
fn offers_do_not_starve_an_update_that_waits_for_a_slow_member() {
    let mut group = Group::with(|it| it.passes.acceptor.batch_bytes = 0);
    let writer = group.writer(1);
    (0..4).for_each(|at| assert!(write(&mut group, &writer, at, put(1, 1 + at as u64))));
    group.run(LONG_AGO - SECOND);
    outwait_a_slow_member(group);
}

#[track_caller]
fn outwait_a_slow_member(group: Group) {
    let mut held = VecDeque::new();
    let ended = update(group, 30 * SECOND..=30 * SECOND, |group, member, waiting, replies| {
        for reply in replies.iter_mut().filter(|_| member == 0) {
            if let Some(ballot) =
                waiting.filter(|_| writes::is_promise(reply) || writes::is_vote(reply))
            {
                let tell = Tell::Verdict {
                    ballot,
                    verdict: Verdict::Preempted,
                    tail: writes::ballot(Micros::MAX),
                    shown: None,
                };
                *reply = Reply::Tell { id: id(1), tell, clock: group.now };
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
        let ballot = writes::ballot(counter);
        let item = writes::item(id(1), ballot, vec![1]);
        let (caller, mut write) = (writer.call(&mut group, 0), writer.write(item));
        if let (true, Request::Write { batch, .. }) = (counter == forged, &mut write) {
            Arc::make_mut(batch).signature.0[40] ^= 1;
        }
        group.send(caller, write);
        caller
    });
    let is_vote = |reply: &Reply| matches!(reply, Reply::Voted(_));
    let voted = callers.map(|caller| group.replies(caller).iter().any(is_vote));
    let held = group.disks[0].top(&Key { namespace: writer.namespace, id: id(1) });
    (voted, held.unwrap().rank().ballot.counter)
}

#[test]
fn a_forged_put_stands_in_for_no_lower_one() {
    assert_eq!(put_together([1, 3, 2], 3), ([true, false, true], 2));
}

#[test]
fn a_put_that_is_replaced_at_once_gets_its_vote_unless_it_is_forged() {
    assert_eq!(put_together([1, 3, 2], 2), ([true, true, false], 3));
}

/// A rival beside the members takes a new ballot at every step, and learns leads as a client does.
/// So each ballot that the distant client takes from its clock is old when it arrives.
#[test]
fn a_distant_client_gets_turns_beside_a_near_one_and_their_ballots_stay_near_the_clock() {
    let mut wired = Wired::new_at(5 * STEP);
    let writer = wired.group.writer(1);
    let rival = Vec::from_iter((0..4).map(|member| writer.call(&mut wired.group, member)));
    let (mut lead, mut is_queued) = (0, false);
    for _ in 0..50 {
        wired.submit(1, Operation::update(|_| Some(vec![1])));
        while wired.ended.is_empty() {
            let wall = wired.group.clock().wall;
            let counter = wall + lead;
            let prepare = writes::prepare(id(1), writes::ballot(counter), 1);
            let requests =
                [writer.ceiling(1, (counter + SECOND).next_multiple_of(SECOND)), prepare];
            // A rival that never waited would queue more prepares than a key can serve.
            let requests = if is_queued { &[][..] } else { &requests };
            for &caller in &rival {
                requests.iter().for_each(|request| wired.group.send(caller, request.clone()));
                for reply in wired.group.replies(caller) {
                    if let Reply::Tell {
                        tell: Tell::Verdict { ballot, verdict, tail, shown },
                        ..
                    } = reply
                    {
                        is_queued = verdict == Verdict::Queued;
                        lead = lead.max((tail.counter + 1).saturating_sub(wall));
                        let mut item = put(1, ballot.counter);
                        item.1.header.trail = shown.iter().map(|it| it.top.fingerprint).collect();
                        if verdict == Verdict::Promised {
                            wired.group.send(caller, writer.write(item));
                        }
                    }
                }
            }
            wired.run(STEP);
        }
        assert_eq!(wired.finish(1).err(), None);
    }
    assert!(lead < SECOND / 4, "{lead}");
}

/// A session whose 2,000 prepares have every other counter from 10 on. The first has the turn.
fn crowd() -> (Group, Caller) {
    let mut group = Group::new();
    let crowd = group.writer(1).call(&mut group, 0);
    group.run(TURN);
    (5..2005).for_each(|place| prepare(&mut group, crowd, 2 * place));
    assert!(group.replies(crowd).iter().any(writes::is_promise));
    (group, crowd)
}

/// Its write waits behind the crowd's messages, and a lapse would have them all sent again.
#[test]
fn a_crowd_lengthens_a_turn() {
    let (mut group, crowd) = crowd();
    group.run(SECOND);
    assert_eq!(group.answers(crowd).len(), 0);
    group.run(SECOND / 2);
    assert_eq!(writes::verdict(&group.answers(crowd)[0]), Some((10, Verdict::Lapsed)));
}

/// Otherwise each lapse would shorten the next turn, and a slow crowd would never save a write.
#[test]
fn a_crowd_that_a_lapse_has_sent_away_lengthens_turns_for_a_while() {
    for (away, lapses) in [(0, false), (4 * SECOND, true)] {
        let (mut group, crowd) = crowd();
        group.run(3 * SECOND / 2 + away);
        [1001, 1003].into_iter().for_each(|counter| prepare(&mut group, crowd, counter));
        group.answers(crowd);
        group.run(SECOND);
        assert_eq!(!group.answers(crowd).is_empty(), lapses);
    }
}

#[test]
fn a_prepare_that_a_crowd_has_delayed_keeps_its_place() {
    let (mut group, crowd) = crowd();
    for counter in [1001, 1003] {
        group.run(3 * TURN);
        prepare(&mut group, crowd, counter);
        assert_eq!(writes::verdict(&group.answers(crowd)[0]), Some((counter, Verdict::Queued)));
    }
}

#[test]
fn a_distant_waiter_outlasts_its_timeout_while_the_line_moves() {
    let mut wired = Wired::new_at(SECOND / 2);
    (0..10).for_each(|_| _ = wired.perform(0, Operation::Get));
    let (mut rivals, now) = (line_up(&mut wired.group), wired.group.clock());
    let deadlines = now.steady + 5 * SECOND..=now.steady + 30 * SECOND;
    wired.client.submit_patiently(
        now,
        UPDATE,
        id(1),
        Operation::update(|_| Some(vec![1])),
        deadlines,
    );
    while wired.ended.is_empty() {
        wired.run(STEP);
        rivals.iter_mut().for_each(|rivals| rivals.take_turns(&mut wired.group));
    }
    assert_eq!(wired.finish(1).err(), None);
    assert!(wired.group.now > now.steady + 8 * SECOND, "it never waited");
}
