//! Frames: each is one commit, written and synced as a unit.
//!
//! A frame is a [`Header`], its [`Meta`] with a [parity](meta_parity), and blocks with [theirs](parity). It is synced before the next is begun,
//! so only the last can be torn, and a bad one with any header after it is damage.

use std::borrow::Cow;
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::crypto::{Digest, HashDomain};
use quorate_protocol::record::Height;
use quorate_protocol::storage::{Position, RecordRef};

use super::block::{self, Encoder, Reader};
use super::marks;
use super::retention::{Change, Retention};
use super::segment::{Segment, if_sound};
use super::state::NoteChange;
use super::summary::{Entry, Summary, Totals, height};
use super::{append, checksum, log1, meta_parity, parity};
use crate::name::Name;

/// The encoded size of a [`Header`] and its checksum.
const HEADER: usize = 28;

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    /// The segment's. No client knows it, so none can plant a header in a value.
    salt: u64,
    /// Of the first record.
    position: Position,
    body_length: u32,
    /// Covers the [`Meta`] and the checksums of the blocks' parts. In `log-1`, it covers all the body.
    body_sum: u32,
}

impl Header {
    /// With its checksum, for the frame at `offset`.
    fn encode(&self, name: Name, offset: u64) -> [u8; HEADER] {
        let mut bytes = [0; HEADER];
        let (fields, sum) = bytes.split_at_mut(HEADER - 4);
        self.serialize(&mut &mut *fields).expect("a header has a fixed size");
        sum.copy_from_slice(&checksum(name.seed(offset), fields).to_le_bytes());
        bytes
    }
}

/// What a frame holds besides records.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Meta<'a> {
    /// In the first frame of every segment, and no other. That frame sets every note.
    pub checkpoint: Option<Checkpoint>,
    /// The number of a segment that is about to be removed.
    pub retired: Option<u64>,
    pub notes: Cow<'a, [NoteChange]>,
    pub rules: Change,
    /// It follows the rest unless it is empty, as it always was in the format `log-2`.
    #[borsh(skip)]
    pub marks: marks::Change,
}

/// What a segment follows.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// How many keys to make room for when loading.
    pub keys: u64,
    /// Every older segment of the log, so that a missing, short or swapped one is noticed.
    pub sealed: Vec<Seal>,
    /// The number and salt of each retired segment whose file may not be gone yet.
    pub retired: Vec<(u64, u64)>,
    pub retention: Retention,
}

/// Identifies a sealed segment and its contents.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    pub number: u64,
    pub salt: u64,
    /// Where its frames end.
    pub length: u64,
    /// The sum of its frames' checksums.
    pub checksums: u64,
}

/// A frame in the making. It is built before its place in the log is known, and its buffers are reused.
#[derive(Default)]
pub struct Frame {
    pub bytes: Vec<u8>,
    pub summary: Summary,
    /// One for each of the summary's entries.
    heights: Vec<Height>,
    meta_end: usize,
    encoder: Encoder,
}

impl Frame {
    /// Starts afresh.
    pub fn begin(&mut self, meta: &Meta) {
        self.encoder.close(&mut self.bytes);
        self.encoder.parts.clear();
        self.bytes.clear();
        self.summary.entries.clear();
        self.heights.clear();
        self.summary.totals = Totals::default();
        append(&mut self.bytes, &([0_u8; HEADER], 0_u32, meta));
        self.end_meta(self.bytes.len());
        self.bytes.resize(self.blocks_start(), 0);
        self.add_marks(&meta.marks);
    }

    fn end_meta(&mut self, end: usize) {
        self.meta_end = end;
        self.bytes[HEADER..][..4].copy_from_slice(&((end - HEADER - 4) as u32).to_le_bytes());
    }

    fn blocks_start(&self) -> usize {
        self.meta_end + meta_parity::length(self.meta_end - HEADER)
    }

