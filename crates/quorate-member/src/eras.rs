//! A replica's part in a namespace's eras: entering each, telling clients, and saying how far it has got.

use std::collections::BTreeMap;

use super::pass::Cause;
use super::{Outcome, Replica, SessionId};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::{PublicKey, Verified};
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::formats::era::{
    EraCertificate, EraReport, EraSummary, Holdup, MAX_MEMBERS, MAX_SURVEYED,
};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::record::Namespace;
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::storage::Storage;
use quorate_protocol::wire::{Denial, Refusal, Reply, RequestId};

/// The namespaces with certificates on their way to the disk. Each has what is there already, and the count
/// of commits at which all of them are.
#[derive(Default)]
pub(super) struct Unlanded(BTreeMap<Namespace, (EraSummary, u64)>);

impl<S: Storage> Replica<S> {
    fn era_summary(&self, namespace: Namespace) -> EraSummary {
        self.verifier.eras(&namespace).map_or_else(|| Eras::new(namespace).summary(), Eras::summary)
    }

    /// Acts on a certificate that is news, and has just been staged. The same commit raises the ceiling, and
    /// with it the minimum ballot after any restart.
    pub(super) fn begin_era(&mut self, certificate: Verified<EraCertificate>) {
        let namespace = certificate.namespace();
        self.staging.hurry();
        let (known, lands_at) =
            (self.era_summary(namespace), self.counters.commits + self.staging.commits_owed());
        self.upkeep.unlanded.0.entry(namespace).or_insert((known, lands_at)).1 = lands_at;
        self.verifier.learn_era(certificate);
        let era = self.verifier.latest_era(&namespace);
        for set in self.sets.ids() {
            if let Some(acceptor) = self.sets[set].acceptor_mut(&namespace) {
                acceptor.carry_counter(era, self.now.wall);
            }
        }
        self.enter_eras(namespace);
    }

    /// Call it first after each commit, so that certificates precede any answer of their era. Telling clients
    /// sooner would let a burst of charters take memory for each, times all the sessions.
    pub(crate) fn facts_landed(&mut self) {
        for namespace in Vec::from_iter(self.upkeep.unlanded.0.keys().copied()) {
            for session in self.sessions.clients_of(namespace) {
                self.tell_eras(session, namespace);
            }
        }
        self.upkeep.unlanded.0.retain(|_, (_, lands_at)| self.counters.commits < *lands_at);
    }

    /// Whether every certificate that it knows is on its disk.
    pub(super) fn have_eras_landed(&self) -> bool {
        self.upkeep.unlanded.0.is_empty()
    }

    /// Sends the certificates that a session has not had.
    pub(crate) fn tell_eras(&mut self, session: SessionId, namespace: Namespace) {
        let latest = self.era_summary(namespace);
        let Some(open) = self.sessions.get(session) else { return };
        let told = open.eras_told.insert(namespace, latest);
        self.send_certificates(session, told.unwrap_or(Eras::new(namespace).summary()));
    }

    fn send_certificates(&mut self, session: SessionId, known: EraSummary) {
        let Some(eras) = self.verifier.eras(&known.namespace) else { return };
        let own = eras.summary();
        let is_news = |certificate: &&EraCertificate| match certificate {
            EraCertificate::Recovery(_) => known.recovered < own.recovered,
            _ => !known.has_charters_of(&own),
        };
        for certificate in eras.certificates().filter(is_news) {
            self.sessions.reply(session, Reply::Era(certificate.clone()));
        }
    }

    /// Sends the operator's latest word that writes may have been lost.
    pub(crate) fn tell_loss(&mut self, session: SessionId) {
        if let Some(Fact::Loss(signed)) = self.facts.get(&Topic::Loss) {
            self.sessions.reply(session, Reply::Loss(signed.clone()));
        }
    }

    /// Refuses what would read or write the keys of a namespace that waits for its owner.
    pub(crate) fn check_open(&self, namespace: &Namespace) -> Result<(), Refusal> {
        let is_closed = self.verifier.eras(namespace).is_some_and(Eras::is_closed);
        if is_closed { Err(Refusal::Closed) } else { Ok(()) }
    }

