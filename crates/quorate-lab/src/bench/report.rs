//! A run's results, as a table and as JSON.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::latency::{Latencies, add};

const VERSION: u32 = 1;

/// What was counted. Counts from machines that ran at the same time can be merged.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub seconds: f64,
    /// Successes that ended while it measured.
    pub operations: u64,
    pub ops_per_second: f64,
    /// Successes in the whole run, with its warm-up. Bytes and lies are counted over the same time.
    pub all_operations: u64,
    /// Failures in the whole run.
    pub errors: u64,
    /// Those of the errors that left the outcome unknown.
    #[serde(default)]
    pub unknown: u64,
    pub causes: BTreeMap<String, u64>,
    pub checked: u64,
    pub wrong_keys: u64,
    pub undecided_keys: u64,
    pub examples: Vec<String>,
    pub hot_keys: u64,
    pub swaps: u64,
    pub swaps_that_wrote: u64,
    pub final_count: Option<u64>,
    pub longest_gap_ms: u64,
    pub read_rounds: [u64; 3],
    pub cpu_us: BTreeMap<String, u64>,
    pub bytes_sent: BTreeMap<String, u64>,
    pub lies: BTreeMap<String, u64>,
    pub timeline: Vec<Second>,
    pub rows: BTreeMap<String, Row>,
}

/// One kind of operation, on hot keys or on the rest.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Row {
    /// What p99 must not exceed. Only an open loop has a budget, and hot keys have none.
    pub budget_us: Option<u64>,
    pub latencies: Latencies,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Second {
    pub operations: u64,
    pub errors: u64,
    /// Of all the operations due in this second. Merging keeps the worst.
    pub p99_us: Option<u64>,
}

impl Counts {
    pub fn add_read_rounds(&mut self, more: [u64; 3]) {
        self.read_rounds = std::array::from_fn(|n| self.read_rounds[n] + more[n]);
    }

    pub fn merge(&mut self, other: Self) {
        self.seconds = self.seconds.max(other.seconds);
        self.operations += other.operations;
        self.ops_per_second += other.ops_per_second;
        self.all_operations += other.all_operations;
        self.errors += other.errors;
        self.unknown += other.unknown;
        self.checked += other.checked;
        self.wrong_keys += other.wrong_keys;
        self.undecided_keys += other.undecided_keys;
        self.examples.extend(other.examples);
        self.hot_keys += other.hot_keys;
        self.swaps += other.swaps;
        self.swaps_that_wrote += other.swaps_that_wrote;
        self.final_count =
            self.final_count.into_iter().chain(other.final_count).reduce(|a, b| a + b);
        self.longest_gap_ms = self.longest_gap_ms.max(other.longest_gap_ms);
        self.add_read_rounds(other.read_rounds);
        add(&mut self.causes, other.causes);
        add(&mut self.cpu_us, other.cpu_us);
        add(&mut self.bytes_sent, other.bytes_sent);
        add(&mut self.lies, other.lies);
        for (name, more) in other.rows {
            let row = self.rows.entry(name).or_default();
            row.budget_us = more.budget_us;
            row.latencies.merge(more.latencies);
        }
        for (n, more) in other.timeline.into_iter().enumerate() {
            let Some(second) = self.timeline.get_mut(n) else {
                self.timeline.push(more);
                continue;
            };
            second.operations += more.operations;
            second.errors += more.errors;
            second.p99_us = second.p99_us.zip(more.p99_us).map(|(a, b)| a.max(b));
        }
    }
}

/// The results of a run.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    version: u32,
    title: String,
    /// `None` unless the servers' CPU was counted.
    ops_per_cpu_second: Option<f64>,
    /// `None` unless the run was open loop.
    within_budget: Option<bool>,
    latency: BTreeMap<String, Quantiles>,
    counts: Counts,
}

/// A quantile is `None` if errors reach into it.
#[derive(Debug, Serialize, Deserialize)]
struct Quantiles {
    count: u64,
    p50_us: Option<u64>,
    p99_us: Option<u64>,
    p999_us: Option<u64>,
    within_budget: Option<bool>,
}

