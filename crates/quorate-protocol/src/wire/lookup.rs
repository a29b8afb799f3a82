//! A lookup: the first round of many gets, or of many updates, in one message.
//!
//! The request is a column of ids, and the reply a column of fingerprints in the same order. What
//! only some keys have, such as a value, is in a sparse list of *cells*.

use std::io::{Error, ErrorKind, Read, Result};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{Answer, Prepare, Reply, RequestId, Want};
use crate::proposal::Ballot;
use crate::record::{Fingerprint, Id, MAX_CIPHERTEXT, Record, Version};
use crate::time::Micros;

/// The most keys in one lookup.
pub const MAX_LOOKUP: usize = 1024;
/// With this many reads, a lookup comes from a busy client. Such a client gains more by having fewer
/// whole records sent than by sparing a rare read its third round.
pub const MANY_READS: usize = 128;

/// The part of a lookup that is the same for every member. Keys are numbered from 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lookup {
    /// The keys whose fingerprints are wanted.
    #[borsh(deserialize_with = "read_ids")]
    pub reads: Vec<Id>,
    /// How many microseconds it may wait for the writes ahead of it to commit. Its reply then shares
    /// a packet with their votes, and finds the members less often split by a write.
    pub patience: u32,
    /// If present, every read is a prepare too.
    pub prepares: Option<Prepares>,
}

/// Makes a lookup's reads the first phase of Paxos, under one ballot.
///
/// A replica gives a key's fingerprint only if it has promised the ballot and holds no open proposal
/// for the key. Otherwise it gives no answer, and the client sends that key a [`Prepare`] of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Prepares {
    /// See [`Prepare::ballot`].
    pub ballot: Ballot,
    /// See [`Prepare::turn`].
    pub turn: u32,
}

impl Prepares {
    /// The same question for one key.
    pub fn alone(self, id: Id) -> Prepare {
        Prepare { id, ballot: self.ballot, want: Want::Fingerprint, turn: self.turn, pursuit: None }
    }
}

/// A replica's answer to a lookup.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Found {
    /// One for each read: its record's, [`Fingerprint::ABSENT`] or [`Fingerprint::NO_ANSWER`].
    #[borsh(deserialize_with = "read_fingerprints")]
    pub fingerprints: Vec<Fingerprint>,
    /// By the key's number, in rising order.
    #[borsh(deserialize_with = "read_column")]
    pub cells: Vec<(u16, Cell)>,
    /// The replica's wall clock as it answered. A time has passed only if f+1 members say so.
    pub clock: Micros,
}

/// What a replica shows of one key, beyond its fingerprint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Cell {
    /// A read's value, which was asked for.
    Value { version: Version, ciphertext: Bytes },
    /// A read's whole record, which is so new that other members may lack it.
    Record(Box<Record>),
    /// A read's value is on the disk or does not fit, and follows under its [`follow_up`] id.
    Deferred,
}

impl Fingerprint {
    /// In a column, says that the key has no record.
    pub const ABSENT: Self = Self([0; 24]);
    /// In a column, says nothing: the replica does not vote on the key now.
    pub const NO_ANSWER: Self = Self([0xff; 24]);
}

impl Lookup {
    /// How many keys it has.
    pub fn len(&self) -> usize {
        self.reads.len()
    }

    /// Whether it has none, and so serves only to time the replica.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl Found {
    /// Whether it has the shape of an answer to `lookup`.
    pub fn fits(&self, lookup: &Lookup) -> bool {
        let is_read =
            |number, value: &Bytes| number < lookup.reads.len() && value.len() <= MAX_CIPHERTEXT;
        let suits = |(number, cell): &(u16, Cell)| {
            let number = usize::from(*number);
            match cell {
                Cell::Value { ciphertext, .. } => is_read(number, ciphertext),
                Cell::Record(record) => is_read(number, &record.ciphertext),
                Cell::Deferred => number < lookup.len(),
            }
        };
        self.fingerprints.len() == lookup.reads.len()
            && self.cells.is_sorted_by(|a, b| a.0 < b.0)
            && self.cells.iter().all(suits)
    }

    /// What it says of the key with this number and `cell`, as the reply to a request of its own.
    pub fn alone(&self, request: RequestId, number: usize, cell: Option<Cell>) -> Option<Reply> {
        let answer = match (self.fingerprints.get(number), cell) {
            (_, Some(Cell::Value { version, ciphertext })) => Answer::Value { version, ciphertext },
            (_, Some(Cell::Record(record))) => Answer::Record(record),
            (None | Some(&Fingerprint::NO_ANSWER), _) => return None,
            (Some(&Fingerprint::ABSENT), _) => Answer::Absent,
            (Some(&fingerprint), _) => Answer::Fingerprint(fingerprint),
        };
        Some(Reply::Holds { request, answer })
    }

    /// Where in `cells` the key with this number is.
    pub fn position(&self, number: usize) -> Option<usize> {
        self.cells.binary_search_by_key(&number, |cell| cell.0.into()).ok()
    }
}

/// A lookup's own id leaves the bits above these clear.
const ID_BITS: u32 = 48;

/// The request id under which a lookup's deferred value is sent.
pub fn follow_up(lookup: RequestId, number: u16) -> RequestId {
    lookup | (RequestId::from(number) + 1) << ID_BITS
}

/// The request that a reply with this id belongs to, and the key's number if it is a follow-up.
pub fn split_follow_up(id: RequestId) -> (RequestId, Option<usize>) {
    (id & ((1 << ID_BITS) - 1), ((id >> ID_BITS) as usize).checked_sub(1))
}

/// An item may be far larger in memory than in a frame, so the frame's limit is not enough.
fn read_count(reader: &mut impl Read) -> Result<usize> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > MAX_LOOKUP {
        return Err(Error::new(ErrorKind::InvalidData, "a lookup has too many keys"));
    }
    Ok(count)
}

/// Reads a column of byte arrays with one copy.
fn read_arrays<const N: usize>(reader: &mut impl Read) -> Result<impl Iterator<Item = [u8; N]>> {
    let mut column = vec![[0; N]; read_count(reader)?];
    reader.read_exact(column.as_flattened_mut())?;
    Ok(column.into_iter())
}

fn read_ids(reader: &mut impl Read) -> Result<Vec<Id>> {
    Ok(read_arrays(reader)?.map(Id).collect())
}

fn read_fingerprints(reader: &mut impl Read) -> Result<Vec<Fingerprint>> {
    Ok(read_arrays(reader)?.map(Fingerprint).collect())
}

fn read_column<T: BorshDeserialize>(reader: &mut impl Read) -> Result<Vec<T>> {
    let count = read_count(reader)?;
    let mut column = Vec::with_capacity(count);
    for _ in 0..count {
        column.push(T::deserialize_reader(reader)?);
    }
    Ok(column)
}
