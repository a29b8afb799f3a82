//! The bank's part in a run of the whole cluster.

use quorate_protocol::record::Key;
use quorate_protocol::time::Micros;
use quorate_protocol::wire::Request;

use super::Kind;
use crate::sim::env::Host;
use crate::sim::oracle::Check;
use crate::sim::user::PATIENCE;
use crate::sim::world::World;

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
        self.bank.ledger.books().repeats = self.env.chance(0.2);
        self.env.one_of([6, 12, 20])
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
    }

    fn begin_bank_call(&mut self, user: usize, kind: Kind, timeout: Micros) {
        let deadline = self.clock(Host::User(user)).steady + timeout;
        self.bank.begin(&mut self.env, user, kind, deadline);
        self.poll_soon(Host::User(user));
    }

    /// Status records and receipts become keys of the run, so that rotations carry them too.
    pub fn note_hidden_keys(&mut self, request: &Request) {
        let Request::Write { batch, .. } = request else { return };
        for item in batch.items.iter().filter(|_| !self.bank.accounts.is_empty()) {
            if self.keys.iter().all(|key| key.id != item.id) {
                self.keys.push(Key { id: item.id, ..self.keys[0] });
                self.bank.hidden.insert(item.id);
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