    /// Adds the marks to a [`Meta`] that was begun with none. Any records make way.
    pub fn add_marks(&mut self, marks: &marks::Change) {
        if marks.is_empty() {
            return;
        }
        self.encoder.close(&mut self.bytes);
        let mut added = Vec::new();
        append(&mut added, marks);
        let old = self.meta_end..self.blocks_start();
        self.end_meta(old.start + added.len());
        added.resize(self.blocks_start() - old.start, 0);
        let shift = (added.len() - old.len()) as u32;
        let offsets = self.summary.entries.iter_mut().map(|entry| &mut entry.offset);
        offsets.chain(&mut self.encoder.parts).for_each(|offset| *offset += shift);
        self.bytes.splice(old, added);
    }

    pub fn push(&mut self, record: &RecordRef) {
        let at = self.encoder.push(&mut self.bytes, record);
        self.summary.push(record, at);
        self.heights.push(height(record.header.ballot));
    }

    /// Takes back those records, in the order pushed, for which `keep` is false.
    pub fn retain(&mut self, keep: impl Iterator<Item = bool>) {
        let (entries, mut kept) = (&mut self.summary.entries, 0);
        for (n, keep) in keep.enumerate() {
            if !keep {
                block::void(&mut self.bytes[entries[n].offset as usize..]);
            } else if kept < n {
                entries[kept] = entries[n];
                self.heights[kept] = self.heights[n];
            }
            kept += usize::from(keep);
        }
        entries.truncate(kept);
        self.heights.truncate(kept);
    }

    /// Finishes it as the frame at `offset`, whose first record has `position`.
    pub fn place(&mut self, name: Name, offset: u64, position: Position) {
        self.encoder.close(&mut self.bytes);
        self.summary.entries.iter_mut().for_each(|entry| entry.offset += offset as u32);
        let seed = name.seed(offset + self.meta_end as u64);
        let parity = meta_parity::encode(&self.bytes[HEADER..self.meta_end], seed);
        self.bytes[self.meta_end..][..parity.len()].copy_from_slice(&parity);
        let mut sums = Vec::with_capacity(4 * (self.encoder.parts.len() + 2));
        sums.extend_from_slice(&parity[..4]);
        for &at in &self.encoder.parts {
            sums.extend(block::place(
                &mut self.bytes[at as usize..],
                name.seed(offset + u64::from(at)),
            ));
        }
        if !self.summary.entries.is_empty() {
            let seed = name.seed(offset + self.bytes.len() as u64);
            let rows = self.summary.entries.iter().copied().zip(self.heights.iter().copied());
            let parity = parity::encode(&self.bytes[HEADER..self.meta_end], rows, seed);
            sums.extend_from_slice(&parity[..4]);
            self.bytes.extend(parity);
        }
        let (seed, body_length) = (name.seed(offset), (self.bytes.len() - HEADER) as u32);
        let body_sum = body_sum(seed, &self.bytes[HEADER..self.meta_end], &sums);
        let header = Header { salt: name.salt, position, body_length, body_sum };
        self.bytes[..HEADER].copy_from_slice(&header.encode(name, offset));
        self.summary.totals.checksums = body_sum.into();
        self.summary.totals.blocks = (self.bytes.len() - self.blocks_start()) as u64;
    }
}

fn body_sum(seed: u64, meta: &[u8], sums: &[u8]) -> u32 {
    checksum(checksum(seed, meta).into(), sums)
}

