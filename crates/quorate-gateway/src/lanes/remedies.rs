//! Ends an ordered connection's write of unknown outcome, in the time of the command that follows it.

use tokio::time::Instant;

use super::sequence::Sequence;
use super::{IN_DOUBT, Lanes, Start};
use crate::action::Method;
use crate::outcome::Failure;
use crate::steps::{Serves, StepId};
use crate::store::{Operation, Store};

impl<S: Store> Lanes<S> {
    /// Whether a write may yet take effect, so that the next command starts with a remedy.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.sequence.as_ref().is_some_and(Sequence::is_in_doubt)
    }

    /// Whether a ready step must wait for a remedy, which it then starts.
    pub(super) fn starts_remedy(&mut self, id: StepId, start: Start) -> bool {
        let Some(call) = self.sequence.as_mut().and_then(Sequence::remedy) else { return false };
        let due =
            if self.is_patient(id) { start.now + self.deadlines.timeout() } else { self.due(id) };
        let operation = Operation::Call(call, start.account.reservation());
        self.launch(id, (operation, Method::Call, 0), Serves::Remedy, (due, false), start);
        true
    }

    pub(super) fn end_remedy(&mut self, id: StepId, failure: Option<Failure>, now: Instant) {
        let has_time = !self.is_overdue(self.limit(id), now);
        let sequence = self.sequence.as_mut().expect("only an ordered connection has remedies");
        match failure {
            None => sequence.end_doubt(),
            Some(failure) if !failure.is_transient() => sequence.give_up(),
            Some(failure) if !failure.is_overload && has_time => {}
            Some(failure) => {
                let cause = format!("{IN_DOUBT}, and {}", failure.cause).into();
                return self.end(id, Err(Failure { cause, outcome_unknown: false, ..failure }));
            }
        }
        self.steps.resume(id);
    }
}
