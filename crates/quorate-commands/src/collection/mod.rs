//! A hash, list, set or sorted set while commands run on it.
//!
//! Opening one checks its stored form in one pass, and notes where each entry lies. No entry is
//! copied, and a change moves only those notes. So a run of commands decodes and encodes once.

mod format;
#[cfg(test)]
mod tests;

use std::hash::BuildHasher;
use std::ops::Range;

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use quorate_engine::envelope::Kind;
use quorate_protocol::record::MAX_VALUE;

pub(crate) use self::format::{Entry, Score, by_name};
use crate::Reply;

/// A change was not made, because the collection would not have fitted its record.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct TooLarge;

impl From<TooLarge> for Reply {
    fn from(TooLarge: TooLarge) -> Self {
        Self::too_large()
    }
}

/// The longest stored form of a kind. A list is cut into pages before it is saved, so only spans limit it.
fn largest(kind: Kind) -> usize {
    if kind == Kind::List { u32::MAX as usize - 1 } else { MAX_VALUE }
}

#[derive(Clone)]
pub(crate) struct Collection {
    arena: Arena,
    /// In the stored order.
    spans: Vec<Span>,
    /// Finds a sorted set's members by name. Other kinds have none.
    members: HashTable<Span>,
    hasher: RandomState,
    /// The stored size of the entries.
    bytes: usize,
    is_changed: bool,
}

/// Holds encoded entries: those that were stored, and then those that have been added.
#[derive(Clone)]
struct Arena {
    kind: Kind,
    stored: Bytes,
    added: Vec<u8>,
}

/// Where an entry lies in the arena.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Span {
    start: u32,
    end: u32,
}

impl Span {
    fn new(start: usize, end: usize) -> Self {
        Self { start: start as u32, end: end as u32 }
    }

    fn len(self) -> usize {
        (self.end - self.start) as usize
    }
}

impl Arena {
    /// Added entries begin one past the end of the stored ones, so that no run of spans covers both.
    fn origin(&self) -> usize {
        self.stored.len() + 1
    }

    #[inline]
    fn bytes(&self, span: Span) -> &[u8] {
        let (start, end) = (span.start as usize, span.end as usize);
        match start.checked_sub(self.origin()) {
            None => &self.stored[start..end],
            Some(start) => &self.added[start..][..span.len()],
        }
    }

    #[inline]
    fn entry(&self, span: Span) -> Entry<'_> {
        Entry::read(self.kind, &mut self.bytes(span)).expect("a span holds an entry")
    }

    fn add(&mut self, entry: Entry) -> Span {
        let start = self.origin() + self.added.len();
        entry.write(self.kind, &mut self.added);
        Span::new(start, self.origin() + self.added.len())
    }
}

impl Collection {
    /// The memory that an element takes beyond its stored form.
    pub(crate) const INDEX_BYTES: usize = size_of::<Span>();

    pub(crate) fn new(kind: Kind) -> Self {
        let arena = Arena { kind, stored: Bytes::new(), added: Vec::new() };
        let (spans, members, hasher, bytes, is_changed) = Default::default();
        Self { arena, spans, members, hasher, bytes, is_changed }
    }

    /// Returns `None` unless `stored` is what [`Self::encode`] gives for some collection of this kind.
    pub(crate) fn open(kind: Kind, stored: Bytes) -> Option<Self> {
        let mut rest = &stored[..];
        let count = format::read_header(&mut rest).filter(|_| stored.len() <= largest(kind))?;
        let mut opened = Self { bytes: rest.len(), ..Self::new(kind) };
        opened.arena.stored = stored.clone();
        opened.spans.reserve_exact(count + 1);
        if kind == Kind::SortedSet {
            opened.members = HashTable::with_capacity(count + 1);
        }
        let mut previous = None::<Entry>;
        for _ in 0..count {
            let start = stored.len() - rest.len();
            let entry = Entry::read(kind, &mut rest)?;
            let span = Span::new(start, stored.len() - rest.len());
            if kind != Kind::List
                && previous.replace(entry).is_some_and(|it| it.order(entry, kind).is_ge())
                || kind == Kind::SortedSet
                    && !(entry.has_canonical_score() && opened.index(entry.name, span))
            {
                return None;
            }
            opened.spans.push(span);
        }
        rest.is_empty().then_some(opened)
    }

