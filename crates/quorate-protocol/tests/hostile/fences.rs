//! Fences from the liars of other groups.

use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::incarnation::Incarnation;
use quorate_protocol::map::Map;
use quorate_protocol::placement::{revise, servers};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::group::{Group, OPERATOR, key, server};
use crate::passes::NEVER;

#[test]
fn a_fence_from_another_group_costs_clients_no_standing() {
    let mut group = Group::new();
    let mut all = servers(&group.map);
    all.extend((4..8).map(server));
    let map = Map::sign(revise(&group.map, &all).unwrap().unwrap(), &key(OPERATOR)).unwrap();
    let stranger = map.node_with_key(&key(4).public()).unwrap();
    assert!(map.mates(group.node(3)).all(|mate| mate != stranger));

    group.script = Box::new(|_, _, _| NEVER);
    let own_liar = group.call(3, group.key(0).public(), None);
    group.send(own_liar, Request::Map(map.signed().clone()));
    group.run(SECOND / 10);
    let other_liar = group.call(3, key(4).public(), None);
    let reader = group.writer(1).call(&mut group, 3);
    group.replies(reader);
    for number in 2..12 {
        group.send(own_liar, Request::Learn(Fact::Incarnation(group.incarnation(0, number))));
        let body = Incarnation { node: stranger, number, nonce: 0 };
        let incarnation = Signed::new(&map.cluster, &key(4), body);
        group.send(other_liar, Request::Fence { request: 1, incarnation });
        group.send(reader, Request::Status { request: 1 });
        group.run(60 * MILLISECOND);
    }
    let replies = group.replies(reader);
    assert_eq!(replies.iter().filter(|reply| matches!(reply, Reply::Standing(_))).count(), 0);
}
