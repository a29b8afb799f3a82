//! Summaries: a segment's keys and fingerprints without its values.
//!
//! A sealed segment's summary follows its frames, as checksummed chunks, id lists and a [`Trailer`]. It serves
//! start-up and the feed, and can always be rebuilt from the frames.

use std::num::NonZeroU32;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::formats::ballot::{Ballot, Era, Form};
use quorate_protocol::formats::write::{DiscardTime, Header};
use quorate_protocol::record::{Fingerprint, Height, Id, Key, Namespace};
use quorate_protocol::storage::{Position, RecordRef};

use super::index::Size;
use super::{append, checksum};
use crate::name::Name;

/// How many entries share a checksum.
pub const CHUNK: usize = 256;
const ENTRY: usize = 56;
/// What each entry takes besides, in a segment that has a [`Form::Write`].
const OUTLINE: usize = 12;
/// The length of an entry that has an outline.
pub const WIDE_ENTRY: usize = ENTRY + OUTLINE;
/// An outline drops this many low bits of a counter, which is about a second.
const TICK_BITS: u32 = 20;
/// An entry's last word holds its size, then this flag, and then its generation.
const HOLE: u32 = 1 << Size::BITS;
const GENERATION_SHIFT: u32 = Size::BITS + 1;
/// An entry records any later generation as this one, and also that of any [`Form::Write`].
pub const MAX_GENERATION: u32 = u32::MAX >> GENERATION_SHIFT;
/// How many entries make a region. The last region also takes whatever lies beyond it.
const REGION: usize = 8 * CHUNK;
const LAST_REGION: usize = 127;
/// A trailer ends with its length and its checksum.
pub const TRAILER_END: u64 = 8;

/// The leading part of a ballot, whatever its form.
pub fn height(ballot: Ballot) -> Height {
    Height { generation: ballot.era.0, counter: ballot.counter }
}

/// What a summary keeps of the header of a [`Form::Write`].
#[derive(Clone, Copy)]
pub struct Outline {
    era: Era,
    /// The counter's tick, plus one. The highest stands for all later ones too.
    next_tick: NonZeroU32,
    /// The last second stands for no discard time too.
    pub discard: DiscardTime,
}

impl Outline {
    pub const NEVER: DiscardTime = DiscardTime(u32::MAX);

    fn of(Header { ballot, discard, .. }: &Header) -> Option<Self> {
        (ballot.form == Form::Write).then(|| {
            let tick = u32::try_from(ballot.counter >> TICK_BITS).unwrap_or(u32::MAX);
            let next_tick = NonZeroU32::MIN.saturating_add(tick);
            Self { era: ballot.era, next_tick, discard: discard.unwrap_or(Self::NEVER) }
        })
    }

    /// Its write's ballot or a lower one.
    pub fn lowest(&self) -> Ballot {
        Ballot::at(self.era, u64::from(self.next_tick.get() - 1) << TICK_BITS)
    }

    /// Its write's ballot or a higher one.
    pub fn highest(&self) -> Ballot {
        let counter = match self.next_tick {
            NonZeroU32::MAX => u64::MAX,
            tick => (u64::from(tick.get()) << TICK_BITS) - 1,
        };
        Ballot { counter, writer: u64::MAX, step: u64::MAX, ..self.lowest() }
    }
}

/// One record of a segment, and one position of the feed.
#[derive(Clone, Copy)]
pub struct Entry {
    pub key: Key,
    pub fingerprint: Fingerprint,
    /// Of its value, or in the format `log-1` of its block. Offsets never fall along a summary.
    pub offset: u32,
    pub generation: u32,
    pub size: Size,
    /// The record is known to be superseded, dropped or lost.
    pub is_hole: bool,
    /// A [`Form::Record`] has none.
    pub outline: Option<Outline>,
}

impl Entry {
    /// Stands for a lost record.
    pub fn hole(offset: u32) -> Self {
        Self { offset, is_hole: true, ..Self::decode(&[0; ENTRY]) }
    }

    pub fn key(&self) -> &Key {
        &self.key
    }

