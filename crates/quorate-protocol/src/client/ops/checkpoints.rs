//! The members' checkpoints, by which a client judges a [void](crate::rules::void) record.

use crate::client::context::Context;
use crate::client::{Cause, Cipher, Client};
use crate::map::NodeId;
use crate::rotation::{Checkpoint, Disks};

impl<C: Cipher> Context<C> {
    /// Fails unless the operator has said that a restore undid the carry. The replicas' answers are
    /// the same when checkpoints were lost, and then the record may be a thief's.
    pub(crate) fn check_may_repair(&self) -> Result<(), Cause> {
        if self.disks == Disks::Restored {
            Ok(())
        } else {
            Err(Cause::Restored(self.generations.oldest()))
        }
    }
}

impl<C: Cipher> Client<C> {
    /// Has it judge records from before a completed rotation by the operator's word. This is for the
    /// owner, who has every old key.
    pub fn assume(&mut self, disks: Disks) {
        self.cx.disks = disks;
    }

    /// A round that waits for it looks again at its next reply or timeout.
    pub(crate) fn told_checkpoint(&mut self, node: NodeId, checkpoint: Checkpoint) {
        if let Some(session) = self.cx.links.session(node) {
            session.checkpoint = Some(checkpoint);
        }
    }
}
