//! Has a command wait for the earlier writes that its cutoff would refuse.

use std::time::Duration;

use tokio::time::Instant;

use super::Lanes;
use crate::action::Method;
use crate::order::{Blocker, Reach};
use crate::steps::{Step, StepId};
use crate::store::Store;

/// How often a command that waits for a closed connection's input looks again.
const LOOK_EVERY: Duration = Duration::from_millis(1);

impl<S: Store> Lanes<S> {
    pub(super) fn reach(&self, step: &Step) -> Option<Reach> {
        step.reach.map(|reach| reach.in_pipeline(self.deadlines.is_long()))
    }

    pub(super) fn blocker(&self, step: &Step) -> Option<Blocker> {
        let (reach, is_transaction) = (self.reach(step)?, step.action.method() == Method::Call);
        self.sender.blocker((&step.key, step.received, reach), is_transaction, &self.waker)
    }

    /// Whether a step should stay off the operation of the step `ahead` of it.
    pub(super) fn must_stay_behind(&self, ahead: &Step, step: &Step) -> bool {
        let is_covered = step.received == ahead.received && step.reach <= ahead.reach;
        !is_covered && step.method() != Method::Clock && self.blocker(step).is_some()
    }

    /// Whether a lane's first step, or its call, waits. It does so for half of its timeout, or for as long
    /// as a transaction is running. A peer that has closed can't send again, so its timeout begins anew
    /// whenever the line moves.
    pub(super) fn waits(&mut self, first: StepId, now: Instant) -> bool {
        if self.steps[first].method() == Method::Clock {
            return false;
        }
        let end = self.joins.get(&first).map_or(first + 1, |join| join.end);
        let Some(blocker) = (first..end).find_map(|id| self.blocker(&self.steps[id])) else {
            return false;
        };
        if self.hand_to_call(first, now + self.deadlines.margin()) {
            return true;
        }
        if self.steps[first].blocker.replace(blocker) != Some(blocker) && self.sender.has_ended() {
            self.deadlines.hold_back(self.steps.ids().end);
            self.deadlines.replied(now);
        }
        let latest = self.deadlines.of(first, &self.steps[first]) - self.deadlines.timeout() / 2;
        let later = now + self.deadlines.margin();
        self.alarm.ring_by(match blocker {
            Blocker::Writes { is_running: true, .. } => later,
            _ if latest <= now => return false,
            Blocker::Writes { .. } => later.min(latest),
            Blocker::Unread => now + LOOK_EVERY,
        });
        (first..end).flat_map(|id| &self.steps[id].ticket).for_each(|ticket| ticket.hold());
        if self.gains_by_time(first) {
            self.steps[first].needs_time = true;
            self.resume(Some(first));
        } else {
            self.waiting.push(first);
        }
        true
    }

    /// Whether reading the time meanwhile may let a transaction carry the writes from this step on.
    fn gains_by_time(&self, first: StepId) -> bool {
        let is_update =
            |step: &Step| matches!(step.action.method(), Method::Overwrite | Method::Update);
        let mut updates =
            self.steps.lane(first).map(|(_, step)| step).take_while(|it| is_update(it));
        self.steps[first].reading.is_none() && updates.any(|step| step.action.needs_time())
    }
}
