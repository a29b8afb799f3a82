//! Checks that ballots stay near the clients' clocks, whatever liars claim.
//!
//! Within an era, ballots may lead the true time by what the clocks have gained, by two seconds
//! for each minimum ballot that an honest replica has shown ahead of time, and by a fixed allowance. A new
//! era forgets all of that.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::{Bounds, Ceiling};
use quorate_protocol::time::{Micros, SECOND};

const HEADROOM: Micros = 2 * SECOND;
const ALLOWANCE: Micros = 61 * SECOND + HEADROOM;

#[derive(Default)]
pub struct Leads {
    /// How far each user's clock was last ahead.
    skews: BTreeMap<usize, i64>,
    /// What the clocks account for, in each era that has begun.
    drift: BTreeMap<Era, Micros>,
    minimums: BTreeSet<Ballot>,
}

impl Leads {
    /// Call it whenever a user's client may read its clock.
    pub fn note_clock(&mut self, user: usize, skew: i64, era: Era) {
        let fastest = self.skews.values().fold(skew, |most, &other| most.max(other));
        self.drift.entry(era).or_insert(fastest.max(0).unsigned_abs());
        let jump = skew.abs_diff(self.skews.insert(user, skew).unwrap_or(0));
        self.drift.values_mut().for_each(|drift| *drift = drift.saturating_add(jump));
    }

    /// A thief has signed a ceiling in this era, and so may take its ballots anywhere.
    pub fn note_theft(&mut self, era: Era) {
        self.drift.insert(era, Micros::MAX);
    }

    /// An honest replica shows these bounds at `true_time`.
    pub fn note_bounds(&mut self, bounds: &Bounds, true_time: Micros) {
        self.minimums.extend(Some(bounds.minimum).filter(|it| it.counter > true_time));
    }

    /// By how much a ceiling that a client signs at `true_time` is too high, if it is.
    pub fn excess(&self, ceiling: &Ceiling, true_time: Micros) -> Option<Micros> {
        let drift = self.drift.get(&ceiling.era).copied().unwrap_or(0);
        let allowed = true_time + ALLOWANCE + HEADROOM * self.minimums.len() as Micros;
        ceiling.counter.checked_sub(allowed.checked_add(drift)?)
    }
}
