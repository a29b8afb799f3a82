//! What transactions do not withstand. `journal/bugs.md` gives the argument for each.

use quorate_protocol::client::Operation;
use quorate_protocol::composite::{PATIENCE, Spawner};
use quorate_protocol::envelope::{Content, Envelope, Space};
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::world::{Fate, World, id, is_status, names};

/// A world in which `a` and `b` hold 1, and its writer.
fn pair() -> (World, Spawner) {
    let mut world = World::new();
    let writer = world.client(true, PATIENCE);
    world.wait(world.set(&writer, "a b", (1, None))).unwrap();
    world.pass(SECOND);
    (world, writer)
}

/// The same, after a transaction has set both to 2 and been answered. The cleanup of `b` is held back.
fn answered() -> (World, Spawner) {
    let (mut world, writer) = pair();
    let mut updates = 0;
    world.fate = Box::new(move |key, operation| {
        let is_own = key == id(Space::User, b"b") && matches!(operation, Operation::Update(_));
        updates += usize::from(is_own);
        if is_own && updates > 1 { Fate::Waits } else { Fate::Runs }
    });
    world.wait(world.set(&writer, "a b", (2, None))).unwrap();
    assert!(world.is_locked("b"));
    (world, writer)
}

/// The key `b` stands for a group whose disks are copied after the answer, and before the cleanup.
#[test]
#[should_panic(expected = "half of a transaction")]
fn known_issue_restoring_one_groups_disks_splits_a_transaction() {
    let (mut world, writer) = answered();
    let copy = world.read(id(Space::User, b"b")).found.unwrap();
    world.heal();
    world.pass(SECOND);
    world.start(0, "b", Operation::put(copy));
    world.finish().unwrap();
    let seen = world.wait(writer.snapshot(world.deadline(), names("a b"))).unwrap();
    assert_eq!(seen[0].content, seen[1].content, "half of a transaction");
}

/// The same, after the writer has crashed and a thief has spoiled the transaction's status record.
fn spoiled() -> World {
    let (mut world, _) = answered();
    world.crash();
    let holds_an_entry = |record| world.read(record).found.is_some();
    let records = (0..=u8::MAX).map(|number| id(Space::Status, &[number]));
    for record in Vec::from_iter(records.filter(|it| holds_an_entry(*it))) {
        world.spoil(record);
    }
    world
}

#[test]
fn a_put_frees_a_key_whose_status_record_is_spoiled() {
    let mut world = spoiled();
    let writer = world.client(true, PATIENCE);
    world.start(1, "b", Operation::put(Envelope::plain(b"b", Some(b"new")).encode()));
    assert!(world.finish().unwrap().certificate.is_some());
    let seen = world.wait(writer.snapshot(world.deadline(), names("b"))).unwrap();
    assert_eq!(seen[0].content, Some(Content::string("new".into())));
}

#[test]
#[should_panic(expected = "the key stays unreadable")]
fn known_issue_nothing_mends_the_status_record_of_a_lock() {
    let mut world = spoiled();
    let sweeper = world.client(true, PATIENCE);
    for _ in 0..3 {
        world.pass(10 * SECOND);
        _ = world.wait(sweeper.sweep(world.deadline()));
    }
    let read = world.wait(sweeper.snapshot(world.deadline(), names("b")));
    assert!(read.is_ok(), "the key stays unreadable: {:?}", read.err());
}

/// The entry names no version of `b`, so a reader can't tell that nobody has written it since.
#[test]
#[should_panic(expected = "the reader waited")]
fn known_issue_a_reader_waits_for_a_crashed_transaction_that_has_locked_only_some_keys() {
    let (mut world, writer) = pair();
    world.fate = Box::new(|key, _| match is_status(key) || key == id(Space::User, b"a") {
        true => Fate::Runs,
        false => Fate::Waits,
    });
    let _call = world.set(&writer, "a b", (2, None));
    world.pass(20 * MILLISECOND);
    world.crash();
    assert!(world.is_locked("a") && !world.is_locked("b"));
    let reader = world.client(false, PATIENCE);
    let read = world.wait(reader.snapshot(world.deadline(), names("a")));
    assert!(read.is_ok(), "the reader waited");
}
