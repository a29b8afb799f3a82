//! A backlog that arrives faster than the disk takes it.

use bytes::Bytes;
use quorate_protocol::record::Key;
use quorate_protocol::replica::Tuning;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::group::{Group, id};
use crate::writes;

#[test]
fn a_rebuild_holds_little_more_than_its_disk_has_taken() {
    const ROOM: usize = 16 << 20;
    const VALUE: usize = 256 << 10;
    const KEYS: usize = 8 * ROOM / VALUE;
    let mut group = Group::tuned(Tuning { max_staged_bytes: ROOM, ..Tuning::default() });
    let (writer, ciphertext) = (group.writer(1), Bytes::from(vec![7; VALUE]));
    let callers = [0, 1, 2, 3].map(|member| writer.call(&mut group, member));
    for serial in 0..KEYS {
        let version = writes::version(1);
        let item = writes::record(id(serial), version, ciphertext.clone());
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
    let holds =
        |serial| group.disks[3].record(&Key { namespace: writer.namespace, id: id(serial) });
    assert!((0..KEYS).all(|serial| holds(serial).unwrap().is_some()));
    assert!(group.largest_commit <= ROOM, "{} bytes waited at once", group.largest_commit);
}
