//! The operator's work: creating a cluster, changing its servers, and ending waits.
//!
//! It all happens in one directory:
//!
//! | File | Holds |
//! |---|---|
//! | `servers.toml` | The servers that the cluster should have |
//! | `operator.key` | The key that signs maps, unless it is kept elsewhere |
//! | `maps/` | Every map that was signed |
//! | `cluster.map` | The newest map, to give to servers and clients, and any that is pending |
//! | `recoveries` | The namespaces that a restore or a salvage must close, and the last eras that those began |
//! | `recoveries.complete` | Nothing. It says that those namespaces were all that there were, at some time |
//! | `next.draft` | A map that waits to be signed on another machine |

pub(crate) mod census;
mod change;
pub(crate) mod commands;
mod emergencies;
mod ledger;
pub(crate) mod overrides;
mod preview;
mod providers;
pub(crate) mod quotas;
mod reservation;
mod restore;
mod server_list;

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, ensure};
pub use change::{Change, Outcome, Pace, Patience, Signer};
pub use ledger::Ledger;
use quorate_client::admin::{Admin, Answers};
use quorate_client::keys::NotTheOperator;
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::map::Map;
pub use server_list::ServerList;

use crate::output::note;

/// How long replicas get to answer one question.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);

/// Names the servers that did not do as asked. Returns how many did, if those are 2f+1 of every group.
pub(crate) fn report_delivery<T>(map: &Map, answers: &Answers<T>, did: &str) -> Option<usize> {
    for (id, node) in &map.nodes {
        if let Some(Err(problem)) = answers.get(id) {
            note(format_args!("{}: {problem}", node.name));
        }
    }
    let is_done = |id: &&_| answers.get(*id).is_some_and(Result::is_ok);
    let mut groups = map.layouts().flat_map(|layout| &layout.groups);
    if let Some((group, _)) =
        groups.find(|(_, ids)| ids.iter().filter(is_done).count() < map.quorum())
    {
        note(format_args!("error: fewer than 2f+1 of group {group} {did}; run this again"));
        return None;
    }
    Some(map.nodes.keys().filter(is_done).count())
}

/// The operator's directory.
#[derive(Clone, Debug, clap::Args)]
pub struct Home {
    /// The operator's directory, which holds servers.toml and the signed maps
    #[arg(long, global = true, env = "QUORATE_DIR", default_value = ".", value_name = "DIR")]
    dir: PathBuf,
    /// The operator's key, or - for standard input. The default is operator.key in DIR
    #[arg(long, global = true, value_name = "PATH")]
    key: Option<PathBuf>,
    /// A pipe can be read only once.
    #[arg(skip)]
    read: OnceLock<SecretKey>,
}

impl Home {
    /// The directory `dir`, with the key inside it.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self { dir: dir.into(), key: None, read: OnceLock::new() }
    }

    /// The directory.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The server list's path.
    pub fn servers_file(&self) -> PathBuf {
        self.dir.join("servers.toml")
    }

    /// The newest map's path.
    pub fn map_file(&self) -> PathBuf {
        self.dir.join("cluster.map")
    }

    /// The key's path.
    pub fn key_file(&self) -> PathBuf {
        self.key.clone().unwrap_or_else(|| self.dir.join("operator.key"))
    }

    pub(crate) fn recoveries_file(&self) -> PathBuf {
        self.dir.join("recoveries")
    }

    fn draft_file(&self) -> PathBuf {
        self.dir.join("next.draft")
    }

    fn has_key(&self) -> bool {
        self.key.is_some() || self.key_file().exists()
    }

    /// Reads the operator's key.
    pub fn read_key(&self) -> anyhow::Result<SecretKey> {
        if let Some(key) = self.read.get() {
            return Ok(key.clone());
        }
        let key = quorate_files::read_key(&self.key_file(), quorate_files::OPERATOR_KEY)
            .context("can't read the operator's key")?;
        Ok(self.read.get_or_init(|| key).clone())
    }

    /// Reads the operator's key, and checks that it is the one that signed `map`.
    pub fn key_for(&self, map: &Map) -> anyhow::Result<SecretKey> {
        let key = self.read_key()?;
        ensure!(key.public() == map.cluster.operator, NotTheOperator);
        Ok(key)
    }

    /// The newest map here. This works while a change holds the [`Ledger`].
    pub fn newest_map(&self) -> anyhow::Result<Map> {
        ledger::newest(self)?.with_context(|| {
            format!(
                "{} holds no map; give --dir, or run `quorate cluster create`",
                self.dir.display()
            )
        })
    }

    /// [`Home::newest_map`], or the pending one, which a machine with no network can't know to count.
    fn last_signed_map(&self) -> anyhow::Result<Map> {
        let map = self.newest_map()?;
        Ok(ledger::pending(self, &map)?.map_or(map, |pending| pending.map))
    }

    /// Sessions with every replica, as the operator.
    pub fn admin(&self) -> anyhow::Result<Admin> {
        Ok(Admin::as_operator(self.newest_map()?, &self.read_key()?)?)
    }
}
