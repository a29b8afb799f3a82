//! A seeded source of choices.

use std::cell::Cell;

pub struct Random(Cell<u64>);

impl Random {
    pub fn new(seed: u64) -> Self {
        let mixed = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Self(Cell::new(mixed ^ mixed >> 29))
    }

    pub fn below(&self, bound: usize) -> usize {
        self.0
            .set(self.0.get().wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407));
        (((self.0.get() >> 32) * bound as u64) >> 32) as usize
    }

    pub fn pick<T: Copy>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    /// Odds of zero mean never.
    pub fn one_in(&self, odds: usize) -> bool {
        odds > 0 && self.below(odds) == 0
    }
}
