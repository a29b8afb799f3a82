//! Bounds the bytes of one member's replies that unfinished rounds keep.
//!
//! While a group has no quorum, every round waits with what it has heard, and a liar can answer each
//! with the largest values allowed. Dropping an answer is always safe, since the network may lose it.

use crate::client::ops::round::Round;
use crate::client::{Cipher, Client};
use quorate_protocol::formats::messages::Tell;
use quorate_protocol::map::GroupId;
use quorate_protocol::wire::{Cell, Reply};

pub(crate) fn weight_of_cell(cell: &Cell) -> usize {
    match cell {
        Cell::Value(write) => write.ciphertext.len(),
        Cell::Deferred => 0,
    }
}

/// The bytes of a reply whose number its sender chooses.
pub(crate) fn weight(reply: &Reply) -> usize {
    match reply {
        Reply::Tell { tell: Tell::Verdict { shown: None, .. }, .. } => 0,
        Reply::Tell { tell, .. } => borsh::object_length(tell).expect("counting can't fail"),
        Reply::Deferred { write: Some(write), .. } => write.ciphertext.len(),
        Reply::Found { found, .. } => found.cells.iter().map(|cell| weight_of_cell(&cell.1)).sum(),
        _ => 0,
    }
}

impl<C: Cipher> Client<C> {
    /// Counts what rounds still keep of a member's replies, and cuts it to half of the limit.
    ///
    /// The rounds that are first in line keep their answers, at every member, so each has a turn in
    /// which it can end. The others ask again after their next timeout.
    pub(crate) fn shed_replies(&mut self, group: GroupId, place: usize) {
        let holding = |round: &Round, key| {
            let bytes = if round.group == group { round.members[place].bytes as usize } else { 0 };
            (bytes > 0).then_some((round.in_line_since, round.request, key, bytes))
        };
        let of_tasks = self.tasks.values().filter_map(|task| holding(&task.round, None));
        let of_keys = self.rows.iter().filter_map(|it| holding(it.round()?, Some(it.row)));
        let mut holders = Vec::from_iter(of_tasks.chain(of_keys));
        holders.sort_unstable();
        let (mut kept, most) = (0, self.cx.tuning.limits.retained_reply_bytes / 2);
        for (_, request, key, bytes) in holders {
            if key.and_then(|row| self.rows.get_mut(row)).is_some_and(|it| it.lighten(place)) {
                continue;
            }
            if kept == 0 || kept + bytes <= most {
                kept += bytes;
            } else if let Some(writes) = key.and_then(|row| self.rows.get_mut(row)) {
                writes.discard(place);
                writes.stir(&mut self.cx);
            } else if let Some(task) = self.tasks.get_mut(&request) {
                task.discard(place);
            }
        }
        self.cx.link(group, place).retained = kept;
    }
}
