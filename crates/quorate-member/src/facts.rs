//! Taking in facts, and what follows from each.

use std::collections::{BTreeMap, BTreeSet};

use super::state::Name;
use super::{Outcome, Replica, SessionId};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::{PublicKey, Verified};
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::formats::era::{EraCertificate, MAX_MEMBERS};
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::Denial;

/// The least time between listings of the facts that it had turned down, and the same while it merges.
const RETRY_GAP: Micros = 30 * SECOND;
const MERGE_RETRY_GAP: Micros = SECOND;

/// Why a fact that is news was not kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unlearned {
    Forged,
    NoRoom,
}

/// What a replica remembers of facts that are not on its disk.
#[derive(Default)]
pub(crate) struct Upkeep {
    pub(super) unlanded: super::eras::Unlanded,
    /// The holders of revocations that had no room. They are shut out all the same.
    revoked: BTreeMap<Namespace, BTreeSet<PublicKey>>,
    /// The holders of new revocations, of which clients have yet to be told.
    pub(super) untold: BTreeMap<Namespace, Vec<PublicKey>>,
    /// Whether it has turned down a fact that it may want now, and when it last went back for such.
    owes_retry: bool,
    retried_at: Option<Micros>,
}

impl Upkeep {
    pub(crate) fn is_revoked(&self, holder: &Holder) -> bool {
        self.revoked.get(&holder.namespace).is_some_and(|keys| keys.contains(&holder.key))
    }

    pub(crate) fn retry(&mut self) {
        self.owes_retry = true;
    }
}

impl<S: Storage> Replica<S> {
    /// Takes in `fact` if it is news.
    pub(crate) fn learn(&mut self, fact: Fact) -> Result<(), Unlearned> {
        match fact {
            Fact::Incarnation(signed) => self.learn_incarnation(signed),
            Fact::FormerMap(signed) => self.learn_former_map(signed),
            Fact::Writer(credential) if !self.wants_writer(&credential) => Ok(()),
            Fact::Revoked(revoked) if !self.needs_revocation(&revoked.1.body.0) => Ok(()),
            Fact::Warrant(grant, former) if !self.wants_warrant(grant.body.holder(), &former) => {
                Ok(())
            }
            fact => match fact.certificate() {
                Some(certificate) => self.learn_certificate(certificate),
                None => self.keep_if_news(fact),
            },
        }
    }

    /// Whether a charter is erased depends on the others that it knows, and not on how it was sent.
    fn learn_certificate(&mut self, certificate: EraCertificate) -> Result<(), Unlearned> {
        let is_recovery = matches!(certificate, EraCertificate::Recovery(_));
        match self.verifier.eras(&certificate.namespace()) {
            Some(eras) if !eras.is_news(&certificate) => Ok(()),
            Some(eras) if !is_recovery && !eras.is_outranked_by(&certificate) => {
                self.keep_if_news(Fact::Erased(certificate))
            }
            _ => self.keep_if_news(certificate.into()),
        }
    }

    /// Stores the charter that a new one has just shown to be erased, or drops one that a new one has passed.
    fn review_erased(&mut self, namespace: Namespace) {
        let erased = self.verifier.eras(&namespace).and_then(|it| it.erased().cloned());
        let (erased, topic) = (erased.map(Fact::Erased), Topic::Erased(namespace));
        if erased.as_ref() != self.facts.get(&topic) {
            match erased {
                Some(fact) => self.keep(fact),
                None => self.drop_fact(topic),
            }
        }
    }

    /// Takes in a session's offer. That has no reply, and its sender relies on it from now on.
    pub(crate) fn offered(&mut self, session: SessionId, fact: Fact) -> Outcome {
        let topic = fact.topic();
        let learned = match (&fact, topic) {
            (Fact::Writer(credential), _) if self.is_surplus(credential) => Ok(()),
            // It is about to be acknowledged, so it is kept even if a restriction makes it needless.
            (_, Topic::Revoked(holder)) => {
                self.check_revocation_room(holder)?;
                self.keep_if_news(fact)
            }
            _ => self.learn(fact),
        };
        if matches!(topic, Topic::Revoked(_) | Topic::Order(_) | Topic::Emergency(_) | Topic::Loss)
        {
            self.owe_receipt(session);
        }
        match learned {
            Ok(()) => Ok(()),
            Err(Unlearned::Forged) => Err(Denial::Violation.into()),
            Err(Unlearned::NoRoom) => Err(Denial::DiskFull.into()),
        }
    }

