//! The evidence that a call is saved: 2f+1 votes for its write, or for one that took it in.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::ballot::Rank;
use super::votes::acceptance;
use super::write::Link;
use crate::bounded;
use crate::certificate::{AttachedMap, CertificateError, MAX_VOTES, Vote, verify_quorum};
use crate::crypto::Digest;
use crate::map::{Epoch, Map};
use crate::merkle::Path;
use crate::record::Key;

/// More than a call can trace, since it keeps only about a thousand headers from each member.
const MAX_ANCESTORS: usize = 1 << 14;

/// Votes that accept the same writes of a batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteSet {
    /// From the certified write to the root of their [`AcceptedTree`](super::votes::AcceptedTree).
    pub path: Path,
    /// The votes.
    #[borsh(deserialize_with = "bounded::shared::<MAX_VOTES, _>")]
    pub votes: Arc<[Vote]>,
}

impl VoteSet {
    /// What the votes are cast for, if they accept the write of this rank.
    fn subject(&self, write: Rank) -> Option<Digest> {
        Some(acceptance(&self.path.root(Digest(write.fingerprint.0))?))
    }
}

/// Shows that a write has taken effect. Anyone with the map of its epoch can check it offline.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// The epoch of the votes.
    pub epoch: Epoch,
    /// The write's key.
    pub key: Key,
    /// The write that 2f+1 members accepted.
    pub chosen: Link,
    /// Empty if the call's own write was chosen, or absorbed by the chosen one. Otherwise these lead
    /// from the chosen write back to the call's, each named by the trail of the one before.
    #[borsh(deserialize_with = "bounded::list::<MAX_ANCESTORS, _>")]
    pub ancestors: Vec<Link>,
    /// For the chosen write.
    #[borsh(deserialize_with = "bounded::list::<MAX_VOTES, _>")]
    pub votes: Vec<VoteSet>,
    /// See [`Certificate::map`].
    #[borsh(skip)]
    pub map: AttachedMap,
}

impl Certificate {
    /// The certificate of the `chosen` write itself.
    pub fn new(epoch: Epoch, key: Key, chosen: Link, votes: Vec<VoteSet>) -> Self {
        Self { epoch, key, chosen, ancestors: Vec::new(), votes, map: AttachedMap::default() }
    }

    /// The map of its epoch. A certificate that a client has made has it, and a decoded one does not.
    pub fn map(&self) -> Option<&Map> {
        self.map.0.as_ref()
    }

    /// The rank of the write that the votes are for.
    pub fn rank(&self) -> Rank {
        self.chosen.rank(&self.key)
    }

    /// The write that it certifies.
    pub fn subject(&self) -> &Link {
        self.ancestors.last().unwrap_or(&self.chosen)
    }

    /// The same with only each member's first vote. [`Certificate::verify`] checks no other, so anyone
    /// can add more.
    #[must_use]
    pub fn with_first_votes(&self) -> Self {
        let mut voters = BTreeSet::new();
        let first = |VoteSet { path, votes }: &VoteSet| {
            let votes: Arc<[_]> =
                votes.iter().filter(|it| voters.insert(it.node)).cloned().collect();
            (!votes.is_empty()).then(|| VoteSet { path: path.clone(), votes })
        };
        let Self { epoch, key, chosen, ancestors, map, .. } = self;
        let (chosen, ancestors, map) = (chosen.clone(), ancestors.clone(), map.clone());
        let votes = self.votes.iter().filter_map(first).collect();
        Self { epoch: *epoch, key: *key, chosen, ancestors, votes, map }
    }

    /// Every vote in it. A member may have cast several.
    pub fn all_votes(&self) -> impl Iterator<Item = &Vote> {
        self.votes.iter().flat_map(|set| set.votes.iter())
    }

    /// Whether it has this vote, and a server in `map` cast that for the chosen write.
    pub(crate) fn has_genuine(&self, map: &Map, vote: &Vote) -> bool {
        let mut sets = self.votes.iter().filter(|set| set.votes.contains(vote));
        sets.any(|set| set.subject(self.rank()).is_some_and(|it| vote.is_genuine(map, &it)))
    }

    /// Checks that 2f+1 distinct members of the key's group accepted the chosen write, that none of
    /// them knew a later incarnation of another, and that it descends from each of the ancestors.
    pub fn verify(&self, map: &Map) -> Result<(), CertificateError> {
        let mut lineage = std::iter::once(&self.chosen).chain(&self.ancestors).zip(&self.ancestors);
        let follows = |(child, ancestor): (&Link, &Link)| {
            child.header.trail.contains(&ancestor.rank(&self.key).fingerprint)
        };
        if !lineage.all(follows) {
            return Err(CertificateError::Malformed);
        }
        let chosen = self.rank();
        let mut votes = Vec::new();
        for set in &self.votes {
            let subject = set.subject(chosen).ok_or(CertificateError::Malformed)?;
            votes.extend(set.votes.iter().map(|vote| (subject, vote)));
        }
        verify_quorum(map, self.epoch, &self.key.id, &votes)
    }
}
