//! How commands read a long list's pages.
//!
//! A command can't wait for a page. It notes the pages that it lacks and fails, and its caller fetches them and
//! runs it again. A saved page never changes and no later one has its name, so a copy of one is never stale.
//! The names in a head that has not taken effect may yet go to other pages.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use foldhash::HashMap;
use quorate_engine::envelope::Kind;

use super::{Edition, List, Part, Shape, directed, overlap};
use crate::Reply;
use crate::collection::Collection;

/// What a page counts as, besides its bytes.
const OVERHEAD: usize = 256;

/// Names a page.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct PageId {
    /// That of the anchor which accounts for it.
    pub slot: u32,
    pub(super) series: u64,
    pub(super) number: i64,
}

impl PageId {
    /// The same page of another anchor.
    #[must_use]
    pub fn at(self, slot: u32) -> Self {
        Self { slot, ..self }
    }
}

/// The pages that one call has fetched, and those that its commands lack. Clones share them. The default
/// has none, and notes nothing.
#[derive(Clone, Default)]
pub struct Pages(Option<Arc<Mutex<State>>>);

#[derive(Default)]
struct State {
    /// `None` stands for a page that is lost or damaged.
    held: HashMap<PageId, Option<(Edition, Arc<Collection>)>>,
    /// Those of them that are not saved, each with its likely size.
    unsaved: Vec<(PageId, usize)>,
    /// Each with its likely size.
    wanted: BTreeMap<PageId, usize>,
    /// The likely size of both.
    bytes: usize,
    /// How many elements have been in pages that were wanted.
    elements: usize,
    /// The likely size of those that have been wanted, by their lists' slots.
    by_slot: HashMap<u32, usize>,
    /// Those that were read ahead and that no command has needed yet, and their size. The limit is for the others.
    ahead: HashMap<PageId, usize>,
    ahead_bytes: usize,
    /// The size of those that were read ahead and then needed, since a walk last began.
    walked: usize,
    limit: usize,
    fetches: usize,
}

impl State {
    /// Notes that a page no longer counts as read ahead, and returns what it counted as.
    fn reach(&mut self, page: PageId) -> usize {
        let bytes = self.ahead.remove(&page).unwrap_or(0);
        self.ahead_bytes -= bytes;
        bytes
    }
}

impl Pages {
    /// A command that would need more than `limit` bytes of pages fails.
    pub fn new(limit: usize) -> Self {
        Self(Some(Arc::new(State { limit, ..State::default() }.into())))
    }

