//! A batch on the wire: a column of its items' headers, and then all their ciphertexts.
//!
//! The ciphertexts are decoded into one allocation. So whatever keeps an item for long must charge
//! for the whole batch, or copy the ciphertext.

use std::io::{ErrorKind, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{Item, MAX_ITEMS};
use crate::wire::MAX_FRAME;

pub(super) fn write_items(items: &[Item], writer: &mut impl Write) -> Result<()> {
    (items.len() as u32).serialize(writer)?;
    for Item { id, version, bid, ciphertext } in items {
        (id, version, bid, ciphertext.len() as u32).serialize(writer)?;
    }
    items.iter().try_for_each(|item| writer.write_all(&item.ciphertext))
}

pub(super) fn read_items(reader: &mut impl Read) -> Result<Vec<Item>> {
    let count = u32::deserialize_reader(reader)? as usize;
    let mut items = Vec::with_capacity(count.min(MAX_ITEMS));
    let mut lengths = Vec::with_capacity(items.capacity());
    for _ in 0..count {
        let (id, version, bid, length): (_, _, _, u32) =
            BorshDeserialize::deserialize_reader(reader)?;
        items.push(Item { id, version, bid, ciphertext: Bytes::new() });
        lengths.push(length);
    }
    let total: u64 = lengths.iter().copied().map(u64::from).sum();
    let mut blob = Vec::with_capacity(total.min(MAX_FRAME as u64) as usize);
    if (reader.take(total).read_to_end(&mut blob)? as u64) < total {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    let mut blob = Bytes::from(blob);
    for (item, length) in items.iter_mut().zip(lengths) {
        item.ciphertext = blob.split_to(length as usize);
    }
    Ok(items)
}
