//! The course of a run: start, storm, calm, and the last reads.

use std::fmt::Write;

use quorate_protocol::credential::Role;
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::map::Phase;
use quorate_protocol::record::Key;
use quorate_protocol::time::{Micros, SECOND};

use super::env::{Host, Task};
use super::network::Weather;
use super::oracle::Check;
use super::server::{Fate, Server, TWIN};
use super::trace;
use super::user::{Kind, PATIENCE, User};
use super::world::World;

const LONGEST_WAIT: Micros = 120 * SECOND;
/// How often the writers may be stopped before they leave no write unfinished.
const STOPS: usize = 3;

impl World {
    /// Runs until `done` holds, which it must.
    pub fn demand(&mut self, what: &str, done: impl Fn(&Self) -> bool) {
        if !self.run_until(LONGEST_WAIT, done) {
            self.oracle.fail(Check::Liveness, self.describe_stall(what));
        }
    }

    fn describe_stall(&self, what: &str) -> String {
        let mut detail = format!(
            "{what}: not by {} s, step {}, in {:?}",
            self.env.now / SECOND,
            self.steps,
            self.keys[0].namespace
        );
        for (index, server) in &self.servers {
            let Server { liar, fate, amnesia, .. } = server;
            let status = server.machine.as_ref().map(|machine| machine.status());
            let state = status
                .map(|s| format!("{}, {:?} {:?}", trace::standing(&s.standing), s.wait, s.stuck));
            let _ = write!(detail, "\n  s{index} liar {liar}, {fate:?}, {amnesia:?}: {state:?}");
            if let Some((_, report)) =
                self.owner.reports.get(index).filter(|_| !self.owner.is_done())
            {
                let _ = write!(detail, " {report:?}");
            }
            detail += &trace::ledgers(&server.store, &[self.keys[0].namespace]);
        }
        detail
    }

    pub fn start(&mut self) {
        if !self.plan.rough_start || self.plan.is_upgraded {
            let storm_weather =
                std::mem::replace(&mut self.network.weather, self.plan.weather.fair());
            self.demand("the cluster starts", |world| {
                world.servers.values().all(|s| s.serves().is_some())
            });
            if self.plan.is_upgraded {
                self.upgrade();
            }
            self.network.weather = storm_weather;
        }
    }

    pub fn storm(&mut self) {
        self.env.trace(Host::Operator, format_args!("the storm begins"));
        self.nemesis.storming = true;
        if self.plan.deeds > 0 {
            self.enter_thief();
            let ambushes = self.env.one_of([0, 0, 6]);
            self.thief.iter_mut().for_each(|thief| thief.ambushes = ambushes);
        }
        self.restorer.left = self.plan.restores;
        self.restart_liars();
        if self.env.chance(0.3) {
            self.enter_lister();
        }
        if self.env.chance(0.3) {
            self.enter_tenant();
        }
        self.plan_abandonments();
        let (storm, latency) = (self.plan.storm, self.plan.weather.latency);
        let bursts: Vec<Micros> = (0..self.plan.bursts).map(|_| self.env.up_to(storm)).collect();
        let near_a_burst = |world: &mut Self, spread: Micros| {
            world.env.pick(&bursts).unwrap_or(0) + world.env.between(1, spread * latency)
        };
        for turn in 0..self.plan.rewirings as u64 {
            self.env.after(turn * storm / self.plan.rewirings as u64, Task::Rewire);
        }
        for _ in 0..self.plan.operations {
            let (delay, user) = (near_a_burst(self, 30), self.env.below(self.users.len()));
            self.env.after(delay, Task::Submit(user));
        }
        for _ in 0..self.enter_bank() {
            let (delay, user) = (near_a_burst(self, 60), self.env.below(self.users.len()));
            self.env.after(delay, Task::Bank(user));
        }
        for (task, count) in [
            (Task::Strike, self.plan.strikes),
            (Task::OldPut, self.env.one_of([0, 1, 4]) * usize::from(self.plan.is_upgraded)),
            (Task::Start(Host::Operator), self.plan.map_changes),
            (Task::Deed, self.plan.deeds),
            (Task::Thief, self.env.one_of([2, 8]) * self.plan.deeds.min(1)),
            (Task::Restore, self.plan.restores.min(1)),
        ] {
            for _ in 0..count {
                let times = [near_a_burst(self, 60), self.env.up_to(storm)];
                let delay = self.env.one_of(times).saturating_sub(5 * latency);
                self.env.after(delay, task);
            }
        }
        self.run_for(storm + 60 * latency);
    }

