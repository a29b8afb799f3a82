//! Namespaces at their quota, on full disks, and evicted.

mod memory;
mod peers;
mod shares;
mod tenants;
mod warnings;

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use quorate_member::{Machine, Tuning};
use quorate_protocol::credential::{Holder, Revocation};
use quorate_protocol::crypto::{PublicKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::pass::{self, Body, Entries, Evidence, Report, Stance};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::limits::Limits;
use quorate_protocol::quota::{Order, Terms};
use quorate_protocol::record::Key;
use quorate_protocol::storage::{Space, Storage, grows, size};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Denial, Refusal, Reply, Request};

use crate::eras;
use crate::group::{Caller, Group, NEVER, OPERATOR, id, key};
use crate::writes;
use crate::writes::{Item, Writer};

const VALUE: usize = 4000;
const TOMBSTONE: usize = 50;
const RESERVE: u64 = 400_000;
const OVERDRAFT: u64 = 40_000;
const FULL: Space = Space {
    is_full: true,
    free_bytes: 0,
    garbage_bytes: 0,
    reserve_size: RESERVE,
    reserve_left: RESERVE,
};

fn group() -> Group {
    let limits = Limits { quota_overdraft_bytes: OVERDRAFT, ..Limits::default() };
    Group::tuned(Tuning { limits, ..Tuning::default() })
}

fn item(key: usize, counter: u64, length: usize) -> Item {
    let ballot = writes::ballot(counter);
    writes::item(id(key), ballot, vec![7; length])
}

fn ask(group: &mut Group, caller: Caller, request: Request) -> Result<(), Refusal> {
    group.send(caller, request);
    group.run(2 * MILLISECOND);
    match group.answers(caller).pop() {
        Some(Reply::Refused { why, .. } | Reply::Declined { why, .. }) => Err(why),
        Some(reply) if writes::is_vote(&reply) || writes::is_promise(&reply) => Ok(()),
        other => panic!("{other:?}"),
    }
}

fn write(group: &mut Group, writer: &Writer, member: usize, item: Item) -> Result<(), Refusal> {
    let caller = writer.call(group, member);
    ask(group, caller, writer.write(item))
}

fn store(group: &mut Group, writer: &Writer, members: Range<usize>, keys: Range<usize>) {
    for member in members {
        let caller = writer.call(group, member);
        let items = keys.clone().map(|key| item(key, 1, VALUE)).collect();
        ask(group, caller, writer.write_all(items)).unwrap();
    }
}

fn record(group: &Group, writer: &Writer, member: usize, key: usize) -> Option<Held> {
    group.disks[member].top(&Key { namespace: writer.namespace, id: id(key) })
}

/// Sends member 0 an identity write of member 3's top of `key`, as a get that must decide it does.
fn repeat(group: &mut Group, writer: &Writer, key: usize) -> Result<(), Refusal> {
    let top = record(group, writer, 3, key).unwrap();
    let ballot = top.rank().ballot.next_step().unwrap();
    write(group, writer, 0, writes::repeat((id(key), top.write()), ballot))
}

fn signed(group: &Group, signer: u8, serial: u64, terms: Terms) -> Fact {
    let order = Order { namespace: group.writer(1).namespace, serial, terms };
    Fact::Order(Signed::new(&group.map.cluster, &key(signer), order))
}

/// Gives `member` an order about namespace 1.
fn order(group: &mut Group, member: usize, serial: u64, terms: Terms) {
    let operator = group.call(member, key(OPERATOR).public(), None);
    group.send(operator, Request::Learn(signed(group, OPERATOR, serial, terms)));
    group.run(5 * MILLISECOND);
}

/// Why a writer's prepare is told that its namespace is full, if it is.
fn shortage(group: &mut Group, member: usize) -> Option<Refusal> {
    let caller = group.writer(1).call(group, member);
    group.send(caller, writes::prepare(id(10), writes::ballot(1), 0));
    let told = |reply| if let Reply::Shortage(it) = reply { it } else { None };
    group.replies(caller).into_iter().find_map(told).filter(|it| it.left == 0).map(|it| it.why)
}

