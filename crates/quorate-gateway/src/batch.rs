//! The actions that one write serves, and the room for their replies.

use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use smallvec::SmallVec;

use crate::action::{Action, Cell};
use crate::budget::{Account, Reservation};

/// Each action, and whether it belongs to the connection's oldest command.
pub(crate) type Actions = SmallVec<[(Action, bool); 1]>;

/// A value's size is known only once it has been read. So a batch applies its actions only as far as
/// their replies fit, and reserves that room before anything is written.
pub(crate) struct Batch {
    actions: Actions,
    applied: Mutex<Applied>,
}

struct Applied {
    actions: usize,
    replies: Reservation,
}

impl Batch {
    pub(crate) fn new(actions: Actions, account: &Account) -> Self {
        Self {
            actions,
            applied: Mutex::new(Applied { actions: 0, replies: account.reservation() }),
        }
    }

    /// What the actions that fit make of `found`. Only the last call counts.
    pub(crate) fn apply(&self, found: Option<Bytes>) -> Cell {
        let (mut cell, mut applied) = (Cell::new(found), self.applied());
        applied.replies.clear();
        applied.actions = 0;
        for (action, is_oldest) in &self.actions {
            if !applied.replies.grow(cell.reply_size(action), *is_oldest) {
                break;
            }
            cell.apply(action);
            applied.actions += 1;
        }
        cell
    }

    /// Gives the reserved room to `account`, and returns how many actions were applied.
    pub(crate) fn conclude(&self, account: &mut Account) -> usize {
        let mut applied = self.applied();
        account.adopt(&mut applied.replies);
        applied.actions
    }

    fn applied(&self) -> MutexGuard<'_, Applied> {
        self.applied.lock().expect("never poisoned")
    }
}
