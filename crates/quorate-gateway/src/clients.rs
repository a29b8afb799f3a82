//! The gateway's clients of the cluster, and how many of their threads it keeps at work.
//!
//! Each client batches and signs by itself, so the fewest that keep up cost the least.

use std::num::NonZeroUsize;
use std::time::Duration;

use quorate_client::{Client, ClientConfig, OpenError};
use quorate_protocol::map::Map;

/// Another client is put to work once one has been this busy.
const STRAINED: f64 = 0.85;
/// One is rested once the others would be less busy than this, for [`CALM_REVIEWS`] in a row.
const EASY: f64 = 0.6;
const CALM_REVIEWS: u32 = 20;

/// A client at rest has a sleeping thread, and dials nobody until it is first used.
pub(crate) fn open(config: &ClientConfig, most: NonZeroUsize) -> Result<Vec<Client>, OpenError> {
    (0..most.get()).map(|_| Client::from_config(config)).collect()
}

pub(crate) fn newest_map(clients: &[Client]) -> Map {
    clients.iter().map(Client::map).max_by_key(|map| map.epoch()).expect("there is a client")
}

/// Decides how many clients are at work.
pub(crate) struct Roster {
    pub(crate) working: usize,
    /// Each thread's CPU time at the last review.
    spent: Vec<Duration>,
    calm_reviews: u32,
}

impl Roster {
    pub(crate) fn new(clients: usize) -> Self {
        Self { working: 1, spent: vec![Duration::ZERO; clients], calm_reviews: 0 }
    }

    /// Takes each thread's CPU time so far, and the time since the last review.
    pub(crate) fn review(&mut self, spent: impl Iterator<Item = Duration>, period: Duration) {
        let loads = self.spent.iter_mut().zip(spent).map(|(before, now)| {
            now.saturating_sub(std::mem::replace(before, now)).div_duration_f64(period)
        });
        let total: f64 = loads.sum();
        let is_calm = total < EASY * (self.working - 1) as f64;
        self.calm_reviews = if is_calm { self.calm_reviews + 1 } else { 0 };
        if total > STRAINED * self.working as f64 {
            self.working = self.spent.len().min(self.working + 1);
        } else if self.calm_reviews >= CALM_REVIEWS {
            (self.working, self.calm_reviews) = (self.working - 1, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_join_under_strain_and_rest_after_a_calm() {
        let (mut roster, mut spent) = (Roster::new(3), Duration::ZERO);
        let mut working_after = |reviews, cores: f64| {
            for _ in 0..reviews {
                spent += Duration::from_secs_f64(cores.min(roster.working as f64) / 3.0);
                roster.review([spent; 3].into_iter(), Duration::from_secs(1));
            }
            roster.working
        };
        assert_eq!(working_after(50, 0.8), 1);
        assert_eq!(working_after(50, 1.3), 2);
        assert_eq!(working_after(50, 9.0), 3);
        assert_eq!(working_after(CALM_REVIEWS - 1, 0.1), 3);
        assert_eq!(working_after(50, 0.8), 2);
        assert_eq!(working_after(50, 0.0), 1);
    }
}
