//! The headers of the tops that were lately replaced, or left the table. A preempted call follows their trails.
//!
//! Nearly every write adds one, and few are ever asked for. So they lie in a queue with no index.

use std::collections::VecDeque;

use ahash::RandomState;

use super::id_map::growth;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::messages::MAX_LINKS;
use quorate_protocol::formats::write::{HashedWrite, Link};
use quorate_protocol::record::Fingerprint;
use quorate_protocol::table::hasher;
use quorate_protocol::time::Micros;

/// So many hashes are compared without a branch.
const RUN: usize = 64;

pub(super) struct Headers {
    /// Oldest first, each with the time at which it was replaced.
    kept: VecDeque<(Micros, Fingerprint, Link)>,
    /// The hashes of their fingerprints.
    hashes: VecDeque<u32>,
    hasher: RandomState,
}

impl Headers {
    pub(super) fn new(seed: u64) -> Self {
        Self { kept: VecDeque::new(), hashes: VecDeque::new(), hasher: hasher(seed) }
    }

    pub(super) fn len(&self) -> usize {
        self.kept.len()
    }

    pub(super) fn bytes(&self) -> usize {
        self.len() * size_of::<(Micros, Fingerprint, Link, u32)>()
    }

    pub(super) fn oldest(&self) -> Option<Micros> {
        self.kept.front().map(|(at, ..)| *at)
    }

    /// It makes room first, or the queues would double in size for a few more than `most`.
    #[inline]
    pub(super) fn keep(&mut self, now: Micros, write: &HashedWrite, most: usize) {
        if self.len() >= most {
            self.kept.pop_front();
            self.hashes.pop_front();
        } else if self.len() == self.kept.capacity() {
            self.kept.reserve_exact(growth(self.len()).min(most - self.len()));
        }
        let fingerprint = write.rank().fingerprint;
        self.kept.push_back((now, fingerprint, write.link().clone()));
        self.hashes.push_back(self.hasher.hash_one(fingerprint) as u32);
    }

    /// Forgets those that are old, and all but the last `most`.
    pub(super) fn expire(&mut self, is_old: impl Fn(Micros) -> bool, most: usize) {
        while self.len() > most || self.oldest().is_some_and(&is_old) {
            self.kept.pop_front();
            self.hashes.pop_front();
        }
        if self.len() < self.kept.capacity() / 16 {
            self.kept.shrink_to_fit();
            self.hashes.shrink_to_fit();
        }
    }

    /// The place of the last one before `end` that has this fingerprint.
    fn find(&self, fingerprint: &Fingerprint, end: usize) -> Option<usize> {
        let (hash, (front, back)) =
            (self.hasher.hash_one(fingerprint) as u32, self.hashes.as_slices());
        let search = |(offset, part): (usize, &[u32])| {
            let runs = part[..part.len().min(end.saturating_sub(offset))].chunks(RUN).enumerate();
            let likely =
                runs.rev().filter(|it| it.1.iter().fold(false, |any, it| any | (*it == hash)));
            let mut places = likely
                .flat_map(|(at, run)| (0..run.len()).rev().map(move |it| offset + at * RUN + it));
            places.find(|at| self.hashes[*at] == hash && self.kept[*at].1 == *fingerprint)
        };
        [(front.len(), back), (0, front)].into_iter().find_map(search)
    }

    /// The header of `from` and those to which its trail leads, down to the first that is below `until`. A
    /// write is replaced after its ancestors are, so that takes one pass.
    pub(super) fn trail(&self, from: &Fingerprint, until: Ballot) -> Vec<Link> {
        let older = |at: &usize| {
            let header = &self.kept[*at].2.header;
            self.find(header.trail.last().filter(|_| header.ballot >= until)?, *at)
        };
        let places = std::iter::successors(self.find(from, self.len()), older);
        places.take(MAX_LINKS).map(|at| self.kept[at].2.clone()).collect()
    }
}
