//! The replica's state machine.
//!
//! | Part | Its job |
//! |---|---|
//! | `start`, `state`, `identity_note` | Start-up, and the replica's own durable state |
//! | `session` | Who is connected, and what each may ask |
//! | `serve` | Answers, votes, listings and audits |
//! | `log` | Group commit |
//! | `acceptor` | Promises and accepts |
//! | `pass` | Repair, merges and the watermark, for one set of slots |
//! | `sync` | Peers, and the passes of each set of slots |
//! | `facts`, `fact_table` | Incarnations, credentials and certificates |
//! | `eras` | Entering an era, and reporting on it |
//! | `orders` | The operator's quotas and evictions |
//! | `reservation` | The draft for which the next epoch is reserved |

pub mod acceptor;
mod api;
mod eras;
mod fact_table;
mod facts;
mod identity_note;
mod log;
mod orders;
pub mod pass;
#[cfg(test)]
mod pinned;
mod reservation;
mod serve;
mod session;
mod start;
mod state;
mod sync;
mod warrants;

use std::sync::Arc;

use rand::Rng;
use rand::rngs::ChaCha12Rng;

pub use api::*;
pub use identity_note::IdentityNote;
pub use state::{format, stored_ledgers};

use log::staging::{Stage, Staging};
use quorate_protocol::crypto::{SecretKey, Signed};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::map::{Draft, Map};
use quorate_protocol::record::{Id, Key, Namespace};
use quorate_protocol::status::{Counters, Status};
use quorate_protocol::storage::{Damaged, Storage};
use quorate_protocol::time::{Micros, Now, SECOND};
use quorate_protocol::verifier::Verifier;
use quorate_protocol::wire::{Denial, Refusal, Reply, RequestId};
use serve::Serving;
use session::sessions::Sessions;
use state::State;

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

/// Keeps writes and votes on them.
pub struct Replica<S> {
    key: SecretKey,
    tuning: Tuning,
    rng: ChaCha12Rng,
    now: Now,
    store: S,
    staging: Staging,
    sessions: Sessions,
    serving: Serving,
    /// What is on disk, and in effect.
    state: State,
    /// What will be, once everything staged is on disk.
    next: State,
    sets: sync::sets::Sets,
    peers: sync::peers::Peers,
    reserved: Vec<Arc<Signed<Draft>>>,
    facts: fact_table::FactTable,
    upkeep: facts::Upkeep,
    verifier: Verifier,
    evictions: orders::Evictions,
    next_sweep: Micros,
    /// When it last had no request waiting, if its driver tells.
    idle_at: Option<Micros>,
    counters: Counters,
    stopped: bool,
}

impl<S: Storage> Replica<S> {
    /// Tells a session if its request has failed.
    fn conclude(&mut self, session: SessionId, request: RequestId, outcome: Outcome) {
        self.conclude_with(session, outcome, |why| Reply::Refused { request, why });
    }

    /// The same for a read of one key, or its prepare or write at `ballot`.
    fn decline(&mut self, session: SessionId, id: Id, ballot: Option<Ballot>, outcome: Outcome) {
        self.conclude_with(session, outcome, |why| Reply::Declined { id, ballot, why });
    }

    fn conclude_with(
        &mut self,
        session: SessionId,
        outcome: Outcome,
        refusal: impl FnOnce(Refusal) -> Reply,
    ) {
        let why = match outcome {
            Ok(()) => return,
            Err(RequestError::Refused(why)) => why,
            Err(RequestError::Denied(why)) => return self.sessions.deny(session, why),
            Err(RequestError::Damaged(Damaged::Record(_))) => Refusal::CatchingUp,
            Err(RequestError::Damaged(damage)) => return self.stop(Output::Damaged(damage)),
        };
        if why == Refusal::Overloaded {
            self.staging.make_room();
        }
        self.sessions.refused += 1;
        self.sessions.reply(session, refusal(why));
    }

    /// Makes `last` the only output that is left.
    fn stop(&mut self, last: Output) {
        if !std::mem::replace(&mut self.stopped, true) {
            self.sessions.outputs = vec![last];
        }
    }

