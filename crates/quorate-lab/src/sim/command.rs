//! `quorate-lab sim`.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Instant;

use clap::builder::PossibleValuesParser;

use super::{Options, SCHEDULES, run_all, run_directed};

/// The command's options.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// One seed, or FIRST..END, which leaves out END.
    #[arg(long, default_value = "0..2000", value_parser = seeds)]
    seeds: Range<u64>,
    /// f [default: mostly 1, sometimes 2 or 3]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=5))]
    faults: Option<u8>,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Run the directed schedules, or the one named, in place of seeds.
    #[arg(long, value_name = "NAME", conflicts_with_all = ["seeds", "faults"],
 value_parser = PossibleValuesParser::new(SCHEDULES.iter().map(|schedule| schedule.name)))]
    directed: Option<Option<String>>,
    /// Print all that happens. Takes one seed or schedule.
    #[arg(long)]
    trace: bool,
    /// Begin eras during the faults: revoke a thief whom the liars help, rotate, and restore groups.
    #[arg(long)]
    eras: bool,
    /// Run only transactions, on a model of the cluster. A seed is a hundred times cheaper.
    #[arg(long, conflicts_with_all = ["faults", "directed", "eras"])]
    model: bool,
    /// Stop once this many seeds or schedules have failed.
    #[arg(long, default_value = "10")]
    max_failures: NonZeroUsize,
}

fn seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let range = match text.split_once("..") {
        Some((first, end)) => first.parse()?..end.parse()?,
        None => text.parse::<u64>().map(|seed| seed..seed.saturating_add(1))?,
    };
    anyhow::ensure!(!range.is_empty(), "the range holds no seed");
    Ok(range)
}

impl Args {
    /// Runs the seeds and prints the report. Fails if any seed does.
    pub fn run(self) -> anyhow::Result<()> {
        let Self { seeds, faults, threads, directed, trace, eras, model, max_failures } = self;
        let threads = threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
        if let Some(only) = directed {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
            let failed = pool.install(|| run_directed(only.as_deref(), trace, max_failures.get()));
            println!("{failed} directed schedules failed");
            anyhow::ensure!(
                failed == 0,
                "to replay a schedule, pass it to --directed and add --trace"
            );
            return Ok(());
        }
        anyhow::ensure!(!trace || seeds.end - seeds.start == 1, "--trace takes one seed");
        let began = Instant::now();
        let report =
            run_all(seeds, Options { faults, trace, eras, model }, threads, max_failures.get());
        for (what, times) in &report.coverage {
            println!("{times:>12}  {what}");
        }

        let (seconds, failed) = (began.elapsed().as_secs_f64(), report.failures.len());
        println!("{} seeds in {seconds:.1} s on {threads} threads, {failed} failed", report.seeds);
        anyhow::ensure!(failed == 0, "to replay a seed, pass it to --seeds and add --trace");
        Ok(())
    }
}
