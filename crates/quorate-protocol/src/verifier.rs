//! Checks writers' signatures, and remembers which batches it has checked.

use std::collections::BTreeMap;

use rand::CryptoRng;

use crate::batch::{BatchRoot, is_well_formed};
use crate::credential::{Credential, Holder, Role};
use crate::crypto::{
    Claim, Cluster, Digest, HashDomain, PublicKey, Signature, Signed, Statement, Verified,
};
use crate::fact::Fact;
use crate::map::Map;
use crate::proposal::Proposal;
use crate::record::{Fingerprint, Hashed, Id, Key, Namespace, Proof, Record, Stamp, Version};
use crate::rotation::{Decree, FIRST_GENERATION, Generations, REGISTER_ID};
use crate::table::RecentSet;

const CHECKED_ROOTS: usize = 1 << 14;

/// A signature to check, unless it has been checked lately.
#[derive(Clone, Debug)]
pub(crate) struct SignedStatement {
    signer: PublicKey,
    message: Vec<u8>,
    signature: Signature,
}

impl SignedStatement {
    pub(crate) fn new(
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

/// Hashes a well-formed record up to the root that its writer must have signed.
fn hash(record: Record) -> Option<(Hashed, Digest)> {
    is_well_formed(&record.version, None, &record.ciphertext).then_some(())?;
    let stamp = record.stamp();
    let leaf = stamp.leaf(&record.key);
    let root = record.proof.path.root(leaf)?;
    Some((Hashed { record, stamp, fingerprint: Fingerprint::of(&leaf) }, root))
}

/// Checks that each record is signed by the key that it names, and returns `None` unless all are.
/// Each comes with its batch's root. The caller must still ask whether [`Verifier::admits`] that key.
pub(crate) fn check_signatures(
    cluster: &Cluster,
    records: Vec<Record>,
    rng: &mut impl CryptoRng,
) -> Option<Vec<(Verified<Hashed>, Digest)>> {
    let (mut hashed, mut claims, mut last) = (Vec::with_capacity(records.len()), Vec::new(), None);
    for record in records {
        let (record, root) = hash(record)?;
        let Proof { signer, signature, .. } = record.record.proof;
        let signed = (signer, signature, root);
        if last.replace(signed) != Some(signed) {
            claims.push(Claim::new(cluster, &signer, &BatchRoot(root), &signature));
        }
        hashed.push((Verified(record), root));
    }
    let are_signed = !Claim::check_all(claims, rng).contains(&false);
    are_signed.then_some(hashed)
}

/// Knows a cluster's writers.
pub struct Verifier {
    cluster: Cluster,
    writers: BTreeMap<Holder, Verified<Credential>>,
    rotations: BTreeMap<Namespace, Decree>,
    checked: RecentSet<Digest>,
    /// How many batches' and votes' signatures it has checked. One in a failed batch counts twice.
    pub(crate) signatures: u64,
}

impl Verifier {
    /// A verifier that knows no writer yet. `seed` keys its hash tables.
    pub fn new(cluster: Cluster, seed: u64) -> Self {
        Self {
            cluster,
            writers: BTreeMap::new(),
            rotations: BTreeMap::new(),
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

    pub(crate) fn trust(&mut self, credential: Verified<Credential>) {
        if credential.grant.body.role == Role::Writer {
            self.writers.entry(credential.holder()).or_insert(credential);
        }
    }

    pub(crate) fn forget_writer(&mut self, holder: &Holder) {
        self.writers.remove(holder);
    }

    /// The credential of a known writer.
    pub fn writer(&self, holder: &Holder) -> Option<&Credential> {
        self.writers.get(holder).map(|verified| &verified.0)
    }

    /// Takes in a verified rotation that is later than the one it knows.
    pub fn adopt(&mut self, decree: Decree) {
        self.rotations.insert(decree.namespace, decree);
    }

    pub(crate) fn forget_rotation(&mut self, namespace: &Namespace) {
        self.rotations.remove(namespace);
    }

    pub(crate) fn rotation(&self, namespace: &Namespace) -> Option<&Decree> {
        self.rotations.get(namespace)
    }

    pub(crate) fn rotations(&self) -> impl Iterator<Item = &Decree> {
        self.rotations.values()
    }

    /// Whether any namespace's rotation is under way.
    pub(crate) fn is_rotating(&self) -> bool {
        self.rotations.values().any(|decree| !decree.complete)
    }

    pub(crate) fn generations(&self, namespace: &Namespace) -> Generations {
        self.rotation(namespace).map(|decree| decree.generations()).unwrap_or_default()
    }

    /// Whether the signature of `writer` counts in the version's generation. Nobody's does in one
    /// that the owner has not begun, or a thief could outrank it in advance.
    pub(crate) fn permits(&self, writer: &Holder, version: &Version) -> bool {
        version.generation <= FIRST_GENERATION
            || (self.rotation(&writer.namespace))
                .is_some_and(|decree| decree.permits(&writer.key, version.generation))
    }

    /// Whether `writer` may sign under `ids`. A register has one record, so it is no place for data.
    pub(crate) fn reaches(&self, writer: &Holder, ids: impl IntoIterator<Item = Id>) -> bool {
        !self.writer(writer).is_some_and(Credential::is_for_register)
            || ids.into_iter().all(|id| id == REGISTER_ID)
    }

    /// Whether `signer` is known as a writer that may sign this version of `key`. An honest replica
    /// may hold a record for which this is false: the owner may have shown it another decree, or
    /// damage may have taken the credential.
    pub(crate) fn admits(&self, key: &Key, signer: PublicKey, version: &Version) -> bool {
        let writer = Holder { namespace: key.namespace, key: signer };
        self.writer(&writer).is_some()
            && self.reaches(&writer, [key.id])
            && self.permits(&writer, version)
    }

    /// Whether `writer` may sign in its namespace's current generation.
    pub(crate) fn is_member(&self, writer: &Holder) -> bool {
        self.permits(writer, &self.generations(&writer.namespace).origin())
    }

    /// Whether `fact` is a ceiling that would count now, if its signature is valid.
    pub(crate) fn is_current_ceiling(&self, fact: &Fact) -> bool {
        let is_current = match fact {
            Fact::Ceiling(Signed { body, .. }) => {
                let current = self.generations(&body.namespace).origin().generation;
                body.generation == current.max(FIRST_GENERATION)
            }
            // It names no generation, so a liar could offer it again after any rotation.
            Fact::OldCeiling(Signed { body, .. }) => self.rotation(&body.namespace).is_none(),
            _ => false,
        };
        is_current && fact.signer().is_some_and(|by| self.is_member(&by))
    }

    /// Whether a writer that may do so signed the record of `key` with this stamp.
    pub(crate) fn record(&mut self, key: &Key, stamp: &Stamp, proof: &Proof) -> bool {
        self.admits(key, proof.signer, &stamp.version)
            && self.signed(key.namespace, stamp.leaf(key), proof)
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
    pub(crate) fn check(
        &mut self,
        roots: &[SignedStatement],
        rng: &mut impl CryptoRng,
    ) -> Vec<bool> {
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

    /// Checks records together. Returns `None` unless all are valid.
    pub fn records(
        &mut self,
        records: Vec<Record>,
        rng: &mut impl CryptoRng,
    ) -> Option<Vec<Verified<Hashed>>> {
        let mut roots = Vec::with_capacity(records.len());
        let mut hashed = Vec::with_capacity(records.len());
        for record in records {
            if !self.admits(&record.key, record.proof.signer, &record.version) {
                return None;
            }
            let (record, root) = hash(record)?;
            let Proof { signer, signature, .. } = record.record.proof;
            roots.push(self.signed_root(signer, root, signature));
            hashed.push(Verified(record));
        }
        self.check(&roots, rng).into_iter().all(|valid| valid).then_some(hashed)
    }

    /// Whether a writer proposed this, under this ballot.
    pub fn proposal(&mut self, proposal: &Proposal) -> bool {
        let Proposal { key, bid, version, ciphertext, proof } = proposal;
        is_well_formed(version, Some(bid), ciphertext)
            && self.admits(key, proof.signer, version)
            && self.signed(key.namespace, bid.leaf(key, &Stamp::of(*version, ciphertext)), proof)
    }

    /// Checks proposals' signatures together, so that [`Verifier::proposal`] finds them checked.
    pub(crate) fn expect_proposals<'a>(
        &mut self,
        proposals: impl Iterator<Item = &'a Proposal>,
        rng: &mut impl CryptoRng,
    ) {
        let root = |Proposal { key, bid, version, ciphertext, proof }: &Proposal| {
            self.proven_root(key.namespace, bid.leaf(key, &Stamp::of(*version, ciphertext)), proof)
        };
        let roots: Vec<_> = proposals.filter_map(root).collect();
        self.check(&roots, rng);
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
            Fact::OldCeiling(signed) => {
                fact.signer().is_some_and(|signer| self.writer(&signer).is_some())
                    && signed.is_by(&cluster, &signed.body.signer)
            }
            Fact::Ceiling(signed) => {
                fact.signer().is_some_and(|signer| self.writer(&signer).is_some())
                    && signed.is_by(&cluster, &signed.body.signer)
            }
            Fact::Proposal(proposal) => self.proposal(proposal),
            Fact::Rotation(decree) => decree.is_valid(&cluster),
            Fact::Order(signed) => signed.is_by(&cluster, &cluster.operator),
        }
    }
}
