//! Runs that reach the state machines' bounds, and the check that nothing stays full.
//!
//! Some seeds shrink the [`Limits`], and some have clients die with a burst of updates half done.
//! Once the faults stop, whatever they filled must drain, and the cluster must do all it did before.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use quorate_member::{acceptor, pass};
use quorate_protocol::crypto::encode;
use quorate_protocol::fact::Fact;
use quorate_protocol::limits::Limits;
use quorate_protocol::map::{GroupId, NodeId};
use quorate_protocol::record::{Id, Key};
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::Request;
use rand::RngExt;

use super::env::{Env, Host, Task};
use super::nemesis::Fault;
use super::oracle::Check;
use super::owner::Deed;
use super::server::{Fate, Server};
use super::user::{Kind, PATIENCE};
use super::world::World;

/// About what one of the simulator's writes weighs.
const WRITE: usize = 700;
/// How many keys a run has for its bursts. Other operations leave those alone.
const BURST_KEYS: usize = 8;
const STAGED: &str = "staged bytes";
/// What replicas keep for some seconds, so that only some runs wait for it.
const REMEMBERED: [&str; 2] = ["entries of acceptors", "entries of passes"];
/// What liars can refill without end.
const CHURNED: [&str; 3] = ["entries of acceptors", STAGED, "entries of passes"];
const LONGEST_DRAIN: Micros = 2 * PATIENCE + 20 * SECOND;

/// Draws limits that a run of a few operations can reach. Each is left alone half of the time.
pub fn shrink_limits(env: &mut Env) -> Limits {
    let usual = Limits::default();
    let mut draw = |usual, small| draw(env, usual, small);
    Limits {
        batch_bytes_in_flight: draw(usual.batch_bytes_in_flight, [1, WRITE]),
        retained_reply_bytes: draw(usual.retained_reply_bytes, [1, WRITE]),
        quota_overdraft_bytes: draw(usual.quota_overdraft_bytes as usize, [0, 2 * WRITE]) as u64,
        turn_record_bytes: draw(usual.turn_record_bytes, [8 * WRITE, 16 * WRITE]),
        session_reply_bytes: draw(usual.session_reply_bytes, [1, WRITE]),
        cold_reads: draw(usual.cold_reads, [1, 2]),
        cold_bytes: draw(usual.cold_bytes, [8 << 10, 32 << 10]),
        ..usual
    }
}

/// The same for the bounds of passes and acceptors.
pub fn shrink_passes(env: &mut Env, usual: pass::Settings) -> pass::Settings {
    let mut draw = |usual, small| draw(env, usual, small);
    let acceptor = acceptor::Settings {
        batch_bytes: draw(usual.acceptor.batch_bytes, [0, 2 * WRITE]),
        headers: draw(usual.acceptor.headers, [0, 2]),
        open_writes: draw(usual.acceptor.open_writes, [1, 3]),
        waiters: draw(usual.acceptor.waiters, [2, 6]),
        deferred_bytes: draw(usual.acceptor.deferred_bytes, [0, WRITE]),
        ..usual.acceptor
    };
    pass::Settings {
        acceptor,
        hints: draw(usual.hints, [1, 3]),
        unsent_receipts: draw(usual.unsent_receipts, [1, 4]),
        tallied_writes: draw(usual.tallied_writes, [0, 6]),
        reply_bytes: draw(usual.reply_bytes, [1, WRITE]),
        unlanded_bytes: draw(usual.unlanded_bytes, [1, 2 * WRITE]),
        ..usual
    }
}

fn draw(env: &mut Env, usual: usize, small: [usize; 2]) -> usize {
    let small = env.one_of(small);
    env.one_of([usual, small])
}

/// Clients that die in the middle of their updates.
#[derive(Default)]
pub struct Abandoners {
    /// Each of these users dies as it sends its next accept, which reaches only these servers.
    doomed: BTreeMap<usize, Vec<NodeId>>,
    /// Those that have sent it in the poll under way.
    dying: Vec<usize>,
    /// Whether replicas' offers get lost, as if they went to a writer that has died.
    pub offers_are_lost: bool,
}

impl Abandoners {
    pub fn doom(&mut self, user: usize, reached: Vec<NodeId>) {
        self.doomed.insert(user, reached);
    }

    pub fn spare_all(&mut self) {
        *self = Self::default();
    }

    /// Whether a request leaves its user.
    pub fn lets_pass(&mut self, user: usize, node: NodeId, request: &Request) -> bool {
        let Some(reached) = self.doomed.get(&user) else { return true };
        if matches!(request, Request::Write { .. }) && !self.dying.contains(&user) {
            self.dying.push(user);
        }
        !self.dying.contains(&user) || reached.contains(&node)
    }
}

