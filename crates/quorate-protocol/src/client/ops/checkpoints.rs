//! The members' checkpoints, by which a client judges a [void](crate::rules::void) record.

use crate::client::context::Context;
use crate::client::{Cause, Cipher, Client};
use crate::map::NodeId;
use crate::rotation::Checkpoint;

impl<C: Cipher> Context<C> {
    /// Fails unless the operator has said that a restore undid the carry. The replicas' answers are
    /// the same when checkpoints were lost, and then the record may be a thief's.
    pub(crate) fn check_may_repair(&self) -> Result<(), Cause> {
        if self.assumes_restored { Ok(()) } else { Err(Cause::Restored(self.generations.oldest())) }
    }
}

impl<C: Cipher> Client<C> {
    /// Lets it carry records from before a completed rotation. This is for the owner, who has every
    /// old key, and only on the operator's word that the disks were restored.
    pub fn assume_restored(&mut self) {
        self.cx.assumes_restored = true;
    }

    /// A round that waits for it looks again at its next reply or timeout.
    pub(crate) fn told_checkpoint(&mut self, node: NodeId, checkpoint: Checkpoint) {
        if let Some(session) = self.cx.links.session(node) {
            session.checkpoint = Some(checkpoint);
        }
    }
}
