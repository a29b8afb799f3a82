//! What a replica may endorse, and the horizons that endorsements make.

use std::cmp::Reverse;

use super::quorum::Faults;
use crate::crypto::Signed;
use crate::formats::ballot::Ballot;
use crate::formats::bounds::{Bounds, Horizon};
use crate::formats::horizon::{Endorsement, HorizonCertificate, Scope};

/// Whether a vote or an endorsement by `member` counts for a replica that knows these incarnations. Of those
/// that do, none is superseded by another's.
pub fn is_of_latest(known: &[u32], member: usize, signed: &[u32]) -> bool {
    signed.len() == known.len()
        && signed[member] == known[member]
        && signed.iter().zip(known).all(|(signed, known)| signed <= known)
}

/// The highest ballot below which a replica lets keys be dropped. All members claimed it a grace ago, and still do.
/// So no drop passes a member, however long it is away.
pub fn ripe(own: Ballot, claimed_by_all: Ballot, a_grace_ago: Ballot) -> Ballot {
    own.min(claimed_by_all).min(a_grace_ago)
}

/// The highest watermark that a replica may endorse. Ordinarily that is the one that is [`ripe`]. A `hurried`
/// era's first ballot needs only the replica's own watermark.
pub fn endorsable(own: Ballot, ripe: Ballot, hurried: Ballot) -> Ballot {
    let hurried = if hurried <= own { hurried } else { Ballot::ZERO };
    ripe.max(hurried)
}

/// The horizon, and its ripe part, that f+1 of these members show. An honest one has seen its certificates.
pub fn attested(faults: Faults, shown: &[(usize, Bounds)]) -> (Horizon, Ballot) {
    fn reached<T: Ord + Default>(
        faults: Faults,
        shown: &[(usize, Bounds)],
        part: fn(&Bounds) -> T,
    ) -> T {
        let parts = shown.iter().map(|(member, bounds)| (*member, part(bounds)));
        faults.reached_by_honest(parts).unwrap_or_default()
    }
    let ballot = reached(faults, shown, |it| it.horizon.ballot);
    let clock = reached(faults, shown, |it| it.horizon.clock);
    (Horizon { ballot, clock }, reached(faults, shown, |it| it.ripe))
}

/// The grace that a group's members state, once 2f+1 have. It lies between two honest members' graces.
pub fn stated_grace(faults: Faults, stated: &[(usize, u32)]) -> Option<u32> {
    let shortest = stated.iter().map(|&(member, grace)| (member, Reverse(grace)));
    let Reverse(grace) = faults.reached_by_honest(shortest)?;
    faults.is_quorum(stated.iter().map(|it| it.0)).then_some(grace)
}

/// The certificate of the 2f+1 endorsements that are highest by `part`. Each member has one.
pub fn certify<T: Ord>(
    scope: &Scope,
    endorsements: &[(usize, &Signed<Endorsement>)],
    part: impl Fn(&Endorsement) -> T,
) -> Option<HorizonCertificate> {
    let (faults, mut best) = (scope.faults(), endorsements.to_vec());
    best.sort_by_key(|(_, endorsement)| Reverse(part(&endorsement.body)));
    let is_enough = |count: &usize| faults.is_quorum(best[..*count].iter().map(|it| it.0));
    let chosen = best[..(1..=best.len()).find(is_enough)?].iter();
    let endorsements = chosen.map(|&(member, it)| (member as u16, it.clone())).collect();
    Some(HorizonCertificate { scope: scope.clone(), endorsements })
}
