//! A full namespace refuses the transactions that would grow it, and no other work.

use quorate_protocol::client::Operation;
use quorate_protocol::composite::{Declared, PATIENCE};
use quorate_protocol::envelope::{Content, Space};
use quorate_protocol::error::ErrorKind;
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::world::{Fate, World, declare, id, is_status, names};

#[test]
fn only_the_members_that_grow_a_key_are_refused() {
    let mut world = World::new();
    // A lock takes this value into the next size class.
    ["hot", "a", "b", "c"].into_iter().for_each(|name| world.put(name, vec![0; 110]));
    world.is_full = true;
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
    assert_eq!(world.read(id(Space::User, b"absent")).found, None);
}

#[test]
fn a_committed_transaction_is_finished_and_dropped() {
    let mut world = World::new();
    let (owner, mut updates) = (world.client(true, PATIENCE), 0);
    world.fate = Box::new(move |_, operation| {
        updates += usize::from(matches!(operation, Operation::Update(_)));
        if updates > 1 { Fate::Waits } else { Fate::Runs }
    });
    let large = |all: &mut [Option<Content>]| all[0] = Some(Content::string(vec![1; 1000]));
    world.wait(owner.transact_declared(world.deadline(), declare("a"), large)).unwrap();
    world.crash();
    world.is_full = true;
    let sweeper = world.client(true, PATIENCE);
    for _ in 0..2 {
        world.wait(sweeper.sweep(world.deadline())).unwrap();
        world.pass(2 * SECOND);
    }
    assert!(!world.is_locked("a"));
    let mut statuses = (0..=u8::MAX).filter_map(|n| world.read(id(Space::Status, &[n])).found);
    assert!(statuses.all(|status| status.len() < 1000), "the entry is left");
}

#[test]
fn a_lock_is_aborted_although_its_status_record_does_not_exist() {
    let mut world = World::new();
    let owner = world.client(true, PATIENCE);
    world.fate = Box::new(|id, operation| match operation {
        Operation::Poll(_) if is_status(id) => Fate::Waits,
        _ => Fate::Runs,
    });
    drop(world.set(&owner, "a", (1, None)));
    world.pass(20 * MILLISECOND);
    world.crash();
    world.is_full = true;
    let client = world.client(true, PATIENCE);
    let required = Some(world.wait(client.watch(world.deadline(), "a".into())).unwrap());
    assert!(!world.is_locked("a"));
    let keys = vec![Declared { name: "a".into(), may_write: true, required }];
    assert!(
        world.wait(client.transact_declared(world.deadline(), keys, |_| ())).unwrap().is_some()
    );
}

#[test]
fn newcomers_that_name_a_key_with_no_record_starve_nobody() {
    let mut world = World::new();
    world.put("hot", vec![0]);
    world.is_full = true;
    let (client, mut calls) = (world.client(true, PATIENCE), Vec::new());
    for _ in 0..1000 {
        calls.push(client.transact_declared(world.deadline(), declare("hot absent"), |_| ()));
        world.pass(2 * MILLISECOND);
    }
    calls.into_iter().for_each(|call| _ = world.wait(call).unwrap());
}

/// A snapshot would take that lock for proof that the attempt has not validated.
#[test]
fn an_attempt_validates_only_once_its_entry_lists_no_lock_that_was_refused() {
    let mut world = World::new();
    ["hot", "a"].into_iter().for_each(|name| world.put(name, vec![0]));
    world.is_full = true;
    let client = world.client(true, PATIENCE);
    let [_first, _refused, other] =
        ["hot", "hot new", "hot a"].map(|keys| world.set(&client, keys, (1, None)));
    world.wait(other).unwrap();
    let lists = |name: &[u8]| {
        let mut statuses = (0..=u8::MAX).filter_map(|n| world.read(id(Space::Status, &[n])).found);
        statuses.any(|status| status.windows(16).any(|it| it == id(Space::User, name).0))
    };
    assert_eq!([lists(b"a"), lists(b"new")], [true, false]);
}
