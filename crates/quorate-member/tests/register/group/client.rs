//! A client that drives one call for each key. Its "ciphertext" is the value itself.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use quorate_member::acceptor::CheckedBatch;
use quorate_protocol::crypto::{Claim, Digest, SecretKey, encode};
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::batch::BatchRoot;
use quorate_protocol::formats::batch::HashedBatch;
use quorate_protocol::formats::bounds::{Ceiling, Horizon};
use quorate_protocol::formats::certificate::Certificate;
use quorate_protocol::formats::messages::{Ask, Prepare, Round};
use quorate_protocol::formats::write::{DiscardTime, Flags, HashedWrite, Mask};
use quorate_protocol::map::Map;
use quorate_protocol::record::{Id, Key, Proof};
use quorate_protocol::register::*;
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use super::history::{Call, Ending, History, Value};
use super::{Orders, Reply, Request, Signed};
use crate::samples::{NAMESPACE, Pad, ceiling, cluster, key, writer};

const PATIENCE: Micros = 400 * MILLISECOND;

thread_local! {
    /// Thousands of clients check the same certificates.
    static CHECKED: std::cell::RefCell<HashMap<Vec<u8>, bool>> = Default::default();
}

fn verifies(certificate: &Certificate, map: &Map) -> bool {
    let name = encode(&(map.digest(), certificate));
    CHECKED.with_borrow_mut(|checked| {
        if checked.len() > 1 << 12 {
            checked.clear();
        }
        *checked.entry(name).or_insert_with(|| certificate.verify(map).is_ok())
    })
}

struct Knowledge {
    map: Map,
    round: Round,
    orders: Orders,
}

impl Mask for Knowledge {
    fn pad(&self, digest: &Digest) -> u8 {
        Pad(1).pad(digest)
    }
}

impl Context for Knowledge {
    fn faults(&self) -> Faults {
        Faults(self.map.faults())
    }

    fn next_round(&mut self) -> Round {
        self.round.0 += 1;
        self.round
    }

    fn is_signed(&mut self, _: usize, _: &Key, rank: Rank, proof: &Proof) -> bool {
        let root = proof.path.root(Digest(rank.fingerprint.0)).map(BatchRoot);
        root.is_some_and(|root| {
            Claim::new(&cluster(), &proof.signer, &root, &proof.signature).holds()
        })
    }

    fn is_valid(&mut self, _: usize, certificate: &Certificate) -> bool {
        let restored = self.orders.restore.map_or(Era(0), |(era, _)| era);
        certificate.chosen.header.ballot.era >= restored && verifies(certificate, &self.map)
    }

    fn is_backed(&mut self, _: &Key, _: Horizon) -> bool {
        true
    }

    fn latest_counter(&self) -> u64 {
        0
    }

    fn is_overridden(&self) -> bool {
        self.orders.is_overridden
    }
}

enum Machine {
    Get(Box<Get>),
    Write(Box<Proposer>),
}

struct Running {
    number: usize,
    call: Call,
    machine: Machine,
    /// What each of its own writes replaces, with that write.
    attempts: Vec<Value>,
    /// What the last parent held.
    found: Value,
    ballots: usize,
    alarm: Micros,
    steps: Steps,
}

struct Sent {
    batch: CheckedBatch,
    count: VoteCount,
    /// The members that want the votes.
    asking: Vec<usize>,
    has_chosen: bool,
}

pub struct Client {
    number: usize,
    secret: SecretKey,
    cx: Knowledge,
    /// The latest that it knows of each member.
    incarnations: Vec<u32>,
    signed_ceiling: Option<quorate_protocol::crypto::Signed<Ceiling>>,
    /// How far its ballots run ahead of the true time.
    pub lead: i64,
    pub keeps_promises: bool,
    last_counter: u64,
    ceiling: Ballot,
    /// The ceiling that each member's session has carried.
    sent_ceilings: BTreeMap<usize, Ballot>,
    shown_ceiling: Ballot,
    calls: BTreeMap<Id, Running>,
    kept: BTreeMap<Id, KeptPromise>,
    sent: VecDeque<Sent>,
    unsigned: Vec<HashedWrite>,
    flush_at: Micros,
    out: Vec<(usize, Request)>,
}

fn value(write: Option<&HashedWrite>) -> Value {
    write.map_or(0, |write| Value::from_le_bytes(write.ciphertext()[..].try_into().unwrap()))
}

