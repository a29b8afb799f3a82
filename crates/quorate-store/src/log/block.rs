//! Blocks: runs of records from one writer's batch.
//!
//! A block is a row of *parts*, each with its own checksum: one for each record's value, and then one
//! for all their proofs. A get therefore reads and checks only its own value. The proofs hold the
//! namespace, signer and signature once, and of each Merkle path only the lower part, where it differs
//! from the path before it.
//!
//! A part is encoded before its place in the log is known, and [`place`] then ties it there.

mod guesses;

use std::borrow::Cow;
use std::ops::Range;

use borsh::BorshDeserialize;
use bytes::Bytes;
use prefetch_index::prefetch_index;
use quorate_protocol::crypto::{Digest, PublicKey, Signature};
use quorate_protocol::formats::ballot::{Ballot, Era, Form};
use quorate_protocol::formats::batch::SignedWrite;
use quorate_protocol::formats::write::{self, LONGEST_TRAIL, Write};
use quorate_protocol::merkle::{MAX_DEPTH, Path};
use quorate_protocol::record::{Fingerprint, Id, Key, MAX_CIPHERTEXT, Namespace, Proof};
use quorate_protocol::storage::RecordRef;
use smallvec::SmallVec;

use super::index::Size;
use super::{append, log1};
use crate::name::Name;

/// Only a block of one record is longer. Reading a record with its proof copies this much.
const MAX_SHARED: usize = 4096;
/// A part's checksum and its [`Header`].
pub const PREFIX: usize = 8;
/// A value's id, and its ballot up to the step.
const FIXED: usize = 36;
/// The most that the rest of its header takes: a step, an origin, a discard time, a trail and flags.
const LONGEST_REST: usize = 8 + 30 + 5 + (1 + LONGEST_TRAIL * size_of::<Fingerprint>()) + 1;
/// The namespace, signer and signature.
const SHARED: usize = 104;
/// What the proofs take besides paths: a prefix, the shared fields, and the length of the values.
const PROOFS_FRAMING: usize = PREFIX + SHARED + 2;
/// What a path takes besides siblings.
const PATH_FRAMING: usize = 4;
/// How far ahead the encoder prefetches, and the size of a line of the processor's cache.
const AHEAD: usize = 2048;
const LINE: usize = 64;

type Sibling = [u8; 24];

/// What a part is, in 32 bits.
#[derive(Clone, Copy)]
struct Header {
    /// Of what follows the prefix.
    length: usize,
    /// Which of its block's values it is, or [`Header::PROOFS`].
    index: u8,
    /// How many bytes a [`Form::Record`]'s step takes, or [`Header::WRITE`] or [`Header::VOID`].
    step_bytes: u8,
}

const _: () = assert!(FIXED + LONGEST_REST + MAX_CIPHERTEXT < 2 * Header::LONG_LENGTH);
const _: () = assert!(MAX_SHARED / (PREFIX + FIXED) < Header::LONG as usize);

impl Header {
    const PROOFS: u8 = 127;
    /// The length has 21 bits. A longer value is alone in its block, so its index is zero, and this
    /// stands in its place for one more bit.
    const LONG: u8 = 126;
    const LONG_LENGTH: usize = 1 << 21;
    /// The value is a [`Form::Write`]. The form is kept here since a writer can choose every bit of a ballot.
    const WRITE: u8 = 9;
    /// The value was superseded before it was written, and is no record of the log.
    const VOID: u8 = 15;

    fn encode(self) -> [u8; 4] {
        let Self { length, index, step_bytes } = self;
        let excess = length.checked_sub(Self::LONG_LENGTH);
        let (length, index) = excess.map_or((length, index), |excess| (excess, Self::LONG));
        (length as u32 | u32::from(index) << 21 | u32::from(step_bytes) << 28).to_le_bytes()
    }

