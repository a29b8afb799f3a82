//! What the connections count. No label comes from a request.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Registry, Unit};

use crate::command::{COMMANDS, Handler};
use crate::outcome::{Failure, Outcome};
use crate::resp::Reply;

const ERRORS: [&str; 3] = ["refused", "not_applied", "outcome_unknown"];

type Label = [(&'static str, &'static str); 1];

pub(crate) struct Metrics {
    /// By place in [`COMMANDS`].
    commands: Vec<Counter>,
    /// The same. Each has twenty series, so it appears only once its command has been used.
    latencies: Vec<OnceLock<Histogram>>,
    family: Family<Label, Histogram>,
    errors: Family<Label, Counter>,
    pub(crate) connections: Gauge,
    pub(crate) waiting_pops: Gauge,
    pub(crate) accepted_connections: Counter,
    pub(crate) refused_connections: Counter,
    pub(crate) started: Instant,
}

impl Metrics {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let commands = Family::<Label, Counter>::default();
        let latencies = Family::<Label, Histogram>::new_with_constructor(|| {
            Histogram::new(exponential_buckets(0.000_25, 2.0, 17))
        });
        let metrics = Self {
            latencies: COMMANDS.iter().map(|_| OnceLock::new()).collect(),
            family: latencies.clone(),
            commands: COMMANDS
                .iter()
                .map(|command| commands.get_or_create_owned(&[("command", command.name)]))
                .collect(),
            errors: Family::default(),
            connections: Gauge::default(),
            waiting_pops: Gauge::default(),
            accepted_connections: Counter::default(),
            refused_connections: Counter::default(),
            started: Instant::now(),
        };
        // An alert on a rate needs the series to exist before its first error.
        for kind in ERRORS {
            metrics.errors.get_or_create_owned(&[("kind", kind)]);
        }
        registry.register("commands", "Commands answered", commands);
        let help = "Time from reading a command to encoding its reply";
        registry.register_with_unit("command_duration", help, Unit::Seconds, latencies);
        registry.register("errors", "Error replies", metrics.errors.clone());
        registry.register("connections", "Open connections", metrics.connections.clone());
        let help = "Blocking pops that wait for an element";
        registry.register("waiting_pops", help, metrics.waiting_pops.clone());
        let help = "Connections closed at once, because too many were open";
        registry.register("refused_connections", help, metrics.refused_connections.clone());
        metrics
    }

    pub(crate) fn commands(&self) -> u64 {
        self.commands.iter().map(Counter::get).sum()
    }

    pub(crate) fn errors(&self) -> u64 {
        ERRORS.iter().map(|kind| self.errors.get_or_create(&[("kind", kind)]).get()).sum()
    }

    pub(crate) fn record(&self, command: Option<usize>, outcome: &Outcome, latency: Duration) {
        if let Some(command) = command {
            self.commands[command].inc();
            if !matches!(COMMANDS[command].handler, Handler::Local) {
                let create =
                    || self.family.get_or_create_owned(&[("command", COMMANDS[command].name)]);
                self.latencies[command].get_or_init(create).observe(latency.as_secs_f64());
            }
        }
        let kind = match outcome {
            Ok(Reply::Error(_)) => "refused",
            Ok(_) => return,
            Err(Failure { outcome_unknown: false, .. }) => "not_applied",
            Err(Failure { outcome_unknown: true, .. }) => "outcome_unknown",
        };
        self.errors.get_or_create(&[("kind", kind)]).inc();
    }
}
