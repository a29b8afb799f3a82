//! The checks. Some judge only what users saw. The others watch disks and messages, and fail as
//! soon as some schedule could give a wrong answer, whether or not this one goes on to.

mod ballots;
mod horizons;
mod restores;
mod tops;
mod unknown;
pub mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use quorate_protocol::certificate::Certificate;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::messages::{Ask, Tell, Verdict};
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::map::{Epoch, NodeId};
use quorate_protocol::offence::Offence;
use quorate_protocol::record::Key;
use quorate_protocol::storage::Commit;
use quorate_protocol::storage::writes::Change;
use quorate_protocol::wire::{Denial, Refusal, Reply, Request};

pub use self::writes::Author;
use super::env::Host;
use super::network::Wire;
use super::world::{EPOCH, World};
use crate::history::{self, Action, Entry, Outcome, Value};

/// What a run must satisfy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// The users' history, with its final reads, is linearizable.
    Linearizable,
    /// The history of the bank's accounts is strictly serializable, and no multi-get is torn.
    Serializable,
    /// No call finds a value after its deadline, or only a part of a transaction's values expired.
    Expired,
    /// At most f of the honest replicas that answer for a key lack what was saved or read.
    Durable,
    /// A replica that has merged, or has gained a key, holds all that was saved before it began to.
    Merged,
    /// A replica holds every write that is ever decided below its watermark, or a higher one.
    Watermark,
    /// Watermarks back each horizon, and none lets keys be dropped before the grace or the clocks allow.
    Horizon,
    /// Only a write that a quorum accepted is returned, or called final.
    Chosen,
    /// A listing has every key that was saved before it began.
    Listed,
    /// Only an update's last call takes effect, and nothing does that was "not applied".
    AtMostOnce,
    /// A write of unknown outcome does not take effect once it has been settled.
    Settled,
    /// Each decided write descends from the one before it, and no two of clients share a ballot.
    Descent,
    /// At most f honest replicas accept a ballot below one that 2f+1 have promised.
    PromiseKept,
    /// Ballots stay near the clients' clocks whatever liars claim, and a new era brings them back.
    Ballots,
    /// Honest replicas store only what a writer signed.
    Authentic,
    /// Each write's certificate verifies, and covers it.
    Certified,
    /// No honest party is called a liar, or turned away.
    Unframed,
    /// After the faults, merges and map changes end, replicas converge, and operations succeed.
    Liveness,
    /// After the faults, everything that has a bound empties.
    Drained,
    /// The state machines keep to their interfaces.
    Contract,
    /// Nothing panics.
    NoPanic,
}

/// A check that failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    /// Which.
    pub check: Check,
    /// How.
    pub detail: String,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.check, self.detail)
    }
}

#[derive(Default)]
pub struct Oracle {
    pub finding: Option<Finding>,
    pub history: Vec<Entry>,
    pub writes: writes::Writes,
    pub horizons: horizons::Horizons,
    pub leads: ballots::Leads,
    pub unknowns: unknown::Unknowns,
    pub restores: restores::Restores,
    pub certificates: Vec<Certificate>,
    /// The value that gets have found under each origin. A watch relies on there being one.
    pub origins: BTreeMap<(Key, Ballot), Option<Value>>,
    /// Who has accepted a write below each prepared ballot, in each epoch.
    undercutters: BTreeMap<(Key, Ballot, Epoch), BTreeSet<NodeId>>,
    ticks: u64,
}

impl Oracle {
    /// Keeps the first failure, which ends the run.
    pub fn fail(&mut self, check: Check, detail: String) {
        self.finding.get_or_insert(Finding { check, detail });
    }

    /// The history's clock. It orders even what happens at one instant.
    pub fn tick(&mut self) -> u64 {
        self.ticks += 1;
        self.ticks
    }

    /// Notes a write that no client signed. If it `counts`, it may take effect at any time.
    pub fn note_foreign(&mut self, index: usize, write: &HashedWrite, counts: bool) {
        self.writes.add(write.clone(), Author::Other);
        let value = self.writes.get(&write.rank().fingerprint).and_then(|it| it.values.last());
        if let Some(&value) = value.filter(|_| counts) {
            let (action, end, outcome) = (Action::Put { value }, self.tick(), Outcome::Pending);
            let (client, key) = (u32::MAX, index as u64);
            self.history.push(Entry { client, key, action, start: 0, end, outcome });
        }
    }

