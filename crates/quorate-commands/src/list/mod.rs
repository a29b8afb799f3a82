//! A list while commands run on it.
//!
//! A short list is one record. A long one keeps most of its elements in *pages*, which are hidden records
//! that never change. The key's own record is its *head*, a sequence of *parts*: elements, and *runs* of
//! pages. So every command changes only the head, and reads pages with no lock. See journal/long-lists.md.

mod anchor;
mod edition;
mod format;
mod pages;
mod prefix;
mod shape;
mod spill;
#[cfg(test)]
mod tests;

use std::ops::Range;

use bytes::Bytes;
use quorate_engine::envelope::Kind;

pub use self::anchor::Anchor;
pub use self::edition::Edition;
use self::format::Run;
use self::pages::Piece;
pub use self::pages::{PageId, Pages};
pub use self::shape::Shape;
use crate::Reply;
use crate::collection::{Collection, TooLarge};

/// The size that a page should have. An append rewrites about half of that in the head, and a smaller page
/// would cost more in spills than it saves there. See journal/small-heads.md.
const PAGE: usize = 1 << 10;
/// With this many parts, a head takes half of what a transaction may write.
const MAX_PARTS: usize = 4096;

/// A list of any length.
#[derive(Clone, Default)]
pub struct List {
    /// Where its [`Anchor`] is, if it has a run.
    slot: Option<u32>,
    /// None is empty, and no two neighbours are both inline.
    parts: Vec<Part>,
}

#[derive(Clone)]
enum Part {
    Inline(Box<Collection>),
    Run(Run),
}

impl Part {
    fn len(&self) -> usize {
        match self {
            Self::Inline(elements) => elements.len(),
            Self::Run(run) => run.len(),
        }
    }
}

/// The part of `positions` that lies in `part`, counted from its start.
fn overlap(positions: &Range<usize>, part: &Range<usize>) -> Range<usize> {
    let [start, end] = [positions.start, positions.end].map(|it| it.clamp(part.start, part.end));
    start - part.start..end - part.start
}

/// The items from the first on, or from the last.
fn directed<T>(
    is_last: bool,
    mut items: impl DoubleEndedIterator<Item = T>,
) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || if is_last { items.next_back() } else { items.next() })
}

impl List {
    /// The number of its anchor, if it is long.
    pub fn slot(&self) -> Option<u32> {
        self.slot
    }

    /// The size of the elements that its head holds.
    pub fn inline_bytes(&self) -> usize {
        self.inlines().map(Collection::bytes).sum()
    }

    /// About the size of the elements that are in pages.
    pub fn paged_bytes(&self) -> usize {
        self.runs().map(Run::bytes).fold(0, usize::saturating_add)
    }

    /// How many elements it has.
    pub fn len(&self) -> usize {
        self.parts.iter().map(Part::len).sum()
    }

    /// Whether it has no element.
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Roughly the memory that it takes.
    pub(crate) fn size(&self) -> usize {
        self.parts.len() * size_of::<Part>() + self.inlines().map(Collection::size).sum::<usize>()
    }

    fn inlines(&self) -> impl Iterator<Item = &Collection> {
        self.parts
            .iter()
            .filter_map(|part| if let Part::Inline(it) = part { Some(&**it) } else { None })
    }

    fn runs(&self) -> impl Iterator<Item = &Run> {
        self.parts
            .iter()
            .filter_map(|part| if let Part::Run(run) = part { Some(run) } else { None })
    }

    /// Each part, after its positions.
    fn placed(&self) -> impl Iterator<Item = (Range<usize>, &Part)> {
        self.parts.iter().scan(0, |end, part| {
            *end += part.len();
            Some((*end - part.len()..*end, part))
        })
    }

    /// Adds elements before the one at `position`.
    pub(crate) fn insert<'a>(
        &mut self,
        position: usize,
        elements: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<(), TooLarge> {
        let mut start = 0;
        for part in &mut self.parts {
            if let Part::Inline(inline) = part
                && (start..=start + inline.len()).contains(&position)
            {
                return inline.splice(position - start..position - start, elements);
            }
            start += part.len();
        }
        let mut inline = Box::new(Collection::new(Kind::List));
        inline.splice(0..0, elements)?;
        self.replace(position..position, Some(Part::Inline(inline)));
        Ok(())
    }

