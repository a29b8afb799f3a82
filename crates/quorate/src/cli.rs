//! The command line.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use clap::{CommandFactory, Parser, Subcommand};

use crate::exit::Exit;
use crate::logging::{self, ServiceLog};
use crate::operator::{commands, overrides};
use crate::output::note;
use crate::{arguments, audit, bulk, certificate, data, dev, keygen, namespace, status};

/// A key-value store that stays correct and private when servers lie.
#[derive(Debug, Parser)]
#[command(name = "quorate", version, after_help = EXIT_CODES)]
struct Cli {
    #[command(flatten)]
    global: Global,
    #[command(subcommand)]
    command: Command,
}

const EXIT_CODES: &str = "Exit codes: 0 success; 1 no (absent key, failed comparison, invalid \
    certificate); 2 bad input; 3 unavailable, and nothing was applied; 4 outcome unknown; 5 a map \
    needs signing.";

/// The options that every command takes.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Global options")]
pub(crate) struct Global {
    /// The client's configuration file; for serve, format and mark-restored, the replica's
    #[arg(long, global = true, env = "QUORATE_CONFIG", value_name = "PATH")]
    pub config: Option<PathBuf>,
    /// Print results as JSON; for serve and gateway, log as JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl Global {
    pub(crate) fn config(&self) -> anyhow::Result<&Path> {
        self.config.as_deref().context("this command needs --config PATH, or QUORATE_CONFIG")
    }
}

#[derive(Debug, Subcommand)]
enum Command {
    #[command(flatten)]
    Data(data::Command),
    #[command(flatten)]
    Bulk(bulk::Command),
    /// Check a write's certificate, or a proof that a server lied, offline
    Verify(certificate::Args),
    /// Challenge servers with their logged votes. Exits with 1 if it proves that one lied
    Audit(audit::Args),
    /// Show the health of each group and replica
    Status(status::Args),
    /// Check that the cluster would go on serving without these servers. Exits with 1 if not
    CanStop(status::can_stop::Args),
    /// Serve the Redis protocol, using the keys in the client configuration
    Gateway(quorate_gateway::Args),
    /// Run a whole cluster on this machine
    Dev(dev::Command),
    /// Make a server's or the operator's key, and print the public half
    Keygen(keygen::Args),
    /// Prepare a new server's store, once
    Format,
    /// Mark a stopped server's store as a copy from which its whole group is being restored
    MarkRestored,
    /// Run a replica
    Serve,
    /// Create a cluster, and change its servers
    Cluster(commands::Args),
    /// Let a waiting replica vote, on your word that its disk is intact
    Vouch(overrides::Vouch),
    /// Let a waiting replica do without silent servers, by counting them among the f faulty
    Declare(overrides::Declare),
    /// Say that the servers which were declared faulty are back
    Undeclare(overrides::Undeclare),
    /// Let a group that has lost more than f disks vote on what its members have left
    Salvage(overrides::Salvage),
    /// Create namespaces, issue and revoke their credentials, and limit or evict them
    #[command(subcommand)]
    Namespace(namespace::Command),
    /// Print a shell's completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

/// Runs the command that the process's arguments name.
pub fn main() -> ExitCode {
    let Cli { global, command } = arguments::parse();
    let mut log = None;
    let outcome = start_logging(&command, &global).and_then(|started| {
        log = started;
        crate::disable_core_dumps().context("can't turn core dumps off")?;
        run(command, &global)
    });
    let exit = outcome.unwrap_or_else(|error| {
        let kind = error.downcast_ref::<io::Error>().map(io::Error::kind);
        if let Some(log) = &log {
            log.note(format_args!("error: {error:#}"));
        } else if kind != Some(io::ErrorKind::BrokenPipe) {
            note(format_args!("error: {error:#}"));
        }
        Exit::of(&error)
    });
    ExitCode::from(exit as u8)
}

fn run(command: Command, global: &Global) -> anyhow::Result<Exit> {
    let replica = || quorate_replica::Config::load(global.config()?);
    match command {
        Command::Data(command) => return command.run(global),
        Command::Verify(args) => return args.run(global),
        Command::Audit(args) => return args.run(global),
        Command::Status(args) => return args.run_as_client(global),
        Command::CanStop(args) => return args.run(global),
        Command::Cluster(args) => return args.run(global),
        Command::Vouch(args) => return args.run(global.json),
        Command::Declare(args) => return args.run(global.json),
        Command::Undeclare(args) => return args.run(global.json),
        Command::Salvage(args) => return args.run(global.json),
        Command::Namespace(command) => return command.run(global),
        Command::Bulk(command) => command.run(global)?,
        Command::Gateway(args) => quorate_gateway::run(global.config()?, args)?,
        Command::Dev(command) => command.run()?,
        Command::Keygen(args) => args.run(global.json)?,
        Command::Format => quorate_replica::format(&replica()?)?,
        Command::MarkRestored => quorate_replica::mark_restored(&replica()?)?,
        Command::Serve => {
            let config = replica()?;
            crate::heap::purge_above(config.tuning.purge_mark());
            quorate_replica::serve(&config)?
        }
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "quorate", &mut script);
            io::stdout().write_all(&script)?;
        }
    }
    Ok(Exit::Success)
}

fn start_logging(command: &Command, global: &Global) -> anyhow::Result<Option<ServiceLog>> {
    if matches!(command, Command::Serve | Command::Gateway(_)) {
        return Ok(Some(ServiceLog::start(global.json).context("can't start logging")?));
    }
    logging::start_for_command(global.json);
    Ok(None)
}

#[test]
fn the_command_line_is_consistent() {
    Cli::command().debug_assert();
}
