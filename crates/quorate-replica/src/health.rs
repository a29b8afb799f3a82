//! What `/metrics`, `/livez` and `/readyz` say.

use std::fmt;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use quorate_net::http::Probe;
use quorate_net::{Endpoint, Traffic};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::Map;
use quorate_protocol::status::{Cause, FeedStatus, Status};
use quorate_protocol::time::SECOND;
use quorate_store::{Reader, Stats};

/// The event loop counts as stuck once it has not reported for this long.
const STUCK: Duration = Duration::from_secs(30);
/// Damage counts as recent for this long. A counter can't show what was found before a process's first scrape.
const RECENT: Duration = Duration::from_secs(3600);

/// What the event loop last reported.
#[derive(Clone, Debug)]
struct Report {
    at: Instant,
    status: Status,
    map: Map,
    traffic: Traffic,
    buffered: usize,
}

pub(crate) struct Health {
    /// Both are empty while the store is being opened.
    report: Mutex<Option<Report>>,
    store: Mutex<Option<Reader>>,
    commit_durations: Histogram,
    damage: Counter,
    last_damage: Mutex<Option<Instant>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Health {
    pub(crate) fn new() -> Self {
        Self {
            report: Mutex::default(),
            store: Mutex::default(),
            commit_durations: Histogram::new(exponential_buckets(0.000_125, 2.0, 16)),
            damage: Counter::default(),
            last_damage: Mutex::default(),
        }
    }

    pub(crate) fn commit_durations(&self) -> Histogram {
        self.commit_durations.clone()
    }

    pub(crate) fn count_damage(&self) {
        self.damage.inc();
        *lock(&self.last_damage) = Some(Instant::now());
    }

    pub(crate) fn attach(&self, store: Reader) {
        *lock(&self.store) = Some(store);
    }

    /// Lets go of the store, so that it can close.
    pub(crate) fn detach(&self) {
        *lock(&self.report) = None;
        *lock(&self.store) = None;
    }

    pub(crate) fn publish(&self, status: Status, map: &Map, endpoint: &Endpoint) {
        let (traffic, buffered) = (endpoint.traffic(), endpoint.buffered_bytes());
        let report = Report { at: Instant::now(), status, map: map.clone(), traffic, buffered };
        let damaged = report.status.counters.damaged;
        let earlier = lock(&self.report).replace(report);
        if damaged > earlier.map_or(0, |earlier| earlier.status.counters.damaged) {
            self.count_damage();
        }
    }
}

impl Probe for Health {
    fn metrics(&self) -> String {
        let mut registry = Registry::with_prefix("quorate_replica");
        registry.register(
            "commit_seconds",
            "Time to make a commit durable",
            self.commit_durations(),
        );
        registry.register("damage", "Times that it found damage", self.damage.clone());
        let is_recent = lock(&self.last_damage).is_some_and(|at| at.elapsed() < RECENT);
        let help = "Whether it has found damage in the last hour";
        registry.register("recent_damage", help, ConstGauge::new(u64::from(is_recent)));
        let report = lock(&self.report).clone();
        let stats = lock(&self.store).as_ref().map(Reader::stats);
        registry.register_collector(Box::new(Scrape(report.zip(stats))));
        let mut text = String::new();
        text::encode(&mut text, &registry).expect("writing to memory can't fail");
        text
    }

    fn ready(&self) -> Result<(), String> {
        self.live()?;
        let report = lock(&self.report);
        let Report { status, map, .. } = report.as_ref().ok_or("opening the store")?;
        let (reached_by, needed) = (status.reached_by as usize, map.faults() + 1);
        match status.standing.condition {
            Condition::Unproven => Err("not voting: its disk is unproven".into()),
            Condition::Lost => Err("not voting: its disk was lost or damaged".into()),
            Condition::Voting if status.standing.is_restored => {
                Err("not serving: its disk waits for `quorate cluster restore`".into())
            }
            Condition::Voting if status.is_stalled() => {
                Err(format!("a commit has been in flight for {} s", status.commit_age / SECOND))
            }
            Condition::Voting if status.wait.is_some() => {
                Err("not voting on some keys, which it has yet to merge".into())
            }
            // Liars could be the only ones who find it at its address.
            Condition::Voting if reached_by < needed => {
                Err(format!("reached by {reached_by} peers, and needs {needed}"))
            }
            Condition::Voting => Ok(()),
        }
    }

