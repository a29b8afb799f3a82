//! Facts: the small signed state that replicas keep beside records, and merge from each other.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::credential::{Admission, Credential, Holder, Revocation};
use crate::crypto::Signed;
use crate::incarnation::Incarnation;
use crate::map::NodeId;
use crate::proposal::{Ceiling, OldCeiling, Proposal};
use crate::quota::Order;
use crate::record::{Key, Namespace, Version};
use crate::rotation::Decree;
use crate::time::Micros;

/// Something that proves itself, whoever passes it on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    /// A replica's incarnation.
    Incarnation(Signed<Incarnation>),
    /// A writer's credential. It precedes, in any session, the first thing that the writer signed.
    Writer(Box<Credential>),
    /// A revocation, with the admission that names the owner who signed it.
    Revoked(Box<(Signed<Admission>, Signed<Revocation>)>),
    /// A bound on a namespace's ballots that names no generation.
    OldCeiling(Signed<OldCeiling>),
    /// An accepted proposal whose base is not yet superseded.
    Proposal(Box<Proposal>),
    /// The latest rotation of a namespace's data key.
    Rotation(Decree),
    /// The operator's latest order about a namespace.
    Order(Signed<Order>),
    /// A bound on a namespace's ballots.
    Ceiling(Signed<Ceiling>),
}

/// What a fact is about. A replica keeps one fact on each topic, and lists them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Topic {
    Incarnation(NodeId),
    Writer(Holder),
    Revoked(Holder),
    Ceiling(Namespace),
    Proposal(Key, Version),
    Rotation(Namespace),
    Order(Namespace),
}

impl Topic {
    /// Whether replicas spread it in the background. Only a merge needs the other kinds.
    pub fn is_lasting(&self) -> bool {
        !matches!(self, Self::Ceiling(_) | Self::Proposal(..))
    }

    /// The namespace that it concerns, if any.
    pub fn namespace(&self) -> Option<Namespace> {
        match self {
            Self::Incarnation(_) => None,
            Self::Writer(holder) | Self::Revoked(holder) => Some(holder.namespace),
            Self::Ceiling(namespace)
            | Self::Proposal(Key { namespace, .. }, _)
            | Self::Rotation(namespace)
            | Self::Order(namespace) => Some(*namespace),
        }
    }
}

impl Fact {
    /// What it is about.
    pub fn topic(&self) -> Topic {
        match self {
            Self::Incarnation(signed) => Topic::Incarnation(signed.body.node),
            Self::Writer(credential) => Topic::Writer(credential.holder()),
            Self::Revoked(revoked) => Topic::Revoked(revoked.1.body.0),
            Self::OldCeiling(signed) => Topic::Ceiling(signed.body.namespace),
            Self::Ceiling(signed) => Topic::Ceiling(signed.body.namespace),
            Self::Proposal(proposal) => Topic::Proposal(proposal.key, proposal.bid.base),
            Self::Rotation(decree) => Topic::Rotation(decree.namespace),
            Self::Order(signed) => Topic::Order(signed.body.namespace),
        }
    }

    /// Whether it replaces `known`, which is on the same topic.
    pub fn outranks(&self, known: &Self) -> bool {
        match (self, known) {
            (Self::Incarnation(new), Self::Incarnation(old)) => new.body.number > old.body.number,
            (Self::Ceiling(_) | Self::OldCeiling(_), _) => self.ceiling() > known.ceiling(),
            (Self::Proposal(new), Self::Proposal(old)) => new.bid.ballot > old.bid.ballot,
            (Self::Rotation(new), Self::Rotation(old)) => new.rank() > old.rank(),
            (Self::Order(new), Self::Order(old)) => new.body.rank() > old.body.rank(),
            _ => false,
        }
    }

    /// The highest ballot time that it allows, if it is a ceiling.
    pub fn ceiling(&self) -> Option<Micros> {
        match self {
            Self::Ceiling(signed) => Some(signed.body.time),
            Self::OldCeiling(signed) => Some(signed.body.time),
            _ => None,
        }
    }

    /// The writer whose credential is needed to check it.
    pub fn signer(&self) -> Option<Holder> {
        match self {
            &Self::Ceiling(Signed { body: Ceiling { namespace, signer, .. }, .. })
            | &Self::OldCeiling(Signed { body: OldCeiling { namespace, signer, .. }, .. }) => {
                Some(Holder { namespace, key: signer })
            }
            Self::Proposal(proposal) => Some(proposal.writer()),
            _ => None,
        }
    }
}
