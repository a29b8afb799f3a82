//! A read stores nothing, even if it has to lock its keys.

use quorate_engine::composite::{Committed, PATIENCE, Spawned, Spawner};
use quorate_engine::envelope::Content;
use quorate_engine::transactions::version::Body;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use crate::world::{Ask, World, declare, is_status, put};

fn records(world: &World) -> usize {
    world.registers.tops().filter(|(id, top)| top.plaintext.is_some() && !is_status(*id)).count()
}

fn absent_keys() -> String {
    Vec::from_iter((0..100).map(|key| format!("absent{key}"))).join(" ")
}

/// Reads the keys as a gateway does once they have kept changing, and counts those that are present.
fn read(world: &World, client: &Spawner, keys: &str) -> Spawned<Option<Committed<usize>>> {
    client.transact_declared(world.deadline(), declare(keys), |all| all.iter().flatten().count())
}

fn put_until(world: &mut World, name: &str, deadline: Micros) {
    world.start(0, name, put(name, vec![1], Some(deadline)));
    world.finish().unwrap();
}

/// The first attempt is overtaken by a deadline, and so aborts after its intents.
#[test]
fn a_read_of_absent_and_expiring_keys_leaves_no_record() {
    for (is_wave, is_full) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut world = World::new();
        let client = world.client(true, PATIENCE).divisible(is_wave);
        let soon = world.time + SECOND;
        put_until(&mut world, "gone", soon - 500 * MILLISECOND);
        put_until(&mut world, "soon", soon + 50 * MILLISECOND);
        world.pass(SECOND);
        world.registers.is_full = is_full;
        world.hold(|_, ask| ask == Ask::Lock);
        let call = read(&world, &client, &format!("gone soon {}", absent_keys()));
        world.pass(100 * MILLISECOND);
        world.heal();
        assert_eq!(world.wait(call).unwrap().unwrap().value, 0);
        world.pass(SECOND);
        assert_eq!((records(&world), world.entries().len()), (2, 0));
    }
}

/// An intent that outlives its entry counts as committed, and this one deletes a value that is not yet due for all.
#[test]
fn an_aborted_read_keeps_its_entry_until_the_values_that_it_took_for_expired_are() {
    let mut world = World::new();
    let (client, deadline) = (world.client(true, PATIENCE), world.time + SECOND);
    world.wait(world.set(&client, "a b", (1, Some(deadline)))).unwrap();
    put_until(&mut world, "soon", deadline + 20 * MILLISECOND);
    world.pass(deadline - world.time);
    world.hold(|_, ask| ask == Ask::Lock);
    let call = read(&world, &client, "a soon");
    world.pass(30 * MILLISECOND);
    world.heal();
    world.pass(MILLISECOND);
    let Body::Intent(intent) = world.body("a") else { panic!("it is locked") };
    while world.time < intent.old.deletable_from().unwrap() {
        assert!(world.entries().iter().any(|entry| entry.serial == intent.id.serial));
        world.pass(MILLISECOND);
    }
    world.wait(call).unwrap();
    world.pass(SECOND);
    assert_eq!((records(&world), world.entries().len()), (3, 0));
}

/// Sets `count` to how many of a hundred other keys are present.
fn count_present(world: &World, client: &Spawner) -> Spawned<Option<Committed<()>>> {
    let mut keys = declare(&format!("count {}", absent_keys()));
    keys[1..].iter_mut().for_each(|key| key.may_write = false);
    client.transact_declared(world.deadline(), keys, |all| {
        all[0] = Some(Content::string(vec![all[1..].iter().flatten().count() as u8]));
    })
}

#[test]
fn a_write_leaves_no_record_for_the_absent_keys_that_it_reads() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    world.wait(count_present(&world, &client)).unwrap();
    world.pass(SECOND);
    assert_eq!(records(&world), 1);
}

#[test]
fn a_write_runs_again_if_an_absent_key_is_created_after_its_turn_has_lapsed() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    world.hold(|_, ask| ask == Ask::Lock);
    let call = count_present(&world, &client);
    world.pass(PATIENCE + 20 * MILLISECOND);
    world.put("absent7", vec![1]);
    assert!(!world.is_putting("absent7"));
    world.heal();
    world.wait(call).unwrap();
    world.pass(SECOND);
    assert_eq!(world.stored("count"), Some(Content::string(vec![1])));
}

/// So a settle of that key waits for the transaction.
#[test]
fn a_write_locks_an_absent_key_that_it_might_have_written() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    world.hold(|_, ask| ask == Ask::Commit);
    let set = |all: &mut [Option<Content>]| all[0] = Some(Content::string(vec![1]));
    let _call = client.transact_declared(world.deadline(), declare("a absent"), set);
    world.pass(20 * MILLISECOND);
    assert!(world.is_locked("absent"));
}
