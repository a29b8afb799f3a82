//! Namespaces, their owners, and the credentials that owners issue.
//!
//! ```
//! use quorate_client::keys::{Owner, Role};
//! use quorate_protocol::crypto::{Cluster, SecretKey};
//!
//! let operator = SecretKey::generate(&mut rand::rng());
//! let cluster = Cluster { operator: operator.public(), nonce: 1 };
//! let owner = Owner::create(&cluster, &operator)?;
//! let access = owner.issue(Role::Reader, None);
//! assert_eq!(access.credential.holder().namespace, owner.namespace());
//! # Ok::<(), quorate_client::keys::NotTheOperator>(())
//! ```

use std::fmt;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
pub use quorate_protocol::credential::Role;
use quorate_protocol::credential::{Admission, Credential, Grant, Holder, Revocation};
use quorate_protocol::crypto::{Cluster, Digest, HashDomain, PublicKey, SecretKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::record::Namespace;
use quorate_protocol::time::Micros;
use rand::Rng;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::error::OpenError;

/// The kind of an owner's file.
const OWNER_FILE: &str = "namespace-owner";
/// The kind of a credential file.
const CREDENTIAL_FILE: &str = "credential";

/// Bytes from one call to the operating system. A thread's own generator would give forked processes the same.
pub(crate) fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    fill_randomly(&mut bytes);
    bytes
}

/// The same, for any number.
pub(crate) fn fill_randomly(bytes: &mut [u8]) {
    UnwrapErr(SysRng).fill_bytes(bytes);
}

/// What hides a namespace's names and values. Servers never see it.
#[derive(Clone, ZeroizeOnDrop, BorshSerialize, BorshDeserialize)]
pub struct NamespaceSecrets {
    pub(crate) id_key: [u8; 32],
    pub(crate) first_data_key: [u8; 32],
    later_data_keys: Vec<[u8; 32]>,
}

impl NamespaceSecrets {
    /// Secrets with one generation of data key.
    pub fn new(id_key: [u8; 32], data_key: [u8; 32]) -> Self {
        Self { id_key, first_data_key: data_key, later_data_keys: Vec::new() }
    }

    /// Fresh random secrets.
    pub fn generate() -> Self {
        Self::new(random_bytes(), random_bytes())
    }

    /// What the namespace's admission commits to.
    pub fn check(&self) -> Digest {
        Digest::of(HashDomain::Secrets, &(&self.id_key, &self.first_data_key))
    }

    /// From generation 1.
    pub(crate) fn data_keys(&self) -> impl Iterator<Item = &[u8; 32]> {
        std::iter::once(&self.first_data_key).chain(&self.later_data_keys)
    }
}

impl fmt::Debug for NamespaceSecrets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "NamespaceSecrets(check: {:?})", self.check())
    }
}

/// Whether any private key has this public one. About 15 of 16 mistyped keys fail.
pub fn is_possible_key(key: &PublicKey) -> bool {
    crate::share::recipient(key).is_some()
}

/// The key given is not the one that signs this cluster's maps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is not the operator key of the cluster that the map describes")]
pub struct NotTheOperator;

/// A namespace's owner, who issues and revokes its credentials. Losing every owner and credential
/// file of a namespace loses its data.
#[derive(Clone, Debug)]
pub struct Owner {
    pub(crate) cluster: Cluster,
    pub(crate) admission: Signed<Admission>,
    pub(crate) key: SecretKey,
    pub(crate) secrets: NamespaceSecrets,
}

impl Owner {
    /// Creates a namespace. No server needs to be told.
    pub fn create(cluster: &Cluster, operator: &SecretKey) -> Result<Self, NotTheOperator> {
        if operator.public() != cluster.operator {
            return Err(NotTheOperator);
        }
        let key = SecretKey::from_seed(random_bytes());
        let secrets = NamespaceSecrets::generate();
        let admission = Admission {
            namespace: Namespace(random_bytes()),
            owner: key.public(),
            secrets_check: secrets.check(),
        };
        let admission = Signed::new(cluster, operator, admission);
        Ok(Self { cluster: *cluster, admission, key, secrets })
    }

    /// Reads an owner's file, or standard input for `-`.
    pub fn load(path: &Path) -> Result<Self, quorate_files::Error> {
        let (cluster, admission, seed, secrets) = quorate_files::read_secret(path, OWNER_FILE)?;
        Ok(Self { cluster, admission, key: SecretKey::from_seed(*Zeroizing::new(seed)), secrets })
    }

