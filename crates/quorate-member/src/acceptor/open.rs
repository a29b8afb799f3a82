//! Two ways to find the few tops that are open, without a visit to the many that are final.

use std::collections::VecDeque;

use super::id_map::Hashed;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::Id;

/// At most one in so many of a filter's counters is in use.
const SPREAD: usize = 8;
/// How many openings share their bounds.
const RUN: usize = 256;

/// A counting Bloom filter with one hash. It is small enough to stay in the processor's cache.
pub(super) struct Filter {
    counters: Vec<u16>,
    len: usize,
}

impl Filter {
    pub(super) fn new(room: usize) -> Self {
        Self { counters: vec![0; SPREAD * room.next_power_of_two()], len: 0 }
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(super) fn room(&self) -> usize {
        self.counters.len() / SPREAD
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.len > self.room()
    }

    #[inline]
    fn place(&self, key: Hashed) -> usize {
        key.hash as usize & (self.counters.len() - 1)
    }

    #[inline]
    pub(super) fn counter(&self, key: Hashed) -> &u16 {
        &self.counters[self.place(key)]
    }

    #[inline]
    pub(super) fn may_have(&self, key: Hashed) -> bool {
        *self.counter(key) > 0
    }

    #[inline]
    pub(super) fn insert(&mut self, key: Hashed) {
        let place = self.place(key);
        self.counters[place] += 1;
        self.len += 1;
    }

    #[inline]
    pub(super) fn remove(&mut self, key: Hashed) {
        let place = self.place(key);
        self.counters[place] -= 1;
        self.len -= 1;
    }
}

/// Keys that were given open tops one after another, and the bounds of those tops' ballots.
struct Run {
    ids: Vec<Id>,
    lowest: Ballot,
    highest: Ballot,
}

/// The keys that were given open tops which the minimum ballot has yet to pass, oldest first.
#[derive(Default)]
pub(super) struct Openings(VecDeque<Run>);

impl Openings {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = Id> {
        self.0.iter().flat_map(|run| &run.ids).copied()
    }

    #[inline]
    pub(super) fn push(&mut self, id: Id, ballot: Ballot) {
        match self.0.back_mut().filter(|run| run.ids.len() < RUN) {
            Some(run) => {
                (run.lowest, run.highest) = (run.lowest.min(ballot), run.highest.max(ballot));
                run.ids.push(id);
            }
            None => {
                let mut ids = Vec::with_capacity(if self.0.is_empty() { 1 } else { RUN });
                ids.push(id);
                self.0.push_back(Run { ids, lowest: ballot, highest: ballot });
            }
        }
    }

    /// Asks of every key that may have been given a top below `minimum` whether it has an open one above that.
    pub(super) fn pass(&mut self, minimum: Ballot, mut is_still_open: impl FnMut(Id) -> bool) {
        self.0.retain_mut(|run| {
            if run.lowest < minimum {
                run.ids.retain(|id| is_still_open(*id));
            }
            // A key that is still open then has a later opening.
            run.highest >= minimum && !run.ids.is_empty()
        });
        if self.0.is_empty() {
            self.0.shrink_to_fit();
        }
    }
}
