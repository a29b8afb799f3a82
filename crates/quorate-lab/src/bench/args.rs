//! The command line of `quorate-lab bench`, and the plan that it comes to.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::{ValueEnum, value_parser};
use quorate::dev::Manifest;
use serde::{Deserialize, Serialize};

use super::data::{Data, ID_BYTES, MAX_PROCESSES, MAX_SESSION};
use super::target::Address;
use super::usage::Watched;
use super::workload::Workload;

const CLOSED_CONCURRENCY: u32 = 1024;
const PRELOAD_CONCURRENCY: u32 = 2048;
const OPEN_CONCURRENCY: u32 = 50_000;

/// Loads a store, checks every answer, and reports speed and cost.
#[derive(Clone, Debug, clap::Parser)]
#[command(group(clap::ArgGroup::new("store").required(true)))]
pub struct Args {
    /// A local cluster's directory, which holds dev.json.
    #[arg(long, group = "store", help_heading = "Store")]
    dir: Option<PathBuf>,
    /// How to reach the cluster in --dir.
    #[arg(long, value_enum, default_value_t = Via::Library, requires = "dir")]
    via: Via,
    /// Use the library, with this client configuration.
    #[arg(long, group = "store", help_heading = "Store")]
    config: Option<PathBuf>,
    /// Use these gateways.
    #[arg(long, group = "store", value_delimiter = ',', help_heading = "Store")]
    gateway: Vec<SocketAddr>,
    /// Use these etcd members.
    #[arg(long, group = "store", value_delimiter = ',', help_heading = "Store")]
    etcd: Vec<SocketAddr>,
    /// Also count these processes' CPU and bytes, as servers.
    #[arg(long, value_delimiter = ',', value_name = "PID")]
    server_pid: Vec<u32>,

    /// A workload file. The default is the wallet mix.
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// Overrides the workload's number of keys.
    #[arg(long)]
    keys: Option<u32>,
    /// Overrides the workload's Zipf exponent. Zero is uniform.
    #[arg(long)]
    zipf: Option<f64>,
    /// Overrides the workload's value size.
    #[arg(long)]
    value_bytes: Option<usize>,
    /// Overrides the workload's number of keys in a multi-get.
    #[arg(long)]
    multi_get_width: Option<u32>,

    /// Run open loop, at this many operations a second in all. The default is closed loop.
    #[arg(long, value_parser = value_parser!(u32).range(1..=10_000_000))]
    rate: Option<u32>,
    /// Release this many operations at once, and wait for them.
    #[arg(long, conflicts_with_all = ["rate", "concurrency", "duration", "warmup"])]
    #[arg(value_parser = value_parser!(u32).range(1..=1_000_000))]
    burst: Option<u32>,
    /// The most operations in flight, in all [default: 1024, or 50000 with --rate]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1_000_000))]
    concurrency: Option<u32>,
    /// Send an operation again at once if it was not applied, as most applications do.
    #[arg(long)]
    retry: bool,
    /// Seconds to measure for.
    #[arg(long, default_value = "10", value_parser = seconds)]
    duration: Duration,
    /// Seconds to run before measuring.
    #[arg(long, default_value = "1", value_parser = seconds)]
    warmup: Duration,
    /// Start at this Unix time, so that several machines start together.
    #[arg(long, value_name = "SECONDS")]
    pub(super) start_at: Option<u32>,
    /// Keep warming up until this file exists, then measure until it is gone, or for --duration.
    #[arg(long = "while", value_name = "FILE", conflicts_with = "burst")]
    pub(super) while_exists: Option<PathBuf>,
    /// Have this file exist while measuring, for another run's --while.
    #[arg(long, value_name = "FILE")]
    pub(super) announce: Option<PathBuf>,

