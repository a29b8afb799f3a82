//! Has each write in a full namespace fail only by itself, without a round for each.
//!
//! Steps that are refused together start again one write at a time. Once one is refused by itself, the others go
//! together again, and leave out those that would need as much room.

use std::sync::Arc;

use super::Lanes;
use crate::action::Method;
use crate::batch::Batch;
use crate::outcome::Failure;
use crate::shortage::Shortage;
use crate::steps::{OnKey, StepId};
use crate::store::Store;

/// Whether the refusals that they have met let a `step` ride on an operation of the `first`.
pub(super) fn may_share(method: Method, first: &OnKey, step: &OnKey) -> bool {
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
        (first, last): (StepId, StepId),
        batch: Option<&Batch>,
        failure: &Failure,
    ) -> Option<StepId> {
        // Their rounds may need more than one timeout.
        self.deadlines.hold_back(self.steps.ids().end);
        if !self.steps.on_key(first).writes_alone {
            self.each((first, last), |lanes, id| {
                lanes.steps.on_key_mut(id).writes_alone = true;
                true
            });
            return (first == last).then_some(first);
        }
        let Some((place, refused)) = batch.and_then(Batch::sole_write) else {
            return Some(self.last_repeat(first));
        };
        let last = (place == 0).then(|| self.last_repeat(first));
        let is_repeated = self.steps.on_key(first).shortage.is_some();
        let shortage = Arc::new(Shortage { refused, is_repeated, failure: failure.clone() });
        let shared = self.on_same_key(first).take_while(|(_, it)| it.writes_alone).last();
        self.each((first, shared.map_or(first, |(id, _)| id)), |lanes, id| {
            let step = lanes.steps.on_key_mut(id);
            (step.writes_alone, step.shortage) = (false, Some(shortage.clone()));
            true
        });
        last
    }

    /// The last of the steps right behind `first` that were refused together with it, and do just the same.
    /// Each would find the key as it did, and need as much room.
    fn last_repeat(&self, first: StepId) -> StepId {
        let action = &self.steps.on_key(first).action;
        let repeats = |it: &OnKey| it.writes_alone && it.action.repeats(action);
        self.on_same_key(first).take_while(|(_, it)| repeats(it)).last().map_or(first, |(id, _)| id)
    }
}
