//! Work that fans out keeps to its window, and the calls that meet one transaction share their reads.

use quorate_protocol::client::Operation;
use quorate_protocol::composite::PATIENCE;
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::world::{Fate, World, names};

const KEYS: usize = 200;

fn many_keys() -> String {
    Vec::from_iter((0..KEYS).map(|key| format!("k{key}"))).join(" ")
}

/// A client has crashed with its entry open and every key locked.
fn with_many_locks() -> World {
    let mut world = World::new();
    let (owner, mut has_locked) = (world.client(true, PATIENCE), false);
    world.fate = Box::new(move |_, operation| {
        has_locked |= matches!(operation, Operation::Update(_));
        if has_locked && matches!(operation, Operation::Get) { Fate::Waits } else { Fate::Runs }
    });
    drop(world.set(&owner, &many_keys(), (1, None)));
    world.pass(20 * MILLISECOND);
    world.crash();
    assert!(world.is_locked("k0"));
    world.operations = 0;
    world
}

#[test]
fn gets_under_one_transactions_locks_share_their_check_of_its_keys() {
    let mut world = with_many_locks();
    let reader = world.client(false, PATIENCE);
    let seen = world.wait(reader.snapshot(world.deadline(), names(&many_keys()))).unwrap();
    assert!(seen.iter().all(|seen| seen.content.is_none()));
    assert!(world.operations < 10 * KEYS, "{} operations", world.operations);
}

#[test]
fn locks_that_wait_for_one_transaction_share_their_reads_of_its_entry() {
    let mut world = with_many_locks();
    let writer = world.client(true, PATIENCE);
    world.wait(world.set(&writer, &many_keys(), (2, None))).unwrap();
    assert!(world.operations < 10 * KEYS, "{} operations", world.operations);
}

#[test]
fn a_small_limit_slows_transactions_and_snapshots_down() {
    let mut world = World::new();
    world.max_in_flight = 16;
    let client = world.client(true, PATIENCE);
    world.wait(world.set(&client, &many_keys(), (1, None))).unwrap();
    world.wait(client.snapshot(world.deadline(), names(&many_keys()))).unwrap();
    world.pass(SECOND);
    assert!(world.peak <= 8, "{} operations were in flight", world.peak);
}

#[test]
fn large_values_are_read_a_few_at_a_time() {
    let mut world = World::new();
    let client = world.client(false, PATIENCE);
    world.put("large", vec![0; 1 << 20]);
    for count in [1, 100] {
        world.wait(client.snapshot(world.deadline(), vec![b"large".to_vec(); count])).unwrap();
    }
    assert!(world.peak <= 64, "{} operations were in flight", world.peak);
}
