//! What a replica needs of its disk.

pub mod memory;
pub mod writes;

use std::borrow::Cow;
use std::task::Poll;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use self::writes::{Listing, Update, WriteStore};
use crate::formats::ballot::Ballot;
use crate::formats::batch::SignedWrite;
use crate::formats::write::{Header, Write};
use crate::map::SlotSet;
use crate::merkle::MAX_DEPTH;
use crate::padding::padded;
use crate::record::{Fingerprint, Key, MAX_NAME, Namespace, Proof};

/// Names all that a store may hold, its notes included. A release refuses a store whose format it does not know, and
/// takes anything else that it can't decode for damage. So every new encoding needs a new name.
pub const FORMAT: &str = "log-4";

/// A place in a store's change feed. The feed starts at 0.
pub type Position = u64;

/// A note's name and value.
pub type Note = (Vec<u8>, Vec<u8>);

/// A read failed its checksum, or the disk failed. It never stands for "absent".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damaged {
    /// This key's top is [unreadable](WriteStore::unreadable_tops). Other keys are unharmed.
    #[error("a record is unreadable")]
    Record(Key),
    /// The store can't tell what it has lost.
    #[error("the store is damaged: {0}")]
    Store(String),
    /// The disk gave an error in place of bytes that are not one record's. They may be intact, so
    /// nothing counts as lost, but the store must be opened again.
    #[error("the disk can't read the store: {0}")]
    Unread(String),
    /// Bytes are wrong that the store derives from others. It must be opened again, which derives them anew.
    /// Only that open can tell whether anything is lost.
    #[error("a summary in the store is damaged: {0}")]
    Derived(String),
}

impl Damaged {
    /// Turns the failure of a read into `None`, if only its own record is damaged.
    pub fn tolerate<T>(read: Result<T, Self>) -> Result<Option<T>, Self> {
        match read {
            Err(Self::Record(_)) => Ok(None),
            read => read.map(Some),
        }
    }
}

/// A commit found no room, and changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the disk is full")]
pub struct DiskFull;

/// What a record is allowed on disk beyond its ciphertext.
const OVERHEAD: u64 = 256;
/// What a ciphertext has beyond its plaintext: a nonce and a tag.
const SEAL: usize = 40;

/// How many bytes a record with a ciphertext of this length counts for, on every replica.
///
/// It is a multiple of 16 with six significant bits, so that an index can hold it in nine.
#[inline]
pub fn size(ciphertext: usize) -> u64 {
    let bytes = ciphertext as u64 + OVERHEAD;
    let low_bits = (1 << (bytes.ilog2() - 5).max(4)) - 1;
    (bytes + low_bits) & !low_bits
}

/// Whether a record of [`size`] `new` counts as larger than one of size `old`.
///
/// A record of 0.1.0 has no padding, so even its delete can be longer. It counts as padded.
pub fn grows(old: u64, new: u64) -> bool {
    let classes = std::iter::successors(Some(padded(0)), |&class| Some(padded(class + 1)));
    let mut sizes = classes.take_while(|&class| class <= 2 * MAX_NAME).map(|it| size(it + SEAL));
    new > old && sizes.find(|&size| size >= old).is_none_or(|padded| new > padded)
}

/// What a namespace's current records take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// How many keys have a record. A delete is a record too.
    pub keys: u64,
    /// The sum of their [`size`]s.
    pub bytes: u64,
}

/// How much room a store has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    /// The disk is down to the store's reserve, so only [essential](Commit::is_essential) commits
    /// can be expected to succeed. Other commits may find it so before this is set.
    pub is_full: bool,
    /// What is free on the disk, apart from the reserve.
    pub free_bytes: u64,
    /// About how much more compaction will free before the disk is full. It is at work on that whenever
    /// less than a quarter of `reserve_size` is free.
    pub garbage_bytes: u64,
    /// How much of the reserve essential commits may take, when it is whole.
    pub reserve_size: u64,
    /// How much of that is left, as of the last commit or later.
    pub reserve_left: u64,
}

impl Space {
    /// The room of a store in memory.
    pub const UNLIMITED: Self = Self {
        is_full: false,
        free_bytes: 1 << 60,
        garbage_bytes: 0,
        reserve_size: 1 << 30,
        reserve_left: 1 << 30,
    };
}

/// Which of a namespace's records a store keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Retain {
    /// Those of this generation and later ones, and every write that has a header. The others stay
    /// readable until the store gets round to dropping them. A lower generation than before changes nothing.
    From(u32),
    /// None, from this commit on, until a [`Retain::From`] starts the namespace afresh.
    Nothing,
}

