//! Hashes many messages at once.
//!
//! With AVX-512, sixteen messages of one length are hashed side by side, in under half the time.

use std::ops::Range;

use borsh::BorshSerialize;
use commonware_cryptography::{Hasher, Sha256};
use commonware_parallel::Sequential;

use super::{Digest, HashDomain};

/// The bytes of messages that are encoded before they are hashed. They stay in the processor's cache.
const BUFFER_BYTES: usize = 256 << 10;

/// Works out [`Digest::of`] for each of a series of values.
pub struct HashColumn {
    digests: Vec<Digest>,
    buffer: Vec<u8>,
    /// For each message in the buffer, the index of its digest and where it lies.
    waiting: Vec<(usize, Range<usize>)>,
}

impl HashColumn {
    /// A column with room for `count` messages of about `length` bytes.
    pub fn with_capacity(count: usize, length: usize) -> Self {
        Self {
            digests: Vec::with_capacity(count),
            buffer: Vec::with_capacity((BUFFER_BYTES + length).min(count * length)),
            waiting: Vec::with_capacity(count),
        }
    }

    /// Adds a value, with its domain.
    pub fn push(&mut self, (domain, value): (HashDomain, impl BorshSerialize)) {
        let start = self.buffer.len();
        (domain as u8, value).serialize(&mut self.buffer).expect("writing to memory can't fail");
        self.waiting.push((self.digests.len(), start..self.buffer.len()));
        self.digests.push(Digest([0; 24]));
        if self.buffer.len() >= BUFFER_BYTES {
            self.hash_waiting();
        }
    }

    fn hash_waiting(&mut self) {
        self.waiting.sort_unstable_by_key(|(_, range)| range.len());
        let messages = self.waiting.iter().map(|(_, range)| &self.buffer[range.clone()]);
        let hashes = Sha256::hash_many(&Vec::from_iter(messages), &Sequential);
        for ((index, _), hash) in self.waiting.drain(..).zip(hashes) {
            self.digests[index] = Digest::cut(&hash.0);
        }
        self.buffer.clear();
    }

    /// The digest of each value, in order.
    pub fn finish(mut self) -> Vec<Digest> {
        self.hash_waiting();
        self.digests
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn check(strings: &[Vec<u8>]) {
        let mut column = HashColumn::with_capacity(0, 0);
        strings.iter().for_each(|bytes| column.push((HashDomain::Ciphertext, bytes)));
        let one_by_one = strings.iter().map(|bytes| Digest::of(HashDomain::Ciphertext, bytes));
        assert_eq!(column.finish(), Vec::from_iter(one_by_one));
    }

    #[test]
    fn every_length_and_count_gives_the_digests_of_single_hashes() {
        for length in (0..200).chain([16 << 10]) {
            (0..40).for_each(|count| check(&Vec::from_iter((0..count).map(|n| vec![n; length]))));
        }
    }

    proptest! {
        #[test]
        fn mixed_lengths_keep_their_order(strings in vec(vec(any::<u8>(), 55..62), 0..150)) {
            check(&strings);
        }
    }
}
