//! What a group's successors need for their merges to end: its former maps, ceilings, and every member's answer.

use std::sync::Arc;

use quorate_member::Machine;
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::pass;
use quorate_protocol::map::{Epoch, MapBody, Phase, SignedMap};
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::{Reply, Request};

use crate::gains::{beside_another, install};
use crate::group::{Group, OPERATOR, key};
use crate::passes::{put, write};

/// Member 3 sends this to member 0.
fn pass_on(group: &mut Group, request: Request) {
    let peer = group.call(0, group.key(3).public(), None);
    group.send(peer, request);
    group.run(SECOND);
}

fn former_maps(group: &mut Group, member: usize) -> Vec<Epoch> {
    let operator = group.call(member, key(OPERATOR).public(), None);
    group.send(operator, Request::Facts { request: 1, after: None, since: None });
    let Some(Reply::Facts { facts, .. }) = group.answers(operator).pop() else { panic!() };
    let epoch = |it| if let Fact::FormerMap(map) = it { Some(map.body.epoch()) } else { None };
    facts.into_iter().filter_map(epoch).collect()
}

#[test]
fn a_former_map_needs_the_operators_signature() {
    let mut group = Group::new();
    let (liar, mut body) = (group.key(3), group.map.signed().body.clone());
    for operator in [body.cluster.operator, liar.public()] {
        body.cluster.operator = operator;
        let forged: SignedMap = Arc::new(Signed::new(&body.cluster, &liar, body.clone()));
        pass_on(&mut group, Request::Learn(Fact::FormerMap(forged)));
        assert_eq!(former_maps(&mut group, 0), [0; 0]);
    }
}

#[test]
fn a_former_map_outlasts_restarts_and_lost_disks_for_64_epochs() {
    let mut group = Group::new();
    let offer = Request::Learn(Fact::FormerMap(group.map.signed().clone()));
    pass_on(&mut group, offer.clone());
    group.run(30 * SECOND);
    (0..4).for_each(|member| group.restart(member));
    group.wipe(0);
    group.run_until(10 * SECOND, |group| group.is_voting(0));
    for _ in 0..=64 {
        assert_eq!(former_maps(&mut group, 0), [1]);
        let next = group.map.draft_next();
        install(&mut group, next);
    }
    pass_on(&mut group, offer);
    group.restart(0);
    assert_eq!(former_maps(&mut group, 0), [0; 0]);
}

#[test]
fn a_peer_can_pass_on_only_a_ceiling_that_a_writer_has_signed() {
    let mut group = Group::new();
    let writer = group.writer(1);
    assert!(write(&mut group, &writer, 0, put(0, 1)));
    let counter =
        |group: &Group| group.replicas[0].answer(&writer.key_of(0)).unwrap().1.ceiling.counter;
    let higher = counter(&group) + 1;
    let genuine = writer.signed_ceiling(1, higher);
    let forged = Signed::new(&group.map.cluster, &group.key(3), genuine.body.clone());
    let strangers = writer.sibling(key(77)).signed_ceiling(1, higher);
    for (ceiling, is_taken) in [(forged, false), (strangers, false), (genuine, true)] {
        pass_on(&mut group, Request::Ceiling(ceiling.into()));
        assert_eq!(counter(&group) == higher, is_taken);
    }
}

/// A salvaged server merges leftovers from every member of their group, and so needs those that have none.
#[test]
fn a_member_with_no_leftovers_answers_an_heir_during_a_change() {
    let mut group = beside_another(Default::default());
    let layout = group.map.layout.clone();
    let heir = layout.members(1)[0];
    let slots = layout.slots_of(heir);
    let switch = Phase::Switching { previous: layout.clone(), since: group.map.epoch() + 2 };
    for phase in [Phase::Copying { next: layout }, switch] {
        let body = MapBody { phase, ..group.map.draft_next() };
        install(&mut group, body);
        let caller = group.call(0, group.map.nodes[&heir].key, None);
        let message = pass::Request::Open(slots.clone()).into();
        group.send(caller, Request::Pass { request: 1, slot: slots.first().unwrap(), message });
        assert!(matches!(group.answers(caller)[..], [Reply::Pass { .. }]));
    }
}
