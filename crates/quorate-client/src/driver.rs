//! The thread that runs a client's state machine on real sessions and clocks.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use quorate_engine::client::{Client as Machine, Config, Event, Output, Token};
use quorate_engine::composite::{Answer, Executor, Jobs, PATIENCE, Setup};
use quorate_net::Endpoint;
use quorate_protocol::credential::Role;
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::slab::Slab;
use quorate_protocol::time::{MILLISECOND, Micros, Now};
use rustix::time::{ClockId, clock_gettime};

use crate::admin::Tap;
use crate::certificate_log::CertificateLog;
use crate::config::Options;
use crate::error::Error;
use crate::former_addresses::FormerAddresses;
use crate::health::Monitor;
use crate::keys::{Access, random_bytes};
use crate::link::{self, Charge, Completion, Inbox, Link, Submission};
use crate::seal::{Namer, Sealer};

/// How stale the published reputations may get.
const REVIEW_INTERVAL: Micros = 100 * MILLISECOND;
/// While no batch could leave, submissions wait for the thread no longer than this.
const LONGEST_NAP: Micros = 8 * MILLISECOND;

pub(crate) fn spawn(
    map: Map,
    access: &Access,
    (options, jobs): (Options, Jobs),
    eras: Option<Arc<Eras>>,
) -> io::Result<Link> {
    if let Some(provider) = &options.provider
        && map.nodes.values().all(|node| node.provider != *provider)
    {
        tracing::warn!(?provider, "the map has no server at this client's provider");
    }
    let endpoint = Endpoint::new(&access.key)?;
    let (link, inbox) = link::new(map.clone(), endpoint.waker(), options.tuning.bytes_in_flight());
    let former_addresses = FormerAddresses::new(access.clone(), options.map_file, endpoint.waker());
    let sealer = Sealer::new(map.cluster, &access.secrets, access.key.clone());
    let config = Config {
        map,
        credential: access.credential.clone(),
        key: access.key.clone(),
        seed: random_bytes(),
        tuning: options.tuning.machine(),
    };
    let max_in_flight = config.tuning.max_in_flight;
    let mut machine = Machine::new(config, sealer);
    machine.set_provider(options.provider);
    let namespace = access.credential.holder().namespace;
    machine.share_doubts(crate::doubts::of(machine.map().cluster, namespace));
    eras.iter().flat_map(|it| it.certificates()).for_each(|it| _ = machine.learn_era(it.clone()));
    let (namer, notify) = (Namer::new(&access.secrets), link.caller());
    let setup = Setup {
        namer: Arc::new(move |space, name| namer.id(space, name)),
        may_write: access.credential.grant.body.role == Role::Writer,
        seed: random_bytes(),
        patience: PATIENCE,
        notify: Box::new(notify),
        jobs,
    };
    let tap = inbox.report().tap.clone();
    // An executor stays on the thread that made it.
    let driver = move || Driver {
        executor: {
            let mut executor = Executor::new(setup);
            executor.know_lists(quorate_commands::List::is_refill);
            executor.fit_to(&machine.map().layout, max_in_flight);
            executor
        },
        machine,
        endpoint,
        inbox,
        map_cache_file: options.map_cache_file,
        former_addresses,
        certificate_log: options.certificate_log.map(CertificateLog::new),
        in_flight: Slab::default(),
        submitted: 0,
        ended: Vec::new(),
        review_at: None,
        has_heard: false,
        awake: (0, Now::read().steady),
        liars: BTreeSet::new(),
        monitor: Monitor::default(),
        tap,
    };
    let (preparing, prepared) = std::sync::mpsc::channel::<()>();
    std::thread::Builder::new().name("quorate-client".into()).spawn(|| {
        quorate_net::prepare_thread();
        drop(preparing);
        if let Err(error) = driver().run() {
            tracing::error!(%error, "the client stopped, because it can't wait for the network");
        }
    })?;
    _ = prepared.recv();
    Ok(link)
}

