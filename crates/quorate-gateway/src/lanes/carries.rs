//! Lets a transaction carry the commands just ahead of it, if those would have to wait in the line.
//!
//! In a crowd that sends `ERASE k` and `MSET k`, each `ERASE` must follow the last caller's `MSET`, which
//! follows that caller's `ERASE`. As one transaction the two wait for no other, and the client merges them
//! all. Both have been sent and neither has been answered, so they may take effect at one instant. If that
//! is not applied, each starts again by itself.

use tokio::time::Instant;

use super::{Join, Lanes, OVERDUE};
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
    /// Whether the steps were given up while the call ran on.
    is_answered: bool,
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
        let Some(Call::Transact(transaction)) = &join.call else { return false };
        // A barrier waits for the steps before it, and a patient call may run again after they were answered.
        let can_carry = transaction.can_carry(&self.steps[own].key)
            && !self.barriers.contains(&call)
            && !(transaction.must_resolve && self.steps[call].is_patient);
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

    /// Whether a running call has steps whose replies it could keep past their timeout.
    pub(super) fn may_keep_carried(&self, call: StepId) -> bool {
        let Join { call, carried, .. } = &self.joins[&call];
        !carried.is_empty()
            && !carried.is_answered
            && matches!(call, Some(Call::Transact(it)) if it.must_resolve)
    }

    /// Ends the steps that a call carries, while it goes on to learn its outcome.
    pub(super) fn give_up_carried(&mut self, call: StepId) {
        let carried = &mut self.joins.get_mut(&call).expect("it has a call").carried;
        carried.is_answered = true;
        let steps = carried.steps.clone();
        self.doubt_carried(steps, &Failure::unknown(OVERDUE));
    }

    fn doubt_carried(&mut self, steps: Vec<StepId>, failure: &Failure) {
        for id in steps {
            let outcome_unknown = !self.steps[id].action.method().is_repeatable();
            self.steps.end(id, Err(Failure { outcome_unknown, ..failure.clone() }));
        }
    }

    /// Ends the steps that a call has carried, and returns its own outcome. It is `None` if nothing was
    /// applied, and all start again.
    pub(super) fn unload(&mut self, call: StepId, outcome: Outcome) -> Option<Outcome> {
        let join = self.joins.get_mut(&call).expect("it has a call");
        let (mut steps, is_answered) =
            (std::mem::take(&mut join.carried.steps), join.carried.is_answered);
        match outcome {
            outcome if steps.is_empty() => Some(outcome),
            Ok(Reply::Array(mut replies)) => {
                let own = replies.pop().expect("its own reply is the last");
                let ended = steps.into_iter().zip(replies).filter(|_| !is_answered);
                ended.for_each(|(id, it)| _ = self.steps.end(id, Ok(it)));
                Some(Ok(own))
            }
            outcome if is_answered => Some(outcome),
            Err(failure) if failure.outcome_unknown => {
                self.doubt_carried(steps, &failure);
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