/// Fills in the fingerprint of a record that was read from a block.
pub fn hashed(record: RecordRef<'_>) -> RecordRef<'_> {
    let digest = Digest::of(HashDomain::Ciphertext, record.ciphertext);
    RecordRef { fingerprint: record.header.fingerprint(&record.key, &digest), ..record }
}

/// What a segment's frames hold.
#[derive(Default)]
pub struct Scan {
    pub summary: Summary,
    /// Each with its frame's position.
    pub metas: Vec<(Position, Meta<'static>)>,
    /// Where the last whole frame lies.
    pub last: Range<usize>,
    /// Whether a frame before the last was bad, or the first was.
    pub damaged: bool,
    /// Whether it has taken a frame that has a bad part, so that some of its records may be unreadable.
    pub has_bad_part: bool,
}

/// Reads every whole frame in a segment's bytes, of which the first `synced` are known not to be torn.
pub fn scan(name: Name, bytes: &[u8], synced: u64) -> Scan {
    let mut scan = Scan::default();
    let mut from = 0;
    loop {
        let next = next_header(name, bytes, from);
        let gap = from..next.as_ref().map_or(synced as usize, |(start, _)| *start);
        let position = name.first + scan.summary.entries.len() as u64;
        let rebuilt = rebuild_header(name, bytes, gap, position).map(|header| (from, header));
        let Some((start, header)) = rebuilt.or(next) else { break };
        scan.damaged |= start != scan.last.end;
        from = start + HEADER + header.body_length as usize;
        let Some(body) = bytes.get(start + HEADER..from) else { continue };
        let decoded = decode(name, body, start, &header).or_else(|| {
            (from as u64 <= synced || next_header(name, bytes, from).is_some()).then_some(())?;
            let mended = meta_parity::mend(body, |at| name.seed((start + HEADER + at) as u64));
            mended.and_then(|body| decode(name, &body, start, &header)).or_else(|| {
                decode_by_parity(name, body, start, &header).inspect(|_| scan.has_bad_part = true)
            })
        });
        let Some((meta, found)) = decoded else { continue };
        // The records of a lost frame keep their positions.
        let hole = Entry::hole(scan.last.end as u32);
        scan.summary.entries.resize((header.position - name.first) as usize, hole);
        scan.summary.extend(&found);
        scan.metas.push((header.position, meta));
        scan.last = start..from;
    }
    scan.damaged |= scan.metas.is_empty();
    scan
}

/// Reads only a segment's first frame, if that is sound.
pub fn first(segment: &Segment) -> io::Result<Option<Meta<'static>>> {
    let read = |length| if_sound(segment.read(0..length as u64, Vec::new()));
    let header = read(HEADER)?.and_then(|bytes| next_header(segment.name, &bytes, 0));
    let Some((_, header)) = header else { return Ok(None) };
    let bytes = read(HEADER + header.body_length as usize)?;
    let decoded = bytes.and_then(|bytes| decode(segment.name, &bytes[HEADER..], 0, &header));
    Ok(decoded.map(|(meta, _)| meta))
}

fn next_header(name: Name, bytes: &[u8], from: usize) -> Option<(usize, Header)> {
    let salt = name.salt.to_le_bytes();
    memchr::memmem::find_iter(bytes.get(from..)?, &salt).find_map(|skipped| {
        let start = from + skipped;
        let raw = bytes.get(start..start + HEADER)?;
        let (header, sum): (Header, u32) = borsh::from_slice(raw).ok()?;
        let sound = checksum(name.seed(start as u64), &raw[..HEADER - 4]) == sum;
        (sound && header.position >= name.first).then_some((start, header))
    })
}

/// The header of a synced frame that fills `gap`, and whose body is sound. Either the stored fields or their
/// checksum must agree with it, and so vouch for the body too.
fn rebuild_header(
    name: Name,
    bytes: &[u8],
    gap: Range<usize>,
    position: Position,
) -> Option<Header> {
    let (stored, body) = bytes.get(gap.clone())?.split_first_chunk::<HEADER>()?;
    let (meta, blocks) = split_body(body).filter(|_| !name.is_log1())?;
    let sums = Reader::new(name, (gap.end - blocks.len()) as u32, blocks).all(|_, _| {})?;
    let body_sum = body_sum(name.seed(gap.start as u64), meta, &sums);
    let header = Header { salt: name.salt, position, body_length: body.len() as u32, body_sum };
    let rebuilt = header.encode(name, gap.start as u64);
    let mut parts = [0..HEADER - 4, HEADER - 4..HEADER].into_iter();
    parts.any(|part| stored[part.clone()] == rebuilt[part]).then_some(header)
}

/// A body's [`Meta`], with its length, and the rest.
fn split_body(body: &[u8]) -> Option<(&[u8], &[u8])> {
    body.split_at_checked(4 + u32::from_le_bytes(*body.first_chunk()?) as usize)
}

/// How much of the `body` of the frame at `start` its records take, if its meta has this length.
fn blocks_length(name: Name, body: &[u8], start: usize, meta: usize) -> u64 {
    let (rest, seed) = (&body[meta..], name.seed((start + HEADER + meta) as u64));
    let parity = meta_parity::decode(meta, rest, seed).map_or(0, |_| meta_parity::length(meta));
    (rest.len() - parity) as u64
}

/// Decodes the `body` of the frame at `start`.
fn decode(
    name: Name,
    body: &[u8],
    start: usize,
    header: &Header,
) -> Option<(Meta<'static>, Summary)> {
    let (seed, end) = (name.seed(start as u64), start + HEADER + body.len());
    let (mut blocks, mut summary) = (body, Summary::default());
    let meta = if name.is_log1() {
        (checksum(seed, body) == header.body_sum).then_some(())?;
        Some(log1::meta(&mut blocks).ok()?)
    } else {
        let length = u32::from_le_bytes(*block::take(&mut blocks)?);
        blocks = blocks.get(length as usize..)?;
        None
    };
    let reader = Reader::new(name, (end - blocks.len()) as u32, blocks);
    let sums = reader.all(|record, offset| summary.push(&hashed(record), offset))?;
    summary.totals.checksums = header.body_sum.into();
    summary.totals.blocks = blocks_length(name, body, start, body.len() - blocks.len());
    let meta = meta.or_else(|| {
        let bytes = &body[..body.len() - blocks.len()];
        (body_sum(seed, bytes, &sums) == header.body_sum).then_some(())?;
        decode_meta(bytes)
    })?;
    Some((meta, summary))
}

/// `bytes` start with its length.
fn decode_meta(bytes: &[u8]) -> Option<Meta<'static>> {
    let mut rest = &bytes[4..];
    let mut meta = Meta::deserialize(&mut rest).ok()?;
    if !rest.is_empty() {
        meta.marks = borsh::from_slice(rest).ok()?;
    }
    Some(meta)
}

