//! The ballots that a replica keeps for a whole namespace, and what it says of one key.

use borsh::{BorshDeserialize, BorshSerialize};

use super::ballot::{Ballot, Era};
use super::unsettled::Unsettled;
use crate::crypto::{PublicKey, Statement};
use crate::record::Namespace;
use crate::time::Micros;

/// What a replica knows of its *top*, which is the one write that it keeps for a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum State {
    /// It came through a merge, so the replica casts no vote for it.
    Copied,
    /// The replica has voted for it.
    Accepted,
    /// The replica knows that it was chosen.
    Final,
}

/// The lowest watermark and the lowest clock among the endorsements of 2f+1 members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Horizon {
    /// Only writes below it may be dropped.
    pub ballot: Ballot,
    /// Only writes whose discard time it has reached may be dropped.
    pub clock: Micros,
}

impl Horizon {
    /// The later of each part. Both parts of each horizon stay true for ever.
    #[must_use]
    pub fn join(self, other: Self) -> Self {
        Self { ballot: self.ballot.max(other.ballot), clock: self.clock.max(other.clock) }
    }
}

/// What a replica says of a whole namespace. Each is on its disk, or follows from what is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bounds {
    /// It has promised and accepted only ballots below this.
    pub ceiling: Ballot,
    /// It will promise and accept nothing below this, and its answers show what it has accepted there.
    pub minimum: Ballot,
    /// Its top is at or above every write that can ever be chosen below this, unless it dropped the key.
    pub watermark: Ballot,
    /// The highest watermark that it may have endorsed.
    pub endorsed: Ballot,
    /// The highest that it knows.
    pub horizon: Horizon,
    /// As much of the horizon as has waited out the grace. A new era raises the rest at once, and drops nothing.
    pub ripe: Ballot,
    /// From when its unsettled ballots date. This alone is shown before it is on the disk.
    pub unsettled: Unsettled,
}

impl Bounds {
    /// The horizon under which the replica may have dropped keys, or have learned that its peers did.
    pub fn ripe_horizon(&self) -> Horizon {
        Horizon { ballot: self.ripe.min(self.horizon.ballot), ..self.horizon }
    }
}

/// A writer's bound on the ballots in use in its namespace.
///
/// A replica promises only under a ceiling that it has on disk, so promises need no fsync: after a
/// restart it refuses everything below the ceiling. Since it is signed, no liar can inflate it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ceiling {
    /// The namespace.
    pub namespace: Namespace,
    /// The writer that signs it.
    pub signer: PublicKey,
    /// Its era.
    pub era: Era,
    /// It allows the counters below this.
    pub counter: Micros,
    /// The writer's wall clock. No replica endorses a later time than a writer has signed, so servers'
    /// clocks alone can't destroy data.
    pub clock: Micros,
}

impl Ceiling {
    /// The lowest ballot that it does not allow.
    pub fn ballot(&self) -> Ballot {
        Ballot::at(self.era, self.counter)
    }
}

impl Statement for Ceiling {
    const DOMAIN: &'static str = "quorate/1/ballot-ceiling";
}
