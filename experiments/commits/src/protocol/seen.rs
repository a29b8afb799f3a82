//! What a reader remembers of a key, and how it tells later that the key is unchanged.

use super::Key;
use super::envelope::{Content, Stamp, Version};
use super::status::Id;
use crate::rule::Rule;
use crate::sim::register::Horizon;
use crate::sim::{Sim, Time};

/// The result of a get, which is also what a `WATCH` remembers.
#[derive(Clone, Copy)]
pub struct Seen {
    pub key: Key,
    pub(super) version: Version,
    /// The time by which its deadline is judged.
    pub(super) asked: Time,
    /// The watermark that came with the answer. Every later record of the key is above it.
    pub(super) watermark: Time,
    /// The ballot of the key's record, unless `missing_under` says that it has none.
    pub(super) ballot: Time,
    pub(super) missing_under: Option<Horizon>,
    /// Set if that record is an intent.
    pub(super) attempt: Option<Id>,
}

/// Three uses of one test. Each names its own rules, so that a variant can weaken one use alone.
#[derive(Clone, Copy)]
pub(super) struct Comparison {
    stamps: Rule,
    horizon: Rule,
    deadlines: Rule,
}

impl Comparison {
    pub const VALIDATION: Self = Self {
        stamps: Rule::ValidationComparesStamps,
        horizon: Rule::ValidationMindsHorizon,
        deadlines: Rule::ValidationMindsDeadlines,
    };
    pub const PREMISES: Self = Self {
        stamps: Rule::PremisesCompareStamps,
        horizon: Rule::PremisesMindHorizon,
        deadlines: Rule::PremisesMindDeadlines,
    };
    pub const SNAPSHOT: Self = Self {
        stamps: Rule::SnapshotComparesStamps,
        horizon: Rule::SnapshotMindsHorizon,
        deadlines: Rule::SnapshotMindsDeadlines,
    };
}

impl Seen {
    pub fn content(&self) -> Option<Content> {
        self.version.content_at(self.asked)
    }

    /// Whether the key, which holds `later` at `time`, has certainly not been written or expired since.
    pub(super) fn still_holds(&self, sim: &Sim, later: &Version, time: Time) -> bool {
        let watermark =
            if sim.keeps(Rule::WatermarkNotClock) { self.watermark } else { self.asked };
        self.content() == later.content_at(time)
            && match later.stamp {
                Stamp::Written(_) => later.stamp == self.version.stamp,
                Stamp::Missing(horizon) => {
                    horizon <= watermark || !sim.keeps(Rule::HorizonGuardsAbsence)
                }
            }
    }

    pub(super) fn is_confirmed_by(&self, sim: &Sim, later: &Self, comparison: Comparison) -> bool {
        let time = if sim.keeps(comparison.deadlines) { later.asked } else { self.asked };
        let rule = match later.version.stamp {
            Stamp::Written(_) => comparison.stamps,
            Stamp::Missing(_) => comparison.horizon,
        };
        if sim.keeps(rule) {
            self.still_holds(sim, &later.version, time)
        } else {
            self.content() == later.version.content_at(time)
        }
    }
}