    /// Removes elements, without reading a page.
    pub fn remove(&mut self, positions: Range<usize>) {
        if !positions.is_empty() {
            self.replace(positions, None);
        }
    }

    /// `new` must not fall inside an inline part.
    fn replace(&mut self, positions: Range<usize>, mut new: Option<Part>) {
        let mut start = 0;
        for part in std::mem::take(&mut self.parts) {
            let own = start..start + part.len();
            let gone = overlap(&positions, &own);
            start = own.end;
            match part {
                part if own.end < positions.start => self.push(part),
                Part::Inline(mut inline) => {
                    inline.remove(gone);
                    inline.compact();
                    self.push(Part::Inline(inline));
                }
                Part::Run(run) => {
                    self.push(Part::Run(run.slice(0..gone.start)));
                    new.take().into_iter().for_each(|new| self.push(new));
                    self.push(Part::Run(run.slice(gone.end..run.len())));
                }
            }
        }
        new.into_iter().for_each(|new| self.push(new));
        self.slot = self.slot.filter(|_| self.runs().next().is_some());
    }

    fn push(&mut self, part: Part) {
        match (self.parts.last_mut(), part) {
            (_, part) if part.len() == 0 => {}
            (Some(Part::Inline(last)), Part::Inline(next)) => {
                let joined = last.splice(last.len()..last.len(), next.iter().map(|it| it.name));
                joined.expect("a command reads far less than a collection can hold");
            }
            (_, part) => self.parts.push(part),
        }
    }

    /// A copy of some elements.
    fn copy(&self, positions: Range<usize>, pages: &Pages) -> Result<Collection, Reply> {
        let mut copy = Collection::new(Kind::List);
        self.read(positions, pages, |source, offsets| {
            Ok(copy.splice(copy.len()..copy.len(), source.range(offsets).map(|it| it.name))?)
        })?;
        Ok(copy)
    }

    /// Moves the elements of these windows into the head, or fails and moves none.
    fn load(&mut self, windows: &[Range<usize>], pages: &Pages) -> Result<(), Reply> {
        // All are tried, so that one fetch serves them all.
        let copies = Vec::from_iter(windows.iter().map(|window| self.copy(window.clone(), pages)));
        let copies = copies.into_iter().collect::<Result<Vec<_>, _>>()?;
        for (window, copy) in windows.iter().zip(copies) {
            self.remove(window.clone());
            self.insert(window.start, copy.iter().map(|it| it.name))?;
        }
        Ok(())
    }

    /// Moves all its elements into the head, so that it shares no page with another list.
    pub fn detach(&mut self, pages: &Pages) -> Result<(), Reply> {
        let all = Part::Inline(self.copy(0..self.len(), pages)?.into());
        *self = Self { slot: None, parts: vec![all] };
        Ok(())
    }

    /// Moves the pages around some ascending positions into the head, so that those can be edited.
    ///
    /// Each such edit splits a run. So the more parts a list has, the more neighbouring pages are rewritten
    /// as one run, and the parts stay near the square root of the pages.
    fn open_up(&mut self, positions: &[usize], pages: &Pages) -> Result<(), Reply> {
        const FEW_EDITS: usize = 256;
        if self.slot.is_none() {
            return Ok(());
        }
        let edits = if positions.len() > FEW_EDITS { positions.len() } else { 0 };
        let reach = (self.parts.len() + edits) * PAGE / 6;
        let (mut windows, mut done) = (Vec::<Range<usize>>::new(), 0);
        for &position in positions {
            if position < done {
                continue;
            }
            let own = self.pieces(position..self.len()).next().expect("it has that position");
            if !own.is_paged() {
                done = own.positions().end;
                continue;
            }
            let start = Piece::up_to(reach, self.pieces(done..position + 1).rev()).last();
            let end = Piece::up_to(reach, self.pieces(position..self.len())).last();
            let [start, end] = [start, end].map(|it| it.expect("one is its own").positions());
            let start = windows.pop_if(|last| last.end == start.start).unwrap_or(start).start;
            done = end.end;
            windows.push(start..done);
        }
        if !windows.is_empty() && self.parts.len() + 2 * (windows.len() - 1) > MAX_PARTS {
            return Err(Reply::past_limit("the command would change too many places of the list"));
        }
        self.load(&windows, pages)
    }

