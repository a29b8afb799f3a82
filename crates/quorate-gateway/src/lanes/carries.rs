//! Lets a transaction carry the commands just ahead of it, if those would have to wait in the line.
//!
//! In a crowd that sends `ERASE k` and `MSET k`, each `ERASE` must follow the last caller's `MSET`, which
//! follows that caller's `ERASE`. As one transaction the two wait for no other, and the client merges them
//! all. Both have been sent and neither has been answered, so they may take effect at one instant. If that
//! is not applied, each starts again by itself.

use super::{Lanes, Start};
use crate::outcome::{Failure, OVERDUE, Outcome};
use crate::resp::Reply;
use crate::steps::{StepId, Task};
use crate::store::Store;
use crate::transaction::Transaction;

/// The steps in between keep a carried step's reply waiting, so they must be few.
const MOST_AHEAD: StepId = 16;

impl<S: Store> Lanes<S> {
    /// Hands a ready step, and the actions behind it, to the next call of its lane. Returns whether that took them.
    pub(super) fn hand_to_call(&mut self, first: StepId, start: Start) -> bool {
        let steps = Vec::from_iter(self.steps.lane(first).map(|it| it.0).take(MOST_AHEAD as usize));
        let next = steps.last().and_then(|last| self.steps.on_key(*last).next);
        let Some(call) = next.filter(|call| *call < first + MOST_AHEAD) else { return false };
        let own = &self.steps[call];
        let Some((transaction, join)) = own.transaction().zip(own.join()) else { return false };
        let fits = |&id: &StepId| {
            transaction.can_carry(&self.steps.on_key(id).key)
                && (self.steps[id].received == own.received || !self.steps[id].terms.may_write)
                && self.limit(call) <= self.limit(id)
                && self.obstacle(id, start).is_none()
        };
        // A barrier waits for the steps before it, and a patient call may run again after they were answered.
        let runs_alone = self.barriers.contains(&call)
            || transaction.must_resolve && own.terms.is_patient
            || join.carried.has_failed;
        if runs_alone || !steps.iter().all(fits) {
            return false;
        }
        for &id in &steps {
            let step = self.steps.on_key_mut(id);
            (step.ticket, step.next) = (None, step.next.filter(|next| *next != call));
            let (key, reach) = (step.key.clone(), step.action.reach());
            let parts = self.steps.join_mut(call).parts.iter_mut().filter(|it| it.key == key);
            parts.for_each(|part| part.reach = part.reach.max(reach));
        }
        self.steps.join_mut(call).carried.steps.extend(steps);
        self.steps.release(call);
        true
    }

    /// Puts the steps that a call carries ahead of its commands.
    pub(super) fn load(&self, call: StepId, transaction: &mut Transaction) {
        for &id in self.steps[call].join().iter().flat_map(|it| &it.carried.steps) {
            let step = self.steps.on_key(id);
            transaction.carry(&step.key, step.action.clone(), self.reach(step.action.reach()));
        }
    }

    /// Whether a running call has steps whose replies it could keep past their timeout.
    pub(super) fn may_keep_carried(&self, call: StepId) -> bool {
        let step = &self.steps[call];
        let is_loaded =
            step.join().is_some_and(|it| !it.carried.steps.is_empty() && !it.carried.is_answered);
        is_loaded && step.slot.must_resolve
    }

    /// Ends the steps that a call carries, while it goes on to learn its outcome.
    pub(super) fn give_up_carried(&mut self, call: StepId) {
        let carried = &mut self.steps.join_mut(call).carried;
        carried.is_answered = true;
        let steps = carried.steps.clone();
        self.doubt_carried(steps, &Failure::unknown(OVERDUE));
    }

    fn doubt_carried(&mut self, steps: Vec<StepId>, failure: &Failure) {
        for id in steps {
            let outcome_unknown = !self.steps.on_key(id).action.method().is_repeatable();
            self.end(id, Err(Failure { outcome_unknown, ..failure.clone() }));
        }
    }

    /// Ends the steps that a call has carried, and returns its own outcome. It is `None` if nothing was
    /// applied, and all start again.
    pub(super) fn unload(&mut self, call: StepId, outcome: Outcome) -> Option<Outcome> {
        let carried = &self.steps[call].join().expect("it is a call").carried;
        let (steps, is_answered) = (carried.steps.clone(), carried.is_answered);
        match outcome {
            outcome if steps.is_empty() => Some(outcome),
            Ok(Reply::Array(mut replies)) => {
                let own = replies.pop().expect("its own reply is the last");
                let ended = steps.into_iter().zip(replies).filter(|_| !is_answered);
                ended.for_each(|(id, it)| self.end(id, Ok(it)));
                Some(Ok(own))
            }
            outcome if is_answered => Some(outcome),
            Err(failure) if failure.outcome_unknown => {
                self.doubt_carried(steps, &failure);
                Some(Err(failure))
            }
            _ => {
                self.put_down(call);
                None
            }
        }
    }

    /// Has the steps that a call has carried in vain start by themselves, and the call follow them. Returns whether it had any.
    pub(super) fn put_down(&mut self, call: StepId) -> bool {
        let Task::Call(join) = &mut self.steps[call].task else { return false };
        let mut steps = std::mem::take(&mut join.carried.steps);
        join.carried.has_failed |= !steps.is_empty();
        if join.carried.is_answered {
            steps.clear();
        }
        for &id in &steps {
            if self.steps.on_key(id).next.is_none() {
                self.steps.on_key_mut(id).next = Some(call);
                self.steps[call].missing += 1;
            }
            if self.steps[id].missing == 0 {
                self.steps.resume(id);
            }
        }
        !steps.is_empty()
    }
}
