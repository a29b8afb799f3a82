//! Summaries: a segment's keys and fingerprints without its values.
//!
//! A sealed segment's summary follows its frames, as checksummed chunks and a [`Trailer`]. It serves
//! start-up and the feed, and can always be rebuilt from the frames.

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::record::{Fingerprint, Height, Id, Key, Namespace, Record};
use quorate_protocol::storage::Position;

use super::{append, checksum};

/// How many entries share a checksum.
pub const CHUNK: usize = 256;
const ENTRY: usize = 44;
pub const TRAILER: usize = 24 + BOUNDS * 12 + 4;
pub const BOUNDS: usize = 16;

/// One record of a segment, and one position of the feed.
#[derive(Clone, Copy)]
pub struct Entry {
    pub key: Key,
    pub fingerprint: Fingerprint,
    /// Of its block. Offsets never fall along a summary.
    pub offset: u32,
    /// Zero if the record is known to be superseded or lost.
    pub weight: u32,
}

impl Entry {
    pub fn hole(offset: u32) -> Self {
        let key = Key { namespace: Namespace([0; 8]), id: Id([0; 16]) };
        Self { key, fingerprint: Fingerprint([0; 12]), offset, weight: 0 }
    }

    pub fn key(&self) -> &Key {
        &self.key
    }

    pub fn is_hole(&self) -> bool {
        self.weight == 0
    }

    /// Written out by hand because start-up decodes one for every record.
    fn decode(bytes: &[u8; ENTRY]) -> Self {
        fn at<const N: usize>(bytes: &[u8; ENTRY], start: usize) -> [u8; N] {
            *bytes[start..].first_chunk().expect("fields lie within an entry")
        }
        Self {
            key: Key { namespace: Namespace(at(bytes, 0)), id: Id(at(bytes, 8)) },
            fingerprint: Fingerprint(at(bytes, 24)),
            offset: u32::from_le_bytes(at(bytes, 36)),
            weight: u32::from_le_bytes(at(bytes, 40)),
        }
    }
}

/// The greatest heights in a segment. Namespaces are spread over several, since one that has
/// rotated its key more often, or has a fast clock, would otherwise spoil the bound for all.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Bounds([Height; BOUNDS]);

impl Bounds {
    pub fn class(namespace: Namespace) -> usize {
        usize::from(namespace.0[0]) % BOUNDS
    }

    pub fn of(&self, namespace: Namespace) -> Height {
        self.0[Self::class(namespace)]
    }

    pub fn cover(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| *ours = theirs.max(*ours));
    }
}

#[derive(Default)]
pub struct Summary {
    pub entries: Vec<Entry>,
    pub bounds: Bounds,
}

impl Summary {
    pub fn push(&mut self, record: &Record, fingerprint: Fingerprint, offset: u32, weight: u32) {
        self.entries.push(Entry { key: record.key, fingerprint, offset, weight });
        let bound = &mut self.bounds.0[Bounds::class(record.key.namespace)];
        *bound = record.version.height().max(*bound);
    }

    pub fn extend(&mut self, other: &Self) {
        self.entries.extend_from_slice(&other.entries);
        self.bounds.cover(&other.bounds);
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
    pub bounds: Bounds,
}

impl Trailer {
    pub fn encode(&self, out: &mut Vec<u8>, seed: u64) {
        let start = out.len();
        append(out, self);
        seal(out, start, seed);
    }

    pub fn decode(bytes: &[u8], seed: u64) -> Option<Self> {
        borsh::from_slice(unseal(bytes, seed)?).ok()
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
        for entry in chunk {
            append(out, &(entry.key, entry.fingerprint, entry.offset, entry.weight));
        }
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

fn seal(out: &mut Vec<u8>, start: usize, seed: u64) {
    let sum = checksum(seed, &out[start..]);
    append(out, &sum);
}

fn unseal(bytes: &[u8], seed: u64) -> Option<&[u8]> {
    let (body, sum) = bytes.split_last_chunk()?;
    (checksum(seed, body) == u32::from_le_bytes(*sum)).then_some(body)
}