    /// With its outline, or zeros for none. This and the next are written out by hand, since every record pays for them.
    #[inline]
    pub fn encode(&self) -> [u8; WIDE_ENTRY] {
        let hole = u32::from(self.is_hole) * HOLE;
        let word = self.generation << GENERATION_SHIFT | hole | self.size.bits();
        let [era, next_tick, discard] =
            self.outline.map_or([0; 3], |it| [it.era.0, it.next_tick.get(), it.discard.0]);
        let mut bytes = [0; WIDE_ENTRY];
        bytes[..8].copy_from_slice(&self.key.namespace.0);
        bytes[8..24].copy_from_slice(&self.key.id.0);
        bytes[24..48].copy_from_slice(&self.fingerprint.0);
        let numbers = [self.offset, word, era, next_tick, discard].map(u32::to_le_bytes);
        bytes[48..].copy_from_slice(numbers.as_flattened());
        bytes
    }

    pub fn decode<const WIDTH: usize>(bytes: &[u8; WIDTH]) -> Self {
        fn at<const N: usize>(bytes: &[u8], start: usize) -> [u8; N] {
            *bytes[start..].first_chunk().expect("fields lie within an entry")
        }
        let number = |start| u32::from_le_bytes(at(bytes, start));
        let (word, next_tick) = (number(52), if WIDTH > ENTRY { number(60) } else { 0 });
        let outline = |next_tick| Outline {
            era: Era(number(56)),
            next_tick,
            discard: DiscardTime(number(64)),
        };
        Self {
            key: Key { namespace: Namespace(at(bytes, 0)), id: Id(at(bytes, 8)) },
            fingerprint: Fingerprint(at(bytes, 24)),
            offset: number(48),
            generation: word >> GENERATION_SHIFT,
            size: Size::from_bits(word),
            is_hole: word & HOLE != 0,
            outline: NonZeroU32::new(next_tick).map(outline),
        }
    }
}

/// The range of one namespace's ballots in a segment.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Bound {
    pub namespace: Namespace,
    pub oldest_generation: u32,
    generation: u32,
    counter: u64,
    /// Where its [id list](super::listing) starts and ends, from the end of the summary's entries.
    pub id_list: (u32, u32),
    /// A bit for each region of the segment that holds a record of it. Loading works it out anew.
    #[borsh(skip)]
    regions: [u64; 2],
    /// No current record of it has an earlier discard time. Loading works this out too.
    #[borsh(skip)]
    pub due: Option<DiscardTime>,
}

impl Bound {
    /// Notes that the segment has a record of this namespace at `ordinal`.
    pub fn place(&mut self, ordinal: usize, entry: &Entry) {
        if let Some(Outline { discard, .. }) = entry.outline {
            self.due = Some(self.due.map_or(discard, |due| due.min(discard)));
        }
        let region = (ordinal / REGION).min(LAST_REGION);
        self.regions[region / 64] |= 1 << (region % 64);
    }

    /// How many entries its regions hold, at most.
    pub fn spread(&self) -> usize {
        self.regions.iter().map(|bits| bits.count_ones() as usize * REGION).sum()
    }

    /// The first ordinal, from `ordinal` on, that may be a record of this namespace.
    pub fn next(&self, ordinal: usize) -> Option<usize> {
        let regions = u128::from(self.regions[1]) << 64 | u128::from(self.regions[0]);
        let first = (ordinal / REGION).min(LAST_REGION);
        let region = first + (regions >> first).trailing_zeros() as usize;
        (region <= LAST_REGION).then(|| ordinal.max(region * REGION))
    }

    pub fn highest(&self) -> Height {
        Height { generation: self.generation, counter: self.counter }
    }

    /// At or above the ballots of all its records that have this form or a lower one.
    pub fn ballot(&self, form: Form) -> Ballot {
        let (era, counter) = (Era(self.generation), self.counter);
        Ballot { era, form, counter, writer: u64::MAX, step: u64::MAX }
    }
}

