//! A caller that merges its commands into one transaction has many keys that are only read.

use std::cell::RefCell;
use std::rc::Rc;

use futures_util::FutureExt;
use quorate_engine::composite::{Committed, Declared, PATIENCE, Spawned, Spawner};
use quorate_engine::envelope::{Content, Space};
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::cuts::Copy;
use crate::world::{Ask, Fate, World, declare, id, names};

/// A world in which `price` and `total` hold 1, and a gateway's client.
fn warm() -> (World, Spawner) {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    world.wait(world.set(&client, "price total", (1, None))).unwrap();
    world.pass(SECOND);
    (world, client.divisible(true).holding_at_most(32 << 20).expecting(Some(300)))
}

/// Adds `price` to `total`, and reads 100 other keys.
fn wave(world: &World, client: &Spawner) -> Spawned<Option<Committed<()>>> {
    let others = Vec::from_iter((0..100).map(|key| format!("k{key}"))).join(" ");
    let mut keys = declare(&format!("total price {others}"));
    keys[1..].iter_mut().for_each(|key| key.may_write = false);
    client.transact_declared(world.deadline(), keys, |all| {
        let sum = all[..2].iter().flatten().map(|content| content.bytes[0]).sum();
        all[0] = Some(Content::string(vec![sum]));
    })
}

fn total(world: &mut World) -> u8 {
    world.pass(SECOND);
    world.stored("total").unwrap().bytes[0]
}

#[test]
fn a_wave_takes_four_rounds_and_writes_no_key_that_it_only_reads() {
    let ((mut world, client), written) = (warm(), Rc::new(RefCell::new(Vec::new())));
    let own = written.clone();
    world.hold(move |key, ask| {
        own.borrow_mut().extend(matches!(ask, Ask::Lock | Ask::Write).then_some(key));
        false
    });
    assert!(matches!(world.count_rounds(wave(&world, &client)), (Ok(Some(_)), 4)));
    assert_eq!((total(&mut world), written.take()), (2, vec![id(Space::User, b"total"); 2]));
}

#[test]
fn a_put_of_a_key_that_a_wave_reads_waits_for_the_validation_and_no_longer() {
    let (mut world, client) = warm();
    world.hold(|_, ask| ask == Ask::Lock);
    let call = wave(&world, &client);
    world.pass(20 * MILLISECOND);
    world.put("price", vec![10]);
    assert!(world.is_putting("price"));
    world.hold(|_, ask| ask == Ask::Commit);
    world.pass(20 * MILLISECOND);
    assert!(!world.is_putting("price"));
    world.heal();
    world.wait(call).unwrap();
    assert_eq!(total(&mut world), 2);
}

#[test]
fn a_wave_whose_turn_has_lapsed_runs_again_if_that_key_has_changed() {
    let (mut world, client) = warm();
    world.hold(|_, ask| ask == Ask::Lock);
    let call = wave(&world, &client);
    world.pass(PATIENCE + 20 * MILLISECOND);
    world.put("price", vec![10]);
    assert!(!world.is_putting("price"));
    world.heal();
    world.wait(call).unwrap();
    assert_eq!(total(&mut world), 11);
}

#[test]
fn a_wave_fetches_no_value_again_to_validate_it() {
    let (mut world, client) = warm();
    let others = Vec::from_iter((0..100).map(|key| format!("k{key}"))).join(" ");
    world.wait(world.set(&client, &others, (1, None))).unwrap();
    world.pass(SECOND);
    let asks = Rc::new(RefCell::new(Vec::new()));
    let own = asks.clone();
    world.hold(move |_, ask| {
        own.borrow_mut().push(ask);
        false
    });
    assert!(matches!(world.count_rounds(wave(&world, &client)), (Ok(Some(_)), 4)));
    let count = |kind| asks.borrow().iter().filter(|ask| **ask == kind).count();
    assert_eq!([Ask::Get, Ask::Check].map(count), [0, 101]);
}

