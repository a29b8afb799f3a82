//! Who may read and write. The operator admits a namespace, and its owner grants access.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::{Cluster, Digest, PublicKey, Signed, Statement, Verified};
use crate::map::NodeId;
use crate::record::Namespace;
use crate::time::{Micros, SECOND};

/// For so long after an expiry, repair can finish the writes that it cut short.
const TIME_TO_FINISH: Micros = 60 * SECOND;

/// The operator's statement that a namespace exists.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Admission {
    /// The namespace.
    pub namespace: Namespace,
    /// The key that signs its grants.
    pub owner: PublicKey,
    /// A hash of its secrets, so that a client with the wrong ones is told so.
    pub secrets_check: Digest,
}

impl Statement for Admission {
    const DOMAIN: &'static str = "quorate/1/admission";
}

/// What a credential allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// Read, and write back records that writers signed.
    Reader,
    /// Read and write.
    Writer,
}

/// An owner's statement that a key has access.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    /// The namespace.
    pub namespace: Namespace,
    /// The key that opens sessions and signs batches.
    pub holder: PublicKey,
    /// What it may do.
    pub role: Role,
    /// When its sessions end, on the wall clock. What it has saved stays.
    pub expires: Option<Micros>,
}

impl Grant {
    /// The namespace and the holder's key.
    pub fn holder(&self) -> Holder {
        Holder { namespace: self.namespace, key: self.holder }
    }

    /// Whether it has expired at this reading of the wall clock.
    pub fn has_expired(&self, wall: Micros) -> bool {
        self.expires.is_some_and(|expires| expires <= wall)
    }

    /// Whether it expired so long ago that no replica should vote for its writes.
    pub fn has_ended(&self, wall: Micros) -> bool {
        self.has_expired(wall.saturating_sub(TIME_TO_FINISH))
    }
}

impl Statement for Grant {
    const DOMAIN: &'static str = "quorate/1/grant";
}

/// The chain from the operator's key to a client's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    /// Signed by the operator.
    pub admission: Signed<Admission>,
    /// Signed by the owner.
    pub grant: Signed<Grant>,
}

impl Credential {
    /// Checks the chain. Expiry and revocation are the session's business.
    pub fn verify(self, cluster: &Cluster) -> Option<Verified<Self>> {
        let valid = (self.grant.body.namespace == self.admission.body.namespace
            || self.is_for_register())
            && self.admission.is_by(cluster, &cluster.operator)
            && self.grant.is_by(cluster, &self.admission.body.owner);
        valid.then_some(Verified(self))
    }

    /// Whether it is the owner's own, for the admitted namespace's [`Namespace::register`].
    pub fn is_for_register(&self) -> bool {
        let Admission { namespace, owner, .. } = self.admission.body;
        self.holder() == Holder { namespace: namespace.register(), key: owner }
    }

    /// The namespace and the holder's key.
    pub fn holder(&self) -> Holder {
        self.grant.body.holder()
    }
}

/// A key within a namespace.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Holder {
    /// The namespace.
    pub namespace: Namespace,
    /// The key.
    pub key: PublicKey,
}

/// Who has proved to be at the other end of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    /// The holder of the key that signs maps.
    Operator,
    /// A server in the map.
    Peer(NodeId),
    /// The holder of a valid credential.
    Client(Holder),
}

/// An owner's statement that a key's sessions end. What it has saved stays.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revocation(pub Holder);

impl Statement for Revocation {
    const DOMAIN: &'static str = "quorate/1/revocation";
}
