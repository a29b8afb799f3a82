//! The servers that the operator starts and stops, each with a configuration that it can get wrong.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Index;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use quorate::dev;
use quorate_replica::Config;

use crate::chaos::disks;
use crate::chaos::task::Task;
use crate::cluster::{Rig, take_lies};

pub struct Server {
    pub is_liar: bool,
    pub config: Config,
    /// Holds its configuration and its log.
    dir: PathBuf,
    command: Vec<String>,
    /// With the length that its log had when it started.
    process: Option<(Task, usize)>,
}

pub struct Fleet {
    servers: BTreeMap<String, Server>,
    quorate: PathBuf,
    nodes_dir: PathBuf,
    runtime_root: PathBuf,
    /// Those of processes that were stopped.
    pub lies: u64,
}

impl Server {
    pub fn config_file(&self) -> PathBuf {
        self.dir.join("replica.toml")
    }

    fn log(&self) -> PathBuf {
        self.dir.join("replica.log")
    }
}

impl Index<&String> for Fleet {
    type Output = Server;

    fn index(&self, name: &String) -> &Server {
        &self.servers[name]
    }
}

impl Fleet {
    /// Stops the first group's replicas, which `rig` then leaves alone.
    pub fn take_over(rig: &mut Rig, dir: &Path, quorate: &Path) -> anyhow::Result<Self> {
        let (mut servers, nodes_dir) = (BTreeMap::new(), dir.join("cluster/nodes"));
        let mut nodes = rig.nodes();
        nodes.retain(|node| node.group == 0);
        rig.kill(&Vec::from_iter(nodes.iter().map(|node| &node.name)))?;
        let runtime_root = nodes[0].runtime_dir.parent().context("no runtime root")?.to_owned();
        for node in nodes {
            let dir = nodes_dir.join(&node.name);
            let (config, command) = (Config::load(&dir.join("replica.toml"))?, node.command);
            let server = Server { is_liar: node.liar, config, dir, command, process: None };
            servers.insert(node.name, server);
        }
        Ok(Self { servers, quorate: quorate.canonicalize()?, nodes_dir, runtime_root, lies: 0 })
    }

    pub fn names(&self) -> Vec<String> {
        self.servers.keys().cloned().collect()
    }

    /// Configures an honest server with directories and a port of its own, and then as `adjust` says.
    pub fn add(&mut self, name: &str, adjust: impl FnOnce(&mut Config)) -> anyhow::Result<()> {
        let dir = self.nodes_dir.join(name);
        let mut config = Config {
            key_file: dir.join("node.key"),
            key_command: Vec::new(),
            format_record: None,
            data_dir: dir.join("data"),
            runtime_dir: self.runtime_root.join(name),
            listen: dev::free_address()?,
            ..self.servers.values().next().context("there is no server")?.config.clone()
        };
        adjust(&mut config);
        fs::create_dir_all(&dir)?;
        let file = dir.join("replica.toml");
        fs::write(&file, toml::to_string(&config)?)?;
        let [quorate, file] = [&self.quorate, &file].map(|path| path.display().to_string());
        let command = vec![quorate, "serve".into(), "--config".into(), file];
        let server = Server { is_liar: false, config, dir, command, process: None };
        self.servers.insert(name.into(), server);
        Ok(())
    }

    /// Starts those that are not running.
    pub fn start(&mut self, names: &[String]) -> anyhow::Result<()> {
        names.iter().try_for_each(|name| self.start_under(&[], name))
    }

    /// Starts one whose command follows `wrapper`.
    pub fn start_under(&mut self, wrapper: &[&str], name: &str) -> anyhow::Result<()> {
        let server = self.servers.get_mut(name).with_context(|| format!("{name} is unknown"))?;
        if server.process.is_none() {
            let mut words =
                wrapper.iter().copied().chain(server.command.iter().map(|word| &**word));
            let mut command = Command::new(words.next().context("the command is empty")?);
            // A liar would follow its error with a backtrace, and the last line must be the error.
            command.args(words).env("RUST_LIB_BACKTRACE", "0");
            let logged = fs::metadata(server.log()).map_or(0, |log| log.len() as usize);
            server.process = Some((Task::spawn(command, &server.log())?, logged));
        }
        Ok(())
    }

    /// Kills them with SIGKILL.
    pub fn stop(&mut self, names: &[String]) {
        for (_, server) in self.servers.iter_mut().filter(|(name, _)| names.contains(name)) {
            server.process = None;
            self.lies += take_lies(&server.config.runtime_dir).values().sum::<u64>();
        }
    }

    pub fn reboot(&self, names: &[String]) -> anyhow::Result<()> {
        Ok(names.iter().try_for_each(|name| disks::empty(&self[name].config.runtime_dir))?)
    }

    pub fn is_running(&self, name: &String) -> bool {
        self[name].process.is_some()
    }

    /// What a running server has logged since it started.
    pub fn logged(&self, name: &String) -> anyhow::Result<String> {
        let Some((_, start)) = self[name].process else { return Ok(String::new()) };
        Ok(String::from_utf8_lossy(&fs::read(self[name].log())?[start..]).into())
    }

    /// The servers that have ended by themselves since the last call, each with its last line.
    pub fn exits(&mut self) -> anyhow::Result<Vec<(String, String)>> {
        let mut exits = Vec::new();
        for name in self.names() {
            let process = self.servers.get_mut(&name).and_then(|server| server.process.as_mut());
            let Some(status) = process.map(|(task, _)| task.status()).transpose()?.flatten() else {
                continue;
            };
            let logged = self.logged(&name)?;
            let last = logged.lines().last().unwrap_or_default();
            self.stop(std::slice::from_ref(&name));
            exits.push((name, format!("{status}: {last}")));
        }
        Ok(exits)
    }
}
