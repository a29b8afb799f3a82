//! A local cluster's size and ports.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::json::read_json;
use super::{Args, ports};

const VERSION: u32 = 1;
const DEFAULT_BASE_PORT: u16 = 6380;

/// What a cluster keeps from one run to the next, in `settings.json`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Settings {
    version: u32,
    /// False until creation has finished. An unfinished cluster is created afresh.
    pub created: bool,
    pub faults: u8,
    pub first_groups: u16,
    pub base_port: u16,
    /// Keeps this cluster's markers apart from those of an earlier one in the same directory.
    pub runtime_tag: u64,
    pub gateway_ports: Vec<u16>,
    /// Of every server there has ever been.
    pub node_ports: BTreeMap<String, u16>,
}

impl Settings {
    pub(super) fn new(args: &Args) -> anyhow::Result<Self> {
        let (faults, groups) = (args.faults.unwrap_or(3), args.groups.unwrap_or(1));
        let gateways = args.gateways.unwrap_or(1);
        let count = (3 * u32::from(faults) + 1) * u32::from(groups) + u32::from(gateways);
        let too_many = || format!("there are not enough ports for {count} processes");
        let count = u16::try_from(count).ok().with_context(too_many)?;
        let base_port = match args.base_port.unwrap_or(DEFAULT_BASE_PORT) {
            0 => ports::pick_base(count)?,
            given => given,
        };
        let mut all = base_port..base_port.checked_add(count).with_context(too_many)?;
        if args.base_port != Some(0) {
            all.clone().try_for_each(ports::check_free).context("choose another --base-port")?;
        }
        Ok(Self {
            version: VERSION,
            created: false,
            faults,
            first_groups: groups,
            base_port,
            runtime_tag: rand::random(),
            gateway_ports: all.by_ref().take(gateways.into()).collect(),
            node_ports: (0..).map(node_name).zip(all).collect(),
        })
    }

    pub(super) fn path(dir: &Path) -> PathBuf {
        dir.join("settings.json")
    }

    pub(super) fn load(dir: &Path) -> anyhow::Result<Self> {
        let settings: Self = read_json(&Self::path(dir))?;
        ensure!(settings.version == VERSION, "{} is from another release", dir.display());
        Ok(settings)
    }

    pub(super) fn next_port(&self) -> anyhow::Result<u16> {
        let used = self.gateway_ports.iter().chain(self.node_ports.values());
        ports::next_free(used.copied().max().unwrap_or(self.base_port))
    }

    /// Keeps ports for this many gateways.
    pub(super) fn fit_gateways(&mut self, gateways: usize) -> anyhow::Result<()> {
        self.gateway_ports.truncate(gateways);
        while self.gateway_ports.len() < gateways {
            self.gateway_ports.push(self.next_port()?);
        }
        Ok(())
    }
}

pub(super) fn node_name(number: usize) -> String {
    format!("node-{number}")
}
