//! What a liar hoards to lie with: old records, old proposals and writers' credentials.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use quorate_protocol::batch::Batch;
use quorate_protocol::credential::{Credential, Holder};
use quorate_protocol::crypto::Signed;
use quorate_protocol::proposal::{Ceiling, Proposal};
use quorate_protocol::record::{Hashed, Key, Proof, Record};

/// Each hoard stops growing at about this many bytes. Only keys that are overwritten take room, so
/// the hot ones get in first.
const MAX_BYTES: usize = 96 << 20;
/// What an entry takes beyond its ciphertext, roughly.
const OVERHEAD: usize = 512;
const MAX_WRITERS: usize = 4096;

/// A map that refuses what would take it past [`MAX_BYTES`].
pub(super) struct Hoard<T> {
    entries: HashMap<Key, (Box<T>, usize)>,
    bytes: usize,
}

impl<T> Default for Hoard<T> {
    fn default() -> Self {
        Self { entries: HashMap::default(), bytes: 0 }
    }
}

impl<T> Hoard<T> {
    pub fn get(&self, key: &Key) -> Option<&T> {
        self.entries.get(key).map(|(value, _)| &**value)
    }

    /// Whether it lacks `key`, and has room.
    pub fn wants(&self, key: &Key) -> bool {
        self.bytes < MAX_BYTES && !self.entries.contains_key(key)
    }

    fn put(&mut self, key: Key, value: T, ciphertext_bytes: usize) {
        if let Entry::Occupied(old) = self.entries.entry(key) {
            self.bytes -= old.remove().1;
        }
        if self.bytes < MAX_BYTES {
            self.bytes += ciphertext_bytes + OVERHEAD;
            self.entries.insert(key, (Box::new(value), ciphertext_bytes + OVERHEAD));
        }
    }
}

#[derive(Default)]
pub(super) struct Memory {
    /// Of each key that was overwritten, the record that it held first.
    pub oldest: Hoard<Hashed>,
    /// Of each key that was overwritten, the record that it held before its last write.
    pub previous: Hoard<Hashed>,
    /// Of each key, the last proposal that it was sent.
    pub last_proposal: Hoard<Proposal>,
    /// Of each key, the proposal before that.
    pub earlier_proposal: Hoard<Proposal>,
    /// The last record that it took note of, of any key.
    pub any_record: Option<Hashed>,
    /// The key generation that writers use.
    pub generation: u32,
    /// The last ceiling that a client sent.
    pub ceiling: Option<Signed<Ceiling>>,
    writers: HashMap<Holder, Credential>,
}

impl Memory {
    /// Takes note of a record that is about to be overwritten.
    pub fn keep_record(&mut self, record: Record, as_previous: bool) {
        let (key, bytes) = (record.key, record.ciphertext.len());
        // The ciphertext may share a whole batch's buffer.
        let hashed =
            Hashed::from(Record { ciphertext: record.ciphertext.to_vec().into(), ..record });
        if self.oldest.wants(&key) {
            self.oldest.put(key, hashed.clone(), bytes);
        }
        if as_previous {
            self.previous.put(key, hashed.clone(), bytes);
        }
        self.any_record = Some(hashed);
    }

    pub fn keep_proposals(&mut self, writer: Holder, batch: &Batch) {
        if batch.items.iter().all(|item| item.bid.is_none()) {
            return;
        }
        let Holder { namespace, key: signer } = writer;
        let tree = Batch::tree(namespace, &batch.items, &batch.stamps());
        for (index, item) in batch.items.iter().enumerate() {
            let Some(bid) = item.bid else { continue };
            let key = Key { namespace, id: item.id };
            if let Some(last) = self.last_proposal.get(&key).filter(|last| last.bid != bid) {
                self.earlier_proposal.put(key, last.clone(), last.ciphertext.len());
            }
            let proof = Proof { signer, signature: batch.signature, path: tree.path(index) };
            let ciphertext = item.ciphertext.to_vec().into();
            let proposal = Proposal { key, bid, version: item.version, ciphertext, proof };
            self.last_proposal.put(key, proposal, item.ciphertext.len());
        }
    }

    pub fn keep_writer(&mut self, credential: &Credential) {
        if self.writers.len() < MAX_WRITERS {
            self.writers.entry(credential.holder()).or_insert_with(|| credential.clone());
        }
    }

    pub fn writer(&self, holder: &Holder) -> Option<&Credential> {
        self.writers.get(holder)
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::record::{Id, Namespace};

    use super::*;

    #[test]
    fn a_hoard_is_bounded() {
        let key = |n: u128| Key { namespace: Namespace([0; 8]), id: Id(n.to_le_bytes()) };
        let mut hoard = Hoard::default();
        (0..1000).for_each(|n| hoard.put(key(n), n, 1 << 20));
        assert_eq!(hoard.entries.len(), 96);
        (0..1000).for_each(|n| hoard.put(key(0), n, 1 << 20));
        assert_eq!((hoard.entries.len(), hoard.get(&key(0))), (96, Some(&999)));
    }
}
