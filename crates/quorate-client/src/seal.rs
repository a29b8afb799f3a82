//! Hides names and values from the servers.

pub(crate) mod xaes;

use std::collections::BTreeMap;

use aws_lc_rs::cipher::{AES_256, EncryptingKey, UnboundCipherKey};
use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use quorate_engine::client::Cipher;
use quorate_engine::envelope::Space;
use quorate_protocol::crypto::{Cluster, SecretKey, encode};
use quorate_protocol::formats::ballot::{Ballot, Era, Form};
use quorate_protocol::formats::era::{Charter, Keyring};
use quorate_protocol::record::{Id, Key};
use sha2::Sha256;
use zeroize::Zeroizing;

use crate::keys::{NamespaceSecrets, fill_randomly, random_bytes};
use crate::share;
use xaes::{NONCE, PREFIX, TAG, Xaes};

/// The domains of a write, and of a record that a release before 0.4.0 stored.
const DOMAIN: [u8; 14] = *b"quorate/2/seal";
const RECORD_DOMAIN: [u8; 14] = *b"quorate/1/seal";
const RETIRED_DOMAIN: &str = "quorate/1/retired-key";
/// The domain, the cluster, the key and the origin.
const CONTEXT: usize = DOMAIN.len() + 40 + 24 + 28;

/// How many nonces share their first half. Two of those have the same second half with a chance of 2^-57.
const USES_OF_A_PREFIX: u32 = 1 << 20;

fn keyed(key: &[u8]) -> Hmac<Sha256> {
    Hmac::new_from_slice(key).expect("HMAC takes a key of any length")
}

/// The id key is the message here, so the result is no name's hash and no id reveals it.
fn subkey(secrets: &NamespaceSecrets, label: &[u8]) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(keyed(label).chain_update(&secrets.id_key[..]).finalize().into_bytes().into())
}

/// Encrypts the retired data key of `era` under the current one.
pub(crate) fn wrap_key(current: &[u8; 32], era: Era, retired: &[u8; 32]) -> Bytes {
    Xaes::new(current).seal(&random_bytes(), &encode(&(RETIRED_DOMAIN, era)), retired).into()
}

/// Turns names into ids.
pub(crate) struct Namer {
    user: Hmac<Sha256>,
    hidden: Hmac<Sha256>,
}

