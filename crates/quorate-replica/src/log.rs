//! Logs what changes, and nothing that repeats.

use std::collections::BTreeMap;

use quorate_net::Traffic;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{Epoch, Map, NodeId};
use quorate_protocol::status::{Status, Stuck, Wait};
use quorate_protocol::time::{Micros, Now, SECOND};
use quorate_protocol::wire::VERSION;
use tracing::{error, info, warn};

/// A wait is logged once it has stood unchanged for this long. Most end sooner.
const LONG_WAIT: Micros = SECOND;

#[derive(Default)]
pub(crate) struct ChangeLog {
    standing: Option<(Condition, Epoch, bool, bool)>,
    /// The current wait, and when to log it if that has not been done.
    wait: Option<Wait>,
    wait_due: Option<Micros>,
    disk_full: bool,
    /// Whether its memory is short, and whether it is full.
    memory: (bool, bool),
    damaged: u64,
    /// The kind of cause that has held a watermark back for longest.
    stuck: Option<&'static str>,
    is_mending: bool,
    /// When the commit that is known to be stalled began.
    stalled_since: Option<Micros>,
    /// The counts that were last logged.
    displaced: u64,
    other_versions: u64,
    lies: BTreeMap<NodeId, u64>,
    /// Why each unreachable peer was last said to be so.
    unreachable: BTreeMap<NodeId, String>,
}

/// What people call `node`.
pub(crate) fn name(map: &Map, node: NodeId) -> String {
    map.nodes.get(&node).map_or_else(|| node.to_string(), |node| node.name.clone())
}

/// Whether to log a count that others can raise. Once for each doubling, they can't fill the log.
fn has_doubled(logged: &mut u64, count: u64) -> bool {
    let is_due = count > logged.saturating_mul(2);
    if is_due {
        *logged = count;
    }
    is_due
}

impl ChangeLog {
    pub(crate) fn connected(&mut self, map: &Map, peer: NodeId) {
        self.forget(peer);
        info!(peer = ?name(map, peer), "connected to a peer");
    }

    pub(crate) fn disconnected(&mut self, map: &Map, peer: NodeId, reason: String) {
        if self.unreachable.get(&peer) != Some(&reason) {
            warn!(peer = ?name(map, peer), ?reason, "no session to a peer");
            self.unreachable.insert(peer, reason);
        }
    }

    pub(crate) fn forget(&mut self, peer: NodeId) {
        self.unreachable.remove(&peer);
    }

    pub(crate) fn traffic(&mut self, traffic: Traffic) {
        if has_doubled(&mut self.displaced, traffic.displaced) {
            let count = traffic.displaced;
            warn!(count, "too many connections; dropping those of the namespace that has most");
        }
        if has_doubled(&mut self.other_versions, traffic.other_versions) {
            let (count, own) = (traffic.other_versions, VERSION);
            warn!(count, %own, "a handshake failed because the other end has another wire version");
        }
    }

    pub(crate) fn status(&mut self, now: Now, status: &Status, map: &Map) {
        let Status { standing: s, .. } = status;
        let standing @ (condition, epoch, adopting, behind) =
            (s.condition, s.epoch, s.adopting, s.behind);
        if self.standing.replace(standing) != Some(standing) {
            info!(?condition, epoch, adopting, behind, "standing changed");
        }

        if self.wait != status.wait {
            (self.wait, self.wait_due) = (status.wait.clone(), Some(now.steady + LONG_WAIT));
        }
        if self.wait_due.take_if(|due| *due <= now.steady).is_some()
            && let Some(Wait { needed, missing, lost, .. }) = &self.wait
            && (*needed > 0 || !missing.is_empty() || !lost.is_empty())
        {
            let names = |nodes: &[NodeId]| nodes.iter().map(|&n| name(map, n)).collect::<Vec<_>>();
            warn!(needed, missing = ?names(missing), lost = ?names(lost), "waiting to merge from peers");
        }

        match (std::mem::replace(&mut self.disk_full, status.disk_full), status.disk_full) {
            (false, true) => error!("the disk is full; refusing writes that grow a record"),
            (true, false) => info!("the disk has room again"),
            _ => {}
        }

        let memory = (status.is_memory_short(), status.is_memory_full());
        match (std::mem::replace(&mut self.memory, memory), memory) {
            ((_, false), (_, true)) => {
                error!("the index has filled its memory; refusing writes that grow a record");
            }
            ((_, true), (_, false)) => info!("the index has room again"),
            ((false, _), (true, _)) => warn!("the index has filled four fifths of its memory"),
            _ => {}
        }

        let Status { unreadable, counters, .. } = *status;
        let count = counters.damaged - std::mem::replace(&mut self.damaged, counters.damaged);
        if count > 0 {
            warn!(count, "found damaged records; fetching them from peers");
        }
        if (std::mem::replace(&mut self.is_mending, unreadable > 0) || count > 0) && unreadable == 0
        {
            info!("no damaged record is left");
        }

        match (self.stalled_since, status.is_stalled()) {
            (None, true) => {
                self.stalled_since = Some(now.steady.saturating_sub(status.commit_age));
                let seconds = status.commit_age / SECOND;
                error!(seconds, "the disk has not finished a commit; writes are waiting");
            }
            (Some(since), false) => {
                self.stalled_since = None;
                info!(seconds = (now.steady - since) / SECOND, "the disk has finished the commit");
            }
            _ => {}
        }

        let longest = status.stuck.first();
        let label = longest.map(|stuck| stuck.cause.label());
        match (std::mem::replace(&mut self.stuck, label) != label, longest) {
            (true, Some(Stuck { namespace, cause, .. })) => {
                warn!(%namespace, because = ?cause.describe(map), "a watermark is stuck");
            }
            (true, None) => info!("no watermark is stuck"),
            (false, _) => {}
        }

        for feed in &status.feeds {
            if has_doubled(self.lies.entry(feed.peer).or_default(), feed.lies) {
                let last = feed.last_offence.map(tracing::field::display);
                warn!(peer = ?name(map, feed.peer), count = feed.lies, last, "a peer sent invalid data");
            }
        }
    }
}
