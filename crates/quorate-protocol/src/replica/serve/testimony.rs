//! Answers to audits.
//!
//! Each challenge costs a signature, and reading and hashing a record. So audits wait in one queue,
//! in which namespaces take turns, and get a slice of the loop's time.

use std::collections::BTreeSet;

use super::cold::Stall;
use crate::audit::{Challenge, Testimony};
use crate::crypto::Signed;
use crate::record::{Key, Namespace};
use crate::replica::log::records::Need;
use crate::replica::session::round_robin::RoundRobin;
use crate::replica::sync::effort;
use crate::replica::{Outcome, Replica, SessionId};
use crate::storage::{Damaged, Storage};
use crate::time::Micros;
use crate::wire::{Refusal, Reply, RequestId};

/// How much work a turn does, unless one record takes longer.
const SLICE: Micros = 400;
/// The next slice begins this many times the last one's work later.
const SHARE: Micros = 4;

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
        while self.audits.next_slice <= self.now.steady
            && let Some((namespace, mut audit)) = self.audits.queue.pop()
        {
            let (session, request) = (audit.session, audit.request);
            let outcome = self.testify(namespace, &mut audit);
            if outcome.is_ok() && audit.testimonies.len() < audit.challenges.len() {
                self.audits.queue.put_back(namespace, audit);
                continue;
            }
            self.audits.sessions.remove(&session);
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
            && let Some(&Challenge { id, vote }) = audit.challenges.get(audit.testimonies.len())
        {
            spent += effort::SIGNATURE;
            let Some(node) = self.state.me.filter(|_| self.check_serves(&id).is_ok()) else {
                audit.testimonies.push(None);
                continue;
            };
            let key = Key { namespace, id };
            let Some(is_warm) = Damaged::tolerate(self.records.has(&key, Need::Record, true))?
            else {
                audit.testimonies.push(None);
                continue;
            };
            if !is_warm && audit.stall.go_on(now) {
                break;
            }
            audit.stall = Stall::default();
            let read_before = self.records.bytes_read();
            let holds = self.records.stamp(&key)?;
            spent += effort::of_record(self.records.bytes_read() - read_before);
            let (map, own) = (&self.state.map, self.state.identity.incarnation.as_ref());
            let incarnation = own.map_or(0, |own| own.body.tag());
            let testimony = Testimony { node, epoch: map.epoch(), incarnation, vote, key, holds };
            audit.testimonies.push(Some(Signed::new(&map.cluster, &self.key, testimony)));
        }
        self.audits.next_slice = now + SHARE * spent;
        Ok(())
    }
}
