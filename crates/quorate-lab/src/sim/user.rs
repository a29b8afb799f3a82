//! Drives a client, gives it work, and records what it was asked and what it answered.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use quorate_engine::client::{
    Cause, Client, Config, Decision, Event, Failure, Operation, Output, Replacement, Success,
    Token, Turn, Write,
};
use quorate_engine::composite::Executor;
use quorate_engine::transactions::plaintext::Plaintext;
use quorate_engine::transactions::version::Body;
use quorate_protocol::credential::{Credential, Role};
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::messages::Ask;
use quorate_protocol::formats::write::Flags;
use quorate_protocol::record::Id;
use quorate_protocol::register::{Goal, Purpose};
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::{Denial, Reply, Request};
use rand::RngExt;

use super::env::{Host, Task};
use super::network::{Arrival, Packet};
use super::oracle::writes::Signed;
use super::oracle::{Check, written};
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
    /// A get that only makes its client open sessions.
    Dial,
    Put,
    /// It leaves a tombstone that may be dropped.
    Delete,
    Update,
    /// An update that writes after some values only.
    Swap,
    /// An update that never writes.
    Compare,
    /// A write of the same plaintext, as a rotation makes.
    Reencrypt,
    Settle,
}

struct Running {
    entry: Entry,
    /// What an update's function last read and returned.
    last_call: Arc<Mutex<Option<Action>>>,
    must_succeed: bool,
    kind: Kind,
    /// The highest ballot at which a client had written its key when it began.
    prepared: Ballot,
    began: Micros,
}

impl Running {
    fn entry(&self) -> Entry {
        let last_call = *self.last_call.lock().expect("a run has one thread");
        Entry { action: last_call.unwrap_or(self.entry.action), ..self.entry }
    }
}

pub struct User {
    pub key: SecretKey,
    pub credential: Credential,
    pub client: Option<Client<Transparent>>,
    /// It lives as long as the client.
    pub executor: Option<Executor>,
    running: BTreeMap<Token, Running>,
}

impl User {
    pub fn may_write(&self) -> bool {
        self.credential.grant.body.role == Role::Writer
    }

    pub fn runs(&self, kind: Kind) -> bool {
        self.running.values().any(|running| running.kind == kind)
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    /// Its running operations, as the history would have them if it crashed now.
    pub fn unfinished(&self) -> impl Iterator<Item = Entry> {
        self.running.values().map(Running::entry)
    }
}

fn delete(id: Id, now: Micros) -> Operation {
    let (discard_after, flags) = (Some(now), Flags { is_blind: true, is_intent: false });
    let tombstone = Replacement { discard_after, flags, ..Replacement::new(plaintext(id, &[])) };
    Write { goal: Goal::Overwrite, ..Write::new(move |_| Decision::Write(tombstone.clone())) }
        .into()
}

fn reencrypt() -> Operation {
    let again = |turn: &Turn| {
        let found = Bytes::copy_from_slice(turn.found.bytes()?);
        let decoded = Plaintext::decode(&found, turn.origin)?;
        let flags = Flags { is_blind: false, is_intent: matches!(decoded.body, Body::Intent(_)) };
        let (plaintext, purpose) = (decoded.encode(turn.parent.ballot), Purpose::Housekeeping);
        Some(Replacement { flags, purpose, ..Replacement::new(plaintext) })
    };
    Write::new(move |turn| again(turn).map_or(Decision::Keep, Decision::Write)).into()
}

/// Among varied ones, some keep their promise, and some have no answer at their first call.
fn update(
    token: Token,
    id: Id,
    (picky, is_varied): (bool, bool),
    last_call: Arc<Mutex<Option<Action>>>,
) -> Operation {
    let (mut calls, is_slow) = (0, is_varied && token % 8 == 1);
    let function = move |turn: &Turn| {
        let current = turn.found.bytes();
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
        match (waits, declines) {
            (true, _) => Decision::Pending,
            (_, true) => Decision::Keep,
            _ => Decision::Write(Replacement::new(plaintext(id, &values))),
        }
    };
    Write { keeps_promise: is_varied && token.is_multiple_of(3), ..Write::new(function) }.into()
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
        self.add_user_with(key, credential);
    }

    /// Returns the new user's index.
    pub fn add_user_with(&mut self, key: SecretKey, credential: Credential) -> usize {
        let (client, executor, running) = Default::default();
        self.users.push(User { key, credential, client, executor, running });
        self.start_user(self.users.len() - 1);
        self.users.len() - 1
    }

    pub fn start_user(&mut self, index: usize) {
        let user = &self.users[index];
        if user.client.is_some() || user.may_write() && self.nemesis.keeps_writers_away {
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
        user.client = Some(Client::new(config, Transparent { nonce }));
    }

    /// Starts the user's client afresh if it is down, or if every server that it knew has left.
    pub fn renew_client(&mut self, index: usize) {
        let client = self.users[index].client.as_ref();
        if !client.is_some_and(|client| self.leads_to_the_cluster(client.map())) {
            self.stop_user(index);
            self.start_user(index);
        }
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
            self.judge_accusation(host, node, (reputation.lies, reputation.last_offence));
        }
    }

