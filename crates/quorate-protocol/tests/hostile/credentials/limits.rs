//! What revocations and rotations do not withstand. `journal/bugs.md` gives the argument for each.

use quorate_protocol::fact::Fact;
use quorate_protocol::map::slot;
use quorate_protocol::proposal::{Ballot, Bid};
use quorate_protocol::record::{Key, Version};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use super::{as_owner, holds, put, revoke, rotate, writer};
use crate::group::{Group, OPERATOR, id, key};
use crate::rotations::decree;
use crate::writes;

const LIAR: usize = 3;

#[test]
#[should_panic(expected = "a revoked writer's record has spread")]
fn known_issue_a_liar_plants_a_revoked_writers_record() {
    let mut group = Group::new();
    group.script = Box::new(|_, to, _| if to == LIAR { 1000 * SECOND } else { MILLISECOND });
    (0..LIAR).for_each(|member| assert_eq!(revoke(&mut group, member, 0..1), None));
    let thief = writer(&group, 0);
    assert!(matches!(put(&mut group, &thief, LIAR, (0, 1)), Reply::Written { .. }));
    group.run(3 * SECOND);
    assert!(!holds(&group, 0, 0), "a revoked writer's record has spread");
}

#[test]
#[should_panic(expected = "a merge passed over a chosen proposal")]
fn known_issue_a_rival_decree_makes_a_merge_pass_over_a_proposal() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let base = Version { generation: 2, ..Version::ABSENT };
    let bid = Some(Bid { base, ballot: Ballot { time: 10, proposer: 0 } });
    let version = Version { step: 1, ..base };
    for member in 0..3 {
        let caller = writer.call(&mut group, member);
        group.send(caller, decree(&group, &writer, 0, &[writer.key.public()]));
        group.run(5 * MILLISECOND);
        group.send(caller, writer.ceiling(2, 10));
        group.send(caller, writer.write(writes::item(id(1), version, bid, "v")));
        assert!(matches!(group.replies(caller).pop(), Some(Reply::Written { .. })));
    }
    let owner = as_owner(&mut group, 1);
    group.send(owner, decree(&group, &writer, 1, &[]));
    group.run(2 * SECOND);

    group.wipe(0);
    group.run(3 * SECOND);
    let operator = group.call(0, key(OPERATOR).public(), None);
    group.send(operator, Request::Facts { request: 1, after: None, lasting: false, since: None });
    let Some(Reply::Facts { facts, .. }) = group.replies(operator).pop() else {
        panic!("it listed nothing");
    };
    let has_it = facts.iter().any(|fact| matches!(fact, Fact::Proposal(_)));
    assert!(has_it || !group.is_voting(0), "a merge passed over a chosen proposal");
}

/// Member 0 has the checkpoint and has missed the carried record. The liar hides that record while
/// the other two are restored from before the rotation.
#[test]
#[should_panic(expected = "a checkpoint voids the only record of a key")]
fn known_issue_a_liar_voids_a_key_while_its_group_is_restored_in_turn() {
    let mut group = Group::new();
    let kept = writer(&group, 0);
    let save = |group: &mut Group, member, generation| {
        assert!(matches!(put(group, &kept, member, (0, generation)), Reply::Written { .. }));
    };
    (0..4).for_each(|member| save(&mut group, member, 1));
    let copies = [1, 2].map(|member| (member, group.disks[member].copy()));
    rotate(&mut group, 2, &[0]);
    group.script = Box::new(|from, _, reply| {
        if let (LIAR, Reply::Page { page, .. }) = (from, reply) {
            (page.keys, page.fingerprints) = Default::default();
        }
        MILLISECOND
    });
    (1..4).for_each(|member| save(&mut group, member, 2));
    for (member, copy) in copies {
        group.disks[member] = copy;
        group.reboot(member);
    }
    group.run(3 * SECOND);

    let owner = as_owner(&mut group, 1);
    let is_carried = group.replies(owner).iter().any(|reply| {
        matches!(reply, Reply::Checkpoint { checkpoint, .. } if checkpoint.generation(slot(&id(0))) == 2)
    });
    let held = group.disks[1].record(&Key { namespace: kept.namespace, id: id(0) }).unwrap();
    let has_carried = held.is_some_and(|record| record.version.generation == 2);
    assert!(has_carried || !is_carried, "a checkpoint voids the only record of a key");
}
