//! Each seed has its own mix of calls and faults, so that rare combinations are common in some seeds.

use crate::sim::random::Random;
use Kind::*;

#[derive(Clone, Copy)]
pub enum Kind {
    Get,
    Put,
    Update,
    Transact,
    WatchAndTransact,
    Snapshot,
    Forward,
    Settle,
    Sweep,
    Resolve,
}

const KINDS: &[Kind] = &[
    Get,
    Get,
    Put,
    Update,
    Update,
    Transact,
    WatchAndTransact,
    Snapshot,
    Snapshot,
    Forward,
    Settle,
    Sweep,
    Resolve,
];

pub struct Mix {
    pub keys: usize,
    pub kinds: Vec<Kind>,
    /// The most calls that one caller makes.
    pub calls: usize,
    pub values: usize,
    pub lifetime: usize,
    /// Whether the keys are written, and the watermarks have passed them, before the callers begin.
    pub is_warm: bool,
    /// The odds that a client tidies every key.
    pub tidy_odds: usize,
    /// The odds that a call of one key takes key 0, whatever it would have chosen.
    pub hot_odds: usize,
    pub delete_odds: usize,
    pub deadline_odds: usize,
    pub unlocked_odds: usize,
    pub meddling_odds: usize,
    pub fault_odds: usize,
}

impl Mix {
    pub fn new(random: &Random) -> Self {
        let general = Self::general(random);
        match random.below(11) {
            0 => general.for_renewals(random),
            1 => general.for_snapshots(random),
            2 => general.for_absence(random),
            3 => general.for_premises(random),
            4 => general.for_puts(random),
            _ => general,
        }
    }

    fn general(random: &Random) -> Self {
        let mut kinds = vec![random.pick(&[Transact, Transact, WatchAndTransact, Forward])];
        kinds.extend((0..2 + random.below(4)).map(|_| random.pick(KINDS)));
        Self {
            keys: random.pick(&[2, 2, 2, 3, 3, 5]),
            kinds,
            calls: 3,
            values: random.pick(&[2, 1_000_000, 1_000_000]),
            lifetime: random.pick(&[40, 80, 250]),
            is_warm: random.one_in(2),
            tidy_odds: random.pick(&[0, 0, 0, 1, 2]),
            hot_odds: 0,
            delete_odds: random.pick(&[0, 0, 1, 2, 2, 5, 5]),
            deadline_odds: random.pick(&[0, 0, 0, 1, 2, 2]),
            unlocked_odds: random.pick(&[0, 1, 2]),
            meddling_odds: random.pick(&[0, 3, 10, 40]),
            fault_odds: random.pick(&[0, 0, 5, 20]),
        }
    }

    fn for_renewals(self, random: &Random) -> Self {
        let kinds = vec![Update, Update, Get, Get, random.pick(KINDS)];
        let (meddling_odds, fault_odds) = (random.pick(&[2, 5, 20]), random.pick(&[2, 3]));
        Self {
            keys: 2,
            kinds,
            calls: 5,
            hot_odds: 1,
            delete_odds: 0,
            deadline_odds: 2,
            meddling_odds,
            fault_odds,
            ..self
        }
    }

    fn for_snapshots(self, random: &Random) -> Self {
        let kinds = vec![Snapshot, Snapshot, random.pick(&[Put, Transact]), random.pick(KINDS)];
        let (meddling_odds, fault_odds) = (random.pick(&[2, 4, 8]), random.pick(&[0, 2]));
        Self {
            keys: random.pick(&[2, 3]),
            kinds,
            calls: 5,
            is_warm: true,
            meddling_odds,
            fault_odds,
            ..self
        }
    }

    fn for_absence(self, random: &Random) -> Self {
        let kinds =
            vec![WatchAndTransact, random.pick(&[Put, Transact, Transact]), random.pick(KINDS)];
        Self {
            keys: 2,
            kinds,
            delete_odds: random.pick(&[1, 2]),
            meddling_odds: random.pick(&[4, 8]),
            ..self
        }
    }

    fn for_premises(self, random: &Random) -> Self {
        let kinds = vec![random.pick(&[Transact, WatchAndTransact]), Get, Get, random.pick(KINDS)];
        Self { kinds, calls: 5, is_warm: true, deadline_odds: 2, unlocked_odds: 2, ..self }
    }

    fn for_puts(self, random: &Random) -> Self {
        let kinds = vec![Put, Put, Get, random.pick(&[Update, Transact]), random.pick(KINDS)];
        Self { keys: 2, kinds, calls: 4, hot_odds: 1, ..self }
    }

    pub fn has_deadlines(&self) -> bool {
        self.deadline_odds > 0
    }
}
