//! A deterministic simulator that runs the real client and replica under a seed and virtual time.
//!
//! A run starts a cluster, batters it within the threat model while users work on a few keys, lets
//! it recover, and judges what happened. The seed decides everything, so a failure replays.

mod accomplice;
mod audits;
mod bank;
mod bounds;
mod capacity;
mod careless;
mod command;
mod directed;
mod disk;
mod env;
mod liars;
mod lister;
mod nemesis;
mod network;
mod operator;
mod oracle;
mod orphans;
mod owner;
mod plan;
mod readers;
mod restore;
mod run;
mod server;
mod space;
mod stage;
mod tenant;
#[cfg(test)]
mod tests;
mod thief;
mod trace;
pub mod trial;
mod upgrade;
mod user;
mod values;
mod visits;
mod world;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use rayon::prelude::*;

pub use self::command::Args;
use self::directed::{SCHEDULES, Schedule};
pub use self::env::Coverage;
use self::env::Env;
pub use self::oracle::{Check, Finding};
use self::plan::Plan;
use self::world::World;

/// A directed schedule runs under this many seeds, which choose its delays and keys.
const VARIATIONS: u64 = 8;

/// What a seed does not decide.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// f. By default it is mostly 1, and sometimes 2 or 3.
    pub faults: Option<u8>,
    /// Whether to print all that happens.
    pub trace: bool,
    /// Whether eras begin: the owner locks out a thief whom the liars help, or a group is restored.
    pub eras: bool,
    /// Whether to run only transactions, on a model of the cluster.
    pub model: bool,
}

/// How one run went.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Run {
    /// The first check that failed.
    pub finding: Option<Finding>,
    /// What happened, and how often.
    pub coverage: Coverage,
    /// A hash of the whole schedule.
    pub digest: u64,
}

/// Runs one seed.
pub fn run(seed: u64, options: Options) -> Run {
    if options.model {
        return bank::model::run(seed, options.trace);
    }
    let draw = if options.eras { Plan::draw_with_eras } else { Plan::draw };
    let plan = |env: &mut Env| draw(env, options.faults);
    simulate(seed, options.trace, plan, World::storm)
}

/// The names of the directed schedules.
pub fn schedules() -> impl Iterator<Item = &'static str> {
    SCHEDULES.iter().map(|schedule| schedule.name)
}

/// Runs the directed schedules, or the one named, prints each failure, and returns how many failed. It starts no
/// more after `max_failures`.
pub fn run_directed(only: Option<&str>, trace: bool, max_failures: usize) -> usize {
    let picked = SCHEDULES.iter().filter(|schedule| only.is_none_or(|only| only == schedule.name));
    let fails = |schedule: &&Schedule| {
        let finding = run_schedule(schedule, trace);
        finding.inspect(|finding| println!("schedule {}: {finding}", schedule.name)).is_some()
    };
    Vec::from_iter(picked).into_par_iter().filter(fails).take_any(max_failures).count()
}

fn run_schedule(Schedule { faults, play, .. }: &Schedule, trace: bool) -> Option<Finding> {
    let staged = |world: &mut World| {
        world.set_stage();
        play(world);
        world.strike_stage();
    };
    (0..VARIATIONS)
        .find_map(|seed| simulate(seed, trace, |env| Plan::quiet(env, *faults), staged).finding)
}

fn simulate(
    seed: u64,
    trace: bool,
    plan: impl Fn(&mut Env) -> Plan,
    trouble: impl Fn(&mut World),
) -> Run {
    let course = || {
        let mut env = Env::new(seed, trace);
        let plan = plan(&mut env);
        env.count(match plan.faults {
            1 => "run: f = 1",
            2 => "run: f = 2",
            _ => "run: f = 3 or more",
        });
        let mut world = World::new(env, plan);
        world.start();
        trouble(&mut world);
        world.calm();
        world.recover();
        world.judge();
        world.env.add("run: steps", world.steps);
        Run {
            finding: world.oracle.finding,
            digest: world.env.digest(),
            coverage: world.env.coverage,
        }
    };
    catching_panics(course)
}

fn catching_panics(course: impl FnOnce() -> Run) -> Run {
    catch_unwind(AssertUnwindSafe(course)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let detail = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default().into();
        Run { finding: Some(Finding { check: Check::NoPanic, detail }), ..Run::default() }
    })
}

/// How many runs went.
#[derive(Debug, Default)]
pub struct Report {
    /// How many seeds ran.
    pub seeds: u64,
    /// The seeds that failed, in order.
    pub failures: Vec<(u64, Finding)>,
    /// Summed over all of them.
    pub coverage: Coverage,
}

/// Runs `seeds` on `threads`, prints each failure, and starts no more after `max_failures`.
pub fn run_all(seeds: Range<u64>, options: Options, threads: usize, max_failures: usize) -> Report {
    let shared = Mutex::new((seeds, Report::default()));
    let lock = || shared.lock().expect("a run's panic is caught");
    let next = || {
        let (seeds, report) = &mut *lock();
        seeds.next().filter(|_| report.failures.len() < max_failures)
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let Run { finding, coverage, .. } = run(seed, options);
                    let report = &mut lock().1;
                    report.seeds += 1;
                    if let Some(finding) = finding {
                        println!("seed {seed}: {finding}");
                        report.failures.push((seed, finding));
                    }
                    for (what, times) in coverage {
                        *report.coverage.entry(what).or_default() += times;
                    }
                }
            });
        }
    });
    let mut report = std::mem::take(&mut lock().1);
    report.failures.sort_by_key(|(seed, _)| *seed);
    report
}
