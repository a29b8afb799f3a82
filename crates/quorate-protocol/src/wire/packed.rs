//! Encodings for the long lists of repair, which leave out what an item shares with the one before.
//!
//! Each list has one encoding: a decoder refuses an item that could have shared more.

use std::io::{Error, ErrorKind, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::MAX_FETCH;
use crate::crypto::Digest;
use crate::merkle::{MAX_DEPTH, Path};
use crate::record::{Id, Key, Namespace, Proof, Record};

fn require(holds: bool, what: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::new(ErrorKind::InvalidData, what)) }
}

/// Writes each run of keys of one namespace as the namespace and their ids.
pub(super) fn write_keys(keys: &[Key], writer: &mut impl Write) -> Result<()> {
    let runs = keys.chunk_by(|a, b| a.namespace == b.namespace);
    let run = |run: &[Key]| (run[0].namespace, run.iter().map(|key| key.id).collect::<Vec<_>>());
    runs.map(run).collect::<Vec<_>>().serialize(writer)
}

pub(super) fn read_keys(reader: &mut impl Read) -> Result<Vec<Key>> {
    let mut keys: Vec<Key> = Vec::new();
    for _ in 0..u32::deserialize_reader(reader)? {
        let (namespace, ids) = <(Namespace, Vec<Id>)>::deserialize_reader(reader)?;
        let is_new = keys.last().is_none_or(|last| last.namespace != namespace);
        require(is_new && !ids.is_empty(), "a run of keys is empty or split")?;
        keys.extend(ids.into_iter().map(|id| Key { namespace, id }));
    }
    Ok(keys)
}

/// If the two are of one batch, how many siblings at the top of their paths are the same.
fn shared(before: Option<&Record>, record: &Record) -> Option<u8> {
    let before = before.filter(|before| {
        before.writer() == record.writer() && before.proof.signature == record.proof.signature
    })?;
    let pairs =
        before.proof.path.siblings.iter().rev().zip(record.proof.path.siblings.iter().rev());
    Some(pairs.take(MAX_DEPTH).take_while(|(a, b)| a == b).count() as u8)
}

/// Writes the writer and the signature once for each run of records of one batch, and only the part
/// of a path that differs from the last.
pub(super) fn write_records(records: &[Record], writer: &mut impl Write) -> Result<()> {
    (records.len() as u32).serialize(writer)?;
    for (place, record) in records.iter().enumerate() {
        let Record { key, version, ciphertext, proof: Proof { signer, signature, path } } = record;
        let shared = shared(records[..place].last(), record);
        shared.serialize(writer)?;
        if shared.is_none() {
            (key.namespace, signer, signature).serialize(writer)?;
        }
        let own = &path.siblings[..path.siblings.len() - usize::from(shared.unwrap_or(0))];
        (key.id, version, ciphertext, path.sides, own).serialize(writer)?;
    }
    Ok(())
}

pub(super) fn read_records(reader: &mut impl Read) -> Result<Vec<Record>> {
    let count = u32::deserialize_reader(reader)? as usize;
    // A record may be ten times as long in memory as here, so the frame's limit is not enough.
    require(count <= MAX_FETCH, "too many records")?;
    let mut records: Vec<Record> = Vec::with_capacity(count);
    for _ in 0..count {
        let (claimed, before) = (Option::<u8>::deserialize_reader(reader)?, records.last());
        let (namespace, signer, signature) = match before.filter(|_| claimed.is_some()) {
            Some(Record { key, proof, .. }) => (key.namespace, proof.signer, proof.signature),
            None => BorshDeserialize::deserialize_reader(reader)?,
        };
        let (id, version, ciphertext, sides) = BorshDeserialize::deserialize_reader(reader)?;
        let mut siblings = Vec::<Digest>::deserialize_reader(reader)?;
        let above = before.map_or(&[][..], |before| &before.proof.path.siblings);
        siblings.extend(&above[above.len().saturating_sub(claimed.unwrap_or(0).into())..]);
        let proof = Proof { signer, signature, path: Path { sides, siblings } };
        let record = Record { key: Key { namespace, id }, version, ciphertext, proof };
        require(shared(before, &record) == claimed, "a record misstates what it shares")?;
        records.push(record);
    }
    Ok(records)
}
