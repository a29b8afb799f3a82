//! Thresholds in a group of 3f+1. They take members and not counts, so nobody counts twice.

/// The f of a group: how many of its members may lie.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Faults(pub(crate) usize);

/// A map's f is one byte.
const MAX_MEMBERS: usize = 3 * u8::MAX as usize + 1;

fn distinct(members: impl IntoIterator<Item = usize>) -> usize {
    let mut seen = [0u64; MAX_MEMBERS.div_ceil(64)];
    let is_new = |member: &usize| {
        let (word, bit) = (&mut seen[member / 64], 1 << (member % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    };
    members.into_iter().filter(is_new).count()
}

impl Faults {
    /// How many more members these need to be a quorum.
    pub(crate) fn shortfall(self, members: impl IntoIterator<Item = usize>) -> usize {
        (2 * self.0 + 1).saturating_sub(distinct(members))
    }

    /// Whether they are 2f+1. Any two such sets share an honest member.
    pub(crate) fn is_quorum(self, members: impl IntoIterator<Item = usize>) -> bool {
        self.shortfall(members) == 0
    }

    /// Whether they are f+1, so that one of them is honest.
    pub(crate) fn include_honest(self, members: impl IntoIterator<Item = usize>) -> bool {
        distinct(members) > self.0
    }
}
