//! How many rounds each call takes, and which keys it locks.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use quorate_engine::composite::{Declared, Mode, PATIENCE, Spawner, Update};
use quorate_engine::envelope::{Content, Space};
use quorate_engine::error::Error;
use quorate_protocol::record::Id;
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::world::{Ask, World, declare, id, is_status, names};

const KEYS: &str = "a b c d fee";

type Log = Rc<RefCell<Vec<(Id, Ask)>>>;

/// A world whose client has given `KEYS` a minute to live, and the messages from now on.
fn warm() -> (World, Spawner, Log) {
    let mut world = World::new();
    let (client, log) = (world.client(true, PATIENCE), Log::default());
    let first = world.set(&client, KEYS, (1, Some(world.time + 60 * SECOND)));
    assert_eq!(world.count_rounds(first).1, 4, "a new client prepares a status record");
    world.pass(SECOND);
    let own = log.clone();
    world.hold(move |key, ask| {
        own.borrow_mut().push((key, ask));
        false
    });
    (world, client, log)
}

#[test]
fn a_declared_payment_or_renewal_takes_three_rounds_even_right_after_another() {
    let (mut world, client, _) = warm();
    for value in 2..10 {
        let (result, rounds) =
            world.count_rounds(world.set(&client, KEYS, (value, Some(world.time + 90 * SECOND))));
        assert_eq!((result.unwrap().unwrap().certificates.len(), rounds), (6, 3));
    }
}

#[test]
fn a_watched_payment_takes_three_rounds() {
    let (mut world, client, _) = warm();
    let mut keys = declare(KEYS);
    keys[0].required = world.wait(client.watch(world.deadline(), "a".into())).ok();
    let call = client.transact_declared(world.deadline(), keys, |all| all.fill(None));
    assert!(matches!(world.count_rounds(call), (Ok(Some(_)), 3)));
}

#[test]
fn a_renewal_that_began_as_an_update_takes_four_rounds() {
    let (mut world, ..) = warm();
    let (began, persist) = (world.time, |_: &_| Ok(Some(Some(Content::string("new")).into())));
    world.start(0, "a", Update::new(b"a", Mode::Modify, persist));
    assert!(world.finish().unwrap().certificate.is_some());
    assert_eq!(world.time - began, 4 * MILLISECOND);
}

#[test]
fn an_interactive_payment_takes_four_rounds() {
    let (mut world, client, _) = warm();
    let call = client.transact((world.deadline(), true), async |tx| {
        tx.get_many(["a", "b"]).await.map(|_| ["a", "b"].map(|key| tx.set(key, "new")))
    });
    assert!(matches!(world.count_rounds::<Result<_, Error>>(call), (Ok(_), 4)));
}

#[test]
fn a_key_that_is_only_read_costs_a_round_and_is_not_locked() {
    let (mut world, client, log) = warm();
    let mut keys = declare(KEYS);
    keys[4].may_write = false;
    let call = client.transact_declared(world.deadline(), keys, |all| all[..4].fill(None));
    assert!(matches!(world.count_rounds(call), (Ok(Some(_)), 4)));
    world.pass(SECOND);
    let of_fee = log.take().into_iter().filter(|(key, _)| *key == id(Space::User, b"fee"));
    assert_eq!(Vec::from_iter(of_fee.map(|(_, ask)| ask)), [Ask::Get; 2]);
}

#[test]
fn a_payment_that_is_declined_takes_two_rounds_and_locks_nothing() {
    let (mut world, client, log) = warm();
    let call = client.transact_declared(world.deadline(), declare(KEYS), |_| ());
    assert!(matches!(world.count_rounds(call), (Ok(Some(_)), 2)));
    world.pass(SECOND);
    assert!(log.take().iter().all(|(_, ask)| *ask != Ask::Lock) && world.entries().is_empty());
}

#[test]
fn a_member_that_withdraws_has_none_of_its_keys_locked() {
    let (mut world, client, log) = warm();
    let _others = ["a b", "a b"].map(|keys| world.set(&client, keys, (2, None)));
    let write = |_: &mut Context, all: &mut [_], _: &mut [_], _: &mut [_], _: &mut [_]| {
        all.fill(None);
        Poll::Ready(7)
    };
    let deadline = world.deadline();
    let (call, _) = client.try_transactions(deadline, &declare(KEYS), async move |tries| {
        tries.transact((deadline, false), declare(KEYS).into(), (write, |_| true)).await
    });
    assert_eq!(world.wait(call).unwrap().unwrap().value, 7);
    world.pass(SECOND);
    assert!(!log.take().contains(&(id(Space::User, b"c"), Ask::Lock)));
    assert!(world.stored("a").is_some() && world.stored("c").is_some());
}

