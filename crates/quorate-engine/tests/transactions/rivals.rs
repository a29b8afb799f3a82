//! How long attempts wait for the keys that other clients have.

use futures_util::FutureExt;
use quorate_engine::composite::PATIENCE;
use quorate_engine::envelope::{Content, Space};
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::world::{Ask, World, declare, id, put};

#[test]
fn a_member_whose_key_a_rival_has_holds_up_no_other() {
    // The rival has the key's turn, or has locked it.
    for held in [Ask::Lock, Ask::Commit] {
        let mut world = World::new();
        let (home, rival) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
        world.wait(world.set(&home, "shop", (1, None))).unwrap();
        let mut record = None;
        world.hold(move |key, ask| ask == held && *record.get_or_insert(key) == key);
        let slow = world.set(&rival, "payer0", (2, None));
        world.pass(10 * MILLISECOND);
        let pay = |payer| world.set(&home, &format!("shop payer{payer}"), (3, None));
        let (mut calls, began) = (Vec::from_iter((0..10).map(pay)), world.time);
        calls.drain(1..).for_each(|call| _ = world.wait(call).unwrap());
        assert!(world.time - began <= 5 * MILLISECOND, "{held:?}: {}", world.time - began);
        world.heal();
        world.wait(slow).unwrap();
        world.wait(calls.remove(0)).unwrap();
        world.pass(SECOND);
        assert_eq!(world.stored("payer0"), Some(Content::string(vec![3])));
    }
}

#[test]
fn a_member_whose_key_always_has_a_rival_commits() {
    let mut world = World::new();
    let (home, rival) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
    let (mut call, mut has_ended) = (None, false);
    for round in 0..200 {
        drop(world.set(&rival, "supplier", (1, None)));
        (0..3).for_each(|it| drop(world.set(&home, &format!("shop p{round}/{it}"), (2, None))));
        if round == 20 {
            call = Some(world.set(&home, "shop supplier", (3, None)));
        }
        world.pass(MILLISECOND);
        has_ended |= call.as_mut().and_then(|it| it.now_or_never()).is_some_and(|it| it.is_ok());
        call.take_if(|_| has_ended);
    }
    assert!(has_ended);
}

/// The keys of its later waves have rivals too, but it has yet to ask for those.
#[test]
fn an_attempt_that_reads_in_waves_waits_for_its_rivals() {
    let mut world = World::new();
    let (home, rival) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
    let (home, names) = (home.holding_at_most(32 << 20), (0..17).map(|it| format!("z{it}")));
    let many = Vec::from_iter(names.clone()).join(" ");
    world.hold(|_, ask| ask == Ask::Lock);
    let mut calls = vec![world.set(&rival, &many, (1, None))];
    world.pass(10 * MILLISECOND);
    names.for_each(|name| world.start(0, &name, put(&name, vec![2], None)));
    calls.extend((0..20).map(|_| world.set(&home, "a", (3, None))));
    calls.push(world.set(&home, &format!("a {many}"), (4, None)));
    world.pass(10 * MILLISECOND);
    world.heal();
    calls.into_iter().for_each(|call| _ = world.wait(call).unwrap());
}

/// Each of four homes has a merchant, and all draw on 5,000 payers, 2,000 times a second. A round takes 40 ms.
#[test]
fn homes_that_share_their_payers_keep_up() {
    let mut world = World::new();
    world.round_trip = 40 * MILLISECOND;
    let homes = [(); 4].map(|()| world.client(true, PATIENCE));
    let (mut calls, mut waits, mut payer) = (Vec::new(), Vec::new(), 1_u64);
    for round in 0..200 {
        for payment in (0..80).filter(|_| round < 150) {
            payer = payer.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let keys = declare(&format!("shop{} p{}", payment % 4, (payer >> 33) % 5000));
            let pay = |all: &mut [_]| all.fill(Some(Content::string(vec![1])));
            let call = homes[payment % 4].transact_declared(world.deadline(), keys, pay);
            calls.push((world.time, call));
        }
        world.pass(world.round_trip);
        calls.retain_mut(|(began, call)| {
            let wait = |ended: Result<_, _>| ended.map_or(u64::MAX, |_| world.time - *began);
            call.now_or_never().map(|ended| waits.push(wait(ended) / world.round_trip)).is_none()
        });
    }
    waits.sort_unstable();
    let rounds = [50, 90, 99, 100].map(|share| waits[(waits.len() - 1) * share / 100]);
    assert!(calls.is_empty() && rounds[1] <= 7 && rounds[3] < 30, "{rounds:?}");
}

