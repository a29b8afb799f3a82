//! Atomic reads of several keys, which serve `MGET` and `EXISTS`. They write nothing.
//!
//! An answer is steady if it is known to have held since before its pass began. Otherwise it is fresh.

use super::envelope::Stamp;
use super::seen::{Comparison, Seen};
use super::{Client, Key};
use crate::rule::Rule;
use crate::sim::Time;

const PASSES: [&str; 4] = [
    "snapshots in 1 pass",
    "snapshots in 2 passes",
    "snapshots in 3 passes",
    "snapshots in 4 passes",
];

#[derive(Default)]
struct Pass {
    found: Vec<Seen>,
    fresh: Vec<Key>,
}

impl Client<'_> {
    /// Returns nothing if a get times out, or if two keys keep changing.
    pub async fn snapshot(&self, keys: &[Key]) -> Option<Vec<Seen>> {
        if let [key] = *keys {
            return Some(vec![self.get(key).await?]);
        }
        let sim = self.sim;
        let mut last = Pass::default();
        for event in PASSES {
            let (began, bounds, copies) = (sim.now(), self.bounds(), self.copies());
            let found: Vec<Seen> = sim
                .all(keys.iter().map(|&key| self.get(key)))
                .await
                .into_iter()
                .collect::<Option<_>>()?;
            let bounds =
                if sim.keeps(Rule::SteadyKnownBeforehand) { bounds } else { self.bounds() };
            let copies = if sim.keeps(Rule::SteadyCopyBeforehand) { copies } else { self.copies() };
            let was_decided =
                |id| copies.decision(sim, id).is_some() || !sim.keeps(Rule::SteadyIntentsDecided);
            let is_old = |seen: &Seen| {
                self.is_old(seen, bounds[seen.key], began) && seen.attempt.is_none_or(was_decided)
            };
            let is_unchanged = |seen: &Seen| {
                last.found.iter().any(|old| {
                    old.key == seen.key && old.is_confirmed_by(sim, seen, Comparison::SNAPSHOT)
                })
            };
            let is_fresh = |seen: &&Seen| !is_unchanged(seen) && !is_old(seen);
            let fresh: Vec<Key> = found.iter().filter(is_fresh).map(|seen| seen.key).collect();
            if fresh.is_empty() || fresh.len() == 1 && !sim.keeps(Rule::SnapshotReadsAgain) {
                sim.count(event);
                return Some(found);
            }
            // The others held throughout the last pass, so they held when its one fresh key was read.
            let had_one = last.fresh.len() == 1 || !sim.keeps(Rule::OnlyOneFreshKey);
            if had_one
                && found.iter().all(|seen| last.fresh.contains(&seen.key) || is_unchanged(seen))
            {
                sim.count(event);
                sim.count("snapshots that ended while one key kept changing");
                return Some(last.found);
            }
            last = Pass { found, fresh };
        }
        sim.count("snapshots that gave up");
        None
    }

    /// The watermark of each key's group. Each key stands for a group of its own.
    fn bounds(&self) -> Vec<Time> {
        let by_clock = !self.sim.keeps(Rule::SteadyNotByClock);
        self.space
            .keys
            .iter()
            .map(|key| if by_clock { self.sim.now() } else { key.watermark() })
            .collect()
    }

    /// Whether the answer's record is within the bound, and any expiry came before the pass began.
    fn is_old(&self, seen: &Seen, bound: Time, began: Time) -> bool {
        let sim = self.sim;
        if let Some(horizon) = seen.missing_under {
            return (horizon.ballot <= bound || !sim.keeps(Rule::SteadyMindsHorizon))
                && (horizon.clock <= began || !sim.keeps(Rule::SteadyMindsHorizonClock));
        }
        let ballot = match seen.version.stamp {
            Stamp::Written(stamp) if !sim.keeps(Rule::SteadyNotByStamp) => stamp,
            _ => seen.ballot,
        };
        ballot <= bound
            && (seen.content() == seen.version.content_at(began)
                || !sim.keeps(Rule::SteadyMindsDeadlines))
    }
}
