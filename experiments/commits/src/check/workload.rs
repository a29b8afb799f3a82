//! Makes random calls, and records them in a history.

use std::cell::RefCell;

use super::history::{History, Pairs};
use super::homes::Inbox;
use super::mix::{Kind, Mix};
use crate::protocol::envelope::Content;
use crate::protocol::seen::Seen;
use crate::protocol::status::Id;
use crate::protocol::transaction::{Caller, Request};
use crate::protocol::writes::Put;
use crate::protocol::{Client, Key, Outcome};
use crate::sim::{Sim, Time};

pub struct Workload<'a> {
    pub history: History,
    /// The attempts whose ids are known, with their calls.
    pub attempts: RefCell<Vec<(Id, usize)>>,
    pub inbox: Inbox,
    pub sim: &'a Sim,
    pub mix: Mix,
}

impl<'a> Workload<'a> {
    pub fn new(sim: &'a Sim) -> Self {
        let (history, attempts, inbox) = Default::default();
        Self { history, attempts, inbox, sim, mix: Mix::new(&sim.random) }
    }

    pub async fn call(&self, client: &Client<'_>) {
        let random = &self.sim.random;
        match random.pick(&self.mix.kinds) {
            Kind::Get => _ = self.get(client, self.some_key()).await,
            Kind::Put => self.put(client, self.some_key()).await,
            Kind::Update => self.update(client, self.some_key()).await,
            kind @ (Kind::Transact | Kind::WatchAndTransact) => {
                let keys = self.some_keys();
                let watched = if matches!(kind, Kind::Transact) { 0 } else { 1 + random.below(2) };
                self.transact(client, &keys, watched, self.some_unlocked(&keys)).await;
            }
            Kind::Snapshot => self.snapshot(client, &self.some_keys()).await,
            Kind::Forward => self.forward(client, self.some_keys()).await,
            Kind::Settle => self.settle(client, self.some_key()).await,
            Kind::Sweep => client.sweep(client.record).await,
            Kind::Resolve => {
                let last = self.attempts.borrow().last().copied();
                if let Some(attempt) = last {
                    self.resolve(client, attempt).await;
                }
            }
        }
    }

    fn some_key(&self) -> Key {
        if self.sim.random.one_in(self.mix.hot_odds) {
            0
        } else {
            self.sim.random.below(self.mix.keys)
        }
    }

    fn some_keys(&self) -> Vec<Key> {
        let first = self.sim.random.below(self.mix.keys);
        let count = self.sim.random.pick(&[1, 2, 2, 2, 2, 3, 3, 5]).min(self.mix.keys);
        (first..first + count).map(|key| key % self.mix.keys).collect()
    }

    /// How many of the keys are only read. At least one is left to lock.
    pub fn some_unlocked(&self, keys: &[Key]) -> usize {
        let random = &self.sim.random;
        if keys.len() > 1 && random.one_in(self.mix.unlocked_odds) {
            1 + random.below(keys.len() - 1)
        } else {
            0
        }
    }

    pub fn some_writes(&self, keys: &[Key]) -> Pairs {
        keys.iter()
            .filter(|_| !self.sim.random.one_in(5))
            .map(|&key| (key, self.some_content()))
            .collect()
    }

    fn some_content(&self) -> Option<Content> {
        let random = &self.sim.random;
        let deadline = random
            .one_in(self.mix.deadline_odds)
            .then(|| self.sim.now() + random.below(self.mix.lifetime) as Time);
        (!random.one_in(self.mix.delete_odds))
            .then(|| Content { value: random.below(self.mix.values) as u32, deadline })
    }

    fn record_read(&self, start: Time, found: &[Seen]) -> usize {
        self.history.add_read(
            start..self.sim.now(),
            found.iter().map(|seen| (seen.key, seen.content())).collect(),
        )
    }

    pub async fn get(&self, client: &Client<'_>, key: Key) -> Option<(Seen, usize)> {
        let start = self.sim.now();
        let seen = client.get(key).await?;
        Some((seen, self.record_read(start, &[seen])))
    }

