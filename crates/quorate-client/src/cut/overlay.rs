//! Puts a backup's increments over the ranges that it copied before them, in bounded memory.

use std::io;
use std::path::Path;

use quorate_protocol::crypto::encode;
use quorate_protocol::record::Id;

use super::record::Record;
use crate::sorted::{Sorter, Table};
use crate::spool::{Place, Spool};

/// The latest record of each key that increments have given, in encrypted temporary files.
pub struct Overlay {
    spool: Spool,
    /// An absent key has no place.
    places: Table<Option<Place>>,
}

impl Overlay {
    /// Takes the records of increments, the oldest first.
    pub fn new<E: From<io::Error>>(
        directory: &Path,
        records: impl Iterator<Item = Result<(Id, Record), E>>,
    ) -> Result<Self, E> {
        let (mut spool, mut places) = (Spool::new(directory)?, Sorter::new(directory));
        for record in records {
            let (id, record) = record?;
            let place = (record != Record::Absent).then(|| spool.push(encode(&record)));
            places.push(id, place.transpose()?)?;
        }
        spool.flush()?;
        Ok(Self { spool, places: places.into_table()? })
    }

    /// Those of the ranges' records whose keys it lacks, and then its own that are not absent.
    pub fn over<E: From<io::Error>>(
        &self,
        ranges: impl Iterator<Item = Result<(Id, Record), E>>,
    ) -> impl Iterator<Item = Result<Record, E>> {
        let mut find = self.places.finder();
        let mut unchanged = move |(id, record)| Ok(find(&id)?.is_none().then_some(record));
        let read = |place| Ok(borsh::from_slice(&self.spool.read(place)?)?);
        let own = self.places.values().filter_map(Result::transpose).map(move |it| read(it?));
        ranges.filter_map(move |it| it.and_then(&mut unchanged).transpose()).chain(own)
    }
}
