//! Drives a client, gives it work, and records what it was asked and what it answered.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use quorate_protocol::client::{
    Cause, Client, Config, Event, Failure, Operation, Output, Success, Token,
};
use quorate_protocol::composite::Executor;
use quorate_protocol::credential::{Credential, Role};
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::limits::Limits;
use quorate_protocol::record::Id;
use quorate_protocol::rotation::FIRST_GENERATION;
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::{Denial, Reply, Request};
use rand::RngExt;

use super::env::{Host, Task};
use super::network::{Arrival, Packet};
use super::oracle::Check;
use super::rotation::OWNER;
use super::values::{Transparent, lineage, number, plaintext};
use super::world::World;
use crate::history::{Action, Entry, Outcome, Value};

/// The deadline of an operation that must succeed.
pub const PATIENCE: Micros = 45 * SECOND;

/// Each operation owns this many value numbers: one for each call of its function.
pub const CALLS: Value = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Get,
    Put,
    Update,
    /// An update that writes after some values only.
    Swap,
    /// An update that never writes, by which the owner carries a key into a new generation.
    Carry,
    Settle,
}

struct Running {
    entry: Entry,
    /// What an update's function last read and returned.
    last_call: Arc<Mutex<Option<Action>>>,
    must_succeed: bool,
    kind: Kind,
    /// Whether it is a scan's get, which only borrows this user's client.
    is_borrowed: bool,
}

pub struct User {
    pub key: SecretKey,
    pub credential: Credential,
    pub client: Option<Client<Transparent>>,
    /// It lives as long as the client.
    pub executor: Option<Executor>,
    running: BTreeMap<Token, Running>,
    /// By an honest replica, since its last operation began.
    pub was_told_forgotten: bool,
}

impl User {
    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    /// Whether anything runs on its client other than a scan's gets.
    pub fn has_own_operations(&self) -> bool {
        self.running.values().any(|running| !running.is_borrowed)
    }

    /// Notes that a running operation is a scan's get.
    pub fn lend(&mut self, token: Token) {
        self.running.entry(token).and_modify(|running| running.is_borrowed = true);
    }

    /// When its oldest running operation began, on the history's clock.
    pub fn oldest_running(&self) -> u64 {
        self.running.keys().next().copied().unwrap_or(u64::MAX)
    }
}

/// It keeps the lineage that it replaces, so that the checks can tell which writes took effect.
fn put(id: Id, value: Value) -> Operation {
    let write = move |current: Option<&[u8]>| {
        Some(plaintext(id, &[current.map(lineage).unwrap_or_default(), vec![value]].concat()))
    };
    Operation::Overwrite(plaintext(id, &[value]).len(), Box::new(write))
}

/// A slow one has no answer at its first call.
fn update(
    token: Token,
    id: Id,
    (picky, is_slow): (bool, bool),
    last_call: Arc<Mutex<Option<Action>>>,
) -> Operation {
    let mut calls = 0;
    let mut function = move |current: Option<&[u8]>, is_slow: bool| {
        calls += 1;
        let (read, wrote) = (number(current), token * CALLS + calls % CALLS);
        let waits = is_slow && calls == 1;
        let declines = waits || picky && (read.unwrap_or(0) / CALLS + token).is_multiple_of(2);
        *last_call.lock().expect("a run has one thread") = Some(match declines {
            true => Action::Get { found: read },
            false => Action::Update { read, wrote: Some(wrote) },
        });
        let mut values = current.map(lineage).unwrap_or_default();
        values.push(wrote);
        (waits, (!declines).then(|| plaintext(id, &values)))
    };
    match is_slow {
        true => Operation::Poll(Box::new(move |current| match function(current, true) {
            (true, _) => Poll::Pending,
            (false, written) => Poll::Ready(written),
        })),
        false => Operation::Update(Box::new(move |current| function(current, false).1)),
    }
}

impl World {
    pub fn add_user(&mut self) {
        let index = self.users.len();
        let (key, credential) = match self.users.last() {
            Some(other) if self.env.chance(0.5) => (other.key.clone(), other.credential.clone()),
            _ => {
                let key = SecretKey::generate(&mut self.env.rng);
                let only_reads = index > 1 && !self.plan.directed && self.env.chance(0.3);
                let role = if only_reads { Role::Reader } else { Role::Writer };
                let credential = self.operator.grant(key.public(), role);
                (key, credential)
            }
        };
        self.users.push(User {
            key,
            credential,
            client: None,
            executor: None,
            running: BTreeMap::new(),
            was_told_forgotten: false,
        });
        self.start_user(index);
    }