/// Decodes a frame that has one bad part. Its summary lists the unreadable records too, as a sealed segment's does.
fn decode_by_parity(
    name: Name,
    body: &[u8],
    start: usize,
    header: &Header,
) -> Option<(Meta<'static>, Summary)> {
    let (end, (rest, stored)) = (start + HEADER + body.len(), body.split_last_chunk()?);
    let (meta, blocks) = split_body(rest)?;
    let reader = || Reader::new(name, (start + HEADER + meta.len()) as u32, blocks);
    let (mut summary, mut rows) = (Summary::default(), Vec::new());
    reader().all_but_one(|record, offset| {
        let record = hashed(record);
        rows.push((summary.totals.count(&record, offset), height(record.header.ballot)));
    })?;
    let seed = name.seed((end - parity::LENGTH) as u64);
    // If the parity is itself the bad part, the header's checksum still vouches for the rest.
    let is_rest_sound = reader().all(|_, _| {}).is_some_and(|mut sums| {
        sums.extend_from_slice(&parity::encode(meta, rows.iter().copied(), seed)[..4]);
        body_sum(name.seed(start as u64), meta, &sums) == header.body_sum
    });
    if !is_rest_sound {
        if let Some((entry, height)) = parity::missing(stored, &rows) {
            summary.totals.include(&entry, height);
            rows.insert(rows.partition_point(|(it, _)| it.offset < entry.offset), (entry, height));
        }
        (parity::encode(meta, rows.iter().copied(), seed) == stored).then_some(())?;
    }
    summary.entries.extend(rows.iter().map(|(entry, _)| entry));
    summary.totals.checksums = header.body_sum.into();
    summary.totals.blocks = blocks_length(name, body, start, meta.len());
    Some((decode_meta(meta)?, summary))
}
