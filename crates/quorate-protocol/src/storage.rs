//! What a replica needs of its disk.

mod held;
pub mod writes;

use std::borrow::Cow;
use std::task::Poll;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use smallvec::SmallVec;

pub use held::Held;

use self::writes::Update;
use crate::envelope::padded;
use crate::formats::write::Header;
use crate::map::SlotSet;
use crate::merkle::MAX_DEPTH;
use crate::record::{Fingerprint, Height, Key, MAX_NAME, Namespace, Proof, Record, Version};

/// A place in a store's change feed. The feed starts at 0.
pub type Position = u64;

/// A note's name and value.
pub type Note = (Vec<u8>, Vec<u8>);

/// A read failed its checksum, or the disk failed. It never stands for "absent".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damaged {
    /// This key's current record is [unreadable](Storage::unreadable). Other keys are unharmed.
    #[error("a record is unreadable")]
    Record(Key),
    /// The store can't tell what it has lost.
    #[error("the store is damaged: {0}")]
    Store(String),
    /// The disk gave an error in place of bytes that are not one record's. They may be intact, so
    /// nothing counts as lost, but the store must be opened again.
    #[error("the disk can't read the store: {0}")]
    Unread(String),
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
pub fn size(ciphertext: usize) -> u64 {
    let bytes = ciphertext as u64 + OVERHEAD;
    bytes.next_multiple_of(1 << (bytes.ilog2() - 5).max(4))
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
    /// How much of the reserve essential commits may take, when it is whole.
    pub reserve_size: u64,
    /// How much of that is left, as of the last commit or later.
    pub reserve_left: u64,
}

impl Space {
    /// The room of a store in memory.
    pub const UNLIMITED: Self =
        Self { is_full: false, free_bytes: 1 << 60, reserve_size: 1 << 30, reserve_left: 1 << 30 };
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

/// A stretch of the change feed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedPage {
    /// Every record in the stretch that is still its key's current one. Superseded ones may be
    /// listed too, but each costs a follower that missed it a needless fetch.
    pub entries: Vec<(Key, Fingerprint)>,
    /// Where the next page starts.
    pub next: Position,
    /// The feed's end. `next` equals it only if, at some moment during the call, every current
    /// record lay before `next`.
    pub end: Position,
}

/// Reads of a store. They show a commit only once it is durable and the marker covers it.
///
/// The feed lists records in the order written. Overwriting or moving a record puts it at the end
/// again. Positions only grow, and survive restarts.
pub trait Storage {
    /// The fingerprint of the current record. Most reads need no more.
    fn fingerprint(&self, key: &Key) -> Result<Option<Fingerprint>, Damaged>;

    /// Appends the fingerprint of each of `keys` to `out`. It costs less than a call for each, and
    /// needs no [`Storage::prefetch`]. A commit may land between any two of the keys.
    fn fingerprints(
        &self,
        keys: &[Key],
        out: &mut Vec<Option<Fingerprint>>,
    ) -> Result<(), Damaged> {
        for key in keys {
            let found = Damaged::tolerate(self.fingerprint(key))?;
            out.push(found.unwrap_or(Some(Fingerprint::NO_ANSWER)));
        }
        Ok(())
    }

    /// The current record.
    fn record(&self, key: &Key) -> Result<Option<Record>, Damaged>;

    /// The same, unless that would wait for the disk. The store then fetches it in the background,
    /// and a later call may find it. Nothing says when, and only [`Storage::record`] is sure to.
    fn try_record(&self, key: &Key) -> Result<Poll<Option<Record>>, Damaged> {
        self.record(key).map(Poll::Ready)
    }

    /// Appends to `out` the records of the first few `keys`, and perhaps none. It stops before one
    /// that would wait for the disk, and then fetches later ones in the background too. It fails with
    /// [`Damaged::Record`] only for the first key. It costs least for keys in the feed's order.
    fn try_records(&self, keys: &[Key], out: &mut Vec<Option<Record>>) -> Result<(), Damaged> {
        if let Some(Poll::Ready(record)) =
            keys.first().map(|key| self.try_record(key)).transpose()?
        {
            out.push(record);
        }
        Ok(())
    }

