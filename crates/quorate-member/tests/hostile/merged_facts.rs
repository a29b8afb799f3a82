//! Whose facts a merge must have listed. No namespace exists here, so no pass can stand in for these rules.

use std::sync::Arc;

use quorate_member::Machine;
use quorate_protocol::fact::Fact;
use quorate_protocol::map::{NodeId, Phase};
use quorate_protocol::status::Need;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::gains::install;
use crate::group::{Group, NEVER, server};

fn assert_votes_only_once_all_is_heard(mut group: Group) {
    group.run(2 * SECOND);
    assert!(!group.is_voting(0));
    group.set_script(|_, _, _| MILLISECOND);
    group.restart(3);
    group.run_until(20 * SECOND, |group| group.is_voting(0));
}

#[test]
fn a_peer_that_has_been_superseded_since_its_listing_does_not_count() {
    let mut group = Group::new();
    group.set_script(|from, to, _| if (from, to) == (3, 0) { NEVER } else { MILLISECOND });
    group.reboot(0);
    group.run(SECOND / 2);
    let peer = group.call(0, group.key(2).public(), None);
    group.send(peer, Request::Learn(Fact::Incarnation(group.incarnation(1, 8))));
    group.set_script(|from, to, _| if (from, to) == (1, 0) { NEVER } else { MILLISECOND });
    assert_votes_only_once_all_is_heard(group);
}

#[test]
fn a_merge_from_everyone_lists_each_member_after_the_last_fence() {
    let mut group = Group::new();
    group.set_script(|from, to, _| if to != 0 || from == 3 { NEVER } else { MILLISECOND });
    (0..4).for_each(|member| group.reboot(member));
    group.run(SECOND / 2);
    group.set_script(|from, to, reply| {
        let is_withheld = to != 0 || from == 1 && matches!(reply, Reply::Facts { .. });
        if is_withheld { NEVER } else { MILLISECOND }
    });
    assert_votes_only_once_all_is_heard(group);
}

#[test]
fn a_peer_in_an_earlier_epoch_does_not_count() {
    let mut group = Group::new();
    let (old, next) = ((group.map.epoch(), group.map.digest()), group.map.draft_next());
    install(&mut group, next);
    group.set_script(move |from, _, reply| {
        if let (3, Reply::Standing(standing)) = (from, reply) {
            let standing = Arc::make_mut(standing);
            (standing.epoch, standing.map) = old;
        }
        MILLISECOND
    });
    group.reboot(0);
    assert_votes_only_once_all_is_heard(group);
}

/// Two of the old group's members have never run.
#[test]
fn until_a_change_ends_a_merge_needs_the_old_group_too() {
    let mut group = Group::new();
    let mut next = group.map.draft_next();
    next.nodes.extend((4..6).map(|it| (NodeId(it.into()), server(it))));
    let mut previous = next.layout.clone();
    previous.groups.insert(0, vec![group.node(0), group.node(1), NodeId(4), NodeId(5)]);
    (next.phase, next.next_node) = (Phase::Switching { previous, since: next.epoch() }, 6);
    install(&mut group, next);
    group.reboot(0);
    group.run(2 * SECOND);
    let wait = group.replicas[0].status().wait.expect("it has merged from the new group alone");
    assert_eq!(wait.missing, [NodeId(4), NodeId(5)]);
}

/// Member 3 is new in a switch. If that has had a swap, a disk has left with what it held.
#[test]
fn a_member_that_was_swapped_in_counts_as_a_lost_disk() {
    for has_swap in [false, true] {
        let mut group = Group::new();
        let mut next = group.map.draft_next();
        next.nodes.insert(NodeId(4), server(4));
        let mut previous = next.layout.clone();
        previous.groups.insert(0, vec![group.node(0), group.node(1), group.node(2), NodeId(4)]);
        (next.phase, next.next_node) = (Phase::Switching { previous, since: next.epoch() }, 5);
        group.set_script(|from, to, _| if from == 3 || to == 3 { NEVER } else { MILLISECOND });
        install(&mut group, next);
        if has_swap {
            let next = group.map.draft_next();
            install(&mut group, next);
        }
        group.wipe(0);
        group.run(SECOND);
        assert_eq!(group.replicas[0].status().wait.unwrap().need == Need::Salvage, has_swap);
    }
}
