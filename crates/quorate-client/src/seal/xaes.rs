//! XAES-256-GCM (c2sp.org/XAES-256-GCM), put together from AWS-LC's AES-CMAC and AES-GCM.
//!
//! The first half of a nonce derives a key, by the counter-mode KDF of NIST SP 800-108r1. The second
//! half is the nonce of AES-256-GCM under that key. A ciphertext is the nonce, the encrypted
//! plaintext and the tag.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::cmac;
use zeroize::Zeroizing;

pub(crate) const NONCE: usize = 24;
pub(crate) const TAG: usize = 16;

pub(crate) struct Xaes(cmac::Key);

impl Xaes {
    pub(crate) fn new(key: &[u8; 32]) -> Self {
        Self(cmac::Key::new(cmac::AES_256, key).expect("AES-256 takes 32 bytes"))
    }

    fn derive(&self, nonce: &[u8; NONCE]) -> (LessSafeKey, Nonce) {
        let (context, rest) = nonce.split_at(NONCE / 2);
        let mut key = Zeroizing::new([0; 32]);
        for (counter, half) in (1..).zip(key.chunks_exact_mut(16)) {
            let mut input = [0; 16];
            input[..4].copy_from_slice(&[0, counter, b'X', 0]);
            input[4..].copy_from_slice(context);
            cmac::sign_to_buffer(&self.0, &input, half).expect("a tag has 16 bytes");
        }
        let key = UnboundKey::new(&AES_256_GCM, &*key).expect("AES-256 takes 32 bytes");
        let nonce = Nonce::try_assume_unique_for_key(rest).expect("GCM takes 12 bytes");
        (LessSafeKey::new(key), nonce)
    }

    pub(crate) fn seal(&self, nonce: &[u8; NONCE], associated: &[u8], plaintext: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(NONCE + plaintext.len() + TAG);
        sealed.extend_from_slice(nonce);
        let (key, nonce) = self.derive(nonce);
        key.seal_out_of_place_append(nonce, Aad::from(associated), plaintext, &[], &mut sealed)
            .expect("a value is far shorter than GCM's limit");
        sealed
    }

    pub(crate) fn open(&self, associated: &[u8], ciphertext: &[u8]) -> Option<Vec<u8>> {
        let (nonce, rest) = ciphertext.split_first_chunk()?;
        let (body, tag) = rest.split_last_chunk::<TAG>()?;
        let ((key, nonce), mut plaintext) = (self.derive(nonce), vec![0; body.len()]);
        key.open_separate_gather(nonce, Aad::from(associated), body, tag, &mut plaintext).ok()?;
        Some(plaintext)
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
            let (xaes, mut expected) = (Xaes::new(&key), [&nonce[..], &body, &tag].concat());
            assert_eq!(xaes.seal(&nonce, &associated, &plaintext), expected);
            assert_eq!(xaes.open(&associated, &expected), Some(plaintext));
            assert_eq!(xaes.open(&associated[1..], &expected), None);
            let at = rand::rng().random_range(0..expected.len());
            expected[at] ^= 1;
            assert_eq!(xaes.open(&associated, &expected), None);
        }
    }
}
