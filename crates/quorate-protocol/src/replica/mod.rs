//! The replica's state machine.
//!
//! | Part | Its job |
//! |---|---|
//! | `start`, `state`, `identity_note` | Start-up, and the replica's own durable state |
//! | `session` | Who is connected, and what each may ask |
//! | `serve` | Answers, votes, listings and audits |
//! | `log` | The disk |
//! | `paxos` | Compare-and-swap |
//! | `sync` | Repair and merges |
//! | `acceptor`, `pass` | Ballots, and their repair and merges, which it does not use yet |
//! | `facts`, `fact_table` | Maps, incarnations, credentials and ceilings |
//! | `orders` | The operator's quotas and evictions |
//! | `reservation` | The draft for which the next epoch is reserved |
//! | `rotations` | Closing a generation of a data key, and how far its keys have been carried |

pub mod acceptor;
mod api;
mod fact_table;
mod facts;
mod identity_note;
mod log;
mod orders;
pub mod pass;
mod paxos;
mod reservation;
mod rotations;
mod serve;
mod session;
mod start;
mod state;
mod sync;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::Rng;
use rand::rngs::ChaCha12Rng;

pub use api::*;
pub use identity_note::IdentityNote;
pub use state::{format, logged_proposals};

use crate::crypto::{SecretKey, Signed};
use crate::fact::Topic;
use crate::map::{Draft, Map, NodeId, SlotSet, slot};
use crate::record::{Id, Namespace};
use crate::status::{Counters, Status};
use crate::storage::{Damaged, Position, Storage};
use crate::time::{Micros, Now, SECOND};
use crate::verifier::Verifier;
use crate::wire::{Denial, Refusal, Reply, RequestId};
use log::records::Records;
use log::staging::{Stage, Staging, Waiter};
use paxos::acceptor::Acceptor;
use serve::cold::Cold;
use serve::lookups::Query;
use serve::value_cache::ValueCache;
use serve::writes::Unchecked;
use session::budget::{Account, Budget};
use session::inbound::Inbound;
use session::sessions::Sessions;
use state::State;
use sync::peers::Followers;
use sync::receipts::Receipts;
use sync::supply::Supply;