/// What a run of frames adds up to, superseded records included.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// The sum of the frames' checksums. It tells apart two copies of a segment that grew apart.
    pub checksums: u64,
    /// The blocks' lengths.
    pub blocks: u64,
    /// The records' sizes.
    pub sizes: u64,
    /// Sorted by namespace.
    pub bounds: Vec<Bound>,
    /// The highest form of any record. It sets the width of the summary's entries.
    #[borsh(skip)]
    pub form: Form,
}

impl Totals {
    /// Where the namespace's bound is, or where it belongs.
    pub fn find(&self, namespace: Namespace) -> Result<usize, usize> {
        let number = |namespace: Namespace| u64::from_be_bytes(namespace.0);
        self.bounds.binary_search_by_key(&number(namespace), |bound| number(bound.namespace))
    }

    pub fn bound(&self, namespace: Namespace) -> Option<Bound> {
        self.find(namespace).ok().map(|at| self.bounds[at])
    }

    /// How long the id lists are.
    pub fn id_lists(&self) -> u64 {
        self.bounds.last().map_or(0, |last| last.id_list.1.into())
    }

    fn cover(&mut self, new: Bound) {
        match self.find(new.namespace) {
            Ok(at) => {
                let old = self.bounds[at];
                let oldest_generation = old.oldest_generation.min(new.oldest_generation);
                let higher = if old.highest() < new.highest() { new } else { old };
                self.bounds[at] =
                    Bound { oldest_generation, regions: old.regions, due: old.due, ..higher };
            }
            Err(at) => self.bounds.insert(at, new),
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.checksums += other.checksums;
        self.blocks += other.blocks;
        self.sizes += other.sizes;
        self.form = self.form.max(other.form);
        other.bounds.iter().for_each(|&bound| self.cover(bound));
    }

    /// Notes which regions `entries` lie in. The first has the ordinal `first`.
    pub fn place(&mut self, first: usize, entries: &[Entry]) {
        for (ordinal, entry) in (first..).zip(entries).filter(|(_, entry)| !entry.is_hole) {
            let at = self.find(entry.key.namespace).expect("a summary bounds its namespaces");
            self.bounds[at].place(ordinal, entry);
        }
    }

    /// Counts a record at `offset`, and returns its entry.
    pub fn count(&mut self, record: &RecordRef, offset: u32) -> Entry {
        let (&RecordRef { key, fingerprint, .. }, size) =
            (record, Size::of(record.ciphertext.len()));
        let (height, outline) = (height(record.header.ballot), Outline::of(&record.header));
        let generation = oldest_generation(height, outline).min(MAX_GENERATION);
        let entry = Entry { key, fingerprint, offset, generation, size, is_hole: false, outline };
        self.include(&entry, height);
        entry
    }

    /// Counts the record that has this entry and height.
    pub fn include(&mut self, entry: &Entry, height: Height) {
        let (Height { generation, counter }, namespace) = (height, entry.key.namespace);
        let oldest_generation = oldest_generation(height, entry.outline);
        self.form = self.form.max(entry.outline.map_or(Form::Record, |_| Form::Write));
        self.cover(Bound {
            namespace,
            oldest_generation,
            generation,
            counter,
            id_list: (0, 0),
            regions: [0; 2],
            due: None,
        });
        self.sizes += entry.size.bytes();
    }
}

/// A write outlives its era, so no rule for generations may drop it.
fn oldest_generation(Height { generation, .. }: Height, outline: Option<Outline>) -> u32 {
    if outline.is_some() { u32::MAX } else { generation }
}

#[derive(Default)]
pub struct Summary {
    pub entries: Vec<Entry>,
    pub totals: Totals,
}

impl Summary {
    pub fn push(&mut self, record: &RecordRef, offset: u32) {
        self.entries.push(self.totals.count(record, offset));
    }

    pub fn extend(&mut self, other: &Self) {
        self.entries.extend_from_slice(&other.entries);
        self.totals.add(&other.totals);
    }
}

/// The last bytes of a sealed segment.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Trailer {
    /// Where the frames end and the summary starts.
    pub length: u64,
    pub entries: u64,
    /// The feed's end at the time. Records superseded before it may be holes.
    pub feed_end: Position,
    pub totals: Totals,
}

