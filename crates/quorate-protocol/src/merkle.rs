//! Merkle trees, which let one signature cover a batch.
//!
//! Leaves and inner nodes are hashed under different domains. A node without a sibling moves up a
//! level unchanged.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bounded;
use crate::crypto::{Digest, HashDomain};

/// The most siblings that a path may have.
pub const MAX_DEPTH: usize = 16;
const NODE: HashDomain = HashDomain::MerkleNode;

/// A tree over one or more leaves.
#[derive(Debug)]
pub struct Tree {
    /// The leaves, then each level above them.
    nodes: Vec<Digest>,
    leaves: usize,
}

/// The way from a leaf to its root.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Path {
    /// Bit `i` is set if sibling `i` is on the left.
    pub sides: u16,
    /// From the leaf's level upward.
    #[borsh(deserialize_with = "bounded::list::<MAX_DEPTH, _>")]
    pub siblings: Vec<Digest>,
}

#[inline]
fn join(left: &Digest, right: &Digest) -> Digest {
    Digest::of(NODE, &(left, right))
}

impl Tree {
    /// Builds the tree.
    ///
    /// # Panics
    /// If there are no leaves, or more than 2 to the power [`MAX_DEPTH`].
    pub fn new(leaves: Vec<Digest>) -> Self {
        assert!((1..=1 << MAX_DEPTH).contains(&leaves.len()));
        let mut tree = Self { leaves: leaves.len(), nodes: leaves };
        tree.nodes.reserve(tree.leaves + MAX_DEPTH);
        let mut start = 0;
        while tree.nodes.len() - start > 1 {
            let end = tree.nodes.len();
            let (pairs, lone) = ((end - start) / 2, tree.nodes[end - 1]);
            tree.nodes.resize(end + (end - start).div_ceil(2), lone);
            let (below, level) = tree.nodes[start..].split_at_mut(end - start);
            Digest::of_all(NODE, &mut level[..pairs], |at| (&below[2 * at], &below[2 * at + 1]));
            start = end;
        }
        tree
    }

    /// The same, with one allocation.
    pub fn over(leaves: impl ExactSizeIterator<Item = Digest>) -> Self {
        let mut nodes = Vec::with_capacity(2 * leaves.len() + MAX_DEPTH);
        nodes.extend(leaves);
        Self::new(nodes)
    }

    /// The root.
    pub fn root(&self) -> Digest {
        self.nodes[self.nodes.len() - 1]
    }

    /// How many leaves it has.
    pub fn width(&self) -> usize {
        self.leaves
    }

    /// The leaf at `index`.
    pub fn leaf(&self, index: usize) -> Digest {
        self.nodes[index]
    }

    /// The path of the leaf at `index`.
    pub fn path(&self, index: usize) -> Path {
        let mut siblings = Vec::with_capacity(self.leaves.next_power_of_two().ilog2() as usize);
        Path { sides: self.climb(index, |sibling| siblings.push(*sibling)), siblings }
    }

    /// Visits the [`Path::siblings`] of the leaf at `index`, and returns its [`Path::sides`].
    pub fn climb<'a>(&'a self, mut index: usize, mut visit: impl FnMut(&'a Digest)) -> u16 {
        let (mut start, mut width) = (0, self.leaves);
        let (mut sides, mut depth) = (0, 0);
        while width > 1 {
            if index ^ 1 < width {
                (sides, depth) = (sides | (index as u16 & 1) << depth, depth + 1);
                visit(&self.nodes[start + (index ^ 1)]);
            }
            (start, width, index) = (start + width, width.div_ceil(2), index / 2);
        }
        sides
    }
}

impl Path {
    /// The root that this path leads to from `leaf`, or `None` if the path is malformed.
    pub fn root(&self, leaf: Digest) -> Option<Digest> {
        self.climb(leaf, |_, left, right| join(left, right))
    }

    fn climb(
        &self,
        leaf: Digest,
        mut join: impl FnMut(usize, &Digest, &Digest) -> Digest,
    ) -> Option<Digest> {
        let depth = self.siblings.len();
        if depth > MAX_DEPTH || u32::from(self.sides) >> depth != 0 {
            return None;
        }
        Some(self.siblings.iter().enumerate().fold(leaf, |node, (level, sibling)| {
            if self.sides >> level & 1 == 1 {
                join(level, sibling, &node)
            } else {
                join(level, &node, sibling)
            }
        }))
    }
}

/// Remembers the last two nodes that it has joined on each level, and their parent. Neighbouring leaves then take
/// about one hash each.
#[derive(Default)]
pub struct RootFinder([Option<[Digest; 3]>; MAX_DEPTH]);

impl RootFinder {
    /// What [`Path::root`] gives.
    pub fn root(&mut self, path: &Path, leaf: Digest) -> Option<Digest> {
        path.climb(leaf, |level, left, right| {
            let last = &mut self.0[level];
            last.take_if(|it| (&it[0], &it[1]) != (left, right));
            last.get_or_insert_with(|| [*left, *right, join(left, right)])[2]
        })
    }
}
