//! Writes of one key, and the way past an intent that they share with transactions.

use super::envelope::{Content, Envelope, Intent, Stamp, Version};
use super::status::State;
use super::transaction::{Caller, Request};
use super::{Client, Key, Outcome};
use crate::rule::Rule;
use crate::sim::Time;
use crate::sim::register::{Promise, Write};

/// How a put ended.
#[derive(Clone, Copy, PartialEq)]
pub enum Put {
    Own(Outcome),
    /// It took effect just before another caller's blind write.
    Absorbed,
}

impl Client<'_> {
    /// Prepares a key, and finds the version that the write will follow.
    pub(super) async fn prepare(&self, key: Key) -> Promise<Version> {
        let Promise { ballot, parent, is_decided } =
            self.space.keys[key].prepare(self.sim, self.ballot()).await;
        Promise { ballot, parent: self.decided_version(parent).await, is_decided }
    }

    /// Waits for an intent's decision, and may lose patience at any moment.
    async fn decided_version(&self, parent: Envelope) -> Version {
        let Envelope::Intent(Intent { id, old, new, .. }) = parent else { return parent.old() };
        let mut state = self.copies().decision(self.sim, id);
        if state.is_none() {
            state = self.read_status(id.record).await.state(self.sim, id);
        }
        while state == Some(State::Open) && self.sim.keeps(Rule::AbortBeforeReplacing) {
            let is_impatient = self.sim.random.one_in(5);
            state =
                if is_impatient { self.abort(id).await } else { self.read_status(id.record).await }
                    .state(self.sim, id);
        }
        match state {
            Some(State::Open | State::Aborted) => old,
            // If an attempt that is gone had aborted, its rollback has outbid this prepare for good.
            Some(State::Committed) | None => new,
        }
    }

    /// Opens its parent only if that has the intent bit. It may be absorbed while it waits, or once it is preempted.
    pub async fn put(&self, key: Key, content: Option<Content>) -> Put {
        let (sim, register) = (self.sim, &self.space.keys[key]);
        let waits_for_turn = !sim.is_lockstep.get() && sim.random.one_in(3);
        if waits_for_turn && self.is_absorbed(key, register.get(sim).await.write.ballot).await {
            return Put::Absorbed;
        }
        let Promise { ballot, parent, .. } = register.prepare(sim, self.ballot()).await;
        if parent.intent().is_some_and(|intent| intent.is_flagged)
            && sim.keeps(Rule::PutRespectsIntents)
        {
            self.decided_version(parent).await;
        }
        match self
            .save(key, ballot, Envelope::Blind(Version { content, stamp: Stamp::Written(ballot) }))
            .await
        {
            Outcome::Unknown if self.is_absorbed(key, ballot).await => Put::Absorbed,
            outcome => Put::Own(outcome),
        }
    }

    async fn is_absorbed(&self, key: Key, above: Time) -> bool {
        let Write { ballot, body } = self.space.keys[key].get(self.sim).await.write;
        ballot > above && matches!(body, Envelope::Blind(_))
    }

    pub async fn settle(&self, key: Key) -> Outcome {
        let Promise { ballot, parent, .. } =
            self.space.keys[key].prepare(self.sim, self.ballot()).await;
        let body = match self.sim.keeps(Rule::SettleEndsAttempt) {
            true => self.unchanged(self.decided_version(parent).await, self.sim.now()),
            false => parent.repeated(self.sim),
        };
        self.save(key, ballot, body).await
    }

    /// The function writes nothing if its comparison fails. Only its last run counts.
    /// A renewal begins again, as a transaction of one key.
    pub async fn update(&self, key: Key, caller: &impl Caller) {
        let sim = self.sim;
        loop {
            let kept = self.kept_key_promises.borrow_mut()[key].take();
            let Promise { ballot, parent, is_decided } = match kept {
                Some(kept) => {
                    Promise { ballot: kept.ballot, parent: kept.parent.old(), is_decided: true }
                }
                None => self.prepare(key).await,
            };
            let now = sim.now();
            let found = parent.content_at(now);
            let deadline = found.and_then(|content| content.deadline);
            if deadline.is_some() && !is_decided && sim.keeps(Rule::ExpiringParentDecided) {
                self.save(key, ballot, Envelope::Plain(parent)).await;
                continue;
            }
            let body = match caller.run(vec![(key, found)]).pop() {
                Some((_, content)) => Envelope::not_blind(
                    sim,
                    Rule::UpdateNotBlind,
                    Version { content, stamp: Stamp::Written(ballot) },
                ),
                None if sim.keeps(Rule::NoAnswerFromPrepare) => self.unchanged(parent, now),
                None => return caller.answer(Outcome::Applied),
            };
            if deadline.is_some_and(|deadline| body.old().outlives(deadline))
                && sim.keeps(Rule::RenewalIsTransaction)
            {
                return self
                    .transact(Request { locked: &[key], ..Request::default() }, caller)
                    .await;
            }
            return caller.answer(self.save(key, ballot, body).await);
        }
    }

    fn unchanged(&self, parent: Version, now: Time) -> Envelope {
        match parent.has_expired(now) {
            true => Envelope::not_blind(self.sim, Rule::ExpiryDeleteNotBlind, parent.kept_at(now)),
            false => Envelope::Plain(parent),
        }
    }

    async fn save(&self, key: Key, ballot: Time, body: Envelope) -> Outcome {
        let Some(next) = self.space.keys[key].accept(self.sim, ballot, body).await else {
            return Outcome::Unknown;
        };
        self.kept_key_promises.borrow_mut()[key] =
            Some(next).filter(|next| next.parent.intent().is_none());
        Outcome::Applied
    }
}
