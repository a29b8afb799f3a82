//! Attempts whose keys keep expiring take little longer than others.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use quorate_engine::composite::{Committed, Declared, Keep, PATIENCE, Spawned, Spawner};
use quorate_engine::envelope::{Content, Space};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use crate::world::{Ask, World, declare, id};

/// A client whose keys from `k0` on expire `apart`, beginning now. A round takes 40 ms.
fn expiring(keys: u64, apart: Micros) -> (World, Spawner, Vec<Declared>) {
    let mut world = World::new();
    world.round_trip = 40 * MILLISECOND;
    let (client, first) = (world.client(true, PATIENCE), world.time + SECOND);
    let keys = declare(&Vec::from_iter((0..keys).map(|it| format!("k{it}"))).join(" "));
    let fill = move |all: &mut [Option<Content>]| {
        for (content, place) in all.iter_mut().zip(0..) {
            *content =
                Some(Content { deadline: Some(first + place * apart), ..Content::string(vec![1]) });
        }
    };
    world.wait(client.transact_declared(world.deadline(), keys.clone(), fill)).unwrap();
    world.pass(first - world.time);
    (world, client, keys)
}

/// Each payment writes its payer's limit, or only reads it. One in twenty finds that about to expire.
#[test]
fn a_key_that_expires_holds_up_only_its_own_members() {
    for may_write in [true, false] {
        let (mut world, client, limits) = expiring(400, 10 * MILLISECOND);
        let waits = world.load(50, |world, round| {
            let pay = |payment| {
                let limit = match payment {
                    0 => Some(4 * round + 8),
                    1 => Some(399 - round),
                    _ => None,
                };
                let mut keys = declare(&format!("shop p{round}/{payment}"));
                keys.extend(limit.map(|it| Declared { may_write, ..limits[it as usize].clone() }));
                let add =
                    move |all: &mut [_]| all[..2].fill(Some(Content::string(vec![round as u8])));
                client.transact_declared(world.deadline(), keys, add)
            };
            (0..20).map(pay).collect()
        });
        let (most, last) = (waits[900], waits[999]);
        assert!(most <= 8 && last < 25, "{may_write}: {most} and {last}");
    }
}

/// Its first pass shows that a second would fail, and its first attempt under locks commits.
#[test]
fn a_wave_reads_keys_that_keep_expiring_in_two_tries() {
    let (mut world, client, keys) = expiring(300, 10 * MILLISECOND);
    let (client, began) = (client.divisible(true), world.time);
    let names = keys.iter().map(|key| key.name.clone()).collect();
    assert!(world.wait(client.snapshot(world.deadline(), names)).is_err());
    let count = |all: &mut [Option<Content>]| all.iter().flatten().count() as u64;
    let live = world.wait(client.transact_declared(world.deadline(), keys, count));
    let (expired, took) = (300 - live.unwrap().unwrap().value, world.time - began);
    assert!(expired * 10 * MILLISECOND <= took && took <= SECOND, "{expired} in {took}");
}

/// Each pass would wait to delete what has expired, and more would expire meanwhile.
#[test]
fn a_writers_snapshot_locks_keys_that_keep_expiring_after_one_pass() {
    let times = [false, true].map(|has_gets| {
        let (mut world, client, keys) = expiring(300, 20 * MILLISECOND);
        let names = keys.into_iter().map(|key| key.name);
        let get = |name: Vec<u8>| (name.clone(), world.provenance(str::from_utf8(&name).unwrap()));
        let (began, deadline) = (world.time, world.time + 30 * SECOND);
        let read = match has_gets {
            true => client.snapshot_after(deadline, names.map(get).collect(), Keep::Value),
            false => client.snapshot(deadline, names.collect()),
        };
        let seen = world.wait(read).unwrap();
        assert!(seen.is_sorted_by_key(|it| it.content.is_some()), "they expire in their order");
        let expired = seen.iter().filter(|it| it.content.is_none()).count() as u64;
        assert!((1..=(world.time - began) / (20 * MILLISECOND) + 1).contains(&expired));
        (world.time - began) / MILLISECOND
    });
    assert!(times.iter().all(|&took| took <= 800), "{times:?}");
}

