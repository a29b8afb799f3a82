//! Ceilings, requests about one key, and what acceptors have to say.
//!
//! A session must hear of a key's promises in order. So whatever an acceptor has queued is sent before
//! it is asked anything that it answers at once.

use super::UNASKED_BYTES;
use super::reads::{Query, Wanted};
use crate::acceptor::{Acceptor, Notice, Top};
use crate::session::budget::Account;
use crate::sync::sets::SetId;
use crate::{Outcome, Replica, SessionId};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::formats::messages::{Ask, Body, Shown, Tell, Verdict};
use quorate_protocol::record::{Id, Key, Namespace};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::{Denial, Refusal, Reply};

/// A ceiling that is no higher is worth a check and a commit only if its clock is this much later.
const CLOCK_STEP: Micros = SECOND;
/// Looking for headers can take as long as showing so many bytes.
const HEADER_SEARCH_BYTES: usize = 16 << 10;

impl<S: Storage> Replica<S> {
    pub(super) fn acceptor_mut(&mut self, set: SetId, key: &Key) -> &mut Acceptor {
        self.sets[set].acceptor_mut(&key.namespace).expect("a namespace that votes is open")
    }

    /// Takes in a writer's own ceiling.
    pub(crate) fn raise_ceiling(
        &mut self,
        session: SessionId,
        writer: Holder,
        signed: Signed<Ceiling>,
    ) -> Outcome {
        let (Ceiling { namespace, signer, clock, .. }, ballot) =
            (signed.body.clone(), signed.body.ballot());
        if (Holder { namespace, key: signer }) != writer {
            return Err(Denial::Violation.into());
        }
        self.check_signer(&writer, ballot)?;
        let is_news = |set: SetId| {
            let is_later = |own: Micros| own.saturating_add(CLOCK_STEP) <= clock.min(self.now.wall);
            self.sets[set].signed_ceiling(&namespace).is_none_or(|own| own.body.ballot() < ballot)
                || self.sets[set].signed_clock(&namespace).is_some_and(is_later)
        };
        if self.sets.ids().any(is_news) {
            if !signed.is_by(&self.state.map.cluster, &signer) {
                return Err(Denial::Violation.into());
            }
            for set in self.sets.ids() {
                self.sets[set].raise_ceiling(self.now.steady, signed.clone());
            }
        }
        if let Some(open) = self.sessions.get(session) {
            open.told.ceiling = ballot.max(open.told.ceiling);
        }
        Ok(())
    }

    /// Shows a writer that a ballot which is above its own is not made up. A stream passes it on to idle groups.
    pub(super) fn tell_ceiling(&mut self, session: SessionId, set: SetId, namespace: Namespace) {
        if let Some(signed) = self.sets[set].signed_ceiling(&namespace)
            && let Some(open) = self.sessions.get(session)
            && open.told.ceiling < signed.body.ballot()
        {
            open.told.ceiling = signed.body.ballot();
            let signer = Holder { namespace, key: signed.body.signer };
            self.sessions.introduce(session, signer, &self.verifier);
            self.sessions.reply(session, Reply::Ceiling(Box::new(signed.clone())));
        }
    }

    /// Whether `writer` may be promised `ballot`, for any key.
    pub(super) fn check_prepare(
        &mut self,
        session: SessionId,
        writer: Holder,
        ballot: Ballot,
    ) -> Outcome {
        self.admit_with_ceiling(session, writer)?;
        self.check_signer(&writer, ballot)?;
        // It could neither raise its ceiling nor accept the write.
        if self.staging.is_disk_full() {
            return Err(Refusal::DiskFull.into());
        }
        // Such prepares wait, unless the credential has only just found room.
        if self.serving.inbound.is_new(&writer) {
            return Err(Refusal::Overloaded.into());
        }
        self.tell_shortage(session, writer.namespace);
        Ok(())
    }

