//! Keys, fingerprints and proofs, and the records that releases before 0.4.0 stored.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::credential::Holder;
use crate::crypto::{Digest, HashDomain, PublicKey, Signature, byte_string};
use crate::merkle::Path;

/// The longest key name, in bytes.
pub const MAX_NAME: usize = 1 << 10;
/// The longest value, in bytes.
pub const MAX_VALUE: usize = 1 << 20;
/// The longest ciphertext. It is a transaction's lock, which has a name, two values, its premises, a nonce
/// and a tag.
pub const MAX_CIPHERTEXT: usize = MAX_NAME + 2 * MAX_VALUE + 4096 + 40;

byte_string!(
    /// Names a namespace. The operator picks it at random.
    Namespace,
    8
);
byte_string!(
    /// The keyed hash of a key's name.
    Id,
    16
);
byte_string!(
    /// A record's whole leaf. A shorter one would let a writer search for two records that share it.
    Fingerprint,
    24
);

/// What a replica files a record under.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Key {
    /// Whose it is.
    pub namespace: Namespace,
    /// Which of theirs.
    pub id: Id,
}

/// A record's place in its key's history. Fields compare in order. An absent key has all zeros.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Version {
    /// The generation of the data key that encrypts the record.
    pub generation: u32,
    /// Chosen by a put, above every counter that it saw.
    pub counter: u64,
    /// Random, so that concurrent puts differ.
    pub tag: u64,
    /// How many updates have followed that put.
    pub step: u64,
}

/// The leading part of a version, which a put must exceed.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Height {
    /// See [`Version::generation`].
    pub generation: u32,
    /// See [`Version::counter`].
    pub counter: u64,
}

impl Version {
    /// The version of a key that was never written.
    pub const ABSENT: Self = Self { generation: 0, counter: 0, tag: 0, step: 0 };

    /// The generation and counter.
    pub fn height(&self) -> Height {
        Height { generation: self.generation, counter: self.counter }
    }
}

/// The total order of one key's records: by version, then by the ciphertext's digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    /// The version.
    pub version: Version,
    /// Covers the ciphertext only. The signer is left out, so signing anew changes nothing.
    pub digest: Digest,
}

impl Stamp {
    /// Lower than every record.
    pub const ABSENT: Self = Self { version: Version::ABSENT, digest: Digest([0; 24]) };

    /// The stamp of `ciphertext` at `version`.
    pub fn of(version: Version, ciphertext: &[u8]) -> Self {
        Self { version, digest: Digest::of(HashDomain::Ciphertext, ciphertext) }
    }

    /// The record's leaf in its writer's batch.
    pub fn leaf(&self, key: &Key) -> Digest {
        Digest::of(HashDomain::Record, &(key, self))
    }
}

impl Fingerprint {
    /// The fingerprint of the record with this leaf.
    pub fn of(leaf: &Digest) -> Self {
        Self(leaf.0)
    }
}

/// Shows that a writer signed a leaf.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    /// The writer. Its credential travels apart, once a session.
    pub signer: PublicKey,
    /// Over the root of the writer's batch.
    pub signature: Signature,
    /// From the leaf to that root.
    pub path: Path,
}

/// A record that nobody has checked yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// Its key.
    pub key: Key,
    /// Its version.
    pub version: Version,
    /// Holds the name, the value and whether this is a delete.
    pub ciphertext: Bytes,
    /// Its writer's signature.
    pub proof: Proof,
}

impl Record {
    /// Who claims to have signed it.
    pub fn writer(&self) -> Holder {
        Holder { namespace: self.key.namespace, key: self.proof.signer }
    }

    /// Hashes the ciphertext.
    pub fn stamp(&self) -> Stamp {
        Stamp::of(self.version, &self.ciphertext)
    }

    /// Hashes the ciphertext and the header.
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of(&self.stamp().leaf(&self.key))
    }
}
