//! Lets a copy's temporary file shrink as its keys are given out, so that it and the output need room for one copy.
//!
//! Each round writes in about the order of the ids, and the keys are given out in that order.

use std::ops::Range;

use quorate_protocol::record::Id;

/// About how much is freed at a time.
const STRETCH: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct Stretches {
    /// Each has the highest id of its records. The lowest is last, once the first has been taken.
    closed: Vec<(Id, Range<u64>)>,
    is_sorted: bool,
    start: u64,
    highest: Option<Id>,
}

impl Stretches {
    /// Notes that a record of this id ends at `end`.
    pub(super) fn note(&mut self, id: Id, end: u64) {
        let highest = self.highest.take().map_or(id, |it| it.max(id));
        if end - self.start < STRETCH {
            self.highest = Some(highest);
        } else {
            self.closed.push((highest, std::mem::replace(&mut self.start, end)..end));
        }
    }

    /// Takes one whose records all have lower ids than this.
    pub(super) fn take_below(&mut self, id: Id) -> Option<Range<u64>> {
        if !std::mem::replace(&mut self.is_sorted, true) {
            self.closed.sort_unstable_by_key(|it| std::cmp::Reverse(it.0));
        }
        self.closed.pop_if(|it| it.0 < id).map(|it| it.1)
    }
}
