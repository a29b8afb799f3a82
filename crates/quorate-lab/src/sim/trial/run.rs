//! The course of a trial: start, preload, warm up and measure.

use anyhow::ensure;
use quorate_engine::client::{Counters, Output};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use rand::RngExt;

use super::load::Load;
use super::{Args, Tally};
use crate::attack::Script;
use crate::bench::workload::Workload;
use crate::sim::capacity::Capacity;
use crate::sim::env::{Env, Host};
use crate::sim::network::{Arrival, Packet, Weather};
use crate::sim::plan::Plan;
use crate::sim::world::World;

const FAULTS: u8 = 3;
/// When the load begins. Before it, the replicas start and the keys are written.
const START: Micros = 5 * SECOND;
const WARM_UP: Micros = SECOND;
const PRELOAD_IN_FLIGHT: usize = 8192;

/// The load on a run's users, and what it has cost.
pub(in crate::sim) struct Trial {
    args: Args,
    keys: u32,
    preloaded: u32,
    /// With the operations that each has drawn.
    loads: Vec<(Load, u64)>,
    tally: Tally,
}

impl Trial {
    fn end(&self) -> Micros {
        START + WARM_UP + Micros::from(self.args.duration) * SECOND
    }

    /// Counts a message between a client and a replica.
    pub(in crate::sim) fn count(&mut self, Arrival { from, to, packet, .. }: &Arrival) {
        match (from, to, packet) {
            (Host::User(_), _, Packet::Request(_)) => self.tally.requests += 1,
            (_, Host::User(_), Packet::Reply(_)) => self.tally.replies += 1,
            _ => return,
        }
        self.tally.bytes += packet.bytes();
    }
}

fn plan(env: &mut Env, args: &Args) -> Plan {
    let capacity = Capacity {
        turn: 60,
        message: 1,
        stall_gap: 500 * MILLISECOND,
        stall: 1500,
        run_queue: 0,
        bytes_per_millisecond: 1_250_000,
        distances: args.rtt.iter().map(|&rtt| Micros::from(rtt) * MILLISECOND / 2).collect(),
        is_spread: args.spread,
    };
    Plan {
        users: args.clients.into(),
        weather: Weather { latency: 60, stragglers: 0.0, worst: 240 },
        capacity: Some(capacity),
        fsync: 500,
        holds_passes: false,
        short_turns: false,
        amnesiac_liars: false,
        replica: quorate_member::Tuning::default(),
        ..Plan::quiet(env, FAULTS)
    }
}

pub(super) fn run(args: &Args, workload: &Workload, script: Script) -> anyhow::Result<Tally> {
    let mut env = Env::new(args.seed, false);
    let plan = plan(&mut env, args);
    let mut world = World::new(env, plan);
    world.start();
    world.nemesis.script = Some(script);
    world.nemesis.storming = true;
    for (&index, server) in &mut world.servers {
        (server.liar, server.keeps_snapshots) = (index < FAULTS.into(), false);
    }
    world.restart_liars();

    let mut loads = Vec::new();
    for index in 0..world.users.len() {
        loads.push((Load::new(workload.steps(world.env.rng.random())?, workload.value_bytes), 0));
        world.poll_by(Host::User(index), world.env.now + SECOND / 4);
    }
    let trial = Trial {
        args: args.clone(),
        keys: workload.keys,
        preloaded: 0,
        loads,
        tally: Tally::default(),
    };
    let window = START + WARM_UP..trial.end();
    world.trial = Some(trial);
    world.run_for(START.saturating_sub(world.env.now));
    ensure!(world.trial().preloaded == workload.keys, "the preload takes too long: use fewer keys");
    let run_queue = Micros::from(args.run_queue) * MILLISECOND;
    world.plan.capacity.iter_mut().for_each(|capacity| capacity.run_queue = run_queue);
    world.run_for(WARM_UP);
    world.trial().tally = Tally::default();
    let before = counts(&world);
    world.run_for(window.end - window.start);
    let (mut tally, after) = (std::mem::take(&mut world.trial().tally), counts(&world));
    [tally.signatures, tally.read_rounds[0], tally.read_rounds[1], tally.read_rounds[2]] =
        std::array::from_fn(|at| after[at] - before[at]);
    while world.oracle.finding.is_none()
        && world.trial().loads.iter().any(|(load, _)| load.in_flight > 0)
    {
        world.run_for(SECOND / 10);
    }
    if let Some(finding) = world.oracle.finding.take() {
        anyhow::bail!("{finding}");
    }

    let flights = world.trial().loads.iter().flat_map(|(load, _)| &load.flights);
    let flights = flights.filter(|flight| window.contains(&(flight.due)));
    let mut writes = vec![0; workload.keys as usize];
    for flight in flights.clone().filter(|flight| flight.kind != "get") {
        writes[flight.key as usize] += 1;
    }
    let longest = args.rtt.iter().fold(1, |longest, &rtt| longest.max(rtt.into()));
    let hot_above = (window.end - window.start) / (10 * longest * MILLISECOND);
    for flight in flights {
        let is_hot = writes[flight.key as usize] > hot_above.max(1);
        tally.latencies.entry((flight.kind, is_hot)).or_default().record(flight.took);
        tally.operations += 1;
    }
    Ok(tally)
}