#[test]
fn a_snapshot_takes_two_rounds_or_one_if_its_keys_are_idle() {
    let (mut world, client, _) = warm();
    for expected in [2, 1] {
        assert_eq!(world.count_rounds(client.snapshot(world.deadline(), names(KEYS))).1, expected);
        world.registers.seal(world.time, None);
    }
}

#[test]
fn only_a_key_that_a_transaction_has_written_fails_a_watch() {
    let (mut world, client, _) = warm();
    let watches = names("a b c").into_iter().map(|name| {
        let required = world.wait(client.watch(world.deadline(), name.clone())).ok();
        vec![Declared { name, may_write: true, required }]
    });
    let watches = Vec::from_iter(watches);
    let write = |_: &mut Context, all: &mut [_], _: &mut [_], written: &mut [bool], _: &mut [_]| {
        (all[0], written[1]) = (None, true);
        Poll::Ready(())
    };
    world.wait(client.transact_revocably(world.deadline(), declare(KEYS), write).0).unwrap();
    for (keys, holds) in watches.into_iter().zip([false, false, true]) {
        let call = client.transact_declared(world.deadline(), keys, |all| all.fill(None));
        assert_eq!(world.wait(call).unwrap().is_some(), holds);
    }
}

/// The calls begin together, so the later ones are merged.
#[test]
fn an_annotation_alone_fails_no_watch_and_hides_no_write() {
    for writes in [[false; 3], [false, true, false], [false, false, true]] {
        let (mut world, client, _) = warm();
        let required = world.wait(client.watch(world.deadline(), "a".into())).ok();
        let watched = || vec![Declared { name: "a".into(), may_write: true, required }];
        let start = |(number, is_written)| {
            let keys = declare("a b");
            client.transact_revocably(world.deadline(), keys, move |_, _, notes, written, _| {
                (notes[0], written[0]) = (vec![number], is_written);
                Poll::Ready(())
            })
        };
        let _calls = Vec::from_iter((1..).zip(writes).map(start));
        for _ in 0..2 {
            let call = client.transact_declared(world.deadline(), watched(), |_| ());
            assert_eq!(world.wait(call).unwrap().is_none(), writes.contains(&true), "{writes:?}");
        }
    }
}

/// Twelve payments come at a time, and one of them never ends.
#[test]
fn payments_that_begin_together_share_status_writes_and_fail_apart() {
    let (mut world, client, log) = warm();
    let own = log.clone();
    world.hold(move |key, ask| {
        own.borrow_mut().push((key, ask));
        key == id(Space::User, b"a5")
    });
    let mut calls = Vec::new();
    for number in 0..120 {
        if number % 12 == 0 {
            world.pass(12 * MILLISECOND);
        }
        calls.push(world.set(&client, &format!("a{number} b{number}"), (1, None)));
    }
    drop(calls.remove(5));
    let began = world.time;
    calls.into_iter().for_each(|call| _ = world.wait(call).unwrap());
    assert!(world.time - began <= 15 * MILLISECOND);
    let writes = log.take().into_iter().filter(|(key, ask)| is_status(*key) && ask.saves()).count();
    assert!(writes <= 36, "{writes} writes of status records");
}

#[test]
fn a_lone_caller_waits_for_no_epoch() {
    let (mut world, client, _) = warm();
    world.gap = Some(12 * MILLISECOND);
    for value in 2..10 {
        assert_eq!(world.count_rounds(world.set(&client, KEYS, (value, None))).1, 3);
    }
}

/// A payment comes in each round, and one that never ends keeps the client busy.
#[test]
fn a_paced_clients_payments_share_status_writes_and_wait_one_gap_at_most() {
    let (mut world, client, log) = warm();
    let own = log.clone();
    world.gap = Some(12 * MILLISECOND);
    world.hold(move |key, ask| {
        own.borrow_mut().push((key, ask));
        key == id(Space::User, b"a5")
    });
    let (mut calls, mut answered) = (Vec::new(), 0);
    for number in 0..140 {
        if number < 120 {
            let call = world.set(&client, &format!("a{number} b{number}"), (1, None));
            calls.extend((number != 5).then_some((world.time, call)));
        }
        world.pass(MILLISECOND);
        calls.retain_mut(|(began, call)| {
            assert!(world.time - *began <= (12 + 4) * MILLISECOND, "a gap, and four rounds");
            call.now_or_never().map(|ended| answered += usize::from(ended.is_ok())).is_none()
        });
    }
    assert_eq!(answered, 119);
    let writes = log.take().into_iter().filter(|(key, ask)| is_status(*key) && ask.saves()).count();
    assert!(writes <= 36, "{writes} writes of status records");
}