    /// The header of the part that `bytes` start with. Its checksum is not checked.
    #[inline]
    fn of(bytes: &[u8]) -> Option<Self> {
        let word = u32::from_le_bytes(*bytes.get(4..)?.first_chunk()?);
        let (length, index) = match (word as usize % Self::LONG_LENGTH, (word >> 21) as u8 % 128) {
            (excess, Self::LONG) => (Self::LONG_LENGTH + excess, 0),
            short => short,
        };
        Some(Self { length, index, step_bytes: (word >> 28) as u8 })
    }
}

/// Fills in the prefix of a whole `part`.
fn seal(part: &mut [u8], index: u8, step_bytes: u8) {
    let header = Header { length: part.len() - PREFIX, index, step_bytes };
    part[4..PREFIX].copy_from_slice(&header.encode());
    add_checksum(part);
}

/// Fills in the checksum of a whole `part` that has its header.
#[inline]
fn add_checksum(part: &mut [u8]) {
    let sum = crc32fast::hash(&part[4..]);
    part[..4].copy_from_slice(&sum.to_le_bytes());
}

/// Mixes `seed` into the checksum of the part that `bytes` start with, and returns that checksum.
pub fn place(bytes: &mut [u8], seed: u64) -> [u8; 4] {
    let sum = bytes.first_chunk_mut().expect("a part starts with its checksum");
    *sum = (u32::from_le_bytes(*sum) ^ seed as u32).to_le_bytes();
    *sum
}

/// Takes the value that `bytes` start with out of its block, before it is placed.
pub fn void(bytes: &mut [u8]) {
    let Header { length, index, .. } = Header::of(bytes).expect("a part starts with its prefix");
    bytes[..PREFIX + length].fill(0);
    seal(&mut bytes[..PREFIX + length], index, Header::VOID);
}

/// A placed part that holds `contents`, and which readers of records pass over as they do a void value.
pub fn aside(contents: &[u8], seed: u64) -> Vec<u8> {
    let mut part = [&[0; PREFIX], contents].concat();
    seal(&mut part, 0, Header::VOID);
    place(&mut part, seed);
    part
}

/// The contents of the [`aside`] that `bytes` start with, unless it is damaged or another part.
pub fn read_aside(bytes: &[u8], seed: u64) -> Option<&[u8]> {
    unseal(bytes, seed).filter(|(header, _)| header.step_bytes == Header::VOID).map(|it| it.1)
}

/// The header and contents of the part that `bytes` start with, unless it is damaged.
#[inline]
fn unseal(bytes: &[u8], seed: u64) -> Option<(Header, &[u8])> {
    let (header, (sum, rest)) = (Header::of(bytes)?, bytes.split_first_chunk()?);
    let checked = rest.get(..4 + header.length)?;
    let is_sound = crc32fast::hash(checked) ^ seed as u32 == u32::from_le_bytes(*sum);
    is_sound.then_some((header, &checked[4..]))
}

/// Takes `N` bytes off the front of `bytes`.
#[inline]
pub fn take<'a, const N: usize>(bytes: &mut &'a [u8]) -> Option<&'a [u8; N]> {
    bytes.split_off(..N)?.first_chunk()
}

/// The most that the value of a record of this size takes, if it has this form or a lower one.
fn value_bytes(size: Size, form: Form) -> u64 {
    let rest = if form == Form::Record { size_of::<u64>() } else { LONGEST_REST };
    size.bytes() - Size::of(0).bytes() + (PREFIX + FIXED + rest) as u64
}

/// How many bytes to read, to be sure of the value of such a record.
pub fn value_extent(name: Name, size: Size, form: Form) -> u64 {
    if name.is_log1() { extent(size) } else { value_bytes(size, form) }
}

/// How many bytes to read, to be sure of a record of this size with its proof, in any format.
pub fn extent(size: Size) -> u64 {
    let proof = PROOFS_FRAMING + PATH_FRAMING + MAX_DEPTH * size_of::<Sibling>();
    (value_bytes(size, Form::Write) + proof as u64).max(MAX_SHARED as u64)
}

