//! What a restore, a thief or a crash leaves of a transaction.

use std::cell::Cell;
use std::rc::Rc;

use quorate_engine::client::Cause;
use quorate_engine::composite::{Call, PATIENCE, Spawner, Update};
use quorate_engine::envelope::{Content, Space};
use quorate_engine::error::{Error, Reason};
use quorate_engine::transactions::id::TransactionId;
use quorate_engine::transactions::resolve::{RECEIPT_LIFETIME, receipt_keys, receipt_name};
use quorate_engine::transactions::status::Status;
use quorate_engine::transactions::version::Body;
use quorate_protocol::map::slot;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use crate::cuts::Copy;
use crate::registers::Registers;
use crate::world::{Ask, World, declare, id, is_status, names, put};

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
    world.hold(|key, ask| key == id(Space::User, b"b") && ask == Ask::Write);
    world.wait(world.set(&writer, "a b", (2, None))).unwrap();
    assert!(world.is_locked("b"));
    (world, writer)
}

/// The key `b` stands for a group whose disks are copied after the answer, and before the cleanup.
#[test]
fn restoring_one_groups_disks_keeps_a_transaction_that_was_answered_before_the_copy() {
    let (mut world, writer) = answered();
    let copy = world.top(id(Space::User, b"b"));
    world.heal();
    world.pass(SECOND);
    world.registers.plant(id(Space::User, b"b"), copy.origin, copy.plaintext.unwrap());
    let seen = world.wait(writer.snapshot(world.deadline(), names("a b"))).unwrap();
    assert_eq!(seen[0].content, seen[1].content, "half of a transaction");
}

/// The key `a` stands for a group whose disks are copied while a transaction that never commits has locked it.
fn with_a_restored_lock() -> (World, Spawner) {
    let (mut world, writer) = pair();
    world.hold(|key, ask| key == id(Space::User, b"b") && ask == Ask::Lock);
    let mut keys = declare("a b watched");
    keys[2].may_write = false;
    keys[2].required = world.wait(writer.watch(world.deadline(), "watched".into())).ok();
    let refusal = writer.transact_declared(world.deadline(), keys, |all| all[..2].fill(None));
    world.pass(20 * MILLISECOND);
    assert!(world.is_locked("a"));
    let copy = world.top(id(Space::User, b"a"));
    world.put("watched", vec![1]);
    world.heal();
    assert!(world.wait(refusal).unwrap().is_none());
    world.pass(SECOND);
    assert!(!world.is_locked("a") && world.entries().is_empty());
    world.registers.plant(id(Space::User, b"a"), copy.origin, copy.plaintext.unwrap());
    (world, writer)
}

#[test]
fn restoring_one_groups_disks_commits_no_lock_that_was_rolled_back() {
    check_rollback(with_a_restored_lock());
}

/// The restored group has every slot but the status record's.
#[test]
fn a_restore_that_spares_a_status_record_spares_its_receipts() {
    let (mut world, writer) = with_a_restored_lock();
    let Body::Intent(intent) = world.body("a") else { panic!("it is locked") };
    let record = id(Space::Status, &Status::name(intent.id.record));
    let keys = receipt_keys(intent.id, id);
    keys.into_iter()
        .filter(|key| slot(key) != slot(&record))
        .for_each(|it| world.registers.erase(it));
    check_rollback((world, writer));
}

#[test]
fn a_receipt_counts_where_an_earlier_release_has_put_it() {
    let (mut world, writer) = with_a_restored_lock();
    let Body::Intent(intent) = world.body("a") else { panic!("it is locked") };
    let [key, _] = receipt_keys(intent.id, id);
    let (receipt, old_key) = (world.top(key), id(Space::Receipt, &receipt_name(intent.id)));
    world.registers.erase(key);
    world.registers.plant(old_key, receipt.origin, receipt.plaintext.unwrap());
    check_rollback((world, writer));
}

