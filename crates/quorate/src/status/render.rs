//! A report as text.

use std::time::Duration;

use quorate_protocol::status::STALLED_COMMIT;
use quorate_protocol::time::MILLISECOND;
use serde::Serialize;

use super::report::{Group, Replica, Report, State};
use super::watermarks;
use crate::operator::quotas;
use crate::output::{count, table};

const NAMESPACES_SHOWN: usize = 10;

pub(super) fn text(report: &Report) -> String {
    let headline = format!(
        "{}: {} in {}, f = {}, epoch {} ({}); checked {}",
        label(report.health),
        count(report.nodes.len(), "server"),
        count(report.groups.len(), "group"),
        report.faults,
        report.epoch,
        report.phase,
        count(report.keys_checked, "stored key"),
    );
    let mut groups = vec![["GROUP", "HEALTH", "VOTING", "MARGIN", "SLOTS"].map(Into::into).into()];
    groups.extend(report.groups.iter().map(|group| {
        vec![
            group.group.to_string(),
            label(group.health),
            format!("{}/{}", group.voting, group.members),
            group.margin.to_string(),
            group.slots.to_string(),
        ]
    }));
    let heading =
        ["SERVER", "GROUP", "PROVIDER", "RELEASE", "STATE", "READ", "LAG", "LEFT", "FREE", "NOTES"];
    let mut nodes = vec![heading.map(Into::into).into()];
    nodes.extend(report.nodes.iter().map(|node| {
        vec![
            node.name.clone(),
            or_dash(node.group),
            node.provider.clone(),
            or_dash(node.release.as_ref()),
            label(node.state),
            or_dash(node.read_us.map(|micros| format!("{:.1}ms", micros as f64 / 1000.0))),
            or_dash(node.lag),
            or_dash(node.seconds_left.map(Duration::from_secs).map(humantime::format_duration)),
            or_dash(node.free_bytes.map(indicatif::BinaryBytes)),
            notes(node, report.faults),
        ]
    }));
    [headline, table(&groups), table(&nodes)]
        .into_iter()
        .chain(namespaces(report))
        .chain(full_disks(report))
        .chain(short_memories(report))
        .chain(watermarks::text(&report.stuck_watermarks))
        .chain(report.groups.iter().filter_map(|group| advice(report, group)))
        .collect::<Vec<_>>()
        .join("\n\n")
}

fn namespaces(report: &Report) -> Option<String> {
    let all = report.namespaces.as_ref().filter(|all| !all.is_empty())?;
    let (shown, others) = all.split_at(all.len().min(NAMESPACES_SHOWN));
    let mut text = quotas::usage_table(shown);
    if !others.is_empty() {
        text += &format!("\nand {} more, which `quorate namespace usage` lists", others.len());
    }
    Some(text)
}

/// How to end the waits of all of a group's members, or else of the first that makes no progress.
fn advice(report: &Report, group: &Group) -> Option<String> {
    let is_stuck = |node: &&Replica| {
        node.waits_for.is_some() && node.seconds_left.is_none() && !node.misbehaving
    };
    let mut members = report.nodes.iter().filter(|node| node.group == Some(group.group));
    let Replica { name, advice, .. } = members.find(is_stuck)?;
    group.advice.clone().or_else(|| Some(format!("{name} waits for peers; {}.", advice.as_ref()?)))
}

fn full_disks(report: &Report) -> Option<String> {
    let full = report.nodes.iter().filter(|node| node.disk_full);
    let names = full.map(|node| node.name.as_str()).collect::<Vec<_>>().join(", ");
    (!names.is_empty()).then(|| {
        format!(
            "The disk is full on {names}. A server with a full disk refuses writes, and may not \
             finish a merge, until space is freed."
        )
    })
}

fn short_memories(report: &Report) -> Option<String> {
    let short = report.nodes.iter().filter(|node| node.memory_short);
    let each = short.filter_map(|node| Some(format!("{}% on {}", node.index_percent?, node.name)));
    let all = each.collect::<Vec<_>>().join(", ");
    (!all.is_empty()).then(|| {
        format!(
            "The index has filled much of its memory: {all}. At 100% a server refuses writes that \
             add a key or grow a value. Add memory or a group."
        )
    })
}

/// Why a member can't be relied on for a quorum, if it has not just shown that it can. Being full is
/// no reason if its whole group is.
pub(super) fn why_unsound(node: &Replica, is_group_full: bool) -> Option<String> {
    let passed = node.read_us.is_some() && node.problem.is_none() && !node.misbehaving;
    let state = if node.misbehaving { "misbehaving".into() } else { label(node.state) };
    let cause = node.problem.as_ref().map(|problem| format!(" ({problem})")).unwrap_or_default();
    let is_full = matches!(node.state, State::DiskFull | State::MemoryFull);
    let is_sound = passed && (node.state == State::Voting || is_group_full && is_full);
    (!is_sound).then(|| format!("{} is {state}{cause}", node.name))
}

fn notes(node: &Replica, faults: u8) -> String {
    let commit_age = node.commit_age_ms.filter(|&age| age >= STALLED_COMMIT / MILLISECOND);
    let reached_by = node.reached_by.filter(|&peers| peers < 2 * u32::from(faults));
    let unreadable = node.unreadable.filter(|&records| records > 0);
    let accusation = match (node.misbehaving, &node.accused_by[..]) {
        (true, []) => Some("MISBEHAVING".to_owned()),
        (true, peers) => {
            Some(format!("MISBEHAVING, by the word of {}", count(peers.len(), "peer")))
        }
        (false, []) => None,
        (false, peers) => Some(format!("accused by {}", peers.join(", "))),
    };
    let notes = [
        accusation,
        node.problem.clone(),
        commit_age.map(|age| format!("a commit has been in flight for {} s", age / 1000)),
        (node.disk_full && node.state != State::DiskFull).then(|| "its disk is full".into()),
        unreadable.map(|records| format!("{} to mend", count(records as usize, "damaged record"))),
        reached_by.map(|peers| format!("reached by only {}", count(peers as usize, "peer"))),
        (node.state == State::Restored).then(|| "waits for `quorate cluster restore`".into()),
        node.waits_for.clone(),
        node.ticket.as_ref().map(|ticket| format!("ticket {ticket}")),
    ];
    notes.into_iter().flatten().collect::<Vec<_>>().join("; ")
}

/// The word that JSON has for `variant`.
fn label(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().to_owned()
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}
