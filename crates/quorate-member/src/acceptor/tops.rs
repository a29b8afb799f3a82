//! The table of a namespace's tops that are open, or not yet below the minimum ballot.
//!
//! Every other top is final and below the minimum. So prepares and accepts never read the store.

use std::collections::BTreeSet;

use super::api::Top;
use super::id_map::{IdMap, prefetch};
use super::recent::Place;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::record::Id;

/// At most one in so many hashes has an open top.
const SPREAD: usize = 8;

/// It holds each key's latest top, which may still be on its way to the disk.
pub(super) struct Tops {
    pub(super) entries: IdMap<(Top, Option<Place>)>,
    open: usize,
    /// How many open tops have each hash. It is small enough to stay in the processor's cache.
    open_by_hash: Vec<u16>,
    /// The open tops below the minimum. They hold the watermark back.
    overdue: BTreeSet<(Ballot, Id)>,
}

impl Tops {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            entries: IdMap::new(seed),
            open: 0,
            open_by_hash: vec![0; SPREAD],
            overdue: BTreeSet::new(),
        }
    }

    pub(super) fn get(&self, id: &Id) -> Option<Top> {
        self.entries.get(id).map(|(top, _)| *top)
    }

    /// Where the top itself is, if it was accepted lately.
    pub(super) fn place(&self, id: &Id) -> Option<Place> {
        self.entries.get(id)?.1
    }

    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn open(&self) -> usize {
        self.open
    }

    fn counter(&self, id: &Id) -> usize {
        self.entries.hash(id) as usize & (self.open_by_hash.len() - 1)
    }

    /// A hint that the key's top is about to be looked up or changed.
    #[inline]
    pub(super) fn prefetch_bucket(&self, id: &Id) {
        self.entries.prefetch_bucket(id);
        prefetch(&self.open_by_hash[self.counter(id)]);
    }

    /// It is `false` for most keys whose tops are final.
    #[inline]
    pub(super) fn may_be_open(&self, id: &Id) -> bool {
        self.open > 0 && self.open_by_hash[self.counter(id)] > 0
    }

    /// Counts a top that the table is about to take.
    fn count(&mut self, id: Id, state: State) {
        if state != State::Final {
            self.open += 1;
            if self.open * SPREAD > self.open_by_hash.len() {
                self.recount(4 * self.open_by_hash.len());
            }
            let counter = self.counter(&id);
            self.open_by_hash[counter] += 1;
        }
    }

    fn recount(&mut self, counters: usize) {
        self.open_by_hash = vec![0; counters];
        for (id, _) in self.entries.iter().filter(|(_, (top, _))| top.state != State::Final) {
            let counter = self.counter(&id);
            self.open_by_hash[counter] += 1;
        }
    }

    /// Gives back the memory that a burst has left unused.
    pub(super) fn shrink(&mut self) {
        self.entries.shrink();
        let enough = SPREAD * self.len().next_power_of_two();
        if enough < self.open_by_hash.len() / 16 {
            self.recount(enough);
        }
    }

    pub(super) fn overdue(&self) -> impl Iterator<Item = (Ballot, Id)> {
        self.overdue.iter().copied()
    }

    /// The keys whose tops are in this state, in order.
    pub(super) fn in_state(&self, state: State) -> Vec<Id> {
        let chosen = self.entries.iter().filter(|(_, (top, _))| top.state == state);
        let mut ids: Vec<Id> = chosen.map(|(id, _)| id).collect();
        ids.sort_unstable();
        ids
    }

    /// Returns the top that it replaces, and where that is.
    pub(super) fn replace(
        &mut self,
        id: Id,
        top: Top,
        place: Option<Place>,
    ) -> Option<(Top, Option<Place>)> {
        self.count(id, top.state);
        let mut new = Some((top, place));
        let entry = self.entries.get_or_insert_with(id, || new.take().expect("it is called once"));
        let old = std::mem::replace(entry, new?);
        self.close(id, old.0);
        Some(old)
    }

    pub(super) fn set_state(&mut self, id: Id, state: State) {
        self.count(id, state);
        let (top, _) = self.entries.get_mut(&id).expect("only a listed top changes its state");
        let old = *top;
        top.state = state;
        self.close(id, old);
    }

    fn close(&mut self, id: Id, old: Top) {
        if old.state != State::Final {
            let counter = self.counter(&id);
            self.open -= 1;
            self.open_by_hash[counter] -= 1;
            self.overdue.remove(&(old.rank.ballot, id));
        }
    }

    /// Once a top is below the minimum, it is overdue if it is open. Otherwise it leaves the table as
    /// soon as the store shows it. Returns where a top is that has left.
    pub(super) fn review(&mut self, id: Id, minimum: Ballot, is_durable: bool) -> Option<Place> {
        let (top, place) = *self.entries.get(&id).filter(|it| it.0.rank.ballot < minimum)?;
        if top.state != State::Final {
            self.overdue.insert((top.rank.ballot, id));
        } else if is_durable {
            self.entries.remove(&id);
            return place;
        }
        None
    }
}
