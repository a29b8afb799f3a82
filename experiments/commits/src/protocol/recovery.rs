//! Ends attempts, whoever began them, and says how they ended.

use super::envelope::Envelope;
use super::status::{Entry, Id, Receipt, State, Status};
use super::{Client, Key, Outcome};
use crate::rule::Rule;
use crate::sim::Time;

impl Client<'_> {
    /// Aborts every open entry of a status record, however young, and finishes all entries.
    pub async fn sweep(&self, record: usize) {
        let listed = self.read_status(record).await;
        for entry in &listed.entries {
            let status = if entry.state == State::Open {
                self.abort(entry.id).await
            } else {
                listed.clone()
            };
            if let Some(decided) = status.entry(entry.id) {
                self.finish(decided).await;
            }
        }
    }

    /// Tidies the keys of a committed entry, or rolls back those of an aborted one, and removes it.
    pub(super) async fn finish(&self, entry: &Entry) {
        let is_aborted = entry.state == State::Aborted;
        let least = if is_aborted && self.sim.keeps(Rule::RollbacksAboveLimit) {
            entry.limit + 1
        } else {
            0
        };
        self.sim
            .all(entry.keys.iter().map(|&key| self.unlock(key, entry.id, entry.state, least)))
            .await;
        if is_aborted && self.sim.keeps(Rule::ReceiptBeforeRemoval) {
            self.save_receipt(entry.id).await;
        }
        self.update_status(entry.id.record, |status, _| status.remove(entry.id)).await;
    }

    /// Ends an attempt whose owner has sent no commit, and has sent intents to these keys at most.
    pub(super) async fn withdraw(&self, id: Id, keys: &[Key], is_id_known: bool) {
        self.sim.count("attempts withdrawn");
        if !keys.is_empty() && self.sim.keeps(Rule::OwnerAbortsFirst) {
            self.abort(id).await;
        }
        self.sim.all(keys.iter().map(|&key| self.unlock(key, id, State::Aborted, 0))).await;
        if is_id_known && self.sim.keeps(Rule::ReceiptAfterAsking) {
            self.save_receipt(id).await;
        }
        self.update_status(id.record, |status, _| status.remove(id)).await;
    }

    /// Saves a write that lacks the attempt's intent, which settles every lower ballot of the key.
    pub(super) async fn unlock(&self, key: Key, id: Id, decision: State, least: Time) {
        let (sim, register) = (self.sim, &self.space.keys[key]);
        loop {
            let promise = register.prepare(self.sim, self.ballot().max(least)).await;
            let body = match promise.parent {
                Envelope::Intent(intent) if decision == State::Aborted && intent.id == id => {
                    Envelope::not_blind(sim, Rule::RollbackNotBlind, intent.old)
                }
                Envelope::Intent(intent)
                    if decision == State::Committed
                        && (intent.id == id || !sim.keeps(Rule::TidyOnlyOwnIntent)) =>
                {
                    sim.count("tidying writes sent");
                    Envelope::not_blind(sim, Rule::TidyingNotBlind, intent.new)
                }
                other if decision == State::Committed || sim.keeps(Rule::RollBackUnseenIntents) => {
                    other.repeated(sim)
                }
                _ => return,
            };
            let is_careless = decision == State::Aborted && !sim.keeps(Rule::RollbacksSaved);
            if register.accept(self.sim, promise.ballot, body).await.is_some() || is_careless {
                return;
            }
        }
    }

    fn receipt_deadline(&self, id: Id) -> Time {
        id.ballot + self.space.receipt_lifetime
    }

    async fn save_receipt(&self, id: Id) {
        let (register, receipt) =
            (self.space.receipt(id), Receipt { deadline: self.receipt_deadline(id) });
        loop {
            let promise = register.prepare(self.sim, self.ballot()).await;
            if register.accept(self.sim, promise.ballot, Some(receipt)).await.is_some() {
                return self.sim.count("receipts saved");
            }
        }
    }

    pub async fn resolve(&self, id: Id) -> Outcome {
        if id.namespace != self.space.name && self.sim.keeps(Rule::IdsNameNamespace) {
            return Outcome::Unknown;
        }
        let mut status = self.read_status(id.record).await;
        if status.state(self.sim, id) == Some(State::Open) && self.sim.keeps(Rule::ResolveAborts) {
            status = self.abort(id).await;
        }
        self.outcome(id, &status).await
    }

    /// It is unknown only if a receipt may have been dropped or lost.
    pub(super) async fn outcome(&self, id: Id, status: &Status) -> Outcome {
        let outcome = match status.state(self.sim, id) {
            Some(State::Open | State::Aborted) => Outcome::NotApplied,
            Some(State::Committed) => Outcome::Applied,
            None => self.outcome_by_receipt(id).await,
        };
        let precedes_restore =
            id.era < self.space.era_of(Time::MAX) && self.sim.keeps(Rule::UnknownAfterRestore);
        if precedes_restore { Outcome::Unknown } else { outcome }
    }

    async fn outcome_by_receipt(&self, id: Id) -> Outcome {
        let sim = self.sim;
        let Some(horizon) = self.space.receipt(id).get(sim).await.missing_under else {
            return Outcome::NotApplied;
        };
        let clock = if sim.keeps(Rule::ReceiptAgeByHorizon) { horizon.clock } else { sim.now() };
        let is_too_old = clock >= self.receipt_deadline(id) && sim.keeps(Rule::ReceiptsExpire);
        if is_too_old { Outcome::Unknown } else { Outcome::Applied }
    }
}
