//! No lock outlives its transaction for good, and no member fails for another's key.

use quorate_engine::client::{Decision, Operation, Write};
use quorate_engine::composite::PATIENCE;
use quorate_engine::envelope::{Content, Space};
use quorate_engine::error::ErrorKind;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use crate::world::{Ask, Fate, World, declare, id, names};

/// It is longer than a call's timeout.
const LONG_PATIENCE: Micros = 5 * SECOND;

/// A client has crashed with a lock on `a`.
fn with_a_lock() -> World {
    let mut world = World::new();
    let owner = world.client(true, LONG_PATIENCE);
    world.hold(|_, ask| ask == Ask::Commit);
    drop(world.set(&owner, "a", (1, None)));
    world.pass(20 * MILLISECOND);
    world.crash();
    assert!(world.is_locked("a"));
    world
}

#[test]
fn calls_that_are_shorter_than_a_locks_patience_abort_it_between_them() {
    let mut world = with_a_lock();
    let (crashed, client) = (world.time, world.client(true, PATIENCE));
    while world.wait(world.set(&client, "a", (2, None))).is_err() {
        assert!(world.time < crashed + LONG_PATIENCE + SECOND, "the key is still locked");
    }
    assert!(world.time > crashed + LONG_PATIENCE, "its patience was cut short");
}

#[test]
fn the_first_call_of_a_new_client_aborts_an_old_lock() {
    let mut world = with_a_lock();
    world.pass(10 * SECOND + LONG_PATIENCE);
    let client = world.client(true, PATIENCE);
    world.wait(world.set(&client, "a", (2, None))).unwrap();
}

#[test]
fn a_lock_that_lands_after_its_owner_gave_up_holds_nobody_up() {
    let mut world = World::new();
    let (owner, other) = (world.client(true, LONG_PATIENCE), world.client(true, PATIENCE));
    let mut first = Some(Fate::Dangles);
    world.fate = Box::new(move |_, ask| first.take_if(|_| ask == Ask::Lock).unwrap_or(Fate::Runs));
    world.wait(world.set(&owner, "a", (1, None))).unwrap_err();
    world.pass(2 * SECOND);
    // A promise alone would leave a lock that a few members have accepted.
    assert!(world.top(id(Space::User, b"a")).ballot.counter > 0, "the rollback wrote nothing");
    world.adopt();
    assert!(!world.is_locked("a"));
    world.wait(world.set(&other, "a", (2, None))).unwrap();
}

#[test]
fn a_sweep_has_done_its_work_when_it_returns() {
    let mut world = World::new();
    let owner = world.client(true, PATIENCE);
    // The transaction commits, and its cleanup never runs.
    world.hold(|_, ask| ask == Ask::Write);
    world.wait(world.set(&owner, "a", (1, None))).unwrap();
    world.crash();
    let sweeper = world.client(true, PATIENCE);
    world.wait(sweeper.sweep(world.deadline())).unwrap();
    world.pass(2 * SECOND);
    assert!(world.is_locked("a"));
    world.wait(sweeper.sweep(world.deadline())).unwrap();
    assert!(!world.is_locked("a"));
    assert_eq!(world.entries(), []);
}

#[test]
fn a_wrong_clock_fails_only_the_members_that_meet_a_deadline() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    world.wait(world.set(&client, "lease", (1, Some(Micros::MAX)))).unwrap();
    world.pass(SECOND);
    world.is_skewed = true;
    let [_first, timed, plain] =
        ["hot", "hot lease", "hot a"].map(|keys| world.set(&client, keys, (2, None)));
    assert_eq!(world.wait(timed).unwrap_err().kind(), ErrorKind::Clock);
    world.wait(plain).unwrap();
}

/// The intent names the deadline of another key, or the one that stands for too many premises.
#[test]
fn a_wrong_clock_fails_no_get_that_meets_an_intent_on_a_key_with_no_deadline() {
    let many = Vec::from_iter((0..100).map(|key| format!("k{key}"))).join(" ");
    for others in ["lease", &many] {
        let mut world = World::new();
        let (writer, reader) = (world.client(true, PATIENCE), world.client(false, PATIENCE));
        world.wait(world.set(&writer, "lease", (1, Some(Micros::MAX)))).unwrap();
        world.pass(SECOND);
        world.hold(|_, ask| ask == Ask::Commit);
        let mut keys = declare(&format!("a {others}"));
        keys[2..].iter_mut().for_each(|key| key.may_write = false);
        let set = |all: &mut [Option<Content>]| all[0] = Some(Content::string(vec![1]));
        let _call = writer.transact_declared(world.deadline(), keys, set);
        world.pass(20 * MILLISECOND);
        assert!(world.is_locked("a"));
        world.is_skewed = true;
        let get = reader.snapshot(world.deadline(), names("a"));
        world.pass(20 * MILLISECOND);
        world.heal();
        assert!(world.wait(get).unwrap()[0].content.is_some());
    }
}

