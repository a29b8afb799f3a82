//! Decides what each session may ask, and hands its requests on.

use std::sync::Arc;

use crate::serve::columns::Asked;
use crate::session::budget::Account;
use crate::{Outcome, Replica, RequestError, SessionId};
use quorate_protocol::audit::MAX_CHALLENGES;
use quorate_protocol::credential::{Credential, Holder, Role};
use quorate_protocol::crypto::Signed;
use quorate_protocol::crypto::{PublicKey, Verified};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::formats::messages::Ask;
use quorate_protocol::map::Epoch;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::Micros;
use quorate_protocol::wire::{Denial, MAX_LOOKUP, Refusal, Reply, Request};

fn is_costly(request: &Request) -> bool {
    use Request::{Audit, Facts, List, Revoked, Survey};
    matches!(request, Audit { .. } | Facts { .. } | List { .. } | Revoked { .. } | Survey { .. })
}

/// Whether it concerns no key, and so is answered in a closed namespace too.
fn is_about_state(request: &Request) -> bool {
    use Request::{Clock, Revoked, Status, Survey};
    matches!(request, Clock { .. } | Revoked { .. } | Status { .. } | Survey { .. })
}

/// Whether it takes or gives up a promise. Only writers may, and such requests keep their order.
fn is_about_promises(request: &Request) -> bool {
    match request {
        Request::Ask(_, ask) => matches!(ask, Ask::Prepare(_) | Ask::HandBack(_) | Ask::Leave(_)),
        Request::Lookup { lookup, .. } => lookup.prepare.is_some(),
        _ => false,
    }
}

impl<S: Storage> Replica<S> {
    /// Handles a request, and tells its session if it fails.
    pub(crate) fn receive(&mut self, session: SessionId, request: Request) {
        let Request::Ask(id, ask) = request else {
            let (id, outcome) = (request.id().unwrap_or(0), self.request(session, request));
            return self.conclude(session, id, outcome);
        };
        match (ask, self.request(session, request)) {
            (Ask::Prepare(it), outcome) => self.decline(session, id, Some(it.ballot), outcome),
            (Ask::Read { .. }, outcome) => self.decline(session, id, None, outcome),
            // A refusal of any other would pass for that of a read.
            (_, Err(RequestError::Refused(_))) => {}
            (_, outcome) => self.conclude(session, 0, outcome),
        }
    }

    fn request(&mut self, session: SessionId, request: Request) -> Outcome {
        if is_costly(&request) {
            self.sessions.allow_costly(session)?;
        }
        let Some(open) = self.sessions.get(session) else { return Ok(()) };
        if open.grant.as_ref().is_some_and(|grant| grant.has_expired(self.now.wall)) {
            return Err(Denial::Expired.into());
        }
        open.heard = self.now.steady;
        open.is_tool |= is_costly(&request);
        let client = open.grant.as_ref().map(|grant| (grant.holder(), grant.role));
        match (open.epoch, request, client) {
            (None, Request::Hello { credential, epoch }, _) => {
                self.hello(session, credential, epoch)
            }
            (None, ..) => Err(Denial::Violation.into()),
            (_, Request::Unknown { .. }, _) => Err(Refusal::Unsupported.into()),
            (_, Request::Map(map), _) => {
                if self.offer_map(map) {
                    Ok(())
                } else {
                    Err(Denial::Violation.into())
                }
            }
            // The operator's signature is the authority of an override or a draft, so any session may bring one.
            (_, Request::Override { request, order }, _) => {
                self.apply_override(session, order)?;
                self.sessions.reply(session, Reply::Done { request });
                Ok(())
            }
            (_, Request::Reserve { request, draft, signature }, _) => {
                self.reserve((session, request), *draft, signature)
            }
            (_, Request::Learn(Fact::Incarnation(_)), _)
                if !open.allowance.take(self.now.steady, &self.state.map) =>
            {
                Ok(())
            }
            // Whoever revokes, reserves or gives an order takes the next answer for a receipt.
            (_, Request::Status { .. } | Request::Facts { .. } | Request::Usage { .. }, _)
                if self.counters.commits < open.saved_at =>
            {
                Err(Refusal::Overloaded.into())
            }
            (_, request, Some((holder, role))) => {
                self.client_request(session, holder, role, request)
            }
            (_, request, None) => self.keyed_request(session, request),
        }
    }