/// Appends records to a buffer, as blocks.
#[derive(Default)]
pub struct Encoder {
    /// Where each part starts.
    pub parts: Vec<u32>,
    /// Where the open block starts, and how many values it has.
    start: usize,
    values: u8,
    /// The open block's shared fields and paths.
    proofs: Vec<u8>,
    /// Its last path, from the root downward.
    previous: SmallVec<[Sibling; MAX_DEPTH]>,
    /// The last value's header, from the step on.
    rest: Vec<u8>,
}

impl Encoder {
    /// Returns where the record's value starts.
    pub fn push(&mut self, out: &mut Vec<u8>, record: &RecordRef) -> u32 {
        let RecordRef { key, header, ciphertext, signer, signature, siblings, .. } = record;
        // A batch's ciphertexts are adjacent, and have mostly left the processor's cache. So has `out`.
        for line in (AHEAD..AHEAD + (PREFIX + FIXED + ciphertext.len()).min(AHEAD)).step_by(LINE) {
            prefetch_index(ciphertext, line);
            prefetch_index(&*out, out.len() + line);
        }
        let write::Header { ballot, inherited_origin, discard, trail, flags } = &**header;
        self.rest.clear();
        append(&mut self.rest, &ballot.step);
        let step_bytes = match ballot.form {
            Form::Record => {
                self.rest.truncate(8 - ballot.step.leading_zeros() as usize / 8);
                self.rest.len() as u8
            }
            Form::Write => {
                append(&mut self.rest, &(inherited_origin, discard, trail, flags));
                Header::WRITE
            }
        };
        let pairs = siblings.iter().rev().zip(&self.previous);
        let mut inherited = pairs.take_while(|(ours, theirs)| **ours == *theirs).count();
        let added = (PREFIX + FIXED + self.rest.len() + ciphertext.len())
            + (PATH_FRAMING + (siblings.len() - inherited) * size_of::<Sibling>());
        let fits = self.values > 0
            && out.len() - self.start + PREFIX + self.proofs.len() + 2 + added <= MAX_SHARED
            && self.proofs[..8] == key.namespace.0
            && self.proofs[8..40] == **signer
            && self.proofs[40..SHARED] == **signature;
        if !fits {
            self.close(out);
            (self.start, inherited) = (out.len(), 0);
            self.proofs.extend_from_slice(&key.namespace.0);
            self.proofs.extend_from_slice(*signer);
            self.proofs.extend_from_slice(*signature);
        }

        let (fresh, [low, high]) = (siblings.len() - inherited, record.sides.to_le_bytes());
        self.proofs.extend_from_slice(&[low, high, fresh as u8, inherited as u8]);
        self.previous.truncate(inherited);
        for &sibling in siblings[..fresh].iter().rev() {
            self.proofs.extend_from_slice(sibling);
            self.previous.push(*sibling);
        }

        let (start, mut front) = (out.len(), [0; PREFIX + FIXED]);
        let length = FIXED + self.rest.len() + ciphertext.len();
        front[4..8].copy_from_slice(&Header { length, index: self.values, step_bytes }.encode());
        front[8..24].copy_from_slice(&key.id.0);
        front[24..28].copy_from_slice(&ballot.era.0.to_le_bytes());
        front[28..36].copy_from_slice(&ballot.counter.to_le_bytes());
        front[36..44].copy_from_slice(&ballot.writer.to_le_bytes());
        out.extend_from_slice(&front);
        out.extend_from_slice(&self.rest);
        out.extend_from_slice(ciphertext);
        self.parts.push(start as u32);
        self.values += 1;
        start as u32
    }

    /// Ends the open block, if there is one.
    pub fn close(&mut self, out: &mut Vec<u8>) {
        if let values @ 1.. = std::mem::take(&mut self.values) {
            // A checksum of bytes that have only just been copied would wait for the copy.
            let (start, mut end) = (out.len(), out.len());
            for &at in self.parts.iter().rev().take(values.into()) {
                add_checksum(&mut out[at as usize..end]);
                end = at as usize;
            }
            out.extend_from_slice(&[0; PREFIX]);
            let values = u16::try_from(start - self.start).unwrap_or(u16::MAX);
            out.extend_from_slice(&values.to_le_bytes());
            out.append(&mut self.proofs);
            seal(&mut out[start..], Header::PROOFS, 0);
            self.parts.push(start as u32);
        }
    }
}

