//! What a replica gives a credential that a completed rotation has not kept.

use quorate_protocol::map::SlotSet;
use quorate_protocol::wire::{Refusal, Reply, Request};

use super::{put, rotate, writer};
use crate::group::{Group, id};
use crate::{eras, writes};

#[test]
fn a_dropped_credential_is_served_nothing() {
    let mut group = Group::new();
    rotate(&mut group, 2, &[0]);
    assert_only_the_first_writer_is_served(group);
}

/// After a restore, the keys that it has yet to reach may be under the data key that such a credential has.
#[test]
fn a_rotation_that_is_under_way_serves_no_dropped_credential() {
    let mut group = Group::new();
    let begun = eras::second_era(&group, 0, &[writer(&group, 0).key.public()]);
    eras::tell(&mut group, 0..4, &begun);
    assert_only_the_first_writer_is_served(group);
}

fn assert_only_the_first_writer_is_served(mut group: Group) {
    let [kept, dropped] = [0, 1].map(|serial| writer(&group, serial));
    assert!(matches!(put(&mut group, &kept, 0, (0, 2)), Reply::Voted(_)));
    let (slots, cursor) = (SlotSet::from_fn(|_| true), Default::default());
    let requests = [
        writes::read(1, id(0)),
        writes::lookup(1, vec![id(0)], 1),
        Request::List {
            request: 1,
            slots,
            cursor,
            with_fingerprints: true,
            since: Default::default(),
        },
        Request::Status { request: 1 },
    ];

    for request in requests {
        for (writer, is_refused) in [(&kept, false), (&dropped, true)] {
            let caller = writer.connect(&mut group, 0);
            group.send(caller, request.clone());
            let why = writes::refused(&group.answers(caller)[0]);
            assert_eq!(why, is_refused.then_some(Refusal::Inapplicable), "{request:?}");
        }
    }
}