    /// A liar picks its attack as it starts.
    pub fn restart_liars(&mut self) {
        for index in Vec::from_iter(self.servers.keys().copied()) {
            if self.servers[&index].liar {
                self.restart_server(index, 0);
            }
        }
    }

    /// Ends the faults. The dead stay dead, and liars still lie. Clocks stay wrong, unless calls that
    /// meet a deadline would be refused for that.
    pub fn calm(&mut self) {
        self.env.trace(Host::Operator, format_args!("the calm begins"));
        self.nemesis.storming = false;
        (self.nemesis.over, self.nemesis.ended_at) = (true, self.env.now);
        self.abandoners.spare_all();
        self.owner.unreachable.clear();
        self.wake_owner();
        self.mend_clocks();
        self.network.weather = self.plan.weather.fair();
        self.network.release(&mut self.env, |_, _| true);
        for twin in Vec::from_iter(self.servers.range(TWIN..).map(|(&index, _)| index)) {
            self.stop_server(twin);
            self.servers.remove(&twin);
        }
        for index in Vec::from_iter(self.servers.keys().copied()) {
            self.mount(index, false);
            let server = self.server(index);
            server.full_until = 0;
            // A liar may have outlived its own incarnation, and the scrubber finds any damage.
            if server.liar {
                self.reboot(index, 0);
            } else if server.machine.is_none() || server.store.image.borrow().rotten.is_some() {
                self.restart_server(index, 0);
            }
        }
    }

    /// How long four packets in a row can take in the calm. Only one that was sent in the storm has its delays.
    pub fn time_for_news(&self) -> Micros {
        let last_straggler = self.nemesis.ended_at + self.plan.weather.worst;
        last_straggler.saturating_sub(self.env.now) + 4 * self.network.weather.worst
    }

    pub fn honest_members(&self) -> impl Iterator<Item = &Server> {
        let listed = |server: &&Server| self.operator.map().nodes.contains_key(&server.node);
        self.servers.values().filter(|s| !s.liar && s.fate != Fate::Dead).filter(listed)
    }

    pub fn is_settled(&self) -> bool {
        // Mending an undecided key takes a writer, which the other namespace may not have.
        let (map, namespace) = (self.operator.map(), self.keys[0].namespace);
        map.phase == Phase::Settled
            && self.honest_members().all(|it| !it.store.image.borrow().has_damage_in(namespace))
            && self.honest_members().all(|server| server.serves() == Some(map.epoch()))
    }

    /// Whether the key's honest owners show one top, which they know to be final.
    pub fn has_converged(&self, key: &Key) -> bool {
        let group = self.operator.map().layout.group_of(&key.id);
        let owners = self.honest_members().filter(|server| server.group == group);
        let mut tops = owners.map(|server| {
            let (top, _) = server.machine.as_ref()?.answer(key)?;
            (top.state == State::Final).then_some(top.rank.fingerprint)
        });
        tops.next().is_none_or(|first| first.is_some() && tops.all(|top| top == first))
    }

    /// That takes a connected writer, but no read of a key that was ever written.
    pub fn demand_convergence(&mut self) {
        self.connect_writer();
        for key in self.keys.clone() {
            self.demand(&format!("replicas converge on {:?}", key.id), |it| it.has_converged(&key));
        }
    }

    fn connect_writer(&mut self) {
        for _ in 0..self.operator.map().layout.groups.len() {
            self.keep_writer_connected(4 * self.plan.storm);
            self.run_until(4 * self.plan.storm, |world| !world.users[0].runs(Kind::Dial));
        }
    }

    /// Adds a user that may not write.
    pub fn add_reader(&mut self) -> usize {
        let key = SecretKey::generate(&mut self.env.rng);
        let credential = self.operator.grant(key.public(), Role::Reader);
        self.share_keys(key.public());
        self.add_user_with(key, credential)
    }

    /// With no write unfinished, a read-only client's gets need no writer.
    fn read_without_writers(&mut self) {
        // A writer that is stopped while it acts on an old offer leaves its write unfinished.
        for _ in 0..STOPS {
            self.demand_convergence();
            (0..self.users.len()).for_each(|user| self.stop_user(user));
            self.run_for(self.time_for_news() + 8 * self.plan.fsync);
            if self.keys.iter().all(|key| self.has_converged(key)) {
                break;
            }
        }
        let reader = self.add_reader();
        (0..self.keys.len()).for_each(|key| self.submit(reader, key, Kind::Get, PATIENCE));
        self.demand("a reader's gets end", Self::is_idle);
    }

