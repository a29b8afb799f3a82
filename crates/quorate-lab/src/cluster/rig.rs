//! A cluster whose processes and links the caller can break and mend.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, bail, ensure};
use quorate::dev::{self, Cluster, Manifest, NodeEntry};
use quorate_client::admin::Admin;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::NodeId;
use quorate_protocol::status::Status;
use rustix::process::Signal;

use super::process::Process;
use super::relay::Relay;
use super::replica::LIES_FILE;
use super::{Args, Programs, Relays, Rigging};

const START_LIMIT: Duration = Duration::from_secs(60);
const POLL_EVERY: Duration = Duration::from_millis(50);

/// A replica or a gateway.
struct Member {
    command: Vec<String>,
    log: PathBuf,
    /// Absent while it is meant to be down.
    process: Option<Process>,
}

/// A running cluster. Replicas go by their names, and gateways by [`Rig::gateway_name`]. Dropping
/// it ends its processes, and deletes its markers as a reboot would.
pub struct Rig {
    members: BTreeMap<String, Member>,
    cluster: Cluster<Rigging>,
    relays: Relays,
    admin: Admin,
    /// Those of processes that were killed.
    past_lies: BTreeMap<String, u64>,
    // After the cluster, so that its processes have ended.
    markers: Markers,
}

struct Markers(PathBuf);

impl Drop for Markers {
    fn drop(&mut self) {
        let _ = dev::remove_runtime_dirs(&self.0);
    }
}

impl Rig {
    /// Starts a cluster, and waits until it serves.
    pub fn start(args: &Args, programs: &Programs) -> anyhow::Result<Self> {
        let rigging = Rigging::new(args, programs)?;
        let relays = rigging.relays.clone();
        let cluster = Cluster::start(&args.dev, &programs.quorate, rigging)?;
        let markers = Markers(args.dev.dir.clone());
        let admin = dev::operator_home(&args.dev.dir).admin()?;
        let (members, past_lies) = Default::default();
        let mut rig = Self { members, cluster, relays, admin, past_lies, markers };
        rig.tend()?;
        let began = Instant::now();
        let ready = rig.cluster.wait_until_ready(|| began.elapsed() > START_LIMIT)?;
        ensure!(ready, "the cluster did not start in {START_LIMIT:?}");
        Ok(rig)
    }

    /// What the gateway at this place in the manifest is called.
    pub fn gateway_name(index: usize) -> String {
        format!("gateway-{index}")
    }

    /// The cluster as it stands. Its process ids are those of the first start.
    pub fn manifest(&self) -> Manifest {
        self.cluster.manifest()
    }

    /// The replicas, by group.
    pub fn nodes(&self) -> Vec<NodeEntry> {
        self.manifest().nodes
    }

    /// Follows changes of the map, and fails if a process has ended that was not killed.
    pub fn tend(&mut self) -> anyhow::Result<()> {
        let mut ended = Vec::new();
        for (name, member) in &self.members {
            if member.process.as_ref().map_or(Ok(false), Process::has_ended)? {
                ended.push(name.clone());
            }
        }
        self.cluster.tend()?;
        let Manifest { nodes, gateways, .. } = self.manifest();
        let nodes = nodes.into_iter().map(|node| (node.name, node.pid, node.command, node.log));
        let gateways = gateways.into_iter().enumerate().map(|(index, gateway)| {
            let name = Self::gateway_name(index);
            let log = self.markers.0.join(&name).with_extension("log");
            (name, gateway.pid, gateway.command, log)
        });
        let mut known = std::mem::take(&mut self.members);
        for (name, id, command, log) in nodes.chain(gateways) {
            let member = match known.remove(&name) {
                Some(member) => member,
                None => {
                    let process = Process::adopt(id).with_context(|| log.display().to_string())?;
                    Member { command, log, process: Some(process) }
                }
            };
            self.members.insert(name, member);
        }
        // A retired replica ends by itself, and is no member by now.
        for name in ended {
            if let Some(Member { process: Some(process), log, .. }) = self.members.get_mut(&name) {
                let how = process.status().map(|status| format!(" ({status})")).unwrap_or_default();
                bail!("{name} ended by itself{how}; see {}", log.display());
            }
        }
        Ok(())
    }