fn is_evicted(group: &mut Group, member: usize) -> bool {
    let caller = group.writer(1).call(group, member);
    group.replies(caller) == [Reply::Denied(Denial::Evicted)]
}

#[test]
fn a_quota_spreads_outlives_a_disk_and_is_not_undone_by_an_old_order() {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..10);
    order(&mut group, 0, 2, Terms::Quota(10 * size(VALUE)));
    group.run(2 * SECOND);
    group.wipe(3);
    group.run(2 * SECOND);
    for member in 0..4 {
        order(&mut group, member, 1, Terms::Unlimited);
        assert_eq!(shortage(&mut group, member), Some(Refusal::OverQuota));
    }
    assert!(record(&group, &writer, 3, 9).is_some());

    let tenant = writer.call(&mut group, 0);
    group.send(tenant, Request::Learn(signed(&group, 101, 3, Terms::Unlimited)));
    assert_eq!(group.answers(tenant).pop(), Some(Reply::Denied(Denial::Violation)));
    assert_eq!(shortage(&mut group, 0), Some(Refusal::OverQuota));

    order(&mut group, 0, 3, Terms::Unlimited);
    assert_eq!(shortage(&mut group, 0), None);
}

#[test]
fn neither_writes_nor_identity_writes_nor_repair_take_a_namespace_far_past_its_quota() {
    let mut group = group();
    let (writer, neighbour, quota) = (group.writer(1), group.writer(2), 10 * size(VALUE));
    store(&mut group, &writer, 3..4, 0..100);
    (0..3).for_each(|member| order(&mut group, member, 1, Terms::Quota(quota)));
    for key in 100..150 {
        _ = write(&mut group, &writer, 0, item(key, 1, VALUE));
    }
    store(&mut group, &neighbour, 1..4, 0..1);
    group.run(3 * SECOND);
    (0..100).for_each(|key| _ = repeat(&mut group, &writer, key));
    assert!(group.disks[0].usage(&writer.namespace).bytes <= quota + OVERDRAFT + size(VALUE));
    assert!(record(&group, &neighbour, 0, 0).is_some(), "it holds up no other's repair");
    assert_eq!(group.lies(), 0);

    // Gets can decide the rest once there is room.
    order(&mut group, 0, 2, Terms::Unlimited);
    (0..100).for_each(|key| repeat(&mut group, &writer, key).unwrap());
    group.run(5 * SECOND);
    assert!((0..100).all(|key| record(&group, &writer, 0, key).is_some()));
    assert!(!group.replicas[0].status().standing.behind);
}

/// A group whose namespace holds the keys below 20, and is past its quota.
fn over_quota() -> (Group, Writer) {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..20);
    order(&mut group, 0, 1, Terms::Quota(size(VALUE)));
    group.run(SECOND);
    (group, writer)
}

#[test]
fn a_record_that_shrinks_gives_its_overdraft_back() {
    let (mut group, writer) = over_quota();
    for counter in 1..40 {
        let length = if counter % 2 == 1 { VALUE } else { TOMBSTONE };
        assert_eq!(write(&mut group, &writer, 0, item(50, counter, length)), Ok(()));
    }
}

#[test]
fn large_records_leave_some_of_the_overdraft_to_small_ones() {
    let (mut group, writer) = over_quota();
    assert!((50..60).any(|key| write(&mut group, &writer, 0, item(key, 1, VALUE)).is_err()));
    assert_eq!(write(&mut group, &writer, 0, item(70, 1, 168)), Ok(()));
    assert!((71..99).any(|key| write(&mut group, &writer, 0, item(key, 1, 168)).is_err()));
}

#[test]
fn a_quota_takes_the_identity_writes_of_those_that_were_accepted_before_it() {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..10);
    (0..10).for_each(|key| write(&mut group, &writer, 0, update(key, 2 * VALUE).0).unwrap());
    order(&mut group, 0, 1, Terms::Quota(size(VALUE)));
    for key in 0..10 {
        assert_eq!(write(&mut group, &writer, 0, update(key, 2 * VALUE).1), Ok(()));
    }
}

