//! What a checkup proves against a server.

use std::collections::BTreeSet;

use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::status::Status;

use super::{Checkup, Fault};

impl Checkup {
    /// The servers which say that `node` has sent them something invalid.
    pub fn accusers(&self, node: NodeId) -> BTreeSet<NodeId> {
        let accuses = |it: &Status| it.feeds.iter().any(|feed| feed.peer == node && feed.lies > 0);
        let accusing = self.statuses.iter().filter(|(_, it)| it.as_ref().is_ok_and(accuses));
        accusing.map(|(accuser, _)| *accuser).collect()
    }

    /// Whether `node` has shown a forgery, claims a map that does not exist, or is accused by f+1 members of one
    /// group. Each group may have f liars of its own. `map` is the newest that the checkup has learned.
    pub fn convicts(&self, map: &Map, node: NodeId) -> bool {
        let (accusers, status) = (self.accusers(node), self.statuses.get(&node));
        let mut groups = map.layouts().flat_map(|layout| layout.groups.values());
        self.findings.get(&node).is_some_and(|it| it.fault == Some(Fault::Invalid))
            || matches!(status, Some(Ok(it)) if !map.is_or_follows(it.standing.epoch, it.standing.map))
            || groups.any(|it| it.iter().filter(|it| accusers.contains(it)).count() > map.faults())
    }
}
