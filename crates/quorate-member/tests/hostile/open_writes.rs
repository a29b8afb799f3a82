//! Writes that are not known to be chosen, against the room that namespaces and peers share.

use std::sync::Arc;

use bytes::Bytes;
use quorate_engine::client::Operation;
use quorate_member::Machine;
use quorate_protocol::credential::Grant;
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::era::REGISTER_ID;
use quorate_protocol::formats::messages::{Ask, Prepare, Verdict};
use quorate_protocol::record::MAX_VALUE;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::Request;

use crate::group::{Caller, Group, NEVER, id, key};
use crate::namespaces::offer;
use crate::passes::{held, put, write};
use crate::wired::Wired;
use crate::writes::{self, Writer};

/// A group with room for so many open writes in each namespace, whose members don't hear each other.
fn limited(open_writes: usize) -> (Group, Writer) {
    let mut group = Group::with(|it| it.passes.acceptor.open_writes = open_writes);
    group.set_script(|_, _, _| NEVER);
    let writer = group.writer(1);
    (group, writer)
}

/// Has one member accept writes of keys from `first` on, until it has no room.
fn fill(group: &mut Group, writer: &Writer, member: usize, first: usize) {
    let caller = writer.call(group, member);
    assert!((first..first + 100).any(|key| !offer(group, writer, caller, put(key, 1))));
    group.hang_up(caller);
}

/// Lets the members hear each other, once they have forgotten their batches.
fn reunite(group: &mut Group) {
    (0..4).for_each(|member| group.restart(member));
    group.set_script(|_, _, _| MILLISECOND);
    group.run(SECOND / 10);
}

fn prepare(key: usize, counter: u64) -> Request {
    writes::prepare(id(key), writes::ballot(counter), 60 * SECOND)
}

fn verdicts(group: &mut Group, caller: Caller) -> Vec<(u64, Verdict)> {
    group.replies(caller).iter().filter_map(writes::verdict).collect()
}

/// The writes are preempted, so only the replica's memory holds them, and not its disk.
#[test]
fn many_hoarding_namespaces_stay_within_the_total_and_leave_room_for_others() {
    let (mut group, value) = (Group::new(), Arc::<[u8]>::from(vec![0; MAX_VALUE]));
    for namespace in 1..=40 {
        let hoarder = group.writer(namespace);
        let caller = hoarder.call(&mut group, 0);
        assert!(offer(&mut group, &hoarder, caller, put(0, 100)));
        for counter in 1..=16 {
            let item =
                writes::item(id(0), writes::ballot(counter), Bytes::from_owner(value.clone()));
            assert!(!offer(&mut group, &hoarder, caller, item));
        }
    }
    let kept = (Arc::strong_count(&value) - 1) * MAX_VALUE;
    assert!(kept <= 384 << 20, "{} MiB", kept >> 20);
    let modest = group.writer(41);
    assert!(write(&mut group, &modest, 0, put(0, 1)));
}

#[test]
fn a_full_replica_refuses_a_new_update_at_its_prepare() {
    let (mut group, writer) = limited(1);
    fill(&mut group, &writer, 0, 0);
    let caller = writer.call(&mut group, 0);
    group.send(caller, prepare(9, 5));
    // Whoever updates this key decides it, and so makes room.
    group.send(caller, prepare(0, 6));
    assert_eq!(verdicts(&mut group, caller), [(5, Verdict::Busy), (6, Verdict::Promised)]);
}

/// Members may be full of different writes, and each of those needs room at the others.
#[test]
fn a_write_that_decides_an_open_one_has_a_place_whatever_fills_the_rest() {
    let (mut group, writer) = limited(1);
    fill(&mut group, &writer, 0, 0);
    let caller = writer.call(&mut group, 0);
    for (key, verdict) in [(10, Verdict::Promised), (11, Verdict::Busy)] {
        let urgent = Prepare { ballot: writes::ballot(5), turn: 0, is_urgent: true };
        group.send(caller, Request::Ask(id(key), Ask::Prepare(urgent)));
        assert_eq!(verdicts(&mut group, caller), [(5, verdict)]);
        assert_eq!(offer(&mut group, &writer, caller, put(key, 5)), verdict == Verdict::Promised);
    }
}

#[test]
fn a_crowd_on_one_key_keeps_nobody_from_another() {
    let mut group = Group::with(|it| it.passes.acceptor.waiters = 3);
    let caller = group.writer(1).call(&mut group, 0);
    (1..=100).for_each(|counter| group.send(caller, prepare(0, counter)));
    assert!(verdicts(&mut group, caller).contains(&(100, Verdict::Busy)));
    // The first gets its turn, and the others wait in order.
    (101..=110).for_each(|counter| group.send(caller, prepare(1, counter)));
    let verdicts = verdicts(&mut group, caller);
    assert!(verdicts.contains(&(101, Verdict::Promised)), "{verdicts:?}");
    assert!(verdicts.iter().all(|(_, verdict)| *verdict != Verdict::Busy), "{verdicts:?}");
}

