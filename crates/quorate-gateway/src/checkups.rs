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
    /// How many checkups have proved that each lies.
    pub(crate) convictions: BTreeMap<NodeId, u64>,
    /// Those that were late in the last one. A restart can cause that, so they fail only if they are late again.
    late: BTreeSet<NodeId>,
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
                let examine = |mut admin: Admin| (admin.checkup_beside(&live, PATIENCE), admin);
                let found = Admin::as_client(map, &access).map(examine);
                let mut latest = shared.lock().unwrap();
                if let Ok((checkup, admin)) = found {
                    latest.verdicts.add(admin.map(), &checkup);
                }
                (latest.ended, latest.is_running) = (Some(Instant::now()), false);
            };
            latest.is_running = thread::Builder::new().name("checkup".into()).spawn(check).is_ok();
        }
        latest.verdicts.clone()
    }
}

impl Verdicts {
    fn add(&mut self, map: &Map, checkup: &Checkup) {
        for (&id, node) in map.nodes.iter().filter(|(id, _)| checkup.convicts(map, **id)) {
            *self.convictions.entry(id).or_insert_with(|| {
                tracing::warn!(replica = ?node.name, "a checkup has proved that a replica lies");
                0
            }) += 1;
        }
        let groups = map.layout.groups.keys().map(|&group| map.layout.members(group));
        self.failed = outvoted(&failed_in(checkup), groups, map.faults());
        let late = late_in(checkup);
        self.failed.extend(late.intersection(&self.late));
        (self.late, self.behind) = (late, behind_in(checkup));
    }
}

/// A replica that gives no report at all is silent or can't be reached, which have metrics of their own.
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

/// Those that said that they vote, and then left a read or a commit undone.
fn late_in(checkup: &Checkup) -> BTreeSet<NodeId> {
    let is_late = |fault: &Fault| match fault {
        Fault::Failed(problem) => !matches!(problem, Problem::Refused(_)),
        fault => *fault == Fault::Stalled,
    };
    let late = checkup.findings.iter().filter(|(_, it)| it.fault.as_ref().is_some_and(is_late));
    late.map(|(node, _)| *node).collect()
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
    use quorate_client::admin::Finding;
    use quorate_protocol::crypto::{Cluster, PublicKey, SecretKey};
    use quorate_protocol::map::Node;
    use quorate_protocol::placement::first_map;
    use quorate_protocol::status::Status;

    use super::*;

    #[test]
    fn a_replica_that_reports_and_keeps_leaving_its_tests_undone_fails() {
        let operator = SecretKey::from_seed([1; 32]);
        let nodes = [0, 1, 2, 3].map(|it| {
            let (name, address) = (format!("s{it}"), format!("s{it}:1"));
            Node { provider: name.clone(), name, address, key: PublicKey([it; 32]) }
        });
        let body = first_map(Cluster { operator: operator.public(), nonce: 0 }, 1, &nodes);
        let map = Map::sign(body.unwrap(), &operator).unwrap();
        for fault in [Fault::Failed(Problem::Silent), Fault::Stalled] {
            let mut verdicts = Verdicts::default();
            for (late, has_failed) in [(1, false), (2, false), (2, true), (1, false)] {
                let finding = Finding { fault: Some(fault.clone()), read_time: None };
                let statuses = map.nodes.keys().map(|id| (*id, Ok(Status::idle(&map)))).collect();
                let findings = [(NodeId(late), finding)].into();
                verdicts.add(&map, &Checkup { statuses, findings, keys: 1 });
                assert_eq!(
                    verdicts.failed,
                    has_failed.then_some(NodeId(late)).into_iter().collect()
                );
            }
            assert!(verdicts.convictions.is_empty());
        }
    }

    #[test]
    fn nobody_is_blamed_in_a_group_where_more_than_f_fail() {
        let nodes = [0, 1, 2, 3, 4, 5, 6, 7].map(NodeId);
        let failed = BTreeSet::from([1, 4, 5, 6, 7].map(NodeId));
        assert_eq!(outvoted(&failed, nodes.chunks(4), 1), BTreeSet::from([NodeId(1)]));
    }
}
