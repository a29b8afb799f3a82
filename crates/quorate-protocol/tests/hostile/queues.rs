//! What a client takes for a queue, which slows its beat.

use std::collections::BTreeMap;

use quorate_protocol::client::{Event, Operation, Output};
use quorate_protocol::replica::Machine;
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use quorate_protocol::wire::{Answer, Reply, Request};

use crate::group::{Group, client, id};

const DELAY: Micros = 40 * MILLISECOND;

/// Reads for two seconds. In the second, the first `slow` of the four members answer late.
fn queueing(slow: usize) -> Micros {
    let group = Group::new();
    let (mut client, start) = (client(&group), group.clock());
    for (member, replica) in group.replicas.iter().enumerate() {
        let (node, standing) = (group.node(member), replica.status().standing);
        if member > 0 {
            client.handle(start, Event::Connected(node));
        }
        client.handle(start, Event::Reply(node, Reply::Standing(standing.into())));
    }
    let (mut replies, mut outputs) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for age in (0..2 * SECOND).step_by(MILLISECOND as usize) {
        let now = Now { steady: start.steady + age, wall: start.wall + age };
        replies.remove(&age).into_iter().flatten().for_each(|reply| client.handle(now, reply));
        client.submit(now, age + 1, id(age as usize + 1), Operation::Get, 100 * SECOND);
        client.poll(now, &mut outputs);
        for output in outputs.drain(..) {
            let Output::Send(node, Request::Read { request, .. }) = output else { continue };
            let is_slow = age >= SECOND && (0..slow).any(|member| group.node(member) == node);
            let due = replies.entry(age + if is_slow { DELAY } else { MILLISECOND }).or_default();
            due.push(Event::Reply(node, Reply::Holds { request, answer: Answer::Absent }));
        }
    }
    client.queueing()
}

#[test]
fn a_queue_counts_once_every_quorum_waits_for_it() {
    assert!(queueing(1) < MILLISECOND, "a liar could be that one");
    assert!(queueing(2) > DELAY / 2);
}
