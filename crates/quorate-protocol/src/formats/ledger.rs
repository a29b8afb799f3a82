//! What a replica stores about a whole namespace, for one set of slots.

use std::cmp::Reverse;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::ballot::{Ballot, Era};
use super::bounds::{Ceiling, Horizon};
use super::head_start::{HeadStart, HeadStarts, MAX_HEAD_STARTS};
use super::unsettled::Unsettled;
use crate::crypto::Signed;
use crate::incarnation::Condition;
use crate::map::{NodeId, SlotSet};
use crate::time::Micros;

/// The bounds that outlast a restart. It is committed with the tops that it speaks of.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    /// Whether the replica has merged the namespace.
    pub condition: Condition,
    /// See [`Bounds`](super::bounds::Bounds).
    pub ceiling: Ballot,
    /// The highest ceiling that a writer has signed. An era's certificate vouches for a higher one.
    pub signed_ceiling: Option<Signed<Ceiling>>,
    /// The latest time that a writer has signed, as far as the replica's own clock bore it out. It falls with
    /// that clock.
    pub signed_clock: Micros,
    /// See [`Bounds`](super::bounds::Bounds).
    pub watermark: Ballot,
    /// See [`Bounds`](super::bounds::Bounds).
    pub endorsed: Ballot,
    /// See [`Bounds`](super::bounds::Bounds).
    pub horizon: Horizon,
    /// See [`Bounds`](super::bounds::Bounds).
    pub ripe: Ballot,
    /// The slots that have more than those bounds.
    pub head_starts: HeadStarts,
    /// Watermarks that all members had claimed, oldest first. Each has a time, of which only the differences
    /// mean anything: the replica has run for that long between the two.
    pub claimed: Vec<(Micros, Ballot)>,
    /// The first ballot of the last restore's era. Receipts and horizons below it are void.
    pub restored: Ballot,
    /// Until the watermark reaches this, the replica calls no lower top final, and compares every key.
    pub suspect_below: Ballot,
    /// The incarnation that it knew of each member at its latest accept, or nothing. It could have voted then for
    /// every top that is still an accepted one.
    pub accepted_in: Vec<(NodeId, u32)>,
    /// Whether it has yet to see the last restore's era complete. An erased write can be built on until then.
    #[borsh(deserialize_with = "trailing_flag")]
    pub is_restoring: bool,
    /// See [`Bounds`](super::bounds::Bounds).
    #[borsh(deserialize_with = "trailing_unsettled")]
    pub unsettled: Unsettled,
    /// Present if it has accepted since a switch.
    #[borsh(deserialize_with = "trailing_switch")]
    pub switch: Option<Switch>,
}

/// Which of a replica's accepted tops date from before it left one group for another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Switch {
    /// The members of the old group.
    pub from: Vec<NodeId>,
    /// The lowest ballot that it has accepted since.
    pub lowest: Ballot,
}

/// A ledger is a whole note, and those of release 0.4.0 end before its last fields.
fn trailing<T: BorshDeserialize>(reader: &mut impl Read, absent: T) -> io::Result<T> {
    let mut first = [0];
    match reader.read(&mut first)? {
        0 => Ok(absent),
        _ => T::deserialize_reader(&mut first.chain(reader)),
    }
}

fn trailing_flag(reader: &mut impl Read) -> io::Result<bool> {
    trailing(reader, false)
}

fn trailing_unsettled(reader: &mut impl Read) -> io::Result<Unsettled> {
    trailing(reader, Unsettled::UNKNOWN)
}

fn trailing_switch(reader: &mut impl Read) -> io::Result<Option<Switch>> {
    trailing(reader, None)
}

impl Ledger {
    /// For a namespace that has no top here. Its condition is [`Condition::Voting`] only if the replica
    /// can never have voted in it.
    pub fn new(condition: Condition) -> Self {
        Self {
            condition,
            ceiling: Ballot::first_of(Era::FIRST),
            signed_ceiling: None,
            signed_clock: 0,
            watermark: Ballot::ZERO,
            endorsed: Ballot::ZERO,
            horizon: Horizon::default(),
            ripe: Ballot::ZERO,
            head_starts: HeadStarts::default(),
            claimed: Vec::new(),
            restored: Ballot::ZERO,
            suspect_below: Ballot::ZERO,
            accepted_in: Vec::new(),
            is_restoring: false,
            unsettled: Unsettled::default(),
            switch: None,
        }
    }

    /// For tops of which nothing is known but that they are below `ceiling`: the records of a release
    /// before 0.4.0, or what is left after damage of unknown extent. They count as accepted.
    pub fn of_unproven_tops(condition: Condition, ceiling: Ballot) -> Self {
        Self { ceiling, suspect_below: ceiling, ..Self::new(condition) }
    }

    /// Enters the era of a restore, unless it has. `floor` is the lowest watermark on any disk's copy.
    ///
    /// The restore may have erased the watermarks behind older horizons and claims, so those are void.
    pub fn restore(&mut self, era: Era, floor: Ballot) {
        let first = Ballot::first_of(era);
        if self.restored < first {
            (self.restored, self.suspect_below) = (first, self.suspect_below.max(first));
            self.is_restoring = true;
            (self.horizon.ballot, self.endorsed) = (floor, floor);
            // A watch must still learn that keys may have been dropped.
            for start in std::mem::take(&mut self.head_starts).iter() {
                self.ripe = self.ripe.max(start.ripe);
                self.horizon.clock = self.horizon.clock.max(start.horizon.clock);
            }
            self.ripe = self.ripe.min(floor);
            self.claimed.clear();
            self.ceiling = self.ceiling.max(first);
        }
    }

