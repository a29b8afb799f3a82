//! Bounds the bytes of one member's replies that unfinished rounds keep.
//!
//! While a group has no quorum, every round waits with what it has heard, and a liar can answer each
//! with the largest values allowed. Dropping an answer is always safe, since the network may lose it.

use crate::client::{Cipher, Client};
use crate::crypto::Digest;
use crate::map::GroupId;
use crate::proposal::Proposal;
use crate::record::Proof;
use crate::wire::{Answer, Cell, Reply};

fn of_proof(proof: &Proof) -> usize {
    proof.path.siblings.len() * size_of::<Digest>()
}

pub(crate) fn weight_of_cell(cell: &Cell) -> usize {
    match cell {
        Cell::Value { ciphertext, .. } => ciphertext.len(),
        Cell::Record(record) => record.ciphertext.len() + of_proof(&record.proof),
        Cell::Deferred => 0,
    }
}

/// The bytes of a reply whose number its sender chooses.
pub(crate) fn weight(reply: &Reply) -> usize {
    let of_answer = |answer: &Answer| match answer {
        Answer::Absent | Answer::Fingerprint(_) => 0,
        Answer::Value { ciphertext, .. } => ciphertext.len(),
        Answer::Record(record) => record.ciphertext.len() + of_proof(&record.proof),
    };
    let of_proposal =
        |p: &Proposal| size_of::<Proposal>() + p.ciphertext.len() + of_proof(&p.proof);
    match reply {
        Reply::Holds { answer, .. } => of_answer(answer),
        Reply::Found { found, .. } => found.cells.iter().map(|cell| weight_of_cell(&cell.1)).sum(),
        Reply::Promised { answer, proposals, .. } => {
            of_answer(answer) + proposals.iter().map(of_proposal).sum::<usize>()
        }
        _ => 0,
    }
}

impl<C: Cipher> Client<C> {
    /// Counts what rounds still keep of a member's replies, and cuts it to half of the limit.
    ///
    /// The rounds that are first in line keep their answers, at every member, so each has a turn in
    /// which it can end. The others ask again after their next timeout.
    pub(crate) fn shed_replies(&mut self, group: GroupId, place: usize) {
        let holders = self.tasks.values_mut().filter(|task| task.round.group == group);
        let mut holders: Vec<_> =
            holders.filter(|task| task.round.members[place].bytes > 0).collect();
        holders.sort_unstable_by_key(|task| (task.round.in_line_since, task.round.request));
        let (mut kept, most) = (0, self.cx.tuning.limits.retained_reply_bytes / 2);
        for task in holders {
            let bytes = task.round.members[place].bytes as usize;
            if kept == 0 || kept + bytes <= most {
                kept += bytes;
            } else {
                task.discard(place);
            }
        }
        self.cx.link(group, place).retained = kept;
    }
}
