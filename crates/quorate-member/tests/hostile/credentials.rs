//! An owner with many credentials and revocations, alone and with a liar.

mod limits;
mod merges;
mod outsiders;
mod restored;

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use quorate_member::Tuning;
use quorate_protocol::credential::Revocation;
use quorate_protocol::crypto::{SecretKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::era::{Charter, MAX_MEMBERS};
use quorate_protocol::limits::Limits;
use quorate_protocol::record::Key;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Denial, Refusal, Reply, Request};

use crate::eras::{self, OWNER, second_era};
use crate::group::{Caller, Group, NEVER, id, key};
use crate::passes::{self, write};
use crate::writes;
use crate::writes::Writer;

const WRITERS: usize = 8;
const REVOCATIONS: usize = 16;

fn with_small_limits() -> Group {
    let limits = Limits { writers: WRITERS, revocations: REVOCATIONS, ..Limits::default() };
    Group::tuned(Tuning { limits, ..Tuning::default() })
}

/// One of any number of writers of namespace 1.
fn writer(group: &Group, serial: usize) -> Writer {
    let seed = [serial.to_le_bytes(), [1; 8], [2; 8], [3; 8]];
    group.writer(1).sibling(SecretKey::from_seed(seed.as_flattened().try_into().unwrap()))
}

fn as_owner(group: &mut Group, member: usize) -> Caller {
    eras::owner(group).connect(group, member)
}

fn put(group: &mut Group, writer: &Writer, member: usize, (key, era): (usize, u32)) -> Reply {
    let ballot = Ballot::at(Era(era), group.now);
    let caller = writer.call_in(group, member, era);
    let item = writes::item(id(key), ballot, "value");
    group.send(caller, writer.write(item));
    group.run(5 * MILLISECOND);
    group.answers(caller).pop().unwrap()
}

fn holds(group: &Group, member: usize, key: usize) -> bool {
    let key = Key { namespace: group.writer(1).namespace, id: id(key) };
    group.disks[member].top(&key).is_some()
}

/// Revokes these writers at `member`, and says why that was not acknowledged.
fn revoke(group: &mut Group, member: usize, serials: Range<usize>) -> Option<Denial> {
    let (caller, admission) = (as_owner(group, member), group.writer(1).credential.admission);
    for serial in serials {
        let revocation = Revocation(writer(group, serial).credential.holder());
        let revocation = Signed::new(&group.map.cluster, &key(OWNER), revocation);
        group.send(caller, Request::Learn(Fact::Revoked((admission.clone(), revocation).into())));
    }
    group.run(5 * MILLISECOND);
    group.send(caller, Request::Status { request: 1 });
    match group.answers(caller).pop() {
        Some(Reply::Status { .. }) => None,
        Some(Reply::Denied(why)) => Some(why),
        other => panic!("{other:?}"),
    }
}

fn denial(group: &mut Group, serial: usize, member: usize) -> Option<Denial> {
    let caller = writer(group, serial).connect(group, member);
    match group.answers(caller).pop() {
        Some(Reply::Denied(why)) => Some(why),
        _ => None,
    }
}

/// Tells every member of a complete rotation that keeps these writers.
fn rotate(group: &mut Group, era: u32, kept: &[usize]) {
    let keys = kept.iter().map(|&serial| writer(group, serial).key.public());
    let keys = Vec::from_iter(keys.chain([key(OWNER).public()]));
    let begun = eras::rotation(group, era, &keys);
    let finished = Charter { serial: 1, ..begun.clone().finish_rotation() };
    let [begun, finished] = [begun, finished].map(|it| Request::Era(eras::sign(group, it)));
    eras::tell(group, 0..4, &begun);
    eras::complete(group, 0..4, era);
    eras::tell(group, 0..4, &finished);
    group.run(2 * SECOND);
}

fn rebuild(group: &mut Group, member: usize) {
    group.wipe(member);
    group.run(3 * SECOND);
    assert!(group.is_voting(member));
}

