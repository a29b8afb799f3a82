//! Has each write in a full namespace fail only by itself, without a round for each.
//!
//! Steps that are refused together start again one write at a time. Once one is refused by itself, the others go
//! together again, and leave out those that would need as much room.

use std::sync::Arc;

use super::Lanes;
use crate::action::Method;
use crate::shortage::Shortage;
use crate::steps::{Run, Step, StepId};
use crate::store::{Failure, Store};

/// Whether the refusals that they have met let a `step` ride on an operation of the `first`.
pub(super) fn may_share(method: Method, first: &Step, step: &Step) -> bool {
    match (method, &first.shortage) {
        (Method::Get | Method::Clock, _) => true,
        (Method::Settle, Some(_)) => false,
        (_, Some(shortage)) => step.shortage.as_ref().is_some_and(|it| Arc::ptr_eq(it, shortage)),
        (_, None) => !first.writes_alone,
    }
}

impl<S: Store> Lanes<S> {
    /// The last step that fails with an operation that found no room. Without one, all start again.
    pub(super) fn last_refused(
        &mut self,
        first: StepId,
        run: &Run,
        failure: &Failure,
    ) -> Option<StepId> {
        // Their rounds may need more than one timeout.
        self.deadlines.hold_back(self.steps.ids().end);
        let mut next = Some(first);
        if !self.steps[first].writes_alone {
            while let Some(id) = next.filter(|id| *id <= run.last) {
                (self.steps[id].writes_alone, next) = (true, self.steps[id].next);
            }
            return (first == run.last).then_some(first);
        }
        let written = run.batch.as_ref().and_then(|batch| batch.sole_write());
        let Some((place, refused)) = written else { return Some(self.last_repeat(first)) };
        let last = (place == 0).then(|| self.last_repeat(first));
        let shortage = Arc::new(Shortage { refused, failure: failure.clone() });
        while let Some(step) = next.map(|id| &mut self.steps[id]).filter(|it| it.writes_alone) {
            (step.writes_alone, step.shortage, next) = (false, Some(shortage.clone()), step.next);
        }
        last
    }

    /// The last of the steps right behind `first` that were refused together with it, and do just the same.
    /// Each would find the key as it did, and need as much room.
    fn last_repeat(&self, first: StepId) -> StepId {
        let Step { key, action, .. } = &self.steps[first];
        let repeats = |it: &Step| it.writes_alone && it.key == *key && it.action.repeats(action);
        self.steps.lane(first).take_while(|(_, it)| repeats(it)).last().map_or(first, |(id, _)| id)
    }
}