/// Members 0 and 3 each take eight writes that the other has yet to see, under a quota of ten.
#[test]
#[should_panic(expected = "it is past its quota")]
fn known_issue_writes_that_are_under_way_take_a_namespace_past_its_quota() {
    let mut group = group();
    let writer = group.writer(1);
    order(&mut group, 0, 1, Terms::Quota(10 * size(VALUE)));
    group.set_script(|_, _, _| NEVER);
    store(&mut group, &writer, 0..1, 0..8);
    store(&mut group, &writer, 3..4, 8..16);
    (8..16).for_each(|key| _ = repeat(&mut group, &writer, key));
    let held = (0..16).filter_map(|key| record(&group, &writer, 0, key)).count();
    assert!(held <= 11, "it is past its quota");
}

#[test]
fn the_padded_delete_of_an_unpadded_record_does_not_grow_it() {
    let (mut group, writer) = over_quota();
    // Each is the length of a ciphertext of 0.1.0, and that of the longest delete of its name.
    for (key, (old, delete)) in (50..).zip([(110, 168), (250, 264)]) {
        write(&mut group, &writer, 0, item(key, 1, old)).unwrap();
        assert!(!grows(size(old), size(delete)) && grows(size(delete), size(delete + 32)));
        write(&mut group, &writer, 0, item(key, 2, delete)).unwrap();
    }
}

#[test]
fn a_merge_takes_what_is_over_the_quota() {
    let mut group = group();
    let writer = group.writer(1);
    group.set_script(|_, to, _| if to == 0 { NEVER } else { MILLISECOND });
    store(&mut group, &writer, 1..4, 0..100);
    order(&mut group, 0, 1, Terms::Quota(0));
    group.run(3 * SECOND);
    assert!(record(&group, &writer, 0, 99).is_none());
    group.reboot(0);
    group.set_script(|_, _, _| MILLISECOND);
    group.run(2 * SECOND);
    assert!(group.is_voting(0) && (0..100).all(|key| record(&group, &writer, 0, key).is_some()));
}

#[test]
fn a_hostile_namespace_leaves_the_reserve_to_the_others() {
    let mut group = group();
    let (hostile, victim) = (group.writer(1), group.writer(2));
    store(&mut group, &hostile, 0..4, 0..1);
    store(&mut group, &victim, 0..4, 0..2);
    group.run(2 * SECOND);
    group.disks[0].set_space(FULL);
    assert!(group.replicas[0].status().disk_full);

    store(&mut group, &hostile, 3..4, 1..200);
    group.run(2 * SECOND);
    for n in 1..150 {
        _ = repeat(&mut group, &hostile, n);
        _ = write(&mut group, &hostile, 0, item(1000 + n, 1, VALUE));
        _ = write(&mut group, &hostile, 0, item(0, 1 + n as u64, VALUE));
    }
    assert!(group.disks[0].space().reserve_left > RESERVE / 4);

    store(&mut group, &victim, 3..4, 2..3);
    assert_eq!(repeat(&mut group, &victim, 2), Ok(()));
    assert_eq!(write(&mut group, &victim, 0, item(0, 2, TOMBSTONE)), Ok(()));
    let (delete, identity) = update(1, TOMBSTONE);
    assert_eq!(write(&mut group, &victim, 0, delete), Ok(()));
    assert_eq!(write(&mut group, &victim, 0, identity), Ok(()));
    assert_eq!(write(&mut group, &hostile, 0, item(0, 1000, TOMBSTONE)), Ok(()));
}

/// The first update of a key that [`store`] wrote, and the identity write that decides that.
fn update(key: usize, length: usize) -> (Item, Item) {
    (item(key, 2, length), writes::repeat(item(key, 2, length), writes::ballot(3)))
}

#[test]
fn a_full_disk_takes_identity_writes_past_the_overdraft() {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..30);
    group.run(2 * SECOND);
    group.disks[0].set_space(FULL);
    (0..30).for_each(|key| _ = write(&mut group, &writer, 0, update(key, VALUE).0));
    assert!(group.disks[0].space().reserve_left > RESERVE / 2);

    group.disks[0].set_space(Space { reserve_left: RESERVE * 2 / 5, ..FULL });
    let overwrite = |counter| write(&mut group, &writer, 0, item(29, counter, VALUE));
    assert!((3..31).map(overwrite).any(|written| written == Err(Refusal::DiskFull)));

    assert_eq!(write(&mut group, &writer, 0, update(0, VALUE).1), Ok(()));
}

