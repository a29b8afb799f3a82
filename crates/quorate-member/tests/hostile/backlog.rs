//! A backlog that arrives faster than the disk takes it.

use bytes::Bytes;
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::group::{Group, id};
use crate::writes;

/// A group with so much room for what waits for a disk. Fetched writes get their usual quarter of it.
pub fn with_room(bytes: usize) -> Group {
    Group::with(|it| (it.max_staged_bytes, it.passes.unlanded_bytes) = (bytes, bytes / 4))
}

#[test]
fn a_rebuild_holds_little_more_than_its_disk_has_taken() {
    const ROOM: usize = 16 << 20;
    const VALUE: usize = 256 << 10;
    const KEYS: usize = 8 * ROOM / VALUE;
    let mut group = with_room(ROOM);
    let (writer, ciphertext) = (group.writer(1), Bytes::from(vec![7; VALUE]));
    let callers = [0, 1, 2, 3].map(|member| writer.call(&mut group, member));
    for serial in 0..KEYS {
        let ballot = writes::ballot(1);
        let item = writes::item(id(serial), ballot, ciphertext.clone());
        let write = writer.write(item);
        callers.iter().for_each(|&caller| group.send(caller, write.clone()));
        group.run(2 * MILLISECOND);
    }

    (group.commit_time, group.largest_commit) = (SECOND, 0);
    group.wipe(3);
    let deadline = group.now + 120 * SECOND;
    while !group.is_voting(3) {
        assert!(group.now < deadline, "it never merged");
        group.run(SECOND);
    }
    assert!((0..KEYS).all(|serial| group.disks[3].top(&writer.key_of(serial)).is_some()));
    assert!(group.largest_commit <= ROOM, "{} bytes waited at once", group.largest_commit);
}
