//! One session to a peer. The replica fences the peer if need be, and then lists its facts whenever it has new ones.
//! Its passes share the session. Each peer has its own, so a liar holds back nobody else's.

use std::sync::Arc;

use super::peers::{Follower, Listing};
use crate::facts::Unlearned;
use crate::{Output, Replica};
use quorate_protocol::fact::Fact;
use quorate_protocol::incarnation::{Condition, Standing};
use quorate_protocol::map::NodeId;
use quorate_protocol::offence::Offence;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::{Cursor, MAX_FACTS, Reply, Request, RequestId};

/// Between listings while merging, and before trying again after a refusal.
pub(super) const RETRY: Micros = 20 * MILLISECOND;
/// Between pages that brought nothing, which bounds the cost of an endless listing.
const BARREN_GAP: Micros = 2 * MILLISECOND;
/// How many periods a voter waits for word of new facts before it asks anyway.
const QUIET_PERIODS: Micros = 16;

impl<S: Storage> Replica<S> {
    /// Runs `act` with the follower of `peer` taken out of the table. Its passes then follow it if they may.
    pub(super) fn with_follower(
        &mut self,
        peer: NodeId,
        act: impl FnOnce(&mut Self, &mut Follower),
    ) {
        let Some(mut follower) = self.peers.each.get_mut(&peer).and_then(Option::take) else {
            return;
        };
        act(self, &mut follower);
        follower.resumes_at.take_if(|at| *at <= self.now.steady);
        let is_followed = follower.resumes_at.is_none() && self.is_ready(&follower);
        for set in &mut self.sets.each {
            set.set_following(peer, is_followed && !set.duty.is_put_off(&self.state));
        }
        self.peers.each.insert(peer, Some(follower));
    }

    /// Whether what the peer says can count. Nobody may hear of an incarnation before that is on disk.
    fn is_ready(&self, follower: &Follower) -> bool {
        self.has_usable_standing(follower)
            && self.check_incarnated().is_ok()
            && !self.must_fence(follower)
    }

    /// Whether the peer has shown the replica's map, and its own latest incarnation.
    pub(super) fn has_usable_standing(&self, follower: &Follower) -> bool {
        follower.standing.as_ref().is_some_and(|it| it.map == self.state.map.digest())
            && self.is_current(follower)
    }

    /// A mate's later votes must void those of this replica's earlier incarnations.
    fn must_fence(&self, follower: &Follower) -> bool {
        let shown = follower.standing.as_ref().zip(self.state.me).map(|(it, me)| it.number(me));
        let is_known = self.state.is_voting() && shown == Some(self.state.identity.number());
        self.peers.is_mate(follower.peer) && follower.fenced.is_none() && !is_known
    }

    fn tell_peer(&mut self, follower: &Follower, request: Request) {
        self.sessions.outputs.push(Output::Send(follower.peer, request));
    }

    fn ask_peer(&mut self, follower: &mut Follower, make: impl FnOnce(RequestId) -> Request) {
        let request = self.peers.tick();
        (follower.asked, follower.wake) = (Some((request, self.now.steady)), Micros::MAX);
        self.tell_peer(follower, make(request));
    }

    /// Begins a new session to `peer`.
    pub(super) fn greet(&mut self, peer: NodeId) {
        // What was meant for the last session must not go before this one's hello.
        let is_stale = |output: &Output| matches!(output, Output::Send(to, _) if *to == peer);
        self.sessions.outputs.retain(|output| !is_stale(output));
        let hello = Request::Hello { credential: None, epoch: self.state.map.epoch() };
        self.sessions.outputs.push(Output::Send(peer, hello));
    }

    pub(crate) fn peer_connected(&mut self, peer: NodeId) {
        if self.peers.neighbour == Some(peer) {
            return self.neighbour_connected(peer);
        }
        self.peer_disconnected(peer);
        self.with_follower(peer, |replica, follower| {
            replica.greet(peer);
            (follower.connected, follower.late_answers, follower.given_up) = (true, 0, 0..0);
            follower.useless_since = None;
        });
    }

    pub(crate) fn peer_disconnected(&mut self, peer: NodeId) {
        self.with_follower(peer, |_, follower| follower.disconnect());
    }

