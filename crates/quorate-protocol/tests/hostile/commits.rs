//! What a replica shows while a commit is under way.

use std::sync::Arc;

use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Answer, Cell, Lookup, Reply, Request, Want};

use crate::group::{Group, id};
use crate::writes;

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
    let version = writes::version(1);
    let item = writes::record(id(0), version, "");
    group.send(caller, writer.write(item));
    assert!((0..20).all(|_| !is_shown(&mut group)));
    group.is_full = false;
    group.run(SECOND);
    assert!(is_shown(&mut group));
}

/// The store shows a commit before the replica hears of it. A lookup's fingerprints then stand for
/// the new record, so nothing else may go back to the one that landed just before.
#[test]
fn no_answer_is_older_than_what_the_store_shows() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let caller = writer.call(&mut group, 0);
    let version = |counter| writes::version(counter);
    for (counter, commit_time, wait) in [(1, 0, SECOND), (2, 0, 0), (3, SECOND, 0)] {
        group.commit_time = commit_time;
        let item = writes::record(id(0), version(counter), "");
        let end = group.disks[0].feed_end();
        group.send(caller, writer.write(item));
        while group.disks[0].feed_end() == end {
            group.run(MILLISECOND);
        }
        group.run(wait);
    }
    group.replies(caller);

    let lookup = Arc::new(Lookup { reads: vec![id(0)], ..Lookup::default() });
    group.send(caller, Request::Lookup { request: 1, lookup, values: (0, 1) });
    group.send(caller, Request::Read { request: 2, id: id(0), want: Want::Record });
    group.send(caller, writes::prepare(3, id(0), Want::Record));
    group.run(MILLISECOND);
    let shown = group.replies(caller).into_iter().filter_map(|reply| match reply {
        Reply::Found { found, .. } => match &found.cells[0].1 {
            Cell::Value { version, .. } => Some(Some(*version)),
            Cell::Record(record) => Some(Some(record.version)),
            other => panic!("{other:?}"),
        },
        Reply::Holds { answer: Answer::Record(record), .. }
        | Reply::Promised { answer: Answer::Record(record), .. } => Some(Some(record.version)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(shown), [Some(version(3)); 3]);
}
