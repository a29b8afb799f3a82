//! What a get returns. Three things make a record safe to return:
//!
//! - 2f+1 members said that they hold it or a *lower* one. Then nothing newer was saved or read
//!   before the get began.
//! - 2f+1 said that they hold it or a *higher* one. Then no later get goes below it.
//! - It is authentic: f+1 gave it, or its writer's signature checks.
//!
//! The first two hold whatever f of those members made up, so only the record returned is checked.

use super::Evidence;
use super::responses::Responses;
use crate::record::{Record, Stamp};

/// The candidate that a get may return, if there is one yet.
pub(crate) fn decide(responses: &mut Responses, evidence: &mut impl Evidence) -> Option<usize> {
    let faults = evidence.faults();
    if !faults.is_quorum(responses.answered()) {
        return None;
    }
    responses.drop_void(evidence);
    let safe = responses.in_order().into_iter().find(|(stamp, index)| {
        faults.is_quorum(responses.at_most(stamp))
            && (*stamp == Stamp::ABSENT || faults.is_quorum(responses.at_least(stamp)))
            && !responses.is_void(stamp)
            && responses.is_authentic(evidence, *index)
    });
    safe.map(|(_, index)| index)
}

/// The record to write back: the lowest proven one that 2f+1 are known not to exceed. Failing that,
/// if the get `may_guess`, the highest, whose write-back's answers may show as much.
///
/// Writing back any signed record is safe, so this choice affects only how soon the get ends.
pub(crate) fn write_back(
    responses: &mut Responses,
    evidence: &mut impl Evidence,
    may_guess: bool,
) -> Option<(Record, Stamp)> {
    let (sure, guesses): (Vec<_>, Vec<_>) = (responses.in_order().into_iter())
        .filter(|(stamp, _)| !responses.is_old(stamp))
        .partition(|(stamp, _)| evidence.faults().is_quorum(responses.at_most(stamp)));
    sure.into_iter()
        .chain(guesses.into_iter().rev().filter(|_| may_guess))
        .find_map(|(stamp, index)| Some((responses.proven(evidence, index)?, stamp)))
}

/// The record that the get would return, if that is of a closed generation. Replicas no longer take
/// it back, so a writer must carry it into the current one.
pub(crate) fn to_carry(responses: &mut Responses, evidence: &mut impl Evidence) -> Option<Stamp> {
    let old = responses.in_order().into_iter().find(|(stamp, index)| {
        responses.is_old(stamp)
            && evidence.faults().is_quorum(responses.at_most(stamp))
            && !responses.is_in_doubt(evidence, stamp)
            && responses.is_authentic(evidence, *index)
    });
    old.map(|(stamp, _)| stamp)
}
