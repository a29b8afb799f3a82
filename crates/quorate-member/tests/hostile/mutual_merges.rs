//! Members that must merge at once, and so can only merge from every member.

use quorate_engine::client::Operation;
use quorate_member::Machine;
use quorate_protocol::fact::Fact;
use quorate_protocol::incarnation::{Condition, LEAP};
use quorate_protocol::map::Map;
use quorate_protocol::record::Key;
use quorate_protocol::status::Need;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::group::{Group, NEVER, OPERATOR, id, key};
use crate::passes::{held, put, write};
use crate::wired::Wired;

#[test]
fn orphans_stall_no_merge_from_every_member() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.set_script(|_, _, _| NEVER);
    (0..3).for_each(|member| assert!(write(&mut group, &writer, member, put(9, 1))));
    for member in 0..2 {
        let stranger = writer.sibling(key(50 + member as u8));
        assert!(write(&mut group, &stranger, member, put(member, 1)));
        group.disks[member].lose(&Fact::Writer(stranger.credential.into()));
    }
    group.set_script(|_, _, _| 50 * MILLISECOND);
    for member in 0..4 {
        group.reboot(member);
        group.run(5 * MILLISECOND);
    }
    group.run(10 * SECOND);
    assert!((0..4).all(|member| group.is_voting(member) && held(&group, member, 9) == Some(1)));
}

/// Members 0 and 1 each have an unreadable record of one of `keys`, which the others have replaced.
fn damage_replaced_records(keys: [usize; 2]) -> Group {
    let mut group = Group::new();
    let writer = group.writer(1);
    for (member, key) in (0..4).flat_map(|member| [(member, 0), (member, 1)]) {
        assert!(write(&mut group, &writer, member, put(key, 1)));
    }
    for (member, key) in keys.into_iter().enumerate() {
        group.disks[member].damage(Key { namespace: writer.namespace, id: id(key) });
    }
    // No member's first request for its record is answered before the record has been replaced.
    group.set_script(|_, _, _| NEVER);
    for (member, key) in (0..4).flat_map(|member| [(member, 0), (member, 1)]) {
        assert!(keys.get(member) == Some(&key) || write(&mut group, &writer, member, put(key, 2)));
    }
    group.set_script(|_, _, _| MILLISECOND);
    group
}

#[track_caller]
fn assert_recovers(mut group: Group) {
    group.run(20 * SECOND);
    for member in 0..4 {
        assert!(group.is_voting(member), "{member}");
        assert_eq!([0, 1].map(|key| held(&group, member, key)), [Some(2); 2]);
    }
    assert_eq!(group.lies(), 0);
}

#[test]
fn two_members_that_cannot_read_different_keys_recover() {
    assert_recovers(damage_replaced_records([0, 1]));
}

/// They and a liar may have chosen a write above the one that the others show, so a get need not end.
#[test]
fn one_key_that_two_members_cannot_read_stops_no_other_and_a_put_mends_it() {
    let group = damage_replaced_records([0, 0]);
    let writer = group.writer(1);
    let mut wired = Wired::join(group, &writer, 0);
    wired.run(20 * SECOND);
    assert_eq!(wired.perform(1, Operation::Get), Some("value".into()));
    wired.submit(0, Operation::Get);
    assert!(wired.finish(0).ok().is_none_or(|it| it.source.unwrap().origin.counter == 2));

    wired.perform(0, Operation::put("new".into()));
    assert_eq!(wired.perform(0, Operation::Get), Some("new".into()));
    assert!(wired.group.replicas.iter().all(|replica| replica.status().unreadable == 0));
}

#[test]
#[should_panic(expected = "the group has stopped")]
fn known_issue_two_members_with_damaged_disks_stop_their_group() {
    let mut group = damage_replaced_records([0, 0]);
    (0..2).for_each(|member| group.reboot_damaged(member));
    group.run(20 * SECOND);
    assert!(group.is_voting(0) || group.is_voting(1), "the group has stopped");
}

#[test]
fn a_member_that_cannot_read_a_key_recovers_beside_a_lost_disk() {
    let mut group = damage_replaced_records([0, 1]);
    group.reboot_damaged(1);
    assert_recovers(group);
}

#[test]
fn a_member_that_cannot_read_a_key_and_proves_to_be_an_old_disk_recovers() {
    let mut group = damage_replaced_records([0, 1]);
    let peer = group.call(1, group.key(2).public(), None);
    group.send(peer, Request::Learn(Fact::Incarnation(group.incarnation(1, 100))));
    group.run_until(SECOND, |group| !group.is_voting(1));
    assert_recovers(group);
}

#[test]
fn two_members_with_damage_of_unknown_extent_wait_for_salvage() {
    let mut group = damage_replaced_records([0, 0]);
    (0..2).for_each(|member| group.reboot_damaged(member));
    group.run(20 * SECOND);
    for member in 0..2 {
        assert!(
            group.replicas[member].status().wait.is_some_and(|wait| wait.need == Need::Salvage)
        );
    }
}

