//! Makes properly signed records, since a store takes no others.

use std::sync::Arc;

use bytes::Bytes;
use quorate_protocol::crypto::{Cluster, Digest, HashDomain, SecretKey};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::MAX_ITEMS;
use quorate_protocol::formats::batch::{HashedBatch, Held, SignedWrite};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::write::{DiscardTime, HashedWrite, Header, Write};
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace, Version};
use quorate_protocol::storage::writes::{Change, Update};

pub const NAMESPACE: Namespace = Namespace([7; 8]);
/// It differs only in its last byte.
pub const OTHER: Namespace = Namespace([7, 7, 7, 7, 7, 7, 7, 8]);

pub fn key(number: u64) -> Key {
    let digest = Digest::of(HashDomain::Record, &number);
    Key { namespace: NAMESPACE, id: Id(*digest.0.first_chunk().unwrap()) }
}

/// The updates that store these writes as final.
pub fn finals(writes: impl IntoIterator<Item = Held>) -> Vec<(Namespace, Update)> {
    let update = |write: Held| {
        let Key { namespace, id } = *write.key();
        (namespace, Update { keys: vec![(id, Change::Top(Some(write), State::Final))], dead: None })
    };
    writes.into_iter().map(update).collect()
}

pub struct Author {
    cluster: Cluster,
    secret: SecretKey,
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
        let cluster = Cluster { operator: secret.public(), nonce: 1 };
        Self { cluster, secret, namespace, generation: 1, counter: 0 }
    }

    /// Signs one batch in the form of earlier releases, given each record's key number and ciphertext length.
    pub fn batch(&mut self, records: impl IntoIterator<Item = (u64, usize)>) -> Vec<Held> {
        let record = |(number, length)| {
            self.counter += 1;
            let (generation, counter) = (self.generation, self.counter);
            let header = Header::of_record(Version { generation, counter, tag: number, step: 0 });
            (number, Write { header, ciphertext: vec![counter as u8 | 1; length].into() })
        };
        let records = Vec::from_iter(records.into_iter().map(record));
        self.sign(records)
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
    pub fn writes(&self, writes: impl IntoIterator<Item = (u64, Header, usize)>) -> Vec<Held> {
        self.sign(writes.into_iter().map(|(number, header, length)| {
            (number, Write { header, ciphertext: Bytes::from(vec![number as u8 | 1; length]) })
        }))
    }

    fn sign(&self, writes: impl IntoIterator<Item = (u64, Write)>) -> Vec<Held> {
        let namespace = self.namespace;
        let hash = |(number, write)| HashedWrite::new(Key { namespace, ..key(number) }, write);
        let writes = Vec::from_iter(writes.into_iter().map(hash));
        Vec::from_iter(writes.chunks(MAX_ITEMS).flat_map(|writes| {
            let batch = Arc::new(HashedBatch::sign(&self.cluster, &self.secret, writes.to_vec()));
            (0..writes.len()).map(move |index| Held::Batched(batch.clone(), index))
        }))
    }

    /// Checks a write of either form, as if it had come from a peer.
    pub fn loose(&self, key: Key, write: SignedWrite) -> Held {
        write.verify(&self.cluster, key).unwrap()
    }
}
