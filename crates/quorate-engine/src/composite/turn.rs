//! A write whose function is a task: the task is shown each parent, and the write keeps its turn until
//! the task answers.

use std::future::poll_fn;
use std::task::{Poll, Waker, ready};

use super::calls::{Decider, Slot};
use super::executor::{Handle, Started};
use crate::client::{self, Decision, Found, Operation, Write};
use crate::error::Error;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::record::Id;
use quorate_protocol::register::Parent;
use quorate_protocol::register::Saved;

/// What a write would follow.
pub(super) struct Offer {
    /// Its ciphertext is left out.
    pub(super) parent: Parent,
    pub(super) found: Found,
    pub(super) origin: Ballot,
    pub(super) is_full: bool,
}

pub(super) enum Event {
    /// It waits for an answer to this. No earlier answer has taken effect.
    Offered(Offer),
    /// The answer to the last offer is saved.
    Saved(Saved),
    /// It has ended without that, since the answer was too late.
    Lapsed,
}

/// What passes between the task and the write's function.
#[derive(Default)]
pub(super) struct Exchange {
    /// The ballot and the parent of the latest offer.
    shown: Option<(Ballot, Option<Rank>)>,
    /// That offer, until the task has it.
    offer: Option<Offer>,
    answer: Option<Decision>,
    /// Whether the function's last call gave the answer.
    was_answered: bool,
}

impl Exchange {
    /// The write's function. It gives the turn up if the task `is_left`.
    pub(super) fn decide(
        &mut self,
        turn: &client::Turn,
        is_left: bool,
        task: Option<&Waker>,
    ) -> Decision {
        self.was_answered = false;
        if is_left {
            return Decision::Keep;
        } else if turn.is_merged {
            // The ballot is a version's stamp, so nothing before it may have used it.
            return Decision::Later;
        }
        let shown = (turn.parent.ballot, turn.parent.write.as_ref().map(|write| write.rank()));
        if self.shown.replace(shown) != Some(shown) {
            let (parent, found) = (Parent { write: None, ..*turn.parent }, turn.found.clone());
            let offer = Offer { parent, found, origin: turn.origin, is_full: turn.is_full };
            (self.offer, self.answer) = (Some(offer), None);
            task.into_iter().for_each(Waker::wake_by_ref);
        }
        self.was_answered = self.answer.is_some();
        self.answer.clone().unwrap_or(Decision::Pending)
    }
}

fn exchange(slot: &mut Slot) -> &mut Exchange {
    let Decider::Task(exchange) = &mut slot.decider else { unreachable!("a turn has one") };
    exchange
}

/// Dropping it gives up the turn. An answer that has been sent may still be saved.
pub(super) struct Turn {
    key: Id,
    call: Started,
}

impl Turn {
    /// Starts the write that `terms` makes of a plain update.
    pub(super) fn start(handle: &Handle, key: Id, terms: impl FnOnce(Write) -> Operation) -> Self {
        let write = Write::hosted();
        let call = handle.host(key, terms(write), Decider::Task(Exchange::default()));
        Self { key, call }
    }

    pub(super) fn next(&self) -> impl Future<Output = Result<Event, Error>> {
        poll_fn(|context| {
            self.call.with(|slot| {
                if let Some(offer) = exchange(slot).offer.take() {
                    return Poll::Ready(Ok(Event::Offered(offer)));
                }
                let saved = ready!(slot.poll(context))?.certificate;
                let saved = saved.filter(|_| exchange(slot).was_answered);
                Poll::Ready(Ok(saved.map_or(Event::Lapsed, Event::Saved)))
            })
        })
    }

    /// Whether a newer offer has come since the last.
    pub(super) fn has_offer(&self) -> bool {
        self.call.with(|slot| exchange(slot).offer.is_some())
    }

    /// Answers the last offer that it gave, unless a newer one has come.
    pub(super) fn answer(&self, decision: Decision) {
        if !self.has_offer() {
            self.call.with(|slot| exchange(slot).answer = Some(decision));
            self.call.wake(self.key);
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.call.wake(self.key);
    }
}
