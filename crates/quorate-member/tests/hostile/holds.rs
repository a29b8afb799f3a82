//! The holds by which a backup puts off a namespace's writes.

use quorate_protocol::credential::{Credential, Grant, Role};
use quorate_protocol::crypto::Signed;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::group::{Caller, Group, id, key};
use crate::writes;
use crate::writes::Writer;

const MOMENT: Micros = 100 * MILLISECOND;

fn hold(group: &mut Group, caller: Caller, is_on: bool) -> bool {
    group.send(caller, Request::Hold { request: 1, time: if is_on { Micros::MAX } else { 0 } });
    group.run(MOMENT);
    matches!(group.answers(caller).last(), Some(Reply::Done { .. }))
}

fn write(group: &mut Group, writer: &Writer, key: usize) -> Caller {
    let ballot = writes::ballot(1);
    let item = writes::item(id(key), ballot, "value");
    let caller = writer.call(group, 0);
    group.send(caller, writer.write(item));
    group.run(MOMENT);
    caller
}

fn is_written(group: &mut Group, caller: Caller) -> bool {
    group.replies(caller).iter().any(|reply| matches!(reply, Reply::Voted(_)))
}

fn reader(group: &mut Group, writer: &Writer, number: u8) -> Caller {
    let (namespace, holder) = (writer.namespace, key(number + 50).public());
    let grant = Grant { namespace, holder, role: Role::Reader, expires: None };
    let grant = Signed::new(&group.map.cluster, &key(101), grant);
    group.call(0, holder, Some(Credential { grant, ..writer.credential.clone() }))
}

#[test]
fn a_hold_delays_one_namespace_until_its_own_session_ends_it() {
    let mut group = Group::new();
    let (writer, neighbour) = (group.writer(1), group.writer(2));
    let backup = writer.call(&mut group, 0);
    assert!(hold(&mut group, backup, true));
    let (held, free) = (write(&mut group, &writer, 0), write(&mut group, &neighbour, 0));
    assert!(is_written(&mut group, free));
    let other = writer.call(&mut group, 0);
    hold(&mut group, other, false);
    assert!(!is_written(&mut group, held));
    hold(&mut group, backup, false);
    assert!(is_written(&mut group, held));
}

#[test]
fn a_hold_whose_session_falls_silent_ends_at_the_time_that_it_asked_for() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let backup = writer.call(&mut group, 0);
    group.send(backup, Request::Hold { request: 1, time: 3 * MOMENT / 2 });
    let held = write(&mut group, &writer, 0);
    assert!(!is_written(&mut group, held));
    group.run(MOMENT);
    assert!(is_written(&mut group, held));
}

#[test]
fn a_thief_holds_writes_for_one_second_in_ten() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let thief = writer.call(&mut group, 0);
    assert!(hold(&mut group, thief, true));
    let held = write(&mut group, &writer, 0);
    (0..9).for_each(|_| _ = hold(&mut group, thief, true));
    assert!(is_written(&mut group, held));
    group.run(8 * SECOND);
    assert!(!hold(&mut group, thief, true));
    group.run(SECOND);
    assert!(hold(&mut group, thief, true));
}

#[test]
fn a_thief_does_not_use_up_the_holds_of_other_credentials() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let granted = [1, 2, 3, 4].map(|number| {
        let caller = reader(&mut group, &writer, number);
        let is_granted = hold(&mut group, caller, true);
        group.run(SECOND);
        is_granted
    });
    assert_eq!(granted, [true, true, true, false]);
}

#[test]
fn a_namespace_that_fills_the_room_for_held_writes_loses_only_its_own_hold() {
    let mut group = Group::new();
    let (hostile, victim) = (group.writer(1), group.writer(2));
    let [flood, held] = [&hostile, &victim].map(|writer| writer.call(&mut group, 0));
    assert!(hold(&mut group, flood, true) && hold(&mut group, held, true));
    let large = |key| writes::item(id(key), writes::ballot(1), vec![0; 1 << 20]);
    let request = hostile.write(large(0));
    (0..63).for_each(|_| group.send(flood, request.clone()));
    group.send(held, victim.write(large(0)));
    group.run(MOMENT);
    assert_eq!(group.answers(held), []);
    assert!(is_written(&mut group, flood));
}

#[test]
#[should_panic(expected = "a reader has held up a write")]
fn known_issue_a_reader_holds_up_the_writes_of_its_own_namespace() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let thief = reader(&mut group, &writer, 1);
    hold(&mut group, thief, true);
    let held = write(&mut group, &writer, 0);
    group.run(5 * MOMENT);
    assert!(is_written(&mut group, held), "a reader has held up a write");
}
