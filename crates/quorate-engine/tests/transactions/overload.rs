//! Transactions that the cluster can't finish in time are refused before they lock anything.

use std::cell::Cell;
use std::rc::Rc;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use quorate_engine::client::Cause;
use quorate_engine::composite::PATIENCE;
use quorate_engine::envelope::{Content, Space};
use quorate_engine::error::Error;
use quorate_engine::error::ErrorKind;
use quorate_protocol::time::MILLISECOND;

use crate::world::{Ask, Fate, World, declare, id};

/// Has the cluster lock or tidy only as many keys as the result allows.
fn limit(world: &mut World) -> Rc<Cell<usize>> {
    let room = Rc::new(Cell::new(0));
    let own = room.clone();
    world.fate = Box::new(move |_, ask| match (ask, own.get()) {
        (Ask::Lock | Ask::Write, 0) => Fate::Stalls,
        (Ask::Lock | Ask::Write, left) => {
            own.set(left - 1);
            Fate::Runs
        }
        _ => Fate::Runs,
    });
    room
}

/// The cluster saves four keys in each round, so it can commit half of these in time.
#[test]
fn a_burst_of_transactions_is_served_or_refused() {
    let mut world = World::new();
    let (client, room) = (world.client(true, PATIENCE), limit(&mut world));
    let pay = |key| world.set(&client, &format!("a{key} b{key}"), (1, None));
    let calls = Vec::from_iter((0..3000).map(pay));
    for _ in 0..1500 {
        room.set(4);
        world.pass(MILLISECOND);
    }
    world.heal();
    let errors = Vec::from_iter(calls.into_iter().filter_map(|call| world.wait(call).err()));
    assert!(errors.len() < 2000, "{} have failed", errors.len());
    assert_eq!(errors.iter().find(|error| **error != Cause::Overloaded.into()), None);
}

/// Each caller pays again as soon as it is answered. Gives each result, with its round.
fn keep_paying(
    world: &mut World,
    (callers, rounds): (usize, u64),
    mut before_round: impl FnMut(u64),
) -> Vec<(u64, Result<(), Error>)> {
    let (client, mut number) = (world.client(true, PATIENCE), 0);
    let mut pay = |world: &World| {
        number += 1;
        world.set(&client, &format!("a{number} b{number}"), (1, None))
    };
    let (mut calls, mut results) = (Vec::from_iter((0..callers).map(|_| pay(world))), Vec::new());
    for round in 0..rounds {
        before_round(round);
        world.pass(world.round_trip);
        for call in &mut calls {
            if let Some(result) = (&mut *call).now_or_never() {
                results.push((round, result.map(drop)));
                *call = pay(world);
            }
        }
    }
    results
}

/// The cluster can finish ten payments in each round, and stalls for the third to the fifth second.
#[test]
fn ten_times_the_capacity_keeps_most_of_it_before_and_after_a_stall() {
    let mut world = World::new();
    let room = limit(&mut world);
    world.round_trip = 10 * MILLISECOND;
    let results = keep_paying(&mut world, (16_000, 1100), |round| {
        room.set(if (300..600).contains(&round) { 0 } else { 40 });
    });
    for rounds in [0..300, 800..1100] {
        let ended = || results.iter().filter(|(round, _)| rounds.contains(round)).map(|it| &it.1);
        let committed = ended().filter(|result| result.is_ok()).count();
        assert!(committed >= 2550, "{committed} in {rounds:?}");
        let mut errors = ended().filter_map(|result| result.as_ref().err());
        assert_eq!(errors.find(|error| **error != Cause::Overloaded.into()), None);
    }
}

#[test]
fn distance_is_not_taken_for_overload() {
    for (round_trip, callers) in [(35, 1500), (50, 800), (50, 4000), (150, 1500)] {
        let mut world = World::new();
        world.round_trip = round_trip * MILLISECOND;
        let results = keep_paying(&mut world, (callers, 40), |_| ());
        assert_eq!(results.iter().find(|(_, result)| result.is_err()), None, "{round_trip} ms");
        assert!(results.len() >= 5 * callers, "{} at {round_trip} ms", results.len());
    }
}

#[test]
fn a_crowd_on_one_key_is_refused_as_overload_and_not_admitted_to_wait_for_it() {
    for crowd in [8000, 32_000] {
        let mut world = World::new();
        world.round_trip = 50 * MILLISECOND;
        let client = world.client(true, PATIENCE);
        let pay = |payer| world.set(&client, &format!("hot a{payer} b{payer}"), (1, None));
        let calls = Vec::from_iter((0..crowd).map(pay));
        let errors = calls.into_iter().filter_map(|call| world.wait(call).err());
        let timeouts = errors.filter(|error| error.kind() == ErrorKind::Timeout).count();
        assert!(timeouts <= 1536, "{timeouts} timed out, which is over three attempts' worth");
    }
}

