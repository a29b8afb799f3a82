//! Merges beside a revoked writer's undecided write, which only peer 1 holds and no other voter backs.

use quorate_member::pass::{Cause, Phase};
use quorate_protocol::credential::{Grant, Role};
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::bounds::State::{Accepted, Copied};
use quorate_protocol::formats::unsettled::Ending;
use quorate_protocol::incarnation::Condition::{self, Lost, Unproven, Voting};
use quorate_protocol::incarnation::Remedy;
use quorate_protocol::map::NodeId;
use quorate_protocol::time::SECOND;

use super::bench::{Bench, put, rank};
use super::merges::{enter, merging, votes_in_the_end};
use super::quick;
use crate::samples::*;

fn leave_unbacked(bench: &mut Bench) {
    let (holder, role) = (writer().public(), Role::Writer);
    let grant = Grant { namespace: NAMESPACE, holder, role, expires: None };
    bench.member.disk.ending = Ending::of(&grant, true, bench.now);
    bench.peer(1).hold(&put(10), Accepted);
}

/// A newcomer, some time after the switch. Peers 2 and 3 vote, and peer 0 is down unless it has a condition.
fn newcomer(first: Option<Condition>, holder: Condition) -> Bench {
    let mut bench = Bench::with(4, quick());
    bench.peers.insert(0, Bench::new().peers.remove(&1).unwrap());
    bench.reconnect(0);
    bench.seal([0, 1, 2, 3], 20);
    leave_unbacked(&mut bench);
    match first {
        Some(condition) => bench.peer(0).stance.condition = condition,
        None => bench.silence(0),
    }
    (bench.peer(0).epoch, bench.peer(1).stance.condition) = (2, holder);
    enter(&mut bench, 2, Phase::Switched { staying: Vec::new() });
    bench.run_for(5 * SECOND);
    bench
}

/// The member that does not vote may have lost its own copy. A liar gets the same by saying that it is merging too.
#[test]
fn a_newcomer_copies_the_write_while_an_old_member_merges() {
    for holder in [Unproven, Voting] {
        for first in [Unproven, Lost] {
            let bench = newcomer(Some(first), holder);
            assert!(bench.member.passes.has_merged(), "{first:?} beside a {holder:?} holder");
            assert_eq!(bench.top(), (rank(&put(10)), Copied));
        }
    }
}

#[test]
fn a_newcomer_passes_over_the_write_if_all_others_vote() {
    for holder in [Unproven, Voting] {
        let bench = newcomer(Some(Voting), holder);
        assert!(bench.member.passes.has_merged() && bench.top().0 == Rank::ABSENT);
    }
}

#[test]
fn a_newcomer_names_the_member_that_is_down_and_merges_once_that_is_declared() {
    let mut bench = newcomer(None, Voting);
    assert!(!bench.member.passes.has_merged() && bench.top().0 == Rank::ABSENT);
    assert_eq!(bench.cause(), Some(Cause::Following(vec![NodeId(0), NodeId(1)])));
    assert!(bench.member.passes.apply_override(&Remedy::Declare(vec![NodeId(0)])));
    bench.run_for(5 * SECOND);
    assert!(bench.member.passes.has_merged());
}

#[test]
fn a_merging_member_does_not_count_itself_as_a_backer() {
    for holder in [Unproven, Voting] {
        let mut bench = merging(Lost, [holder, Voting, Voting]);
        leave_unbacked(&mut bench);
        bench.run_for(5 * SECOND);
        assert!(!votes_in_the_end(&mut bench) && bench.top().0 == Rank::ABSENT);
    }
}
