//! What a client makes of a record from before a completed rotation.
//!
//! It never serves one. But whether the key is absent depends on whether the group's disks have
//! been restored from before the carry, and one replica can't tell that from having lagged. So the
//! client counts the members' [`Checkpoint`]s.

use crate::client::context::Context;
use crate::client::{Cause, Cipher, Client};
use crate::map::{GroupId, NodeId, slot};
use crate::record::{Id, Version};
use crate::rotation::{Checkpoint, reached_by};

/// What became of the keys that were in some void generation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// f+1 members, and so an honest one, say that they were carried. The record counts as absent.
    Carried,
    /// 2f+1 deny it. They can't after a carry that still stands, since 2f+1 recorded it.
    Undone,
    /// More members must be heard.
    Open,
}

impl<C: Cipher> Context<C> {
    pub(crate) fn verdict(&mut self, group: GroupId, id: &Id, version: &Version) -> Verdict {
        let (slot, faults, quorum) = (slot(id), self.faults(), self.quorum());
        let voters = self.group(group).links.iter().filter(|link| link.counts());
        let claims = voters.filter_map(|link| link.session.as_ref()?.checkpoint.as_ref());
        let deniers = claims.clone().filter(|claim| claim.generation(slot) <= version.generation);
        if reached_by(faults + 1, claims, slot) > version.generation {
            Verdict::Carried
        } else if deniers.count() >= quorum {
            Verdict::Undone
        } else {
            Verdict::Open
        }
    }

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
