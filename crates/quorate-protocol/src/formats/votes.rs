//! What a replica signs for the writes of a batch that it has accepted.
//!
//! It signs the root of a Merkle tree over just those writes. If it accepted them all, that is the
//! batch's own tree. So no path leads from a refused write to a vote.

use std::borrow::Borrow;
use std::ops::{BitAnd, BitOr, Sub};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::certificate::VoteSet;
use crate::bounded;
use crate::certificate::{MAX_VOTES, Vote};
use crate::crypto::{Digest, HashDomain};
use crate::formats::batch::MAX_ITEMS;
use crate::map::Epoch;
use crate::merkle::{Path, Tree};

/// A set of a batch's writes, by index.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Bitmap([u64; MAX_ITEMS / 64]);

impl Bitmap {
    /// The set with no write.
    pub const EMPTY: Self = Self([0; MAX_ITEMS / 64]);

    /// Every write of a batch of this length.
    #[inline]
    pub fn all(length: usize) -> Self {
        let word = |word: usize| match length.saturating_sub(word * 64) {
            bits @ ..64 => (1 << bits) - 1,
            _ => u64::MAX,
        };
        Self(std::array::from_fn(word))
    }

    /// Those of the first `length` that are wanted. It does not branch on that, so trips to memory overlap.
    #[inline]
    pub fn from_fn(length: usize, is_wanted: impl Fn(usize) -> bool) -> Self {
        Self(std::array::from_fn(|word| {
            let indexes = word * 64..length.min(word * 64 + 64);
            indexes.fold(0, |bits, index| bits | u64::from(is_wanted(index)) << (index % 64))
        }))
    }

    /// Adds the write at `index`, which is below [`MAX_ITEMS`].
    #[inline]
    pub fn insert(&mut self, index: usize) {
        self.0[index / 64] |= 1 << (index % 64);
    }

    /// Whether the write at `index` is a member.
    #[inline]
    pub fn contains(&self, index: usize) -> bool {
        self.0.get(index / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    /// Whether it has no member.
    #[inline]
    pub fn is_empty(&self) -> bool {
        *self == Self::EMPTY
    }

    /// How many members it has.
    #[inline]
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Its members, in order.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        let (mut words, mut word) = (self.0, 0);
        std::iter::from_fn(move || {
            while *words.get(word)? == 0 {
                word += 1;
            }
            let bit = words[word].trailing_zeros() as usize;
            words[word] &= words[word] - 1;
            Some(word * 64 + bit)
        })
    }

    /// Splits it into sets of one to 64 members, in order.
    pub fn chunks(self) -> impl Iterator<Item = Self> {
        let only =
            move |at| Self(std::array::from_fn(|word| if word == at { self.0[at] } else { 0 }));
        (0..self.0.len()).filter(move |at| self.0[*at] != 0).map(only)
    }

    #[inline]
    fn combine(self, other: Self, words: impl Fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|word| words(self.0[word], other.0[word])))
    }
}

impl FromIterator<usize> for Bitmap {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        let mut set = Self::EMPTY;
        indexes.into_iter().for_each(|index| set.insert(index));
        set
    }
}

impl BitOr for Bitmap {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        self.combine(other, |a, b| a | b)
    }
}

impl BitAnd for Bitmap {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        self.combine(other, |a, b| a & b)
    }
}

impl Sub for Bitmap {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        self.combine(other, |a, b| a & !b)
    }
}

/// What stands for the accepted writes under `root` in a replica's
/// [`VoteTree`](crate::certificate::VoteTree). It has its own domain, since a vote of an earlier
/// release meant only "this or a higher record".
pub fn acceptance(root: &Digest) -> Digest {
    Digest::of(HashDomain::Accepted, root)
}

/// The tree over the writes of a batch that one vote accepts.
#[derive(Debug)]
pub struct AcceptedTree<B> {
    batch: B,
    accepted: Bitmap,
    /// Present unless the vote accepts the whole batch.
    subset: Option<Tree>,
}

impl<B: Borrow<Tree>> AcceptedTree<B> {
    /// Takes the batch's tree. Returns `None` if `accepted` is empty, or names a write that the batch lacks.
    pub fn new(batch: B, accepted: Bitmap) -> Option<Self> {
        let all = Bitmap::all(batch.borrow().width());
        (!accepted.is_empty() && (accepted - all).is_empty()).then(|| {
            let subset =
                || Tree::new(accepted.iter().map(|index| batch.borrow().leaf(index)).collect());
            Self { subset: (accepted != all).then(subset), batch, accepted }
        })
    }

    fn tree(&self) -> &Tree {
        self.subset.as_ref().unwrap_or(self.batch.borrow())
    }

    /// What the vote is cast for: the [`acceptance`] of this tree's root.
    pub fn subject(&self) -> Digest {
        acceptance(&self.tree().root())
    }

    /// The path to this tree's root from the batch's write at `index`, if the vote accepts it.
    pub fn path(&self, index: usize) -> Option<Path> {
        let place = || (self.accepted & Bitmap::all(index)).len();
        self.accepted.contains(index).then(|| self.tree().path(place()))
    }
}

/// Votes for one batch. A member may cast several, if some of the writes had to wait.
///
/// A writer forwards them to a replica that asks. They are then both the evidence that it shows to
/// the key's other clients, and receipts that no member can withhold.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchVotes {
    /// The batch's root.
    pub root: Digest,
    /// The epoch of the votes.
    pub epoch: Epoch,
    /// Each vote, with the writes that it accepts.
    #[borsh(deserialize_with = "bounded::list::<MAX_VOTES, _>")]
    pub votes: Vec<(Bitmap, Vote)>,
}

impl BatchVotes {
    /// For each write of the batch with this tree that `wanted` has, the votes that accept it. Nothing
    /// is verified. Writes with the same voters share their votes.
    pub fn by_write(&self, batch: &Tree, wanted: Bitmap) -> Vec<(usize, Vec<VoteSet>)> {
        let sets = self.sets(batch, wanted);
        wanted.iter().map(|index| (index, sets.of(index))).collect()
    }

    /// The same, before any write's paths are worked out.
    pub fn sets<B: Borrow<Tree> + Clone>(&self, batch: B, wanted: Bitmap) -> VoteSets<B> {
        let mut bitmaps: Vec<Bitmap> = self.votes.iter().map(|(accepted, _)| *accepted).collect();
        bitmaps.sort_unstable();
        bitmaps.dedup();
        bitmaps.retain(|accepted| !(*accepted & wanted).is_empty());
        let set = |accepted| {
            let alike = self.votes.iter().filter(|(other, _)| *other == accepted);
            Some((
                AcceptedTree::new(batch.clone(), accepted)?,
                alike.map(|(_, vote)| vote.clone()).collect(),
            ))
        };
        VoteSets(bitmaps.into_iter().filter_map(set).collect())
    }
}

/// A batch's votes, sorted by the writes that they accept.
#[derive(Debug)]
pub struct VoteSets<B>(Vec<(AcceptedTree<B>, Arc<[Vote]>)>);

impl<B: Borrow<Tree>> VoteSets<B> {
    /// The votes that accept the write at `index`.
    pub fn of(&self, index: usize) -> Vec<VoteSet> {
        let set = |(tree, votes): &(AcceptedTree<B>, Arc<[Vote]>)| {
            Some(VoteSet { path: tree.path(index)?, votes: votes.clone() })
        };
        self.0.iter().filter_map(set).collect()
    }
}