#[test]
fn ten_thousand_writers_work_and_one_more_is_sent_alone() {
    const MANY: usize = 10_000;
    let mut group = Group::new();
    let reader = as_owner(&mut group, 0);
    for serial in 0..MANY {
        group.send(reader, Request::Learn(Fact::Writer(writer(&group, serial).credential.into())));
    }
    group.run(4 * SECOND);

    let sent = Rc::new(Cell::new(0));
    let count = sent.clone();
    group.set_script(move |_, _, reply| {
        if let Reply::Facts { facts, .. } = reply {
            count.update(|sum| sum + facts.len());
        }
        MILLISECOND
    });
    let last = writer(&group, MANY);
    assert!(matches!(put(&mut group, &last, 0, (0, 1)), Reply::Voted(_)));
    group.run(3 * SECOND);
    assert!((0..4).all(|member| holds(&group, member, 0)));
    assert!((1..50).contains(&sent.get()), "{} facts were sent", sent.get());
}

#[test]
fn a_liar_that_claims_to_have_sent_everything_hides_no_other_peers_revocation() {
    let mut group = Group::new();
    group.set_script(|from, _, reply| {
        if let (0, Reply::Facts { facts, more, latest, .. }) = (from, reply) {
            (*facts, *more, latest.position) = (Vec::new(), false, u64::MAX);
        }
        MILLISECOND
    });
    for (serial, member) in [(0, 1), (1, 2)] {
        assert_eq!(revoke(&mut group, member, serial..serial + 1), None);
        // A restarted peer numbers its facts anew.
        group.run(2 * SECOND);
        group.reboot(2);
        group.run(2 * SECOND);
        assert_eq!(denial(&mut group, serial, 3), Some(Denial::Revoked));
    }
}

/// Member 0 restarts before any peer has its revocation, which then gets a lower number than member 3
/// has listed up to.
#[test]
fn a_restarted_peer_lists_all_of_its_facts() {
    let mut group = Group::new();
    (2..20).for_each(|era| rotate(&mut group, era, &[]));
    group.set_script(|from, _, _| if from == 0 { NEVER } else { MILLISECOND });
    assert_eq!(revoke(&mut group, 0, 0..1), None);
    group.set_script(|_, _, _| MILLISECOND);
    group.reboot(0);
    group.run(3 * SECOND);
    assert_eq!(denial(&mut group, 0, 3), Some(Denial::Revoked));
}

#[test]
fn revocations_are_bounded_and_a_rotation_makes_room() {
    let mut group = with_small_limits();
    assert_eq!(revoke(&mut group, 0, 0..REVOCATIONS / 2), None);
    assert_eq!(revoke(&mut group, 0, 100..101), Some(Denial::TooManyRevocations));
    assert_eq!(denial(&mut group, 200, 0), None, "nobody else is locked out");

    rotate(&mut group, 2, &[200, 201]);
    assert_eq!(revoke(&mut group, 0, 100..100 + REVOCATIONS), None);
    let bytes = group.disks[0].note_bytes();
    assert_eq!(revoke(&mut group, 0, 1000..1500), None);
    assert_eq!(revoke(&mut group, 0, 201..202), None);
    assert_eq!(group.disks[0].note_bytes(), bytes);

    group.run(2 * SECOND);
    rebuild(&mut group, 3);
    for member in 0..4 {
        assert_eq!(denial(&mut group, 200, member), None);
        assert_eq!(denial(&mut group, 201, member), Some(Denial::Revoked));
        for revoked in [0, 100, 1000, 1250, 1499] {
            assert_ne!(denial(&mut group, revoked, member), None, "{revoked} at {member}");
        }
        assert!(group.disks[member].note_bytes() < 2 * bytes);
    }
}

#[test]
fn a_merge_keeps_out_everyone_whom_any_replica_revoked() {
    let mut group = with_small_limits();
    group.set_script(|_, _, _| 100 * MILLISECOND);
    let share = |member: usize| member * REVOCATIONS / 2..(member + 1) * REVOCATIONS / 2;
    (0..3).for_each(|member| assert_eq!(revoke(&mut group, member, share(member)), None));
    rebuild(&mut group, 3);
    for serial in 0..share(2).end {
        assert_ne!(denial(&mut group, serial, 3), None, "writer {serial}");
    }
    assert_eq!(denial(&mut group, 200, 3), Some(Denial::Restricted));
    rotate(&mut group, 2, &[200]);
    assert_eq!(denial(&mut group, 200, 3), None);
}

