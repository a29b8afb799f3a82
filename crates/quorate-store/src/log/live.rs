//! Which of a segment's records are current: one bit each, so that compaction and the feed need not
//! ask the index.

use borsh::{BorshDeserialize, BorshSerialize};
use prefetch_index::prefetch_index;

use super::index::{Location, ORDINAL_MASK};
use super::summary::Entry;

/// How many records share a word. With the most that a block holds, it is below [`ORDINAL_MASK`].
const WORD: usize = u128::BITS as usize;
/// How many words on either side of an estimate are searched first.
const NEARBY: usize = 8;

#[derive(Default)]
pub struct Live {
    words: Vec<u128>,
    /// The offset of each word's first record.
    offsets: Vec<u32>,
    count: usize,
    /// The offset of the last record.
    last: u32,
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
            (self.count, self.last) = (self.count + 1, entry.offset);
        }
        first
    }

    /// Where a record's word would be if all records were equally long, less [`NEARBY`].
    fn estimate(&self, location: Location) -> usize {
        let word = location.offset() as usize * self.offsets.len() / (self.last as usize + 1);
        word.saturating_sub(NEARBY)
    }

    /// A record's offset gives its ordinal to within a word and a block, and its location holds the
    /// low bits.
    pub fn ordinal(&self, location: Location) -> usize {
        let (start, is_before) =
            (self.estimate(location), |first: &u32| *first < location.offset());
        let nearby = self.offsets.get(start..self.offsets.len().min(start + 2 * NEARBY));
        let word = match nearby.map(|nearby| (nearby.partition_point(is_before), nearby.len())) {
            Some((before, all)) if (1..all).contains(&before) => start + before,
            _ => self.offsets.partition_point(is_before),
        };
        let least = word.saturating_sub(1) * WORD;
        least + (location.ordinal().wrapping_sub(least) & ORDINAL_MASK)
    }

    /// Brings what [`Live::release`] is likely to need into the processor's cache.
    pub fn prefetch(&self, location: Location) {
        let start = self.estimate(location);
        prefetch_index(&self.offsets, start);
        prefetch_index(&self.offsets, start + 2 * NEARBY - 1);
        prefetch_index(&self.words, start + NEARBY - 2);
        prefetch_index(&self.words, start + NEARBY + 1);
    }

    /// Notes that a current record no longer is.
    pub fn release(&mut self, location: Location) {
        let ordinal = self.ordinal(location);
        assert!(!self.is_released(ordinal), "a record was released twice");
        self.words[ordinal / WORD] &= !(1 << (ordinal % WORD));
        self.size -= location.size().bytes();
    }

    /// A copy of its bits.
    pub fn bits(&self) -> Bits {
        Bits { count: self.count as u64, words: self.words.clone() }
    }

    /// False for a record that has yet to be counted.
    pub fn is_released(&self, ordinal: usize) -> bool {
        ordinal < self.count && is_clear(&self.words, ordinal)
    }
}

fn is_clear(words: &[u128], ordinal: usize) -> bool {
    words[ordinal / WORD] >> (ordinal % WORD) & 1 == 0
}

/// Which of a segment's records were current at some time.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Bits {
    count: u64,
    words: Vec<u128>,
}

impl Bits {
    /// False for a record that came later.
    pub fn is_released(&self, ordinal: usize) -> bool {
        (ordinal as u64) < self.count && is_clear(&self.words, ordinal)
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
            blocks in vec((1..40_usize, 0..1_000_000_usize), 1..300),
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
