//! Describes a map before it is signed.

use std::collections::BTreeSet;

use quorate_protocol::map::{GroupId, MapBody, Node, SLOTS};
use quorate_protocol::placement::{gainers, target};
use serde_json::json;

use super::providers::shares;
use crate::output::{count, table};
use crate::status::phase_name;

/// Where `draft` leads, and how it differs from `current`.
pub(super) fn describe(current: Option<&MapBody>, draft: &MapBody) -> String {
    let headline = format!(
        "Epoch {} ({}): {} of {}, f = {}",
        draft.epoch(),
        phase_name(&draft.phase),
        count(target(draft).groups.len(), "group"),
        3 * draft.faults() + 1,
        draft.faults,
    );
    let edits = current.map(|current| edits(current, draft).join("\n")).unwrap_or_default();
    let parts = [headline, edits, groups(draft), outages(draft), movement(draft)];
    parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join("\n\n")
}

/// The servers that `map` leads to, for `--json`.
pub(super) fn summary(map: &MapBody) -> serde_json::Value {
    let server = |group: GroupId, Node { name, provider, address, key }: &Node| {
        let key = key.to_string();
        json!({ "name": name, "provider": provider, "address": address, "key": key, "group": group })
    };
    let groups = target(map).groups.keys();
    let servers = groups.flat_map(|&group| members(map, group).map(move |it| server(group, it)));
    let (phase, servers) = (phase_name(&map.phase), Vec::from_iter(servers));
    json!({ "epoch": map.epoch(), "phase": phase, "faults": map.faults, "servers": servers })
}

fn members(map: &MapBody, group: GroupId) -> impl Iterator<Item = &Node> {
    target(map).members(group).iter().map(|id| &map.nodes[id])
}

fn providers(map: &MapBody) -> BTreeSet<&str> {
    let nodes = target(map).groups.keys().flat_map(|&group| members(map, group));
    nodes.map(|node| node.provider.as_str()).collect()
}

fn share(map: &MapBody, group: GroupId, provider: &str) -> usize {
    shares(map, group).get(provider).copied().unwrap_or(0)
}

fn slots(map: &MapBody, group: GroupId) -> usize {
    target(map).slots.iter().filter(|&&owner| owner == group).count()
}

fn percent(slots: usize) -> String {
    format!("{:.1}%", 100.0 * slots as f64 / SLOTS as f64)
}

fn edits(current: &MapBody, draft: &MapBody) -> Vec<String> {
    let show =
        |Node { name, provider, address, .. }: &Node| format!("{name} ({provider}, {address})");
    let ids: BTreeSet<_> = current.nodes.keys().chain(draft.nodes.keys()).collect();
    let edit = |&id| {
        let placed = |map: &'_ MapBody| Some((target(map).group_with(id)?, map.nodes[&id].clone()));
        match (placed(current), placed(draft)) {
            (None, Some((group, new))) => {
                Some(format!("+ {} joins group {group}, with key {}", show(&new), new.key))
            }
            (Some((group, old)), None) => Some(format!("- {} leaves group {group}", show(&old))),
            (Some((_, old)), Some((_, new))) if old != new => {
                Some(format!("~ {} becomes {}", show(&old), show(&new)))
            }
            _ => None,
        }
    };
    ids.into_iter().filter_map(edit).collect()
}

fn groups(map: &MapBody) -> String {
    let providers = providers(map);
    let heading = ["GROUP", "KEYS"].into_iter().chain(providers.clone()).chain(["MEMBERS"]);
    let mut rows = vec![heading.map(String::from).collect()];
    for &group in target(map).groups.keys() {
        let mut row = vec![group.to_string(), percent(slots(map, group))];
        row.extend(providers.iter().map(|provider| share(map, group, provider).to_string()));
        row.push(members(map, group).map(|node| node.name.as_str()).collect::<Vec<_>>().join(" "));
        rows.push(row);
    }
    table(&rows)
}

fn outages(map: &MapBody) -> String {
    let groups = || target(map).groups.keys().copied();
    let outage = |provider: &str| {
        let worst = groups().map(|group| share(map, group, provider)).max().unwrap_or(0);
        let stalled = || groups().filter(|&group| share(map, group, provider) > map.faults());
        match map.faults().checked_sub(worst) {
            Some(margin) => format!(
                "If {provider} fails, every group keeps its quorum; the worst hit can bear {}.",
                count(margin, "more fault"),
            ),
            None => format!(
                "WARNING: {provider} hosts more than f members of {}. If it fails, {} of the keys \
                 stall; if it lies, they are not safe.",
                count(stalled().count(), "group"),
                percent(stalled().map(|group| slots(map, group)).sum()),
            ),
        }
    };
    providers(map).into_iter().map(outage).collect::<Vec<_>>().join("\n")
}

fn movement(map: &MapBody) -> String {
    let [a, b] = map.layouts().collect::<Vec<_>>()[..] else { return String::new() };
    let (new, old) = if target(map) == a { (a, b) } else { (b, a) };
    let moved = old.slots.iter().zip(&new.slots).filter(|(old, new)| old != new).count();
    let copies: Vec<usize> = (gainers(map).into_values().flatten())
        .map(|id| {
            let (had, has) = (old.slots_of(id), new.slots_of(id));
            (0..SLOTS).filter(|&slot| has.contains(slot) && !had.contains(slot)).count()
        })
        .collect();
    format!(
        "{} of the keys change group. Data is copied to {}: up to {} of the keys each, and {} \
         of one full copy in all.",
        percent(moved),
        count(copies.len(), "server"),
        percent(copies.iter().copied().max().unwrap_or(0)),
        percent(copies.iter().sum()),
    )
}
