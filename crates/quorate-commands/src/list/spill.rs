//! Decides when a head's elements *spill* into pages, and into which.

use std::ops::Range;

use bytes::Bytes;
use quorate_engine::envelope::Kind;
use quorate_protocol::record::MAX_VALUE;

use super::{Anchor, Edition, List, PAGE, PageId, Pages, Part, Run, directed};
use crate::Reply;
use crate::collection::Collection;

/// A page has this many elements, so that few appends pay for a transaction, unless it would be too large.
const FEWEST: usize = 8;
const LARGE_PAGE: usize = 32 << 10;
/// A part of this size spills into pages of that one, since a transaction's keys are limited.
const BULK: (usize, usize) = (512 << 10, 16 << 10);
/// How many runs a spill joins at least and at most, and how many bytes at most.
const JOINED_RUNS: (usize, usize) = (8, 256);
const JOINED_BYTES: usize = 4 << 20;

/// An inline part that may spill.
struct Site<'a> {
    inline: &'a Collection,
    /// The run that its pages may extend.
    neighbour: Option<&'a Run>,
    /// Whether that run is behind it, so that its last elements go first.
    is_front: bool,
    /// Whether it lies between runs, where nothing is appended.
    is_middle: bool,
}

impl Site<'_> {
    /// How many elements each page is to have, if it should spill now.
    ///
    /// A position gives its page only because a run's pages all have as many elements. So it keeps to its
    /// neighbour's number if that is about right, and the more parts a list has, the less exact it is. Pages that
    /// are too large cost every append, so it is stricter with those.
    fn per_page(&self, parts: usize) -> Option<usize> {
        let (count, bytes) = (self.inline.len(), self.inline.bytes());
        let fitting = |size: usize| size * count / bytes;
        let (target, leeway, halves) =
            if bytes < BULK.0 { (PAGE, 4 + parts / 2, parts.max(3)) } else { (BULK.1, 2, 4) };
        let ideal = fitting(target).max(FEWEST.min(fitting(LARGE_PAGE))).max(1);
        let fewest = (ideal / leeway).max(ideal.min(count / 1024) / 2);
        let most = (ideal * halves / 2).min(ideal.max(fitting(2 * LARGE_PAGE)));
        let per_page = match self.neighbour.map(|run| usize::from(run.per_page)) {
            None if bytes <= List::SHORT => return None,
            Some(own) if (fewest..=most).contains(&own) => own,
            _ => ideal,
        };
        self.has_page(0, per_page).then_some(per_page)
    }

    /// Whether a page can be made of what follows the elements that are `taken`.
    ///
    /// An end next to a run keeps its last few. So the latest is read with no page, and pushes and pops don't move
    /// one page to and fro.
    fn has_page(&self, taken: usize, per_page: usize) -> bool {
        let kept = if self.neighbour.is_some() { (per_page + 12) / 16 } else { 0 };
        taken + if self.is_middle { 1 } else { per_page + kept } <= self.inline.len()
    }
}

impl List {
    /// A list of up to this many bytes gets no pages.
    pub const SHORT: usize = 2 << 10;
    /// A spill that may write any page leaves no more than this at either end.
    pub const MOST_LEFT: usize = 80 << 10;

    fn site(&self, index: usize) -> Option<Site<'_>> {
        let Part::Inline(inline) = self.parts.get(index)? else { return None };
        let run =
            |index| if let Some(Part::Run(it)) = self.parts.get(index) { Some(it) } else { None };
        let (before, after) = (index.checked_sub(1).and_then(run), run(index + 1));
        let (is_front, is_middle) = (index == 0 && after.is_some(), index > 0 && after.is_some());
        Some(Site { inline, neighbour: before.or(after), is_front, is_middle })
    }

    /// Whether it should spill.
    pub fn is_due(&self) -> bool {
        (0..self.parts.len())
            .any(|at| self.site(at).is_some_and(|it| it.per_page(self.parts.len()).is_some()))
    }

    /// Moves the short runs next to each end that is due into the head, so that a spill joins them. Returns
    /// whether there were any.
    ///
    /// A list that has shrunk into a page grows by a new run. So the more parts it has, the more is joined, and
    /// the parts stay near the square root of the pages.
    pub fn gather_short_runs(&mut self, pages: &Pages) -> Result<bool, Reply> {
        let windows =
            Vec::from_iter([false, true].into_iter().filter_map(|it| self.short_runs(it)));
        self.load(&windows, pages).map(|()| !windows.is_empty())
    }

    /// The positions of those at one end. None is over half of them, so an element is seldom rewritten.
    /// One run is always left, since a short list that has none does not spill.
    fn short_runs(&self, is_last: bool) -> Option<Range<usize>> {
        let parts = self.parts.len();
        self.site(if is_last { parts.checked_sub(1)? } else { 0 })?.per_page(parts)?;
        let mut inwards = directed(is_last, Vec::from_iter(self.placed()).into_iter());
        let (mut window, _) = inwards.next()?;
        let (mut bytes, mut largest, mut chosen) = (0usize, 0, None);
        for (count, (own, part)) in (1..self.runs().count()).take(JOINED_RUNS.1).zip(inwards) {
            let Part::Run(run) = part else { break };
            (bytes, largest) = (bytes.saturating_add(run.bytes()), largest.max(run.bytes()));
            window = window.start.min(own.start)..window.end.max(own.end);
            if bytes > JOINED_BYTES.min(parts * PAGE) {
                break;
            } else if count >= JOINED_RUNS.0 && largest <= bytes / 2 {
                chosen = Some(window.clone());
            }
        }
        chosen
    }

    /// Moves elements into new pages, as far as it `may_write` them, and returns those. They must be saved
    /// together with the head and with `anchor`, which is at `slot`. `seed` is a random number, and `now`
    /// has the present era and time.
    pub fn spill(
        &mut self,
        (slot, anchor): (u32, &mut Anchor),
        (seed, now): (u64, Edition),
        may_write: impl FnMut(PageId) -> bool,
    ) -> Vec<(PageId, Bytes)> {
        let mut spill = Spill { slot, anchor, seed, now, may_write, pages: Vec::new() };
        let (mut index, mut has_spilled) = (0, false);
        while index < self.parts.len() {
            // What a spill has left waits for more, so that the next can extend the same run.
            let site = self.site(index).filter(|site| {
                !has_spilled || site.is_middle || site.inline.bytes() > Self::MOST_LEFT
            });
            let cut = site.and_then(|it| Some((it.is_front, spill.cut(&it, self.parts.len())?)));
            has_spilled = cut.is_some();
            let Some((is_front, run)) = cut else {
                index += 1;
                continue;
            };
            self.slot = Some(slot);
            let Part::Inline(mut inline) = self.parts.remove(index) else { unreachable!() };
            let left = inline.len() - run.len();
            inline.remove(if is_front { left..inline.len() } else { 0..run.len() });
            match self.parts.get_mut(if is_front { 0 } else { index.wrapping_sub(1) }) {
                Some(Part::Run(old)) if old.series == run.series => old.extend(&run),
                _ => {
                    self.parts.insert(index, Part::Run(run));
                    index += usize::from(!is_front);
                }
            }
            has_spilled = left > 0;
            self.parts.splice(index..index, has_spilled.then_some(Part::Inline(inline)));
        }
        spill.pages
    }
}

