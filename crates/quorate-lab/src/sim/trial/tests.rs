use clap::Parser;

use super::*;

const NEAR: &str = "--keys 5000 --rate 3000";

fn trial(flags: &str, attack: &str) -> Tally {
    let line = format!("trial --duration 2 {flags}");
    Args::parse_from(line.split(' ')).trial(attack).unwrap()
}

/// The share of reads that took more than one round.
fn reread(tally: &Tally) -> f64 {
    1.0 - tally.read_rounds[0] as f64 / tally.read_rounds.iter().sum::<u64>() as f64
}

#[test]
fn from_afar_flapping_liars_cost_no_round_trip() {
    let tally = trial("--keys 5000 --rate 2000 --rtt 65", "flapping");
    // Over one put in a hundred waits for a ceiling or a rival, with or without liars.
    for (kind, rounds, most) in [("get", 1, 1), ("put", 3, 4)] {
        let p95 = tally.quantile(kind, false, 0.95);
        assert!((rounds * 65 * MILLISECOND..rounds * 70 * MILLISECOND).contains(&p95), "{p95}");
        let p99 = tally.quantile(kind, false, 0.99);
        assert!(p99 < most * 75 * MILLISECOND, "{p99}");
    }
}

#[test]
fn from_afar_a_read_that_races_a_write_takes_one_round() {
    let tally = trial("--rate 4000 --rtt 20 --keys 20", "none");
    assert!(reread(&tally) < 0.01, "{:?}", tally.read_rounds);
}

#[test]
fn nearby_slow_liars_are_passed_over_and_cost_few_requests() {
    let (calm, attacked) = (trial(NEAR, "none"), trial(NEAR, "slow"));
    assert!(attacked.quantile("get", false, 0.99) < 5 * MILLISECOND);
    let asks = |tally: &Tally| tally.each(tally.requests);
    assert!(asks(&calm) < 11.4, "{}", calm.row(2));
    let busy = trial("--keys 5000 --rate 20000", "none");
    assert!(asks(&busy) < 8.0, "{}", busy.row(2));
    assert!(asks(&attacked) < 1.05 * asks(&calm), "{}\n{}", attacked.row(2), calm.row(2));
}

#[test]
fn replicas_that_queue_for_their_cores_are_not_asked_for_more() {
    let uniform = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/get-uniform.toml");
    let mut args = Args::parse_from(format!("trial --duration 2 {NEAR} --run-queue 8").split(' '));
    args.workload = Some(uniform.into());
    let tally = args.trial("none").unwrap();
    assert!(reread(&tally) < 0.05, "{:?}", tally.read_rounds);
}

#[test]
fn false_votes_seldom_spoil_a_batch_verification() {
    let (calm, attacked) = (trial(NEAR, "none"), trial(NEAR, "bad-signatures"));
    assert!(attacked.each(attacked.signatures) < 1.05 * calm.each(calm.signatures));
}

#[test]
fn liars_that_keep_values_back_are_soon_not_asked_for_them() {
    let tally = trial("--keys 5000 --rate 2000 --rtt 20", "withheld-values");
    assert!(reread(&tally) < 0.02, "{:?}", tally.read_rounds);
}
