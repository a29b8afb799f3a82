//! Checks that ballots stay near the clients' clocks, whatever liars claim.
//!
//! Within a generation, ballots may lead the true time by what the clocks have gained, by two seconds
//! for each ceiling that an honest replica has taken as its floor, and by a fixed allowance. A new
//! generation forgets all of that.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::proposal::{Ballot, Ceiling};
use quorate_protocol::time::{Micros, SECOND};

const HEADROOM: Micros = 2 * SECOND;
const ALLOWANCE: Micros = 61 * SECOND + HEADROOM;

#[derive(Default)]
pub struct Leads {
    /// How far each user's clock was last ahead.
    skews: BTreeMap<usize, i64>,
    /// What the clocks account for, in each generation that has begun.
    drift: BTreeMap<u32, Micros>,
    floors: BTreeSet<Micros>,
}

impl Leads {
    /// Call it whenever a user's client may read its clock.
    pub fn note_clock(&mut self, user: usize, skew: i64, generation: u32) {
        let fastest = self.skews.values().fold(skew, |most, &other| most.max(other));
        self.drift.entry(generation).or_insert(fastest.max(0).unsigned_abs());
        let jump = skew.abs_diff(self.skews.insert(user, skew).unwrap_or(0));
        self.drift.values_mut().for_each(|drift| *drift = drift.saturating_add(jump));
    }

    /// An honest replica reports this promise.
    pub fn note_promise(&mut self, promised: Ballot) {
        if promised == Ballot::highest_at(promised.time) && promised.time.is_multiple_of(SECOND) {
            self.floors.insert(promised.time);
        }
    }

    /// By how much a ceiling that a client signs at `true_time` is too high, if it is.
    pub fn excess(&self, ceiling: &Ceiling, true_time: Micros) -> Option<Micros> {
        let drift = self.drift.get(&ceiling.generation).copied().unwrap_or(0);
        let allowed = true_time + ALLOWANCE + HEADROOM * self.floors.len() as Micros;
        ceiling.time.checked_sub(allowed.saturating_add(drift))
    }
}