    /// The stored form. A collection that is empty has none, since its key is absent.
    pub(crate) fn encode(&self) -> Option<Bytes> {
        if !self.is_changed || self.is_empty() {
            return (!self.is_empty()).then(|| self.arena.stored.clone());
        }
        let mut out = Vec::with_capacity(self.stored_size());
        self.write(&mut out);
        Some(out.into())
    }

    pub(crate) fn stored_size(&self) -> usize {
        format::header_size(self.len()) + self.bytes
    }

    /// Appends the stored form of one that is not empty.
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        format::write_header(self.len(), out);
        for run in self.spans.chunk_by(|span, next| span.end == next.start) {
            let whole = Span { start: run[0].start, end: run[run.len() - 1].end };
            out.extend_from_slice(self.arena.bytes(whole));
        }
    }

    pub(crate) fn kind(&self) -> Kind {
        self.arena.kind
    }

    pub(crate) fn len(&self) -> usize {
        self.spans.len()
    }

    /// The stored size of its entries.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The stored sizes of the entries at these positions.
    pub(crate) fn sizes(&self, positions: Range<usize>) -> impl DoubleEndedIterator<Item = usize> {
        self.spans[positions].iter().map(|span| span.len())
    }

    /// Roughly the memory that it takes.
    pub(crate) fn size(&self) -> usize {
        self.bytes + (self.spans.len() + self.members.len()) * size_of::<Span>()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    pub(crate) fn at(&self, position: usize) -> Entry<'_> {
        self.arena.entry(self.spans[position])
    }

    pub(crate) fn range(
        &self,
        positions: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = Entry<'_>> + ExactSizeIterator {
        self.spans[positions].iter().map(|span| self.arena.entry(*span))
    }

    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = Entry<'_>> + ExactSizeIterator {
        self.range(0..self.len())
    }

    /// How many entries at the front are `before`.
    pub(crate) fn count_before(&self, mut before: impl FnMut(Entry) -> bool) -> usize {
        self.spans.partition_point(|span| before(self.arena.entry(*span)))
    }

    /// A field or a member.
    pub(crate) fn get(&self, name: &[u8]) -> Option<Entry<'_>> {
        if self.kind() != Kind::SortedSet {
            return self.position(name).map(|position| self.at(position));
        }
        let is_it = |span: &Span| self.arena.entry(*span).name == name;
        self.members.find(self.hasher.hash_one(name), is_it).map(|span| self.arena.entry(*span))
    }

    /// The position of a field or a member.
    pub(crate) fn position(&self, name: &[u8]) -> Option<usize> {
        let kind = self.kind();
        let sought =
            if kind == Kind::SortedSet { self.get(name)? } else { Entry { name, value: &[] } };
        self.spans.binary_search_by(|span| self.arena.entry(*span).order(sought, kind)).ok()
    }

    /// Adds fields or members, or replaces their values. The last of a name counts. Returns how
    /// many are new.
    pub(crate) fn put<'a, V: AsRef<[u8]>>(
        &mut self,
        entries: impl IntoIterator<Item = (&'a [u8], V)>,
    ) -> Result<usize, TooLarge> {
        let (kind, given) = (self.kind(), Vec::from_iter(entries));
        let entries = given.iter().rev().map(|(name, value)| Entry { name, value: value.as_ref() });
        let mut entries = Vec::from_iter(entries);
        entries.sort_by(|first, second| by_name(first.name, second.name));
        entries.dedup_by_key(|entry| entry.name);
        let replaced = Vec::from_iter(entries.iter().filter_map(|entry| self.position(entry.name)));
        self.check_room(&entries, &replaced)?;

        let new = entries.len() - replaced.len();
        if kind == Kind::SortedSet {
            entries.sort_by(|first, second| first.order(*second, kind));
        } else if new == 0 {
            entries.iter().zip(replaced).for_each(|(entry, at)| self.overwrite(at, *entry));
            return Ok(0);
        }
        self.remove(replaced);
        // From the back, so that each span moves once.
        let mut unmoved = self.len();
        self.spans.resize(unmoved + entries.len(), Span::default());
        let spans = Vec::from_iter(entries.iter().map(|entry| self.add(*entry)));
        for (earlier, (entry, span)) in entries.iter().zip(spans).enumerate().rev() {
            let is_before = |span: &Span| self.arena.entry(*span).order(*entry, kind).is_lt();
            let position = self.spans[..unmoved].partition_point(is_before);
            self.spans.copy_within(position..unmoved, position + earlier + 1);
            (self.spans[position + earlier], unmoved) = (span, position);
        }
        Ok(new)
    }

    /// Puts elements in the place of a list's `positions`.
    pub(crate) fn splice<'a>(
        &mut self,
        positions: Range<usize>,
        elements: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<(), TooLarge> {
        let entries = Vec::from_iter(elements.into_iter().map(|name| Entry { name, value: &[] }));
        self.check_room(&entries, &Vec::from_iter(positions.clone()))?;
        positions.clone().for_each(|position| self.forget(position));
        self.arena.added.reserve(entries.iter().map(|entry| entry.size(self.kind())).sum());
        let mut spans = std::mem::take(&mut self.spans);
        spans.splice(positions, entries.iter().map(|entry| self.add(*entry)));
        self.spans = spans;
        Ok(())
    }

    /// Removes the entries at these positions, and returns how many that is.
    pub(crate) fn remove(&mut self, positions: impl IntoIterator<Item = usize>) -> usize {
        let mut positions = Vec::from_iter(positions);
        positions.sort_unstable();
        positions.dedup();
        positions.iter().for_each(|position| self.forget(*position));
        for (earlier, position) in positions.iter().enumerate() {
            let end = positions.get(earlier + 1).copied().unwrap_or(self.len());
            self.spans.copy_within(position + 1..end, position - earlier);
        }
        self.spans.truncate(self.len() - positions.len());
        positions.len()
    }

    /// Removes fields or members, and returns how many were there.
    pub(crate) fn remove_names(&mut self, names: &[Bytes]) -> usize {
        self.remove(Vec::from_iter(names.iter().filter_map(|name| self.position(name))))
    }

    /// Frees the entries that have been added and removed again, if they are many.
    pub(crate) fn compact(&mut self) {
        if self.arena.added.len() > 2 * self.bytes + MAX_VALUE / 16
            && let Some(stored) = self.encode()
        {
            *self = Self::open(self.kind(), stored).expect("it opens what it encodes");
        }
    }

    fn check_room(&self, added: &[Entry], removed: &[usize]) -> Result<(), TooLarge> {
        let more: usize = added.iter().map(|entry| entry.size(self.kind())).sum();
        let less: usize = removed.iter().map(|position| self.spans[*position].len()).sum();
        let header = format::header_size(self.len() + added.len() - removed.len());
        let fits_alone = |it: &Entry| format::header_size(1) + it.size(self.kind()) <= MAX_VALUE;
        let fits = header + self.bytes + more - less <= largest(self.kind());
        if fits && added.iter().all(fits_alone) { Ok(()) } else { Err(TooLarge) }
    }

    fn overwrite(&mut self, position: usize, entry: Entry) {
        self.forget(position);
        self.spans[position] = self.add(entry);
    }

    /// Accounts for a new entry. The caller places its span.
    fn add(&mut self, entry: Entry) -> Span {
        let span = self.arena.add(entry);
        (self.bytes, self.is_changed) = (self.bytes + span.len(), true);
        if self.kind() == Kind::SortedSet {
            let is_new = self.index(entry.name, span);
            assert!(is_new, "a member's old entry is removed first");
        }
        span
    }

    /// Accounts for the end of an entry. The caller takes its span out.
    fn forget(&mut self, position: usize) {
        let span = self.spans[position];
        (self.bytes, self.is_changed) = (self.bytes - span.len(), true);
        if self.kind() == Kind::SortedSet {
            let hash = self.hasher.hash_one(self.arena.entry(span).name);
            self.members.find_entry(hash, |it| *it == span).ok().expect("it is indexed").remove();
        }
    }

    /// Enters a sorted set's member in the table. Returns false if it is there already.
    #[inline]
    fn index(&mut self, name: &[u8], span: Span) -> bool {
        let name_of = |span: &Span| self.arena.entry(*span).name;
        let rehash = |span: &Span| self.hasher.hash_one(name_of(span));
        let slot = self.members.entry(self.hasher.hash_one(name), |it| name_of(it) == name, rehash);
        *slot.or_insert(span).get() == span
    }
}