fn drop_receipts(world: &mut World) {
    world.time += RECEIPT_LIFETIME + SECOND;
    world.registers.seal(world.time, Some(world.time));
}

#[test]
fn a_writers_get_ends_a_restored_lock_for_good() {
    let (mut committed, writer) = answered();
    let copy = committed.top(id(Space::User, b"b"));
    committed.heal();
    committed.pass(SECOND);
    committed.registers.plant(id(Space::User, b"b"), copy.origin, copy.plaintext.unwrap());
    for ((mut world, writer), value) in [(with_a_restored_lock(), 1), ((committed, writer), 2)] {
        world.announce_recovery();
        let before = world.wait(writer.snapshot(world.deadline(), names("a b"))).unwrap();
        drop_receipts(&mut world);
        let after = world.wait(writer.snapshot(world.deadline(), names("a b"))).unwrap();
        for (name, (before, after)) in ["a", "b"].into_iter().zip(before.into_iter().zip(after)) {
            assert_eq!(after.content, Some(Content::string(vec![value])), "{name} has changed");
            assert!(after.version == before.version && !world.is_locked(name));
        }
    }
}

#[test]
fn a_restored_lock_that_outlives_its_receipt_is_not_taken_for_committed() {
    let (mut world, writer) = with_a_restored_lock();
    let reader = world.client(false, PATIENCE);
    world.announce_recovery();
    drop_receipts(&mut world);
    let unreadable = Some(Error::from(Cause::BadStatus));
    for client in [&reader, &writer] {
        assert_eq!(world.wait(client.snapshot(world.deadline(), names("a"))).err(), unreadable);
    }
    let copy = |all: &mut [Option<Content>]| all[1] = all[0].clone();
    let copied = world.wait(writer.transact_declared(world.deadline(), declare("a c"), copy));
    assert_eq!(copied.err(), unreadable);
    assert!(Copy::of(&world).is_unreadable("a"));
    world.start(0, "a", put("a", vec![3], None));
    world.finish().unwrap();
    assert_eq!(world.stored("a"), Some(Content::string(vec![3])));
}

fn check_rollback((mut world, writer): (World, Spawner)) {
    assert_eq!(Copy::of(&world).content("a"), world.stored("b"), "in a backup");
    let reader = world.client(false, PATIENCE);
    let seen = world.wait(reader.snapshot(world.deadline(), names("a b"))).unwrap();
    assert_eq!(seen[0].content, seen[1].content, "in a get");
    let copy = |all: &mut [Option<Content>]| all[1] = all[0].clone();
    world.wait(writer.transact_declared(world.deadline(), declare("a c"), copy)).unwrap();
    world.pass(SECOND);
    assert_eq!(world.stored("c"), world.stored("b"), "in a write");
}

/// The status records stand for a group whose disks were copied before a transaction that locked only `a`.
fn with_an_erased_entry() -> World {
    let (mut world, writer) = pair();
    let records = Vec::from_iter(world.registers.tops().map(|it| it.0).filter(|it| is_status(*it)));
    let copies = Vec::from_iter(records.into_iter().map(|record| (record, world.top(record))));
    world.hold(|key, ask| key == id(Space::User, b"b") && ask == Ask::Lock);
    drop(world.set(&writer, "a b", (2, None)));
    world.pass(20 * MILLISECOND);
    world.crash();
    for (record, copy) in copies {
        world.registers.plant(record, copy.origin, copy.plaintext.unwrap());
    }
    assert!(world.is_locked("a") && world.entries().is_empty());
    world
}

#[test]
fn a_backup_lacks_a_transaction_whose_entry_a_restore_has_erased() {
    let world = with_an_erased_entry();
    assert_eq!(Copy::of(&world).content("a"), world.stored("b"), "half of a transaction");
}

