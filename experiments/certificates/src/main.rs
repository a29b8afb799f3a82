//! Compares certificates of seven votes: batched Ed25519 against BLS aggregation.
//!
//! From this directory: `taskset -c 3 cargo run --release`. See journal/certificates.md.

use std::hint::black_box;

use blst::BLST_ERROR::BLST_SUCCESS;
use cpu_time::ProcessTime;
use quorate_protocol::certificate::VoteRoot;
use quorate_protocol::crypto::{Claim, Cluster, Digest, SecretKey, Statement};
use rand::RngExt;

const VOTES: usize = 7;
const ROUNDS: usize = 15;
const CALLS: u32 = 50;

/// Prints the least and the median CPU time of a call, over several rounds.
fn time<T>(what: &str, mut call: impl FnMut() -> T) {
    let mut round = |_| {
        let began = ProcessTime::now();
        (0..CALLS).for_each(|_| drop(black_box(call())));
        (began.elapsed() / CALLS).as_secs_f64() * 1e6
    };
    let mut micros: Vec<f64> = (0..ROUNDS).map(&mut round).collect();
    micros.sort_by(f64::total_cmp);
    println!("  {what:<44}{:>9.1}{:>9.1}", micros[0], micros[ROUNDS / 2]);
}

fn ed25519(cluster: &Cluster, roots: &[VoteRoot]) {
    let rng = &mut rand::rng();
    let keys: Vec<_> = roots.iter().map(|_| SecretKey::generate(rng)).collect();
    let sign = |(key, root): (&SecretKey, _)| (key.public(), key.sign(cluster, root));
    let votes: Vec<_> = keys.iter().zip(roots).map(sign).collect();
    let claims = |roots: &[VoteRoot]| -> Vec<Claim> {
        let pairs = votes.iter().zip(roots);
        pairs.map(|((key, signature), root)| Claim::new(cluster, key, root, signature)).collect()
    };
    assert!(Claim::check_all(claims(&[roots[0]; VOTES]), rng).contains(&false));

    println!("Ed25519: {} B of signatures", VOTES * votes[0].1.0.len());
    time("sign", || keys[0].sign(cluster, &roots[0]));
    time("verify one by one", || assert!(claims(roots).into_iter().all(Claim::holds)));
    time("verify as a batch", || assert!(!Claim::check_all(claims(roots), rng).contains(&false)));
}

/// blst has a module for each choice of the group that holds signatures, and no trait over them.
macro_rules! bls {
    ($variant:ident, $group:literal, $messages:expr) => {{
        use blst::$variant::{AggregateSignature, SecretKey, Signature};

        let suite = concat!("BLS_SIG_BLS12381", $group, "_XMD:SHA-256_SSWU_RO_POP_").as_bytes();
        let messages: &[&[u8]] = $messages;
        let generate = |_| SecretKey::key_gen(&rand::rng().random::<[u8; 32]>(), &[]).unwrap();
        let keys: Vec<_> = (0..VOTES).map(generate).collect();
        let public: Vec<_> = keys.iter().map(SecretKey::sk_to_pk).collect();
        let public: Vec<_> = public.iter().collect();
        let sign = |key: &SecretKey, message| key.sign(message, suite, &[]).compress();
        let distinct: Vec<_> = keys.iter().zip(messages).map(|(k, m)| sign(k, m)).collect();
        let common: Vec<_> = keys.iter().map(|key| sign(key, messages[0])).collect();
        // Only the sum is checked for its subgroup, and keys are taken as checked: the best case.
        let aggregate = |votes: &[_]| {
            let parse = |bytes: &[u8; _]| Signature::uncompress(bytes).unwrap();
            let votes: Vec<_> = votes.iter().map(parse).collect();
            let votes: Vec<_> = votes.iter().collect();
            AggregateSignature::aggregate(&votes, false).unwrap().to_signature()
        };
        let (of_distinct, of_common) = (aggregate(&distinct), aggregate(&common));
        let verify = |sum: &Signature| sum.aggregate_verify(true, messages, suite, &public, false);
        assert_ne!(verify(&of_common), BLST_SUCCESS);

        println!("BLS, signatures in {}: {} B of signature", $group, of_distinct.compress().len());
        time("sign", || sign(&keys[0], messages[0]));
        time("parse and aggregate", || aggregate(&distinct));
        time("verify, each vote over its own root", || {
            assert_eq!(verify(&of_distinct), BLST_SUCCESS)
        });
        time("verify, all votes over one message", || {
            let result = of_common.fast_aggregate_verify(true, messages[0], suite, &public);
            assert_eq!(result, BLST_SUCCESS);
        });
    }};
}

fn main() {
    let rng = &mut rand::rng();
    let cluster = Cluster { operator: SecretKey::generate(rng).public(), nonce: rng.random() };
    let root = |_| VoteRoot { epoch: 1, incarnations: &[1; 10], root: Digest(rng.random()) };
    let roots: Vec<_> = (0..VOTES).map(root).collect();
    let messages: Vec<_> = roots.iter().map(|root| root.message(&cluster)).collect();
    let messages: Vec<_> = messages.iter().map(Vec::as_slice).collect();

    println!("{:<46}{:>9}{:>9}", format!("{VOTES} votes, in µs of CPU"), "least", "median");
    ed25519(&cluster, &roots);
    bls!(min_sig, "G1", &messages);
    bls!(min_pk, "G2", &messages);
}
