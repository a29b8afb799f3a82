//! What catching up costs, in bytes on the returning member's sessions. `QUORATE_KEYS` sets the size.

use quorate_member::acceptor::CheckedBatch;
use quorate_member::pass::{Settings, Stored};
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::votes::{BatchVotes, Bitmap, acceptance};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::record::{Id, Key, Namespace};
use quorate_protocol::time::{MILLISECOND, SECOND};
use rand::RngExt;

use crate::group::{Conduct, Group, Manner, Request};
use crate::samples::*;

/// Ten members, of which three treat their followers in this manner.
fn group(liars: Option<Manner>) -> Group {
    let conducts = Vec::from_iter(liars.iter().flat_map(|_| [Conduct::Agreeable; 3]));
    let mut group = Group::new(2, 3, &conducts, 1, Settings::default());
    liars.into_iter().for_each(|manner| group.set_manner(manner));
    group.run_for(SECOND);
    group
}

/// Sends batches of this size to the members from `first` on. Returns the bytes of their writes with their proofs.
fn load(group: &mut Group, first: usize, size: usize) -> usize {
    let keys: usize = std::env::var("QUORATE_KEYS").map_or(4096, |keys| keys.parse().unwrap());
    let mut bytes = 0;
    for number in 0..keys / size {
        let (now, rng) = (group.now, &mut group.rng);
        let new =
            |_| write(Key { namespace: NAMESPACE, id: Id(rng.random()) }, now, &[], &[7; 240]);
        let batch: CheckedBatch = batch((0..size).map(new));
        bytes += (0..size)
            .map(|it| 16 + encode(&Held::Batched(batch.clone(), it).signed()).len())
            .sum::<usize>();
        group.signed.add(1, &batch);
        let ceiling = (number % 128 == 0).then(|| ceiling(NAMESPACE, ballot(now + SECOND), now));
        for node in first..group.members.len() {
            let requests = ceiling
                .clone()
                .map(Request::Ceiling)
                .into_iter()
                .chain([Request::Batch(batch.clone())]);
            requests.for_each(|request| group.member_mut(node).handle(now, u64::MAX, request));
            group.poll_member(node);
        }
        group.run_for(2 * MILLISECOND);
        forward_liars_votes(group, first, &batch);
    }
    group.run_for(13 * SECOND);
    bytes
}

fn forward_liars_votes(group: &mut Group, first: usize, batch: &CheckedBatch) {
    let (root, all, now) = (batch.root(), Bitmap::all(batch.writes().len()), group.now);
    let vote = |node| (all, vote_by(&server(node), node, 1, &[1; 10], acceptance(&root)));
    let hiding = group.liars.iter().filter(|liar| liar.peer.manner == Manner::Hiding);
    let votes = BatchVotes { root, epoch: 1, votes: hiding.map(|liar| vote(liar.node)).collect() };
    for node in first..group.members.len() {
        group.member_mut(node).handle(now, u64::MAX, Request::Votes(votes.clone()));
        group.poll_member(node);
    }
}

fn catch_up(liars: Option<Manner>, is_lost: bool, has_horizon: bool) -> f64 {
    let mut group = group(liars);
    group.cut_off(0);
    let bytes = load(&mut group, 1, 16);
    if has_horizon {
        let first = group.hurry();
        assert!(
            group.run_until(60 * SECOND, |group| group.member(1).bounds().horizon.ballot >= first)
        );
    }
    group.peer_bytes.insert(0, 0);
    let (began, wall) = (group.now, std::time::Instant::now());
    group.heal();
    group.announce();
    if is_lost {
        group.lose_disk(0);
    }
    let goal = group.member(1).bounds().watermark;
    let is_done =
        |group: &Group| group.member(0).votes() && group.member(0).bounds().watermark >= goal;
    assert!(group.run_until(600 * SECOND, is_done));
    let (own, peer) = (&group.member(0).disk, &group.member(1).disk);
    assert!(
        peer.tops()
            .all(|(write, _)| own.top(write.key()).is_some_and(|it| it.0.rank() == write.rank()))
    );
    let (ratio, keys) = (group.peer_bytes[&0] as f64 / bytes as f64, own.tops().count());
    println!(
        "{liars:?}, lost {is_lost}, horizon {has_horizon}: {ratio:.2} times {} B for each of {keys} keys, in {} virtual ms and {:?}",
        bytes / keys,
        (group.now - began) / MILLISECOND,
        wall.elapsed(),
    );
    ratio
}

#[test]
fn catching_up_takes_at_most_1_9_times_the_bytes() {
    for (liars, is_lost) in [None, Some(Manner::Flattering), Some(Manner::Hiding)]
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        assert!(catch_up(liars, is_lost, is_lost) <= 1.9);
    }
}

#[test]
fn a_comparison_takes_one_more_lookup_of_each_key() {
    assert!(catch_up(None, false, true) <= 1.9);
}