#[inline]
fn decode_value(part: Header, mut bytes: &[u8]) -> Option<(Id, write::Header, &[u8])> {
    let (id, era) = (Id(*take(&mut bytes)?), Era(u32::from_le_bytes(*take(&mut bytes)?)));
    let counter = u64::from_le_bytes(*take(&mut bytes)?);
    let writer = u64::from_le_bytes(*take(&mut bytes)?);
    let ballot = |form, step| Ballot { era, form, counter, writer, step };
    let header = match part.step_bytes {
        _ if part.index == Header::PROOFS => return None,
        length @ ..=8 => {
            let step = bytes.split_off(..usize::from(length))?;
            let step = step.iter().rev().fold(0, |step, &byte| step << 8 | u64::from(byte));
            write::Header { ballot: ballot(Form::Record, step), ..write::Header::default() }
        }
        Header::WRITE => {
            let (step, inherited_origin, discard, trail, flags) =
                BorshDeserialize::deserialize(&mut bytes).ok()?;
            let ballot = ballot(Form::Write, step);
            write::Header { ballot, inherited_origin, discard, trail, flags }
        }
        _ => return None,
    };
    Some((id, header, bytes))
}

/// A block's proofs, as far as they have been decoded.
struct Proofs<'a> {
    /// Where the block's values lie, after the one that the proofs were found from.
    values: Range<usize>,
    namespace: Namespace,
    signer: &'a [u8; 32],
    signature: &'a [u8; 64],
    rest: &'a [u8],
    /// How many paths have been decoded, and the last of them, from the root downward.
    decoded: u8,
    sides: u16,
    siblings: SmallVec<[&'a Sibling; MAX_DEPTH]>,
}

impl Proofs<'_> {
    fn decode_next(&mut self) -> Option<()> {
        let &[low, high, fresh, inherited] = take(&mut self.rest)?;
        self.siblings.truncate(inherited.into());
        for _ in 0..fresh {
            self.siblings.push(take(&mut self.rest)?);
        }
        (self.sides, self.decoded) = (u16::from_le_bytes([low, high]), self.decoded + 1);
        Some(())
    }
}

/// Reads records from some of a segment's bytes. Its calls return `None` for damage, and leave a
/// record's fingerprint for the caller to fill in. Reading in the log's order costs least.
pub struct Reader<'a> {
    name: Name,
    /// The offset that `bytes` start at.
    base: u32,
    bytes: &'a [u8],
    proofs: Option<Proofs<'a>>,
}

impl<'a> Reader<'a> {
    pub fn new(name: Name, base: u32, bytes: &'a [u8]) -> Self {
        Self { name, base, bytes, proofs: None }
    }

    fn part(&self, at: usize) -> Option<(Header, &'a [u8])> {
        unseal(self.bytes.get(at..)?, self.name.seed(u64::from(self.base) + at as u64))
    }

    /// The header and ciphertext of `key`, whose record is at `offset`.
    pub fn value(&mut self, key: &Key, offset: u32) -> Option<(write::Header, &'a [u8])> {
        if self.name.is_log1() {
            return self
                .record(key, offset)
                .map(|record| (record.header.into_owned(), record.ciphertext));
        }
        let (part, bytes) = self.part((offset - self.base) as usize)?;
        let (id, header, ciphertext) = decode_value(part, bytes)?;
        (id == key.id).then_some((header, ciphertext))
    }

