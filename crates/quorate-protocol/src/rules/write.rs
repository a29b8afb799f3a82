//! What the replies to a signed batch come to.

use std::sync::Arc;

use super::quorum::Faults;
use crate::certificate::Vote;

/// The votes of a certificate, if the members whose votes have been verified are a quorum.
pub(crate) fn certify<'a>(
    faults: Faults,
    verified: impl Iterator<Item = (usize, &'a Vote)> + Clone,
) -> Option<Arc<[Vote]>> {
    let is_saved = faults.is_quorum(verified.clone().map(|(member, _)| member));
    is_saved.then(|| verified.map(|(_, vote)| vote.clone()).collect())
}

/// Whether a proposal is chosen, given the members that have accepted it durably under one ballot.
pub(crate) fn is_chosen(faults: Faults, acceptors: impl IntoIterator<Item = usize>) -> bool {
    faults.is_quorum(acceptors)
}
