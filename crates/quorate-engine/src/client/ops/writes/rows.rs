//! The keys that have writes under way, each in a numbered *row*.
//!
//! Lookups, batches and timers name rows by number. Only a submission, or a message about one key, goes by its id.

use super::Writes;
use super::admission::Admission;
use quorate_protocol::prefetch::{prefetch, prefetch_shared};
use quorate_protocol::record::Id;
use quorate_protocol::slab::Slab;
use quorate_protocol::table::{self, Table, table};

/// Names a row until its key's writes have ended, and then nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RowId {
    index: u32,
    generation: u32,
}

pub(crate) struct Rows {
    slab: Slab<Writes>,
    by_id: Table<Id, RowId>,
    generation: u32,
}

impl Rows {
    pub(crate) fn new(seed: u64) -> Self {
        Self { slab: Slab::default(), by_id: table(seed), generation: 0 }
    }

    pub(crate) fn find(&self, id: &Id) -> Option<RowId> {
        self.by_id.get(id).copied()
    }

    pub(crate) fn get(&self, row: RowId) -> Option<&Writes> {
        self.slab.get(row.index as usize).filter(|it| it.row == row)
    }

    pub(crate) fn get_mut(&mut self, row: RowId) -> Option<&mut Writes> {
        self.slab.get_mut(row.index as usize).filter(|it| it.row == row)
    }

    pub(crate) fn of(&mut self, id: &Id) -> Option<&mut Writes> {
        self.get_mut(self.find(id)?)
    }

    /// The key's row, and whether that is new. A new one waits for a place.
    pub(super) fn open(&mut self, id: Id) -> (&mut Writes, bool) {
        let count = self.slab.len();
        let row = self.by_id.entry(id).or_insert_with(|| {
            self.generation = self.generation.wrapping_add(1);
            let row = RowId { index: self.slab.vacant() as u32, generation: self.generation };
            self.slab.insert(Writes::new(id, row, Admission::Waiting));
            row
        });
        let is_new = self.slab.len() > count;
        (self.slab.get_mut(row.index as usize).expect("a listed row is in use"), is_new)
    }

    pub(super) fn close(&mut self, row: RowId) -> Writes {
        let writes = self.slab.remove(row.index as usize);
        self.by_id.remove(&writes.id);
        writes
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Writes> {
        self.slab.iter()
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Writes> {
        self.slab.iter_mut()
    }

    /// A hint that these rows, their calls and those calls' writes are about to be used.
    pub(crate) fn prefetch(&self, rows: impl Iterator<Item = RowId> + Clone) {
        rows.clone().for_each(|row| self.slab.prefetch(row.index as usize));
        let running = rows.filter_map(|row| self.slab.get(row.index as usize)?.running.as_deref());
        running.clone().for_each(prefetch);
        running.filter_map(|it| it.call.current_write()).for_each(prefetch_shared);
    }

    /// A hint that the rows of these keys are about to be opened or closed.
    pub(super) fn prefetch_ids(&self, ids: impl Iterator<Item = Id>) {
        table::prefetch(&self.by_id, ids);
    }
}
