//! The actions that one write serves, and the room for their replies.

use std::sync::{Mutex, MutexGuard};

use quorate_protocol::client::Times;
use smallvec::SmallVec;

use crate::action::{Action, Cell, Value};
use crate::budget::{Account, Reservation};
use crate::reading::Reading;

/// Each action, and whether it belongs to the connection's oldest command.
pub(crate) type Actions = SmallVec<[(Action, bool); 1]>;

/// A value's size is known only once it has been read. So a batch applies its actions only as far as
/// their replies fit, and reserves that room before anything is written.
pub(crate) struct Batch {
    actions: Actions,
    /// Whether it writes even if it changes nothing.
    pub(crate) must_write: bool,
    reading: Option<Reading>,
    applied: Mutex<Applied>,
}

struct Applied {
    actions: usize,
    times: Option<Times>,
    replies: Reservation,
}

impl Batch {
    pub(crate) fn new(
        actions: Actions,
        must_write: bool,
        reading: Option<Reading>,
        account: &Account,
    ) -> Self {
        Self {
            actions,
            must_write,
            reading,
            applied: Mutex::new(Applied {
                actions: 0,
                times: None,
                replies: account.reservation(),
            }),
        }
    }

    /// The length of the largest value that an action stores.
    pub(crate) fn size(&self) -> usize {
        self.actions.iter().map(|(action, _)| action.size()).max().unwrap_or(0)
    }

    /// What the actions that fit make of `found`. Only the last call counts.
    pub(crate) fn apply(&self, found: Option<Value>) -> Cell {
        let Applied { actions, times, replies } = &mut *self.applied();
        *times = self.reading.as_ref().map(Reading::now);
        let mut cell = Cell::new(found, *times);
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

    /// Gives the reserved room to `account`, and returns how many actions were applied, and when.
    pub(crate) fn conclude(&self, account: &mut Account) -> (usize, Option<Times>) {
        let mut applied = self.applied();
        account.adopt(&mut applied.replies);
        (applied.actions, applied.times)
    }

    fn applied(&self) -> MutexGuard<'_, Applied> {
        self.applied.lock().expect("never poisoned")
    }
}