    pub fn is_idle(&self) -> bool {
        self.users.iter().all(User::is_idle)
    }

    /// Runs until merges and changes have ended, or can't. Liars help only while they are needed.
    pub fn settles_within(&mut self, most: Micros) -> bool {
        let is_over = |world: &Self| world.is_settled() || !world.nemesis.overwhelmed.is_empty();
        let limit = self.env.now + most;
        while !is_over(self) {
            let is_due = |it: &Self| is_over(it) || it.needed_liars() != it.nemesis.helpers;
            if !self.run_until(limit.saturating_sub(self.env.now), is_due) {
                return false;
            }
            self.let_help(self.needed_liars());
        }
        true
    }

    pub fn demand_settled(&mut self, what: &str) {
        if !self.settles_within(LONGEST_WAIT) {
            let detail = self.describe_stall(what);
            let remedy = self.find_remedy();
            self.oracle.fail(Check::Liveness, format!("{detail}\n  {remedy}"));
        }
    }

    /// Says which of the operator's commands ends a stall. The run fails all the same.
    fn find_remedy(&mut self) -> &'static str {
        // The stall may have used them up.
        self.steps = 0;
        self.operator.declares_any_named_liar = true;
        if self.settles_within(LONGEST_WAIT / 4) && self.is_settled() {
            return "It ends once the liars that `status` names are declared.";
        }
        if self.evict_tenant() && self.settles_within(LONGEST_WAIT / 4) && self.is_settled() {
            return "It ends once the hostile namespace is evicted.";
        }
        "No declaration or eviction ends it."
    }

    /// Checks that all comes right by itself, and that nothing saved is gone.
    pub fn recover(&mut self) {
        let has_eras = self.plan.deeds + self.plan.restores > 0 || self.plan.is_upgraded;
        if !self.plan.directed && !has_eras && self.env.chance(0.5) {
            self.read_before_writers();
        }
        self.demand_settled("merges and map changes end");
        if !self.is_settled() {
            self.env.count("run: more than f disks lost, safety only");
            (0..self.keys.len()).for_each(|key| self.submit(0, key, Kind::Get, self.plan.storm));
            return self.run_for(self.plan.storm);
        }
        self.let_help(Default::default());
        self.give_last_orders();
        self.demand("commits that found no room are tried again", |world| {
            world.honest_members().all(|server| !server.awaits_room)
        });
        self.demand("restores end", |world| world.restorer.left == 0);
        self.demand("eras are complete", |world| world.owner.is_done());
        self.demand("operations end", Self::is_idle);
        self.demand_convergence();
        if self.thief.is_some() {
            (0..self.plan.keys).for_each(|_| _ = self.forge_any());
        }
        // Word of the last recoveries must reach the clients. Sometimes promises age out too.
        let lull = if self.env.chance(0.05) { 12 * SECOND } else { 0 };
        self.run_for(lull + self.time_for_news() + self.env.now / 8);
        for index in 0..self.users.len() {
            self.renew_client(index);
            if let Some((key, kind)) = self.draw_operation() {
                self.submit(index, key, kind, PATIENCE);
            }
        }
        self.demand("operations end", Self::is_idle);
        self.audit_bank();
        self.demand_service();
        let reader = self.env.below(self.users.len());
        (0..self.keys.len()).for_each(|key| self.submit(reader, key, Kind::Get, PATIENCE));
        self.demand("the last reads end", Self::is_idle);
        self.demand_listing();
        self.read_without_writers();
    }

    pub fn judge(&mut self) {
        (0..self.users.len()).for_each(|index| self.stop_user(index));
        Vec::from_iter(self.servers.keys().copied())
            .into_iter()
            .for_each(|i| self.retire_machine(i));
        // The history before a restore has been judged, and the next has no first values until that ends.
        if !self.oracle.restores.is_under_way() {
            self.oracle.judge_history();
        }
        self.judge_bank();
    }
}

impl Weather {
    fn fair(self) -> Self {
        Self { stragglers: 0.0, worst: 4 * self.latency, ..self }
    }
}