    fn state(&self) -> Option<MutexGuard<'_, State>> {
        self.0.as_ref().map(|state| state.lock().expect("never poisoned"))
    }

    /// Whether a command has failed for a page that has not been fetched since.
    pub fn are_lacking(&self) -> bool {
        self.state().is_some_and(|state| !state.wanted.is_empty())
    }

    /// The pages to fetch, each with its likely size.
    pub fn wanted(&self) -> Vec<(PageId, usize)> {
        self.state().map_or_else(Vec::new, |state| state.wanted.clone().into_iter().collect())
    }

    /// Takes a saved page, or `None` for one that is known to be lost.
    pub fn supply(&self, page: PageId, stored: Option<Bytes>) {
        let opened = stored.and_then(Edition::split).and_then(|(edition, elements)| {
            Some((edition, Arc::new(Collection::open(Kind::List, elements)?)))
        });
        self.answer(page, |state, _| _ = state.held.insert(page, opened));
    }

    /// Takes a page that the caller's own transaction has written, until it is
    /// [forgotten](Self::forget_unsaved).
    pub fn supply_unsaved(&self, page: PageId, stored: Bytes) {
        self.answer(page, |state, bytes| state.unsaved.push((page, bytes)));
        self.supply(page, Some(stored));
    }

    /// Drops the pages that are not saved.
    pub fn forget_unsaved(&self) {
        let Some(mut state) = self.state() else { return };
        for (page, bytes) in std::mem::take(&mut state.unsaved) {
            state.held.remove(&page);
            state.reach(page);
            state.bytes -= bytes;
        }
    }

    /// Stops wanting a page that is absent, since the head that named it is not the key's.
    pub fn pass_over(&self, page: PageId) {
        self.answer(page, |state, bytes| {
            state.reach(page);
            state.bytes -= bytes;
        });
    }

    /// Ends the want of a page. `note` is given its likely size.
    fn answer(&self, page: PageId, note: impl FnOnce(&mut State, usize)) {
        let Some(mut state) = self.state() else { return };
        let bytes = state.wanted.remove(&page).unwrap_or(0);
        state.fetches += 1;
        note(&mut state, bytes);
    }

    /// It changes whenever a command might do otherwise than before.
    pub fn version(&self) -> usize {
        self.state().map_or(0, |state| state.fetches)
    }

    /// About the size of the pages that are held or wanted.
    pub fn bytes(&self) -> usize {
        self.state().map_or(0, |state| state.bytes)
    }

    /// About the memory that those take, with the index of their elements.
    pub fn memory(&self) -> usize {
        self.state().map_or(0, |state| state.bytes + state.elements * Collection::INDEX_BYTES)
    }

    /// Notes the pages that these pieces lack, and returns whether there are any. It notes none if they
    /// would pass the limit.
    fn want<'a>(&self, pieces: impl Iterator<Item = Piece<'a>>) -> Result<bool, Reply> {
        let mut pages = pieces.filter_map(|piece| match piece.source {
            Source::Page(page, size, _) => Some((page, size)),
            Source::Inline(_) => None,
        });
        let Some(mut state) = self.state() else { return Ok(pages.next().is_some()) };
        let (mut new, mut bytes, mut lacks) = (Vec::new(), state.bytes, false);
        let mut elements = state.elements;
        for (page, (size, count)) in pages.filter(|(page, _)| !state.held.contains_key(page)) {
            lacks = true;
            if !state.wanted.contains_key(&page) {
                new.push((page, size));
                (bytes, elements) = (bytes + size, elements + usize::from(count));
            }
            if bytes > state.limit + state.ahead_bytes {
                return Err(Reply::past_limit(format_args!(
                    "a command or transaction may read {} MiB of long lists",
                    state.limit >> 20
                )));
            }
        }
        new.iter().for_each(|(page, size)| *state.by_slot.entry(page.slot).or_default() += size);
        state.wanted.extend(new);
        (state.bytes, state.elements) = (bytes, elements);
        Ok(lacks)
    }

    /// About the size of the pages of one list that have been wanted.
    fn bytes_of(&self, list: &List) -> usize {
        self.state().and_then(|state| state.by_slot.get(&list.slot?).copied()).unwrap_or(0)
    }

    fn has_walked(&self) -> bool {
        self.state().is_some_and(|state| state.walked > 0)
    }

    /// Also wants the pages that a reader of `list` is coming to, so that it needs few fetches to go far.
    /// One that is new to the list is likely to go as far as it did in the last.
    fn read_ahead<'a>(
        &self,
        list: &List,
        has_begun: bool,
        pieces: impl Iterator<Item = Piece<'a>>,
    ) {
        let mut stride = 7 * self.bytes_of(list);
        let Some(mut state) = self.state() else { return };
        if !has_begun {
            stride += std::mem::take(&mut state.walked);
        }
        let left = state.limit.saturating_sub(state.bytes);
        let mut room = stride.min(left).min((state.limit / 4).saturating_sub(state.ahead_bytes));
        let fits =
            |piece: &Piece| room.checked_sub(piece.bytes()).map(|left| room = left).is_some();
        let is_new =
            |(page, _)| !state.held.contains_key(&page) && !state.wanted.contains_key(&page);
        let new =
            Vec::from_iter(pieces.take_while(fits).filter(|it| it.page().is_some_and(is_new)));
        drop(state);
        if self.want(new.iter().cloned()).is_err() {
            return;
        }
        state = self.state().expect("it has just had one");
        for (page, bytes) in new.iter().filter_map(Piece::page) {
            // Two runs can share a page.
            state.reach(page);
            state.ahead.insert(page, bytes);
            state.ahead_bytes += bytes;
        }
    }
}

/// Consecutive elements of one page, or of one inline part.
#[derive(Clone)]
pub(super) struct Piece<'a> {
    /// The position of the first in the list.
    start: usize,
    offsets: Range<usize>,
    source: Source<'a>,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    Inline(&'a Collection),
    /// With its likely size and number of elements, and the latest edition that it can have.
    Page(PageId, (usize, u16), Edition),
}

impl Piece<'_> {
    pub(super) fn positions(&self) -> Range<usize> {
        self.start..self.start + self.offsets.len()
    }

    fn page(&self) -> Option<(PageId, usize)> {
        if let Source::Page(page, (bytes, _), _) = self.source { Some((page, bytes)) } else { None }
    }

    pub(super) fn need(&self) -> Option<(PageId, Shape)> {
        let Source::Page(page, _, edition) = self.source else { return None };
        Some((page, Shape { edition, elements: self.offsets.end }))
    }

    fn bytes(&self) -> usize {
        self.page().map_or(0, |(_, bytes)| bytes)
    }

    pub(super) fn is_paged(&self) -> bool {
        self.page().is_some()
    }

    pub(super) fn is_held(&self, pages: &Pages) -> bool {
        let is_held = |(page, _)| pages.state().is_some_and(|it| it.held.contains_key(&page));
        self.page().is_none_or(is_held)
    }

    /// The first piece, and as many more as `bytes` of pages.
    pub(super) fn up_to(
        bytes: usize,
        pieces: impl Iterator<Item = Self>,
    ) -> impl Iterator<Item = Self> {
        pieces.scan(0, move |passed, piece| {
            (std::mem::replace(passed, *passed + piece.bytes()) <= bytes).then_some(piece)
        })
    }

    pub(super) fn visit<T>(
        &self,
        pages: &Pages,
        visit: impl FnOnce(&Collection, Range<usize>) -> Result<T, Reply>,
    ) -> Result<T, Reply> {
        match self.source {
            Source::Inline(inline) => visit(inline, self.offsets.clone()),
            Source::Page(..) => {
                let (page, need) = self.need().expect("it is paged");
                let held = pages.state().and_then(|mut state| {
                    state.walked += state.reach(page);
                    state.held.get(&page).cloned()
                });
                let held = held.ok_or_else(Reply::lacks_pages)?;
                let sound = held.filter(|(edition, page)| {
                    Shape { edition: *edition, elements: page.len() }.serves(need)
                });
                visit(&sound.ok_or_else(Reply::damaged)?.1, self.offsets.clone())
            }
        }
    }
}

