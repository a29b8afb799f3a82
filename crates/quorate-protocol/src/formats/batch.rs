//! A writer's batch: writes for one group, under one signature.

use std::borrow::Cow;
use std::io::{Error, ErrorKind, Read};
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use super::ballot::{Form, Rank};
use super::votes::Bitmap;
use super::write::{HashedWrite, Header, Write, column};
use crate::credential::Holder;
use crate::crypto::{Claim, Cluster, Digest, PublicKey, SecretKey, Signature, Statement, Verified};
use crate::merkle::Tree;
use crate::prefetch::prefetch_start;
use crate::record::{Id, Key, Proof, Record};
use crate::storage::{RecordRef, size};

/// The most writes in a batch.
pub const MAX_ITEMS: usize = 256;

/// What a writer signs.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct BatchRoot(pub Digest);

impl Statement for BatchRoot {
    const DOMAIN: &'static str = "quorate/1/batch";
}

/// A batch as it is sent. The session's credential names its namespace and its signer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// From 1 to [`MAX_ITEMS`] writes, each of a different key.
    pub writes: Vec<(Id, Write)>,
    /// Over the [`BatchRoot`] of the writes' fingerprints.
    pub signature: Signature,
    /// The writes that were signed in the knowledge that the namespace is full, such as a transaction's status
    /// record. They have their own share of its overdraft. Nobody signs this, since a lie spends only that share.
    pub essential: Bitmap,
}

/// Its writes are encoded as a column.
impl BorshSerialize for Batch {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let essential = Some(self.essential).filter(|it| !it.is_empty());
        (self.signature, self.writes.len() as u16, essential).serialize(writer)?;
        let mut encoder = column::Encoder::default();
        for (id, write) in &self.writes {
            id.serialize(writer)?;
            encoder.head(write, writer)?;
        }
        self.writes.iter().try_for_each(|(_, write)| writer.write_all(&write.ciphertext))
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        let (signature, count, essential): (_, u16, Option<Bitmap>) =
            BorshDeserialize::deserialize_reader(reader)?;
        if usize::from(count) > MAX_ITEMS {
            return Err(Error::new(ErrorKind::InvalidData, "a batch has too many writes"));
        }
        if essential.is_some_and(|it| it.is_empty()) {
            return Err(Error::new(ErrorKind::InvalidData, "a batch has an empty set of marks"));
        }
        let (mut writes, mut decoder) =
            (Vec::with_capacity(count.into()), column::Decoder::default());
        for _ in 0..count {
            writes.push((Id::deserialize_reader(reader)?, decoder.head(reader)?));
        }
        decoder.finish(writes.iter_mut().map(|(_, write)| write), reader)?;
        Ok(Self { writes, signature, essential: essential.unwrap_or_default() })
    }
}

impl Batch {
    /// Signs from 1 to [`MAX_ITEMS`] writes of different keys in one namespace. Also returns their tree.
    pub fn sign(cluster: &Cluster, key: &SecretKey, writes: &[Arc<HashedWrite>]) -> (Self, Tree) {
        let tree = Tree::over(writes.iter().map(|write| write.leaf()));
        let signature = key.sign(cluster, &BatchRoot(tree.root()));
        // It is about to be encoded.
        let writes = writes.iter().inspect(|write| prefetch_start(write.ciphertext()));
        let writes = writes.map(|write| (write.key().id, write.write())).collect();
        (Self { writes, signature, essential: Bitmap::EMPTY }, tree)
    }
}

/// The key and the rank of each write of a batch. Most of what a replica does needs no more.
pub type Names = Arc<[(Id, Rank)]>;

/// A well-formed batch with its hashes worked out.
#[derive(Debug)]
pub struct HashedBatch {
    writer: Holder,
    writes: Vec<HashedWrite>,
    names: Names,
    tree: Tree,
    signature: Signature,
    weight: usize,
    size: u64,
}

