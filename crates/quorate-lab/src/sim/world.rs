//! The hosts of one run, and the loop that drives them.

use std::collections::BTreeMap;

use quorate_protocol::map::NodeId;
use quorate_protocol::record::{Id, Key, Namespace};
use quorate_protocol::time::{Micros, Now, SECOND};
use rand::RngExt;

use super::bank::Bank;
use super::bounds::Abandoners;
use super::env::{Env, Host, Task};
use super::lister::Lister;
use super::nemesis::Nemesis;
use super::network::{Arrival, End, Network, Packet, Wire};
use super::operator::Operator;
use super::oracle::Oracle;
use super::owner::{Deed, Owner};
use super::plan::Plan;
use super::restore::Restorer;
use super::server::{Server, TWIN};
use super::tenant::Tenant;
use super::thief::Thief;
use super::trial::Trial;
use super::user::User;

/// A run that takes more steps than this is going round in circles.
const MAX_STEPS: u64 = 3_000_000;

/// The wall clock at time 0.
pub const EPOCH: Micros = 1_800_000_000 * SECOND;

/// What every host has.
#[derive(Default)]
pub struct Process {
    pub paused_until: Micros,
    /// How far its wall clock is ahead.
    pub skew: i64,
    /// The most that it was ahead, and behind, when it was read.
    pub most_ahead: Micros,
    pub most_behind: Micros,
    /// When it was started. Its steady clock counts from then.
    pub born: Micros,
    poll_at: Option<Micros>,
    /// With a capacity: the packets that it has taken since its last turn, and when it next stalls.
    pub taken: u64,
    pub next_stall: Micros,
}

pub struct World {
    pub env: Env,
    pub plan: Plan,
    pub network: Network,
    pub processes: BTreeMap<Host, Process>,
    /// By node id, or that plus [`TWIN`].
    pub servers: BTreeMap<usize, Server>,
    pub users: Vec<User>,
    pub operator: Operator,
    pub nemesis: Nemesis,
    pub abandoners: Abandoners,
    pub owner: Owner,
    pub restorer: Restorer,
    pub thief: Option<Thief>,
    pub lister: Option<Lister>,
    pub tenant: Option<Tenant>,
    /// Present if the users carry a steady load, which the oracle does not follow.
    pub trial: Option<Trial>,
    pub bank: Bank,
    pub oracle: Oracle,
    pub keys: Vec<Key>,
    pub steps: u64,
    /// The time at which every wall clock stands still, if they do.
    pub stopped_at: Option<Micros>,
}

impl World {
    pub fn new(mut env: Env, plan: Plan) -> Self {
        env.trace(Host::Operator, format_args!("{plan:?}"));
        let namespace = Namespace(env.rng.random());
        let keys = (0..plan.keys).map(|_| Key { namespace, id: Id(env.rng.random()) }).collect();
        let mut world = Self {
            network: Network::new(plan.weather, plan.capacity.clone()),
            processes: BTreeMap::new(),
            servers: BTreeMap::new(),
            users: Vec::new(),
            operator: Operator::new(&mut env, &plan, namespace),
            nemesis: Nemesis::default(),
            abandoners: Abandoners::default(),
            owner: Owner::new(namespace),
            restorer: Restorer::default(),
            thief: None,
            lister: None,
            tenant: None,
            trial: None,
            bank: Bank::new(8 * plan.weather.latency),
            oracle: Oracle::default(),
            keys,
            steps: 0,
            stopped_at: None,
            env,
            plan,
        };
        world.provision();
        (0..world.plan.users).for_each(|_| world.add_user());
        world
    }

    pub fn process(&mut self, host: Host) -> &mut Process {
        self.processes.entry(host).or_default()
    }

    /// What `host`'s clocks say.
    pub fn clock(&mut self, host: Host) -> Now {
        let (now, shown) = (self.env.now, self.stopped_at.unwrap_or(self.env.now));
        let wall = EPOCH + shown - shown % self.plan.clock_grain;
        let process = self.process(host);
        let most =
            if process.skew > 0 { &mut process.most_ahead } else { &mut process.most_behind };
        *most = process.skew.unsigned_abs().max(*most);
        Now { steady: now - process.born, wall: wall.saturating_add_signed(process.skew) }
    }

    /// Has `host` polled no later than `time`.
    pub fn poll_by(&mut self, host: Host, time: Micros) {
        let poll_at = &mut self.process(host).poll_at;
        if poll_at.is_none_or(|planned| time < planned) {
            *poll_at = Some(time);
            self.env.at(time, Task::Poll(host));
        }
    }

    /// Has `host` polled after the burst of events that it is in.
    pub fn poll_soon(&mut self, host: Host) {
        if self.plan.capacity.is_some() {
            return self.poll_by(host, self.env.now + 1);
        }
        let burst = self.env.one_of([0, self.plan.weather.latency / 2]);
        let time = self.env.now + self.env.up_to(burst);
        self.poll_by(host, time);
    }