impl Client {
    pub fn new(number: usize, map: Map) -> Self {
        Self {
            number,
            secret: writer(),
            cx: Knowledge { map, round: Round(0), orders: Orders::default() },
            incarnations: Vec::new(),
            signed_ceiling: None,
            lead: 0,
            keeps_promises: true,
            last_counter: 0,
            ceiling: Ballot::ZERO,
            sent_ceilings: BTreeMap::new(),
            shown_ceiling: Ballot::ZERO,
            calls: BTreeMap::new(),
            kept: BTreeMap::new(),
            sent: VecDeque::new(),
            unsigned: Vec::new(),
            flush_at: Micros::MAX,
            out: Vec::new(),
        }
    }

    pub fn map(&self) -> &Map {
        &self.cx.map
    }

    pub fn obey(&mut self, orders: Orders) {
        self.cx.orders = orders;
    }

    /// It gives up its calls, and turns to the map's members.
    pub fn follow(&mut self, now: Micros, map: Map, history: &mut History) {
        self.crash(now, history);
        (self.cx.map, self.incarnations, self.sent_ceilings) = (map, Vec::new(), BTreeMap::new());
    }

    /// Takes in the incarnations that come with a reply. Returns whether its member's is the latest.
    pub fn learn(&mut self, member: usize, shown: &[u32]) -> bool {
        self.incarnations.resize(shown.len(), 1);
        for (other, known) in self.incarnations.iter_mut().enumerate() {
            if std::mem::replace(known, shown[other].max(*known)) < *known {
                self.sent.iter_mut().for_each(|sent| sent.count.forget(other));
                self.calls.values_mut().for_each(|call| match &mut call.machine {
                    Machine::Get(get) => get.forget(other),
                    Machine::Write(proposer) => proposer.forget(other, &mut call.steps),
                });
            }
        }
        shown[member] == self.incarnations[member]
    }

