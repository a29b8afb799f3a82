//! What an acceptor remembers of its last seconds, for callers that race with writes. Losing any of it
//! costs them time, or at worst leaves an outcome unknown.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::sync::Arc;

use super::PREFETCHED;
use super::api::{CheckedBatch, Notice, Settings};
use super::headers::Headers;
use super::id_map::prefetch;
use super::open::Serial;
use crate::SessionId;
use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::batch::{Held, MAX_ITEMS};
use quorate_protocol::formats::certificate::Certificate;
use quorate_protocol::formats::messages::Certified;
use quorate_protocol::formats::votes::Bitmap;
use quorate_protocol::table::{Table, table};
use quorate_protocol::time::Micros;

/// Names a write of a recent batch, and does not keep that in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place(NonZeroU64);

impl Place {
    /// The write at `index` of the same batch.
    #[inline]
    pub(super) fn at(self, index: usize) -> Self {
        Self(NonZeroU64::MIN.saturating_add(self.batch() * MAX_ITEMS as u64 + index as u64))
    }

    pub(super) fn first_of(batch: u64) -> Self {
        Self(NonZeroU64::MIN.saturating_add(batch * MAX_ITEMS as u64))
    }

    fn batch(self) -> u64 {
        (self.0.get() - 1) / MAX_ITEMS as u64
    }

    fn index(self) -> usize {
        (self.0.get() - 1) as usize % MAX_ITEMS
    }
}

/// Writes of one batch that became tops one after another.
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub(super) writes: Bitmap,
    /// The serial of the first, and of the top after the last.
    pub(super) first: Serial,
    end: Serial,
    /// None has a lower ballot.
    pub(super) lowest: Ballot,
}

impl Run {
    pub(super) fn new(first: Serial) -> Self {
        Self { writes: Bitmap::EMPTY, first, end: first, lowest: Ballot::MAX }
    }

    /// Takes in a later write of its batch, unless another top has come between.
    #[inline]
    pub(super) fn extend(&mut self, index: usize, serial: Serial, ballot: Ballot) {
        if serial == self.end {
            self.writes.insert(index);
            (self.end, self.lowest) = (serial + 1, self.lowest.min(ballot));
        }
    }
}

struct RecentBatch {
    batch: CheckedBatch,
    run: Option<Run>,
    arrival: Micros,
    /// The writer's session, until it has been asked for its votes.
    unasked: Option<SessionId>,
}

/// The latest batches, and the headers of the tops that they replaced.
pub(super) struct Recent {
    /// Oldest first. They are numbered from zero, and so many have expired.
    batches: VecDeque<RecentBatch>,
    expired: u64,
    /// Each one's number, by its root.
    numbers: Table<Digest, u64>,
    batch_bytes: usize,
    pub(super) replaced: Headers,
}