/// Leaves out the events of accepted sessions, which a client has none of.
pub(crate) fn client_event(event: quorate_net::Event) -> Option<Event> {
    match event {
        quorate_net::Event::Reply(node, reply) => Some(Event::Reply(node, reply)),
        quorate_net::Event::Connected(node) => Some(Event::Connected(node)),
        quorate_net::Event::Disconnected(node, why) => Some(Event::Disconnected(node, why)),
        _ => None,
    }
}

fn time_until(steady: Micros) -> Duration {
    Duration::from_micros(steady.saturating_sub(Now::read().steady))
}

struct Driver {
    machine: Machine<Sealer>,
    executor: Executor,
    endpoint: Endpoint,
    inbox: Inbox,
    map_cache_file: Option<PathBuf>,
    former_addresses: FormerAddresses,
    certificate_log: Option<CertificateLog>,
    /// Indexed by a token's low half.
    in_flight: Slab<(Completion, Charge)>,
    /// A token's high half, so that a reused index makes a new token.
    submitted: u32,
    ended: Vec<(Completion, Charge, Result<Answer, Error>)>,
    /// Set by any activity, so that an idle client has no timer. A busy one needs none either,
    /// since its rounds wake it.
    review_at: Option<Micros>,
    /// Whether its last wait brought anything from the network.
    has_heard: bool,
    /// For how long it has been awake before its last wait, and when that ended.
    awake: (Micros, Micros),
    /// Those already logged.
    liars: BTreeSet<NodeId>,
    monitor: Monitor,
    tap: Arc<Tap>,
}

impl Driver {
    fn run(mut self) -> io::Result<()> {
        let (mut submissions, mut outputs) = (Vec::new(), Vec::new());
        loop {
            let now = self.receive()?;
            let (called, abandoned) = self.inbox.take(&mut submissions);
            if let Some((first, last)) = called {
                self.machine.called(first, last);
            }
            submissions.drain(..).for_each(|submission| self.begin(now, submission));
            self.poll(now, &mut outputs);
            self.carry_out(now, &mut outputs);
            self.endpoint.flush();
            self.deliver(now);
            if abandoned && self.in_flight.is_empty() && self.executor.is_idle() {
                return Ok(());
            }
        }
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        let Self { machine, executor, certificate_log: log, .. } = self;
        executor.board_at(machine.next_boarding(now));
        executor.run(now, |token, id, operation, by| {
            machine.submit_patiently(now, token, id, operation, by);
        });
        executor.woken(|id| machine.wake(id));
        machine.poll_with(now, outputs, executor);
        executor.sift(outputs, |certificate| {
            log.iter_mut().for_each(|log| log.add(now.steady, certificate, machine.map()));
        });
    }

    fn deliver(&mut self, now: Now) {
        self.publish(now);
        self.certificate_log.iter_mut().for_each(CertificateLog::flush);
        // Last, so that a caller who wakes finds the budget and the report up to date.
        self.inbox.deliver(&mut self.ended);
    }

    /// Waits for the network, a submission or a timer. Returns when the wait ended.
    fn receive(&mut self) -> io::Result<Now> {
        let wake = self.machine.next_wake().into_iter().chain(self.executor.next_wake());
        self.awake.0 += Now::read().steady - self.awake.1;
        // The other members' replies are most likely close behind.
        if self.has_heard {
            let until = wake.clone().fold(self.machine.rests_until(), Micros::min);
            std::thread::sleep(time_until(until));
        }
        let (until, count) = self.machine.gathering().unzip();
        let timeout = if self.inbox.may_sleep(count.unwrap_or(1)) {
            wake.chain(until.map(|until| until.min(Now::read().steady + LONGEST_NAP)))
                .chain(self.review_at.filter(|_| self.in_flight.is_empty()))
                .min()
                .map(time_until)
        } else {
            Some(Duration::ZERO)
        };
        let mut woke = None;
        self.endpoint.poll(timeout, |event| {
            let now = *woke.get_or_insert_with(Now::read);
            match event {
                quorate_net::Event::Receiving(node) => return self.machine.receiving(now, node),
                quorate_net::Event::Garbled(node) => return self.machine.garbled(node),
                _ => {}
            }
            let Some(event) = client_event(event) else { return };
            self.monitor.saw(now.steady, &event);
            self.tap.saw(&event);
            if self.former_addresses.sift(now.steady, self.machine.map(), &event) {
                self.machine.handle(now, event);
            }
        })?;
        self.has_heard = woke.is_some();
        let now = Now::read();
        self.awake.1 = woke.unwrap_or(now).steady;
        if let Some(map) = self.former_addresses.take(now.steady) {
            self.machine.learn_map(now, &map);
        }
        Ok(now)
    }

