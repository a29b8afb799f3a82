//! What a member endorses, which horizons it takes, and what it then drops or must compare.

use quorate_member::pass::{Cause, Group, Phase, Settings};
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::formats::bounds::State::{Copied, Final};
use quorate_protocol::formats::horizon::{Endorsement, HorizonCertificate};
use quorate_protocol::formats::pass::Request;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{NodeId, SlotSet};
use quorate_protocol::time::{MILLISECOND, SECOND};

use super::bench::{Bench, PEERS, certificate, endorsement, is_lookup, put, rank};
use super::quick;
use crate::samples::*;

pub fn endorsed(bench: &mut Bench) -> Option<Endorsement> {
    let reports = bench.ask(Request::Open(SlotSet::from_fn(|_| true))).reports;
    let report = reports.into_iter().find(|report| report.namespace == NAMESPACE).unwrap();
    let own = report.evidence.endorsement.map(|signed| signed.body);
    assert!(own.as_ref().is_none_or(|it| it.watermark <= report.stance.bounds.endorsed));
    own
}

/// Its watermark is at 20, and these peers claim as much.
pub fn claimed_by<const N: usize>(peers: [usize; N]) -> Bench {
    let mut bench = Bench::new();
    bench.seal(PEERS, 20);
    bench.each(peers, |peer| peer.stance.bounds.watermark = ballot(20));
    bench
}

#[test]
fn it_endorses_only_what_all_members_claimed_a_grace_ago() {
    let mut bench = claimed_by([1, 2]);
    bench.run_for(5 * SECOND);
    assert_eq!(
        (endorsed(&mut bench), bench.cause()),
        (None, Some(Cause::Unclaimed(vec![NodeId(3)])))
    );
    bench.peer(3).stance.bounds.watermark = ballot(20);
    bench.run_for(1500 * MILLISECOND);
    assert_eq!(endorsed(&mut bench), None);
    // A restart does not begin the grace again.
    bench.start(None);
    bench.run_for(SECOND);
    assert_eq!(endorsed(&mut bench).unwrap().watermark, ballot(20));
}

/// Its slots came from a group that was restored, of which it knows nothing.
#[test]
fn a_lost_disk_merges_from_peers_whose_horizons_have_passed_a_restore() {
    for (restored, is_over) in [(10, true), (18, false)] {
        let mut bench = super::merges::merging(Condition::Lost, [Condition::Voting; 3]);
        bench.each(PEERS, |peer| peer.stance.restored = ballot(restored));
        bench.peer(1).stance.restored.counter += 1;
        bench.peer(2).stance.restored.counter -= 1;
        bench.show_horizon(PEERS, ballot(15), 9);
        bench.run_for(5 * SECOND);
        assert_eq!(bench.member.votes(), is_over);
    }
}

#[test]
fn a_claim_lasts_only_for_its_incarnation() {
    let mut bench = claimed_by(PEERS);
    bench.run();
    bench.silence(3);
    bench.peer(1).incarnations.insert(NodeId(3), 2);
    bench.run_for(5 * SECOND);
    assert_eq!(endorsed(&mut bench), None);
}

#[test]
fn an_endorsement_is_on_disk_before_it_is_shown() {
    let mut bench = claimed_by(PEERS);
    bench.run();
    bench.has_disk = false;
    bench.run_for(3 * SECOND);
    assert_eq!(endorsed(&mut bench), None);
}

#[test]
fn its_clock_is_capped_by_the_time_that_a_writer_has_signed() {
    let mut bench = claimed_by(PEERS);
    let signed = bench.now;
    bench.run_for(5 * SECOND);
    assert_eq!(endorsed(&mut bench).unwrap().clock, signed);
    bench.member.passes.raise_ceiling(bench.now, ceiling(NAMESPACE, ballot(1), u64::MAX));
    bench.run();
    assert!((signed + 5 * SECOND..=bench.now).contains(&endorsed(&mut bench).unwrap().clock));
}

#[test]
fn a_hurried_era_needs_only_its_own_watermark() {
    let (mut bench, first) = (claimed_by([]), Ballot::first_of(Era(2)));
    bench.silence(3);
    bench.member.passes.enter_era(bench.now, &NAMESPACE, Era(2), true);
    bench.run();
    assert_eq!((endorsed(&mut bench), bench.member.bounds().minimum), (None, first));
    bench.each([1, 2], |peer| peer.stance.bounds.minimum = first);
    bench.run();
    assert_eq!(endorsed(&mut bench).unwrap().watermark, first);
}

#[test]
fn nobody_endorses_under_an_override_or_before_a_switch() {
    // All have claimed the watermark by the later time, and only the grace has yet to pass.
    for (is_overridden, time) in [(true, 0), (false, 0), (true, SECOND), (false, SECOND)] {
        let mut bench = claimed_by(PEERS);
        bench.run_for(time);
        match is_overridden {
            true => bench.member.passes.set_overridden(true),
            false => bench.member.regroup(Group {
                phase: Phase::Switched { staying: Vec::new() },
                ..bench.member.group.clone()
            }),
        }
        bench.run_for(5 * SECOND);
        assert_eq!((endorsed(&mut bench), bench.cause()), (None, Some(Cause::Suspended)));
    }
}