    /// Judges the whole history, once every operation is in it.
    pub fn judge_history(&mut self) {
        match history::check(&self.history) {
            Ok(summary) if summary.undecided == 0 => {}
            Ok(_) => self.fail(Check::Linearizable, "the checker could not decide".into()),
            Err(violation) => self.fail(Check::Linearizable, violation.to_string()),
        }
        let live = self.history.iter().filter(|entry| entry.outcome != Outcome::NotApplied);
        let allowed: BTreeSet<Value> = live.filter_map(|entry| written(entry.action)).collect();
        let is_allowed = |value| allowed.contains(&value) || self.restores.allows(value);
        let applied = self.writes.all_decided().flat_map(|signed| &signed.values);
        let given_up = applied.copied().find(|value| !is_allowed(*value));
        if let Some(value) = given_up {
            self.fail(Check::AtMostOnce, format!("value {value} must not take effect, yet did"));
        }
    }
}

pub fn written(action: Action) -> Option<Value> {
    match action {
        Action::Put { value } => Some(value),
        Action::Update { wrote, .. } => wrote,
        _ => None,
    }
}

impl World {
    /// The keys that a listing must show, if it begins now.
    pub fn saved_keys(&self) -> Vec<Key> {
        let is_saved = |key: &Key| !self.oracle.writes.last_decided(key, |_, _| true).is_absent();
        self.keys.iter().copied().filter(is_saved).collect()
    }

    /// Whether a drop or a restore may have taken the key from a listing that began then.
    pub fn may_have_vanished(&self, key: &Key, start: u64) -> bool {
        let saved = self.oracle.writes.last_decided(key, |_, at| at < start);
        let mut signed = self.oracle.writes.signed_from(key, saved);
        self.oracle.restores.overlap(start)
            || self.oracle.horizons.has_ripened()
                && signed.any(|it| it.write.header().discard.is_some())
    }

    /// Sees what a client sends.
    pub fn observe_request(&mut self, request: &Request) {
        if let Request::Ceiling(ceiling) = request {
            let signed = &mut self.oracle.horizons.signed_clock;
            *signed = ceiling.body.clock.max(*signed);
        }
        match request {
            Request::Write { batch, .. } => {
                for (id, write) in batch.writes.iter().cloned() {
                    let ballot = write.header.ballot;
                    let is_identity = write.header.inherited_origin.is_some();
                    self.env.add("request: identity write", is_identity.into());
                    self.env
                        .add("request: write under a kept promise", (!ballot.is_prepared()).into());
                    let write = HashedWrite::new(Key { id, ..self.keys[0] }, write);
                    self.oracle.writes.note_sent(*write.key(), write.rank(), self.env.now);
                    if !self.oracle.writes.add(write, Author::Client) {
                        self.oracle.fail(Check::Descent, format!("two writes have {ballot:?}"));
                    }
                }
            }
            Request::Ceiling(ceiling) if self.plan.keeps_ballots_near_clocks() => {
                if let Some(excess) = self.oracle.leads.excess(&ceiling.body, EPOCH + self.env.now)
                {
                    self.oracle.fail(Check::Ballots, format!("a ceiling is {excess} µs too high"));
                }
            }
            Request::Lookup { lookup, .. } if lookup.prepare.is_some() => {
                self.env.count("request: prepares in a column");
            }
            Request::Ask(_, Ask::HandBack(_)) => self.env.count("request: promise handed back"),
            Request::Ask(_, Ask::Headers { .. }) => self.env.count("request: replaced headers"),
            Request::Votes(_) => self.env.count("request: forwarded votes"),
            _ => {}
        }
    }

