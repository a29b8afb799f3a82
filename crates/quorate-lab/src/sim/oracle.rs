//! The checks. Some judge only what users saw. The others watch disks and messages, and fail as
//! soon as some schedule could give a wrong answer, whether or not this one goes on to.

mod ballots;
mod passes;
mod unknown;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use quorate_protocol::batch::Hint;
use quorate_protocol::certificate::Certificate;
use quorate_protocol::crypto::encode;
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::incarnation::Incarnation;
use quorate_protocol::map::{Epoch, NodeId};
use quorate_protocol::record::{Key, Stamp, Version};
use quorate_protocol::storage::Commit;
use quorate_protocol::wire::{Denial, Refusal, Reply, Request};

use super::env::Host;
use super::network::Wire;
use super::promises::Promises;
use super::server::Server;
use super::values::{Lineage, exposed, lineage};
use super::visits::FIRST_VISIT;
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
    /// A replica that ends a merge holds all that was saved before it began.
    Merged,
    /// No follower is past a saved record of an honest peer that it has never been given.
    Repaired,
    /// A listing has every key that was saved before it began.
    Listed,
    /// Only an update's last call takes effect, and nothing does that was "not applied".
    AtMostOnce,
    /// A write of unknown outcome does not take effect once it has been settled.
    Settled,
    /// A version has one value, and a value one version.
    OneSuccessor,
    /// At most f honest replicas take a ballot below one that 2f+1 have promised.
    PromiseKept,
    /// Ballots stay near the clients' clocks whatever liars claim, and a rotation brings them back.
    Ballots,
    /// Honest replicas store only what a writer sent as a record.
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
    pub promises: Promises,
    pub leads: ballots::Leads,
    pub versions: versions::Versions,
    pub unknowns: unknown::Unknowns,
    pub passes: passes::Passes,
    /// The record that nobody can check, if the run has one. It counts for nothing.
    pub planted: Option<Stamp>,
    /// The keys on which a settle has begun.
    pub settling: BTreeSet<Key>,
    pub certificates: Vec<Certificate>,
    ticks: u64,
    /// Every proposal that a client has sent.
    proposed: BTreeMap<Stamp, Lineage>,
    /// Every record that a client has sent to be stored.
    stored: BTreeMap<(Key, Version), (Stamp, Lineage)>,
    /// The same, by the number of the value.
    stamps: BTreeMap<Value, Stamp>,
    /// The highest record of each key that an operation has saved or returned.
    saved: BTreeMap<Key, Stamp>,
    /// What that was when each merging server began.
    owed: BTreeMap<usize, BTreeMap<Key, Stamp>>,
}

impl Oracle {
    pub fn is_saved(&self, key: &Key, stamp: &Stamp) -> bool {
        self.saved.get(key) == Some(stamp)
    }

    fn is_planted(&self, stamp: &Stamp) -> bool {
        self.planted == Some(*stamp)
    }

    /// Keeps the first failure, which ends the run.
    pub fn fail(&mut self, check: Check, detail: String) {
        self.finding.get_or_insert(Finding { check, detail });
    }

    /// The history's clock. It orders even what happens at one instant.
    pub fn tick(&mut self) -> u64 {
        self.ticks += 1;
        self.ticks
    }

    pub fn saved_keys(&self) -> Vec<Key> {
        self.saved.keys().copied().collect()
    }

    pub fn has_stored(&self, generation: u32) -> bool {
        self.stored.keys().any(|(_, version)| version.generation == generation)
    }

    /// A restore of every disk has taken back what later generations had stored.
    pub fn forget_stored_after(&mut self, generation: u32) {
        self.stored.retain(|(_, version), _| version.generation <= generation);
    }

