//! The transactions that 0.3.0 left unfinished. Each locks `a` and `b`, and only reads `rate`.

use quorate_protocol::composite::{PATIENCE, Spawner};
use quorate_protocol::crypto::encode;
use quorate_protocol::envelope::{Content, Space};
use quorate_protocol::record::{Id, Version};
use quorate_protocol::transactions::id::TransactionId;

use crate::world::{World, id, names};

const ID: [u8; 23] = [7; 23];
const VERSION: Version = Version { generation: 1, counter: 5, tag: 5, step: 1 };

/// Stores version 2 of the envelope.
fn plant(world: &mut World, (space, name): (Space, &[u8]), value: &[u8], is_locked: bool) {
    let lock = if is_locked { &ID[..] } else { &[] };
    let flags = [space as u8, 1, 4 * u8::from(is_locked), 2];
    let trailer = encode(&(value.len() as u32, name.len() as u16, flags));
    world.registers.plant(
        id(space, name),
        VERSION.into(),
        [value, name, lock, &trailer].concat().into(),
    );
}

fn left(has_committed: bool) -> (World, [Spawner; 2], TransactionId) {
    let (mut world, user) = (World::new(), |name: &str| id(Space::User, name.as_bytes()));
    let keys = [("a", true), ("b", true), ("rate", false)].map(|(name, is_locked)| {
        plant(&mut world, (Space::User, name.as_bytes()), b"old", is_locked);
        (user(name), is_locked, Some(VERSION))
    });
    let writes: Vec<(Id, _)> =
        ["a", "b"].map(|it| (user(it), Some(Content::string(b"new".to_vec())))).into();
    let entry = (ID, keys.to_vec(), has_committed.then_some(writes));
    plant(&mut world, (Space::Status, &[7]), &encode(&(0u32, vec![entry])), false);
    let clients = [true, false].map(|may_write| world.client(may_write, PATIENCE));
    (world, clients, hex::encode(ID).parse().unwrap())
}

fn is_new(world: &mut World, client: &Spawner, name: &str) -> Option<bool> {
    let seen = world.wait(client.snapshot(world.deadline(), names(name))).ok()?;
    Some(seen[0].content.as_ref().unwrap().bytes == b"new")
}

#[test]
fn an_old_transaction_reads_and_resolves_alike_before_and_after_a_sweep() {
    for has_committed in [false, true] {
        let (mut world, [writer, reader], id) = left(has_committed);
        for is_swept in [false, true] {
            assert_eq!(world.is_locked("a"), !is_swept);
            assert_eq!(is_new(&mut world, &reader, "a"), Some(has_committed));
            assert_eq!(world.wait(writer.resolve(world.deadline(), id)), Ok(has_committed));
            world.wait(writer.sweep(world.deadline())).unwrap();
        }
    }
}

#[test]
fn a_transaction_builds_on_an_old_intent() {
    for has_committed in [false, true] {
        let (mut world, [writer, reader], _) = left(has_committed);
        let copy = writer.transact((world.deadline(), true), async |tx| {
            tx.get("a")
                .await
                .map(|value| ["a", "c"].map(|key| tx.set(key, value.as_ref().unwrap())))
        });
        world.wait(copy).unwrap();
        assert_eq!(
            ["a", "b", "c"].map(|it| is_new(&mut world, &reader, it)),
            [Some(has_committed); 3]
        );
    }
}

/// Some members may hold its commit, which would have to precede the put.
#[test]
fn a_get_passes_an_old_open_entry_whose_rate_has_changed_only_once_that_is_settled() {
    let (mut world, [writer, reader], _) = left(false);
    world.put("rate", "new".into());
    assert_eq!(is_new(&mut world, &reader, "a"), None);
    assert_eq!(is_new(&mut world, &writer, "a"), Some(false));
    assert!(world.top(id(Space::Status, &[7])).ballot > VERSION.into());
    assert_eq!(is_new(&mut world, &reader, "b"), Some(false));
}
