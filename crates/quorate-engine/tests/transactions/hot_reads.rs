//! A key that others keep writing starves no transaction that reads it.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use futures_util::FutureExt;
use quorate_engine::composite::{Committed, PATIENCE, Spawned, Spawner};
use quorate_engine::envelope::{Content, Space};
use quorate_engine::error::Error;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use crate::world::{Ask, Fate, World, declare, id, names, put};

/// Puts the time into `price` in every round, until the call ends.
fn under_puts<T>(world: &mut World, call: impl Future<Output = T>) -> T {
    let mut call = Box::pin(call);
    loop {
        world.put("price", world.time.to_le_bytes().into());
        if let Some(result) = call.as_mut().now_or_never() {
            return result;
        }
        world.pass(MILLISECOND);
    }
}

fn time(bytes: &[u8]) -> Micros {
    Micros::from_le_bytes(bytes.try_into().unwrap())
}

/// Copies `price` to `total`.
fn copy_price(world: &World, client: &Spawner) -> Spawned<Option<Committed<()>>> {
    let mut keys = declare("total price");
    keys[1].may_write = false;
    client.transact_declared(world.deadline(), keys, |all| all[0] = all[1].clone())
}

#[test]
fn puts_of_one_key_starve_no_call_that_reads_it() {
    for may_write in [false, true] {
        let mut world = World::new();
        let (client, began) = (world.client(may_write, PATIENCE), world.time);
        let snapshot = client.snapshot(world.deadline(), names("price total"));
        let seen = under_puts(&mut world, snapshot).unwrap();
        assert!(time(&seen[0].content.as_ref().unwrap().bytes) >= began);

        let read = client.clone().transact((world.deadline(), may_write), async |tx| {
            let [price, _] = tx.get_many(["price", "total"]).await?;
            if may_write {
                tx.set("total", price.unwrap());
            }
            Ok::<_, Error>(())
        });
        under_puts(&mut world, read).unwrap();
        if may_write {
            let copy = copy_price(&world, &client);
            under_puts(&mut world, copy).unwrap().unwrap();
        }
    }
}

/// `a` is always put before `b`, and is read a round sooner.
/// Makes a reader's call while `a` and `b` are put together, and every other get of `b` is late.
fn beside_equal_puts<F: Future>(call: impl FnOnce(Spawner, Micros) -> F) -> F::Output {
    let mut world = World::new();
    let (client, mut turn) = (world.client(false, PATIENCE), 0);
    world.fate = Box::new(move |key, _| {
        turn += usize::from(key == id(Space::User, b"b"));
        if key == id(Space::User, b"b") && turn % 2 == 1 { Fate::Waits } else { Fate::Runs }
    });
    let mut call = Box::pin(call(client, world.deadline()));
    for round in 0..20 {
        if let Some(result) = call.as_mut().now_or_never() {
            return result;
        }
        ["a", "b"].into_iter().for_each(|name| world.put(name, vec![round]));
        world.pass(MILLISECOND);
    }
    world.wait(call)
}

#[test]
fn a_snapshot_takes_no_pass_around_which_two_keys_have_changed() {
    let seen = beside_equal_puts(|it, deadline| it.snapshot(deadline, names("a b"))).unwrap();
    assert_eq!(seen[0].content, seen[1].content);
}

#[test]
fn a_transaction_takes_no_pass_around_which_two_keys_have_changed() {
    let read = |client: Spawner, deadline| {
        client.transact((deadline, false), async |tx| tx.get_many(["a", "b"]).await)
    };
    let [a, b] = beside_equal_puts(read).unwrap().value;
    assert_eq!(a, b);
}

#[test]
fn a_get_waits_for_a_transaction_whose_price_has_changed_since_its_validation() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    world.put("price", vec![1]);
    world.hold(|_, ask| ask == Ask::Commit);
    let copy = copy_price(&world, &client);
    world.pass(20 * MILLISECOND);
    assert!(world.is_locked("total") && !world.is_locked("price"));
    world.put("price", vec![2]);
    let reader = world.client(false, PATIENCE);
    let mut get = reader.snapshot(world.deadline(), names("total"));
    world.pass(100 * MILLISECOND);
    assert!((&mut get).now_or_never().is_none());
    world.heal();
    world.wait(copy).unwrap();
    assert!(world.wait(get).unwrap()[0].content.is_some());
}

/// Each transaction of two clients writes one of four keys, and reads another.
#[test]
fn transactions_that_read_each_others_hot_keys_rarely_run_twice() {
    let mut world = World::new();
    let clients = [(); 2].map(|()| world.client(true, PATIENCE));
    let (mut calls, runs) = (Vec::new(), Arc::new(AtomicUsize::new(0)));
    for turn in 0..900usize {
        let (written, read) = (turn / 2 % 4, (turn / 2 + 1 + turn / 8 % 3) % 4);
        let mut keys = declare(&format!("hot{written} hot{read} own{turn}"));
        keys[1].may_write = false;
        let runs = runs.clone();
        let write = move |all: &mut [Option<Content>]| {
            runs.fetch_add(1, Relaxed);
            all[0] = Some(Content::string(turn.to_le_bytes().into()));
        };
        calls.push(clients[turn % 2].transact_declared(world.deadline(), keys, write));
        world.pass(MILLISECOND);
    }
    calls.into_iter().for_each(|call| _ = world.wait(call).unwrap());
    let runs = runs.load(Relaxed);
    assert!(runs < 1200, "900 transactions ran {runs} times");
}

#[test]
fn puts_do_not_starve_a_transaction_that_writes_their_key() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    let call = world.set(&client, "price total", (1, None));
    assert!(under_puts(&mut world, call).is_ok(), "the puts have starved it");
}

