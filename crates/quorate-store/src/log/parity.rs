//! A frame's parity, which tells whose record a bad value was while its segment has no summary.
//!
//! It ends each frame that has records. It holds the exclusive or of their [rows](Row), and a checksum of those
//! rows and the frame's other contents. So nothing in a bad part has to be believed.

use quorate_protocol::record::Height;

use super::summary::{Entry, WIDE_ENTRY};
use super::{block, checksum};

/// All that a summary takes from a record.
pub type Row = (Entry, Height);

const ROW: usize = WIDE_ENTRY + size_of::<u32>() + size_of::<u64>();
/// What it adds to a frame.
pub const LENGTH: usize = block::PREFIX + ROW + size_of::<u32>();

fn encoded(rows: impl IntoIterator<Item = Row>) -> Vec<u8> {
    let rows = rows.into_iter();
    let mut bytes = Vec::with_capacity(rows.size_hint().0 * ROW);
    for (entry, Height { generation, counter }) in rows {
        let mut row = [0; ROW];
        row[..WIDE_ENTRY].copy_from_slice(&entry.encode());
        row[WIDE_ENTRY..][..4].copy_from_slice(&generation.to_le_bytes());
        row[WIDE_ENTRY + 4..].copy_from_slice(&counter.to_le_bytes());
        bytes.extend_from_slice(&row);
    }
    bytes
}

fn xor(mut sum: [u8; ROW], rows: &[u8]) -> [u8; ROW] {
    for row in rows.as_chunks::<ROW>().0 {
        (0..ROW).for_each(|at| sum[at] ^= row[at]);
    }
    sum
}

/// The parity of a frame that has these contents. `seed` is that of its own offset.
pub fn encode(meta: &[u8], rows: impl IntoIterator<Item = Row>, seed: u64) -> Vec<u8> {
    let rows = encoded(rows);
    let sum = checksum(checksum(seed, meta).into(), &rows);
    block::aside(&[&xor([0; _], &rows)[..], &sum.to_le_bytes()].concat(), seed)
}

/// The row that `others` lack, if they lack any. It is right only if [`encode`] then gives `parity` again.
pub fn missing(parity: &[u8; LENGTH], others: &[Row]) -> Option<Row> {
    let row = xor(*parity[block::PREFIX..].first_chunk()?, &encoded(others.iter().copied()));
    let (entry, height) = row.split_first_chunk::<WIDE_ENTRY>()?;
    let (generation, counter) = borsh::from_slice(height).ok()?;
    (row != [0; _]).then(|| (Entry::decode(entry), Height { generation, counter }))
}
