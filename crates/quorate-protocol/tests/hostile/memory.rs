//! Small requests that could make a replica hold any number of bytes at once.

use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::proposal::{Ballot, Ceiling};
use quorate_protocol::record::{Key, MAX_VALUE};
use quorate_protocol::replica::{Event, Tuning};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{
    Answer, Cursor, MAX_FRAME, MAX_SPAN, Prepare, Reply, Request, Scope, Want,
};

use crate::group::{Caller, Group, Writer, id};
use crate::writes;

const CROWD: u64 = 1000;

fn put(writer: &Writer, counter: u64, length: usize) -> Request {
    let version = writes::version(counter);
    writer.write(writes::record(id(1), version, vec![7; length]))
}

fn prepare(time: Micros, turn: Micros) -> Request {
    let (ballot, turn) = (Ballot { time, proposer: 0 }, turn as u32);
    let prepare = Prepare { id: id(1), ballot, want: Want::Record, turn, pursuit: None };
    Request::Prepare { request: time, prepare }
}

/// Each of the crowd is answered, but few with a large value.
#[track_caller]
fn assert_few_values(group: &mut Group, caller: Caller) {
    group.run(SECOND);
    let (mut values, mut answers) = (0, 0);
    for reply in group.replies(caller) {
        values += u64::from(match &reply {
            Reply::Promised { proposals, .. } if !proposals.is_empty() => true,
            Reply::Promised { answer, .. } | Reply::Holds { answer, .. } => {
                matches!(answer, Answer::Record(record) if record.ciphertext.len() == MAX_VALUE)
            }
            _ => false,
        });
        answers += u64::from(reply.request().is_some());
    }
    assert!(answers >= CROWD && (1..CROWD / 3).contains(&values), "{values} of {answers}");
}

#[test]
fn a_line_that_moves_all_at_once_is_shown_few_values() {
    for is_stored in [true, false] {
        let mut group = Group::new();
        let writer = group.writer(1);
        let caller = writer.call(&mut group, 0);
        let proposal = writer.proposal(id(1), vec![7; MAX_VALUE].into());
        let (version, bid) = (proposal.version, Some(proposal.bid).filter(|_| !is_stored));
        let item = writes::item(id(1), version, bid, proposal.ciphertext);
        group.send(caller, writer.write(item));
        group.replies(caller);
        group.send(caller, prepare(2, 100 * MILLISECOND));
        (0..CROWD).for_each(|place| group.send(caller, prepare(3 + place, 0)));
        assert_few_values(&mut group, caller);
    }
}

#[test]
fn write_backs_that_a_large_record_outranks_are_shown_few_values() {
    for is_durable in [true, false] {
        let mut group = Group::new();
        let writer = group.writer(1);
        let caller = writer.call(&mut group, 0);
        group.send(caller, put(&writer, 1, 1));
        group.replies(caller);
        let key = Key { namespace: writer.namespace, id: id(1) };
        let mut record = Box::new(group.disks[0].record(&key).unwrap().unwrap());
        record.version.counter = 2;

        group.commit_time = if is_durable { 0 } else { SECOND / 2 };
        group.send(caller, put(&writer, 3, MAX_VALUE));
        group.run(3 * MILLISECOND);
        for request in 0..CROWD {
            group.send(caller, Request::WriteBack { request, record: record.clone() });
        }
        assert_few_values(&mut group, caller);
    }
}

#[test]
fn ceilings_do_not_pile_up_while_the_disk_is_full() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let caller = group.call(0, writer.key.public(), Some(writer.credential.clone()));
    group.is_full = true;
    for time in 1..=CROWD {
        let ceiling = Ceiling {
            namespace: writer.namespace,
            signer: writer.key.public(),
            generation: 1,
            time,
        };
        let ceiling = Signed::new(&group.map.cluster, &writer.key, ceiling);
        group.send(caller, Request::Learn(Fact::Ceiling(ceiling)));
        group.run(MILLISECOND);
    }
    (group.is_full, group.most_notes) = (false, 0);
    group.run(SECOND);
    assert!(group.most_notes < 10, "{} notes waited", group.most_notes);

    let promised = |group: &mut Group, caller| {
        group.send(caller, prepare(CROWD, 0));
        group.replies(caller).pop()
    };
    assert!(matches!(promised(&mut group, caller), Some(Reply::Promised { .. })));
    // The last ceiling is on the disk, so a restart refuses what was promised under it.
    group.reboot(0);
    group.run(SECOND);
    let caller = group.call(0, writer.key.public(), Some(writer.credential.clone()));
    assert!(matches!(promised(&mut group, caller), Some(Reply::Outbid { .. })));
}

#[test]
fn the_longest_page_that_a_peer_can_ask_for_fits_in_a_frame() {
    let mut group = Group::tuned(Tuning { page_records: 1 << 16, ..Tuning::default() });
    let writer = group.writer(1);
    let caller = writer.call(&mut group, 0);
    group.send(caller, put(&writer, 1, 1));
    group.replies(caller);
    group.disks[0].pad(250_000);
    // A member's second order would take the place of its first.
    for member in 1..4 {
        group.tell(member, Event::PeerDisconnected(group.node(0)));
    }
    group.run(10 * MILLISECOND);

    let peer = group.call(0, group.key(1).public(), None);
    let (cursor, scope) = (Cursor::default(), Scope::Records(MAX_SPAN));
    group.send(peer, Request::Pull { request: 1, cursor, scope });
    group.run(SECOND / 2);
    let reply = group.replies(peer).into_iter().find(|reply| reply.request().is_some());
    let Some(reply @ Reply::Page { .. }) = reply else { panic!("{reply:?}") };
    let length = borsh::object_length(&reply).unwrap();
    assert!((MAX_FRAME / 2..=MAX_FRAME).contains(&length), "{length} bytes");
}