impl Trailer {
    pub fn encode(&self, seed: u64) -> Vec<u8> {
        let mut out = Vec::new();
        append(&mut out, self);
        // The format `log-2` had only the lower form, and did not name it.
        if self.totals.form > Form::Record {
            append(&mut out, &self.totals.form);
        }
        let length = out.len() as u32 + TRAILER_END as u32;
        append(&mut out, &length);
        seal(&mut out, 0, seed);
        out
    }

    pub fn decode(bytes: &[u8], seed: u64) -> Option<Self> {
        let (mut rest, _length) = unseal(bytes, seed)?.split_last_chunk::<4>()?;
        let mut trailer = Self::deserialize(&mut rest).ok()?;
        if !rest.is_empty() {
            trailer.totals.form = borsh::from_slice(rest).ok()?;
        }
        Some(trailer)
    }

    /// The one that ends the bytes of the segment `name`, if it is sound.
    pub fn at_end_of(bytes: &[u8], name: Name) -> Option<Self> {
        let length = bytes.last_chunk::<{ TRAILER_END as usize }>()?.first_chunk()?;
        let start = bytes.len().checked_sub(u32::from_le_bytes(*length) as usize)?;
        Self::decode(&bytes[start..], name.seed(start as u64))
    }

    pub fn layout(&self) -> Layout {
        Layout { start: self.length, count: self.entries as usize, form: self.totals.form }
    }
}

/// Where a summary's entries lie.
#[derive(Clone, Copy)]
pub struct Layout {
    pub start: u64,
    pub count: usize,
    /// See [`Totals::form`].
    pub form: Form,
}

impl Layout {
    pub fn bytes(&self) -> u64 {
        size(self.count, self.form)
    }

    /// Where the chunks that hold `range` lie.
    pub fn chunks(&self, range: &Range<usize>) -> Range<u64> {
        let end = range.end.next_multiple_of(CHUNK).min(self.count);
        self.start + size(range.start / CHUNK * CHUNK, self.form)..self.start + size(end, self.form)
    }
}

/// The encoded size of a summary's first `entries`, in whole chunks or up to its end.
pub fn size(entries: usize, form: Form) -> u64 {
    let width = if form == Form::Record { ENTRY } else { ENTRY + OUTLINE };
    (entries * width + entries.div_ceil(CHUNK) * 4) as u64
}

/// Appends the chunks of `entries`. The first chunk's checksum starts from `seed`.
pub fn encode(out: &mut Vec<u8>, seed: u64, entries: &[Entry], form: Form) {
    let first = out.len();
    for chunk in entries.chunks(CHUNK) {
        let start = out.len();
        match form {
            Form::Record => {
                chunk.iter().for_each(|it| out.extend_from_slice(&it.encode()[..ENTRY]))
            }
            Form::Write => chunk.iter().for_each(|it| out.extend_from_slice(&it.encode())),
        }
        seal(out, start, seed.wrapping_add((start - first) as u64));
    }
}

/// Undoes [`encode`], unless a chunk is damaged.
pub fn decode(bytes: &[u8], mut seed: u64, form: Form) -> Option<Vec<Entry>> {
    const WIDE: usize = ENTRY + OUTLINE;
    let mut entries = Vec::with_capacity(bytes.len() / ENTRY);
    for chunk in bytes.chunks(size(CHUNK, form) as usize) {
        let rows = unseal(chunk, seed)?;
        match form {
            Form::Record => entries.extend(rows.as_chunks::<ENTRY>().0.iter().map(Entry::decode)),
            Form::Write => entries.extend(rows.as_chunks::<WIDE>().0.iter().map(Entry::decode)),
        }
        seed = seed.wrapping_add(chunk.len() as u64);
    }
    Some(entries)
}

pub fn seal(out: &mut Vec<u8>, start: usize, seed: u64) {
    let sum = checksum(seed, &out[start..]);
    append(out, &sum);
}

pub fn unseal(bytes: &[u8], seed: u64) -> Option<&[u8]> {
    let (body, sum) = bytes.split_last_chunk()?;
    (checksum(seed, body) == u32::from_le_bytes(*sum)).then_some(body)
}