/// A listing reads every record, and a receipt has a deadline.
#[test]
fn a_wrong_clock_fails_no_read_of_a_receipt() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    world.hold(|_, ask| ask == Ask::Commit);
    drop(world.set(&client, "a b", (1, None)));
    world.pass(20 * MILLISECOND);
    world.crash();
    let client = world.client(true, PATIENCE);
    world.pass(80 * SECOND);
    world.wait(client.sweep(world.deadline())).unwrap();
    world.is_skewed = true;
    let ids = Vec::from_iter(world.registers.tops().map(|(id, _)| id));
    let reads = world.wait(client.read_changes(world.deadline(), ids)).unwrap();
    let spaces = Vec::from_iter(reads.into_iter().map(|it| it.1.unwrap().1.name.unwrap().0));
    assert!(spaces.contains(&Space::Receipt));
}

#[test]
fn a_wrong_clock_fails_only_the_members_that_read_a_deadline() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    world.wait(world.set(&client, "lease", (1, Some(Micros::MAX)))).unwrap();
    world.pass(SECOND);
    world.is_skewed = true;
    let mut keys = declare("hot lease");
    keys[1].may_write = false;
    let _first = world.set(&client, "hot", (2, None));
    let timed = client.transact_declared(world.deadline(), keys, |_| ());
    let plain = world.set(&client, "hot a", (2, None));
    assert_eq!(world.wait(timed).unwrap_err().kind(), ErrorKind::Clock);
    world.wait(plain).unwrap();
}

#[test]
fn a_status_write_that_is_made_twice_leaves_no_entry() {
    for repeated in [Ask::Open, Ask::Commit] {
        let mut world = World::new();
        let (client, mut first) = (world.client(true, PATIENCE), Some(Fate::Repeats));
        world.fate =
            Box::new(move |_, ask| first.take_if(|_| ask == repeated).unwrap_or(Fate::Runs));
        world.wait(world.set(&client, "a", (1, None))).unwrap();
        world.pass(SECOND);
        assert!(world.stored("a").is_some() && world.entries().is_empty());
    }
}

/// The client has kept a promise, which shows its next attempt a parent that a put has replaced.
#[test]
fn no_watch_fails_on_the_stale_parent_of_a_kept_promise() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    world.put("a", vec![1]);
    let repeat = Write { keeps_promise: true, ..Write::new(|_| Decision::Repeat) };
    world.start(0, "a", Operation::from(repeat));
    world.finish().unwrap();
    world.put("a", vec![2]);
    let mut keys = declare("a");
    keys[0].required = world.wait(client.watch(world.deadline(), "a".into())).ok();
    let read =
        client.transact_declared(world.deadline(), keys, |all| all[0].clone().unwrap().bytes);
    assert_eq!(world.wait(read).unwrap().map(|it| it.value), Some(vec![2]));
}

#[test]
fn transactions_clear_old_entries_out_of_their_status_record() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    world.fate = Box::new(|_, ask| if ask == Ask::Write { Fate::Dangles } else { Fate::Runs });
    world.wait(world.set(&client, "a", (1, None))).unwrap();
    world.pass(80 * SECOND);
    world.heal();
    assert_eq!(world.entries().len(), 1);
    world.wait(world.set(&client, "b", (1, None))).unwrap();
    world.pass(SECOND);
    assert!(world.entries().is_empty() && !world.is_locked("a"));
}

#[test]
fn a_transaction_that_needs_half_a_minute_for_its_locks_commits() {
    let mut world = World::new();
    (world.round_trip, world.max_in_flight) = (100 * MILLISECOND, 4);
    let client = world.client(true, PATIENCE);
    let keys = declare(&Vec::from_iter((0..100).map(|key| key.to_string())).join(" "));
    let write = |all: &mut [_]| all.fill(Some(Content::string(vec![1])));
    let call = client.transact_declared(world.time + 200 * SECOND, keys, write);
    world.pass(150 * SECOND);
    world.wait(call).unwrap();
}
