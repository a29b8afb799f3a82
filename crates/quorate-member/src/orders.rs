//! Carries out the operator's orders about namespaces, and reports on each namespace.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::fact_table::Counts;
use super::{Outcome, Replica, SessionId};
use quorate_protocol::credential::Admission;
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::quota::{MAX_USAGES, NamespaceUsage, Order, Terms};
use quorate_protocol::record::Namespace;
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::storage::Storage;
use quorate_protocol::wire::{Reply, RequestId};

#[derive(Default)]
pub(crate) struct Evictions {
    namespaces: BTreeSet<Namespace>,
    /// Their orders, oldest first.
    orders: Vec<Signed<Order>>,
}

impl Evictions {
    pub(crate) fn contains(&self, namespace: &Namespace) -> bool {
        self.namespaces.contains(namespace)
    }
}

impl<S: Storage> Replica<S> {
    fn order(&self, namespace: Namespace) -> Option<&Signed<Order>> {
        match self.facts.get(&Topic::Order(namespace)) {
            Some(Fact::Order(order)) => Some(order),
            _ => None,
        }
    }

    pub(crate) fn quota(&self, namespace: Namespace) -> Option<u64> {
        match self.order(namespace)?.body.terms {
            Terms::Quota(bytes) => Some(bytes),
            Terms::Unlimited | Terms::Evicted => None,
        }
    }

    /// Acts on the order that it holds for `namespace`. What an eviction drops goes in the commit that
    /// has the order, so no restart finds one without the other.
    pub(crate) fn apply_order(&mut self, namespace: Namespace) {
        self.staging.hurry();
        let is_eviction = |order: &&Signed<Order>| order.body.terms == Terms::Evicted;
        let Some(order) = self.order(namespace).filter(is_eviction).cloned() else { return };
        self.evictions.orders.push(order);
        self.evict(namespace);
        self.evict(namespace.register());
    }

    fn evict(&mut self, namespace: Namespace) {
        self.evictions.namespaces.insert(namespace);
        self.review_sessions(namespace);
        self.staging.evict(namespace);

        let writers = self.facts.holders(Topic::Writer, namespace).map(Topic::Writer);
        let revoked = self.facts.holders(Topic::Revoked, namespace).map(Topic::Revoked);
        let warrants = self.facts.holders(Topic::Warrant, namespace).map(Topic::Warrant);
        let certificates = self.verifier.eras(&namespace).into_iter().flat_map(Eras::certificates);
        let eras = certificates.map(|certificate| Fact::from(certificate.clone()).topic());
        let eras = eras.chain([Topic::Erased(namespace)]);
        for topic in writers.chain(revoked).chain(warrants).chain(eras).collect::<Vec<_>>() {
            self.drop_fact(topic);
        }
        self.verifier.forget_eras(&namespace);
        self.close_namespace(namespace);
    }

    /// Sends a peer the evictions that its session has not had. They must precede any reply that lacks
    /// the evicted records, or the peer could finish a merge without those, and say that they are absent.
    pub(crate) fn tell_evictions(&mut self, session: SessionId) {
        let Some(open) = self.sessions.get(session) else { return };
        let told = std::mem::replace(&mut open.evictions_told, self.evictions.orders.len());
        for order in &self.evictions.orders[told..] {
            self.sessions.reply(session, Reply::Evicted(order.clone()));
        }
    }

    /// A register is part of the namespace that it serves, and goes with it.
    pub(crate) fn is_register(&self, namespace: Namespace) -> bool {
        self.served_by(namespace).is_some()
    }

    /// The admission of the namespace whose register this is. Each of the two ids is the other's complement, so
    /// nothing else tells them apart.
    fn served_by(&self, register: Namespace) -> Option<&Signed<Admission>> {
        let served = register.register();
        let first = |kind: fn(_) -> _, of| self.facts.holders(kind, of).next().map(kind);
        let topics = [
            first(Topic::Writer, register),
            first(Topic::Writer, served),
            first(Topic::Revoked, served),
            Some(Topic::Charter(served)),
        ];
        let admission = |topic| self.facts.get(&topic)?.admission();
        topics.into_iter().flatten().filter_map(admission).find(|it| it.body.namespace == served)
    }

    /// Whether the operator may be shown this id. A restore begins an era in every register, also in a
    /// group that knows nothing else of it.
    pub(crate) fn is_listed(&self, namespace: Namespace) -> bool {
        let topics = [Topic::Charter(namespace), Topic::Order(namespace)];
        let is_in_use = self.store.usage(&namespace).keys > 0
            || self.facts.counts(&namespace) != Counts::default()
            || topics.iter().any(|topic| self.facts.contains_key(topic));
        is_in_use && !self.is_register(namespace)
    }

    pub(crate) fn report_usage(
        &mut self,
        session: SessionId,
        request: RequestId,
        only: Option<Namespace>,
    ) -> Outcome {
        let all = || {
            let stored = self.store.usages().into_iter().map(|(namespace, _)| namespace);
            stored.chain(self.facts.namespaces()).filter(|it| self.is_listed(*it)).collect()
        };
        let usage = |namespace| {
            let (stored, facts) = (self.store.usage(&namespace), self.facts.counts(&namespace));
            NamespaceUsage {
                namespace,
                bytes: stored.bytes,
                keys: stored.keys,
                writers: facts.writers as u64,
                revocations: facts.revocations as u64,
                order: self.order(namespace).cloned(),
                serves: self.served_by(namespace).cloned(),
            }
        };
        let named: BTreeSet<Namespace> = only.map_or_else(all, |only| [only].into());
        let mut namespaces: Vec<_> = named.into_iter().map(usage).collect();
        namespaces.sort_by_key(|usage| Reverse(usage.bytes));
        namespaces.truncate(MAX_USAGES);
        self.sessions.reply(session, Reply::Usage { request, namespaces });
        Ok(())
    }
}