#[test]
fn a_transaction_whose_entry_a_restore_has_erased_takes_no_effect() {
    for later_transactions in [0, 600] {
        let mut world = with_an_erased_entry();
        let writer = world.client(true, PATIENCE);
        for _ in 0..later_transactions {
            world.wait(world.set(&writer, "c d", (3, None))).unwrap();
        }
        let seen = world.wait(writer.snapshot(world.deadline(), names("a b"))).unwrap();
        assert_eq!(seen[0].content, seen[1].content, "half of a transaction");
    }
}

/// A transaction that has locked only `a`.
fn half_locked() -> World {
    let (mut world, writer) = pair();
    world.hold(|key, ask| key == id(Space::User, b"b") && ask == Ask::Lock);
    drop(world.set(&writer, "a b", (2, None)));
    world.pass(20 * MILLISECOND);
    world.crash();
    assert!(world.is_locked("a") && !world.is_locked("b"));
    world
}

/// The same world, after its clients have crashed and a thief has spoiled the status records.
fn spoiled(mut world: World) -> World {
    world.crash();
    let records = world.registers.tops().map(|(key, _)| key).filter(|key| is_status(*key));
    for record in Vec::from_iter(records) {
        world.spoil(record);
    }
    world
}

#[test]
fn a_put_frees_a_key_whose_status_record_is_spoiled() {
    let mut world = spoiled(answered().0);
    let writer = world.client(true, PATIENCE);
    world.start(1, "b", put("b", "new", None));
    assert!(world.finish().unwrap().certificate.is_some());
    let seen = world.wait(writer.snapshot(world.deadline(), names("b"))).unwrap();
    assert_eq!(seen[0].content, Some(Content::string("new".into())));
}

#[test]
fn an_intent_whose_status_record_is_spoiled_gives_an_error_and_never_half_a_transaction() {
    for (world, locked) in [(half_locked(), "a"), (answered().0, "b")] {
        let mut world = spoiled(world);
        let (reader, writer) = (world.client(false, PATIENCE), world.client(true, PATIENCE));
        let Body::Intent(intent) = world.body(locked) else { panic!("it is not locked") };
        let lost = Some(Cause::BadStatus.into());
        // The first `resolve` mends the record.
        for _ in 0..2 {
            assert_eq!(world.wait(reader.snapshot(world.deadline(), names("a b"))).err(), lost);
            world.start(1, locked, Call::Get);
            assert_eq!(world.finish().err(), lost);
            world.start(2, locked, Update::settle(locked.as_bytes()));
            assert_eq!(world.finish().err(), lost);
            assert_eq!(world.wait(world.set(&writer, "a b", (3, None))).err(), lost);
            assert!(Copy::of(&world).is_unreadable(locked));
            let resolved = writer.resolve(world.deadline(), TransactionId::Attempt(intent.id));
            assert_eq!(world.wait(resolved), Err(Error::NotApplied(Reason::Unresolvable)));
        }
    }
}

#[test]
fn no_reader_waits_for_a_crashed_transaction_that_has_locked_only_some_keys() {
    let mut world = half_locked();
    let reader = world.client(false, PATIENCE);
    let read = world.wait(reader.snapshot(world.deadline(), names("a")));
    assert!(read.is_ok(), "the reader waited");
}

#[test]
#[should_panic(expected = "the reader waited")]
fn known_issue_a_reader_waits_for_a_crashed_transaction_whose_unlocked_key_has_changed() {
    let (mut world, writer) = pair();
    world.hold(|_, ask| ask == Ask::Commit);
    let mut keys = declare("a b");
    keys[1].may_write = false;
    drop(writer.transact_declared(world.deadline(), keys, |all| all[0] = None));
    world.pass(20 * MILLISECOND);
    world.crash();
    world.put("b", vec![2]);
    world.pass(20 * SECOND);
    let reader = world.client(false, PATIENCE);
    world.wait(reader.snapshot(world.deadline(), names("a"))).expect("the reader waited");
}

