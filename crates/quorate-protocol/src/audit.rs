//! Proof that a replica voted for a write that was chosen, and then did not hold it.
//!
//! Reads are unsigned, so none contradicts a vote. An audit shows a replica the hash of one of its own
//! votes, and has it sign its top. Nobody can know that hash before the vote is cast, so the testimony
//! is the later statement.
//!
//! An honest top falls below a vote in three ways: the write was never chosen, a restore or salvage
//! erased it, or the key was dropped. A proof rules out all three.

pub mod records;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::certificate::Vote;
use crate::crypto::{Digest, HashDomain, Signed, Statement};
use crate::formats::ballot::{Ballot, Era, Rank};
use crate::formats::certificate::Certificate;
use crate::map::{Epoch, Map, NodeId};
use crate::record::{Id, Key};
use crate::rules::quorum::Faults;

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
    /// The challenge to the replica that cast `vote` for a write of `key`.
    pub fn new(key: &Key, vote: &Vote) -> Self {
        Self { id: key.id, vote: Digest::of(HashDomain::Vote, &vote.signature) }
    }
}

/// What a voting replica signs in answer. The top and the bounds are of one instant.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    /// The replica.
    pub node: NodeId,
    /// Its epoch.
    pub epoch: Epoch,
    /// Its incarnation's [tag](crate::incarnation::Incarnation::tag).
    pub incarnation: u32,
    /// From the challenge.
    pub vote: Digest,
    /// The key.
    pub key: Key,
    /// Its top. The ballot is exact, since an upper bound would hide a forgotten write.
    pub holds: Rank,
    /// Its watermark for the key.
    pub watermark: Ballot,
    /// The ballot of its horizon for the key.
    pub horizon: Ballot,
    /// The era of the last restore or salvage that it knows of, or zero.
    pub recovered: Era,
}

impl Statement for Testimony {
    const DOMAIN: &'static str = "quorate/1/top-testimony";
}

/// What a testimony shows about the replica that gave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// It holds what it voted for, or something higher.
    Kept,
    /// It holds nothing, under a horizon above the write, and no witnesses show that the key is alive.
    Dropped,
    /// It holds less, but that proves nothing. It may be in another epoch or incarnation, its group may
    /// have been restored or salvaged, or the write may never have been chosen.
    Excused,
    /// It holds less, and has none of those causes. It lied.
    Perjured,
    /// It is not that replica's answer to that challenge.
    Invalid,
}

/// Weighs a testimony against the certificate that it was challenged with. `map` is that of the
/// certificate's epoch. `witnesses` are other voters' testimonies on that certificate, which matter only if
/// the finding is otherwise [`Finding::Dropped`]. Anybody can do this offline.
pub fn weigh(
    map: &Map,
    certificate: &Certificate,
    testimony: &Signed<Testimony>,
    witnesses: &[Signed<Testimony>],
) -> Finding {
    let (key, chosen) = (&certificate.key, certificate.rank());
    let Some(vote) = answered_vote(map, key, certificate.all_votes(), testimony) else {
        return Finding::Invalid;
    };
    let is_bound_by = |vote: &Vote, said: &Testimony| {
        said.epoch == map.epoch()
            && vote.is_of(said.incarnation)
            && said.recovered <= chosen.ballot.era
            && certificate.has_genuine(map, vote)
    };
    let Testimony { holds, horizon, .. } = testimony.body;
    // An honest member that holds the write at this watermark knows that none replaced it below the horizon.
    let shows_it_alive = |witness: &&Signed<Testimony>| {
        let said = &witness.body;
        (said.holds == chosen && said.watermark >= horizon)
            && answered_vote(map, key, certificate.all_votes(), witness)
                .is_some_and(|vote| is_bound_by(vote, said))
    };
    let is_alive = || {
        let members = map.layout.members(map.layout.group_of(&key.id));
        let place = |it: &Signed<Testimony>| members.iter().position(|node| *node == it.body.node);
        let places = witnesses.iter().filter(shows_it_alive).filter_map(place);
        certificate.chosen.header.discard.is_none() && Faults(map.faults()).include_honest(places)
    };
    if holds >= chosen {
        Finding::Kept
    } else if holds.is_absent() && horizon > chosen.ballot && !is_alive() {
        Finding::Dropped
    } else if is_bound_by(vote, &testimony.body) && certificate.verify(map).is_ok() {
        Finding::Perjured
    } else {
        Finding::Excused
    }
}

/// The one of `votes` whose challenge `testimony` answers, if its voter signed that.
fn answered_vote<'a>(
    map: &Map,
    key: &Key,
    mut votes: impl Iterator<Item = &'a Vote>,
    testimony: &Signed<Testimony>,
) -> Option<&'a Vote> {
    let said = &testimony.body;
    let vote =
        votes.find(|it| it.node == said.node && Challenge::new(key, it).vote == said.vote)?;
    let signer = map.nodes.get(&said.node)?;
    (said.key == *key && testimony.is_by(&map.cluster, &signer.key)).then_some(vote)
}
