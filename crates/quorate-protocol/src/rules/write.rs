//! A put's version, and what the replies to a signed batch come to.

use std::sync::Arc;

use super::Evidence;
use super::quorum::Faults;
use crate::certificate::Vote;
use crate::record::{Height, Key, Proof, Stamp};

/// A record's stamp and its writer's signature.
pub(crate) type Header = Box<(Stamp, Proof)>;

/// The members' answers to a put's probe, which asks for a timestamp above every saved record.
pub(crate) struct Timestamps {
    pub(crate) proposed: Height,
    /// A member, and its header unless that is strictly lower than proposed.
    answers: Vec<(usize, Option<Header>)>,
}

/// What the put's version must exceed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Bound {
    /// Nothing more, since 2f+1 members hold records that are strictly lower than proposed.
    Proposed,
    /// This height, which a writer has signed and 2f+1 members do not exceed.
    Above(Height),
}

impl Timestamps {
    pub(crate) fn new(proposed: Height) -> Self {
        Self { proposed, answers: Vec::new() }
    }

    pub(crate) fn forget(&mut self, member: usize) {
        self.answers.retain(|(other, _)| *other != member);
    }

    pub(crate) fn add(&mut self, member: usize, header: Option<Header>) {
        self.forget(member);
        let header = header.filter(|shown| shown.0.version.height() >= self.proposed);
        let version = |header: &Option<Header>| header.as_ref().map(|shown| shown.0.version);
        let at = self.answers.partition_point(|(_, other)| version(other) <= version(&header));
        self.answers.insert(at, (member, header));
    }

    /// The highest of the lowest 2f+1 answers.
    fn pivot(&self, faults: Faults) -> Option<&(usize, Option<Header>)> {
        let lowest = |count: usize| self.answers[..count].iter().map(|(member, _)| *member);
        let count = (1..=self.answers.len()).find(|&count| faults.is_quorum(lowest(count)))?;
        Some(&self.answers[count - 1])
    }

    /// The member whose header would raise the version, if one's would.
    pub(crate) fn raiser(&self, faults: Faults) -> Option<usize> {
        self.pivot(faults).and_then(|(member, header)| header.as_ref().map(|_| *member))
    }

    /// The least bound on the answers of 2f+1 members. Only the highest of those needs a valid
    /// signature, since it alone raises the version. A forged one is dropped.
    pub(crate) fn decide(&mut self, key: &Key, evidence: &mut impl Evidence) -> Option<Bound> {
        loop {
            let (member, Some(shown)) = self.pivot(evidence.faults())? else {
                return Some(Bound::Proposed);
            };
            if evidence.is_signed(*member, key, &shown.0, &shown.1) {
                return Some(Bound::Above(shown.0.version.height()));
            }
            self.forget(*member);
        }
    }
}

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
