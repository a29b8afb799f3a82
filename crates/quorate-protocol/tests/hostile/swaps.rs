//! The short cuts of an uncontended swap: prepares in a column, accepts that are logged as a batch,
//! and stores that leave their values out.

use std::sync::Arc;

use bytes::Bytes;
use quorate_protocol::batch::{Hint, Item};
use quorate_protocol::proposal::{Ballot, Bid};
use quorate_protocol::record::{Fingerprint, Key, Version};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{COPY, Lookup, Prepares, Refusal, Reply, Request};

use crate::group::{Caller, Group, Writer, id};
use crate::writes;

const FIRST: Version = Version { generation: 1, counter: 0, tag: 0, step: 1 };

fn ballot(time: Micros) -> Ballot {
    Ballot { time, proposer: 0 }
}

fn record(key: usize, value: impl Into<Bytes>) -> Item {
    writes::record(id(key), FIRST, value)
}

fn accept(key: usize, time: Micros, value: impl Into<Bytes>) -> Item {
    Item { bid: Some(Bid { base: Version::ABSENT, ballot: ballot(time) }), ..record(key, value) }
}

fn scene() -> (Group, Writer, Caller) {
    let mut group = Group::new();
    let writer = group.writer(1);
    let caller = writer.call(&mut group, 0);
    group.send(caller, writer.write(record(99, "admits the writer")));
    group.run(SECOND);
    group.replies(caller);
    (group, writer, caller)
}

fn ask(group: &mut Group, caller: Caller, request: Request) -> Reply {
    group.send(caller, request);
    group.run(10 * MILLISECOND);
    group.replies(caller).into_iter().rfind(|reply| reply.request().is_some()).unwrap()
}

/// Which of keys 0 to 2 are promised to a column under this ballot.
fn promised(group: &mut Group, caller: Caller, time: Micros) -> Vec<usize> {
    let prepares = Some(Prepares { ballot: ballot(time), turn: SECOND as u32 });
    let lookup =
        Arc::new(Lookup { reads: (0..3).map(id).collect(), prepares, ..Lookup::default() });
    let reply = ask(group, caller, Request::Lookup { request: 1, lookup, values: (0, 0) });
    let Reply::Found { found, .. } = reply else { panic!("{reply:?}") };
    (0..3).filter(|&key| found.fingerprints[key] != Fingerprint::NO_ANSWER).collect()
}

#[test]
fn a_column_is_promised_only_keys_that_are_free_and_have_no_proposal() {
    let (mut group, writer, caller) = scene();
    ask(&mut group, caller, writer.write(accept(1, 10, "open")));
    assert_eq!(promised(&mut group, caller, 20), [0, 2]);
    assert_eq!(promised(&mut group, caller, 30), [], "the last ballot has its turn");
    group.send(caller, Request::Release { id: id(2), ballot: ballot(20) });
    assert_eq!(promised(&mut group, caller, 15), [], "a lower ballot");
    assert_eq!(promised(&mut group, caller, 30), [2]);

    let reply = ask(&mut group, caller, writer.write(accept(0, 19, "late")));
    assert!(matches!(reply, Reply::Written { outbid, .. } if outbid == [(0, ballot(20))]));
}

#[test]
fn a_store_may_leave_out_only_the_value_that_was_accepted() {
    let (mut group, writer, caller) = scene();
    let brief = |value: &'static str| {
        let (item, mut write) = (record(0, value), writer.write(record(0, value)));
        let Request::Write { batch, .. } = &mut write else { unreachable!() };
        let batch = Arc::make_mut(batch);
        batch.items[0].ciphertext.clear();
        batch.hints =
            vec![(0, Hint::Accepted { base: Version::ABSENT, digest: item.stamp().digest })];
        write
    };
    let lacks = Reply::Refused { request: 1, why: Refusal::LacksValue };
    assert_eq!(ask(&mut group, caller, brief("chosen")), lacks);
    ask(&mut group, caller, writer.write(accept(0, 10, "a rival's")));
    assert_eq!(ask(&mut group, caller, brief("chosen")), lacks);

    group.send(caller, writer.write(accept(0, 11, "chosen")));
    assert!(matches!(ask(&mut group, caller, brief("chosen")), Reply::Written { .. }));
    let key = Key { namespace: writer.namespace, id: id(0) };
    assert_eq!(group.disks[0].record(&key).unwrap().unwrap().ciphertext, "chosen");
}

#[test]
fn a_batch_of_accepts_survives_a_restart_with_its_proofs() {
    let (mut group, writer, caller) = scene();
    let items = vec![record(5, "beside"), accept(0, 10, "zero"), accept(1, 10, "one")];
    ask(&mut group, caller, writer.write_all(items));
    ask(&mut group, caller, writer.write(record(1, "one")));
    let prepare = |time, key| {
        let prepare = Prepares { ballot: ballot(time), turn: 0 }.alone(id(key));
        Request::Prepare { request: 1, prepare }
    };
    let Reply::Promised { proposals, .. } = ask(&mut group, caller, prepare(11, 0)) else {
        panic!()
    };
    assert_eq!(proposals.len(), 1);

    // The first restart takes them out of their batch, and the second finds them alone.
    for _ in 0..2 {
        group.reboot(0);
        group.run(10 * SECOND);
        let caller = writer.call(&mut group, 0);
        group.run(2 * SECOND);
        let offers = group.replies(caller).into_iter().filter_map(|reply| match reply {
            Reply::Abandoned(offered) => Some(offered),
            _ => None,
        });
        assert_eq!(offers.last(), Some(proposals.clone()));
    }
}

#[test]
fn one_abandoned_proposal_does_not_keep_its_batch_on_the_disk() {
    let (mut group, writer, caller) = scene();
    let (before, large) = (group.disks[0].note_bytes(), || vec![0; 100_000]);
    ask(&mut group, caller, writer.write_all(vec![accept(0, 10, "small"), accept(1, 10, large())]));
    ask(&mut group, caller, writer.write(record(1, large())));
    assert!(group.disks[0].note_bytes() > before + 100_000);
    group.run(5 * SECOND);
    assert!((before + 200..before + 2000).contains(&group.disks[0].note_bytes()));
}

#[test]
fn a_copy_is_stored_with_no_vote_and_no_accept() {
    let (mut group, writer, caller) = scene();
    let Request::Write { batch, .. } =
        writer.write_all(vec![record(0, "copied"), accept(1, 10, "no")])
    else {
        unreachable!()
    };
    group.send(caller, Request::Write { request: COPY, batch });
    group.run(10 * MILLISECOND);
    assert_eq!(group.replies(caller), []);
    let key = Key { namespace: writer.namespace, id: id(0) };
    assert_eq!(group.disks[0].record(&key).unwrap().unwrap().ciphertext, "copied");
    assert_eq!(promised(&mut group, caller, 5), [0, 1, 2]);
}
