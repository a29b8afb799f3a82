//! `can-stop`: whether the cluster would go on serving without some of its servers.

use anyhow::ensure;
use quorate_protocol::status::WHY_CLOSED;

use super::render::why_unsound;
use super::report::{Replica, Report, State};
use super::{client_admin, examine};
use crate::cli::Global;
use crate::exit::Exit;
use crate::output::{count, say};

#[derive(Debug, clap::Args)]
#[group(id = "can-stop")]
pub(crate) struct Args {
    /// The servers that would be stopped together
    #[arg(required = true, value_name = "NAME")]
    servers: Vec<String>,
}

impl Args {
    pub(crate) fn run(self, global: &Global) -> anyhow::Result<Exit> {
        let report = examine(&mut client_admin(global)?)?;
        for name in &self.servers {
            let is_known = report.nodes.iter().any(|node| node.name == *name);
            ensure!(is_known, "the map has no server called {name:?}");
        }
        let obstacles = self.obstacles(&report);
        let can_stop = obstacles.is_empty();
        say(if global.json {
            serde_json::json!({"can_stop": can_stop, "obstacles": obstacles}).to_string()
        } else if can_stop {
            let (quorum, keys) = (quorum(&report), count(report.keys_checked, "stored key"));
            format!("yes: at least {quorum} other members answer correctly (checked on {keys})")
        } else {
            format!("no: {}", obstacles.join("\nno: "))
        })?;
        Ok(if can_stop { Exit::Success } else { Exit::No })
    }

    fn obstacles(&self, report: &Report) -> Vec<String> {
        if !report.is_settled {
            return vec!["a change of servers is under way, and may need any of them".into()];
        }
        if report.is_closed {
            return vec![format!("no read can be tested in a closed namespace, and {WHY_CLOSED}")];
        }
        let is_named = |node: &&Replica| self.servers.contains(&node.name);
        let obstacle = |group| {
            let members = report.nodes.iter().filter(|node| node.group == Some(group));
            // With more than f full, the group only reads and deletes, which a full member does too.
            let is_full = |node: &&Replica| node.disk_full || node.state == State::MemoryFull;
            let full = members.clone().filter(is_full).count();
            let is_full = full > usize::from(report.faults);
            let (named, others): (Vec<_>, Vec<_>) = members.partition(is_named);
            let unsound: Vec<String> =
                others.iter().filter_map(|node| why_unsound(node, is_full)).collect();
            let (left, needed) = (others.len() - unsound.len(), quorum(report));
            (!named.is_empty() && left < needed).then(|| {
                let left = count(left, "sound member");
                let headline = format!("group {group} would have {left}, and needs {needed}");
                [headline].into_iter().chain(unsound).collect::<Vec<_>>().join("; ")
            })
        };
        report.groups.iter().filter_map(|group| obstacle(group.group)).collect()
    }
}

fn quorum(report: &Report) -> usize {
    2 * usize::from(report.faults) + 1
}
