//! The size classes of plaintexts, which hide their exact lengths.

use crate::record::{MAX_NAME, MAX_VALUE};

/// The most bytes in a key's annotation.
pub const MAX_ANNOTATION: usize = 127;

/// Every plaintext is at least this long, so that deletes and short values look alike.
pub const SMALLEST: usize = 128;
/// No plaintext is padded past this.
pub const LARGEST: usize = MAX_NAME + MAX_VALUE + 64 + 1 + MAX_ANNOTATION;

/// Rounds up to one of eight classes for each doubling, and to a multiple of 32.
pub fn padded(length: usize) -> usize {
    let step = (length.next_power_of_two() / 16).max(32);
    length.next_multiple_of(step).clamp(SMALLEST, LARGEST).max(length)
}
