//! What a replica shows while a commit has yet to reach the disk.

use bytes::Bytes;
use quorate_protocol::batch::Item;
use quorate_protocol::record::Version;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Answer, Reply, Request, Want};

use crate::group::{Group, id};

#[test]
fn a_record_is_shown_only_once_it_is_durable() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let caller = writer.call(&mut group, 0);
    let is_shown = |group: &mut Group| {
        group.send(caller, Request::Read { request: 99, id: id(0), want: Want::Record });
        group.run(MILLISECOND);
        let shown = group.replies(caller).into_iter().find_map(|reply| match reply {
            Reply::Holds { answer, .. } => Some(answer != Answer::Absent),
            _ => None,
        });
        shown.unwrap()
    };
    group.is_full = true;
    let version = Version { generation: 1, counter: 1, tag: 0, step: 0 };
    let item = Item { id: id(0), version, bid: None, ciphertext: Bytes::new() };
    group.send(caller, writer.write(item));
    assert!((0..20).all(|_| !is_shown(&mut group)));
    group.is_full = false;
    group.run(SECOND);
    assert!(is_shown(&mut group));
}
