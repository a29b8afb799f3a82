//! Starts a process for each server in the map, and follows the map as it changes.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{Map, NodeId, Phase};
use quorate_protocol::status::Status;

use super::change::Request;
use super::children::Children;
use super::json::{read_json, write_json};
use super::site::Site;
use super::{Args, GatewayEntry, Hooks, Launch, Manifest, NodeEntry, NodeInfo, TICK, ports};
use crate::operator::ServerList;
use crate::operator::overrides;
use crate::output::{count, note};
use crate::status::describe_wait;

/// How long a retired server gets to learn that it is, and erase its key.
const RETIREMENT: Duration = Duration::from_secs(2);
const ANSWER_TIME: Duration = Duration::from_millis(500);
const REPORT_EVERY: Duration = Duration::from_secs(5);

/// A running cluster. Dropping it stops its processes.
pub struct Cluster<H> {
    // First, so that the processes end before the directory is unlocked.
    children: Children,
    site: Site,
    hooks: H,
    quorate: String,
    map: Map,
    /// Tells one map file from the next without reading it.
    map_stamp: Option<(u64, i64, i64)>,
    nodes: BTreeMap<NodeId, NodeEntry>,
    gateways: Vec<GatewayEntry>,
}

impl<H: Hooks> Cluster<H> {
    /// Creates or resumes the cluster, and starts its processes. `quorate` is that binary's path.
    pub fn start(args: &Args, quorate: &Path, mut hooks: H) -> anyhow::Result<Self> {
        let quorate = quorate.canonicalize().with_context(|| quorate.display().to_string())?;
        let site = Site::open(args, &mut hooks)?;
        if Manifest::path(&site.dir).exists() {
            fs::remove_file(Manifest::path(&site.dir))?;
        }
        let mut cluster = Self {
            children: Children::new()?,
            map: site.home.newest_map()?,
            map_stamp: None,
            site,
            hooks,
            quorate: text(&quorate),
            nodes: BTreeMap::new(),
            gateways: Vec::new(),
        };
        cluster.start_nodes()?;
        cluster.start_gateways(args)?;
        Ok(cluster)
    }

    /// Waits until every honest replica votes and every gateway answers, then writes `dev.json`.
    /// Returns false if `give_up` holds first.
    pub fn wait_until_ready(&mut self, give_up: impl Fn() -> bool) -> anyhow::Result<bool> {
        let mut admin = self.site.home.admin()?;
        let is_member =
            |id: NodeId| self.map.layouts().all(|layout| layout.group_with(id).is_some());
        let honest = self.nodes.iter().filter(|(id, node)| !node.liar && is_member(**id));
        let mut nodes: Vec<NodeId> = honest.map(|(&id, _)| id).collect();
        let mut gateways: Vec<usize> = (0..self.gateways.len()).collect();
        let (began, mut reported) = (Instant::now(), Instant::now());
        while !(nodes.is_empty() && gateways.is_empty()) {
            thread::sleep(TICK);
            if give_up() {
                return Ok(false);
            }
            for obituary in self.children.reap() {
                if self.site.is_new {
                    bail!(obituary);
                }
                note(obituary);
            }
            let answers = admin.statuses(ANSWER_TIME.max(began.elapsed() / 4).min(REPORT_EVERY));
            let status = |id: &NodeId| answers.get(id).and_then(|answer| answer.as_ref().ok());
            nodes.retain(|id| {
                self.children.is_running(&self.nodes[id].name)
                    && !status(id).is_some_and(|status| self.is_ready(status))
            });
            for &index in &gateways {
                let name = gateway_name(index);
                anyhow::ensure!(self.children.is_running(&name), "{name} did not start");
            }
            gateways.retain(|&index| ping(self.gateways[index].address).is_err());
            if let Some(id) = nodes.first().filter(|_| reported.elapsed() >= REPORT_EVERY) {
                let name = &self.nodes[id].name;
                let why = status(id).and_then(|status| status.wait.as_ref()).map(|wait| {
                    let advice = overrides::advise(&self.map, *id, wait);
                    format!("{}; {advice}", describe_wait(&self.map, wait))
                });
                let why = why.unwrap_or_else(|| "does not answer".into());
                note(format_args!("waiting for {}: {name} {why}", count(nodes.len(), "replica")));
                reported = Instant::now();
            }
        }
        self.publish()?;
        Ok(true)
    }

    /// A new cluster must be healthy. A resumed replica may stay behind until a writer comes, so that is
    /// not waited for.
    fn is_ready(&self, status: &Status) -> bool {
        let is_healthy =
            !status.standing.behind && status.reached_by as usize >= self.map.quorum() - 1;
        status.standing.condition == Condition::Voting && (is_healthy || !self.site.is_new)
    }

    /// Notices processes that have ended, and plays its part in changes. Call it several times a
    /// second.
    pub fn tend(&mut self) -> anyhow::Result<()> {
        self.children.reap().iter().for_each(note);
        let request = Request::path(&self.site.dir);
        if request.exists() {
            let granted = read_json(&request).and_then(|request| self.grant(request));
            fs::remove_file(request)?;
            granted?;
        }
        let file = fs::metadata(self.site.home.map_file())?;
        let stamp = Some((file.ino(), file.mtime(), file.mtime_nsec()));
        if stamp != self.map_stamp {
            self.map = quorate_files::read_map(&self.site.home.map_file())?;
            self.start_nodes()?;
            let gone = self.nodes.extract_if(.., |id, _| !self.map.nodes.contains_key(id));
            let gone: Vec<String> = gone.map(|(_, node)| node.name).collect();
            self.children.stop(|name| gone.iter().any(|gone| gone == name), RETIREMENT);
            if self.map.phase == Phase::Settled && self.is_unpublished() {
                self.publish()?;
            }
            self.map_stamp = stamp;
        }
        Ok(())
    }

