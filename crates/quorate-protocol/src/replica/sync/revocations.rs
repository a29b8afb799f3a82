//! A replica takes a record from a client only while it has lately heard of its peers' revocations. Repair
//! would spread a revoked writer's record from it to the whole group.
//!
//! A revocation is on 2f+1 members, so f+1 honest ones have it. If this replica is not among them, any 2f
//! of its peers include one. That many vote whenever its own vote is of use. A replica that does not vote
//! may have lost its own copy, or may never have been a member, and so needs 2f+1.
//!
//! A voting peer's list of revocations grants a *lease*, which counts from the request for that list.
//! Whoever revokes, and does not reach every replica, waits until the earlier leases have ended.

use super::feed::MAX_FACTS;
use super::peers::Follower;
use crate::credential::{Holder, Revocation};
use crate::crypto::PublicKey;
use crate::fact::Topic;
use crate::map::NodeId;
use crate::record::Namespace;
use crate::replica::{Output, Replica};
use crate::storage::{Damaged, Storage};
use crate::time::{Micros, SECOND};
use crate::wire::{Cursor, Refusal, Reply, Request, RequestId};

const RENEW_EVERY: Micros = 2 * SECOND;
/// The last topic before the revocations.
const START: Topic =
    Topic::Writer(Holder { namespace: Namespace([u8::MAX; 8]), key: PublicKey([u8::MAX; 32]) });

/// A listing of a peer's revocations. It runs beside the follower's pass, which may wait long for a page
/// or for the disk.
struct Renewal {
    began: Micros,
    /// The peer's facts that it covers at least.
    covers: Option<Cursor>,
    /// The request in flight, and the topic after which that lists.
    request: RequestId,
    after: Topic,
}

/// The lease from one peer.
#[derive(Default)]
pub(crate) struct Lease {
    until: Micros,
    /// The peer's facts among which it has listed every revocation.
    covered: Option<Cursor>,
    renewal: Option<Renewal>,
    /// When the next renewal begins, even if this one is unanswered.
    due: Micros,
}

impl Lease {
    /// Drops the renewal under way, and begins another at once.
    pub(super) fn interrupt(&mut self) {
        (self.renewal, self.due) = (None, 0);
    }

    /// Gives the renewal under way more time, since its answer may be arriving.
    pub(super) fn receiving(&mut self, now: Micros) {
        if self.renewal.is_some() {
            self.due = self.due.max(now + RENEW_EVERY);
        }
    }

    pub(super) fn awaits(&self, reply: &Reply) -> bool {
        self.renewal.as_ref().is_some_and(|renewal| Some(renewal.request) == reply.request())
    }
}

impl<S: Storage> Replica<S> {
    /// Begins the renewals that are due.
    pub(super) fn renew_leases(&mut self) {
        let now = self.now.steady;
        let is_due = |follower: &&Follower| {
            follower.lease.due.max(follower.pace.not_before) <= now
                && follower.standing.as_ref().is_some_and(|standing| standing.is_voting())
        };
        for peer in Vec::from_iter(self.followers.iter().filter(is_due).map(|it| it.peer)) {
            self.with_follower(peer, |replica, follower| {
                let covers = follower.facts_offered;
                let renewal = Renewal { began: now, covers, request: 0, after: START };
                replica.list_revocations(follower, renewal);
                Ok(())
            });
        }
    }

    fn list_revocations(&mut self, follower: &mut Follower, renewal: Renewal) {
        self.followers.clock += 1;
        let (request, after, lease) = (self.followers.clock, renewal.after, &mut follower.lease);
        lease.renewal = Some(Renewal { request, ..renewal });
        lease.due = self.now.steady + Revocation::LEASE;
        let list =
            Request::Facts { request, after: Some(after), lasting: true, since: lease.covered };
        self.sessions.outputs.push(Output::Send(follower.peer, list));
    }

    /// Takes the answer that a renewal awaits. Returns false if no honest peer would give it.
    pub(super) fn revocations_listed(
        &mut self,
        follower: &mut Follower,
        reply: Reply,
    ) -> Result<bool, Damaged> {
        let Some(mut renewal) = follower.lease.renewal.take() else { return Ok(true) };
        follower.lease.due = self.now.steady + RENEW_EVERY;
        let Reply::Facts { facts, mut more, .. } = reply else {
            return Ok(matches!(reply, Reply::Refused { .. }));
        };
        if (more && facts.is_empty()) || facts.len() > MAX_FACTS {
            return Ok(false);
        }
        for fact in facts {
            let topic = fact.topic();
            if topic <= renewal.after {
                return Ok(false);
            } else if !matches!(topic, Topic::Revoked(_)) {
                more = false;
                break;
            } else if !self.learn(fact)? {
                return Ok(false);
            }
            renewal.after = topic;
        }
        if more {
            self.list_revocations(follower, renewal);
        } else {
            follower.lease.until = renewal.began + Revocation::LEASE;
            follower.lease.covered = renewal.covers;
        }
        Ok(true)
    }

    /// Whether it has a lease from `needed` of `members`.
    fn has_leases(&self, members: &[NodeId], needed: usize) -> bool {
        let followers = members.iter().filter_map(|peer| self.followers.get(*peer));
        followers.filter(|follower| self.now.steady < follower.lease.until).count() >= needed
    }

    /// Whether it has lately heard from enough of its group. A newcomer that is still copying has none.
    pub(crate) fn is_informed(&self) -> bool {
        let map = &self.state.map;
        let own = self.state.me.and_then(|me| map.layout.group_with(me));
        let needed = map.quorum() - usize::from(self.state.is_voting());
        own.is_none_or(|group| self.has_leases(map.layout.members(group), needed))
    }

    /// Refuses a client's record unless it is informed.
    pub(crate) fn check_informed(&self) -> Result<(), Refusal> {
        if self.is_informed() { Ok(()) } else { Err(Refusal::CatchingUp) }
    }

    /// A copy may be of slots that it has yet to merge, whose old owners alone may have a revocation.
    pub(crate) fn check_informed_of_sources(&self) -> Result<(), Refusal> {
        let quorum = self.state.map.quorum();
        let has_all = self.sources.iter().all(|members| self.has_leases(members, quorum));
        if has_all { Ok(()) } else { Err(Refusal::CatchingUp) }
    }
}
