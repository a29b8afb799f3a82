//! Gives the [rules](crate::rules) what a client knows of a group, and notes whom they catch lying.

use crate::client::context::Context;
use crate::client::{Cause, Cipher};
use crate::map::GroupId;
use crate::offence::Offence;
use crate::proposal::Proposal;
use crate::record::{Id, Key, Proof, Stamp, Version};
use crate::rules::quorum::Faults;
use crate::rules::{Evidence, void};
use crate::time::Micros;

struct OfGroup<'a, C> {
    cx: &'a mut Context<C>,
    group: GroupId,
}

impl<C: Cipher> Context<C> {
    pub(crate) fn threshold(&self) -> Faults {
        Faults(self.faults())
    }

    pub(crate) fn evidence(&mut self, group: GroupId) -> impl Evidence {
        OfGroup { cx: self, group }
    }

    /// The plaintext of an authentic record, or of none if its stamp is an absent key's.
    pub(crate) fn open_stamped(
        &mut self,
        key: &Key,
        stamp: &Stamp,
        ciphertext: &[u8],
    ) -> Result<Option<Vec<u8>>, Cause> {
        self.open(key, (*stamp != Stamp::ABSENT).then_some((stamp.version, ciphertext)))
    }
}

impl<C: Cipher> OfGroup<'_, C> {
    /// An honest member may hold something whose signer this client does not admit.
    fn blame(
        &mut self,
        member: usize,
        offence: Offence,
        (key, proof, version): (&Key, &Proof, &Version),
    ) {
        if self.cx.verifier.admits(key, proof.signer, version) {
            self.cx.link(self.group, member).score.lied(offence);
        }
    }
}

impl<C: Cipher> Evidence for OfGroup<'_, C> {
    fn faults(&self) -> Faults {
        self.cx.threshold()
    }

    fn is_signed(&mut self, member: usize, key: &Key, stamp: &Stamp, proof: &Proof) -> bool {
        let is_valid = self.cx.verifier.record(key, stamp, proof);
        if !is_valid {
            self.blame(member, Offence::ForgedRecord, (key, proof, &stamp.version));
        }
        is_valid
    }

    fn is_proposed(&mut self, member: usize, proposal: &Proposal) -> bool {
        let is_valid = self.cx.verifier.proposal(proposal);
        if !is_valid {
            self.blame(
                member,
                Offence::ForgedProposal,
                (&proposal.key, &proposal.proof, &proposal.version),
            );
        }
        is_valid
    }

    fn verdict(&mut self, id: &Id, version: &Version) -> void::Verdict {
        self.cx.verdict_before(Micros::MAX, self.group, (id, version)).given(self.cx.disks)
    }

    fn is_sweeping(&self) -> bool {
        self.cx.is_sweeping()
    }
}