#[test]
fn three_endorsements_make_a_horizon_of_their_lowest_parts() {
    let mut bench = claimed_by([]);
    bench.peer(1).evidence.endorsement = Some(endorsement(1, ballot(12), 7, [1; 4]));
    bench.peer(2).evidence.endorsement = Some(endorsement(2, Ballot::MAX, u64::MAX, [1; 4]));
    bench.peer(3).evidence.endorsement = Some(endorsement(3, ballot(15), 9, [1, 2, 1, 1]));
    bench.run();
    assert_eq!(bench.member.bounds().horizon, Horizon::default());
    bench.peer(3).evidence.endorsement = Some(endorsement(3, ballot(15), 5, [1; 4]));
    bench.run();
    assert_eq!(bench.member.bounds().horizon, Horizon { ballot: ballot(12), clock: 5 });
}

#[test]
fn a_false_certificate_raises_no_horizon() {
    let edits: [fn(&mut HorizonCertificate); 5] = [
        |it| drop(it.endorsements.pop()),
        |it| it.endorsements[2] = it.endorsements[1].clone(),
        |it| it.endorsements[2].1 = endorsement(1, ballot(15), 9, [1; 4]),
        |it| it.endorsements[2].1 = endorsement(3, ballot(15), 9, [1, 2, 1, 1]),
        |it| {
            let body =
                Endorsement { namespace: NAMESPACES[1], ..it.endorsements[2].1.body.clone() };
            it.endorsements[2].1 =
                quorate_protocol::crypto::Signed::new(&cluster(), &server(3), body);
        },
    ];
    for (number, edit) in edits.into_iter().enumerate() {
        let (mut bench, mut shown) = (claimed_by([]), certificate(ballot(15), 9));
        edit(&mut shown);
        bench.show_horizon([3], ballot(15), 9);
        bench.peer(3).evidence.certificates.0 = vec![shown];
        bench.run();
        assert_eq!(
            (bench.member.bounds().horizon, bench.offences.len()),
            (Horizon::default(), 1),
            "{number}"
        );
    }
}

#[test]
fn a_horizon_without_a_certificate_takes_two_peers() {
    let (mut bench, horizon) = (claimed_by([]), Horizon { ballot: ballot(15), clock: 9 });
    for (peer, taken) in [(1, Horizon::default()), (2, horizon)] {
        bench.peer(peer).stance.bounds.horizon = horizon;
        bench.run();
        assert_eq!(bench.member.bounds().horizon, taken);
    }
}

#[test]
fn a_peer_counts_only_once_the_member_has_its_horizon() {
    let mut bench = Bench::new();
    bench.start(Some(Condition::Lost));
    bench.seal(PEERS, 20);
    bench.peer(1).stance.bounds.horizon.ballot = ballot(15);
    bench.run();
    assert!(!bench.member.votes());
    bench.show_horizon([1], ballot(15), 0);
    bench.run();
    assert!(bench.member.votes());
}

#[test]
fn a_top_is_dropped_below_both_the_watermark_and_the_horizon_once_its_time_has_come() {
    let dead = batch([tombstone(key(1), 10)]);
    let mut bench = Bench::new();
    bench.save(&dead);
    for (ballot, clock) in [(ballot(11), SECOND - 1), (ballot(11), SECOND)] {
        assert_eq!(bench.top().0, rank(&dead));
        bench.show_horizon([1], ballot, clock);
        bench.run();
    }
    assert_eq!(bench.top().0, Rank::ABSENT);

    let mut bench = Bench::new();
    bench.save(&dead);
    bench.show_horizon([1], ballot(10), SECOND);
    bench.run();
    assert_eq!(bench.top().0, rank(&dead));

    let mut bench = Bench::new();
    bench.each(PEERS, |peer| peer.ignores = is_lookup);
    bench.send(&dead);
    bench.seal(PEERS, 20);
    bench.show_horizon([1], ballot(20), SECOND);
    bench.run();
    assert_eq!((bench.top().0, bench.member.bounds().horizon.ballot), (rank(&dead), ballot(20)));
}

#[test]
fn a_member_below_a_peers_horizon_compares_every_key() {
    for is_late in [false, true] {
        let mut bench = Bench::new();
        bench.save(&put(5));
        // The key is deleted and dropped while the member is away, or while its peers are listing.
        bench.start(None);
        bench.each(PEERS, |peer| (peer.tops, peer.ends_listings) = (Default::default(), !is_late));
        if is_late {
            bench.run();
        }
        bench.each(PEERS, |peer| peer.ends_listings = true);
        bench.seal(PEERS, 20);
        bench.show_horizon(PEERS, ballot(20), SECOND);
        while bench.watermark() < ballot(20) {
            assert!(bench.now < 20 * SECOND);
            bench.step();
        }
        assert_eq!(bench.top().0, Rank::ABSENT);
    }
}