    pub(crate) fn ask(&mut self, session: SessionId, holder: Holder, id: Id, ask: Ask) -> Outcome {
        let (namespace, now) = (holder.namespace, self.now.steady);
        let (key, account) = (Key { namespace, id }, Account { session, namespace });
        let set = self.sets.voter(&key)?;
        self.sets[set].note_clients(now, 0);
        match ask {
            Ask::Read { round, wants_value } => {
                let wanted = Wanted::Top { round, wants_value };
                self.serving.queries.push(Query { session, key, wanted });
            }
            Ask::Prepare(prepare) => {
                self.check_prepare(session, holder, prepare.ballot)?;
                self.deliver_notices(set, namespace);
                let said = self.acceptor_mut(set, &key).prepare(now, session, id, prepare);
                self.counters.lookups += 1;
                self.tell_verdict(session, (set, key), prepare.ballot, said);
            }
            Ask::HandBack(recall) => {
                self.acceptor_mut(set, &key).hand_back(now, session, id, recall)
            }
            Ask::Leave(ballot) => self.acceptor_mut(set, &key).leave(now, session, id, ballot),
            Ask::Watch(least) => {
                self.serving.meter.check(account, 1)?;
                self.acceptor_mut(set, &key).watch(now, session, id, least);
                self.deliver_notices(set, namespace);
            }
            Ask::Headers { from, until } => {
                self.serving.meter.check(account, 1)?;
                self.serving.search_meter.check(account, 1)?;
                self.serving.search_meter.charge(account, HEADER_SEARCH_BYTES);
                let headers = self.acceptor(set, &key).headers(&from, until);
                self.tell(session, key, Tell::Headers(headers));
            }
        }
        Ok(())
    }

    /// Sends what the namespace's acceptor has queued.
    pub(super) fn deliver_notices(&mut self, set: SetId, namespace: Namespace) {
        let notices = self.sets[set].acceptor_mut(&namespace).map(Acceptor::take_notices);
        notices.into_iter().flatten().for_each(|notice| self.notify(set, namespace, notice));
    }

    pub(crate) fn notify(&mut self, set: SetId, namespace: Namespace, notice: Notice) {
        let votes_on = |id| self.sets.voter(&Key { namespace, id }) == Ok(set);
        match notice {
            Notice::Verdict { session, id, ballot, verdict, tail } if votes_on(id) => {
                if verdict == Verdict::Promised {
                    self.tell_shortage(session, namespace);
                }
                self.tell_verdict(session, (set, Key { namespace, id }), ballot, (verdict, tail));
            }
            Notice::Certified(session, it) if votes_on(it.certificate.key.id) => {
                self.tell(session, it.certificate.key, Tell::Certified(it));
            }
            Notice::WantVotes(session, root) => {
                self.sets[set].use_kept_votes(&namespace, &root);
                self.sessions.get(session).into_iter().for_each(|open| open.votes_wanted += 1);
                self.sessions.reply(session, Reply::WantVotes(root));
            }
            Notice::Verdict { .. } | Notice::Certified(..) => {}
        }
    }

    pub(super) fn tell_verdict(
        &mut self,
        session: SessionId,
        (set, key): (SetId, Key),
        ballot: Ballot,
        (verdict, tail): (Verdict, Ballot),
    ) {
        if verdict == Verdict::Preempted {
            self.tell_ceiling(session, set, key.namespace);
        }
        let shown = matches!(verdict, Verdict::Queued | Verdict::Promised).then(|| {
            let Top { mut rank, state } = self.top(set, &key);
            if verdict == Verdict::Queued {
                rank = self.acceptor(set, &key).bound_for_queued(&key.id, rank);
            }
            let recent = self.acceptor(set, &key).durable_write(&key.id);
            let body = recent.filter(|_| verdict == Verdict::Promised).map(|write| {
                match write.ciphertext().len() {
                    ..=UNASKED_BYTES => Body::Value(write.write()),
                    _ => Body::Header(write.link().clone()),
                }
            });
            Box::new(Shown { top: rank, state, body, proof: None })
        });
        self.tell(session, key, Tell::Verdict { ballot, verdict, tail, shown });
    }
}
