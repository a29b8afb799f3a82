//! The files of a cluster on one machine.

use std::collections::btree_map::{BTreeMap, Entry};
use std::fs::{self, DirBuilder};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::num::NonZeroUsize;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, bail, ensure};
use quorate_client::ClientConfig;
use quorate_client::keys::{Owner, Role};
use quorate_files::{NODE_KEY, OPERATOR_KEY};
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::map::Node;
use quorate_protocol::placement;
use serde::de::DeserializeOwned;

use super::json::{read_json, write_json};
use super::settings::{Settings, node_name};
use super::{Args, Hooks, ports};
use crate::lock;
use crate::operator::{Home, Ledger, ServerList};

const LOCK: &str = "dev.lock";
pub(super) const PROVIDERS: [&str; 4] = ["north", "east", "south", "west"];
/// What a cluster puts in its directory, besides its settings, logs and locks.
const SUBDIRECTORIES: [&str; 3] = ["operator", "client", "nodes"];

/// A cluster's directory, locked against a second `quorate dev`.
pub(super) struct Site {
    pub dir: PathBuf,
    pub home: Home,
    pub settings: Settings,
    pub is_new: bool,
    runtime_root: PathBuf,
    replica_tuning: quorate_replica::Tuning,
    _lock: lock::Lock,
}

/// The operator's directory of the cluster in `dir`.
pub fn operator_home(dir: &Path) -> Home {
    Home::new(dir.join("operator"))
}

/// Deletes the markers of the stopped cluster in `dir`, which are outside it. Call it before
/// deleting `dir`. A reboot does the same.
pub fn remove_runtime_dirs(dir: &Path) -> anyhow::Result<()> {
    let dir = dir.canonicalize().with_context(|| dir.display().to_string())?;
    ensure!(!is_running(&dir), "a cluster is running in {}; stop it first", dir.display());
    Ok(fs::remove_dir_all(runtime_root(&dir, &read_json(&Settings::path(&dir))?)?)?)
}

/// Whether a `quorate dev` is running in `dir`.
pub(super) fn is_running(dir: &Path) -> bool {
    lock::is_held(&dir.join(LOCK))
}

impl Site {
    /// Creates the cluster's files, or brings them up to date with this run.
    pub(super) fn open(args: &Args, hooks: &mut impl Hooks) -> anyhow::Result<Self> {
        let replica_tuning = tuning(&args.replica_tuning).context("bad --replica-tuning")?;
        let client_tuning = tuning(&args.client_tuning).context("bad --client-tuning")?;
        quorate_files::create_dir(&args.dir, 0o777)
            .with_context(|| args.dir.display().to_string())?;
        let dir = args.dir.canonicalize()?;
        ensure!(dir.to_str().is_some(), "the directory's path must be UTF-8");
        let lock = lock::take(&dir.join(LOCK))?
            .with_context(|| format!("a cluster is already running in {}", dir.display()))?;

        let settings = match load_settings(&dir)? {
            Some(settings) => settings,
            None => Settings::new(args)?,
        };
        let mut site = Self {
            home: operator_home(&dir),
            is_new: !settings.created,
            runtime_root: runtime_root(&dir, &settings)?,
            dir,
            settings,
            replica_tuning,
            _lock: lock,
        };
        if site.is_new {
            site.create(hooks)?;
        } else {
            site.resume(args, hooks)?;
        }
        let mut client = ClientConfig::new(site.home.map_file(), site.credential_file());
        client.tuning = client_tuning;
        quorate_files::replace(&site.client_config(), toml::to_string(&client)?.as_bytes())?;
        Ok(site)
    }