/// Leaves a crashed transaction for each pair of keys, which has locked the first and read the second.
fn crashed_in_a_row(pairs: &[&str]) -> World {
    let (mut world, writer) = pair();
    world.wait(world.set(&writer, "c d", (1, None))).unwrap();
    world.pass(SECOND);
    world.hold(|_, ask| ask == Ask::Lock);
    for pair in pairs {
        let (writer, mut keys) = (world.client(true, PATIENCE), declare(pair));
        keys[1].may_write = false;
        drop(writer.transact_declared(world.deadline(), keys, |all| all[0] = None));
    }
    world.pass(20 * MILLISECOND);
    world.hold(|_, ask| ask != Ask::Lock);
    world.pass(20 * MILLISECOND);
    world.crash();
    assert!(pairs.iter().all(|pair| world.is_locked(&pair[..1])));
    world
}

#[test]
fn no_reader_waits_for_crashed_transactions_that_read_each_others_keys() {
    for pairs in [&["a b", "b c"][..], &["a b", "b c", "c d"], &["a b", "b a"]] {
        let mut world = crashed_in_a_row(pairs);
        let reader = world.client(false, PATIENCE);
        for keys in ["a", "a b c"] {
            let found = world.wait(reader.snapshot(world.deadline(), names(keys)));
            assert!(found.unwrap().iter().all(|it| it.content == Some(Content::string(vec![1]))));
        }
    }
}

/// Both may have validated before the put. If they then commit, `a` was deleted before it.
#[test]
fn no_reader_passes_a_transaction_that_must_precede_an_overtaken_one() {
    for (pairs, last) in [(&["a b", "b c"][..], "c"), (&["a b", "b c", "c d"], "d")] {
        let mut world = crashed_in_a_row(pairs);
        world.put(last, vec![2]);
        let reader = world.client(false, PATIENCE);
        assert!(world.wait(reader.snapshot(world.deadline(), names("a"))).is_err());
    }
}

/// Runs a transaction whose rounds take `round` on a key that a near writer wants whenever it is locked.
fn run_beside_a_near_writer(round: Micros) {
    let mut world = World::new();
    world.round_trip = 50 * MILLISECOND;
    world.registers = Registers::with_turns_of(600 * SECOND);
    let (far, now) = (world.client(true, PATIENCE), Rc::new(Cell::new(0)));
    let own = now.clone();
    world.hold(move |_, _| own.get() % round != 0);
    let (end, mut keys) = (world.time + 600 * SECOND, declare("a b"));
    keys[1].may_write = false;
    let call = far.transact_declared(end, keys, |all| all[0] = Some(Content::string(vec![1])));
    while world.time < end {
        now.set(world.time);
        world.pass(world.round_trip);
        if world.is_locked("a") {
            world.put("a", vec![2]);
        }
    }
    world.heal();
    world.wait(call).expect("every try was aborted");
}

#[test]
fn a_client_whose_rounds_take_two_seconds_commits_beside_a_near_writer() {
    run_beside_a_near_writer(2 * SECOND);
}

#[test]
#[should_panic(expected = "every try was aborted")]
fn known_issue_a_client_that_needs_over_ten_seconds_to_commit_is_aborted_on_every_try() {
    run_beside_a_near_writer(12 * SECOND);
}

/// The client that aborted it has gone, and the next has nothing to write.
#[test]
fn a_sweep_rolls_back_the_locks_of_a_client_whose_clock_was_ahead() {
    let mut world = half_locked();
    world.set_back = 900 * SECOND;
    for seconds in [5, 20] {
        world.crash();
        assert!(world.is_locked("a"));
        let sweeper = world.client(true, PATIENCE);
        for _ in 0..seconds {
            world.wait(sweeper.sweep(world.deadline())).unwrap();
            world.pass(SECOND);
        }
    }
    assert!(!world.is_locked("a") && world.entries().is_empty(), "the lock has stayed");
}
