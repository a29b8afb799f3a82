//! A revoked writer, against a replica that has missed the revocation.

use quorate_member::Machine;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Denial, Reply};

use crate::eras::{revoke, revoke_for_good};
use crate::group::{Group, NEVER, OPERATOR, key};
use crate::passes::{held, page, put, write};
use crate::writes::Writer;

fn revoke_at_the_others(group: &mut Group, writer: &Writer) {
    for member in 0..3 {
        let operator = group.call(member, key(OPERATOR).public(), None);
        group.send(operator, revoke(group, writer));
    }
    group.run(10 * MILLISECOND);
}

fn is_denied(group: &mut Group, writer: &Writer) -> bool {
    let caller = writer.connect(group, 3);
    group.replies(caller) == [Reply::Denied(Denial::Revoked)]
}

/// It can't know yet whether the writer has been revoked. Its listings never end, so it goes on merging.
#[test]
fn a_wiped_replica_stores_a_writers_batch_only_once_that_is_chosen() {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(1, 1))));
    group.set_script(|_, to, reply| {
        if let (3, Some(page)) = (to, page(reply)) {
            (page.entries, page.ends_listing) = (Vec::new(), false);
        }
        MILLISECOND
    });
    group.wipe(3);
    group.run(SECOND);
    assert!(!write(&mut group, &writer, 3, put(0, 1)));
    group.run(SECOND);
    assert_eq!(held(&group, 3, 0), None);

    (0..3).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group.run(SECOND);
    assert_eq!((group.is_voting(3), held(&group, 3, 0)), (false, Some(1)));
}

/// Member 0 lies that it has no facts, member 1 is heard later, and member 2 never.
#[test]
fn a_restarted_replica_takes_no_record_until_two_peers_have_listed_their_facts() {
    let mut group = Group::new();
    let (writer, other) = (group.writer(1), group.writer(2));
    group.set_script(|_, _, _| NEVER);
    assert!(write(&mut group, &writer, 2, put(0, 1)));

    revoke_at_the_others(&mut group, &writer);
    group.set_script(|from, to, reply| {
        if let (0, Reply::Facts { facts, .. }) = (from, reply) {
            facts.clear();
        }
        [MILLISECOND, 200 * MILLISECOND, NEVER, NEVER][from].max(if to == 3 { 0 } else { NEVER })
    });
    group.restart(3);
    group.run(50 * MILLISECOND);
    assert!(group.is_voting(3) && !write(&mut group, &writer, 3, put(0, 1)));

    group.run(500 * MILLISECOND);
    assert!(is_denied(&mut group, &writer));
    assert_eq!(held(&group, 3, 0), None);
    assert!(write(&mut group, &other, 3, put(0, 1)));
}

/// The replica keeps running, and hears neither its peers nor the owner while the writer is revoked.
#[test]
fn a_replica_that_is_cut_off_spreads_no_write_of_a_revoked_writer() {
    let mut group = Group::new();
    let (revoked, other) = (group.writer(1), group.writer(1).sibling(key(50)));
    group.run(SECOND);
    group.set_script(|from, to, _| if from == 3 || to == 3 { NEVER } else { MILLISECOND });
    (0..3).for_each(|member| assert!(write(&mut group, &other, member, put(0, 1))));
    revoke_for_good(&mut group, 0..3, &revoked);
    assert!(write(&mut group, &revoked, 3, put(0, 2)));

    group.set_script(|_, _, _| MILLISECOND);
    group.run(30 * SECOND);
    assert!(is_denied(&mut group, &revoked));
    assert!((0..4).all(|member| held(&group, member, 0) == Some(1)));
}

#[test]
fn a_revocation_does_not_wait_for_the_end_of_a_feed() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.set_script(|_, _, reply| {
        if let Some(page) = page(reply) {
            (page.has_more, page.ends_listing) = (true, false);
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
    group.set_script(|_, _, _| NEVER);
    group.restart(3);
    group.run(5 * SECOND);
    assert!(group.is_voting(3) && !write(&mut group, &writer, 3, put(0, 1)));
    assert!(group.replicas[3].status().standing.behind);

    group.set_script(|_, _, _| MILLISECOND);
    group.restart(3);
    group.run(5 * SECOND);
    assert!(!group.replicas[3].status().standing.behind);
}
