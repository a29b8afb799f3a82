//! The facts that a replica holds, numbered so that a peer can ask for the new ones alone.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::{Digest, PublicKey};
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::map::MapBody;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Usage;
use quorate_protocol::wire::Cursor;

/// A listing shows one fact in so many even if the peer has it. That bounds the search for a page.
const MAX_SKIPPED: usize = 4096;

/// How many facts about a namespace's credentials it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Counts {
    pub(crate) writers: usize,
    pub(crate) revocations: usize,
}

pub(crate) struct FactTable {
    /// Each with the position that `latest` had once it was inserted.
    entries: BTreeMap<Topic, (u64, Fact)>,
    /// Counts the facts inserted. Its issuer is drawn anew at each start.
    latest: Cursor,
    counts: BTreeMap<Namespace, Counts>,
    /// The lengths of each namespace's facts, and their sum.
    bytes: BTreeMap<Namespace, u64>,
    total_bytes: u64,
    retries: u64,
}

impl FactTable {
    pub(crate) fn new(issuer: u64) -> Self {
        let latest = Cursor { issuer, position: 0 };
        let (entries, counts, bytes, total_bytes, retries) = Default::default();
        Self { entries, latest, counts, bytes, total_bytes, retries }
    }

    pub(crate) fn get(&self, topic: &Topic) -> Option<&Fact> {
        self.entries.get(topic).map(|(_, fact)| fact)
    }

    pub(crate) fn contains_key(&self, topic: &Topic) -> bool {
        self.entries.contains_key(topic)
    }

    /// Returns the fact that it replaces.
    pub(crate) fn insert(&mut self, fact: Fact) -> Option<Fact> {
        let topic = fact.topic();
        self.latest.position += 1;
        self.resize(&topic, fact.bytes());
        let former = self.entries.insert(topic, (self.latest.position, fact));
        if former.is_none() {
            self.recount(&topic, |count| count + 1);
        }
        former.map(|(_, fact)| fact)
    }

    pub(crate) fn remove(&mut self, topic: &Topic) {
        self.resize(topic, 0);
        if self.entries.remove(topic).is_some() {
            self.recount(topic, |count| count - 1);
        }
    }

    /// Call it before the fact on `topic` is replaced by one of `new` bytes.
    fn resize(&mut self, topic: &Topic, new: u64) {
        let Some(namespace) = topic.namespace() else { return };
        let old = self.get(topic).map_or(0, Fact::bytes);
        self.total_bytes = self.total_bytes + new - old;
        let own = self.bytes.remove(&namespace).unwrap_or(0) + new - old;
        self.bytes.extend((own > 0).then_some((namespace, own)));
    }

    /// The length of a namespace's facts, and that of all namespaces'.
    pub(crate) fn bytes(&self, namespace: &Namespace) -> (u64, u64) {
        (self.bytes.get(namespace).copied().unwrap_or(0), self.total_bytes)
    }

    /// How many facts it holds, and the length of those that concern a namespace.
    pub(crate) fn usage(&self) -> Usage {
        Usage { keys: self.entries.len() as u64, bytes: self.total_bytes }
    }

    fn recount(&mut self, topic: &Topic, change: impl Fn(usize) -> usize) {
        let (Topic::Writer(holder) | Topic::Revoked(holder)) = topic else { return };
        let counts = self.counts.entry(holder.namespace).or_default();
        let is_writer = matches!(topic, Topic::Writer(_));
        let count = if is_writer { &mut counts.writers } else { &mut counts.revocations };
        *count = change(*count);
        if *counts == Counts::default() {
            self.counts.remove(&holder.namespace);
        }
    }

    pub(crate) fn counts(&self, namespace: &Namespace) -> Counts {
        self.counts.get(namespace).copied().unwrap_or_default()
    }

    /// How many writers all namespaces together have beyond `each` of their own.
    pub(crate) fn writers_past(&self, each: usize) -> usize {
        self.counts.values().map(|counts| counts.writers.saturating_sub(each)).sum()
    }

    /// The namespaces that have a credential, a revocation, a certificate or an order. Some come twice.
    pub(crate) fn namespaces(&self) -> impl Iterator<Item = Namespace> {
        let others = self.entries.range(Topic::Charter(Namespace([0; 8]))..);
        self.counts.keys().copied().chain(others.filter_map(|(topic, _)| topic.namespace()))
    }

    /// The holders in `namespace` on whom it has a fact of this `kind`.
    pub(crate) fn holders(
        &self,
        kind: fn(Holder) -> Topic,
        namespace: Namespace,
    ) -> impl Iterator<Item = Holder> {
        let [first, last] = [0, u8::MAX].map(|byte| PublicKey([byte; 32]));
        let range = kind(Holder { namespace, key: first })..=kind(Holder { namespace, key: last });
        self.entries.range(range).filter_map(|(topic, _)| match topic {
            Topic::Writer(holder) | Topic::Revoked(holder) | Topic::Warrant(holder) => {
                Some(*holder)
            }
            _ => None,
        })
    }

    pub(crate) fn former_maps(&self) -> impl Iterator<Item = &MapBody> {
        self.entries.range(Topic::FormerMap(Digest([0; _]))..).map_while(|(_, entry)| match entry {
            (_, Fact::FormerMap(signed)) => Some(&signed.body),
            _ => None,
        })
    }

    /// Covers every fact that it holds.
    pub(crate) fn latest(&self) -> Cursor {
        self.latest
    }

    /// How often the replica has gone back for facts that it had turned down. It then lists its peers' anew.
    pub(crate) fn retries(&self) -> u64 {
        self.retries
    }

    pub(super) fn retry(&mut self) {
        self.retries += 1;
    }

    /// Lists in order, after the topic `after`, the facts that `since` does not cover.
    pub(crate) fn list(
        &self,
        after: Option<Topic>,
        since: Option<Cursor>,
    ) -> impl Iterator<Item = Listed<'_>> {
        let since = since.filter(|since| since.issuer == self.latest.issuer);
        let seen = since.map_or(0, |since| since.position);
        let rest = self.entries.range((after.map_or(Unbounded, Excluded), Unbounded));
        rest.enumerate().filter_map(move |(index, (_, (position, fact)))| {
            let ends_page = index % MAX_SKIPPED == MAX_SKIPPED - 1;
            (*position > seen || ends_page).then_some(Listed { fact, ends_page })
        })
    }
}

/// An item of [`FactTable::list`].
pub(crate) struct Listed<'a> {
    pub(crate) fact: &'a Fact,
    /// Whether the search has gone far enough for one reply.
    pub(crate) ends_page: bool,
}
