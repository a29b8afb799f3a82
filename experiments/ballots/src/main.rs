//! A model of one key whose every write has a ballot. README.md says how to run it.

mod calm;
mod client;
mod context;
mod expiry;
mod history;
mod horizon;
mod legacy;
mod liar;
mod lineage;
mod linearize;
mod pass;
mod promises;
mod receipts;
mod replica;
mod rng;
mod safety;
mod scenario;
#[cfg(test)]
mod scripts;
mod signed;
mod storm;
mod survival;
mod tally;
mod variant;
mod world;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::thread;

use calm::Calm;
use context::trace;
use scenario::{Plot, SCENARIOS, Scenario};
use storm::Storm;
use variant::{FIRST_MUTATION, VARIANTS, Variant};
use world::World;

/// How often each thing happened, and the first seed in which it did.
type Totals = BTreeMap<&'static str, (u64, u64)>;

fn is_failure(finding: &str) -> bool {
    finding.starts_with("WRONG") || finding.starts_with("STALL")
}

fn scenario(seed: u64) -> Scenario {
    SCENARIOS[seed as usize % SCENARIOS.len()]
}

fn run(variant: Variant, f: usize, seed: u64, is_traced: bool) -> Vec<&'static str> {
    let mut world = World::new(variant, f, seed, is_traced);
    let mut plot = Plot::new(scenario(seed), &mut world);
    trace!(world.cx, "{:?}, with {} honest members", plot.scenario, world.honest);
    Storm::blow(&mut world, &mut plot);
    let survival =
        if plot.scenario == Scenario::Theft { Ok(()) } else { survival::check(&mut world) };
    let liveness = Calm { world: &mut world, plot: &mut plot }.check();
    let verdict = if plot.is_restored_in_place {
        liveness
    } else {
        safety::check(&plot, &world.cx).and(liveness)
    };
    world.cx.count(survival.and(verdict).err().unwrap_or("clean histories"));
    world.cx.counted
}

fn add(totals: &mut Totals, finding: &'static str, (count, seed): (u64, u64)) {
    let total = totals.entry(finding).or_insert((0, seed));
    *total = (total.0 + count, total.1.min(seed));
}

fn run_all(variant: Variant, f: usize, seeds: impl Iterator<Item = u64> + Clone + Sync) -> Totals {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let share = |index| {
        let mut totals = Totals::new();
        for seed in seeds.clone().filter(|seed| *seed as usize / SCENARIOS.len() % threads == index)
        {
            run(variant, f, seed, false)
                .into_iter()
                .for_each(|finding| add(&mut totals, finding, (1, seed)));
        }
        totals
    };
    let mut totals = Totals::new();
    thread::scope(|scope| {
        for worker in Vec::from_iter((0..threads).map(|index| scope.spawn(move || share(index)))) {
            worker
                .join()
                .expect("no panic")
                .into_iter()
                .for_each(|(finding, total)| add(&mut totals, finding, total));
        }
    });
    totals
}

fn first_failure(variant: Variant, f: usize, end: u64) -> Option<(u64, &'static str)> {
    const CHUNK: u64 = 2000;
    (0..end.div_ceil(CHUNK)).find_map(|chunk| {
        let totals = run_all(variant, f, chunk * CHUNK..(chunk + 1) * CHUNK);
        totals
            .into_iter()
            .filter(|(finding, _)| is_failure(finding))
            .map(|(finding, (_, seed))| (seed, finding))
            .min()
    })
}

/// An empty list names everything.
fn is_named(thing: impl Debug, names: &[&str]) -> bool {
    names.is_empty() || names.contains(&format!("{thing:?}").as_str())
}

fn main() {
    let words = Vec::from_iter(std::env::args().skip(1));
    let number = |word: &str| word.parse::<u64>().expect("a number");
    let variant =
        |name: &str| *VARIANTS.iter().find(|it| is_named(it, &[name])).expect("a variant's name");
    match Vec::from_iter(words.iter().map(String::as_str))[..] {
        ["run", name, f, first, end, ref scenarios @ ..] => {
            let seeds =
                (number(first)..number(end)).filter(|&seed| is_named(scenario(seed), scenarios));
            for (finding, (count, seed)) in run_all(variant(name), number(f) as usize, seeds) {
                println!("{count:10} {finding}, first at seed {seed}");
            }
        }
        ["mutations", f, end, ref names @ ..] => {
            for &variant in VARIANTS[FIRST_MUTATION..].iter().filter(|it| is_named(it, names)) {
                match first_failure(variant, number(f) as usize, number(end)) {
                    Some((seed, finding)) => {
                        println!("{variant:?} fails at seed {seed}. {finding}")
                    }
                    None => println!("{variant:?} SURVIVES"),
                }
            }
        }
        ["trace", name, f, seed] => {
            println!("{:?}", run(variant(name), number(f) as usize, number(seed), true).last())
        }
        _ => panic!("the usage is at the top of main.rs"),
    }
}
