//! No lock outlives its transaction for good, and no member fails for another's key.

use quorate_protocol::client::Operation;
use quorate_protocol::composite::PATIENCE;
use quorate_protocol::envelope::Space;
use quorate_protocol::error::ErrorKind;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use crate::world::{Fate, World, id, is_status};

/// It is longer than a call's timeout.
const LONG_PATIENCE: Micros = 5 * SECOND;

/// A client has crashed with a lock on `a`, and before its entry was added.
fn with_a_lock_that_has_no_entry() -> World {
    let mut world = World::new();
    let owner = world.client(true, LONG_PATIENCE);
    world.fate = Box::new(|id, operation| match operation {
        Operation::Poll(_) if is_status(id) => Fate::Waits,
        _ => Fate::Runs,
    });
    drop(world.set(&owner, "a", (1, None)));
    world.pass(20 * MILLISECOND);
    world.crash();
    assert!(world.is_locked("a"));
    world
}

#[test]
fn calls_that_are_shorter_than_a_locks_patience_abort_it_between_them() {
    let mut world = with_a_lock_that_has_no_entry();
    let (crashed, client) = (world.time, world.client(true, PATIENCE));
    while world.wait(world.set(&client, "a", (2, None))).is_err() {
        assert!(world.time < crashed + LONG_PATIENCE + SECOND, "the key is still locked");
    }
    assert!(world.time > crashed + LONG_PATIENCE, "its patience was cut short");
}

#[test]
fn the_first_call_of_a_new_client_aborts_an_old_lock_that_has_no_entry() {
    let mut world = with_a_lock_that_has_no_entry();
    world.pass(10 * SECOND);
    let client = world.client(true, PATIENCE);
    world.wait(world.set(&client, "a", (2, None))).unwrap();
}

#[test]
fn a_lock_that_lands_after_its_owner_gave_up_holds_nobody_up() {
    let mut world = World::new();
    let (owner, other) = (world.client(true, LONG_PATIENCE), world.client(true, PATIENCE));
    let mut first = Some(Fate::Dangles);
    world.fate = Box::new(move |id, _| first.take_if(|_| !is_status(id)).unwrap_or(Fate::Runs));
    world.wait(world.set(&owner, "a", (1, None))).unwrap_err();
    world.pass(2 * SECOND);
    world.adopt();
    assert!(world.is_locked("a"));
    world.wait(world.set(&other, "a", (2, None))).unwrap();
}

#[test]
fn a_sweep_has_done_its_work_when_it_returns() {
    let mut world = World::new();
    let (owner, mut updates) = (world.client(true, PATIENCE), 0);
    // The transaction commits, and its cleanup never runs.
    world.fate = Box::new(move |_, operation| {
        updates += usize::from(matches!(operation, Operation::Update(_)));
        if updates > 1 { Fate::Waits } else { Fate::Runs }
    });
    world.wait(world.set(&owner, "a", (1, None))).unwrap();
    world.crash();
    let sweeper = world.client(true, PATIENCE);
    world.wait(sweeper.sweep(world.deadline())).unwrap();
    world.pass(2 * SECOND);
    assert!(world.is_locked("a"));
    world.wait(sweeper.sweep(world.deadline())).unwrap();
    assert!(!world.is_locked("a"));
    let mut statuses = (0..=u8::MAX).filter_map(|n| world.read(id(Space::Status, &[n])).found);
    let key = id(Space::User, b"a").0;
    assert!(!statuses.any(|status| status.windows(16).any(|it| it == key)), "the entry is left");
}

#[test]
fn a_wrong_clock_fails_only_the_members_that_meet_a_deadline() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    world.wait(world.set(&client, "lease", (1, Some(Micros::MAX)))).unwrap();
    world.pass(SECOND);
    world.fate = Box::new(|_, operation| match operation {
        Operation::Clock(_) => Fate::Skewed,
        _ => Fate::Runs,
    });
    let [_first, timed, plain] =
        ["hot", "hot lease", "hot a"].map(|keys| world.set(&client, keys, (2, None)));
    assert_eq!(world.wait(timed).unwrap_err().kind(), ErrorKind::Clock);
    world.wait(plain).unwrap();
}
