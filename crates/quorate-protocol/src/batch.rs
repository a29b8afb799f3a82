//! A writer's batch: records and proposals for one group, under one signature.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::crypto::{Cluster, Digest, SecretKey, Signature, Statement};
use crate::merkle::Tree;
use crate::proposal::{Bid, Reserve};
use crate::record::{Id, Key, MAX_CIPHERTEXT, Namespace, Stamp, Version};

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
