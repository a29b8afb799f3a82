//! The operator's side of the map: which map comes next, and when it may be released.
//!
//! The operator lists the servers that the cluster should have. [`first_map`] and [`revise`] turn
//! that list into a map, [`progress`] says what a change still waits for, and [`proceed`] gives
//! its next step. A server is known by its key, and stays in one group for life.

mod arrange;
mod progress;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

pub use progress::{
    Holdup, Progress, Reports, Why, gainers, progress, progress_without_copy, swap_blockers,
};

use crate::crypto::Cluster;
use crate::map::{GroupId, Layout, Map, MapBody, Node, NodeId, Phase, SLOTS};

/// Why a list of servers can't be the cluster's.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum PlacementError {
    #[error("faults must be at least 1")]
    NoFaults,
    #[error("{listed} servers are listed, but they must make whole groups of {size} (3f+1)")]
    Count { listed: usize, size: usize },
    #[error("a cluster has at most {SLOTS} groups at once, and 65,535 in its life")]
    TooManyGroups,
    #[error("servers {first:?} and {second:?} have the same {field}")]
    Duplicate { first: String, second: String, field: &'static str },
    #[error("{0:?} has a new key, so it is a new server; give it a name that is not in the map")]
    NameTaken(String),
    #[error(
        "a server never changes group, so list either all {size} places of a group or none; \
         group {group} would have {members:?}"
    )]
    BrokenGroup { group: GroupId, size: usize, members: Vec<String> },
    #[error(
        "a change is switching, and until it settles the only edit allowed is to swap up to f \
         members of each group that it affects for new servers. More can be swapped with \
         --never-started, if none of them has ever run"
    )]
    Switching,
    #[error("--never-started swaps only servers that the change brought in, each for a new one")]
    NotUnstarted,
}

/// A new cluster's map. A server's id is its place in `servers`, from 0.
pub fn first_map(
    cluster: Cluster,
    faults: u8,
    servers: &[Node],
) -> Result<MapBody, PlacementError> {
    let mut body = MapBody {
        cluster,
        history: Vec::new(),
        faults,
        nodes: BTreeMap::new(),
        layout: Layout { groups: BTreeMap::new(), slots: Vec::new() },
        phase: Phase::Settled,
        next_node: 0,
        next_group: 0,
    };
    body.layout = arrange::layout(&mut body, servers)?;
    Ok(body)
}

/// The map that sets the cluster on its way to having just `servers`, or `None` if `map` has.
///
/// From a settled map this begins a change, unless only addresses, names or providers differ.
/// While copying, it swaps newcomers, or redirects or abandons the change. While switching, it
/// only swaps members of the affected groups; sign that only if it has no [`swap_blockers`].
pub fn revise(map: &Map, servers: &[Node]) -> Result<Option<MapBody>, PlacementError> {
    let mut body = map.draft_next();
    let target = arrange::layout(&mut body, servers)?;
    match &map.phase {
        Phase::Switching { previous, .. } => {
            if !is_swap(map, previous, &target) {
                return Err(PlacementError::Switching);
            }
            body.layout = target;
        }
        _ if target == map.layout => body.phase = Phase::Settled,
        _ => body.phase = Phase::Copying { next: target },
    }
    let body = without_unplaced(body);
    let same = body.nodes == map.nodes && body.layout == map.layout && body.phase == map.phase;
    Ok((!same).then_some(body))
}

/// The map that swaps any number of a switch's newcomers for the new ones among `servers`, or `None` if
/// `map` has just those. It loses writes unless the ones that it drops have never run. No replica can
/// tell, since a group that never existed looks like one that is cut off.
pub fn swap_unstarted(map: &Map, servers: &[Node]) -> Result<Option<MapBody>, PlacementError> {
    let Phase::Switching { previous, .. } = &map.phase else { return revise(map, servers) };
    let mut body = map.draft_next();
    body.layout = arrange::refill(&mut body, servers)?.ok_or(PlacementError::NotUnstarted)?;
    let is_dropped = |id: &&NodeId| body.layout.group_with(**id).is_none();
    let mut dropped = map.layout.groups.values().flatten().filter(is_dropped);
    if dropped.any(|id| previous.group_with(*id).is_some()) {
        return Err(PlacementError::NotUnstarted);
    }
    let body = without_unplaced(body);
    Ok((body.nodes != map.nodes).then_some(body))
}

/// The next step of the change under way: Copying to Switching, or Switching to Settled. `None`
/// if `map` is settled.
///
/// Switching early only lengthens the pause. Settling early can lose writes, so sign that map
/// only when [`progress`] allows it.
pub fn proceed(map: &Map) -> Option<MapBody> {
    let mut body = map.draft_next();
    match &map.phase {
        Phase::Settled => return None,
        Phase::Copying { next } => {
            body.phase = Phase::Switching { previous: map.layout.clone(), since: body.epoch() };
            body.layout = next.clone();
        }
        Phase::Switching { .. } => body.phase = Phase::Settled,
    }
    Some(without_unplaced(body))
}

/// The map that calls off a change and drops its newcomers. `None` unless `map` is copying.
pub fn abandon(map: &Map) -> Option<MapBody> {
    matches!(map.phase, Phase::Copying { .. })
        .then(|| without_unplaced(MapBody { phase: Phase::Settled, ..map.draft_next() }))
}

/// The layout that the cluster has once the change under way, if any, has ended.
pub fn target(map: &MapBody) -> &Layout {
    match &map.phase {
        Phase::Copying { next } => next,
        Phase::Settled | Phase::Switching { .. } => &map.layout,
    }
}

/// The servers of [`target`], in order of id. Edit this list and pass it to [`revise`].
pub fn servers(map: &MapBody) -> Vec<Node> {
    let placed: BTreeSet<_> = target(map).groups.values().flatten().collect();
    placed.into_iter().map(|id| map.nodes[id].clone()).collect()
}

/// Whether `group` has other members or slots in one layout than in the other.
fn is_affected(group: GroupId, old: &Layout, new: &Layout) -> bool {
    old.members(group) != new.members(group)
        || old.slots.iter().zip(&new.slots).any(|(&old, &new)| (old == group) != (new == group))
}

/// Whether `target` only puts new servers in places of affected groups. A write saved since the
/// switch has f+1 honest copies, so dropping at most f members leaves one to merge from.
fn is_swap(map: &Map, previous: &Layout, target: &Layout) -> bool {
    target.slots == map.layout.slots
        && target.groups.iter().all(|(&group, members)| {
            let entering = members.iter().filter(|id| !map.layout.members(group).contains(id));
            let allowed = if is_affected(group, previous, &map.layout) { map.faults() } else { 0 };
            entering.clone().count() <= allowed
                && entering.clone().all(|id| !map.nodes.contains_key(id))
        })
}

fn without_unplaced(mut body: MapBody) -> MapBody {
    let placed: BTreeSet<NodeId> =
        body.layouts().flat_map(|layout| layout.groups.values().flatten().copied()).collect();
    body.nodes.retain(|id, _| placed.contains(id));
    body
}
