//! `dev.json`, which tells scripts what is running.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use quorate_protocol::map::{Epoch, GroupId};
use serde::{Deserialize, Serialize};

use super::json::read_json;

/// The contents of `dev.json`. Its paths are absolute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// A writer's configuration, for `--config`.
    pub client_config: PathBuf,
    /// The directory for `quorate cluster --dir`.
    pub operator_dir: PathBuf,
    /// The epoch of the map that this describes.
    pub epoch: Epoch,
    /// f.
    pub faults: u8,
    /// The gateways.
    pub gateways: Vec<GatewayEntry>,
    /// The replicas, by group.
    pub nodes: Vec<NodeEntry>,
}

/// A gateway's process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayEntry {
    /// Where it speaks the Redis protocol.
    pub address: SocketAddr,
    /// The process that was started for it.
    pub pid: u32,
    /// Starts it again.
    pub command: Vec<String>,
}

/// A replica's process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    /// Its name in the map.
    pub name: String,
    /// Its group.
    pub group: GroupId,
    /// Its made-up provider.
    pub provider: String,
    /// Whether it was started as a liar.
    pub liar: bool,
    /// The process that was started for it.
    pub pid: u32,
    /// Where it listens.
    pub address: SocketAddr,
    /// Its store. Emptying this acts as a lost disk.
    pub data_dir: PathBuf,
    /// Its marker. Emptying this acts as a reboot.
    pub runtime_dir: PathBuf,
    /// Where its output goes.
    pub log: PathBuf,
    /// Starts it again.
    pub command: Vec<String>,
}

impl Manifest {
    /// Where the cluster in `dir` writes it.
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("dev.json")
    }

    /// Reads that of the cluster in `dir`.
    pub fn load(dir: &Path) -> anyhow::Result<Self> {
        read_json(&Self::path(dir))
    }
}
