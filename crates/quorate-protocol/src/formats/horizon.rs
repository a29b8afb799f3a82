//! Endorsements, and the certificate of a horizon that 2f+1 of them make.

use borsh::{BorshDeserialize, BorshSerialize};

use super::ballot::Ballot;
use super::bounds::Horizon;
use crate::bounded;
use crate::crypto::{Claim, Cluster, Digest, HashDomain, PublicKey, Signed, Statement};
use crate::map::{MAX_GROUP, NodeId, SlotSet};
use crate::record::Namespace;
use crate::rules::quorum::Faults;
use crate::time::Micros;

/// A group, and slots for which it keeps one watermark in each namespace.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Scope {
    /// Its 3f+1 members, in the map's order.
    #[borsh(deserialize_with = "bounded::list::<MAX_GROUP, _>")]
    pub members: Vec<(NodeId, PublicKey)>,
    /// The slots.
    pub slots: SlotSet,
}

impl Scope {
    /// What names it in an endorsement.
    pub fn digest(&self) -> Digest {
        Digest::of(HashDomain::Scope, self)
    }

    /// How many of its members may lie.
    pub fn faults(&self) -> Faults {
        Faults(self.members.len() / 3)
    }

    /// A server's index among the members.
    pub fn member(&self, node: NodeId) -> Option<usize> {
        self.members.iter().position(|(member, _)| *member == node)
    }
}

/// A member's consent that dead writes below a watermark be dropped.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endorsement {
    /// The digest of its [`Scope`].
    pub scope: Digest,
    /// The namespace.
    pub namespace: Namespace,
    /// The member's own watermark has reached this.
    pub watermark: Ballot,
    /// All members had claimed this a grace ago.
    pub ripe: Ballot,
    /// The lower of the member's clock and the latest time that a writer has signed.
    pub clock: Micros,
    /// The incarnation number that it knew of each member.
    #[borsh(deserialize_with = "bounded::list::<MAX_GROUP, _>")]
    pub incarnations: Vec<u32>,
}

impl Statement for Endorsement {
    const DOMAIN: &'static str = "quorate/1/endorsement";
}

/// The endorsements of 2f+1 members, each beside its signer's index.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HorizonCertificate(
    #[borsh(deserialize_with = "bounded::list::<MAX_GROUP, _>")] pub Vec<(u16, Signed<Endorsement>)>,
);

/// The best certificate that a replica has for its horizon's ballot, for its clock, and for its ripe part.
pub type Certificates = [Option<HorizonCertificate>; 3];

impl HorizonCertificate {
    /// The lowest watermark and the lowest clock.
    pub fn horizon(&self) -> Horizon {
        let bodies = || self.0.iter().map(|(_, endorsement)| &endorsement.body);
        Horizon {
            ballot: bodies().map(|it| it.watermark).min().unwrap_or_default(),
            clock: bodies().map(|it| it.clock).min().unwrap_or_default(),
        }
    }

    /// The lowest ballot that is ripe. It does not exceed the horizon's.
    pub fn ripe(&self) -> Ballot {
        let each = self.0.iter().map(|(_, it)| it.body.ripe.min(it.body.watermark));
        each.min().unwrap_or_default()
    }

    /// The digest of the scope that it claims to be of.
    pub fn scope(&self) -> Option<Digest> {
        self.0.first().map(|(_, endorsement)| endorsement.body.scope)
    }

    /// The signatures that must hold. There are none unless 2f+1 distinct members of `scope` endorse
    /// `namespace`, and none of them knew a later incarnation of another.
    pub fn claims(
        &self,
        cluster: &Cluster,
        scope: &Scope,
        namespace: Namespace,
    ) -> Option<Vec<Claim>> {
        let (digest, size) = (scope.digest(), scope.members.len());
        let claim = |(member, Signed { body, signature }): &(u16, Signed<Endorsement>)| {
            let member = usize::from(*member);
            let (_, key) = scope.members.get(member)?;
            let own = body.incarnations.get(member);
            let is_latest = self.0.iter().all(|(_, it)| it.body.incarnations.get(member) <= own);
            let fits = (body.scope, body.namespace, body.incarnations.len());
            (is_latest && fits == (digest, namespace, size))
                .then(|| Claim::new(cluster, key, body, signature))
        };
        let claims = (self.0.len() <= size).then(|| self.0.iter().map(claim).collect())?;
        let signers = || self.0.iter().map(|(member, _)| usize::from(*member));
        Option::filter(claims, |_| scope.faults().is_quorum(signers()))
    }
}