    pub(crate) fn peer_receiving(&mut self, peer: NodeId) {
        let now = self.now.steady;
        self.with_follower(peer, |_, follower| follower.receiving_at = now);
        self.sets.each.iter_mut().for_each(|set| set.passes.receiving(now, peer));
    }

    pub(crate) fn peer_garbled(&mut self, peer: NodeId) {
        self.peers.accuse(peer, Offence::UnfitReply);
    }

    pub(crate) fn peer_reply(&mut self, peer: NodeId, reply: Reply) {
        self.with_follower(peer, |replica, follower| {
            if let Err(offence) = replica.hear(follower, reply) {
                follower.lied(replica.now.steady, offence);
            }
        });
    }

    fn hear(&mut self, follower: &mut Follower, reply: Reply) -> Result<(), Offence> {
        let now = self.now.steady;
        let (is_genuine, forgery) = match reply {
            reply if !reply.fits(&self.state.map) => return Err(Offence::UnfitReply),
            Reply::Standing(standing) => return self.hear_standing(follower, standing),
            reply if reply.request().is_some() => return self.hear_answer(follower, reply),
            Reply::NewFacts => {
                follower.quiet_until = 0;
                return Ok(());
            }
            _ if follower.allowance.is_forging(now) => return Ok(()),
            Reply::Map(map) => (self.offer_map(map), Offence::ForgedMap),
            Reply::Draft(draft) => (self.merge_draft(draft), Offence::ForgedMap),
            Reply::Writer(credential) => {
                (self.hear_fact(follower, Fact::Writer(credential)), Offence::ForgedCredential)
            }
            Reply::Era(certificate) => {
                (self.hear_fact(follower, certificate.into()), Offence::ForgedRotation)
            }
            Reply::Evicted(order) => {
                (self.hear_fact(follower, Fact::Order(order)), Offence::ForgedEviction)
            }
            _ => return Ok(()),
        };
        if !is_genuine {
            follower.allowance.forged(now);
            return Err(forgery);
        }
        Ok(())
    }

    /// Returns false if it is forged.
    fn hear_fact(&mut self, follower: &mut Follower, fact: Fact) -> bool {
        match self.learn(fact) {
            Ok(()) => {}
            Err(Unlearned::NoRoom) => _ = follower.skipped.get_or_insert(self.facts.retries()),
            Err(Unlearned::Forged) => return false,
        }
        true
    }

    fn hear_standing(
        &mut self,
        follower: &mut Follower,
        standing: Arc<Standing>,
    ) -> Result<(), Offence> {
        let (now, peer) = (self.now.steady, follower.peer);
        if !follower.allowance.take(now, &self.state.map) {
            (follower.standing, follower.postponed) = (None, Some(standing));
            follower.abandon(now + RETRY);
            return Ok(());
        }
        if !standing.incarnations.iter().all(|it| self.learn_incarnation(it.clone()).is_ok()) {
            return Err(Offence::ForgedIncarnation);
        }
        let number = standing.number(peer);
        if std::mem::replace(&mut follower.incarnation, number) != number {
            (follower.fenced, follower.listed) = (None, None);
        }
        let essence = |it: &Standing| (it.map, it.condition, it.number(peer), it.is_restored);
        if follower.standing.as_deref().map(essence) != Some(essence(&standing)) {
            follower.abandon(0);
        }
        (follower.standing, follower.postponed) = (Some(standing), None);
        Ok(())
    }

    fn hear_answer(&mut self, follower: &mut Follower, reply: Reply) -> Result<(), Offence> {
        let (now, peer, request) = (self.now.steady, follower.peer, reply.request());
        request.inspect(|it| follower.note_answer(it));
        for set in &mut self.sets.each {
            let Some(asked) = set.followed.get_mut(&peer) else { continue };
            let Some(place) = asked.iter().position(|it| Some(it.0) == request) else { continue };
            match reply {
                Reply::Pass { message, .. } if place == 0 => {
                    asked.pop_front();
                    follower.owes_since = asked.front().map(|_| now);
                    asked.iter_mut().for_each(|(_, since)| *since = now);
                    set.passes.reply(peer, *message);
                }
                _ => follower.resumes_at = Some(now + self.tuning.passes.patience),
            }
            return Ok(());
        }
        if follower.asked.take_if(|(asked, _)| Some(*asked) == request).is_none() {
            return Ok(());
        }
        match (follower.listing, reply) {
            (_, Reply::Refused { .. }) => follower.wake = now + RETRY,
            (None, Reply::Done { .. }) => {
                let own = self.state.identity.incarnation.as_ref().map(|own| &own.body);
                let recorded = follower.standing.as_ref().zip(self.state.me);
                let is_taken = recorded.and_then(|(standing, me)| standing.incarnation(me)) == own;
                follower.fenced = is_taken.then(|| self.peers.tick());
                follower.abandon(if is_taken { 0 } else { now + RETRY });
            }
            (Some(listing), Reply::Facts { facts, more, latest, .. }) => {
                self.hear_page(follower, listing, facts, more, latest)
                    .ok_or(Offence::UnfitReply)?;
            }
            _ => return Err(Offence::UnfitReply),
        }
        Ok(())
    }