    /// The record of `key`, which is at `offset`.
    pub fn record(&mut self, key: &Key, offset: u32) -> Option<RecordRef<'a>> {
        let at = (offset - self.base) as usize;
        if self.name.is_log1() {
            let (_, records) = log1::block(self.bytes.get(at..)?, self.name.seed(offset.into()))?;
            return records.into_iter().find(|record| record.key == *key);
        }
        self.record_at(at, self.part(at)?).filter(|record| record.key == *key)
    }

    fn record_at(&mut self, at: usize, part: (Header, &'a [u8])) -> Option<RecordRef<'a>> {
        let Header { length, index, .. } = part.0;
        let (id, header, ciphertext) = decode_value(part.0, part.1)?;
        let follows = |open: &Proofs| open.values.contains(&at) && open.decoded <= index;
        if !self.proofs.as_ref().is_some_and(follows) {
            self.proofs = self.find_proofs(at + PREFIX + length);
        }
        let proofs = self.proofs.as_mut()?;
        while proofs.decoded <= index {
            proofs.decode_next()?;
        }
        Some(RecordRef {
            key: Key { namespace: proofs.namespace, id },
            header: Cow::Owned(header),
            fingerprint: Fingerprint::ABSENT,
            ciphertext,
            signer: proofs.signer,
            signature: proofs.signature,
            sides: proofs.sides,
            siblings: proofs.siblings.iter().rev().copied().collect(),
        })
    }

    /// The proofs of the block that has a value which ends at `end`.
    fn find_proofs(&self, end: usize) -> Option<Proofs<'a>> {
        let mut at = end;
        while let header = Header::of(self.bytes.get(at..)?)?
            && header.index != Header::PROOFS
        {
            at += PREFIX + header.length;
        }
        let (_, mut rest) = self.part(at)?;
        // The values in between were not checked, and a bad length could lead to another block.
        (at - end < u16::from_le_bytes(*take(&mut rest)?).into()).then_some(())?;
        let (namespace, signer) = (Namespace(*take(&mut rest)?), take(&mut rest)?);
        let (signature, siblings) = (take(&mut rest)?, SmallVec::new());
        let values = end..at;
        Some(Proofs { values, namespace, signer, signature, rest, decoded: 0, sides: 0, siblings })
    }

    /// Calls `visit` with each record and its offset, and returns the checksums of all the parts.
    pub fn all(mut self, mut visit: impl FnMut(RecordRef<'a>, u32)) -> Option<Vec<u8>> {
        let (mut at, mut sums) = (0, Vec::new());
        while at < self.bytes.len() {
            let offset = self.base + at as u32;
            if self.name.is_log1() {
                let (length, records) =
                    log1::block(&self.bytes[at..], self.name.seed(offset.into()))?;
                records.into_iter().for_each(|record| visit(record, offset));
                at += length;
                continue;
            }
            let part @ (header, _) = self.part(at)?;
            if header.index != Header::PROOFS && header.step_bytes != Header::VOID {
                visit(self.record_at(at, part)?, offset);
            }
            sums.extend_from_slice(&self.bytes[at..at + 4]);
            at += PREFIX + header.length;
        }
        Some(sums)
    }
}

/// Copies `record`. Its ciphertext is given, so that a long one can share its buffer.
pub fn to_write(record: RecordRef, ciphertext: Bytes) -> SignedWrite {
    let siblings = record.siblings.iter().map(|&&sibling| Digest(sibling)).collect();
    let (signer, signature) = (PublicKey(*record.signer), Signature(*record.signature));
    let proof = Proof { signer, signature, path: Path { sides: record.sides, siblings } };
    SignedWrite { write: Write { header: record.header.into_owned(), ciphertext }, proof }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const NAME: Name = Name { number: 0, first: 0, salt: 7, store: Some(1) };

    type Stored = (Key, SignedWrite);

    /// From a batch's number, a path's siblings, a step and a ciphertext's length. One in three is a
    /// [`Form::Record`], and one has the longest header.
    fn record((n, (batch, path, step, length)): (u8, (u8, Vec<u8>, u64, usize))) -> Stored {
        let siblings = path.iter().map(|&byte| Digest([byte; 24])).collect();
        let (signer, signature) = (PublicKey([1; 32]), Signature([batch; 64]));
        let form = if n % 3 == 0 { Form::Record } else { Form::Write };
        let ballot = Ballot { era: Era(u32::MAX), form, counter: u64::MAX, writer: 5, step };
        let mut header = write::Header { ballot, ..write::Header::default() };
        if n % 3 == 2 {
            header.inherited_origin = Some(Ballot::ZERO);
            header.discard = Some(write::DiscardTime(n.into()));
            header.trail = [Fingerprint([n; 24]); LONGEST_TRAIL].into_iter().collect();
            header.flags = borsh::from_slice(&[n % 4]).unwrap();
        }
        let proof = Proof { signer, signature, path: Path { sides: n.into(), siblings } };
        let write = Write { header, ciphertext: vec![n; length].into() };
        (Key { namespace: Namespace([2; 8]), id: Id([n; 16]) }, SignedWrite { write, proof })
    }

    /// Returns the bytes, and each record's offset. Every fifth is made void.
    fn encode(records: &[Stored]) -> (Vec<u8>, Vec<u32>) {
        let (mut encoder, mut out) = (Encoder::default(), Vec::new());
        let push = |(key, SignedWrite { write, proof }): &Stored| {
            let (header, unknown) = (Cow::Borrowed(&write.header), Fingerprint::ABSENT);
            encoder.push(
                &mut out,
                &RecordRef::with_proof(*key, header, unknown, &write.ciphertext, proof),
            )
        };
        let offsets = Vec::from_iter(records.iter().map(push));
        encoder.close(&mut out);
        offsets.iter().skip(4).step_by(5).for_each(|&at| void(&mut out[at as usize..]));
        for at in encoder.parts {
            place(&mut out[at as usize..], NAME.seed(at.into()));
        }
        (out, offsets)
    }

    fn owned(record: RecordRef) -> Stored {
        let ciphertext = Bytes::copy_from_slice(record.ciphertext);
        (record.key, to_write(record, ciphertext))
    }

    proptest! {
        #[test]
        fn a_record_is_read_whole_from_its_extent(
            parts in vec((
                prop_oneof![20 => Just(0), 1 => Just(1)],
                vec(0..2_u8, 0..=MAX_DEPTH),
                (0..64).prop_map(|shift| u64::MAX >> 1 >> shift),
                prop_oneof![9 => 0..400_usize, 1 => 3000..70_000_usize],
            ), 1..100),
        ) {
            let records = Vec::from_iter((0..).zip(parts).map(record));
            let (bytes, offsets) = encode(&records);
            let (mut listed, mut kept) = (Vec::new(), Vec::new());
            Reader::new(NAME, 0, &bytes).all(|record, at| listed.push((owned(record), at))).unwrap();
            for (n, (record, at)) in records.into_iter().zip(offsets).enumerate() {
                let (key, SignedWrite { write: Write { header, ciphertext }, .. }) = &record;
                let size = Size::of(ciphertext.len());
                let within = |extent: u64| {
                    let end = bytes.len().min(at as usize + extent as usize);
                    Reader::new(NAME, at, &bytes[at as usize..end])
                };
                let expected = (n % 5 != 4).then_some(&record);
                let found = within(extent(size)).record(key, at).map(owned);
                prop_assert_eq!(found.as_ref(), expected);
                let value = within(value_extent(NAME, size, header.ballot.form)).value(key, at);
                prop_assert_eq!(value, expected.map(|_| (header.clone(), &ciphertext[..])));
                kept.extend(expected.map(|record| (record.clone(), at)));
            }
            prop_assert_eq!(listed, kept);
        }
    }

    #[test]
    fn a_bad_length_never_leads_to_the_proofs_of_another_block() {
        let records = Vec::from_iter((0..4).map(|n| record((n, (n / 2, vec![], 0, 10)))));
        let (mut bytes, offsets) = encode(&records);
        let length = (offsets[3] - offsets[1]) as usize - PREFIX;
        let header = Header { length, index: 1, step_bytes: 0 };
        bytes[offsets[1] as usize + 4..][..4].copy_from_slice(&header.encode());
        assert!(Reader::new(NAME, 0, &bytes).record(&records[0].0, 0).is_none());
    }
}
