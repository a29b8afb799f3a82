//! The writers whose credentials have expired or been revoked, and whose signatures no charter voids.
//!
//! Only the owner can sign a charter. Until it has, a client believes such a writer's undecided write only if f+1
//! members show it. That passes over no saved write, but a key may have to wait for a silent member.

use crate::client::Cipher;
use crate::client::context::Context;
use crate::credential::{Holder, Revocation};
use crate::crypto::{PublicKey, Signed};

impl<C: Cipher> Context<C> {
    /// Returns false at the first that its namespace's owner has not signed.
    pub(crate) fn learn_revocations(&mut self, revocations: &[Signed<Revocation>]) -> bool {
        let (own, owner) = (self.credential.holder(), self.credential.admission.body.owner);
        revocations.iter().all(|signed| {
            let Revocation(Holder { namespace, key }) = signed.body;
            self.revoked.contains(&key)
                || namespace == own.namespace
                    && signed.is_by(&self.links.map.cluster, &owner)
                    && self.revoked.insert(key)
        })
    }

    /// See [`register::Context::has_ended`](crate::register::Context::has_ended).
    ///
    /// Once a charter voids the signer, its earlier signatures count again. That era can't be completed until each of
    /// its writes is decided.
    pub(super) fn has_ended(&self, signer: &PublicKey) -> bool {
        let own = self.credential.holder();
        let has_expired = (self.verifier.writer(&Holder { key: *signer, ..own }))
            .is_some_and(|it| it.grant.body.has_ended(self.now.wall));
        (has_expired || self.revoked.contains(signer))
            && *signer != own.key
            && self.eras.charter().allows(signer, self.eras.latest())
    }
}
