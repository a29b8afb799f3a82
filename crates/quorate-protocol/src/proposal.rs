//! What clients sign when they run Paxos to choose a version's one successor.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::credential::Holder;
use crate::crypto::{Digest, HashDomain, PublicKey, Statement};
use crate::map::NodeId;
use crate::record::{Key, Namespace, Proof, Stamp, Version};
use crate::time::Micros;

/// The time that each byte of a proposal is allowed on a slow link, while a promise waits for it.
pub(crate) const SLOWEST_BYTE: Micros = 64;

/// A Paxos ballot. Older ones are lower, and are served first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Ballot {
    /// Roughly the proposer's wall clock. One proposer never repeats it.
    pub time: Micros,
    /// Random for each client, which makes ballots unique.
    pub proposer: u64,
}

impl Ballot {
    /// Outranks every ballot up to `time`. No proposer uses it.
    pub fn highest_at(time: Micros) -> Self {
        Self { time, proposer: u64::MAX }
    }
}

/// What makes a write a proposal instead of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bid {
    /// The version that it would follow.
    pub base: Version,
    /// The ballot that it is proposed under.
    pub ballot: Ballot,
}

impl Bid {
    /// The proposal's leaf in its writer's batch. It has its own domain, so that a proposal can't
    /// pass as a record, and covers the ballot, so that nobody can raise it.
    pub fn leaf(&self, key: &Key, stamp: &Stamp) -> Digest {
        Digest::of(HashDomain::Proposal, &(key, stamp, self))
    }
}

/// A Paxos instance: a key, and the version whose successor is being chosen.
pub type Instance = (Key, Version);

/// A proposed successor that nobody has checked yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// Its key.
    pub key: Key,
    /// Its base and ballot.
    pub bid: Bid,
    /// The version that it would have.
    pub version: Version,
    /// The ciphertext that it would have.
    pub ciphertext: Bytes,
    /// Its proposer's signature.
    pub proof: Proof,
}

impl Proposal {
    /// Who claims to have signed it.
    pub fn writer(&self) -> Holder {
        Holder { namespace: self.key.namespace, key: self.proof.signer }
    }

    /// Its key and base.
    pub fn instance(&self) -> Instance {
        (self.key, self.bid.base)
    }

    /// About how much memory it takes.
    pub fn weight(&self) -> usize {
        Self::weight_of(&self.ciphertext)
    }

    pub(crate) fn weight_of(ciphertext: &[u8]) -> usize {
        ciphertext.len() + 2 * size_of::<Self>()
    }
}

/// Takes the first of `items`, until their proposals weigh `bytes`. It always takes one.
pub(crate) fn first_bytes<T>(
    items: impl Iterator<Item = T>,
    bytes: usize,
    weight: impl Fn(&T) -> usize,
) -> impl Iterator<Item = T> {
    let mut taken = 0;
    items.take_while(move |item| {
        let before = taken;
        taken += weight(item);
        before < bytes
    })
}

/// The room that an adopted proposal may take at a replica whose namespace has no other.
///
/// Each member's offers have their own, or a liar's could fill it for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Reserve {
    /// The member that offered the proposal.
    pub member: NodeId,
    /// Whether it was the first in that offer.
    pub is_oldest: bool,
}

/// A writer's bound on the ballots in use in its namespace, for one generation of the data key.
///
/// A replica promises only ballots under a ceiling that it has on disk. So promises need no fsync:
/// after a restart or a merge it refuses everything up to the highest ceiling. Being signed, a
/// ceiling can't be inflated by a liar.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ceiling {
    /// The namespace.
    pub namespace: Namespace,
    /// The writer that signs it.
    pub signer: PublicKey,
    /// The generation in which it counts. Each starts its ballots afresh.
    pub generation: u32,
    /// The highest [`Ballot::time`] that it allows.
    pub time: Micros,
}

impl Statement for Ceiling {
    const DOMAIN: &'static str = "quorate/1/generation-ceiling";
}

/// A [`Ceiling`] as stores of the format `log-1` hold it. No client signs one. It counts until the
/// namespace's first rotation. After that it is only a floor for a replica that starts with it on disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct OldCeiling {
    pub namespace: Namespace,
    pub signer: PublicKey,
    pub time: Micros,
}

impl Statement for OldCeiling {
    const DOMAIN: &'static str = "quorate/1/ceiling";
}