/// What a replica reads, beyond what its passes do. A read shows a commit only once it is durable and
/// the marker covers it.
///
/// The provided methods are shortcuts, which a store should make cheaper.
pub trait Storage: WriteStore {
    /// Appends the fingerprint of each key's top to `out`: [`Fingerprint::ABSENT`] if it has none, and
    /// [`Fingerprint::NO_ANSWER`] if that is unreadable. A commit may land between any two of the keys.
    fn fingerprints(&self, keys: &[Key], out: &mut Vec<Fingerprint>) {
        let unreadable = self.unreadable_tops();
        out.extend(keys.iter().map(|key| match self.entry(key) {
            _ if unreadable.contains(key) => Fingerprint::NO_ANSWER,
            entry => entry.map_or(Fingerprint::ABSENT, |it| it.fingerprint),
        }));
    }

    /// Like [`WriteStore::try_write`], but it waits for the disk.
    fn write(&self, key: &Key) -> Result<Option<SignedWrite>, Damaged>;

    /// Like [`WriteStore::try_write`], but without the proof, which may lie in another page of the disk.
    fn try_value(&self, key: &Key) -> Result<Poll<Option<Write>>, Damaged> {
        Ok(self.try_write(key)?.map(|found| found.map(|signed| signed.write)))
    }

    /// Like [`WriteStore::try_entries`] for every top of a namespace, but it may leave out those of other slots.
    fn try_slots(
        &self,
        (namespace, _): (Namespace, &SlotSet),
        from: Position,
        limit: usize,
    ) -> Result<Poll<Listing>, Damaged> {
        self.try_entries(&[(namespace, Ballot::ZERO)].into(), from, limit)
    }

    /// The feed's end. Positions only grow, and survive restarts.
    fn feed_end(&self) -> Position;

    /// The [`size`] of the key's top. It needs no read.
    fn size(&self, key: &Key) -> Option<u64>;

    /// What a namespace's tops take. Dropped ones count until the store has swept them out of
    /// its index, which it starts on at once.
    fn usage(&self, namespace: &Namespace) -> Usage;

    /// The same for every namespace that has a top, in order.
    fn usages(&self) -> Vec<(Namespace, Usage)>;

    /// How much room is left. It is cheap, and may be a moment out of date.
    fn space(&self) -> Space;

    /// How many keys its index has.
    fn keys(&self) -> u64 {
        self.usages().iter().map(|(_, usage)| usage.keys).sum()
    }

    /// Every note, as a name and a value. Read once, at start-up.
    fn notes(&self) -> Result<Vec<Note>, Damaged>;
}

/// Changes that become durable together or not at all.
///
/// `keep_only` and `retain` change the store's retention rules, which last across restarts and apply
/// to this commit's records too. A dropped record never returns, even once its rule is lifted, and
/// its space comes back.
#[derive(Clone, Debug, Default)]
pub struct Commit {
    /// Changes to tops, in order. A namespace may occur several times.
    pub updates: Vec<(Namespace, Update)>,
    /// Small named values, to set or to delete, in order. Few are live at once, but they change
    /// often, and one may be as long as a record.
    pub notes: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// If present, records outside these slots are dropped, until a later commit names other slots.
    pub keep_only: Option<SlotSet>,
    /// New rules for namespaces, in order.
    pub retain: Vec<(Namespace, Retain)>,
    /// Whether it may use the space that the store holds in reserve for a full disk.
    pub is_essential: bool,
}

/// A write of either form that borrows its bytes, from a commit or from a block on disk.
#[derive(Clone, Debug)]
pub struct RecordRef<'a> {
    /// The record's key.
    pub key: Key,
    /// Its header, which in a stored record holds only the version.
    pub header: Cow<'a, Header>,
    /// The record's fingerprint.
    pub fingerprint: Fingerprint,
    /// The record's ciphertext.
    pub ciphertext: &'a [u8],
    /// The writer's public key.
    pub signer: &'a [u8; 32],
    /// The writer's signature over the root of the record's batch.
    pub signature: &'a [u8; 64],
    /// Bit `i` is set if sibling `i` is on the left.
    pub sides: u16,
    /// The Merkle path, from the leaf's level upward.
    pub siblings: SmallVec<[&'a [u8; 24]; MAX_DEPTH]>,
}

impl<'a> RecordRef<'a> {
    /// Borrows a write that has a proof of its own.
    pub fn with_proof(
        key: Key,
        header: Cow<'a, Header>,
        fingerprint: Fingerprint,
        ciphertext: &'a [u8],
        proof: &'a Proof,
    ) -> Self {
        Self {
            key,
            header,
            fingerprint,
            ciphertext,
            signer: &proof.signer.0,
            signature: &proof.signature.0,
            sides: proof.path.sides,
            siblings: proof.path.siblings.iter().map(|sibling| &sibling.0).collect(),
        }
    }
}