    fn live(&self) -> Result<(), String> {
        match lock(&self.report).as_ref().map(|report| report.at.elapsed()) {
            Some(age) if age > STUCK => Err(format!("stuck for {} s", age.as_secs())),
            _ => Ok(()),
        }
    }
}

#[derive(Debug)]
struct Scrape(Option<(Report, Stats)>);

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let mut gauge = |name, help, value: u64| {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value).encode(metric)
        };
        let condition = self.0.as_ref().map(|(report, _)| report.status.standing.condition);
        let is_restored = self.0.as_ref().is_some_and(|(it, _)| it.status.standing.is_restored);
        gauge(
            "voting",
            "Whether it votes.",
            (condition == Some(Condition::Voting) && !is_restored).into(),
        )?;
        let Some((Report { status, map, traffic, buffered, .. }, stats)) = &self.0 else {
            return Ok(());
        };
        let Status { standing, counters, .. } = status;
        let needed = status.wait.as_ref().map_or(0, |wait| wait.needed);
        for (name, help, value) in [
            ("lost", "Whether its disk was lost.", (standing.condition == Condition::Lost).into()),
            ("epoch", "The epoch of its map.", standing.epoch),
            ("adopting", "Whether it is merging slots that it gained.", standing.adopting.into()),
            ("behind", "Whether it has much to fetch.", standing.behind.into()),
            ("catch_up_seconds", "Estimated time to catch up.", status.seconds_left.unwrap_or(0)),
            ("peers_needed", "More voting peers that it must merge from.", needed.into()),
            (
                "disk_full",
                "Whether its disk is too full for records to grow.",
                status.disk_full.into(),
            ),
            ("disk_free_bytes", "Free space, apart from the reserve.", status.free_bytes),
            (
                "index_percent",
                "Its keys, in percent of what its memory allows.",
                status.index_percent.into(),
            ),
            ("unreadable", "Damaged records that it has yet to mend.", status.unreadable),
            ("commit_age_seconds", "The age of the commit in flight.", status.commit_age / SECOND),
            ("reached_by", "Members of its group with a session to it.", status.reached_by.into()),
            ("faults", "How many liars its group tolerates.", map.faults() as u64),
            ("sessions", "Open sessions.", status.sessions),
            ("buffered_bytes", "Bytes held in session buffers.", *buffered as u64),
            ("store_keys", "Keys in the store.", stats.keys),
            ("store_disk_bytes", "The size of the store's files.", stats.disk_bytes),
            ("store_index_bytes", "The memory of the store's index.", stats.index_bytes),
        ] {
            gauge(name, help, value)?;
        }
        for (name, help, value) in [
            ("lookups", "Reads and prepares answered.", counters.lookups),
            ("writes", "Writes received from clients.", counters.writes),
            ("commits", "Commits made durable.", counters.commits),
            ("repaired", "Writes fetched from peers.", counters.repaired),
            ("cold_reads", "Requests that waited for the disk to read.", counters.cold_reads),
            ("refused", "Requests refused.", counters.refused),
            ("sent_bytes", "Bytes written to sockets.", traffic.bytes_sent),
            ("received_bytes", "Bytes read from sockets.", traffic.bytes_received),
            ("dropped_connections", "Connections that broke a rule or limit.", traffic.dropped),
            ("displaced_sessions", "Clients' sessions dropped for room.", traffic.displaced),
        ] {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            ConstCounter::new(value).encode(metric)?;
        }

        let longest_stuck = |has_cause: &dyn Fn(&Cause) -> bool| {
            let stuck = status.stuck.iter().filter(|stuck| has_cause(&stuck.cause));
            stuck.map(|stuck| stuck.age / SECOND).max().unwrap_or(0)
        };
        let (name, help) = ("watermark_stuck_seconds", "How long this cause has held a watermark.");
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for label in Cause::LABELS {
            let seconds = longest_stuck(&|cause| cause.label() == label);
            ConstGauge::new(seconds).encode(family.encode_family(&[("cause", label)])?)?;
        }

        let mut by_peer = |name, help, kind: MetricType, value: &dyn Fn(&FeedStatus) -> u64| {
            let mut family = encoder.encode_descriptor(name, help, None, kind)?;
            status.feeds.iter().try_for_each(|feed| {
                let labels = [("peer", crate::log::name(map, feed.peer))];
                let metric = family.encode_family(&labels)?;
                match kind {
                    MetricType::Counter => ConstCounter::new(value(feed)).encode(metric),
                    _ => ConstGauge::new(value(feed)).encode(metric),
                }
            })
        };
        let (gauge, counter) = (MetricType::Gauge, MetricType::Counter);
        by_peer("peer_connected", "Whether they have a session.", gauge, &|f| f.connected.into())?;
        by_peer("peer_lag", "The peer's keys left to list or look up.", gauge, &|f| f.lag)?;
        let holds = |feed: &FeedStatus| longest_stuck(&|cause| cause.names(feed.peer));
        by_peer(
            "peer_holds_watermark_seconds",
            "How long a watermark has waited for it.",
            gauge,
            &holds,
        )?;
        by_peer("peer_lies", "Invalid things that the peer has sent.", counter, &|f| f.lies)
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::crypto::{Cluster, PublicKey, SecretKey};
    use quorate_protocol::map::Node;
    use quorate_protocol::placement::first_map;
    use quorate_protocol::status::{Need, Wait};

    use super::*;

    #[test]
    fn a_voter_is_not_ready_while_it_has_a_namespace_to_merge() {
        let key = SecretKey::from_seed([9; 32]);
        let nodes = [0, 1, 2, 3].map(|n: u8| {
            let (name, address) = (format!("s{n}"), format!("s{n}:1"));
            Node { name, provider: "p".into(), address, key: PublicKey([n; 32]) }
        });
        let body = first_map(Cluster { operator: key.public(), nonce: 0 }, 1, &nodes).unwrap();
        let (map, health) = (Map::sign(body, &key).unwrap(), Health::new());
        let is_ready = |wait| {
            health.publish(
                Status { wait, ..Status::idle(&map) },
                &map,
                &Endpoint::new(&key).unwrap(),
            );
            health.ready().is_ok()
        };
        let (missing, lost) = Default::default();
        let wait =
            Wait { ticket: 7, needed: 1, missing, lost, may_vouch: false, need: Need::Peers };
        assert!(is_ready(None) && !is_ready(Some(wait)));
    }
}
