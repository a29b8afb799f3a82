//! Checks writers' signatures, and remembers which batches it has checked.

use std::collections::BTreeMap;

use rand::CryptoRng;

use crate::credential::{Credential, Holder, Role};
use crate::crypto::{
    Claim, Cluster, Digest, HashDomain, PublicKey, Signature, Statement, Verified,
};
use crate::fact::Fact;
use crate::formats::ballot::{Ballot, Era};
use crate::formats::batch::BatchRoot;
use crate::formats::era::{Charter, EraCertificate, REGISTER_ID};
use crate::map::Map;
use crate::record::{Id, Namespace, Proof};
use crate::rules::eras::Eras;
use crate::table::RecentSet;

const CHECKED_ROOTS: usize = 1 << 14;

/// A signature to check, unless it has been checked lately.
#[derive(Clone, Debug)]
pub struct SignedStatement {
    signer: PublicKey,
    message: Vec<u8>,
    signature: Signature,
}

impl SignedStatement {
    /// A statement whose signature is still to be checked.
    pub fn new(
        cluster: &Cluster,
        signer: PublicKey,
        statement: &impl Statement,
        signature: Signature,
    ) -> Self {
        Self { signer, message: statement.message(cluster), signature }
    }

    /// Covers the signature too: a record stored with a bad one could never be handed on.
    fn cache_key(&self) -> Digest {
        Digest::of(HashDomain::Checked, &(&self.signer, &self.message, &self.signature))
    }

    fn claim(&self) -> Claim {
        Claim::over(&self.signer, &self.message, &self.signature)
    }
}

/// Knows a cluster's writers, and the eras in which they may sign.
pub struct Verifier {
    cluster: Cluster,
    writers: BTreeMap<Holder, Verified<Credential>>,
    eras: BTreeMap<Namespace, Eras>,
    checked: RecentSet<Digest>,
    /// How many batches' and votes' signatures it has checked. One in a failed batch counts twice.
    pub signatures: u64,
}

impl Verifier {
    /// A verifier that knows no writer yet. `seed` keys its hash tables.
    pub fn new(cluster: Cluster, seed: u64) -> Self {
        Self {
            cluster,
            writers: BTreeMap::new(),
            eras: BTreeMap::new(),
            checked: RecentSet::new(CHECKED_ROOTS, seed),
            signatures: 0,
        }
    }

    /// Takes in a writer's credential. Returns whether its holder is now known as a writer.
    pub fn learn_writer(&mut self, credential: &Credential) -> bool {
        if !self.writers.contains_key(&credential.holder())
            && let Some(verified) = credential.clone().verify(&self.cluster)
        {
            self.trust(verified);
        }
        self.writers.contains_key(&credential.holder())
    }

    /// Accepts the signatures of this credential's holder from now on.
    pub fn trust(&mut self, credential: Verified<Credential>) {
        if credential.grant.body.role == Role::Writer {
            self.writers.entry(credential.holder()).or_insert(credential);
        }
    }

    /// Stops accepting that holder's signatures.
    pub fn forget_writer(&mut self, holder: &Holder) {
        self.writers.remove(holder);
    }

    /// The credential of a known writer.
    pub fn writer(&self, holder: &Holder) -> Option<&Credential> {
        self.writers.get(holder).map(|verified| &verified.0)
    }

    /// Adds an era to its namespace's.
    pub fn learn_era(&mut self, certificate: Verified<EraCertificate>) {
        let namespace = certificate.namespace();
        self.eras.entry(namespace).or_insert_with(|| Eras::new(namespace)).learn(certificate);
    }

    /// Forgets all eras of a namespace.
    pub fn forget_eras(&mut self, namespace: &Namespace) {
        self.eras.remove(namespace);
    }

    /// A namespace's certificates, if it has any.
    pub fn eras(&self, namespace: &Namespace) -> Option<&Eras> {
        self.eras.get(namespace)
    }

    /// The namespace's charter, if one is known.
    pub fn charter(&self, namespace: &Namespace) -> Option<&Charter> {
        self.eras(namespace).map(Eras::charter)
    }

    /// The namespace's latest known era.
    pub fn latest_era(&self, namespace: &Namespace) -> Era {
        self.eras(namespace).map_or(Era::FIRST, Eras::latest)
    }

