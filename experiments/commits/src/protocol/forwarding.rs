//! Consent, between the sender of a command and the home that runs it.

use std::cell::Cell;

use super::status::Id;
use super::{Client, Outcome};
use crate::rule::Rule;
use crate::sim::Sim;
use crate::sim::scheduler::step;

/// What a sender remembers of one forwarded command.
#[derive(Default)]
pub struct Ticket {
    consent: Cell<Option<Id>>,
    is_applied: Cell<bool>,
    is_answered: Cell<bool>,
    is_sender_dead: Cell<bool>,
}

impl Ticket {
    /// The attempt whose reply the sender holds.
    pub fn consent(&self) -> Option<Id> {
        self.consent.get()
    }

    fn consents_to(&self, sim: &Sim, id: Id) -> bool {
        let consents = !self.is_sender_dead.get()
            && (!self.is_answered.get() || !sim.keeps(Rule::ConsentOnlyWhileUnanswered))
            && (self.consent().is_none() || !sim.keeps(Rule::OneConsentAtATime));
        if consents {
            self.consent.set(Some(id));
        }
        consents
    }

    fn learn(&self, sim: &Sim, id: Id, outcome: Outcome) {
        let is_current = self.consent() == Some(id);
        match outcome {
            Outcome::Applied if is_current => self.is_applied.set(true),
            Outcome::NotApplied if is_current || !sim.keeps(Rule::AbortNamesAttempt) => {
                self.consent.set(None)
            }
            _ => {}
        }
    }
}

/// A sender that is dropped before it answers has crashed.
struct Sender<'a>(&'a Ticket);

impl Drop for Sender<'_> {
    fn drop(&mut self) {
        self.0.is_sender_dead.set(!self.0.is_answered.get());
    }
}

impl Client<'_> {
    /// The sender's side. `send` passes the command to some home, which may be the sender itself.
    pub async fn forward(&self, ticket: &Ticket, send: impl Fn()) -> Outcome {
        let (random, _sender) = (&self.sim.random, Sender(ticket));
        for _ in 0..1 + random.below(2) {
            send();
            for _ in (0..random.pick(&[4, 20, 60])).take_while(|_| !ticket.is_applied.get()) {
                step().await;
            }
            let has_timed_out = random.one_in(4);
            if let Some(id) =
                ticket.consent().filter(|_| !has_timed_out && !ticket.is_applied.get())
            {
                let outcome = if self.sim.keeps(Rule::SenderResolves) {
                    self.resolve(id).await
                } else {
                    Outcome::NotApplied
                };
                ticket.learn(self.sim, id, outcome);
            }
            if has_timed_out || ticket.is_applied.get() {
                break;
            }
        }
        ticket.is_answered.set(true);
        match ticket.consent() {
            None => Outcome::NotApplied,
            Some(_) if ticket.is_applied.get() => Outcome::Applied,
            Some(_) => Outcome::Unknown,
        }
    }

    /// The home asks every sender. It may stop waiting for one that has consented.
    pub(super) async fn ask_consent(&self, tickets: &[&Ticket], id: Id) -> bool {
        let sim = self.sim;
        let asks = tickets.iter().map(|ticket| async move {
            step().await;
            let consents = ticket.consents_to(sim, id);
            step().await;
            consents && !sim.random.one_in(10)
        });
        !sim.all(asks).await.contains(&false) || !sim.keeps(Rule::CommitNeedsConsent)
    }

    /// The home tells every sender how the attempt ended.
    pub(super) async fn tell(&self, tickets: &[&Ticket], id: Id, outcome: Outcome) {
        for ticket in tickets {
            step().await;
            ticket.learn(self.sim, id, outcome);
        }
    }
}
