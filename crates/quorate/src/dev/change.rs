//! `dev replace` and `dev grow`.
//!
//! The running cluster makes and starts the new servers, so that they are its children, and enters
//! them in `servers.toml`. The rest is `quorate cluster apply`.

use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, bail, ensure};
use quorate_protocol::map::{Map, Phase};
use quorate_protocol::placement;
use serde::{Deserialize, Serialize};

use super::json::write_json;
use super::site::{self, PROVIDERS, operator_home};
use super::{Manifest, TICK};
use crate::operator::{Change, Ledger, Pace, Patience, ServerList, Signer};
use crate::output::note;

/// A development cluster's maps are all in its own directory, so a stalled one can be changed.
const PACE: Pace =
    Pace { skip_copy: false, patience: Patience { assume_newest: true, timeout: None } };

/// Asks the running cluster to edit its server list. It deletes the file once it has.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Request {
    /// The server to drop.
    pub drop: Option<String>,
    /// Where the new servers are.
    pub providers: Vec<String>,
}

impl Request {
    pub(super) fn path(dir: &Path) -> PathBuf {
        dir.join("request.json")
    }
}

/// Swaps the server `name` of the cluster running in `dir` for a new one, and returns when done.
pub fn replace(dir: &Path, name: &str) -> anyhow::Result<()> {
    let mut session = Session::open(dir)?;
    let list = session.list()?;
    let map = session.change.map();
    let id = map.nodes.iter().find(|(_, node)| node.name == name).map(|(&id, _)| id);
    let Some(old) = list.servers.iter().find(|node| node.name == name) else {
        ensure!(id.is_some(), "the cluster has no server called {name:?}; dev.json lists them");
        return session.apply();
    };
    // A change that waits for this very server can't be finished first.
    if !placement::gainers(map).values().flatten().any(|&gainer| Some(gainer) == id) {
        session.finish_earlier()?;
    }
    session.request(&Request { drop: Some(name.into()), providers: vec![old.provider.clone()] })?;
    session.apply()
}

/// Adds a group to the cluster running in `dir`, and returns when done.
pub fn grow(dir: &Path) -> anyhow::Result<()> {
    let mut session = Session::open(dir)?;
    let (listed, map) = (session.list()?.servers.len(), session.change.map());
    let size = 3 * map.faults() + 1;
    if listed <= groups_before_change(map) * size {
        session.finish_earlier()?;
        let providers = PROVIDERS.into_iter().cycle().skip(listed).take(size).map(String::from);
        session.request(&Request { drop: None, providers: providers.collect() })?;
    }
    session.apply()
}

fn groups_before_change(map: &Map) -> usize {
    match &map.phase {
        Phase::Switching { previous, .. } => previous.groups.len(),
        Phase::Settled | Phase::Copying { .. } => map.layout.groups.len(),
    }
}

struct Session<'a> {
    dir: &'a Path,
    change: Change,
}

impl<'a> Session<'a> {
    fn open(dir: &'a Path) -> anyhow::Result<Self> {
        ensure!(site::is_running(dir), "no `quorate dev` is running in {}", dir.display());
        let home = operator_home(dir);
        let change = Change::connect(Ledger::open(&home)?, Signer::Here(home.read_key()?))?;
        let session = Self { dir, change };
        session.wait_until(|| !Request::path(dir).exists())?;
        Ok(session)
    }

    fn list(&self) -> anyhow::Result<ServerList> {
        ServerList::load(&operator_home(self.dir).servers_file())
    }

    fn finish_earlier(&mut self) -> anyhow::Result<()> {
        let map = self.change.map();
        if map.phase != Phase::Settled || self.list()?.revise(map)?.is_some() {
            note("finishing an earlier change first");
            self.apply()?;
        }
        Ok(())
    }

    fn request(&self, request: &Request) -> anyhow::Result<()> {
        let (before, path) = (self.list()?, Request::path(self.dir));
        write_json(&path, request)?;
        self.wait_until(|| !path.exists())?;
        let added = self.list()?.servers.into_iter().filter(|node| !before.servers.contains(node));
        let names: Vec<String> = added.map(|node| node.name).collect();
        ensure!(!names.is_empty(), "`quorate dev` could not make the servers; its output says why");
        note(format_args!("adding {}", names.join(", ")));
        Ok(())
    }

    fn apply(&mut self) -> anyhow::Result<()> {
        self.change.apply(&self.list()?, PACE)?;
        let epoch = self.change.map().epoch();
        self.wait_until(|| Manifest::load(self.dir).is_ok_and(|manifest| manifest.epoch >= epoch))
            .context("the change is done, but dev.json does not show it")
    }

    fn wait_until(&self, is_done: impl Fn() -> bool) -> anyhow::Result<()> {
        while !is_done() {
            if !site::is_running(self.dir) {
                bail!("`quorate dev` has stopped; start it, and run this again");
            }
            thread::sleep(TICK);
        }
        Ok(())
    }
}
