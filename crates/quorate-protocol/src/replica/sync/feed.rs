//! What a replica gives the peers that follow it: fences and facts.

use crate::crypto::Signed;
use crate::fact::{Fact, Topic};
use crate::incarnation::Incarnation;
use crate::map::NodeId;
use crate::replica::fact_table::Listed;
use crate::replica::log::staging::Waiter;
use crate::replica::{Outcome, Replica, SessionId};
use crate::storage::Storage;
use crate::time::{MILLISECOND, Micros};
use crate::wire::{Cursor, Denial, FRAME_BUDGET, Refusal, Reply, RequestId};

/// The most facts in a reply. It bounds how long one holds up live traffic.
pub(crate) const MAX_FACTS: usize = 256;
/// The least time between one peer's fences, since each costs every session a new standing.
const FENCE_GAP: Micros = 50 * MILLISECOND;

/// The acceptor has the proposals, whose place in a listing is before these.
fn is_after_proposals(topic: Topic) -> bool {
    matches!(topic, Topic::Rotation(_) | Topic::Order(_))
}

impl<S: Storage> Replica<S> {
    /// After a restart its standing names an old incarnation, until the new one is on disk.
    pub(crate) fn check_incarnated(&self) -> Result<(), Refusal> {
        let current = self.state.identity.nonce() == self.next.identity.nonce();
        if current { Ok(()) } else { Err(Refusal::CatchingUp) }
    }

    pub(crate) fn fence(
        &mut self,
        session: SessionId,
        request: RequestId,
        peer: NodeId,
        incarnation: Signed<Incarnation>,
    ) -> Outcome {
        self.check_incarnated()?;
        self.check_room()?;
        let allowed = self.fence_allowed.entry(peer).or_default();
        if self.now.steady < *allowed {
            return Err(Refusal::Overloaded.into());
        }
        *allowed = self.now.steady + FENCE_GAP;
        if incarnation.body.node != peer || !self.learn(Fact::Incarnation(incarnation))? {
            return Err(Denial::Violation.into());
        }
        // A standing names mates only. Another's fence would pass on what a lying mate has said since.
        if self.followers.is_mate(peer) {
            self.announce();
        }
        if let Some(keys) = self.only_loss() {
            self.sessions.reply(session, Reply::Discarded(keys.iter().copied().collect()));
        }
        self.staging.wait(Waiter::Done { session, request });
        Ok(())
    }

    pub(crate) fn list_facts(
        &mut self,
        session: SessionId,
        request: RequestId,
        after: Option<Topic>,
        lasting: bool,
        since: Option<Cursor>,
    ) -> Outcome {
        self.check_incarnated()?;
        let key = self.sessions.get(session).map(|open| open.key);
        let is_peer = key.is_some_and(|key| self.state.map.node_with_key(&key).is_some());
        if is_peer && !lasting && after.is_none() {
            self.tell_drafts(session);
        }
        let after_proposal = match after {
            Some(Topic::Proposal(key, base)) => Some((key, base)),
            _ => None,
        };
        let limit = self.tuning.page_records.min(MAX_FACTS);
        let has_proposals = !lasting && !after.is_some_and(is_after_proposals);
        let proposals = has_proposals.then(|| self.acceptor.open.after(after_proposal, limit + 1));
        let is_after_proposals = |listed: &Listed| is_after_proposals(listed.fact.topic());
        let mut kept = self.facts.list(after, since, lasting).peekable();
        let mut proposals = proposals.into_iter().flatten().map(Box::new).map(Fact::Proposal);
        let (mut facts, mut bytes, mut is_page_over) = (Vec::new(), 0, false);
        let mut next = || {
            let copy = |listed: Listed| (listed.fact.clone(), listed.ends_page);
            (kept.next_if(|listed| !is_after_proposals(listed)).map(copy))
                .or_else(|| Some((proposals.next()?, false)))
                .or_else(|| kept.next().map(copy))
        };
        let more = loop {
            let Some((fact, ends_page)) = next() else { break false };
            if is_page_over || facts.len() >= limit || bytes >= FRAME_BUDGET {
                break true;
            }
            is_page_over = ends_page;
            bytes += borsh::object_length(&fact).unwrap_or(FRAME_BUDGET);
            // A restricted namespace keeps only the revocations of its decree's members.
            let revoked = match fact.topic() {
                Topic::Revoked(holder) if is_peer => Some(holder),
                _ => None,
            };
            if let Some(writer) = fact.signer().or(revoked) {
                self.sessions.introduce(session, writer, &self.verifier);
            }
            facts.push(fact);
        };
        self.sessions.reply(session, Reply::Facts { request, facts, more });
        Ok(())
    }
}
