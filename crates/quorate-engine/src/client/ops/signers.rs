//! The writers whose credentials have expired or been revoked, and whose signatures no charter voids.
//!
//! Only the owner can sign a charter. Until it has, a client believes such a writer's undecided write only if f+1
//! members [say that it may be from before the end](quorate_protocol::formats::unsettled).

use crate::client::Cipher;
use crate::client::context::Context;
use quorate_protocol::credential::{Holder, Revocation};
use quorate_protocol::crypto::{PublicKey, Signed};
use quorate_protocol::formats::unsettled::Ending;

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

    /// See [`register::Context::ending`](quorate_protocol::register::Context::ending).
    pub(super) fn ending(&self, signer: &PublicKey) -> Option<Ending> {
        let own = self.credential.holder();
        let grant = &self.verifier.writer(&Holder { key: *signer, ..own })?.grant.body;
        Ending::of(grant, self.revoked.contains(signer), self.now.wall)
            .filter(|_| *signer != own.key && self.eras.still_allow(signer))
    }
}
