//! Finishing the proposals that other clients abandoned, when a replica offers them.
//!
//! An adopter is only a slow proposer: it pursues the proposal's base as the proposer would have,
//! and stores whatever is chosen there. A liar may offer any proposal that was ever signed, so an
//! offer proves nothing. Adoptions run apart from the client's own updates, and never hold those up.
//!
//! A proposal to carry a key over is not pursued once its rotation is complete. Its instance is ended
//! with a delete, unless the proposal may have been chosen.
//!
//! Several members often offer one instance, and each offer needs a try with that member's reserve.
//! Those adoptions take turns, since a client's rival proposers would only outbid each other.

use std::collections::BTreeMap;

use super::carry::deleted;
use super::prepare::Prepared;
use super::proposer::{Attempt, Proposer};
use crate::batch::Item;
use crate::client::context::Context;
use crate::client::jobs::Completion;
use crate::client::{Cipher, Client};
use crate::credential::Role;
use crate::map::NodeId;
use crate::offence::Offence;
use crate::proposal::{Ballot, Bid, Proposal, Reserve, first_bytes};
use crate::record::{Id, Stamp};
use crate::rules::proposer::{Base, Pursued, Successor};
use crate::time::{Micros, SECOND};
use crate::wire::Pursuit;

/// A member that still wants a proposal finished offers it again long before this has passed.
const LIFETIME: Micros = 60 * SECOND;
/// Each offer may start a round, so even the smallest is not free.
const LEAST_COST: Micros = 100;
/// How many of an offer's signatures are checked together. A forged one wastes no more than these.
const CHECKED_TOGETHER: usize = 32;

/// What comes next for an adoption.
enum Next {
    Wait,
    Prepare(Attempt),
    /// Its accept failed, perhaps for lack of room in its member's reserve. Another offer of the
    /// instance may try first, and its own next ballot must pass this time.
    Yield(Micros),
    Done,
}

struct Adoption {
    offered: Proposal,
    proposer: Proposer,
    /// What the accept under way is for.
    accepting: Option<Successor>,
}

impl Adoption {
    fn prepare(&mut self, cx: &mut Context<impl Cipher>, above: Micros) -> Next {
        // Replicas must say if they have forgotten any proposal since this one was signed.
        let Bid { base, ballot } = self.offered.bid;
        let is_late = cx.generations.is_late_carry(&self.offered.version);
        let pursuit = (!is_late).then_some(Pursuit { base, since: ballot });
        self.proposer.prepare(cx, above, pursuit).map_or(Next::Done, Next::Prepare)
    }

    /// Ends the instance of a late carry, given what the key holds.
    fn end_late_carry(
        &mut self,
        cx: &mut Context<impl Cipher>,
        base: Base,
        ballot: Ballot,
    ) -> Next {
        let Proposal { key, bid, version, ciphertext, .. } = &self.offered;
        if base.instance != bid.base {
            self.proposer.release(cx);
            return self.send(cx, None, (base.stamp.version, base.ciphertext));
        }
        // A value that can't be read gives no name for a delete. The next rotation drops its proposal.
        let delete = || {
            (base.stamp == Stamp::ABSENT).then_some(())?;
            let deleted = deleted(&cx.cipher.open(key, version, ciphertext)?)?;
            let version = bid.base.successor(version.generation)?;
            Some((version, cx.cipher.seal(key, &version, &deleted)))
        };
        let Some(successor) = base.unfinished.or_else(delete) else { return Next::Done };
        self.proposer.promised();
        self.send(cx, Some(Bid { base: base.instance, ballot }), successor)
    }

    /// Sends a successor to be accepted under `bid`, or with none to be stored.
    fn send(&mut self, cx: &mut Context<impl Cipher>, bid: Option<Bid>, sent: Successor) -> Next {
        // Not even a client of the sweep may, since the owner would not wait for the outcome.
        if bid.is_some() && cx.generations.is_stopped_carry(&sent.0) {
            return Next::Done;
        }
        self.accepting = bid.map(|_| sent.clone());
        let (step, (version, ciphertext)) = (self.proposer.begin_step(cx), sent);
        cx.post(step, Item { id: self.offered.key.id, version, bid, ciphertext });
        Next::Wait
    }