    pub fn note_stored(&mut self, key: Key, stamp: Stamp, values: Lineage) {
        let value = values.last().copied().unwrap_or(Value::MAX);
        let first =
            if values.is_empty() { stamp } else { *self.stamps.entry(value).or_insert(stamp) };
        let (rival, _) = *self.stored.entry((key, stamp.version)).or_insert((stamp, values));
        // A rotation stores each value again, and so does a settle, a step later.
        let is_settled = self.settling.contains(&key)
            && first.version.step != stamp.version.step
            && Version { step: stamp.version.step, ..first.version } == stamp.version;
        let is_again = is_settled || first.version.generation != stamp.version.generation;
        if is_settled && stamp < first {
            // A settle's record was sent before the one that it follows. A read shows only the lower.
            self.stamps.insert(value, stamp);
        }
        let first = if is_again { stamp } else { first };
        if let Some(other) = [first, rival].into_iter().find(|other| *other != stamp) {
            let detail = format!("value {value} is stored as {stamp:?}, beside {other:?}");
            self.fail(Check::OneSuccessor, detail);
        }
    }

    /// Judges the whole history, once every operation is in it.
    pub fn judge_history(&mut self, rotated: bool) {
        match history::check(&self.history) {
            Ok(summary) if summary.undecided == 0 => {}
            Ok(_) => self.fail(Check::Linearizable, "the checker could not decide".into()),
            Err(violation) => self.fail(Check::Linearizable, violation.to_string()),
        }
        let live = self.history.iter().filter(|entry| entry.outcome != Outcome::NotApplied);
        let allowed: BTreeSet<Value> = live.filter_map(|entry| written(entry.action)).collect();
        // What a rotation left behind was stored, and yet never took effect.
        let last = self.stored.keys().map(|(_, version)| version.generation).max().max(Some(2));
        let counts = |stamp: &Stamp| !rotated || Some(stamp.version.generation) == last;
        let mut applied =
            self.stored.values().filter(|(stamp, _)| counts(stamp)).flat_map(|(_, values)| values);
        if let Some(value) = applied.find(|value| !allowed.contains(value)) {
            self.fail(Check::AtMostOnce, format!("value {value} was given up, yet stored"));
        }
    }
}

/// Whether the server's disk lacks the credential of the writer of `key`, or `commit` drops it.
fn is_orphan(server: &Server, key: &Key, commit: &Commit) -> bool {
    let Some(record) = server.store.image.borrow().record(key) else { return false };
    let topic = encode(&Topic::Writer(record.writer()));
    server.store.image.borrow().notes_naming(&topic) == 0
        || commit.notes.iter().any(|(name, value)| name.ends_with(&topic) && value.is_none())
}

fn written(action: Action) -> Option<Value> {
    match action {
        Action::Put { value } => Some(value),
        Action::Update { wrote, .. } => wrote,
        _ => None,
    }
}

impl World {
    /// Sees what a client sends.
    pub fn observe_request(&mut self, request: &Request) {
        self.oracle.promises.sent(request);
        match request {
            Request::Write { batch, .. } => {
                for (_, hint) in &batch.hints {
                    if matches!(hint, Hint::Adopted(_)) {
                        self.env.count("request: accept by an adopter");
                    }
                }
                for ((index, item), stamp) in (0..).zip(&batch.items).zip(batch.stamps()) {
                    let values = if batch.omitted(index).is_some() {
                        self.env.count("request: store that leaves its value out");
                        self.oracle.proposed[&stamp].clone()
                    } else {
                        lineage(exposed(&item.ciphertext))
                    };
                    if item.bid.is_some() {
                        self.oracle.proposed.insert(stamp, values);
                    } else {
                        self.oracle.note_stored(Key { id: item.id, ..self.keys[0] }, stamp, values);
                    }
                }
            }
            // A coarse clock adds its grain to the lead each time that a client learns it.
            Request::Learn(Fact::Ceiling(ceiling)) if self.plan.clock_grain == 1 => {
                if let Some(excess) = self.oracle.leads.excess(&ceiling.body, EPOCH + self.env.now)
                {
                    self.oracle.fail(Check::Ballots, format!("a ceiling is {excess} µs too high"));
                }
            }
            Request::Lookup { lookup, .. } if lookup.prepares.is_some() => {
                self.env.count("request: prepares in a column");
            }
            Request::WriteBack { .. } => self.env.count("request: write-back"),
            Request::Prepare { prepare, .. } if prepare.pursuit.is_some() => {
                self.env.count("request: prepare in pursuit");
            }
            _ => {}
        }
    }