    pub fn start_user(&mut self, index: usize) {
        if self.users[index].client.is_some() {
            return;
        }
        let maps = self.operator.maps.iter().filter(|map| self.leads_to_the_cluster(map));
        let map =
            self.env.pick(&Vec::from_iter(maps.cloned())).unwrap_or(self.operator.map().clone());
        if map.epoch() < self.operator.map().epoch() {
            self.env.count("client: started with an old map");
        }
        self.process(Host::User(index)).born = self.env.now;
        let user = &mut self.users[index];
        let (key, credential) = (user.key.clone(), user.credential.clone());
        let (seed, nonce) = self.env.rng.random();
        let may_write = credential.grant.body.role == Role::Writer;
        let executor = user.executor.insert(self.bank.open(index, may_write, seed));
        executor.fit_to(&map.layout, self.plan.client.max_in_flight);
        let config = Config { map, credential, key, seed, tuning: self.plan.client };
        user.client =
            Some(Client::new(config, Transparent { generation: self.plan.generation, nonce }));
    }

    /// Kills the client. Its operations never return.
    pub fn stop_user(&mut self, index: usize) {
        let host = Host::User(index);
        self.halt(host);
        for running in std::mem::take(&mut self.users[index].running).into_values() {
            self.env.count("operation: client crashed");
            self.end_scan_call(running.entry.start, None);
            self.record(running, Outcome::Pending);
        }
        self.users[index].executor = None;
        self.bank.close(&self.env, index);
        let Some(client) = self.users[index].client.take() else { return };
        let [_, two, more] = client.counters().read_rounds;
        self.env.add("read: two rounds", two);
        self.env.add("read: more rounds", more);
        for (node, reputation) in client.reputations() {
            self.judge_accusation(host, node, reputation.lies);
        }
    }

    pub fn submit_any(&mut self, index: usize) {
        if self.nemesis.storming {
            let Some((key, kind)) = self.draw_operation() else { return };
            let patience = match self.env.chance(self.plan.hasty) {
                true => self.env.between(self.plan.weather.latency, self.plan.weather.worst),
                false => 4 * self.plan.storm,
            };
            self.submit(index, key, kind, patience);
        }
    }

    pub fn draw_operation(&mut self) -> Option<(usize, Kind)> {
        let update = self.env.one_of([Kind::Update, Kind::Update, Kind::Swap]);
        let update = if self.env.chance(0.15) { Kind::Settle } else { update };
        let weighted = [Kind::Get, Kind::Put, update].into_iter().zip(self.plan.mix);
        let kinds: Vec<Kind> = weighted.flat_map(|(kind, weight)| vec![kind; weight]).collect();
        let some_key = self.env.below(self.plan.keys);
        Some((self.env.one_of([0, some_key, some_key]), self.env.pick(&kinds)?))
    }

    /// Begins an operation. With the full [`PATIENCE`] it must succeed.
    pub fn submit(&mut self, index: usize, key: usize, kind: Kind, patience: Micros) {
        self.try_submit(index, key, kind, patience);
    }

    /// The same. Returns the operation's token, unless the user's client is down.
    pub fn try_submit(
        &mut self,
        index: usize,
        key: usize,
        kind: Kind,
        patience: Micros,
    ) -> Option<Token> {
        let host = Host::User(index);
        let (now, start) = (self.clock(host), self.oracle.tick());
        let user = &mut self.users[index];
        let client = user.client.as_mut()?;
        user.was_told_forgotten = false;
        let (token, last_call) = (start, Arc::default());
        let kind = if user.credential.grant.body.role == Role::Reader { Kind::Get } else { kind };
        let (id, value) = (self.keys[key].id, token * CALLS);
        let varies = !self.plan.directed;
        let (mut operation, action) = match kind {
            Kind::Carry => (Operation::Carry, Action::Get { found: None }),
            Kind::Get => (Operation::Get, Action::Get { found: None }),
            Kind::Settle => {
                self.oracle.settling.insert(self.keys[key]);
                (Operation::Settle(plaintext(id, &[])), Action::Get { found: None })
            }
            Kind::Put => (put(id, value + 1), Action::Put { value: value + 1 }),
            Kind::Update | Kind::Swap
                if let Some((version, values)) =
                    self.oracle.versions.latest(id).filter(|_| varies && token % 3 == 0) =>
            {
                let new = plaintext(id, &[values, &[value]].concat());
                let action = Action::Update { read: values.last().copied(), wrote: Some(value) };
                (Operation::Swap(Box::new((version, Box::new(move |_| Some(new.clone()))))), action)
            }
            Kind::Update | Kind::Swap => {
                let manner = (kind == Kind::Swap, varies && token % 8 == 1);
                let operation = update(token, id, manner, Arc::clone(&last_call));
                (operation, Action::Get { found: None })
            }
        };
        self.env.trace(host, format_args!("begins {token}: {kind:?} {id:?} within {patience}"));
        let outcome = Outcome::Pending;
        let entry = Entry { client: index as u32, key: key as u64, action, start, end: 0, outcome };
        let must_succeed = patience == PATIENCE;
        user.running
            .insert(token, Running { entry, last_call, must_succeed, kind, is_borrowed: false });
        let deadline = now.steady + patience;
        user.executor.as_mut()?.follow(now, token, (id, &mut operation), &(deadline..=deadline));
        client.submit(now, token, id, operation, deadline);
        self.poll_soon(host);
        Some(token)
    }

