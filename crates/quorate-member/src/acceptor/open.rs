//! Two ways to tell the few tops that are open from the many that are final, without a visit to their cells.

use std::collections::VecDeque;

use prefetch_index::prefetch_index;

use quorate_protocol::formats::ballot::Ballot;

/// Counts the tops in the order in which they were staged. Those that were found on disk have zero.
pub(super) type Serial = u64;

/// At most one in so many of a filter's bits is set.
const SPREAD: usize = 16;
const WORD: usize = u64::BITS as usize;

/// A Bloom filter with one hash. It is small enough to stay in the processor's cache.
pub(super) struct Filter {
    words: Vec<u64>,
    /// How many hashes it has been given.
    len: usize,
}

impl Filter {
    pub(super) fn new(room: usize) -> Self {
        Self { words: vec![0; (SPREAD * room.next_power_of_two()).div_ceil(WORD)], len: 0 }
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn room(&self) -> usize {
        self.words.len() * WORD / SPREAD
    }

    #[inline]
    fn place(&self, hash: u32) -> (usize, u64) {
        ((hash as usize / WORD) & (self.words.len() - 1), 1 << (hash as usize % WORD))
    }

    #[inline]
    pub(super) fn prefetch(&self, hash: u32) {
        prefetch_index(&self.words, self.place(hash).0);
    }

    #[inline]
    pub(super) fn may_have(&self, hash: u32) -> bool {
        let (word, bit) = self.place(hash);
        self.words[word] & bit != 0
    }

    #[inline]
    pub(super) fn insert(&mut self, hash: u32) {
        let (word, bit) = self.place(hash);
        self.words[word] |= bit;
        self.len += 1;
    }
}

/// What leads from the serials of one word to their cells.
struct Block {
    hashes: [u32; WORD],
    /// No top among them that was staged as open has a lower ballot.
    lowest: Ballot,
}

/// A bit for each recent serial, which is set while that top is open, the latest of its key, and not overdue.
///
/// A batch's tops have adjacent serials, so they become final a cache line at a time.
pub(super) struct Openings {
    first: Serial,
    next: Serial,
    words: VecDeque<u64>,
    blocks: VecDeque<Block>,
    len: usize,
}

fn bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize);
        word &= word.wrapping_sub(1);
        bit
    })
}

impl Openings {
    pub(super) fn new(next: Serial) -> Self {
        Self { first: next, next, words: VecDeque::new(), blocks: VecDeque::new(), len: 0 }
    }

    /// How many bits are set.
    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// How many words a walk over those takes.
    pub(super) fn words(&self) -> usize {
        self.words.len()
    }

    pub(super) fn next(&self) -> Serial {
        self.next
    }

    /// Takes in the next serial's key, and its ballot if it is open.
    #[inline]
    pub(super) fn push(&mut self, hash: u32, open: Option<&Ballot>) {
        let (word, bit) = self.place(self.next);
        if bit == 0 {
            self.words.push_back(0);
            self.blocks.push_back(Block { hashes: [0; WORD], lowest: Ballot::MAX });
        }
        let block = &mut self.blocks[word];
        (block.hashes[bit], self.next) = (hash, self.next + 1);
        if let Some(ballot) = open {
            if *ballot < block.lowest {
                block.lowest = *ballot;
            }
            self.words[word] |= 1 << bit;
            self.len += 1;
        }
    }

    /// That of a forgotten serial lies far beyond the last word.
    #[inline]
    fn place(&self, serial: Serial) -> (usize, usize) {
        let offset = serial.wrapping_sub(self.first) as usize;
        (offset / WORD, offset % WORD)
    }

    #[inline]
    pub(super) fn has(&self, serial: Serial) -> bool {
        let (word, bit) = self.place(serial);
        self.words.get(word).is_some_and(|word| word >> bit & 1 == 1)
    }

    /// Returns whether the bit was set.
    #[inline]
    pub(super) fn close(&mut self, serial: Serial) -> bool {
        let (was_open, (word, bit)) = (self.has(serial), self.place(serial));
        if was_open {
            self.words[word] &= !(1 << bit);
            self.len -= 1;
        }
        was_open
    }

    /// The serials whose bits are set, in order and with their keys' hashes. It leaves out most whose ballots are not
    /// below `bound`.
    pub(super) fn below(&self, bound: Ballot) -> impl Iterator<Item = (Serial, u32)> {
        let each = self.words.iter().zip(&self.blocks).zip((self.first..).step_by(WORD));
        each.filter(move |((word, block), _)| **word != 0 && block.lowest < bound).flat_map(
            |((word, block), first)| {
                bits(*word).map(move |at| (first + at as u64, block.hashes[at]))
            },
        )
    }

    /// The hashes of the keys of all serials from `first` on.
    pub(super) fn hashes_from(&self, first: Serial) -> impl Iterator<Item = u32> {
        let places = (first..self.next).map(|serial| self.place(serial));
        places.map(|(word, bit)| self.blocks[word].hashes[bit])
    }

    /// Forgets the oldest serials, as far as they are closed and below `kept`.
    pub(super) fn trim(&mut self, kept: Serial) {
        while let end = self.next.min(self.first + WORD as Serial)
            && self.words.pop_front_if(|word| *word == 0 && end <= kept).is_some()
        {
            self.blocks.pop_front();
            self.first = end;
        }
    }

    /// Gives back the memory that a burst has left unused.
    pub(super) fn shrink(&mut self) {
        if self.blocks.len() < self.blocks.capacity() / 16 {
            self.words.shrink_to_fit();
            self.blocks.shrink_to_fit();
        }
    }
}