    fn hear(&mut self, cx: &mut Context<impl Cipher>, completion: Completion) -> Next {
        let Proposal { bid: Bid { base, .. }, version, ref ciphertext, .. } = self.offered;
        let (offered, accepting) = ((version, ciphertext.clone()), self.accepting.take());
        match (completion, self.proposer.ballot(), accepting) {
            (Completion::Prepared(Prepared::Pursued(Pursued::Open(later))), Some(ballot), _) => {
                self.proposer.promised();
                self.send(cx, Some(Bid { base, ballot }), later.unwrap_or(offered))
            }
            (
                Completion::Prepared(Prepared::Base(base, _) | Prepared::Undecryptable(base)),
                Some(ballot),
                _,
            ) => self.end_late_carry(cx, *base, ballot),
            // Only a liar may hold the record that it was shown, and then repair would not spread it.
            (Completion::Prepared(Prepared::Pursued(Pursued::Found(stamp, ciphertext))), ..) => {
                self.proposer.release(cx);
                self.send(cx, None, (stamp.version, ciphertext))
            }
            (Completion::Outbid(preemption), _, accepting) => {
                let above = self.proposer.outbid(preemption, accepting.is_some());
                if accepting.is_some() { Next::Yield(above) } else { self.prepare(cx, above) }
            }
            (Completion::Chosen(_), _, Some(chosen)) => self.send(cx, None, chosen),
            (Completion::Saved(_), ..) => {
                self.proposer.stored();
                Next::Done
            }
            _ => Next::Done,
        }
    }

    fn end(&mut self, cx: &mut Context<impl Cipher>) {
        self.proposer.end_step(cx);
        self.proposer.release(cx);
    }
}

/// One member's offers.
#[derive(Default)]
struct Offerer {
    running: BTreeMap<Id, Adoption>,
    /// The adoptions that wait for their turn: since when, and the time that their ballot must pass.
    queued: BTreeMap<Id, (Micros, Micros)>,
    /// When to give those up.
    deadline: Micros,
    /// Its latest offer, until that is taken.
    waiting: Option<Vec<Proposal>>,
    /// Taking a proposal moves this ahead, and getting one chosen moves it back. So a liar's offers
    /// of instances that have ended cost little.
    next_offer: Micros,
}

/// How long a member's next offer waits for `proposal`, if that leads to nothing.
fn cost(cx: &Context<impl Cipher>, proposal: &Proposal) -> Micros {
    let limits = &cx.tuning.limits;
    let share = limits.abandoned_after * proposal.weight().min(limits.offer_bytes) as Micros
        / limits.offer_bytes as Micros;
    share.max(LEAST_COST)
}

impl Offerer {
    fn give_up(&mut self, cx: &mut Context<impl Cipher>, is_over: impl Fn(&Proposal) -> bool) {
        let over = self.running.extract_if(.., |_, adoption| is_over(&adoption.offered));
        over.for_each(|(_, mut adoption)| adoption.end(cx));
        self.queued.retain(|id, _| self.running.contains_key(id));
    }

    /// Goes on with the adoptions that are in the new offer too, and queues the rest of it.
    fn take(
        &mut self,
        cx: &mut Context<impl Cipher>,
        member: NodeId,
        mut offer: Vec<Proposal>,
        is_running: impl Fn(&Proposal) -> bool,
    ) {
        // Members mostly offer the same proposals. Only the oldest must go under this one's name.
        let mut is_oldest = true;
        offer.retain(|offered| std::mem::take(&mut is_oldest) || !is_running(offered));
        let mut earlier = std::mem::take(&mut self.running);
        (self.deadline, self.next_offer) = (cx.now.steady + LIFETIME, cx.now.steady);
        if cx.is_forged(member, &offer) {
            self.next_offer += cx.tuning.limits.abandoned_after;
            offer.clear();
        }
        for (index, offered) in offer.into_iter().enumerate() {
            let (id, reserve) = (offered.key.id, Reserve { member, is_oldest: index == 0 });
            self.next_offer += cost(cx, &offered);
            if self.running.contains_key(&id) || !cx.may_adopt(member, &offered) {
                continue;
            }
            let same = |_: &Id, old: &mut Adoption| old.offered.bid.base == offered.bid.base;
            let known = earlier.extract_if(id..=id, same).next().map(|(_, adoption)| adoption);
            let is_new = known.is_none();
            let new = Adoption { offered, proposer: Proposer::new(id), accepting: None };
            let mut adoption = known.unwrap_or(new);
            adoption.proposer.adopt_for(reserve);
            if is_new {
                self.queued.insert(id, (cx.now.steady, 0));
            }
            self.running.insert(id, adoption);
        }
        earlier.values_mut().for_each(|adoption| adoption.end(cx));
        self.queued.retain(|id, _| self.running.contains_key(id));
    }

