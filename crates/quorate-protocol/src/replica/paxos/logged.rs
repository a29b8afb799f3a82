//! The batches whose accepted proposals share one note on the disk.
//!
//! Most proposals are superseded within moments, and their batch's note then goes. A proposal that
//! stays open must not keep a whole batch on the disk and in memory. So once a batch is old, or many
//! others have followed it, it is *unpacked*: each proposal that is left gets a note of its own.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::open_proposals::Serial;
use crate::batch::{HashedBatch, Item, MAX_ITEMS};
use crate::credential::Holder;
use crate::crypto::{Digest, Signature, Verified};
use crate::merkle::Tree;
use crate::proposal::Proposal;
use crate::record::{Key, Proof};
use crate::replica::log::staging::Note;
use crate::replica::state::Name;
use crate::time::Micros;

/// The note of a batch: its accepted proposals by index, and what their proofs are made from.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchNote<I = Item> {
    writer: Holder,
    signature: Signature,
    leaves: Vec<Digest>,
    accepted: Vec<(u16, I)>,
}

impl BatchNote {
    /// Its proposals, or `None` if it is malformed.
    pub(crate) fn proposals(self) -> Option<Vec<Proposal>> {
        let Self { writer, signature, leaves, accepted } = self;
        let count = Some(leaves.len()).filter(|count| (1..=MAX_ITEMS).contains(count))?;
        let tree = Tree::new(leaves);
        let proposal = |(index, Item { id, version, bid, ciphertext }): (u16, Item)| {
            let path = (usize::from(index) < count).then(|| tree.path(index.into()))?;
            let (key, proof) = (
                Key { namespace: writer.namespace, id },
                Proof { signer: writer.key, signature, path },
            );
            Some(Proposal { key, bid: bid?, version, ciphertext, proof })
        };
        accepted.into_iter().map(proposal).collect()
    }
}

pub(crate) struct LoggedBatch {
    pub(crate) batch: Arc<Verified<HashedBatch>>,
    /// The indices of its proposals, whose serials are higher than `after`.
    pub(crate) indices: Vec<u16>,
    after: Serial,
    /// When its proposals count as abandoned.
    pub(crate) due: Micros,
    /// How many of them are still open.
    open: usize,
}

impl LoggedBatch {
    fn name(&self) -> Name {
        Name::Accepted(self.batch.writer.namespace, self.after)
    }
}

#[derive(Default)]
pub(crate) struct LoggedBatches {
    /// Oldest first. One whose proposals have all ended leaves only from the front.
    queue: VecDeque<LoggedBatch>,
    bytes: usize,
}

impl LoggedBatches {
    /// Adds a batch, and returns its note.
    pub(crate) fn add(
        &mut self,
        (batch, indices): (Arc<Verified<HashedBatch>>, Vec<u16>),
        after: Serial,
        due: Micros,
    ) -> Note {
        let HashedBatch { writer, batch: signed, tree, .. } = &**batch;
        let note = Name::Accepted(writer.namespace, after).set(&BatchNote {
            writer: *writer,
            signature: signed.signature,
            leaves: (0..signed.items.len()).map(|index| tree.leaf(index)).collect(),
            accepted: indices.iter().map(|&at| (at, &signed.items[usize::from(at)])).collect(),
        });
        self.bytes += batch.weight();
        self.queue.push_back(LoggedBatch { open: indices.len(), batch, indices, after, due });
        note
    }

    /// Notes that a proposal has left its batch. If it was the last, it returns the note's deletion.
    pub(crate) fn release(&mut self, serial: Serial) -> Option<Note> {
        let later = self.queue.partition_point(|logged| logged.after < serial);
        let logged = &mut self.queue[later - 1];
        logged.open -= 1;
        (logged.open == 0).then(|| logged.name().delete())
    }

    /// The oldest batch with an open proposal, if it is due or the batches weigh more than `limit`.
    pub(crate) fn next_to_unpack(&mut self, now: Micros, limit: usize) -> Option<&LoggedBatch> {
        while let Some(ended) = self.queue.pop_front_if(|logged| logged.open == 0) {
            self.bytes -= ended.batch.weight();
        }
        self.queue.front().filter(|oldest| oldest.due <= now || self.bytes > limit)
    }
}