    /// Kills these processes at once with SIGKILL, and waits until they are gone.
    pub fn kill(&mut self, names: &[impl AsRef<str>]) -> anyhow::Result<()> {
        let take = |name: &str| self.members.get_mut(name)?.process.take();
        let doomed: Vec<Process> = names.iter().map(AsRef::as_ref).filter_map(take).collect();
        doomed.iter().try_for_each(|process| process.signal(Signal::KILL))?;
        doomed.iter().try_for_each(Process::wait)?;
        let is_named = |node: &&NodeEntry| names.iter().any(|name| name.as_ref() == node.name);
        for node in self.nodes().iter().filter(is_named) {
            add_lies(&mut self.past_lies, take_lies(&node.runtime_dir));
        }
        Ok(())
    }

    /// Starts a killed process again, unless the map has dropped it since.
    pub fn revive(&mut self, name: &str) -> anyhow::Result<()> {
        if let Some(member) = self.members.get_mut(name).filter(|member| member.process.is_none()) {
            member.process = Some(Process::spawn(&member.command, &member.log)?);
        }
        Ok(())
    }

    /// Stops a process as a service manager does, and has `command` run in its place from now on.
    pub fn restart_as(&mut self, name: &str, command: Vec<String>) -> anyhow::Result<()> {
        let member = self.members.get_mut(name).with_context(|| format!("there is no {name}"))?;
        if let Some(process) = member.process.take() {
            process.signal(Signal::TERM)?;
            process.wait()?;
        }
        member.command = command;
        self.revive(name)
    }

    /// Freezes a process, or lets it go on.
    pub fn set_paused(&self, name: &str, paused: bool) -> anyhow::Result<()> {
        let signal = if paused { Signal::STOP } else { Signal::CONT };
        let process = self.members.get(name).and_then(|member| member.process.as_ref());
        Ok(process.map_or(Ok(()), |process| process.signal(signal))?)
    }

    /// Acts on the relay in front of a replica. There are relays only if [`Args::rtt`] was given.
    pub fn relay(&self, name: &str, act: impl FnOnce(&Relay)) -> anyhow::Result<()> {
        let relays = self.relays.lock().expect("never poisoned");
        relays.get(name).map(act).with_context(|| format!("{name} has no relay"))
    }

    /// By name, the id and report of each replica that answers within `patience`.
    pub fn statuses(&mut self, patience: Duration) -> BTreeMap<String, (NodeId, Status)> {
        let answers = self.admin.statuses(patience);
        let named = |(id, answer): (NodeId, Result<Status, _>)| {
            Some((self.admin.map().nodes.get(&id)?.name.clone(), (id, answer.ok()?)))
        };
        answers.into_iter().filter_map(named).collect()
    }

    /// Waits until every honest replica that has not been killed votes.
    pub fn wait_until_voting(&mut self, limit: Duration) -> anyhow::Result<()> {
        let began = Instant::now();
        loop {
            self.tend()?;
            let statuses = self.statuses(Duration::from_secs(1));
            let mut nodes = self.nodes();
            nodes.retain(|node| !node.liar && self.members[&node.name].process.is_some());
            let complaint = |NodeEntry { name, .. }: &NodeEntry| match statuses.get(name) {
                None => Some(format!("{name} does not answer")),
                Some((_, Status { standing, wait, .. })) => {
                    let votes = standing.condition == Condition::Voting && !standing.adopting;
                    (!votes).then(|| format!("{name} is {:?}, with {wait:?}", standing.condition))
                }
            };
            let complaints: Vec<String> = nodes.iter().filter_map(complaint).collect();
            if complaints.is_empty() {
                return Ok(());
            }
            ensure!(began.elapsed() < limit, "after {limit:?}, {}", complaints.join("; "));
            thread::sleep(POLL_EVERY);
        }
    }

    /// By kind, the lies that the liars have delivered, but for those of their last moments.
    pub fn lies(&self) -> BTreeMap<String, u64> {
        let mut totals = self.past_lies.clone();
        self.nodes().iter().for_each(|node| add_lies(&mut totals, read_lies(&node.runtime_dir)));
        totals
    }
}

fn read_lies(runtime_dir: &Path) -> BTreeMap<String, u64> {
    let text = fs::read(runtime_dir.join(LIES_FILE)).unwrap_or_default();
    serde_json::from_slice(&text).unwrap_or_default()
}

/// By kind, the lies of a replica that was killed. They are counted only once.
pub(crate) fn take_lies(runtime_dir: &Path) -> BTreeMap<String, u64> {
    let counts = read_lies(runtime_dir);
    // An honest replica has none.
    let _ = fs::remove_file(runtime_dir.join(LIES_FILE));
    counts
}

fn add_lies(totals: &mut BTreeMap<String, u64>, counts: BTreeMap<String, u64>) {
    counts.into_iter().for_each(|(kind, count)| *totals.entry(kind).or_default() += count);
}