#[test]
fn a_new_map_does_not_make_two_members_lose_every_key() {
    let mut group = damage_replaced_records([0, 1]);
    let map = Map::sign(group.map.draft_next(), &key(OPERATOR)).unwrap();
    for member in 0..4 {
        let operator = group.call(member, key(OPERATOR).public(), None);
        group.send(operator, Request::Map(map.signed().clone()));
    }
    assert_recovers(group);
}

#[test]
fn a_restart_or_reboot_does_not_make_two_members_lose_every_key() {
    for start in [Group::restart, Group::reboot] {
        let mut group = damage_replaced_records([0, 1]);
        group.set_script(|_, _, _| 50 * MILLISECOND);
        for member in 0..2 {
            group.run(5 * MILLISECOND);
            start(&mut group, member);
        }
        assert_recovers(group);
    }
}

#[test]
fn a_disk_that_is_rolled_back_to_a_merge_has_lost_every_key() {
    let mut group = damage_replaced_records([0, 1]);
    group.reboot(1);
    group.run(3 * MILLISECOND);
    let copy = group.disks[1].copy();
    assert!(!group.is_voting(1));
    group.run(20 * SECOND);
    group.disks[1] = copy;
    // Member 1 can tell only by its marker, since no peer is heard.
    group.set_script(|_, _, _| NEVER);
    for _ in 0..2 {
        group.restart(1);
        group.run(SECOND);
        assert_eq!(group.replicas[1].status().standing.condition, Condition::Lost);
    }
}

/// Member 3 lies. Member 0 restarts three times in a merge, which only the liar hears of, and then loses its disk.
#[test]
fn a_rebuilt_member_outranks_every_incarnation_that_it_has_forgotten() {
    let mut group = Group::new();
    for has_leapt in [false, true] {
        let known = group.replicas[1].status().standing.number(group.node(0));
        let forgotten = group.incarnation(0, known + if has_leapt { LEAP } else { 0 } + 3);
        group.set_script(|_, _, _| MILLISECOND);
        group.wipe(0);
        group.run_until(10 * SECOND, |group| group.is_voting(0));
        group.set_script(|from, _, _| if from == 3 { NEVER } else { MILLISECOND });
        let liar = group.call(0, group.key(3).public(), None);
        group.send(liar, Request::Learn(Fact::Incarnation(forgotten)));
        group.run(5 * SECOND);
        assert!(group.is_voting(0), "the liar keeps an honest member from voting");
    }
}

/// Member 3 lies. It has kept an incarnation that member 0 took for a merge. Member 0 has since gone back to an old
/// disk that it can't tell from its own, and so has not leapt.
#[test]
#[should_panic(expected = "the liar keeps an honest member from voting")]
fn known_issue_a_liar_forces_a_merge_and_then_ignores_it() {
    let mut group = Group::new();
    group.set_script(|from, _, _| if from == 3 { NEVER } else { MILLISECOND });
    let liar = group.call(0, group.key(3).public(), None);
    group.send(liar, Request::Learn(Fact::Incarnation(group.incarnation(0, 2))));
    group.run(20 * SECOND);
    assert!(group.is_voting(0), "the liar keeps an honest member from voting");
}

/// Member 3 lies. With several such liars, a merge from everyone must reach all of them in the same few seconds.
#[test]
fn a_merge_keeps_asking_a_member_that_has_long_dropped_its_requests() {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group.set_script(|from, _, reply| {
        if from == 3 && matches!(reply, Reply::Pass { .. }) {
            *reply = Reply::NewFacts;
        }
        MILLISECOND
    });
    group.wipe(0);
    group.run(70 * SECOND);
    assert!(!group.is_voting(0));
    group.set_script(|_, _, _| MILLISECOND);
    group.run(3 * SECOND);
    assert!(group.is_voting(0) && held(&group, 0, 0) == Some(1));
}

#[test]
fn a_merge_comes_to_wait_for_a_member_that_is_slow() {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group.set_script(|from, _, _| if from == 3 { 5 * SECOND } else { MILLISECOND });
    group.wipe(0);
    group.run_until(200 * SECOND, |group| group.is_voting(0) && held(group, 0, 0) == Some(1));
}

/// Member 3 lies once. A replica repeats its standing only when that changes, or in a new session.
#[test]
fn a_merge_calls_a_member_again_whose_standing_was_of_no_use() {
    let mut group = Group::new();
    group.set_script(|from, _, reply| {
        if let (3, Reply::Standing(standing)) = (from, reply) {
            std::sync::Arc::make_mut(standing).map.0[0] ^= 1;
        }
        MILLISECOND
    });
    group.wipe(0);
    group.run(3 * SECOND);
    assert!(!group.is_voting(0));
    group.set_script(|_, _, _| MILLISECOND);
    group.run_until(10 * SECOND, |group| group.is_voting(0));
}