#[test]
fn an_owners_revocations_leave_the_reserve_to_the_others() {
    let mut group = group();
    let (hostile, victim) = (group.writer(1), group.writer(2));
    [&hostile, &victim].into_iter().for_each(|writer| store(&mut group, writer, 0..1, 0..1));
    group.run(2 * SECOND);
    group.disks[0].set_space(FULL);
    let revoke =
        |group: &mut Group, (writer, owner): (&Writer, u8), member, serials: Range<u16>| {
            let caller = writer.call(group, member);
            for serial in serials {
                let key = PublicKey([serial.to_le_bytes(); 16].as_flattened().try_into().unwrap());
                let revocation = Revocation(Holder { namespace: writer.namespace, key });
                let revocation = Signed::new(&group.map.cluster, &self::key(owner), revocation);
                let fact = Fact::Revoked((writer.credential.admission.clone(), revocation).into());
                group.send(caller, Request::Learn(fact));
            }
            group.run(2 * SECOND);
            group.send(caller, Request::Status { request: 1 });
            group.answers(caller).pop()
        };
    let denied = Some(Reply::Denied(Denial::DiskFull));
    assert_eq!(revoke(&mut group, (&hostile, 101), 0, 0..2000), denied);
    revoke(&mut group, (&hostile, 101), 3, 0..2000);
    assert!(group.disks[0].space().reserve_left > RESERVE * 3 / 4);
    assert!(matches!(revoke(&mut group, (&victim, 102), 0, 0..1), Some(Reply::Status { .. })));

    // A merge needs them all, so it waits for room.
    group.reboot(0);
    group.run(3 * SECOND);
    assert!(!group.is_voting(0));
    group.disks[0].set_space(Space::UNLIMITED);
    group.run(3 * SECOND);
    assert!(group.is_voting(0) && group.disks[0].note_bytes() > 2000 * 200);
}

#[test]
fn a_revocation_that_does_not_fit_on_the_disk_still_shuts_its_holder_out() {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..1);
    group.run(2 * SECOND);
    group.disks[0].set_space(Space { reserve_left: RESERVE / 20, ..FULL });
    let open = writer.call(&mut group, 0);
    for member in 1..4 {
        let operator = group.call(member, key(OPERATOR).public(), None);
        group.send(operator, crate::eras::revoke(&group, &writer));
    }
    let denied = Reply::Denied(Denial::Revoked);
    group.run(2 * SECOND);
    assert_eq!(group.answers(open).last(), Some(&denied));

    let check_after_restart = |group: &mut Group| {
        group.restart(0);
        group.run(2 * SECOND);
        let caller = writer.call(group, 0);
        assert_eq!(group.answers(caller).last(), Some(&denied));
    };
    check_after_restart(&mut group);
    let before = group.disks[0].note_bytes();
    group.disks[0].set_space(Space::UNLIMITED);
    group.run(35 * SECOND);
    assert!(group.disks[0].note_bytes() > before + 200, "it is stored once there is room");
}

#[test]
fn a_revocation_that_is_refused_for_lack_of_room_still_shuts_its_holder_out() {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..1);
    group.run(2 * SECOND);
    group.disks[0].set_space(Space { reserve_left: RESERVE / 20, ..FULL });
    let open = writer.call(&mut group, 0);
    let operator = group.call(0, key(OPERATOR).public(), None);
    group.send(operator, crate::eras::revoke(&group, &writer));
    assert_eq!(group.answers(operator).last(), Some(&Reply::Denied(Denial::DiskFull)));
    assert_eq!(group.answers(open).last(), Some(&Reply::Denied(Denial::Revoked)));
}