    /// Puts an element in the place of `positions`, which are at the position `near` or next to it.
    pub(crate) fn splice(
        &mut self,
        near: usize,
        positions: Range<usize>,
        element: &[u8],
        pages: &Pages,
    ) -> Result<(), Reply> {
        // A command that fails must leave no page in the head, since no spill would follow it.
        Collection::new(Kind::List).splice(0..0, [element])?;
        self.open_up(&[near], pages)?;
        self.insert(positions.end, [element])?;
        self.remove(positions);
        Ok(())
    }

    /// Removes the elements at some ascending positions.
    pub(crate) fn remove_each(
        &mut self,
        mut positions: &[usize],
        pages: &Pages,
    ) -> Result<(), Reply> {
        self.open_up(positions, pages)?;
        let mut start = 0;
        for mut part in std::mem::take(&mut self.parts) {
            let end = start + part.len();
            let own = positions.split_off(..positions.partition_point(|it| *it < end));
            if let Part::Inline(inline) = &mut part {
                inline.remove(own.into_iter().flatten().map(|position| position - start));
                inline.compact();
            }
            start = end;
            self.push(part);
        }
        Ok(())
    }

    /// Removes elements that have been read at one end. The next ones of their page move into the head, so
    /// that the next pops need no page.
    pub(crate) fn pop(&mut self, (is_last, count): (bool, usize), pages: &Pages) {
        let left = self.len() - count;
        self.remove(if is_last { left..left + count } else { 0..count });
        let next =
            if is_last { self.pieces(0..left).next_back() } else { self.pieces(0..left).next() };
        let Some(next) = next.filter(Piece::is_paged) else { return };
        let fitting = next.visit(pages, |page, offsets| {
            let sums = directed(is_last, page.sizes(offsets)).scan(0, |sum, size| {
                *sum += size;
                Some(*sum)
            });
            Ok(sums.take_while(|sum| *sum <= PAGE).count())
        });
        if let Ok(moved @ 1..) = fitting {
            let window = if is_last { left - moved..left } else { 0..moved };
            self.load(&[window], pages).expect("that page has just been read");
        }
    }

    /// Whether the stored list `new` may be the head `old` after [pops](Self::pop). It then has fewer elements, and has
    /// gained at most a page at each end.
    pub fn is_refill(old: &Bytes, new: &Bytes) -> bool {
        /// What an inline part takes beside its elements.
        const FRAME: usize = 64;
        let open = |stored: &Bytes| Self::open(stored.clone());
        new.len() <= old.len() + 2 * (PAGE + FRAME)
            && open(old)
                .zip(open(new))
                .is_some_and(|(old, new)| old.slot.is_some() && new.len() < old.len())
    }

    /// Removes its first elements, up to about `bytes` of pages, and gives them as a list that shares those pages.
    pub fn split_front(&mut self, bytes: usize) -> Option<Self> {
        let end = Piece::up_to(bytes, self.pieces(0..self.len())).last()?.positions().end;
        let mut front = self.clone();
        front.remove(end..self.len());
        self.remove(0..end);
        Some(front)
    }

    /// About `bytes` of the elements from `start` on, of a list that has no run.
    pub fn portion(&self, start: usize, bytes: usize) -> Vec<Bytes> {
        let elements = self.inlines().flat_map(|inline| inline.range(start..inline.len()));
        let within = elements.scan(0, |size, element| {
            let before = std::mem::replace(size, *size + 1 + element.name.len());
            (before < bytes).then(|| Bytes::copy_from_slice(element.name))
        });
        within.collect()
    }

    /// Adds elements of another list at its end.
    pub fn append(&mut self, portion: &[Bytes]) {
        self.insert_portion(self.len(), portion);
    }

    /// Adds elements of another list before the one at `position`.
    pub fn insert_portion(&mut self, position: usize, portion: &[Bytes]) {
        let added = self.insert(position, portion.iter().map(Bytes::as_ref));
        added.expect("they fitted the other list");
    }
}
