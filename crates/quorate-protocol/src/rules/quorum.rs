//! Thresholds in a group of 3f+1. They take members and not counts, so nobody counts twice.

use smallvec::{SmallVec, smallvec};

use crate::formats::votes::Bitmap;
use crate::map::MAX_GROUP;

/// The f of a group: how many of its members may lie.
#[derive(Clone, Copy, Debug)]
pub struct Faults(pub usize);

fn distinct(members: impl IntoIterator<Item = usize>) -> usize {
    let mut seen = [0u64; MAX_GROUP.div_ceil(64)];
    let is_new = |member: &usize| {
        let (word, bit) = (&mut seen[member / 64], 1 << (member % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    };
    members.into_iter().filter(is_new).count()
}

impl Faults {
    /// How many more members these need to be a quorum.
    pub fn shortfall(self, members: impl IntoIterator<Item = usize>) -> usize {
        (2 * self.0 + 1).saturating_sub(distinct(members))
    }

    /// Whether they are 2f+1. Any two such sets share an honest member.
    pub fn is_quorum(self, members: impl IntoIterator<Item = usize>) -> bool {
        self.shortfall(members) == 0
    }

    /// Whether they are f+1, so that one of them is honest.
    pub fn include_honest(self, members: impl IntoIterator<Item = usize>) -> bool {
        distinct(members) > self.0
    }

    /// Whether they are all 3f+1.
    pub fn are_all(self, members: impl IntoIterator<Item = usize>) -> bool {
        distinct(members) > 3 * self.0
    }

    /// The writes of a batch that 2f+1 members have accepted. It takes one bitmap for each member.
    pub fn accepted_by_quorum(self, accepted: impl IntoIterator<Item = Bitmap>) -> Bitmap {
        let accepted = SmallVec::<[Bitmap; 10]>::from_iter(accepted);
        if accepted.len() <= 2 * self.0 {
            return Bitmap::EMPTY;
        }
        named_by(2 * self.0 + 1, accepted)
    }

    /// The writes that f+1 members have named, and so an honest one. It takes one bitmap for each member.
    pub fn named_by_honest(self, named: impl IntoIterator<Item = Bitmap>) -> Bitmap {
        named_by(self.0 + 1, named)
    }

    /// The highest value that f+1 members have reached, and so an honest one.
    pub fn reached_by_honest<T: Ord>(
        self,
        shown: impl IntoIterator<Item = (usize, T)>,
    ) -> Option<T> {
        reached_by(self.0 + 1, shown)
    }

    /// The highest value that 2f+1 members have reached.
    pub fn reached_by_quorum<T: Ord>(
        self,
        shown: impl IntoIterator<Item = (usize, T)>,
    ) -> Option<T> {
        reached_by(2 * self.0 + 1, shown)
    }

    /// The highest value that all 3f+1 members have reached.
    pub fn reached_by_all<T: Ord>(self, shown: impl IntoIterator<Item = (usize, T)>) -> Option<T> {
        reached_by(3 * self.0 + 1, shown)
    }
}

fn named_by(count: usize, bitmaps: impl IntoIterator<Item = Bitmap>) -> Bitmap {
    // Element i has the writes that more than i members have named.
    let mut reached: SmallVec<[Bitmap; 8]> = smallvec![Bitmap::EMPTY; count];
    for bitmap in bitmaps {
        for more in (1..count).rev() {
            reached[more] = reached[more] | reached[more - 1] & bitmap;
        }
        reached[0] = reached[0] | bitmap;
    }
    reached[count - 1]
}

/// Takes pairs of a member and a value. A member counts with its highest.
fn reached_by<T: Ord>(count: usize, shown: impl IntoIterator<Item = (usize, T)>) -> Option<T> {
    let mut shown = SmallVec::<[_; 10]>::from_iter(shown);
    shown.sort_unstable_by(|a, b| b.cmp(a));
    shown.dedup_by_key(|(member, _)| *member);
    let mut values = SmallVec::<[_; 10]>::from_iter(shown.into_iter().map(|(_, value)| value));
    values.sort_unstable();
    values.into_iter().nth_back(count - 1)
}
