//! A horizon that one member holds still spreads after its group has changed.

use quorate_member::pass::Cause;
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::horizon::{Endorsement, HorizonCertificate, Scope};
use quorate_protocol::formats::pass::Request;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{NodeId, SlotSet};
use quorate_protocol::time::SECOND;

use super::bench::{Bench, PEERS, endorsement};
use crate::samples::*;

fn all() -> SlotSet {
    SlotSet::from_fn(|_| true)
}

fn half(parity: usize) -> SlotSet {
    SlotSet::from_fn(|slot| slot % 2 == parity)
}

/// A certificate that the last three of these servers have signed.
fn certificate(servers: [usize; 4], slots: SlotSet, counter: u64) -> HorizonCertificate {
    let members = servers.map(|it| (NodeId(it as u32), server(it).public())).to_vec();
    let scope = Scope { members, slots };
    let body =
        Endorsement { scope: scope.digest(), ..endorsement(0, ballot(counter), 9, [1; 4]).body };
    let sign = |at: usize| (at as u16, Signed::new(&cluster(), &server(servers[at]), body.clone()));
    HorizonCertificate { scope, endorsements: PEERS.map(sign).to_vec() }
}

/// A lost disk's merge, which needs the only peer that has a horizon.
fn merge_beside(certificates: Vec<HorizonCertificate>) -> Bench {
    let mut bench = Bench::new();
    bench.start(Some(Condition::Lost));
    bench.seal(PEERS, 20);
    bench.show_horizon([1], ballot(15), 9);
    bench.peer(1).evidence.certificates.0 = certificates;
    bench.run_for(5 * SECOND);
    bench
}

#[test]
fn a_horizon_from_before_a_server_was_replaced_is_taken_and_passed_on() {
    let old = certificate([0, 1, 2, 8], all(), 15);
    let mut bench = merge_beside(vec![old.clone()]);
    assert!(bench.member.votes());
    bench.start(None);
    let reports = bench.ask(Request::Open(all())).reports;
    assert!(reports.iter().any(|it| it.evidence.certificates.0.contains(&old)));
}

#[test]
fn a_group_that_a_liar_has_made_up_certifies_nothing() {
    for servers in [[0, 1, 8, 9], [0, 1, 1, 1], [6, 7, 8, 9]] {
        let bench = merge_beside(vec![certificate(servers, all(), 15)]);
        assert_eq!(bench.member.bounds().horizon.ballot, Ballot::ZERO, "{servers:?}");
        assert_eq!(bench.cause(), Some(Cause::Unverified(vec![NodeId(1)])));
    }
}

#[test]
fn a_certificate_holds_only_for_the_slots_that_were_signed() {
    let part = certificate([0, 1, 2, 3], half(0), 15);
    let mut widened = part.clone();
    widened.scope.slots = all();
    for (shown, is_forged) in [(part, false), (widened, true)] {
        let bench = merge_beside(vec![shown]);
        assert_eq!(bench.member.bounds().horizon.ballot, Ballot::ZERO);
        assert_eq!(!bench.offences.is_empty(), is_forged);
    }
}

#[test]
fn the_certificates_of_joined_slots_make_the_lower_horizon_the_sets() {
    let parts = [(0, 15), (1, 18)].map(|(parity, at)| certificate([0, 1, 2, 3], half(parity), at));
    let bench = merge_beside(parts.to_vec());
    assert!(bench.member.votes());
    assert_eq!(bench.member.bounds().horizon.ballot, ballot(15));
}

#[test]
fn a_removed_groups_last_horizon_is_taken_by_a_member_that_has_an_earlier_one() {
    let (mut bench, removed) = (Bench::new(), [6, 7, 8, 9]);
    bench.seal(PEERS, 20);
    bench.run();
    let (_, held) = bench.member.disk.ledgers.get_mut(&NAMESPACE).unwrap();
    held.0.push(certificate(removed, all(), 12));
    bench.start(None);
    bench.peer(1).evidence.certificates.0.push(certificate(removed, all(), 15));
    bench.run();
    assert_eq!(bench.member.bounds().horizon.ballot, ballot(15));
}

#[test]
fn a_former_group_certifies_only_the_slots_that_it_held() {
    for (held, horizon) in [(all(), ballot(15)), (half(0), Ballot::ZERO)] {
        let shown = certificate([6, 7, 8, 9], all(), 15);
        let mut bench = merge_beside(vec![shown.clone()]);
        bench.member.passes.set_former_groups(&[Scope { slots: held, ..shown.scope.clone() }]);
        bench.peer(1).requests.clear();
        bench.peer(1).evidence.certificates.0.push(shown);
        bench.run();
        let asks_again =
            |it: &Request| matches!(it, Request::Pull { again, .. } if again.contains(&NAMESPACE));
        assert!(bench.peer(1).requests.iter().any(asks_again));
        assert_eq!(bench.member.bounds().horizon.ballot, horizon);
    }
}

/// Its last set of slots ended after it had taken the certificate, and before its ledger on disk showed that.
#[test]
fn a_certificate_that_is_ahead_of_its_ledger_raises_the_horizon() {
    for slots in [vec![all()], vec![half(0), half(1)]] {
        let mut bench = Bench::new();
        bench.seal(PEERS, 20);
        bench.run();
        let (_, held) = bench.member.disk.ledgers.get_mut(&NAMESPACE).unwrap();
        held.0.extend(slots.into_iter().map(|it| certificate([0, 1, 2, 3], it, 15)));
        let held = held.clone();
        bench.start(None);
        bench.silence(3);
        bench.show_horizon([1], ballot(15), 9);
        bench.peer(1).evidence.certificates = held;
        bench.seal(PEERS, 30);
        bench.run_for(5 * SECOND);
        assert_eq!(bench.watermark(), ballot(30), "{:?}", bench.cause());
        assert_eq!(bench.member.bounds().horizon.ballot, ballot(15));
    }
}
