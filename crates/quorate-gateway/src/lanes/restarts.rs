//! Starts an *insistent* command again when it has met an outage or overload. Its caller would lose a job by the error.

use std::time::Duration;

use tokio::time::Instant;

use super::Lanes;
use crate::outcome::{Failure, OVERDUE};
use crate::steps::{StepId, Task};
use crate::store::Store;

/// A refusal for overload comes at once.
const PAUSE: Duration = Duration::from_millis(100);

impl<S: Store> Lanes<S> {
    /// Whether a step that has failed gets a new timeout. It does for as long as its peer waits, and sends nothing else.
    pub(super) fn restarts(&mut self, id: StepId, failure: &Failure) -> bool {
        let step = &self.steps[id];
        if !step.terms.insists || failure.outcome_unknown || self.sender.leaving.is_cancelled() {
            return false;
        }
        let now = Instant::now();
        let may_pass = failure.is_transient()
            || *failure.cause == *OVERDUE
            || self.is_overdue(self.due(id), now);
        let is_whole = matches!(&step.task, Task::Key(_)) || step.transaction().is_some();
        let restarts = may_pass && is_whole && self.steps.live() == 1;
        if restarts {
            self.steps[id].terms.arrived = now + PAUSE;
            self.steps[id].tickets().for_each(|ticket| ticket.wait_again());
            self.steps.resume(id);
        }
        restarts
    }

    /// Whether a ready step has yet to end its pause. If so, it is put aside.
    pub(super) fn pauses(&mut self, id: StepId, now: Instant) -> bool {
        let until = self.steps[id].terms.arrived;
        if now < until {
            self.alarm.ring_by(until);
            self.waiting.push(id);
        }
        now < until
    }
}
