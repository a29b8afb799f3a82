//! Work that fans out keeps to its window, and the calls that meet one transaction share their reads.

use quorate_engine::composite::PATIENCE;
use quorate_engine::envelope::Content;
use quorate_engine::error::{Error, Reason};
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::world::{Ask, World, declare, names};

const KEYS: usize = 200;

fn many_keys() -> String {
    Vec::from_iter((0..KEYS).map(|key| format!("k{key}"))).join(" ")
}

/// A client has crashed with its entry open and every key locked, beside some that it only reads.
fn with_many_locks() -> World {
    let mut world = World::new();
    let owner = world.client(true, PATIENCE);
    world.hold(|_, ask| ask == Ask::Commit);
    let mut keys =
        declare(&(many_keys() + &String::from_iter((0..30).map(|it| format!(" r{it}")))));
    keys[KEYS..].iter_mut().for_each(|key| key.may_write = false);
    let write = |all: &mut [_]| all[..KEYS].fill(Some(Content::string(vec![1])));
    drop(owner.transact_declared(world.deadline(), keys, write));
    world.pass(20 * MILLISECOND);
    world.crash();
    assert!(world.is_locked("k0"));
    world.messages = 0;
    world
}

#[test]
fn gets_under_one_transactions_locks_share_their_check_of_its_keys() {
    let mut world = with_many_locks();
    let reader = world.client(false, PATIENCE);
    let seen = world.wait(reader.snapshot(world.deadline(), names(&many_keys()))).unwrap();
    assert!(seen.iter().all(|seen| seen.content.is_none()));
    assert!(world.messages < 10 * KEYS, "{} messages", world.messages);
}

#[test]
fn locks_that_wait_for_one_transaction_share_their_reads_of_its_entry() {
    let mut world = with_many_locks();
    let writer = world.client(true, PATIENCE);
    world.wait(world.set(&writer, &many_keys(), (2, None))).unwrap();
    assert!(world.messages < 10 * KEYS, "{} messages", world.messages);
}

#[test]
fn a_small_limit_slows_transactions_and_snapshots_down() {
    let mut world = World::new();
    world.max_in_flight = 16;
    let client = world.client(true, PATIENCE);
    world.wait(world.set(&client, &many_keys(), (1, None))).unwrap();
    world.wait(client.snapshot(world.deadline(), names(&many_keys()))).unwrap();
    world.pass(SECOND);
    assert!(world.peak <= 8, "{} messages were in flight", world.peak);
}

#[test]
fn large_values_are_read_a_few_at_a_time() {
    let mut world = World::new();
    let client = world.client(false, PATIENCE);
    world.put("large", vec![0; 1 << 20]);
    for count in [1, 100] {
        world.wait(client.snapshot(world.deadline(), vec![b"large".to_vec(); count])).unwrap();
    }
    assert!(world.peak <= 64, "{} messages were in flight", world.peak);
}

#[test]
fn a_transaction_whose_keys_hold_too_much_fails_alone_and_leaves_no_lock() {
    for may_write in [false, true] {
        let mut world = World::new();
        let client = world.client(true, PATIENCE).holding_at_most(2500);
        ["a", "b", "c"].into_iter().for_each(|name| world.put(name, vec![0; 1000]));
        let touch = |keys: &str| {
            let mut keys = declare(keys);
            keys.iter_mut().for_each(|key| key.may_write = may_write);
            client.transact_declared(world.deadline(), keys, |_| ())
        };
        let calls = ["hot", "hot a b", "hot c", "hot a b c"].map(touch);
        let errors = calls.map(|call| world.wait(call).err());
        assert_eq!(errors, [None, None, None, Some(Error::NotApplied(Reason::KeysTooLarge(2500)))]);
        world.pass(100 * MILLISECOND);
        assert!(["a", "b", "c"].into_iter().all(|name| !world.is_locked(name)));
    }
}

#[test]
fn a_transaction_with_a_limit_learns_its_values_sizes_from_a_few() {
    for may_write in [false, true] {
        let mut world = World::new();
        let client = world.client(true, PATIENCE).holding_at_most(20 << 20);
        let mut keys = declare(&many_keys());
        for key in &mut keys {
            key.may_write = may_write;
            world.put(str::from_utf8(&key.name).unwrap(), vec![0; 1 << 20]);
        }
        let refused = world.wait(client.transact_declared(world.deadline(), keys, |_| ()));
        assert_eq!(refused, Err(Error::NotApplied(Reason::KeysTooLarge(20 << 20))));
        assert!(world.peak < 32, "{} messages ran at once", world.peak);
    }
}

#[test]
fn expired_values_do_not_count_against_a_transactions_limit() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    let deadline = Some(world.time + SECOND);
    world.wait(world.set(&client, "a b c", (1, deadline))).unwrap();
    world.pass(2 * SECOND);
    world.wait(world.set(&client.holding_at_most(2), "a b c", (2, None))).unwrap();
}
