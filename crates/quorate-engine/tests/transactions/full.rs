//! A full namespace refuses the transactions that would grow it, and no other work.

use quorate_engine::composite::{PATIENCE, Update};
use quorate_engine::envelope::{Content, Space};
use quorate_engine::error::ErrorKind;
use quorate_engine::transactions::version::Body;
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::world::{Ask, World, declare, id, names};

#[test]
fn only_the_members_that_grow_a_key_are_refused() {
    let mut world = World::new();
    // A lock takes this value into the next size class.
    ["hot", "a", "b", "c"].into_iter().for_each(|name| world.put(name, vec![0; 110]));
    world.registers.is_full = true;
    let (client, deadline) = (world.client(true, PATIENCE), world.deadline());
    let write = |keys: &str, length: Option<usize>| {
        let content = length.map(|length| Content::string(vec![1; length]));
        let function = move |all: &mut [Option<Content>]| all[1..].fill(content.clone());
        client.transact_declared(deadline, declare(keys), function)
    };
    let calls = [
        (write("hot", None), true),
        (write("hot a", Some(1000)), false),
        (write("hot new", Some(1)), false),
        (write("hot b absent", None), true),
        (write("hot c", Some(110)), true),
    ];
    for (number, (call, commits)) in calls.into_iter().enumerate() {
        let refusal = world.wait(call).err().map(|error| error.kind());
        assert_eq!(refusal, (!commits).then_some(ErrorKind::NoRoom), "transaction {number}");
    }
    let seen = world.wait(client.snapshot(world.deadline(), names("a b new"))).unwrap();
    let lengths = seen.iter().map(|seen| Some(seen.content.as_ref()?.bytes.len()));
    assert_eq!(Vec::from_iter(lengths), [Some(110), None, None]);
    assert_eq!(world.top(id(Space::User, b"absent")).plaintext, None);
}

#[test]
fn a_committed_transaction_is_finished_and_dropped() {
    let mut world = World::new();
    let owner = world.client(true, PATIENCE);
    world.hold(|_, ask| ask == Ask::Write);
    let large = |all: &mut [Option<Content>]| all[0] = Some(Content::string(vec![1; 1000]));
    world.wait(owner.transact_declared(world.deadline(), declare("a"), large)).unwrap();
    world.crash();
    world.registers.is_full = true;
    let sweeper = world.client(true, PATIENCE);
    for _ in 0..2 {
        world.wait(sweeper.sweep(world.deadline())).unwrap();
        world.pass(2 * SECOND);
    }
    assert!(!world.is_locked("a"));
    assert_eq!(world.entries(), []);
}

#[test]
fn a_crashed_attempt_is_aborted_and_its_keys_can_be_deleted() {
    let mut world = World::new();
    let owner = world.client(true, PATIENCE);
    world.put("a", vec![0]);
    world.hold(|_, ask| ask == Ask::Commit);
    drop(world.set(&owner, "a b", (1, None)));
    world.pass(20 * MILLISECOND);
    world.crash();
    world.registers.is_full = true;
    let client = world.client(true, PATIENCE);
    assert!(world.is_locked("a"));
    world
        .wait(client.transact_declared(world.deadline(), declare("a"), |all| all[0] = None))
        .unwrap();
    world.pass(80 * SECOND);
    world.wait(client.sweep(world.deadline())).unwrap();
    assert_eq!((world.stored("a"), world.stored("b"), world.entries()), (None, None, Vec::new()));
}

#[test]
fn newcomers_that_name_a_key_with_no_record_starve_nobody() {
    let mut world = World::new();
    world.put("hot", vec![0]);
    world.registers.is_full = true;
    let (client, mut calls) = (world.client(true, PATIENCE), Vec::new());
    for _ in 0..1000 {
        calls.push(client.transact_declared(world.deadline(), declare("hot absent"), |_| ()));
        world.pass(2 * MILLISECOND);
    }
    calls.into_iter().for_each(|call| _ = world.wait(call).unwrap());
}

/// A backup takes a lock that is missing for proof that the attempt has not validated.
#[test]
fn an_intent_counts_no_lock_of_a_member_that_was_refused() {
    let mut world = World::new();
    ["hot", "a"].into_iter().for_each(|name| world.put(name, vec![0]));
    world.registers.is_full = true;
    let client = world.client(true, PATIENCE);
    let [_first, _refused, other] =
        ["hot", "hot new", "hot a"].map(|keys| world.set(&client, keys, (1, None)));
    world.wait(other).unwrap();
    assert!(matches!(world.body("a"), Body::Intent(intent) if intent.premises.locks == 2));
}

/// Release 0.1.0 padded no record, so this one's delete is longer.
#[test]
fn a_key_of_the_first_release_that_has_a_long_name_is_deleted() {
    let (mut world, name) = (World::new(), "n".repeat(164));
    let (key, old) =
        (id(Space::User, name.as_bytes()), [name.as_bytes(), &[164, 0, 0, 1]].concat());
    world.client(true, PATIENCE);
    world.put(&name, vec![0]);
    world.registers.plant(key, world.top(key).origin, old.clone().into());
    world.registers.is_full = true;
    world.start(0, &name, Update::put(name.as_bytes(), None));
    world.finish().unwrap();
    assert!(world.stored(&name).is_none() && world.top(key).plaintext.unwrap().len() > old.len());
}

/// Only a saved write ends the unknown writes that its key has had before.
#[test]
fn a_delete_of_a_key_with_no_record_is_saved_or_refused() {
    for (freed, commits) in [(2000, true), (1, false)] {
        let mut world = World::new();
        world.put("a", vec![0; freed]);
        world.registers.is_full = true;
        let client = world.client(true, PATIENCE);
        let (call, _) = client.transact_revocably(
            world.deadline(),
            declare("a absent"),
            |_, all, _, marks, _| {
                all.fill(None);
                marks.fill(true);
                std::task::Poll::Ready(())
            },
        );
        let refusal = world.wait(call).err().map(|error| error.kind());
        assert_eq!(refusal, (!commits).then_some(ErrorKind::NoRoom));
        assert_eq!(world.top(id(Space::User, b"absent")).plaintext.is_some(), commits);
    }
}