    fn hello(
        &mut self,
        session: SessionId,
        credential: Option<Box<Credential>>,
        epoch: Epoch,
    ) -> Outcome {
        let Some(key) = self.sessions.get(session).map(|open| open.key) else { return Ok(()) };
        let credential = credential.map(|shown| self.authenticate(key, *shown)).transpose()?;
        let Some(open) = self.sessions.get(session) else { return Ok(()) };
        open.grant = credential.as_ref().map(|credential| credential.grant.body.clone());
        open.credential = credential.map(Arc::new);
        open.epoch = Some(epoch);
        if let Some((holder, role)) = open.grant.as_ref().map(|it| (it.holder(), it.role)) {
            self.sessions.admit_client(session, holder);
            self.admit_guest(holder.namespace);
            self.tell_eras(session, holder.namespace);
            self.tell_revocations(session, holder.namespace);
            self.tell_bounds(Account { session, namespace: holder.namespace });
            if role == Role::Writer {
                self.tell_shortage(session, holder.namespace);
            }
        }
        self.sessions.bring_up_to_date(session);
        Ok(())
    }

    /// Checks the credential that a session with this key shows.
    fn authenticate(&self, key: PublicKey, shown: Credential) -> Outcome<Verified<Credential>> {
        if shown.holder().key != key {
            return Err(Denial::BadCredential.into());
        }
        let credential = if self.verifier.writer(&shown.holder()) == Some(&shown) {
            Verified::assume(shown)
        } else {
            shown.verify(&self.state.map.cluster).ok_or(Denial::BadCredential)?
        };
        self.check_access(&credential)?;
        Ok(credential)
    }

    /// A client names keys by id alone, so it can't reach outside its namespace.
    fn client_request(
        &mut self,
        session: SessionId,
        holder: Holder,
        role: Role,
        request: Request,
    ) -> Outcome {
        let (namespace, writes) = (holder.namespace, role == Role::Writer);
        if is_about_state(&request) {
            self.check_member(&holder)?;
        } else if request.id().is_some() || matches!(request, Request::Ask(..)) {
            self.check_client(&holder)?;
        }
        let unheld = match (is_about_promises(&request), writes) {
            (true, true) => self.unless_new_writer(session, holder, request)?,
            (true, false) => return Err(Denial::Violation.into()),
            (false, true) => self.unless_held(session, namespace, request),
            (false, false) => Some(request),
        };
        let Some(request) = unheld else { return Ok(()) };
        match request {
            Request::Ask(id, ask) => {
                if is_about_promises(&request) {
                    self.answer_held_prepares(session, Ballot::MAX);
                }
                self.ask(session, holder, id, ask)
            }
            Request::Lookup { request, lookup, values } if lookup.len() <= MAX_LOOKUP => {
                self.take_lookup(Asked { session, request, holder, lookup, values })
            }
            Request::Ceiling(ceiling) if writes => {
                if let Some(open) = self.sessions.get(session) {
                    open.early_ceiling = Some(ceiling);
                }
                match self.admit_with_ceiling(session, holder) {
                    // Its next prepare is told why.
                    Err(RequestError::Refused(_)) => Ok(()),
                    outcome => outcome,
                }
            }
            Request::Write { request, batch }
                if writes && self.verifier.reaches(&holder, batch.writes.iter().map(|it| it.0)) =>
            {
                self.write((session, request), holder, batch)
            }
            Request::Votes(votes) if writes => {
                self.learn_votes(session, namespace, &votes);
                Ok(())
            }
            Request::Hurry(ballot) if writes => {
                let charter = self.verifier.charter(&namespace);
                if charter.is_none_or(|it| it.allows(&holder.key, it.era)) {
                    for set in self.sets.ids() {
                        self.sets[set].hurry(self.now.steady, &namespace, ballot);
                    }
                }
                Ok(())
            }
            Request::Relay(relayed) if relayed.0.holder().namespace == namespace => {
                match self.take_relayed(session, *relayed) {
                    Err(RequestError::Refused(_)) => Ok(()),
                    outcome => outcome,
                }
            }
            Request::Sync => {
                if self.state.is_voting() {
                    self.staging.test_disk();
                }
                Ok(())
            }
            Request::Era(certificate) => {
                self.client_request(session, holder, role, Request::Learn(certificate.into()))
            }
            Request::Learn(fact) if fact.topic().namespace().is_none_or(|own| own == namespace) => {
                self.offered(session, fact)
            }
            Request::Revoked { request, keys } => {
                self.show_revoked(session, request, namespace, &keys)
            }
            Request::Survey { request, known } if matches!(known[..], [one] if one.namespace == namespace) => {
                self.survey(session, request, &known)
            }
            Request::Clock { request } => {
                let queue = self.idle_at.map_or(Micros::MAX, |at| self.now.steady - at);
                self.sessions.reply(session, Reply::Clock { request, time: self.now.wall, queue });
                Ok(())
            }
            Request::List { request, slots, cursor, with_fingerprints, since } => self.list_ids(
                session,
                request,
                namespace,
                (slots, since),
                cursor,
                with_fingerprints,
            ),
            Request::Hold { request, time } => self.set_hold((session, request), holder, time),
            Request::Audit { request, challenges } if challenges.len() <= MAX_CHALLENGES => {
                Ok(self.serving.audits.add((session, request), namespace, challenges)?)
            }
            Request::Status { request } => self.report(session, request),
            _ => Err(Denial::Violation.into()),
        }
    }