    pub fn user_receives(&mut self, index: usize, Arrival { node, packet, .. }: Arrival) {
        let event = match packet {
            Packet::Open => Event::Connected(node),
            Packet::Reply(Reply::Audited { request, testimonies }) => {
                return testimonies
                    .iter()
                    .flatten()
                    .for_each(|t| self.judge_testimony(node, request, t));
            }
            Packet::Reply(Reply::Abandoned(_)) if self.abandoners.offers_are_lost => return,
            Packet::Reply(reply) => {
                self.note_shown_carries(index, node, &reply);
                Event::Reply(node, reply)
            }
            Packet::Close | Packet::Request(_) => Event::Disconnected(node, "closed".into()),
        };
        let now = self.clock(Host::User(index));
        if let Some(client) = &mut self.users[index].client {
            client.handle(now, event);
            self.poll_soon(Host::User(index));
        }
    }

    pub fn poll_user(&mut self, index: usize) {
        let host = Host::User(index);
        let (now, skew) = (self.clock(host), self.process(host).skew);
        let User { client: Some(client), executor: Some(executor), .. } = &mut self.users[index]
        else {
            return;
        };
        let generation = client.rotation().map_or(FIRST_GENERATION, |decree| decree.generation);
        self.oracle.leads.note_clock(index, skew, generation);
        let mut outputs = Vec::new();
        let mut certificates = Vec::new();
        self.bank
            .run(index, now, executor, |token, id, it, by| client.submit(now, token, id, it, by));
        client.poll(now, &mut outputs);
        executor.sift(&mut outputs, |certificate| certificates.push(certificate.clone()));
        self.bank.sift(&mut self.env, index, now, &mut outputs);
        let wakes = [client.next_wake(), executor.next_wake(), self.bank.next_wake(index)];
        if let Some(wake) = wakes.into_iter().flatten().min() {
            self.wake_at(host, wake);
        }
        for output in outputs {
            match output {
                Output::Connect(node, _) => self.network.connect(&mut self.env, host, node),
                Output::Disconnect(node) => self.network.disconnect(&mut self.env, host, node),
                Output::Send(node, mut request) => {
                    let turn = match &mut request {
                        _ if !self.plan.short_turns || !self.nemesis.storming => None,
                        Request::Prepare { prepare, .. } => Some(&mut prepare.turn),
                        Request::Lookup { lookup, .. } => {
                            std::sync::Arc::make_mut(lookup).prepares.as_mut().map(|p| &mut p.turn)
                        }
                        _ => None,
                    };
                    if let Some(turn) = turn {
                        *turn = self.env.up_to(4 * self.plan.weather.latency) as u32;
                    }
                    self.maybe_ambush(index, &request);
                    if !self.abandoners.lets_pass(index, node, &request) {
                        continue;
                    }
                    self.note_hidden_keys(&request);
                    self.observe_request(&request);
                    self.judge_carries(index, &request);
                    self.maybe_set_trap(host, &request);
                    self.network.send(&mut self.env, host, node, request);
                }
                Output::Done(token, result) => self.finish(index, token, result),
                Output::NewMap(_) => self.env.count("client: learned a map"),
            }
        }
        for certificate in certificates {
            self.judge_certificate(certificate.key, Action::Delete, &certificate);
        }
        self.maybe_audit(index);
        self.bury_abandoners();
    }

    fn finish(&mut self, index: usize, token: Token, result: Result<Success, Failure>) {
        let host = Host::User(index);
        let Some(running) = self.users[index].running.remove(&token) else {
            return self.oracle.fail(Check::Contract, format!("operation {token} ended twice"));
        };
        self.end_scan_call(token, Some(&result));
        match result {
            Ok(success) => self.succeed(host, running, success),
            Err(failure) => self.fall_short(host, running, failure),
        }
        // An operation that begins just after another ends is the sharpest test of their order.
        if self.nemesis.storming && !self.plan.directed && self.env.chance(0.3) {
            let next = self.env.below(self.users.len());
            self.env.after(0, Task::Submit(next));
        }
    }

