//! What an unopposed write allocates on a replica, from its prepare until it is final and forgotten.

use std::sync::Arc;

use quorate_member::Machine;
use quorate_protocol::formats::messages::Prepare;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Lookup, MAX_FRAME, Reply, Request, read_frame, write_frame};

use crate::group::{Caller, Group, LONG_AGO, id};
use crate::writes;

const BATCHES: usize = 200;

/// Sends the request to every member as a frame, which member 0 pays for decoding.
fn send_all(group: &mut Group, callers: [Caller; 4], request: &Request) -> Vec<Reply> {
    let (mut frame, mut decoded) = (Vec::new(), None);
    write_frame(&mut frame, request);
    for caller in callers {
        group.count(caller.0, |_| decoded = read_frame(&frame, MAX_FRAME).unwrap());
        group.send(caller, decoded.take().unwrap().0);
    }
    group.run(10 * MILLISECOND);
    group.answers(callers[0])
}

/// Member 0's allocations for so many writes in each batch. Half of them replace a recent top.
fn allocations(width: usize) -> u64 {
    let mut group = Group::new();
    let writer = group.writer(1);
    let callers = [0, 1, 2, 3].map(|member| writer.connect(&mut group, member));
    send_all(&mut group, callers, &writer.ceiling(1, 1000 * SECOND));
    group.run(SECOND);
    group.allocations = 0;
    for batch in 0..BATCHES {
        let (ids, ballot) =
            ((0..width).map(|at| id(batch / 2 * width + at)), writes::ballot(group.now));
        let prepare = Some(Prepare { ballot, turn: 0, is_urgent: false });
        let lookup =
            Arc::new(Lookup { reads: ids.clone().collect(), prepare, ..Lookup::default() });
        let found =
            send_all(&mut group, callers, &Request::Lookup { request: 1, lookup, values: (0, 0) });
        assert!(matches!(found[..], [Reply::Found { .. }]), "{found:?}");
        let write =
            writer.write_all(ids.map(|id| writes::item(id, ballot, vec![0; 300])).collect());
        let voted = send_all(&mut group, callers, &write);
        assert!(
            matches!(&voted[..], [Reply::Voted(it)] if it.accepted.len() == width),
            "{voted:?}"
        );
    }
    group.run(2 * LONG_AGO);
    assert!(group.replicas[0].backlog(&writer.namespace).iter().all(|(_, size)| *size == 0));
    group.allocations
}

#[test]
fn an_unopposed_write_allocates_nothing_of_its_own() {
    let (narrow, wide) = (allocations(128), allocations(256));
    let each = (wide - narrow) as f64 / (BATCHES * 128) as f64;
    assert!(each < 0.05, "{each} allocations for each write");
}
