//! What a replica gives the peers that follow it: fences, facts, its feed and its records.

use std::ops::Bound::{Excluded, Unbounded};

use super::staging::Waiter;
use super::{Outcome, Replica, SessionId};
use crate::crypto::Signed;
use crate::fact::{Fact, Topic};
use crate::incarnation::Incarnation;
use crate::map::{NodeId, slot};
use crate::record::Key;
use crate::storage::{FeedPage, Storage};
use crate::time::{MILLISECOND, Micros};
use crate::wire::{Cursor, Denial, FRAME_BUDGET, Page, Refusal, Reply, RequestId};

/// The most keys in a fetch. It bounds how long one holds up live traffic.
pub(super) const FETCH_KEYS: usize = 256;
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
        let limit = self.tuning.page_records.min(FETCH_KEYS);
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

    pub(super) fn list_feed(
        &mut self,
        session: SessionId,
        request: RequestId,
        peer: NodeId,
        cursor: Cursor,
        brief: bool,
    ) -> Outcome {
        self.check_incarnated()?;
        let storage = &self.records.storage;
        let from = Some(self.state.identity.resume(cursor)).filter(|&at| at <= storage.feed_end());
        let from = from.unwrap_or(0);
        let (limit, is_mate) = (self.tuning.page_records, self.followers.is_mate(peer));
        let is_brief = brief && is_mate && cursor.issuer == self.state.identity.nonce();
        let (fingerprints, keys, next, end) =
            match self.receipts.since(from, limit).filter(|_| is_brief) {
                Some((receipts, reach)) => {
                    let end = self.receipts.end().max(self.marked_feed_end);
                    (receipts, Vec::new(), reach.unwrap_or(end), end)
                }
                None => {
                    let FeedPage { mut entries, next, end } = storage.feed(from, limit)?;
                    if !is_mate {
                        let wanted = self.state.map.slots_kept_by(peer);
                        entries.retain(|(key, _)| wanted.contains(slot(&key.id)));
                    }
                    let (keys, fingerprints) = entries.into_iter().unzip();
                    (fingerprints, keys, next, end)
                }
            };
        // The store moves records on its own, and the marker does not cover that. A cursor past the
        // last commit could outlive a rollback that nobody notices.
        let position = next.min(self.marked_feed_end).max(from);
        if position < next {
            self.staging.hurry();
        }
        let page = Page {
            fingerprints,
            keys,
            next: Cursor { issuer: self.state.identity.nonce(), position },
            remaining: end.saturating_sub(next),
            facts: self.lasting_digest(),
        };
        self.sessions.reply(session, Reply::Page { request, page: Box::new(page) });
        Ok(())
    }

    pub(super) fn fetch(
        &mut self,
        session: SessionId,
        request: RequestId,
        keys: &[Key],
    ) -> Outcome {
        self.check_incarnated()?;
        let (mut records, mut bytes, mut covered) = (Vec::new(), 0, 0);
        for key in keys.iter().take(FETCH_KEYS) {
            if bytes >= FRAME_BUDGET {
                break;
            }
            covered += 1;
            // The feed may list a record a moment before `fresh` has it, so this goes to the store.
            if let Some(record) = self.records.storage.record(key)? {
                // Damage may have taken the writer's credential, which a merge brings back.
                self.verifier.writer(&record.writer()).ok_or(Refusal::CatchingUp)?;
                bytes += record.ciphertext.len();
                self.sessions.introduce(session, record.writer(), &self.verifier);
                records.push(record);
            }
        }
        self.sessions.reply(session, Reply::Fetched { request, records, covered });
        Ok(())
    }
}
