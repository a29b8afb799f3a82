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
mod latency;
mod log;
mod report;
mod target;
mod usage;
mod worker;
mod workload;

use std::time::{Duration, SystemTime};

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use self::args::Args;
use self::args::{Pace, Plan, Preload};
pub use self::report::Args as ReportArgs;
use self::report::Report;
use self::worker::Worker;
pub use self::worker::serve as worker;

/// Long enough for every client process to learn the start time.
const NOTICE: Duration = Duration::from_millis(200);

impl Args {
    /// Runs the command. It fails if any answer was wrong.
    pub fn run(self) -> anyhow::Result<()> {
        let (plan, mut watched) = self.plan()?;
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
        workers.iter_mut().try_for_each(|worker| worker.tell(&start))?;
        clock::sleep_until(start + clock::nanos(plan.warmup));
        let cpu_before = watched.cpu();
        clock::sleep_until(start + clock::nanos(plan.warmup + plan.duration));
        let cpu_at_stop = watched.cpu();
        workers.iter_mut().try_for_each(Worker::wait)?;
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
