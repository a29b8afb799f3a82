//! Audits of what releases before 0.4.0 stored: their certificate logs, and their proofs.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Challenge, Finding, Testimony, answered_vote};
use crate::certificate::{RecordCertificate, Vote};
use crate::crypto::{Digest, Signed, Statement};
use crate::map::{Epoch, Map, NodeId};
use crate::record::{Key, Stamp};

/// Weighs a present testimony against a vote for a record. Such a vote meant "this or a higher record",
/// and the upgrade may replace a record that was never chosen, so a denial proves nothing.
pub fn weigh_logged(
    map: &Map,
    certificate: &RecordCertificate,
    testimony: &Signed<Testimony>,
) -> Finding {
    match answered_vote(map, &certificate.key, certificate.votes.iter(), testimony) {
        None => Finding::Invalid,
        Some(_) if testimony.body.holds.ballot >= certificate.stamp.version.into() => Finding::Kept,
        Some(_) => Finding::Excused,
    }
}

/// The testimony in a stored proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordTestimony {
    /// The replica.
    pub node: NodeId,
    /// Its epoch.
    pub epoch: Epoch,
    /// Its incarnation's tag. Release 0.2.0 gave the number.
    pub incarnation: u32,
    /// From the challenge.
    pub vote: Digest,
    /// The key.
    pub key: Key,
    /// What it held.
    pub holds: Stamp,
}

impl Statement for RecordTestimony {
    const DOMAIN: &'static str = "quorate/1/testimony";
}

/// Weighs a stored proof. A replica of those releases never gave up a record within one incarnation.
pub fn weigh_proof(
    map: &Map,
    certificate: &RecordCertificate,
    testimony: &Signed<RecordTestimony>,
) -> Finding {
    let RecordTestimony { node, epoch, incarnation, vote: answered, key, holds } = testimony.body;
    let is_genuine = |vote: &&Vote| {
        vote.node == node
            && Challenge::new(&key, vote).vote == answered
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
