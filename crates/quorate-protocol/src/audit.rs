//! Proof that a replica voted for a record and then did not hold it.
//!
//! Votes say "this or higher" and reads are unsigned, so no two of those contradict. An audit shows
//! a replica the hash of one of its own votes, and has it sign what it holds now. Nobody can know
//! that hash before the vote is cast, so the testimony is the later statement.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::certificate::{RecordCertificate as Certificate, Vote};
use crate::crypto::{Digest, HashDomain, Signed, Statement};
use crate::map::{Epoch, Map, NodeId};
use crate::record::{Id, Key, Stamp};

/// The most challenges in one request. Each costs the replica a signature.
pub const MAX_CHALLENGES: usize = 64;

/// Asks what a replica holds for a key that it voted on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    /// The key, in the session's namespace.
    pub id: Id,
    /// The hash of the vote's signature.
    pub vote: Digest,
}

impl Challenge {
    /// The challenge to the replica that cast `vote`, which is one of the certificate's.
    pub fn new(certificate: &Certificate, vote: &Vote) -> Self {
        Self { id: certificate.key.id, vote: Digest::of(HashDomain::Vote, &vote.signature) }
    }
}

/// What a voting replica signs in answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    /// The replica.
    pub node: NodeId,
    /// Its epoch.
    pub epoch: Epoch,
    /// Its incarnation's [tag](crate::incarnation::Incarnation::tag). Release 0.2.0 gives the number.
    pub incarnation: u32,
    /// From the challenge.
    pub vote: Digest,
    /// The key.
    pub key: Key,
    /// What it holds.
    pub holds: Stamp,
}

impl Statement for Testimony {
    const DOMAIN: &'static str = "quorate/1/testimony";
}

/// What a testimony shows about the replica that gave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// It holds what it voted for, or something higher.
    Kept,
    /// It does not, but perhaps in another epoch or incarnation. An honest replica that lost its disk may
    /// lack a write that was never saved elsewhere, so this proves nothing.
    Excused,
    /// It does not, in the epoch and incarnation of its vote. It lied.
    Perjured,
    /// It is not that replica's answer to that challenge.
    Invalid,
}

/// Weighs a testimony against the certificate that it was challenged with. `map` is that of the
/// certificate's epoch. Anybody can do this offline.
pub fn weigh(map: &Map, certificate: &Certificate, testimony: &Signed<Testimony>) -> Finding {
    let Testimony { node, epoch, incarnation, vote: answered, key, holds } = testimony.body;
    let is_genuine = |vote: &&Vote| {
        vote.node == node
            && Challenge::new(certificate, vote).vote == answered
            && certificate.batch_root().is_some_and(|root| vote.is_genuine(map, &root))
    };
    let is_member = map.layout.members(map.layout.group_of(&key.id)).contains(&node);
    let Some(vote) = certificate.votes.iter().find(is_genuine).filter(|_| is_member) else {
        return Finding::Invalid;
    };
    if key != certificate.key || !testimony.is_by(&map.cluster, &map.nodes[&node].key) {
        Finding::Invalid
    } else if holds >= certificate.stamp {
        Finding::Kept
    } else if epoch == map.epoch() && vote.is_of(incarnation) {
        Finding::Perjured
    } else {
        Finding::Excused
    }
}
