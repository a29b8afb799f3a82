//! The simulator's runtime for composite operations. It queues what they ask for, for the world to do.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::task::{Context, Poll};

use futures_channel::{mpsc, oneshot};
use futures_util::future::{FutureExt, LocalBoxFuture};
use futures_util::stream::{FuturesUnordered, StreamExt};
use quorate_engine::composite::{self, Call, Listed, Lists};
use quorate_engine::error::{Error, Reason};
use quorate_protocol::map::SlotSet;
use quorate_protocol::record::Id;
use quorate_protocol::time::Micros;

pub type Answer = oneshot::Sender<Result<composite::Answer, Error>>;

#[derive(Default)]
struct Queues {
    now: Micros,
    calls: Vec<(Id, Answer)>,
    listings: VecDeque<(usize, SlotSet, mpsc::UnboundedSender<Listed>)>,
}

type Ended = (u64, Result<composite::Answer, Error>);

#[derive(Default)]
pub struct Simulated(Rc<RefCell<Queues>>, FuturesUnordered<LocalBoxFuture<'static, Ended>>);

/// A clone shares the queues, and has calls of its own.
impl Clone for Simulated {
    fn clone(&self) -> Self {
        Self(self.0.clone(), FuturesUnordered::new())
    }
}

impl Simulated {
    pub fn set_clock(&self, now: Micros) {
        self.0.borrow_mut().now = now;
    }

    pub fn take_calls(&self) -> Vec<(Id, Answer)> {
        std::mem::take(&mut self.0.borrow_mut().calls)
    }

    /// What the oldest listing that has not ended is to cover.
    pub fn next_listing(&self) -> Option<(usize, SlotSet)> {
        self.0.borrow().listings.front().map(|(first, wanted, _)| (*first, wanted.clone()))
    }

    pub fn end_listing(&self, results: impl IntoIterator<Item = Listed>) {
        let (.., sender) = self.0.borrow_mut().listings.pop_front().expect("one is under way");
        results.into_iter().for_each(|listed| _ = sender.unbounded_send(listed));
    }
}

impl Lists for Simulated {
    type Listing = mpsc::UnboundedReceiver<Listed>;

    fn begin(&mut self, number: u64, id: Id, _: Call) {
        let (answer, call) = oneshot::channel();
        self.0.borrow_mut().calls.push((id, answer));
        let stopped = Err(Error::NotApplied(Reason::Stopped));
        self.1.push(call.map(move |ended| (number, ended.unwrap_or(stopped))).boxed_local());
    }

    fn poll_ended(&mut self, context: &mut Context<'_>) -> Poll<Ended> {
        self.1.poll_next_unpin(context).map(|it| it.expect("a scan polls only while it has calls"))
    }

    fn now(&self) -> Micros {
        self.0.borrow().now
    }

    /// A simulated key's name starts with its id.
    fn id(&self, name: &[u8]) -> Id {
        Id(name.first_chunk().copied().unwrap_or_default())
    }

    fn list(&mut self, first: usize, wanted: &SlotSet) -> Result<Self::Listing, Reason> {
        let (sender, listing) = mpsc::unbounded();
        self.0.borrow_mut().listings.push_back((first, wanted.clone(), sender));
        Ok(listing)
    }
}