/// The price is the time, so it shows when the transaction took effect.
#[test]
fn a_transaction_finds_a_key_expired_only_if_it_was_so_at_its_last_read() {
    for lifetime in 5..40 {
        let mut world = World::new();
        let (client, deadline) =
            (world.client(true, PATIENCE), world.time + lifetime * MILLISECOND);
        world.start(0, "lease", put("lease", "old", Some(deadline)));
        world.finish().unwrap();
        // Each read of the price takes three rounds, in which the deadline can pass.
        let mut turns = 0;
        world.fate = Box::new(move |key, _| {
            let is_price = key == id(Space::User, b"price");
            turns += usize::from(is_price);
            if is_price && turns % 3 != 0 { Fate::Waits } else { Fate::Runs }
        });
        let mut keys = declare("lease price");
        keys[1].may_write = false;
        let call = client.transact_declared(world.deadline(), keys, |all| all.to_vec());
        let seen = under_puts(&mut world, call).unwrap().unwrap().value;
        let price = time(&seen[1].as_ref().unwrap().bytes);
        assert_eq!(seen[0].is_none(), price >= deadline, "{price} and {deadline}");
    }
}

#[test]
fn a_key_that_changed_and_came_back_fails_the_attempt() {
    let mut world = World::new();
    let (client, mut keys, mut runs) = (world.client(true, PATIENCE), declare("total price"), 0);
    world.put("price", "same".into());
    world.hold(|_, ask| ask == Ask::Lock);
    keys[1].may_write = false;
    let call = client.transact_declared(world.deadline(), keys, move |all| {
        (all[0], runs) = (all[1].clone(), runs + 1);
        runs
    });
    world.pass(10 * MILLISECOND);
    ["other", "same"].into_iter().for_each(|value| world.put("price", value.into()));
    world.heal();
    assert_eq!(world.wait(call).unwrap().unwrap().value, 2);
}

/// The function needs 400 rounds for each new price, and a turn lasts for 250.
#[test]
fn another_clients_puts_do_not_starve_a_function_that_outlasts_a_turn() {
    let mut world = World::new();
    let call =
        world.client(true, PATIENCE).transact((world.time + 10 * SECOND, true), async |tx| {
            let (price, mut rounds) = (tx.get("price").await?, 0..400);
            poll_fn(|_| rounds.next().map_or(Poll::Ready(()), |_| Poll::Pending)).await;
            tx.set("price", price.unwrap());
            Ok::<_, Error>(())
        });
    assert!(under_puts(&mut world, call).is_ok(), "the puts have starved it");
}

/// Sets `busy` keys, which another client puts in every round, and `idle` ones. Gives the function's runs.
fn set_beside_puts(world: &mut World, client: &Spawner, (busy, idle): (usize, usize)) -> usize {
    let keys = Vec::from_iter((0..busy + idle).map(|key| format!("k{key}")));
    let mut runs = 0;
    let write = move |all: &mut [Option<Content>]| {
        all.fill(Some(Content::string(vec![1])));
        runs += 1;
        runs
    };
    let mut call = client.transact_declared(world.deadline(), declare(&keys.join(" ")), write);
    loop {
        keys[..busy].iter().for_each(|key| world.put(key, world.time.to_le_bytes().into()));
        if let Some(result) = (&mut call).now_or_never() {
            return result.expect("the puts have starved it").unwrap().value;
        }
        world.pass(MILLISECOND);
    }
}

#[test]
fn puts_fail_no_attempt_that_reads_its_keys_in_waves() {
    for keys in [(1, 16), (1, 1000), (100, 100)] {
        let mut world = World::new();
        let client = world.client(true, PATIENCE).holding_at_most(32 << 20);
        assert_eq!(set_beside_puts(&mut world, &client, keys), 1);
    }
}

#[test]
fn puts_do_not_starve_a_transaction_that_is_larger_than_its_clients_window() {
    for (keys, max_held) in [((1, 60), usize::MAX), ((30, 30), usize::MAX), ((30, 30), 32 << 20)] {
        let mut world = World::new();
        world.max_in_flight = 16;
        let client = world.client(true, PATIENCE).holding_at_most(max_held);
        assert!(set_beside_puts(&mut world, &client, keys) <= 2);
    }
}

#[test]
fn puts_do_not_starve_a_transaction_whose_idle_keys_are_large() {
    let mut world = World::new();
    (1..30).for_each(|key| world.put(&format!("k{key}"), vec![0; 1 << 20]));
    let client = world.client(true, PATIENCE).holding_at_most(32 << 20);
    assert!(set_beside_puts(&mut world, &client, (1, 29)) <= 2);
}

/// Whether a transaction deletes so many keys of 1 MiB within 40 round trips, if another client puts each in every one.
fn deletes_large_busy_keys(count: usize) -> bool {
    let mut world = World::new();
    let client = world.client(true, PATIENCE).holding_at_most(32 << 20);
    let keys = Vec::from_iter((0..count).map(|key| format!("k{key}")));
    let clear = |all: &mut [Option<Content>]| all.fill(None);
    let mut call = client.transact_declared(world.deadline(), declare(&keys.join(" ")), clear);
    let ended = (0..40).find_map(|_| {
        let value = world.time.to_le_bytes().repeat(1 << 17);
        keys.iter().for_each(|key| world.put(key, value.clone()));
        world.pass(MILLISECOND);
        (&mut call).now_or_never()
    });
    ended.is_some_and(|it| it.is_ok())
}

#[test]
fn puts_do_not_starve_a_transaction_whose_busy_keys_are_large() {
    assert_eq!([15, 18, 30].map(deletes_large_busy_keys), [true; 3]);
}