    fn is_running(&self, offered: &Proposal) -> bool {
        let running = self.running.get(&offered.key.id);
        running.is_some_and(|adoption| adoption.offered.bid.base == offered.bid.base)
    }

    fn has_turn(&self, offered: &Proposal) -> bool {
        self.is_running(offered) && !self.queued.contains_key(&offered.key.id)
    }

    fn next_wake(&self) -> Micros {
        let offer = self.waiting.as_ref().map_or(Micros::MAX, |_| self.next_offer);
        if self.running.is_empty() { offer } else { offer.min(self.deadline) }
    }
}

impl<C: Cipher> Context<C> {
    /// Whether `offered` names a writer of its namespace, and a key that `member` votes on. The
    /// signature is [checked apart](Self::is_forged).
    fn may_adopt(&self, member: NodeId, offered: &Proposal) -> bool {
        let id = offered.key.id;
        self.credential.grant.body.role == Role::Writer
            && offered.key == self.key_of(id)
            && self.links.map.layout.members(self.group_of(&id)).contains(&member)
            && !self.generations.is_old(&offered.version)
            && self.verifier.admits(&offered.key, offered.proof.signer, &offered.version)
    }

    /// Whether `offer` has a forgery among the proposals that it may adopt. If so, it blames `member`.
    fn is_forged(&mut self, member: NodeId, offer: &[Proposal]) -> bool {
        let adoptable = Vec::from_iter(offer.iter().filter(|it| self.may_adopt(member, it)));
        let is_forged = adoptable.chunks(CHECKED_TOGETHER).any(|some| {
            self.verifier.expect_proposals(some.iter().copied(), &mut self.rng);
            !some.iter().all(|offered| self.verifier.proposal(offered))
        });
        if let Some((_, _, link)) = self.links.find(member).filter(|_| is_forged) {
            link.score.lied(Offence::ForgedProposal);
        }
        is_forged
    }
}

#[derive(Default)]
pub(crate) struct Adoptions {
    /// Only for members whose offers are running, waiting or still being paid for.
    offerers: BTreeMap<NodeId, Offerer>,
}

impl Adoptions {
    /// Keeps an offer until the next poll, or later if the member's last one led to nothing.
    pub(crate) fn offered(
        &mut self,
        cx: &Context<impl Cipher>,
        member: NodeId,
        all: Vec<Proposal>,
    ) {
        let offer = first_bytes(all.into_iter(), cx.tuning.limits.offer_bytes, Proposal::weight);
        self.offerers.entry(member).or_default().waiting = Some(offer.collect());
    }

    /// Drops the offers of a member whose session has ended. It may have restarted, and offer others.
    pub(crate) fn lapse(&mut self, cx: &mut Context<impl Cipher>, member: NodeId) {
        if let Some(offerer) = self.offerers.get_mut(&member) {
            offerer.waiting = None;
            offerer.give_up(cx, |_| true);
        }
    }

    pub(crate) fn next_wake(&self) -> Micros {
        self.offerers.values().map(Offerer::next_wake).min().unwrap_or(Micros::MAX)
    }

