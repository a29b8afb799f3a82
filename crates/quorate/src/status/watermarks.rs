//! The watermarks that replicas say are stuck.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorate_client::admin::Answers;
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::map::Map;
use quorate_protocol::record::Namespace;
use quorate_protocol::status::{Cause, MAX_STUCK, Status, Stuck};
use quorate_protocol::time::{Now, SECOND};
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

impl StuckWatermark {
    fn new(map: &Map, namespace: Namespace, cause: &Cause) -> Self {
        Self {
            namespace: namespace.to_string(),
            seconds: 0,
            cause: cause.label(),
            key: if let Cause::Undecided(id) = cause { Some(id.to_string()) } else { None },
            keys_left: 0,
            servers: cause.servers(map),
            reported_by: Vec::new(),
            description: cause.describe(map),
        }
    }
}

/// Those that most replicas report come first, so that a liar's don't crowd them out.
pub(super) fn collect(map: &Map, answers: &Answers<Status>) -> Vec<StuckWatermark> {
    let mut found = BTreeMap::new();
    for (id, node) in &map.nodes {
        let reported = answers.get(id).into_iter().flatten().flat_map(|status| &status.stuck);
        for Stuck { namespace, age, cause, keys } in reported.take(MAX_STUCK) {
            let new = StuckWatermark::new(map, *namespace, cause);
            let stuck = found.entry((namespace, new.description.clone())).or_insert(new);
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

/// Whether a replica may know of closed namespaces that did not fit in its status.
pub(super) fn may_lack_closed(answers: &Answers<Status>) -> bool {
    answers.values().flatten().any(|status| status.stuck.len() == MAX_STUCK)
}

/// Adds those of the `closed` namespaces that no replica has reported.
pub(super) fn add_closed(
    all: &mut Vec<StuckWatermark>,
    map: &Map,
    closed: impl Iterator<Item = (Namespace, Era)>,
) {
    let listed = all.iter().filter(|it| it.cause == Cause::Closed.label());
    let listed = BTreeSet::from_iter(listed.map(|it| it.namespace.clone()));
    let unlisted = closed.filter(|(namespace, _)| !listed.contains(&namespace.to_string()));
    all.extend(unlisted.map(|(namespace, Era(began))| StuckWatermark {
        seconds: (Now::read().wall / SECOND).saturating_sub(began.into()),
        ..StuckWatermark::new(map, namespace, &Cause::Closed)
    }));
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
        let source = match stuck.reported_by.is_empty() {
            true => String::new(),
            false => format!(" (by the word of {})", stuck.reported_by.join(", ")),
        };
        format!(
            "{subject} for {}, because {}{source}.{progress}",
            humantime::format_duration(Duration::from_secs(stuck.seconds)),
            stuck.description,
        )
    };
    let more = (all.len() > SHOWN).then(|| format!("--json lists {} more.", all.len() - SHOWN));
    let lines = Vec::from_iter(all.iter().take(SHOWN).map(line).chain(more));
    (!lines.is_empty()).then(|| lines.join("\n"))
}
