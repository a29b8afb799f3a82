//! A group that stalls fails only the transactions that have a key in it.

use quorate_engine::composite::PATIENCE;
use quorate_engine::envelope::Space;
use quorate_engine::transactions::status::Status;
use quorate_protocol::map::{SLOTS, slot};
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::world::{Fate, World, declare, id, is_status, names};

/// Group 1 has the keys that begin with `s`, and half of the status records.
fn two_groups() -> World {
    let mut world = World::new();
    world.layout.groups.insert(1, Vec::new());
    world.layout.slots = (0..SLOTS).map(|slot| (slot % 2) as _).collect();
    assert_eq!([b"hot", b"sad"].map(|name| slot(&id(Space::User, name)) % 2), [0, 1]);
    world
}

fn stall(world: &mut World) {
    world.fate = Box::new(|id, _| if slot(&id) % 2 == 1 { Fate::Stalls } else { Fate::Runs });
}

#[test]
fn a_transaction_needs_no_group_that_has_none_of_its_keys() {
    let mut world = two_groups();
    stall(&mut world);
    for _ in 0..16 {
        let client = world.client(true, PATIENCE);
        world.wait(world.set(&client, "a b", (1, None))).unwrap();
    }
}

#[test]
fn payments_from_a_stalled_group_fail_no_other_payment_to_their_merchant() {
    let mut world = two_groups();
    let client = world.client(true, PATIENCE);
    world.wait(world.set(&client, "hot sad", (1, None))).unwrap();
    stall(&mut world);
    let mut calls = Vec::new();
    for turn in 0..100 {
        let pay = |payer| world.set(&client, &format!("hot {payer}{turn}"), (1, None));
        calls.push([pay("s"), pay("a")]);
        world.pass(30 * MILLISECOND);
    }
    for (turn, [stalled, healthy]) in calls.into_iter().enumerate() {
        world.wait(healthy).unwrap();
        let error = world.wait(stalled).unwrap_err().to_string();
        assert!(error.contains("group 1"), "{turn}: {error}");
    }
}

#[test]
fn a_transaction_that_has_waited_for_its_group_commits_once_that_is_back() {
    let mut world = two_groups();
    let client = world.client(true, PATIENCE);
    stall(&mut world);
    let calls = ["hot sad", "hot a"].map(|keys| world.set(&client, keys, (1, None)));
    world.pass(SECOND);
    world.heal();
    calls.into_iter().for_each(|call| _ = world.wait(call).unwrap());
}

#[test]
fn a_group_that_serves_only_reads_fails_only_the_transactions_that_write_to_it() {
    let mut world = two_groups();
    let client = world.client(true, PATIENCE);
    world.fate =
        Box::new(
            |id, ask| if ask.saves() && slot(&id) % 2 == 1 { Fate::Stalls } else { Fate::Runs },
        );
    let mut calls = Vec::new();
    for turn in 0..200 {
        let pay = |payer| world.set(&client, &format!("hot {payer}{turn}"), (1, None));
        let mut keys = declare("bill sad");
        keys[1].may_write = false;
        let bill = client.transact_declared(world.deadline(), keys, |all| all[0] = None);
        calls.push([pay("s"), pay("a"), bill]);
        drop(client.snapshot(world.deadline(), names("sad")));
        world.pass(30 * MILLISECOND);
    }
    for (turn, [stalled, healthy, bill]) in calls.into_iter().enumerate() {
        world.wait(healthy).unwrap();
        world.wait(stalled).unwrap_err();
        // The first ones may choose a status record there, before the group is known to stall.
        assert!(world.wait(bill).is_ok() || turn < 50);
    }
}

#[test]
fn a_stalled_groups_transactions_do_not_keep_every_place() {
    let mut world = two_groups();
    let client = world.client(true, PATIENCE);
    stall(&mut world);
    (0..1000).for_each(|key| drop(world.set(&client, &format!("s{key}"), (1, None))));
    world.wait(world.set(&client, "a b", (1, None))).unwrap();
}

/// Each of 64 clients has written a key in each group, and has had time to finish.
fn after_transfers() -> (World, Vec<Vec<u8>>) {
    let mut world = two_groups();
    let names = Vec::from_iter((0..64).map(|number| format!("hot{number}")));
    for name in &names {
        assert_eq!(slot(&id(Space::User, name.as_bytes())) % 2, 0);
        let client = world.client(true, PATIENCE);
        world.wait(world.set(&client, &format!("{name} sad{name}"), (1, None))).unwrap();
    }
    world.pass(SECOND);
    (world, names.into_iter().map(Vec::from).collect())
}

/// How many of the keys a new client reads as present.
fn found(world: &mut World, names: Vec<Vec<u8>>) -> usize {
    let reader = world.client(false, PATIENCE);
    let reads =
        Vec::from_iter(names.into_iter().map(|it| reader.snapshot(world.deadline(), vec![it])));
    reads.into_iter().filter_map(|read| world.wait(read).ok()?.pop()?.content).count()
}

#[test]
fn what_transactions_have_written_is_read_while_their_other_group_stalls() {
    let (mut world, names) = after_transfers();
    stall(&mut world);
    assert_eq!(found(&mut world, names), 64);
}

#[test]
fn what_transactions_have_written_outlasts_their_other_groups_status_records() {
    let (mut world, names) = after_transfers();
    let records = world.registers.tops().map(|(id, top)| (id, top.ballot));
    for (id, ballot) in
        Vec::from_iter(records.filter(|(id, _)| is_status(*id) && slot(id) % 2 == 1))
    {
        let empty = Status::default().plaintext(id.0[1], ballot).encode(ballot);
        world.registers.plant(id, ballot, empty.into());
    }
    assert_eq!(found(&mut world, names), 64);
}

#[test]
fn each_of_many_busy_clients_finds_status_records_of_its_own() {
    let mut world = World::new();
    world.layout.groups.extend((1..6).map(|group| (group, Vec::new())));
    world.layout.slots = (0..SLOTS).map(|slot| (slot % 16 % 6) as _).collect();
    // A key's first character decides its group.
    let initial = |group: usize| ['#', '0', 'A', 'P', 'a', 'p'][group % 6];
    world.round_trip = 10 * MILLISECOND;
    let clients = Vec::from_iter((0..64).map(|_| world.client(true, PATIENCE)));
    let mut prompt = 0;
    for turn in 0..120 {
        // The second of a client's calls begins while the first writes its record.
        let mut calls = Vec::new();
        for call in 0..2 {
            let keys = |number: usize| {
                [turn, turn + 1]
                    .map(|it| format!("{}{number}.{call}", initial(it + number)))
                    .join(" ")
            };
            let set = |(number, client)| world.set(client, &keys(number), (1, None));
            calls.extend(clients.iter().enumerate().map(set));
            world.pass(10 * MILLISECOND);
        }
        let began = world.time;
        calls.into_iter().for_each(|call| _ = world.wait(call).unwrap());
        prompt += usize::from(turn >= 100 && world.time - began <= 30 * MILLISECOND);
        world.pass(20 * MILLISECOND);
    }
    assert!(prompt >= 18, "in only {prompt} of 20 turns did no client wait for another");
}
