//! A clock that was wrong for a moment leaves nothing behind that drops a key early.

use quorate_member::acceptor::CheckedBatch;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::bounds::State::Final;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use super::bench::{Bench, PEERS, rank};
use super::horizons::{claimed_by, endorsed};
use crate::samples::*;

const AHEAD: Micros = 20 * 86400 * SECOND;
const DEADLINE: Micros = 30 * SECOND;

fn expiring() -> CheckedBatch {
    batch([dying(key(1), 10, DEADLINE)])
}

/// A writer signs its clock, which is so far ahead.
fn sign_clock(bench: &mut Bench, ahead: Micros) {
    bench.member.passes.raise_ceiling(bench.now, ceiling(NAMESPACE, ballot(1), bench.now + ahead));
    bench.run();
}

fn set_clock(bench: &mut Bench, ahead: Micros) {
    bench.member.lead = ahead as i64;
    bench.run();
}

#[test]
fn a_horizon_from_the_future_drops_a_key_only_at_its_time() {
    let mut bench = Bench::new();
    bench.save(&expiring());
    bench.show_horizon([1], ballot(5), AHEAD);
    bench.run();
    bench.show_horizon([1], ballot(11), bench.now);
    sign_clock(&mut bench, AHEAD);
    set_clock(&mut bench, AHEAD);
    set_clock(&mut bench, 0);
    assert_eq!(bench.top().0, rank(&expiring()));
    bench.run_for(DEADLINE - bench.now);
    sign_clock(&mut bench, 0);
    assert_eq!(bench.top().0, Rank::ABSENT);
}

/// Release 0.4.0 left such ledgers.
#[test]
fn a_ledger_whose_times_are_all_in_the_future_drops_no_live_key() {
    let mut bench = Bench::new();
    bench.save(&expiring());
    let (ledger, _) = bench.member.disk.ledgers.get_mut(&NAMESPACE).unwrap();
    (ledger.horizon.ballot, ledger.ripe) = (ballot(11), ballot(11));
    (ledger.horizon.clock, ledger.signed_clock) = (AHEAD, AHEAD);
    bench.start(None);
    bench.run();
    set_clock(&mut bench, AHEAD);
    assert_eq!(bench.top().0, rank(&expiring()));
}

#[test]
fn a_rebuild_with_a_fast_clock_believes_no_time_that_a_writer_once_signed() {
    let mut bench = Bench::new();
    bench.member.lead = AHEAD as i64;
    bench.start(Some(Condition::Lost));
    bench.each(PEERS, |peer| peer.hold(&expiring(), Final));
    bench.seal(PEERS, 11);
    bench.peer(1).evidence.ceiling = Some(ceiling(NAMESPACE, ballot(11), AHEAD));
    bench.show_horizon(PEERS, ballot(11), AHEAD);
    bench.run();
    assert!(bench.member.votes());
    assert_eq!(bench.top().0, rank(&expiring()));
}

#[test]
fn a_writers_fast_clock_and_a_later_one_of_its_own_do_not_add_up() {
    let mut bench = claimed_by(PEERS);
    bench.run_for(3 * SECOND);
    sign_clock(&mut bench, AHEAD);
    set_clock(&mut bench, AHEAD);
    assert!(endorsed(&mut bench).unwrap().clock <= bench.now);
}

#[test]
fn an_endorsement_from_the_future_is_replaced() {
    let mut bench = claimed_by(PEERS);
    bench.run_for(3 * SECOND);
    set_clock(&mut bench, AHEAD);
    sign_clock(&mut bench, AHEAD);
    assert!(endorsed(&mut bench).unwrap().clock > AHEAD);
    set_clock(&mut bench, 0);
    assert!(endorsed(&mut bench).unwrap().clock <= bench.now);
}

#[test]
fn no_step_of_the_clock_shortens_the_grace_or_lengthens_it() {
    for steps in [[-9 * SECOND as i64, 0], [AHEAD as i64, 0], [0, -9 * SECOND as i64]] {
        let mut bench = claimed_by(PEERS);
        for lead in [0].into_iter().chain(steps) {
            bench.member.lead = lead;
            bench.run_for(600 * MILLISECOND);
        }
        assert_eq!(endorsed(&mut bench), None, "{steps:?}");
        bench.run();
        assert_eq!(endorsed(&mut bench).unwrap().ripe, ballot(20), "{steps:?}");
    }
}

/// Release 0.4.0 stored each with its wall clock.
#[test]
fn a_stored_claim_waits_for_a_grace_whatever_its_time() {
    for time in [1, 1_800_000_000 * SECOND] {
        let mut bench = claimed_by(PEERS);
        bench.run();
        bench.member.disk.ledgers.get_mut(&NAMESPACE).unwrap().0.claimed = vec![(time, ballot(20))];
        bench.start(None);
        bench.run();
        assert_eq!(endorsed(&mut bench), None);
        bench.run();
        assert_eq!(endorsed(&mut bench).unwrap().ripe, ballot(20));
    }
}

#[test]
fn a_member_whose_clock_is_slow_drops_a_key_on_the_word_of_three_peers() {
    let mut bench = Bench::new();
    bench.each(PEERS, |peer| peer.present = 0);
    bench.save(&expiring());
    bench.show_horizon(PEERS, ballot(11), DEADLINE);
    for (peer, top) in [(1, rank(&expiring())), (2, rank(&expiring())), (3, Rank::ABSENT)] {
        bench.peer(peer).present = DEADLINE;
        bench.run();
        assert_eq!(bench.top().0, top);
    }
}

/// Each peer either lies, or is ahead together with a writer.
#[test]
fn no_2f_members_drop_a_key_under_a_horizon_from_the_future() {
    for (own, peers) in [(AHEAD, [AHEAD, 0, 0]), (0, [AHEAD, AHEAD, 0])] {
        let mut bench = Bench::new();
        PEERS.into_iter().zip(peers).for_each(|(peer, time)| bench.peer(peer).present = time);
        bench.save(&expiring());
        bench.show_horizon(PEERS, ballot(11), AHEAD);
        set_clock(&mut bench, own);
        sign_clock(&mut bench, AHEAD);
        assert_eq!(bench.top().0, rank(&expiring()));
    }
}

#[test]
fn one_machines_clock_drops_no_key_under_a_horizon_from_the_future() {
    let mut bench = Bench::new();
    bench.each(PEERS, |peer| peer.present = 0);
    bench.save(&expiring());
    bench.show_horizon(PEERS, ballot(11), AHEAD);
    set_clock(&mut bench, AHEAD);
    sign_clock(&mut bench, AHEAD);
    assert_eq!(bench.top().0, rank(&expiring()));
    bench.each([1, 2], |peer| peer.present = DEADLINE);
    bench.run();
    assert_eq!(bench.top().0, Rank::ABSENT);
}