impl Recent {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            batches: VecDeque::new(),
            expired: 0,
            numbers: table(seed),
            batch_bytes: 0,
            replaced: Headers::new(seed),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.batches.len() + self.replaced.len()
    }

    pub(super) fn bytes(&self) -> usize {
        self.batch_bytes + self.replaced.bytes()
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
        let number = *self.numbers.entry(batch.root()).or_insert_with(|| {
            self.batch_bytes += batch.weight();
            self.batches.push_back(RecentBatch {
                batch: batch.clone(),
                run: None,
                arrival: now,
                unasked: None,
            });
            self.expired + self.batches.len() as u64 - 1
        });
        let kept = self.kept_mut(number).expect("a batch has a number while it is kept");
        kept.unasked = from.or(kept.unasked);
    }

    fn kept(&self, number: u64) -> Option<&RecentBatch> {
        self.batches.get(number.checked_sub(self.expired)? as usize)
    }

    fn kept_mut(&mut self, number: u64) -> Option<&mut RecentBatch> {
        self.batches.get_mut(number.checked_sub(self.expired)? as usize)
    }

    pub(super) fn batch(&self, root: &Digest) -> Option<&CheckedBatch> {
        Some(&self.kept(*self.numbers.get(root)?)?.batch)
    }

    /// The longest run that the batch with this root has had.
    pub(super) fn run(&self, root: &Digest) -> Option<Run> {
        self.kept(*self.numbers.get(root)?)?.run
    }

    pub(super) fn note_run(&mut self, place: Place, run: Run) {
        let is_longer = |old: Run| old.writes.len() < run.writes.len();
        if let Some(kept) = self.kept_mut(place.batch()).filter(|it| it.run.is_none_or(is_longer)) {
            kept.run = Some(run);
        }
    }

    /// Where the first write of a batch is.
    pub(super) fn place(&self, root: &Digest) -> Option<Place> {
        self.numbers.get(root).map(|number| Place::first_of(*number))
    }

    /// The writes at all lower places have been forgotten.
    pub(super) fn first_place(&self) -> Place {
        Place::first_of(self.expired)
    }

    /// The write at `place`, if its batch came at `since` or later.
    pub(super) fn write(&self, place: Place, since: Micros) -> Option<Held> {
        let kept = self.kept(place.batch()).filter(|kept| kept.arrival >= since)?;
        Some(Held::Batched(kept.batch.clone(), place.index()))
    }

    /// Asks the batch's writer for its votes, unless it has been asked.
    pub(super) fn want_votes(&mut self, root: Digest) -> Option<Notice> {
        Some(Notice::WantVotes(self.kept_mut(*self.numbers.get(&root)?)?.unasked.take()?, root))
    }

    /// Keeps the headers of the writes at these places, and empties the list.
    pub(super) fn keep_headers(&mut self, now: Micros, places: &mut Vec<Place>, most: usize) {
        let write = |place: &Place| {
            let kept = self.batches.get(place.batch().checked_sub(self.expired)? as usize)?;
            Some(&kept.batch.writes()[place.index()])
        };
        for places in places.chunks(PREFETCHED) {
            places.iter().filter_map(write).for_each(prefetch);
            places.iter().filter_map(write).for_each(|write| self.replaced.keep(now, write, most));
        }
        places.clear();
    }

    pub(super) fn expire(&mut self, now: Micros, settings: &Settings) {
        let is_old = |at: Micros| at + settings.memory <= now;
        while let Some(RecentBatch { batch, .. }) = self
            .batches
            .pop_front_if(|it| is_old(it.arrival) || self.batch_bytes > settings.batch_bytes)
        {
            self.numbers.remove(&batch.root());
            (self.expired, self.batch_bytes) =
                (self.expired + 1, self.batch_bytes - batch.weight());
        }
        self.replaced.expire(is_old, settings.headers);
    }

    /// When something was last kept that has not yet expired.
    pub(super) fn oldest(&self) -> Option<Micros> {
        let batch = self.batches.front().map(|kept| kept.arrival);
        batch.into_iter().chain(self.replaced.oldest()).min()
    }
}

/// Whom a watch serves. A session's reads go on watching when its put has had its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Watcher {
    pub(super) session: SessionId,
    pub(super) is_put: bool,
}

/// The sessions that wait for one of a key's writes to be certified, and the highest that has been.
#[derive(Debug, Default)]
pub(super) struct Watches {
    /// Each with the lowest ballot that is of use to it.
    sessions: BTreeMap<Watcher, Ballot>,
    /// Nobody has verified it. Only a writer of the namespace can have sent a false one.
    certified: Option<(Certificate, Place)>,
}

impl Watches {
    pub(super) fn len(&self) -> usize {
        self.sessions.len()
    }

    /// Whether the certificate of a write at `ballot` would serve a session.
    pub(super) fn await_votes(&self, ballot: Ballot) -> bool {
        self.sessions.values().any(|least| *least <= ballot)
    }

    pub(super) fn ballot(&self) -> Option<Ballot> {
        self.certified.as_ref().map(|(certificate, _)| certificate.chosen.header.ballot)
    }

    pub(super) fn certified(&self, recent: &Recent) -> Option<Arc<Certified>> {
        let (certificate, place) = self.certified.as_ref()?;
        let ciphertext = recent.write(*place, 0).map(|write| write.ciphertext().clone());
        Some(Arc::new(Certified { certificate: certificate.clone(), ciphertext }))
    }

    /// Returns the answer if there is one already.
    pub(super) fn watch(
        &mut self,
        recent: &Recent,
        watcher: Watcher,
        least: Ballot,
    ) -> Option<Notice> {
        if self.ballot() >= Some(least) {
            return Some(Notice::Certified(watcher.session, self.certified(recent)?));
        }
        self.sessions.entry(watcher).and_modify(|own| *own = least.min(*own)).or_insert(least);
        None
    }

    pub(super) fn end(&mut self, watcher: Watcher) {
        self.sessions.remove(&watcher);
    }

    pub(super) fn certify(
        &mut self,
        certificate: Certificate,
        (recent, place): (&Recent, Place),
        out: &mut Vec<Notice>,
    ) {
        let ballot = certificate.chosen.header.ballot;
        if self.ballot() < Some(ballot) {
            self.certified = Some((certificate, place));
            let shown = self.certified(recent).expect("it was just set");
            let served = self.sessions.extract_if(.., |_, least| *least <= ballot);
            out.extend(served.map(|(it, _)| Notice::Certified(it.session, shown.clone())));
        }
    }
}
