//! A model of repair over many keys, batch by batch. README.md says how to run it.

mod check;
mod costs;
mod feed;
mod formats;
mod liar;
mod lookup;
mod mutation;
mod pass;
mod random;
mod replica;
mod scripts;
mod store;
mod storm;
mod tally;
mod world;
mod writer;

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::Mutex;
use std::thread;

use check::Violation;
use mutation::{Mutation, UNSOUND};
use storm::Storm;

#[derive(Default)]
struct Report {
    failing_seeds: BTreeMap<Violation, Vec<u64>>,
    totals: BTreeMap<&'static str, usize>,
}

impl Report {
    fn of(seeds: Range<u64>, mutation: Option<Mutation>) -> Self {
        let (report, threads) =
            (Mutex::new(Self::default()), thread::available_parallelism().map_or(1, usize::from));
        let work = |first| {
            for seed in seeds.clone().skip(first).step_by(threads) {
                let storm = Storm::run(seed, mutation);
                report.lock().expect("no run panics").add(seed, storm);
            }
        };
        thread::scope(|scope| {
            (0..threads).for_each(|first| drop(scope.spawn(move || work(first))))
        });
        report.into_inner().expect("no run panics")
    }

    fn add(&mut self, seed: u64, Storm { world, violations, .. }: Storm) {
        violations.into_iter().for_each(|it| self.failing_seeds.entry(it).or_default().push(seed));
        let meter = world.cx.meter;
        let counts = [
            ("saved writes", world.saved_writes),
            ("identity writes", meter.identity_writes),
            ("drops", meter.drops),
            ("merges", meter.merges),
            ("comparisons", meter.comparisons),
        ];
        counts.into_iter().for_each(|(name, count)| *self.totals.entry(name).or_default() += count);
    }

    fn print_failures(&self) {
        for (violation, seeds) in &self.failing_seeds {
            println!(
                "    {violation:?} in {} runs, from seed {}",
                seeds.len(),
                seeds.iter().min().unwrap_or(&0)
            );
        }
    }
}

fn check(seeds: u64, variant: Option<Mutation>) -> bool {
    let report = Report::of(0..seeds, variant);
    println!("{seeds} runs: {:?}", report.totals);
    report.print_failures();
    let scripted = scripts::run(variant);
    println!("Scripts: {scripted:?}");
    report.failing_seeds.is_empty() && scripted.is_ok()
}

fn is_caught(mutation: Mutation, seeds: u64) -> bool {
    const CHUNK: u64 = 2000;
    if let Err(violation) = scripts::run(Some(mutation)) {
        println!("{mutation:?} is caught\n    {violation:?} in a script");
        return true;
    }
    let mut reports = (0..seeds.div_ceil(CHUNK))
        .map(|it| Report::of(it * CHUNK..(it + 1) * CHUNK, Some(mutation)));
    let failed = reports.find(|report| !report.failing_seeds.is_empty());
    println!("{mutation:?} {}", if failed.is_some() { "is caught" } else { "SURVIVES" });
    failed.inspect(Report::print_failures).is_some()
}

fn main() -> ExitCode {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let seeds = arguments.get(1).map_or(Ok(20_000), |it| it.parse());
    let has_passed = match (arguments.first().map(String::as_str), seeds) {
        (Some("check"), Ok(seeds)) => check(seeds, None),
        (Some("as-built"), Ok(seeds)) => check(seeds, Some(Mutation::NoOpeningReceipts)),
        (Some("mutants"), Ok(seeds)) => {
            UNSOUND.iter().filter(|&&it| !is_caught(it, seeds)).count() == 0
        }
        (Some("costs"), _) => {
            costs::print();
            true
        }
        _ => {
            eprintln!("usage: passes check [SEEDS] | as-built [SEEDS] | mutants [SEEDS] | costs");
            false
        }
    };
    ExitCode::from(u8::from(!has_passed))
}
