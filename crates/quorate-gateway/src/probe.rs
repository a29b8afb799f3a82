//! What the gateway reports over HTTP: its readiness, and its client's view of the cluster.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::TypedMetric;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use quorate_client::{Client, Counters, Health, Reason, Reputation};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::budget::Budget;
use crate::checkups::Verdicts;
use crate::clients::{Current, probe};
use crate::heap;
use crate::lease::Lease;

const PROBE_EVERY: Duration = Duration::from_secs(1);

type Healths = BTreeMap<String, Health>;

fn log_changes(before: &Healths, now: Healths) -> Healths {
    for (replica, health) in &now {
        match health {
            _ if health == before.get(replica).unwrap_or(&Health::Answering) => {}
            Health::Answering => tracing::info!(replica, "a replica answers again"),
            Health::Silent => tracing::warn!(replica, "a replica is connected, but silent"),
            _ => tracing::warn!(replica, "a replica can't be reached"),
        }
    }
    now
}

pub(crate) struct Probe {
    registry: Registry,
    /// How the last probe ended.
    reachable: Mutex<Option<Result<(), Reason>>>,
    stopping: CancellationToken,
}

impl Probe {
    pub(crate) fn new(registry: Registry, stopping: CancellationToken) -> Arc<Self> {
        let reachable = Mutex::new(None);
        Arc::new(Self { registry, reachable, stopping })
    }

    #[cfg(test)]
    pub(crate) fn assume_ready(&self) {
        *self.reachable.lock().unwrap() = Some(Ok(()));
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.stopping.is_cancelled()
    }

    /// Keeps probing, and logs each change in its readiness and in the replicas' health.
    pub(crate) async fn watch(self: Arc<Self>, current: Current, lease: Lease) {
        let mut health = BTreeMap::new();
        loop {
            let clients = current.borrow().clone();
            let began = Instant::now();
            let now = probe(&clients.all[0]).await;
            lease.renew(&clients.access, now.is_ok().then_some(began));
            health = log_changes(&health, clients.health());
            let before = self.reachable.lock().unwrap().replace(now.clone());
            match now {
                _ if before.is_some_and(|before| before.is_ok() == now.is_ok()) => {}
                Ok(()) => tracing::info!("ready: probe reads succeed"),
                Err(why) => tracing::warn!(cause = why.to_string(), "not ready: probe reads fail"),
            }
            tokio::time::sleep(PROBE_EVERY).await;
        }
    }
}

impl quorate_net::http::Probe for Probe {
    fn metrics(&self) -> String {
        let mut page = String::new();
        text::encode(&mut page, &self.registry).expect("writing to a string can't fail");
        page
    }

    fn ready(&self) -> Result<(), String> {
        if self.is_stopping() {
            return Err("shutting down".into());
        }
        let probed = self.reachable.lock().unwrap().clone();
        probed.ok_or("the cluster has not answered yet")?.map_err(|why| why.to_string())
    }

    fn live(&self) -> Result<(), String> {
        match *self.reachable.lock().unwrap() {
            Some(Err(Reason::Stopped)) => Err(Reason::Stopped.to_string()),
            _ => Ok(()),
        }
    }
}

/// The figures that are read when they are scraped.
pub(crate) struct Readings {
    pub(crate) clients: Current,
    pub(crate) budget: Arc<Budget>,
}

impl fmt::Debug for Readings {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Readings").finish_non_exhaustive()
    }
}

impl Collector for Readings {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let clients = self.clients.borrow().clone();
        let map = clients.newest_map();
        let counters: Vec<Counters> = clients.each().map(Client::counters).collect();
        let sum = |count: &dyn Fn(&Counters) -> u64| {
            ConstCounter::new(counters.iter().map(count).sum::<u64>())
        };
        let gauge = |value: u64| ConstGauge::new(value as f64);
        let help = "Bytes that the process has allocated";
        single(&mut out, "allocated_bytes", help, gauge(heap::in_use() as u64))?;
        let help = "Bytes of requests and replies charged to the shared budget";
        single(&mut out, "buffered_bytes", help, gauge(self.budget.buffered() as u64))?;
        single(&mut out, "map_epoch", "The newest map known", gauge(map.epoch()))?;
        if let Some(expires) = clients.access.credential.grant.body.expires {
            let (name, help) =
                ("credential_expiry_timestamp_seconds", "When the credential expires");
            single(&mut out, name, help, gauge(expires / 1_000_000))?;
        }
        for (name, help, total) in [
            ("signed_batches", "Batches signed", sum(&|of| of.batches)),
            ("signed_items", "Records and proposals signed", sum(&|of| of.items)),
            ("prepares", "Prepare rounds begun", sum(&|of| of.prepares)),
        ] {
            single(&mut out, name, help, total)?;
        }
        let rounds = ["1", "2", "3+"].into_iter().zip((0..3).map(|n| sum(&|of| of.read_rounds[n])));
        labelled(&mut out, "reads", "Quorum reads", "rounds", rounds)?;

