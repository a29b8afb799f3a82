//! Answers to audits.
//!
//! Each challenge costs a signature, and reading and hashing a record. So audits wait in one queue,
//! in which namespaces take turns, and get a slice of the loop's time.

use std::collections::BTreeSet;
use std::task::Poll;

use super::cold::Stall;
use super::reads::Load;
use crate::session::round_robin::RoundRobin;
use crate::{Outcome, Replica, SessionId};
use quorate_protocol::audit::{Challenge, Testimony};
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::storage::{Damaged, Storage};
use quorate_protocol::time::Micros;
use quorate_protocol::wire::{Refusal, Reply, RequestId};

/// How much work a turn does, unless one record takes longer.
const SLICE: Micros = 400;
/// The next slice begins this many times the last one's work later.
const SHARE: Micros = 4;
/// About what a signature costs, and how many bytes are read and hashed in a microsecond.
const SIGNATURE: Micros = 20;
const BYTES_PER_MICRO: usize = 1000;

struct Audit {
    session: SessionId,
    request: RequestId,
    challenges: Vec<Challenge>,
    testimonies: Vec<Option<Signed<Testimony>>>,
    /// For the next challenge's record.
    stall: Stall,
}

#[derive(Default)]
pub(crate) struct Audits {
    queue: RoundRobin<Audit>,
    /// Those that have an audit in the queue.
    sessions: BTreeSet<SessionId>,
    next_slice: Micros,
}

impl Audits {
    pub(crate) fn add(
        &mut self,
        (session, request): (SessionId, RequestId),
        namespace: Namespace,
        challenges: Vec<Challenge>,
    ) -> Result<(), Refusal> {
        if !self.sessions.insert(session) {
            return Err(Refusal::Overloaded);
        }
        let (testimonies, stall) = (Vec::new(), Stall::default());
        self.queue.push(namespace, Audit { session, request, challenges, testimonies, stall });
        Ok(())
    }

    pub(crate) fn next_wake(&self) -> Micros {
        if self.queue.is_empty() { Micros::MAX } else { self.next_slice }
    }
}

impl<S: Storage> Replica<S> {
    /// Does a slice of the audits, if one is due.
    pub(crate) fn poll_audits(&mut self) {
        while self.serving.audits.next_slice <= self.now.steady
            && let Some((namespace, mut audit)) = self.serving.audits.queue.pop()
        {
            let (session, request) = (audit.session, audit.request);
            let outcome = self.testify(namespace, &mut audit);
            if outcome.is_ok() && audit.testimonies.len() < audit.challenges.len() {
                self.serving.audits.queue.put_back(namespace, audit);
                continue;
            }
            self.serving.audits.sessions.remove(&session);
            let reply = Reply::Audited { request, testimonies: audit.testimonies };
            let outcome = outcome.map(|()| self.sessions.reply(session, reply));
            self.conclude(session, request, outcome);
        }
    }

    /// It testifies only where it would vote, so an honest replica holds all that it voted for.
    fn testify(&mut self, namespace: Namespace, audit: &mut Audit) -> Outcome {
        self.sessions.get(audit.session).ok_or(Refusal::Inapplicable)?;
        let (now, mut spent) = (self.now.steady, 0);
        while spent < SLICE
            && let Some(challenge) = audit.challenges.get(audit.testimonies.len())
        {
            let mut statement = self.statement(namespace, challenge, Load::InBackground);
            if matches!(statement, Ok(Poll::Pending)) && !audit.stall.go_on(now) {
                statement = self.statement(namespace, challenge, Load::Waiting);
            }
            spent += SIGNATURE;
            let Poll::Ready(found) = Damaged::tolerate(statement)?.unwrap_or(Poll::Ready(None))
            else {
                break;
            };
            audit.stall = Stall::default();
            audit.testimonies.push(found.map(|(testimony, bytes)| {
                spent += (bytes / BYTES_PER_MICRO) as Micros;
                Signed::new(&self.state.map.cluster, &self.key, testimony)
            }));
        }
        self.serving.audits.next_slice = now + SHARE * spent;
        Ok(())
    }

    /// What it would testify to, if anything, and how many bytes it has read for that.
    fn statement(
        &self,
        namespace: Namespace,
        &Challenge { id, vote }: &Challenge,
        load: Load,
    ) -> Result<Poll<Option<(Testimony, usize)>>, Damaged> {
        let (key, own) = (Key { namespace, id }, self.state.identity.incarnation.as_ref());
        let (Ok(set), Some(own)) = (self.sets.voter(&key), own) else { return Ok(None.into()) };
        let top = self.top(set, &key);
        Ok(self.read_top((set, &key), top, load)?.map(|found| {
            // The ballot must be exact. The table has it even if the store has moved on.
            let listed = self.acceptor(set, &key).durable_top(&id).map(|top| top.rank);
            let unread = listed.or(top.rank.is_absent().then_some(Rank::ABSENT));
            let read = found.map(|(write, _)| (write.rank(), write.ciphertext().len()));
            let (holds, bytes) = read.or(unread.map(|rank| (rank, 0)))?;
            let bounds = self.sets[set].bounds_of(&key)?;
            let recovered = self.verifier.eras(&namespace).and_then(|eras| eras.last_recovery());
            let testimony = Testimony {
                node: own.body.node,
                epoch: self.state.map.epoch(),
                incarnation: own.body.tag(),
                vote,
                key,
                holds,
                watermark: bounds.watermark,
                horizon: bounds.horizon.ballot,
                recovered: recovered.unwrap_or_default(),
            };
            Some((testimony, bytes))
        }))
    }
}