    /// Acts on the rounds that have ended and the offers that are due, and returns prepares to start.
    fn advance(&mut self, cx: &mut Context<impl Cipher>) -> Vec<Attempt> {
        let (now, mut attempts) = (cx.now.steady, Vec::new());
        while let Some((member, id, completion)) = cx.jobs.adoption_completions.pop() {
            let Some(offerer) = self.offerers.get_mut(&member) else { continue };
            let Some(adoption) = offerer.running.get_mut(&id) else { continue };
            if matches!(completion, Completion::Chosen(_)) {
                offerer.next_offer = offerer.next_offer.saturating_sub(cost(cx, &adoption.offered));
            }
            let (is_saved, base) =
                (matches!(completion, Completion::Saved(_)), adoption.offered.bid.base);
            match adoption.hear(cx, completion) {
                Next::Wait => {}
                Next::Prepare(attempt) => attempts.push(attempt),
                Next::Yield(above) => {
                    adoption.end(cx);
                    offerer.queued.insert(id, (now, above));
                }
                Next::Done => offerer.running.remove(&id).into_iter().for_each(|mut a| a.end(cx)),
            }
            // The other members' offers of the instance would each fetch its value and store it again.
            for other in self.offerers.values_mut().filter(|_| is_saved) {
                let same = |_: &Id, queued: &mut Adoption| queued.offered.bid.base == base;
                if let Some((_, mut queued)) = other.running.extract_if(id..=id, same).next() {
                    queued.end(cx);
                    other.queued.remove(&id);
                    other.next_offer = other.next_offer.saturating_sub(cost(cx, &queued.offered));
                }
            }
        }
        for member in Vec::from_iter(self.offerers.keys().copied()) {
            let Some(mut offerer) = self.offerers.remove(&member) else { continue };
            if let Some(offer) = offerer.waiting.take_if(|_| offerer.next_offer <= now) {
                let is_running =
                    |offered: &_| self.offerers.values().any(|o| o.is_running(offered));
                offerer.take(cx, member, offer, is_running);
            } else if offerer.deadline <= now {
                offerer.give_up(cx, |_| true);
            }
            if !offerer.running.is_empty() || now < offerer.next_offer {
                self.offerers.insert(member, offerer);
            }
        }
        self.give_turns(cx, &mut attempts);
        attempts.retain(|attempt| cx.jobs.is_open(attempt.job));
        attempts
    }

    /// For each instance that has no adoption under way, begins the one that has waited longest.
    fn give_turns(&mut self, cx: &mut Context<impl Cipher>, attempts: &mut Vec<Attempt>) {
        let mut queued = Vec::new();
        for (&member, offerer) in &self.offerers {
            queued.extend(offerer.queued.iter().map(|(&id, &times)| (times, member, id)));
        }
        queued.sort_unstable();
        for ((_, above), member, id) in queued {
            let offered = &self.offerers[&member].running[&id].offered;
            if self.offerers.values().any(|offerer| offerer.has_turn(offered)) {
                continue;
            }
            let Some(offerer) = self.offerers.get_mut(&member) else { continue };
            offerer.queued.remove(&id);
            match offerer.running.get_mut(&id).map(|adoption| adoption.prepare(cx, above)) {
                Some(Next::Prepare(attempt)) => attempts.push(attempt),
                _ => drop(offerer.running.remove(&id)),
            }
        }
    }
}

impl<C: Cipher> Client<C> {
    pub(crate) fn run_adoptions(&mut self) {
        loop {
            let attempts = self.adoptions.advance(&mut self.cx);
            if attempts.is_empty() {
                return;
            }
            attempts.into_iter().for_each(|attempt| self.start_prepare(attempt));
        }
    }

    /// Gives up the adoptions of a generation that has closed. Only a proposal's own proposer may
    /// carry it into the next: it may have lost, and its update may have run again. It also gives
    /// up the carries of a rotation that has ended, until they are offered again.
    pub(crate) fn close_adoptions(&mut self) {
        let generations = self.cx.generations;
        let is_over = |offered: &Proposal| {
            generations.is_old(&offered.version) || generations.is_late_carry(&offered.version)
        };
        for offerer in self.adoptions.offerers.values_mut() {
            offerer.give_up(&mut self.cx, is_over);
        }
    }
}
