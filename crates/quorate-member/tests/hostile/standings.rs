//! Which members a replica names and counts, once a change or an override is over.

use quorate_member::Machine;
use quorate_protocol::crypto::Signed;
use quorate_protocol::incarnation::{Incarnation, Override, Remedy};
use quorate_protocol::map::{Map, NodeId, Phase};
use quorate_protocol::placement::proceed;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::eras;
use crate::gains::install;
use crate::group::{Group, LONG_AGO, NEVER, OPERATOR, key, server};
use crate::passes::{held, put, write};

/// A client can't check the incarnation of a server that its map lacks, and would call the replica a liar.
#[test]
fn no_standing_names_a_server_that_its_map_has_removed() {
    let (mut group, gone) = (Group::new(), NodeId(4));
    let mut next = group.map.draft_next();
    next.nodes.insert(gone, server(4));
    let mut previous = next.layout.clone();
    previous.groups.insert(0, vec![group.node(0), group.node(1), group.node(2), gone]);
    (next.phase, next.next_node) = (Phase::Switching { previous, since: next.epoch() }, 5);
    install(&mut group, next);
    let incarnation =
        Signed::new(&group.map.cluster, &key(4), Incarnation { node: gone, number: 2, nonce: 0 });
    let peer = group.call(0, key(4).public(), None);
    group.send(peer, Request::Fence { request: 1, incarnation });
    let operator = group.call(0, key(OPERATOR).public(), None);
    group.run(SECOND);
    assert_eq!(group.replicas[0].status().standing.number(gone), 2);

    let settled = Map::sign(proceed(&group.map).unwrap(), &key(OPERATOR)).unwrap();
    group.send(operator, Request::Map(settled.signed().clone()));
    group.run(SECOND);
    let named = Vec::from_iter(group.replies(operator).iter().filter_map(|reply| match reply {
        Reply::Standing(it) if it.epoch == settled.epoch() => Some(it.number(gone)),
        _ => None,
    }));
    assert_eq!(named.iter().max(), Some(&0), "{named:?}");
}

/// Declares member 3 faulty, for member 0's present wait.
fn declaration(group: &Group) -> Signed<Override> {
    let ticket = group.replicas[0].status().wait.expect("a merge needs three peers").ticket;
    let remedy = Remedy::Declare(vec![group.node(3)]);
    Signed::new(
        &group.map.cluster,
        &key(OPERATOR),
        Override { node: group.node(0), ticket, remedy },
    )
}

fn is_obeyed(group: &mut Group, order: Signed<Override>) -> bool {
    let operator = group.call(0, key(OPERATOR).public(), None);
    group.send(operator, Request::Override { request: 1, order });
    group.replies(operator).contains(&Reply::Done { request: 1 })
}

#[test]
fn an_override_of_an_earlier_wait_is_refused() {
    let mut group = Group::new();
    group.set_script(|from, _, _| if from == 3 { NEVER } else { MILLISECOND });
    let orders = [(); 2].map(|()| {
        group.reboot(0);
        group.run(SECOND);
        declaration(&group)
    });
    assert_eq!(orders.map(|order| is_obeyed(&mut group, order)), [false, true]);
}

/// Member 3 is declared faulty for one merge, and later recovers. Member 1 then lies: it votes for a write with
/// members 2 and 3, and hides it.
#[test]
fn a_declared_member_stands_in_for_no_answer_once_the_wait_is_over() {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group.set_script(|from, _, _| if from == 3 { NEVER } else { MILLISECOND });
    group.reboot(0);
    group.run(LONG_AGO);
    let order = declaration(&group);
    assert!(is_obeyed(&mut group, order));
    group.run_until(LONG_AGO, |group| group.is_voting(0));

    group.set_script(|from, to, _| if from >= 2 && to < 2 { NEVER } else { MILLISECOND });
    group.run(SECOND);
    let counter = group.now;
    (0..2).for_each(|member| _ = writer.call(&mut group, member));
    (2..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, counter))));
    group.run(2 * LONG_AGO);
    assert_eq!(held(&group, 0, 0), Some(1));
    let watermark = eras::bounds(&mut group, 0).unwrap().watermark;
    assert!(watermark.counter <= counter, "its watermark has passed a saved write that it lacks");
}
