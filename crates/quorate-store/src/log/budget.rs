//! How much disk the log may take.
//!
//! A record is allowed 300 B beyond its name and value, and the log half as much again. The closer
//! it comes to that, the less compaction has to move.

use super::summary;

/// What a record is allowed beyond its ciphertext, which is 44 B longer than its name and value.
const ALLOWANCE: f64 = 256.0;
/// Tiny records need far less than their allowance, and more garbage would save little work.
const MAX_UNUSED: f64 = 1.2;
/// The rest of the half is for the unfilled part of the newest segment, and the spare.
const DUE: f64 = 1.42;
const OVERDUE: f64 = 1.44;
/// About how many of the latest records the estimate of their framing covers.
const WINDOW: f64 = 16_384.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pressure {
    None,
    Due,
    Overdue,
}

#[derive(Clone, Copy)]
pub struct Budget {
    /// What a record takes in a block beyond its ciphertext, on average.
    framing: f64,
}

impl Default for Budget {
    fn default() -> Self {
        Self { framing: ALLOWANCE }
    }
}

impl Budget {
    /// Takes in that `records` were written with `framing` bytes beyond their ciphertexts.
    pub fn observe(&mut self, records: usize, framing: usize) {
        self.framing = (self.framing * WINDOW + framing as f64) / (WINDOW + records as f64);
    }

    /// For a log that takes `used` bytes, of which the blocks of `keys` records take `live`.
    pub fn pressure(&self, used: u64, live: u64, keys: u64) -> Pressure {
        let needed = (live + summary::size(keys as usize)) as f64;
        let allowed = live as f64 + keys as f64 * (ALLOWANCE - self.framing);
        match used as f64 / allowed.clamp(needed, needed * MAX_UNUSED) {
            share if share > OVERDUE => Pressure::Overdue,
            share if share > DUE => Pressure::Due,
            _ => Pressure::None,
        }
    }
}
