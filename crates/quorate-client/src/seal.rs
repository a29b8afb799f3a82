//! Hides names and values from the servers.

mod xaes;

use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use quorate_protocol::client::Cipher;
use quorate_protocol::crypto::{Cluster, SecretKey};
use quorate_protocol::envelope::Space;
use quorate_protocol::record::{Id, Key, Version};
use rand::RngExt;
use sha2::Sha256;

use crate::keys::NamespaceSecrets;
use crate::share;
use xaes::{NONCE, TAG, Xaes};

const DOMAIN: [u8; 14] = *b"quorate/1/seal";
/// The domain, the cluster, the key and the version.
const CONTEXT: usize = DOMAIN.len() + 40 + 24 + 28;

/// Turns names into ids.
pub(crate) struct Namer {
    user: Hmac<Sha256>,
    hidden: Hmac<Sha256>,
}

impl Namer {
    pub(crate) fn new(secrets: &NamespaceSecrets) -> Self {
        let keyed = |key: &[u8]| Hmac::new_from_slice(key).expect("HMAC takes a key of any length");
        // The secret is the message here, so the hidden key is no name's hash and no id reveals it.
        let extract: Hmac<Sha256> = keyed(b"quorate/1/hidden-ids");
        let hidden = extract.chain_update(&secrets.id_key[..]).finalize().into_bytes();
        Self { user: keyed(&secrets.id_key), hidden: keyed(&hidden) }
    }

    pub(crate) fn id(&self, space: Space, name: &[u8]) -> Id {
        let mac = match space {
            Space::User => self.user.clone(),
            _ => self.hidden.clone().chain_update([space as u8]),
        };
        let hash = mac.chain_update(name).finalize().into_bytes();
        Id(*hash.first_chunk().expect("SHA-256 is longer than an id"))
    }
}

/// Encrypts records with XAES-256-GCM, under random nonces.
pub(crate) struct Sealer {
    cluster: Cluster,
    /// Opens its shares of later keys.
    holder: SecretKey,
    /// Each with its generation, oldest first.
    keys: Vec<(u32, Xaes)>,
}

impl Sealer {
    pub(crate) fn new(cluster: Cluster, secrets: &NamespaceSecrets, holder: SecretKey) -> Self {
        let keys = (1..).zip(secrets.data_keys().map(Xaes::new)).collect();
        Self { cluster, holder, keys }
    }

    fn key(&self, version: &Version) -> Option<&Xaes> {
        self.keys.iter().rfind(|key| key.0 == version.generation).map(|key| &key.1)
    }

    /// The associated data, which ties a ciphertext to its place.
    fn context(&self, key: &Key, version: &Version) -> [u8; CONTEXT] {
        let mut context = [0; CONTEXT];
        borsh::to_writer(&mut context[..], &(DOMAIN, self.cluster, key, version))
            .expect("every part has a fixed size");
        context
    }
}

impl Cipher for Sealer {
    fn generation(&self) -> u32 {
        self.keys.last().map_or(0, |key| key.0)
    }

    fn overhead(&self) -> usize {
        NONCE + TAG
    }

    fn rekey(&mut self, generations: [u32; 2], share: &[u8]) {
        let Some(keys) = share::open(share, &self.holder) else { return };
        for (generation, key) in generations.into_iter().zip(&*keys) {
            if let Err(at) = self.keys.binary_search_by_key(&generation, |known| known.0) {
                self.keys.insert(at, (generation, Xaes::new(key)));
            }
        }
    }

    fn seal(&mut self, key: &Key, version: &Version, plaintext: &[u8]) -> Bytes {
        let nonce: [u8; NONCE] = rand::rng().random();
        let cipher = self.key(version).expect("records are sealed under `generation`");
        cipher.seal(&nonce, &self.context(key, version), plaintext).into()
    }

    fn open(&mut self, key: &Key, version: &Version, ciphertext: &[u8]) -> Option<Vec<u8>> {
        // The owner can derive the older keys that no share holds. For others this opens nothing.
        let derived = self.key(version).is_none().then(|| {
            let Self { holder, cluster, .. } = self;
            let older = share::later_data_key(holder, cluster, key.namespace, version.generation);
            Xaes::new(&older)
        });
        self.key(version).or(derived.as_ref())?.open(&self.context(key, version), ciphertext)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use quorate_protocol::crypto::PublicKey;
    use quorate_protocol::record::Namespace;

    use super::*;

    const CLUSTER: Cluster = Cluster { operator: PublicKey([1; 32]), nonce: 2 };
    const KEY: Key = Key { namespace: Namespace([3; 8]), id: Id([4; 16]) };
    const VERSION: Version = Version { generation: 1, counter: 5, tag: 6, step: 7 };

    #[test]
    fn ids_are_the_hmac_of_rfc_4231() {
        // HMAC pads its key with zeros, so this is test case 1's key of 20 bytes.
        let mut id_key = [0; 32];
        id_key[..20].fill(0x0b);
        let id = Namer::new(&NamespaceSecrets::new(id_key, [0; 32])).id(Space::User, b"Hi There");
        assert_eq!(id.to_string(), "b0344c61d8db38535ca8afceaf0bf12b");
    }

    #[test]
    fn hidden_ids_are_pinned() {
        let namer = Namer::new(&NamespaceSecrets::new([1; 32], [0; 32]));
        assert_eq!(namer.id(Space::Status, &[7]).to_string(), "7b036197f4bc89fa43d5d3fb046571e2");
    }

    /// Rival proposals share a key and a version, and come from different clients.
    #[test]
    fn no_two_ciphertexts_share_a_nonce() {
        let (secrets, mut nonces) = (NamespaceSecrets::generate(), BTreeSet::new());
        for _ in 0..2 {
            let mut sealer = Sealer::new(CLUSTER, &secrets, SecretKey::from_seed([1; 32]));
            for _ in 0..2 {
                assert!(nonces.insert(sealer.seal(&KEY, &VERSION, b"balance").slice(..NONCE)));
            }
        }
    }

    #[test]
    fn a_ciphertext_opens_only_in_its_own_place() {
        let secrets = NamespaceSecrets::generate();
        let mut sealer = Sealer::new(CLUSTER, &secrets, SecretKey::from_seed([1; 32]));
        let sealed = sealer.seal(&KEY, &VERSION, b"balance");
        assert_eq!(sealer.open(&KEY, &VERSION, &sealed).unwrap(), b"balance");

        for key in [Key { id: Id([9; 16]), ..KEY }, Key { namespace: Namespace([9; 8]), ..KEY }] {
            assert_eq!(sealer.open(&key, &VERSION, &sealed), None);
        }
        for version in [
            Version { generation: 0, ..VERSION },
            Version { generation: 2, ..VERSION },
            Version { counter: 9, ..VERSION },
            Version { tag: 9, ..VERSION },
            Version { step: 9, ..VERSION },
        ] {
            assert_eq!(sealer.open(&KEY, &version, &sealed), None);
        }
        let mut abroad =
            Sealer::new(Cluster { nonce: 9, ..CLUSTER }, &secrets, sealer.holder.clone());
        assert_eq!(abroad.open(&KEY, &VERSION, &sealed), None);
        for length in 0..sealed.len() {
            assert_eq!(sealer.open(&KEY, &VERSION, &sealed[..length]), None);
        }
    }
}
