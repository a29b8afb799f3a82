//! What an acceptor remembers of its last seconds, for callers that race with writes. Losing any of it
//! costs them time, or at worst leaves an outcome unknown.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::api::{CheckedBatch, Notice, Settings};
use super::tops::WeakWrite;
use crate::crypto::Digest;
use crate::formats::ballot::Ballot;
use crate::formats::batch::Held;
use crate::formats::certificate::Certificate;
use crate::formats::messages::{Certified, MAX_LINKS};
use crate::formats::write::{HashedWrite, Link};
use crate::record::Fingerprint;
use crate::replica::SessionId;
use crate::table::{Table, table};
use crate::time::Micros;

struct RecentBatch {
    batch: CheckedBatch,
    arrival: Micros,
    /// The writer's session, until it has been asked for its votes.
    unasked: Option<SessionId>,
}

/// The latest batches, and the headers of the tops that they replaced.
pub(super) struct Recent {
    batches: Table<Digest, RecentBatch>,
    batch_order: VecDeque<(Micros, Digest)>,
    batch_bytes: usize,
    replaced: Table<Fingerprint, Link>,
    replaced_order: VecDeque<(Micros, Fingerprint)>,
}

impl Recent {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            batches: table(seed),
            batch_order: VecDeque::new(),
            batch_bytes: 0,
            replaced: table(seed),
            replaced_order: VecDeque::new(),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.batches.len() + self.replaced.len()
    }

    pub(super) fn bytes(&self) -> usize {
        self.batch_bytes + self.replaced.len() * size_of::<(Link, [Fingerprint; 2])>()
    }

    /// Forgets the older half of the batches, and of the headers.
    pub(super) fn shed_half(&mut self, now: Micros, settings: &Settings) {
        let (batch_bytes, headers) = (self.batch_bytes / 2, self.replaced.len() / 2);
        self.expire(now, &Settings { batch_bytes, headers, ..*settings });
    }

    pub(super) fn keep_batch(
        &mut self,
        now: Micros,
        batch: &CheckedBatch,
        from: Option<SessionId>,
    ) {
        let kept = self.batches.entry(batch.root()).or_insert_with(|| {
            self.batch_order.push_back((now, batch.root()));
            self.batch_bytes += batch.weight();
            RecentBatch { batch: batch.clone(), arrival: now, unasked: None }
        });
        kept.unasked = from.or(kept.unasked);
    }

    pub(super) fn batch(&self, root: &Digest) -> Option<&CheckedBatch> {
        self.batches.get(root).map(|kept| &kept.batch)
    }

    pub(super) fn arrival(&self, root: &Digest) -> Option<Micros> {
        self.batches.get(root).map(|kept| kept.arrival)
    }

    /// Asks the batch's writer for its votes, unless it has been asked.
    pub(super) fn want_votes(&mut self, root: Digest) -> Option<Notice> {
        Some(Notice::WantVotes(self.batches.get_mut(&root)?.unasked.take()?, root))
    }

    pub(super) fn keep_header(&mut self, now: Micros, write: &HashedWrite) {
        let fingerprint = write.rank().fingerprint;
        if self.replaced.insert(fingerprint, write.link().clone()).is_none() {
            self.replaced_order.push_back((now, fingerprint));
        }
    }

    /// The header of `from` and those to which its trail leads, down to the first that is below `until`.
    pub(super) fn headers(&self, from: &Fingerprint, until: Ballot) -> Vec<Link> {
        let older = |link: &&Link| {
            let last = link.header.trail.last().filter(|_| link.header.ballot >= until)?;
            self.replaced.get(last)
        };
        std::iter::successors(self.replaced.get(from), older).take(MAX_LINKS).cloned().collect()
    }

    pub(super) fn expire(&mut self, now: Micros, settings: &Settings) {
        let is_old = |at: Micros| at + settings.memory <= now;
        while let Some((_, root)) = self
            .batch_order
            .pop_front_if(|(at, _)| is_old(*at) || self.batch_bytes > settings.batch_bytes)
        {
            self.batch_bytes -= self.batches.remove(&root).map_or(0, |kept| kept.batch.weight());
        }
        while let Some((_, fingerprint)) = self
            .replaced_order
            .pop_front_if(|(at, _)| is_old(*at) || self.replaced.len() > settings.headers)
        {
            self.replaced.remove(&fingerprint);
        }
    }

    /// When something was last kept that has not yet expired.
    pub(super) fn oldest(&self) -> Option<Micros> {
        let batch = self.batch_order.front().map(|(at, _)| *at);
        batch.into_iter().chain(self.replaced_order.front().map(|(at, _)| *at)).min()
    }
}

/// The sessions that wait for one of a key's writes to be certified, and the highest that has been.
#[derive(Debug, Default)]
pub(super) struct Watches {
    /// Each with the lowest ballot that is of use to it.
    sessions: BTreeMap<SessionId, Ballot>,
    /// Nobody has verified it. Only a writer of the namespace can have sent a false one.
    certified: Option<(Certificate, WeakWrite)>,
    /// Until then, writers are asked for their votes even if nobody waits yet.
    pub(super) wanted_until: Micros,
}

impl Watches {
    pub(super) fn len(&self) -> usize {
        self.sessions.len()
    }

    fn ballot(&self) -> Option<Ballot> {
        self.certified.as_ref().map(|(certificate, _)| certificate.chosen.header.ballot)
    }

    pub(super) fn certified(&self) -> Option<Arc<Certified>> {
        let (certificate, write) = self.certified.as_ref()?;
        let ciphertext = write.get().map(|write| write.ciphertext().clone());
        Some(Arc::new(Certified { certificate: certificate.clone(), ciphertext }))
    }

    /// Returns the answer if there is one already.
    pub(super) fn watch(&mut self, session: SessionId, least: Ballot) -> Option<Notice> {
        if self.ballot() >= Some(least) {
            return Some(Notice::Certified(session, self.certified()?));
        }
        self.sessions.entry(session).and_modify(|own| *own = least.min(*own)).or_insert(least);
        None
    }

    pub(super) fn certify(
        &mut self,
        certificate: Certificate,
        write: &Held,
        out: &mut Vec<Notice>,
    ) {
        let ballot = write.header().ballot;
        if self.ballot() < Some(ballot) {
            self.certified = Some((certificate, WeakWrite::of(write)));
            let shown = self.certified().expect("it was just set");
            let served = self.sessions.extract_if(.., |_, least| *least <= ballot);
            out.extend(served.map(|(session, _)| Notice::Certified(session, shown.clone())));
        }
    }
}
