//! A writer must hear that more than f members are full before it signs. Otherwise only the others store
//! its writes, and the gets that decide those use up the overdraft.

use quorate_engine::client::{Cause, Failure, Operation};

use super::*;
use crate::wired::{STEP, Wired};

fn put() -> Operation {
    Operation::put(vec![7; VALUE])
}

/// Puts `key` while member 0's replies are a little later than the others'.
fn assert_refused_unsigned(wired: &mut Wired, key: usize) {
    wired.down.speeds[0] = 0;
    wired.submit(key, put());
    wired.run(4 * STEP);
    wired.down.speeds[0] = usize::MAX;
    let cause = Cause::NoRoom { group: 0, why: Refusal::DiskFull };
    assert_eq!(wired.finish(key).err(), Some(Failure { outcome_unknown: false, cause }));
}

#[test]
fn a_writer_that_two_full_members_have_refused_signs_no_more() {
    let mut wired = Wired::new();
    wired.perform(1, put());
    // The disks fill between the prepare and the write.
    wired.submit(2, put());
    wired.run(STEP);
    wired.group.disks[..2].iter().for_each(|it| it.set_space(Space { reserve_left: 0, ..FULL }));
    assert!(wired.finish(2).unwrap_err().outcome_unknown);
    assert_refused_unsigned(&mut wired, 3);
}

fn connect_beside_full_members(full: Range<usize>) -> Wired {
    let mut group = group();
    let writer = group.writer(1);
    store(&mut group, &writer, 0..4, 0..1);
    group.disks[full].iter().for_each(|it| it.set_space(FULL));
    Wired::connect(group, &writer, 0)
}

#[test]
fn a_new_writer_waits_to_hear_whether_a_second_member_is_full() {
    assert_refused_unsigned(&mut connect_beside_full_members(0..2), 1);
}

#[test]
fn one_full_member_and_a_silent_one_do_not_make_a_writer_refuse() {
    let mut wired = connect_beside_full_members(1..2);
    wired.down.speeds[0] = 0;
    wired.submit(1, put());
    wired.run(SECOND / 2);
    assert!(wired.ended[&1].is_ok());
}
