//! What a replica may endorse, and the horizons that endorsements make.

use std::cmp::Reverse;

use super::quorum::Faults;
use crate::crypto::Signed;
use crate::formats::ballot::Ballot;
use crate::formats::horizon::{Endorsement, HorizonCertificate};

/// Whether a vote or an endorsement by `member` counts for a replica that knows these incarnations. Of those
/// that do, none is superseded by another's.
pub fn is_of_latest(known: &[u32], member: usize, signed: &[u32]) -> bool {
    signed.len() == known.len()
        && signed[member] == known[member]
        && signed.iter().zip(known).all(|(signed, known)| signed <= known)
}

/// The highest watermark that a replica may endorse.
///
/// Ordinarily that is one which is `ripe`, as all members claimed it a grace ago, and which they still
/// claim. So no such horizon passes a member, however long it is away. A `hurried` era's first ballot
/// needs only the replica's own watermark.
pub fn endorsable(own: Ballot, claimed_by_all: Ballot, ripe: Ballot, hurried: Ballot) -> Ballot {
    let hurried = if hurried <= own { hurried } else { Ballot::ZERO };
    own.min(claimed_by_all).min(ripe).max(hurried)
}

/// The certificate of the 2f+1 endorsements that are highest by `part`. Each member has one.
pub fn certify<T: Ord>(
    faults: Faults,
    endorsements: &[(usize, &Signed<Endorsement>)],
    part: impl Fn(&Endorsement) -> T,
) -> Option<HorizonCertificate> {
    let mut best = endorsements.to_vec();
    best.sort_by_key(|(_, endorsement)| Reverse(part(&endorsement.body)));
    let is_enough = |count: &usize| faults.is_quorum(best[..*count].iter().map(|it| it.0));
    let chosen = best[..(1..=best.len()).find(is_enough)?].iter();
    Some(HorizonCertificate(chosen.map(|&(member, it)| (member as u16, it.clone())).collect()))
}
