//! Keeps a connection's order for a script that uses keys which it has not declared, and so has no lanes for.
//!
//! Such a call is a *barrier*. It starts once every earlier step has ended, and the connection takes no
//! more commands until it ends. A script is one on its first run, and always once it has strayed. If it
//! first strays later than that, commands behind it may have begun, and it must keep off their keys.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::HashSet;

use super::Lanes;
use crate::call::Call;
use crate::scripts::Taken;
use crate::steps::StepId;
use crate::store::Store;
use crate::transaction::Transaction;

impl<S: Store> Lanes<S> {
    pub(crate) fn has_barrier(&self) -> bool {
        !self.barriers.is_empty()
    }

    /// Takes back a call that has strayed, to start it again.
    pub(super) fn make_barrier(&mut self, first: StepId, transaction: Box<Transaction>) {
        self.joins.get_mut(&first).expect("it has a call").call = Some(Call::Transact(transaction));
        self.barriers.insert(first);
        self.resume(Some(first));
    }

    /// Whether a step is a barrier whose turn has not come. If so, it is put aside.
    pub(super) fn waits_as_barrier(&mut self, id: StepId) -> bool {
        let earlier = (id - self.steps.ids().start) as usize;
        let waits = self.barriers.contains(&id) && !self.steps.have_ended(earlier);
        if waits {
            self.deadlines.hold_back(self.steps.ids().end);
            self.waiting.push(id);
        }
        waits
    }

    /// Fences a flush that has yet to start, if any key is fenced. It would delete only the keys that it finds.
    pub(super) fn fence_flush(&mut self) {
        for &id in self.barriers.iter().filter(|_| !self.fences.is_empty()) {
            let is_flush = matches!(&self.joins[&id].call, Some(Call::List(it)) if it.may_write());
            self.steps[id].is_fenced |= is_flush;
        }
    }

    /// The keys of the steps behind a barrier, and those that are fenced.
    pub(super) fn taken(&self, barrier: StepId) -> Taken {
        let later = (self.joins[&barrier].end..self.steps.ids().end).map(|id| self.steps[id].lane);
        let lanes = HashSet::from_iter(later.chain(self.fences.keys().copied()));
        let hasher = self.steps.hasher().clone();
        Arc::new(move |key| lanes.contains(&hasher.hash_one(key)))
    }
}
