//! The earlier commands that a transaction runs ahead of its own.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Transaction;
use crate::action::{Action, Cell};
use crate::order::Reach;
use crate::resp::Reply;

/// What a run leaves in a key besides its content.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mark {
    /// Whether the key gets a new version. A settle gives it none.
    pub(crate) is_written: bool,
    /// Which earlier writes it ends.
    pub(crate) reach: Option<Reach>,
}

impl Mark {
    pub(crate) fn add(&mut self, is_written: bool, reach: Option<Reach>) {
        (self.is_written, self.reach) = (self.is_written || is_written, self.reach.max(reach));
    }
}

/// What the carried commands have come to in one run.
#[derive(Default)]
pub(crate) struct Prelude {
    pub(crate) replies: Vec<Reply>,
    /// By their keys' places.
    pub(crate) marks: BTreeMap<usize, Mark>,
}

impl Prelude {
    /// The reply of the whole run, given the transaction's `own`.
    pub(crate) fn reply(&mut self, own: Reply) -> Reply {
        if self.replies.is_empty() {
            return own;
        }
        self.replies.push(own);
        Reply::Array(std::mem::take(&mut self.replies))
    }
}

impl Transaction {
    /// Whether it may carry a command on this key. It must write that, and a carried write would have to fail a `WATCH` of it.
    pub(crate) fn can_carry(&self, key: &Bytes) -> bool {
        let key = self.places.get(key).map(|&place| &self.keys[place]);
        key.is_some_and(|it| it.may_write && it.watched.is_none())
    }

    /// Runs an action ahead of its commands, on a key that it may write. If it is applied, its reply is
    /// then an array of those actions' replies, and last its own.
    pub(crate) fn carry(&mut self, key: &Bytes, action: Action, reach: Option<Reach>) {
        self.keys[self.places[key]].is_locked = true;
        self.carried.push((self.places[key], action, reach));
    }

    /// Applies the actions that it carries. It leaves no cell marked as written.
    pub(crate) fn run_carried(&self, cells: &mut [Cell]) -> Prelude {
        let mut prelude = Prelude::default();
        for (place, action, reach) in &self.carried {
            prelude.replies.push(action.apply(&mut cells[*place]));
            let is_written = std::mem::take(&mut cells[*place].is_written);
            if is_written || *action == Action::Settle {
                prelude.marks.entry(*place).or_default().add(is_written, *reach);
            }
        }
        prelude
    }
}
