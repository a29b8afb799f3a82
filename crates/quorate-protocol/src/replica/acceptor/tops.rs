//! The table of a namespace's tops that are open, or not yet below the minimum ballot.
//!
//! Every other top is final and below the minimum. So prepares and accepts never read the store.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use super::api::Top;
use crate::crypto::Verified;
use crate::formats::ballot::Ballot;
use crate::formats::batch::{HashedBatch, Held};
use crate::formats::bounds::State;
use crate::record::Id;
use crate::table::{Table, shrink, table};

/// A write that stays in reach only while something else keeps its batch in memory.
#[derive(Clone, Debug, Default)]
pub(super) struct WeakWrite(Weak<Verified<HashedBatch>>, u8);

impl WeakWrite {
    pub(super) fn of(write: &Held) -> Self {
        match write {
            Held::Batched(batch, index) => Self(Arc::downgrade(batch), *index as u8),
            Held::Loose(_) => Self::default(),
        }
    }

    #[inline]
    pub(super) fn get(&self) -> Option<Held> {
        Some(Held::Batched(self.0.upgrade()?, self.1.into()))
    }
}

/// It holds each key's latest top, which may still be on its way to the disk.
pub(super) struct Tops {
    entries: Table<Id, (Top, WeakWrite)>,
    open: usize,
    /// The open tops below the minimum. They hold the watermark back.
    overdue: BTreeSet<(Ballot, Id)>,
}

impl Tops {
    pub(super) fn new(seed: u64) -> Self {
        Self { entries: table(seed), open: 0, overdue: BTreeSet::new() }
    }

    pub(super) fn get(&self, id: &Id) -> Option<Top> {
        self.entries.get(id).map(|(top, _)| *top)
    }

    /// The top itself, if it was accepted lately.
    pub(super) fn write(&self, id: &Id) -> Option<Held> {
        self.entries.get(id)?.1.get()
    }

    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn shrink(&mut self) {
        shrink(&mut self.entries);
    }

    pub(super) fn open(&self) -> usize {
        self.open
    }

    pub(super) fn overdue(&self) -> impl Iterator<Item = (Ballot, Id)> {
        self.overdue.iter().copied()
    }

    /// The keys whose tops are in this state, in order.
    pub(super) fn in_state(&self, state: State) -> Vec<Id> {
        let chosen = self.entries.iter().filter(|(_, (top, _))| top.state == state);
        let mut ids: Vec<Id> = chosen.map(|(id, _)| *id).collect();
        ids.sort_unstable();
        ids
    }

    /// Returns the write that it replaces, if that is still in reach.
    pub(super) fn replace(&mut self, id: Id, top: Top, write: WeakWrite) -> Option<Held> {
        self.open += usize::from(top.state != State::Final);
        let (old, write) = self.entries.insert(id, (top, write))?;
        self.close(id, old);
        write.get()
    }

    pub(super) fn set_state(&mut self, id: Id, state: State) {
        let (top, _) = self.entries.get_mut(&id).expect("only a listed top changes its state");
        let old = *top;
        top.state = state;
        self.open += usize::from(state != State::Final);
        self.close(id, old);
    }

    fn close(&mut self, id: Id, old: Top) {
        if old.state != State::Final {
            self.open -= 1;
            self.overdue.remove(&(old.rank.ballot, id));
        }
    }

    /// Once a top is below the minimum, it is overdue if it is open. Otherwise it leaves the table as
    /// soon as the store shows it.
    pub(super) fn review(&mut self, id: Id, minimum: Ballot, is_durable: bool) {
        let Some(top) = self.get(&id).filter(|top| top.rank.ballot < minimum) else { return };
        if top.state != State::Final {
            self.overdue.insert((top.rank.ballot, id));
        } else if is_durable {
            self.entries.remove(&id);
        }
    }
}
