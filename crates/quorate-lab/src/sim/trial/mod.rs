//! Steady load on one group in virtual time, for comparing how clients choose replicas.
//!
//! It runs on the simulator's cluster, with a [capacity](super::capacity). That is a rough model, so
//! counts of messages and rounds are true to life and times only nearly so.

mod load;
mod run;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::PathBuf;

use quorate_protocol::time::{MILLISECOND, Micros};
use rayon::prelude::*;

pub(super) use self::run::Trial;
use crate::attack::Script;
use crate::bench::latency::Latencies;
use crate::bench::workload::Workload;
use crate::cluster::load_script;

/// Load ten replicas in virtual time, and count what clients spend and how long they wait.
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// What three liars do, in one trial each: none, a built-in attack, or a script's path.
    #[arg(default_value = "mixed")]
    attacks: Vec<String>,
    /// The round trip to every replica, or to each provider's from the first's.
    #[arg(long, value_name = "MS,...", value_delimiter = ',', default_value = "0")]
    rtt: Vec<u32>,
    /// Put the clients at different providers.
    #[arg(long)]
    spread: bool,
    /// After each turn a replica waits this long for a core, on average, as on a full machine.
    #[arg(long, value_name = "MS", default_value_t = 0)]
    run_queue: u32,
    /// How many clients there are.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    clients: u8,
    /// Operations a second, over all clients.
    #[arg(long, default_value_t = 20_000)]
    rate: u32,
    /// Instead of a rate, keep this many in flight.
    #[arg(long)]
    concurrency: Option<u32>,
    /// Virtual seconds to measure for, after one to warm up.
    #[arg(long, default_value_t = 8)]
    duration: u32,
    /// A workload file with gets, puts and swaps [default: the wallet mix]
    #[arg(long)]
    workload: Option<PathBuf>,
    /// Overrides the workload's number of keys.
    #[arg(long)]
    keys: Option<u32>,
    /// Decides all that is random.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// What happened while it measured.
#[derive(Default)]
struct Tally {
    /// By kind of operation, and whether the key was hot.
    latencies: BTreeMap<(&'static str, bool), Latencies>,
    operations: u64,
    requests: u64,
    replies: u64,
    /// Both ways between clients and replicas.
    bytes: u64,
    signatures: u64,
    read_rounds: [u64; 3],
}

impl Tally {
    fn quantile(&self, kind: &'static str, hot: bool, share: f64) -> Micros {
        let latencies = self.latencies.get(&(kind, hot));
        latencies.map_or(0, |latencies| latencies.quantile(share).unwrap_or(Micros::MAX))
    }

    fn each(&self, count: u64) -> f64 {
        count as f64 / self.operations.max(1) as f64
    }

    fn row(&self, seconds: u32) -> String {
        let times = |hot, share| {
            let each = |kind| self.quantile(kind, hot, share) as f64 / MILLISECOND as f64;
            format!("{:6.1}{:6.1}{:6.1}", each("get"), each("put"), each("swap"))
        };
        let [one, two, more] = self.read_rounds.map(|reads| reads as f64);
        format!(
            "{:7} {} {} {} {} {:6.2}{:6.2}{:6.0}{:6.2}{:7.2}{:6.2}",
            self.operations / u64::from(seconds.max(1)),
            times(false, 0.5),
            times(false, 0.99),
            times(false, 0.999),
            times(true, 0.99),
            self.each(self.requests),
            self.each(self.replies),
            self.each(self.bytes),
            self.each(self.signatures),
            100.0 * two / (one + two + more),
            100.0 * more / (one + two + more),
        )
    }
}

impl Args {
    fn trial(&self, attack: &str) -> anyhow::Result<Tally> {
        let script = if attack == "none" { Script::default() } else { load_script(attack)? };
        let mut workload = Workload::load(self.workload.as_deref())?;
        workload.keys = self.keys.unwrap_or(workload.keys);
        run::run(self, &workload, script)
    }

    /// Runs the trials, and prints a line for each.
    pub fn run(&self) -> anyhow::Result<()> {
        println!("Times are in ms, for get, put and swap. Counts are for each operation.");
        println!(
            "{:20}{:>7}{:>19}{:>19}{:>19}{:>19}   asks  answ bytes  sigs  2 rd%  3 rd%",
            "liars", "ops/s", "p50", "p99", "p99.9", "hot keys' p99"
        );
        let tallies: Vec<_> = self.attacks.par_iter().map(|attack| self.trial(attack)).collect();
        for (attack, tally) in self.attacks.iter().zip(tallies) {
            let name = attack.rsplit('/').next().unwrap_or(attack).trim_end_matches(".toml");
            println!("{name:20}{}", tally?.row(self.duration));
        }
        Ok(())
    }
}
