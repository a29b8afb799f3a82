//! The table of a namespace's tops that are open, or not yet below the minimum ballot.
//!
//! Every other top is final and below the minimum. So prepares and accepts never read the store.
//!
//! A visit to a key costs a trip to memory. So a commit lands by raising one counter, and final tops leave
//! as a sweep in the table's own order comes by.

use std::collections::{BTreeSet, VecDeque};

use super::PREFETCHED;
use super::api::Top;
use super::id_map::{Hashed, IdMap, prefetch};
use super::open::{Filter, Openings};
use super::recent::Place;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::time::{Micros, SECOND};

/// How many cells a sweep looks at without a pause, and how long it takes for a larger table.
const SLICE: usize = 4096;
const SWEEP: Micros = 3 * SECOND;

/// Counts the tops in the order in which they were staged. Those that were found on disk have zero.
type Serial = u64;

/// A key's latest top, which may still be on its way to the disk.
struct Cell {
    top: Top,
    /// Where the write itself is, if it was accepted lately.
    place: Option<Place>,
    serial: Serial,
}

impl Cell {
    fn is_below(&self, minimum: Ballot) -> bool {
        self.top.rank.ballot < minimum
    }
}

/// What the store shows until a top's commit lands: the key's last top from an earlier commit.
#[derive(Clone, Copy)]
struct Hidden {
    top: Option<Top>,
    serial: Serial,
    /// How many tops the key has had since, up to the one that hides this.
    later: usize,
}

pub(super) struct Tops {
    cells: IdMap<Cell>,
    /// The first serial that has not landed, and the first that is in no commit yet.
    unlanded: Serial,
    uncommitted: Serial,
    /// What each of the tops that have not landed hides.
    hidden: VecDeque<Hidden>,
    /// Those of them that are final, with their serials. They may leave as they land.
    early_finals: Vec<(Serial, Id)>,
    open: usize,
    /// It has the keys of the open tops, and of the early finals that have not been replaced.
    restless: Filter,
    openings: Openings,
    minimum: Ballot,
    /// The open tops below the minimum. They hold the watermark back.
    overdue: BTreeSet<(Ballot, Id)>,
    /// Whether the minimum has risen since the last sweep began, how far that has got, and when it goes on.
    needs_sweep: bool,
    swept: usize,
    next_slice: Micros,
    /// Where the tops are that have been replaced or have left.
    pub(super) gone: Vec<Place>,
}

impl Tops {
    /// Starts with the `open` tops on disk, which are all below `minimum`.
    pub(super) fn new(
        seed: u64,
        minimum: Ballot,
        open: impl IntoIterator<Item = (Id, Top)>,
    ) -> Self {
        let mut tops = Self {
            cells: IdMap::new(seed),
            unlanded: 1,
            uncommitted: 1,
            hidden: VecDeque::new(),
            early_finals: Vec::new(),
            open: 0,
            restless: Filter::new(0),
            openings: Openings::default(),
            minimum,
            overdue: BTreeSet::new(),
            needs_sweep: false,
            swept: 0,
            next_slice: 0,
            gone: Vec::new(),
        };
        for (id, top) in open {
            assert!(top.rank.ballot < minimum, "every top is below the ceiling");
            tops.put(tops.hashed(id), Cell { top, place: None, serial: 0 });
            tops.review(tops.hashed(id));
        }
        tops
    }

    #[inline]
    pub(super) fn hashed(&self, id: Id) -> Hashed {
        self.cells.hashed(id)
    }

    /// The key's latest top, and whether the store shows that.
    #[inline]
    pub(super) fn latest(&self, key: Hashed) -> Option<(&Top, bool)> {
        self.cells.get(key).map(|cell| (&cell.top, cell.serial < self.unlanded))
    }

    #[inline]
    pub(super) fn get(&self, key: Hashed) -> Option<Top> {
        self.cells.get(key).map(|cell| cell.top)
    }

    fn hidden_by(&self, serial: Serial) -> Option<&Hidden> {
        Some(&self.hidden[serial.checked_sub(self.unlanded)? as usize])
    }

    /// What a cell's top hides, and then what that hides, down to the top that the store shows.
    fn beneath(&self, cell: &Cell) -> impl Iterator<Item = &Hidden> {
        std::iter::successors(self.hidden_by(cell.serial), |hidden| self.hidden_by(hidden.serial))
    }

    /// The top that the store shows, if the table has had it.
    #[inline]
    pub(super) fn durable(&self, key: Hashed) -> Option<Top> {
        let cell = self.cells.get(key)?;
        self.beneath(cell).last().map_or(Some(cell.top), |hidden| hidden.top)
    }

    /// How many of the key's tops have yet to land.
    pub(super) fn staged(&self, key: Hashed) -> usize {
        self.cells.get(key).map_or(0, |cell| self.beneath(cell).map(|hidden| hidden.later).sum())
    }

