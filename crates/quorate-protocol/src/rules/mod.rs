//! The rules that make an answer right.
//!
//! They are pure: they have no clock, no sessions, and no view of who is fast or trusted. The client
//! and the replica decide whom to ask and how long to wait, and neither can change what a rule says.
//! A *member* is a replica's index in its group, in the map's order.
//!
//! | Module | What it decides | After |
//! |---|---|---|
//! | [`quorum`] | Whether some members are enough | Malkhi and Reiter's dissemination quorums |
//! | [`tally`] | Whether a write is decided, and whether it is current | CASPaxos |
//! | [`lineage`] | Whether a preempted call has taken effect, and when a put is absorbed | |
//! | [`eras`] | Whose signatures count, and when an era is complete | |
//! | [`pass`] | What a lookup shows, how far a watermark may rise, and when a merge ends | Michael et al.'s crash vectors |
//! | [`endorse`] | What a replica may endorse, and the horizon that results | |
//! | [`responses`] | What the members are known to hold for one key | |
//! | [`read`] | What a get returns or writes back | ABD |
//! | [`columns`] | The same for a key on which a quorum agrees | |
//! | [`write`] | When a record is saved or a proposal chosen | ABD |
//! | [`proposer`] | What an update builds on, and how an instance ended | CASPaxos and Gryff |
//! | [`clock`] | Whether a key's deadline has passed | |
//! | [`void`] | What a record from before a completed rotation stands for | |

pub(crate) mod clock;
pub(crate) mod columns;
pub mod endorse;
pub mod eras;
pub mod lineage;
pub mod pass;
pub(crate) mod proposer;
pub mod quorum;
pub(crate) mod read;
pub(crate) mod responses;
pub mod tally;
#[cfg(test)]
mod tests;
pub(crate) mod void;
pub(crate) mod write;

use crate::proposal::Proposal;
use crate::record::{Id, Key, Proof, Stamp, Version};

/// What the rules need to know of one group, beyond its members' answers.
pub(crate) trait Evidence {
    /// How many of its members may lie.
    fn faults(&self) -> quorum::Faults;

    /// Whether a writer that may do so signed the record that `member` has shown.
    fn is_signed(&mut self, member: usize, key: &Key, stamp: &Stamp, proof: &Proof) -> bool;

    /// The same for a proposal, under its ballot.
    fn is_proposed(&mut self, member: usize, proposal: &Proposal) -> bool;

    /// What [`void::verdict`] makes of the members' checkpoints, for a void record of `id`.
    fn verdict(&mut self, id: &Id, version: &Version) -> void::Verdict;

    /// Whether the client takes part in the [sweep](crate::rotation::Sweep) that is running.
    fn is_sweeping(&self) -> bool {
        false
    }
}
