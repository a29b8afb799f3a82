//! The actions that one write serves, and the room for their replies.

use std::sync::{Arc, Mutex, MutexGuard};

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::{Annotated, Times};
use quorate_commands::Pages;
use smallvec::SmallVec;

use crate::action::{Action, Cell, KeyAction, convert};
use crate::budget::{Account, Reservation};
use crate::effort::Effort;
use crate::judge::Judge;
use crate::order::{Cutoffs, Reach, Received, SUPERSEDED};
use crate::outcome::{Failure, Outcome};
use crate::reading::Reading;
use crate::shortage::{Extent, Shortage};

/// A batch ends with the action that makes it write or read more of a list than this.
const LIST_BYTES: usize = 1 << 20;
const IN_DOUBT: &str = "the clocks disagree on whether the key has expired";

/// A step's part in a batch.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Item {
    pub(crate) action: Action,
    /// Whether it belongs to the connection's oldest command.
    pub(crate) is_oldest: bool,
    pub(crate) received: Received,
    pub(crate) reach: Option<Reach>,
}

pub(crate) type Items = SmallVec<[Item; 1]>;
pub(crate) type Replies = SmallVec<[Outcome; 1]>;

/// A value's size is known only once it has been read. So a batch applies its actions only as far as
/// their replies fit, and reserves that room before anything is written.
pub(crate) struct Batch {
    pub(crate) items: Items,
    pub(crate) judge: Judge,
    /// Whether it writes even if it changes nothing.
    pub(crate) must_write: bool,
    pub(crate) reading: Option<Reading>,
    /// Whether it ends with the first action that writes.
    pub(crate) writes_once: bool,
    /// It leaves out the actions that this refuses.
    pub(crate) shortage: Option<Arc<Shortage>>,
    applied: Mutex<Applied>,
}

struct Applied {
    replies: Replies,
    room: Reservation,
    /// How many actions it still serves.
    most: usize,
    sole_write: Option<(usize, Extent)>,
}

impl Batch {
    pub(crate) fn new(
        items: Items,
        judge: Judge,
        must_write: bool,
        reading: Option<Reading>,
        room: Reservation,
    ) -> Self {
        let applied = Mutex::new(Applied {
            replies: Replies::new(),
            room,
            most: items.len(),
            sole_write: None,
        });
        Self { items, judge, must_write, reading, writes_once: false, shortage: None, applied }
    }

    /// The length of the largest value that an action stores.
    pub(crate) fn size(&self) -> usize {
        self.items.iter().map(|item| item.action.size()).max().unwrap_or(0)
    }

    /// Whether it can share a cell with other connections' batches, which spares it decoding a collection.
    /// Its steps then need neither the time nor the value that it found.
    pub(crate) fn can_share(&self) -> bool {
        self.items.iter().all(|item| matches!(item.action, Action::Apply(KeyAction::Invoke(_))))
    }

    /// Whether it needs no content. The actions behind a blind write do, if a shortage leaves that out, and so
    /// does a shortage that goes by how far they grow the key.
    pub(crate) fn is_blind(&self) -> bool {
        let relied_on = if self.shortage.is_some() { self.items.len() } else { 1 };
        self.items[..relied_on].iter().all(|item| item.action.is_blind())
            && !self.shortage.as_ref().is_some_and(|it| it.is_repeated)
    }

    fn is_update(&self) -> bool {
        self.items.iter().any(|item| !item.action.method().is_repeatable())
    }

    /// Whether it may need the pages of a long list.
    pub(crate) fn is_for_lists(&self) -> bool {
        self.items.iter().any(|item| item.action.is_for_lists())
    }

    /// The memory that its actions hold.
    pub(crate) fn bytes(&self) -> usize {
        self.items.iter().map(|item| item.action.size()).sum()
    }

    /// Whether it must be given the times.
    pub(crate) fn needs_time(&self) -> bool {
        self.reading.is_none() && self.items.iter().any(|item| item.action.needs_time())
    }

    /// Applies the actions that fit, and returns whether to write the result. Only the last call counts.
    pub(crate) fn apply(&self, key: &mut Annotated, times: Option<Times>) -> bool {
        self.apply_with(key, times, &Pages::default())
    }

    pub(crate) fn apply_with(
        &self,
        key: &mut Annotated,
        times: Option<Times>,
        pages: &Pages,
    ) -> bool {
        let mut cell = Cell::new(key.content.take().map(convert), times).with_pages(pages);
        let is_written = self.apply_to(&mut cell, &mut key.annotation);
        key.content = cell.into_value().map(convert);
        is_written
    }