    /// The calls that have yet to end.
    pub fn running(&self) -> Vec<Entry> {
        self.users.iter().flat_map(User::unfinished).collect()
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
        let put = if self.plan.deletes && self.env.chance(0.5) { Kind::Delete } else { Kind::Put };
        let weighted = [Kind::Get, put, update].into_iter().zip(self.plan.mix);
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
        let (token, last_call) = (start, Arc::default());
        let kind = if user.credential.grant.body.role == Role::Reader { Kind::Get } else { kind };
        let (id, value) = (self.keys[key].id, token * CALLS);
        let operation = match kind {
            Kind::Get | Kind::Dial => Operation::Get,
            Kind::Put => Operation::put(plaintext(id, &[value + 1])),
            // Discard times are whole seconds, which is longer than most storms.
            Kind::Delete => {
                delete(id, if self.plan.directed || start % 4 == 0 { now.wall } else { 0 })
            }
            Kind::Update | Kind::Swap => {
                update(token, id, (kind == Kind::Swap, !self.plan.directed), Arc::clone(&last_call))
            }
            Kind::Compare => Operation::update(|_| None),
            Kind::Reencrypt => reencrypt(),
            Kind::Settle => Operation::settle(),
        };
        let action = match kind {
            Kind::Put => Action::Put { value: value + 1 },
            Kind::Delete => Action::Delete,
            _ => Action::Get { found: None },
        };
        self.env.trace(host, format_args!("begins {token}: {kind:?} {id:?} within {patience}"));
        let outcome = Outcome::Pending;
        let entry = Entry { client: index as u32, key: key as u64, action, start, end: 0, outcome };
        let (must_succeed, prepared) =
            (patience == PATIENCE, self.oracle.writes.prepared(&self.keys[key]));
        let began = self.env.now;
        let running = Running { entry, last_call, must_succeed, kind, prepared, began };
        user.running.insert(token, running);
        let deadline = now.steady + patience;
        client.called(now.steady, now.steady);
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
            Packet::Reply(Reply::Offer(_)) if self.abandoners.offers_are_lost => return,
            Packet::Reply(reply) => Event::Reply(node, reply),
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
        self.oracle.leads.note_clock(index, skew, client.eras().latest());
        let mut outputs = Vec::new();
        let mut certificates = Vec::new();
        executor.board_at(client.next_boarding(now));
        self.bank
            .run(index, now, executor, |token, id, it, by| client.submit(now, token, id, it, by));
        executor.woken(|id| client.wake(id));
        client.poll_with(now, &mut outputs, executor);
        executor.sift(&mut outputs, |certificate| certificates.push(certificate.clone()));
        self.bank.sift(&mut self.env, index, now, executor);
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
                        Request::Ask(_, Ask::Prepare(prepare)) => Some(&mut prepare.turn),
                        Request::Lookup { lookup, .. } => {
                            Arc::make_mut(lookup).prepare.as_mut().map(|p| &mut p.turn)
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
                    self.maybe_set_trap(host, &request);
                    self.network.send(&mut self.env, host, node, request);
                }
                Output::Done(token, result) => self.finish(index, token, result),
                Output::NewMap(_) => self.env.count("client: learned a map"),
                Output::NewGrace(_) | Output::Rival(_) => {}
                Output::NewEras(_) => self.env.count("client: learned an era"),
            }
        }
        for certificate in certificates {
            self.judge_certificate(certificate.key, 0, &certificate);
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
        if let Action::Get { .. } = running.entry.action {
            running.entry.action = Action::Get { found };
        }
        let (kind, prepared) = (running.kind, running.prepared);
        let entry = self.record(running, Outcome::Done);
        if kind == Kind::Reencrypt {
            self.owner.reencrypted(entry.key as usize);
        }
        let (read, name) = match entry.action {
            Action::Get { found } => (found, "operation: read"),
            Action::Update { read, .. } => (read, "operation: update"),
            _ if success.ballot.is_none() => (found, "operation: absorbed"),
            _ => (found, "operation: put or delete"),
        };
        self.env.count(name);
        let needs_certificate = entry.action.is_write() || kind == Kind::Settle;
        if read != found
            || needs_certificate && success.certificate.is_none()
            || kind == Kind::Get && success.source.is_none()
        {
            self.oracle.fail(Check::Contract, format!("{entry:?} returned {success:?}"));
        }
        if let Some(certificate) = &success.certificate {
            self.judge_certificate(key, token, certificate);
        }
        if self.oracle.restores.overlap(token) {
            return;
        }
        self.judge_unknowns(&entry, kind, &success);
        let has_updated = matches!(entry.action, Action::Update { wrote: Some(_), .. });
        if success.ballot.is_none() && (has_updated || kind == Kind::Settle) {
            self.oracle
                .fail(Check::Certified, format!("{entry:?} is no overwrite, and was absorbed"));
        }
        self.judge_write(&entry, prepared, &success);
        if let Some(source) = success.source {
            // A thief signs several writes at one ballot.
            if !source.rank.is_absent()
                && self.thief.is_none()
                && *self.oracle.origins.entry((key, source.origin)).or_insert(found) != found
            {
                self.oracle.fail(Check::Descent, format!("{:?} has two values", source.origin));
            }
            self.decide(key, source.rank);
            self.check_tops(key);
        }
    }

    /// Unless a call was absorbed, its certificate is for its own write, and is above all earlier calls'.
    fn judge_write(&mut self, entry: &Entry, prepared: Ballot, success: &Success) {
        let Some((ballot, certificate)) = success.ballot.zip(success.certificate.as_ref()) else {
            return;
        };
        self.env.add(
            "operation: saved through a descendant",
            certificate.ancestors.len().min(1) as u64,
        );
        // A later put or delete that was merged with the call hides its value.
        let subject =
            self.oracle.writes.get(&certificate.subject().rank(&certificate.key).fingerprint);
        let has_value = subject.is_some_and(|Signed { values, .. }| {
            written(entry.action).is_none_or(|own| {
                values.contains(&own) || values.first().is_none_or(|it| *it > own)
            })
        });
        if certificate.subject().header.ballot != ballot || !has_value {
            self.oracle
                .fail(Check::Certified, format!("{entry:?} has another write's certificate"));
        }
        if certificate.rank().ballot < prepared {
            self.oracle.fail(Check::Settled, format!("{entry:?} is saved below {prepared:?}"));
        }
    }

    fn judge_unknowns(&mut self, entry: &Entry, kind: Kind, success: &Success) {
        let found = success.found.as_deref().map(lineage).unwrap_or_default();
        if let Some(token) = self.oracle.unknowns.resurrected(entry, &found) {
            let detail = format!("operation {} found the settled write {token}", entry.start);
            self.oracle.fail(Check::Settled, detail);
        }
        if success.certificate.is_some() {
            let settled = self.oracle.unknowns.settle(entry, kind, &found);
            self.env.add("operation: settled an unknown write", settled);
        }
    }

    /// Whether higher writes have passed a call's, and the key's servers may have lost their headers since. Those are
    /// lost in a restart, stay behind in a move, and have bounds. Under a kept promise, they may be older than the call.
    fn may_be_forgotten(&self, running: &Running) -> bool {
        let key = &self.keys[running.entry.key as usize];
        let mut sent = self.oracle.writes.sent_since(key, running.began);
        // Below a ripe horizon, its write may have been applied, deleted and dropped.
        let is_ripe = sent.next().is_some_and(|(own, _)| own.ballot < self.oracle.horizons.ripest);
        is_ripe
            || sent.map(|(_, at)| *at).min().is_some_and(|since| {
                let mut members = self.members(self.operator.map().layout.group_of(&key.id));
                members.any(|it| it.last_upheaval >= since)
                    || self.plan.forgets_headers_within(self.env.now - since)
            })
    }

    fn fall_short(&mut self, host: Host, running: Running, failure: Failure) {
        let token = running.entry.start;
        self.env.trace(host, format_args!("fails {token}: {failure:?}"));
        let excused = failure.cause == Cause::Forgotten && self.may_be_forgotten(&running);
        if running.must_succeed && !excused {
            self.oracle.fail(Check::Liveness, format!("operation {token}: {}", failure.cause));
        }
        self.env.add("calm: an outcome was forgotten", (running.must_succeed && excused).into());
        let outcome = match failure.cause {
            Cause::Deadline { .. } => "failure: deadline",
            Cause::Unavailable { .. } => "failure: unavailable",
            Cause::NoRoom { .. } => "failure: no room",
            Cause::Denied(Denial::DiskFull) if self.nemesis.has_filled_disks => "failure: no room",
            Cause::Forgotten => "failure: forgotten",
            Cause::ClockSkew { .. } if self.may_refuse_deadlines() => "failure: clocks differ",
            Cause::Locked if self.bank.is_open() => "failure: locked",
            Cause::Unfinished if !self.users[running.entry.client as usize].may_write() => {
                "failure: a reader met an unfinished write"
            }
            Cause::VersionExhausted if self.thief.is_some() => "failure: ballots used up",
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

    fn record(&mut self, running: Running, outcome: Outcome) -> Entry {
        let entry = Entry { end: self.oracle.tick(), outcome, ..running.entry() };
        self.oracle.record(entry);
        let is_unknown = matches!(outcome, Outcome::Unknown | Outcome::Pending);
        if is_unknown && !self.oracle.restores.overlap(entry.start) {
            self.oracle.unknowns.add(entry, running.kind);
        }
        entry
    }
}
