//! Which of a segment's records are current: one bit each, so that compaction and the feed need not
//! ask the index.

use super::index::{Location, ORDINAL_MASK};
use super::summary::Entry;

/// How many records share a word. With the most that a block holds, it is below [`ORDINAL_MASK`].
const WORD: usize = u128::BITS as usize;

#[derive(Default)]
pub struct Live {
    words: Vec<u128>,
    /// The offset of each word's first record.
    offsets: Vec<u32>,
    count: usize,
    /// The sum of the current records' sizes.
    pub size: u64,
}

impl Live {
    /// Counts the segment's next `entries` as current, and returns the ordinal of the first.
    pub fn extend(&mut self, entries: &[Entry]) -> usize {
        let first = self.count;
        for entry in entries {
            if self.count.is_multiple_of(WORD) {
                self.words.push(0);
                self.offsets.push(entry.offset);
            }
            self.words[self.count / WORD] |= u128::from(!entry.is_hole) << (self.count % WORD);
            self.size += if entry.is_hole { 0 } else { entry.size.bytes() };
            self.count += 1;
        }
        first
    }

    /// A record's offset gives its ordinal to within a word and a block, and its location holds the
    /// low bits.
    pub fn ordinal(&self, location: Location) -> usize {
        let word = self.offsets.partition_point(|&first| first < location.offset());
        let least = word.saturating_sub(1) * WORD;
        least + (location.ordinal().wrapping_sub(least) & ORDINAL_MASK)
    }

    /// Notes that a current record no longer is.
    pub fn release(&mut self, location: Location) {
        let ordinal = self.ordinal(location);
        assert!(!self.is_released(ordinal), "a record was released twice");
        self.words[ordinal / WORD] &= !(1 << (ordinal % WORD));
        self.size -= location.size().bytes();
    }

    /// False for a record that has yet to be counted.
    pub fn is_released(&self, ordinal: usize) -> bool {
        ordinal < self.count && self.words[ordinal / WORD] >> (ordinal % WORD) & 1 == 0
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::index::Size;
    use super::*;

    proptest! {
        #[test]
        fn a_location_releases_its_own_record(
            blocks in vec((1..40_usize, 0..1_000_000_usize), 1..80),
            every in 1..9_usize,
        ) {
            let block = |(n, (records, length))| {
                vec![Entry { size: Size::of(length), is_hole: false, ..Entry::hole(n) }; records]
            };
            let entries: Vec<Entry> = (0..).zip(blocks).flat_map(block).collect();
            let (mut live, mut size) = (Live::default(), 0);
            live.extend(&entries);
            for (ordinal, entry) in entries.iter().enumerate() {
                let location = Location::new(0, entry.offset, ordinal, entry.size);
                if ordinal % every == 0 {
                    live.release(location);
                } else {
                    size += entry.size.bytes();
                }
            }
            prop_assert!((0..entries.len()).all(|n| live.is_released(n) == (n % every == 0)));
            prop_assert_eq!(live.size, size);
        }
    }
}
