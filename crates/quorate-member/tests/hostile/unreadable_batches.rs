//! A batch with one key whose record a member can't read, when every quorum needs that member.

use std::collections::BTreeSet;

use quorate_engine::client::{Operation, Output};
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::Request;

use crate::clients::{connected_client, deliver_replies};
use crate::damage::{damage_for_long, stocked};
use crate::group::id;

/// It answers everything but writes.
const LIAR: usize = 3;

#[test]
fn an_unreadable_record_fails_no_key_of_its_batch() {
    let (mut group, key) = stocked();
    damage_for_long(&mut group, key);
    let (mut client, callers) = connected_client(&mut group);
    deliver_replies(&mut group, &mut client, &callers);
    for key in 0..9 {
        let put = Operation::put(b"new".to_vec());
        client.submit(group.clock(), 1 + key, id(key as usize), put, group.now + SECOND);
    }
    let (mut saved, mut ended, mut was_shared) = (BTreeSet::new(), 0, false);
    while ended < 9 {
        let mut outputs = Vec::new();
        client.poll(group.clock(), &mut outputs);
        for output in outputs {
            match output {
                Output::Done(token @ 1.., outcome) => {
                    saved.extend(outcome.ok().map(|_| token - 1));
                    ended += 1;
                }
                Output::Send(_, Request::Hello { .. }) => {}
                Output::Send(node, request) => {
                    let member = (0..4).find(|&member| group.node(member) == node).unwrap();
                    match &request {
                        Request::Write { batch, .. } if member == LIAR => {
                            was_shared |= batch.writes.len() == 9;
                        }
                        _ => group.send(callers[member], request),
                    }
                }
                _ => {}
            }
        }
        deliver_replies(&mut group, &mut client, &callers);
    }
    assert!(was_shared);
    assert_eq!(saved, (0..9).collect());
}
