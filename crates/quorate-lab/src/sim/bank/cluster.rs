//! The bank's part in a run of the whole cluster.

use quorate_engine::client::CLOCK_TOLERANCE;
use quorate_engine::error::{Error, ErrorKind};
use quorate_protocol::record::Key;
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::Request;

use super::{Drift, Kind};
use crate::sim::env::{Host, Task};
use crate::sim::oracle::Check;
use crate::sim::user::PATIENCE;
use crate::sim::world::{Process, World};

impl World {
    /// Gives a share of the storms a bank. Returns how many calls to make on it.
    pub fn enter_bank(&mut self) -> usize {
        if !self.env.chance(0.25) {
            return 0;
        }
        for _ in 0..self.env.one_of([2, 2, 3, 4]) {
            let key = self.add_key();
            self.bank.accounts.push(self.keys[key].id);
        }
        self.bank.mix = Kind::mix(&mut self.env);
        match self.env.below(5) {
            0 => self.bank.ledger.books().repeats = true,
            1 | 2 if self.plan.clock_grain < CLOCK_TOLERANCE => self.enter_deadlines(),
            _ => {}
        }
        // The checker can't order many more calls than these, if all of them overlap.
        let room = 24 - self.bank.revisits_left;
        let calls = self.env.one_of([6, 12, 20]).min(room);
        self.bank.aimed_left = (room - calls).min(12);
        calls
    }

    /// Has most values expire during the storm, while the liars' clocks and one other are wrong.
    fn enter_deadlines(&mut self) {
        let (latency, storm) = (self.plan.weather.latency, self.plan.storm);
        self.bank.enter_deadlines(&mut self.env, (16 * latency, storm / 2));
        let servers = self.servers.keys().map(|&index| Host::Server(index));
        let hosts = Vec::from_iter(servers.chain((0..self.users.len()).map(Host::User)));
        let user = Host::User(self.env.below(self.users.len()));
        let wrong = [Some(user), Some(user), self.env.pick(&hosts), None];
        let (wrong, skew) = (self.env.one_of(wrong), self.env.between(16 * latency, storm));
        let skew = self.env.one_of([1, -1]) * skew as i64;
        for host in hosts {
            if self.is_liar(host) || Some(host) == wrong {
                self.process(host).skew = skew;
            }
        }
    }

    fn is_liar(&self, host: Host) -> bool {
        matches!(host, Host::Server(index) if self.servers.get(&index).is_none_or(|it| it.liar))
    }

    /// How far the clocks of the users, and those of the honest servers, have been from the true time.
    fn drifts(&self) -> [Drift; 2] {
        let (mut drifts, grain) = ([Drift::default(); 2], self.plan.clock_grain - 1);
        for (&host, process) in self.processes.iter().filter(|it| !self.is_liar(*it.0)) {
            let drift = match host {
                Host::User(_) => &mut drifts[0],
                Host::Server(_) => &mut drifts[1],
                Host::Operator | Host::Lister => continue,
            };
            drift.ahead = drift.ahead.max(process.most_ahead);
            drift.behind = drift.behind.max(process.most_behind + grain);
        }
        drifts
    }

    /// Whether two honest clocks have been too far apart for a call that meets a deadline. The servers'
    /// clocks count only if more than f of them lie or have been wrong.
    pub fn may_refuse_deadlines(&self) -> bool {
        let [users, mut servers] = self.drifts();
        let misleads = |&(&host, process): &(&Host, &Process)| {
            let was_wrong = process.most_ahead + process.most_behind > 0;
            matches!(host, Host::Server(_)) && (was_wrong || self.is_liar(host))
        };
        if self.processes.iter().filter(misleads).count() <= usize::from(self.plan.faults) {
            (servers.ahead, servers.behind) = (0, self.plan.clock_grain - 1);
        }
        let gap = (users.ahead + servers.behind).max(servers.ahead + users.behind);
        self.bank.lifetimes.is_some() && gap > CLOCK_TOLERANCE
    }