    /// What is running.
    pub fn manifest(&self) -> Manifest {
        let mut nodes: Vec<NodeEntry> = self.nodes.values().cloned().collect();
        nodes.sort_by_key(|node| node.group);
        Manifest {
            client_config: self.site.client_config(),
            operator_dir: self.site.home.dir().to_owned(),
            epoch: self.map.epoch(),
            faults: self.map.faults,
            gateways: self.gateways.clone(),
            nodes,
        }
    }

    pub(super) fn greeting(&self) -> String {
        let mut lines = vec![
            format!(
                "Ready: {} in {}, f = {}. Ctrl-C stops them.",
                count(self.nodes.len(), "replica"),
                count(self.map.layout.groups.len(), "group"),
                self.map.faults,
            ),
            format!(
                "  quorate --config {} put greeting hello",
                self.site.client_config().display()
            ),
        ];
        if let Some(gateway) = self.gateways.first() {
            lines.push(format!("  redis-cli -p {} get greeting", gateway.address.port()));
        }
        if self.map.phase != Phase::Settled {
            let dir = self.site.home.dir().display();
            lines.push(format!("A change is unfinished: quorate cluster apply --dir {dir}"));
        }
        lines.join("\n")
    }

    fn is_unpublished(&self) -> bool {
        !Manifest::load(&self.site.dir).is_ok_and(|manifest| manifest.epoch == self.map.epoch())
    }

    fn publish(&self) -> anyhow::Result<()> {
        write_json(&Manifest::path(&self.site.dir), &self.manifest())
    }

    fn grant(&mut self, request: Request) -> anyhow::Result<()> {
        let path = self.site.home.servers_file();
        let mut list = ServerList::load(&path)?;
        list.servers.retain(|node| Some(&node.name) != request.drop.as_ref());
        list.servers.extend(self.site.add_servers(&request.providers, &mut self.hooks)?);
        list.revise(&self.site.home.newest_map()?)?;
        list.save(&path)
    }

    /// Starts those of its own servers that the map has, and that this run has not yet started.
    fn start_nodes(&mut self) -> anyhow::Result<()> {
        for (&group, members) in self.map.layouts().flat_map(|layout| &layout.groups) {
            for (place, id) in members.iter().enumerate() {
                let node = &self.map.nodes[id];
                let name = node.name.clone();
                if self.nodes.contains_key(id) || !self.site.settings.node_ports.contains_key(&name)
                {
                    continue;
                }
                let config = self.site.write_replica_config(&name)?;
                let command = [&self.quorate, "serve", "--config", &text(&config)];
                let honest = Launch { command: command.map(String::from).into(), liar: false };
                let founder = id.0 < self.site.founders();
                let info = NodeInfo { name: name.clone(), group, place, founder, config };
                let Launch { command, liar } = self.hooks.launch(&info, honest)?;
                let log = self.site.node_dir(&name).join("replica.log");
                let config = self.site.replica_config(&name);
                let entry = NodeEntry {
                    pid: self.children.spawn(&name, &command, &log)?,
                    name,
                    group,
                    provider: node.provider.clone(),
                    liar,
                    address: config.listen,
                    data_dir: config.data_dir,
                    runtime_dir: config.runtime_dir,
                    log,
                    command,
                };
                self.nodes.insert(*id, entry);
            }
        }
        Ok(())
    }

    fn start_gateways(&mut self, args: &Args) -> anyhow::Result<()> {
        let config = text(&self.site.client_config());
        for (index, &port) in self.site.settings.gateway_ports.iter().enumerate() {
            let (name, address) = (gateway_name(index), ports::address(port));
            let command =
                [&self.quorate, "--config", &config, "gateway", "--allow-flush", "--listen"];
            let mut command: Vec<String> = command.map(String::from).into();
            command.push(address.to_string());
            if let Some(threads) = args.gateway_threads {
                command.extend(["--threads".into(), threads.to_string()]);
            }
            command.extend(args.unordered_pipelines.then(|| "--unordered-pipelines".into()));
            let log = self.site.dir.join(format!("{name}.log"));
            let pid = self.children.spawn(&name, &command, &log)?;
            self.gateways.push(GatewayEntry { address, pid, command });
        }
        Ok(())
    }
}

impl<H> Drop for Cluster<H> {
    fn drop(&mut self) {
        // Gateways need the replicas to finish the commands in flight.
        let gateways: Vec<String> = (0..self.gateways.len()).map(gateway_name).collect();
        self.children.stop(|name| gateways.iter().any(|gateway| gateway == name), Duration::ZERO);
    }
}

fn gateway_name(index: usize) -> String {
    format!("gateway-{index}")
}

fn text(path: &Path) -> String {
    path.display().to_string()
}

fn ping(address: SocketAddr) -> io::Result<()> {
    let mut stream = TcpStream::connect_timeout(&address, ANSWER_TIME)?;
    stream.set_read_timeout(Some(ANSWER_TIME))?;
    stream.write_all(b"*1\r\n$4\r\nPING\r\n")?;
    let mut reply = [0; 7];
    stream.read_exact(&mut reply)?;
    if &reply == b"+PONG\r\n" { Ok(()) } else { Err(io::ErrorKind::InvalidData.into()) }
}
