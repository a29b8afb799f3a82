//! Small requests that could make a replica hold any number of bytes at once.

use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::messages::{Ask, Verdict};
use quorate_protocol::formats::pass::{self, MAX_ASKED};
use quorate_protocol::record::{MAX_CIPHERTEXT, MAX_VALUE};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{MAX_FRAME, Request};

use crate::group::{Caller, Group, LONG_AGO, NEVER, id};
use crate::passes::{follow, request};
use crate::writes;
use crate::writes::Writer;

const CROWD: u64 = 1000;

fn put(writer: &Writer, counter: u64, length: usize) -> Request {
    let ballot = writes::ballot(counter);
    writer.write(writes::item(id(1), ballot, vec![7; length]))
}

fn prepare(counter: u64, turn: Micros) -> Request {
    writes::prepare(id(1), writes::ballot(counter), turn)
}

/// Gives every member the largest value, since a lone write is erased. Returns the session with member 0.
fn save_large_value(group: &mut Group) -> Caller {
    let writer = group.writer(1);
    let callers = [0, 1, 2, 3].map(|member| writer.call(group, member));
    callers.iter().for_each(|&caller| group.send(caller, put(&writer, 1, MAX_VALUE)));
    callers[0]
}

/// Checks that each of the crowd is answered, and returns how many got a large value.
#[track_caller]
fn values_shown(group: &mut Group, caller: Caller) -> u64 {
    group.run(SECOND);
    let answers = group.answers(caller);
    let values = answers.iter().filter(|it| borsh::object_length(it).unwrap() > MAX_VALUE).count();
    assert!(answers.len() as u64 >= CROWD, "{} answers", answers.len());
    values as u64
}

#[test]
fn a_line_that_moves_all_at_once_is_shown_no_large_value() {
    for is_final in [true, false] {
        let mut group = Group::new();
        let caller = save_large_value(&mut group);
        group.run(if is_final { 2 * SECOND } else { 0 });
        group.replies(caller);
        group.send(caller, prepare(2, 100 * MILLISECOND));
        (0..CROWD).for_each(|place| group.send(caller, prepare(3 + place, 0)));
        let leave = |place| Request::Ask(id(1), Ask::Leave(writes::ballot(2 + place)));
        (0..CROWD).for_each(|place| group.send(caller, leave(place)));
        assert_eq!(values_shown(&mut group, caller), 0);
    }
}

#[test]
fn a_burst_of_reads_of_a_large_write_is_shown_few_values() {
    for age in [3 * MILLISECOND, LONG_AGO] {
        let mut group = Group::new();
        let caller = save_large_value(&mut group);
        group.run(age);
        (0..CROWD).for_each(|round| group.send(caller, writes::read(round, id(1))));
        let values = values_shown(&mut group, caller);
        assert!((1..CROWD / 3).contains(&values), "{values} values");
    }
}

#[test]
fn ceilings_do_not_pile_up_while_the_disk_is_full() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let caller = writer.connect(&mut group, 0);
    group.is_full = true;
    for time in 1..=CROWD {
        group.send(caller, writer.ceiling(1, time + 1));
        group.run(MILLISECOND);
    }
    (group.is_full, group.most_notes) = (false, 0);
    group.run(SECOND);
    assert!(group.most_notes < 10, "{} notes waited", group.most_notes);

    let promised = |group: &mut Group, caller| {
        group.send(caller, prepare(CROWD, 0));
        writes::verdict(&group.answers(caller).pop().unwrap())
    };
    assert_eq!(promised(&mut group, caller), Some((CROWD, Verdict::Promised)));
    // The last ceiling is on the disk, so a restart refuses what was promised under it.
    group.reboot(0);
    group.run(SECOND);
    let caller = writer.connect(&mut group, 0);
    assert_eq!(promised(&mut group, caller), Some((CROWD, Verdict::Preempted)));
}

#[test]
fn the_longest_replies_that_a_peer_can_ask_for_fit_in_a_frame() {
    let mut group = Group::with(|it| it.passes.page = MAX_ASKED);
    group.set_script(|_, _, _| NEVER);
    let writer = group.writer(1);
    let (caller, namespace) = (writer.call(&mut group, 0), writer.namespace);
    let item = |key, length| writes::item(id(key), writes::ballot(1), vec![7; length]);
    let large = [0, 3, 6]
        .map(|first| Vec::from_iter((first..first + 3).map(|key| item(key, MAX_CIPHERTEXT))));
    large.iter().for_each(|items| group.send(caller, writer.write_all(items.clone())));
    for first in (9..250_000).step_by(250) {
        let batch = writer.sign_all((first..first + 250).map(|key| item(key, 1)).collect());
        (0..250).for_each(|index| group.disks[0].plant(Held::Batched(batch.clone(), index)));
    }

    let peer = follow(&mut group, 1, 0);
    let (again, list) = (
        Vec::new(),
        vec![pass::Wanted { namespace, least: Ballot::ZERO, from: None, receipts: None }],
    );
    for asked in [
        pass::Request::Pull { again, list, entries: u32::MAX },
        pass::Request::Fetch(namespace, (0..MAX_ASKED).map(id).collect()),
        pass::Request::Batches(
            large.map(|items| (namespace, writer.sign_all(items).root())).into(),
        ),
    ] {
        group.send(peer, request(asked));
        group.run(SECOND / 2);
        let length = borsh::object_length(&group.answers(peer)[0]).unwrap();
        assert!((40 * MAX_ASKED..=MAX_FRAME).contains(&length), "{length} bytes");
    }
}