/// A wave need not wait for every right clock to pass a deadline that no two keys share.
#[test]
fn separate_keys_expire_at_once_unless_they_are_merged_with_others() {
    for is_merged in [false, true] {
        let mut world = World::new();
        let (client, deadline) = (world.client(true, PATIENCE), world.time + SECOND);
        let waves = client.clone().of_separate_keys(true);
        let other = is_merged.then(|| world.set(&client, "a c", (1, Some(deadline))));
        world.wait(world.set(&waves, "a b", (2, Some(deadline)))).unwrap();
        other.into_iter().for_each(|call| _ = world.wait(call).unwrap());
        world.pass(deadline - world.time);
        let (ended, rounds) = world.count_rounds(world.set(&waves, "a b", (3, None)));
        assert!(ended.is_ok() && (rounds >= 100) == is_merged, "{is_merged}: {rounds}");
    }
}

/// The lease's keys are due in a few rounds, and locking them takes two. It may share a key with many payments.
#[test]
fn a_renewal_that_is_in_time_keeps_its_keys() {
    for (lease, payments, rounds) in
        [("k0 k1", 0, 3), ("k0 k1", 20, 3), ("k0 k1", 20, 4), ("k0", 20, 3)]
    {
        let mut world = World::new();
        world.round_trip = 40 * MILLISECOND;
        let (client, due) = (world.client(true, PATIENCE), world.time + 2 * SECOND);
        world.wait(world.set(&client, "k0 k1", (1, Some(due)))).unwrap();
        for _ in 0..8 {
            world.wait(world.set(&client, "a b", (1, None))).unwrap();
        }
        world.pass(due - world.time - rounds * world.round_trip);
        let pay = |it| world.set(&client, &format!("shop p{it}"), (1, None));
        let paid = Vec::from_iter((0..payments).map(pay));
        let renew = |all: &mut [Option<Content>]| {
            all[1..].iter_mut().flatten().for_each(|it| it.deadline = None);
            all[1..].iter().all(Option::is_some)
        };
        let keys = declare(&format!("shop {lease}"));
        let renewed = world.wait(client.transact_declared(world.deadline(), keys, renew));
        assert!(renewed.unwrap().unwrap().value, "{lease}, {payments}, {rounds}");
        paid.into_iter().for_each(|call| _ = world.wait(call).unwrap());
        world.pass(SECOND);
        assert_eq!(world.stored("k0").map(|it| it.deadline), Some(None));
    }
}

#[test]
fn many_locked_reads_leave_themselves_time_from_their_first_try() {
    let (mut world, client, mut keys) = expiring(300, 10 * MILLISECOND);
    keys.iter_mut().for_each(|key| key.may_write = false);
    let tries = Rc::new(Cell::new(0));
    let own = tries.clone();
    world.hold(move |_, ask| {
        own.set(own.get() + u32::from(ask == Ask::Open));
        false
    });
    let client = client.locking_reads(true);
    let mut runs = 0;
    let count = move |_: &mut [Option<Content>]| {
        runs += 1;
        runs
    };
    let ended = world.wait(client.transact_declared(world.deadline(), keys, count));
    assert_eq!((tries.get(), ended.unwrap().unwrap().value), (1, 1));
}

/// Renews the last two of `keys`, and says whether it has found both.
fn renew(world: &World, client: &Spawner, keys: Vec<Declared>) -> Spawned<Option<Committed<bool>>> {
    client.transact_declared(world.deadline(), keys, |all: &mut [Option<Content>]| {
        let lease = all.last_chunk_mut::<2>().unwrap();
        lease.iter_mut().flatten().for_each(|it| it.deadline = None);
        lease.iter().all(Option::is_some)
    })
}