    /// Where the latest top itself is, if it was accepted lately, and whether the store shows it.
    pub(super) fn place(&self, key: Hashed) -> Option<(Place, bool)> {
        let cell = self.cells.get(key)?;
        Some((cell.place?, cell.serial < self.unlanded))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.cells.len() == 0
    }

    /// How many entries it holds in memory.
    pub(super) fn backlog(&self) -> usize {
        self.cells.len() + self.openings.len()
    }

    pub(super) fn open(&self) -> usize {
        self.open
    }

    /// Whether an open top may have come that the minimum has yet to pass.
    pub(super) fn has_openings(&self) -> bool {
        self.openings.len() > 0
    }

    /// Whether any top is in no commit yet.
    pub(super) fn has_uncommitted(&self) -> bool {
        self.uncommitted < self.next_serial()
    }

    fn next_serial(&self) -> Serial {
        self.unlanded + self.hidden.len() as Serial
    }

    /// Whether every top is final and on disk.
    pub(super) fn are_at_rest(&self) -> bool {
        self.restless.is_empty()
    }

    /// It is `false` for most keys whose tops are final and on disk.
    #[inline]
    pub(super) fn may_be_restless(&self, key: Hashed) -> bool {
        self.restless.may_have(key)
    }

    /// A hint that these keys' tops are about to be looked up or changed.
    #[inline]
    pub(super) fn prefetch(&self, keys: &[Hashed]) {
        if !self.is_empty() {
            keys.iter().for_each(|key| prefetch(self.restless.counter(*key)));
            self.cells.prefetch(keys);
        }
    }

    pub(super) fn overdue(&self) -> impl Iterator<Item = (Ballot, Id)> {
        self.overdue.iter().copied()
    }

    /// The keys whose tops are open and were not overdue when they came, about oldest first.
    pub(super) fn open_above_minimum(&self) -> impl Iterator<Item = Id> {
        let is_open = |id: &Id| self.get(self.hashed(*id)).is_some_and(|top| top.is_open());
        self.openings.ids().filter(is_open)
    }

    /// The keys whose tops are in this state, in order.
    pub(super) fn in_state(&self, state: State) -> Vec<Id> {
        let chosen = self.cells.iter().filter(|(_, cell)| cell.top.state == state);
        let mut ids: Vec<Id> = chosen.map(|(id, _)| id).collect();
        ids.sort_unstable();
        ids
    }

    /// Gives the key a top that is on its way to the disk. Returns the one that it replaces.
    #[inline]
    pub(super) fn stage(&mut self, key: Hashed, top: Top, place: Option<Place>) -> Option<Top> {
        let old = self.put(key, Cell { top, place, serial: self.next_serial() });
        let hidden = match &old {
            Some(old) if old.serial >= self.uncommitted => {
                let inherited = self.hidden_by(old.serial).expect("it has not landed");
                Hidden { later: inherited.later + 1, ..*inherited }
            }
            Some(old) => Hidden { top: Some(old.top), serial: old.serial, later: 1 },
            None => Hidden { top: None, serial: 0, later: 1 },
        };
        self.hidden.push_back(hidden);
        self.gone.extend(old.as_ref().and_then(|old| old.place));
        if top.rank.ballot < self.minimum {
            self.review(key);
        } else if top.is_open() {
            self.openings.push(key.id, top.rank.ballot);
        }
        old.map(|old| old.top)
    }

    #[inline]
    fn put(&mut self, key: Hashed, cell: Cell) -> Option<Cell> {
        self.count(key, cell.top.state, cell.serial);
        let old = self.cells.insert(key, cell);
        old.as_ref().inspect(|old| self.uncount(key, old.top, old.serial));
        self.resize_filter();
        old
    }

    /// Puts the key's latest top in a new state, if it is open and has this fingerprint. Returns whether it did.
    #[inline]
    pub(super) fn restate(&mut self, key: Hashed, fingerprint: Fingerprint, state: State) -> bool {
        let is_named = |it: &&mut Cell| it.top.rank.fingerprint == fingerprint && it.top.is_open();
        let Some(cell) = self.cells.get_mut(key).filter(is_named) else { return false };
        let (old, serial) = (cell.top, cell.serial);
        cell.top.state = state;
        self.count(key, state, serial);
        self.uncount(key, old, serial);
        if old.rank.ballot < self.minimum {
            self.review(key);
        }
        true
    }

    fn is_restless(&self, state: State, serial: Serial) -> bool {
        state != State::Final || serial >= self.unlanded
    }

    /// Counts a top that a cell is about to take.
    #[inline]
    fn count(&mut self, key: Hashed, state: State, serial: Serial) {
        if self.is_restless(state, serial) {
            self.restless.insert(key);
            match state {
                State::Final => self.early_finals.push((serial, key.id)),
                _ => self.open += 1,
            }
        }
    }

