//! Lets bulk jobs sort and look up any number of ids in bounded memory.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::crypto::encode;
use quorate_protocol::map::{SLOTS, slot};
use quorate_protocol::record::Id;

pub use crate::known::Known;
use crate::roll::{Facts, Roll};
use crate::spool::{Place, Spool};

const IN_MEMORY: usize = 400_000;
/// A scan gives the ids of a few slots in turn.
const SLOTS_IN_MEMORY: usize = 8;

/// What can be kept for an id. It is not encrypted while it is sorted.
pub trait Value: BorshSerialize + BorshDeserialize + Clone + 'static {}

impl<T: BorshSerialize + BorshDeserialize + Clone + 'static> Value for T {}

impl<T: Value> Facts for Option<T> {
    fn absorb(&mut self, later: Self) {
        *self = later;
    }
}

/// Sorts ids in temporary files. An id's last value counts.
pub struct Sorter<T> {
    roll: Roll<Option<T>>,
    directory: PathBuf,
}

#[allow(missing_docs)]
impl<T: Value> Sorter<T> {
    pub fn new(directory: &Path) -> Self {
        Self { roll: Roll::new(IN_MEMORY, directory.into()), directory: directory.into() }
    }

    pub fn push(&mut self, id: Id, value: T) -> io::Result<()> {
        self.roll.add([(id, Some(value))])
    }

    pub fn finish(self) -> io::Result<impl Iterator<Item = io::Result<(Id, T)>>> {
        let row = |(id, value): (Id, Option<T>)| (id, value.expect("each id has a value"));
        Ok(self.roll.finish()?.map(move |it| it.map(row)))
    }

    pub fn into_table(self) -> io::Result<Table<T>> {
        let (mut spool, mut slots) = (Spool::new(&self.directory)?, vec![None; SLOTS]);
        let (mut sorted, mut rows) = (self.finish()?.peekable(), Vec::new());
        while let Some((id, value)) = sorted.next().transpose()? {
            rows.push((id, value));
            if !matches!(sorted.peek(), Some(Ok((next, _))) if slot(next) == slot(&id)) {
                slots[slot(&id)] = Some(spool.push(encode(&std::mem::take(&mut rows)))?);
            }
        }
        spool.flush()?;
        Ok(Table { spool, slots, values: std::marker::PhantomData })
    }
}

/// Ids and their values in a temporary file, which is read a slot at a time.
pub struct Table<T> {
    spool: Spool,
    slots: Vec<Option<Place>>,
    values: std::marker::PhantomData<T>,
}

impl<T: Value> Table<T> {
    /// The rows of one slot, in order.
    pub fn slot(&self, slot: usize) -> io::Result<Vec<(Id, T)>> {
        self.slots[slot].map_or(Ok(Vec::new()), |it| borsh::from_slice(&self.spool.read(it)?))
    }

    /// In the order of their ids.
    pub fn values(&self) -> impl Iterator<Item = io::Result<T>> {
        (0..SLOTS).flat_map(|slot| match self.slot(slot) {
            Ok(rows) => rows.into_iter().map(|(_, value)| Ok(value)).collect(),
            Err(error) => vec![Err(error)],
        })
    }

    /// Gives what looks up ids. That is quick if they come as a scan gives them.
    pub fn finder(&self) -> impl FnMut(&Id) -> io::Result<Option<T>> {
        let mut loaded = VecDeque::<(usize, Vec<(Id, T)>)>::new();
        let number = |id: &Id| u128::from_be_bytes(id.0);
        move |id| {
            let rows = match loaded.iter().position(|it| it.0 == slot(id)) {
                Some(at) => loaded.remove(at).expect("it is there"),
                None => (slot(id), self.slot(slot(id))?),
            };
            let found = rows.1.binary_search_by_key(&number(id), |row| number(&row.0)).ok();
            let found = found.map(|at| rows.1[at].1.clone());
            loaded.push_front(rows);
            loaded.truncate(SLOTS_IN_MEMORY);
            Ok(found)
        }
    }
}

#[test]
fn a_table_has_the_last_value_of_each_id() {
    let id = |n: u32| Id(u128::from(n).wrapping_mul(u128::MAX / 0x1234_5677).to_le_bytes());
    let (mut sorter, count) = (Sorter::new(&std::env::temp_dir()), IN_MEMORY as u32 + 10);
    (0..count).for_each(|n| sorter.push(id(n), n).unwrap());
    (0..count).step_by(1000).for_each(|n| sorter.push(id(n), u32::MAX).unwrap());
    let table = sorter.into_table().unwrap();
    let mut find = table.finder();
    for n in (0..count + 5000).step_by(500) {
        let expected = (n < count).then_some(if n % 1000 == 0 { u32::MAX } else { n });
        assert_eq!(find(&id(n)).unwrap(), expected);
    }
    assert_eq!(table.values().count(), count as usize);
}
