//! A lookup: the first round of many gets, or of many writes, in one message.
//!
//! The request is a column of ids, and the reply a column of fingerprints in the same order. What
//! only some keys have, such as a value, is in a sparse list of *cells*.

use std::io::{Read, Result};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bounded;
use crate::formats::ballot::Ballot;
use crate::formats::bounds::State;
use crate::formats::messages::Prepare;
use crate::formats::write::{Write, column};
use crate::record::{Fingerprint, Id};
use crate::time::Micros;

/// The most keys in one lookup.
pub const MAX_LOOKUP: usize = 1024;
/// With this many reads, a lookup comes from a busy client. Such a client gains more by having fewer
/// values sent unasked than by sparing a rare read its second round.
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
    /// If present, every read is this prepare too.
    ///
    /// A replica then gives a key's fingerprint only if it has promised the ballot. For any other key it
    /// sends a verdict or a refusal after the column, as if that key had been prepared alone.
    pub prepare: Option<Prepare>,
    /// How many of the last prepares are for blind puts. One that is queued also watches for the first
    /// certified write above the ballot that it is shown.
    pub blind: u16,
}

/// A replica's answer to a lookup.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Found {
    /// One for each read: its top's, [`Fingerprint::ABSENT`] or [`Fingerprint::NO_ANSWER`].
    #[borsh(deserialize_with = "read_fingerprints")]
    pub fingerprints: Vec<Fingerprint>,
    /// The tops that are not final, in rising order of their keys' numbers.
    #[borsh(deserialize_with = "bounded::list::<MAX_LOOKUP, _>")]
    pub open: Vec<OpenTop>,
    /// By the key's number, in rising order.
    #[borsh(serialize_with = "write_cells", deserialize_with = "read_cells")]
    pub cells: Vec<(u16, Cell)>,
    /// The replica's wall clock as it answered. A time has passed only if f+1 members say so.
    pub clock: Micros,
}

/// What a replica knows of a top that is not final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenTop {
    /// The key's number.
    pub number: u16,
    /// The top's ballot, or an upper bound.
    pub ballot: Ballot,
    /// Its state.
    pub state: State,
}

/// What a replica shows of one key, beyond its fingerprint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cell {
    /// The top, which was asked for, or is so new that the member which was asked may hold another.
    Value(Write),
    /// The top is on the disk or does not fit, and follows in a [`Reply::Deferred`](super::Reply::Deferred).
    Deferred,
}

impl Cell {
    fn value(&self) -> Option<&Write> {
        match self {
            Self::Value(write) => Some(write),
            Self::Deferred => None,
        }
    }

    /// Whether an honest replica may hold its write.
    pub fn is_well_formed(&self) -> bool {
        self.value().is_none_or(Write::is_well_formed)
    }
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
        let is_read = |number: u16| usize::from(number) < lookup.len();
        self.fingerprints.len() == lookup.len()
            && self.cells.is_sorted_by(|a, b| a.0 < b.0)
            && self.cells.last().is_none_or(|(number, _)| is_read(*number))
            && self.cells.iter().all(|(_, cell)| cell.is_well_formed())
            && self.open.is_sorted_by(|a, b| a.number < b.number)
            && self.open.last().is_none_or(|top| is_read(top.number))
    }

    /// The top of the key with this number, unless that is final.
    pub fn open_top(&self, number: usize) -> Option<&OpenTop> {
        let at = self.open.binary_search_by_key(&number, |top| top.number.into()).ok()?;
        Some(&self.open[at])
    }

    /// Where in `cells` the key with this number is if it is in the run of those whose values were asked for, as most are.
    pub fn likely_position(&self, number: usize) -> Option<usize> {
        let middle = self.cells.len() / 2;
        Some((middle + number).wrapping_sub(self.cells.get(middle)?.0.into()))
    }

    /// Where in `cells` the key with this number is.
    pub fn position(&self, number: usize) -> Option<usize> {
        let guess = self.likely_position(number)?;
        match self.cells.get(guess) {
            Some(cell) if usize::from(cell.0) == number => Some(guess),
            _ => self.cells.binary_search_by_key(&number, |cell| cell.0.into()).ok(),
        }
    }
}

/// Reads a column of byte arrays with one copy.
fn read_arrays<const N: usize>(reader: &mut impl Read) -> Result<impl Iterator<Item = [u8; N]>> {
    let mut column = vec![[0; N]; bounded::count(reader, MAX_LOOKUP)?];
    reader.read_exact(column.as_flattened_mut())?;
    Ok(column.into_iter())
}

fn read_ids(reader: &mut impl Read) -> Result<Vec<Id>> {
    Ok(read_arrays(reader)?.map(Id).collect())
}

fn read_fingerprints(reader: &mut impl Read) -> Result<Vec<Fingerprint>> {
    Ok(read_arrays(reader)?.map(Fingerprint).collect())
}

/// Their values are encoded as a column, so they share one allocation once decoded.
fn write_cells(cells: &[(u16, Cell)], out: &mut impl std::io::Write) -> Result<()> {
    let mut encoder = column::Encoder::default();
    (cells.len() as u32).serialize(out)?;
    for (number, cell) in cells {
        (number, cell.value().is_some()).serialize(out)?;
        cell.value().map_or(Ok(()), |write| encoder.head(write, out))?;
    }
    cells.iter().filter_map(|it| it.1.value()).try_for_each(|it| out.write_all(&it.ciphertext))
}

fn read_cells(reader: &mut impl Read) -> Result<Vec<(u16, Cell)>> {
    let mut decoder = column::Decoder::default();
    let mut cells = bounded::items(reader, MAX_LOOKUP, |reader| {
        let (number, has_value) = <(u16, bool)>::deserialize_reader(reader)?;
        Ok((number, if has_value { Cell::Value(decoder.head(reader)?) } else { Cell::Deferred }))
    })?;
    let values = cells.iter_mut().filter_map(|(_, cell)| match cell {
        Cell::Value(write) => Some(write),
        Cell::Deferred => None,
    });
    decoder.finish(values, reader)?;
    Ok(cells)
}