#[test]
fn a_store_from_before_the_limits_opens_and_locks_nobody_out() {
    let count = REVOCATIONS + MAX_MEMBERS + 1;
    let mut group = Group::new();
    assert_eq!(revoke(&mut group, 0, 0..count), None);
    for serial in count..count + 3 * WRITERS {
        let writer = writer(&group, serial);
        put(&mut group, &writer, 0, (serial, 1));
    }
    group.tuning.limits = with_small_limits().tuning.limits;
    group.reboot(0);
    group.run(3 * SECOND);
    assert_eq!(denial(&mut group, count - 1, 0), Some(Denial::Revoked));
    let last = writer(&group, count + 3 * WRITERS - 1);
    assert!(matches!(put(&mut group, &last, 0, (0, 1)), Reply::Voted(_)));
}

/// Gives each of members 0 to 2 as many writers as it takes, each with a record, before any hears of
/// another's. Writer n has key n.
fn fill_with_different_writers(group: &mut Group) -> Range<usize> {
    group.set_script(|_, _, _| 400 * MILLISECOND);
    for serial in 0..3 * WRITERS {
        let writer = writer(group, serial);
        let reply = put(group, &writer, serial / WRITERS, (serial, 1));
        assert!(matches!(reply, Reply::Voted(_)), "{reply:?}");
    }
    group.set_script(|_, _, _| MILLISECOND);
    group.run(5 * SECOND);
    0..3 * WRITERS
}

#[test]
fn writers_are_bounded_and_a_rotation_makes_room() {
    let mut group = with_small_limits();
    fill_with_different_writers(&mut group);
    let (late, full) = (writer(&group, 100), group.disks[0].note_bytes());
    let refusal = Reply::Refused { request: 1, why: Refusal::TooManyWriters };
    assert_eq!(put(&mut group, &late, 0, (100, 1)), refusal);
    let reader = as_owner(&mut group, 0);
    for serial in 1000..1100 {
        group.send(reader, Request::Learn(Fact::Writer(writer(&group, serial).credential.into())));
    }
    group.run(2 * SECOND);
    assert_eq!(group.disks[0].note_bytes(), full);

    rotate(&mut group, 2, &[100]);
    assert!(group.disks[0].note_bytes() < full - WRITERS * 200);
    assert!(matches!(put(&mut group, &late, 0, (100, 2)), Reply::Voted(_)));
    // The void records of the writers that were dropped hold up no feed.
    rebuild(&mut group, 3);
    assert!(holds(&group, 3, 100));
    assert_eq!(group.lies(), 0);
}

#[test]
fn a_merge_takes_the_records_of_writers_that_repair_had_no_room_for() {
    let mut group = with_small_limits();
    let keys = fill_with_different_writers(&mut group);
    assert_eq!(merges::writers_at(&mut group, 3), 2 * WRITERS);

    // They hold up no other namespace's repair.
    let neighbour = group.writer(2);
    (0..3).for_each(|member| assert!(write(&mut group, &neighbour, member, passes::put(0, 1))));
    group.run(2 * SECOND);
    let key = Key { namespace: neighbour.namespace, id: id(0) };
    assert!(group.disks[3].top(&key).is_some());
    assert_eq!(group.lies(), 0);

    group.reboot(3);
    group.run(3 * SECOND);
    assert!(group.is_voting(3) && keys.clone().all(|key| holds(&group, 3, key)));
}

#[test]
fn charters_that_come_faster_than_commits_do_not_pile_up() {
    let mut group = Group::new();
    (group.commit_time, group.most_notes) = (SECOND, 0);
    let caller = as_owner(&mut group, 0);
    (0..200).for_each(|serial| group.send(caller, second_era(&group, serial, &[])));
    group.run(3 * SECOND);
    assert!(group.most_notes < 10, "{} notes waited", group.most_notes);
}
