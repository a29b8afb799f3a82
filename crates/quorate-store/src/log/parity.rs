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

/// So many rows are encoded at a time, on the stack.
const RUN: usize = 32;

/// Adds `rows` to an exclusive or and to a checksum.
fn fold(
    (mut xor, mut sum): ([u8; ROW], u32),
    rows: impl IntoIterator<Item = Row>,
) -> ([u8; ROW], u32) {
    let (mut rows, mut run) = (rows.into_iter(), [[0; ROW]; RUN]);
    loop {
        let mut count = 0;
        for (row, (entry, Height { generation, counter })) in run.iter_mut().zip(&mut rows) {
            row[..WIDE_ENTRY].copy_from_slice(&entry.encode());
            row[WIDE_ENTRY..][..4].copy_from_slice(&generation.to_le_bytes());
            row[WIDE_ENTRY + 4..].copy_from_slice(&counter.to_le_bytes());
            count += 1;
        }
        for row in &run[..count] {
            (0..ROW).for_each(|at| xor[at] ^= row[at]);
        }
        sum = checksum(sum.into(), run[..count].as_flattened());
        if count < RUN {
            return (xor, sum);
        }
    }
}

/// The parity of a frame that has these contents. `seed` is that of its own offset.
pub fn encode(meta: &[u8], rows: impl IntoIterator<Item = Row>, seed: u64) -> Vec<u8> {
    let (xor, sum) = fold(([0; _], checksum(seed, meta)), rows);
    block::aside(&[&xor[..], &sum.to_le_bytes()].concat(), seed)
}

/// The row that `others` lack, if they lack any. It is right only if [`encode`] then gives `parity` again.
pub fn missing(parity: &[u8; LENGTH], others: &[Row]) -> Option<Row> {
    let (row, _) = fold((*parity[block::PREFIX..].first_chunk()?, 0), others.iter().copied());
    let (entry, height) = row.split_first_chunk::<WIDE_ENTRY>()?;
    let (generation, counter) = borsh::from_slice(height).ok()?;
    (row != [0; _]).then(|| (Entry::decode(entry), Height { generation, counter }))
}
