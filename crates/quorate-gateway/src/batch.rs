//! The actions that one write serves, and the room for their replies.

use std::sync::{Mutex, MutexGuard};

use smallvec::SmallVec;

use crate::action::{Action, Cell, Value};
use crate::budget::{Account, Reservation};
use crate::reading::Reading;
use crate::resp::Reply;

/// Each action, and whether it belongs to the connection's oldest command.
pub(crate) type Actions = SmallVec<[(Action, bool); 1]>;
pub(crate) type Replies = SmallVec<[Reply; 1]>;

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
    replies: Replies,
    room: Reservation,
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
            applied: Mutex::new(Applied { replies: Replies::new(), room: account.reservation() }),
        }
    }

    /// The length of the largest value that an action stores.
    pub(crate) fn size(&self) -> usize {
        self.actions.iter().map(|(action, _)| action.size()).max().unwrap_or(0)
    }

    /// What the actions that fit make of `found`. Only the last call counts.
    pub(crate) fn apply(&self, found: Option<Value>) -> Cell {
        let Applied { replies, room } = &mut *self.applied();
        let (times, mut actions) = (self.reading.as_ref().map(Reading::now), &self.actions[..]);
        // A reply's size is known only once its action has changed the cell. So if one does not fit,
        // those before it run again.
        'run: loop {
            let mut cell = Cell::new(found.clone(), times);
            replies.clear();
            room.clear();
            for (action, is_oldest) in actions {
                let reply = action.apply(&mut cell);
                if !room.grow(action.room_for(&reply), *is_oldest) {
                    actions = &actions[..replies.len()];
                    continue 'run;
                }
                replies.push(reply);
            }
            return cell;
        }
    }

    /// Gives the reserved room to `account`, and returns the replies of the actions that were applied.
    pub(crate) fn conclude(&self, account: &mut Account) -> Replies {
        let mut applied = self.applied();
        account.adopt(&mut applied.room);
        std::mem::take(&mut applied.replies)
    }

    fn applied(&self) -> MutexGuard<'_, Applied> {
        self.applied.lock().expect("never poisoned")
    }
}