    #[inline]
    fn uncount(&mut self, key: Hashed, old: Top, serial: Serial) {
        if self.is_restless(old.state, serial) {
            self.restless.remove(key);
        }
        if old.is_open() {
            self.open -= 1;
            if old.rank.ballot < self.minimum {
                self.overdue.remove(&(old.rank.ballot, key.id));
            }
        }
    }

    #[inline]
    fn resize_filter(&mut self) {
        if self.restless.is_crowded() {
            self.refill_filter(4 * self.restless.len());
        }
    }

    #[cold]
    fn refill_filter(&mut self, room: usize) {
        let mut filter = Filter::new(room);
        let restless =
            self.cells.iter().filter(|(_, it)| self.is_restless(it.top.state, it.serial));
        restless.for_each(|(id, _)| filter.insert(self.hashed(id)));
        self.restless = filter;
    }

    /// A commit takes all the tops that are staged.
    pub(super) fn begin_commit(&mut self) {
        self.uncommitted = self.next_serial();
    }

    /// That commit has landed.
    pub(super) fn landed(&mut self) {
        self.hidden.drain(..(self.uncommitted - self.unlanded) as usize);
        self.unlanded = self.uncommitted;
        let landed = Vec::from_iter(self.early_finals.extract_if(.., |it| it.0 < self.unlanded));
        for (serial, id) in landed {
            let key = self.hashed(id);
            if self.cells.get(key).is_some_and(|cell| cell.serial == serial) {
                self.restless.remove(key);
                self.review(key);
            }
        }
    }

    /// Every open top below `minimum` is overdue after this.
    pub(super) fn raise_minimum(&mut self, minimum: Ballot) {
        (self.minimum, self.needs_sweep) = (minimum, true);
        let Self { openings, cells, restless, overdue, .. } = self;
        openings.pass(minimum, |id| {
            let key = Some(cells.hashed(id)).filter(|key| restless.may_have(*key));
            match key.and_then(|key| cells.get(key)).filter(|cell| cell.top.is_open()) {
                Some(Cell { top, .. }) if top.rank.ballot < minimum => {
                    overdue.insert((top.rank.ballot, id));
                    false
                }
                open => open.is_some(),
            }
        });
    }

    /// Once a top is below the minimum, it is overdue if it is open. Otherwise it leaves the table as
    /// soon as the store shows it.
    fn review(&mut self, key: Hashed) {
        let Some(cell) = self.cells.get(key).filter(|cell| cell.is_below(self.minimum)) else {
            return;
        };
        if cell.top.is_open() {
            self.overdue.insert((cell.top.rank.ballot, key.id));
        } else if cell.serial < self.unlanded {
            self.gone.extend(cell.place);
            self.cells.remove(key);
        }
    }

    /// When the sweep is due to go on. It never waits in a table that has only one slice.
    pub(super) fn sweep_due(&self) -> Option<Micros> {
        let due = if self.cells.places() > SLICE { self.next_slice } else { 0 };
        (self.needs_sweep || self.swept > 0).then_some(due)
    }

    /// Takes the final tops that the minimum has passed out of the next slice, if that is due.
    ///
    /// A large table leaves those from the `recent` place on for the next sweep. Their batches are about to be
    /// forgotten, and until then every one's header would have to be copied.
    pub(super) fn sweep(&mut self, now: Micros, recent: Place) {
        if self.sweep_due().is_none_or(|due| now < due) {
            return;
        }
        self.needs_sweep &= self.swept > 0;
        let (places, end, minimum) = (self.cells.places(), self.swept + SLICE, self.minimum);
        let cells = self.cells.in_places(self.swept..end.min(places));
        let passed = cells.filter(|(_, cell)| cell.is_below(minimum) && !cell.top.is_open());
        let mut leaving = Vec::new();
        for (id, cell) in passed {
            match places > SLICE && cell.place >= Some(recent) {
                true => self.needs_sweep = true,
                false => leaving.push(self.cells.hashed(id)),
            }
        }
        for keys in leaving.chunks(PREFETCHED) {
            self.cells.prefetch_buckets(keys);
            keys.iter().for_each(|key| self.review(*key));
        }
        self.next_slice = now + SWEEP * SLICE as Micros / places.max(SLICE) as Micros;
        self.swept = if end < places { end } else { 0 };
        if self.swept == 0 {
            self.shrink();
        }
    }

    /// Gives back the memory that a burst has left unused.
    fn shrink(&mut self) {
        self.cells.shrink();
        if self.cells.len() < self.restless.room() / 32 {
            self.refill_filter(self.cells.len());
        }
        if self.is_empty() {
            self.hidden.shrink_to_fit();
            self.early_finals.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests;
