//! What a pass over a peer's feed must not miss.

use quorate_protocol::batch::Item;
use quorate_protocol::fact::Fact;
use quorate_protocol::proposal::{Ballot, Bid};
use quorate_protocol::record::{Key, Version};
use quorate_protocol::replica::{Machine, Tuning, logged_proposals};
use quorate_protocol::storage::{Space, Storage};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Refusal, Reply, Request, Want};

use crate::group::{Group, Writer, id, key};
use crate::rotations::decree;
use crate::writes;

pub const NEVER: Micros = 1000 * SECOND;

pub fn put(key: usize, counter: u64) -> Item {
    let version = writes::version(counter);
    writes::record(id(key), version, "value")
}

/// The first update of key 0 in a generation.
fn accept(base: Version, generation: u32) -> Item {
    let bid = Some(Bid { base, ballot: Ballot { time: 1, proposer: 0 } });
    Item { version: base.successor(generation).unwrap(), bid, ..put(0, 0) }
}

fn ask(group: &mut Group, writer: &Writer, member: usize, request: Request) -> Option<Reply> {
    let caller = writer.call(group, member);
    group.send(caller, request);
    group.run(10 * MILLISECOND);
    group.replies(caller).into_iter().rfind(|reply| reply.request().is_some())
}

/// Returns whether the member voted for it.
pub fn write(group: &mut Group, writer: &Writer, member: usize, item: Item) -> bool {
    matches!(ask(group, writer, member, writer.write(item)), Some(Reply::Written { .. }))
}

/// The counter of a member's record.
pub fn held(group: &Group, member: usize, key: usize) -> Option<u64> {
    let key = Key { namespace: group.writer(1).namespace, id: id(key) };
    group.disks[member].record(&key).unwrap().map(|record| record.version.counter)
}

#[test]
fn a_follower_in_mid_pass_gets_a_record_that_a_rollback_moves_back() {
    let mut group = Group::tuned(Tuning { page_records: 1, ..Tuning::default() });
    let writer = group.writer(1);
    group.script = Box::new(|_, _, _| NEVER);
    (0..40).for_each(|key| assert!(write(&mut group, &writer, 0, put(key, 1))));
    let copy = group.disks[0].copy();
    assert!(write(&mut group, &writer, 0, put(0, 2)));

    // A store need not list a record that has been overwritten.
    let moved = group.disks[0].feed(0, 1).unwrap().entries[0].1;
    group.script = Box::new(move |from, to, reply| match (from, to, reply) {
        (0, 3, Reply::Page { page, .. }) => {
            if page.fingerprints.first() == Some(&moved) {
                page.fingerprints.remove(0);
                page.keys.remove(0);
            }
            if page.next.position > 20 { NEVER } else { MILLISECOND }
        }
        (0, 3, _) => MILLISECOND,
        _ => NEVER,
    });
    group.reboot(3);
    group.run(5 * SECOND);
    assert_eq!([0, 1, 39].map(|key| held(&group, 3, key)), [None, Some(1), None]);

    group.script = Box::new(|from, to, _| if (from, to) == (0, 3) { MILLISECOND } else { NEVER });
    group.disks[0] = copy;
    group.reboot(0);
    group.run(5 * SECOND);
    assert_eq!([0, 39].map(|key| held(&group, 3, key)), [Some(1); 2]);
}

#[test]
fn no_promise_is_given_while_its_writers_credential_cannot_be_saved() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.is_full = true;
    let caller = writer.call(&mut group, 0);
    for _ in 0..2 {
        group.send(caller, writes::prepare(1, id(0), Want::Fingerprint));
        let refused = Reply::Refused { request: 1, why: Refusal::DiskFull };
        assert_eq!(group.replies(caller).last(), Some(&refused));
    }
}

/// Member 0 alone has a record of key 0 with counter 9, and loses its writer's credential. It then
/// merges as a lost disk.
fn orphan(group: &mut Group) {
    let stranger = group.writer(1).sibling(key(50));
    assert!(write(group, &stranger, 0, put(0, 9)));
    group.disks[0].lose(&Fact::Writer(stranger.credential.into()));
    group.reboot_damaged(0);
    group.script = Box::new(|_, _, _| MILLISECOND);
    group.run(5 * SECOND);
    assert!(group.is_voting(0));
}

fn without_repair() -> (Group, Writer) {
    let mut group = Group::new();
    group.script = Box::new(|_, _, _| NEVER);
    let writer = group.writer(1);
    (group, writer)
}

#[test]
fn a_saved_record_replaces_an_orphan() {
    let (mut group, writer) = without_repair();
    (0..3).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    orphan(&mut group);
    assert_eq!(held(&group, 0, 0), Some(1));
}

#[test]
fn an_orphan_supersedes_no_proposal() {
    let (mut group, writer) = without_repair();
    (1..4).for_each(|m| assert!(write(&mut group, &writer, m, accept(Version::ABSENT, 1))));
    orphan(&mut group);
    assert_eq!(logged_proposals(&group.disks[0]).unwrap().len(), 1);
    group.script = Box::new(|_, _, _| NEVER);
    group.reboot(0);
    group.run(2 * SECOND);
    assert_eq!(logged_proposals(&group.disks[0]).unwrap().len(), 1);
}

#[test]
fn no_vote_rests_on_an_orphan() {
    let (mut group, writer) = without_repair();
    orphan(&mut group);
    assert!(!write(&mut group, &writer, 0, put(0, 1)));
    assert!(!write(&mut group, &writer, 0, accept(Version::ABSENT, 1)));
    assert!(write(&mut group, &writer, 0, put(0, 10)));
}

#[test]
fn a_merge_that_had_no_room_for_a_decree_takes_the_proposals_that_it_admits() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.script = Box::new(|_, _, _| NEVER);
    for member in 0..3 {
        let caller = writer.call(&mut group, member);
        group.send(caller, decree(&group, &writer, 0, &[writer.key.public()]));
        group.run(10 * MILLISECOND);
        group.send(caller, writer.ceiling(2, Micros::MAX));
        assert!(write(&mut group, &writer, member, accept(Version::ABSENT, 2)));
    }
    let full = Space { is_full: true, free_bytes: 0, reserve_size: 1 << 30, reserve_left: 1 << 20 };
    group.disks[3].set_space(full);
    // Only member 0 is heard until the end, so no other follower brings the decree.
    group.script = Box::new(|from, to, _| if (from, to) == (0, 3) { MILLISECOND } else { NEVER });
    group.reboot(3);
    group.run(2 * SECOND);
    group.disks[3].set_space(Space::UNLIMITED);
    for _ in 0..5000 {
        group.run(MILLISECOND);
        if group.replicas[3].status().wait.is_some_and(|wait| wait.missing.len() == 2) {
            // What has been staged reaches the disk, and nothing more comes.
            group.script = Box::new(|_, _, _| NEVER);
            group.run(2 * SECOND);
            return assert_eq!(logged_proposals(&group.disks[3]).unwrap().len(), 1);
        }
    }
    panic!("member 0 never counted");
}
