//! What a replica gives the peers that follow it: fences, facts, and the answers of its passes.

use crate::fact_table::Listed;
use crate::pass::{Host, ration};
use crate::{Outcome, Replica, SessionId};
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Topic;
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::formats::pass;
use quorate_protocol::incarnation::Incarnation;
use quorate_protocol::map::{NodeId, Phase, SLOTS};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::{Cursor, Denial, FRAME_BUDGET, MAX_FACTS, Refusal, Reply, RequestId};

/// The least time between one peer's fences, since each costs every session a new standing.
const FENCE_GAP: Micros = 50 * MILLISECOND;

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
        let allowed = self.peers.fence_allowed.entry(peer).or_default();
        if self.now.steady < *allowed {
            return Err(Refusal::Overloaded.into());
        }
        *allowed = self.now.steady + FENCE_GAP;
        if incarnation.body.node != peer || self.learn_incarnation(incarnation).is_err() {
            return Err(Denial::Violation.into());
        }
        // A standing names mates only. Another's fence would pass on what a lying mate has said since.
        if self.peers.is_mate(peer) {
            self.announce();
        }
        self.staging.wait(session, request);
        Ok(())
    }

    /// Takes a ceiling from a newcomer to its group. A member that has lost its disk in a switch may have nobody
    /// to follow until the newcomers have merged from it.
    pub(crate) fn copy_ceiling(&mut self, peer: NodeId, signed: Signed<Ceiling>) -> Outcome {
        let Ceiling { namespace, signer, era, .. } = signed.body;
        let lacks = |set| {
            self.sets[set].bounds(&namespace).is_some_and(|it| it.ceiling < signed.body.ballot())
        };
        if self.peers.is_mate(peer)
            && self.sets.ids().any(lacks)
            && self.could_sign(&namespace, &signer, era)
        {
            let is_signed = signed.is_by(&self.state.map.cluster, &signer);
            is_signed.then_some(()).ok_or(Denial::Violation)?;
            for set in &mut self.sets.each {
                set.passes.copy_ceiling(self.now.steady, signed.clone());
            }
        }
        Ok(())
    }

    pub(crate) fn list_facts(
        &mut self,
        session: SessionId,
        request: RequestId,
        after: Option<Topic>,
        since: Option<Cursor>,
    ) -> Outcome {
        self.check_incarnated()?;
        let key = self.sessions.get(session).map(|open| open.key);
        let peer = key.and_then(|key| self.state.map.node_with_key(&key));
        let is_peer = peer.is_some();
        let (now, rations) = (self.now.steady, &mut self.peers.fact_rations);
        rations.fit(now, self.facts.usage());
        if peer.is_some_and(|peer| now < rations.ready(peer)) {
            return Err(Refusal::Overloaded.into());
        }
        if is_peer && after.is_none() {
            self.tell_drafts(session);
        }
        let (latest, limit) = (self.facts.latest(), self.tuning.page_records.min(MAX_FACTS));
        self.peers.listeners.extend(peer.map(|peer| (peer, (session, latest))));
        let news = (since != Some(latest)).then(|| self.facts.list(after, since));
        let mut listed = news.into_iter().flatten();
        let (mut facts, mut bytes, mut is_page_over) = (Vec::new(), 0, false);
        let more = loop {
            let Some(Listed { fact, ends_page }) = listed.next() else { break false };
            if is_page_over || facts.len() >= limit || bytes >= FRAME_BUDGET {
                break true;
            }
            is_page_over = ends_page;
            bytes += borsh::object_length(fact).unwrap_or(FRAME_BUDGET);
            facts.push(fact.clone());
        };
        drop(listed);
        if let Some(peer) = peer {
            let keys = ration::of_writes(facts.len() as u64, bytes as u64);
            self.peers.fact_rations.spend(now, peer, keys);
        }
        // A restricted namespace keeps only the revocations of its members.
        for fact in facts.iter().filter(|_| is_peer) {
            if let Topic::Revoked(holder) = fact.topic() {
                self.tell_eras(session, holder.namespace);
            }
        }
        self.sessions.reply(session, Reply::Facts { request, facts, more, latest });
        Ok(())
    }

    /// Tells each follower once that there are facts which it has not been shown.
    pub(super) fn announce_facts(&mut self) {
        let latest = self.facts.latest();
        for (_, (session, _)) in self.peers.listeners.extract_if(.., |_, it| it.1 != latest) {
            self.sessions.reply(session, Reply::NewFacts);
        }
    }

    /// Hands a follower's request to the passes of the set that has `slot`.
    pub(crate) fn feed(
        &mut self,
        (session, request): (SessionId, RequestId),
        follower: NodeId,
        slot: u16,
        message: pass::Request,
    ) -> Outcome {
        self.check_incarnated()?;
        let slot = Some(usize::from(slot)).filter(|slot| *slot < SLOTS).ok_or(Denial::Violation)?;
        let is_withheld = self.sets.holds_clients() && !self.peers.is_mate(follower);
        let set = self.sets.each.iter_mut().find(|set| set.duty.slots().contains(slot));
        let may_follow = match &message {
            pass::Request::Open(slots) => {
                slots.contains(slot) && self.state.map.slots_kept_by(follower).covers(slots)
            }
            _ => true,
        };
        let map = &self.state.map;
        let layout =
            if let Phase::Switching { previous, .. } = &map.phase { previous } else { &map.layout };
        if set.is_none()
            && layout.members(layout.slots[slot]).contains(&follower)
            && !self.peers.is_mate(follower)
        {
            let message = Box::new(self.answer_heir(message));
            self.sessions.reply(session, Reply::Pass { request, message });
            return Ok(());
        }
        let set = set.filter(|_| may_follow).ok_or(Refusal::Moved)?;
        // Another group would serve a restored copy's keys too soon.
        if is_withheld {
            return Err(Refusal::CatchingUp.into());
        }
        let (latest, unanswered) = set.followers.entry(follower).or_insert((session, [].into()));
        let earlier = std::mem::replace(latest, session);
        // A follower that has given up its requests, or a session, has missed replies.
        if earlier != session
            || matches!(message, pass::Request::Open(_))
            || unanswered.len() == pass::MAX_IN_FLIGHT
        {
            set.passes.follower_left(follower);
            for request in unanswered.drain(..) {
                self.sessions.refuse(earlier, request, Refusal::Inapplicable);
            }
        }
        unanswered.push_back(request);
        set.passes.request(follower, message);
        Ok(())
    }

    pub(super) fn forget_closed_followers(&mut self) {
        for set in &mut self.sets.each {
            let is_closed = |_: &_, it: &mut (SessionId, _)| self.sessions.get(it.0).is_none();
            for (follower, _) in set.followers.extract_if(.., is_closed) {
                set.passes.follower_left(follower);
            }
        }
    }
}
