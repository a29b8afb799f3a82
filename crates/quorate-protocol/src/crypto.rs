//! Hashes, keys and signatures. Nothing can be hashed or signed without a domain.

mod hash;

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand::CryptoRng;
use zeroize::Zeroizing;

/// Defines a fixed-size byte string that prints and parses as hexadecimal.
macro_rules! byte_string {
    ($(#[$doc:meta])* $name:ident, $length:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $length]);

        // Derived ones are not inlined, and then copy through a call.
        impl borsh::BorshSerialize for $name {
            #[inline(always)]
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                writer.write_all(&self.0)
            }
        }

        impl borsh::BorshDeserialize for $name {
            #[inline(always)]
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                let mut bytes = [0; $length];
                reader.read_exact(&mut bytes).map(|()| Self(bytes))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(&self.0[..6]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}
pub(crate) use byte_string;

byte_string!(
    /// SHA-256 cut to 192 bits. Every stored record carries a Merkle path of these.
    Digest,
    24
);
byte_string!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
byte_string!(
    /// An Ed25519 signature.
    Signature,
    64
);

impl PublicKey {
    /// Whether it is a point of the curve that is not of small order. Anybody can sign for one
    /// that is.
    pub fn is_strong(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| !point.is_small_order())
    }
}

/// What a hash is of. It is the first byte hashed.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub enum HashDomain {
    /// An inner node of a Merkle tree.
    MerkleNode = 0,
    /// A ciphertext.
    Ciphertext = 1,
    /// A record's header, as a leaf of a writer's batch.
    Record = 2,
    /// A proposal's header, as a leaf of a writer's batch.
    Proposal = 3,
    /// A writer's batch, as a leaf of a replica's vote.
    Batch = 4,
    /// A cluster map.
    Map = 5,
    /// A signature that has been checked.
    Checked = 6,
    /// A namespace's secrets.
    Secrets = 7,
    /// The facts that a replica knows.
    Facts = 8,
    /// A write's key, header and ciphertext, for its fingerprint.
    Write = 9,
    /// The writes of a batch that a replica has accepted, as the subject of its vote.
    Accepted = 10,
    /// A group and its slots, in an endorsement.
    Scope = 11,
    /// The tops that a lookup expects.
    Run = 12,
    /// A vote's signature, in an audit.
    Vote = 16,
    /// An incarnation, for its tag.
    Incarnation = 17,
    /// An incarnation's tag, as the last sibling in a vote's path.
    Tag = 18,
    /// The versions of the keys that an attempt only reads.
    Premises = 19,
}

/// The canonical encoding of `value`.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(192);
    value.serialize(&mut bytes).expect("writing to memory can't fail");
    bytes
}

/// An Ed25519 private key.
#[derive(Clone)]
pub struct SecretKey {
    seed: Zeroizing<[u8; 32]>,
    pair: Arc<Ed25519KeyPair>,
}

impl SecretKey {
    /// The key with this seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        Self { seed: Zeroizing::new(seed), pair: Arc::new(pair) }
    }

    /// A new key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut seed = [0; 32];
        rng.fill_bytes(&mut seed);
        Self::from_seed(seed)
    }

    /// The secret seed, for key files and TLS.
    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.pair.public_key().as_ref().try_into().expect("keys have 32 bytes"))
    }

    /// Signs `statement` for `cluster`.
    pub fn sign(&self, cluster: &Cluster, statement: &impl Statement) -> Signature {
        let signature = self.pair.sign(&statement.message(cluster));
        Signature(signature.as_ref().try_into().expect("signatures have 64 bytes"))
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(public: {:?})", self.public())
    }
}

/// A cluster's identity and root of trust. Every signature covers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cluster {
    /// The operator's offline key.
    pub operator: PublicKey,
    /// Random, so that one operator's clusters differ.
    pub nonce: u64,
}

/// Something that can be signed.
pub trait Statement: BorshSerialize {
    /// Names the kind of statement and its format's version. Each kind has its own.
    const DOMAIN: &'static str;

    /// The bytes that are signed.
    fn message(&self, cluster: &Cluster) -> Vec<u8> {
        encode(&(Self::DOMAIN, cluster, self))
    }
}

/// A signature to be checked. Alone or in a batch, the same ones pass (the rules of ZIP 215).
#[derive(Clone, Debug)]
pub struct Claim(ed25519_zebra::batch::Item);

impl Claim {
    /// The claim that `signer` signed `statement`.
    pub fn new(
        cluster: &Cluster,
        signer: &PublicKey,
        statement: &impl Statement,
        signature: &Signature,
    ) -> Self {
        Self::over(signer, &statement.message(cluster), signature)
    }

    pub(crate) fn over(signer: &PublicKey, message: &[u8], signature: &Signature) -> Self {
        let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
        Self((signer.0.into(), signature, message).into())
    }

    /// Checks this signature.
    pub fn holds(self) -> bool {
        self.0.verify_single().is_ok()
    }

    /// Checks each of `claims`, at a lower cost if all hold.
    pub fn check_all(claims: Vec<Claim>, rng: &mut impl CryptoRng) -> Vec<bool> {
        if claims.len() > 1 {
            let mut batch = ed25519_zebra::batch::Verifier::new();
            claims.iter().for_each(|claim| batch.queue(claim.0.clone()));
            if batch.verify(rng).is_ok() {
                return vec![true; claims.len()];
            }
        }
        claims.into_iter().map(Claim::holds).collect()
    }
}

/// A statement and a signature that nobody has checked yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    /// The statement.
    pub body: T,
    /// Its signature.
    pub signature: Signature,
}

impl<T: Statement> Signed<T> {
    /// Signs `body`.
    pub fn new(cluster: &Cluster, key: &SecretKey, body: T) -> Self {
        Self { signature: key.sign(cluster, &body), body }
    }

    /// Whether `signer` signed this.
    pub fn is_by(&self, cluster: &Cluster, signer: &PublicKey) -> bool {
        Claim::new(cluster, signer, &self.body, &self.signature).holds()
    }
}

/// A value whose signatures have been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(pub(crate) T);

impl<T> Verified<T> {
    /// Marks a value that the caller has checked itself: in a batch, or before it stored the value.
    pub fn assume(value: T) -> Self {
        Self(value)
    }

    /// Gives up the mark.
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}
