//! When a change may take its next step, judged from replicas' reports.

use std::collections::BTreeMap;

use super::is_affected;
use crate::incarnation::Condition;
use crate::map::{Epoch, GroupId, Layout, Map, MapBody, NodeId, Phase};
use crate::status::Status;

/// The latest report of each replica that answered.
pub type Reports = BTreeMap<NodeId, Status>;

/// Why a replica is not ready for the next step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Why {
    #[error("does not answer")]
    Silent,
    #[error("does not have this map")]
    OtherMap,
    #[error("is copying")]
    Copying,
    #[error("has no room for the keys that it gains")]
    NoRoom,
    #[error("is merging")]
    Merging,
    #[error("runs on a copy of its disk")]
    Restored,
}

/// A replica that is not ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holdup {
    /// The replica.
    pub node: NodeId,
    /// Why not.
    pub why: Why,
}

/// What the next step waits for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// These stop it. One that never becomes ready must be swapped out with [`super::revise`].
    pub blockers: Vec<Holdup>,
    /// These are not ready to switch, and may be liars. Waiting a while shortens the pause.
    pub stragglers: Vec<Holdup>,
}

impl Progress {
    /// Whether the next step may be taken. For a settled map, whether it has taken hold.
    pub fn may_go_on(&self) -> bool {
        self.blockers.is_empty()
    }
}

/// Judges `map`'s phase.
///
/// - **Copying.** Each server that gains slots must have copied them and be able to vote, or a
///   new group would be given keys that it can't serve. A group may leave up to f behind once f+1
///   others are ready, which shows that an honest server has had the time.
/// - **Switching.** Each server that gains slots, with no exception, must have this map, vote, and
///   have merged them. So must 2f+1 of each affected group have this map.
/// - **Settled.** 2f+1 of every group must have this map.
pub fn progress(map: &Map, reports: &Reports) -> Progress {
    let unready = |members: &[NodeId], lack| unready(map, reports, members, lack);
    let short_of_quorum = |members: &[NodeId]| {
        Some(unready(members, |_| None)).filter(|late| late.len() > map.faults())
    };

    let mut progress = Progress::default();
    match &map.phase {
        Phase::Settled => {
            let groups = map.layout.groups.values();
            progress.blockers.extend(groups.filter_map(|group| short_of_quorum(group)).flatten());
        }
        Phase::Copying { .. } => {
            for members in gainers(map).values() {
                let late = unready(members, |status| match status.standing.condition {
                    _ if !status.copied => lacks_room(status).or(Some(Why::Copying)),
                    Condition::Voting if status.standing.is_restored => Some(Why::Restored),
                    Condition::Voting => None,
                    Condition::Unproven | Condition::Lost => Some(Why::Merging),
                });
                if late.len() <= map.faults() && members.len() - late.len() > map.faults() {
                    progress.stragglers.extend(late);
                } else {
                    progress.blockers.extend(late);
                }
            }
        }
        Phase::Switching { previous, .. } => {
            for members in gainers(map).values() {
                progress.blockers.extend(unready(members, |Status { standing, .. }| {
                    let merged = standing.condition == Condition::Voting && !standing.adopting;
                    (!merged).then_some(Why::Merging)
                }));
            }
            for (&group, members) in &map.layout.groups {
                if is_affected(group, previous, &map.layout) {
                    progress.blockers.extend(short_of_quorum(members).into_iter().flatten());
                }
            }
        }
    }
    progress.blockers.sort_by_key(|holdup| holdup.node);
    progress.blockers.dedup();
    progress
}

/// Judges a copy that the operator wants to skip. A switch can't be abandoned, and can have only f
/// of a group swapped, so all but f of each group's gainers must show that they exist. Nor may
/// more have run out of room, since their merges could not end.
pub fn progress_without_copy(map: &Map, reports: &Reports) -> Progress {
    let absent = gainers(map).into_values().map(|group| unready(map, reports, &group, lacks_room));
    let blockers = absent.filter(|absent| absent.len() > map.faults()).flatten().collect();
    Progress { blockers, stragglers: Vec::new() }
}

fn lacks_room(status: &Status) -> Option<Why> {
    (status.lacks_room && !status.copied).then_some(Why::NoRoom)
}

/// The members that do not answer with `map`, or that `lack` finds fault with.
fn unready(
    map: &Map,
    reports: &Reports,
    members: &[NodeId],
    lack: fn(&Status) -> Option<Why>,
) -> Vec<Holdup> {
    let why = |node| match reports.get(node) {
        None => Some(Why::Silent),
        Some(status) if status.standing.map != map.digest() => Some(Why::OtherMap),
        Some(status) => lack(status),
    };
    members.iter().filter_map(|node| Some(Holdup { node: *node, why: why(node)? })).collect()
}

/// The servers that an earlier swap brought in, and that must vote before `draft`, a revision of
/// `map`, may be signed. `signed_at` looks up an earlier map.
///
/// A write saved since the switch has f+1 honest copies. Each swap takes some away until its
/// newcomers have merged, so at most f of a group may be in that state.
pub fn swap_blockers(
    map: &Map,
    draft: &MapBody,
    reports: &Reports,
    signed_at: impl FnOnce(Epoch) -> Option<Map>,
) -> Vec<NodeId> {
    let Phase::Switching { previous, since } = &map.phase else { return Vec::new() };
    let first = if *since == map.epoch() { Some(map.clone()) } else { signed_at(*since) };
    // Without that map, any newcomer may have come by a swap.
    let original = first.as_ref().map_or(previous, |first| &first.layout);
    let is_unmerged = |node: &NodeId| {
        original.group_with(*node).is_none()
            && !reports.get(node).is_some_and(|status| status.standing.is_voting())
    };
    let of_group = |members: &Vec<NodeId>| {
        let unmerged: Vec<NodeId> = members.iter().copied().filter(is_unmerged).collect();
        let swaps = unmerged.iter().any(|node| !map.nodes.contains_key(node));
        (swaps && unmerged.len() > map.faults()).then_some(unmerged)
    };
    let unmerged = draft.layout.groups.values().filter_map(of_group).flatten();
    unmerged.filter(|node| map.nodes.contains_key(node)).collect()
}

/// The servers that gain slots in the change under way, by group.
pub fn gainers(map: &MapBody) -> BTreeMap<GroupId, Vec<NodeId>> {
    let (old, new): (&Layout, &Layout) = match &map.phase {
        Phase::Settled => return BTreeMap::new(),
        Phase::Copying { next } => (&map.layout, next),
        Phase::Switching { previous, .. } => (previous, &map.layout),
    };
    let of_group = |(&group, members): (&GroupId, &Vec<NodeId>)| {
        let grows = old.slots.iter().zip(&new.slots).any(|(&was, &is)| is == group && was != group);
        let gains = |member: &NodeId| grows || !old.members(group).contains(member);
        let gainers: Vec<NodeId> = members.iter().copied().filter(gains).collect();
        (!gainers.is_empty()).then_some((group, gainers))
    };
    new.groups.iter().filter_map(of_group).collect()
}