    pub(crate) fn apply_to(&self, cell: &mut Cell, annotation: &mut Vec<u8>) -> bool {
        cell.times = self.reading.as_ref().map(Reading::now).or(cell.times);
        let Applied { replies, room, most, sole_write } = &mut *self.applied();
        let (mut items, before) = (&self.items[..*most], Cutoffs::decode(annotation));
        let found = items.iter().any(|item| item.action.returns_value()).then(|| cell.clone());
        let is_blind = self.is_blind();
        let shortage = self.shortage.as_ref().map(|it| (it, Extent::of(cell)));
        // A reply's size is known only once its action has changed the cell. So if one does not fit,
        // those before it run again.
        'run: loop {
            let (mut cutoffs, effort) = (before.clone(), Effort::default());
            // Only a new version tells a watcher that the key has been written.
            let mut is_written = false;
            let (mut has_refused, mut has_stored) = (false, false);
            replies.clear();
            room.clear();
            *sole_write = None;
            for Item { action, is_oldest, received, reach } in items {
                if cell.doubted_deadline.is_some() {
                    // Another connection's batch has left it in the cell that they share.
                    replies.push(Err(Failure::not_applied(IN_DOUBT)));
                    continue;
                } else if !action.method().is_repeatable() && !self.judge.admits(*received, &before)
                {
                    let is_isolated = self.judge.is_overwritten(*received, &before);
                    replies.push(Err(Failure { is_isolated, ..Failure::not_applied(SUPERSEDED) }));
                    has_refused |= !is_isolated || action.reads();
                    continue;
                } else if is_blind && !is_written && !action.is_blind() {
                    // An overwrite is not shown the content, so the steps behind a refused one can't use it.
                    break;
                } else if has_refused && !action.is_read() {
                    // Only its connection knows whether it may follow a command that has failed.
                    break;
                }
                // This run will not count, and each search would stop at the same page.
                if action.is_search() && cell.pages.are_lacking() {
                    break;
                }
                // The first costs little more than reading its key did.
                if !effort.allows(action.cost(cell)) && !replies.is_empty() {
                    *most = replies.len();
                    break;
                }
                let undo = shortage.filter(|_| !action.is_read()).map(|it| (it, cell.clone()));
                let reply = action.apply(cell);
                if let Some(((shortage, found), before)) = undo
                    && cell.is_written
                    && shortage.refuses(found, Extent::of(cell))
                {
                    *cell = before;
                    replies.push(Err(shortage.failure.clone()));
                    has_refused |= action.reads();
                    continue;
                }
                if !room.grow(action.room_for(&reply), *is_oldest) {
                    items = &items[..replies.len()];
                    *cell = found.clone().expect("only a value needs room");
                    continue 'run;
                }
                let is_enough = action.is_for_lists()
                    && (cell.size() > LIST_BYTES
                        || reply.is_lack_of_pages() && cell.pages.bytes() > LIST_BYTES);
                has_refused |= reply.is_past_limit() && action.reads() && !reply.is_lack_of_pages();
                replies.push(Ok(reply));
                has_stored |= cell.is_written;
                if std::mem::take(&mut cell.is_written) || *action == Action::Settle {
                    is_written = true;
                    let was_deleted = std::mem::take(&mut cell.was_deleted);
                    if let Some(reach) = reach.or(was_deleted.then_some(Reach::GivenUp)) {
                        self.judge.raise(*received, (reach, action.is_blind()), &mut cutoffs);
                    }
                }
                if is_written && self.writes_once {
                    *sole_write = Some((replies.len() - 1, Extent::of(cell)));
                    break;
                }
                // The next operation waits until a deadline is no longer in doubt.
                if is_enough || cell.doubted_deadline.is_some() {
                    *most = replies.len();
                    break;
                }
            }
            if is_written && !has_stored && self.is_update() {
                // An update would give the key a new version for a mere settle, so that starts again by itself.
                replies.clear();
                room.clear();
                return false;
            }
            *annotation = cutoffs.encode();
            return is_written || self.must_write && !is_blind;
        }
    }

    /// If it writes once: the place of the action that did, and what that left.
    pub(crate) fn sole_write(&self) -> Option<(usize, Extent)> {
        self.applied().sole_write
    }

    /// The replies of the actions that were last applied.
    pub(crate) fn take_replies(&self) -> Replies {
        std::mem::take(&mut self.applied().replies)
    }

    /// An empty reservation of its connection.
    pub(crate) fn room(&self) -> Reservation {
        self.applied().room.another()
    }

    /// Takes the replies that it got at its key's home.
    pub(crate) fn adopt(&self, replies: Replies, room: Reservation) {
        *self.applied() = Applied { most: replies.len(), replies, room, sole_write: None };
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