/// Peer 1 has dropped the key, peer 2 is behind, and the liar says that "absent" is undecided.
#[test]
fn a_merge_that_can_take_nothing_for_a_key_leaves_its_watermark() {
    for hints in [1, 100] {
        let mut bench = Bench::with(0, Settings { hints, ..quick() });
        bench.save(&put(5));
        bench.start(Some(Condition::Unproven));
        bench.each([1, 3], |peer| peer.tops.clear());
        bench.peer(3).absent_state = Copied;
        bench.seal(PEERS, 20);
        bench.show_horizon([1, 3], ballot(20), SECOND);
        bench.run();
        assert!(bench.member.votes());
        assert_eq!((bench.top(), bench.watermark()), ((rank(&put(5)), Final), ballot(6)));
        bench.peer(3).absent_state = Final;
        bench.run();
        assert_eq!((bench.top().0, bench.watermark()), (Rank::ABSENT, ballot(20)));
    }
}

#[test]
fn answers_count_only_at_or_above_the_members_horizon() {
    let mut bench = Bench::new();
    bench.each(PEERS, |peer| peer.hold(&put(5), Final));
    bench.seal(PEERS, 6);
    bench.raise_ceiling(ballot(20));
    bench.peer(1).evidence.certificates.0 = vec![certificate(ballot(20), SECOND)];
    bench.run();
    assert_eq!(bench.top().0, Rank::ABSENT);
}

/// It would show the peer's dropped keys as absent, under a horizon that says that they never had a write.
#[test]
fn a_peer_counts_only_once_the_member_knows_what_it_may_have_dropped() {
    for (ripe, clock) in [(15, 7), (12, 9)] {
        let mut bench = Bench::new();
        bench.start(Some(Condition::Lost));
        bench.seal(PEERS, 20);
        for (peer, ripe, clock) in [(1, ripe, clock), (2, 12, 7)] {
            let bounds = &mut bench.peer(peer).stance.bounds;
            (bounds.horizon, bounds.ripe) = (Horizon { ballot: ballot(15), clock }, ballot(ripe));
        }
        bench.run();
        assert!(!bench.member.votes());
        bench.show_horizon([1], ballot(15), 9);
        bench.run();
        assert!(bench.member.votes());
    }
}

/// The store may show a commit before the member hears that it has landed, and so beside the last one's bounds.
/// The member learns of the drop while a commit is in flight, from the lookup that a liar's listing causes.
#[test]
fn a_key_is_erased_only_once_the_horizon_that_explains_it_is_shown() {
    let (old, dead) = (put(5), batch([tombstone(key(1), 10)]));
    let dropped_under = Horizon { ballot: ballot(20), clock: SECOND };
    // What the member holds, whether its peers still hold the delete, and its horizon's ballot, ripe part and clock.
    for (case, (held, is_kept, (horizon, ripe, clock))) in [
        (&dead, false, (8, 8, SECOND)),
        (&dead, false, (20, 8, SECOND)),
        (&dead, false, (20, 20, SECOND - 1)),
        (&old, false, (8, 8, SECOND)),
        (&old, true, (8, 8, SECOND)),
    ]
    .into_iter()
    .enumerate()
    {
        let mut bench = Bench::new();
        bench.save(held);
        bench.seal(PEERS, 20);
        bench.each(PEERS, |peer| {
            let bounds = &mut peer.stance.bounds;
            (bounds.horizon, bounds.ripe) =
                (Horizon { ballot: ballot(horizon), clock }, ballot(ripe));
        });
        bench.run();
        bench.seal(PEERS, 30);
        bench.run();
        bench.has_disk = false;
        bench.raise_ceiling(ballot(40));
        bench.step();
        bench
            .each([1, 2], |peer| if is_kept { peer.hold(&dead, Final) } else { peer.tops.clear() });
        bench.peer(3).hold(&put(35), Final);
        bench.reconnect(3);
        bench.show_horizon(PEERS, dropped_under.ballot, dropped_under.clock);
        bench.run();
        bench.has_disk = true;
        let mut shown = Horizon::default();
        while !bench.top().0.is_absent() {
            assert!(bench.now < 60 * SECOND, "case {case}");
            shown = bench.member.bounds().ripe_horizon();
            bench.step();
        }
        assert_eq!(shown, dropped_under, "case {case}");
    }
}

#[test]
fn a_horizon_from_before_a_swap_is_taken_during_the_change_and_after_it() {
    // After two swaps too few of its signers are members for their word to do.
    for (is_changing, swapped) in [(true, 3..4), (false, 3..4), (true, 2..4)] {
        let mut bench = claimed_by([]);
        let mut group = bench.member.group.clone();
        let mut old_owners = group.scope.clone();
        for at in swapped {
            group.scope.members[at].1 = server((5 + at) as _).public();
            old_owners.members[at].1 = server((7 + at) as _).public();
        }
        group.other_scopes.extend(is_changing.then_some(old_owners));
        bench.member.regroup(group);
        bench.show_horizon([1], ballot(15), 9);
        bench.run();
        assert_eq!(bench.member.bounds().horizon.ballot, ballot(15));
    }
}
