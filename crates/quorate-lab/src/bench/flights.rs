//! A client process's operations in flight: sends them, and records what comes back.

use std::io;
use std::task::{Context, Poll};

use futures_util::StreamExt;
use futures_util::future::{Either, FutureExt};
use futures_util::stream::FuturesUnordered;

use super::clock;
use super::ledger::{Ledger, Transfer};
use super::log::{Kind, Log, Sample};
use super::target::{Call, Failure, Request, Target};
use crate::history::{self, Action, Entry, Outcome, Value};

/// An operation to send.
pub struct Order {
    pub kind: Kind,
    pub due: u64,
    pub key: u64,
    pub request: Request,
    /// A multi-get's keys, of which `key` is the first.
    pub keys: Vec<u64>,
    /// This is a get that a swap should follow.
    pub then_swap: bool,
}

impl Order {
    pub fn new(kind: Kind, due: u64, key: u64, request: Request) -> Self {
        Self { kind, due, key, request, keys: Vec::new(), then_swap: false }
    }
}

struct Flight {
    order: Order,
    id: u64,
    start: u64,
}

enum Answer {
    One(Action),
    Many(Vec<Option<Value>>),
}

/// A call that remembers its slot.
struct Slotted(usize, Either<Call<Action>, Call<Vec<Option<Value>>>>);

impl Future for Slotted {
    type Output = (usize, Result<Answer, Failure>);

    fn poll(mut self: std::pin::Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let answer = match &mut self.1 {
            Either::Left(call) => call.poll_unpin(context).map_ok(Answer::One),
            Either::Right(call) => call.poll_unpin(context).map_ok(Answer::Many),
        };
        answer.map(|answer| (self.0, answer))
    }
}

pub struct Flights {
    pub target: Box<dyn Target>,
    pub log: Log,
    pub ledger: Ledger,
    pub payments: Ledger,
    /// Whether to log. A preload that no run follows has nothing to check.
    pub logging: bool,
    process: u32,
    history: Option<history::Writer>,
    slots: Vec<Option<Flight>>,
    free: Vec<usize>,
    calls: FuturesUnordered<Slotted>,
    answers: Vec<(usize, Result<Answer, Failure>)>,
    sent: u64,
}

impl Flights {
    pub fn new(target: Box<dyn Target>, process: u32, history: Option<history::Writer>) -> Self {
        Self {
            target,
            log: Log::default(),
            ledger: Ledger::default(),
            payments: Ledger::default(),
            logging: true,
            process,
            history,
            slots: Vec::new(),
            free: Vec::new(),
            calls: FuturesUnordered::new(),
            answers: Vec::new(),
            sent: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    /// Sends orders, once the history file has the writes among them.
    pub fn send(&mut self, orders: &mut Vec<Order>) -> io::Result<()> {
        let start = clock::now();
        if let Some(history) = &mut self.history {
            for (order, id) in orders.iter().zip(self.sent..) {
                let (client, key, action) = (self.process, order.key, order.request.unanswered());
                if action.is_write() {
                    let outcome = Outcome::Pending;
                    history
                        .record(id, &Entry { client, key, action, start, end: start, outcome })?;
                }
            }
            history.flush()?;
        }
        for order in orders.drain(..) {
            let slot = self.free.pop().unwrap_or_else(|| {
                self.slots.push(None);
                self.slots.len() - 1
            });
            let call = match order.kind {
                Kind::MultiGet => Either::Right(self.target.multi_get(slot, order.keys.clone())),
                _ => Either::Left(self.target.call(slot, order.key, order.request)),
            };
            self.calls.push(Slotted(slot, call));
            self.slots[slot] = Some(Flight { order, id: self.sent, start });
            self.sent += 1;
        }
        Ok(())
    }

    /// Waits for at least one answer, and takes all that are ready. Cancelling it loses none.
    pub async fn wait(&mut self) {
        std::future::poll_fn(|context| {
            while let Poll::Ready(Some(answer)) = self.calls.poll_next_unpin(context) {
                self.answers.push(answer);
            }
            if self.answers.is_empty() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
    }

    /// Records the answers taken, and shows each with its order.
    pub fn land(&mut self, mut visit: impl FnMut(Order, &Entry)) -> io::Result<()> {
        let (end, mut answers) = (clock::now(), std::mem::take(&mut self.answers));
        for (slot, answer) in answers.drain(..) {
            let flight = self.slots[slot].take().expect("each call answers once");
            self.free.push(slot);
            let entry = self.record(&flight, answer, end)?;
            visit(flight.order, &entry);
        }
        self.answers = answers;
        Ok(())
    }

    /// Gives up on everything in flight.
    pub fn abandon(&mut self) -> io::Result<()> {
        self.calls.clear();
        self.free.clear();
        for flight in std::mem::take(&mut self.slots).into_iter().flatten() {
            let failure = Failure { outcome: Outcome::Pending, message: "never returned".into() };
            self.record(&flight, Err(failure), clock::now())?;
        }
        self.history.as_mut().map_or(Ok(()), history::Writer::flush)
    }

    /// Records an order that fell due but was never sent.
    pub fn skip(&mut self, order: Order, now: u64) -> io::Result<()> {
        let failure = Failure::not_applied("never sent: too many operations were in flight");
        self.sent += 1;
        self.record(&Flight { order, id: self.sent - 1, start: now }, Err(failure), now).map(drop)
    }

    fn record(
        &mut self,
        flight: &Flight,
        answer: Result<Answer, Failure>,
        end: u64,
    ) -> io::Result<Entry> {
        let Flight { ref order, id, start } = *flight;
        let (client, key, action) = (self.process, order.key, order.request.unanswered());
        let mut entry = Entry { client, key, action, start, end, outcome: Outcome::Done };
        match answer {
            Ok(Answer::One(action)) => entry.action = action,
            Ok(Answer::Many(values)) => {
                entry.action = Action::Get { found: values[0] };
                for (&key, &found) in order.keys.iter().zip(&values).skip(1) {
                    let entry = Entry { key, action: Action::Get { found }, ..entry };
                    self.keep(id, &Sample { kind: Kind::Untimed, due: order.due, entry })?;
                }
            }
            Err(Failure { outcome, message }) => {
                entry.outcome = outcome;
                self.log.note_cause(message);
            }
        }
        match order.request {
            Request::Transfer { to, id } => {
                self.ledger.note(Transfer { from: key, to, id }, entry.outcome);
            }
            Request::Payment { from, id } => {
                self.payments.note(Transfer { from, to: key, id }, entry.outcome);
            }
            _ => {}
        }
        self.keep(id, &Sample { kind: order.kind, due: order.due, entry })?;
        Ok(entry)
    }

    fn keep(&mut self, id: u64, sample: &Sample) -> io::Result<()> {
        if self.logging {
            self.log.push(sample);
        }
        self.history.as_mut().map_or(Ok(()), |history| history.record(id, &sample.entry))
    }
}
