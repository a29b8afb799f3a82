//! Blocks: runs of records from one writer's batch, under one checksum.
//!
//! A block holds the namespace, signer and signature once. Each record holds only the lower part of
//! its Merkle path, where it differs from that of the record before it.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_protocol::crypto::{Digest, PublicKey, Signature};
use quorate_protocol::merkle::{MAX_DEPTH, Path};
use quorate_protocol::record::{Id, Key, Namespace, Proof, Record, Version};

use super::checksum;
use super::index::Size;

/// Only a block of one record is longer. Reading a record copies this much.
pub const MAX_SHARED: usize = 2048;
/// The checksum and the length.
const PREFIX: usize = 8;
/// The encoded size of a [`Header`].
const HEADER: usize = 52;

type Shared = (Namespace, PublicKey, Signature);

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    id: Id,
    version: Version,
    sides: u16,
    /// How many siblings follow.
    fresh: u8,
    /// How many more come from the top of the previous path.
    inherited: u8,
    ciphertext: u32,
}

fn shared(record: &Record) -> Shared {
    (record.key.namespace, record.proof.signer, record.proof.signature)
}

/// How many bytes to read, to be sure of the block that holds a record of this size.
pub fn extent(size: Size) -> u64 {
    let framing = PREFIX + size_of::<Shared>() + HEADER + MAX_DEPTH * size_of::<Digest>();
    (size.bytes() - Size::of(0).bytes() + framing as u64).max(MAX_SHARED as u64)
}

/// Appends a block of the first few `records`, of which there must be one. Returns how many it
/// took.
pub fn encode(out: &mut Vec<u8>, seed: u64, records: &[&Record]) -> usize {
    let (start, common) = (out.len(), shared(records[0]));
    super::append(out, &([0_u8; PREFIX], common));
    let (mut taken, mut previous) = (0, &[][..]);
    for record in records {
        let Path { sides, siblings } = &record.proof.path;
        let pairs = siblings.iter().rev().zip(previous.iter().rev());
        let inherited = pairs.take_while(|(ours, theirs)| ours == theirs).count();
        let fresh = &siblings[..siblings.len() - inherited];
        let length = out.len() - start + HEADER + size_of_val(fresh) + record.ciphertext.len();
        if taken > 0 && (length > MAX_SHARED || shared(record) != common) {
            break;
        }
        let header = Header {
            id: record.key.id,
            version: record.version,
            sides: *sides,
            fresh: fresh.len() as u8,
            inherited: inherited as u8,
            ciphertext: record.ciphertext.len() as u32,
        };
        super::append(out, &header);
        fresh.iter().for_each(|sibling| out.extend_from_slice(&sibling.0));
        out.extend_from_slice(&record.ciphertext);
        (taken, previous) = (taken + 1, siblings);
    }
    let block = &mut out[start..];
    let length = block.len();
    block[4..PREFIX].copy_from_slice(&(length as u32).to_le_bytes());
    let sum = checksum(seed, &block[4..]);
    block[..4].copy_from_slice(&sum.to_le_bytes());
    taken
}

/// The length, shared fields and records of the block that `bytes` start with, unless it is damaged.
fn unseal(bytes: &[u8], seed: u64) -> Option<(usize, Shared, &[u8])> {
    let (sum, length) = <(u32, u32)>::deserialize(&mut &*bytes).ok()?;
    let length = length as usize;
    let mut rest = bytes.get(PREFIX..length)?;
    (checksum(seed, &bytes[4..length]) == sum).then_some(())?;
    Some((length, Shared::deserialize(&mut rest).ok()?, rest))
}

/// Takes a record off the front of `rest`: its header, its fresh siblings and its ciphertext.
#[inline]
fn split<'a>(rest: &mut &'a [u8]) -> Option<(Header, &'a [u8], &'a [u8])> {
    let header = Header::deserialize(&mut rest.split_off(..HEADER)?).ok()?;
    let fresh = rest.split_off(..usize::from(header.fresh) * size_of::<Digest>())?;
    let ciphertext = rest.split_off(..header.ciphertext as usize)?;
    Some((header, fresh, ciphertext))
}

/// The version and ciphertext of `key` in the block that `bytes` start with, unless it is damaged.
pub fn value<'a>(bytes: &'a [u8], seed: u64, key: &Key) -> Option<(Version, &'a [u8])> {
    let (_, _, mut rest) =
        unseal(bytes, seed).filter(|(_, shared, _)| shared.0 == key.namespace)?;
    let (header, _, ciphertext) =
        std::iter::from_fn(|| split(&mut rest)).find(|(header, ..)| header.id == key.id)?;
    Some((header.version, ciphertext))
}

/// Walks through a block whose checksum holds.
pub struct Block<'a> {
    pub length: usize,
    /// Holds the block. Records share it, and don't copy their ciphertexts.
    source: &'a Bytes,
    shared: Shared,
    rest: &'a [u8],
    /// The last path read, from the root downward.
    siblings: [&'a [u8]; MAX_DEPTH],
}

impl<'a> Block<'a> {
    /// The block at `start`, unless it is damaged.
    pub fn open(source: &'a Bytes, start: usize, seed: u64) -> Option<Self> {
        let (length, shared, rest) = unseal(source.get(start..)?, seed)?;
        Some(Self { length, source, shared, rest, siblings: [&[]; MAX_DEPTH] })
    }

    fn step(&mut self) -> Option<(Header, &'a [u8])> {
        let (header, fresh, ciphertext) = split(&mut self.rest)?;
        let below = self.siblings.get_mut(header.inherited.into()..)?;
        let places = below.get_mut(..header.fresh.into())?.iter_mut().rev();
        places.zip(fresh.chunks_exact(size_of::<Digest>())).for_each(|(place, new)| *place = new);
        Some((header, ciphertext))
    }

    /// The record that [`Block::step`] just returned.
    fn build(&self, header: &Header, ciphertext: &[u8]) -> Option<Record> {
        let (namespace, signer, signature) = self.shared;
        let depth = usize::from(header.inherited + header.fresh);
        let mut siblings = Vec::with_capacity(depth);
        for sibling in self.siblings[..depth].iter().rev() {
            siblings.push(Digest(*sibling.first_chunk()?));
        }
        Some(Record {
            key: Key { namespace, id: header.id },
            version: header.version,
            ciphertext: self.source.slice_ref(ciphertext),
            proof: Proof { signer, signature, path: Path { sides: header.sides, siblings } },
        })
    }

    /// Skips ahead to the record of `key`.
    pub fn seek(&mut self, key: &Key) -> Option<Record> {
        loop {
            let (header, ciphertext) = self.step()?;
            if header.id == key.id && self.shared.0 == key.namespace {
                return self.build(&header, ciphertext);
            }
        }
    }

    /// Every record.
    pub fn records(mut self) -> Option<Vec<Record>> {
        let mut records = Vec::new();
        while records.is_empty() || !self.rest.is_empty() {
            let (header, ciphertext) = self.step()?;
            records.push(self.build(&header, ciphertext)?);
        }
        Some(records)
    }
}
