//! Random mixes of load and faults under the proposed rules, in search of stalls and wrong answers.

use super::scenario::{LEASE, Liars, Load, Mishap, Scenario};
use super::world;
use crate::agenda::{MILLISECOND, SECOND};
use crate::network::{FSYNC, NETWORKS};
use crate::rng::Rng;

const SEEDS: u64 = 2_000;

pub fn storm() {
    let (mut saved, mut gets, mut unknown, mut stalled) = (0, 0, 0, 0);
    for scenario in (0..SEEDS).map(draw) {
        let ledger = world::run(scenario);
        saved += ledger.saved.count();
        gets += ledger.gets.count();
        unknown += ledger.unknown;
        let longest = ledger.saved.percentile(100).max((ledger.oldest_write / MILLISECOND) as f64);
        if longest > patience(scenario) {
            stalled += 1;
            println!("a write took {longest:.0} ms in {scenario:?}");
        }
    }
    println!(
        "{SEEDS} runs: {saved} saved, {gets} gets, {unknown} unknown, {stalled} runs with a stall"
    );
}

/// In milliseconds: two tours of the line, ten more turns and two leases.
fn patience(scenario: Scenario) -> f64 {
    let turn = scenario.network.round_trip * (5 + 4 * scenario.lag) / 4 + FSYNC;
    (((2 * scenario.writers as u64 + 10) * turn + 2 * LEASE) / MILLISECOND) as f64
}

fn draw(seed: u64) -> Scenario {
    let mut rng = Rng::new(seed);
    let (network, writers) = (rng.pick(NETWORKS), rng.pick([1, 2, 3, 8, 20, 64]));
    Scenario {
        seed,
        liars: rng.pick(Liars::ALL),
        lag: rng.below(3),
        mishap: rng.pick(Mishap::ALL),
        load: Load::Steady { pause: rng.below(3) * writers as u64 * network.round_trip },
        is_blind: rng.chance(0.25),
        readers: 1,
        duration: 2 * SECOND + 600 * network.round_trip,
        ..Scenario::new(network, writers)
    }
}
