//! Hands data keys to a credential, in a libsodium sealed box to the X25519 form of its key.

use bytes::Bytes;
use dryoc::classic::crypto_box::{crypto_box_seal, crypto_box_seal_open};
use dryoc::classic::crypto_sign_ed25519::{
    crypto_sign_ed25519_pk_to_curve25519, crypto_sign_ed25519_sk_to_curve25519,
};
use dryoc::constants::CRYPTO_BOX_SEALBYTES;
use hmac::{Hmac, KeyInit, Mac};
use quorate_protocol::crypto::{Cluster, PublicKey, SecretKey, encode};
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::record::Namespace;
use sha2::Sha256;
use zeroize::Zeroizing;

/// The data keys of the previous generation and the current one.
pub(crate) type DataKeys = Zeroizing<[[u8; 32]; 2]>;

/// The data key of a generation after the first.
pub(crate) fn later_data_key(
    owner: &SecretKey,
    cluster: &Cluster,
    namespace: Namespace,
    generation: Era,
) -> [u8; 32] {
    let mac = Hmac::<Sha256>::new_from_slice(owner.seed()).expect("any length will do");
    let label = encode(&("quorate/1/data-key", cluster, namespace, generation));
    mac.chain_update(label).finalize().into_bytes().into()
}

pub(crate) fn recipient(key: &PublicKey) -> Option<[u8; 32]> {
    let mut recipient = [0; 32];
    crypto_sign_ed25519_pk_to_curve25519(&mut recipient, &key.0).ok()?;
    Some(recipient)
}

/// Returns `None` if `holder` is not a valid public key.
pub(crate) fn seal(keys: &DataKeys, holder: &PublicKey) -> Option<Bytes> {
    let mut share = vec![0; keys.as_flattened().len() + CRYPTO_BOX_SEALBYTES];
    crypto_box_seal(&mut share, keys.as_flattened(), &recipient(holder)?).ok()?;
    Some(share.into())
}

pub(crate) fn open(share: &[u8], holder: &SecretKey) -> Option<DataKeys> {
    let pair = Zeroizing::new([*holder.seed(), holder.public().0]);
    let mut secret = Zeroizing::new([0; 32]);
    crypto_sign_ed25519_sk_to_curve25519(&mut secret, pair.as_flattened().first_chunk()?);
    let (mut keys, public) = (DataKeys::default(), recipient(&holder.public())?);
    crypto_box_seal_open(keys.as_flattened_mut(), share, &public, &secret).ok()?;
    Some(keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_opens_only_whole_and_for_its_holder() {
        let [holder, other] = [1, 2].map(|byte| SecretKey::from_seed([byte; 32]));
        let keys = DataKeys::new([[3; 32], [4; 32]]);
        let share = seal(&keys, &holder.public()).unwrap();
        assert_eq!(open(&share, &holder), Some(keys));
        assert_eq!(open(&share, &other), None);
        for length in 0..share.len() {
            assert_eq!(open(&share[..length], &holder), None);
        }
    }
}
