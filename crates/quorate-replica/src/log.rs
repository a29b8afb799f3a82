//! Logs what changes, and nothing that repeats.

use std::collections::BTreeMap;

use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{Epoch, Map, NodeId};
use quorate_protocol::status::{Status, Wait};
use quorate_protocol::time::{Micros, Now, SECOND};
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
    lies: BTreeMap<NodeId, u64>,
    /// Why each unreachable peer was last said to be so.
    unreachable: BTreeMap<NodeId, String>,
}

/// What people call `node`.
pub(crate) fn name(map: &Map, node: NodeId) -> String {
    map.nodes.get(&node).map_or_else(|| node.to_string(), |node| node.name.clone())
}

impl ChangeLog {
    pub(crate) fn connected(&mut self, peer: NodeId) {
        self.forget(peer);
        info!(%peer, "connected to a peer");
    }

    pub(crate) fn disconnected(&mut self, peer: NodeId, reason: String) {
        if self.unreachable.get(&peer) != Some(&reason) {
            warn!(%peer, ?reason, "no session to a peer");
            self.unreachable.insert(peer, reason);
        }
    }

    pub(crate) fn forget(&mut self, peer: NodeId) {
        self.unreachable.remove(&peer);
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
        {
            let names = |nodes: &[NodeId]| nodes.iter().map(|&n| name(map, n)).collect::<Vec<_>>();
            warn!(needed, missing = ?names(missing), lost = ?names(lost), "waiting to merge from peers");
        }

        match (std::mem::replace(&mut self.disk_full, status.disk_full), status.disk_full) {
            (false, true) => error!("the disk is full; refusing writes and serving reads"),
            (true, false) => info!("the disk has room again"),
            _ => {}
        }

        for feed in &status.feeds {
            // Once per doubling, so that a liar can't fill the log.
            let logged = self.lies.entry(feed.peer).or_default();
            if feed.lies > logged.saturating_mul(2) {
                *logged = feed.lies;
                warn!(peer = ?name(map, feed.peer), count = feed.lies, "a peer sent invalid data");
            }
        }
    }
}
