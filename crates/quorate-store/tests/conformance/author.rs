//! Makes properly signed records, since a store takes no others.

use std::sync::Arc;

use bytes::Bytes;
use quorate_protocol::batch::{Batch, Item};
use quorate_protocol::credential::{Admission, Credential, Grant, Role};
use quorate_protocol::crypto::{Cluster, Digest, HashDomain, SecretKey, Signed};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::{self, HashedBatch, SignedWrite};
use quorate_protocol::formats::write::{DiscardTime, HashedWrite, Header, Write};
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace, Proof, Record, Version};
use quorate_protocol::rotation::{Decree, Member, Rotation};
use quorate_protocol::storage::Held;
use quorate_protocol::verifier::Verifier;

pub const NAMESPACE: Namespace = Namespace([7; 8]);
/// It differs only in its last byte.
pub const OTHER: Namespace = Namespace([7, 7, 7, 7, 7, 7, 7, 8]);

pub fn key(number: u64) -> Key {
    let digest = Digest::of(HashDomain::Record, &number);
    Key { namespace: NAMESPACE, id: Id(*digest.0.first_chunk().unwrap()) }
}

pub struct Author {
    cluster: Cluster,
    secret: SecretKey,
    verifier: Verifier,
    pub namespace: Namespace,
    pub generation: u32,
    /// Of the last record made.
    pub counter: u64,
}

impl Default for Author {
    fn default() -> Self {
        Self::new(NAMESPACE)
    }
}

impl Author {
    pub fn new(namespace: Namespace) -> Self {
        let secret = SecretKey::from_seed([1; 32]);
        let public = secret.public();
        let cluster = Cluster { operator: public, nonce: 1 };
        let admission = Admission { namespace, owner: public, secrets_check: Digest([0; 24]) };
        let grant = Grant { namespace, holder: public, role: Role::Writer, expires: None };
        let admission = Signed::new(&cluster, &secret, admission);
        let mut verifier = Verifier::new(cluster, 1);
        // It may sign in any generation.
        let members = vec![Member { key: public, generation: u32::MAX, share: Bytes::new() }];
        let rotation =
            Rotation { namespace, generation: u32::MAX, complete: true, serial: 0, members };
        let rotation = Signed::new(&cluster, &secret, rotation);
        verifier.adopt(Decree(Arc::new((admission.clone(), rotation))));
        assert!(
            verifier.learn_writer(&Credential {
                admission,
                grant: Signed::new(&cluster, &secret, grant),
            })
        );
        Self { cluster, secret, verifier, namespace, generation: 1, counter: 0 }
    }

    /// Signs one batch, given each record's key number and ciphertext length.
    pub fn batch(&mut self, writes: impl IntoIterator<Item = (u64, usize)>) -> Vec<Held> {
        let item = |(number, length)| {
            self.counter += 1;
            let version = Version {
                generation: self.generation,
                counter: self.counter,
                tag: number,
                step: 0,
            };
            let ciphertext = Bytes::from(vec![self.counter as u8 | 1; length]);
            Item { id: key(number).id, version, bid: None, ciphertext }
        };
        let items: Vec<Item> = writes.into_iter().map(item).collect();
        if items.is_empty() {
            return Vec::new();
        }
        let (batch, tree) = Batch::sign(&self.cluster, &self.secret, self.namespace, items);
        let (signer, signature) = (self.secret.public(), batch.signature);
        let record = |(index, item): (usize, Item)| Record {
            key: Key { namespace: self.namespace, id: item.id },
            version: item.version,
            ciphertext: item.ciphertext,
            proof: Proof { signer, signature, path: tree.path(index) },
        };
        self.verify(batch.items.into_iter().enumerate().map(record).collect())
    }

    /// The header of a write that has a parent.
    pub fn header(&self, counter: u64, discard: Option<u32>) -> Header {
        Header {
            ballot: Ballot { writer: 9, ..Ballot::at(Era(self.generation), counter) },
            discard: discard.map(DiscardTime),
            trail: [Fingerprint([8; 24])].into_iter().collect(),
            ..Header::default()
        }
    }

    /// Signs one batch of writes, given each one's key number, header and ciphertext length.
    pub fn writes(
        &self,
        writes: impl IntoIterator<Item = (u64, Header, usize)>,
    ) -> Vec<batch::Held> {
        let hash = |(number, header, length): (u64, Header, usize)| {
            let ciphertext = Bytes::from(vec![number as u8 | 1; length]);
            HashedWrite::new(
                Key { namespace: self.namespace, ..key(number) },
                Write { header, ciphertext },
            )
        };
        let writes = Vec::from_iter(writes.into_iter().map(hash));
        if writes.is_empty() {
            return Vec::new();
        }
        let batch = Arc::new(HashedBatch::sign(&self.cluster, &self.secret, writes));
        (0..batch.writes().len()).map(|index| batch::Held::Batched(batch.clone(), index)).collect()
    }

    /// Checks a write of either form, as if it had come from a peer.
    pub fn loose(&self, key: Key, write: impl Into<SignedWrite>) -> batch::Held {
        write.into().verify(&self.cluster, key).unwrap()
    }

    /// Checks records that an author of this namespace signed.
    pub fn verify(&mut self, records: Vec<Record>) -> Vec<Held> {
        let verified = self.verifier.records(records, &mut rand::rng()).unwrap();
        verified.into_iter().map(Held::from).collect()
    }
}