/// Its write stays the same.
#[test]
fn a_wave_runs_again_if_a_value_that_it_reads_expires_before_the_validation() {
    let (mut world, client) = warm();
    let deadline = world.time + 1100 * MILLISECOND;
    world.wait(world.set(&client, "price", (10, Some(deadline)))).unwrap();
    world.pass(SECOND);
    world.hold(|_, ask| ask == Ask::Lock);
    let call = wave(&world, &client);
    world.pass(200 * MILLISECOND);
    world.heal();
    world.wait(call).unwrap();
    assert_eq!(total(&mut world), 1);
}

/// The wave has read the old price, so it precedes the put, and whoever comes after that.
#[test]
fn a_get_waits_for_a_wave_whose_price_has_changed_since_its_validation() {
    let (mut world, client) = warm();
    world.hold(|_, ask| ask == Ask::Commit);
    let call = wave(&world, &client);
    world.pass(20 * MILLISECOND);
    world.put("price", vec![10]);
    assert!(world.is_locked("total") && !world.is_putting("price"));
    assert_eq!(Copy::of(&world).overtaken().len(), 1, "a backup must wait too");
    let reader = world.client(false, PATIENCE);
    let mut get = reader.snapshot(world.deadline(), names("total"));
    world.pass(100 * MILLISECOND);
    assert!((&mut get).now_or_never().is_none());
    world.heal();
    world.wait(call).unwrap();
    assert_eq!(world.wait(get).unwrap()[0].content, Some(Content::string(vec![2])));
}

/// A write that too few members have accepted could take effect just before the validation, which would then
/// confirm it although it had not held beside the other keys.
#[test]
fn a_wave_locks_a_key_whose_write_is_undecided() {
    let (mut world, client) = warm();
    world.fate = Box::new(|_, ask| if ask == Ask::Write { Fate::Dangles } else { Fate::Runs });
    world.start(0, "price", crate::world::put("price", vec![10], None));
    world.finish().unwrap_err();
    world.adopt_undecided();
    world.hold(|_, ask| ask == Ask::Commit);
    let _call = wave(&world, &client);
    world.pass(PATIENCE + 20 * MILLISECOND);
    assert!(world.is_locked("price") && !world.is_locked("k0"));
}

#[test]
fn a_new_client_admits_waves_until_they_would_fill_an_attempt() {
    for (are_waves, admitted) in [(true, 5), (false, 3)] {
        let (mut world, client) = warm();
        let client = client.divisible(are_waves);
        world.hold(|_, ask| ask == Ask::Commit);
        let keys = |wave| Vec::from_iter((0..1000).map(|key| format!("{wave}/{key}"))).join(" ");
        let _calls = Vec::from_iter((0..6).map(|it| world.set(&client, &keys(it), (1, None))));
        world.pass(50 * MILLISECOND);
        assert_eq!((0..6).filter(|wave| world.is_locked(&format!("{wave}/0"))).count(), admitted);
    }
}

#[test]
fn a_transaction_that_merges_no_commands_locks_its_many_reads() {
    let (mut world, client) = warm();
    world.hold(|_, ask| ask == Ask::Commit);
    let _call = wave(&world, &client.divisible(false));
    world.pass(20 * MILLISECOND);
    assert!(world.is_locked("price"));
}

#[test]
fn a_wave_of_reads_soon_gives_up_on_keys_that_keep_changing_and_then_at_once() {
    let (mut world, client) = warm();
    for expected in [3, 1] {
        let (mut read, began) =
            (client.snapshot(world.deadline(), names("price total k0")), world.time);
        let ended = loop {
            ["price", "total"].into_iter().for_each(|name| world.put(name, vec![1]));
            match (&mut read).now_or_never() {
                Some(ended) => break ended,
                None => world.pass(MILLISECOND),
            }
        };
        assert!(ended.unwrap_err().is_retryable());
        assert_eq!(world.time - began, expected * MILLISECOND);
    }
    world.wait(client.snapshot(world.deadline(), names("price k0"))).unwrap();
    world.pass(SECOND);
    world.wait(client.snapshot(world.deadline(), names("price total"))).unwrap();
}