    /// Keeps a writer's credential, and then takes in the ceiling that has waited for that.
    pub(crate) fn admit_with_ceiling(&mut self, session: SessionId, writer: Holder) -> Outcome {
        self.admit_writer(session)?;
        let ceiling = self.sessions.get(session).and_then(|open| open.early_ceiling.take());
        ceiling.map_or(Ok(()), |ceiling| self.raise_ceiling(session, writer, *ceiling))
    }

    /// Takes in another writer's ceiling, if that writer could bring it itself.
    fn take_relayed(
        &mut self,
        session: SessionId,
        (credential, ceiling): (Credential, Signed<Ceiling>),
    ) -> Outcome {
        let writer = credential.holder();
        if self.check_access(&credential).is_err() || self.is_surplus(&credential) {
            return Ok(());
        }
        let credential = self.authenticate(writer.key, credential)?;
        _ = self.learn(Fact::Writer(credential.into_inner().into()));
        self.raise_ceiling(session, writer, ceiling)
    }

    /// Peers and the operator are known by their keys.
    fn keyed_request(&mut self, session: SessionId, request: Request) -> Outcome {
        let Some(key) = self.sessions.get(session).map(|open| open.key) else { return Ok(()) };
        let peer = self.state.map.node_with_key(&key);
        if peer.is_none() && key != self.state.map.cluster.operator {
            // It may be a newcomer whose map is not on disk here yet.
            return Err(Refusal::Inapplicable.into());
        }
        match (request, peer) {
            (Request::Learn(fact), _) => self.offered(session, fact),
            (Request::Era(certificate), _) => self.offered(session, certificate.into()),
            (Request::Ceiling(ceiling), Some(peer)) => self.copy_ceiling(peer, *ceiling),
            (Request::Survey { request, known }, None) => self.survey(session, request, &known),
            (Request::Status { request }, _) => self.report(session, request),
            (Request::Facts { request, after, since }, _) => {
                self.list_facts(session, request, after, since)
            }
            (Request::Usage { request, only }, None) => self.report_usage(session, request, only),
            (Request::Lock { request }, None) => {
                self.sessions.lock(session)?;
                self.report(session, request)
            }
            (Request::Release { request, epoch, number }, None) => {
                self.release(session, request, epoch, number)
            }
            (Request::Fence { request, incarnation }, Some(peer)) => {
                self.fence(session, request, peer, incarnation)
            }
            (Request::Pass { request, slot, message }, Some(peer)) => {
                self.feed((session, request), peer, slot, *message)
            }
            _ => Err(Denial::Violation.into()),
        }
    }

    /// Gives the session no report until what is staged is on disk.
    pub(crate) fn owe_receipt(&mut self, session: SessionId) {
        if let Some(open) = self.sessions.get(session) {
            open.saved_at = self.counters.commits + self.staging.commits_owed();
        }
    }

    fn report(&mut self, session: SessionId, request: u64) -> Outcome {
        let status =
            Box::new(self.own_status(self.sessions.account(session).map(|it| it.namespace)));
        self.sessions.reply(session, Reply::Status { request, status });
        Ok(())
    }
}
