//! An owner and a liar give a merging replica more credentials than any bound.

use quorate_member::Event;
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::quota::{Order, Terms};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use super::{WRITERS, as_owner, holds, put, with_small_limits, writer};
use crate::group::{Group, NEVER, OPERATOR, key};
use crate::writes::Writer;

/// What repair takes, and what merges may add to that.
const BOUND: usize = (2 + 16) * WRITERS;
const FLOOD: usize = 4 * BOUND;

pub fn writers_at(group: &mut Group, member: usize) -> usize {
    let operator = group.call(member, key(OPERATOR).public(), None);
    let only = Some(group.writer(1).namespace);
    group.send(operator, Request::Usage { request: 1, only });
    match group.answers(operator).pop() {
        Some(Reply::Usage { namespaces, .. }) => namespaces[0].writers as usize,
        other => panic!("{other:?}"),
    }
}

/// Wipes member 3, whose merge member 2 holds up.
fn begin_merge() -> Group {
    let mut group = with_small_limits();
    group.set_script(|from, to, _| if (from, to) == (2, 3) { SECOND } else { MILLISECOND });
    group.wipe(3);
    group.run(100 * MILLISECOND);
    group
}

fn flood_from_a_peer(group: &mut Group) {
    for serial in 1000..1000 + FLOOD {
        let credential = Reply::Writer(writer(group, serial).credential.into());
        group.tell(3, Event::PeerReply(group.node(0), credential));
    }
    group.run(10 * MILLISECOND);
}

#[test]
fn a_liar_cannot_fill_a_merging_replica_with_credentials() {
    let mut group = begin_merge();
    flood_from_a_peer(&mut group);
    assert_eq!(writers_at(&mut group, 3), BOUND);
    group.set_script(|_, _, _| MILLISECOND);
    group.run(10 * SECOND);
    assert!(group.is_voting(3));
}

#[test]
fn a_client_gives_a_merging_replica_no_more_credentials_than_any_other() {
    let mut group = begin_merge();
    let caller = as_owner(&mut group, 3);
    for serial in 0..FLOOD {
        group.send(caller, Request::Learn(Fact::Writer(writer(&group, serial).credential.into())));
    }
    assert_eq!(writers_at(&mut group, 3), 2 * WRITERS);
}

/// A liar has filled member 3's room for credentials, and its merge needs one more.
fn lacking_a_credential() -> (Group, Writer) {
    let mut group = begin_merge();
    flood_from_a_peer(&mut group);
    group.set_script(|from, _, _| if from == 3 { NEVER } else { MILLISECOND });
    let late = writer(&group, 0);
    assert!(matches!(put(&mut group, &late, 0, (0, 1)), Reply::Voted(_)));
    group.run(10 * SECOND);
    (group, late)
}

#[test]
#[should_panic(expected = "the merge waits")]
fn known_issue_an_owner_and_a_liar_stall_a_merge_with_credentials() {
    assert!(lacking_a_credential().0.is_voting(3), "the merge waits");
}

#[test]
fn a_merge_does_not_end_without_a_credential_that_it_had_no_room_for() {
    let (mut group, late) = lacking_a_credential();
    assert!(!group.is_voting(3) && !holds(&group, 3, 0));

    let order = Order { namespace: late.namespace, serial: 1, terms: Terms::Evicted };
    let order = Signed::new(&group.map.cluster, &key(OPERATOR), order);
    let operator = group.call(0, key(OPERATOR).public(), None);
    group.send(operator, Request::Learn(Fact::Order(order)));
    group.run(10 * SECOND);
    assert!(group.is_voting(3));
}