        let reputations = clients.reputations();
        let replicas = || reputations.iter().map(|(name, of)| (name.as_str(), *of));
        let health = clients.health();
        let flags = |holds: fn(Health) -> bool| {
            health.iter().map(move |(name, health)| (name.as_str(), gauge(holds(*health).into())))
        };
        let help = "Whether the replica can be reached";
        labelled(&mut out, "replica_up", help, "replica", flags(|it| it != Health::Unreachable))?;
        let help = "Whether the replica is connected, and has left requests unanswered for 2 s";
        labelled(&mut out, "replica_silent", help, "replica", flags(|it| it == Health::Silent))?;
        let Verdicts { failed, behind, convictions, .. } =
            clients.checkups.verdicts(&map, &clients.all[0]);
        let verdicts =
            map.nodes.iter().map(|(id, it)| (it.name.as_str(), gauge(failed.contains(id).into())));
        let help = "Whether the replica refused or ignored requests, or showed old records with no cause, when last tested";
        labelled(&mut out, "replica_failed_checkup", help, "replica", verdicts)?;
        let help = "On how many tested keys the replica lags, by the cause that it claims";
        let mut family =
            out.encode_descriptor("replica_behind", help, None, ConstGauge::<f64>::TYPE)?;
        for (id, node) in &map.nodes {
            let (keys, cause) = behind.get(id).map_or((0, ""), |(keys, it)| (*keys, it.label()));
            let labels = [("replica", node.name.as_str()), ("cause", cause)];
            gauge(keys as u64).encode(family.encode_family(&labels)?)?;
        }
        let counts = |count: fn(Reputation) -> u64| {
            replicas().map(move |(name, reputation)| (name, ConstCounter::new(count(reputation))))
        };
        let lies = map.nodes.iter().map(|(id, node)| {
            let told = reputations.get(&node.name).map_or(0, |of| of.lies);
            (node.name.as_str(), ConstCounter::new(told + convictions.get(id).unwrap_or(&0)))
        });
        let help = "Answers that no honest replica gives, and checkups that have proved a lie";
        labelled(&mut out, "replica_lies", help, "replica", lies)?;
        let help = "Reads on which the replica was outvoted";
        labelled(&mut out, "replica_dissents", help, "replica", counts(|of| of.dissents))?;
        let help = "Times that the replica was late, and others were asked";
        labelled(&mut out, "replica_delays", help, "replica", counts(|of| of.delays))?;
        let help = "The replica's smoothed time to answer a read";
        let seconds = replicas().map(|(name, of)| (name, ConstGauge::new(of.latency as f64 / 1e6)));
        labelled(&mut out, "replica_latency_seconds", help, "replica", seconds)
    }
}

fn single(
    out: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> fmt::Result {
    metric.encode(out.encode_descriptor(name, help, None, metric.metric_type())?)
}

fn labelled<'a, M: EncodeMetric + TypedMetric>(
    out: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    label: &str,
    series: impl Iterator<Item = (&'a str, M)>,
) -> fmt::Result {
    let mut family = out.encode_descriptor(name, help, None, M::TYPE)?;
    for (value, metric) in series {
        metric.encode(family.encode_family(&[(label, value)])?)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug)]
    struct Awkward;

    impl Collector for Awkward {
        fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
            let series = [("a\"b\\c\n", ConstCounter::new(1_u64))];
            labelled(&mut out, "lies", "Lies", "replica", series.into_iter())
        }
    }

    #[test]
    fn a_label_is_escaped_once() {
        let (mut registry, mut page) = (Registry::default(), String::new());
        registry.register_collector(Box::new(Awkward));
        text::encode(&mut page, &registry).unwrap();
        assert!(page.contains(r#"lies_total{replica="a\"b\\c\n"} 1"#), "{page}");
    }
}
