//! `status`: the cluster's health, from what each replica says and what its peers say of it.

mod render;
mod report;

use quorate_client::ClientConfig;
use quorate_client::admin::Admin;
use quorate_client::keys::Access;
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::status::Wait;

use crate::cli::Global;
use crate::exit::Exit;
use crate::operator::PATIENCE;
use crate::output::{count, say};
pub(crate) use report::phase_name;
use report::{Health, Report};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Exit with 1 if the cluster is degraded. It exits with 3 if unavailable, in any case
    #[arg(long)]
    strict: bool,
}

impl Args {
    pub(crate) fn run_as_client(self, global: &Global) -> anyhow::Result<Exit> {
        let config = ClientConfig::load(global.config()?)?;
        let admin =
            Admin::as_client(config.newest_map()?, &Access::load(&config.credential_file)?)?;
        self.run(admin, global)
    }

    pub(crate) fn run(self, mut admin: Admin, global: &Global) -> anyhow::Result<Exit> {
        let answers = admin.statuses(PATIENCE);
        let report = Report::new(admin.map(), &answers);
        say(if global.json { serde_json::to_string(&report)? } else { render::text(&report) })?;
        Ok(match report.health {
            Health::Unavailable => Exit::Unavailable,
            Health::Degraded if self.strict => Exit::No,
            Health::Degraded | Health::Healthy => Exit::Success,
        })
    }
}

/// The names of those of `ids` that are in the map.
pub(crate) fn names(map: &Map, ids: impl IntoIterator<Item = NodeId>) -> Vec<String> {
    let known = ids.into_iter().filter_map(|id| Some(map.nodes.get(&id)?.name.clone()));
    known.take(map.nodes.len()).collect()
}

/// What a merging replica waits for.
pub(crate) fn describe_wait(map: &Map, wait: &Wait) -> String {
    let list = |ids: &[NodeId]| names(map, ids.iter().copied()).join(", ");
    let mut text = format!("needs {}", count(wait.needed as usize, "more voting peer"));
    if !wait.missing.is_empty() {
        text += &format!(" among {}", list(&wait.missing));
    }
    if !wait.lost.is_empty() {
        text += &format!("; lost disks: {}", list(&wait.lost));
    }
    text
}
