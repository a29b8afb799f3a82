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

    /// Gives what says whether it has a key. That is quick if the ids come as a scan gives them.
    pub fn finder(&self) -> impl FnMut(&Id) -> io::Result<bool> {
        let mut find = self.places.finder();
        move |id| Ok(find(id)?.is_some())
    }

    /// Those that are not absent.
    pub fn records(&self) -> impl Iterator<Item = io::Result<Record>> {
        let read = |place| borsh::from_slice(&self.spool.read(place)?);
        self.places.values().filter_map(Result::transpose).map(move |it| read(it?))
    }
}