    fn keep_if_news(&mut self, fact: Fact) -> Result<(), Unlearned> {
        let topic = fact.topic();
        let is_evicted = topic.namespace().is_some_and(|it| self.evictions.contains(&it));
        if is_evicted || self.facts.get(&topic).is_some_and(|known| !fact.outranks(known)) {
            return Ok(());
        }
        if !self.verifier.fact(&self.next.map, &fact) {
            return Err(Unlearned::Forged);
        }
        if !self.has_room_for_fact(&fact) {
            match topic {
                Topic::Writer(writer) => self.verifier.forget_writer(&writer),
                Topic::Revoked(holder) => self.revoke_in_memory(holder),
                _ => {}
            }
            self.upkeep.retry();
            return Err(Unlearned::NoRoom);
        }
        self.keep(fact);
        Ok(())
    }

    /// What the operator and the servers sign always has room.
    pub(crate) fn has_room_for_fact(&mut self, fact: &Fact) -> bool {
        let namespace = match (fact, fact.topic()) {
            (Fact::Writer(credential), _) if self.is_past_every_bound(credential) => return false,
            (_, Topic::Writer(holder) | Topic::Revoked(holder) | Topic::Warrant(holder)) => {
                holder.namespace
            }
            (_, Topic::Charter(namespace) | Topic::Erased(namespace)) => namespace,
            _ => return true,
        };
        self.draw_for_fact(namespace, fact)
    }

    /// After a restart, its peers show it the revocation again before it takes a client's write.
    fn revoke_in_memory(&mut self, holder: Holder) {
        let most = self.tuning.limits.revocations + MAX_MEMBERS;
        let keys = self.upkeep.revoked.entry(holder.namespace).or_default();
        keys.extend((keys.len() < most).then_some(holder.key));
        self.end_sessions_of(holder);
    }

    /// Keeps a verified fact that is news.
    pub(crate) fn keep(&mut self, fact: Fact) {
        let (topic, certificate) = (fact.topic(), fact.certificate());
        self.staging.replace_note(self.now.steady, Name::Fact(topic).set(&fact));
        let former = self.facts.insert(fact);
        if let Some(certificate) = certificate {
            self.begin_era(Verified::assume(certificate));
        }
        if let Some(Fact::Charter(former)) = former {
            self.keep_warrants(&former);
        }
        match topic {
            Topic::Revoked(holder) => {
                self.staging.hurry();
                self.end_sessions_of(holder);
                self.upkeep.untold.entry(holder.namespace).or_default().push(holder.key);
                self.trim_revocations(holder.namespace, Some(holder));
            }
            Topic::Order(namespace) => self.apply_order(namespace),
            Topic::Charter(namespace) => {
                self.review_erased(namespace);
                self.apply_charter_to_credentials(namespace);
            }
            Topic::Writer(writer) => {
                self.open_namespace(writer.namespace);
                self.await_credential(writer);
            }
            Topic::Loss => self.staging.hurry(),
            Topic::Emergency(_) => {
                self.staging.hurry();
                self.review_emergency();
            }
            _ => {}
        }
    }

    /// Removes a fact from memory and from the disk.
    pub(crate) fn drop_fact(&mut self, topic: Topic) {
        self.facts.remove(&topic);
        self.staging.replace_note(self.now.steady, Name::Fact(topic).delete());
        if let Topic::Writer(writer) = topic {
            self.verifier.forget_writer(&writer);
        }
    }

    /// Takes up the facts on its own disk, which it checked when it learned them.
    pub(crate) fn restore_facts(&mut self, facts: Vec<Fact>) {
        for fact in facts {
            let topic = fact.topic();
            if let Fact::Writer(credential) = &fact {
                self.verifier.trust(Verified::assume((**credential).clone()));
            } else if let Some(certificate) = fact.certificate() {
                self.verifier.learn_era(Verified::assume(certificate));
            }
            self.facts.insert(fact);
            if let Topic::Order(namespace) = topic {
                self.apply_order(namespace);
            }
        }
    }

    /// Goes back for the facts that it had turned down, once there may be room.
    pub(crate) fn sweep_facts(&mut self) {
        let gap = if self.is_merging() { MERGE_RETRY_GAP } else { RETRY_GAP };
        let is_due = self.upkeep.retried_at.is_none_or(|last| last + gap <= self.now.steady);
        if self.upkeep.owes_retry && is_due && (self.is_merging() || !self.is_out_of_space()) {
            (self.upkeep.owes_retry, self.upkeep.retried_at) = (false, Some(self.now.steady));
            self.facts.retry();
        }
    }
}
