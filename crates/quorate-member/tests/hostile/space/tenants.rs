//! What a namespace may take of a disk that it shares.

use super::*;

/// Member 0 has `free_bytes` left, and its reserve is never touched.
fn leave_free(group: &mut Group, free_bytes: u64) {
    group.disks[0].set_space(Space { is_full: false, free_bytes, reserve_left: 1 << 30, ..FULL });
}

#[test]
fn only_a_namespace_with_neighbours_and_no_quota_must_leave_free_space() {
    let mut group = group();
    let (writer, neighbour) = (group.writer(1), group.writer(2));
    store(&mut group, &writer, 0..4, 0..100);
    leave_free(&mut group, 5 * size(VALUE));
    group.run(2 * SECOND);
    assert_eq!(shortage(&mut group, 0), None);
    store(&mut group, &neighbour, 0..4, 0..1);
    group.run(2 * SECOND);
    assert_eq!(shortage(&mut group, 0), Some(Refusal::OverShare));
    order(&mut group, 0, 1, Terms::Quota(1 << 40));
    assert_eq!(shortage(&mut group, 0), None);
}

#[test]
fn garbage_takes_nothing_from_a_share_or_from_its_overdraft() {
    let mut group = group();
    let (writer, neighbour) = (group.writer(1), group.writer(2));
    (0..20).for_each(|at| store(&mut group, &writer, 0..4, at * 100..at * 100 + 100));
    store(&mut group, &neighbour, 0..4, 0..1);
    let leave = |group: &mut Group, free: u64, garbage: u64| {
        let (free_bytes, garbage_bytes) = (free * size(VALUE), garbage * size(VALUE));
        let space = Space { is_full: false, free_bytes, garbage_bytes, ..FULL };
        group.disks[0].set_space(Space { reserve_left: 1 << 30, ..space });
        group.run(2 * SECOND);
    };
    let grow = |group: &mut Group, key| write(group, &writer, 0, item(key, 1, VALUE));
    leave(&mut group, 20, 400);
    assert_eq!(shortage(&mut group, 0), None);

    leave(&mut group, 200, 0);
    (2000..2020).for_each(|key| grow(&mut group, key).unwrap());
    leave(&mut group, 20, 160);
    assert_eq!(grow(&mut group, 2020), Ok(()));
    leave(&mut group, 20, 0);
    assert_eq!(grow(&mut group, 2021), Err(Refusal::OverShare));
}

#[test]
fn a_writer_that_ignores_refusals_leaves_free_space() {
    const DISK: u64 = 4_000_000;
    let mut group = group();
    let (hostile, neighbour) = (group.writer(1), group.writer(2));
    [&hostile, &neighbour].into_iter().for_each(|it| store(&mut group, it, 0..4, 0..1));
    group.run(2 * SECOND);
    let free = |group: &Group| DISK.saturating_sub(group.disks[0].usage(&hostile.namespace).bytes);
    let caller = hostile.call(&mut group, 0);
    for first in (1..1000).step_by(5) {
        let left = free(&group);
        leave_free(&mut group, left);
        let identities = (first..first + 5).map(|key| update(key, VALUE).1);
        _ = ask(&mut group, caller, hostile.write_all(identities.collect()));
    }
    assert!((DISK / 25..DISK / 8).contains(&free(&group)), "{} bytes are free", free(&group));
}

/// Until it has them its watermark stands still, and so does a revocation.
#[test]
fn a_full_member_fetches_a_saved_burst_however_many_namespaces_it_has() {
    let mut group = group();
    for namespace in 1..30 {
        let writer = group.writer(namespace);
        store(&mut group, &writer, 0..4, 0..1);
    }
    group.run(2 * SECOND);
    group.disks[0].set_space(FULL);
    let writer = group.writer(1);
    store(&mut group, &writer, 1..4, 1..9);
    group.run(10 * SECOND);
    assert!((1..9).all(|key| record(&group, &writer, 0, key).is_some()));
}

