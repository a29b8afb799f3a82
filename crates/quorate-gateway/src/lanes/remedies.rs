//! Orders a connection's writes before the remedies that other connections send for them.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use super::Lanes;
use crate::action::{Action, Method};
use crate::steps::{State, StepId};
use crate::store::{Failure, Queue, Store};
use crate::unanswered::Remedy;

const SUPERSEDED: &str = "another connection has settled or overwritten the key while this waited";
/// How often a remedy that waits looks again.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(2);

impl<S: Store> Lanes<S> {
    /// Call it once the peer has closed.
    pub(crate) fn abandon(&mut self) {
        if self.sender.abandon() {
            for id in self.steps.ids() {
                self.steps[id].ticket.iter_mut().for_each(|ticket| ticket.abandon());
            }
        }
    }

    /// Enters a step among the gateway's unanswered writes.
    pub(super) fn enter(&mut self, id: StepId) {
        let step = &mut self.steps[id];
        let ticket = self.sender.add(&step.key, self.received, id, step.action == Action::Settle);
        step.ticket = Some(Box::new(ticket));
    }

    /// Whether a step is a remedy, and must wait for another connection's write before it runs.
    pub(super) fn must_wait(&self, id: StepId, now: Instant, hurried: Instant) -> bool {
        let step = &self.steps[id];
        let remedy = match (step.method(), &step.action) {
            (Method::Settle, _) => Remedy::Settle,
            (Method::Overwrite, Action::Write { value: None, .. }) => Remedy::Erase,
            (Method::Overwrite, _) if self.deadlines.is_slowed(id, step, now) => Remedy::SlowedSet,
            (Method::Overwrite, _) => Remedy::Set,
            _ => return false,
        };
        let ticket = step.ticket.as_ref().expect("a write has one");
        self.obstacle(id, hurried).is_none()
            && !ticket.clear_way(remedy, now, self.deadlines.timeout())
    }

    /// Notes that an operation is about to serve a step. Returns false if it has been superseded.
    pub(super) fn claim(&self, id: StepId) -> bool {
        let step = &self.steps[id];
        step.method().is_repeatable()
            || step.ticket.as_ref().is_none_or(|ticket| ticket.set_running(true))
    }

    /// Claims a lane's first step, or all of its call's. If it can't, it refuses them and returns false.
    pub(super) fn claim_or_refuse(&mut self, first: StepId) -> bool {
        let call_end = self.joins.get(&first).map(|join| join.end);
        if (first..call_end.unwrap_or(first + 1)).all(|id| self.claim(id)) {
            return true;
        }
        let refusal = Err(Failure::not_applied(SUPERSEDED));
        if call_end.is_some() {
            self.end_call(first, refusal);
        } else {
            let next = self.steps.end(first, refusal);
            self.resume(next);
        }
        false
    }

    /// Notes that a lane's steps from `first` to `last` wait for another operation.
    pub(super) fn release(&self, first: StepId, last: StepId) {
        for (_, step) in self.steps.lane(first).take_while(|(id, _)| *id <= last) {
            step.ticket.iter().for_each(|ticket| _ = ticket.set_running(false));
        }
    }
}

impl<S: Store> Drop for Lanes<S> {
    /// The operations of a connection that fails run on, and their writes count until they end.
    fn drop(&mut self) {
        self.abandon();
        let (mut writes, mut ended, mut latest) = (Vec::new(), Vec::new(), None);
        for id in self.steps.ids() {
            if let State::Running(run) = &self.steps[id].state {
                latest = latest.max(Some(run.deadline + self.deadlines.margin()));
            }
            writes.extend(self.steps[id].ticket.take());
        }
        let queue = self.queue.take().filter(|_| !writes.is_empty());
        let (Some(mut queue), Some(latest), running) = (queue, latest, self.window.running())
        else {
            return;
        };
        tokio::spawn(async move {
            let all_end = poll_fn(|cx| {
                queue.poll(cx.waker(), &mut ended);
                if ended.len() < running { Poll::Pending } else { Poll::Ready(()) }
            });
            _ = timeout_at(latest, all_end).await;
            drop(writes);
        });
    }
}