    fn create(&mut self, hooks: &mut impl Hooks) -> anyhow::Result<()> {
        self.save()?;
        for name in SUBDIRECTORIES {
            quorate_files::create_dir(&self.dir.join(name), 0o777)?;
        }
        let key = SecretKey::generate(&mut rand::rng());
        quorate_files::write_key(&self.home.key_file(), OPERATOR_KEY, &key)?;
        let providers = PROVIDERS.into_iter().cycle().take(self.settings.node_ports.len());
        let servers = self.make_servers(0, providers, hooks)?;
        let list = ServerList { faults: self.settings.faults, servers };
        list.save(&self.home.servers_file())?;
        let cluster = Ledger::create(&self.home, &list, &key)?.newest().cluster;
        self.format(&list.servers)?;
        let owner = Owner::create(&cluster, &key)?;
        quorate_client::admin::record_namespace(&self.home.recoveries_file(), owner.namespace())?;
        owner.save(&self.dir.join("client/dev.owner"))?;
        owner.issue(Role::Writer, None).save(&self.credential_file())?;
        self.settings.created = true;
        self.save()
    }

    fn resume(&mut self, args: &Args, hooks: &mut impl Hooks) -> anyhow::Result<()> {
        let map = self.home.newest_map()?;
        let Settings { faults, first_groups, base_port, .. } = self.settings;
        let groups = placement::target(&map).groups.len() as u16;
        for (flag, given, allowed) in [
            ("--faults", args.faults.map(u16::from), [faults.into(); 2]),
            ("--groups", args.groups, [groups, first_groups]),
            ("--base-port", args.base_port, [base_port, 0]),
        ] {
            ensure!(
                given.is_none_or(|given| allowed.contains(&given)),
                "the cluster in {} has {flag} {}; leave the flag out, or use a new directory",
                self.dir.display(),
                allowed[0],
            );
        }
        let gateways = args.gateways.map_or(self.settings.gateway_ports.len(), usize::from);
        self.settings.fit_gateways(gateways)?;
        let nodes = map.nodes.values().filter_map(|node| self.settings.node_ports.get(&node.name));
        let mut ports = self.settings.gateway_ports.iter().chain(nodes);
        ports
            .try_for_each(|&port| ports::check_free(port))
            .context("a process of an earlier run may still be alive; dev.json has their ids")?;
        self.save()?;
        self.readvertise(hooks)
    }

    /// Signs a map with this run's addresses, if they differ from the last run's.
    fn readvertise(&self, hooks: &mut impl Hooks) -> anyhow::Result<()> {
        let map = self.home.newest_map()?;
        let (mut list, mut body) = (ServerList::load(&self.home.servers_file())?, map.draft_next());
        let mut addresses = BTreeMap::new();
        for node in body.nodes.values_mut().chain(&mut list.servers) {
            let Some(&port) = self.settings.node_ports.get(&node.name) else { continue };
            if let Entry::Vacant(entry) = addresses.entry(port) {
                entry.insert(hooks.advertise(&node.name, ports::address(port))?);
            }
            node.address = addresses[&port].to_string();
        }
        if body.nodes != map.nodes {
            list.save(&self.home.servers_file())?;
            Ledger::open(&self.home)?.sign(body, &self.home.read_key()?)?;
        }
        Ok(())
    }

    /// Makes a formatted server at each of `providers`.
    pub(super) fn add_servers(
        &mut self,
        providers: &[String],
        hooks: &mut impl Hooks,
    ) -> anyhow::Result<Vec<Node>> {
        let first = self.settings.node_ports.len();
        for number in first..first + providers.len() {
            let port = self.settings.next_port()?;
            self.settings.node_ports.insert(node_name(number), port);
        }
        self.save()?;
        let servers = self.make_servers(first, providers.iter().map(String::as_str), hooks)?;
        self.format(&servers)?;
        Ok(servers)
    }