    /// Sees what an honest replica answers.
    pub fn observe_reply(&mut self, index: usize, wire: Wire, reply: &Reply) {
        let (host, server) = (Host::Server(index), &self.servers[&index]);
        let voter = (server.node, server.standing.as_ref().map_or(0, |standing| standing.epoch));
        if self.oracle.promises.answered(voter, wire, reply) > usize::from(self.plan.faults) {
            self.oracle
                .fail(Check::PromiseKept, format!("{host} makes f+1 under a prepared ballot"));
        }
        self.env.count(match reply {
            Reply::Checkpoint { namespace, ticket, checkpoint }
                if wire >= FIRST_VISIT && *namespace == self.keys[0].namespace =>
            {
                if let Some(rotator) = &mut self.rotator {
                    rotator.reports.hear(index, *ticket, checkpoint);
                }
                return;
            }
            Reply::Written { outbid, .. } if !outbid.is_empty() => {
                outbid.iter().for_each(|(_, promised)| self.oracle.leads.note_promise(*promised));
                "reply: accept outbid"
            }
            Reply::Promised { forgotten: true, .. } => {
                if let Some(Host::User(user)) = self.network.dialer(wire) {
                    self.users[user].was_told_forgotten = true;
                }
                "reply: forgotten"
            }
            Reply::Promised { proposals, .. } if !proposals.is_empty() => "reply: proposal shown",
            Reply::Outbid { promised, .. } => {
                self.oracle.leads.note_promise(*promised);
                "reply: prepare outbid"
            }
            Reply::Refused { why: Refusal::CatchingUp, .. } => "reply: catching up",
            Reply::Refused { why: Refusal::Unfinished, .. } => "reply: no room for proposals",
            Reply::Refused { why: Refusal::Overloaded, .. } => "reply: overloaded",
            Reply::Abandoned(_) => "reply: abandoned proposals offered",
            Reply::Refused { why: Refusal::Moved, .. } => "reply: moved",
            Reply::Refused { why: Refusal::DiskFull, .. } => "reply: disk full",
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
        self.env.add("replica: discarded a record", commit.discard.len() as u64);
        let is_voting = server.standing.as_ref().is_some_and(|standing| standing.is_voting());
        if is_voting && !server.liar && !commit.discard.is_empty() {
            self.oracle.fail(Check::Contract, format!("{host} discards a record while it votes"));
        }
        // A lost disk's first merge brings back the credentials, so it has no orphan to replace yet.
        let nonce = server.marker.map_or(0, |marker| marker.incarnation);
        let own = Incarnation { node: server.node, number: 0, nonce };
        let may_replace = !is_voting && !own.is_provisional();
        let mut keys = BTreeSet::new();
        for held in commit.records.iter().filter(|_| !server.liar) {
            let (key, stamp) = (held.key(), *held.stamp());
            let image = server.store.image.borrow();
            let is_mend = image.is_bad(&key) && stamp == image.stamp(&key);
            self.env.add("replica: mended a record", is_mend.into());
            let may_go_back = || is_mend || (may_replace && is_orphan(server, &key, commit));
            if !keys.insert(key) || (stamp <= image.stamp(&key) && !may_go_back()) {
                self.oracle.fail(Check::Contract, format!("{host} goes back to {stamp:?}"));
            }
            if key.namespace == self.keys[0].namespace
                && self
                    .oracle
                    .stored
                    .get(&(key, stamp.version))
                    .is_none_or(|(sent, _)| *sent != stamp)
            {
                self.oracle.fail(Check::Authentic, format!("{host} stores {stamp:?}"));
            }
        }
    }

    pub fn judge_accusation(&mut self, accuser: Host, node: NodeId, lies: u64) {
        self.env.add("lies: noticed", lies);
        if lies > 0 && !self.servers[&(node.0 as usize)].liar {
            self.oracle.fail(Check::Unframed, format!("{accuser} calls honest {node} a liar"));
        }
    }

    pub fn judge_certificate(&mut self, key: Key, action: Action, certificate: &Certificate) {
        let map = self.operator.maps.iter().find(|map| map.epoch() == certificate.epoch);
        let verdict = certificate.verify(map.unwrap_or(self.operator.map()));
        let stored = self.oracle.stored.get(&(key, certificate.stamp.version));
        let covers = |(stamp, values): &(Stamp, Lineage)| {
            let Some(value) = written(action) else { return true };
            // A chosen write that a rotation caught is covered by a thief's higher record.
            let is_covered =
                self.rotator.is_some() && values.first().is_some_and(unknown::is_blind);
            *stamp == certificate.stamp && (values.contains(&value) || is_covered)
        };
        if verdict.is_err() || certificate.key != key || !stored.is_some_and(covers) {
            self.oracle.fail(Check::Certified, format!("{action:?}: {verdict:?}, {stored:?}"));
        }
        self.note_saved(key, certificate.stamp);
        self.oracle.certificates.push(certificate.clone());
    }

    pub fn judge_read(&mut self, key: Key, found: Option<Value>) {
        if let Some(&stamp) = found.and_then(|value| self.oracle.stamps.get(&value)) {
            self.note_saved(key, stamp);
        }
    }

    fn note_saved(&mut self, key: Key, stamp: Stamp) {
        let saved = self.oracle.saved.entry(key).or_insert(stamp);
        *saved = stamp.max(*saved);
        self.check_quorums();
    }

    /// The keys among `records` that `server` answers for without having that record or a higher.
    fn lacks(&self, server: &Server, records: &BTreeMap<Key, Stamp>) -> Vec<(Key, Epoch)> {
        let Some(epoch) = server.serves().filter(|_| !server.liar) else { return Vec::new() };
        let layout = &self.operator.maps[epoch as usize - 1].layout;
        // A void record has been carried over, and the carried one was saved in its turn.
        let worth = |stamp| self.rotator.as_ref().map_or(stamp, |rotator| rotator.worth(stamp));
        let is_lacking = |(key, stamp): &(&Key, &Stamp)| {
            let held = server.store.image.borrow().stamp(key);
            layout.members(layout.group_of(&key.id)).contains(&server.node)
                && (held < worth(**stamp) || self.oracle.is_planted(&held))
        };
        records.iter().filter(is_lacking).map(|(key, _)| (*key, epoch)).collect()
    }

    /// Follows a server into and out of a merge.
    pub fn check_merge(&mut self, index: usize) {
        let server = &self.servers[&index];
        if server.standing.as_ref().is_some_and(|standing| !standing.is_voting()) {
            self.oracle.owed.entry(index).or_insert_with(|| self.oracle.saved.clone());
        } else if server.serves().is_some()
            && let Some(owed) = self.oracle.owed.remove(&index)
            && !server.vouched
            && let Some((key, _)) = self.lacks(server, &owed).first()
        {
            self.oracle.fail(Check::Merged, format!("s{index} lacks {:?} of {key:?}", owed[key]));
        }
    }

    /// If f+1 honest replicas of one epoch lack a saved record, f liars can join them in a quorum
    /// that has never heard of it.
    pub fn check_quorums(&mut self) {
        let mut lacking: BTreeMap<(Key, u64), Vec<NodeId>> = BTreeMap::new();
        for server in self.servers.values() {
            for place in self.lacks(server, &self.oracle.saved) {
                lacking.entry(place).or_default().push(server.node);
            }
        }
        let f = usize::from(self.plan.faults);
        if let Some(((key, epoch), nodes)) = lacking.iter().find(|(_, nodes)| nodes.len() > f) {
            let saved = self.oracle.saved[key];
            let detail = format!("{nodes:?} answer in epoch {epoch} without {saved:?} of {key:?}");
            self.oracle.fail(Check::Durable, detail);
        }
    }
}