/// Why a request got no answer.
#[derive(Debug, thiserror::Error)]
pub(crate) enum RequestError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Denied(#[from] Denial),
    #[error(transparent)]
    Damaged(#[from] Damaged),
}

type Outcome<T = ()> = Result<T, RequestError>;

/// Keeps records and votes on writes.
pub struct Replica<S> {
    key: SecretKey,
    tuning: Tuning,
    rng: ChaCha12Rng,
    now: Now,
    /// What is on disk, and in effect.
    state: State,
    /// What will be, once everything staged is on disk.
    next: State,
    /// From `state`.
    owned: SlotSet,
    kept: SlotSet,
    sources: Vec<Vec<NodeId>>,
    /// All but proposals, which the acceptor has, and its own incarnation.
    facts: fact_table::FactTable,
    /// Those of them that it has put off staging, since the disk is full.
    unstaged: BTreeSet<Topic>,
    closures: BTreeMap<Namespace, rotations::Closure>,
    checkpoints: rotations::Checkpoints,
    verifier: Verifier,
    records: Records<S>,
    receipts: Receipts,
    queries: Vec<Query>,
    inbound: Inbound,
    cold: Cold,
    value_cache: ValueCache,
    lists: serve::list::Lists,
    audits: serve::testimony::Audits,
    /// The bytes of records and proposals that it has read or shown in this turn, and for whom.
    value_bytes: u64,
    turn_budget: Budget,
    /// Whose writes and write-backs wait for the disk.
    write_budget: Budget,
    overdrafts: serve::space::Overdrafts,
    evictions: orders::Evictions,
    unchecked: Vec<Unchecked>,
    unchecked_bytes: usize,
    staging: Staging,
    /// Where the feed ended when the last durable commit, and the one in flight, began.
    marked_feed_end: Position,
    in_flight_feed_end: Position,
    acceptor: Acceptor,
    sessions: Sessions,
    supply: Supply,
    followers: Followers,
    mending: sync::mend::Mending,
    leftovers: sync::leftovers::Leftovers,
    /// The member of the next group to which it offers its map.
    neighbour: Option<NodeId>,
    reserved: Vec<Arc<Signed<Draft>>>,
    fence_allowed: BTreeMap<NodeId, Micros>,
    next_sweep: Micros,
    counters: Counters,
    stopped: bool,
}

impl<S: Storage> Replica<S> {
    /// Whether it votes on `id` in the epoch in effect.
    fn check_serves(&self, id: &Id) -> Result<(), Refusal> {
        if !self.owned.contains(slot(id)) {
            Err(Refusal::Moved)
        } else if self.state.is_voting() && self.state.identity.merged.contains(slot(id)) {
            Ok(())
        } else {
            Err(Refusal::CatchingUp)
        }
    }

    /// Tells a session that its request failed.
    fn conclude(&mut self, session: SessionId, request: RequestId, outcome: Outcome) {
        match outcome {
            Ok(()) => {}
            Err(RequestError::Refused(why)) => {
                if why == Refusal::Overloaded {
                    self.staging.make_room();
                }
                self.sessions.refuse(session, request, why);
            }
            Err(RequestError::Denied(why)) => self.sessions.deny(session, why),
            Err(RequestError::Damaged(Damaged::Record(_))) => {
                self.sessions.refuse(session, request, Refusal::CatchingUp);
            }
            Err(RequestError::Damaged(damage)) => self.stop(Output::Damaged(damage)),
        }
    }

    /// Makes `last` the only output that is left.
    fn stop(&mut self, last: Output) {
        if !std::mem::replace(&mut self.stopped, true) {
            self.sessions.outputs = vec![last];
        }
    }

    /// Acts on a commit that is durable and marked.
    fn landed(&mut self, stage: Stage) {
        self.counters.commits += 1;
        self.stage_late_facts();
        self.review_damage();
        self.acceptor.expire(self.now.steady, self.tuning.proposal_memory);
        self.marked_feed_end = self.in_flight_feed_end;
        self.receipts.add(self.records.storage.feed_end(), stage.receipts, stage.records.records());
        for chunk in stage.records.records().chunks(serve::lookups::CHUNK) {
            chunk.iter().for_each(|held| self.acceptor.open.prefetch(&held.key()));
            for held in chunk {
                self.acceptor.supersede(self.now.steady, held.key(), held.stamp());
            }
        }
        self.records.landed(self.now.steady, stage.records);
        self.stage_proposals();
        let mut votes = Vec::new();
        for waiter in stage.waiters {
            match waiter {
                Waiter::Vote(vote) => votes.push(vote),
                Waiter::Ceiling(namespace, time) => self.acceptor.raise_ceiling(namespace, time),
                Waiter::Generation(namespace, new) => self.acceptor.start_afresh(namespace, new),
                Waiter::Rotation(namespace, rank) => self.rotation_landed(namespace, rank),
                Waiter::Checkpoint(namespace, at) => self.checkpoint_landed(namespace, at),
                Waiter::Done { session, request } => {
                    self.sessions.reply(session, Reply::Done { request })
                }
                Waiter::WriteBack { session, request, key, stamp, bytes } => {
                    let account = Account { session, namespace: key.namespace };
                    self.write_budget.release(account, bytes);
                    let outcome = self.metered(account, |replica| {
                        replica.confirm_write_back(session, request, key, stamp)
                    });
                    self.conclude(session, request, outcome);
                }
                Waiter::Promise(queued) => {
                    let outcome = self.promise(queued);
                    self.conclude(queued.session, queued.request, outcome);
                }
            }
        }
        self.vote(votes);
        if let Some(state) = stage.state {
            self.acceptor.open.disown_claims();
            self.enter(state);
            self.finish_merges();
        }
    }

    fn found_disk_full(&mut self) {
        for waiter in self.staging.stall(self.now.steady) {
            if let Some((account, bytes)) = waiter.charge() {
                self.write_budget.release(account, bytes);
            }
            if let Some((session, request)) = waiter.request() {
                self.sessions.refuse(session, request, Refusal::DiskFull);
            }
        }
        self.stage_unchecked();
    }

    fn sweep(&mut self) {
        let now = self.now.steady;
        self.next_sweep = now + SECOND.min(self.tuning.proposal_memory);
        self.sessions.sweep(self.now);
        // Only a fence must be announced at once. Other news of incarnations waits until now, or a
        // liar could have every session sent a standing with every reply.
        self.announce();
        self.acceptor.sweep(now, self.tuning.proposal_memory);
        self.review_leftovers();
        self.review_space();
        self.review_damage();
        self.give_up_unreadable();
        self.followers.expire_claims();
    }
}

impl<S: Storage> Machine for Replica<S> {
    fn handle(&mut self, now: Now, event: Event) {
        if self.stopped {
            return;
        }
        self.now = now;
        self.records.expire(now.steady);
        match event {
            Event::Opened(session, key) => self.sessions.opened(session, key, now.steady),
            Event::Closed(session) => self.sessions.closed(session),
            Event::Request(session, request) => {
                let id = request.id().unwrap_or(0);
                let outcome = self.receive(session, request);
                self.conclude(session, id, outcome);
            }
            Event::PeerConnected(peer) if self.neighbour == Some(peer) => {
                self.neighbour_connected(peer);
            }
            Event::PeerConnected(peer) => self.with_follower(peer, |replica, follower| {
                replica.peer_connected(follower);
                Ok(())
            }),
            Event::PeerDisconnected(peer) => self.with_follower(peer, |_, follower| {
                follower.disconnected();
                Ok(())
            }),
            Event::PeerReceiving(peer) => self.with_follower(peer, |_, follower| {
                follower.receiving(now.steady);
                Ok(())
            }),
            Event::PeerReply(peer, reply) => {
                self.with_follower(peer, |replica, follower| replica.peer_reply(follower, reply));
            }
            Event::Committed(Ok(())) => {
                if let Some(stage) = self.staging.land(self.tuning.commit_interval) {
                    self.landed(stage);
                }
            }
            Event::Committed(Err(_)) => self.found_disk_full(),
            Event::Checked(checked) => self.checked(checked),
        }
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        if !self.stopped {
            self.now = now;
            if self.next_sweep <= now.steady {
                self.sweep();
            }
            self.release_reads();
            self.answer_lookups();
            self.fill_orders();
            self.poll_lists();
            self.poll_audits();
            self.poll_followers();
            self.finish_merges();
            if self.staging.next_wake() <= now.steady {
                self.stage_unchecked();
                if !self.staging.is_disk_full() {
                    self.in_flight_feed_end = self.records.storage.feed_end();
                }
                let commit =
                    self.staging.launch(now.steady, self.rng.next_u64(), &self.next.identity);
                self.sessions.outputs.push(commit);
            }
            self.deliver_verdicts();
            self.make_offers();
        }
        if self.stopped {
            self.sessions.outputs.truncate(1);
        }
        self.sessions.end_turn();
        (self.value_bytes, self.turn_budget) = (0, Budget::default());
        outputs.append(&mut self.sessions.outputs);
    }

    fn next_wake(&self) -> Micros {
        if self.stopped {
            return Micros::MAX;
        }
        let own = [
            self.next_sweep,
            self.staging.next_wake(),
            self.cold.next_wake(),
            self.acceptor.next_wake(),
            self.inbound.next_wake(),
            self.next_supply(),
            self.lists.next_wake(),
            self.audits.next_wake(),
        ];
        self.followers.iter().map(|follower| follower.wake).chain(own).min().unwrap_or(Micros::MAX)
    }

    fn status(&self) -> Status {
        let is_catching_up =
            self.followers.schedule.behind || self.is_merging() || !self.has_copied();
        let mut standing = self.sessions.standing().clone();
        // The feeds show no lag for records that repair has skipped, nor for peers that it can't reach.
        let lacks_room = !self.followers.skipped.for_space.is_empty();
        standing.behind |= lacks_room || !self.is_informed();
        Status {
            standing,
            wait: self.wait(),
            feeds: self.followers.report(),
            copied: self.has_copied(),
            seconds_left: self.followers.seconds_left(self.now.steady).filter(|_| is_catching_up),
            disk_full: self.is_out_of_space(),
            lacks_room,
            free_bytes: self.records.storage.space().free_bytes,
            unreadable: self.mending.count() as u64,
            commit_age: self.staging.commit_age(self.now.steady),
            reached_by: self.sessions.reached_by(self.followers.mates()),
            release: crate::status::release(),
            sessions: self.sessions.count() as u64,
            counters: Counters { refused: self.sessions.refused, ..self.counters },
        }
    }

    fn map(&self) -> &Map {
        &self.state.map
    }

    fn backlog(&self, namespace: &Namespace) -> Vec<(&'static str, usize)> {
        let staged = ("staged bytes", self.staging.bytes() + self.unchecked_bytes);
        self.acceptor.backlog(namespace).into_iter().chain([staged]).collect()
    }
}
