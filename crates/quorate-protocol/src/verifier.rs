//! Checks writers' signatures, and remembers which batches it has checked.

use std::collections::BTreeMap;

use rand::CryptoRng;

use crate::batch::{BatchRoot, is_well_formed};
use crate::credential::{Credential, Holder, Role};
use crate::crypto::{Claim, Cluster, Digest, HashDomain, PublicKey, Signature, Verified};
use crate::fact::Fact;
use crate::map::Map;
use crate::proposal::Proposal;
use crate::record::{Fingerprint, Hashed, Namespace, Proof, Record, Stamp};
use crate::table::RecentSet;

const CHECKED_ROOTS: usize = 1 << 14;

/// A writer's signature over a batch's root.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SignedRoot {
    pub(crate) signer: PublicKey,
    pub(crate) root: Digest,
    pub(crate) signature: Signature,
}

impl SignedRoot {
    /// Covers the signature too: a record stored with a bad one could never be handed on.
    fn cache_key(&self) -> Digest {
        Digest::of(HashDomain::Checked, &(&self.signer, &self.root, &self.signature))
    }

    fn claim(&self, cluster: &Cluster) -> Claim {
        Claim::new(cluster, &self.signer, &BatchRoot(self.root), &self.signature)
    }
}

/// Knows a cluster's writers.
pub struct Verifier {
    cluster: Cluster,
    writers: BTreeMap<Holder, Verified<Credential>>,
    checked: RecentSet<Digest>,
}

impl Verifier {
    /// A verifier that knows no writer yet. `seed` keys its hash tables.
    pub fn new(cluster: Cluster, seed: u64) -> Self {
        Self { cluster, writers: BTreeMap::new(), checked: RecentSet::new(CHECKED_ROOTS, seed) }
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

    pub(crate) fn trust(&mut self, credential: Verified<Credential>) {
        if credential.grant.body.role == Role::Writer {
            self.writers.entry(credential.holder()).or_insert(credential);
        }
    }

    /// The credential of a known writer.
    pub fn writer(&self, holder: &Holder) -> Option<&Credential> {
        self.writers.get(holder).map(|verified| &verified.0)
    }

    fn signed_root(&self, namespace: Namespace, leaf: Digest, proof: &Proof) -> Option<SignedRoot> {
        self.writer(&Holder { namespace, key: proof.signer })?;
        let root = proof.path.root(leaf)?;
        Some(SignedRoot { signer: proof.signer, root, signature: proof.signature })
    }

    /// Whether a writer of `namespace` signed `leaf`.
    pub fn signed(&mut self, namespace: Namespace, leaf: Digest, proof: &Proof) -> bool {
        let Some(signed) = self.signed_root(namespace, leaf, proof) else { return false };
        let cache_key = signed.cache_key();
        let valid = self.checked.contains(&cache_key) || signed.claim(&self.cluster).holds();
        if valid {
            self.checked.insert(cache_key);
        }
        valid
    }

    /// Checks many roots at once. The caller knows their signers to be writers.
    pub(crate) fn roots(&mut self, roots: &[SignedRoot], rng: &mut impl CryptoRng) -> Vec<bool> {
        let keys: Vec<Digest> = roots.iter().map(SignedRoot::cache_key).collect();
        let mut unchecked: BTreeMap<Digest, &SignedRoot> = BTreeMap::new();
        unchecked
            .extend(keys.iter().copied().zip(roots).filter(|(k, _)| !self.checked.contains(k)));
        let claims = unchecked.values().map(|root| root.claim(&self.cluster)).collect();
        let mut verdicts = Claim::check_all(claims, rng).into_iter();
        unchecked.retain(|&key, _| {
            let valid = verdicts.next() == Some(true);
            if valid {
                self.checked.insert(key);
            }
            !valid
        });
        keys.iter().map(|key| !unchecked.contains_key(key)).collect()
    }

    /// Checks records together. Returns `None` unless all are valid.
    pub fn records(
        &mut self,
        records: Vec<Record>,
        rng: &mut impl CryptoRng,
    ) -> Option<Vec<Verified<Hashed>>> {
        let mut roots = Vec::with_capacity(records.len());
        let mut hashed = Vec::with_capacity(records.len());
        for record in records {
            if !is_well_formed(&record.version, None, &record.ciphertext) {
                return None;
            }
            let stamp = record.stamp();
            let leaf = stamp.leaf(&record.key);
            roots.push(self.signed_root(record.key.namespace, leaf, &record.proof)?);
            hashed.push(Verified(Hashed { record, stamp, fingerprint: Fingerprint::of(&leaf) }));
        }
        self.roots(&roots, rng).into_iter().all(|valid| valid).then_some(hashed)
    }

    /// Whether a writer proposed this, under this ballot.
    pub fn proposal(&mut self, proposal: &Proposal) -> bool {
        let Proposal { key, bid, version, ciphertext, proof } = proposal;
        is_well_formed(version, Some(bid), ciphertext)
            && self.signed(key.namespace, bid.leaf(key, &Stamp::of(*version, ciphertext)), proof)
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
            Fact::Ceiling(signed) => {
                fact.signer().is_some_and(|signer| self.writer(&signer).is_some())
                    && signed.is_by(&cluster, &signed.body.signer)
            }
            Fact::Proposal(proposal) => self.proposal(proposal),
        }
    }
}
