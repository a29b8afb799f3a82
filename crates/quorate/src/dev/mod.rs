//! A whole cluster on one machine, each replica and gateway a process of its own.
//!
//! [`run`] is `quorate dev`. [`Hooks`] let a test tool swap in its own replicas, or put proxies in
//! front of them.

mod change;
mod children;
mod json;
mod manifest;
mod ports;
mod settings;
mod site;
mod supervisor;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

pub use change::{grow, replace};
pub use manifest::{GatewayEntry, Manifest, NodeEntry};
pub use ports::free_address;
use quorate_protocol::map::GroupId;
use signal_hook::consts::{SIGINT, SIGTERM};
pub use site::{operator_home, remove_runtime_dirs};
pub use supervisor::Cluster;

use crate::output::note;

const TICK: Duration = Duration::from_millis(50);

/// What cluster to run. A cluster that is resumed keeps what is left out.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "dev-cluster")]
pub struct Args {
    /// Where the cluster keeps its files. If one is there, it is resumed
    #[arg(long)]
    pub dir: PathBuf,
    /// How many liars each group of 3f+1 tolerates [default: 3]
    #[arg(long, value_name = "F", value_parser = clap::value_parser!(u8).range(1..))]
    pub faults: Option<u8>,
    /// How many groups share the keys [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=4096))]
    pub groups: Option<u16>,
    /// How many Redis gateways to run [default: 1]
    #[arg(long, value_name = "N")]
    pub gateways: Option<u16>,
    /// The first gateway's port; the other processes follow it. 0 picks free ports [default: 6380]
    #[arg(long, value_name = "PORT")]
    pub base_port: Option<u16>,
    /// Each gateway's --threads, for this run
    #[arg(long, value_name = "N")]
    pub gateway_threads: Option<NonZeroUsize>,
    /// Give each gateway --unordered-pipelines, for this run
    #[arg(long)]
    pub unordered_pipelines: bool,
    /// A line for each replica's tuning table, for this run, such as commit_interval_us=500
    #[arg(long, value_name = "KEY=VALUE")]
    pub replica_tuning: Vec<String>,
    /// A line for the client's tuning table, for this run, such as batch_items=32
    #[arg(long, value_name = "KEY=VALUE")]
    pub client_tuning: Vec<String>,
}

/// A replica that is about to start.
#[derive(Clone, Debug)]
pub struct NodeInfo {
    /// Its name.
    pub name: String,
    /// Its group. The first is 0.
    pub group: GroupId,
    /// Its place among the group's members, from 0. A replacement takes the old server's.
    pub place: usize,
    /// Whether the cluster was created with it, rather than given it by a change.
    pub founder: bool,
    /// Its configuration file.
    pub config: PathBuf,
}

/// How to start a replica.
#[derive(Clone, Debug)]
pub struct Launch {
    /// A program and its arguments, which work from any directory.
    pub command: Vec<String>,
    /// Whether it lies. The cluster does not wait for a liar to vote.
    pub liar: bool,
}

/// What a test tool may vary. Each hook is called once per server in each run.
pub trait Hooks {
    /// How to start `node`. `honest` runs `quorate serve`.
    fn launch(&mut self, _node: &NodeInfo, honest: Launch) -> anyhow::Result<Launch> {
        Ok(honest)
    }

    /// The address that the map gives for the server that listens at `listen`. It may differ from
    /// one run to the next.
    fn advertise(&mut self, _name: &str, listen: SocketAddr) -> anyhow::Result<SocketAddr> {
        Ok(listen)
    }
}

/// The hooks that change nothing.
#[derive(Clone, Copy, Debug)]
pub struct Honest;

impl Hooks for Honest {}

/// Runs the cluster until a signal ends it. `quorate` is the path of that binary.
pub fn run(args: &Args, quorate: &Path, hooks: impl Hooks) -> anyhow::Result<()> {
    let stop = Arc::new(AtomicBool::new(false));
    // A handler for SIGHUP would undo `nohup`. Without one, a hangup ends the children too.
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, stop.clone())?;
    }
    let stopped = || stop.load(Ordering::Relaxed);
    let mut cluster = Cluster::start(args, quorate, hooks)?;
    if !cluster.wait_until_ready(stopped)? {
        return Ok(());
    }
    note(cluster.greeting());
    while !stopped() {
        // A half-edited file must not take the cluster down.
        if let Err(error) = cluster.tend() {
            note(format_args!("error: {error:#}"));
            thread::sleep(20 * TICK);
        }
        thread::sleep(2 * TICK);
    }
    Ok(())
}

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true, arg_required_else_help = true)]
pub(crate) struct Command {
    #[command(flatten)]
    cluster: Option<Args>,
    #[command(subcommand)]
    change: Option<ChangeCommand>,
}

#[derive(Debug, clap::Subcommand)]
enum ChangeCommand {
    /// Swap one server for a new one, live. Run it again to resume
    Replace {
        /// The server's name
        node: String,
        /// The running cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
    /// Add a group and rebalance, live. Run it again to resume
    Grow {
        /// The running cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
    /// Delete what a stopped cluster keeps outside its directory. It acts as a reboot
    Clean {
        /// The stopped cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match (self.change, self.cluster) {
            (Some(ChangeCommand::Replace { node, dir }), _) => replace(&dir, &node),
            (Some(ChangeCommand::Grow { dir }), _) => grow(&dir),
            (Some(ChangeCommand::Clean { dir }), _) => remove_runtime_dirs(&dir),
            (None, Some(args)) => run(&args, &std::env::current_exe()?, Honest),
            (None, None) => anyhow::bail!("`quorate dev` needs --dir DIR"),
        }
    }
}