impl List {
    /// Whether some of its elements are in this page.
    pub fn uses(&self, page: PageId) -> bool {
        self.slot == Some(page.slot)
            && self.runs().any(|it| it.series == page.series && it.numbers().contains(&page.number))
    }

    /// Where the elements at these positions are.
    pub(super) fn pieces(
        &self,
        positions: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = Piece<'_>> {
        let parts = self.placed().map(|(own, part)| (own.start, overlap(&positions, &own), part));
        let parts = Vec::from_iter(parts.filter(|(_, offsets, _)| !offsets.is_empty()));
        parts.into_iter().flat_map(move |(first, offsets, part)| {
            let start = first + offsets.start;
            let numbers = match part {
                Part::Inline(_) => 0..1,
                Part::Run(run) => run.slice(offsets.clone()).numbers(),
            };
            numbers.map(move |number| match part {
                Part::Inline(inline) => {
                    Piece { start, offsets: offsets.clone(), source: Source::Inline(inline) }
                }
                Part::Run(run) => {
                    let (wanted, per_page) = (run.slice(offsets.clone()).positions, run.per_page);
                    let origin = number * i64::from(per_page);
                    let own =
                        wanted.start.max(origin)..wanted.end.min(origin + i64::from(per_page));
                    let slot = self.slot.expect("it has a run");
                    let page = PageId { slot, series: run.series, number };
                    Piece {
                        start: start + (own.start - wanted.start) as usize,
                        offsets: (own.start - origin) as usize..(own.end - origin) as usize,
                        source: Source::Page(
                            page,
                            (OVERHEAD + run.page_bytes as usize, per_page),
                            run.edition,
                        ),
                    }
                }
            })
        })
    }

    /// Shows `visit` the elements at these positions in order, some at a time.
    pub(crate) fn read(
        &self,
        positions: Range<usize>,
        pages: &Pages,
        mut visit: impl FnMut(&Collection, Range<usize>) -> Result<(), Reply>,
    ) -> Result<(), Reply> {
        if self.slot.is_some() {
            let (is_first, has_begun) = (!pages.are_lacking(), pages.bytes_of(self) > 0);
            if pages.want(self.pieces(positions.clone()))? {
                let own = || self.pieces(positions.clone()).map(|piece| piece.page());
                let ends = [own().next(), own().next_back()];
                let is_other = |it: &Piece| it.is_paged() && !ends.contains(&Some(it.page()));
                let before = || self.pieces(0..positions.start).rev().filter(is_other);
                let after = || self.pieces(positions.end..self.len()).filter(is_other);
                // At an end of the list, pops may have taken the pages that were read.
                let is_walking = has_begun || pages.has_walked();
                let was_read = |neighbour: Option<Piece>| {
                    is_first && neighbour.map_or(is_walking, |it| it.is_held(pages))
                };
                if was_read(before().next()) {
                    pages.read_ahead(self, has_begun, after());
                } else if was_read(after().next()) {
                    pages.read_ahead(self, has_begun, before());
                }
                return Err(Reply::lacks_pages());
            }
        }
        self.pieces(positions).try_for_each(|piece| piece.visit(pages, &mut visit))
    }

    /// Up to `most` positions of `element` among the first or last `within` elements, from that end and
    /// after those that are `skipped`.
    pub(crate) fn find(
        &self,
        element: &[u8],
        (is_last, within): (bool, usize),
        (mut skipped, most): (usize, usize),
        pages: &Pages,
    ) -> Result<Vec<usize>, Reply> {
        let (length, mut found) = (self.len(), Vec::new());
        let positions = if is_last { length.saturating_sub(within)..length } else { 0..within };
        let mut pieces = directed(is_last, self.pieces(positions));
        while found.len() < most
            && let Some(piece) = pieces.next()
        {
            if !piece.is_held(pages) {
                let (is_first, has_begun) = (!pages.are_lacking(), pages.bytes_of(self) > 0);
                pages.want([piece].into_iter())?;
                pages.read_ahead(self, has_begun, pieces.take_while(|_| is_first));
                return Err(Reply::lacks_pages());
            }
            piece.visit(pages, |source, offsets| {
                let all = directed(is_last, piece.positions().zip(source.range(offsets)));
                let mut equal =
                    all.filter(|(_, it)| it.name == element).map(|(position, _)| position);
                skipped -= equal.by_ref().take(skipped).count();
                found.extend(equal.take(most - found.len()));
                Ok(())
            })?;
        }
        Ok(found)
    }
}