    /// Returns `None` if no honest peer would give it.
    fn hear_page(
        &mut self,
        follower: &mut Follower,
        mut listing: Listing,
        facts: Vec<Fact>,
        more: bool,
        latest: Cursor,
    ) -> Option<()> {
        (usize::from(more)..=MAX_FACTS).contains(&facts.len()).then_some(())?;
        let (now, before) = (self.now.steady, self.facts.latest());
        for fact in facts {
            let topic = fact.topic();
            let is_in_order = listing.after.replace(topic) < Some(topic);
            (is_in_order && self.hear_fact(follower, fact)).then_some(())?;
        }
        listing.covers.get_or_insert(latest);
        if more {
            let gap = if self.facts.latest() == before { BARREN_GAP } else { 0 };
            (follower.listing, follower.wake) = (Some(listing), now + gap);
            return Some(());
        }
        follower.since = listing.covers;
        if listing.condition == Condition::Voting {
            follower.has_listed_voter = true;
        }
        // A merge that had no room for a fact must go back for it.
        follower.listed = follower.skipped.is_none().then_some(listing);
        let is_awaited = !self.state.is_voting() && !self.peers.merge.has_facts;
        let period = self.tuning.passes.period;
        follower.abandon(now + if is_awaited { RETRY.min(period) } else { period });
        if self.state.is_voting() && follower.listed.is_some() && follower.since == Some(latest) {
            follower.quiet_until = now + QUIET_PERIODS * period;
        }
        Some(())
    }

    pub(super) fn poll_followers(&mut self) {
        let due = self.peers.iter().filter(|it| it.next_wake() <= self.now.steady);
        for peer in Vec::from_iter(due.map(|follower| follower.peer)) {
            self.with_follower(peer, Self::follow);
        }
    }

    fn follow(&mut self, follower: &mut Follower) {
        let now = self.now.steady;
        if follower.wake > now {
            return;
        }
        follower.wake = Micros::MAX;
        if let Some(postponed) = follower.postponed.take() {
            let heard = self.hear_standing(follower, postponed);
            return heard.unwrap_or_else(|offence| follower.lied(now, offence));
        }
        let Some(standing) = follower.standing.clone() else { return };
        if standing.epoch < self.state.map.epoch() {
            return self.tell_peer(follower, Request::Map(self.state.map.signed().clone()));
        }
        follower.wake = now + self.tuning.passes.period;
        if standing.map != self.state.map.digest() || self.check_incarnated().is_err() {
            return;
        }
        if !self.is_current(follower) {
            if let Some(later) = self.incarnation_of(follower.peer).cloned() {
                self.tell_peer(follower, Request::Learn(Fact::Incarnation(later)));
            }
            return;
        }
        if let Some(incarnation) = self.state.identity.incarnation.clone()
            && self.must_fence(follower)
        {
            follower.listing = None;
            return self.ask_peer(follower, |request| Request::Fence { request, incarnation });
        }
        if now < follower.quiet_until {
            return;
        }
        let (began, condition, is_of_copy) =
            (self.peers.tick(), standing.condition, standing.is_restored);
        let new = Listing { began, condition, is_of_copy, after: None, covers: None };
        let (after, since) = (follower.listing.get_or_insert(new).after, &mut follower.since);
        let retries = self.facts.retries();
        if after.is_none() && follower.skipped.take_if(|then| *then != retries).is_some() {
            *since = None;
        }
        let since = *since;
        self.ask_peer(follower, |request| Request::Facts { request, after, since });
    }
}