impl World {
    /// Adds a key that nothing has touched, and returns its index.
    pub fn add_key(&mut self) -> usize {
        self.keys.push(Key { id: Id(self.env.rng.random()), ..self.keys[0] });
        self.keys.len() - 1
    }

    /// The index of a key of this group that no operation of the run writes.
    pub fn untouched_key_in(&mut self, group: GroupId) -> usize {
        let layout = &self.operator.map().layout;
        let mut ids = (0..=u8::MAX).map(|byte| Id([byte; 16]));
        let id = ids.rfind(|id| layout.group_of(id) == group).expect("a group has many slots");
        self.keys.iter().position(|key| key.id == id).unwrap_or_else(|| {
            self.keys.push(Key { id, ..self.keys[0] });
            self.keys.len() - 1
        })
    }

    /// Schedules the storm's abandoned bursts.
    pub fn plan_abandonments(&mut self) {
        if self.plan.abandonments > 0 {
            (0..BURST_KEYS).for_each(|_| _ = self.add_key());
        }
        for _ in 0..self.plan.abandonments {
            let delay = self.env.up_to(self.plan.storm);
            self.env.after(delay, Task::Abandon);
        }
    }

    /// Dooms a user, which most often begins a burst of updates. Otherwise it may die deciding an offered key.
    pub fn abandon_a_burst(&mut self) {
        let user = self.env.below(self.users.len());
        if !self.nemesis.storming || self.process(Host::User(user)).paused_until > self.env.now {
            return;
        }
        let share = self.env.one_of([0.3, 0.3, 1.0]);
        let nodes = self.operator.map().nodes.keys().copied();
        self.abandoners.doom(user, nodes.filter(|_| self.env.chance(share)).collect());
        for _ in 0..self.env.one_of([0, 1, 2, 5]) {
            let key = self.plan.keys + self.env.below(BURST_KEYS);
            self.submit(user, key, Kind::Update, 4 * self.plan.storm);
        }
    }

    /// Kills the doomed users that have sent their accepts. What they sent still arrives.
    pub fn bury_abandoners(&mut self) {
        while let Some(user) = self.abandoners.dying.pop() {
            self.env.count("fault: client died after an accept");
            for node in self.abandoners.doomed.remove(&user).unwrap_or_default() {
                self.network.disconnect(&mut self.env, Host::User(user), node);
            }
            self.stop_user(user);
            if !self.plan.directed {
                let downtime = self.env.between(1, self.plan.storm / 8);
                self.env.after(downtime, Task::Start(Host::User(user)));
            }
        }
    }

    /// What each honest replica holds that should drain: its name and its size.
    fn backlogs(&self) -> impl Iterator<Item = (NodeId, &'static str, usize)> {
        let honest = self.servers.values().filter(|server| !server.liar);
        let listed = honest.filter(|server| self.operator.map().nodes.contains_key(&server.node));
        listed.flat_map(|server| {
            let held = server.machine.iter().flat_map(|it| it.backlog(&self.keys[0].namespace));
            held.map(|(name, size)| (server.node, name, size))
        })
    }

