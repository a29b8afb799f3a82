//! The `quorate-lab` command.

use std::path::Path;
use std::process::ExitCode;

use clap::Parser;
use quorate_lab::{bench, chaos, cluster, crowd, demo, history};

#[global_allocator]
static ALLOCATOR: quorate::Allocator = quorate::Allocator;

/// Attacks, loads and checks Quorate clusters.
#[derive(Parser)]
#[command(version)]
enum Command {
    Cluster(cluster::Args),
    Replica(cluster::replica::Args),
    Chaos(chaos::Args),
    ChaosClient(chaos::load::Args),
    #[command(subcommand)]
    Inquest(chaos::by_hand::Command),
    Demo(demo::Args),
    Bench(Box<bench::Args>),
    Report(bench::ReportArgs),
    Crowd(crowd::Args),
    /// One of the bench's client processes.
    #[command(hide = true)]
    BenchWorker,
    /// Run the protocol's state machines under seeded faults, in virtual time.
    Sim(quorate_lab::sim::Args),
    Trial(quorate_lab::sim::trial::Args),
    /// Break each of the protocol's rules in turn, and check that the simulator notices.
    Mutants(quorate_lab::mutants::Args),
    Check(history::Args),
}

fn main() -> anyhow::Result<ExitCode> {
    quorate::keep_freed_memory();
    // Under a low limit the command still runs, and reports any session that it can't open.
    _ = quorate_client::raise_file_limit();
    // Cargo builds no other package's binary for this one's tests, so they link this as `quorate`.
    if std::env::args_os().next().is_some_and(|program| Path::new(&program).ends_with("quorate")) {
        return Ok(quorate::cli::main());
    }
    quorate::disable_core_dumps()?;
    run(Command::parse()).map(|()| ExitCode::SUCCESS)
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Cluster(args) => args.run(),
        Command::Replica(args) => args.run(),
        Command::Chaos(args) => args.run(),
        Command::ChaosClient(args) => chaos::load::run(&args),
        Command::Inquest(command) => command.run(),
        Command::Demo(args) => args.run(),
        Command::Bench(args) => args.run(),
        Command::Report(args) => args.run(),
        Command::Crowd(args) => args.run(),
        Command::BenchWorker => bench::worker(),
        Command::Sim(args) => args.run(),
        Command::Trial(args) => args.run(),
        Command::Mutants(args) => args.run(),
        Command::Check(args) => args.run(),
    }
}
