//! The hosts of a trial, and the model of their processors, disks and network.

use std::collections::BTreeMap;

use anyhow::ensure;
use quorate_protocol::client::{self, Client};
use quorate_protocol::credential::{Admission, Credential, Grant, Role};
use quorate_protocol::crypto::{Cluster, Digest, SecretKey, Signed, encode};
use quorate_protocol::map::{Map, Node, NodeId};
use quorate_protocol::placement::first_map;
use quorate_protocol::record::Namespace;
use quorate_protocol::replica::{self, Disk, Event, Machine, Output, Replica};
use quorate_protocol::rotation::FIRST_GENERATION;
use quorate_protocol::storage::Commit;
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::load::Load;
use super::{Args, Tally};
use crate::attack::{Liar, Plot, Script};
use crate::bench::workload::Workload;
use crate::sim::disk::Store;
use crate::sim::values::Transparent;

/// Hosts below this are replicas, and the rest clients. A session is named after its dialler.
const REPLICAS: usize = 10;
const FAULTS: u8 = 3;
const PROVIDERS: usize = 4;
const EPOCH: Micros = 1_800_000_000 * SECOND;
/// When the load begins. Before it, replicas have a second to start and then the keys are written.
const START: Micros = 5 * SECOND;
const WARM_UP: Micros = SECOND;
const PRELOAD_IN_FLIGHT: usize = 8192;

/// A host's turn takes this long, and a microsecond more for each message that it takes or sends.
const TURN: Micros = 60;
/// Each host stands still about once in this long, for `STALL` on average.
const STALL_GAP: Micros = 500 * MILLISECOND;
const STALL: Micros = 1500;
/// These take at least this long, and on average twice that.
const FSYNC: Micros = 400;
const HOP: Micros = 30;

enum Input {
    Replica(Event),
    Client(client::Event),
    Durable(Commit),
}

#[derive(Default)]
struct Host {
    inbox: BTreeMap<(Micros, u64), Input>,
    wake: Micros,
    busy_until: Micros,
    next_stall: Micros,
    /// By host, when the last message sent to it arrives.
    arrivals: BTreeMap<usize, Micros>,
}

impl Host {
    fn next_turn(&self) -> Micros {
        let arrival = self.inbox.first_key_value().map_or(Micros::MAX, |(place, _)| place.0);
        arrival.min(self.wake).max(self.busy_until)
    }
}

pub struct World<'a> {
    args: &'a Args,
    keys: u32,
    preloaded: u32,
    now: Micros,
    rng: Xoshiro256PlusPlus,
    hosts: Vec<Host>,
    secrets: Vec<SecretKey>,
    nodes: Vec<NodeId>,
    replicas: Vec<(Liar<Replica<Store>>, Store)>,
    /// With the operations that each has drawn.
    loads: Vec<(Load, u64)>,
    /// What the turn under way sends, and to whom.
    sent: Vec<(usize, Input)>,
    serial: u64,
    tally: Tally,
}

impl<'a> World<'a> {
    pub fn new(args: &'a Args, workload: &Workload, script: &Script) -> anyhow::Result<Self> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(args.seed);
        let count = REPLICAS + usize::from(args.clients);
        let mut secret = || SecretKey::from_seed(rng.random());
        let (operator, secrets) = (secret(), Vec::from_iter((0..count).map(|_| secret())));
        let cluster = Cluster { operator: operator.public(), nonce: 0 };
        let node = |host: usize| Node {
            name: format!("s{host}"),
            provider: format!("p{}", host % PROVIDERS),
            address: format!("s{host}:1"),
            key: secrets[host].public(),
        };
        let servers: Vec<Node> = (0..REPLICAS).map(node).collect();
        let map = Map::sign(first_map(cluster, FAULTS, &servers)?, &operator)?;
        let nodes = servers.iter().filter_map(|server| map.node_with_key(&server.key)).collect();

        let mut replicas = Vec::new();
        for (host, key) in secrets[..REPLICAS].iter().enumerate() {
            let store = Store { shortcuts: true, ..Store::default() };
            store.image.borrow_mut().apply(&replica::format(&key.public()));
            let (seed, tuning) = (rng.random(), replica::Tuning::default());
            let config = replica::Config { key: key.clone(), map: map.clone(), seed, tuning };
            let (replica, _) = Replica::start(clock(0), config, store.clone(), Disk::default())?;
            let script = if host < FAULTS.into() { script.clone() } else { Script::default() };
            let plot = Plot { script, seed: args.seed, rank: host };
            replicas.push((Liar::new(replica, key.clone(), plot), store));
        }
        let mut loads = Vec::new();
        for key in &secrets[REPLICAS..] {
            let (namespace, owner) = (Namespace([1; 8]), operator.public());
            let admission = Admission { namespace, owner, secrets_check: Digest([0; 24]) };
            let grant =
                Grant { namespace, holder: key.public(), role: Role::Writer, expires: None };
            let credential = Credential {
                admission: Signed::new(&cluster, &operator, admission),
                grant: Signed::new(&cluster, &operator, grant),
            };
            let tuning = client::Tuning::default();
            let (map, key, seed) = (map.clone(), key.clone(), rng.random());
            let config = client::Config { map, credential, key, seed, tuning };
            let cipher = Transparent { generation: FIRST_GENERATION, nonce: rng.random() };
            let (client, steps) = (Client::new(config, cipher), workload.steps(rng.random())?);
            loads.push((Load::new(client, steps, workload.value_bytes), 0));
        }
        Ok(Self {
            args,
            keys: workload.keys,
            preloaded: 0,
            now: 0,
            rng,
            hosts: (0..count).map(|_| Host::default()).collect(),
            secrets,
            nodes,
            replicas,
            loads,
            sent: Vec::new(),
            serial: 0,
            tally: Tally::default(),
        })
    }

