use proptest::prelude::*;
use proptest::sample::Index;
use quorate_protocol::crypto::{Digest, HashDomain};
use quorate_protocol::merkle::{MAX_DEPTH, Path, Tree};
use sha2::{Digest as _, Sha256};

fn leaf(index: usize) -> Digest {
    Digest::of(HashDomain::Record, &(index as u64))
}

fn tree(leaves: usize) -> Tree {
    Tree::new((0..leaves).map(leaf).collect())
}

#[test]
fn every_path_leads_to_the_root() {
    for leaves in (1..70).chain([255, 256, 257]) {
        let tree = tree(leaves);
        for index in 0..leaves {
            assert_eq!(tree.path(index).root(leaf(index)), Some(tree.root()));
        }
    }
}

#[test]
fn the_largest_tree_works_and_a_deeper_path_is_malformed() {
    let (tree, last) = (tree(1 << MAX_DEPTH), (1 << MAX_DEPTH) - 1);
    assert_eq!(tree.path(last).root(leaf(last)), Some(tree.root()));
    assert_eq!(Path { sides: 0, siblings: vec![leaf(0); MAX_DEPTH + 1] }.root(leaf(1)), None);
}

proptest! {
    #[test]
    fn a_path_proves_no_other_leaf(leaves in 1..100usize, ours: Index, other in 0..120usize) {
        let (tree, index) = (tree(leaves), ours.index(leaves));
        prop_assert_eq!(tree.path(index).root(leaf(other)) == Some(tree.root()), other == index);
    }

    #[test]
    fn no_edit_of_a_path_keeps_its_root(leaves in 2..100usize, ours: Index, at: Index, bit in 0..16u16) {
        let (tree, index) = (tree(leaves), ours.index(leaves));
        let mut paths = vec![tree.path(index); 4];
        paths[0].sides ^= 1u16 << bit;
        at.get_mut(&mut paths[1].siblings).0[0] ^= 1;
        paths[2].siblings.pop();
        paths[3].siblings.push(leaf(index));
        for path in paths {
            prop_assert_ne!(path.root(leaf(index)), Some(tree.root()));
        }
    }
}

proptest! {
    /// Lengths lie on both sides of each boundary of the padding, and runs on both sides of a full set of lanes.
    #[test]
    fn hashing_side_by_side_changes_no_digest(
        lengths in prop::collection::vec(prop_oneof![0..140usize, 16_000..16_100usize], 1..4),
        picks in prop::collection::vec(any::<(Index, u8)>(), 0..100),
    ) {
        let value = |(length, seed): &(Index, u8)| {
            Vec::from_iter((0..*length.get(&lengths)).map(|at| seed.wrapping_add(at as u8)))
        };
        let values = Vec::from_iter(picks.iter().map(value));
        let mut digests = vec![leaf(0); values.len()];
        Digest::of_all(HashDomain::Facts, &mut digests, |at| &values[at]);
        for (digest, value) in digests.iter().zip(&values) {
            let whole = Sha256::digest(borsh::to_vec(&(HashDomain::Facts as u8, value)).unwrap());
            prop_assert!(whole.starts_with(&digest.0));
        }
    }
}
