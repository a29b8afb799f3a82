//! `namespace usage`, `namespace quota` and `namespace evict`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use quorate_client::admin::{Admin, Answers};
use quorate_protocol::crypto::Signed;
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::quota::{NamespaceUsage, Order, Terms};
use quorate_protocol::record::Namespace;
use quorate_protocol::time::Now;
use serde::Serialize;

use super::{Home, PATIENCE, report_delivery};
use crate::cli::Global;
use crate::exit::Exit;
use crate::output::{note, report, say, table};

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Show what each namespace stores, and its quota. Needs the operator's key
    Usage {
        /// Show this namespace alone
        namespace: Option<Namespace>,
        #[command(flatten)]
        home: Home,
    },
    /// Limit the bytes that a namespace's records take on each server. Needs the operator's key
    Quota {
        /// The id that `create` printed, or that `usage` shows
        namespace: Namespace,
        /// A size such as 500MB or 10GiB, or `none` to lift the quota
        #[arg(value_parser = parse_quota)]
        size: Terms,
        #[command(flatten)]
        home: Home,
    },
    /// Destroy all of a namespace's data on every server, and shut it out for good. Needs the
    /// operator's key
    Evict {
        /// The id that `create` printed, or that `usage` shows
        namespace: Namespace,
        /// Confirm that its data is to be destroyed. Nothing can undo that
        #[arg(long)]
        destroy_data: bool,
        #[command(flatten)]
        home: Home,
    },
}

fn parse_quota(text: &str) -> Result<Terms, String> {
    match text {
        "none" => Ok(Terms::Unlimited),
        size => size.parse().map(|size: ByteSize| Terms::Quota(size.0)).map_err(|_| {
            "give a size such as 500MB or 10GiB, or `none` to lift the quota".to_owned()
        }),
    }
}

/// What the servers say of one namespace.
#[derive(Debug, Serialize)]
pub(crate) struct Summary {
    namespace: String,
    /// The sum over the groups of each one's median, which liars can't move far.
    keys: u64,
    /// These three are the largest of the groups' medians.
    bytes_per_server: u64,
    writers: u64,
    revocations: u64,
    /// The most that one server claims, and its name.
    most_bytes: u64,
    most_bytes_server: String,
    quota: Option<u64>,
    evicted: bool,
    #[serde(skip)]
    order: Option<Order>,
    /// Whether the id is only that of another namespace's register.
    #[serde(skip)]
    is_register: bool,
}

/// Each server's report on one namespace.
type Reports<'a> = BTreeMap<NodeId, &'a NamespaceUsage>;

impl Summary {
    fn new(map: &Map, answers: &Answers<Vec<NamespaceUsage>>, of: (Namespace, Reports)) -> Self {
        let (namespace, reports) = of;
        let medians = |field: fn(&NamespaceUsage) -> u64| {
            let median = |members: &Vec<NodeId>| {
                let heard = members.iter().filter(|id| answers.get(id).is_some_and(Result::is_ok));
                let mut values: Vec<u64> =
                    heard.map(|id| reports.get(id).map_or(0, |usage| field(usage))).collect();
                values.sort_unstable();
                values.get(values.len() / 2).copied().unwrap_or(0)
            };
            map.layout.groups.values().map(median).collect::<Vec<u64>>().into_iter()
        };
        let is_genuine = |order: &&Signed<Order>| {
            order.body.namespace == namespace && order.is_by(&map.cluster, &map.cluster.operator)
        };
        let orders = reports.values().filter_map(|usage| usage.order.as_ref()).filter(is_genuine);
        let order = orders.map(|order| order.body.clone()).max_by_key(Order::rank);
        let terms = order.as_ref().map_or(Terms::Unlimited, |order| order.terms);
        let largest = reports.iter().max_by_key(|(_, usage)| usage.bytes);
        let server = largest.and_then(|(id, _)| map.nodes.get(id));
        let is_register = reports.values().flat_map(|usage| &usage.serves).any(|admission| {
            admission.body.namespace.register() == namespace
                && admission.is_by(&map.cluster, &map.cluster.operator)
        });
        Self {
            namespace: namespace.to_string(),
            keys: medians(|usage| usage.keys).fold(0, u64::saturating_add),
            bytes_per_server: medians(|usage| usage.bytes).max().unwrap_or(0),
            writers: medians(|usage| usage.writers).max().unwrap_or(0),
            revocations: medians(|usage| usage.revocations).max().unwrap_or(0),
            most_bytes: largest.map_or(0, |(_, usage)| usage.bytes),
            most_bytes_server: server.map(|node| node.name.clone()).unwrap_or_default(),
            quota: if let Terms::Quota(bytes) = terms { Some(bytes) } else { None },
            evicted: terms == Terms::Evicted,
            order,
            is_register,
        }
    }

    fn is_unknown(&self) -> bool {
        self.most_bytes == 0 && self.writers == 0 && self.revocations == 0 && self.order.is_none()
    }

    fn row(&self) -> Vec<String> {
        let quota = match self.quota {
            _ if self.evicted => "evicted".to_owned(),
            Some(bytes) => ByteSize(bytes).to_string(),
            None => "none".to_owned(),
        };
        vec![
            self.namespace.clone(),
            self.keys.to_string(),
            ByteSize(self.bytes_per_server).to_string(),
            quota,
            format!("{} ({})", ByteSize(self.most_bytes), self.most_bytes_server),
            self.writers.to_string(),
            self.revocations.to_string(),
        ]
    }
}

