//! The actions that one write serves, and the room for their replies.

use std::sync::{Mutex, MutexGuard};

use smallvec::SmallVec;

use crate::action::{Action, Cell, Value};
use crate::budget::{Account, Reservation};

/// The most that the replies of a forwarded batch may take. No room is reserved for them.
const FORWARDED_REPLIES: usize = 32 << 10;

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
    /// Absent if the batch is another gateway's.
    replies: Option<Reservation>,
}

impl Batch {
    pub(crate) fn new(actions: Actions, account: &Account) -> Self {
        Self {
            actions,
            applied: Mutex::new(Applied { actions: 0, replies: Some(account.reservation()) }),
        }
    }

    /// Another gateway's batch. It applies no action unless all of their replies are small.
    pub(crate) fn forwarded(actions: Vec<Action>) -> Self {
        let actions = actions.into_iter().map(|action| (action, false)).collect();
        Self { actions, applied: Mutex::new(Applied { actions: 0, replies: None }) }
    }

    pub(crate) fn actions(&self) -> impl Iterator<Item = &Action> {
        self.actions.iter().map(|(action, _)| action)
    }

    /// What the actions that fit make of `found`. Only the last call counts.
    pub(crate) fn apply(&self, found: Option<Value>) -> Cell {
        let (mut cell, mut bytes) = (Cell::new(found.clone()), 0);
        let Applied { actions, replies } = &mut *self.applied();
        replies.iter_mut().for_each(Reservation::clear);
        *actions = 0;
        for (action, is_oldest) in &self.actions {
            let size = cell.reply_size(action);
            bytes += size;
            if replies.is_none() && bytes > FORWARDED_REPLIES {
                *actions = 0;
                return Cell::new(found);
            }
            if replies.as_mut().is_some_and(|replies| !replies.grow(size, *is_oldest)) {
                break;
            }
            cell.apply(action);
            *actions += 1;
        }
        cell
    }

    pub(crate) fn has_applied_any(&self) -> bool {
        self.applied().actions > 0
    }

    /// Notes that another gateway has applied all of it.
    pub(crate) fn applied_elsewhere(&self) {
        self.applied().actions = self.actions.len();
    }

    /// Gives the reserved room to `account`, and returns how many actions were applied.
    pub(crate) fn conclude(&self, account: &mut Account) -> usize {
        let mut applied = self.applied();
        applied.replies.iter_mut().for_each(|replies| account.adopt(replies));
        applied.actions
    }

    fn applied(&self) -> MutexGuard<'_, Applied> {
        self.applied.lock().expect("never poisoned")
    }
}
