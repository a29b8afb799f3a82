//! What the log says of its records after they were written: which are open, and which are erased.
//!
//! A frame holds a [`Change`] to these marks, and a segment's checkpoint repeats them all. Both kinds are few,
//! since a top is soon final, and a [bitmap](super::bitmap) soon takes over from an erasure.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::record::Key;
use quorate_protocol::storage::Position;

use super::bitmap::Saved;
use super::state::Segments;

/// How many adjacent positions share a [`Word`].
const WORD: u64 = u64::BITS as u64;

/// The states of adjacent positions. One with neither bit is final.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Word {
    copied: u64,
    accepted: u64,
}

impl Word {
    fn get(&self, position: Position) -> State {
        match [self.copied, self.accepted].map(|bits| bits >> (position % WORD) & 1) {
            [1, _] => State::Copied,
            [_, 1] => State::Accepted,
            _ => State::Final,
        }
    }

    fn set(&mut self, position: Position, state: State) {
        for (bits, own) in
            [(&mut self.copied, State::Copied), (&mut self.accepted, State::Accepted)]
        {
            *bits =
                *bits & !(1 << (position % WORD)) | u64::from(state == own) << (position % WORD);
        }
    }
}

/// No record of the key that lies before this position is current, or will ever be again.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Erasure {
    pub key: Key,
    pub before: Position,
}

/// What one frame does to the marks.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Change {
    /// Each replaces the word of its number.
    words: BTreeMap<u64, Word>,
    /// A new bitmap, and how many of the oldest erasures it takes over from.
    pub bitmap: Option<(Saved, u64)>,
    pub erasures: Vec<Erasure>,
}

impl Change {
    pub fn is_empty(&self) -> bool {
        self.words.is_empty() && self.bitmap.is_none() && self.erasures.is_empty()
    }

    /// Gives positions their states, in order, in a frame that will follow these `marks`.
    pub fn set(&mut self, marks: &Marks, states: &[(Position, State)]) {
        for run in states.chunk_by(|a, b| a.0 / WORD == b.0 / WORD) {
            let number = run[0].0 / WORD;
            let old = self.words.get(&number).copied().unwrap_or_else(|| marks.word(number));
            let mut word = old;
            run.iter().for_each(|&(position, state)| word.set(position, state));
            if word != old {
                self.words.insert(number, word);
            }
        }
    }
}

#[derive(Default)]
pub struct Marks {
    /// The words that have an open position. Its record may since have been superseded.
    words: BTreeMap<u64, Word>,
    pub bitmap: Option<Saved>,
    /// Those that the bitmap may lack, oldest first.
    erasures: Vec<Erasure>,
}

impl Marks {
    pub fn apply(&mut self, change: &Change) {
        for (&number, &word) in &change.words {
            match word == Word::default() {
                true => self.words.remove(&number),
                false => self.words.insert(number, word),
            };
        }
        if let Some((saved, covered)) = change.bitmap {
            self.bitmap = Some(saved);
            // Damage may have taken some of them.
            self.erasures.drain(..self.erasures.len().min(covered as usize));
            self.erasures.shrink_to_fit();
        }
        self.erasures.extend_from_slice(&change.erasures);
    }

    fn word(&self, number: u64) -> Word {
        self.words.get(&number).copied().unwrap_or_default()
    }

    pub fn erasures(&self) -> &[Erasure] {
        &self.erasures
    }

    /// What the marks take in a checkpoint.
    pub fn bytes(&self) -> u64 {
        (self.words.len() * size_of::<(u64, Word)>() + size_of_val(self.erasures())) as u64
    }

    /// The open positions in `range`, in order.
    pub fn open(&self, range: Range<Position>) -> impl Iterator<Item = (Position, State)> {
        let words = self.words.range(range.start / WORD..=range.end / WORD);
        let states = words.flat_map(|(number, word)| {
            (number * WORD..(number + 1) * WORD).map(|position| (position, word.get(position)))
        });
        states.filter(move |(position, state)| *state != State::Final && range.contains(position))
    }

    /// The change that keeps records' states when they are moved `from` these positions to adjacent ones.
    pub fn moved(&self, from: impl Iterator<Item = Position>, first: Position) -> Change {
        let mut change = Change::default();
        if !self.words.is_empty() {
            let states = from.map(|old| self.word(old / WORD).get(old));
            change.set(self, &Vec::from_iter((first..).zip(states)));
        }
        change
    }

    /// Forgets the states of records that are no longer current, and returns the change that repeats the rest.
    pub fn checkpoint(&mut self, segments: &Segments) -> Change {
        let mut words = BTreeMap::<u64, Word>::new();
        for segment in &segments.order {
            let live = segment.live.lock();
            let range = segment.name.first..segment.end();
            for (&number, word) in self.words.range(range.start / WORD..=range.end / WORD) {
                let own = range.start.max(number * WORD)..range.end.min((number + 1) * WORD);
                let current = own.filter(|at| !live.is_released((at - range.start) as usize));
                let mask = current.fold(0, |mask, at| mask | 1 << (at % WORD));
                if (word.copied | word.accepted) & mask != 0 {
                    let kept = words.entry(number).or_default();
                    kept.copied |= word.copied & mask;
                    kept.accepted |= word.accepted & mask;
                }
            }
        }
        self.words.clone_from(&words);
        let bitmap = self.bitmap.map(|saved| (saved, 0));
        Change { words, bitmap, erasures: self.erasures.clone() }
    }
}