/// The clients' signature checks, and their reads of one round, two and more.
fn counts(world: &World) -> [u64; 4] {
    world.users.iter().filter_map(|user| user.client.as_ref()).fold([0; 4], |sums, client| {
        let Counters { signatures, read_rounds: [one, two, more], .. } = client.counters();
        [sums[0] + signatures, sums[1] + one, sums[2] + two, sums[3] + more]
    })
}

impl World {
    fn trial(&mut self) -> &mut Trial {
        self.trial.as_mut().expect("the run is a trial")
    }

    /// A user's turn in a trial, in which it submits what is due.
    pub(in crate::sim) fn poll_loaded_user(&mut self, index: usize) {
        let host = Host::User(index);
        let (now, mut outputs) = (self.clock(host), Vec::new());
        let (Some(trial), Some(client)) = (&mut self.trial, &mut self.users[index].client) else {
            return;
        };
        let (end, clients) = (trial.end(), Micros::from(trial.args.clients));
        let (load, drawn) = &mut trial.loads[index];
        // Each millisecond's operations are due together, and the clients' ticks are spread.
        let origin = START + MILLISECOND * index as Micros / clients;
        let rate = Micros::from(trial.args.rate.max(1));
        let due = |drawn: u64| origin + drawn * clients * 1000 / rate * MILLISECOND;
        let mut wake = now.steady + MILLISECOND;
        if now.steady < START {
            while trial.preloaded < trial.keys && load.in_flight < PRELOAD_IN_FLIGHT {
                load.preload(client, now, trial.preloaded);
                trial.preloaded += 1;
            }
            wake = wake.min(START);
        } else if let Some(concurrency) = trial.args.concurrency {
            while now.steady < end && (load.in_flight as u64) * clients < concurrency.into() {
                load.draw(client, now, now.steady);
            }
        } else if now.steady < end {
            while due(*drawn) <= now.steady {
                client.called(now.steady, now.steady);
                *drawn += load.draw(client, now, due(*drawn));
            }
            wake = due(*drawn);
        }
        client.poll(now, &mut outputs);
        wake = wake.min(client.next_wake().unwrap_or(Micros::MAX));
        for output in outputs {
            match output {
                Output::Connect(node, _) => self.network.connect(&mut self.env, host, node),
                Output::Send(node, request) => {
                    self.network.send(&mut self.env, host, node, request)
                }
                Output::Done(token, result) => {
                    load.land(client, now, token, result.is_ok());
                    wake = now.steady;
                }
                _ => {}
            }
        }
        self.wake_at(host, wake);
    }
}
