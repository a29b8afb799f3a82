//! A revoked writer, against a replica that has missed the revocation.

use quorate_protocol::record::Key;
use quorate_protocol::replica::Machine;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{COPY, Denial, Reply, Request};

use crate::group::{Group, OPERATOR, Writer, id, key};
use crate::passes::{NEVER, held, put, write};
use crate::revocations::revoke;

fn revoke_at_the_others(group: &mut Group, writer: &Writer) {
    for member in 0..3 {
        let operator = group.call(member, key(OPERATOR).public(), None);
        group.send(operator, revoke(group, writer));
    }
    group.run(10 * MILLISECOND);
}

fn is_denied(group: &mut Group, writer: &Writer) -> bool {
    let caller = group.call(3, writer.key.public(), Some(writer.credential.clone()));
    group.replies(caller) == [Reply::Denied(Denial::Revoked)]
}

fn copy(group: &mut Group, writer: &Writer) {
    let (caller, request) = (writer.call(group, 3), writer.write(put(0, 1)));
    let Request::Write { batch, .. } = request else { unreachable!() };
    group.send(caller, Request::Write { request: COPY, batch });
    group.run(SECOND);
}

#[test]
fn a_wiped_replica_takes_copies_only_once_it_has_its_peers_revocations() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.script = Box::new(|_, _, _| NEVER);
    group.wipe(3);
    copy(&mut group, &writer);
    assert_eq!(held(&group, 3, 0), None);

    group.script = Box::new(|_, _, reply| match reply {
        Reply::Page { .. } => NEVER,
        _ => MILLISECOND,
    });
    group.wipe(3);
    group.run(SECOND);
    copy(&mut group, &writer);
    assert_eq!((group.is_voting(3), held(&group, 3, 0)), (false, Some(1)));
}

/// Member 0 lies that it has no facts, member 1 is heard later, and member 2 never.
#[test]
fn a_restarted_replica_takes_no_record_until_two_peers_have_listed_their_facts() {
    let mut group = Group::new();
    let (writer, other) = (group.writer(1), group.writer(2));
    group.script = Box::new(|_, _, _| NEVER);
    assert!(write(&mut group, &writer, 2, put(0, 1)));
    let record = group.disks[2].record(&Key { namespace: writer.namespace, id: id(0) });
    revoke_at_the_others(&mut group, &writer);
    group.script = Box::new(|from, to, reply| {
        if let (0, Reply::Facts { facts, .. }) = (from, reply) {
            facts.clear();
        }
        [MILLISECOND, 200 * MILLISECOND, NEVER, NEVER][from].max(if to == 3 { 0 } else { NEVER })
    });
    group.restart(3);
    group.run(50 * MILLISECOND);
    assert!(group.is_voting(3) && !write(&mut group, &writer, 3, put(0, 1)));
    let caller = writer.call(&mut group, 3);
    group.send(caller, Request::WriteBack { request: 1, record: record.unwrap().unwrap().into() });

    group.run(500 * MILLISECOND);
    assert!(is_denied(&mut group, &writer));
    assert_eq!(held(&group, 3, 0), None);
    assert!(write(&mut group, &other, 3, put(0, 1)));
}

/// The replica keeps running, and hears neither its peers nor the operator for five seconds.
#[test]
#[should_panic(expected = "a revoked writer's record has replaced a saved one")]
fn known_issue_a_replica_that_is_cut_off_takes_a_revoked_writers_record() {
    let mut group = Group::new();
    let (revoked, other) = (group.writer(1), group.writer(2));
    group.run(SECOND);
    group.script =
        Box::new(|from, to, _| if from == 3 || to == 3 { 5 * SECOND } else { MILLISECOND });
    revoke_at_the_others(&mut group, &revoked);
    (0..3).for_each(|member| assert!(write(&mut group, &other, member, put(0, 1))));
    write(&mut group, &revoked, 3, put(0, 2));

    group.script = Box::new(|_, _, _| MILLISECOND);
    group.run(30 * SECOND);
    assert!(is_denied(&mut group, &revoked));
    assert_eq!(held(&group, 0, 0), Some(1), "a revoked writer's record has replaced a saved one");
}

#[test]
fn a_revocation_does_not_wait_for_the_end_of_a_feed() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.script = Box::new(|_, _, reply| {
        if let Reply::Page { page, .. } = reply {
            page.remaining = 1 << 40;
        }
        MILLISECOND
    });
    group.run(SECOND);
    revoke_at_the_others(&mut group, &writer);
    group.run(SECOND);
    assert!(is_denied(&mut group, &writer));
}

#[test]
fn a_restarted_replica_reports_that_it_is_behind_while_it_refuses_writes() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.script = Box::new(|_, _, _| NEVER);
    group.restart(3);
    group.run(5 * SECOND);
    assert!(group.is_voting(3) && !write(&mut group, &writer, 3, put(0, 1)));
    assert!(group.replicas[3].status().standing.behind);

    group.script = Box::new(|_, _, _| MILLISECOND);
    group.restart(3);
    group.run(5 * SECOND);
    assert!(!group.replicas[3].status().standing.behind);
}
