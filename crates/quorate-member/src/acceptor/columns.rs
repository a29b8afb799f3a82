//! The turns that keys share, because one request prepared them all and nobody else wanted any.
//!
//! Such a key's cell names its column, and it has no [`Queue`](super::queue::Queue) until something else happens to it.

use std::num::NonZeroU32;

use smallvec::SmallVec;

use super::queue::Turn;
use quorate_protocol::slab::Slab;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ColumnId(NonZeroU32);

impl ColumnId {
    fn number(self) -> usize {
        self.0.get() as usize - 1
    }
}

struct Column {
    turn: Turn,
    /// Those of the keys that have had the turn, which lead to their cells.
    hashes: SmallVec<[u32; 4]>,
    /// How many still have it, and one more while keys may join.
    holders: usize,
}

#[derive(Default)]
pub(super) struct Columns {
    all: Slab<Column>,
    holders: usize,
}

impl Columns {
    /// How many keys have a column's turn.
    pub(super) fn holders(&self) -> usize {
        self.holders
    }

    /// Begins a column with room for so many keys. The caller must [release](Columns::release) it once they have joined.
    pub(super) fn begin(&mut self, turn: Turn, room: usize) -> ColumnId {
        let column = Column { turn, hashes: SmallVec::with_capacity(room), holders: 1 };
        self.holders += 1;
        ColumnId(NonZeroU32::MIN.saturating_add(self.all.insert(column) as u32))
    }

    #[inline]
    pub(super) fn join(&mut self, id: ColumnId, hash: u32) {
        let column = &mut self.all[id.number()];
        column.hashes.push(hash);
        column.holders += 1;
        self.holders += 1;
    }

    /// One key no longer has the turn.
    #[inline]
    pub(super) fn release(&mut self, id: ColumnId) {
        let column = &mut self.all[id.number()];
        column.holders -= 1;
        self.holders -= 1;
        if column.holders == 0 {
            self.all.remove(id.number());
        }
    }

    #[inline]
    pub(super) fn turn(&self, id: ColumnId) -> &Turn {
        &self.all[id.number()].turn
    }

    /// Each column's turn, and the hashes of the keys that have had it.
    pub(super) fn iter(&self) -> impl Iterator<Item = (&Turn, &[u32])> {
        self.all.iter().map(|column| (&column.turn, &column.hashes[..]))
    }
}