    /// Whether `signer` is a known writer, `era` has begun, and the signer's signatures count in it.
    pub fn may_sign(&self, namespace: &Namespace, signer: &PublicKey, era: Era) -> bool {
        // Only stored records can be of an era whose records are void.
        let lowest = Ballot { era, ..Ballot::ZERO };
        self.writers.contains_key(&Holder { namespace: *namespace, key: *signer })
            && self.eras(namespace).map_or(era <= Era::FIRST, |eras| eras.may_sign(signer, lowest))
    }

    /// Whether `writer` may sign under `ids`. A register has one record, so it is no place for data.
    pub fn reaches(&self, writer: &Holder, ids: impl IntoIterator<Item = Id>) -> bool {
        !self.writer(writer).is_some_and(Credential::is_for_register)
            || ids.into_iter().all(|id| id == REGISTER_ID)
    }

    pub(crate) fn signed_root(
        &self,
        signer: PublicKey,
        root: Digest,
        signature: Signature,
    ) -> SignedStatement {
        SignedStatement::new(&self.cluster, signer, &BatchRoot(root), signature)
    }

    fn proven_root(
        &self,
        namespace: Namespace,
        leaf: Digest,
        proof: &Proof,
    ) -> Option<SignedStatement> {
        self.writer(&Holder { namespace, key: proof.signer })?;
        Some(self.signed_root(proof.signer, proof.path.root(leaf)?, proof.signature))
    }

    /// Whether a writer of `namespace` signed `leaf`.
    pub fn signed(&mut self, namespace: Namespace, leaf: Digest, proof: &Proof) -> bool {
        let Some(signed) = self.proven_root(namespace, leaf, proof) else { return false };
        let cache_key = signed.cache_key();
        let is_known = self.checked.contains(&cache_key);
        self.signatures += u64::from(!is_known);
        let valid = is_known || signed.claim().holds();
        if valid {
            self.checked.insert(cache_key);
        }
        valid
    }

    /// Checks many signatures at once, each distinct one only once.
    pub fn check(&mut self, roots: &[SignedStatement], rng: &mut impl CryptoRng) -> Vec<bool> {
        let keys: Vec<Digest> = roots.iter().map(SignedStatement::cache_key).collect();
        let mut unchecked: BTreeMap<Digest, &SignedStatement> = BTreeMap::new();
        unchecked
            .extend(keys.iter().copied().zip(roots).filter(|(k, _)| !self.checked.contains(k)));
        let claims = unchecked.values().map(|root| root.claim()).collect();
        let verdicts = Claim::check_all(claims, rng);
        let is_repeated = verdicts.len() > 1 && verdicts.contains(&false);
        self.signatures += (verdicts.len() as u64) << u8::from(is_repeated);
        let mut verdicts = verdicts.into_iter();
        unchecked.retain(|&key, _| {
            let valid = verdicts.next() == Some(true);
            if valid {
                self.checked.insert(key);
            }
            !valid
        });
        keys.iter().map(|key| !unchecked.contains_key(key)).collect()
    }

    /// Whether `fact` proves itself.
    pub fn fact(&mut self, map: &Map, fact: &Fact) -> bool {
        let cluster = self.cluster;
        match fact {
            Fact::Incarnation(signed) => {
                map.nodes.get(&signed.body.node).is_some_and(|n| signed.is_by(&cluster, &n.key))
            }
            Fact::Writer(credential) => {
                self.writer(&credential.holder()) == Some(credential)
                    || (credential.grant.body.role == Role::Writer
                        && (**credential).clone().verify(&cluster).map(|c| self.trust(c)).is_some())
            }
            Fact::Revoked(revoked) => {
                let (admission, revocation) = &**revoked;
                admission.body.namespace == revocation.body.0.namespace
                    && admission.is_by(&cluster, &cluster.operator)
                    && revocation.is_by(&cluster, &admission.body.owner)
            }
            Fact::Rotation(_) | Fact::Charter(_) | Fact::Recovery(_) | Fact::Erased(_) => {
                fact.certificate().and_then(|it| it.verify(&cluster)).is_some()
            }
            Fact::Warrant(grant, signed) => {
                let admission = &signed.0.body;
                grant.body.namespace == admission.namespace
                    && grant.is_by(&cluster, &admission.owner)
                    && EraCertificate::Charter(signed.clone()).verify(&cluster).is_some()
            }
            Fact::Emergency(signed) => signed.is_by(&cluster, &cluster.operator),
            Fact::FormerMap(signed) => {
                signed.body.cluster == cluster && Map::verify(signed.clone()).is_ok()
            }
            Fact::Loss(signed) => signed.is_by(&cluster, &cluster.operator),
            Fact::Order(signed) => signed.is_by(&cluster, &cluster.operator),
        }
    }
}
