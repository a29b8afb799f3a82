//! The table of a namespace's tops that are open, or not yet below the minimum ballot.
//!
//! Every other top is final and below the minimum. So prepares and accepts never read the store.
//!
//! A visit to a key costs a trip to memory. So a commit lands by raising one counter, a batch becomes final by
//! clearing bits, and final tops leave as a sweep in the table's own order comes by.

use std::collections::{BTreeSet, VecDeque};

use super::PREFETCHED;
use super::api::Top;
use super::columns::ColumnId;
use super::id_map::{Hashed, IdMap};
use super::open::{Filter, Openings, Serial};
use super::recent::Place;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::time::{Micros, SECOND};

/// How many cells a sweep looks at without a pause, and how long it takes for a larger table.
const SLICE: usize = 4096;
const SWEEP: Micros = 3 * SECOND;
/// The filter may name so many keys in vain, and as many more as it must name.
const STALE: usize = 64;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// The key has only a promise.
    Unlisted,
    /// The top is in this state while the openings have its serial, and then final.
    Recent(State),
    /// The top is open, and below the minimum.
    Overdue(State),
}

/// A key's latest top, which may still be on its way to the disk, and the column whose turn it has.
pub(super) struct Cell {
    kind: Kind,
    rank: Rank,
    /// Where the write itself is, if it was accepted lately.
    place: Option<Place>,
    serial: Serial,
    column: Option<ColumnId>,
}

impl Cell {
    const EMPTY: Self =
        Self { kind: Kind::Unlisted, rank: Rank::ABSENT, place: None, serial: 0, column: None };

    #[inline]
    pub(super) fn rank(&self) -> Option<&Rank> {
        (self.kind != Kind::Unlisted).then_some(&self.rank)
    }

    #[inline]
    pub(super) fn column(&self) -> Option<ColumnId> {
        self.column
    }

    #[inline]
    fn top(&self, openings: &Openings) -> Option<Top> {
        let state = match self.kind {
            Kind::Unlisted => return None,
            Kind::Recent(_) if !openings.has(self.serial) => State::Final,
            Kind::Recent(state) | Kind::Overdue(state) => state,
        };
        Some(Top { rank: self.rank, state })
    }