    /// Client processes.
    #[arg(long, default_value_t = 1)]
    #[arg(value_parser = value_parser!(u32).range(1..=i64::from(MAX_PROCESSES)))]
    processes: u32,
    /// Separate library clients in each process.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=10_000))]
    clients: u32,
    /// Connections from each process to each gateway or etcd member.
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..=10_000))]
    connections: u32,
    /// Give each operation in flight a gateway connection of its own.
    #[arg(long, conflicts_with = "connections")]
    unpipelined: bool,
    /// Deal the gateways to the processes, so that each uses only one.
    #[arg(long)]
    own_gateway: bool,
    /// Give each process only the keys of one group. Needs the library.
    #[arg(long)]
    by_group: bool,

    /// Share keys with the other runs that have this id. The default is fresh keys.
    #[arg(long)]
    run_id: Option<u32>,
    /// Share the counter too. Only one of the runs may increment it.
    #[arg(long, requires = "run_id")]
    share_counter: bool,
    /// Whether to write every key first.
    #[arg(long, value_enum, default_value_t = Preload::First)]
    preload: Preload,
    /// This is machine I of N, from 0. It preloads its share, and sees its share of hot keys' writes.
    #[arg(long, value_name = "I/N", default_value = "0/1", value_parser = shard)]
    shard: (u32, u32),

    /// The network's round trip in milliseconds, for the budget and for what counts as hot.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=10_000))]
    rtt: u32,
    /// Also write the report here, as JSON.
    #[arg(long, value_name = "FILE")]
    pub(super) json: Option<PathBuf>,
    /// Record every operation here, for `quorate-lab check`. Several processes add ".0", ".1"...
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Via {
    Library,
    Gateway,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Preload {
    /// Write every key, then run.
    First,
    /// Write every key, and stop.
    Only,
    /// An earlier run with this --run-id wrote every key.
    Done,
    /// Start with the keys absent.
    None,
}

/// When operations are due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    /// Each as soon as another ends.
    Closed,
    /// So many a second.
    Open(u32),
    /// All at once.
    Burst,
}

/// Everything that a client process needs to know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub address: Address,
    pub workload: Workload,
    pub data: Data,
    /// Other invocations may write the same keys.
    pub shared: bool,
    pub preload: Preload,
    pub shard: (u32, u32),
    pub pace: Pace,
    pub concurrency: u32,
    pub preload_in_flight: usize,
    pub retry: bool,
    pub warmup: Duration,
    pub duration: Duration,
    pub rtt: Duration,
    pub processes: u32,
    pub by_group: bool,
    pub history: Option<PathBuf>,
}

impl Plan {
    /// One process's part of a total.
    pub fn share(&self, total: u32, process: u32) -> u32 {
        total / self.processes + u32::from(process < total % self.processes)
    }
}

