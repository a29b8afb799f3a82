//! Summaries: a segment's keys and fingerprints without its values.
//!
//! A sealed segment's summary follows its frames, as checksummed chunks, id lists and a [`Trailer`]. It serves
//! start-up and the feed, and can always be rebuilt from the frames.

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::record::{Fingerprint, Height, Id, Key, Namespace};
use quorate_protocol::storage::{Position, RecordRef};

use super::index::Size;
use super::{append, checksum};

/// How many entries share a checksum.
pub const CHUNK: usize = 256;
const ENTRY: usize = 56;
/// An entry's last word holds its size, then this flag, and then its generation.
const HOLE: u32 = 1 << Size::BITS;
const GENERATION_SHIFT: u32 = Size::BITS + 1;
/// An entry records any later generation as this one.
pub const MAX_GENERATION: u32 = u32::MAX >> GENERATION_SHIFT;
/// How many entries make a region. The last region also takes whatever lies beyond it.
const REGION: usize = 8 * CHUNK;
const LAST_REGION: usize = 127;
/// A trailer ends with its length and its checksum.
pub const TRAILER_END: u64 = 8;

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
}

impl Entry {
    /// Stands for a lost record.
    pub fn hole(offset: u32) -> Self {
        Self { offset, is_hole: true, ..Self::decode(&[0; ENTRY]) }
    }

    pub fn key(&self) -> &Key {
        &self.key
    }

    fn encode(&self, out: &mut Vec<u8>) {
        let hole = u32::from(self.is_hole) * HOLE;
        let word = self.generation << GENERATION_SHIFT | hole | self.size.bits();
        append(out, &(self.key, self.fingerprint, self.offset, word));
    }

    /// Written out by hand because start-up decodes one for every record.
    fn decode(bytes: &[u8; ENTRY]) -> Self {
        fn at<const N: usize>(bytes: &[u8; ENTRY], start: usize) -> [u8; N] {
            *bytes[start..].first_chunk().expect("fields lie within an entry")
        }
        let word = u32::from_le_bytes(at(bytes, 52));
        Self {
            key: Key { namespace: Namespace(at(bytes, 0)), id: Id(at(bytes, 8)) },
            fingerprint: Fingerprint(at(bytes, 24)),
            offset: u32::from_le_bytes(at(bytes, 48)),
            generation: word >> GENERATION_SHIFT,
            size: Size::from_bits(word),
            is_hole: word & HOLE != 0,
        }
    }
}

/// The range of one namespace's versions in a segment.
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
}

impl Bound {
    /// Notes that the segment has a record of this namespace at `ordinal`.
    pub fn place(&mut self, ordinal: usize) {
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

    fn cover(&mut self, new: Bound) {
        match self.find(new.namespace) {
            Ok(at) => {
                let old = self.bounds[at];
                let oldest_generation = old.oldest_generation.min(new.oldest_generation);
                let higher = if old.highest() < new.highest() { new } else { old };
                self.bounds[at] = Bound { oldest_generation, regions: old.regions, ..higher };
            }
            Err(at) => self.bounds.insert(at, new),
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.checksums += other.checksums;
        self.blocks += other.blocks;
        self.sizes += other.sizes;
        other.bounds.iter().for_each(|&bound| self.cover(bound));
    }

    /// Notes which regions `entries` lie in. The first has the ordinal `first`.
    pub fn place(&mut self, first: usize, entries: &[Entry]) {
        for (ordinal, entry) in (first..).zip(entries).filter(|(_, entry)| !entry.is_hole) {
            let at = self.find(entry.key.namespace).expect("a summary bounds its namespaces");
            self.bounds[at].place(ordinal);
        }
    }

    /// Counts a record at `offset`, and returns its entry.
    pub fn count(&mut self, record: &RecordRef, offset: u32) -> Entry {
        let (&RecordRef { key, fingerprint, .. }, size) =
            (record, Size::of(record.ciphertext.len()));
        let Height { generation, counter } = record.version.height();
        let (namespace, oldest_generation) = (key.namespace, generation);
        self.cover(Bound {
            namespace,
            oldest_generation,
            generation,
            counter,
            id_list: (0, 0),
            regions: [0; 2],
        });
        self.sizes += size.bytes();
        let generation = generation.min(MAX_GENERATION);
        Entry { key, fingerprint, offset, generation, size, is_hole: false }
    }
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
        let length = out.len() as u32 + TRAILER_END as u32;
        append(&mut out, &length);
        seal(&mut out, 0, seed);
        out
    }

    pub fn decode(bytes: &[u8], seed: u64) -> Option<Self> {
        borsh::from_slice(unseal(bytes, seed)?).ok().map(|(trailer, _length): (_, u32)| trailer)
    }
}

/// The encoded size of a summary's first `entries`, in whole chunks or up to its end.
pub fn size(entries: usize) -> u64 {
    (entries * ENTRY + entries.div_ceil(CHUNK) * 4) as u64
}

/// Appends the chunks of `entries`. The first chunk's checksum starts from `seed`.
pub fn encode(out: &mut Vec<u8>, seed: u64, entries: &[Entry]) {
    let first = out.len();
    for chunk in entries.chunks(CHUNK) {
        let start = out.len();
        chunk.iter().for_each(|entry| entry.encode(out));
        seal(out, start, seed.wrapping_add((start - first) as u64));
    }
}

/// Undoes [`encode`], unless a chunk is damaged.
pub fn decode(bytes: &[u8], mut seed: u64) -> Option<Vec<Entry>> {
    let mut entries = Vec::with_capacity(bytes.len() / ENTRY);
    for chunk in bytes.chunks(size(CHUNK) as usize) {
        entries.extend(unseal(chunk, seed)?.as_chunks().0.iter().map(Entry::decode));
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