/// Every namespace, by the word of the servers that answer, however few.
pub(crate) fn usage(map: &Map, answers: &Answers<Vec<NamespaceUsage>>) -> Vec<Summary> {
    summarize(map, answers, None)
}

pub(crate) fn usage_table(summaries: &[Summary]) -> String {
    let head = ["NAMESPACE", "KEYS", "PER SERVER", "QUOTA", "LARGEST", "WRITERS", "REVOKED"];
    let rows = summaries.iter().map(Summary::row);
    table(&[head.map(String::from).into()].into_iter().chain(rows).collect::<Vec<_>>())
}

/// Asks every server. `None` if a group has no quorum.
fn quorum_usage(admin: &mut Admin, only: Option<Namespace>) -> Option<Vec<Summary>> {
    let answers = admin.usage(only, PATIENCE);
    report_delivery(admin.map(), &answers, "answered")?;
    Some(summarize(admin.map(), &answers, only))
}

/// The largest namespace comes first.
fn summarize(
    map: &Map,
    answers: &Answers<Vec<NamespaceUsage>>,
    only: Option<Namespace>,
) -> Vec<Summary> {
    let mut reports: BTreeMap<Namespace, Reports> = BTreeMap::new();
    reports.extend(only.map(|only| (only, Reports::new())));
    for (id, usages) in answers {
        let asked_for = |usage: &&NamespaceUsage| only.is_none_or(|only| only == usage.namespace);
        for usage in usages.iter().flatten().filter(asked_for) {
            reports.entry(usage.namespace).or_default().insert(*id, usage);
        }
    }
    let summary = |of| Summary::new(map, answers, of);
    let mut summaries: Vec<Summary> = reports.into_iter().map(summary).collect();
    summaries.sort_by_key(|summary| Reverse(summary.bytes_per_server));
    summaries
}

impl Command {
    pub(crate) fn run(self, global: &Global) -> anyhow::Result<Exit> {
        match self {
            Self::Usage { namespace, home } => show(&home, namespace, global),
            Self::Quota { namespace, size, home } => {
                issue(&home, namespace, size, true, global.json)
            }
            Self::Evict { namespace, destroy_data, home } => {
                issue(&home, namespace, Terms::Evicted, destroy_data, global.json)
            }
        }
    }
}

fn show(home: &Home, only: Option<Namespace>, global: &Global) -> anyhow::Result<Exit> {
    let Some(summaries) = quorum_usage(&mut home.admin()?, only) else {
        return Ok(Exit::Unavailable);
    };
    if global.json {
        say(serde_json::json!({ "namespaces": summaries }))?;
    } else {
        say(usage_table(&summaries))?;
    }
    Ok(Exit::Success)
}

fn issue(
    home: &Home,
    namespace: Namespace,
    terms: Terms,
    is_confirmed: bool,
    json: bool,
) -> anyhow::Result<Exit> {
    let mut admin = home.admin()?;
    let Some(now) = quorum_usage(&mut admin, Some(namespace)).and_then(|mut all| all.pop()) else {
        return Ok(Exit::Unavailable);
    };
    // An earlier release may have given it a quota.
    ensure!(
        !now.is_register || terms == Terms::Unlimited,
        "{namespace} is no namespace, but a part of namespace {}, which can't do without it",
        namespace.register(),
    );
    if now.is_unknown() {
        note(format_args!("no server holds anything of namespace {namespace}; check the id"));
    }
    ensure!(
        is_confirmed,
        "evicting namespace {namespace} destroys its {} keys on every server, and shuts out its \
         owner and its credentials for good. Nothing can undo that. To go ahead, add --destroy-data",
        now.keys,
    );
    ensure!(
        !now.evicted || terms == Terms::Evicted,
        "namespace {namespace} has been evicted, so it can't have a quota"
    );
    // The clock puts it above an earlier order that reached only servers that are down now.
    let known = now.order.map_or(0, |order| order.serial);
    let serial = Now::read().wall.max(known.checked_add(1).context("no serial number is left")?);
    let order = Order { namespace, serial, terms };
    let signed = Signed::new(&admin.map().cluster, &home.read_key()?, order.clone());
    let answers = admin.deliver_order(&signed, PATIENCE);
    if answers.values().flatten().any(|held| held.terms != terms) {
        bail!("a later order for namespace {namespace} is in force; see `quorate namespace usage`");
    }
    let Some(told) = report_delivery(admin.map(), &answers, "were told") else {
        note("those that were told pass the order on, so it may still take effect");
        return Ok(Exit::OutcomeUnknown);
    };
    let done = match terms {
        Terms::Unlimited => "quota lifted".to_owned(),
        Terms::Quota(bytes) => format!("quota of {} set", ByteSize(bytes)),
        Terms::Evicted => "evicted".to_owned(),
    };
    let (servers, namespace) = (admin.map().nodes.len(), namespace.to_string());
    let value = serde_json::json!({ "namespace": namespace, "told": told, "servers": servers });
    report(json, value, format_args!("{done} at {told} of {servers} servers"))?;
    Ok(Exit::Success)
}
