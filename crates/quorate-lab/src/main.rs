//! The `quorate-lab` command.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Parser;
use quorate_lab::{bench, chaos, cluster, demo, history};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Attacks, loads and checks Quorate clusters.
#[derive(Parser)]
#[command(version)]
enum Command {
    Cluster(cluster::Args),
    Replica(cluster::replica::Args),
    Chaos(chaos::Args),
    #[command(hide = true)]
    ChaosClient(chaos::load::Args),
    Demo(demo::Args),
    Bench(Box<bench::Args>),
    Report(bench::ReportArgs),
    /// One of the bench's client processes.
    #[command(hide = true)]
    BenchWorker,
    /// Run the protocol's state machines under seeded faults, in virtual time.
    Sim(quorate_lab::sim::Args),
    Trial(quorate_lab::sim::trial::Args),
    /// Break each of the protocol's rules in turn, and check that the simulator notices.
    Mutants(quorate_lab::mutants::Args),
    /// Check that recorded histories, taken together, are linearizable.
    Check {
        /// Histories whose times come from one clock.
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

fn main() -> anyhow::Result<ExitCode> {
    // Cargo builds no other package's binary for this one's tests, so they link this as `quorate`.
    if std::env::args_os().next().is_some_and(|program| Path::new(&program).ends_with("quorate")) {
        return Ok(quorate::cli::main());
    }
    run(Command::parse()).map(|()| ExitCode::SUCCESS)
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Cluster(args) => args.run(),
        Command::Replica(args) => args.run(),
        Command::Chaos(args) => args.run(),
        Command::ChaosClient(args) => chaos::load::run(&args),
        Command::Demo(args) => args.run(),
        Command::Bench(args) => args.run(),
        Command::Report(args) => args.run(),
        Command::BenchWorker => bench::worker(),
        Command::Sim(args) => args.run(),
        Command::Trial(args) => args.run(),
        Command::Mutants(args) => args.run(),
        Command::Check { files } => check(&files),
    }
}

fn check(files: &[PathBuf]) -> anyhow::Result<()> {
    let mut entries = Vec::new();
    for file in files {
        entries.append(&mut history::read(file)?);
    }
    let history::Summary { operations, unknown, keys, undecided } = history::check(&entries)?;
    anyhow::ensure!(undecided == 0, "no fault was found, but {undecided} keys are undecided");
    println!("linearizable: {operations} operations on {keys} keys, {unknown} of unknown outcome");
    Ok(())
}
