//! A report as text.

use std::time::Duration;

use serde::Serialize;

use super::report::{Replica, Report};
use crate::output::{count, table};

pub(super) fn text(report: &Report) -> String {
    let headline = format!(
        "{}: {} in {}, f = {}, epoch {} ({})",
        label(report.health),
        count(report.nodes.len(), "server"),
        count(report.groups.len(), "group"),
        report.faults,
        report.epoch,
        report.phase,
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
    let heading = ["SERVER", "GROUP", "PROVIDER", "STATE", "LAG", "LEFT", "NOTES"];
    let mut nodes = vec![heading.map(Into::into).into()];
    nodes.extend(report.nodes.iter().map(|node| {
        vec![
            node.name.clone(),
            or_dash(node.group),
            node.provider.clone(),
            label(node.state),
            or_dash(node.lag),
            or_dash(node.seconds_left.map(Duration::from_secs).map(humantime::format_duration)),
            notes(node),
        ]
    }));
    let waiting = (report.nodes.iter())
        .find(|node| node.waits_for.is_some() && node.seconds_left.is_none() && !node.misbehaving);
    let advice = waiting.and_then(|Replica { name, advice, .. }| {
        Some(format!("{name} waits for peers; {}.", advice.as_ref()?))
    });
    [headline, table(&groups), table(&nodes)]
        .into_iter()
        .chain(advice)
        .collect::<Vec<_>>()
        .join("\n\n")
}

fn notes(node: &Replica) -> String {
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
