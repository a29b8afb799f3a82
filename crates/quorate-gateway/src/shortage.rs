//! What a refusal by a full namespace says of the later writes of its key.
//!
//! A write is refused for the size that it gives its key. So one that had arrived by then, and would grow the key
//! as far, can be refused with no round of its own. If a smaller one is refused too, so are those that would grow it
//! over half as far, or ever smaller writes would each take their own rounds.

use crate::action::Cell;
use crate::outcome::Failure;

/// What the size of a key's record depends on.
#[derive(Clone, Copy)]
pub(crate) struct Extent {
    bytes: Option<usize>,
    has_deadline: bool,
}

impl Extent {
    pub(crate) fn of(cell: &Cell) -> Self {
        let value = cell.clone().into_value();
        let has_deadline = value.as_ref().is_some_and(|it| it.deadline.is_some());
        Self { bytes: value.map(|it| it.bytes.len()), has_deadline }
    }

    fn covers(self, other: Self) -> bool {
        self.bytes >= other.bytes && self.has_deadline >= other.has_deadline
    }
}

/// A write that was refused by itself.
pub(crate) struct Shortage {
    pub(crate) refused: Extent,
    /// Whether a larger one of those that arrived with it has been refused before.
    pub(crate) is_repeated: bool,
    pub(crate) failure: Failure,
}

impl Shortage {
    pub(crate) fn refuses(&self, found: Extent, new: Extent) -> bool {
        let growth = |it: Extent| it.bytes.unwrap_or(0).saturating_sub(found.bytes.unwrap_or(0));
        let is_close = self.is_repeated && 2 * growth(new) > growth(self.refused);
        (new.covers(self.refused) || is_close) && !found.covers(new)
    }
}
