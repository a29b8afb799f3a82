//! The members' checkpoints, by which a client judges a [void](crate::rules::void) record.

use rand::Rng;
use smallvec::SmallVec;

use super::round::Round;
use crate::client::context::Context;
use crate::client::{Cause, Cipher, Client};
use crate::map::{GroupId, NodeId, slot};
use crate::record::{Id, Version};
use crate::rotation::{Checkpoint, Disks, SweepId};
use crate::rules::responses::Responses;
use crate::rules::void::{self, Verdict};
use crate::time::Micros;

impl<C: Cipher> Context<C> {
    /// What the checkpoints that it was told before `time` make of a void record of `id`.
    pub(crate) fn verdict_before(
        &mut self,
        time: Micros,
        group: GroupId,
        (id, version): (&Id, &Version),
    ) -> Verdict {
        let links = self.group(group).links.iter().enumerate();
        let claims: SmallVec<[_; 10]> = (links.filter(|(_, link)| link.counts()))
            .filter_map(|(member, link)| {
                let session =
                    link.session.as_ref().filter(|session| session.checkpoint_at < time)?;
                Some((member, session.checkpoint.as_ref()?.generation(slot(id))))
            })
            .collect();
        void::verdict(self.threshold(), &claims, version.generation)
    }

    /// Whether the checkpoints would void a record that a round was shown, though its key may have
    /// been carried only after that answer. Such a round must begin again.
    pub(crate) fn is_overtaken(&mut self, round: &Round, responses: &Responses) -> bool {
        responses.void_versions().any(|version| {
            let mut is_carried = |time| {
                self.verdict_before(time, round.group, (&responses.key.id, version))
                    == Verdict::Carried
            };
            is_carried(Micros::MAX) && !is_carried(round.asked_since)
        })
    }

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

    /// Has it take part in a [sweep](crate::rotation::Sweep). This is for the owner, before any operation.
    pub fn join_sweep(&mut self, id: SweepId) {
        self.cx.ballots.join_sweep(id, self.cx.rng.next_u64());
    }

    /// A round that waits for it looks again at its next reply or timeout.
    pub(crate) fn told_checkpoint(&mut self, node: NodeId, checkpoint: Checkpoint) {
        if let Some(session) = self.cx.links.session(node)
            && session.checkpoint.as_ref() != Some(&checkpoint)
        {
            (session.checkpoint, session.checkpoint_at) = (Some(checkpoint), self.cx.now.steady);
        }
    }
}