#[test]
fn a_large_wave_of_reads_makes_more_passes_if_it_has_the_time() {
    let keys = Vec::from_iter((0..100).map(|key| format!("k{key}"))).join(" ") + " price total";
    for (timeout, expected) in [(SECOND, 6), (16 * MILLISECOND, 3)] {
        let (mut world, client) = warm();
        let (mut read, began) = (client.snapshot(world.time + timeout, names(&keys)), world.time);
        let ended = loop {
            ["price", "total"].into_iter().for_each(|name| world.put(name, vec![1]));
            match (&mut read).now_or_never() {
                Some(ended) => break ended,
                None => world.pass(MILLISECOND),
            }
        };
        assert!(ended.unwrap_err().is_retryable());
        assert_eq!(world.time - began, expected * MILLISECOND);
    }
}

/// Each key that changes does so between the first two passes.
#[test]
fn a_wave_of_reads_fetches_again_only_the_keys_that_have_changed() {
    let keys = Vec::from_iter((0..40).map(|key| format!("k{key}"))).join(" ");
    for changed in ["", "k3 k7"] {
        let (mut world, client) = warm();
        world.wait(world.set(&client, &keys, (1, None))).unwrap();
        world.pass(SECOND);
        let gets = Rc::new(RefCell::new(0));
        let own = gets.clone();
        world.hold(move |_, ask| {
            *own.borrow_mut() += usize::from(ask == Ask::Get);
            ask == Ask::Check
        });
        let call = client.snapshot(world.deadline(), names(&keys));
        world.pass(5 * MILLISECOND);
        changed.split_whitespace().for_each(|key| world.put(key, vec![2]));
        world.pass(5 * MILLISECOND);
        let own = gets.clone();
        world.hold(move |_, ask| {
            *own.borrow_mut() += usize::from(ask == Ask::Get);
            false
        });
        let seen = world.wait(call).unwrap();
        let new = seen.iter().filter(|it| it.content.as_ref().unwrap().bytes == [2]).count();
        assert_eq!((new, gets.take()), (changed.split_whitespace().count(), 40 + new));
    }
}

/// What a reader finds in `total`, unless it times out.
fn read_total(world: &mut World) -> Option<u8> {
    let reader = world.client(false, PATIENCE);
    let seen = world.wait(reader.snapshot(world.deadline(), names("total"))).ok()?;
    Some(seen[0].content.as_ref().unwrap().bytes[0])
}

/// Its intent lists none of the hundred keys that it only read.
#[test]
fn no_reader_waits_for_a_crashed_wave() {
    let (mut world, client) = warm();
    world.hold(|_, ask| ask == Ask::Commit);
    drop(wave(&world, &client));
    world.pass(20 * MILLISECOND);
    world.crash();
    assert!(world.is_locked("total"));
    assert_eq!(read_total(&mut world), Some(1));
}

/// Whoever has seen the change would otherwise find a total from before the wave, which has not seen it.
#[test]
fn no_reader_passes_a_paused_wave_whose_read_key_has_changed_or_expired() {
    for changed in ["price", "k7", ""] {
        let (mut world, client) = warm();
        let deadline = changed.is_empty().then_some(world.time + 2 * SECOND);
        world.wait(world.set(&client, "price", (1, deadline))).unwrap();
        world.pass(SECOND);
        world.hold(|_, ask| ask == Ask::Commit);
        drop(wave(&world, &client));
        world.pass(20 * MILLISECOND);
        changed.split_whitespace().for_each(|key| world.put(key, vec![10]));
        world.pass(2 * SECOND);
        assert_eq!(read_total(&mut world), None, "{changed}");
        world.heal();
        assert_eq!(total(&mut world), 2);
    }
}

