//! The watermarks that replicas say are stuck.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_client::admin::Answers;
use quorate_protocol::map::Map;
use quorate_protocol::status::{Cause, MAX_STUCK, Status, Stuck};
use quorate_protocol::time::SECOND;
use serde::Serialize;

const SHOWN: usize = 10;

/// One cause that holds back one namespace.
#[derive(Debug, Serialize)]
pub(super) struct StuckWatermark {
    namespace: String,
    /// The longest that any of them reports.
    seconds: u64,
    cause: &'static str,
    /// The id of the key that needs a writer.
    key: Option<String>,
    /// The most keys that any of them has left to decide.
    keys_left: u64,
    /// The members that hold it back.
    servers: Vec<String>,
    reported_by: Vec<String>,
    #[serde(skip)]
    description: String,
}

/// Those that most replicas report come first, so that a liar's don't crowd them out.
pub(super) fn collect(map: &Map, answers: &Answers<Status>) -> Vec<StuckWatermark> {
    let mut found = BTreeMap::new();
    for (id, node) in &map.nodes {
        let reported = answers.get(id).into_iter().flatten().flat_map(|status| &status.stuck);
        for Stuck { namespace, age, cause, keys } in reported.take(MAX_STUCK) {
            let description = cause.describe(map);
            let stuck = found.entry((namespace, description.clone())).or_insert(StuckWatermark {
                namespace: namespace.to_string(),
                seconds: 0,
                cause: cause.label(),
                key: if let Cause::Undecided(id) = cause { Some(id.to_string()) } else { None },
                keys_left: 0,
                servers: cause.servers(map),
                reported_by: Vec::new(),
                description,
            });
            stuck.seconds = stuck.seconds.max(age / SECOND);
            stuck.keys_left = stuck.keys_left.max(*keys);
            if !stuck.reported_by.contains(&node.name) {
                stuck.reported_by.push(node.name.clone());
            }
        }
    }
    let mut found = Vec::from_iter(found.into_values());
    found.sort_by_key(|stuck| std::cmp::Reverse(stuck.reported_by.len()));
    found
}

pub(super) fn text(all: &[StuckWatermark]) -> Option<String> {
    let line = |stuck: &StuckWatermark| {
        let progress = match stuck.keys_left {
            left @ 2.. if stuck.key.is_some() => format!(
                " Up to {left} keys are undecided. While that number falls, a writer is deciding them, and you need only wait."
            ),
            _ => String::new(),
        };
        let subject = match stuck.cause == Cause::Closed.label() {
            true => format!("Namespace {} has been closed", stuck.namespace),
            false => format!("The watermark of namespace {} has been stuck", stuck.namespace),
        };
        format!(
            "{subject} for {}, because {} (by the word of {}).{progress}",
            humantime::format_duration(Duration::from_secs(stuck.seconds)),
            stuck.description,
            stuck.reported_by.join(", "),
        )
    };
    let more = (all.len() > SHOWN).then(|| format!("--json lists {} more.", all.len() - SHOWN));
    let lines = Vec::from_iter(all.iter().take(SHOWN).map(line).chain(more));
    (!lines.is_empty()).then(|| lines.join("\n"))
}