#[test]
fn steady_writes_cost_bytes_for_each_batch() {
    let mut group = group(None);
    group.peer_bytes.insert(0, 0);
    load(&mut group, 0, 64);
    let busy = group.peer_bytes.insert(0, 0).unwrap();
    let (keys, lasted) = (group.member(0).disk.tops().count(), group.now - SECOND - SECOND);
    group.run_for(lasted);
    let idle = group.peer_bytes[&0];
    println!(
        "{} B a write, and {} B/s when idle",
        (busy - idle) / keys,
        idle as u64 * SECOND / lasted
    );
    assert!((busy - idle) / keys <= 12 && group.member(0).acceptor().open_writes() == 0);
}

/// Each member opens them at its own time.
fn with_namespaces(count: u64) -> (Group, Vec<Namespace>) {
    let names = Vec::from_iter((0..count).map(|number| Namespace(number.to_be_bytes())));
    let mut group = Group::new(2, 1, &[], 1, Settings::default());
    for node in 0..4 {
        let (now, member) = (group.now, group.member_mut(node));
        for name in &names {
            let stored = Stored {
                ledger: Ledger::new(Condition::Voting),
                certificates: Default::default(),
                open: Vec::new(),
            };
            member.passes.open(now, &member.disk, *name, stored);
        }
        group.run_for(SECOND);
    }
    (group, names)
}

/// Starting a pass over allocates, so allocations stand for time here.
#[test]
fn a_restore_of_every_namespace_costs_each_the_same() {
    let each = |count| {
        let (mut group, names) = with_namespaces(count);
        let passes = &mut group.member_mut(0).passes;
        let restore = || names.iter().for_each(|it| passes.restore(it, Era(2), Ballot::ZERO));
        allocation_counter::measure(restore).count_total / count
    };
    let (few, many) = (each(20), each(200));
    assert!(many < 2 * few, "{many} allocations each, against {few}");
}

/// They are more than one page can report.
#[test]
fn many_namespaces_share_the_sessions() {
    let count: u64 = std::env::var("QUORATE_NAMESPACES").map_or(600, |it| it.parse().unwrap());
    let (mut group, names) = with_namespaces(count);
    group.cut_off(0);
    let now = group.now;
    for &namespace in &names {
        let (batch, ceiling) = (
            batch([write(Key { namespace, ..key(1) }, 10, &[], b"v")]),
            ceiling(namespace, ballot(20), now),
        );
        for member in &mut group.members[1..] {
            member.handle(now, u64::MAX, Request::Ceiling(ceiling.clone()));
            member.passes.acceptor_mut(&namespace).unwrap().accept(
                now,
                None,
                &batch,
                Bitmap::all(1),
            );
        }
    }
    group.run_for(13 * SECOND);
    group.heal();
    let (began, wall) = (group.now, std::time::Instant::now());
    let has_caught_up = |group: &Group| {
        let passes = || group.members.iter().map(|member| &member.passes);
        names.iter().all(|name| passes().all(|it| it.bounds(name).unwrap().watermark == ballot(20)))
    };
    assert!(group.run_until(60 * SECOND, has_caught_up));
    assert_eq!((group.member(0).disk.tops().count(), group.offers.len()), (names.len(), 0));
    println!(
        "{count} namespaces in {} virtual ms and {:?}",
        (group.now - began) / MILLISECOND,
        wall.elapsed()
    );
    group.run_for(15 * SECOND);
    let wall = std::time::Instant::now();
    group.run_for(60 * SECOND);
    println!("an idle minute of four members took {:?}", wall.elapsed());
}

/// Each of its nine peers lists every live write too, until the listing reaches the end of that peer's feed.
#[test]
fn listings_gain_on_live_writes() {
    let mut group = Group::new(2, 3, &[], 1, Settings { page: 32, ..Settings::default() });
    group.run_for(SECOND);
    group.cut_off(0);
    for step in 0..1500 {
        let (now, rng) = (group.now, &mut group.rng);
        let new = |_| write(Key { namespace: NAMESPACE, id: Id(rng.random()) }, now, &[], &[]);
        let batch: CheckedBatch = batch((0..24).map(new));
        group.signed.add(1, &batch);
        let ceiling = (step % 50 == 0).then(|| ceiling(NAMESPACE, ballot(now + SECOND), now));
        for node in 0..group.members.len() {
            for request in ceiling
                .clone()
                .map(Request::Ceiling)
                .into_iter()
                .chain([Request::Batch(batch.clone())])
            {
                group.member_mut(node).handle(now, u64::MAX, request);
            }
            group.poll_member(node);
        }
        group.run_for(10 * MILLISECOND);
        if step == 100 {
            group.heal();
            group.announce();
        }
    }
    assert!(group.member(0).bounds().watermark >= ballot(3 * SECOND));
}
