use clap::Parser;

use super::*;

const NEAR: &str = "--keys 5000 --rate 3000";

fn trial(flags: &str, attack: &str) -> Tally {
    let line = format!("trial --duration 2 {flags}");
    Args::parse_from(line.split(' ')).trial(attack).unwrap()
}

/// The requests for each operation.
fn asks(tally: &Tally) -> f64 {
    tally.each(tally.requests)
}

/// The share of reads that took more than one round.
fn reread(tally: &Tally) -> f64 {
    1.0 - tally.read_rounds[0] as f64 / tally.read_rounds.iter().sum::<u64>() as f64
}

/// Of the puts, 95% must take `rounds` round trips, and 99% at most `most`.
fn check_round_trips(rounds: u64, most: u64) {
    let tally = trial("--keys 5000 --rate 2000 --rtt 65", "flapping");
    for (kind, rounds, most) in [("get", 1, 1), ("put", rounds, most)] {
        let (p95, usual) = (tally.quantile(kind, false, 0.95), rounds * 65..rounds * 70);
        assert!(usual.contains(&(p95 / MILLISECOND)), "a {kind}'s p95 is {p95}");
        let p99 = tally.quantile(kind, false, 0.99);
        assert!(p99 < most * 75 * MILLISECOND, "a {kind}'s p99 is {p99}");
    }
}

/// Over one put in a hundred waits for a ceiling or a rival, with or without liars.
#[test]
fn from_afar_flapping_liars_cost_no_round_trip() {
    check_round_trips(2, 3);
}

#[test]
#[should_panic(expected = "a put's p99")]
fn known_issue_a_put_that_meets_another_takes_more_than_two_round_trips() {
    check_round_trips(2, 2);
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
    assert!(asks(&calm) < 11.4, "{}", calm.row(2));
    let busy = trial("--keys 5000 --rate 20000", "none");
    assert!(asks(&busy) < 7.0, "{}", busy.row(2));
    assert!(asks(&attacked) < 11.06, "{}", attacked.row(2));
    // The calm figure differs by 2% between seeds, so the share is of three.
    let [calm, attacked] = [(calm, "none"), (attacked, "slow")].map(|(first, attack)| {
        let others = [1, 2].map(|seed| asks(&trial(&format!("{NEAR} --seed {seed}"), attack)));
        asks(&first) + others[0] + others[1]
    });
    assert!(attacked < 1.05 * calm, "{attacked} against {calm}");
}

#[test]
#[should_panic(expected = "too many requests")]
fn known_issue_an_operation_takes_more_requests_than_with_puts_that_take_no_turns() {
    assert!(asks(&trial(NEAR, "none")) < 10.0, "too many requests");
}

#[test]
fn a_busy_client_sends_few_batches_and_its_gets_wait_little() {
    let tally = trial("--keys 5000 --rate 6000 --clients 1", "none");
    assert!(asks(&tally) < 3.0 && tally.each(tally.signatures) < 0.25, "{}", tally.row(2));
    assert!(tally.quantile("get", false, 0.95) < 6 * MILLISECOND, "{}", tally.row(2));
}

#[test]
fn callers_that_wait_for_their_answers_are_not_paced() {
    let tally = trial("--keys 5000 --concurrency 4 --clients 1", "none");
    assert!(tally.quantile("get", false, 0.95) < MILLISECOND, "{}", tally.row(2));
    assert!(tally.quantile("put", false, 0.95) < 4 * MILLISECOND, "{}", tally.row(2));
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
