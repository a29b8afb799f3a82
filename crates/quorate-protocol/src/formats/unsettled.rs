//! Whether a writer whose credential has ended may have left a write unfinished.
//!
//! Nothing shows when a signature was made. But an honest writer had 2f+1 promises for its write, so f+1 members that
//! are up and honest can say that the write may be from before the end. Each says so until 2f+1 watermarks have passed
//! its promise. No call needs to believe the write after that.

use borsh::{BorshDeserialize, BorshSerialize};

use super::ballot::Ballot;
use crate::credential::Grant;
use crate::time::Micros;

/// How a credential has ended, although no charter voids its signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ending {
    expired_at: Option<Micros>,
    is_revoked: bool,
}

impl Ending {
    /// Returns `None` if the credential still works at this reading of the wall clock.
    pub fn of(grant: &Grant, is_revoked: bool, wall: Micros) -> Option<Self> {
        let expired_at = grant.expires.filter(|_| grant.has_expired(wall));
        (is_revoked || expired_at.is_some()).then_some(Self { expired_at, is_revoked })
    }
}

/// What a replica says of its *unsettled* ballots. Those are under its ceiling, and 2f+1 watermarks have yet to pass them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unsettled {
    /// It promised none of them before this time on its wall clock.
    pub since: Micros,
    /// Its ceiling when it last heard of a revocation, or zero if none of them is below that.
    pub revoked_under: Ballot,
}

impl Default for Unsettled {
    fn default() -> Self {
        Self::NONE
    }
}

impl Unsettled {
    /// All of its ballots are settled.
    pub const NONE: Self = Self { since: Micros::MAX, revoked_under: Ballot::ZERO };

    /// For a disk of a release that kept no such account.
    pub const UNKNOWN: Self = Self { since: 0, revoked_under: Ballot::MAX };

    /// Whether the replica may have promised `ballot` before that end.
    pub fn may_precede(&self, ending: Ending, ballot: Ballot) -> bool {
        ending.expired_at.is_none_or(|end| self.since < end)
            && (!ending.is_revoked || ballot < self.revoked_under)
    }

    /// What holds for the ballots of both.
    #[must_use]
    pub fn join(self, other: Self) -> Self {
        let since = self.since.min(other.since);
        Self { since, revoked_under: self.revoked_under.max(other.revoked_under) }
    }
}
