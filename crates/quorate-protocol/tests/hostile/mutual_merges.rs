//! Members that must merge at once, and so can only merge from every member.

use quorate_protocol::fact::Fact;
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::group::{Group, key};
use crate::passes::{NEVER, held, put, write};

#[test]
fn orphans_stall_no_merge_from_every_member() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.script = Box::new(|_, _, _| NEVER);
    (0..3).for_each(|member| assert!(write(&mut group, &writer, member, put(9, 1))));
    for member in 0..2 {
        let stranger = writer.sibling(key(50 + member as u8));
        assert!(write(&mut group, &stranger, member, put(member, 1)));
        group.disks[member].lose(&Fact::Writer(stranger.credential.into()));
    }
    group.script = Box::new(|_, _, _| 50 * MILLISECOND);
    for member in 0..4 {
        group.reboot(member);
        group.run(5 * MILLISECOND);
    }
    group.run(10 * SECOND);
    assert!((0..4).all(|member| group.is_voting(member) && held(&group, member, 9) == Some(1)));
}
