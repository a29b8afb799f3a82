//! Fences, by which a replica has its peers record its new incarnation.

use std::cell::Cell;
use std::rc::Rc;

use quorate_member::Machine;
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::incarnation::{Incarnation, Override, Remedy};
use quorate_protocol::map::Map;
use quorate_protocol::placement::{revise, servers};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::group::{Group, NEVER, OPERATOR, key, server};

#[test]
fn a_fence_from_another_group_costs_clients_no_standing() {
    let mut group = Group::new();
    let mut all = servers(&group.map);
    all.extend((4..8).map(server));
    let map = Map::sign(revise(&group.map, &all).unwrap().unwrap(), &key(OPERATOR)).unwrap();
    let stranger = map.node_with_key(&key(4).public()).unwrap();
    assert!(map.mates(group.node(3)).all(|mate| mate != stranger));

    group.set_script(|_, _, _| NEVER);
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

/// Its next merge must hear of this incarnation, or it would take the same number and void no vote.
#[test]
fn a_replica_that_is_vouched_for_votes_only_once_two_peers_have_its_incarnation() {
    for peers in 0..=2 {
        let mut group = Group::new();
        group.set_script(
            move |from, to, _| if to == 0 && from > peers { NEVER } else { MILLISECOND },
        );
        group.reboot(0);
        group.run(SECOND);
        let ticket = group.replicas[0].status().wait.expect("a merge needs three peers").ticket;
        let body = Override { node: group.node(0), ticket, remedy: Remedy::Vouch };
        let order = Signed::new(&group.map.cluster, &key(OPERATOR), body);
        let operator = group.call(0, key(OPERATOR).public(), None);
        group.send(operator, Request::Override { request: 1, order });
        assert!(group.replies(operator).contains(&Reply::Done { request: 1 }));
        group.run(SECOND);
        assert_eq!(group.is_voting(0), peers == 2, "with {peers} peers");
    }
}

/// Its votes must void those of member 1's earlier incarnations, as they did before its disk was lost.
#[test]
fn a_merge_learns_the_incarnation_of_a_member_that_it_cannot_reach() {
    let mut group = Group::new();
    group.set_script(|from, to, _| if from == 1 || to == 1 { NEVER } else { MILLISECOND });
    let caller = group.call(2, group.key(1).public(), None);
    group.send(caller, Request::Fence { request: 1, incarnation: group.incarnation(1, 8) });
    group.run(SECOND);
    group.wipe(0);
    group.run(2 * SECOND);
    assert!(group.replicas[0].status().standing.number(group.node(1)) >= 8);
}

/// The peer may have come back on a disk that lacks the first fence.
#[test]
fn a_merge_fences_a_peer_again_that_takes_another_incarnation() {
    let (mut group, fences) = (Group::new(), Rc::new(Cell::new(0)));
    let counted = fences.clone();
    group.set_script(move |from, to, reply| {
        counted
            .update(|it| it + usize::from(matches!((from, to, reply), (1, 0, Reply::Done { .. }))));
        if (from, to) == (3, 0) { NEVER } else { MILLISECOND }
    });
    group.reboot(0);
    group.run(SECOND);
    assert!(fences.take() > 0);
    let caller = group.call(1, key(OPERATOR).public(), None);
    group.send(caller, Request::Learn(Fact::Incarnation(group.incarnation(1, 8))));
    group.run(2 * SECOND);
    assert!(group.replicas[1].status().standing.number(group.node(1)) > 8 && !group.is_voting(0));
    assert!(fences.get() > 0);
}