impl Report {
    pub(super) fn new(title: String, counts: Counts) -> Self {
        let quantiles = |(name, Row { budget_us, latencies }): (&String, &Row)| {
            let [p50_us, p99_us, p999_us] =
                [0.5, 0.99, 0.999].map(|share| latencies.quantile(share));
            let within_budget = budget_us.map(|budget| p99_us.is_some_and(|p99| p99 <= budget));
            (
                name.clone(),
                Quantiles { count: latencies.count(), p50_us, p99_us, p999_us, within_budget },
            )
        };
        let latency: BTreeMap<_, _> = counts.rows.iter().map(quantiles).collect();
        let cpu_seconds = counts.cpu_us.values().sum::<u64>() as f64 / 1e6;
        let has_cpu = counts.cpu_us.contains_key("servers") && cpu_seconds > 0.0;
        Self {
            version: VERSION,
            title,
            ops_per_cpu_second: has_cpu.then(|| counts.operations as f64 / cpu_seconds),
            within_budget: latency
                .values()
                .filter_map(|row| row.within_budget)
                .reduce(|a, b| a && b),
            latency,
            counts,
        }
    }

    pub(crate) fn counts(&self) -> &Counts {
        &self.counts
    }

    pub(crate) fn load(path: &Path) -> anyhow::Result<Self> {
        let report: Self = serde_json::from_slice(&std::fs::read(path)?)?;
        ensure!(report.version == VERSION, "its version is {}, not {VERSION}", report.version);
        Ok(report)
    }

    /// Prints the table, and writes the JSON. Fails if the run had a wrong answer or no success.
    pub(super) fn publish(&self, json: Option<&Path>) -> anyhow::Result<()> {
        print!("{self}");
        if let Some(path) = json {
            std::fs::write(path, serde_json::to_string(self)? + "\n")
                .with_context(|| format!("can't write {}", path.display()))?;
        }
        let Counts { wrong_keys, ref examples, all_operations, .. } = self.counts;
        ensure!(wrong_keys == 0, "{wrong_keys} keys had wrong answers:\n{}", examples.join("\n"));
        ensure!(all_operations > 0, "no operation succeeded");
        Ok(())
    }
}

/// Merges the JSON reports of machines that ran at the same time, or compares separate runs.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Reports from `quorate-lab bench --json`.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Also write the merged report here.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Don't merge: print a line for each report, with its cost relative to the first.
    #[arg(long, conflicts_with = "json")]
    compare: bool,
}

impl Args {
    /// Runs the command.
    pub fn run(self) -> anyhow::Result<()> {
        let load = |path: &PathBuf| {
            Report::load(path).with_context(|| format!("can't read the report {}", path.display()))
        };
        let reports = self.files.iter().map(load).collect::<anyhow::Result<Vec<_>>>()?;
        if self.compare {
            compare(&self.files, &reports);
            return Ok(());
        }
        let title = match reports.len() {
            1 => reports[0].title.clone(),
            count => format!("{count} reports, the first: {}", reports[0].title),
        };
        // The machines share their hot keys.
        let hot_keys = reports.iter().map(|report| report.counts.hot_keys).max().unwrap_or(0);
        let mut counts = Counts::default();
        reports.into_iter().for_each(|report| counts.merge(report.counts));
        Report::new(title, Counts { hot_keys, ..counts }).publish(self.json.as_deref())
    }
}

fn compare(files: &[PathBuf], reports: &[Report]) {
    println!(
        "{:<36}{:>9}{:>11}{:>7}{:>9}{:>8}{:>7}",
        "run", "ops/s", "ops/CPU-s", "ratio", "p99 ms", "errors", "wrong"
    );
    for (file, Report { ops_per_cpu_second, counts, .. }) in files.iter().zip(reports) {
        let mut all = Latencies::default();
        counts.rows.values().for_each(|row| all.merge(row.latencies.clone()));
        let ratio = ops_per_cpu_second.zip(reports[0].ops_per_cpu_second).map(|(a, b)| a / b);
        println!(
            "{:<36}{:>9.0}{:>11}{:>7}{:>9}{:>8}{:>7}",
            file.file_stem().unwrap_or_default().to_string_lossy(),
            counts.ops_per_second,
            ops_per_cpu_second.map_or("-".into(), |rate| format!("{rate:.0}")),
            ratio.map_or("-".into(), |ratio| format!("{ratio:.2}")),
            millis(all.quantile(0.99)),
            counts.errors,
            counts.wrong_keys,
        );
    }
}