#[test]
fn a_ceiling_that_came_while_its_writer_had_no_room_counts_later() {
    let mut group = group();
    group.run(2 * SECOND);
    group.disks[0].set_space(Space { reserve_left: RESERVE / 20, ..FULL });
    let caller = group.writer(1).call(&mut group, 0);
    let prepare = writes::prepare(id(0), writes::ballot(1), 0);
    assert_eq!(ask(&mut group, caller, prepare.clone()), Err(Refusal::DiskFull));
    group.disks[0].set_space(Space::UNLIMITED);
    assert_eq!(ask(&mut group, caller, prepare), Ok(()));
}

/// A peer lists a writer's credential, which finds no room, and then that writer's ceiling. Room comes
/// back while the ceiling is on its way.
#[test]
fn a_skipped_credential_frames_no_peer() {
    let mut group = Group::tuned(Tuning { page_records: 1, ..Tuning::default() });
    let (writer, disk) = (group.writer(1), group.disks[0].clone());
    disk.set_space(Space { reserve_left: RESERVE / 20, ..FULL });
    store(&mut group, &writer, 1..4, 0..1);
    group.run(2 * SECOND);
    let credential = borsh::to_vec(&Fact::Writer(writer.credential.clone().into())).unwrap();
    assert!(disk.notes().unwrap().iter().all(|(_, note)| *note != credential));

    let is_ceiling = |report: &Report| report.evidence.ceiling.is_some();
    let is_on_its_way = Rc::new(Cell::new(false));
    let sent = is_on_its_way.clone();
    group.set_script(move |_, to, reply| match reply {
        Reply::Pass { message, .. } if to == 0 && message.reports.iter().any(is_ceiling) => {
            sent.set(true);
            900 * MILLISECOND
        }
        _ => 50 * MILLISECOND,
    });
    group.reboot(0);
    while !is_on_its_way.get() {
        assert!(group.now < 20 * SECOND, "no peer listed the ceiling");
        group.run(MILLISECOND);
    }
    // The credential is sent once more just ahead of the ceiling, and must find no room either.
    group.run(100 * MILLISECOND);
    disk.set_space(Space::UNLIMITED);
    group.run(10 * SECOND);
    assert!(group.is_voting(0) && record(&group, &writer, 0, 0).is_some());
    assert_eq!(group.lies(), 0);
}

#[test]
fn a_merge_that_lacks_room_does_not_end_until_an_eviction_gives_it_some() {
    let mut group = group();
    let (hostile, victim) = (group.writer(1), group.writer(2));
    group.disks[0].set_space(FULL);
    store(&mut group, &hostile, 1..4, 0..200);
    store(&mut group, &victim, 1..4, 0..40);
    group.reboot(0);
    group.run(5 * SECOND);
    assert!(!group.is_voting(0));

    order(&mut group, 0, 1, Terms::Evicted);
    assert_eq!(group.disks[0].usage(&hostile.namespace).keys, 0, "the order found no room");
    group.disks[0].set_space(FULL);
    group.run(5 * SECOND);
    assert!(group.is_voting(0) && (0..40).all(|key| record(&group, &victim, 0, key).is_some()));
    assert_eq!(group.lies(), 0);
}

