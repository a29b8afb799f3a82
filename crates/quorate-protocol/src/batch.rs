//! A writer's batch: records and proposals for one group, under one signature.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::credential::Holder;
use crate::crypto::{Cluster, Digest, SecretKey, Signature, Statement, Verified};
use crate::merkle::Tree;
use crate::proposal::{Bid, Proposal, Reserve};
use crate::record::{
    Fingerprint, Id, Key, MAX_CIPHERTEXT, Namespace, Proof, Record, Stamp, Version,
};

/// The most items in a batch.
pub const MAX_ITEMS: usize = 256;

/// What a writer signs.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct BatchRoot(pub Digest);

impl Statement for BatchRoot {
    const DOMAIN: &'static str = "quorate/1/batch";
}

/// One record, or one proposal, before it has a proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Item {
    /// Its key in the session's namespace.
    pub id: Id,
    /// Its version.
    pub version: Version,
    /// Present if this is a proposal.
    pub bid: Option<Bid>,
    /// Its ciphertext.
    pub ciphertext: Bytes,
}

impl Item {
    /// Hashes the ciphertext.
    pub fn stamp(&self) -> Stamp {
        Stamp::of(self.version, &self.ciphertext)
    }

    /// Its leaf, given its [`Item::stamp`].
    pub fn leaf(&self, namespace: Namespace, stamp: &Stamp) -> Digest {
        let key = Key { namespace, id: self.id };
        match &self.bid {
            None => stamp.leaf(&key),
            Some(bid) => bid.leaf(&key, stamp),
        }
    }
}

/// Whether a record, or a proposal with `bid`, obeys the limits that every replica enforces.
pub fn is_well_formed(version: &Version, bid: Option<&Bid>, ciphertext: &[u8]) -> bool {
    ciphertext.len() <= MAX_CIPHERTEXT
        && *version > Version::ABSENT
        && bid.is_none_or(|bid| version.follows(&bid.base))
}

/// Items signed by the session's credential.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// From 1 to [`MAX_ITEMS`].
    pub items: Vec<Item>,
    /// Over the [`BatchRoot`] of the items' leaves.
    pub signature: Signature,
    /// The items that are adopted proposals, by index and in order. This is not signed.
    pub adopted: Vec<(u16, Reserve)>,
}

impl Batch {
    /// The stamps of `items`, of which there must be at least one, and the tree of their leaves.
    pub fn hash(namespace: Namespace, items: &[Item]) -> (Vec<Stamp>, Tree) {
        let stamps: Vec<Stamp> = items.iter().map(Item::stamp).collect();
        let leaves = items.iter().zip(&stamps).map(|(item, stamp)| item.leaf(namespace, stamp));
        let tree = Tree::new(leaves.collect());
        (stamps, tree)
    }

    /// Signs `items`, given their tree.
    pub fn seal(cluster: &Cluster, key: &SecretKey, items: Vec<Item>, tree: &Tree) -> Self {
        Self { items, signature: key.sign(cluster, &BatchRoot(tree.root())), adopted: Vec::new() }
    }

    /// Hashes and signs `items`, and returns their tree too.
    pub fn sign(
        cluster: &Cluster,
        key: &SecretKey,
        namespace: Namespace,
        items: Vec<Item>,
    ) -> (Self, Tree) {
        let (_, tree) = Self::hash(namespace, &items);
        (Self::seal(cluster, key, items, &tree), tree)
    }
}

/// A batch with its hashes worked out.
#[derive(Debug)]
pub struct HashedBatch {
    /// Who claims to have signed it.
    pub writer: Holder,
    /// The batch.
    pub batch: Batch,
    /// Each item's [`Item::stamp`].
    pub stamps: Vec<Stamp>,
    /// The tree of the items' leaves.
    pub tree: Tree,
}

/// One item of a batch whose signature has been checked. It keeps the whole batch in memory.
#[derive(Clone, Debug)]
pub struct BatchEntry {
    /// The batch.
    pub batch: Arc<Verified<HashedBatch>>,
    /// The item's index there.
    pub index: u16,
}

impl BatchEntry {
    /// The item.
    pub fn item(&self) -> &Item {
        &self.batch.batch.items[usize::from(self.index)]
    }

    /// The item's key.
    pub fn key(&self) -> Key {
        Key { namespace: self.batch.writer.namespace, id: self.item().id }
    }

    /// The item's stamp.
    pub fn stamp(&self) -> &Stamp {
        &self.batch.stamps[usize::from(self.index)]
    }

    /// The item's fingerprint, if it is a record.
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of(&self.batch.tree.leaf(self.index.into()))
    }

    /// Works out the proof that the writer signed the item.
    pub fn proof(&self) -> Proof {
        let HashedBatch { writer, batch, tree, .. } = &**self.batch;
        Proof { signer: writer.key, signature: batch.signature, path: tree.path(self.index.into()) }
    }

    /// The item as a record that stands alone, if it is one.
    pub fn record(&self) -> Record {
        let Item { version, ciphertext, .. } = self.item().clone();
        Record { key: self.key(), version, ciphertext, proof: self.proof() }
    }

    /// The item as a proposal that stands alone, if it is one.
    pub fn proposal(&self) -> Option<Proposal> {
        let Item { version, bid, ciphertext, .. } = self.item().clone();
        Some(Proposal { key: self.key(), bid: bid?, version, ciphertext, proof: self.proof() })
    }
}