    /// Makes the keys of the servers numbered from `first`.
    fn make_servers<'a>(
        &self,
        first: usize,
        providers: impl Iterator<Item = &'a str>,
        hooks: &mut impl Hooks,
    ) -> anyhow::Result<Vec<Node>> {
        let mut keyed = Vec::new();
        for (name, provider) in (first..).map(node_name).zip(providers) {
            let listen = ports::address(self.settings.node_ports[&name]);
            let address = hooks.advertise(&name, listen)?.to_string();
            let key = SecretKey::generate(&mut rand::rng());
            keyed.push((Node { name, provider: provider.into(), address, key: key.public() }, key));
        }
        in_parallel(&keyed, |(node, key)| {
            quorate_files::create_dir(&self.node_dir(&node.name), 0o777)?;
            Ok(quorate_files::write_key(
                &self.node_dir(&node.name).join("node.key"),
                NODE_KEY,
                key,
            )?)
        })?;
        Ok(keyed.into_iter().map(|(node, _)| node).collect())
    }

    fn format(&self, servers: &[Node]) -> anyhow::Result<()> {
        in_parallel(servers, |Node { name, .. }| {
            let path = self.write_replica_config(name)?;
            quorate_replica::format(&quorate_replica::Config::load(&path)?)
        })
    }

    pub(super) fn replica_config(&self, name: &str) -> quorate_replica::Config {
        quorate_replica::Config {
            key_file: self.node_dir(name).join("node.key"),
            key_command: Vec::new(),
            format_record: None,
            map_file: self.home.map_file(),
            data_dir: self.node_dir(name).join("data"),
            runtime_dir: self.runtime_root.join(name),
            listen: ports::address(self.settings.node_ports[name]),
            metrics: None,
            tuning: self.replica_tuning,
        }
    }

    /// Returns the file's path. Whatever the umask, only its owner may change it.
    pub(super) fn write_replica_config(&self, name: &str) -> anyhow::Result<PathBuf> {
        let (config, path) = (self.replica_config(name), self.node_dir(name).join("replica.toml"));
        fs::create_dir_all(&config.runtime_dir)?;
        quorate_files::replace(&path, toml::to_string(&config)?.as_bytes())?;
        Ok(path)
    }

    pub(super) fn founders(&self) -> u32 {
        (3 * u32::from(self.settings.faults) + 1) * u32::from(self.settings.first_groups)
    }

    pub(super) fn node_dir(&self, name: &str) -> PathBuf {
        self.dir.join("nodes").join(name)
    }

    pub(super) fn client_config(&self) -> PathBuf {
        self.dir.join("client/client.toml")
    }

    fn credential_file(&self) -> PathBuf {
        self.dir.join("client/dev.credential")
    }

    fn save(&self) -> anyhow::Result<()> {
        write_json(&Settings::path(&self.dir), &self.settings)
    }
}

/// The settings of the cluster in `dir`. If there is none, it makes sure that one can be created.
fn load_settings(dir: &Path) -> anyhow::Result<Option<Settings>> {
    let mut existing =
        SUBDIRECTORIES.iter().map(|name| dir.join(name)).filter(|path| path.exists());
    if !Settings::path(dir).exists() {
        return match existing.next() {
            Some(path) => bail!("{} is in the way; use a new directory", path.display()),
            None => Ok(None),
        };
    }
    let settings = Settings::load(dir)?;
    if !settings.created {
        existing.try_for_each(fs::remove_dir_all)?;
    }
    Ok(settings.created.then_some(settings))
}

/// Creates the directory of the markers, in memory if the machine has `/dev/shm`. Its name depends
/// on the path, so that a copy of a cluster is as unproven as it should be.
fn runtime_root(dir: &Path, settings: &Settings) -> anyhow::Result<PathBuf> {
    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((dir, settings.runtime_tag));
    let name = format!("quorate-dev-{hash:016x}");
    let create = |path: PathBuf| match DirBuilder::new().mode(0o700).create(&path) {
        Err(error) if !path.is_dir() => Err(error),
        _ => Ok(path),
    };
    Ok(create(Path::new("/dev/shm").join(&name)).or_else(|_| create(dir.join(&name)))?)
}

fn tuning<T: DeserializeOwned>(lines: &[String]) -> anyhow::Result<T> {
    toml::from_str(&lines.join("\n")).map_err(|error| anyhow::anyhow!("{}", error.message()))
}

/// The work is mostly fsyncs, so it uses more threads than cores.
fn in_parallel<T: Sync>(
    items: &[T],
    work: impl Fn(&T) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    let threads = 2 * thread::available_parallelism().map_or(1, NonZeroUsize::get);
    thread::scope(|scope| {
        let chunks = items.chunks(items.len().div_ceil(threads).max(1));
        let workers: Vec<_> =
            chunks.map(|chunk| scope.spawn(|| chunk.iter().try_for_each(&work))).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("the worker panicked"))
    })
}
