//! `status`: the cluster's health, from what each replica does, what it says, and what its peers
//! say of it.

pub(crate) mod can_stop;
mod render;
mod report;
mod watermarks;

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::bail;
use quorate_client::ClientConfig;
use quorate_client::admin::{Admin, Answers, Problem, recorded_namespaces};
use quorate_client::keys::{Owner, Role};
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::status::{Need, Status, Wait};
use quorate_protocol::wire::Refusal;

use crate::cli::Global;
use crate::exit::Exit;
use crate::operator::{Home, PATIENCE, census, quotas};
use crate::output::{count, note, say};
pub(crate) use report::phase_name;
use report::{Health, Report};

const WATCH_PAUSE: Duration = Duration::from_secs(1);
const INVENTORY_PATIENCE: Duration = Duration::from_secs(10);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Exit with 1 if the cluster is degraded. It exits with 3 if unavailable, in any case
    #[arg(long)]
    strict: bool,
    /// Check again every second, until interrupted
    #[arg(long, conflicts_with = "strict")]
    watch: bool,
}

impl Args {
    pub(crate) fn run_as_client(self, global: &Global) -> anyhow::Result<Exit> {
        self.run(client_admin(global)?, None, global)
    }

    /// The operator can read no tenant's keys, so it tests the replicas on an empty namespace of its
    /// own. A reader's session leaves nothing on a replica.
    pub(crate) fn run_as_operator(self, home: &Home, global: &Global) -> anyhow::Result<Exit> {
        let (map, key) = (home.newest_map()?, &home.read_key()?);
        let reader = Owner::create(&map.cluster, key)?.issue(Role::Reader, None);
        let operator = Admin::as_operator(map.clone(), key)?;
        self.run(Admin::as_client(map, &reader)?, Some((operator, home)), global)
    }

    /// With sessions as the `operator`, it also reports each namespace's usage, and takes a census.
    pub(crate) fn run(
        self,
        mut admin: Admin,
        mut operator: Option<(Admin, &Home)>,
        global: &Global,
    ) -> anyhow::Result<Exit> {
        let clear = if self.watch && io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
        loop {
            let mut report = examine(&mut admin)?;
            if let Some((operator, home)) = &mut operator {
                let usages = operator.usage(None, PATIENCE);
                census::take(home, operator.map(), &usages, report.health == Health::Healthy);
                report.namespaces = Some(quotas::usage(operator.map(), &usages));
                report.stuck_watermarks = every_stuck_watermark((operator, home), &report);
            }
            say(if global.json {
                serde_json::to_string(&report)?
            } else {
                format!("{clear}{}", render::text(&report))
            })?;
            if !self.watch {
                return Ok(match report.health {
                    Health::Unavailable => Exit::Unavailable,
                    Health::Degraded if self.strict => Exit::No,
                    Health::Degraded | Health::Healthy => Exit::Success,
                });
            }
            std::thread::sleep(WATCH_PAUSE);
        }
    }
}

/// Only the operator is told of every namespace. It does not wait again for a server that was silent.
fn every_stuck_watermark(
    (operator, home): (&mut Admin, &Home),
    report: &Report,
) -> Vec<watermarks::StuckWatermark> {
    let mut nodes = operator.map().nodes.clone();
    nodes
        .retain(|_, node| report.nodes.iter().any(|it| it.name == node.name && it.epoch.is_some()));
    let statuses = operator.statuses_of(nodes, PATIENCE);
    let mut all = watermarks::collect(operator.map(), &statuses);
    if watermarks::may_lack_closed(&statuses) {
        let group = operator.map().layout.slots[0];
        let recorded = recorded_namespaces(&home.recoveries_file()).unwrap_or_default();
        match operator.inventory(group, &recorded, INVENTORY_PATIENCE) {
            Ok(inventory) => watermarks::add_closed(&mut all, operator.map(), inventory.closed()),
            Err(error) => {
                note(format_args!("more namespaces may be closed than are listed: {error}"))
            }
        }
    }
    all
}

fn client_admin(global: &Global) -> anyhow::Result<Admin> {
    let config = ClientConfig::load(global.config()?)?;
    Ok(Admin::as_client(config.newest_map()?, &config.access()?)?)
}

fn examine(admin: &mut Admin) -> anyhow::Result<Report> {
    let checkup = admin.checkup(PATIENCE);
    if let Some(denial) = honest_denial(admin.map(), &checkup.statuses) {
        bail!("the servers refuse this client, so their health is unknown: {denial}");
    }
    Ok(Report::new(admin.map(), &checkup))
}

/// A refusal of the client that f+1 members of one group agree on, so that an honest one is among them.
pub(crate) fn honest_denial(map: &Map, answers: &Answers<Status>) -> Option<String> {
    map.layout.groups.keys().find_map(|&group| {
        let denial = |node| match answers.get(node)? {
            Err(Problem::Denied(why)) => Some(why.to_string()),
            Err(Problem::Refused(Refusal::Inapplicable)) => {
                Some("the data key was rotated, and this credential was not given it".into())
            }
            _ => None,
        };
        let denials = || map.layout.members(group).iter().filter_map(denial);
        denials().find(|why| denials().filter(|other| other == why).count() > map.faults())
    })
}

/// The names of those of `ids` that are in the map.
pub(crate) fn names(map: &Map, ids: impl IntoIterator<Item = NodeId>) -> Vec<String> {
    let known = ids.into_iter().filter_map(|id| Some(map.nodes.get(&id)?.name.clone()));
    known.take(map.nodes.len()).collect()
}

/// What a merging replica waits for.
pub(crate) fn describe_wait(map: &Map, wait: &Wait) -> String {
    let list = |ids: &[NodeId]| names(map, ids.iter().copied()).join(", ");
    if wait.need == Need::Room {
        return "needs room for the writes that it lacks".into();
    }
    if let Need::Verdict(witnesses) = &wait.need {
        return format!(
            "needs a verdict on keys that others hold, and that {} may have deleted",
            list(witnesses)
        );
    }
    let mut text = format!("needs {}", count(wait.needed as usize, "more voting peer"));
    if !wait.missing.is_empty() {
        text += &format!(" among {}", list(&wait.missing));
    }
    if !wait.lost.is_empty() {
        text += &format!("; lost disks: {}", list(&wait.lost));
    }
    text
}
