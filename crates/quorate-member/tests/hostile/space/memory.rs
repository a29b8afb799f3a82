//! Members whose indexes have filled their memory.

use quorate_engine::client::{Cause, Failure, Operation};

use super::*;
use crate::wired::Wired;

const MAX_KEYS: usize = 64;

fn full_group(members: Range<usize>) -> (Group, Writer) {
    let mut group = Group::tuned(Tuning { max_keys: Some(MAX_KEYS as u64), ..Tuning::default() });
    let writer = group.writer(1);
    store(&mut group, &writer, members, 0..MAX_KEYS);
    (group, writer)
}

#[test]
fn a_writer_is_refused_a_new_key_before_it_signs_and_may_replace_an_old_one() {
    let (group, writer) = full_group(0..4);
    let mut wired = Wired::connect(group, &writer, 0);
    wired.submit(1000, Operation::put(vec![7; TOMBSTONE]));
    let cause = Cause::NoRoom { group: 0, why: Refusal::MemoryFull };
    assert_eq!(wired.finish(1000).err(), Some(Failure { outcome_unknown: false, cause }));
    for member in 0..4 {
        assert_eq!(write(&mut wired.group, &writer, member, item(1, 2, VALUE)), Ok(()));
    }
}

#[test]
fn writers_that_go_on_leave_room_for_the_writes_that_reads_need() {
    let (mut group, writer) = full_group(0..4);
    let mut add = |member, key| write(&mut group, &writer, member, item(key, 1, TOMBSTONE));
    assert_eq!([add(0, 100), add(0, 101), add(0, 102)], [Ok(()), Ok(()), Err(Refusal::MemoryFull)]);
    assert_eq!(add(3, 103), Ok(()));
    assert_eq!(repeat(&mut group, &writer, 103), Ok(()));

    // Nor can a large batch, or what peers hold, take a member past an eighth more.
    for member in 1..4 {
        let caller = writer.call(&mut group, member);
        let items = (0..100).map(|key| item(1000 * member + key, 1, TOMBSTONE)).collect();
        _ = ask(&mut group, caller, writer.write_all(items));
    }
    group.run(20 * SECOND);
    for disk in &group.disks {
        assert!(disk.keys() <= (MAX_KEYS + MAX_KEYS / 8) as u64, "{}", disk.keys());
    }
}

#[test]
fn a_rebuild_takes_every_key_of_a_full_group() {
    let (mut group, writer) = full_group(0..4);
    for (member, key) in (0..4).flat_map(|member| [(member, 100), (member, 101)]) {
        write(&mut group, &writer, member, item(key, 1, TOMBSTONE)).unwrap();
    }
    group.wipe(3);
    group.run(5 * SECOND);
    assert_eq!(group.disks[3].keys(), MAX_KEYS as u64 + 2);
}

/// Whether member 0 takes a new key in an identity write, which has the most room.
fn takes_new_key(group: &mut Group, writer: &Writer, key: usize) -> bool {
    let repeated = writes::repeat(item(key, 1, TOMBSTONE), writes::ballot(2));
    write(group, writer, 0, repeated).is_ok()
}

#[test]
fn a_writer_that_uses_up_the_overdraft_leaves_new_keys_for_its_neighbours_and_siblings() {
    const MOST: usize = 2048;
    let mut group = Group::tuned(Tuning { max_keys: Some(MOST as u64), ..Tuning::default() });
    let (thief, neighbour) = (group.writer(1), group.writer(2));
    group.set_script(|_, _, _| NEVER);
    (0..MOST).for_each(|key| group.disks[0].plant(thief.sign(item(key, 1, TOMBSTONE))));
    group.set_script(|_, _, _| MILLISECOND);
    group.restart(0);
    group.run(SECOND / 10);
    let taken = (MOST..2 * MOST).take_while(|key| takes_new_key(&mut group, &thief, *key)).count();
    assert!((MOST / 16..MOST / 8).contains(&taken), "{taken}");
    assert!(takes_new_key(&mut group, &thief.sibling(key(50)), 2 * MOST));
    assert!(takes_new_key(&mut group, &neighbour, 0));
    assert!(!takes_new_key(&mut group, &thief, 2 * MOST + 1));
}

/// How many keys member 3 lacks after it has missed `extra` past the limit of 2,048, and has had time to catch up.
fn keys_lacked_after_missing(extra: usize) -> u64 {
    const MOST: usize = 2048;
    let mut group = Group::tuned(Tuning { max_keys: Some(MOST as u64), ..Tuning::default() });
    let thief = group.writer(1);
    (0..MOST).step_by(64).for_each(|key| store(&mut group, &thief, 0..4, key..key + 64));
    group.set_script(|_, _, _| NEVER);
    for key in MOST..MOST + extra {
        let held = thief.sign(item(key, 1, TOMBSTONE));
        group.disks[..3].iter().for_each(|disk| disk.plant(held.clone()));
    }
    group.set_script(|_, _, _| MILLISECOND);
    (0..3).for_each(|member| group.restart(member));
    group.run(30 * SECOND);
    assert_eq!(group.disks[0].keys(), (MOST + extra) as u64);
    group.disks[0].keys() - group.disks[3].keys()
}

/// Essential writes may add a 16th, and their spares a quarter of another. A revocation waits for a member that lacks any.
#[test]
fn repair_has_room_for_every_key_that_essential_writes_can_add() {
    assert_eq!(keys_lacked_after_missing(2048 / 16 + 2048 / 64), 0);
}

#[test]
#[should_panic(expected = "it stays behind")]
fn known_issue_repair_has_no_room_for_every_key_that_identity_writes_can_add() {
    assert_eq!(keys_lacked_after_missing(2048 / 8 - 2048 / 64), 0, "it stays behind");
}