#[test]
fn an_eviction_drops_everything_and_no_liar_or_order_revives_it() {
    let mut group = group();
    let (writer, neighbour) = (group.writer(1), group.writer(2));
    store(&mut group, &neighbour, 0..4, 0..1);
    group.run(2 * SECOND);
    let notes = group.disks[1].note_bytes();
    store(&mut group, &writer, 0..4, 0..10);
    write(&mut group, &writer, 1, item(10, 1, VALUE)).unwrap();
    let session = writer.call(&mut group, 1);

    // Member 0 goes on offering all that it had, as it had it.
    let kept = record(&group, &writer, 0, 0).unwrap();
    let (credential, asked) = (Fact::Writer(writer.credential.clone().into()), group.asked.clone());
    let (namespace, ceiling) = (writer.namespace, Some(writer.signed_ceiling(1, SECOND)));
    let stance = Stance {
        condition: Condition::Voting,
        bounds: eras::bounds(&mut group, 0).unwrap(),
        restored: Default::default(),
    };
    let report =
        Report { namespace, stance, evidence: Evidence { ceiling, ..Evidence::default() } };
    group.set_script(move |from, to, reply| {
        match reply {
            Reply::Pass { message, .. } if from == 0 => match &mut message.body {
                Body::Page(page) => {
                    message.reports.push(report.clone());
                    if let pass::Request::Pull { entries: 1.., .. } = asked.borrow()[&(0, to)] {
                        let tops = vec![(id(0), kept.rank().fingerprint)];
                        page.entries.push(Entries { namespace, bound: kept.rank().ballot, tops });
                    }
                }
                Body::Writes(writes) if matches!(asked.borrow()[&(0, to)], pass::Request::Fetch(of, _) if of == namespace) => *writes = vec![Some(kept.signed())],
                _ => {}
            },
            Reply::Facts { facts, more, .. } if from == 0 => (*facts, *more) = (vec![credential.clone()], false),
            _ => {}
        }
        MILLISECOND
    });
    order(&mut group, 1, 1, Terms::Evicted);
    assert_eq!(group.answers(session).pop(), Some(Reply::Denied(Denial::Evicted)));
    group.run(2 * SECOND);
    order(&mut group, 2, 2, Terms::Unlimited);
    group.reboot(2);
    group.run(2 * SECOND);
    group.wipe(3);
    group.run(3 * SECOND);
    for member in 1..4 {
        assert!(group.is_voting(member) && is_evicted(&mut group, member));
        assert_eq!(group.disks[member].usage(&writer.namespace).keys, 0);
        assert!(group.disks[member].note_bytes() < notes + 250, "only the order is left");
        assert!(record(&group, &neighbour, member, 0).is_some());
        let feeds = group.replicas[member].status().feeds;
        assert!(feeds.iter().all(|feed| feed.lies == 0 || feed.peer == group.node(0)));
    }
}

/// The peers list their facts, then are told of the eviction, and then give a feed without the records.
#[test]
fn a_merge_that_an_eviction_overtakes_never_finds_the_keys_absent() {
    for (delay, is_listed) in (0..400).step_by(25).flat_map(|it| [(it, true), (it, false)]) {
        let mut group = group();
        let writer = group.writer(1);
        store(&mut group, &writer, 0..4, 0..3);
        // The merge may have listed its peers' facts before they had the order.
        group.set_script(move |_, _, reply| {
            if let Reply::Facts { facts, .. } = reply {
                facts.retain(|fact| is_listed || !matches!(fact, Fact::Order(_)));
            }
            50 * MILLISECOND
        });
        group.wipe(3);
        group.run(delay * MILLISECOND);
        (0..3).for_each(|member| order(&mut group, member, 1, Terms::Evicted));
        while !group.is_voting(3) {
            assert!(group.now < 20 * SECOND, "it never merged");
            group.run(MILLISECOND);
        }
        assert!(record(&group, &writer, 3, 0).is_some() || is_evicted(&mut group, 3), "{delay}");
        assert_eq!(group.lies(), 0, "after {delay} ms");
    }
}

/// A get must have 2f+1 members accept an undecided write before it may return it.
#[test]
#[should_panic(expected = "a read can't be finished")]
fn known_issue_a_spent_overdraft_refuses_the_identity_write_of_a_read() {
    let (mut group, writer) = over_quota();
    group.set_script(|_, _, _| NEVER);
    let operator = group.call(3, key(OPERATOR).public(), None);
    group.send(operator, Request::Learn(signed(&group, OPERATOR, 2, Terms::Unlimited)));
    group.run(5 * MILLISECOND);
    store(&mut group, &writer, 3..4, 20..40);
    for key in 20..40 {
        assert_eq!(repeat(&mut group, &writer, key), Ok(()), "a read can't be finished");
    }
}

#[test]
fn a_smaller_disk_votes_although_a_writer_with_no_quota_has_filled_the_others() {
    let mut group = group();
    group.disks[0].set_space(FULL);
    let hostile = group.writer(1);
    store(&mut group, &hostile, 1..3, 0..200);
    group.reboot(0);
    group.run(10 * SECOND);
    assert!(group.is_voting(0), "the merge waits");
}
