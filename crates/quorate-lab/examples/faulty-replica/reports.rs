//! Lies to the operator's and the owner's commands.

use std::collections::BTreeMap;

use quorate_member::{Output, SessionId};
use quorate_protocol::formats::era::EraCertificate;
use quorate_protocol::status::{Need, Wait};
use quorate_protocol::wire::Reply;

use crate::{Fault, Scene, lied};

/// Reports that it waits for a salvage, since two honest members have lost their disks.
pub struct AsksForSalvage;

impl Fault for AsksForSalvage {
    fn tamper(&mut self, scene: &mut Scene) {
        for output in scene.outputs.iter_mut() {
            let Output::Reply(_, Reply::Status { status, .. }) = output else { continue };
            let missing = Vec::from_iter(scene.replica.map().nodes.keys().copied().skip(1));
            let (lost, may_vouch) = (missing[..2].to_vec(), false);
            status.seconds_left = None;
            status.wait =
                Some(Wait { ticket: 7, needed: 3, missing, lost, may_vouch, need: Need::Salvage });
            lied();
        }
    }
}

/// Shows the namespace's own, genuine certificates to the owner's session for its register.
#[derive(Default)]
pub struct ErasToRegister {
    certificates: Vec<EraCertificate>,
    /// How many of them each such session has had.
    shown: BTreeMap<SessionId, usize>,
}

impl Fault for ErasToRegister {
    fn tamper(&mut self, scene: &mut Scene) {
        for output in scene.outputs.iter() {
            if let Output::Reply(session, Reply::Era(certificate)) = output
                && scene.clients.get(session).is_some_and(|client| !client.is_for_register())
                && !self.certificates.contains(certificate)
            {
                self.certificates.push(certificate.clone());
            }
        }
        for (&session, _) in scene.clients.iter().filter(|(_, client)| client.is_for_register()) {
            let shown = self.shown.insert(session, self.certificates.len()).unwrap_or(0);
            for certificate in &self.certificates[shown..] {
                scene.outputs.push(Output::Reply(session, Reply::Era(certificate.clone())));
                lied();
            }
        }
    }
}
