//! Checks that ballots stay near the clients' clocks, whatever liars claim.
//!
//! Within an era, ballots may lead the true time by what the clocks have gained, by two seconds
//! for each minimum ballot that an honest replica has shown ahead of time, and by a fixed allowance. A new
//! era forgets all of that, except what an honest replica carries into it under its own fast clock.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::{Bounds, Ceiling};
use quorate_protocol::time::{Micros, SECOND};

const HEADROOM: Micros = 2 * SECOND;
const ALLOWANCE: Micros = 61 * SECOND + HEADROOM;

/// What the clocks account for in one era.
#[derive(Clone, Copy, Default)]
struct Drift {
    /// How far the fastest user's clock was ahead when it began.
    initial: Micros,
    /// By how much users' clocks have jumped since.
    jumps: Micros,
}

#[derive(Default)]
pub struct Leads {
    /// How far each user's clock was last ahead.
    skews: BTreeMap<usize, i64>,
    drift: BTreeMap<Era, Drift>,
    minimums: BTreeSet<Ballot>,
    /// The highest counter that a client has signed in each era, or that a thief may have.
    signed: BTreeMap<Era, Micros>,
    /// The longest lead that an honest replica may have carried into each.
    carried: BTreeMap<Era, Micros>,
}

impl Leads {
    /// Call it whenever a user's client may read its clock.
    pub fn note_clock(&mut self, user: usize, skew: i64, era: Era) {
        let fastest = self.skews.values().fold(skew, |most, &other| most.max(other));
        self.drift.entry(era).or_insert(Drift { initial: fastest.max(0).unsigned_abs(), jumps: 0 });
        let jump = skew.abs_diff(self.skews.insert(user, skew).unwrap_or(0));
        self.drift.values_mut().for_each(|it| it.jumps = it.jumps.saturating_add(jump));
    }

    /// A thief has signed a ceiling in this era, and so may take its ballots anywhere.
    pub fn note_theft(&mut self, era: Era) {
        self.drift.insert(era, Drift { initial: Micros::MAX, jumps: 0 });
        self.signed.insert(era, Micros::MAX);
    }

    /// An honest replica, whose clock has been this far `ahead`, shows these bounds at `true_time`.
    pub fn note_bounds(&mut self, bounds: &Bounds, ahead: Micros, true_time: Micros) {
        self.note_tail(bounds.minimum, ahead, true_time);
        self.minimums.extend(Some(bounds.minimum).filter(|it| it.counter > true_time));
    }

    /// The same for a ballot that it tells a client to pass. That counts only as far as both its clock and an
    /// earlier era's ballots had got.
    pub fn note_tail(&mut self, tail: Ballot, ahead: Micros, true_time: Micros) {
        let earlier = self.signed.range(..tail.era).map(|it| *it.1).max().unwrap_or(0);
        let lead = tail.counter.min(earlier).saturating_sub(true_time).min(ahead);
        raise(&mut self.carried, tail.era, lead);
    }

    /// Notes a ceiling that a client signs at `true_time`. Returns by how much it is too high, if it is.
    pub fn excess(&mut self, ceiling: &Ceiling, true_time: Micros) -> Option<Micros> {
        raise(&mut self.signed, ceiling.era, ceiling.counter);
        let Drift { initial, jumps } = self.drift.get(&ceiling.era).copied().unwrap_or_default();
        let carried = self.carried.get(&ceiling.era).copied().unwrap_or(0);
        let drift = initial.max(carried).saturating_add(jumps);
        let allowed = true_time + ALLOWANCE + HEADROOM * self.minimums.len() as Micros;
        ceiling.counter.checked_sub(allowed.checked_add(drift)?)
    }
}

fn raise(by_era: &mut BTreeMap<Era, Micros>, era: Era, least: Micros) {
    let most = by_era.entry(era).or_default();
    *most = least.max(*most);
}

#[test]
fn a_lead_enters_a_new_era_only_under_a_fast_clock_and_from_an_earlier_one() {
    use quorate_protocol::crypto::PublicKey;
    use quorate_protocol::record::Namespace;

    let (hour, namespace, signer) = (3600 * SECOND, Namespace([0; 8]), PublicKey([0; 32]));
    let ceiling = |era, counter| Ceiling { namespace, signer, era: Era(era), counter, clock: 0 };
    let allows = |earlier, ahead, tail| {
        let mut leads = Leads::default();
        leads.excess(&ceiling(1, earlier), 0);
        leads.note_tail(Ballot::at(Era(2), tail), ahead, 0);
        leads.excess(&ceiling(2, hour), 0).is_none()
    };
    assert!(allows(hour, hour, hour));
    assert!(!allows(0, hour, hour) && !allows(hour, 0, hour) && !allows(hour, hour, 0));
}
