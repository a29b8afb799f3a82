//! One seed: random calls under faults, and then checks of what those left behind.

use std::pin::pin;
use std::rc::Rc;

use super::replays::LOCKING;
use super::workload::Workload;
use super::{Violation, backups};
use crate::protocol::envelope::Envelope;
use crate::protocol::status::Status;
use crate::protocol::{Client, Key, Namespace, Outcome, STATUS_RECORDS};
use crate::rule::Rule;
use crate::sim::scheduler::Task;
use crate::sim::{MAX_SKEW, Sim, Time};

/// Longer than any run, and than any deadline.
const AGES: Time = 1_000_000;

struct Scenario<'a> {
    sim: &'a Sim,
    space: Namespace,
    workload: Workload<'a>,
}

pub fn run(sim: &Sim, is_verbose: bool) -> Result<(), Violation> {
    let workload = Workload::new(sim);
    let space = Namespace::new(workload.mix.keys, sim.random.pick(&[100, AGES / 2, AGES / 2]));
    let scenario = Scenario { sim, space, workload };
    let result = scenario.run();
    if is_verbose {
        scenario.workload.history.print();
    }
    scenario.workload.history.check().and(result)
}

fn require(holds: bool, violation: Violation) -> Result<(), Violation> {
    if holds { Ok(()) } else { Err(violation) }
}

