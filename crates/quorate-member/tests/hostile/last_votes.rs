//! The votes that a client leaves behind, in case it is about to exit.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use quorate_engine::client::{Event, Output};
use quorate_engine::composite::{Declared, Executor, PATIENCE, Setup, Spawner};
use quorate_engine::envelope::{Content, Space};
use quorate_protocol::record::Id;
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::{Reply, Request};

use crate::clients::{connected_client, exchange};
use crate::group::Group;

fn id(space: Space, name: &[u8]) -> Id {
    let mut id = [space as u8; 16];
    id[1..].iter_mut().zip(name).for_each(|(place, byte)| *place = *byte);
    Id(id)
}

/// The client has no operation between the transaction's rounds. One member withholds its votes.
#[test]
fn a_transaction_leaves_its_votes_behind_just_before_its_answer_and_no_sooner() {
    let mut group = Group::new();
    let (mut client, sessions) = connected_client(&mut group);
    while exchange(&mut group, &mut client, &sessions, |_, _| {}).is_none() {}

    let ((spawner, jobs), namer, notify) = (Spawner::new(), Arc::new(id), Box::new(|| {}));
    let setup = Setup { namer, may_write: true, seed: [0; 32], patience: PATIENCE, notify, jobs };
    let mut executor = Executor::new(setup);
    let keys = ["a", "b"].map(|it| Declared { name: it.into(), may_write: true, required: None });
    let deadline = group.clock().steady + 5 * SECOND;
    let mut payment = pin!(spawner.transact_declared(deadline, keys.into(), |all| {
        all.fill(Some(Content::string(vec![1])))
    }));

    let (mut voted, mut left_by_turn) = (BTreeSet::new(), Vec::new());
    loop {
        let (now, mut outputs) = (group.clock(), Vec::new());
        executor.run(now, |token, id, it, by| client.submit_patiently(now, token, id, it, by));
        // The process may exit here, before this turn sends anything.
        if let Poll::Ready(ended) = payment.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            break assert!(ended.unwrap().is_some());
        }
        executor.woken(|id| client.wake(id));
        client.poll_with(now, &mut outputs, &mut executor);
        executor.sift(&mut outputs, |_| {});
        let mut left = BTreeSet::new();
        for output in outputs {
            let Output::Send(node, request) = output else { continue };
            if let Request::Votes(votes) = &request {
                left.insert(votes.root);
            }
            group.send(sessions[group.member(node)], request);
        }
        let is_first = left.is_empty() && left_by_turn.is_empty();
        left_by_turn.extend((!is_first).then(|| (left, voted.clone())));
        for &session in &sessions {
            for reply in group.replies(session) {
                match &reply {
                    Reply::Voted(_) if session.0 == 3 => continue,
                    Reply::Voted(it) => _ = voted.insert(it.root),
                    _ => {}
                }
                client.handle(group.clock(), Event::Reply(group.node(session.0), reply));
            }
        }
    }
    let [(left, voted)] = &left_by_turn[..] else {
        panic!("the first votes were left {} turns before the answer", left_by_turn.len());
    };
    assert!(voted.len() >= 2, "it has locked its keys, and then committed");
    assert_eq!(left, voted);
}
