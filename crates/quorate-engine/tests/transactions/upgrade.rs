//! The transactions that 0.3.0 left unfinished. Each locks `a` and `b`, and only reads `rate`.

use quorate_engine::changes::Tracker;
use quorate_engine::composite::{PATIENCE, Spawner};
use quorate_engine::envelope::{Content, Space};
use quorate_engine::transactions::id::TransactionId;
use quorate_protocol::crypto::encode;
use quorate_protocol::record::{Id, Version};
use quorate_protocol::rules::quorum::Faults;

use crate::world::{World, id, names};

const ID: [u8; 23] = [7; 23];
const KEYS: [(&str, bool); 3] = [("a", true), ("b", true), ("rate", false)];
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

fn plant_status(world: &mut World, has_committed: bool) {
    let user = |name: &str| id(Space::User, name.as_bytes());
    let keys = KEYS.map(|(name, is_locked)| (user(name), is_locked, Some(VERSION)));
    let writes: Vec<(Id, _)> =
        ["a", "b"].map(|it| (user(it), Some(Content::string(b"new".to_vec())))).into();
    let entry = (ID, keys.to_vec(), has_committed.then_some(writes));
    plant(world, (Space::Status, &[7]), &encode(&(0u32, vec![entry])), false);
}

fn left(has_committed: bool) -> (World, [Spawner; 2], TransactionId) {
    let mut world = World::new();
    for (name, is_locked) in KEYS {
        plant(&mut world, (Space::User, name.as_bytes()), b"old", is_locked);
    }
    plant_status(&mut world, has_committed);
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

/// The changes that a stream gives in one review, when no list names a key.
fn changes(world: &mut World, reader: &Spawner, tracker: &mut Tracker) -> Vec<String> {
    tracker.review();
    let due = Vec::from_iter(std::iter::from_fn(|| tracker.next_get()).map(|it| it.0));
    let reads = world.wait(reader.read_changes(world.deadline(), due.clone())).unwrap();
    let reads = due.into_iter().zip(reads).map(|(id, (_, read))| (id, read.unwrap()));
    reads
        .filter(|(id, (reading, _))| tracker.got(*id, Some(*reading)))
        .map(|(_, (_, answer))| String::from_utf8(answer.content.unwrap().bytes.to_vec()).unwrap())
        .collect()
}

#[test]
fn a_stream_gives_an_old_commit_that_surfaces_after_it_began() {
    let (mut world, [writer, reader], _) = left(false);
    let mut tracker = Tracker::new(Faults(1), Version { counter: 6, ..VERSION }.into(), 0);
    let listed = world.wait(reader.listed_keys(world.deadline(), vec![7])).unwrap();
    listed.into_iter().flat_map(Result::unwrap).for_each(|id| tracker.suspect(id));
    let mut follow = |world: &mut World| {
        Vec::from_iter((0..3).flat_map(|_| changes(world, &reader, &mut tracker)))
    };
    assert!(follow(&mut world).iter().all(|it| it == "old"));
    plant_status(&mut world, true);
    assert_eq!(follow(&mut world), ["new", "new"]);
    world.wait(writer.sweep(world.deadline())).unwrap();
    assert_eq!(follow(&mut world), [""; 0]);
    for _ in 0..100 {
        tracker.review();
        assert_eq!(tracker.next_get(), None);
    }
}

#[test]
fn an_old_intent_with_no_entry_holds_no_stream_back() {
    let (mut world, [writer, reader], _) = left(false);
    world.wait(writer.sweep(world.deadline())).unwrap();
    plant(&mut world, (Space::User, b"c"), b"old", true);
    let read = reader.read_changes(world.deadline(), vec![id(Space::User, b"c")]);
    assert!(!world.wait(read).unwrap().remove(0).1.unwrap().0.is_intent);
}