/// The writer gives each member a different set, and two are rebuilt in turn.
#[test]
fn a_merge_takes_every_write_that_may_be_chosen_and_leaves_room_for_other_namespaces() {
    let (mut group, hoarder) = limited(20);
    (0..4).for_each(|member| fill(&mut group, &hoarder, member, 100 * member));
    reunite(&mut group);
    let holds_sets = |group: &Group, member, sets: [usize; 2]| {
        let mut keys = sets.into_iter().flat_map(|set| 100 * set..100 * set + 20);
        keys.all(|key| held(group, member, key) == held(group, key / 100, key))
    };
    group.reboot(0);
    group.run(2 * SECOND);
    group.set_script(|from, _, _| if from == 0 { 1 } else { 8 } * MILLISECOND);
    group.wipe(1);
    group.run(4 * SECOND);
    assert!((0..2).all(|member| group.is_voting(member) && holds_sets(&group, member, [2, 3])));
    let other = group.writer(2);
    assert!(write(&mut group, &other, 0, put(0, 1)));
}

/// Member 0 lies that it holds 500 writes, which a writer has signed for it, while member 3 merges.
#[test]
fn a_liar_with_a_writer_that_overfills_a_merge_stops_no_later_one() {
    let mut group = Group::with(|it| it.passes.acceptor.open_writes = 1);
    let [writer, other] = [1, 2].map(|namespace| group.writer(namespace));
    assert!(write(&mut group, &writer, 0, put(0, 1)));
    (1..=500).for_each(|key| group.disks[0].plant(writer.sign(put(key, 1))));
    for member in [3, 1] {
        // Each start copies 16 writes that only one peer holds.
        for _ in 0..if member == 3 { 32 } else { 1 } {
            group.reboot(member);
            group.run(3 * SECOND);
        }
        assert!(group.is_voting(member));
        assert!((0..=500).all(|key| held(&group, member, key) == Some(1)), "each may be chosen");
        let item = put(0, group.now);
        assert!(write(&mut group, &other, member, item));
    }
}

/// Each copy is an open write, which takes memory until it is decided. Three honest peers hold six at most.
#[test]
fn a_liar_with_a_writer_gives_a_merge_only_so_many_open_writes() {
    let mut group = Group::with(|it| it.passes.acceptor.open_writes = 1);
    let writer = group.writer(1);
    assert!(write(&mut group, &writer, 0, put(0, 1)));
    (1..=500).for_each(|key| group.disks[0].plant(writer.sign(put(key, 1))));
    group.reboot(3);
    group.run(3 * SECOND);
    let copies = (0..=500).filter(|&key| held(&group, 3, key).is_some()).count();
    assert!(copies <= 24, "the merge has copied {copies}");
    let (other, item) = (group.writer(2), put(0, group.now));
    assert!(write(&mut group, &other, 3, item), "another namespace waits");
    let mut wired = Wired::join(group, &writer, 0);
    wired.run(60 * SECOND);
    assert_eq!(wired.group.replicas[3].status().wait, None, "a writer does not end the merge");
}

#[test]
fn small_updates_go_on_while_the_backlog_from_before_a_restart_drains() {
    let (mut group, writer) = limited(4);
    (0..4).for_each(|member| fill(&mut group, &writer, member, 100 + 100 * (member / 2)));
    reunite(&mut group);
    group.reboot(0);
    group.run(SECOND);
    assert!([100, 200].iter().all(|&key| held(&group, 0, key).is_some()));
    let mut wired = Wired::join(group, &writer, 0);
    (1000..1010).for_each(|key| _ = wired.perform(key, Operation::update(|_| Some(vec![1]))));
}

#[test]
fn an_owner_cannot_stop_a_merge_by_filling_its_register_too() {
    let (mut group, writer) = limited(32);
    let mut owner = group.writer(1);
    (owner.key, owner.namespace) = (key(101), writer.namespace.register());
    let (namespace, holder) = (owner.namespace, owner.key.public());
    let grant = Grant { namespace, holder, ..owner.credential.grant.body };
    owner.credential.grant = Signed::new(&group.map.cluster, &owner.key, grant);
    for member in 1..4 {
        fill(&mut group, &writer, member, 1000 * member);
        let caller = owner.call(&mut group, member);
        for serial in 0..40 {
            let item = writes::item(
                REGISTER_ID,
                writes::ballot(4 * serial + member as u64),
                vec![0; 32 << 10],
            );
            assert!(offer(&mut group, &owner, caller, item));
        }
    }
    reunite(&mut group);
    group.wipe(0);
    group.run(10 * SECOND);
    assert!(group.is_voting(0));
}
