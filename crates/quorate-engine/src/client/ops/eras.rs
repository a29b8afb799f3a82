//! Following the namespace into a new era.

use std::sync::Arc;

use crate::client::context::Context;
use crate::client::{Cause, Cipher, Client, Output};
use quorate_protocol::formats::era::EraCertificate;
use quorate_protocol::map::NodeId;
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::wire::Request;

impl<C: Cipher> Context<C> {
    /// Fails if it was not given the current data key.
    pub(crate) fn check_has_key(&self) -> Result<(), Cause> {
        let current = self.eras.charter().keyring.current;
        if self.has_key { Ok(()) } else { Err(Cause::LeftBehind(current.0)) }
    }

    /// Sends every certificate, ahead of whatever it asks of `node` from now on.
    pub(crate) fn offer_eras(&mut self, node: NodeId) {
        let offers =
            self.eras.certificates().map(|it| Output::Send(node, Request::Era(it.clone())));
        self.links.outputs.extend(offers);
    }
}

impl<C: Cipher> Client<C> {
    /// Takes in a certificate of its namespace, and passes it to every replica that it has a session to.
    /// Returns false if it is news and does not prove itself.
    pub fn learn_era(&mut self, certificate: EraCertificate) -> bool {
        let cx = &mut self.cx;
        // The operator could admit a second owner, whose charter would hand out a data key of its own.
        let admission = match &certificate {
            EraCertificate::Charter(signed) => Some(&signed.0.body),
            EraCertificate::Decree(decree) => Some(&decree.0.0.body),
            EraCertificate::Recovery(_) => None,
        };
        let is_own = admission.is_none_or(|it| *it == cx.credential.admission.body)
            && certificate.namespace() == cx.credential.holder().namespace;
        if is_own && !cx.eras.is_news(&certificate) {
            return true;
        }
        let Some(verified) = is_own.then(|| certificate.verify(&cx.links.map.cluster)).flatten()
        else {
            return false;
        };
        let before = cx.eras.clone();
        if !Arc::make_mut(&mut cx.eras).learn(verified) {
            return true;
        }
        if cx.eras.charter() != before.charter() {
            cx.has_key = cx.cipher.rekey(cx.eras.charter());
        }
        cx.links.outputs.push(Output::NewEras(cx.eras.clone()));
        cx.links.connected().into_iter().for_each(|node| cx.offer_eras(node));
        let is_new_era = cx.eras.latest() != before.latest();
        if is_new_era {
            cx.ballots.start_afresh();
        }
        if cx.eras.last_recovery() != before.last_recovery() {
            cx.links.forget_incarnations();
            self.restart_rounds(false);
        } else if is_new_era {
            self.prepare_again(false);
        }
        true
    }

    /// The certificates that it knows.
    pub fn eras(&self) -> &Arc<Eras> {
        &self.cx.eras
    }
}
