//! How much of a tight disk the writes that come from peers may take.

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
