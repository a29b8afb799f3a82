//! One key as a linearizable register: a get, and the one path that every write takes.
//!
//! Each call is a machine that takes in what members say and returns steps. It has no clock, sessions or
//! plaintext. Its driver batches its messages, chooses whom to ask first, and calls `retry` when a step
//! has taken too long. None of that can change an answer.
//!
//! The driver passes on only what voters of the key's group say in one epoch, and calls `forget` for a
//! member whose incarnation has been superseded.
//!
//! | Part | Its job |
//! |---|---|
//! | [`Get`] | Reads until a candidate is current and decided |
//! | [`Proposer`] | Prepares, offers a parent, writes, and recovers its outcome if it is preempted |
//! | [`VoteCount`] | Counts a batch's votes for each of its writes |
//! | [`Saved`] | A chosen write's certificate, which is built on demand |
//! | `known` | The headers, values and certificates that a call has been shown |
//! | `promises` | What members have said of one ballot |

mod get;
mod known;
mod promises;
mod proposer;
mod saved;
mod votes;

pub use get::{Get, GetStep, Read};
pub use proposer::{
    Draft, Goal, KeptPromise, Outcome, Parent, Proposer, Purpose, Steps, Witnesses, WriteStep,
};
pub use saved::{Choice, Saved};
pub use votes::VoteCount;

use crate::crypto::PublicKey;
use crate::formats::ballot::{Ballot, Rank};
use crate::formats::bounds::Horizon;
use crate::formats::certificate::Certificate;
use crate::formats::messages::Round;
use crate::formats::unsettled::Ending;
use crate::formats::write::Mask;
use crate::record::{Key, Proof};
use crate::rules::quorum::Faults;
use crate::time::Micros;

/// What a call needs of its client.
pub trait Context: Mask {
    /// How many of the group's members may lie.
    fn faults(&self) -> Faults;

    /// A round that is above all that the client has used.
    fn next_round(&mut self) -> Round;

    /// Whether a writer whose signature may count in that era signed the write of this rank, which `member` showed.
    fn is_signed(&mut self, member: usize, key: &Key, rank: Rank, proof: &Proof) -> bool;

    /// Whether the latest charter voids a writer's signature at a ballot. It may have done so after the fact.
    fn is_void(&self, _: &PublicKey, _: Ballot) -> bool {
        false
    }

    /// Whether an honest member that took the void write `taken` would have taken the void write `other` too.
    /// Each is given by its signer and ballot.
    fn implies(&self, _taken: (&PublicKey, Ballot), _other: (&PublicKey, Ballot)) -> bool {
        false
    }

    /// How a writer's credential has ended, unless it has not or a charter voids it.
    fn ending(&self, _: &PublicKey) -> Option<Ending> {
        None
    }

    /// Whether a certificate that `member` showed verifies, and no restore or salvage can have erased its votes.
    fn is_valid(&mut self, member: usize, certificate: &Certificate) -> bool;

    /// Whether f+1 members have shown a ripe horizon of `key` as high as this, so that it is no liar's invention.
    fn is_backed(&mut self, key: &Key, horizon: Horizon) -> bool;

    /// A counter that no ballot has passed, if its writer followed the clock.
    fn latest_counter(&self) -> Micros;

    /// Whether an override or a salvage is in force, so that one member may hold a write's last copy.
    fn is_overridden(&self) -> bool;
}

/// Whom to send a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum To {
    /// Every member.
    All,
    /// This member.
    Member(usize),
    /// Whichever of these serves best. A retry asks them all.
    AnyOf(Vec<usize>),
}