    /// When the next commit should begin, or the last be tried again.
    fn commit_due(&self) -> Micros {
        self.staging.next_wake(self.sets.commit_by())
    }

    /// Sends what is staged to the disk, or once more the commit that found the disk full.
    fn commit(&mut self) {
        if !self.staging.is_disk_full() {
            let updates = self.take_updates();
            self.staging.begin(self.now.steady, self.rng.next_u64(), &self.next.identity, updates);
            self.hand_over_admissions();
        }
        self.sessions.outputs.push(self.staging.launch());
    }

    /// Acts on a commit that is durable and marked.
    fn landed(&mut self, stage: Stage) {
        self.land_admissions();
        self.counters.commits += 1;
        self.facts_landed();
        self.tell_new_revocations();
        let acceptances = self.passes_landed();
        self.serving.writes.release(&stage.batches);
        self.vote(acceptances);
        for (session, request) in stage.waiters {
            self.sessions.reply(session, Reply::Done { request });
        }
        if let Some(state) = stage.state {
            self.enter(state);
        }
        self.release_new_writers();
    }

    fn sweep(&mut self) {
        self.next_sweep = self.now.steady + SECOND;
        self.sessions.sweep(self.now);
        self.review_space();
        self.review_kept_bytes();
        self.sweep_facts();
        self.sweep_sync();
    }
}

impl<S: Storage> Machine for Replica<S> {
    fn handle(&mut self, now: Now, event: Event) {
        if self.stopped {
            return;
        }
        self.now = now;
        match event {
            Event::Opened(session, key) => self.sessions.opened(session, key, now.steady),
            Event::Closed(session) => self.sessions.closed(session),
            Event::Request(session, request) => self.receive(session, request),
            Event::PeerConnected(peer) => self.peer_connected(peer),
            Event::PeerDisconnected(peer) => self.peer_disconnected(peer),
            Event::PeerReceiving(peer) => self.peer_receiving(peer),
            Event::PeerGarbled(peer) => self.peer_garbled(peer),
            Event::PeerReply(peer, reply) => self.peer_reply(peer, reply),
            Event::Committed(Ok(())) => {
                if let Some(stage) = self.staging.land() {
                    self.landed(stage);
                }
            }
            Event::Committed(Err(_)) => self.found_disk_full(),
            Event::Checked(checked) => self.checked(checked),
            Event::Idle => self.idle_at = Some(now.steady),
        }
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        if !self.stopped {
            self.now = now;
            if self.next_sweep <= now.steady {
                self.sweep();
            }
            self.poll_clients();
            self.poll_sync();
            self.send_offers();
            // A commit that has only now become due waits a turn for the batches that are unchecked.
            if self.commit_due() <= now.steady && self.serving.writes.are_all_checked() {
                self.commit();
            }
        }
        if self.stopped {
            self.sessions.outputs.truncate(1);
        }
        self.sessions.end_turn();
        self.serving.end_turn();
        outputs.append(&mut self.sessions.outputs);
    }

    fn next_wake(&self) -> Micros {
        if self.stopped {
            return Micros::MAX;
        }
        let parts = [self.commit_due(), self.serving.next_wake(), self.next_sync_wake()];
        parts.into_iter().fold(self.next_sweep, Micros::min)
    }

    fn status(&self) -> Status {
        self.own_status(None)
    }

    fn standing(&self) -> quorate_protocol::incarnation::Standing {
        self.sessions.standing().clone()
    }

    fn map(&self) -> &Map {
        &self.state.map
    }

    fn answer(&self, key: &Key) -> Option<(acceptor::Top, Bounds)> {
        let set = self.sets.voter(key).ok().filter(|_| !self.stopped)?;
        Some((self.top(set, key), self.sets[set].bounds_of(key)?))
    }

    fn backlog(&self, namespace: &Namespace) -> Vec<(&'static str, usize)> {
        [("staged bytes", self.staged_bytes())]
            .into_iter()
            .chain(self.sets.backlog(namespace))
            .collect()
    }
}
