//! A write whose function is a task: the task is shown each parent, and the write keeps its turn until
//! the task answers.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker, ready};

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;

use crate::client::{self, Decision, Found, Operation, Success, Write};
use crate::composite::executor::Handle;
use crate::error::Error;
use quorate_protocol::certificate::Certificate;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::record::Id;
use quorate_protocol::register::Parent;

/// What a write would follow.
pub(super) struct Offer {
    /// Its ciphertext is left out.
    pub(super) parent: Parent,
    pub(super) found: Found,
    pub(super) origin: Ballot,
    pub(super) is_full: bool,
}

pub(super) enum Event {
    /// It waits for an answer to this. No earlier answer has taken effect, unless that was housekeeping.
    Offered(Box<Offer>),
    /// The answer to the last offer is saved.
    Saved(Box<Certificate>),
    /// It has ended without that, since the answer was too late.
    Lapsed,
}

/// What passes between the task and the write's function.
#[derive(Default)]
struct Exchange {
    /// The ballot and the parent of the latest offer.
    shown: Option<(Ballot, Option<Rank>)>,
    /// That offer, until the task has it.
    offer: Option<Box<Offer>>,
    answer: Option<Decision>,
    /// Whether the function's last call gave the answer.
    was_answered: bool,
    is_left: bool,
    waker: Option<Waker>,
}

impl Exchange {
    fn decide(&mut self, turn: &client::Turn) -> Decision {
        self.was_answered = false;
        if self.is_left {
            return Decision::Keep;
        } else if turn.is_merged {
            // The ballot is an entry's serial or a version's stamp, so nothing before it may have used it.
            return Decision::Later;
        }
        let shown = (turn.parent.ballot, turn.parent.write.as_ref().map(|write| write.rank()));
        if self.shown.replace(shown) != Some(shown) {
            let parent = Parent { write: None, ..*turn.parent };
            let offer = Offer {
                parent,
                found: turn.found.clone(),
                origin: turn.origin,
                is_full: turn.is_full,
            };
            (self.offer, self.answer) = (Some(Box::new(offer)), None);
            self.waker.take().into_iter().for_each(Waker::wake);
        }
        self.was_answered = self.answer.is_some();
        self.answer.clone().unwrap_or(Decision::Pending)
    }
}

fn lock(exchange: &Mutex<Exchange>) -> MutexGuard<'_, Exchange> {
    exchange.lock().expect("nothing panics while it is held")
}

/// Dropping it gives up the turn. An answer that has been sent may still be saved.
pub(super) struct Turn {
    handle: Handle,
    key: Id,
    exchange: Arc<Mutex<Exchange>>,
    _waiter: Arc<()>,
    /// Absent once the write has ended.
    call: Option<LocalBoxFuture<'static, Result<Success, Error>>>,
}

impl Turn {
    /// Starts the write that `terms` makes of a plain update.
    pub(super) fn start(handle: &Handle, key: Id, terms: impl FnOnce(Write) -> Operation) -> Self {
        let exchange = Arc::<Mutex<Exchange>>::default();
        let own = exchange.clone();
        let (write, waiter) = (Write::new(move |turn| lock(&own).decide(turn)), Arc::new(()));
        let write = Write { waiter: Some(Arc::downgrade(&waiter)), ..write };
        let call = Some(handle.start(key, terms(write)).boxed_local());
        Self { handle: handle.clone(), key, exchange, call, _waiter: waiter }
    }

    pub(super) async fn next(&mut self) -> Result<Event, Error> {
        poll_fn(|context| {
            let mut exchange = lock(&self.exchange);
            if let Some(offer) = exchange.offer.take() {
                return Poll::Ready(Ok(Event::Offered(offer)));
            }
            exchange.waker = Some(context.waker().clone());
            let Some(call) = &mut self.call else { return Poll::Ready(Ok(Event::Lapsed)) };
            let ended = ready!(call.poll_unpin(context));
            self.call = None;
            let certificate = ended?.certificate.filter(|_| exchange.was_answered);
            Poll::Ready(Ok(certificate.map_or(Event::Lapsed, Event::Saved)))
        })
        .await
    }

    /// Whether a newer offer has come since the last.
    pub(super) fn has_offer(&self) -> bool {
        lock(&self.exchange).offer.is_some()
    }

    /// Answers the last offer that it gave, unless a newer one has come.
    pub(super) fn answer(&self, decision: Decision) {
        if !self.has_offer() {
            lock(&self.exchange).answer = Some(decision);
            self.wake();
        }
    }

    fn wake(&self) {
        if self.call.is_some() {
            drop(self.handle.start(self.key, Operation::Admitted(Box::new(Operation::Wake))));
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        lock(&self.exchange).is_left = true;
        self.wake();
    }
}