    /// Like [`Storage::try_record`], for a reader that wants only the version and the ciphertext.
    fn try_value(&self, key: &Key) -> Result<Poll<Option<(Version, Bytes)>>, Damaged> {
        let value = |record: Record| (record.version, record.ciphertext);
        Ok(self.try_record(key)?.map(|record| record.map(value)))
    }

    /// A shortcut past [`Storage::record`]: true only if the key is absent or its record is
    /// strictly lower than `height`. False is always allowed.
    fn is_surely_below(&self, key: &Key, height: Height) -> bool;

    /// Appends [`Storage::is_surely_below`] of each key and height to `out`. It costs less than a
    /// call for each.
    fn are_surely_below(&self, heights: &[(Key, Height)], out: &mut Vec<bool>) {
        out.extend(heights.iter().map(|(key, height)| self.is_surely_below(key, *height)));
    }

    /// A hint that these keys are about to be looked up.
    fn prefetch(&self, _keys: &[Key]) {}

    /// Lists the feed from `from`, looking at about `limit` records. It always makes progress.
    fn feed(&self, from: Position, limit: usize) -> Result<FeedPage, Damaged>;

    /// The same, unless that would wait for the disk. It acts like [`Storage::try_record`].
    fn try_feed(&self, from: Position, limit: usize) -> Result<Poll<FeedPage>, Damaged> {
        self.feed(from, limit).map(Poll::Ready)
    }

    /// A place to go on from, for a reader of the feed that wants only one namespace. No current
    /// record of it lies between `from` and there. It needs no read, and `from` is always allowed.
    fn skip_to(&self, _namespace: &Namespace, from: Position) -> Position {
        from
    }

    /// Like [`Storage::try_feed`], but it may leave out other namespaces' records, and then look at a
    /// far longer stretch.
    fn try_list(
        &self,
        _namespace: &Namespace,
        from: Position,
        limit: usize,
    ) -> Result<Poll<FeedPage>, Damaged> {
        self.try_feed(from, limit)
    }

    /// The feed's end.
    fn feed_end(&self) -> Position;

    /// The [`size`] of the current record. It needs no read.
    fn size(&self, key: &Key) -> Option<u64>;

    /// What a namespace's records take. Dropped records count until the store has swept them out of
    /// its index, which it starts on at once.
    fn usage(&self, namespace: &Namespace) -> Usage;

    /// The same for every namespace that has a record, in order.
    fn usages(&self) -> Vec<(Namespace, Usage)>;

    /// How much room is left. It is cheap, and may be a moment out of date.
    fn space(&self) -> Space;

    /// The keys whose current records have been found damaged, in order, with those records'
    /// fingerprints. It is cheap while there are none. A restart forgets them until they are read.
    ///
    /// Every read of such a key fails with [`Damaged::Record`], except that [`Storage::fingerprints`]
    /// gives [`Fingerprint::NO_ANSWER`]. The feed, sizes and [`Storage::is_surely_below`] still go by
    /// the record. That lasts until a commit replaces or discards it, or a retention rule drops it.
    /// It also ends if the disk [gave an error](Storage::may_be_intact), and a later read succeeds.
    fn unreadable(&self) -> Vec<(Key, Fingerprint)> {
        Vec::new()
    }

    /// Whether the key's record is unreadable because the disk gave an error, and not because its
    /// bytes are wrong. Such an error may pass.
    fn may_be_intact(&self, _key: &Key) -> bool {
        false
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
    /// Those of these keys that are still [unreadable](Storage::unreadable) become absent, before
    /// `records` are stored. A restart may bring back the discarded record, or an older one.
    pub discard: Vec<Key>,
    /// Each replaces its key's current record, and is higher, or the same if that is unreadable.
    /// No key occurs twice.
    /// Records of one writer's batch are mostly adjacent.
    pub records: Vec<Held>,
    /// Changes to tops, in order. They take effect after `records`.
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

impl Commit {
    /// Its records, in the order in which a store writes them.
    pub fn record_refs(&self) -> impl Iterator<Item = RecordRef<'_>> {
        self.records.iter().map(Held::as_ref)
    }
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
    /// Borrows `record`, which has this `fingerprint`.
    pub fn new(record: &'a Record, fingerprint: Fingerprint) -> Self {
        let Record { key, version, ciphertext, proof } = record;
        Self::with_proof(
            *key,
            Cow::Owned(Header::of_record(*version)),
            fingerprint,
            ciphertext,
            proof,
        )
    }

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