    /// Sees what an honest replica answers.
    pub fn observe_reply(&mut self, index: usize, wire: Wire, reply: &Reply) {
        let host = Host::Server(index);
        let (ahead, true_time) = (self.process(host).most_ahead, EPOCH + self.env.now);
        if let Reply::Tell { tell: Tell::Verdict { tail, .. }, .. } = reply {
            self.oracle.leads.note_tail(*tail, ahead, true_time);
        }
        self.env.count(match reply {
            Reply::Bounds(all) => {
                return all.iter().for_each(|(_, bounds)| {
                    self.oracle.leads.note_bounds(bounds, ahead, true_time)
                });
            }
            Reply::Tell { tell: Tell::Verdict { verdict, .. }, .. } => match verdict {
                Verdict::Preempted => "reply: preempted",
                Verdict::Lapsed => "reply: a turn lapsed",
                Verdict::Busy => "reply: no room for open writes",
                _ => return,
            },
            Reply::Pass { message, .. } => return self.observe_endorsements(&message.reports),
            Reply::Tell { tell: Tell::Certified(_), .. } => "reply: certified write",
            Reply::Offer(_) => "reply: keys offered to a writer",
            Reply::Refused { why, .. } | Reply::Declined { why, .. } => match why {
                Refusal::CatchingUp => "reply: catching up",
                Refusal::Overloaded => "reply: overloaded",
                Refusal::Moved => "reply: moved",
                Refusal::DiskFull => "reply: disk full",
                _ => return,
            },
            Reply::Denied(Denial::DiskFull) if self.nemesis.has_filled_disks => "reply: disk full",
            Reply::Denied(denial) => {
                // A server that is not in the replica's map is a stranger to it, and rightly so.
                if let Some(user @ (Host::User(_) | Host::Lister)) = self.network.dialer(wire) {
                    self.oracle.fail(Check::Unframed, format!("{host} denied {user}: {denial}"));
                }
                "reply: denied"
            }
            _ => return,
        });
    }

    pub fn check_commit(&mut self, index: usize, commit: &Commit) {
        let (server, host) = (&self.servers[&index], Host::Server(index));
        if server.in_flight.is_some() {
            self.oracle.fail(Check::Contract, format!("{host} has two commits in flight"));
        }
        let (node, epoch) = (server.node, server.standing.as_ref().map_or(0, |it| it.epoch));
        let updates = commit.updates.iter().filter(|it| it.0 == self.keys[0].namespace);
        for (_, change) in updates.filter(|_| !server.liar).flat_map(|(_, update)| &update.keys) {
            let Change::Top(Some(write), state) = change else { continue };
            let (key, rank, image) = (*write.key(), write.rank(), server.store.image.borrow());
            self.env.add("replica: mended a top", image.is_bad(&key).into());
            self.env.add("replica: lowered a top", (rank < image.rank(&key)).into());
            self.env.add("replica: copied an undecided write", (*state == State::Copied).into());
            if self.oracle.writes.get(&rank.fingerprint).is_none() {
                self.oracle.fail(Check::Authentic, format!("{host} stores {rank:?}"));
            }
            if *state != State::Accepted {
                continue;
            }
            self.oracle.writes.note_accept(&rank.fingerprint, node);
            // A client writes once 2f+1 have promised, and a promise waits for the key's accepts to land.
            let prepared = self.oracle.writes.prepared(&key);
            let is_binding = !self.oracle.restores.is_under_way()
                && prepared >= self.oracle.restores.first_ballot;
            if rank.ballot < prepared && is_binding {
                let nodes = self.oracle.undercutters.entry((key, prepared, epoch)).or_default();
                nodes.insert(node);
                if nodes.len() > self.plan.faults.into() {
                    let detail = format!("{nodes:?} accept {:?} below {prepared:?}", key.id);
                    self.oracle.fail(Check::PromiseKept, detail);
                }
            }
        }
    }

    pub fn judge_accusation(
        &mut self,
        accuser: Host,
        node: NodeId,
        (lies, last): (u64, Option<Offence>),
    ) {
        self.env.add("lies: noticed", lies);
        if lies > 0 && !self.servers[&(node.0 as usize)].liar {
            self.oracle
                .fail(Check::Unframed, format!("{accuser} calls honest {node} a liar: {last:?}"));
        }
    }

    /// Judges the certificate of a call that began at `start`.
    pub fn judge_certificate(&mut self, key: Key, start: u64, certificate: &Certificate) {
        let map = self.operator.maps.iter().find(|map| map.epoch() == certificate.epoch);
        let verdict = certificate.verify(map.unwrap_or(self.operator.map()));
        if verdict.is_err() || certificate.key != key {
            self.oracle.fail(Check::Certified, format!("{:?}: {verdict:?}", certificate.rank()));
        }
        if !self.oracle.restores.overlap(start) {
            self.decide(key, certificate.rank());
            self.check_tops(key);
        }
        self.oracle.certificates.push(certificate.clone());
    }
}
