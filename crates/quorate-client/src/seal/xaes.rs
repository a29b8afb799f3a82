//! XAES-256-GCM (c2sp.org/XAES-256-GCM), put together from AWS-LC's AES-CMAC and AES-GCM.
//!
//! The first half of a nonce derives a key, by the counter-mode KDF of NIST SP 800-108r1. The second
//! half is the nonce of AES-256-GCM under that key. A ciphertext is the nonce, the encrypted
//! plaintext and the tag.
//!
//! Deriving a key costs more than encrypting a small value. So the keys of first halves that recur are kept.

use std::collections::HashMap;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::cmac;
use zeroize::Zeroizing;

pub(crate) const NONCE: usize = 24;
pub(crate) const TAG: usize = 16;

/// The half of a nonce that derives a key.
pub(crate) const PREFIX: usize = NONCE / 2;
/// How many derived keys are kept. Each takes about 700 bytes.
const MOST_KEYS: usize = 1024;

type Prefix = [u8; PREFIX];

pub(crate) struct Xaes {
    key: cmac::Key,
    derived: HashMap<Prefix, LessSafeKey, ahash::RandomState>,
    /// Prefixes that have been seen once, by their last bytes. No two records of earlier releases share one.
    seen: [Prefix; 32],
}

impl Xaes {
    pub(crate) fn new(key: &[u8; 32]) -> Self {
        // Only the namespace's writers choose prefixes.
        let derived = HashMap::with_hasher(ahash::RandomState::with_seeds(1, 2, 3, 4));
        let key = cmac::Key::new(cmac::AES_256, key).expect("AES-256 takes 32 bytes");
        Self { key, derived, seen: Default::default() }
    }

    fn derive(&self, prefix: &Prefix) -> LessSafeKey {
        let mut key = Zeroizing::new([0; 32]);
        for (counter, half) in (1..).zip(key.chunks_exact_mut(16)) {
            let mut input = [0; 16];
            input[..4].copy_from_slice(&[0, counter, b'X', 0]);
            input[4..].copy_from_slice(prefix);
            cmac::sign_to_buffer(&self.key, &input, half).expect("a tag has 16 bytes");
        }
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*key).expect("AES-256 takes 32 bytes"))
    }

    /// Gives `user` the key and the nonce of AES-GCM that `nonce` stands for.
    fn with_key<T>(
        &mut self,
        nonce: &[u8; NONCE],
        user: impl FnOnce(&LessSafeKey, Nonce) -> T,
    ) -> T {
        let (prefix, rest): (&Prefix, _) = nonce.split_first_chunk().expect("it is longer");
        let nonce = Nonce::try_assume_unique_for_key(rest).expect("GCM takes 12 bytes");
        if let Some(key) = self.derived.get(prefix) {
            return user(key, nonce);
        }
        let (key, place) = (self.derive(prefix), usize::from(prefix[PREFIX - 1]) % self.seen.len());
        let result = user(&key, nonce);
        if std::mem::replace(&mut self.seen[place], *prefix) == *prefix {
            if self.derived.len() == MOST_KEYS {
                self.derived.clear();
            }
            self.derived.insert(*prefix, key);
        }
        result
    }

    pub(crate) fn seal(
        &mut self,
        nonce: &[u8; NONCE],
        associated: &[u8],
        plaintext: &[u8],
    ) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(NONCE + plaintext.len() + TAG);
        sealed.extend_from_slice(nonce);
        let encrypt = |key: &LessSafeKey, nonce| {
            key.seal_out_of_place_append(nonce, Aad::from(associated), plaintext, &[], &mut sealed)
        };
        self.with_key(nonce, encrypt).expect("a value is far shorter than GCM's limit");
        sealed
    }

    pub(crate) fn open(&mut self, associated: &[u8], ciphertext: &[u8]) -> Option<Vec<u8>> {
        let (nonce, rest) = ciphertext.split_first_chunk()?;
        let (body, tag) = rest.split_last_chunk::<TAG>()?;
        let mut plaintext = vec![0; body.len()];
        let decrypt = |key: &LessSafeKey, nonce| {
            key.open_separate_gather(nonce, Aad::from(associated), body, tag, &mut plaintext)
        };
        self.with_key(nonce, decrypt).ok().map(|()| plaintext)
    }
}

#[cfg(test)]
mod tests {
    use rand::RngExt;
    use xaes_256_gcm::Xaes256Gcm;
    use xaes_256_gcm::aead::{AeadInOut, KeyInit};

    use super::*;

    /// Earlier releases sealed their records with that implementation.
    #[test]
    fn it_agrees_with_rustcrypto_and_refuses_any_changed_byte() {
        for length in (0..600).chain([1 << 14, 1 << 20]) {
            let (key, nonce, associated): ([u8; 32], [u8; NONCE], [u8; 106]) = rand::rng().random();
            let plaintext: Vec<u8> = rand::rng().random_iter().take(length).collect();
            let mut body = plaintext.clone();
            let tag = Xaes256Gcm::new(&key.into())
                .encrypt_inout_detached(&nonce.into(), &associated, body.as_mut_slice().into())
                .unwrap();
            let (mut xaes, mut expected) = (Xaes::new(&key), [&nonce[..], &body, &tag].concat());
            assert_eq!(xaes.seal(&nonce, &associated, &plaintext), expected);
            assert_eq!(xaes.open(&associated, &expected), Some(plaintext));
            assert_eq!(xaes.open(&associated[1..], &expected), None);
            let at = rand::rng().random_range(0..expected.len());
            expected[at] ^= 1;
            assert_eq!(xaes.open(&associated, &expected), None);
        }
    }

    #[test]
    fn kept_keys_give_the_same_bytes_and_are_bounded() {
        let mut xaes = Xaes::new(&[1; 32]);
        for number in (0..3 * MOST_KEYS as u32).flat_map(|it| [it; 3]) {
            let mut nonce: [u8; NONCE] = rand::rng().random();
            nonce[..PREFIX].copy_from_slice(&u128::from(number).to_be_bytes()[4..]);
            assert_eq!(xaes.seal(&nonce, b"", b"v"), Xaes::new(&[1; 32]).seal(&nonce, b"", b"v"));
            assert!(xaes.derived.len() <= MOST_KEYS);
        }
        assert!(!xaes.derived.is_empty());
    }
}
