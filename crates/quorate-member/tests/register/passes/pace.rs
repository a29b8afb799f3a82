//! What repair takes of a member's time, and of its peers'. The disk's stopwatch counts 1 µs for each probe.

use quorate_member::pass::Settings;
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::State::{Copied, Final};
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::pass::{Body, Request};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::SlotSet;
use quorate_protocol::record::{Id, Key};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use super::bench::{Bench, PEERS, put, rank};
use super::quick;
use crate::samples::*;

const KEYS: u64 = 4096;

fn numbered(number: u64) -> Key {
    Key { namespace: NAMESPACE, id: Id(u128::from(number).to_le_bytes()) }
}

/// A member that must compare every key, beside peers that hold the same keys and list none.
fn comparing() -> Bench {
    let mut bench = Bench::with(0, Settings { page: 1024, repair_percent: 5, ..quick() });
    for first in (0..KEYS).step_by(256) {
        let some = batch((first..first + 256).map(|it| write(numbered(it), 5, &[], b"v")));
        (0..256).for_each(|at| bench.member.disk.store(Held::Batched(some.clone(), at), Final));
        bench.each(PEERS, |peer| peer.hold(&some, Final));
    }
    bench.each(PEERS, |peer| (peer.lists, peer.confirms) = (false, true));
    let ledger = Ledger::of_unproven_tops(Condition::Voting, ballot(6));
    bench.member.disk.ledgers.insert(NAMESPACE, (ledger, Default::default()));
    bench.start(None);
    bench.seal(PEERS, 6);
    bench
}

/// Its lookups are slower than the rest that a vain key costs its peer, and that peer keeps beginning new sessions.
#[test]
fn a_liar_that_lists_faster_than_a_voter_looks_up_does_not_starve_its_comparison() {
    let mut bench = Bench::with(0, Settings { page: 1, ..quick() });
    let held = batch((0..4).map(|it| write(numbered(it), 5, &[], b"v")));
    (0..4).for_each(|at| bench.member.disk.store(Held::Batched(held.clone(), at), Final));
    bench.each(PEERS, |peer| peer.hold(&held, Final));
    bench.peer(3).hold(&batch((4..104).map(|it| write(numbered(it), 5, &[], b"v"))), Final);
    bench.each([3], |it| (it.answers_absent, it.ends_listings, it.repeats) = (true, false, true));
    let ledger = Ledger::of_unproven_tops(Condition::Voting, ballot(6));
    bench.member.disk.ledgers.insert(NAMESPACE, (ledger, Default::default()));
    bench.start(None);
    bench.seal(PEERS, 6);
    for turn in 1..1000 {
        bench.now += 20 * MILLISECOND;
        bench.step();
        if turn % 20 == 0 {
            bench.reconnect(3);
        }
    }
    assert_eq!(bench.watermark(), ballot(6));
}

/// The time that repair takes of each turn, until the comparison has ended. Turns are `gap` apart.
fn turns(has_clients: bool, gap: Micros) -> Vec<Micros> {
    let (mut bench, mut turns) = (comparing(), Vec::new());
    while bench.watermark() < ballot(6) {
        assert!(turns.len() < 5000, "the comparison never ends");
        bench.now += gap - MILLISECOND;
        if has_clients {
            bench.member.passes.note_clients(bench.now, 0);
        }
        bench.step();
        turns.push(bench.member.disk.busy.take());
    }
    turns
}

#[test]
fn a_member_that_serves_clients_compares_in_short_turns_and_within_its_share() {
    let busiest = |has_clients: bool, length: usize| -> Micros {
        let turns = turns(has_clients, MILLISECOND);
        turns.windows(length).map(|it| it.iter().sum()).max().unwrap()
    };
    // Beginning a lookup is one step, and probes each of its keys twice.
    let step = 2 * 1024;
    assert!(busiest(false, 10) >= 2 * KEYS);
    assert!(busiest(true, 10) <= step + 1024 + 300 + 10_000 * 15 / 100);
}

#[test]
fn a_member_with_no_clients_rests_if_it_is_told_to() {
    let time = |rest| {
        let mut bench = comparing();
        bench.member.passes.set_rest(rest);
        (0..5000).find(|_| {
            bench.step();
            bench.watermark() >= ballot(6)
        })
    };
    let (unrested, rested) = (time(0).unwrap(), time(3000).unwrap());
    assert!(rested > unrested + 100, "{rested} ms against {unrested}");
}

#[test]
fn a_comparison_probes_the_index_twice_for_a_key() {
    // This disk's scan takes a probe too.
    assert!(turns(false, MILLISECOND).iter().sum::<Micros>() <= 3 * KEYS + 8);
}

#[test]
fn a_member_that_clients_keep_busy_still_repairs() {
    let working = turns(true, 30 * MILLISECOND).into_iter().filter(|it| *it > 0).count() as u64;
    assert!(working <= 3 * KEYS / 900, "{working} turns");
}

/// A peer that has left everything out is about to catch up with the lookups, and would then repeat a large page.
#[test]
fn empty_pages_of_a_listing_do_not_grow() {
    let mut bench = Bench::new();
    bench.peer(1).ends_listings = false;
    bench.run();
    let sizes = bench.peer(1).requests.iter().filter_map(|request| match request {
        Request::Pull { entries, .. } => Some(*entries as usize),
        _ => None,
    });
    assert_eq!(sizes.max(), Some(quick().page / 8));
}

#[test]
fn a_key_does_not_share_the_verdict_of_a_neighbour_unless_peers_confirm_both() {
    let (mut bench, copy) = (Bench::new(), batch([write(key(2), 5, &[], b"v")]));
    bench.seal(PEERS, 6);
    bench.each(PEERS, |peer| peer.hold(&put(5), Final));
    bench.each(PEERS, |peer| peer.hold(&copy, Copied));
    bench.each(PEERS, |peer| peer.confirms = true);
    bench.run();
    assert_eq!(bench.top(), (rank(&put(5)), Final));
    assert!(bench.member.disk.top(&key(2)).is_none());
}

#[test]
fn a_member_that_is_paused_amid_a_step_soon_serves_its_followers_again() {
    let mut bench = comparing();
    bench.ask(Request::Open(SlotSet::from_fn(|_| true)));
    bench.member.disk.pause.set(10 * SECOND);
    for _ in 0..2 {
        // Its clients stay for longer than a follower waits here.
        bench.member.passes.note_clients(bench.now + SECOND, 0);
        let reply = bench.ask(Request::Fetch(NAMESPACE, vec![numbered(1).id]));
        assert!(matches!(reply.body, Body::Writes(_)) && bench.member.disk.pause.get() == 0);
    }
}
