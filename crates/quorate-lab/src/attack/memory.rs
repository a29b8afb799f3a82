//! What a liar hoards to lie with: old writes, batches and writers' credentials.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use quorate_protocol::credential::{Credential, Holder};
use quorate_protocol::crypto::{Digest, Signed};
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::formats::batch::{Batch, HashedBatch, SignedWrite};
use quorate_protocol::formats::bounds::{Ceiling, State};
use quorate_protocol::record::{Key, Proof};

use super::tops::Claim;

/// Each hoard stops growing at about this many bytes. Only keys that are overwritten take room, so
/// the hot ones get in first.
const MAX_BYTES: usize = 96 << 20;
/// What an entry takes beyond its ciphertext, roughly.
const OVERHEAD: usize = 512;
const MAX_BATCHES: usize = 256;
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
    /// Of each key that was overwritten, the write that it held first.
    pub oldest: Hoard<Claim>,
    /// Of each key that was overwritten, the write that it held before its last.
    pub previous: Hoard<Claim>,
    /// Of each key, the last write that it was sent, whatever became of that.
    pub last_sent: Hoard<Claim>,
    earlier_sent: Hoard<Claim>,
    /// The last overwritten write that it took note of, of any key.
    pub any_write: Option<Claim>,
    pub replies: super::garble::Earlier,
    /// The last ceiling that a client sent.
    pub ceiling: Option<Box<Signed<Ceiling>>>,
    /// The latest first, and how much memory they take.
    batches: VecDeque<HashedBatch>,
    batch_bytes: usize,
    writers: HashMap<Holder, Credential>,
}

/// A ciphertext may share a whole batch's buffer.
fn detached(mut signed: SignedWrite) -> SignedWrite {
    signed.write.ciphertext = signed.write.ciphertext.to_vec().into();
    signed
}

impl Memory {
    /// The era that writers use.
    pub fn era(&self) -> Era {
        self.ceiling.as_ref().map_or(Era::FIRST, |ceiling| ceiling.body.era)
    }

    /// Takes note of a write that is about to be overwritten.
    pub fn keep_top(&mut self, key: Key, signed: SignedWrite, as_previous: bool) {
        let (bytes, claim) = (signed.write.ciphertext.len(), Claim::of(key, detached(signed)));
        if self.oldest.wants(&key) {
            self.oldest.put(key, claim.clone(), bytes);
        }
        if as_previous {
            self.previous.put(key, claim.clone(), bytes);
        }
        self.any_write = Some(claim);
    }

    pub fn keep_batch(&mut self, writer: Holder, batch: &Batch) {
        let Some(hashed) = HashedBatch::new(writer, batch.clone()) else { return };
        for (index, write) in hashed.writes().iter().enumerate() {
            let (key, rank, bytes) = (*write.key(), write.rank(), write.ciphertext().len());
            if let Some(last) = self.last_sent.get(&key).filter(|last| last.rank != rank) {
                let bytes = last.signed.as_ref().map_or(0, |it| it.write.ciphertext.len());
                self.earlier_sent.put(key, last.clone(), bytes);
            }
            let (signature, path) = (batch.signature, hashed.tree().path(index));
            let proof = Proof { signer: writer.key, signature, path };
            let signed = Some(detached(SignedWrite { write: write.write(), proof }));
            self.last_sent.put(key, Claim { rank, state: State::Final, signed }, bytes);
        }
        self.batch_bytes += hashed.weight();
        self.batches.push_front(hashed);
        while self.batches.len() > MAX_BATCHES || self.batch_bytes > MAX_BYTES {
            self.batch_bytes -= self.batches.pop_back().map_or(0, |oldest| oldest.weight());
        }
    }

    /// A write that it was sent for the key, and if it can, not the latest.
    pub fn old_sent(&self, key: &Key) -> Option<&Claim> {
        self.earlier_sent.get(key).or(self.last_sent.get(key))
    }

    pub fn batches(&self) -> impl Iterator<Item = &HashedBatch> {
        self.batches.iter()
    }

    pub fn batch(&self, root: &Digest) -> Option<&HashedBatch> {
        self.batches().find(|batch| batch.root() == *root)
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