    pub fn is_idle(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn next_wake(&self) -> Micros {
        self.calls.values().map(|call| call.alarm).fold(self.flush_at, Micros::min)
    }

    pub fn reconnected(&mut self, member: usize) {
        self.sent_ceilings.remove(&member);
    }

    pub fn crash(&mut self, now: Micros, history: &mut History) {
        for (_, call) in std::mem::take(&mut self.calls) {
            history.end(now, call.number, Ending::Unknown, 0);
        }
        (self.kept, self.sent, self.unsigned, self.flush_at) =
            (BTreeMap::new(), VecDeque::new(), Vec::new(), Micros::MAX);
    }

    pub fn begin(&mut self, now: Micros, name: u8, call: Call, history: &mut History) -> bool {
        let (key, mut steps) = (key(name), Steps::new());
        if self.calls.contains_key(&key.id) {
            return false;
        }
        let machine = if let Call::Read | Call::Get = call {
            let round = self.cx.next_round();
            self.send(To::All, Request::Ask(key.id, Ask::Read { round, wants_value: true }));
            Machine::Get(Box::new(Get::new(&self.cx, key, round)))
        } else {
            let goal = if let Call::Put(_) = call { Goal::Overwrite } else { Goal::Update };
            let kept = self.kept.remove(&key.id).filter(|_| self.keeps_promises);
            Machine::Write(Box::new(Proposer::new(&mut self.cx, key, goal, kept, &mut steps)))
        };
        let (number, alarm) = (history.begin(now, name, call), now + PATIENCE);
        let attempts = Vec::new();
        self.calls.insert(
            key.id,
            Running { number, call, machine, attempts, found: 0, ballots: 0, alarm, steps },
        );
        true
    }

    fn send(&mut self, to: To, request: Request) {
        let members = match to {
            To::All => Vec::from_iter(0..=3 * self.cx.map.faults()),
            To::Member(member) => vec![member],
            To::AnyOf(members) => vec![members[self.number % members.len()]],
        };
        for member in members {
            if self.sent_ceilings.insert(member, self.ceiling).unwrap_or_default() != self.ceiling {
                self.out
                    .extend(self.signed_ceiling.clone().map(|it| (member, Request::Ceiling(it))));
            }
            self.out.push((member, request.clone()));
        }
    }

    pub fn hear(&mut self, member: usize, reply: Reply) {
        match reply {
            Reply::Tell(id, bounds, tell) => {
                self.shown_ceiling = self.shown_ceiling.max(bounds.ceiling);
                match self.calls.get_mut(&id) {
                    Some(Running { machine: Machine::Get(get), .. }) => {
                        get.hear(member, bounds, tell)
                    }
                    Some(Running { machine: Machine::Write(call), steps, .. }) => {
                        call.hear(member, bounds, tell, steps)
                    }
                    None => {}
                }
            }
            Reply::WantVotes(root) => {
                self.sent
                    .iter_mut()
                    .filter(|it| it.batch.root() == root)
                    .for_each(|it| it.asking.push(member));
            }
            Reply::Vote { root, accepted, tails, vote } => {
                let Some(sent) = self.sent.iter_mut().find(|it| it.batch.root() == root) else {
                    return;
                };
                sent.count.add(member, accepted, vote);
                let mut chosen = BTreeMap::from_iter(
                    sent.count.take_chosen().into_iter().map(|it| (it.index(), it)),
                );
                sent.has_chosen |= !chosen.is_empty();
                for index in accepted.iter() {
                    let write = &sent.batch.writes()[index];
                    let Some(Running { machine: Machine::Write(call), steps, .. }) =
                        self.calls.get_mut(&write.key().id)
                    else {
                        continue;
                    };
                    let tail = tails.iter().find(|(at, _)| *at == index).map(|(_, tail)| *tail);
                    call.hear_vote(member, write.header().ballot, tail);
                    if let Some(votes) = chosen.remove(&index) {
                        call.chosen(write.rank().fingerprint, votes, steps);
                    }
                }
            }
        }
    }

    pub fn poll(
        &mut self,
        now: Micros,
        history: &mut History,
        signed: &mut Signed,
    ) -> Vec<(usize, Request)> {
        for (id, mut call) in std::mem::take(&mut self.calls) {
            match self.drive(now, id, &mut call) {
                Some(ending) => {
                    let rounds = if let Machine::Get(get) = &call.machine {
                        get.rounds()
                    } else {
                        call.ballots
                    };
                    history.end(now, call.number, ending, rounds);
                }
                None => drop(self.calls.insert(id, call)),
            }
        }
        signed.ceiling = signed.ceiling.max(self.ceiling);
        if self.flush_at <= now {
            self.flush(signed);
        }
        for sent in self.sent.iter_mut().filter(|sent| sent.has_chosen) {
            let votes = sent.count.votes();
            self.out.extend(
                sent.asking.drain(..).map(|member| (member, Request::Votes(votes.clone()))),
            );
        }
        std::mem::take(&mut self.out)
    }

    fn flush(&mut self, signed: &mut Signed) {
        self.flush_at = Micros::MAX;
        let writes =
            BTreeMap::from_iter(self.unsigned.drain(..).map(|write| (write.key().id, write)));
        let batch =
            Arc::new(HashedBatch::sign(&cluster(), &self.secret, writes.into_values().collect()));
        signed.add(self.cx.map.epoch(), &batch);
        if !self.sent.iter().any(|sent| sent.batch.root() == batch.root()) {
            let count = VoteCount::new(self.cx.map.clone(), crate::samples::tree_of(&batch));
            self.sent.push_front(Sent {
                batch: batch.clone(),
                count,
                asking: Vec::new(),
                has_chosen: false,
            });
            self.sent.truncate(32);
        }
        self.send(To::All, Request::Batch(batch));
    }

    fn drive(&mut self, now: Micros, id: Id, call: &mut Running) -> Option<Ending> {
        let is_late = call.alarm <= now;
        if is_late {
            call.alarm = now + PATIENCE;
        }
        if let Machine::Get(get) = &mut call.machine {
            let mut steps = Vec::new();
            if is_late && (call.call == Call::Read || get.rounds() < 5) {
                get.retry(&mut self.cx, &mut steps);
            } else if is_late {
                let proposer =
                    Proposer::new(&mut self.cx, key(id.0[0]), Goal::Update, None, &mut call.steps);
                call.machine = Machine::Write(Box::new(proposer));
                return self.drive(now, id, call);
            }
            get.act(&mut self.cx, &mut steps);
            for step in steps {
                match step {
                    GetStep::Send(to, ask) => self.send(to, Request::Ask(id, ask)),
                    GetStep::Done(read) => {
                        assert_eq!(read.missing_under.is_some(), read.write.is_none());
                        return Some(Ending::Done(Some(value(read.write.as_ref()))));
                    }
                }
            }
            return None;
        }
        let Machine::Write(proposer) = &mut call.machine else { unreachable!() };
        if is_late {
            proposer.retry(&mut self.cx, &mut call.steps);
        }
        proposer.act(&mut self.cx, &mut call.steps);
        while !call.steps.is_empty() {
            let step = call.steps.remove(0);
            if let Some(ending) = self.take_step(now, id, call, step) {
                return Some(ending);
            }
        }
        None
    }

    fn take_step(
        &mut self,
        now: Micros,
        id: Id,
        call: &mut Running,
        step: WriteStep,
    ) -> Option<Ending> {
        let Machine::Write(proposer) = &mut call.machine else { unreachable!() };
        let prepare =
            |ballot| Request::Ask(id, Ask::Prepare(Prepare { ballot, turn: 0, is_urgent: false }));
        let is_void =
            call.steps.iter().any(|it| matches!(it, WriteStep::Withdraw | WriteStep::Done(..)));
        match step {
            WriteStep::Send(to, ask) => self.send(to, Request::Ask(id, ask)),
            WriteStep::Prepare { .. } | WriteStep::Offer(_) if is_void => {}
            WriteStep::Prepare { above, passes_ceiling } => {
                let above = if passes_ceiling { above.max(self.shown_ceiling) } else { above };
                let era = self.cx.orders.era.unwrap_or(Era::FIRST);
                let above = above.max(Ballot::first_of(era));
                let counter = now
                    .saturating_add_signed(self.lead)
                    .max(above.counter.max(self.last_counter) + 1);
                (self.lead, self.last_counter) = (counter as i64 - now as i64, counter);
                let ballot = |counter| Ballot::at(era, counter);
                if ballot(counter + SECOND) > self.ceiling {
                    self.ceiling = ballot(counter + 2 * SECOND);
                    self.signed_ceiling = Some(ceiling(NAMESPACE, self.ceiling, now));
                }
                proposer
                    .prepared(&self.cx, Ballot { writer: self.number as u64, ..ballot(counter) });
                (call.ballots, call.alarm) = (call.ballots + 1, now + PATIENCE);
                self.send(To::All, prepare(proposer.ballot()));
            }
            WriteStep::Remind(to) => self.send(to, prepare(proposer.ballot())),
            WriteStep::Offer(parent) => {
                assert!(parent.write.is_none() || parent.missing_under.is_none());
                self.answer_offer(now, call, parent);
            }
            WriteStep::Withdraw => {}
            WriteStep::Propose(write) => {
                let write = std::sync::Arc::unwrap_or_clone(write);
                self.unsigned.push(write);
                (self.flush_at, call.alarm) = (self.flush_at.min(now + 200), now + PATIENCE);
            }
            WriteStep::Done(outcome, kept) => {
                self.kept.extend(kept.map(|kept| (id, kept)));
                if let Outcome::Saved { certificate, .. }
                | Outcome::Absorbed(certificate)
                | Outcome::Settled(certificate) = &outcome
                {
                    assert!(verifies(certificate, &self.cx.map), "{outcome:?}");
                }
                return Some(match outcome {
                    Outcome::Saved { .. } if matches!(call.call, Call::Put(_)) => {
                        Ending::Done(None)
                    }
                    Outcome::Saved { attempt, .. } => Ending::Done(Some(call.attempts[attempt])),
                    Outcome::Absorbed(_) => Ending::Absorbed,
                    Outcome::Settled(_) | Outcome::NotApplied => Ending::Done(Some(call.found)),
                    Outcome::Unknown => Ending::Unknown,
                });
            }
        }
        None
    }

    fn answer_offer(&mut self, now: Micros, call: &mut Running, parent: Parent) {
        let Machine::Write(proposer) = &mut call.machine else { unreachable!() };
        let draft = |value: Value, is_blind| {
            let flags = Flags { is_blind, is_intent: false };
            let discard = (value == 0).then_some(DiscardTime((now / SECOND) as u32));
            Draft { ciphertext: value.to_le_bytes().to_vec().into(), discard, flags }
        };
        call.found = value(parent.write.as_deref());
        match call.call.effect(call.found) {
            Some(new) => {
                call.attempts.push(call.found);
                let draft = draft(new, matches!(call.call, Call::Put(_)));
                proposer.write(&self.cx, draft, Purpose::Effect, &mut call.steps);
            }
            None if parent.is_settled && !matches!(call.call, Call::Settle | Call::Tidy) => {
                proposer.leave(&mut call.steps)
            }
            None if parent.write.is_some() => proposer.repeat(&self.cx, &mut call.steps),
            None => {
                proposer.write(&self.cx, draft(0, false), Purpose::Housekeeping, &mut call.steps)
            }
        }
    }
}
