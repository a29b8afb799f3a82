//! Facts: the small signed state that replicas keep beside writes, and merge from each other.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::credential::{Admission, Credential, Grant, Holder, Revocation};
use crate::crypto::{Digest, Signed};
use crate::formats::ballot::Era;
use crate::formats::era::{EraCertificate, Loss, Recovery, SignedCharter};
use crate::incarnation::{Emergency, Incarnation};
use crate::map::{GroupId, NodeId, SignedMap};
use crate::quota::Order;
use crate::record::{Key, Namespace, Version};
use crate::rotation::Decree;

/// Something that proves itself, whoever passes it on.
///
/// Stores hold these numbers. The missing ones belong to [obsolete](Topic::is_obsolete) topics.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Fact {
    /// A replica's incarnation.
    Incarnation(Signed<Incarnation>) = 0,
    /// A writer's credential. It precedes, in any session, the first thing that the writer signed.
    Writer(Box<Credential>) = 1,
    /// A revocation, with the admission that names the owner who signed it.
    Revoked(Box<(Signed<Admission>, Signed<Revocation>)>) = 2,
    /// A rotation that a release before 0.4.0 signed. Any charter replaces it.
    Rotation(Decree) = 5,
    /// The operator's latest order about a namespace.
    Order(Signed<Order>) = 6,
    /// A namespace's latest charter.
    Charter(SignedCharter) = 8,
    /// A group's latest restore, or its latest salvage.
    Recovery(Box<Signed<Recovery>>) = 9,
    /// The operator's latest word on whether a group runs under an override.
    Emergency(Signed<Emergency>) = 10,
    /// A writer's grant, and an earlier charter that let it sign in an era in which the latest does not.
    Warrant(Box<Signed<Grant>>, SignedCharter) = 11,
    /// The latest restore or salvage of any group.
    Loss(Signed<Loss>) = 12,
    /// An earlier map. It shows who could certify a horizon of some slots then.
    FormerMap(SignedMap) = 13,
    /// A charter that a recovery has erased, and whose era is above the latest one's.
    Erased(EraCertificate) = 14,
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
    Charter(Namespace),
    Order(Namespace),
    Recovery { namespace: Namespace, group: GroupId, is_restore: bool },
    Emergency(GroupId),
    Warrant(Holder),
    Loss,
    FormerMap(Digest),
    Erased(Namespace),
}

impl Topic {
    /// Whether only releases before 0.4.0 had facts on it. Their notes are deleted unread.
    pub fn is_obsolete(&self) -> bool {
        matches!(self, Self::Ceiling(_) | Self::Proposal(..))
    }

    /// The namespace that it concerns, if any.
    pub fn namespace(&self) -> Option<Namespace> {
        match self {
            Self::Incarnation(_) | Self::Emergency(_) | Self::Loss | Self::FormerMap(_) => None,
            Self::Writer(holder) | Self::Revoked(holder) | Self::Warrant(holder) => {
                Some(holder.namespace)
            }
            Self::Ceiling(namespace)
            | Self::Proposal(Key { namespace, .. }, _)
            | Self::Charter(namespace)
            | Self::Erased(namespace)
            | Self::Order(namespace)
            | Self::Recovery { namespace, .. } => Some(*namespace),
        }
    }
}

impl From<EraCertificate> for Fact {
    fn from(certificate: EraCertificate) -> Self {
        match certificate {
            EraCertificate::Charter(signed) => Self::Charter(signed),
            EraCertificate::Recovery(signed) => Self::Recovery(signed),
            EraCertificate::Decree(decree) => Self::Rotation(decree),
        }
    }
}

impl Fact {
    /// The admission that a credential, a revocation or a charter comes with.
    pub fn admission(&self) -> Option<&Signed<Admission>> {
        match self {
            Self::Writer(credential) => Some(&credential.admission),
            Self::Revoked(revoked) => Some(&revoked.0),
            Self::Charter(charter) => Some(&charter.0),
            Self::Rotation(decree) => Some(&decree.0.0),
            _ => None,
        }
    }

    /// What it is about.
    pub fn topic(&self) -> Topic {
        match self {
            Self::Incarnation(signed) => Topic::Incarnation(signed.body.node),
            Self::Writer(credential) => Topic::Writer(credential.holder()),
            Self::Revoked(revoked) => Topic::Revoked(revoked.1.body.0),
            Self::Rotation(decree) => Topic::Charter(decree.namespace),
            Self::Order(signed) => Topic::Order(signed.body.namespace),
            Self::Emergency(signed) => Topic::Emergency(signed.body.group),
            Self::Loss(_) => Topic::Loss,
            Self::FormerMap(signed) => Topic::FormerMap(signed.body.digest()),
            Self::Charter(signed) => Topic::Charter(signed.1.body.namespace),
            Self::Erased(certificate) => Topic::Erased(certificate.namespace()),
            Self::Warrant(grant, _) => Topic::Warrant(grant.body.holder()),
            Self::Recovery(signed) => {
                let Recovery { namespace, group, .. } = signed.body;
                Topic::Recovery { namespace, group, is_restore: signed.body.is_restore() }
            }
        }
    }

    /// Its encoded length.
    pub fn bytes(&self) -> u64 {
        borsh::object_length(self).unwrap_or(0) as u64
    }

    /// The era's certificate that it is, if any.
    pub fn certificate(&self) -> Option<EraCertificate> {
        match self {
            Self::Charter(signed) => Some(EraCertificate::Charter(signed.clone())),
            Self::Recovery(signed) => Some(EraCertificate::Recovery(signed.clone())),
            Self::Rotation(decree) => Some(EraCertificate::Decree(decree.clone())),
            Self::Erased(certificate) => Some(certificate.clone()),
            _ => None,
        }
    }

    /// If it is a warrant, the last era in which that let its writer sign.
    pub fn warranted(&self) -> Option<Era> {
        let Self::Warrant(grant, signed) = self else { return None };
        signed.1.body.last_allowed(&grant.body.holder)
    }

    /// Whether it replaces `known`, which is on the same topic.
    pub fn outranks(&self, known: &Self) -> bool {
        let precedence = |fact: &Self| fact.certificate()?.precedence();
        match (self, known) {
            (Self::Incarnation(new), Self::Incarnation(old)) => new.body.number > old.body.number,
            (Self::Order(new), Self::Order(old)) => new.body.rank() > old.body.rank(),
            (Self::Recovery(new), Self::Recovery(old)) => new.body.era > old.body.era,
            (Self::Emergency(new), Self::Emergency(old)) => new.body.serial > old.body.serial,
            (Self::Loss(new), Self::Loss(old)) => new.body.0 > old.body.0,
            (Self::Warrant(..), _) => self.warranted() > known.warranted(),
            (Self::Erased(new), Self::Erased(old)) => new.era() > old.era(),
            _ => precedence(self) > precedence(known),
        }
    }
}
