//! What a replica gives a credential that a completed rotation has not kept.

use quorate_protocol::map::SlotSet;
use quorate_protocol::wire::{Refusal, Reply, Request, Want};

use super::{connect, put, rotate, writer};
use crate::group::{Group, id};

#[test]
fn a_dropped_credential_is_served_nothing() {
    let mut group = Group::new();
    let [kept, dropped] = [0, 1].map(|serial| writer(&group, serial));
    rotate(&mut group, 2, &[0]);
    assert!(matches!(put(&mut group, &kept, 0, (0, 2)), Reply::Written { .. }));
    let (slots, cursor) = (SlotSet::from_fn(|_| true), Default::default());
    let requests = [
        Request::Read { request: 1, id: id(0), want: Want::Record },
        Request::List { request: 1, slots, cursor, with_fingerprints: true },
        Request::Status { request: 1 },
    ];
    let refusal = Reply::Refused { request: 1, why: Refusal::Inapplicable };
    for request in requests {
        for (writer, is_refused) in [(&kept, false), (&dropped, true)] {
            let caller = connect(&mut group, writer, 0);
            group.send(caller, request.clone());
            let answer = group.replies(caller).into_iter().find(|reply| reply.request().is_some());
            assert_eq!(answer.unwrap() == refusal, is_refused, "{request:?}");
        }
    }
}