/// Whether there are from 1 to [`MAX_ITEMS`] writes, each of a different key. Ids that are chosen to collide take about
/// as long as the batch's signature.
fn are_distinct(writes: &[(Id, Write)]) -> bool {
    const SLOTS: usize = 4 * MAX_ITEMS;
    let mut slots = [u16::MAX; SLOTS];
    let is_new = |(index, (id, _)): (usize, &(Id, Write))| {
        let bits = u128::from_le_bytes(id.0);
        let mixed = (bits as u64 ^ (bits >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut at = (mixed >> (64 - SLOTS.ilog2())) as usize;
        while let Some((other, _)) = writes.get(usize::from(slots[at])) {
            if other == id {
                return false;
            }
            at = (at + 1) % SLOTS;
        }
        slots[at] = index as u16;
        true
    };
    (1..=MAX_ITEMS).contains(&writes.len()) && writes.iter().enumerate().all(is_new)
}

impl HashedBatch {
    /// Signs from 1 to [`MAX_ITEMS`] writes of different keys in one namespace.
    pub fn sign(cluster: &Cluster, key: &SecretKey, writes: Vec<HashedWrite>) -> Verified<Self> {
        assert!((1..=MAX_ITEMS).contains(&writes.len()));
        let writer = Holder { namespace: writes[0].key().namespace, key: key.public() };
        let sign = |root| key.sign(cluster, &BatchRoot(root));
        Verified(Self::over(writer, writes, sign))
    }

    /// Hashes a batch that `writer` sent, unless it is malformed.
    pub fn new(writer: Holder, Batch { writes, signature, .. }: Batch) -> Option<Self> {
        let is_new = |write: &Write| write.header.ballot.form == Form::Write;
        let is_well_formed = are_distinct(&writes)
            && writes.iter().all(|(_, write)| is_new(write) && write.is_well_formed());
        is_well_formed.then(|| {
            let keyed = |(id, write)| (Key { namespace: writer.namespace, id }, write);
            Self::over(writer, HashedWrite::all(writes.into_iter().map(keyed)), |_| signature)
        })
    }

    fn over(writer: Holder, writes: Vec<HashedWrite>, sign: impl Fn(Digest) -> Signature) -> Self {
        let tree = Tree::over(writes.iter().map(HashedWrite::leaf));
        let names = writes.iter().map(|write| (write.key().id, write.rank())).collect();
        let lengths = writes.iter().map(|write| write.ciphertext().len());
        let each = size_of::<(HashedWrite, (Id, Rank), [Digest; 2])>();
        let (weight, size) =
            lengths.fold((0, 0), |sums, it| (sums.0 + it + each, sums.1 + size(it)));
        Self { writer, signature: sign(tree.root()), writes, names, tree, weight, size }
    }

    /// Checks its signature. The caller must still ask whether that signer may write.
    pub fn verify(self, cluster: &Cluster) -> Option<Verified<Self>> {
        self.claim(cluster).holds().then_some(Verified(self))
    }

    /// Its signature, to be checked with others.
    pub fn claim(&self, cluster: &Cluster) -> Claim {
        Claim::new(cluster, &self.writer.key, &BatchRoot(self.root()), &self.signature)
    }

    /// Who claims to have signed it.
    pub fn writer(&self) -> Holder {
        self.writer
    }

    /// Its writes.
    #[inline]
    pub fn writes(&self) -> &[HashedWrite] {
        &self.writes
    }

    /// Their keys and ranks.
    #[inline]
    pub fn names(&self) -> &Names {
        &self.names
    }

    /// The sum of the [`size`]s of these of its writes.
    pub fn size_of(&self, wanted: Bitmap) -> u64 {
        let sum = |it: Bitmap| it.iter().map(|at| size(self.writes[at].ciphertext().len())).sum();
        let others = Bitmap::all(self.writes.len()) - wanted;
        if wanted.len() < others.len() { sum(wanted) } else { self.size - sum(others) }
    }

    /// The tree of its writes' fingerprints.
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// What its writer signed. It names the batch in receipts and votes.
    pub fn root(&self) -> Digest {
        self.tree.root()
    }

    /// The batch, to be sent.
    pub fn batch(&self) -> Batch {
        let writes = self.writes.iter().map(|write| (write.key().id, write.write())).collect();
        Batch { writes, signature: self.signature, essential: Bitmap::EMPTY }
    }

    /// About how much memory it takes.
    pub fn weight(&self) -> usize {
        self.weight
    }
}

/// A write that travels without its batch, and that nobody has checked yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedWrite {
    /// The write.
    pub write: Write,
    /// Its writer's signature.
    pub proof: Proof,
}

impl From<Record> for SignedWrite {
    fn from(Record { version, ciphertext, proof, .. }: Record) -> Self {
        Self { write: Write { header: Header::of_record(version), ciphertext }, proof }
    }
}

impl SignedWrite {
    /// Checks that it is a well-formed write of `key`, signed by the key that its proof names. The
    /// caller must still ask whether that signer may write.
    pub fn verify(self, cluster: &Cluster, key: Key) -> Option<Held> {
        let Self { write, proof } = self;
        let write = write.is_well_formed().then(|| HashedWrite::new(key, write))?;
        let root = BatchRoot(proof.path.root(write.leaf())?);
        let is_signed = Claim::new(cluster, &proof.signer, &root, &proof.signature).holds();
        is_signed.then(|| Held::Loose(Arc::new(Verified((write, proof)))))
    }
}

/// A write whose signature has been checked. A clone shares its bytes.
#[derive(Clone, Debug)]
pub enum Held {
    /// The write at this index of a batch, all of which it keeps in memory.
    Batched(Arc<Verified<HashedBatch>>, usize),
    /// A write that came by itself.
    Loose(Arc<Verified<(HashedWrite, Proof)>>),
}

impl Deref for Held {
    type Target = HashedWrite;

    #[inline]
    fn deref(&self) -> &HashedWrite {
        match self {
            Self::Batched(batch, index) => &batch.writes[*index],
            Self::Loose(checked) => &checked.0.0,
        }
    }
}

impl Held {
    /// The key that signed it.
    pub fn signer(&self) -> PublicKey {
        match self {
            Self::Batched(batch, _) => batch.writer.key,
            Self::Loose(checked) => checked.0.1.signer,
        }
    }

    /// The write with its proof, to be sent or stored.
    pub fn signed(&self) -> SignedWrite {
        let proof = match self {
            Self::Batched(batch, index) => {
                let (signer, signature) = (batch.writer.key, batch.signature);
                Proof { signer, signature, path: batch.tree.path(*index) }
            }
            Self::Loose(checked) => checked.0.1.clone(),
        };
        SignedWrite { write: self.write(), proof }
    }

    /// The same, borrowed for a store to encode.
    pub fn stored(&self) -> RecordRef<'_> {
        let (key, header) = (*self.key(), Cow::Borrowed(self.header()));
        let (fingerprint, ciphertext) = (self.rank().fingerprint, &self.ciphertext()[..]);
        match self {
            Self::Batched(batch, index) => {
                let (signer, signature) = (&batch.writer.key.0, &batch.signature.0);
                let mut siblings = SmallVec::new();
                let sides = batch.tree.climb(*index, |sibling| siblings.push(&sibling.0));
                RecordRef {
                    key,
                    header,
                    fingerprint,
                    ciphertext,
                    signer,
                    signature,
                    sides,
                    siblings,
                }
            }
            Self::Loose(checked) => {
                RecordRef::with_proof(key, header, fingerprint, ciphertext, &checked.0.1)
            }
        }
    }
}