    /// The ledger of these slots together, each of which had its own. It vouches for no more than any did, and
    /// takes back no promise.
    pub fn of_parts(parts: &[(SlotSet, &Self)]) -> Self {
        let mut all = parts[1..].iter().fold(parts[0].1.clone(), |all, (_, part)| all.join(part));
        all.set_head_starts(parts.iter().flat_map(|(slots, part)| {
            let Self { watermark, horizon, ripe, .. } = **part;
            let own = HeadStart { slots: slots.clone(), watermark, horizon, ripe };
            part.head_starts.within(slots).chain((parts.len() > 1).then_some(own))
        }));
        let starts = all.head_starts.clone();
        for excess in starts.iter().skip(MAX_HEAD_STARTS) {
            (all.horizon, all.ripe) = (all.horizon.join(excess.horizon), all.ripe.max(excess.ripe));
        }
        all.set_head_starts(starts.iter().take(MAX_HEAD_STARTS).cloned());
        all
    }

    /// Keeps those of `each` that the whole set has yet to catch up with.
    pub fn set_head_starts(&mut self, each: impl Iterator<Item = HeadStart>) {
        self.head_starts = each.filter(|it| !self.has_caught_up_with(it)).collect();
    }

    /// The highest horizon, and the highest ripe part, that all of these slots have.
    pub fn horizon_of(&self, slots: &SlotSet) -> (Horizon, Ballot) {
        let (ballot, clock) =
            (self.shared(slots, |it| it.horizon.ballot), self.shared(slots, |it| it.horizon.clock));
        let ripe = self.shared(slots, |it| it.ripe);
        (self.horizon.join(Horizon { ballot, clock }), self.ripe.max(ripe))
    }

    /// The highest `part` that head starts give to every one of these slots.
    fn shared<T: Ord + Default>(&self, slots: &SlotSet, part: fn(&HeadStart) -> T) -> T {
        let (mut starts, mut rest) = (Vec::from_iter(self.head_starts.iter()), slots.clone());
        starts.sort_by_key(|it| Reverse(part(it)));
        let completes = |start: &&HeadStart| {
            rest = rest.without(&start.slots);
            rest.count() == 0
        };
        starts.into_iter().find(completes).map(part).unwrap_or_default()
    }

    /// Whether a head start adds nothing to the set's own bounds.
    pub fn has_caught_up_with(&self, start: &HeadStart) -> bool {
        start.is_reached_by(self.horizon, self.ripe) && self.watermark >= start.horizon.ballot
    }

    /// Whether all the slots of a peer's head start have its horizon here.
    pub fn has_horizon_of(&self, start: &HeadStart) -> bool {
        // A peer can show any number of those that the whole set has passed.
        if start.is_reached_by(self.horizon, self.ripe) {
            return true;
        }
        let (horizon, ripe) = self.horizon_of(&start.slots);
        start.is_reached_by(horizon, ripe)
    }

    /// The highest horizon of any slot.
    pub fn highest_horizon(&self) -> Ballot {
        self.horizon
            .ballot
            .max(self.head_starts.first().map_or(Ballot::ZERO, |it| it.horizon.ballot))
    }

    /// Takes back every watermark, since the store may have lost the tops.
    pub fn forget_watermarks(&mut self) {
        let forget = |it: &HeadStart| HeadStart { watermark: Ballot::ZERO, ..it.clone() };
        (self.watermark, self.head_starts) =
            (Ballot::ZERO, self.head_starts.iter().map(forget).collect());
    }

    /// What holds for the slots of both.
    fn join(self, other: &Self) -> Self {
        let watermark = self.watermark.min(other.watermark);
        let both = [&self, other];
        let signed = both.iter().filter_map(|it| it.signed_ceiling.clone());
        let suspect = both.iter().filter(|it| it.is_suspect()).map(|it| it.suspect_below);
        let is_alike = self.accepted_in == other.accepted_in;
        Self {
            condition: self.condition.max(other.condition),
            ceiling: self.ceiling.max(other.ceiling),
            signed_ceiling: signed.max_by_key(|it| it.body.ballot()),
            signed_clock: self.signed_clock.max(other.signed_clock),
            watermark,
            // Merges must reach this. What was endorsed for some slots alone ends in their head starts.
            endorsed: watermark
                .clamp(self.endorsed.min(other.endorsed), self.endorsed.max(other.endorsed)),
            horizon: Horizon {
                ballot: self.horizon.ballot.min(other.horizon.ballot),
                clock: self.horizon.clock.min(other.horizon.clock),
            },
            ripe: self.ripe.min(other.ripe),
            head_starts: HeadStarts::default(),
            claimed: Vec::new(),
            restored: self.restored.max(other.restored),
            is_restoring: self.is_restoring || other.is_restoring,
            unsettled: self.unsettled.join(other.unsettled),
            suspect_below: suspect.max().unwrap_or(Ballot::ZERO),
            accepted_in: if is_alike { other.accepted_in.clone() } else { Vec::new() },
            switch: other.switch.clone().filter(|_| self.switch == other.switch),
        }
    }

    /// Whether the namespace has never had a write or a promise here.
    pub fn is_unused(&self) -> bool {
        (self.ceiling, self.suspect_below) == (Ballot::first_of(Era::FIRST), Ballot::ZERO)
    }

    /// Whether its watermark has yet to vouch for the tops below [`Ledger::suspect_below`].
    pub fn is_suspect(&self) -> bool {
        self.watermark < self.suspect_below
    }
}
