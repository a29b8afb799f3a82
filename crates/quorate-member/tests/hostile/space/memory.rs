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
