//! What a replica gives the peers that follow it: fences and facts.

use std::ops::Bound::{Excluded, Unbounded};

use super::staging::Waiter;
use super::{Outcome, Replica, SessionId};
use crate::crypto::Signed;
use crate::fact::{Fact, Topic};
use crate::incarnation::Incarnation;
use crate::map::NodeId;
use crate::storage::Storage;
use crate::time::{MILLISECOND, Micros};
use crate::wire::{Denial, FRAME_BUDGET, Refusal, Reply, RequestId};

/// The most facts in a reply. It bounds how long one holds up live traffic.
pub(super) const MAX_FACTS: usize = 256;
/// The least time between one peer's fences, since each costs every session a new standing.
const FENCE_GAP: Micros = 50 * MILLISECOND;

impl<S: Storage> Replica<S> {
    /// After a restart its standing names an old incarnation, until the new one is on disk.
    pub(super) fn check_incarnated(&self) -> Result<(), Refusal> {
        let current = self.state.identity.nonce() == self.next.identity.nonce();
        if current { Ok(()) } else { Err(Refusal::CatchingUp) }
    }

    pub(super) fn fence(
        &mut self,
        session: SessionId,
        request: RequestId,
        peer: NodeId,
        incarnation: Signed<Incarnation>,
    ) -> Outcome {
        self.check_incarnated()?;
        self.check_room(0)?;
        let allowed = self.fence_allowed.entry(peer).or_default();
        if self.now.steady < *allowed {
            return Err(Refusal::Overloaded.into());
        }
        *allowed = self.now.steady + FENCE_GAP;
        if incarnation.body.node != peer || !self.learn(Fact::Incarnation(incarnation))? {
            return Err(Denial::Violation.into());
        }
        self.announce();
        self.staging.wait(Waiter::Fence { session, request });
        Ok(())
    }

    pub(super) fn list_facts(
        &mut self,
        session: SessionId,
        request: RequestId,
        after: Option<Topic>,
        lasting: bool,
    ) -> Outcome {
        self.check_incarnated()?;
        let after_proposal = match after {
            Some(Topic::Proposal(key, base)) => Some((key, base)),
            _ => None,
        };
        let proposals = self.acceptor.live_after(after_proposal);
        let proposals =
            proposals.take_while(|_| !lasting && !matches!(after, Some(Topic::Rotation(_))));
        let kept = |rotations: bool| {
            (self.facts.range((after.map_or(Unbounded, Excluded), Unbounded)))
                .filter(move |(topic, _)| matches!(topic, Topic::Rotation(_)) == rotations)
                .filter(move |(topic, _)| !lasting || topic.is_lasting())
                .map(|(_, fact)| fact.clone())
        };
        let mut rest = kept(false)
            .chain(proposals.map(|proposal| Fact::Proposal(Box::new(proposal.clone()))))
            .chain(kept(true))
            .peekable();
        let (mut facts, mut bytes) = (Vec::new(), 0);
        let limit = self.tuning.page_records.min(MAX_FACTS);
        while let Some(fact) = rest.next_if(|_| facts.len() < limit && bytes < FRAME_BUDGET) {
            bytes += borsh::object_length(&fact).unwrap_or(FRAME_BUDGET);
            if let Some(writer) = fact.signer() {
                self.sessions.introduce(session, writer, &self.verifier);
            }
            facts.push(fact);
        }
        let more = rest.peek().is_some();
        self.sessions.reply(session, Reply::Facts { request, facts, more });
        Ok(())
    }
}
