//! The steps that one operation serves, and the room for their replies.

use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::action::{Action, Cell};
use crate::budget::{Account, Reservation};

/// Numbers a connection's steps from 0.
pub(crate) type StepId = u64;

/// One command's action on one key.
#[derive(Clone)]
pub(crate) struct Step {
    pub(crate) id: StepId,
    pub(crate) action: Action,
    pub(crate) arrived: Instant,
}

pub(crate) type Steps = SmallVec<[Step; 1]>;

/// A value's size is known only once it has been read. So a batch applies its steps only as far as
/// their replies fit, and reserves that room before anything is written.
pub(crate) struct Batch {
    pub(crate) steps: Steps,
    /// The steps before this one belong to the connection's oldest command.
    pub(crate) oldest_end: StepId,
    applied: Mutex<Applied>,
}

struct Applied {
    steps: usize,
    replies: Reservation,
}

impl Batch {
    pub(crate) fn new(steps: Steps, oldest_end: StepId, account: &Account) -> Self {
        let applied = Mutex::new(Applied { steps: 0, replies: account.reservation() });
        Self { steps, oldest_end, applied }
    }

    /// What the steps that fit make of `found`. Only the last call counts.
    pub(crate) fn apply(&self, found: Option<Bytes>) -> Cell {
        let (mut cell, mut applied) = (Cell::new(found), self.applied());
        applied.replies.clear();
        applied.steps = 0;
        for Step { id, action, .. } in &self.steps {
            let value = cell.value.as_ref().filter(|_| action.returns_value());
            if !applied.replies.grow(value.map_or(0, Bytes::len), *id < self.oldest_end) {
                break;
            }
            cell.apply(action);
            applied.steps += 1;
        }
        cell
    }

    /// Gives the reserved room to `account`, and returns the steps that were applied and the rest.
    pub(crate) fn split(&self, account: &mut Account) -> (&[Step], &[Step]) {
        let mut applied = self.applied();
        account.adopt(&mut applied.replies);
        self.steps.split_at(applied.steps)
    }

    fn applied(&self) -> MutexGuard<'_, Applied> {
        self.applied.lock().expect("never poisoned")
    }
}
