//! The evidence that a call is saved: 2f+1 votes for its write, or for one that took it in.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::ballot::Rank;
use super::votes::acceptance;
use super::write::Link;
use crate::certificate::{AttachedMap, CertificateError, Vote, verify_quorum};
use crate::crypto::Digest;
use crate::map::{Epoch, Map};
use crate::merkle::Path;
use crate::record::Key;

/// Votes that accept the same writes of a batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteSet {
    /// From the certified write to the root of their [`AcceptedTree`](super::votes::AcceptedTree).
    pub path: Path,
    /// The votes.
    pub votes: Arc<[Vote]>,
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
    pub ancestors: Vec<Link>,
    /// For the chosen write.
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
        let leaf = Digest(self.rank().fingerprint.0);
        let mut votes = Vec::new();
        for set in &self.votes {
            let subject = acceptance(&set.path.root(leaf).ok_or(CertificateError::Malformed)?);
            votes.extend(set.votes.iter().map(|vote| (subject, vote)));
        }
        verify_quorum(map, self.epoch, &self.key.id, &votes)
    }
}
