//! What a replica stores about a whole namespace, for one set of slots.

use borsh::{BorshDeserialize, BorshSerialize};

use super::ballot::{Ballot, Era};
use super::bounds::{Ceiling, Horizon};
use crate::crypto::Signed;
use crate::incarnation::Condition;
use crate::map::NodeId;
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
    /// The latest time that a writer has signed.
    pub signed_clock: Micros,
    /// See [`Bounds`](super::bounds::Bounds).
    pub watermark: Ballot,
    /// See [`Bounds`](super::bounds::Bounds).
    pub endorsed: Ballot,
    /// See [`Bounds`](super::bounds::Bounds).
    pub horizon: Horizon,
    /// See [`Bounds`](super::bounds::Bounds).
    pub ripe: Ballot,
    /// Watermarks that all members had claimed, each with the wall clock then, oldest first.
    pub claimed: Vec<(Micros, Ballot)>,
    /// The first ballot of the last restore's era. Receipts and horizons below it are void.
    pub restored: Ballot,
    /// Until the watermark reaches this, the replica calls no lower top final, and compares every key.
    pub suspect_below: Ballot,
    /// The incarnation that it knew of each member at its latest accept, or nothing. It could have voted then for
    /// every top that is still an accepted one.
    pub accepted_in: Vec<(NodeId, u32)>,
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
            claimed: Vec::new(),
            restored: Ballot::ZERO,
            suspect_below: Ballot::ZERO,
            accepted_in: Vec::new(),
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
            (self.horizon.ballot, self.endorsed) = (floor, floor);
            (self.horizon.clock, self.ripe) = (0, Ballot::ZERO);
            self.claimed.clear();
            self.ceiling = self.ceiling.max(first);
        }
    }

    /// The ledger of this one's slots and another's together. It vouches for no more than either does, and
    /// takes back no promise of either.
    #[must_use]
    pub fn join(self, other: &Self) -> Self {
        let both = [&self, other];
        let signed = both.iter().filter_map(|it| it.signed_ceiling.clone());
        let suspect = both.iter().filter(|it| it.is_suspect()).map(|it| it.suspect_below);
        let is_alike = self.accepted_in == other.accepted_in;
        Self {
            condition: self.condition.max(other.condition),
            ceiling: self.ceiling.max(other.ceiling),
            signed_ceiling: signed.max_by_key(|it| it.body.ballot()),
            signed_clock: self.signed_clock.max(other.signed_clock),
            watermark: self.watermark.min(other.watermark),
            endorsed: self.endorsed.max(other.endorsed),
            horizon: self.horizon.join(other.horizon),
            ripe: self.ripe.max(other.ripe),
            claimed: Vec::new(),
            restored: self.restored.max(other.restored),
            suspect_below: suspect.max().unwrap_or(Ballot::ZERO),
            accepted_in: if is_alike { other.accepted_in.clone() } else { Vec::new() },
        }
    }

    /// Whether its watermark has yet to vouch for the tops below [`Ledger::suspect_below`].
    pub fn is_suspect(&self) -> bool {
        self.watermark < self.suspect_below
    }
}
