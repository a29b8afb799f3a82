//! Gets. They write nothing, so a read-only credential is enough.

use std::pin::Pin;

use super::envelope::{Envelope, Intent};
use super::seen::{Comparison, Seen};
use super::status::State;
use super::{Client, Key};
use crate::rule::Rule;
use crate::sim::Time;
use crate::sim::register::{Reading, Write};

/// What a read does at an open intent that lists unlocked keys.
#[derive(Clone, Copy)]
pub(super) enum AtPremises {
    Check,
    Fail,
    /// Only variants do this.
    Ignore,
}

impl Client<'_> {
    /// Returns nothing if it times out.
    pub async fn get(&self, key: Key) -> Option<Seen> {
        let at_premises = if self.sim.keeps(Rule::GetChecksPremises) {
            AtPremises::Check
        } else {
            AtPremises::Ignore
        };
        for _ in 0..3 {
            if let Some(seen) = self.try_get(key, at_premises).await {
                return Some(seen);
            }
        }
        None
    }

    /// Returns nothing where a get would wait, and ask again.
    async fn try_get(&self, key: Key, at_premises: AtPremises) -> Option<Seen> {
        let (sim, register) = (self.sim, &self.space.keys[key]);
        for is_reread in [false, true] {
            let (copies, asked) = (self.copies(), sim.now());
            let reading = register.get(sim).await;
            let copies = if sim.keeps(Rule::CopyPrecedesRead) { copies } else { self.copies() };
            let asked = if sim.keeps(Rule::TimePrecedesRead) { asked } else { sim.now() };
            let Reading { write: Write { ballot, body }, missing_under, watermark } = reading;
            let attempt = body.intent().map(|intent| intent.id);
            let version = match body {
                Envelope::Plain(version) | Envelope::Blind(version) => version,
                Envelope::Intent(intent) => {
                    let (state, are_reads_unchanged) = match copies.decision(sim, intent.id) {
                        Some(decision) => (Some(decision), true),
                        // The copies cover the first read's intent, so this one was placed during the get.
                        None if is_reread => (Some(State::Open), true),
                        None => self.look_up(&intent, at_premises).await,
                    };
                    match state {
                        Some(State::Open)
                            if !are_reads_unchanged || self.is_overdue(&intent, asked) =>
                        {
                            return None;
                        }
                        Some(State::Open | State::Aborted) => intent.old,
                        None if sim.keeps(Rule::ReadAgainIfGone) => continue,
                        Some(State::Committed) | None => intent.new,
                    }
                }
            };
            let is_in_doubt = !version.has_expired(asked)
                && version.has_expired(sim.now())
                && sim.keeps(Rule::LiveAfterRead);
            return (!is_in_doubt).then_some(Seen {
                key,
                version,
                asked,
                watermark,
                ballot,
                missing_under,
                attempt,
            });
        }
        unreachable!("a second read never asks the status record")
    }

    /// Reads the intent's status record and, meanwhile, tells whether the keys that it lists are unchanged.
    async fn look_up(&self, intent: &Intent, at_premises: AtPremises) -> (Option<State>, bool) {
        let (sim, reads) = (self.sim, &intent.premises.reads);
        let nested =
            if sim.keeps(Rule::NestedPremisesFail) { AtPremises::Fail } else { AtPremises::Ignore };
        let checking: Pin<Box<dyn Future<Output = bool>>> = Box::pin(async {
            match at_premises {
                AtPremises::Check => self.are_unchanged(reads, Comparison::PREMISES, nested).await,
                AtPremises::Fail => reads.is_empty(),
                AtPremises::Ignore => true,
            }
        });
        let (status, are_unchanged) = sim.both(self.read_status(intent.id.record), checking).await;
        let state = status.state(self.sim, intent.id);
        if state == Some(State::Open) && !reads.is_empty() {
            sim.count(if are_unchanged {
                "checks of listed keys that passed"
            } else {
                "checks of listed keys that failed"
            });
        }
        (state, are_unchanged)
    }

    /// Gets the keys again, and never waits.
    pub(super) async fn are_unchanged(
        &self,
        reads: &[Seen],
        comparison: Comparison,
        at_premises: AtPremises,
    ) -> bool {
        let is_unchanged = async |seen: &Seen| {
            let later = self.try_get(seen.key, at_premises).await;
            later.is_some_and(|later| seen.is_confirmed_by(self.sim, &later, comparison))
        };
        !self.sim.all(reads.iter().map(is_unchanged)).await.contains(&false)
    }

    fn is_overdue(&self, intent: &Intent, time: Time) -> bool {
        intent.old.has_expired(time)
            || intent.premises.until <= time && self.sim.keeps(Rule::DeadlineGuardsAllIntents)
    }
}
