//! Puts servers in groups, and slots on groups.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{PlacementError, target};
use crate::map::{GroupId, Layout, MapBody, Node, NodeId, SLOTS};

type Groups = BTreeMap<GroupId, Vec<NodeId>>;

/// The layout of `servers` that is nearest to `body`'s. Enters them in `body`, and takes the ids
/// that it needs from there.
pub(super) fn layout(body: &mut MapBody, servers: &[Node]) -> Result<Layout, PlacementError> {
    let size = 3 * body.faults() + 1;
    check(body, servers, size)?;
    let (known, newcomers) = enrol(body, servers);

    let mut groups = Groups::new();
    for (&group, members) in body.layouts().flat_map(|layout| &layout.groups) {
        for member in members.iter().filter(|member| known.contains(member)) {
            let kept = groups.entry(group).or_default();
            if !kept.contains(member) {
                kept.push(*member);
            }
        }
    }
    let wanted = servers.len() / size;
    let overfull = groups.iter().find(|(_, kept)| kept.len() > size);
    let surplus = groups.iter().min_by_key(|(_, kept)| kept.len());
    if let Some((&group, kept)) = overfull.or(surplus.filter(|_| groups.len() > wanted)) {
        let members = kept.iter().map(|id| body.nodes[id].name.clone()).collect();
        return Err(PlacementError::BrokenGroup { group, size, members });
    }
    while groups.len() < wanted {
        groups.insert(body.next_group, Vec::new());
        body.next_group = body.next_group.checked_add(1).ok_or(PlacementError::TooManyGroups)?;
    }

    fill(&mut groups, size, newcomers, &body.nodes);
    for (&group, members) in &mut groups {
        members.sort_unstable();
        keep_places(members, target(body).members(group));
        keep_places(members, body.layout.members(group));
    }
    Ok(Layout { slots: balance(&body.layout.slots, &groups), groups })
}

/// The layout in force, with the new ones among `servers` in the places of the members that those leave
/// out. Enters them in `body`. Returns `None` unless they fill just those places.
pub(super) fn refill(
    body: &mut MapBody,
    servers: &[Node],
) -> Result<Option<Layout>, PlacementError> {
    let size = 3 * body.faults() + 1;
    check(body, servers, size)?;
    let (known, newcomers) = enrol(body, servers);
    let mut layout = body.layout.clone();
    layout.groups.values_mut().for_each(|members| members.retain(|id| known.contains(id)));
    if servers.len() != layout.groups.len() * size
        || known.iter().any(|id| layout.group_with(*id).is_none())
    {
        return Ok(None);
    }
    fill(&mut layout.groups, size, newcomers, &body.nodes);
    for (&group, members) in &mut layout.groups {
        keep_places(members, body.layout.members(group));
    }
    Ok(Some(layout))
}

fn check(body: &MapBody, servers: &[Node], size: usize) -> Result<(), PlacementError> {
    if body.faults == 0 {
        return Err(PlacementError::NoFaults);
    }
    if servers.is_empty() || !servers.len().is_multiple_of(size) {
        return Err(PlacementError::Count { listed: servers.len(), size });
    }
    if servers.len() / size > SLOTS {
        return Err(PlacementError::TooManyGroups);
    }
    let mut seen = BTreeMap::new();
    for server in servers {
        let Node { name, address, key, .. } = server;
        let unique = [("name", name), ("address", address), ("key", &key.to_string())];
        for (field, value) in unique {
            if let Some(first) = seen.insert((field, value.clone()), name.clone()) {
                return Err(PlacementError::Duplicate { first, second: name.clone(), field });
            }
        }
    }
    // A server that is leaving stays in the map for a while, and overrides are addressed by name.
    let is_listed = |field, value: String| seen.contains_key(&(field, value));
    let mut leaving = body.nodes.values().filter(|node| !is_listed("key", node.key.to_string()));
    match leaving.find(|node| is_listed("name", node.name.clone())) {
        Some(node) => Err(PlacementError::NameTaken(node.name.clone())),
        None => Ok(()),
    }
}

