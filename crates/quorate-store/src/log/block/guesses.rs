//! Guesses what a bad part was, if one of its bits has flipped. No guess counts until something else confirms it.

use std::borrow::Cow;
use std::iter::successors;
use std::ops::Range;

use quorate_protocol::crypto::{Digest, HashDomain};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::{Fingerprint, Key, Namespace};
use quorate_protocol::storage::RecordRef;

use super::{Header, PREFIX, Reader, decode_value, unseal};

/// The header that `part` starts with, and then each that differs from it by a bit.
fn possible_headers(part: &[u8]) -> impl Iterator<Item = Header> {
    let prefix = part.first_chunk().map(|it| u64::from_le_bytes(*it));
    let flips = [0].into_iter().chain((32..64).map(|bit| 1 << bit));
    flips.filter_map(move |flip: u64| Header::of(&(prefix? ^ flip).to_le_bytes()))
}

/// Which of so many bits changes their CRC-32 by `difference`. That depends only on its distance from their end.
fn flipped_bit(bits: usize, difference: u32) -> Option<usize> {
    const POLYNOMIAL: u32 = 0xedb8_8320;
    let changes = successors(Some(POLYNOMIAL), |it| Some((it >> 1) ^ (POLYNOMIAL * (it & 1))));
    (0..bits).rev().zip(changes).find(|(_, change)| *change == difference).map(|(bit, _)| bit)
}

impl<'a> Reader<'a> {
    /// The ballot of the bad value at `offset`, if putting one bit right gives it this `fingerprint`.
    pub fn guess_ballot(&self, key: &Key, offset: u32, fingerprint: Fingerprint) -> Option<Ballot> {
        let part = self.bytes.get((offset - self.base) as usize..)?;
        let confirm = |header: Header, part: &[u8]| {
            let (_, write, ciphertext) =
                decode_value(header, part.get(PREFIX..PREFIX + header.length)?)?;
            let digest = Digest::of(HashDomain::Ciphertext, ciphertext);
            (write.fingerprint(key, &digest) == fingerprint).then_some(write.ballot)
        };
        possible_headers(part).find_map(|header| confirm(header, part)).or_else(|| {
            let header = Header::of(part)?;
            let mut part = part.get(..PREFIX + header.length)?.to_vec();
            let (sum, checked) = part.split_first_chunk_mut()?;
            let stored = u32::from_le_bytes(*sum) ^ self.name.seed(offset.into()) as u32;
            let bit = flipped_bit(8 * checked.len(), crc32fast::hash(checked) ^ stored)?;
            checked[bit / 8] ^= 1 << (bit % 8);
            confirm(header, &part)
        })
    }

    /// Like [`Reader::all`], but it passes over one bad part, and gives no proofs. It guesses what that part
    /// was, so the caller must check what it gives.
    pub fn all_but_one(self, mut visit: impl FnMut(RecordRef<'a>, u32)) -> Option<()> {
        let (mut at, mut values, mut has_guessed) = (0, Vec::new(), false);
        while at < self.bytes.len() {
            let (end, is_proofs) = match self.part(at) {
                Some((header, contents)) => {
                    values.extend(decode_value(header, contents).map(|value| (value, at)));
                    (at + PREFIX + header.length, header.index == Header::PROOFS)
                }
                None if std::mem::replace(&mut has_guessed, true) => return None,
                None => self.guess_part(at)?,
            };
            if is_proofs {
                let namespace = self.guess_namespace(at..end)?;
                for ((id, header, ciphertext), at) in values.drain(..) {
                    let record = RecordRef {
                        key: Key { namespace, id },
                        header: Cow::Owned(header),
                        fingerprint: Fingerprint::ABSENT,
                        ciphertext,
                        signer: &[0; 32],
                        signature: &[0; 64],
                        sides: 0,
                        siblings: Default::default(),
                    };
                    visit(record, self.base + at as u32);
                }
            }
            at = end;
        }
        Some(())
    }

    /// The namespace in the proofs that lie at `part`. One bit of it may be wrong.
    fn guess_namespace(&self, part: Range<usize>) -> Option<Namespace> {
        const FIELD: Range<usize> = PREFIX + 2..PREFIX + 2 + size_of::<Namespace>();
        let seed = self.name.seed(u64::from(self.base) + part.start as u64);
        let mut bytes = self.bytes.get(part)?.to_vec();
        let stored = u64::from_le_bytes(bytes.get(FIELD)?.try_into().ok()?);
        let mut guesses = [0].into_iter().chain((0..64).map(|bit| 1 << bit)).map(|it| stored ^ it);
        let right = guesses.find(|guess| {
            bytes[FIELD].copy_from_slice(&guess.to_le_bytes());
            unseal(&bytes, seed).is_some()
        });
        Some(Namespace(right.unwrap_or(stored).to_le_bytes()))
    }

    /// Where the bad part at `at` ends, and whether it ends a block. One bit of its header may be wrong.
    fn guess_part(&self, at: usize) -> Option<(usize, bool)> {
        possible_headers(&self.bytes[at..]).find_map(|header| {
            let end = at + PREFIX + header.length;
            Some((end, end == self.bytes.len() || self.part(end)?.0.index == 0))
        })
    }
}