impl Args {
    /// The plan, and the processes to watch.
    pub(super) fn plan(&self) -> anyhow::Result<(Plan, Watched)> {
        let mut workload = Workload::load(self.workload.as_deref())?;
        workload.keys = self.keys.unwrap_or(workload.keys);
        workload.zipf = self.zipf.unwrap_or(workload.zipf);
        workload.value_bytes = self.value_bytes.unwrap_or(workload.value_bytes);
        workload.multi_get_width = self.multi_get_width.unwrap_or(workload.multi_get_width);
        workload.steps(0)?;

        let shared = self.run_id.is_some();
        if !shared && (matches!(self.preload, Preload::Only | Preload::Done) || self.shard.1 > 1) {
            bail!("--shard, --preload only and --preload done need --run-id");
        }
        ensure!(
            !shared || workload.value_bytes >= ID_BYTES,
            "--run-id needs values of {ID_BYTES} bytes or more, to tell the runs' writes apart"
        );
        ensure!(
            self.shard.1 == 1 || self.preload != Preload::First,
            "with --shard, run --preload only on every machine, then --preload done"
        );
        ensure!(!self.duration.is_zero(), "--duration must be more than zero");
        let (pace, default_concurrency) = match (self.rate, self.burst) {
            (Some(rate), _) => (Pace::Open(rate), OPEN_CONCURRENCY),
            (_, Some(burst)) => (Pace::Burst, burst),
            _ => (Pace::Closed, CLOSED_CONCURRENCY),
        };
        let concurrency = self.concurrency.unwrap_or(default_concurrency);
        ensure!(
            concurrency >= self.processes,
            "there are more processes than operations in flight"
        );
        ensure!(
            !self.unpipelined || self.rate.is_none() || self.concurrency.is_some(),
            "--unpipelined with --rate needs --concurrency, which is the number of connections"
        );

        let (address, watched) = self.store()?;
        ensure!(
            self.etcd.is_empty() || (workload.mix.swap, workload.mix.increment) == (0, 0),
            "--etcd takes a workload with no swap or increment"
        );
        ensure!(
            workload.mix.payment == 0 || matches!(address, Address::Gateway { .. }),
            "payments are scripts, so they need gateways"
        );
        ensure!(
            workload.mix.payment == 0 || self.preload != Preload::None,
            "payments need accounts with funds, so they need a preload"
        );
        ensure!(
            !self.by_group || matches!(address, Address::Library { .. }),
            "--by-group needs the library"
        );
        let session = rand::random_range(1..=MAX_SESSION);
        let plan = Plan {
            address,
            data: Data {
                recipe: workload.recipe,
                limited_percent: workload.limited_percent,
                run: self.run_id.unwrap_or_else(rand::random),
                session,
                counter: if self.share_counter { 0 } else { session },
                value_bytes: workload.value_bytes,
            },
            workload,
            shared,
            preload: self.preload,
            shard: self.shard,
            pace,
            concurrency,
            preload_in_flight: self
                .concurrency
                .filter(|_| self.preload == Preload::Only)
                .unwrap_or(PRELOAD_CONCURRENCY) as usize,
            retry: self.retry,
            warmup: if pace == Pace::Burst { Duration::ZERO } else { self.warmup },
            duration: if pace == Pace::Burst { Duration::ZERO } else { self.duration },
            rtt: Duration::from_millis(self.rtt.into()),
            processes: self.processes,
            by_group: self.by_group,
            history: self.history.clone(),
        };
        Ok((plan, watched))
    }

    fn store(&self) -> anyhow::Result<(Address, Watched)> {
        let mut watched = Watched::default();
        watched.processes.extend(self.server_pid.iter().map(|&pid| ("servers", pid)));
        let (mut config, mut gateways) = (self.config.clone(), self.gateway.clone());
        if let Some(dir) = &self.dir {
            let cluster = Manifest::load(dir)?;
            let role = |is_liar| if is_liar { "liars" } else { "servers" };
            watched.processes.extend(cluster.nodes.iter().map(|node| (role(node.liar), node.pid)));
            let liars = cluster.nodes.into_iter().filter(|node| node.liar);
            watched.lie_files.extend(liars.map(|node| node.runtime_dir.join("lies.json")));
            if self.via == Via::Gateway {
                ensure!(!cluster.gateways.is_empty(), "the cluster has no gateway");
                watched.processes.extend(cluster.gateways.iter().map(|one| ("gateways", one.pid)));
                gateways = cluster.gateways.iter().map(|gateway| gateway.address).collect();
            } else {
                config = Some(cluster.client_config);
            }
        }
        ensure!(!self.unpipelined || !gateways.is_empty(), "--unpipelined is for gateways");
        let address = match config {
            Some(config) => Address::Library { config, clients: self.clients },
            None if gateways.is_empty() => {
                Address::Etcd { members: self.etcd.clone(), connections: self.connections }
            }
            None => Address::Gateway {
                gateways,
                dealt: self.own_gateway,
                pipelines: (!self.unpipelined).then_some(self.connections),
            },
        };
        Ok((address, watched))
    }
}

fn seconds(text: &str) -> anyhow::Result<Duration> {
    let seconds = text.strip_suffix('s').unwrap_or(text).parse()?;
    ensure!((0.0..=86_400.0).contains(&seconds), "it must be from 0 to 86400 seconds");
    Ok(Duration::from_secs_f64(seconds))
}

fn shard(text: &str) -> anyhow::Result<(u32, u32)> {
    let (index, count) = text.split_once('/').context("expected I/N")?;
    let (index, count) = (index.parse()?, count.parse()?);
    ensure!(index < count && count <= 10_000, "expected I < N <= 10000");
    Ok((index, count))
}
