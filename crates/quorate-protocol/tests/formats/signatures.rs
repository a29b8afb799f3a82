use std::collections::BTreeSet;

use proptest::collection::vec;
use proptest::prelude::*;
use quorate_protocol::credential::Role;
use quorate_protocol::crypto::{Claim, Digest, PublicKey, Signature, encode};
use quorate_protocol::formats::batch::{BatchRoot, SignedWrite};
use quorate_protocol::record::Record;
use quorate_protocol::verifier::Verifier;
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;

use crate::samples::{self, cluster, credential, proposal, record, server};

/// Points of order 1, 2, 4 and 8, and two encodings that are not canonical. Verifiers that follow
/// no one set of rules disagree on signatures made of these.
const SMALL_ORDER: [&str; 6] = [
    "0100000000000000000000000000000000000000000000000000000000000000",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "0000000000000000000000000000000000000000000000000000000000000080",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    "0100000000000000000000000000000000000000000000000000000000000080",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

/// A claim, and whether it should hold.
fn claim() -> impl Strategy<Value = (Claim, bool)> {
    let about = |key: PublicKey, signature| {
        Claim::new(&cluster(), &key, &BatchRoot(Digest([3; 24])), &signature)
    };
    let genuine = |signer| server(signer).sign(&cluster(), &BatchRoot(Digest([3; 24])));
    prop_oneof![
        6 => (0..3u32).prop_map(move |by| (about(server(by).public(), genuine(by)), true)),
        1 => (0..512usize).prop_map(move |bit| {
            let mut signature = genuine(0);
            signature.0[bit / 8] ^= 1 << (bit % 8);
            (about(server(0).public(), signature), false)
        }),
        1 => any::<[u8; 32]>().prop_map(move |key| (about(PublicKey(key), genuine(0)), false)),
        3 => (0..6usize, 0..6usize).prop_map(move |(key, point)| {
            let signature: Signature = format!("{:0<128}", SMALL_ORDER[point]).parse().unwrap();
            (about(SMALL_ORDER[key].parse().unwrap(), signature), true)
        }),
    ]
}

proptest! {
    #[test]
    fn batch_and_single_verification_agree(cases in vec(claim(), 0..8), seed: u64) {
        let (claims, expected): (Vec<Claim>, Vec<bool>) = cases.into_iter().unzip();
        let singly: Vec<bool> = claims.iter().cloned().map(Claim::holds).collect();
        prop_assert_eq!(&singly, &expected);
        prop_assert_eq!(Claim::check_all(claims, &mut ChaCha8Rng::seed_from_u64(seed)), expected);
    }
}

fn verifier(role: Role) -> Verifier {
    let mut verifier = Verifier::new(cluster(), 0);
    verifier.learn_writer(&credential(role));
    verifier
}

fn accepts(verifier: &mut Verifier, record: Record) -> bool {
    verifier.signed(record.key.namespace, record.stamp().leaf(&record.key), &record.proof)
}

/// Each value that differs from `value` in one byte of its encoding.
fn neighbours<T: borsh::BorshSerialize + borsh::BorshDeserialize>(value: &T) -> Vec<T> {
    let edit = |place: usize| {
        let mut bytes = encode(value);
        bytes[place] ^= 1;
        borsh::from_slice(&bytes).ok()
    };
    (0..encode(value).len()).filter_map(edit).collect()
}

#[test]
fn every_byte_of_a_record_is_covered_even_once_its_root_is_cached() {
    let mut verifier = verifier(Role::Writer);
    assert!(accepts(&mut verifier, record()));
    for edited in neighbours(&record()) {
        assert!(!accepts(&mut verifier, edited.clone()), "{edited:?}");
        assert!(SignedWrite::from(edited.clone()).verify(&cluster(), edited.key).is_none());
    }
}

#[test]
fn every_byte_of_a_write_is_covered() {
    let write = samples::write().signed();
    assert!(write.clone().verify(&cluster(), samples::KEY).is_some());
    for edited in neighbours(&write) {
        assert!(edited.clone().verify(&cluster(), samples::KEY).is_none(), "{edited:?}");
    }
}

#[test]
fn every_byte_of_a_fact_is_covered() {
    let (mut verifier, map) = (verifier(Role::Writer), samples::map(1));
    for fact in samples::facts() {
        assert!(verifier.fact(&map, &fact));
        for edited in neighbours(&fact) {
            assert!(!verifier.fact(&map, &edited), "{edited:?}");
        }
    }
}

#[test]
fn a_proposal_does_not_pass_as_a_record() {
    assert!(!accepts(&mut verifier(Role::Writer), proposal()));
    assert!(SignedWrite::from(proposal()).verify(&cluster(), samples::KEY).is_none());
}

#[test]
fn a_reader_signs_nothing() {
    assert!(!accepts(&mut verifier(Role::Reader), record()));
}

#[test]
fn each_kind_of_statement_has_its_own_domain() {
    let statements = samples::statements();
    let domains: BTreeSet<_> = statements.iter().map(|(domain, _)| domain).collect();
    assert_eq!(domains.len(), statements.len());
}