    fn is_below(&self, minimum: Ballot) -> bool {
        self.rank().is_some_and(|rank| rank.ballot < minimum)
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
    /// The keys among those whose tops are to leave as they land, with their serials.
    leaving: Vec<(Serial, Id)>,
    /// The last serial whose top was no higher than the one that it replaced.
    last_fall: Serial,
    /// It has the keys of the tops that are open or have not landed, and some that lately were.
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
            leaving: Vec::new(),
            last_fall: 0,
            restless: Filter::new(0),
            openings: Openings::new(1),
            minimum,
            overdue: BTreeSet::new(),
            needs_sweep: false,
            swept: 0,
            next_slice: 0,
            gone: Vec::new(),
        };
        for (id, top) in open {
            assert!(top.rank.ballot < minimum, "every top is below the ceiling");
            if top.is_open() {
                let cell = Cell { kind: Kind::Overdue(top.state), rank: top.rank, ..Cell::EMPTY };
                tops.cells.insert(tops.hashed(id), cell);
                tops.overdue.insert((top.rank.ballot, id));
            }
        }
        tops.refill_filter();
        tops
    }

    #[inline]
    pub(super) fn hashed(&self, id: Id) -> Hashed {
        self.cells.hashed(id)
    }

    #[inline]
    pub(super) fn cell(&self, key: Hashed) -> &Cell {
        self.cells.get(key).unwrap_or(&Cell::EMPTY)
    }

    /// The ballot of the key's latest top, which is zero if it has none here, and whether the store shows that.
    #[inline]
    pub(super) fn latest(&self, key: Hashed) -> (Ballot, bool) {
        let cell = self.cell(key);
        (cell.rank.ballot, cell.serial < self.unlanded)
    }

    #[inline]
    pub(super) fn get(&self, key: Hashed) -> Option<Top> {
        self.cell(key).top(&self.openings)
    }

    /// Gives the key a column's turn if it has none, and its [latest](Tops::latest) top `allows` that.
    #[inline]
    pub(super) fn join(
        &mut self,
        key: Hashed,
        column: ColumnId,
        allows: impl FnOnce((Ballot, bool)) -> bool,
    ) -> bool {
        let cell = self.cells.get_or_insert_with(key, || Cell::EMPTY);
        let joins =
            cell.column.is_none() && allows((cell.rank.ballot, cell.serial < self.unlanded));
        if joins {
            cell.column = Some(column);
        } else if cell.kind == Kind::Unlisted && cell.column.is_none() {
            self.cells.remove(key);
        }
        joins
    }

    /// The fingerprint of the key's latest top, if the store has that and can't have dropped it. It drops only what is
    /// below the minimum, and the records of old releases, which come in no batch.
    #[inline]
    pub(super) fn lasting(&self, key: Hashed) -> Option<Fingerprint> {
        let cell = self.cell(key);
        let is_kept = cell.place.is_some() && !cell.is_below(self.minimum);
        (is_kept && cell.serial < self.unlanded).then_some(cell.rank.fingerprint)
    }

    /// Takes the key out of its column.
    #[inline]
    pub(super) fn take_column(&mut self, key: Hashed) -> Option<ColumnId> {
        let cell = self.cells.get_mut(key)?;
        let column = cell.column.take()?;
        if cell.kind == Kind::Unlisted {
            self.cells.remove(key);
        }
        Some(column)
    }

    /// The keys with this hash that are in a column.
    pub(super) fn in_columns(&self, hash: u32) -> impl Iterator<Item = (Hashed, ColumnId)> {
        self.cells.with_hash(hash).filter_map(|(key, cell)| Some((key, cell.column?)))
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
        self.beneath(cell).last().map_or_else(|| cell.top(&self.openings), |hidden| hidden.top)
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
        self.cells.len() + self.openings.words()
    }

    pub(super) fn open(&self) -> usize {
        self.openings.len() + self.overdue.len()
    }

    /// Whether any top is in no commit yet.
    pub(super) fn has_uncommitted(&self) -> bool {
        self.uncommitted < self.next_serial()
    }

    pub(super) fn next_serial(&self) -> Serial {
        self.openings.next()
    }

    /// Whether every top is final and on disk.
    pub(super) fn are_at_rest(&self) -> bool {
        self.open() + self.hidden.len() == 0
    }

    /// It is `false` for most keys whose tops are final and on disk.
    #[inline]
    pub(super) fn may_be_restless(&self, key: Hashed) -> bool {
        !self.are_at_rest() && self.restless.may_have(key.hash)
    }

    /// A hint that these keys' tops are about to be looked up or changed.
    #[inline]
    pub(super) fn prefetch(&self, keys: &[Hashed]) {
        if !self.is_empty() {
            keys.iter().for_each(|key| self.restless.prefetch(key.hash));
            self.cells.prefetch(keys);
        }
    }

    pub(super) fn overdue(&self) -> impl Iterator<Item = (Ballot, Id)> {
        self.overdue.iter().copied()
    }

    /// The keys whose tops are open and not overdue, oldest first. It leaves out most that are not below `bound`.
    pub(super) fn open_below(&self, bound: Ballot) -> impl Iterator<Item = Hashed> {
        self.openings.below(bound).map(|(serial, hash)| {
            let mut alike = self.cells.with_hash(hash);
            alike.find(|(_, cell)| cell.serial == serial).expect("an open top has a cell").0
        })
    }

    /// The keys whose tops are in this state, in order.
    pub(super) fn in_state(&self, state: State) -> Vec<Id> {
        let is_chosen = |cell: &Cell| cell.top(&self.openings).is_some_and(|it| it.state == state);
        let mut ids = Vec::from_iter(self.cells.iter().filter(|it| is_chosen(it.1)).map(|it| it.0));
        ids.sort_unstable();
        ids
    }

    /// Gives the key a top that is on its way to the disk. Returns the ballot of the one that it replaces, unless the
    /// new one is higher.
    #[inline]
    pub(super) fn stage(&mut self, key: Hashed, top: Top, place: Option<Place>) -> Option<Ballot> {
        let serial = self.next_serial();
        let cell = self.cells.get_or_insert_with(key, || Cell::EMPTY);
        let new = Cell { kind: Kind::Recent(top.state), rank: top.rank, place, serial, ..*cell };
        let old = std::mem::replace(cell, new);
        let hidden = match old.serial >= self.uncommitted {
            true => {
                let inherited = self.hidden_by(old.serial).expect("it has not landed");
                Hidden { later: inherited.later + 1, ..*inherited }
            }
            false => Hidden { top: old.top(&self.openings), serial: old.serial, later: 1 },
        };
        self.hidden.push_back(hidden);
        self.close(key.id, &old);
        if let Some(place) = old.place {
            self.gone.push(place);
        }
        self.openings.push(key.hash, top.is_open().then_some(&top.rank.ballot));
        self.restless.insert(key.hash);
        if self.restless.len() > self.restless.room() {
            self.refill_filter();
        }
        if top.rank.ballot < self.minimum {
            self.review(key);
        }
        let fallen = old.rank().filter(|old| **old >= top.rank)?;
        self.last_fall = serial;
        Some(fallen.ballot)
    }

    /// A top that a cell has had is no longer among the open ones.
    #[inline]
    fn close(&mut self, id: Id, old: &Cell) {
        match old.kind {
            Kind::Overdue(_) => self.overdue.remove(&(old.rank.ballot, id)),
            _ => self.openings.close(old.serial),
        };
    }

    /// Puts the key's latest top in a new state, if it is open and has this fingerprint. Returns whether it did.
    pub(super) fn restate(&mut self, key: Hashed, fingerprint: Fingerprint, state: State) -> bool {
        let is_named = |top: Top| top.rank.fingerprint == fingerprint && top.is_open();
        let found = self.cells.get_mut(key);
        let Some(cell) = found.filter(|it| it.top(&self.openings).is_some_and(is_named)) else {
            return false;
        };
        let old = Cell { ..*cell };
        cell.kind = match (old.kind, state) {
            (Kind::Overdue(_), State::Accepted | State::Copied) => Kind::Overdue(state),
            _ => Kind::Recent(state),
        };
        if state == State::Final {
            self.close(key.id, &old);
            self.review(key);
        }
        true
    }

    /// Whether the tops from `first` on, which have no ballot below `lowest`, can be [made final](Tops::make_final)
    /// by their serials. Each is then still its key's top or below that, and none is overdue.
    pub(super) fn knows_run(&self, first: Serial, lowest: Ballot) -> bool {
        self.last_fall < first && lowest >= self.minimum
    }

    /// Returns whether the top with this serial was open, and the latest of its key.
    #[inline]
    pub(super) fn make_final(&mut self, serial: Serial) -> bool {
        self.openings.close(serial)
    }

    /// Forgets what only the tops that have come to rest needed.
    pub(super) fn tidy(&mut self) {
        self.openings.trim(self.unlanded);
        if self.restless.len() > self.filter_room() {
            self.refill_filter();
        }
    }

    /// With this much, each refill is paid for by the tops that have come since the last.
    fn filter_room(&self) -> usize {
        2 * (self.open() + self.hidden.len()) + self.openings.words() / 8 + STALE
    }

    #[cold]
    fn refill_filter(&mut self) {
        let mut filter = Filter::new(self.filter_room());
        let landed = self.openings.below(Ballot::MAX).take_while(|it| it.0 < self.unlanded);
        landed.for_each(|(_, hash)| filter.insert(hash));
        self.openings.hashes_from(self.unlanded).for_each(|hash| filter.insert(hash));
        self.overdue.iter().for_each(|(_, id)| filter.insert(self.hashed(*id).hash));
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
        for (_, id) in Vec::from_iter(self.leaving.extract_if(.., |it| it.0 < self.unlanded)) {
            self.review(self.hashed(id));
        }
    }

    /// Every open top below `minimum` is overdue after this.
    pub(super) fn raise_minimum(&mut self, minimum: Ballot) {
        (self.minimum, self.needs_sweep) = (minimum, true);
        Vec::from_iter(self.open_below(minimum)).into_iter().for_each(|key| self.review(key));
    }

    /// Once a top is below the minimum, it is overdue if it is open. Otherwise it leaves the table as
    /// soon as the store shows it.
    fn review(&mut self, key: Hashed) {
        let found = self.cells.get_mut(key).filter(|cell| cell.is_below(self.minimum));
        let Some(cell @ &mut Cell { kind: Kind::Recent(state), .. }) = found else { return };
        if self.openings.close(cell.serial) {
            cell.kind = Kind::Overdue(state);
            self.overdue.insert((cell.rank.ballot, key.id));
        } else if cell.serial >= self.unlanded {
            self.leaving.push((cell.serial, key.id));
        } else {
            self.gone.extend(cell.place);
            *cell = Cell { column: cell.column, ..Cell::EMPTY };
            if cell.column.is_none() {
                self.cells.remove(key);
            }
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
        let passed =
            cells.filter(|(_, it)| matches!(it.kind, Kind::Recent(_)) && it.is_below(minimum));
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
        self.openings.shrink();
        if self.filter_room() < self.restless.room() / 16 {
            self.refill_filter();
        }
        if self.is_empty() {
            self.hidden.shrink_to_fit();
            self.leaving.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests;