    /// The same, summed by name.
    pub fn backlog(&self) -> BTreeMap<&'static str, usize> {
        let mut total = BTreeMap::new();
        self.backlogs().for_each(|(_, name, size)| *total.entry(name).or_default() += size);
        total
    }

    /// The most that the liars' new incarnations keep staged on a replica: one of each liar in the commit in flight,
    /// and one in the next.
    fn churned_bytes(&self) -> usize {
        let own = |it: &Server| it.standing.as_ref()?.incarnations.first().cloned();
        let each = self.servers.values().filter(|it| it.liar).filter_map(own);
        each.map(|it| 2 * encode(&Fact::Incarnation(it)).len()).sum()
    }

    /// Runs until no honest replica holds any of `name`. If that moment never comes, returns those
    /// that held some throughout. Once none has, it waits only until `enough` has passed.
    ///
    /// Staged bytes count as gone once all that were there at first have landed, and the liars account for the rest.
    fn drain(&mut self, name: &str, enough: Micros) -> Result<(), BTreeSet<NodeId>> {
        let holders = |world: &Self| -> BTreeSet<NodeId> {
            let held = world.backlogs().filter(|&(_, other, size)| other == name && size > 0);
            held.map(|(node, ..)| node).collect()
        };
        let throughout = RefCell::new(holders(self));
        let end = self.env.now + enough;
        let commits = |world: &Self, node: NodeId| world.servers[&(node.0 as usize)].commits;
        let first =
            BTreeMap::from_iter(holders(self).into_iter().map(|it| (it, commits(self, it))));
        let churned = self.churned_bytes();
        let is_churning = |world: &Self, node: NodeId| {
            let mut own = world.backlogs().filter(|it| (it.0, it.1) == (node, STAGED));
            name == STAGED
                && commits(world, node) >= first[&node] + 2
                && own.all(|it| it.2 <= churned)
        };
        self.run_until(LONGEST_DRAIN, |world| {
            let (holders, mut throughout) = (holders(world), throughout.borrow_mut());
            throughout.retain(|node| holders.contains(node) && !is_churning(world, *node));
            holders.is_empty() || throughout.is_empty() && world.env.now > end
        });
        if holders(self).is_empty() { Ok(()) } else { Err(throughout.into_inner()) }
    }

    /// The same, while the liars are switched off.
    fn drain_without_liars(&mut self, name: &str) -> Result<(), BTreeSet<NodeId>> {
        let liars = self.servers.iter().filter(|(_, server)| server.liar);
        for index in Vec::from_iter(liars.map(|(&index, _)| index)) {
            self.stop_server(index);
        }
        let outcome = self.drain(name, LONGEST_DRAIN);
        self.restart_liars();
        // They must have started before they can be stopped again.
        self.run_for(1);
        outcome
    }

    /// Each bounded thing must be empty at some moment, with a writer connected to every group.
    ///
    /// Liars can sign new incarnations and invent hints without end. So what those fill may instead be
    /// empty on each replica at a moment of its own, and then on all at once when the liars stop.
    fn demand_drained(&mut self, is_patient: bool) {
        let names = self.backlog().into_keys();
        for name in names.filter(|name| is_patient || !REMEMBERED.contains(name)) {
            // Replicas that drop keys endorse their clocks for as long as those run.
            let is_empty = |world: &Self| world.backlog().get(name).is_none_or(|size| *size == 0);
            if name == STAGED && self.plan.drops() && !self.run_until(SECOND, is_empty) {
                self.stopped_at = Some(self.env.now);
            }
            let may_churn =
                CHURNED.contains(&name) && self.servers.values().any(|server| server.liar);
            let mut outcome = match may_churn {
                true if REMEMBERED.contains(&name) => Err(BTreeSet::new()),
                true => self.drain(name, SECOND),
                false => self.drain(name, LONGEST_DRAIN),
            };
            if may_churn && outcome.as_ref().is_err_and(BTreeSet::is_empty) {
                self.env.count("calm: liars kept some replica staging");
                outcome = self.drain_without_liars(name);
            }
            self.stopped_at = None;
            if outcome.is_err() {
                let left = self.backlog().get(name).copied().unwrap_or(0);
                let detail = format!("{left} {name} are left at step {}", self.steps);
                self.oracle.fail(Check::Drained, detail);
            }
        }
    }

    /// Wipes an honest server, if its group has the 2f+1 others that it must merge from.
    fn wipe_one(&mut self) -> bool {
        let is_listed = |server: &Server| self.operator.map().nodes.contains_key(&server.node);
        let can_rebuild = |server: &Server| {
            let gone = |other: &&Server| is_listed(other) && other.fate != Fate::Serving;
            let dead = self.members(server.group).filter(gone).count();
            !server.liar && is_listed(server) && dead < usize::from(self.plan.faults)
        };
        let fit = self.servers.iter().filter(|(_, server)| can_rebuild(server));
        let fit: Vec<usize> = fit.map(|(&index, _)| index).collect();
        self.env.pick(&fit).is_some_and(|index| self.strike(Host::Server(index), Fault::Wipe, 0))
    }

    /// After the faults, a disk is rebuilt, a key that nothing has touched takes an update, and the
    /// bounded things drain.
    pub fn demand_service(&mut self) {
        let was_strained = self.plan.abandonments > 0 || self.tenant.is_some();
        if (was_strained || self.env.chance(0.2)) && self.wipe_one() {
            self.demand_settled("a rebuild from an empty disk ends");
            self.expect(self.is_settled(), "one empty disk is too many");
            self.env.count("calm: rebuilt from an empty disk");
            self.let_help(Default::default());
            self.run_for(self.time_for_news() + self.env.now / 8);
        }
        if was_strained && self.thief.is_some() {
            self.ask_owner(Deed::Rotate);
            self.demand("a last rotation ends", |world| world.owner.is_done());
            self.demand("operations end", Self::is_idle);
        }
        let fresh = self.add_key();
        self.submit(0, fresh, Kind::Update, PATIENCE);
        // A client dials a group when it first needs it.
        (0..fresh).for_each(|key| self.submit(0, key, Kind::Get, PATIENCE));
        self.demand("an update of a fresh key ends", Self::is_idle);
        let is_patient = self.env.chance(0.05);
        self.demand_drained(is_patient);
    }
}