fn millis(micros: Option<u64>) -> String {
    micros.map_or("failed".into(), |micros| format!("{:.2}", micros as f64 / 1000.0))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.title)?;
        self.fmt_latency(f)?;
        self.fmt_cost(f)?;
        self.fmt_totals(f)
    }
}

impl Report {
    fn fmt_latency(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let budget = if self.within_budget.is_some() { "  p99 budget" } else { "" };
        writeln!(f, "operation            count  errors   p50 ms   p99 ms p99.9 ms{budget}")?;
        for ((name, shown), row) in self.latency.iter().zip(self.counts.rows.values()) {
            let [p50, p99, p999] = [shown.p50_us, shown.p99_us, shown.p999_us].map(millis);
            let (count, errors) = (shown.count, row.latencies.errors);
            write!(f, "{name:<16}{count:>10}{errors:>8}{p50:>9}{p99:>9}{p999:>9}")?;
            if let Some((budget, held)) = row.budget_us.zip(shown.within_budget) {
                write!(f, "  {} ms, {}", budget / 1000, if held { "held" } else { "missed" })?;
            }
            writeln!(f)?;
        }
        Ok(())
    }

    fn fmt_cost(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Counts { cpu_us, bytes_sent, seconds, operations, all_operations, .. } = &self.counts;
        writeln!(f, "\nrole                 cores  CPU µs/op  bytes sent/op")?;
        let mut line = |role: &str, cpu: u64, bytes: Option<u64>| {
            let (cores, each) =
                (cpu as f64 / 1e6 / seconds, cpu as f64 / (*operations).max(1) as f64);
            let bytes =
                bytes.map_or("-".into(), |sum| (sum / (*all_operations).max(1)).to_string());
            writeln!(f, "{role:<16}{cores:>10.2}{each:>11.1}{bytes:>15}")
        };
        for (role, &cpu) in cpu_us {
            line(role, cpu, bytes_sent.get(role).copied())?;
        }
        line("all", cpu_us.values().sum(), bytes_sent.values().copied().reduce(|a, b| a + b))
    }

    fn fmt_totals(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counts = &self.counts;
        write!(
            f,
            "\nthroughput     {:.0} ops/s for {:.2} s",
            counts.ops_per_second, counts.seconds
        )?;
        if let Some(rate) = self.ops_per_cpu_second {
            write!(f, ", {rate:.0} per CPU-second")?;
        }
        writeln!(f, "\nlongest gap    {} ms", counts.longest_gap_ms)?;
        writeln!(f, "hot keys       {}", counts.hot_keys)?;
        if counts.swaps > 0 {
            writeln!(f, "swaps          {} of {} wrote", counts.swaps_that_wrote, counts.swaps)?;
        }
        if let Some(count) = counts.final_count {
            writeln!(f, "final count    {count}")?;
        }
        if counts.read_rounds != [0; 3] {
            let [one, two, more] = counts.read_rounds;
            writeln!(f, "read rounds    {one} took one, {two} two, {more} more")?;
        }
        let mut lies: Vec<_> = counts.lies.iter().filter(|&(_, &count)| count > 0).collect();
        lies.sort_by_key(|&(_, &count)| Reverse(count));
        if !lies.is_empty() {
            let total: u64 = counts.lies.values().sum();
            writeln!(f, "lies told      {total}, of {} kinds", lies.len())?;
        }
        for line in lies.chunks(4) {
            let each: Vec<_> = line.iter().map(|(kind, count)| format!("{count} {kind}")).collect();
            writeln!(f, "                 {}", each.join(", "))?;
        }
        writeln!(f, "errors         {}", counts.errors)?;
        for (cause, count) in &counts.causes {
            writeln!(f, "{count:>13}  {cause:?}")?;
        }
        write!(
            f,
            "wrong answers  {} keys, in {} operations checked",
            counts.wrong_keys, counts.checked
        )?;
        if counts.undecided_keys > 0 {
            write!(f, " ({} keys only in part)", counts.undecided_keys)?;
        }
        writeln!(f)
    }
}
