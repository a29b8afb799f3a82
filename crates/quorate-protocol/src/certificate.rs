//! Votes, and the certificate that 2f+1 of them make.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bounded;
use crate::crypto::{Claim, Digest, HashDomain, Signature, Statement};
pub use crate::formats::certificate::Certificate;
use crate::incarnation::Incarnation;
use crate::map::{Epoch, MAX_GROUP, Map, NodeId};
use crate::merkle::{MAX_DEPTH, Path, Tree};
use crate::record::{Id, Key, Stamp};

/// The most votes in a message or a certificate. A member may cast several for one batch.
pub const MAX_VOTES: usize = 1024;

/// What a replica signs after an fsync: "of each record in these batches, I hold it or a higher".
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct VoteRoot<'a> {
    /// The epoch that it votes in.
    pub epoch: Epoch,
    /// See [`Vote::incarnations`].
    pub incarnations: &'a [u32],
    /// That of a [`VoteTree`].
    pub root: Digest,
}

impl Statement for VoteRoot<'_> {
    const DOMAIN: &'static str = "quorate/1/vote";
}

/// The leaf, in a replica's tree, of the writer's batch with this root.
pub fn batch_leaf(batch_root: &Digest) -> Digest {
    Digest::of(HashDomain::Batch, batch_root)
}

fn tag_leaf(tag: u32) -> Digest {
    Digest::of(HashDomain::Tag, &tag)
}

/// The tree of the batches that one signature covers. The last sibling in each path names the
/// replica's incarnation, for audits. To whoever only checks the vote, it is a sibling like any other.
pub struct VoteTree {
    batches: Tree,
    tag: Digest,
}

impl VoteTree {
    /// The most batches in one tree.
    pub const MAX_BATCHES: usize = 1 << (MAX_DEPTH - 1);

    /// Takes the root of each batch.
    pub fn new(batch_roots: impl Iterator<Item = Digest>, own: &Incarnation) -> Self {
        let batches = Tree::new(batch_roots.map(|root| batch_leaf(&root)).collect());
        Self { batches, tag: tag_leaf(own.tag()) }
    }

    /// What the replica signs.
    pub fn root(&self) -> Digest {
        Tree::new(vec![self.batches.root(), self.tag]).root()
    }

    /// The path of the batch at `index`.
    pub fn path(&self, index: usize) -> Path {
        let mut path = self.batches.path(index);
        path.siblings.push(self.tag);
        path
    }
}

/// One replica's signature over one writer's batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The replica.
    pub node: NodeId,
    /// The incarnation number that it knew of each member of its group, in the map's order.
    #[borsh(deserialize_with = "bounded::shared::<MAX_GROUP, _>")]
    pub incarnations: Arc<[u32]>,
    /// From the batch to the root that it signed.
    pub path: Path,
    /// Over the [`VoteRoot`].
    pub signature: Signature,
}

impl Vote {
    /// What the replica signed, if the vote is for the batch with this root in `epoch`.
    pub fn statement(&self, epoch: Epoch, batch_root: &Digest) -> Option<VoteRoot<'_>> {
        let root = self.path.root(batch_leaf(batch_root))?;
        Some(VoteRoot { epoch, incarnations: &self.incarnations, root })
    }

    /// Whether it names the incarnation with this tag. The votes of release 0.2.0 name none.
    pub fn is_of(&self, tag: u32) -> bool {
        self.path.siblings.last() == Some(&tag_leaf(tag))
    }

    /// Whether a server in `map` cast this vote for the batch with this root, in the map's epoch.
    pub fn is_genuine(&self, map: &Map, batch_root: &Digest) -> bool {
        let signed = self.statement(map.epoch(), batch_root).zip(map.nodes.get(&self.node));
        signed.is_some_and(|(statement, node)| {
            Claim::new(&map.cluster, &node.key, &statement, &self.signature).holds()
        })
    }
}

/// Shows that a release before 0.4.0 saved a record. Anyone with the map of its epoch can check it offline.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordCertificate {
    /// The epoch of the votes.
    pub epoch: Epoch,
    /// The record's key.
    pub key: Key,
    /// Its version and digest.
    pub stamp: Stamp,
    /// From the record to the root of its writer's batch.
    pub path: Path,
    /// For that batch.
    pub votes: Arc<[Vote]>,
}

/// A map that comes with a certificate. It is no part of the certificate's format or identity.
#[derive(Clone, Default)]
pub struct AttachedMap(pub Option<Map>);

impl PartialEq for AttachedMap {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for AttachedMap {}

impl std::fmt::Debug for AttachedMap {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.as_ref().map(|map| map.epoch()).fmt(f)
    }
}

/// Why a certificate is not valid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum CertificateError {
    #[error("the certificate is from epoch {certificate}, but the map is of epoch {map}")]
    WrongEpoch { certificate: Epoch, map: Epoch },
    #[error("the certificate's Merkle path is malformed")]
    Malformed,
    #[error("server {0} is not in the key's group")]
    Outsider(NodeId),
    #[error("the vote of server {0} does not verify")]
    BadVote(NodeId),
    #[error("the vote of server {0} is from a superseded incarnation")]
    Superseded(NodeId),
    #[error("only {found} distinct servers voted, and {needed} must")]
    TooFew { found: usize, needed: usize },
}

impl RecordCertificate {
    /// The root of the writer's batch.
    pub fn batch_root(&self) -> Option<Digest> {
        self.path.root(self.stamp.leaf(&self.key))
    }

    /// Checks that 2f+1 distinct members of the key's group voted for the record, and that none of
    /// them knew a later incarnation of another.
    pub fn verify(&self, map: &Map) -> Result<(), CertificateError> {
        let root = self.batch_root().ok_or(CertificateError::Malformed)?;
        let votes = Vec::from_iter(self.votes.iter().map(|vote| (root, vote)));
        verify_quorum(map, self.epoch, &self.key.id, &votes)
    }
}

/// Checks that 2f+1 distinct members of the group of `id` cast `votes` in `epoch`, each for the subject
/// beside it, and that none of them knew a later incarnation of another.
pub(crate) fn verify_quorum(
    map: &Map,
    epoch: Epoch,
    id: &Id,
    votes: &[(Digest, &Vote)],
) -> Result<(), CertificateError> {
    if epoch != map.epoch() {
        return Err(CertificateError::WrongEpoch { certificate: epoch, map: map.epoch() });
    }
    let members = map.layout.members(map.layout.group_of(id));
    let mut voters = BTreeSet::new();
    for (subject, vote) in votes {
        let place = members.iter().position(|member| *member == vote.node);
        let place = place.ok_or(CertificateError::Outsider(vote.node))?;
        // A repeated voter costs no second check, so a liar can't make a certificate dear to verify.
        if !voters.insert(vote.node) {
            continue;
        }
        if !vote.is_genuine(map, subject) {
            return Err(CertificateError::BadVote(vote.node));
        }
        let own = vote.incarnations.get(place);
        if votes.iter().any(|(_, other)| other.incarnations.get(place) > own) {
            return Err(CertificateError::Superseded(vote.node));
        }
    }
    if voters.len() < map.quorum() {
        return Err(CertificateError::TooFew { found: voters.len(), needed: map.quorum() });
    }
    Ok(())
}