    fn begin(&mut self, now: Now, (submission, charge): (Submission, Charge)) {
        let Submission { id, call, deadlines, completion, .. } = submission;
        self.submitted = self.submitted.wrapping_add(1);
        let index = self.in_flight.insert((completion, charge));
        let token = Token::from(self.submitted) << 32 | index as Token;
        let operation = self.executor.begin(now, token, id, call, &deadlines);
        self.machine.submit_patiently(now, token, id, operation, deadlines);
    }

    fn carry_out(&mut self, now: Now, outputs: &mut Vec<Output>) {
        let mut new_map = None;
        for output in outputs.drain(..) {
            match output {
                Output::Send(node, request) => {
                    self.monitor.sent(now.steady, node, &request);
                    self.tap.sent(node, &request);
                    self.endpoint.send(node, &request);
                }
                Output::Connect(id, node) => self.endpoint.connect(id, &node),
                Output::Disconnect(node) => {
                    self.monitor.forget(node);
                    self.former_addresses.forget(node);
                    self.endpoint.disconnect(node);
                }
                Output::NewGrace(seconds) => {
                    let shortest = &mut self.inbox.report().shortest_grace;
                    *shortest = seconds.min(*shortest);
                }
                Output::NewMap(map) => new_map = Some(map),
                Output::Done(..) | Output::Rival(_) => unreachable!("the executor takes these"),
                Output::NewEras(eras) => {
                    let (era, generation) = (eras.latest().0, eras.charter().keyring.current.0);
                    tracing::info!(era, generation, "learned of a revocation, rotation or restore");
                    self.inbox.report().eras = Some(eras);
                }
            }
        }
        for (token, mut result) in self.executor.answers() {
            let (completion, charge) = self.in_flight.remove(token as u32 as usize);
            if let (Completion::Queue { .. }, Ok(answer)) = (&completion, &mut result) {
                // A queue gives none, and another thread would take longer to free it.
                answer.certificate = None;
            }
            self.ended.push((completion, charge, result));
        }
        if let Some(map) = new_map {
            self.remember(map);
        }
    }

    fn remember(&mut self, map: Map) {
        tracing::info!(epoch = map.epoch(), "learned a newer cluster map");
        if let Some(path) = &self.map_cache_file
            && let Err(error) = quorate_files::write_map(path, &map)
        {
            tracing::warn!(%error, "can't cache the map; a restart will begin from an older one");
        }
        self.inbox.set_map(map);
    }

    fn publish(&mut self, now: Now) {
        let mut report = self.inbox.report();
        let traffic = self.endpoint.traffic();
        if traffic.bytes_received != report.traffic.bytes_received || !self.in_flight.is_empty() {
            self.review_at.get_or_insert(now.steady + REVIEW_INTERVAL);
        }
        (report.traffic, report.counters) = (traffic, self.machine.counters());
        if self.review_at.take_if(|due| *due <= now.steady).is_none() {
            return;
        }
        let reputations = self.machine.reputations();
        report.health = self.monitor.report(now.steady);
        report.reputations.clone_from(&reputations);
        report.cpu_time = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        report.time_awake = Duration::from_micros(self.awake.0);
        drop(report);
        for (node, reputation) in reputations {
            if let Some(offence) = reputation.last_offence
                && self.liars.insert(node)
            {
                let name = self.machine.map().nodes.get(&node).map(|node| &node.name);
                tracing::warn!(%node, ?name, %offence, "a replica gave an answer that no honest one gives");
            }
        }
    }
}
