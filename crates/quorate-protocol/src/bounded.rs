//! Decodes lists that have a limit.
//!
//! An item may be hundreds of times larger in memory than in a frame, and its receiver may keep the list or
//! search it often. So the frame's limit is not enough, and every list in a message has its own.

use std::collections::BTreeMap;
use std::io::{Error, ErrorKind, Read, Result};
use std::sync::Arc;

use borsh::BorshDeserialize;

/// How many items get their room before they have arrived.
const RESERVED: usize = 4096;

/// Reads how many items follow, which must be at most `limit`.
pub(crate) fn count(reader: &mut impl Read, limit: usize) -> Result<usize> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > limit {
        let complaint = format!("a list of {count} items is over its limit of {limit}");
        return Err(Error::new(ErrorKind::InvalidData, complaint));
    }
    Ok(count)
}

/// Reads a list of at most `limit` items, each with `read`.
pub(crate) fn items<R: Read, T>(
    reader: &mut R,
    limit: usize,
    mut read: impl FnMut(&mut R) -> Result<T>,
) -> Result<Vec<T>> {
    let count = count(reader, limit)?;
    let mut items = Vec::with_capacity(count.min(RESERVED));
    for _ in 0..count {
        items.push(read(reader)?);
    }
    Ok(items)
}

/// For `deserialize_with`: reads a list of at most `LIMIT` items.
pub(crate) fn list<const LIMIT: usize, T: BorshDeserialize>(
    reader: &mut impl Read,
) -> Result<Vec<T>> {
    items(reader, LIMIT, T::deserialize_reader)
}

/// The same for a shared list.
pub(crate) fn shared<const LIMIT: usize, T: BorshDeserialize>(
    reader: &mut impl Read,
) -> Result<Arc<[T]>> {
    list::<LIMIT, T>(reader).map(Into::into)
}

/// The same for a list that may be absent.
pub(crate) fn optional<const LIMIT: usize, T: BorshDeserialize>(
    reader: &mut impl Read,
) -> Result<Option<Vec<T>>> {
    bool::deserialize_reader(reader)?.then(|| list::<LIMIT, T>(reader)).transpose()
}

/// Reads a map of at most `limit` entries in rising order, each value with `read`.
pub(crate) fn entries<R: Read, K: BorshDeserialize + Ord, V>(
    reader: &mut R,
    limit: usize,
    mut read: impl FnMut(&mut R) -> Result<V>,
) -> Result<BTreeMap<K, V>> {
    let entries = items(reader, limit, |it| Ok((K::deserialize_reader(it)?, read(it)?)))?;
    if !entries.is_sorted_by(|a, b| a.0 < b.0) {
        return Err(Error::new(ErrorKind::InvalidData, "a map's keys are out of order"));
    }
    Ok(entries.into_iter().collect())
}

/// For `deserialize_with`: reads a map of at most `LIMIT` entries in rising order.
pub(crate) fn map<const LIMIT: usize, K: BorshDeserialize + Ord, V: BorshDeserialize>(
    reader: &mut impl Read,
) -> Result<BTreeMap<K, V>> {
    entries(reader, LIMIT, V::deserialize_reader)
}
