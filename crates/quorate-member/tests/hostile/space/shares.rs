//! What a full namespace may still write once other writes of its own have used their share up.

use std::collections::BTreeSet;

use quorate_engine::client::{Decision, Growth, Operation, Output, Replacement, Write};
use quorate_protocol::register::Goal;

use super::*;
use crate::clients::{connected_client, deliver_replies};

/// Member 0 is full, with two fifths of its reserve, and overwrites have spent their overdraft there.
fn low_on_reserve() -> (Group, Writer) {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..30);
    group.run(2 * SECOND);
    group.disks[0].set_space(Space { reserve_left: RESERVE * 2 / 5, ..FULL });
    let overwrite = |counter| write(&mut group, &writer, 0, item(29, counter, VALUE));
    assert!((2..30).map(overwrite).any(|written| written == Err(Refusal::DiskFull)));
    (group, writer)
}

#[test]
fn a_member_that_takes_no_new_write_takes_its_identity_write() {
    let (mut group, writer) = low_on_reserve();
    for (new, identity) in (0..5).map(|key| update(key, VALUE)) {
        assert_eq!(write(&mut group, &writer, 0, new), Err(Refusal::DiskFull));
        assert_eq!(write(&mut group, &writer, 0, identity), Ok(()));
    }
}

#[test]
fn a_member_that_takes_no_overwrite_takes_a_delete() {
    let (mut group, writer) = low_on_reserve();
    for (delete, identity) in (0..29).map(|key| update(key, TOMBSTONE)) {
        assert_eq!(write(&mut group, &writer, 0, delete), Ok(()));
        assert_eq!(write(&mut group, &writer, 0, identity), Ok(()));
    }
}

#[test]
fn an_identity_write_of_an_open_top_has_the_room_of_a_delete() {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..2);
    write(&mut group, &writer, 0, update(0, VALUE).0).unwrap();
    group.disks[0].set_space(Space { reserve_left: RESERVE / 2 - 1, ..FULL });
    let is_spent = |counter| write(&mut group, &writer, 0, item(1, counter, VALUE)).is_err();
    assert!((2..40).any(is_spent));
    write(&mut group, &writer, 3, update(0, VALUE).0).unwrap();
    assert_eq!(repeat(&mut group, &writer, 0), Ok(()));
}

#[test]
fn a_burst_of_large_writes_leaves_room_for_a_status_record() {
    let limits = Limits { quota_overdraft_bytes: 10 * OVERDRAFT, ..Limits::default() };
    let mut group = Group::tuned(Tuning { limits, ..Tuning::default() });
    let writer = group.writer(1);
    order(&mut group, 0, 1, Terms::Quota(0));
    assert!((0..50).any(|key| write(&mut group, &writer, 0, item(key, 1, VALUE)).is_err()));
    assert_eq!(write(&mut group, &writer, 0, item(50, 1, 1200)), Ok(()));
    assert!((51..99).any(|key| write(&mut group, &writer, 0, item(key, 1, 1200)).is_err()));
    assert_eq!(write(&mut group, &writer, 0, item(99, 1, 168)), Ok(()));
}

/// Runs each operation on the key of its number, through one client, and returns the keys whose operations
/// succeeded. `on_send` sees each request before its member does.
fn perform(
    group: &mut Group,
    operations: Vec<Operation>,
    mut on_send: impl FnMut(&mut Group, &Request),
) -> BTreeSet<u64> {
    let (mut client, callers) = connected_client(group);
    deliver_replies(group, &mut client, &callers);
    let (mut saved, mut running) = (BTreeSet::new(), operations.len());
    for (key, operation) in (0..).zip(operations) {
        client.submit(group.clock(), 1 + key, id(key as usize), operation, group.now + 5 * SECOND);
    }
    while running > 0 {
        let (now, mut outputs) = (group.clock(), Vec::new());

        client.poll(now, &mut outputs);

        for output in outputs {
            match output {
                Output::Done(token @ 1.., outcome) => {
                    saved.extend(outcome.ok().map(|_| token - 1));
                    running -= 1;
                }
                Output::Send(_, Request::Hello { .. }) => {}
                Output::Send(node, request) => {
                    on_send(group, &request);
                    let member = (0..4).find(|&member| group.node(member) == node).unwrap();
                    group.send(callers[member], request);
                }
                _ => {}
            }
        }
        deliver_replies(group, &mut client, &callers);
    }
    saved
}

#[test]
fn a_key_that_has_no_room_fails_no_other_key_of_its_batch() {
    let mut group = group();
    let (writer, mut was_shared) = (group.writer(1), false);
    store(&mut group, &writer, 0..4, 1..9);
    let puts = (0..9).map(|_| Operation::put(vec![1; VALUE - 100])).collect();
    let saved = perform(&mut group, puts, |group, request| {
        // The room runs out just after the puts are signed.
        if matches!(request, Request::Write { batch, .. } if batch.writes.len() == 9)
            && !std::mem::replace(&mut was_shared, true)
        {
            for member in 0..4 {
                order(group, member, 1, Terms::Quota(0));
                let grow = |key| write(group, &writer, member, item(key, 1, VALUE));
                assert!((100..120).map(grow).any(|written| written.is_err()));
            }
        }
    });
    assert!(was_shared);
    assert_eq!(saved, (1..9).collect());
}

/// A full namespace with two records of 0.1.0 that have long names and no values. Their deletes are longer.
fn full_of_long_names() -> Group {
    let mut group = group();
    let put = || Operation::put(vec![1; 168]);
    assert_eq!(perform(&mut group, vec![put(), put()], |_, _| {}).len(), 2);
    (0..4).for_each(|member| order(&mut group, member, 1, Terms::Quota(0)));
    group
}

fn lengthen(goal: Goal, is_delete: bool) -> Operation {
    let new = Replacement { adds_nothing: is_delete, ..Replacement::new(vec![2; 224]) };
    Write { goal, ..Write::new(move |_| Decision::Write(new.clone())) }.into()
}

/// The third key has no record, so its delete would be a new one.
#[test]
fn a_put_deletes_a_key_of_the_first_release_that_has_a_long_name() {
    let deletes = (0..3).map(|_| lengthen(Goal::Overwrite, true));
    let saved = perform(&mut full_of_long_names(), deletes.collect(), |_, _| {});
    assert_eq!(saved, BTreeSet::from([0, 1]));
}

#[test]
fn an_update_deletes_a_key_of_the_first_release_that_has_a_long_name() {
    let updates = [true, false].map(|is_delete| lengthen(Goal::Update, is_delete));
    assert_eq!(perform(&mut full_of_long_names(), updates.into(), |_, _| {}), BTreeSet::from([0]));
}

#[test]
fn a_burst_leaves_room_for_a_status_record_as_large_as_its_writes() {
    let mut group = group();
    let writer = group.writer(1);
    for member in 0..4 {
        order(&mut group, member, 1, Terms::Quota(0));
        assert!(
            (50..60).any(|key| write(&mut group, &writer, member, item(key, 1, VALUE)).is_err())
        );
    }
    let status = |_| Operation::Overdraw(Growth::Create, Operation::put(vec![1; VALUE]).into());
    let saved = perform(&mut group, (0..5).map(status).collect(), |_, _| {});
    assert_eq!(saved.len(), 2);
}
