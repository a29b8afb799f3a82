//! How much of a tight disk the writes that come from peers may take.

use quorate_protocol::status::Need;

use super::*;

/// The free space may be gone by the time of the commit, and one that outgrows the reserve holds up all others.
#[test]
fn a_rebuild_stages_no_more_at_once_than_the_reserve_could_take() {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..200);
    group.run(3 * SECOND);
    group.wipe(0);
    // This disk charges every write to what is left of its reserve.
    let (free_bytes, reserve_left) = (4 * RESERVE, 5 * RESERVE);
    group.disks[0].set_space(Space { is_full: false, free_bytes, reserve_left, ..FULL });
    (group.commit_time, group.largest_commit) = (20 * MILLISECOND, 0);
    group.run(60 * SECOND);
    assert!(group.is_voting(0) && (0..200).all(|key| record(&group, &writer, 0, key).is_some()));
    assert!(group.largest_commit as u64 <= RESERVE / 4, "{} bytes at once", group.largest_commit);
}

/// Another program takes the free space of member 0, and the whole group reboots.
fn reboot_on_a_full_disk(group: &mut Group) {
    group.disks[0].set_space(FULL);
    (0..4).for_each(|member| group.reboot(member));
    group.set_script(|_, _, _| MILLISECOND);
    group.run(30 * SECOND);
    assert!((0..4).all(|member| group.is_voting(member)), "a merge waits for room");
}

/// Sends each member more than a reserve holds, all at once, and repeats nothing.
fn send_burst(group: &mut Group, writer: &Writer) {
    group.set_script(|_, _, _| NEVER);
    for member in 0..4 {
        let caller = writer.call(group, member);
        (1..150).for_each(|key| group.send(caller, writer.write(item(key, 1, VALUE))));
    }
    group.run(SECOND);
    assert!((1..4).all(|member| group.disks[member].usage(&writer.namespace).keys == 150));
}

/// A writer that has its quorum sends nothing again. So a member that refused a part of each burst would
/// fall behind, and offer writers the room that it needs for the writes that it lacks.
#[test]
fn a_tight_disk_takes_a_burst_piece_by_piece_and_so_merges_once_it_is_full() {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..1);
    group.run(2 * SECOND);
    // This disk charges every write to what is left of its reserve.
    let tight =
        Space { is_full: false, free_bytes: 2 * RESERVE, reserve_left: 3 * RESERVE, ..FULL };
    group.disks[0].set_space(tight);
    group.commit_time = 20 * MILLISECOND;
    send_burst(&mut group, &writer);
    reboot_on_a_full_disk(&mut group);
    assert!((0..150).all(|key| record(&group, &writer, 0, key).is_some()));
}

#[test]
fn a_merge_that_waits_for_room_blames_no_peer() {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..1);
    group.run(2 * SECOND);
    group.disks[0].set_space(FULL);
    send_burst(&mut group, &writer);
    group.reboot(0);
    group.set_script(|_, _, _| MILLISECOND);
    group.run(10 * SECOND);
    for _ in 0..20 {
        group.run(SECOND);
        let wait = group.replicas[0].status().wait.unwrap();
        assert!(wait.need == Need::Room && wait.missing.is_empty(), "{wait:?}");
    }
}

#[test]
#[should_panic(expected = "a merge waits for room")]
fn known_issue_a_full_member_that_lacks_more_than_its_reserve_holds_does_not_merge() {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..1);
    group.run(2 * SECOND);
    group.disks[0].set_space(FULL);
    send_burst(&mut group, &writer);
    reboot_on_a_full_disk(&mut group);
}