impl Scenario<'_> {
    fn run(&self) -> Result<(), Violation> {
        if self.workload.mix.is_warm {
            self.warm_up()?;
        }
        self.storm()?;
        self.read_without_writers()?;
        if self.sim.random.one_in(8) {
            self.work_beside_a_stall()?;
        }
        if self.sim.random.one_in(8) {
            self.erase_entries()?;
        }
        self.recover()?;
        self.check_no_garbage()
    }

    fn client(&self) -> Client<'_> {
        Client::new(self.sim, &self.space)
    }

    fn alone<F: Future>(&self, call: F) -> Result<(F::Output, u32), Violation> {
        self.sim.alone(call).ok_or(Violation::Stuck)
    }

    fn warm_up(&self) -> Result<(), Violation> {
        for (key, register) in self.space.keys.iter().enumerate() {
            self.alone(self.workload.put(&self.client(), key))?;
            register.reclaim(self.sim, 0);
        }
        Ok(())
    }

    fn storm(&self) -> Result<(), Violation> {
        let (random, mix) = (&self.sim.random, &self.workload.mix);
        let records = 1 + random.below(STATUS_RECORDS);
        let mut clients: Vec<Client> = (0..1 + random.below(4)).map(|_| self.client()).collect();
        for client in &mut clients {
            client.record = random.below(records);
            client.skew = random.pick(&[-1, 0, 0, 1]) * MAX_SKEW as i32;
            client.patience = random.pick(&[25, 100, 400]);
            client.tidies_all = random.one_in(mix.tidy_odds);
        }
        let task = |_| -> Task {
            let client = &clients[random.below(clients.len())];
            Box::pin(async move {
                for _ in 0..1 + random.below(mix.calls) {
                    self.workload.call(client).await;
                }
            })
        };
        let tasks: Vec<Task> = (0..2 + random.below(5)).map(task).collect();
        let between = || -> Option<Task> {
            if random.one_in(mix.meddling_odds) {
                self.meddle();
            }
            self.workload.inbox.take_arrival().then(|| {
                Box::pin(self.workload.serve(&clients[random.below(clients.len())])) as Task
            })
        };
        self.sim.fault_odds.set(mix.fault_odds);
        self.space.keys.iter().for_each(|key| key.has_slow_clock.set(random.one_in(6)));
        let has_ended = self.sim.interleave(tasks, random.pick(&[0, 0, 40, 150]), between);
        self.sim.fault_odds.set(0);
        self.space.keys.iter().for_each(|key| key.has_slow_clock.set(false));
        require(has_ended, Violation::Stuck)
    }

    /// What happens beside the calls: reclamation, relayed accepts, identity writes, damage and backups.
    fn meddle(&self) {
        let (sim, random) = (self.sim, &self.sim.random);
        let key = &self.space.keys[random.below(self.space.keys.len())];
        let status = &self.space.statuses[random.below(STATUS_RECORDS)];
        let lag = random.pick(&[0, 0, 15, 60, AGES]);
        match random.below(17) {
            0 => key.intrude(sim, |promise| promise.parent.repeated(sim)),
            1 => status.intrude(sim, |promise| promise.parent),
            2 => status.intrude(sim, |promise| {
                let is_spared =
                    !promise.parent.entries.is_empty() && sim.keeps(Rule::EntriesNotCorrupted);
                if is_spared {
                    promise.parent
                } else {
                    Rc::new(Status::from_rubbish(sim, promise.ballot))
                }
            }),
            3 => key.relay(),
            4 => status.relay(),
            5 => status.reclaim(sim, lag),
            6 if random.one_in(8) => self.space.lose_receipts(),
            6 if random.one_in(4) => {
                self.space.receipts.borrow().values().for_each(|receipt| receipt.hasten(sim, AGES))
            }
            6 => {
                self.space.receipts.borrow().values().for_each(|receipt| receipt.reclaim(sim, lag))
            }
            7 if random.one_in(4) => backups::check_held(sim, &self.space, &self.workload.history),
            7..=12 => key.reclaim(sim, lag),
            _ => {
                sim.pass(MAX_SKEW);
                key.reclaim(sim, lag);
            }
        }
    }

    /// A new reader needs no writer, except where `may_wait` says so. It takes three rounds at most, or five at an
    /// intent that lists keys. It takes more if a value expires meanwhile.
    fn read_without_writers(&self) -> Result<(), Violation> {
        for (key, register) in self.space.keys.iter().enumerate() {
            let lists_keys = matches!(register.stored(), Some(Envelope::Intent(intent)) if !intent.premises.reads.is_empty());
            let most = if lists_keys { 5 } else { 3 };
            self.sim.count("gets with no writer left");
            match self.alone(self.workload.get(&self.client(), key))? {
                (Some(_), rounds) => {
                    require(rounds <= most || self.workload.mix.has_deadlines(), Violation::Slow)?
                }
                (None, _) => self.sim.count(self.may_wait(key).ok_or(Violation::Stuck)?),
            }
        }
        Ok(())
    }

    fn may_wait(&self, key: Key) -> Option<&'static str> {
        let (now, intent) = (self.sim.now(), self.space.open_intent(self.sim, key)?);
        if intent.premises.until <= now || intent.old.has_expired(now) {
            return Some("gets with no writer left that wait at a deadline");
        }
        (!intent.premises.reads.is_empty())
            .then_some("gets with no writer left that wait at listed keys")
    }

    /// While key 0 keeps a sweep from ending, the other keys take a transaction, and then read in one round.
    fn work_beside_a_stall(&self) -> Result<(), Violation> {
        let (client, others) = (self.client(), Vec::from_iter(1..self.space.keys.len()));
        self.space.keys[0].is_stalled.set(true);
        if self.sim.alone(client.sweep(client.record)).is_none() {
            self.sim.count("sweeps that a stall held up");
        }
        // Each try may fail because one more key expires during it.
        let mut tries = (0..=others.len())
            .filter_map(|_| self.sim.alone(self.workload.transact(&client, &others, 0, 0)));
        require(tries.any(|(outcome, _)| outcome == Outcome::Applied), Violation::Stuck)?;
        require(
            self.alone(self.workload.get(&client, 1))?.1 == 1 || self.workload.mix.has_deadlines(),
            Violation::Slow,
        )?;
        self.space.keys[0].is_stalled.set(false);
        Ok(())
    }

    /// An owner dies before it sends its commit, and a restore erases its entry. Later eras may follow.
    fn erase_entries(&self) -> Result<(), Violation> {
        let (sim, keys) = (self.sim, Vec::from_iter(0..self.space.keys.len()));
        // The attempt would decide an earlier commit, which the restore would then lose.
        if self.space.statuses.iter().any(|status| status.has_undecided()) {
            return Ok(());
        }
        let call = self.workload.history.calls.borrow().len();
        self.space.restore_statuses(|| {
            sim.alone_for(LOCKING, pin!(self.workload.transact(&self.client(), &keys, 0, 0)));
        });
        self.workload.history.answer(call, Outcome::NotApplied, sim.now());
        sim.count("restores of the status records");
        if sim.random.one_in(2) {
            self.alone(self.workload.transact(&self.client(), &keys[..1], 0, 0))?;
        }
        backups::check_held(sim, &self.space, &self.workload.history);
        for &key in &keys {
            self.alone(self.workload.get(&self.client(), key))?;
            // No sweep finds an intent that has no entry.
            self.alone(self.client().settle(key))?;
        }
        for &key in &keys[..sim.random.below(keys.len() + 1)] {
            self.alone(self.workload.transact(&self.client(), &[key], 0, 0))?;
            self.space.lose_receipts();
        }
        Ok(())
    }

    fn recover(&self) -> Result<(), Violation> {
        let client = self.client();
        for record in 0..STATUS_RECORDS {
            // The first sweep's writes may decide an entry that its read did not show.
            self.alone(client.sweep(record))?;
            self.alone(client.sweep(record))?;
        }
        let attempts = self.workload.attempts.take();
        for &attempt in &attempts {
            self.alone(self.workload.resolve(&client, attempt))?;
        }
        if let Some(&(id, call)) = attempts.first().filter(|_| self.sim.random.one_in(8)) {
            // A namespace that is restored from a backup has no entries and no receipts.
            let mut restored = Namespace::new(0, AGES);
            restored.name = self.space.name + 1;
            let (outcome, _) = self.alone(Client::new(self.sim, &restored).resolve(id))?;
            self.workload.history.answer(call, outcome, self.sim.now());
        }
        for (key, register) in self.space.keys.iter().enumerate() {
            register.intrude(self.sim, |promise| promise.parent.repeated(self.sim));
            self.alone(self.workload.get(&client, key))?.0.ok_or(Violation::Stuck)?;
        }
        Ok(())
    }

    fn check_no_garbage(&self) -> Result<(), Violation> {
        self.sim.pass(AGES);
        let client = self.client();
        for (key, register) in self.space.keys.iter().enumerate() {
            register.reclaim(self.sim, 0);
            let seen = self.alone(client.get(key))?.0.ok_or(Violation::Stuck)?;
            require(seen.content().is_some() || register.stored().is_none(), Violation::Garbage)?;
        }
        for receipt in self.space.receipts.borrow().values() {
            receipt.reclaim(self.sim, 0);
            require(receipt.stored().is_none(), Violation::Garbage)?;
        }
        let mut statuses = self.space.statuses.iter().filter_map(|status| status.stored());
        require(statuses.all(|status| status.entries.is_empty()), Violation::Garbage)
    }
}
