//! The actions that one write serves, and the room for their replies.

use std::sync::{Mutex, MutexGuard};

use smallvec::SmallVec;

use crate::action::{Action, Cell, Value};
use crate::budget::{Account, Reservation};

/// Each action, and whether it belongs to the connection's oldest command.
pub(crate) type Actions = SmallVec<[(Action, bool); 1]>;

/// A value's size is known only once it has been read. So a batch applies its actions only as far as
/// their replies fit, and reserves that room before anything is written.
pub(crate) struct Batch {
    actions: Actions,
    /// Whether it writes even if it changes nothing.
    pub(crate) must_write: bool,
    applied: Mutex<Applied>,
}

struct Applied {
    actions: usize,
    replies: Reservation,
}

impl Batch {
    pub(crate) fn new(actions: Actions, must_write: bool, account: &Account) -> Self {
        Self {
            actions,
            must_write,
            applied: Mutex::new(Applied { actions: 0, replies: account.reservation() }),
        }
    }

    /// The length of the largest value that an action stores.
    pub(crate) fn size(&self) -> usize {
        self.actions.iter().map(|(action, _)| action.size()).max().unwrap_or(0)
    }

    /// What the actions that fit make of `found`. Only the last call counts.
    pub(crate) fn apply(&self, found: Option<Value>) -> Cell {
        let mut cell = Cell::new(found);
        let Applied { actions, replies } = &mut *self.applied();
        replies.clear();
        *actions = 0;
        for (action, is_oldest) in &self.actions {
            if !replies.grow(cell.reply_size(action), *is_oldest) {
                break;
            }
            cell.apply(action);
            *actions += 1;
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
