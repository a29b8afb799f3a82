//! Random calls among liars, restarts, lost sessions, crashed clients and wrong clocks.
//!
//! `QUORATE_SEEDS=FIRST..END` runs other seeds, and `QUORATE_TRACE=1` prints every message.

use quorate_member::acceptor::{Acceptor, Settings};
use quorate_member::pass;
use quorate_protocol::time::{MILLISECOND, SECOND};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::group::history::{Call, Ending};
use crate::group::{Conduct, Group, Network};

const KEYS: u8 = 2;

fn group(seed: u64, faults: usize) -> Group {
    let mut rng = rand::rngs::ChaCha12Rng::seed_from_u64(!seed);
    let conduct = *[Conduct::Agreeable, Conduct::Agreeable, Conduct::Mixed, Conduct::Silent]
        .choose(&mut rng)
        .unwrap();
    let liars = vec![conduct; if rng.random_bool(0.85) { faults } else { 0 }];
    let tight = Settings {
        minimum_lag: 300 * MILLISECOND,
        longest_turn: SECOND,
        memory: SECOND,
        ..Settings::default()
    };
    let settings =
        *[Settings::default(), tight, Settings { shortest_turn: 5 * MILLISECOND, ..tight }]
            .choose(&mut rng)
            .unwrap();
    let settings = pass::Settings { acceptor: settings, ..pass::Settings::default() };
    let mut group = Group::new(seed, faults, &liars, rng.random_range(2..=5), settings);
    let (jitter, stalls) =
        (*[600, 20_000].choose(&mut rng).unwrap(), *[0.0, 0.01, 0.05].choose(&mut rng).unwrap());
    group.network = Network {
        least_delay: 100,
        jitter,
        stalls,
        fsync: *[1000, 30_000].choose(&mut rng).unwrap(),
    };
    for client in &mut group.clients {
        client.lead = *[0, 0, 0, -900_000, 20_000, 3_600_000_000].choose(&mut rng).unwrap();
        client.keeps_promises = rng.random_bool(0.7);
    }
    group
}

fn storm(group: &mut Group) {
    let pause = *[2, 20, 200].choose(&mut group.rng).unwrap() * MILLISECOND;
    for new in 1..=80 {
        let client = group.rng.random_range(0..group.clients.len());
        let (key, member) =
            (group.rng.random_range(0..KEYS), group.rng.random_range(0..group.members.len()));
        let written = group
            .history
            .entries
            .iter()
            .rev()
            .filter(|it| it.key == key)
            .filter_map(|it| it.call.effect(0));
        let old = written.take(2).last().unwrap_or(0);
        let calls = [
            Call::Read,
            Call::Get,
            Call::Get,
            Call::Put(new),
            Call::Put(new),
            Call::Exchange(new),
            Call::Exchange(new),
            Call::Swap(old, new),
            Call::Settle,
            Call::Put(0),
        ];
        let (call, keeps_commit) = (*calls.choose(&mut group.rng).unwrap(), group.rng.random());
        match group.rng.random_range(0..100) {
            0..3 => group.restart(member, keeps_commit),
            3..12 => group.reset(client, member),
            12..16 => group.crash(client),
            _ => drop(group.call(client, key, call)),
        }
        let pause = group.rng.random_range(0..pause);
        group.run_for(pause);
    }
}

fn run(seed: u64, faults: usize) -> Group {
    let mut group = group(seed, faults);
    storm(&mut group);
    group.network = Network::CALM;
    if seed.is_multiple_of(2) {
        group.liars.iter_mut().for_each(|liar| liar.conduct = Conduct::Silent);
    }
    group.run_for(5 * SECOND);
    // Only a read-only get may have to wait for a writer.
    group.clients.push(crate::group::Client::new(group.clients.len(), group.map.clone()));
    group.liars.iter_mut().for_each(|liar| liar.conduct = Conduct::Silent);
    for call in [Call::Settle, Call::Read] {
        (0..KEYS).for_each(|key| assert!(group.call(group.clients.len() - 1, key, call)));
        assert!(
            group.run_until_idle(10 * SECOND),
            "seed {seed}: calls stall: {:?}",
            group.history.entries.iter().filter(|it| it.end.is_none()).collect::<Vec<_>>()
        );
    }
    if let Some(key) = group.history.broken_key() {
        panic!(
            "seed {seed}: {:?}",
            group.history.entries.iter().filter(|it| it.key == key).collect::<Vec<_>>()
        );
    }
    let is_at_rest =
        |it: &Acceptor| it.backlog() == it.open_writes() && it.minimum() == it.ceiling();
    let are_at_rest = |group: &Group| group.members.iter().all(|it| is_at_rest(it.acceptor()));
    assert!(group.run_until(100 * SECOND, are_at_rest), "seed {seed}");
    group
}

pub fn seeds(usual: u64) -> std::ops::Range<u64> {
    let given = std::env::var("QUORATE_SEEDS").ok();
    let given = given
        .as_ref()
        .and_then(|it| it.split_once(".."))
        .map(|(a, b)| a.parse().unwrap()..b.parse().unwrap());
    given.unwrap_or(0..usual)
}

fn sweep(faults: usize, usual: u64) {
    let (mut calls, mut unknown, mut absorbed, mut preempted) = (0, 0, 0, 0);
    for seed in seeds(usual) {
        let history = run(seed, faults).history;
        calls += history.entries.len();
        unknown += history
            .entries
            .iter()
            .filter(|it| it.rounds > 0 && it.end.unwrap().1 == Ending::Unknown)
            .count();
        absorbed += history.count(Ending::Absorbed);
        preempted += history
            .entries
            .iter()
            .filter(|it| it.call.effect(0).is_some() && it.rounds > 1)
            .count();
    }
    println!(
        "f = {faults}: {calls} calls, {preempted} with several ballots, {absorbed} absorbed, {unknown} unknown"
    );
}

#[test]
fn four_members_are_linearizable() {
    sweep(1, 600);
}

#[test]
fn seven_members_are_linearizable() {
    sweep(2, 100);
}

#[test]
fn ten_members_are_linearizable() {
    sweep(3, 50);
}
