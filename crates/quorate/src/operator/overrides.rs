//! `vouch` and `declare`, which end one wait of one replica.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use quorate_client::admin::{Admin, Problem};
use quorate_protocol::crypto::Signed;
use quorate_protocol::incarnation::{Override, Remedy};
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::status::Status;

use super::{Home, PATIENCE};
use crate::exit::Exit;
use crate::output::{note, say};

const KIND: &str = "override";

#[derive(Debug, clap::Args)]
pub(crate) struct Vouch {
    /// The waiting replica's name
    server: String,
    #[command(flatten)]
    home: Home,
    /// With --out: the ticket that `quorate status` shows for the replica
    #[arg(long, requires = "out")]
    ticket: Option<u64>,
    /// Use no network, and write the override here for `quorate cluster deliver`
    #[arg(long, value_name = "PATH", requires = "ticket")]
    out: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Declare {
    #[command(flatten)]
    order: Vouch,
    /// The silent servers to count among the f faulty
    #[arg(long, required = true, value_name = "NAME,...", value_delimiter = ',')]
    faulty: Vec<String>,
}

impl Vouch {
    pub(crate) fn run(self) -> anyhow::Result<Exit> {
        self.issue(|_, _| Ok(Remedy::Vouch))
    }

    fn issue(
        &self,
        remedy: impl Fn(&Map, NodeId) -> anyhow::Result<Remedy>,
    ) -> anyhow::Result<Exit> {
        let map = self.home.newest_map()?;
        let key = self.home.key_for(&map)?;
        let node = find(&map, &self.server)?;
        let remedy = remedy(&map, node)?;
        let sign = |ticket| Signed::new(&map.cluster, &key, Override { node, ticket, remedy });
        if let Some((ticket, path)) = self.ticket.zip(self.out.as_ref()) {
            ensure!(!path.exists(), "{} exists; choose another path", path.display());
            quorate_files::write_public(path, KIND, &sign(ticket))?;
            return Ok(Exit::Success);
        }
        let mut admin = Admin::as_operator(map.clone(), &key)?;
        match status_with_ticket(&mut admin, node) {
            Ok(Status { wait: Some(wait), .. }) => deliver(admin, sign(wait.ticket)),
            Ok(_) => bail!("{} is not waiting for peers", self.server),
            Err(problem) => Ok(undelivered(&problem)),
        }
    }
}

impl Declare {
    pub(crate) fn run(self) -> anyhow::Result<Exit> {
        self.order.issue(|map, waiting| {
            let ids = self.faulty.iter().map(|name| find(map, name));
            let mut ids: Vec<NodeId> = ids.collect::<Result<_, _>>()?;
            ids.sort_unstable();
            ids.dedup();
            ensure!(!ids.contains(&waiting), "the waiting replica can't be among the silent ones");
            for (group, members) in map.layouts().flat_map(|layout| &layout.groups) {
                let (named, f) =
                    (ids.iter().filter(|id| members.contains(id)).count(), map.faults());
                ensure!(named <= f, "{named} members of group {group} are named, but f is {f}");
            }
            Ok(Remedy::Declare(ids))
        })
    }
}

/// A replica that has just started has no ticket until its new incarnation is on disk.
fn status_with_ticket(admin: &mut Admin, node: NodeId) -> Result<Status, Problem> {
    let began = Instant::now();
    loop {
        let status = admin.statuses(PATIENCE).remove(&node).unwrap_or(Err(Problem::Silent))?;
        if status.wait.is_some() || status.standing.is_voting() || began.elapsed() > PATIENCE {
            return Ok(status);
        }
        thread::sleep(Duration::from_millis(20));
    }
}

pub(super) fn deliver_file(admin: Admin, path: &Path) -> anyhow::Result<Exit> {
    deliver(admin, quorate_files::read_public(path, KIND)?)
}

fn deliver(mut admin: Admin, order: Signed<Override>) -> anyhow::Result<Exit> {
    match admin.deliver_override(order, PATIENCE) {
        Ok(()) => Ok(say("the replica accepted the override").map(|()| Exit::Success)?),
        Err(Problem::Refused(_)) => {
            bail!(
                "the replica refused the override: its wait has ended, or this remedy does not fit it"
            )
        }
        Err(problem) => Ok(undelivered(&problem)),
    }
}

fn undelivered(problem: &Problem) -> Exit {
    note(format_args!("error: can't reach the replica: {problem}"));
    Exit::Unavailable
}

fn find(map: &Map, name: &str) -> anyhow::Result<NodeId> {
    let found = map.nodes.iter().find(|(_, node)| node.name == name);
    found.map(|(&id, _)| id).with_context(|| format!("the map has no server called {name:?}"))
}