    /// Whether a session's writer may use `ballot`. One that is void in the latest era may use none, or it
    /// could go on signing clocks.
    pub(crate) fn check_signer(&self, writer: &Holder, ballot: Ballot) -> Outcome {
        let Holder { namespace, key } = writer;
        self.check_open(namespace)?;
        let eras = [ballot.era, self.verifier.latest_era(namespace)];
        let is_allowed = eras.into_iter().all(|era| self.verifier.may_sign(namespace, key, era));
        if is_allowed { Ok(()) } else { Err(Refusal::Inapplicable.into()) }
    }

    /// Shows the owner the revocations that a charter has yet to list.
    pub(crate) fn show_revoked(
        &mut self,
        session: SessionId,
        request: RequestId,
        namespace: Namespace,
        keys: &[PublicKey],
    ) -> Outcome {
        if keys.len() > MAX_MEMBERS {
            return Err(Denial::Violation.into());
        }
        if !self.state.is_voting() {
            return Err(Refusal::CatchingUp.into());
        }
        let charter = self.verifier.charter(&namespace);
        let counts = |holder: &Holder| charter.is_none_or(|it| it.allows(&holder.key, it.era));
        let asked = keys.iter().map(|&key| Holder { namespace, key });
        let holders = asked.chain(self.facts.holders(Topic::Revoked, namespace).filter(counts));
        let revocations =
            holders.filter_map(|holder| match self.facts.get(&Topic::Revoked(holder))? {
                Fact::Revoked(signed) => Some(signed.1.clone()),
                _ => None,
            });
        let revocations = revocations.take(MAX_MEMBERS).collect();
        self.sessions.reply(session, Reply::Revoked { request, revocations });
        Ok(())
    }

    pub(crate) fn survey(
        &mut self,
        session: SessionId,
        request: RequestId,
        known: &[EraSummary],
    ) -> Outcome {
        if known.len() > MAX_SURVEYED {
            return Err(Denial::Violation.into());
        }
        known.iter().for_each(|known| self.send_certificates(session, *known));
        self.tell_loss(session);
        let reports = known.iter().map(|known| self.era_report(known.namespace)).collect();
        self.sessions.reply(session, Reply::Survey { request, clock: self.now.wall, reports });
        Ok(())
    }

    fn era_report(&self, namespace: Namespace) -> EraReport {
        let owned = self.state.owned();
        let sets = || self.sets.ids().filter(|set| owned.covers(self.sets.slots(*set)));
        let least = |a: Bounds, b: Bounds| Bounds {
            ceiling: a.ceiling.max(b.ceiling),
            watermark: a.watermark.min(b.watermark),
            ripe: a.ripe.max(b.ripe),
            ..std::cmp::min_by_key(a, b, |it| it.horizon.ballot)
        };
        let of_set = |set| {
            let (bounds, ahead) = self.sets[set].all_bounds(&namespace)?;
            let ripe = ahead.iter().map(|it| it.ripe).fold(bounds.ripe, Ballot::max);
            Some(Bounds { ripe, ..bounds })
        };
        let bounds = sets().map(|set| of_set(set).unwrap_or_default()).reduce(least);
        let holdup = |set| {
            Some(match self.sets[set].progress(self.now.steady, self, &namespace)?.cause? {
                Cause::Undecided(id) => Holdup::Writer(id),
                Cause::Full => Holdup::Full,
                Cause::Comparing => Holdup::Comparing,
                Cause::Suspended => Holdup::Suspended,
                Cause::Following(_)
                | Cause::Lost(_)
                | Cause::Unclaimed(_)
                | Cause::Unverified(_)
                | Cause::Disputed(..)
                | Cause::Doubted(_)
                | Cause::Closed => Holdup::Peers,
            })
        };
        let is_merging =
            |set| self.sets[set].bounds(&namespace).is_some() && !self.sets[set].votes(&namespace);
        let unlanded = self.upkeep.unlanded.0.get(&namespace);
        EraReport {
            known: unlanded.map_or(self.era_summary(namespace), |(known, _)| *known),
            is_voting: self.sets.check_votes(&namespace, &owned).is_ok(),
            has_merged: self.state.is_voting() && !sets().any(is_merging),
            bounds: bounds.filter(|_| self.state.identity.condition != Condition::Lost),
            holdup: sets().filter_map(holdup).max().unwrap_or(Holdup::Peers),
        }
    }
}