    pub fn run(mut self) -> anyhow::Result<Tally> {
        let window = START + WARM_UP..self.end();
        self.run_until(START);
        ensure!(self.preloaded == self.keys, "the preload takes too long: use fewer keys");
        self.run_until(window.start);
        self.tally = Tally::default();
        let before = self.counts();
        self.run_until(window.end);
        let mut tally = std::mem::take(&mut self.tally);
        let after = self.counts();
        [tally.signatures, tally.read_rounds[0], tally.read_rounds[1], tally.read_rounds[2]] =
            std::array::from_fn(|at| after[at] - before[at]);
        while self.loads.iter().any(|(load, _)| load.in_flight > 0) {
            self.run_until(self.now + SECOND / 10);
        }

        let flights = self.loads.iter().flat_map(|(load, _)| &load.flights);
        let flights = flights.filter(|flight| window.contains(&flight.due));
        let mut writes = vec![0; self.keys as usize];
        for flight in flights.clone().filter(|flight| flight.kind != "get") {
            writes[flight.key as usize] += 1;
        }
        let longest = self.args.rtt.iter().fold(1, |longest, &rtt| longest.max(rtt.into()));
        let hot_above = (window.end - window.start) / (10 * longest * MILLISECOND);
        for flight in flights {
            let is_hot = writes[flight.key as usize] > hot_above.max(1);
            tally.latencies.entry((flight.kind, is_hot)).or_default().record(flight.took);
            tally.operations += 1;
        }
        Ok(tally)
    }

    fn end(&self) -> Micros {
        START + WARM_UP + Micros::from(self.args.duration) * SECOND
    }

    /// The clients' signature checks, and their reads of one round, two and more.
    fn counts(&self) -> [u64; 4] {
        self.loads.iter().fold([0; 4], |sums, (load, _)| {
            let client::Counters { signatures, read_rounds: [one, two, more], .. } =
                load.client.counters();
            [sums[0] + signatures, sums[1] + one, sums[2] + two, sums[3] + more]
        })
    }

    fn run_until(&mut self, time: Micros) {
        while let Some((at, host)) =
            self.hosts.iter().map(Host::next_turn).zip(0..).min().filter(|next| next.0 < time)
        {
            self.now = self.now.max(at);
            self.turn(host);
        }
        self.now = time;
    }

    fn exponential(&mut self, mean: Micros) -> Micros {
        (-(1.0 - self.rng.random::<f64>()).ln() * mean as f64) as Micros
    }

    /// Providers are as far apart as the farther of them is from the first.
    fn one_way(&self, from: usize, to: usize) -> Micros {
        let site = |host: usize| match host.checked_sub(REPLICAS) {
            Some(client) if self.args.spread => client % PROVIDERS,
            Some(_) => 0,
            None => host % PROVIDERS,
        };
        let farther = if site(from) == site(to) { 0 } else { site(from).max(site(to)) };
        Micros::from(self.args.rtt[farther % self.args.rtt.len()]) * MILLISECOND / 2
    }

    fn post(&mut self, at: Micros, to: usize, input: Input) {
        self.serial += 1;
        self.hosts[to].inbox.insert((at, self.serial), input);
    }

    fn turn(&mut self, host: usize) {
        if self.hosts[host].next_stall <= self.now {
            self.hosts[host].next_stall = self.now + self.exponential(STALL_GAP);
            self.hosts[host].busy_until = self.now + self.exponential(STALL);
            return;
        }
        let later = self.hosts[host].inbox.split_off(&(self.now + 1, 0));
        let inputs = std::mem::replace(&mut self.hosts[host].inbox, later);
        let taken = inputs.len();
        self.hosts[host].wake = match host < REPLICAS {
            true => self.serve(host, inputs.into_values()),
            false => self.drive(host, inputs.into_values()),
        };
        let done = self.now + TURN + (taken + self.sent.len()) as Micros;
        self.hosts[host].busy_until = done;
        if host < REPLICAS && self.now >= START && self.args.run_queue > 0 {
            let mean = Micros::from(self.args.run_queue) * MILLISECOND;
            self.hosts[host].busy_until += self.exponential(mean);
        }
        // What one turn sends to one host travels together.
        let jitters = Vec::from_iter((0..self.hosts.len()).map(|_| self.exponential(HOP)));
        for (to, input) in std::mem::take(&mut self.sent) {
            let earliest = done + self.one_way(host, to) + HOP + jitters[to];
            let arrival = self.hosts[host].arrivals.entry(to).or_default();
            *arrival = earliest.max(*arrival);
            let arrival = *arrival;
            self.post(arrival, to, input);
        }
    }