    /// Has `host` polled at this time on its steady clock.
    pub fn wake_at(&mut self, host: Host, steady: Micros) {
        let time = steady.saturating_add(self.process(host).born);
        self.poll_by(host, time.max(self.env.now + 1));
    }

    /// Whether `host` is paused, in which case `task` is put off.
    fn defer(&mut self, host: Host, task: Task) -> bool {
        let until = self.process(host).paused_until;
        if until > self.env.now {
            self.env.at(until, task);
        }
        until > self.env.now
    }

    /// Runs until `done` holds, a check fails, or `most` has passed. Returns whether it held.
    pub fn run_until(&mut self, most: Micros, done: impl Fn(&Self) -> bool) -> bool {
        let limit = self.env.now + most;
        while self.oracle.finding.is_none() && (self.steps < MAX_STEPS || self.trial.is_some()) {
            if done(self) {
                return true;
            }
            let Some(task) = self.env.advance(limit) else { break };
            self.step(task);
        }
        false
    }

    pub fn run_for(&mut self, duration: Micros) {
        self.run_until(duration, |_| false);
    }

    fn step(&mut self, task: Task) {
        self.steps += 1;
        match task {
            Task::Deliver(wire, end) => self.deliver(wire, end),
            Task::Dial(host, node) => self.dial(host, node),
            Task::Poll(host) => self.poll(host),
            Task::Start(Host::Server(index)) => self.start_server(index),
            Task::Start(Host::User(index)) => self.start_user(index),
            Task::Start(Host::Operator) => self.change_map(),
            Task::Start(Host::Lister) => self.start_lister(),
            Task::Commit(index, number) => {
                if !self.defer(Host::Server(index), task) {
                    self.advance_commit(index, number);
                }
            }
            Task::Check(index) => {
                if !self.defer(Host::Server(index), task) {
                    self.end_check(index);
                }
            }
            Task::Submit(index) => {
                if !self.defer(Host::User(index), task) {
                    self.submit_any(index);
                }
            }
            Task::Bank(index) => {
                if !self.defer(Host::User(index), task) {
                    self.call_bank(index);
                }
            }
            Task::Abandon => self.abandon_a_burst(),
            Task::Deed => {
                let deed = self.env.one_of([Deed::Revoke, Deed::Rotate]);
                self.ask_owner(deed);
            }
            Task::Owner => self.poll_owner(),
            Task::Restore => self.poll_restorer(),
            Task::Leave(index, session) => self.end_visit(index, session),
            Task::Thief => self.thief_writes(),
            Task::Tenant => self.tenant_calls(),
            Task::OldPut => self.surface_old_put(),
            Task::Strike => self.strike_anywhere(),
            Task::Rewire => self.rewire(),
            Task::Relist => self.relist(),
            Task::Mount(index) => {
                let reboots = self.env.chance(0.5);
                self.mount(index, reboots);
            }
        }
    }

    fn poll(&mut self, host: Host) {
        let now = self.env.now;
        let due = self.process(host).poll_at.is_some_and(|planned| planned <= now);
        if !due || self.defer(host, Task::Poll(host)) {
            return;
        }
        self.process(host).poll_at = None;
        self.take_turn(host, |world| match host {
            Host::Server(index) => world.poll_server(index),
            Host::User(index) if world.trial.is_some() => world.poll_loaded_user(index),
            Host::User(index) => world.poll_user(index),
            Host::Operator => world.poll_operator(),
            Host::Lister => world.poll_lister(),
        });
    }

    fn dial(&mut self, host: Host, node: NodeId) {
        let index = node.0 as usize;
        let to_twin = self.servers.contains_key(&(index + TWIN)) && self.env.chance(0.5);
        let acceptor = Host::Server(if to_twin { index + TWIN } else { index });
        self.network.dial(&mut self.env, host, node, acceptor);
    }

    fn deliver(&mut self, wire: Wire, end: End) {
        let awake = |host| self.processes.get(&host).map_or(0, |process| process.paused_until);
        let Some(arrival) = self.network.deliver(&mut self.env, (wire, end), awake) else { return };
        let Arrival { from, to, ref packet, .. } = arrival;
        self.env.trace(to, format_args!("<- {from} w{wire} {}", super::trace::Brief(packet)));
        self.process(to).taken += 1;
        self.trial.iter_mut().for_each(|trial| trial.count(&arrival));
        let springs = matches!(packet, Packet::Reply(reply) if self.nemesis.springs(to, reply));
        match to {
            Host::Server(index) => self.server_receives(index, arrival),
            Host::User(index) => self.user_receives(index, arrival),
            Host::Operator => self.operator_receives(arrival),
            Host::Lister => self.lister_receives(arrival),
        }
        if springs {
            self.spring_trap(to, from);
        }
    }

    /// Ends `host`'s process, as far as the network and the timers are concerned.
    pub fn halt(&mut self, host: Host) {
        self.network.crash(&mut self.env, host);
        let process = self.process(host);
        (process.paused_until, process.poll_at) = (0, None);
    }
}