    async fn snapshot(&self, client: &Client<'_>, keys: &[Key]) {
        let start = self.sim.now();
        let Some(found) = client.snapshot(keys).await else { return };
        self.record_read(start, &found);
    }

    /// Then gets the key, as a caller would who wants to know what became of a command.
    pub async fn settle(&self, client: &Client<'_>, key: Key) {
        let call = self.history.add(self.sim.now(), Vec::new(), Vec::new());
        self.history.call(call).settles = Some(key);
        let outcome = client.settle(key).await;
        self.history.answer(call, outcome, self.sim.now());
        self.get(client, key).await;
    }

    pub async fn put(&self, client: &Client<'_>, key: Key) {
        let (command, content) = (self.history.begin(self.sim), self.some_content());
        let call = self.history.add(command.start, Vec::new(), vec![(key, content)]);
        let outcome = match client.put(key, content).await {
            Put::Own(outcome) => outcome,
            Put::Absorbed => {
                self.sim.count("puts absorbed");
                self.history.call(call).is_absorbed = true;
                Outcome::Applied
            }
        };
        self.history.answer(call, outcome, self.sim.now());
    }

    async fn update(&self, client: &Client<'_>, key: Key) {
        let command = self.history.begin(self.sim);
        let call = self.history.add(command.start, Vec::new(), Vec::new());
        client.update(key, &Transaction { workload: self, call, locked: &[key] }).await;
    }

    /// First watches as many of the keys as `watched` says. It only reads the first `unlocked` of them.
    pub async fn transact(
        &self,
        client: &Client<'_>,
        keys: &[Key],
        watched: usize,
        unlocked: usize,
    ) -> Outcome {
        let (mut watches, mut bits) = (Vec::new(), 0);
        for &key in keys.iter().take(watched) {
            let Some((seen, call)) = self.get(client, key).await else {
                return Outcome::NotApplied;
            };
            self.history.call(call).is_watch = true;
            watches.push(seen);
            bits |= 1 << call;
        }
        let command = self.history.begin(self.sim);
        let call = self.history.add(command.start, Vec::new(), Vec::new());
        self.history.call(call).watches = bits;
        let (unlocked, locked) = keys.split_at(unlocked);
        let request = Request { locked, unlocked, watches: &watches, tickets: &[] };
        client.transact(request, &Transaction { workload: self, call, locked }).await;
        let outcome = self.history.call(call).outcome;
        if outcome == Outcome::Applied && !unlocked.is_empty() {
            self.sim.count("commits with unlocked reads");
        }
        if outcome == Outcome::Applied && watches.iter().any(|seen| seen.content().is_none()) {
            self.sim.count("commits that watched an absent key");
        }
        outcome
    }

    pub async fn resolve(&self, client: &Client<'_>, (id, call): (Id, usize)) {
        let outcome = client.resolve(id).await;
        self.sim.count(if outcome == Outcome::Unknown {
            "resolves that came too late"
        } else {
            "resolves answered"
        });
        self.history.answer(call, outcome, self.sim.now());
    }
}

struct Transaction<'a> {
    workload: &'a Workload<'a>,
    call: usize,
    locked: &'a [Key],
}

impl Caller for Transaction<'_> {
    fn run(&self, found: Pairs) -> Pairs {
        let mut writes = self.workload.some_writes(self.locked);
        // Some writes keep the deadline that they find, as `INCR` does.
        for (key, new) in writes.iter_mut().filter(|_| self.workload.sim.random.one_in(3)) {
            if let (Some(new), Some((_, Some(old)))) =
                (new, found.iter().find(|pair| pair.0 == *key))
            {
                new.deadline = old.deadline;
            }
        }
        let mut call = self.workload.history.call(self.call);
        (call.reads, call.writes) = (found, writes.clone());
        writes
    }

    fn disclose(&self, id: Id) {
        self.workload.attempts.borrow_mut().push((id, self.call));
    }

    fn answer(&self, outcome: Outcome) {
        if outcome == Outcome::Applied {
            self.workload.sim.count("commits confirmed");
        }
        self.workload.history.answer(self.call, outcome, self.workload.sim.now());
    }
}
