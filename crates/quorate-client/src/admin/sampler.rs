//! Samples a replica's keys from all of its feed, with few requests.
//!
//! An overwritten record moves to the feed's end, so the keys on which a replica can be stale are
//! found there. No reply says where the end is, but a listing from past the end starts over. So the
//! sampler doubles its position until it overshoots, and then bisects.

use quorate_protocol::record::Id;
use quorate_protocol::wire::Cursor;
use rand::seq::IndexedRandom;

/// The most keys that are read from one group.
pub(super) const SAMPLE: usize = 32;

#[derive(Default)]
pub(super) struct Sampler {
    cursor: Cursor,
    /// The end of the furthest stretch that was listed, and that stretch's length.
    reached: u64,
    stretch: u64,
    /// The least position that is known to have no key after it.
    past: Option<u64>,
    /// The furthest keys, the latest first.
    latest: Vec<Id>,
    /// Some keys of each stretch.
    scattered: Vec<Id>,
}

impl Sampler {
    /// Where to list next.
    pub(super) fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Takes the listing from [`Sampler::cursor`], and says whether to ask for another.
    pub(super) fn hear(&mut self, ids: &[Id], next: Cursor, more: bool) -> bool {
        let asked = self.cursor.position;
        if asked > self.reached && (next.position < asked || (ids.is_empty() && !more)) {
            self.past = Some(asked);
        } else {
            self.latest.splice(..0, ids.iter().rev().take(SAMPLE).copied());
            self.latest.truncate(SAMPLE);
            self.scattered.extend(ids.sample(&mut rand::rng(), SAMPLE));
            if !more {
                return false;
            }
            (self.reached, self.stretch) = (next.position, next.position.saturating_sub(asked));
        }
        let leap = match self.past.map(|past| past.saturating_sub(self.reached) / 2) {
            None => self.reached,
            Some(half) if half >= self.stretch => half,
            Some(_) => 0,
        };
        self.cursor = Cursor { position: self.reached.saturating_add(leap), ..next };
        true
    }

    /// The latest writes, which a stale replica is likeliest to lack, in turn with keys taken at random.
    pub(super) fn sample(&self) -> Vec<Id> {
        let pairs = self.latest.iter().zip(self.scattered.sample(&mut rand::rng(), SAMPLE));
        pairs.flat_map(|(latest, any)| [*latest, *any]).take(SAMPLE).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(position: u64) -> Id {
        let mut id = Id(Default::default());
        id.0[..8].copy_from_slice(&position.to_be_bytes());
        id
    }

    #[test]
    fn the_last_key_is_found_in_few_requests() {
        const REPLY: u64 = 100;
        for keys in [1, 99, 100, 101, 200, 250, 4000, 123_456, 10_000_000] {
            // Other namespaces' records may follow.
            for end in [keys, 3 * keys] {
                let mut sampler = Sampler::default();
                let is_done = (0..40).any(|_| {
                    let from = Some(sampler.cursor().position).filter(|&at| at <= end).unwrap_or(0);
                    let ids: Vec<Id> = (from..keys.min(from + REPLY)).map(id).collect();
                    let position = if from + REPLY < keys { from + REPLY } else { end };
                    !sampler.hear(&ids, Cursor { issuer: 1, position }, position < end)
                });
                assert!(is_done, "{keys} keys of {end}");
                assert_eq!(sampler.sample()[0], id(keys - 1), "{keys} keys of {end}");
            }
        }
    }
}