    /// Sets the honest clocks right if they are too far apart for the calm's calls to succeed.
    pub fn mend_clocks(&mut self) {
        let hosts = Vec::from_iter(self.processes.keys().copied());
        hosts.iter().for_each(|&host| _ = self.clock(host));
        if self.may_refuse_deadlines() {
            let honest = Vec::from_iter(hosts.into_iter().filter(|&host| !self.is_liar(host)));
            honest.into_iter().for_each(|host| self.process(host).skew = 0);
        }
    }

    pub fn judge_bank(&mut self) {
        let [users, servers] = self.drifts();
        let is_wrong = |&(&host, process): &(&Host, &Process)| {
            let matters = matches!(host, Host::User(_) | Host::Server(_)) && !self.is_liar(host);
            matters && process.most_ahead + process.most_behind > 0
        };
        let (wrong, grain) =
            (self.processes.iter().filter(is_wrong).count(), self.plan.clock_grain);
        // Past one wrong clock nothing is promised, but a client still goes by two times that lie
        // between honest clocks, and only the earlier expires a key.
        let drift = Drift {
            ahead: users.ahead.min(servers.ahead),
            behind: if wrong > 1 { users.behind.max(servers.behind) } else { grain - 1 },
            misleads_readers: wrong > 1 || grain > 100 * MILLISECOND,
        };
        if let Err((check, detail)) = self.bank.judge(drift) {
            self.oracle.fail(check, detail);
        }
        let is_skew = |error: &&Error| error.kind() == ErrorKind::Clock;
        let refusal = self.bank.failures.iter().find(is_skew).cloned();
        if let Some(error) = refusal.filter(|_| !self.may_refuse_deadlines()) {
            self.oracle.fail(Check::Contract, format!("a bank call failed: {error}"));
        }
    }

    pub fn call_bank(&mut self, user: usize) {
        let Some(kind) = self.env.pick(&self.bank.mix).filter(|_| self.nemesis.storming) else {
            return;
        };
        let kind = if self.env.chance(0.01) { Kind::Sweep } else { kind };
        let timeout = match self.env.chance(self.plan.hasty) {
            true => self.env.between(8 * self.plan.weather.latency, 64 * self.plan.weather.latency),
            false => 4 * self.plan.storm,
        };
        self.begin_bank_call(user, kind, timeout);
        for delay in std::mem::take(&mut self.bank.revisits) {
            let user = self.env.below(self.users.len());
            self.env.after(delay, Task::Bank(user));
        }
    }

    /// May have a call under way after this delay.
    pub fn call_bank_before(&mut self, delay: Micros) {
        if self.bank.is_open() && self.bank.aimed_left > 0 {
            self.bank.aimed_left -= 1;
            let (lead, user) =
                (self.env.up_to(16 * self.plan.weather.latency), self.env.below(self.users.len()));
            self.env.after(delay.saturating_sub(lead), Task::Bank(user));
        }
    }

    fn begin_bank_call(&mut self, user: usize, kind: Kind, timeout: Micros) {
        let deadline = self.clock(Host::User(user)).steady + timeout;
        self.bank.begin(&mut self.env, user, kind, deadline);
        self.poll_soon(Host::User(user));
    }

    /// Status records and receipts become keys of the run, so that rotations carry them too.
    pub fn note_hidden_keys(&mut self, request: &Request) {
        let Request::Write { batch, .. } = request else { return };
        for (id, _) in batch.writes.iter().filter(|_| !self.bank.accounts.is_empty()) {
            if self.keys.iter().all(|key| key.id != *id) {
                self.keys.push(Key { id: *id, ..self.keys[0] });
            }
        }
    }

    /// After the faults, every unknown outcome is resolved and a transaction on all accounts commits.
    pub fn audit_bank(&mut self) {
        let is_idle = |world: &Self| world.bank.calls.is_empty();
        for kind in [Kind::Resolve, Kind::Audit]
            .into_iter()
            .filter(|_| self.bank.is_open())
            .collect::<Vec<_>>()
        {
            self.demand("the bank's calls end", is_idle);
            let failures = self.bank.failures.len();
            self.begin_bank_call(0, kind, PATIENCE);
            self.demand("the bank's calls end", is_idle);
            if let Some(error) = self.bank.failures.get(failures) {
                self.oracle
                    .fail(Check::Liveness, format!("the bank's last {kind:?} failed: {error}"));
            }
        }
    }
}
