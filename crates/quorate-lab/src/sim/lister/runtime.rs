//! The simulator's runtime for composite operations. It queues what they ask for, for the world to do.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use futures_channel::{mpsc, oneshot};
use futures_util::future::{FutureExt, LocalBoxFuture};
use quorate_engine::composite::{self, Call, Listed, Lists, Runtime};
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

#[derive(Clone, Default)]
pub struct Simulated(Rc<RefCell<Queues>>);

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

impl Runtime for Simulated {
    type Call = LocalBoxFuture<'static, Result<composite::Answer, Error>>;

    fn start(&mut self, id: Id, _: Call) -> Self::Call {
        let (answer, call) = oneshot::channel();
        self.0.borrow_mut().calls.push((id, answer));
        call.map(|ended| ended.unwrap_or(Err(Error::NotApplied(Reason::Stopped)))).boxed_local()
    }

    fn start_until(&mut self, _: Id, _: Call, _: Micros) -> Self::Call {
        unreachable!("a scan sets no deadline")
    }

    fn now(&self) -> Micros {
        self.0.borrow().now
    }

    /// A simulated key's name starts with its id.
    fn id(&self, name: &[u8]) -> Id {
        Id(name.first_chunk().copied().unwrap_or_default())
    }
}

impl Lists for Simulated {
    type Listing = mpsc::UnboundedReceiver<Listed>;

    fn list(&mut self, first: usize, wanted: &SlotSet) -> Result<Self::Listing, Reason> {
        let (sender, listing) = mpsc::unbounded();
        self.0.borrow_mut().listings.push_back((first, wanted.clone(), sender));
        Ok(listing)
    }
}
