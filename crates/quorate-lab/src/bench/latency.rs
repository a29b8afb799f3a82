//! Latency histograms that can be merged across machines.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Each bucket is at most 1/128 wide.
const PRECISION_BITS: u32 = 7;

/// How long some operations took. An error is slower than any success.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies {
    pub errors: u64,
    /// Successes, by microseconds rounded up.
    pub histogram_us: BTreeMap<u64, u64>,
}

impl Latencies {
    /// Adds a success's microseconds, or an error.
    pub fn record(&mut self, micros: Option<u64>) {
        match micros {
            Some(micros) => {
                let width = 1 << micros.max(1).ilog2().saturating_sub(PRECISION_BITS);
                *self.histogram_us.entry(micros.next_multiple_of(width)).or_default() += 1;
            }
            None => self.errors += 1,
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.errors += other.errors;
        add(&mut self.histogram_us, other.histogram_us);
    }

    pub fn count(&self) -> u64 {
        self.errors + self.histogram_us.values().sum::<u64>()
    }

    /// The microseconds within which this share ended, or `None` if errors reach into it.
    pub fn quantile(&self, share: f64) -> Option<u64> {
        let (rank, mut seen) = ((self.count() as f64 * share).ceil() as u64, 0);
        self.histogram_us.iter().find_map(|(&micros, count)| {
            seen += count;
            (seen >= rank).then_some(micros)
        })
    }
}

/// Adds one table of counts to another.
pub fn add<K: Ord>(counts: &mut BTreeMap<K, u64>, more: BTreeMap<K, u64>) {
    for (key, count) in more {
        *counts.entry(key).or_default() += count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_round_up_and_errors_are_late() {
        let mut latencies = Latencies::default();
        (1..=990).for_each(|n| latencies.record(Some(n * 100)));
        (0..10).for_each(|_| latencies.record(None));
        assert!((50_000..50_400).contains(&latencies.quantile(0.5).unwrap()));
        assert!((99_000..99_800).contains(&latencies.quantile(0.99).unwrap()));
        assert_eq!(latencies.quantile(0.999), None);
    }
}