/// The keys that it reads last, or keep expiring. Preparing and locking take two rounds.
#[test]
fn a_renewal_beside_many_reads_keeps_its_keys() {
    for (first, is_wave) in [(200, false), (200, true), (0, false), (0, true)] {
        let (mut world, client, mut keys) = expiring(300, 20 * MILLISECOND);
        let due = world.time + SECOND;
        world.wait(world.set(&client, "lock owner", (1, Some(due)))).unwrap();
        world.pass(due - world.time - 3 * world.round_trip);
        keys.iter_mut().for_each(|key| key.may_write = false);
        let keys = [&keys[first..], &declare("lock owner")].concat();
        let renewed = world.wait(renew(&world, &client.divisible(is_wave), keys));
        assert!(renewed.unwrap().unwrap().value, "{first}, {is_wave}");
        world.pass(SECOND);
        assert_eq!(world.stored("lock").map(|it| it.deadline), Some(None));
    }
}

/// The other transaction is held up at its locks until its own key has expired, and the two are then merged.
#[test]
fn a_renewal_does_not_share_the_lead_of_a_transaction_that_was_overtaken() {
    for rounds in 4..16 {
        let (mut world, client, _) = expiring(0, 0);
        let (round, soon) = (world.round_trip, world.time + 2 * SECOND);
        let due = soon + rounds * round;
        world.wait(world.set(&client, "limit", (1, Some(soon)))).unwrap();
        world.wait(world.set(&client, "lock owner", (1, Some(due)))).unwrap();
        world.pass(soon - world.time - 3 * round);
        world.hold(|_, ask| ask == Ask::Lock);
        let other = world.set(&client, "limit shop", (2, None));
        world.pass(3 * round);
        let renewal = renew(&world, &client, declare("shop lock owner"));
        let (lock, is_sent) = (id(Space::User, b"lock"), Rc::new(Cell::new(false)));
        let own = is_sent.clone();
        world.hold(move |key, ask| {
            own.set(own.get() || (key, ask) == (lock, Ask::Prepare));
            false
        });
        while !is_sent.get() {
            world.pass(round);
        }
        // It has been prepared, and has a round to lock and one to spare.
        let is_in_time = world.time + 2 * round <= due;
        assert!(world.wait(renewal).unwrap().unwrap().value || !is_in_time, "{rounds}");
        assert!(is_in_time || rounds < 12);
        world.wait(other).unwrap();
    }
}

/// Each wave counts 40 of 200 rate limits, so some of its keys are always about to expire.
#[test]
fn waves_that_write_keys_which_keep_expiring_are_overtaken_only_once() {
    let (mut world, client, limits) = expiring(200, 10 * MILLISECOND);
    let (client, most) =
        (client.divisible(true).of_separate_keys(true), Arc::new(AtomicU32::new(0)));
    let waits = world.load(200, |world, round| {
        let keys = limits.iter().skip(round as usize % 7).step_by(3 + round as usize % 3).take(40);
        let (now, most, mut runs) = (world.time, most.clone(), 0);
        let count = move |all: &mut [Option<Content>]| {
            runs += 1;
            most.fetch_max(runs, Relaxed);
            for (limit, place) in all.iter_mut().zip(0..) {
                let deadline = now + 2 * SECOND + place * 23 * MILLISECOND;
                let old = limit.take().and_then(|it| it.deadline);
                *limit = Some(Content {
                    deadline: old.or(Some(deadline)),
                    ..Content::string(vec![round as u8])
                });
            }
        };
        vec![client.transact_declared(world.deadline(), keys.cloned().collect(), count)]
    });
    let (runs, slowest) = (most.load(Relaxed), waits[199]);
    assert!(runs <= 2 && slowest <= 30, "{runs} runs, and {slowest} rounds");
}
