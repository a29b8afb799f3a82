//! The load generator.
//!
//! The bench starts client processes, which send the workload and only log what comes back. It
//! reads everyone's CPU time meanwhile. Afterwards it checks the joined logs for linearizability,
//! and counts them.

mod analysis;
mod args;
pub(crate) mod clock;
mod data;
mod flights;
mod generator;
pub(crate) mod latency;
mod ledger;
mod log;
mod payment;
pub(crate) mod report;
mod target;
mod usage;
mod worker;
pub(crate) mod workload;

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use self::args::Args;
use self::args::{Pace, Plan, Preload};
pub use self::report::Args as ReportArgs;
use self::report::Report;
use self::worker::Worker;
pub use self::worker::serve as worker;

/// Long enough for every client process to learn the start time.
const NOTICE: Duration = Duration::from_millis(200);
/// How long `--while` waits for its file.
const LONGEST_WARMUP: Duration = Duration::from_secs(300);

impl Args {
    /// Runs the command. It fails if any answer was wrong.
    pub fn run(self) -> anyhow::Result<()> {
        let (mut plan, mut watched) = self.plan()?;
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let spawned = (0..plan.processes).map(|process| Worker::spawn(&plan, process));
        let mut workers = spawned.collect::<anyhow::Result<Vec<_>>>()?;
        watched.processes.extend(workers.iter().map(|worker| ("clients", worker.pid())));
        let began = clock::now();
        workers.iter_mut().try_for_each(Worker::wait)?;
        if plan.preload == Preload::Only {
            let seconds = (clock::now() - began) as f64 / clock::SECOND as f64;
            println!("preloaded run {} in {seconds:.1} s", plan.data.run);
            return Ok(());
        }

        let (sent_before, lies_before) = (watched.sent(), watched.lies());
        let start = clock::now() + clock::nanos(self.notice()?);
        let mut tell = |time: u64| workers.iter_mut().try_for_each(|worker| worker.tell(&time));
        tell(start)?;
        let mut from = start + clock::nanos(plan.warmup);
        if let Some(path) = &self.while_exists {
            clock::sleep_until(from);
            from = watch(path, true, from + clock::nanos(LONGEST_WARMUP));
            ensure!(path.exists(), "{} did not appear", path.display());
            tell(from)?;
        } else {
            tell(from)?;
            tell(from + clock::nanos(plan.duration))?;
            clock::sleep_until(from);
        }
        if let Some(path) = &self.announce {
            fs::File::create_new(path).with_context(|| path.display().to_string())?;
        }
        let cpu_before = watched.cpu();
        let mut until = from + clock::nanos(plan.duration);
        if let Some(path) = &self.while_exists {
            until = watch(path, false, until);
            tell(until)?;
            plan.warmup = Duration::from_nanos(from - start);
            plan.duration = Duration::from_nanos(until - from);
        }
        clock::sleep_until(until);
        let cpu_at_stop = watched.cpu();
        let ended = workers.iter_mut().try_for_each(Worker::wait);
        self.announce.iter().try_for_each(fs::remove_file)?;
        ended?;
        let cpu = if plan.pace == Pace::Burst { watched.cpu() } else { cpu_at_stop };
        let (sent, lies) = (watched.sent(), watched.lies());

        let logs = workers.into_iter().map(Worker::finish).collect::<anyhow::Result<_>>()?;
        let mut counts = analysis::analyse(&plan, start, logs)?;
        counts.cpu_us = cpu.since(&cpu_before);
        counts.bytes_sent = sent.zip(sent_before).map(|(a, b)| a.since(&b)).unwrap_or_default();
        counts.lies = lies.since(&lies_before);
        Report::new(title(&plan), counts).publish(self.json.as_deref())
    }

    /// How long from now until the start.
    fn notice(&self) -> anyhow::Result<Duration> {
        let Some(seconds) = self.start_at else { return Ok(NOTICE) };
        let start = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into());
        start.duration_since(SystemTime::now()).ok().context("--start-at has already passed")
    }
}

/// Returns the time at which the file comes to exist, or not to, or else `deadline`.
fn watch(path: &Path, exists: bool, deadline: u64) -> u64 {
    loop {
        std::thread::sleep(Duration::from_millis(1));
        let now = clock::now();
        if now >= deadline || path.exists() == exists {
            return now.min(deadline);
        }
    }
}

fn title(plan: &Plan) -> String {
    let Plan { workload, concurrency, processes, .. } = plan;
    let pace = match plan.pace {
        Pace::Closed => format!("closed loop, {concurrency} in flight"),
        Pace::Open(rate) => format!("open loop, {rate} ops/s"),
        Pace::Burst => format!("{concurrency} at once"),
    };
    let skew =
        if workload.zipf > 0.0 { format!("Zipf {}", workload.zipf) } else { "uniform".into() };
    let (store, keys, bytes) = (plan.address.name(), workload.keys, workload.value_bytes);
    format!("{store}, {pace}, processes: {processes}, keys: {keys} ({skew}), values: {bytes} B")
}