/// It has locked a second key, whose value then expires. Or it lacks that lock, and a key that it read changes.
#[test]
fn a_reader_passes_a_crashed_wave_that_lacks_a_lock_but_none_that_a_deadline_has_overtaken() {
    for has_lock in [true, false] {
        let (mut world, client) = warm();
        let deadline = has_lock.then_some(world.time + 2 * SECOND);
        world.wait(world.set(&client, "lease", (1, deadline))).unwrap();
        world.pass(SECOND);
        let lease = id(Space::User, b"lease");
        world.hold(move |key, ask| {
            ask == Ask::Commit || !has_lock && (key, ask) == (lease, Ask::Lock)
        });
        let others = Vec::from_iter((0..100).map(|key| format!("k{key}"))).join(" ");
        let mut keys = declare(&format!("total lease {others}"));
        keys[2..].iter_mut().for_each(|key| key.may_write = false);
        drop(client.transact_declared(world.deadline(), keys, |all| all[..2].fill(None)));
        world.pass(20 * MILLISECOND);
        world.crash();
        (!has_lock).then(|| world.put("k7", vec![10]));
        world.pass(2 * SECOND);
        assert!(world.is_locked("total") && world.is_locked("lease") == has_lock);
        assert_eq!(read_total(&mut world), (!has_lock).then_some(1));
    }
}

/// The wave has preceded the put of `price`. It commits and tidies `lease` while the reader is getting that.
#[test]
fn no_reader_takes_a_tidied_key_for_a_lock_that_a_wave_lacks() {
    let (mut world, client) = warm();
    world.hold(|_, ask| ask == Ask::Commit);
    let others = Vec::from_iter((0..100).map(|key| format!("k{key}"))).join(" ");
    let mut keys = declare(&format!("total lease price {others}"));
    keys[2..].iter_mut().for_each(|key| key.may_write = false);
    let set = |all: &mut [_]| all[..2].fill(Some(Content::string(vec![2])));
    let deadline = world.time + 20 * SECOND;
    let wave = client.transact_declared(deadline, keys, set);
    world.pass(20 * MILLISECOND);
    world.put("price", vec![10]);
    let gets_lease = |key, ask| (key, ask) == (id(Space::User, b"lease"), Ask::Get);
    let asked = Rc::new(RefCell::new(Vec::new()));
    let own = asked.clone();
    world.hold(move |key, ask| {
        own.borrow_mut().push((key, ask));
        ask == Ask::Commit || gets_lease(key, ask)
    });
    let reader = world.client(false, PATIENCE);
    let read = reader.snapshot(deadline, names("total"));
    while !asked.take().into_iter().any(|(key, ask)| gets_lease(key, ask)) {
        assert!(world.time < deadline, "the reader never checks the summary");
        world.pass(MILLISECOND);
    }
    world.pass(20 * MILLISECOND);
    world.hold(gets_lease);
    world.wait(wave).unwrap().unwrap();
    world.pass(SECOND / 4);
    assert!(!world.is_locked("lease"));
    world.heal();
    assert_eq!(world.wait(read).unwrap()[0].content.as_ref().unwrap().bytes[0], 2);
}

/// Each of 48 connections reads 27 of 5,000 keys and writes five, again and again.
#[test]
fn waves_that_share_keys_do_not_fail_each_others_validations() {
    let mut world = World::new();
    world.round_trip = 20 * MILLISECOND;
    let (client, mut choice) = (world.client(true, PATIENCE).divisible(true), 1_u64);
    let waits = world.load(60, |world, round| {
        let wave = |_| {
            choice = choice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let (first, step) = (choice >> 33, 1 + (choice >> 20) % 150);
            let key = |place| Declared {
                name: format!("k{}", (first + place * step) % 5000).into(),
                may_write: place < 5,
                required: None,
            };
            let write =
                move |all: &mut [_]| all[..5].fill(Some(Content::string(vec![round as u8])));
            client.transact_declared(world.deadline(), (0..32).map(key).collect(), write)
        };
        (0..6).map(wave).collect()
    });
    assert!(waits.last() <= Some(&12), "{:?}", &waits[waits.len() - 10..]);
}
