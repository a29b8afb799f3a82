//! Orders a connection's writes before the remedies that other connections send for them.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use super::Lanes;
use crate::action::{Action, Cell, KeyAction, Method};
use crate::steps::{State, Step, StepId};
use crate::store::{Failure, Queue, Store};
use crate::unanswered::{Remedy, Way};

const SUPERSEDED: &str = "another connection has settled or overwritten the key while this waited";
/// How often a remedy that waits looks again.
const LOOK_EVERY: Duration = Duration::from_millis(2);

impl<S: Store> Lanes<S> {
    /// Call it once the peer has closed.
    pub(crate) fn abandon(&mut self) {
        if self.sender.abandon() {
            for id in self.steps.ids() {
                self.steps[id].ticket.iter_mut().for_each(|ticket| ticket.abandon());
            }
        }
    }

    /// Call it after a pause, if the rest of the input is unread. The peer's close may lie behind that, so
    /// the writes that waited through the pause count as abandoned.
    pub(crate) fn abandon_held(&mut self) {
        for id in self.steps.ids() {
            let held = self.steps[id].ticket.iter_mut().filter(|ticket| ticket.is_held);
            held.for_each(|ticket| ticket.abandon());
        }
    }

    /// Enters a step among the gateway's unanswered writes.
    pub(super) fn enter(&mut self, id: StepId) {
        let (remedy, timeout) = (self.remedy(&self.steps[id]), self.deadlines.timeout());
        let step = &mut self.steps[id];
        step.ticket = Some(Box::new(self.sender.add(&step.key, id, remedy, timeout)));
    }

    fn remedy(&self, step: &Step) -> Option<Remedy> {
        Some(match (step.action.method(), &step.action) {
            (Method::Settle, _) => Remedy::Settle,
            (Method::Overwrite, Action::Apply(KeyAction::Write { value: None, .. })) => {
                Remedy::Erase
            }
            (Method::Overwrite, _) if self.deadlines.is_long() => Remedy::BulkSet,
            (Method::Overwrite, _) => Remedy::Set,
            _ => return None,
        })
    }

    /// A step that is no remedy, or that reads the time first, waits for no other connection.
    fn way(&self, step: &Step, now: Instant) -> Way {
        match (self.remedy(step), &step.ticket) {
            (Some(remedy), Some(ticket)) if step.method() != Method::Clock => {
                ticket.clear_way(remedy, now, self.deadlines.timeout())
            }
            _ => Way::Clear,
        }
    }

    /// Returns whether a lane's first step may start. If not, the step waits or has ended.
    pub(super) fn clear_way(&mut self, first: StepId, now: Instant) -> bool {
        match self.way(&self.steps[first], now) {
            Way::Clear => return true,
            Way::Blocked => self.wait(first, now),
            Way::Overwritten(last) => {
                let times = self.steps[first].reading.as_ref().map(|reading| reading.now());
                let (mut cell, mut next) = (Cell::new(None, times), Some(first));
                while let Some(id) = next.filter(|id| *id <= last) {
                    next = self.steps.end(id, Ok(self.steps[id].action.apply(&mut cell)));
                }
                self.resume(next);
            }
        }
        false
    }

    /// Has a remedy look again soon. An overwrite offers itself meanwhile, and first reads the time if one of
    /// its riders needs that.
    fn wait(&mut self, id: StepId, now: Instant) {
        let first = &self.steps[id];
        if let (Method::Overwrite, Some(remedy), Some(ticket)) =
            (first.method(), self.remedy(first), &first.ticket)
            && !ticket.has_offer()
        {
            if first.reading.is_none() && self.offered_with(id).any(|step| step.needs_time) {
                self.steps[id].needs_time = true;
                return self.resume(Some(id));
            }
            let riders = self.offered_with(id).take_while(|step| step.method() != Method::Clock);
            let riders =
                riders.map_while(|step| Some((step.ticket.as_deref()?, self.remedy(step))));
            ticket.offer(remedy, riders);
        }
        self.alarm.ring_by(now + LOOK_EVERY);
        self.waiting.push(id);
    }

    /// The writes directly behind a lane's first step whose replies need no room.
    fn offered_with(&self, first: StepId) -> impl Iterator<Item = &Step> {
        self.steps.lane(first).skip(1).map(|(_, step)| step).take_while(move |step| {
            step.key == self.steps[first].key
                && matches!(step.action.method(), Method::Overwrite | Method::Update)
                && !step.action.returns_value()
        })
    }

    /// Withdraws the offers of steps that can't start, even if their way clears.
    pub(super) fn withdraw<'a>(&self, steps: impl Iterator<Item = &'a StepId>) {
        steps.flat_map(|id| &self.steps[*id].ticket).for_each(|ticket| ticket.withdraw());
    }

    /// Returns whether a step may ride on the operation that is about to start, and if so claims it.
    pub(super) fn claim_rider(&self, id: StepId, now: Instant) -> bool {
        matches!(self.way(&self.steps[id], now), Way::Clear) && self.claim(id)
    }

    /// Notes that an operation is about to serve a step. Returns false if it has been superseded.
    fn claim(&self, id: StepId) -> bool {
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
        self.withdraw(self.waiting.iter());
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
