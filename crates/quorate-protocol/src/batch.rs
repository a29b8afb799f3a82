//! A writer's batch: records and proposals for one group, under one signature.

mod codec;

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
    #[borsh(serialize_with = "codec::write_items", deserialize_with = "codec::read_items")]
    pub items: Vec<Item>,
    /// Over the [`BatchRoot`] of the items' leaves.
    pub signature: Signature,
    /// What is known of some items, by index and in order. This is not signed.
    pub hints: Vec<(u16, Hint)>,
}

/// Something about an item that saves a replica work or room. A false one changes no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Hint {
    /// The item is an adopted proposal, and may use this reserve.
    Adopted(Reserve),
    /// The item is a proposal whose base has this digest. A replica that holds that record need not
    /// read it for its version.
    Base(Digest),
    /// The item is a record whose ciphertext is left out, since the replica has accepted it.
    Accepted {
        /// The base of that proposal.
        base: Version,
        /// The ciphertext's digest.
        digest: Digest,
    },
}

impl Batch {
    /// The stamps of `items`, of which there must be at least one, and the tree of their leaves.
    pub fn hash(namespace: Namespace, items: &[Item]) -> (Vec<Stamp>, Tree) {
        let stamps: Vec<Stamp> = items.iter().map(Item::stamp).collect();
        let tree = Self::tree(namespace, items, &stamps);
        (stamps, tree)
    }

    /// The tree of the leaves of `items`, given their stamps.
    pub fn tree(namespace: Namespace, items: &[Item], stamps: &[Stamp]) -> Tree {
        Tree::new(
            items.iter().zip(stamps).map(|(item, stamp)| item.leaf(namespace, stamp)).collect(),
        )
    }

    /// The hint about the item at `index`.
    pub fn hint(&self, index: u16) -> Option<Hint> {
        let at = self.hints.binary_search_by_key(&index, |(index, _)| *index).ok()?;
        Some(self.hints[at].1)
    }

    /// If the item at `index` leaves its ciphertext out: the base on which that was accepted, and the
    /// item's stamp.
    pub fn omitted(&self, index: u16) -> Option<(Version, Stamp)> {
        let Hint::Accepted { base, digest } = self.hint(index)? else { return None };
        let Item { version, ciphertext, .. } = &self.items[usize::from(index)];
        ciphertext.is_empty().then_some((base, Stamp { version: *version, digest }))
    }

    /// Its items' stamps. That of an item which leaves its ciphertext out is only the writer's word.
    pub fn stamps(&self) -> Vec<Stamp> {
        let stamp =
            |(index, item): (u16, &Item)| self.omitted(index).map_or_else(|| item.stamp(), |o| o.1);
        (0..).zip(&self.items).map(stamp).collect()
    }

    /// The index of each proposal that names its base, with that base's stamp.
    pub fn bases(&self) -> impl Iterator<Item = (usize, Stamp)> {
        self.hints.iter().filter_map(|&(index, hint)| {
            let Hint::Base(digest) = hint else { return None };
            Some((
                index.into(),
                Stamp { version: self.items.get(usize::from(index))?.bid?.base, digest },
            ))
        })
    }

    /// Signs `items`, given their tree.
    pub fn seal(cluster: &Cluster, key: &SecretKey, items: Vec<Item>, tree: &Tree) -> Self {
        Self { items, signature: key.sign(cluster, &BatchRoot(tree.root())), hints: Vec::new() }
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

impl HashedBatch {
    /// The key of the item at `index`.
    pub fn key(&self, index: u16) -> Key {
        Key { namespace: self.writer.namespace, id: self.batch.items[usize::from(index)].id }
    }

    /// The index and the bid of each proposal.
    pub fn bids(&self) -> impl Iterator<Item = (u16, Bid)> {
        (0..).zip(&self.batch.items).filter_map(|(index, item)| Some((index, item.bid?)))
    }

    /// About how much memory it takes.
    pub fn weight(&self) -> usize {
        let each = size_of::<(Item, Stamp, [Digest; 2], Hint)>();
        self.batch.items.iter().map(|item| item.ciphertext.len() + each).sum()
    }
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
        self.batch.key(self.index)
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