    fn succeed(&mut self, host: Host, mut running: Running, success: Success) {
        let (token, key) = (running.entry.start, self.keys[running.entry.key as usize]);
        let found = number(success.found.as_deref());
        self.env.trace(host, format_args!("ends {token}, having found {found:?}"));
        match (&mut running.entry.action, &success.certificate) {
            (Action::Update { .. }, Some(_)) => self.env.count("operation: swap on a version"),
            (action @ (Action::Get { .. } | Action::Update { .. }), _) => {
                *action = Action::Get { found };
            }
            _ => {}
        }
        if let Some(version) = success.version {
            let values = success.found.as_deref().map(lineage).unwrap_or_default();
            if !self.oracle.versions.agree(key.id, version, values) {
                self.oracle.fail(Check::OneSuccessor, format!("two values have {version:?}"));
            }
        } else if running.kind == Kind::Get {
            self.oracle.fail(Check::Contract, format!("the get {token} has no version"));
        }
        let is_owners_carry = running.kind == Kind::Carry && host == Host::User(OWNER);
        if let Some(rotator) = self.rotator.as_mut().filter(|_| is_owners_carry) {
            rotator.carried(running.entry.key as usize);
        }
        let kind = running.kind;
        let entry = self.record(running, Outcome::Done);
        self.judge_unknowns(&entry, kind, &success);
        let action = entry.action;
        let (read, name) = match action {
            Action::Get { found } => (found, "operation: read"),
            Action::Update { read, .. } => (read, "operation: update"),
            _ => (found, "operation: put"),
        };
        self.env.count(name);
        let is_certified = success.certificate.is_some() && kind != Kind::Settle;
        if read != found || action.is_write() != is_certified {
            self.oracle.fail(Check::Contract, format!("{action:?} returned {success:?}"));
        }
        match &success.certificate {
            Some(certificate) => self.judge_certificate(key, action, certificate),
            None => self.judge_read(key, found),
        }
    }

    fn judge_unknowns(&mut self, entry: &Entry, kind: Kind, success: &Success) {
        let found = success.found.as_deref().map(lineage).unwrap_or_default();
        if let Some(token) = self.oracle.unknowns.resurrected(entry, &found) {
            let detail = format!("operation {} found the settled write {token}", entry.start);
            self.oracle.fail(Check::Settled, detail);
        }
        let settled = self.oracle.unknowns.settle(entry, kind, &found);
        self.env.add("operation: settled an unknown write", settled);
    }

    fn fall_short(&mut self, host: Host, running: Running, failure: Failure) {
        let token = running.entry.start;
        self.env.trace(host, format_args!("fails {token}: {failure:?}"));
        // Replicas with a short memory may forget at any time. And one that restarted may say so
        // of a ballot that it refused, which leaves no quorum if the liars don't help.
        let has_short_memory = self.plan.replica.proposal_memory < 10 * SECOND
            || self.plan.replica.limits.superseded_proposal_bytes
                < Limits::default().superseded_proposal_bytes;
        let may_forget = has_short_memory || self.plan.liars > 0;
        let excused = may_forget && self.users[running.entry.client as usize].was_told_forgotten;
        if running.must_succeed && !excused {
            self.oracle.fail(Check::Liveness, format!("operation {token}: {}", failure.cause));
        }
        let outcome = match failure.cause {
            Cause::Deadline { .. } => "failure: deadline",
            Cause::Unavailable { .. } => "failure: unavailable",
            Cause::NoRoom { .. } => "failure: no room",
            Cause::Denied(Denial::DiskFull) if self.nemesis.has_filled_disks => "failure: no room",
            Cause::Forgotten => "failure: forgotten",
            Cause::ClockSkew { .. } if self.may_refuse_deadlines() => "failure: clocks differ",
            Cause::Locked if self.bank.is_open() => "failure: locked",
            Cause::Restored(_) if self.rotator.as_ref().is_some_and(|r| r.is_undone) => {
                "failure: restored"
            }
            Cause::Restored(_) if self.reissue_checkpoint() => "failure: no checkpoint",
            Cause::Rotated if self.rotator.is_some() => "failure: caught by a rotation",
            cause => {
                return self.oracle.fail(Check::Contract, format!("operation {token}: {cause}"));
            }
        };
        self.env.count(outcome);
        let (outcome, name) = match failure.outcome_unknown {
            true => (Outcome::Unknown, "operation: outcome unknown"),
            false => (Outcome::NotApplied, "operation: not applied"),
        };
        self.env.count(name);
        self.record(running, outcome);
    }

    fn record(
        &mut self,
        Running { mut entry, last_call, kind, .. }: Running,
        outcome: Outcome,
    ) -> Entry {
        if let Some(action) = *last_call.lock().expect("a run has one thread") {
            entry.action = action;
        }
        let entry = Entry { end: self.oracle.tick(), outcome, ..entry };
        self.oracle.history.push(entry);
        if matches!(outcome, Outcome::Unknown | Outcome::Pending) {
            self.oracle.unknowns.add(entry, kind);
        }
        entry
    }
}