impl Namer {
    pub(crate) fn new(secrets: &NamespaceSecrets) -> Self {
        let hidden = subkey(secrets, b"quorate/1/hidden-ids");
        Self { user: keyed(&secrets.id_key), hidden: keyed(&*hidden) }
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

/// Encrypts writes with XAES-256-GCM.
///
/// A nonce is the era of its data key and 20 random bytes. The origin could not name that key, since a restore
/// can erase a rotation for a while. The first 8 of those bytes serve many writes, which then share a derived key.
pub(crate) struct Sealer {
    cluster: Cluster,
    /// Opens its shares of later keys.
    holder: SecretKey,
    keys: BTreeMap<Era, Xaes>,
    /// The one that it encrypts with.
    current: Era,
    masks: EncryptingKey,
    /// The random part of its nonces' first half, and how many more may have that.
    prefix: ([u8; PREFIX - size_of::<Era>()], u32),
    /// Second halves, each for a plaintext that was made before it was drawn.
    suffixes: Vec<[u8; NONCE - PREFIX]>,
}

impl Sealer {
    pub(crate) fn new(cluster: Cluster, secrets: &NamespaceSecrets, holder: SecretKey) -> Self {
        let keys = (1..).map(Era).zip(secrets.data_keys().map(Xaes::new)).collect();
        let masks = UnboundCipherKey::new(&AES_256, &*subkey(secrets, b"quorate/1/masks"));
        let masks = masks.and_then(EncryptingKey::ecb).expect("AES-256 takes 32 bytes");
        Self {
            cluster,
            holder,
            keys,
            current: Era::FIRST,
            masks,
            prefix: Default::default(),
            suffixes: Vec::new(),
        }
    }

    fn next_nonce(&mut self) -> [u8; NONCE] {
        if self.prefix.1 == 0 {
            self.prefix = (random_bytes(), USES_OF_A_PREFIX);
        }
        self.prefix.1 -= 1;
        let (suffix, mut nonce) = (self.suffixes.pop().unwrap_or_else(random_bytes), [0; NONCE]);
        borsh::to_writer(&mut nonce[..], &(self.current.0, self.prefix.0, suffix))
            .expect("they fit");
        nonce
    }

    /// The associated data, which ties a ciphertext to its place.
    fn context(&self, key: &Key, origin: Ballot) -> [u8; CONTEXT] {
        let Ballot { era, form, counter, writer, step } = origin;
        let domain = if form == Form::Write { DOMAIN } else { RECORD_DOMAIN };
        let mut context = [0; CONTEXT];
        borsh::to_writer(
            &mut context[..],
            &(domain, self.cluster, key, era, counter, writer, step),
        )
        .expect("every part has a fixed size");
        context
    }
}

impl Cipher for Sealer {
    fn overhead(&self) -> usize {
        NONCE + TAG
    }

    fn rekey(&mut self, charter: &Charter) -> bool {
        let Keyring { current, previous, .. } = charter.keyring;
        let share = charter.share(&self.holder.public());
        let Some(keys) = share.and_then(|share| share::open(share, &self.holder)) else {
            self.current = Era::FIRST;
            return current == Era::FIRST;
        };
        self.keys.extend([previous, current].into_iter().zip(keys.iter().map(Xaes::new)));
        for (era, wrapped) in charter.retired.range(..current) {
            let key = (self.keys.get_mut(&current).expect("it was just added"))
                .open(&encode(&(RETIRED_DOMAIN, era)), wrapped)
                .map(Zeroizing::new);
            self.keys.extend(key.and_then(|key| Some((*era, Xaes::new(key.first_chunk()?)))));
        }
        self.current = current;
        true
    }

    /// A copy of this process would repeat the numbers of any generator in its memory. It repeats these only
    /// with the same plaintexts.
    fn expect(&mut self, count: usize) {
        self.suffixes.resize(count, Default::default());
        fill_randomly(self.suffixes.as_flattened_mut());
    }

    fn seal(&mut self, key: &Key, origin: Ballot, plaintext: &[u8]) -> Bytes {
        let (nonce, context) = (self.next_nonce(), self.context(key, origin));
        let current = self.keys.get_mut(&self.current).expect("it has its current key");
        current.seal(&nonce, &context, plaintext).into()
    }

    fn open(&mut self, key: &Key, origin: Ballot, ciphertext: &[u8]) -> Option<Vec<u8>> {
        let era = match origin.form {
            Form::Record => origin.era,
            Form::Write => Era(u32::from_le_bytes(*ciphertext.first_chunk()?)),
        };
        let context = self.context(key, origin);
        match self.keys.get_mut(&era) {
            Some(known) => known.open(&context, ciphertext),
            // The owner can derive every key. For others this opens nothing.
            None => {
                let derived =
                    share::later_data_key(&self.holder, &self.cluster, key.namespace, era);
                Xaes::new(&derived).open(&context, ciphertext)
            }
        }
    }

    fn keyed_hash(&self, block: &[u8; 16]) -> u32 {
        let mut block = *block;
        self.masks.encrypt(&mut block).expect("it is one whole block");
        u128::from_le_bytes(block) as u32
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
    const ORIGIN: Ballot = Ballot { writer: 6, step: 7, ..Ballot::at(Era::FIRST, 5) };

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

    /// A stolen key can sign two writes at one ballot.
    #[test]
    fn no_two_ciphertexts_share_a_nonce() {
        let (secrets, mut nonces) = (NamespaceSecrets::generate(), BTreeSet::new());
        for _ in 0..2 {
            let mut sealer = Sealer::new(CLUSTER, &secrets, SecretKey::from_seed([1; 32]));
            for _ in 0..2 {
                assert!(nonces.insert(sealer.seal(&KEY, ORIGIN, b"balance").slice(..NONCE)));
            }
        }
    }

    #[test]
    fn nonces_that_are_drawn_together_differ_and_a_prefix_is_used_up() {
        let mut sealer =
            Sealer::new(CLUSTER, &NamespaceSecrets::generate(), SecretKey::from_seed([1; 32]));
        let first = sealer.next_nonce();
        sealer.prefix.1 = 2;
        sealer.expect(3);
        let nonces = [(); 4].map(|()| sealer.next_nonce());
        assert_eq!(BTreeSet::from_iter(nonces.iter().map(|it| &it[PREFIX..])).len(), 4);
        assert_eq!(nonces.map(|it| it[..PREFIX] == first[..PREFIX]), [true, true, false, false]);
    }

    #[test]
    #[expect(unsafe_code, reason = "only a fork copies a process's memory")]
    fn a_copy_of_the_process_uses_other_nonces() {
        use std::io::{Read, Write};
        unsafe extern "C" {
            fn fork() -> i32;
            fn _exit(status: i32) -> !;
        }
        let secrets = NamespaceSecrets::generate();
        let mut sealer = Sealer::new(CLUSTER, &secrets, SecretKey::from_seed([1; 32]));
        let mut nonce = || sealer.seal(&KEY, ORIGIN, b"balance").slice(..NONCE);
        // This sets up any generator, whose state the copy then has too.
        nonce();
        let (mut reader, mut writer) = std::io::pipe().unwrap();
        // SAFETY: the child takes no lock but the allocator's, which the C library resets.
        if unsafe { fork() } == 0 {
            // SAFETY: the child has no harness to return to.
            unsafe { _exit(writer.write_all(&nonce()).is_err().into()) }
        }
        drop(writer);
        let mut theirs = [0; NONCE];
        reader.read_exact(&mut theirs).unwrap();
        assert_ne!(nonce()[..], theirs);
    }

    #[test]
    fn a_ciphertext_opens_only_in_its_own_place() {
        let secrets = NamespaceSecrets::generate();
        let mut sealer = Sealer::new(CLUSTER, &secrets, SecretKey::from_seed([1; 32]));
        let sealed = sealer.seal(&KEY, ORIGIN, b"balance");
        assert_eq!(sealer.open(&KEY, ORIGIN, &sealed).unwrap(), b"balance");

        for key in [Key { id: Id([9; 16]), ..KEY }, Key { namespace: Namespace([9; 8]), ..KEY }] {
            assert_eq!(sealer.open(&key, ORIGIN, &sealed), None);
        }
        for origin in [
            Ballot { era: Era(0), ..ORIGIN },
            Ballot { era: Era(2), ..ORIGIN },
            Ballot { form: Form::Record, ..ORIGIN },
            Ballot { counter: 9, ..ORIGIN },
            Ballot { writer: 9, ..ORIGIN },
            Ballot { step: 9, ..ORIGIN },
        ] {
            assert_eq!(sealer.open(&KEY, origin, &sealed), None);
        }
        let mut abroad =
            Sealer::new(Cluster { nonce: 9, ..CLUSTER }, &secrets, sealer.holder.clone());
        assert_eq!(abroad.open(&KEY, ORIGIN, &sealed), None);
        for length in 0..sealed.len() {
            assert_eq!(sealer.open(&KEY, ORIGIN, &sealed[..length]), None);
        }
    }
}
