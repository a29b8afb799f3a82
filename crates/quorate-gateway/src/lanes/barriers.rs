//! Keeps a connection's order for a script that uses keys which it has not declared, and so has no lanes for.
//!
//! Such a call is a *barrier*. It starts once every earlier step has ended, and the connection takes no
//! more commands until it ends. A script is one on its first run, and always once it has strayed. If it
//! first strays later than that, commands behind it may have begun, and it must keep off their keys.

use std::sync::Arc;

use foldhash::HashSet;

use super::Lanes;
use crate::call::Call;
use crate::steps::StepId;
use crate::store::Store;
use crate::transaction::{Taken, Transaction};

impl<S: Store> Lanes<S> {
    pub(crate) fn has_barrier(&self) -> bool {
        !self.barriers.is_empty()
    }

    /// Takes back a call that has strayed, to start it again. The steps that it has carried go first.
    pub(super) fn make_barrier(&mut self, id: StepId, transaction: Box<Transaction>) {
        self.steps.join_mut(id).call.get_or_insert(Call::Transact(transaction));
        self.barriers.insert(id);
        self.put_down(id);
        self.steps.resume(id);
    }

    /// Whether a step is a barrier whose turn has not come. If so, it is put aside.
    pub(super) fn waits_as_barrier(&mut self, id: StepId) -> bool {
        let waits = self.barriers.contains(&id) && !self.steps.have_ended_before(id);
        if waits {
            self.deadlines.hold_back(self.steps.ids().end);
            self.waiting.push(id);
        }
        waits
    }

    /// The keys of the steps behind a barrier that may have begun, and those that are fenced.
    pub(super) fn taken(&self, barrier: StepId) -> Taken {
        let later = (barrier + 1..self.steps.ids().end).filter(|_| self.sequence.is_none());
        let keys =
            HashSet::from_iter(later.flat_map(|id| self.steps[id].keys()).map(|it| it.0.clone()));
        let fences = self.fences.clone();
        Arc::new(move |key| keys.contains(key) || fences.hold(key, barrier))
    }
}
