//! A checked record in memory, on its way to the disk or just landed there.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;

use super::RecordRef;
use crate::batch::{BatchEntry, HashedBatch};
use crate::crypto::Verified;
use crate::formats::write::Header;
use crate::record::{Fingerprint, Hashed, Key, Proof, Record, Stamp};

/// A record whose signature has been checked. A clone shares its bytes.
#[derive(Clone, Debug)]
pub enum Held {
    /// It came in its writer's batch, and has no Merkle path of its own until one is asked for.
    Batched(BatchEntry),
    /// It came by itself, from a peer or in a write-back.
    Loose(Arc<Verified<Hashed>>),
}

impl From<Verified<Hashed>> for Held {
    fn from(record: Verified<Hashed>) -> Self {
        Self::Loose(Arc::new(record))
    }
}

impl Held {
    /// The record's key.
    #[inline]
    pub fn key(&self) -> Key {
        match self {
            Self::Batched(entry) => entry.key(),
            Self::Loose(hashed) => hashed.record.key,
        }
    }

    /// The record's stamp.
    #[inline]
    pub fn stamp(&self) -> &Stamp {
        match self {
            Self::Batched(entry) => entry.stamp(),
            Self::Loose(hashed) => &hashed.stamp,
        }
    }

    /// The record's fingerprint.
    #[inline]
    pub fn fingerprint(&self) -> Fingerprint {
        match self {
            Self::Batched(entry) => entry.fingerprint(),
            Self::Loose(hashed) => hashed.fingerprint,
        }
    }

    /// The record's ciphertext, which may keep its whole batch's in memory.
    #[inline]
    pub fn ciphertext(&self) -> &Bytes {
        match self {
            Self::Batched(entry) => &entry.item().ciphertext,
            Self::Loose(hashed) => &hashed.record.ciphertext,
        }
    }

    /// The proof that a writer signed the record.
    pub fn proof(&self) -> Proof {
        match self {
            Self::Batched(entry) => entry.proof(),
            Self::Loose(hashed) => hashed.record.proof.clone(),
        }
    }

    /// The record, to be sent.
    pub fn record(&self) -> Record {
        let (version, ciphertext) = (self.stamp().version, self.ciphertext().clone());
        Record { key: self.key(), version, ciphertext, proof: self.proof() }
    }

    /// The record, to be stored.
    #[inline]
    pub fn as_ref(&self) -> RecordRef<'_> {
        let entry = match self {
            Self::Batched(entry) => entry,
            Self::Loose(hashed) => return RecordRef::new(&hashed.record, hashed.fingerprint),
        };
        let HashedBatch { writer, batch, tree, .. } = &**entry.batch;
        let mut siblings = SmallVec::new();
        RecordRef {
            key: entry.key(),
            header: Cow::Owned(Header::of_record(entry.item().version)),
            fingerprint: entry.fingerprint(),
            ciphertext: &entry.item().ciphertext,
            signer: &writer.key.0,
            signature: &batch.signature.0,
            sides: tree.climb(entry.index.into(), |sibling| siblings.push(&sibling.0)),
            siblings,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::{Batch, Item};
    use crate::credential::Holder;
    use crate::crypto::{Cluster, SecretKey};
    use crate::record::{Id, Namespace, Version};

    #[test]
    fn a_batched_record_is_stored_as_the_same_record_would_be_alone() {
        let (secret, namespace) = (SecretKey::from_seed([1; 32]), Namespace([2; 8]));
        let writer = Holder { namespace, key: secret.public() };
        let item = |n: u8| Item {
            id: Id([n; 16]),
            version: Version { counter: n.into(), ..Version::ABSENT },
            bid: None,
            ciphertext: vec![n; n.into()].into(),
        };
        for count in 1..20 {
            let cluster = Cluster { operator: writer.key, nonce: 0 };
            let (batch, tree) =
                Batch::sign(&cluster, &secret, namespace, (0..count).map(item).collect());
            let batch =
                Arc::new(Verified(HashedBatch { writer, stamps: batch.stamps(), batch, tree }));
            for index in 0..count.into() {
                let held = Held::Batched(BatchEntry { batch: batch.clone(), index });
                let loose = Held::from(Verified(Hashed::from(held.record())));
                assert_eq!(format!("{:?}", held.as_ref()), format!("{:?}", loose.as_ref()));
                let root = held.proof().path.root(held.stamp().leaf(&held.key()));
                assert_eq!(root, Some(batch.tree.root()));
            }
        }
    }
}
