//! `quorate-lab demo`: a cluster with liars, under wallet traffic, from nothing to a report.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use quorate::dev::{Manifest, remove_runtime_dirs};
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::bench::report::{Counts, Report};

const CLUSTER: &str = "cluster --faults 3 --liars 3 --attack mixed --gateways 0 --base-port 0";
const BENCH: &str = "bench --keys 10000";
const START_LIMIT: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(50);

/// What the liars tried, and parts of the names of the attacks that count as each. The first match
/// wins, and the empty part matches the rest.
const LIES: [(&str, &[&str]); 6] = [
    ("mislead replicas that were repairing their data", &["feed", "fetches", "merges"]),
    ("pass off an old value, or none, as the latest", &["stale", "lagging", "absent"]),
    ("pass off a forged value", &["forged", "inflated", "signed", "swapped", "signatures"]),
    ("stay silent, stall or refuse", &["silent", "slow", "-values", "refusals", "denials"]),
    ("derail a compare-and-swap", &["promises", "outbid", "forgotten", "proposal", "ballots"]),
    ("break the protocol in other ways", &[""]),
];

/// Runs wallet traffic on ten local replicas, three of which lie, and checks every answer.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Seconds of traffic.
    #[arg(long, default_value_t = 10)]
    duration: u32,
    /// Operations a second.
    #[arg(long, default_value_t = 3000)]
    rate: u32,
}

impl Args {
    /// Runs the command. It leaves no process or file behind, even when interrupted.
    pub fn run(self) -> anyhow::Result<()> {
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        let pause = || {
            std::thread::sleep(POLL);
            ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
            Ok(())
        };
        let home = tempfile::tempdir()?;
        let (dir, log) = (home.path().join("cluster"), home.path().join("log"));

        println!("Starting ten replicas. Three of them lie.");
        let cluster = Running(lab(CLUSTER, &dir)?.stderr(File::create(&log)?).spawn()?);
        let result = self.load(cluster, &dir, &log, pause);
        // There are none if the cluster was never created.
        let _ = remove_runtime_dirs(&dir);
        result
    }

    fn load(
        &self,
        mut cluster: Running,
        dir: &Path,
        log: &Path,
        pause: impl Fn() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let began = Instant::now();
        while !Manifest::path(dir).exists() {
            pause()?;
            if cluster.0.try_wait()?.is_some() || began.elapsed() > START_LIMIT {
                bail!("the cluster did not start:\n{}", fs::read_to_string(log)?);
            }
        }

        let Self { duration, rate } = self;
        println!("Sending a wallet's traffic for {duration} s, and checking every answer.\n");
        let (mut bench, results) = (lab(BENCH, dir)?, dir.join("report.json"));
        bench.args(format!("--duration {duration} --rate {rate} --json").split(' ')).arg(&results);
        let mut bench = Running(bench.stdout(Stdio::null()).spawn()?);
        loop {
            pause()?;
            if let Some(status) = bench.0.try_wait()? {
                ensure!(status.success(), "the demo failed");
                return narrate(Report::load(&results)?.counts());
            }
        }
    }
}

fn narrate(counts: &Counts) -> anyhow::Result<()> {
    let mut totals = [0; LIES.len()];
    for (attack, count) in &counts.lies {
        let is_of = |(_, parts): &(_, &[&str])| parts.iter().any(|part| attack.contains(part));
        totals[LIES.iter().position(is_of).expect("the last matches any")] += count;
    }
    println!("The liars tried to:");
    for ((tried, _), total) in LIES.iter().zip(totals).filter(|(_, total)| *total > 0) {
        println!("  {tried} ({total})");
    }
    println!("\nOn this machine, half of the operations took at most:");
    for (operation, row) in &counts.rows {
        if let Some(micros) = row.latencies.quantile(0.5) {
            println!("  {:.1} ms for a {operation}", micros as f64 / 1000.0);
        }
    }
    let Counts { checked, errors, wrong_keys, .. } = counts;
    println!("\nlies told      {}\nerrors         {errors}", totals.iter().sum::<u64>());
    for (cause, count) in &counts.causes {
        println!("{count:>13}  {cause}");
    }
    println!("wrong answers  {wrong_keys} keys, in {checked} operations checked");
    println!("\nThe demo passed: no lie reached the application.");
    Ok(())
}

/// This program, with other arguments.
fn lab(line: &str, dir: &Path) -> anyhow::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(line.split(' ')).args([OsStr::new("--dir"), dir.as_os_str()]);
    Ok(command)
}

/// A child that is asked to stop, and waited for, when this is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        if matches!(self.0.try_wait(), Ok(None)) {
            let _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
            let _ = self.0.wait();
        }
    }
}
