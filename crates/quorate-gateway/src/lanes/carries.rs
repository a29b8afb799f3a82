//! Lets a transaction carry the commands just ahead of it, if those would have to wait in the line.
//!
//! In a crowd that sends `ERASE k` and `MSET k`, each `ERASE` must follow the last caller's `MSET`, which
//! follows that caller's `ERASE`. As one transaction the two wait for no other, and the client merges them
//! all. Both have been sent and neither has been answered, so they may take effect at one instant. If that
//! is not applied, each starts again by itself.

use tokio::time::Instant;

use super::Lanes;
use crate::call::Call;
use crate::resp::Reply;
use crate::steps::{Outcome, StepId};
use crate::store::{Failure, Store};
use crate::transaction::Transaction;

/// The steps in between keep a carried step's reply waiting, so they must be few.
const MOST_AHEAD: StepId = 16;

#[derive(Default)]
pub(super) struct Carried {
    /// Those of each lane are in order.
    steps: Vec<StepId>,
    /// Whether it has failed, so that the call must run alone.
    has_failed: bool,
}

impl Carried {
    pub(super) fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }
}

impl<S: Store> Lanes<S> {
    /// Hands a lane's first step, and those behind it, to the next call. Returns whether that took them.
    pub(super) fn hand_to_call(&mut self, first: StepId, hurried: Instant) -> bool {
        let Some((&call, join)) = self.joins.range(first..first + MOST_AHEAD).next() else {
            return false;
        };
        let steps = self.steps.lane(first).map(|(id, _)| id).take_while(|id| *id < call);
        let steps = Vec::from_iter(steps);
        let next = steps.last().and_then(|last| self.steps[*last].next);
        let Some(own) = next.filter(|own| *own < join.end) else { return false };
        let fits = |&id: &StepId| {
            (&self.steps[id].key, self.steps[id].received)
                == (&self.steps[own].key, self.steps[own].received)
                // It brings the time, if it needs that.
                && (self.steps[id].reading.is_some() || !self.steps[id].action.needs_time())
                && self.limit(call) <= self.limit(id)
                && self.obstacle(id, hurried).is_none()
        };
        let can_carry = matches!(&join.call, Some(Call::Transact(it)) if it.can_carry());
        // Only the step of a key that it writes has a ticket.
        let is_written = self.steps[own].ticket.is_some();
        if !can_carry || !is_written || join.carried.has_failed || !steps.iter().all(fits) {
            return false;
        }
        for &id in &steps {
            self.steps[id].ticket = None;
            self.steps[own].reach = self.steps[own].reach.max(self.steps[id].reach);
        }
        self.joins.get_mut(&call).expect("it has a call").carried.steps.extend(steps);
        self.resume(Some(own));
        true
    }

    /// Puts the steps that a call carries ahead of its commands.
    pub(super) fn load(&self, call: StepId, transaction: &mut Transaction) {
        for step in self.joins[&call].carried.steps.iter().map(|id| &self.steps[*id]) {
            transaction.carry(&step.key, step.action.clone(), self.reach(step));
            step.reading.iter().for_each(|reading| transaction.set_time(**reading));
        }
    }

    /// Ends the steps that a call has carried, and returns its own outcome. It is `None` if nothing was
    /// applied, and all start again.
    pub(super) fn unload(&mut self, call: StepId, outcome: Outcome) -> Option<Outcome> {
        let join = self.joins.get_mut(&call).expect("it has a call");
        let mut steps = std::mem::take(&mut join.carried.steps);
        match outcome {
            outcome if steps.is_empty() => Some(outcome),
            Ok(Reply::Array(mut replies)) => {
                let own = replies.pop().expect("its own reply is the last");
                steps.into_iter().zip(replies).for_each(|(id, it)| _ = self.steps.end(id, Ok(it)));
                Some(Ok(own))
            }
            Err(failure) if failure.outcome_unknown => {
                for id in steps {
                    let outcome_unknown = !self.steps[id].action.method().is_repeatable();
                    self.steps.end(id, Err(Failure { outcome_unknown, ..failure.clone() }));
                }
                Some(Err(failure))
            }
            _ => {
                steps.dedup_by_key(|id| self.steps[*id].lane);
                (join.missing, join.carried.has_failed) = (steps.len(), true);
                steps.into_iter().for_each(|id| self.resume(Some(id)));
                None
            }
        }
    }
}
