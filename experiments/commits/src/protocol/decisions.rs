//! Reads and writes status records, and keeps a client's copies of them.

use std::rc::Rc;

use super::status::{Id, State, Status};
use super::{Client, STATUS_RECORDS};
use crate::rule::Rule;
use crate::sim::register::Write;
use crate::sim::{Sim, Time};

/// The newest decided write that a client has seen of each status record.
#[derive(Clone, Default)]
pub struct Copies([Option<Write<Rc<Status>>>; STATUS_RECORDS]);

impl Copies {
    /// The decision for an intent that was read after these copies were taken, if they show it.
    pub fn decision(&self, sim: &Sim, id: Id) -> Option<State> {
        let copy = self.0[id.record].as_ref()?;
        if copy.ballot < id.ballot && sim.keeps(Rule::CopyCoversAttempt) {
            return None;
        }
        let state = copy.body.state(sim, id).unwrap_or(State::Committed);
        (state != State::Open || !sim.keeps(Rule::OpenIsNotFinal)).then_some(state)
    }
}

impl Client<'_> {
    pub(super) fn copies(&self) -> Copies {
        self.copies.borrow().clone()
    }

    fn learn(&self, record: usize, write: Write<Rc<Status>>) -> Rc<Status> {
        let copy = &mut self.copies.borrow_mut().0[record];
        if copy.as_ref().is_none_or(|copy| copy.ballot < write.ballot) {
            *copy = Some(write.clone());
        }
        write.body
    }

    pub(super) async fn read_status(&self, record: usize) -> Rc<Status> {
        self.learn(record, self.space.statuses[record].get(self.sim).await.write)
    }

    /// Repeats `change`, which is given its write's ballot, until a write is saved. Returns what was saved.
    pub(super) async fn update_status(
        &self,
        record: usize,
        mut change: impl FnMut(&mut Status, Time),
    ) -> Rc<Status> {
        let register = &self.space.statuses[record];
        loop {
            let kept = self.kept_promises.borrow_mut()[record].take();
            let is_fresh = kept.is_none();
            let promise = match kept {
                Some(promise) => promise,
                None => register.prepare(self.sim, self.ballot()).await,
            };
            let mut status = Status::clone(&promise.parent);
            change(&mut status, promise.ballot);
            if !self.sim.keeps(Rule::DecidedStatusOnly) && is_fresh && status == *promise.parent {
                return promise.parent;
            }
            if let Some(next) = register.accept(self.sim, promise.ballot, Rc::new(status)).await {
                let saved = Write { ballot: promise.ballot, body: next.parent.clone() };
                self.kept_promises.borrow_mut()[record] = Some(next);
                return self.learn(record, saved);
            }
        }
    }

    /// Aborts the attempt if it is still open.
    pub(super) async fn abort(&self, id: Id) -> Rc<Status> {
        self.update_status(id.record, |status, _| status.abort(self.sim, id)).await
    }
}
