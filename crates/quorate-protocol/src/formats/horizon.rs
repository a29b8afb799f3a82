//! Endorsements, and the certificate of a horizon that 2f+1 of them make.

use borsh::{BorshDeserialize, BorshSerialize};

use super::ballot::Ballot;
use super::bounds::Horizon;
use crate::bounded;
use crate::crypto::{Claim, Cluster, Digest, HashDomain, PublicKey, Signed, Statement};
use crate::map::{GroupId, Layout, MAX_GROUP, MapBody, NodeId, SlotSet};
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
    /// That of a group in one of a map's layouts.
    pub fn of(map: &MapBody, layout: &Layout, group: GroupId, slots: SlotSet) -> Self {
        let members = layout.members(group).iter().map(|node| (*node, map.nodes[node].key));
        Self { members: members.collect(), slots }
    }

    /// What names it in an endorsement.
    pub fn digest(&self) -> Digest {
        Digest::of(HashDomain::Scope, self)
    }

    /// Whether it has the members of `other`, and all of its slots.
    pub fn covers(&self, other: &Self) -> bool {
        self.members == other.members && self.slots.covers(&other.slots)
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

/// The endorsements of 2f+1 members. It names their scope in full, so that it outlasts a change of the map.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HorizonCertificate {
    /// The group that signed it, and the slots for which it holds.
    pub scope: Scope,
    /// Each is beside its signer's index.
    #[borsh(deserialize_with = "bounded::list::<MAX_GROUP, _>")]
    pub endorsements: Vec<(u16, Signed<Endorsement>)>,
}

/// The most certificates that one namespace keeps in one set of slots.
pub const MAX_CERTIFICATES: usize = 48;

/// The evidence for the horizons of some slots: for each slot, the best certificate for the ballot, the best for
/// the clock, and the best for the ripe part.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificates(
    #[borsh(deserialize_with = "bounded::list::<MAX_CERTIFICATES, _>")] pub Vec<HorizonCertificate>,
);

impl Certificates {
    /// Whether a certificate shows more than these do, for any of `slots`.
    pub fn lack(&self, new: &HorizonCertificate, slots: &SlotSet) -> bool {
        self.lack_part(new, slots, |it| it.horizon().ballot)
            || self.lack_part(new, slots, |it| it.horizon().clock)
            || self.lack_part(new, slots, HorizonCertificate::ripe)
    }

    fn lack_part<T: Ord>(
        &self,
        new: &HorizonCertificate,
        slots: &SlotSet,
        part: fn(&HorizonCertificate) -> T,
    ) -> bool {
        let as_good = self.0.iter().filter(|own| part(own) >= part(new));
        let shared = slots.intersection(&new.scope.slots);
        as_good.fold(shared, |rest, own| rest.without(&own.scope.slots)).count() > 0
    }

    /// Keeps those that `slots` need. The oldest go if those are too many.
    pub fn prune(&mut self, slots: &SlotSet) {
        for _ in 0..self.0.len() {
            let oldest = self.0.remove(0);
            if self.lack(&oldest, slots) {
                self.0.push(oldest);
            }
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_CERTIFICATES));
    }
}

impl HorizonCertificate {
    /// The lowest watermark and the lowest clock.
    pub fn horizon(&self) -> Horizon {
        let bodies = || self.endorsements.iter().map(|(_, endorsement)| &endorsement.body);
        Horizon {
            ballot: bodies().map(|it| it.watermark).min().unwrap_or_default(),
            clock: bodies().map(|it| it.clock).min().unwrap_or_default(),
        }
    }

    /// The lowest ballot that is ripe. It does not exceed the horizon's.
    pub fn ripe(&self) -> Ballot {
        let each = self.endorsements.iter().map(|(_, it)| it.body.ripe.min(it.body.watermark));
        each.min().unwrap_or_default()
    }

    /// Whether f+1 of its signers are members of `group`. If the signatures hold, an honest server has then
    /// signed for its scope, which is therefore no liar's invention.
    pub fn is_witnessed_by(&self, group: &Scope) -> bool {
        let member = |(index, _): &(u16, _)| {
            let signer = self.scope.members.get(usize::from(*index))?;
            group.members.iter().position(|it| it == signer)
        };
        group.faults().include_honest(self.endorsements.iter().filter_map(member))
    }

    /// The signatures that must hold. There are none unless 2f+1 distinct members of its scope endorse
    /// `namespace`, and none of them knew a later incarnation of another.
    pub fn claims(&self, cluster: &Cluster, namespace: Namespace) -> Option<Vec<Claim>> {
        let scope = &self.scope;
        let (digest, size) = (scope.digest(), scope.members.len());
        let claim = |(member, Signed { body, signature }): &(u16, Signed<Endorsement>)| {
            let member = usize::from(*member);
            let (_, key) = scope.members.get(member)?;
            let own = body.incarnations.get(member);
            let is_latest =
                self.endorsements.iter().all(|(_, it)| it.body.incarnations.get(member) <= own);
            let fits = (body.scope, body.namespace, body.incarnations.len());
            (is_latest && fits == (digest, namespace, size))
                .then(|| Claim::new(cluster, key, body, signature))
        };
        let claims = (self.endorsements.len() <= size)
            .then(|| self.endorsements.iter().map(claim).collect())?;
        let signers = || self.endorsements.iter().map(|(member, _)| usize::from(*member));
        Option::filter(claims, |_| scope.faults().is_quorum(signers()))
    }
}