    fn host_of(&self, node: NodeId) -> usize {
        self.nodes.iter().position(|other| *other == node).expect("the map never changes")
    }

    fn dial(&mut self, host: usize, node: NodeId, connected: Input) {
        let opened = Event::Opened(host as u64, self.secrets[host].public());
        self.sent.extend([(self.host_of(node), Input::Replica(opened)), (host, connected)]);
    }

    /// A replica's turn. Returns when it wants another.
    fn serve(&mut self, host: usize, inputs: impl Iterator<Item = Input>) -> Micros {
        let (now, mut outputs) = (clock(self.now), Vec::new());
        let (replica, store) = &mut self.replicas[host];
        for input in inputs {
            match input {
                Input::Replica(event) => replica.handle(now, event),
                Input::Durable(commit) => {
                    store.image.borrow_mut().apply(&commit);
                    replica.handle(now, Event::Committed(Ok(())));
                }
                Input::Client(_) => {}
            }
        }
        replica.poll(now, &mut outputs);
        let (wake, me) = (replica.next_wake(), self.nodes[host]);
        for output in outputs {
            match output {
                Output::Reply(session, reply) if session as usize >= REPLICAS => {
                    self.tally.replies += 1;
                    self.tally.bytes += 4 + encode(&reply).len() as u64;
                    let event = client::Event::Reply(me, reply);
                    self.sent.push((session as usize, Input::Client(event)));
                }
                Output::Reply(peer, reply) => {
                    self.sent.push((peer as usize, Input::Replica(Event::PeerReply(me, reply))));
                }
                Output::Send(peer, request) => {
                    let event = Event::Request(host as u64, request);
                    self.sent.push((self.host_of(peer), Input::Replica(event)));
                }
                Output::Connect(peer, _) => {
                    self.dial(host, peer, Input::Replica(Event::PeerConnected(peer)));
                }
                Output::Commit(commit, _) => {
                    let durable = self.now + FSYNC + self.exponential(FSYNC);
                    self.post(durable, host, Input::Durable(commit));
                }
                _ => {}
            }
        }
        wake
    }

    /// A client's turn. Returns when it wants another.
    fn drive(&mut self, host: usize, inputs: impl Iterator<Item = Input>) -> Micros {
        let (now, end, mut outputs) = (clock(self.now), self.end(), Vec::new());
        let (index, clients) = (host - REPLICAS, Micros::from(self.args.clients));
        let (load, drawn) = &mut self.loads[index];
        for input in inputs {
            if let Input::Client(event) = input {
                load.client.handle(now, event);
            }
        }
        // Each millisecond's operations are due together, and the clients' ticks are spread.
        let origin = START + MILLISECOND * index as Micros / clients;
        let rate = Micros::from(self.args.rate.max(1));
        let due = |drawn: u64| origin + drawn * clients * 1000 / rate * MILLISECOND;
        let mut wake = self.now + MILLISECOND;
        if self.now < START {
            while self.now >= SECOND
                && self.preloaded < self.keys
                && load.in_flight < PRELOAD_IN_FLIGHT
            {
                load.preload(now, self.preloaded);
                self.preloaded += 1;
            }
            wake = wake.min(START);
        } else if let Some(concurrency) = self.args.concurrency {
            while self.now < end && (load.in_flight as u64) * clients < concurrency.into() {
                load.draw(now, self.now);
            }
        } else if self.now < end {
            while due(*drawn) <= self.now {
                *drawn += load.draw(now, due(*drawn));
            }
            wake = due(*drawn);
        }
        load.client.poll(now, &mut outputs);
        wake = wake.min(load.client.next_wake().unwrap_or(Micros::MAX));
        for output in outputs {
            match output {
                client::Output::Connect(node, _) => {
                    self.dial(host, node, Input::Client(client::Event::Connected(node)));
                }
                client::Output::Send(node, request) => {
                    self.tally.requests += 1;
                    self.tally.bytes += 4 + encode(&request).len() as u64;
                    let event = Event::Request(host as u64, request);
                    self.sent.push((self.host_of(node), Input::Replica(event)));
                }
                client::Output::Done(token, result) => {
                    self.loads[index].0.land(now, token, result.is_ok());
                    wake = self.now;
                }
                _ => {}
            }
        }
        wake
    }
}

fn clock(now: Micros) -> Now {
    Now { steady: now, wall: EPOCH + now }
}
