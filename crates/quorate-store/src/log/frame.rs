//! Frames: each is one commit, written and synced as a unit.
//!
//! A frame is a [`Header`], its [`Meta`], and then blocks. It is synced before the next is begun,
//! so only the last can be torn, and a bad one with any header after it is damage.

use std::borrow::Cow;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_protocol::record::{Fingerprint, Record};
use quorate_protocol::storage::Position;

use super::block::{self, Block};
use super::retention::{Change, Retention};
use super::segment::Segment;
use super::state::NoteChange;
use super::summary::{Entry, Summary};
use super::{append, checksum, log1};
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
    body_sum: u32,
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

/// Fills `out` with the frame that goes at `offset`, and returns its records' entries.
pub fn encode<'a>(
    out: &mut Vec<u8>,
    (name, offset, position): (Name, u64, Position),
    meta: &Meta,
    records: impl Iterator<Item = (&'a Record, Fingerprint)>,
) -> Summary {
    out.clear();
    append(out, &([0_u8; HEADER], meta));
    let (records, fingerprints): (Vec<_>, Vec<_>) = records.unzip();
    let mut summary = Summary::default();
    summary.entries.reserve_exact(records.len());
    while let done = summary.entries.len()
        && done < records.len()
    {
        let at = offset + out.len() as u64;
        let taken = block::encode(out, name.seed(at), &records[done..]);
        summary.totals.blocks += offset + out.len() as u64 - at;
        for n in done..done + taken {
            summary.push(records[n], fingerprints[n], at as u32);
        }
    }
    let (seed, (front, body)) = (name.seed(offset), out.split_at_mut(HEADER));
    let (body_length, body_sum) = (body.len() as u32, checksum(seed, body));
    let (header, sum) = front.split_at_mut(HEADER - 4);
    let fields = Header { salt: name.salt, position, body_length, body_sum };
    fields.serialize(&mut &mut *header).expect("a header has a fixed size");
    sum.copy_from_slice(&checksum(seed, header).to_le_bytes());
    summary.totals.checksums = body_sum.into();
    summary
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
}

/// Reads every whole frame in a segment's bytes.
pub fn scan(name: Name, bytes: &Bytes) -> Scan {
    let mut scan = Scan::default();
    let mut from = 0;
    while let Some((start, header)) = next_header(name, bytes, from) {
        scan.damaged |= start != scan.last.end;
        from = start + HEADER + header.body_length as usize;
        let Some((meta, found)) = decode(name, bytes, start, &header) else { continue };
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

/// Reads only a segment's first frame.
pub fn first(segment: &Segment) -> Option<Meta<'static>> {
    let read = |length| segment.read(0..length as u64, Vec::new()).ok();
    let (_, header) = next_header(segment.name, &read(HEADER)?, 0)?;
    let bytes = read(HEADER + header.body_length as usize)?.into();
    decode(segment.name, &bytes, 0, &header).map(|(meta, _)| meta)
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

fn decode(
    name: Name,
    bytes: &Bytes,
    start: usize,
    header: &Header,
) -> Option<(Meta<'static>, Summary)> {
    let end = start + HEADER + header.body_length as usize;
    let mut body = bytes.get(start + HEADER..end)?;
    (checksum(name.seed(start as u64), body) == header.body_sum).then_some(())?;
    let meta = if name.is_log1() { log1::meta(&mut body) } else { Meta::deserialize(&mut body) };
    let (meta, mut summary) = (meta.ok()?, Summary::default());
    summary.totals.checksums = header.body_sum.into();
    while !body.is_empty() {
        let at = end - body.len();
        let block = Block::open(bytes, at, name.seed(at as u64))?;
        body = body.get(block.length..)?;
        summary.totals.blocks += block.length as u64;
        for record in &block.records()? {
            summary.push(record, record.fingerprint(), at as u32);
        }
    }
    Some((meta, summary))
}
