//! The stored form of a collection. It is kept for ever, and each collection has exactly one.
//!
//! ```text
//! collection = layout count entry{count}      layout is the byte 1, and count is at least 1
//! entry      = item                           in a list or a set
//!            | item item                      a field and its value, or a member and its score
//! item       = length byte{length}
//! ```
//!
//! Counts and lengths are unsigned LEB128 in the fewest bytes. A score is a big-endian double
//! without its trailing zero bytes, and is neither NaN nor -0. Fields and a set's members ascend by
//! length and then by bytes. A sorted set ascends by score and then by bytes, and has no member twice.
//! The kind is in the record's envelope. The head of a long list has [another layout](crate::list).

use std::cmp::Ordering;

use quorate_engine::envelope::Kind;
use unsigned_varint::{decode, encode};

/// The layout in which all the entries are in the key's own record.
const INLINE: u8 = 1;

/// One entry of a collection.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    /// An element, a member or a field.
    pub(crate) name: &'a [u8],
    /// A field's value, or a stored score. It is empty in a list or a set.
    pub(crate) value: &'a [u8],
}

/// A score as it is stored.
pub(crate) struct Score([u8; 8], usize);

impl Score {
    pub(crate) fn new(score: f64) -> Self {
        // The sum turns -0 into 0.
        let bits = (score + 0.0).to_bits();
        Self(bits.to_be_bytes(), 8 - bits.trailing_zeros() as usize / 8)
    }
}

impl AsRef<[u8]> for Score {
    fn as_ref(&self) -> &[u8] {
        &self.0[..self.1]
    }
}

fn has_values(kind: Kind) -> bool {
    matches!(kind, Kind::Hash | Kind::SortedSet)
}

#[inline]
fn read_number(bytes: &mut &[u8]) -> Option<usize> {
    let number;
    (number, *bytes) = match bytes {
        [small @ ..0x80, rest @ ..] => (u32::from(*small), rest),
        // No length needs more, and longer ones could overflow.
        _ => decode::u32(bytes).ok().filter(|(_, rest)| bytes.len() - rest.len() <= 3)?,
    };
    Some(number as usize)
}

#[inline]
fn read_item<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = read_number(bytes)?;
    bytes.split_off(..length)
}

fn write_number(number: usize, out: &mut Vec<u8>) {
    out.extend_from_slice(encode::usize(number, &mut encode::usize_buffer()));
}

fn number_size(number: usize) -> usize {
    number.max(1).ilog2() as usize / 7 + 1
}

/// Takes the header off, and returns the number of entries.
pub(super) fn read_header(bytes: &mut &[u8]) -> Option<usize> {
    (*bytes.split_off_first()? == INLINE).then_some(())?;
    let count;
    (count, *bytes) = decode::u64(bytes).ok().filter(|(_, rest)| bytes.len() - rest.len() <= 5)?;
    Some(count as usize).filter(|count| (1..=bytes.len()).contains(count))
}

pub(super) fn write_header(count: usize, out: &mut Vec<u8>) {
    out.push(INLINE);
    write_number(count, out);
}

pub(super) fn header_size(count: usize) -> usize {
    1 + number_size(count)
}

/// The order of fields, and of a set's members. Whole numbers come out ascending, as they do in Redis.
pub(crate) fn by_name(first: &[u8], second: &[u8]) -> Ordering {
    first.len().cmp(&second.len()).then_with(|| first.cmp(second))
}

impl<'a> Entry<'a> {
    /// Takes the first entry off.
    #[inline]
    pub(super) fn read(kind: Kind, bytes: &mut &'a [u8]) -> Option<Self> {
        let name = read_item(bytes)?;
        Some(Self { name, value: if has_values(kind) { read_item(bytes)? } else { &[] } })
    }

    fn items(self, kind: Kind) -> impl Iterator<Item = &'a [u8]> {
        [self.name, self.value].into_iter().take(1 + usize::from(has_values(kind)))
    }

    pub(super) fn write(self, kind: Kind, out: &mut Vec<u8>) {
        for item in self.items(kind) {
            write_number(item.len(), out);
            out.extend_from_slice(item);
        }
    }

    pub(super) fn size(self, kind: Kind) -> usize {
        self.items(kind).map(|item| number_size(item.len()) + item.len()).sum()
    }

    /// The score of a sorted set's member.
    #[inline]
    pub(crate) fn score(self) -> f64 {
        let bytes = self.value.iter().zip((0..64).step_by(8).rev());
        f64::from_bits(bytes.fold(0, |bits, (byte, shift)| bits | u64::from(*byte) << shift))
    }

    pub(super) fn has_canonical_score(self) -> bool {
        let score = self.score();
        !score.is_nan() && Score::new(score).1 == self.value.len()
    }

    /// The order in which any kind but a list is stored.
    #[inline]
    pub(super) fn order(self, other: Self, kind: Kind) -> Ordering {
        match kind {
            Kind::SortedSet => {
                self.score().total_cmp(&other.score()).then_with(|| self.name.cmp(other.name))
            }
            _ => by_name(self.name, other.name),
        }
    }
}