/// The rival keeps `held` locked, and is too patient to be aborted. The wide member is like the spill of a list.
#[test]
fn a_member_whose_key_is_always_held_fails_alone() {
    for width in [1, 30] {
        let mut world = World::new();
        world.round_trip = 20 * MILLISECOND;
        let (home, rival) = (world.client(true, PATIENCE), world.client(true, 20 * PATIENCE));
        let (home, mut record) = (home.holding_at_most(32 << 20), None);
        world.hold(move |key, ask| ask == Ask::Commit && *record.get_or_insert(key) == key);
        let fill = |all: &mut [_]| all.fill(Some(Content::string(vec![1])));
        let _holder = rival.transact_declared(world.time + 10 * SECOND, declare("held"), fill);
        world.pass(10 * world.round_trip);
        let pages = Vec::from_iter((0..width).map(|it| format!("page{it}"))).join(" ");
        let waits = world.load(100, |world, round| {
            let payers = (0..20).map(|it| format!("p{round}/{it}"));
            let others = payers.chain((round == 10).then(|| format!("held {pages}")));
            others.map(|keys| world.set(&home, &format!("shop {keys}"), (2, None))).collect()
        });
        assert!(matches!(waits[..], [.., ..20, u64::MAX]), "{width}: {:?}", &waits[1990..]);
    }
}

/// The owner's prepare of `a` waits behind an update of its own client. So it gets the turn at `b`, and its rival that at `a`.
fn rounds_of_a_circle(have_met: bool) -> u64 {
    let mut world = World::new();
    let (owner, rival) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
    let mut calls = Vec::new();
    for client in [&rival, &owner] {
        calls.push(world.set(client, "b", (1, None)));
        world.pass(if have_met { MILLISECOND } else { 3 * SECOND });
    }
    calls.drain(..).for_each(|call| _ = world.wait(call).unwrap());
    world.pass(50 * MILLISECOND);
    world.hold(|key, ask| ask == Ask::Write && key == id(Space::User, b"a"));
    world.start(0, "a", put("a", vec![1], None));
    // This uses up the promise that the owner has kept, with which it would need no turn.
    world.start(0, "b", put("b", vec![1], None));
    world.pass(4 * MILLISECOND);
    for client in [&owner, &rival] {
        calls.push(world.set(client, "a b", (2, None)));
        world.pass(4 * MILLISECOND);
    }
    world.heal();
    let (ended, rounds) = world.count_rounds(futures_util::future::try_join_all(calls));
    assert!(ended.is_ok());
    rounds
}

#[test]
fn updates_and_transactions_of_one_key_do_not_wait_in_a_circle() {
    let rounds = rounds_of_a_circle(true);
    assert!(rounds < 50, "{rounds}");
}

#[test]
fn clients_that_have_not_met_do_not_wait_in_a_circle() {
    assert!(rounds_of_a_circle(false) < 50, "they waited for a turn to lapse");
}

/// The owner waits some rounds for the first of its 20 busy keys. Meanwhile a rival asks for the last.
#[test]
fn an_attempt_with_many_busy_keys_keeps_its_turns_while_one_is_late() {
    let mut world = World::new();
    let (owner, rival) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
    let mut names = Vec::from_iter((0..20).map(|it| format!("k{it}")));
    names.sort_by_key(|name| id(Space::User, name.as_bytes()));
    let (all, first) = (names.join(" "), id(Space::User, names[0].as_bytes()));
    let meeting = [&rival, &owner].map(|client| {
        let call = world.set(client, &all, (1, None));
        world.pass(MILLISECOND);
        call
    });
    world.wait(futures_util::future::try_join_all(meeting)).unwrap();
    world.pass(50 * MILLISECOND);
    // This uses up the promises that the owner has kept.
    names.iter().for_each(|name| world.start(0, name, put(name, vec![1], None)));
    world.pass(50 * MILLISECOND);
    world.hold(move |key, ask| ask == Ask::Lock && key == first);
    let calls = [(&rival, &names[0], 2), (&owner, &all, 3), (&rival, &names[19], 4)].map(
        |(client, keys, value)| {
            let call = world.set(client, keys, (value, None));
            world.pass(3 * MILLISECOND);
            call
        },
    );
    world.heal();
    world.wait(futures_util::future::try_join_all(calls)).unwrap();
    world.pass(SECOND);
    assert_eq!(world.stored(&names[19]), Some(Content::string(vec![4])), "the rival went first");
}

/// The owner has locked `b` and lost its turn at `a`. The rival keeps that while it waits at `b`.
#[test]
fn an_attempt_does_not_wait_with_its_intents_for_a_rival_that_waits_at_those() {
    let mut world = World::new();
    let (owner, rival) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
    world.wait(world.set(&rival, "warm", (1, None))).unwrap();
    world.hold(|key, ask| ask == Ask::Lock && key == id(Space::User, b"a"));
    let first = world.set(&owner, "a b", (1, None));
    world.pass(3 * MILLISECOND);
    assert!(world.is_locked("b"));
    world.registers.end_turn(id(Space::User, b"a"));
    let second = world.set(&rival, "a b", (2, None));
    world.pass(2 * MILLISECOND);
    world.heal();
    let (ended, rounds) = world.count_rounds(futures_util::future::try_join(first, second));
    assert!(ended.is_ok() && rounds < 50, "{rounds}");
}
