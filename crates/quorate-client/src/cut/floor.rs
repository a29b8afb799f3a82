//! The ballots below which a copy of the changes need not look.
//!
//! A slot's *floor* is a watermark that 2f+1 members have claimed. So every later quorum has an honest member
//! whose tops are at or above each write that can ever be chosen below the floor. A later get or listing misses
//! no such write, and any other change is listed at or above the floor, unless a member has dropped it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_engine::listing::{AllBounds, Listing, Page, Witnesses};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::map::{Map, SLOTS, SlotSet, slot};
use quorate_protocol::record::Id;
use quorate_protocol::time::{Micros, SECOND};

use super::table::AllLists;

/// Honest members that keep up have watermarks within this of one another.
const LONG_LAG: Micros = 60 * SECOND;

/// Backups store its [`borsh`] encoding.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Floor {
    /// Each slot is in one.
    ballots: Vec<(SlotSet, Ballot)>,
    /// The era of the last restore or salvage. A later one may have erased any write.
    recovered: Option<Era>,
}

impl Floor {
    /// Lists from this one are empty, and show only the members' bounds.
    pub(super) fn above_all() -> Self {
        let ballots = vec![(SlotSet::from_fn(|_| true), Ballot::MAX)];
        Self { ballots, recovered: Some(Ballot::MAX.era) }
    }

    /// Lists from this one have every top.
    pub(super) fn lowest_after(recovered: Option<Era>) -> Self {
        Self { ballots: vec![(SlotSet::from_fn(|_| true), Ballot::ZERO)], recovered }
    }

    /// Takes in the claims that came with `lists`. The copy must have been brought up to those.
    pub(super) fn raised(&self, map: &Map, lists: &AllLists) -> Self {
        let each = Vec::from_iter((0..SLOTS).map(|slot| {
            let claims = &lists[&map.layout.slots[slot]].claims;
            claimed_by(map.quorum(), claims, slot).max(self.of_slot(slot))
        }));
        let with = |ballot: &Ballot| (SlotSet::from_fn(|slot| each[slot] == *ballot), *ballot);
        Self { ballots: BTreeSet::from_iter(&each).into_iter().map(with).collect(), ..*self }
    }

    /// Whether these claims would leave a slot far below the watermark of an honest member.
    pub(super) fn lags(map: &Map, lists: &AllLists) -> bool {
        (0..SLOTS).any(|slot| {
            let claims = &lists[&map.layout.slots[slot]].claims;
            let [floor, honest] =
                [map.quorum(), map.faults() + 1].map(|members| claimed_by(members, claims, slot));
            honest.counter.saturating_sub(floor.counter) > LONG_LAG
        })
    }

    fn of_slot(&self, slot: usize) -> Ballot {
        self.ballots.iter().find(|it| it.0.contains(slot)).map_or(Ballot::ZERO, |it| it.1)
    }

    pub(super) fn of(&self, id: &Id) -> Ballot {
        self.of_slot(slot(id))
    }

    pub(super) fn lowest(&self, slots: &SlotSet) -> Ballot {
        let own = self.ballots.iter().filter(|it| it.0.intersection(slots).count() > 0);
        own.map(|it| it.1).min().unwrap_or(Ballot::MAX)
    }

    /// Whether a member with these bounds may have dropped a top of these slots that is not below it.
    fn is_passed(&self, slots: &SlotSet, bounds: &AllBounds) -> bool {
        bounds.iter().any(|(some, bounds)| {
            let dropped = bounds.ripe_horizon();
            dropped.clock > 0 && dropped.ballot > self.lowest(&some.intersection(slots))
        })
    }
}

/// The highest watermark of `slot` that this many members have claimed.
fn claimed_by(members: usize, claims: &[AllBounds], slot: usize) -> Ballot {
    let claim = |all: &AllBounds| Some(all.iter().find(|it| it.0.contains(slot))?.1.watermark);
    let mut watermarks = Vec::from_iter(claims.iter().filter_map(claim));
    watermarks.sort_unstable();
    watermarks.into_iter().nth_back(members - 1).unwrap_or_default()
}

/// The bounds under which one group's lists last reached their ends.
#[derive(Default)]
pub(super) struct Claims {
    bounds: BTreeMap<Witnesses, AllBounds>,
    /// The members that may have dropped a delete above the floor. Their lists confirm nothing.
    pub(super) passed: Witnesses,
    /// When to stop waiting for the other members' lists.
    give_up: Option<Micros>,
}

impl Claims {
    pub(super) fn note(&mut self, page: &Page, (floor, slots): (&Floor, &SlotSet)) {
        if let Some(bounds) = &page.ended_under {
            self.passed |= if floor.is_passed(slots, bounds) { page.member } else { 0 };
            self.bounds.insert(page.member, bounds.clone());
        }
    }

    pub(super) fn all(&self) -> Vec<AllBounds> {
        self.bounds.values().cloned().collect()
    }

    /// Whether the lists can't show all that has changed since the floor. Liars can bring that about only if an
    /// honest list is late by `wait`.
    pub(super) fn have_gap(
        &mut self,
        (listing, map): (&Listing, &Map),
        floor: &Floor,
        (now, wait): (Micros, Micros),
    ) -> bool {
        let is_quorum = |members: Witnesses| members.count_ones() as usize >= map.quorum();
        let finished = listing.finished();
        let is_short = is_quorum(finished) && !is_quorum(finished & !self.passed);
        self.give_up = is_short.then(|| self.give_up.unwrap_or(now + wait));
        listing.last_recovery() > floor.recovered
            || self.passed.count_ones() as usize > map.faults()
            || self.give_up.is_some_and(|it| it <= now)
    }
}

#[test]
fn a_floor_needs_the_claims_of_a_quorum() {
    use quorate_protocol::formats::bounds::Bounds;

    let floor = |counters: &[u64]| {
        let claim = |counter: &u64| {
            let watermark = Ballot::at(Era::FIRST, *counter);
            [(SlotSet::from_fn(|_| true), Bounds { watermark, ..Bounds::default() })].into()
        };
        claimed_by(3, &Vec::from_iter(counters.iter().map(claim)), 0).counter
    };
    // The liar and the two laggards may be all that a later get hears.
    assert_eq!([floor(&[999, 30, 20, 10]), floor(&[999, 30, 10]), floor(&[999, 30])], [20, 10, 0]);
    assert_eq!(floor(&[0, 30, 30, 30]), 30);
}
