use std::collections::BTreeSet;

use proptest::collection::vec;
use proptest::prelude::*;
use quorate_protocol::certificate::{CertificateError, RecordCertificate, Vote};
use quorate_protocol::map::{Map, NodeId};

use crate::samples::{certificate, map, operator, vote};

fn votes(nodes: &[u32]) -> Vec<Vote> {
    nodes.iter().map(|&node| vote(node, 1, &[1; 4])).collect()
}

proptest! {
    #[test]
    fn it_takes_a_quorum_of_distinct_members(faults in 1..4u8, picks in vec(0..100u32, 0..14)) {
        let size = 3 * usize::from(faults) + 1;
        let nodes: Vec<u32> = picks.iter().map(|pick| pick % size as u32).collect();
        let votes = nodes.iter().map(|&node| vote(node, 1, &vec![1; size])).collect();
        let (found, needed) = (BTreeSet::from_iter(nodes).len(), 2 * usize::from(faults) + 1);
        let expected =
            if found < needed { Err(CertificateError::TooFew { found, needed }) } else { Ok(()) };
        prop_assert_eq!(certificate(votes).verify(&map(faults)), expected);
    }

    #[test]
    fn no_voter_may_know_a_later_life_of_another(known in vec(vec(1..3u32, 4), 3)) {
        let votes = (0..3).map(|node| vote(node, 1, &known[node as usize])).collect();
        let current = (0..3).all(|node| known.iter().all(|other| other[node] <= known[node][node]));
        match certificate(votes).verify(&map(1)) {
            Ok(()) => prop_assert!(current),
            Err(CertificateError::Superseded(_)) => prop_assert!(!current),
            Err(other) => prop_assert!(false, "{other}"),
        }
    }
}

#[test]
fn a_repeated_signer_counts_once_and_spoils_nothing() {
    let too_few = CertificateError::TooFew { found: 2, needed: 3 };
    assert_eq!(certificate(votes(&[0, 1, 1])).verify(&map(1)), Err(too_few));
    assert_eq!(certificate(votes(&[0, 1, 1, 2])).verify(&map(1)), Ok(()));
}

#[test]
fn a_member_of_another_group_is_an_outsider() {
    let outsider = CertificateError::Outsider(NodeId(4));
    assert_eq!(certificate(votes(&[0, 1, 4])).verify(&map(1)), Err(outsider));
}

#[test]
fn votes_hold_in_their_own_epoch_only() {
    let next = Map::sign(map(1).draft_next(), &operator()).unwrap();
    let old = certificate(votes(&[0, 1, 2]));
    assert_eq!(old.verify(&next), Err(CertificateError::WrongEpoch { certificate: 1, map: 2 }));
    let relabelled = RecordCertificate { epoch: 2, ..old };
    assert_eq!(relabelled.verify(&next), Err(CertificateError::BadVote(NodeId(0))));
}

#[test]
fn votes_hold_in_their_own_cluster_only() {
    let mut body = map(1).signed().body.clone();
    body.cluster.nonce += 1;
    let other = Map::sign(body, &operator()).unwrap();
    let verdict = certificate(votes(&[0, 1, 2])).verify(&other);
    assert_eq!(verdict, Err(CertificateError::BadVote(NodeId(0))));
}

#[test]
fn a_vote_cannot_be_moved_to_another_server_or_incarnation() {
    let (mut renamed, mut revived) = (votes(&[0, 1, 2]), votes(&[0, 1, 2]));
    renamed[2].node = NodeId(3);
    revived[2].incarnations = [1, 1, 2, 1].into();
    assert_eq!(certificate(renamed).verify(&map(1)), Err(CertificateError::BadVote(NodeId(3))));
    assert_eq!(certificate(revived).verify(&map(1)), Err(CertificateError::BadVote(NodeId(2))));
}

#[test]
fn it_covers_the_key_the_version_and_the_ciphertext() {
    let mut edited = vec![certificate(votes(&[0, 1, 2])); 4];
    edited[0].key.id.0[15] ^= 1;
    edited[1].key.namespace.0[0] ^= 1;
    edited[2].stamp.version.step += 1;
    edited[3].stamp.digest.0[0] ^= 1;
    for certificate in edited {
        assert_eq!(certificate.verify(&map(1)), Err(CertificateError::BadVote(NodeId(0))));
    }
}