impl Run {
    /// Adds a run that lies just before or after it.
    fn extend(&mut self, other: &Self) {
        let bytes = self.bytes().saturating_add(other.bytes());
        self.edition = other.edition;
        let (own, other) = (&self.positions, &other.positions);
        self.positions = own.start.min(other.start)..own.end.max(other.end);
        let pages = self.len() as f64 / f64::from(self.per_page);
        self.page_bytes = (bytes as f64 / pages).round() as u32;
    }
}

struct Spill<'a, F> {
    slot: u32,
    anchor: &'a mut Anchor,
    seed: u64,
    now: Edition,
    may_write: F,
    pages: Vec<(PageId, Bytes)>,
}

impl<F: FnMut(PageId) -> bool> Spill<'_, F> {
    /// Makes pages of a site's inner elements, if it is due, and returns their run.
    fn cut(&mut self, site: &Site, parts: usize) -> Option<Run> {
        let count = site.inline.len();
        let page = |taken: usize, per_page: usize| {
            let end = count.min(taken + per_page);
            let offsets = if site.is_front { count - end..count - taken } else { taken..end };
            let mut page = Collection::new(Kind::List);
            page.splice(0..0, site.inline.range(offsets).map(|it| it.name)).ok()?;
            page.encode().filter(|stored| stored.len() <= MAX_VALUE)
        };
        let wanted = site.per_page(parts)?;
        let halves = std::iter::successors(Some(wanted), |it| (*it > 1).then_some(it / 2));
        let (per_page, sample) = { halves }.find_map(|it| Some((it, page(0, it)?)))?;
        let next = self.next_page(site, per_page as i64).filter(|it| it.1.date(&sample).is_some());
        let new = PageId { slot: self.slot, series: self.anchor.new_series(self.seed), number: 0 };
        let (first, edition) = next.unwrap_or((new, self.now));
        let (mut id, mut taken, mut bytes) = (first, 0, 0);
        // A run that a few large elements have given far too small pages ends behind those.
        let is_past_large = |taken| 4 * per_page < wanted && page(taken, wanted).is_some();
        while site.has_page(taken, per_page)
            && !is_past_large(taken)
            && let Some(stored) = page(taken, per_page)
            && let Some(stored) = if next.is_some() { edition.date(&stored) } else { Some(stored) }
            && (self.may_write)(id)
        {
            (taken, bytes) = (count.min(taken + per_page), bytes + stored.len());
            self.anchor.add(id, edition);
            self.pages.push((id, stored));
            id.number += if site.is_front { -1 } else { 1 };
        }
        let start = if site.is_front { id.number + 1 } else { first.number } * per_page as i64;
        Some(Run {
            series: first.series,
            per_page: per_page as u16,
            positions: start..start + taken as i64,
            page_bytes: bytes.checked_div(taken.div_ceil(per_page))? as u32,
            edition,
        })
    }

    /// The page that extends the site's neighbour, if any may, and its edition.
    fn next_page(&self, site: &Site, per_page: i64) -> Option<(PageId, Edition)> {
        let run = site.neighbour.filter(|run| i64::from(run.per_page) == per_page)?;
        let edge = if site.is_front { run.positions.start } else { run.positions.end };
        let number = edge / per_page - i64::from(site.is_front);
        let next = PageId { slot: self.slot, series: run.series, number };
        let is_unused =
            run.edition.recovered == self.now.recovered && self.anchor.is_next(next, run.edition);
        (edge % per_page == 0 && is_unused).then(|| (next, self.now.after(run.edition)))
    }
}