/// How many of 1,200 payments a second reach one merchant, once other traffic has made a round take this long.
fn merchants_rate(round_trip: u64) -> usize {
    let mut world = World::new();
    let (client, mut calls, mut others) = (world.client(true, PATIENCE), Vec::new(), Vec::new());
    world.wait(world.set(&client, "a shop", (1, None))).unwrap();
    world.round_trip = round_trip * MILLISECOND;
    for number in 1..=12_000 {
        let keys = format!("a{number} b{number} c{number} d{number} shop");
        calls.push(world.set(&client, &keys, (1, None)));
        if number % 10 == 0 {
            others.push(world.set(
                &client,
                &format!("v{number} w{number} x{number} y{number} z{number}"),
                (1, None),
            ));
        }
        if number % (round_trip * 6 / 5) == 0 {
            world.pass(world.round_trip);
        }
    }
    calls.into_iter().skip(6000).filter_map(|call| world.wait(call).ok()).count() / 5
}

#[test]
fn a_merchants_payments_go_on_when_other_traffic_slows_the_rounds() {
    let [quick, slow] = [20, 80].map(merchants_rate);
    assert!(quick == 1200 && slow >= 1000, "{quick} and {slow}");
}

/// The cluster can finish five payments in each round, and ten are sent. One of those is the merchant's. The client
/// needs some seconds to learn how little the cluster does.
#[test]
fn a_merchant_loses_no_payment_while_others_overload_its_client() {
    let mut world = World::new();
    world.round_trip = 5 * MILLISECOND;
    let (client, room) = (world.client(true, PATIENCE), limit(&mut world));
    let (mut sales, mut gifts) = (Vec::new(), Vec::new());
    for round in 0..1400 {
        sales.push((round, world.set(&client, &format!("shop p{round}"), (1, None))));
        let gift =
            |it| (round, world.set(&client, &format!("a{round}/{it} b{round}/{it}"), (1, None)));
        gifts.extend((0..9).map(gift));
        room.set(20);
        world.pass(world.round_trip);
    }
    world.heal();
    let [sales, gifts] = [sales, gifts].map(|calls| {
        let late = calls.into_iter().filter(|(round, _)| *round >= 700);
        Vec::from_iter(late.filter_map(|(round, call)| world.wait(call).err().map(|_| round)))
    });
    assert!(sales.is_empty() && gifts.len() > 1500, "{sales:?} failed, and {} others", gifts.len());
}

#[test]
fn a_transaction_with_priority_passes_a_crowd_that_is_refused() {
    let mut world = World::new();
    world.round_trip = 50 * MILLISECOND;
    let client = world.client(true, PATIENCE);
    let pay = |payer| world.set(&client, &format!("hot a{payer} b{payer}"), (1, None));
    let last = Vec::from_iter((0..32_000).map(pay)).pop().unwrap();
    let (deadline, keys) = (world.deadline(), declare("hot page"));
    let (spill, _) = client.try_transactions(deadline, &keys.clone(), async move |tries| {
        let set = |_: &mut Context, all: &mut [_], _: &mut [_], _: &mut [_], _: &mut [_]| {
            all.fill(Some(Content::string(vec![2].into())));
            Poll::Ready(())
        };
        tries.transact((deadline, true), keys.into(), (set, |_| false)).await
    });
    assert!(world.wait(spill).is_ok() && world.wait(last).is_err());
}

#[test]
fn a_caller_that_can_divide_its_transaction_is_refused_in_time_to_do_so() {
    let refused = [false, true].map(|is_divisible| {
        let mut world = World::new();
        let (client, room) =
            (world.client(true, PATIENCE).divisible(is_divisible), limit(&mut world));
        let pay = |key| world.set(&client, &format!("a{key} b{key}"), (1, None));
        let calls = Vec::from_iter((0..3000).map(pay));
        for _ in 0..800 {
            room.set(4);
            world.pass(MILLISECOND);
        }
        calls.into_iter().filter_map(|call| call.now_or_never()?.err()).count()
    });
    assert!(refused[0] == 0 && refused[1] > 0, "{refused:?}");
}

/// The client's limits may be full of the attempt's own first prepares.
#[test]
fn a_lone_attempt_takes_its_usual_rounds_although_its_clients_limits_are_full() {
    let rounds = [false, true].map(|is_jammed| {
        let mut world = World::new();
        world.is_jammed = is_jammed;
        let client = world.client(true, PATIENCE);
        let (result, rounds) = world.count_rounds(world.set(&client, "a b c", (1, None)));
        result.map(|_| rounds).unwrap()
    });
    assert_eq!(rounds[0], rounds[1]);
}

#[test]
fn a_wide_transaction_that_is_held_up_keeps_no_other_from_beginning() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    world.hold(|key, ask| key == id(Space::User, b"wide0") && ask == Ask::Lock);
    let keys = Vec::from_iter((0..8000).map(|it| format!("wide{it}"))).join(" ");
    let wide = world.set(&client, &keys, (1, None));
    world.pass(50 * MILLISECOND);
    let (payment, rounds) = world.count_rounds(world.set(&client, "a b", (1, None)));
    assert!(payment.is_ok() && rounds < 10, "{payment:?} after {rounds} rounds");
    world.heal();
    world.wait(wide).unwrap();
}