#[test]
fn many_owners_together_leave_room_for_the_facts_of_a_newcomer() {
    let limits = Limits { fact_bytes: 800_000, ..Limits::default() };
    let mut group = Group::tuned(Tuning { limits, ..Tuning::default() });
    let revoke = |group: &mut Group, namespace: u8, count: u8| {
        let writer = group.writer(namespace);
        let caller = writer.call(group, 0);
        for serial in 0..count {
            let holder = Holder { namespace: writer.namespace, key: PublicKey([serial; 32]) };
            let signed = Signed::new(&group.map.cluster, &key(100 + namespace), Revocation(holder));
            let fact = Fact::Revoked((writer.credential.admission.clone(), signed).into());
            group.send(caller, Request::Learn(fact));
        }
        group.run(SECOND);
        group.send(caller, Request::Status { request: 1 });
        matches!(group.answers(caller).pop(), Some(Reply::Status { .. }))
    };
    assert!(revoke(&mut group, 1, 250));
    (2..20).for_each(|namespace| _ = revoke(&mut group, namespace, 250));
    assert!((group.disks[0].note_bytes() as u64) < limits.fact_bytes);

    let newcomer = group.writer(20);
    store(&mut group, &newcomer, 0..4, 0..1);
    assert!(revoke(&mut group, 20, 1));
    group.wipe(0);
    group.run(10 * SECOND);
    assert!(group.is_voting(0) && record(&group, &newcomer, 0, 0).is_some());
}

#[test]
fn a_lone_namespace_decides_a_burst_of_over_half_the_reserve_and_can_still_delete() {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..1);
    group.run(2 * SECOND);
    group.disks[0].set_space(FULL);
    group.set_script(|_, _, _| NEVER);
    store(&mut group, &writer, 3..4, 1..100);
    let decided = (1..100).take_while(|key| repeat(&mut group, &writer, *key).is_ok()).count();
    assert!((65..75).contains(&decided), "{decided} were decided");
    assert_eq!(write(&mut group, &writer, 0, item(0, 2, TOMBSTONE)), Ok(()));
}

/// Compaction frees nothing meanwhile, as when it has fallen behind.
#[test]
fn overwrites_that_outrun_compaction_wait_and_leave_a_neighbour_room() {
    let mut group = group();
    let (neighbour, writer) = (group.writer(1), group.writer(2));
    store(&mut group, &neighbour, 0..4, 0..1);
    store(&mut group, &writer, 0..4, 0..100);
    group.run(2 * SECOND);
    let mut space = Space { is_full: false, free_bytes: 10 * size(VALUE), ..FULL };
    group.disks[0].set_space(space);
    let mut waiting = Vec::new();
    for key in 0..10 {
        let caller = writer.call(&mut group, 0);
        group.send(caller, writer.write(item(key, 2, VALUE)));
        group.run(2 * MILLISECOND);
        if group.answers(caller).is_empty() {
            waiting.push(caller);
        } else {
            space.free_bytes -= size(VALUE);
            space.garbage_bytes += size(VALUE);
            group.disks[0].set_space(space);
        }
    }
    assert_eq!(shortage(&mut group, 0), None, "the neighbour has no room");
    assert_eq!(write(&mut group, &neighbour, 0, item(1, 1, VALUE)), Ok(()));
    assert_eq!(write(&mut group, &writer, 0, item(21, 2, TOMBSTONE)), Ok(()));
    group.run(3 * SECOND);
    let answers = group.answers(waiting[0]);
    assert!(matches!(answers[..], [Reply::Refused { why: Refusal::Overloaded, .. }]));

    // Nothing waits for garbage that compaction has given up on.
    group.send(waiting[0], writer.write(item(22, 2, VALUE)));
    group.run(100 * MILLISECOND);
    assert_eq!(group.answers(waiting[0]), []);
    group.disks[0].set_space(Space { garbage_bytes: 0, ..space });
    group.run(15 * MILLISECOND);
    assert!(writes::is_vote(&group.answers(waiting[0])[0]));
}
