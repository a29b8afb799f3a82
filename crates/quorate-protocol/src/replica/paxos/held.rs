//! A proposal as an acceptor holds it.

use bytes::Bytes;

use crate::batch::BatchEntry;
use crate::proposal::{Bid, Instance, Proposal};
use crate::record::{Key, Stamp, Version};

/// An accepted proposal stays in the batch that brought it, which costs no allocation. Any other
/// has its own copy of everything.
#[derive(Clone)]
pub(crate) enum HeldProposal {
    InBatch(BatchEntry),
    Alone(Box<Proposal>),
}

impl HeldProposal {
    /// Copies `proposal`'s ciphertext, which may be a slice of a far larger buffer.
    pub(crate) fn alone(proposal: Proposal) -> Self {
        let ciphertext = Bytes::copy_from_slice(&proposal.ciphertext);
        Self::Alone(Box::new(Proposal { ciphertext, ..proposal }))
    }

    pub(crate) fn key(&self) -> Key {
        match self {
            Self::InBatch(entry) => entry.key(),
            Self::Alone(proposal) => proposal.key,
        }
    }

    pub(crate) fn bid(&self) -> Bid {
        match self {
            Self::InBatch(entry) => entry.item().bid.expect("the entry is a proposal"),
            Self::Alone(proposal) => proposal.bid,
        }
    }

    pub(crate) fn instance(&self) -> Instance {
        (self.key(), self.bid().base)
    }

    /// The version and the ciphertext that it proposes.
    pub(crate) fn contents(&self) -> (Version, &Bytes) {
        match self {
            Self::InBatch(entry) => (entry.item().version, &entry.item().ciphertext),
            Self::Alone(proposal) => (proposal.version, &proposal.ciphertext),
        }
    }

    pub(crate) fn stamp(&self) -> Stamp {
        match self {
            Self::InBatch(entry) => *entry.stamp(),
            Self::Alone(proposal) => Stamp::of(proposal.version, &proposal.ciphertext),
        }
    }

    /// See [`Proposal::weight`].
    pub(crate) fn weight(&self) -> usize {
        Proposal::weight_of(self.contents().1)
    }

    /// The proposal with its proof, as others are shown it.
    pub(crate) fn to_proposal(&self) -> Proposal {
        match self {
            Self::InBatch(entry) => entry.proposal().expect("the entry is a proposal"),
            Self::Alone(proposal) => (**proposal).clone(),
        }
    }
}

/// The proposals after `after`, in the order of their instances. Only merges need that order, so it
/// is worked out here and not kept.
pub(crate) fn in_order<'a>(
    all: impl Iterator<Item = (Instance, &'a HeldProposal)>,
    after: Option<Instance>,
    limit: usize,
) -> impl Iterator<Item = Proposal> {
    let mut rest: Vec<_> = all.filter(|(instance, _)| Some(*instance) > after).collect();
    if rest.len() > limit {
        rest.select_nth_unstable_by_key(limit, |(instance, _)| *instance);
        rest.truncate(limit);
    }
    rest.sort_unstable_by_key(|(instance, _)| *instance);
    rest.into_iter().map(|(_, held)| held.to_proposal())
}