    /// Creates an owner's file with mode 0600, or prints it for `-`. Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<(), quorate_files::Error> {
        let contents = (&self.cluster, &self.admission, self.key.seed(), &self.secrets);
        quorate_files::write_secret(path, OWNER_FILE, &contents)
    }

    /// The cluster that admitted the namespace.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// The namespace.
    pub fn namespace(&self) -> Namespace {
        self.admission.body.namespace
    }

    /// Grants `role` to a new key. Replicas end its sessions at `expires`, by their own clocks.
    /// After a rotation it also needs [`Rotator::share`](crate::rotation::Rotator::share).
    pub fn issue(&self, role: Role, expires: Option<SystemTime>) -> Access {
        self.grant(SecretKey::from_seed(random_bytes()), role, expires)
    }

    /// The owner's own credential. It can connect even when the namespace is restricted to the
    /// members of its rotation.
    pub fn own_access(&self) -> Access {
        self.grant(self.key.clone(), Role::Writer, None)
    }

    pub(crate) fn grant(&self, key: SecretKey, role: Role, expires: Option<SystemTime>) -> Access {
        let expires = expires.map(|time| {
            let since_epoch = time.duration_since(UNIX_EPOCH).unwrap_or_default();
            since_epoch.as_micros().try_into().unwrap_or(Micros::MAX)
        });
        self.access(Grant { namespace: self.namespace(), holder: key.public(), role, expires }, key)
    }

    /// Its own access to the namespace's [register](Namespace::register).
    pub(crate) fn register_access(&self) -> Access {
        let (namespace, holder) = (self.namespace().register(), self.key.public());
        self.access(
            Grant { namespace, holder, role: Role::Writer, expires: None },
            self.key.clone(),
        )
    }

    fn access(&self, grant: Grant, key: SecretKey) -> Access {
        let grant = Signed::new(&self.cluster, &self.key, grant);
        let credential = Credential { admission: self.admission.clone(), grant };
        Access { cluster: self.cluster, credential, key, secrets: self.secrets.clone() }
    }

    /// The fact that ends `holder`'s sessions. It voids no signature, so it is only the first step of
    /// [`Rotator::revoke`](crate::rotation::Rotator::revoke).
    pub(crate) fn revoke(&self, holder: PublicKey) -> Fact {
        let revocation = Revocation(Holder { namespace: self.namespace(), key: holder });
        let revocation = Signed::new(&self.cluster, &self.key, revocation);
        Fact::Revoked(Box::new((self.admission.clone(), revocation)))
    }
}

/// The contents of a credential file: all that a client needs besides a map.
#[derive(Clone, Debug)]
pub struct Access {
    /// The cluster that it is for.
    pub cluster: Cluster,
    /// The public chain from the operator to `key`.
    pub credential: Credential,
    /// Opens sessions and signs writes.
    pub key: SecretKey,
    /// The namespace's secrets.
    pub secrets: NamespaceSecrets,
}

impl Access {
    /// Reads a credential file, or standard input for `-`.
    pub fn load(path: &Path) -> Result<Self, quorate_files::Error> {
        quorate_files::read_secret(path, CREDENTIAL_FILE).map(Self::of)
    }

    /// The same for a configuration's file, or its command that prints the contents of one.
    pub(crate) fn configured(source: (&Path, &[String])) -> Result<Self, quorate_files::Error> {
        quorate_files::read_configured_secret(source, CREDENTIAL_FILE).map(Self::of)
    }

    fn of(
        (cluster, credential, seed, secrets): (Cluster, Credential, [u8; 32], NamespaceSecrets),
    ) -> Self {
        Self { cluster, credential, key: SecretKey::from_seed(*Zeroizing::new(seed)), secrets }
    }

    /// Creates a credential file with mode 0600, or prints it for `-`. Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<(), quorate_files::Error> {
        let contents = (&self.cluster, &self.credential, self.key.seed(), &self.secrets);
        quorate_files::write_secret(path, CREDENTIAL_FILE, &contents)
    }

    /// Checks that the parts belong together, and to `cluster`.
    pub fn check(&self, cluster: &Cluster) -> Result<(), OpenError> {
        if self.cluster != *cluster {
            Err(OpenError::WrongCluster)
        } else if self.credential.clone().verify(cluster).is_none() {
            Err(OpenError::BadCredential)
        } else if self.credential.holder().key != self.key.public() {
            Err(OpenError::WrongKey)
        } else if self.credential.admission.body.secrets_check != self.secrets.check() {
            Err(OpenError::WrongSecret)
        } else {
            Ok(())
        }
    }
}