/// Returns the ids of the servers that were in the map, and of those that were not.
fn enrol(body: &mut MapBody, servers: &[Node]) -> (BTreeSet<NodeId>, Vec<NodeId>) {
    let ids: BTreeMap<_, _> = body.nodes.iter().map(|(&id, node)| (node.key, id)).collect();
    let (mut known, mut newcomers) = (BTreeSet::new(), Vec::new());
    for server in servers {
        let id = ids.get(&server.key).copied().unwrap_or(NodeId(body.next_node));
        if body.nodes.insert(id, server.clone()).is_some() {
            known.insert(id);
        } else {
            newcomers.push(id);
            body.next_node += 1;
        }
    }
    (known, newcomers)
}

/// Deals the newcomers to the vacancies, one provider after another. That is as even as can be
/// for empty groups. For the others it then trades pairs of newcomers while that helps.
fn fill(
    groups: &mut Groups,
    size: usize,
    mut newcomers: Vec<NodeId>,
    nodes: &BTreeMap<NodeId, Node>,
) {
    let provider = |id: NodeId| nodes[&id].provider.as_str();
    newcomers.sort_by_key(|&id| provider(id));
    let mut members: Vec<(usize, GroupId)> = (groups.iter())
        .flat_map(|(&group, kept)| (kept.len()..size).map(move |place| (place, group)))
        .collect();
    members.sort_unstable();
    for (&(_, group), id) in members.iter().zip(newcomers) {
        groups.entry(group).or_default().push(id);
    }

    // Each trade lowers the sum of the squares of providers' shares, so the loop ends.
    let share = |members: &[NodeId], of| members.iter().filter(|&&id| provider(id) == of).count();
    let mut improved = true;
    while std::mem::take(&mut improved) {
        for (index, &(place_a, a)) in members.iter().enumerate() {
            for &(place_b, b) in members[..index].iter().filter(|(_, b)| *b != a) {
                let (x, y) = (groups[&a][place_a], groups[&b][place_b]);
                let (p, q) = (provider(x), provider(y));
                let crowding = |p, q| share(&groups[&a], p) + share(&groups[&b], q);
                if p != q && crowding(q, p) + 2 < crowding(p, q) {
                    groups.entry(a).or_default()[place_a] = y;
                    groups.entry(b).or_default()[place_b] = x;
                    improved = true;
                }
            }
        }
    }
}

/// Reorders `members` so that those in `before` have the places that they had there.
fn keep_places(members: &mut [NodeId], before: &[NodeId]) {
    for (place, id) in before.iter().enumerate() {
        if let Some(found) = members.iter().position(|member| member == id) {
            members.swap(place, found);
        }
    }
}

/// Gives each group an equal share of the slots, to within one, and moves as few as that allows.
fn balance(current: &[GroupId], groups: &Groups) -> Vec<GroupId> {
    let mut fullest_first: Vec<GroupId> = groups.keys().copied().collect();
    fullest_first.sort_by_cached_key(|id| Reverse(current.iter().filter(|&at| at == id).count()));
    let share = |rank| SLOTS / groups.len() + usize::from(rank < SLOTS % groups.len());
    let mut room: BTreeMap<GroupId, usize> =
        fullest_first.into_iter().enumerate().map(|(rank, id)| (id, share(rank))).collect();
    let staying: Vec<Option<GroupId>> = (0..SLOTS)
        .map(|slot| {
            let group = current.get(slot)?;
            let left = room.get_mut(group)?;
            *left = left.checked_sub(1)?;
            Some(*group)
        })
        .collect();
    let mut vacant = room.into_iter().flat_map(|(id, left)| std::iter::repeat_n(id, left));
    let mut place = |stays: Option<_>| stays.or_else(|| vacant.next());
    staying.into_iter().map(|stays| place(stays).expect("the shares add up to SLOTS")).collect()
}
