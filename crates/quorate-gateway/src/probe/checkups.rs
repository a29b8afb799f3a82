//! Tests each replica as `quorate status` does, for the metrics.
//!
//! Ordinary reads end as soon as 2f+1 members agree, so by themselves they show no liar that serves old
//! records or refuses requests. A checkup repeats a sample of them, and hears every member out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use quorate_client::Client;
use quorate_client::admin::{Admin, Checkup, Excuse, Fault, Problem};
use quorate_client::keys::Access;
use quorate_protocol::map::{Map, NodeId};

/// The least time from the end of one checkup to the start of the next.
const REST: Duration = Duration::from_secs(60);
/// How long each step of a checkup waits for a replica.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub(crate) struct Verdicts {
    pub(crate) failed: BTreeSet<NodeId>,
    /// Those that lag on so many of the keys that were checked, for a cause that an honest replica may have.
    pub(crate) behind: BTreeMap<NodeId, (usize, Excuse)>,
}

#[derive(Default)]
struct Latest {
    verdicts: Verdicts,
    ended: Option<Instant>,
    is_running: bool,
}

pub(crate) struct Checkups {
    access: Access,
    latest: Arc<Mutex<Latest>>,
}

impl Checkups {
    pub(crate) fn new(access: &Access) -> Self {
        Self { access: access.clone(), latest: Arc::default() }
    }

    /// What the latest checkup found. It begins the next one if that is due, so a gateway
    /// whose metrics nobody reads makes none.
    pub(crate) fn verdicts(&self, map: &Map, live: &Client) -> Verdicts {
        let mut latest = self.latest.lock().unwrap();
        if !latest.is_running && latest.ended.is_none_or(|ended| ended.elapsed() >= REST) {
            let (map, access, shared) = (map.clone(), self.access.clone(), self.latest.clone());
            let live = live.clone();
            let check = move || {
                let found = Admin::as_client(map.clone(), &access)
                    .map(|mut it| it.checkup_beside(&live, PATIENCE));
                let failed = found.as_ref().map(failed_in).unwrap_or_default();
                let groups = map.layout.groups.keys().map(|&group| map.layout.members(group));
                let failed = outvoted(&failed, groups, map.faults());
                let verdicts =
                    Verdicts { failed, behind: found.as_ref().map(behind_in).unwrap_or_default() };
                *shared.lock().unwrap() =
                    Latest { verdicts, ended: Some(Instant::now()), is_running: false };
            };
            latest.is_running = thread::Builder::new().name("checkup".into()).spawn(check).is_ok();
        }
        latest.verdicts.clone()
    }
}

/// Replicas that are silent, can't be reached or have a stalled disk have metrics of their own.
fn failed_in(checkup: &Checkup) -> BTreeSet<NodeId> {
    let has_failed = |node: &&NodeId| {
        let fault = checkup.findings.get(node).and_then(|finding| finding.fault.as_ref());
        matches!(
            fault,
            Some(
                Fault::Stale
                    | Fault::Inconsistent
                    | Fault::Invalid
                    | Fault::Failed(Problem::Refused(_))
            )
        ) || matches!(checkup.statuses[node], Err(Problem::Refused(_)))
    };
    checkup.statuses.keys().filter(has_failed).copied().collect()
}

fn behind_in(checkup: &Checkup) -> BTreeMap<NodeId, (usize, Excuse)> {
    let lags = checkup.findings.iter().filter_map(|(&node, finding)| match finding.fault {
        Some(Fault::Behind { keys, cause }) => Some((node, (keys, cause))),
        _ => None,
    });
    lags.collect()
}

/// Those that have `failed` in groups where at most so many have. More can't all be liars, so they
/// refuse the gateway's credential.
fn outvoted<'a>(
    failed: &BTreeSet<NodeId>,
    groups: impl Iterator<Item = &'a [NodeId]>,
    faults: usize,
) -> BTreeSet<NodeId> {
    let of = |members: &[NodeId]| {
        Vec::from_iter(members.iter().copied().filter(|it| failed.contains(it)))
    };
    groups.map(of).filter(|failed| failed.len() <= faults).flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_is_blamed_in_a_group_where_more_than_f_fail() {
        let nodes = [0, 1, 2, 3, 4, 5, 6, 7].map(NodeId);
        let failed = BTreeSet::from([1, 4, 5, 6, 7].map(NodeId));
        assert_eq!(outvoted(&failed, nodes.chunks(4), 1), BTreeSet::from([NodeId(1)]));
    }
}
