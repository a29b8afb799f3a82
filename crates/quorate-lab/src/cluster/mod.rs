//! `quorate dev`, with liars among the replicas and relays in front of them.

mod process;
pub mod relay;
pub mod replica;
mod rig;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, ensure};
use quorate::dev::{self, Hooks, Launch, NodeInfo};
use tokio::runtime::{Builder, Runtime};

use self::relay::Relay;
pub use self::rig::Rig;
pub(crate) use self::rig::take_lies;
use crate::attack::Script;

/// Run a whole cluster on this machine, with replicas that lie.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "lab-cluster")]
pub struct Args {
    /// The flags of `quorate dev`.
    #[command(flatten)]
    pub dev: dev::Args,
    /// How many replicas of the first group lie.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub liars: usize,
    /// A built-in attack such as stale, silent or slow, or a script's path [default: mixed]
    #[arg(long, value_name = "NAME_OR_SCRIPT")]
    pub attack: Option<String>,
    /// The seed that the liars share.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Put a relay in front of each replica, which adds this round trip.
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u32).range(..=10_000))]
    pub rtt: Option<u32>,
    /// The same, with a round trip for each of the four providers, such as 2,20,40,65.
    #[arg(long, value_name = "MS,...", value_delimiter = ',', conflicts_with = "rtt")]
    #[arg(value_parser = clap::value_parser!(u32).range(..=10_000))]
    pub provider_rtts: Vec<u32>,
    /// Have each replica write all that it sends and receives, after TLS, to a file in its directory.
    #[arg(long)]
    pub transcripts: bool,
}

/// The two programs that a cluster runs.
#[derive(Clone, Debug)]
pub struct Programs {
    /// Runs gateways and honest replicas.
    pub quorate: PathBuf,
    /// Runs liars.
    pub lab: PathBuf,
}

impl Programs {
    /// The running `quorate-lab`, and the `quorate` in the same directory.
    pub fn find() -> anyhow::Result<Self> {
        let lab = std::env::current_exe()?;
        let quorate = lab.with_file_name("quorate");
        ensure!(quorate.exists(), "{} is missing; `cargo build` makes it", quorate.display());
        Ok(Self { quorate, lab })
    }
}

impl Args {
    /// Runs the cluster until a signal ends it.
    pub fn run(&self) -> anyhow::Result<()> {
        let programs = Programs::find()?;
        dev::run(&self.dev, &programs.quorate, Rigging::new(self, &programs)?)
    }
}

/// The built-in script with this name, or else the one in this file.
pub(crate) fn load_script(attack: &str) -> anyhow::Result<Script> {
    match Script::named(attack) {
        Err(_) if attack.contains(['/', '.']) || Path::new(attack).exists() => {
            let text = std::fs::read_to_string(attack).with_context(|| attack.to_owned())?;
            Script::parse(&text).with_context(|| attack.to_owned())
        }
        named => Ok(named?),
    }
}

type Relays = Arc<Mutex<BTreeMap<String, Relay>>>;

/// What the lab varies in a cluster.
struct Rigging {
    args: Args,
    lab: String,
    /// A name, or an absolute path.
    attack: String,
    relays: Relays,
    /// One thread for each relay, so that none waits for another's turn.
    runtimes: Vec<Runtime>,
    /// The relays take these in turn, as the servers take providers.
    round_trips: Vec<u32>,
}

impl Rigging {
    fn new(args: &Args, programs: &Programs) -> anyhow::Result<Self> {
        let mut attack = args.attack.clone().unwrap_or_else(|| "mixed".into());
        load_script(&attack)?;
        if Script::named(&attack).is_err() {
            attack = std::path::absolute(attack)?.display().to_string();
        }
        let resumed = || Some(dev::operator_home(&args.dev.dir).newest_map().ok()?.faults);
        let faults = usize::from(args.dev.faults.or_else(resumed).unwrap_or(3));
        let (liars, size) = (args.liars, 3 * faults + 1);
        ensure!(liars <= size, "--liars is {liars}, but a group has {size} replicas");
        if liars > faults {
            eprintln!("warning: {liars} liars are more than f = {faults}, so no promise holds");
        }
        let round_trips = args.rtt.map_or_else(|| args.provider_rtts.clone(), |rtt| vec![rtt]);
        Ok(Self {
            args: args.clone(),
            lab: programs.lab.display().to_string(),
            attack,
            relays: Relays::default(),
            runtimes: Vec::new(),
            round_trips,
        })
    }
}

impl Hooks for Rigging {
    fn launch(&mut self, node: &NodeInfo, honest: Launch) -> anyhow::Result<Launch> {
        let liar = node.founder && node.group == 0 && node.place < self.args.liars;
        if !liar && !self.args.transcripts {
            return Ok(honest);
        }
        let mut command = vec![self.lab.clone(), "replica".into()];
        let mut flag = |name: &str, value: String| command.extend([format!("--{name}"), value]);
        flag("config", node.config.display().to_string());
        if liar {
            flag("attack", self.attack.clone());
            flag("seed", self.args.seed.to_string());
            flag("rank", node.place.to_string());
        }
        if self.args.transcripts {
            flag("transcript", node.config.with_file_name("transcript").display().to_string());
        }
        Ok(Launch { command, liar })
    }

    fn advertise(&mut self, name: &str, listen: SocketAddr) -> anyhow::Result<SocketAddr> {
        if self.round_trips.is_empty() {
            return Ok(listen);
        }
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let mut relays = self.relays.lock().expect("never poisoned");
        let rtt = self.round_trips[relays.len() % self.round_trips.len()];
        let front = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let address = front.local_addr()?;
        let round_trip = Duration::from_millis(rtt.into());
        let relay = Relay::start(runtime.handle(), front, listen, round_trip)?;
        relays.insert(name.to_owned(), relay);
        self.runtimes.push(runtime);
        Ok(address)
    }
}
