//! When a member that may have lost data votes again, and what it takes over from another group.

use quorate_member::pass::{Cause, Group, Phase, Settings};
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::batch::{HashedBatch, Held};
use quorate_protocol::formats::bounds::State::{self, Accepted, Copied, Final};
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::pass::{Body, Request, Stance};
use quorate_protocol::formats::votes::{BatchVotes, Bitmap};
use quorate_protocol::incarnation::Condition::{self, Lost, Unproven, Voting};
use quorate_protocol::incarnation::{Remedy, Verdict};
use quorate_protocol::map::{NodeId, SlotSet};
use quorate_protocol::time::{MILLISECOND, SECOND};

use super::bench::{Bench, PEERS, is_lookup, put, rank};
use super::quick;
use crate::group::Reply;
use crate::samples::*;

pub(super) fn merging(own: Condition, peers: [Condition; 3]) -> Bench {
    let mut bench = Bench::new();
    bench.start(Some(own));
    bench.seal(PEERS, 20);
    PEERS.into_iter().zip(peers).for_each(|(peer, it)| bench.peer(peer).stance.condition = it);
    bench
}

pub(super) fn votes_in_the_end(bench: &mut Bench) -> bool {
    bench.run();
    bench.member.votes()
}

#[test]
fn a_merge_takes_three_other_voters_that_know_its_incarnation() {
    let mut bench = merging(Lost, [Voting; 3]);
    bench.each(PEERS, |peer| peer.hold(&put(10), Final));
    bench.peer(3).incarnations.insert(NodeId(0), 1);
    assert!(!votes_in_the_end(&mut bench));
    bench.peer(3).incarnations.insert(NodeId(0), 2);
    assert!(votes_in_the_end(&mut bench));
    assert_eq!((bench.top(), bench.watermark()), ((rank(&put(10)), Final), ballot(20)));
}

#[test]
fn a_merge_waits_for_each_listed_key() {
    let mut bench = merging(Lost, [Voting; 3]);
    bench.peer(1).hold(&put(10), Accepted);
    bench.peer(2).hold(&put(10), Accepted);
    bench.each([1, 2], |peer| peer.gives_writes = false);
    assert!(!votes_in_the_end(&mut bench));
    bench.peer(2).gives_writes = true;
    assert!(votes_in_the_end(&mut bench));
    assert_eq!((bench.top(), bench.watermark()), ((rank(&put(10)), Copied), ballot(10)));
}

#[test]
fn a_merge_copies_no_write_of_a_stranger() {
    let mut bench = merging(Lost, [Voting; 3]);
    let stranger = HashedBatch::sign(&cluster(), &server(3), vec![write(key(1), 15, &[], b"v")]);
    bench.peer(3).hold(&stranger.into(), Final);
    assert!(!votes_in_the_end(&mut bench));
    assert_eq!(bench.top().0, Rank::ABSENT);
}

#[test]
fn a_merge_refuses_all_that_it_may_have_promised() {
    let mut bench = merging(Lost, [Voting; 3]);
    bench.peer(1).stance.bounds.ceiling = ballot(50);
    assert!(!votes_in_the_end(&mut bench));
    bench.peer(1).evidence.ceiling = Some(ceiling(NAMESPACE, ballot(50), 0));
    while !bench.member.votes() {
        bench.step();
    }
    assert_eq!(bench.member.bounds().minimum, ballot(50));
}

#[test]
fn a_merge_must_reach_its_peers_endorsements() {
    let mut bench = merging(Lost, [Voting; 3]);
    bench.each([1, 2], |peer| peer.hold(&put(10), Copied));
    bench.peer(1).stance.bounds.endorsed = ballot(15);
    assert!(!votes_in_the_end(&mut bench));
    bench.each([1, 2], |peer| peer.hold(&put(10), Final));
    assert!(votes_in_the_end(&mut bench));
    assert_eq!(bench.member.bounds().endorsed, ballot(20));
}

#[test]
fn a_merge_from_everyone_must_see_all_that_is_below_their_endorsements() {
    let mut bench = merging(Lost, [Unproven; 3]);
    bench.each([1, 2], |peer| peer.hold(&put(10), Final));
    bench.peer(1).stance.bounds.endorsed = ballot(15);
    bench.peer(2).stance.bounds.minimum = ballot(14);
    assert!(!votes_in_the_end(&mut bench));
    bench.seal(PEERS, 20);
    assert!(votes_in_the_end(&mut bench));
    assert_eq!(bench.member.bounds().endorsed, ballot(20));
}

#[test]
fn a_group_restarts_though_no_writer_can_decide_a_key() {
    let mut bench = merging(Unproven, [Unproven; 3]);
    bench.each([1, 2], |peer| peer.hold(&put(10), Copied));
    bench.peer(1).stance.bounds.endorsed = ballot(15);
    assert!(votes_in_the_end(&mut bench));
    assert_eq!((bench.watermark(), bench.member.bounds().endorsed), (ballot(10), ballot(15)));
}

#[test]
fn its_own_accepts_become_copies_and_earn_no_vote() {
    let mut bench = Bench::new();
    bench.run();
    bench.send(&put(10));
    bench.member.begin_merge(Unproven, 2, false);
    bench.each(PEERS, |peer| peer.incarnations.extend([(NodeId(0), 2)]));
    bench.peer(1).hold(&put(10), Accepted);
    bench.seal(PEERS, 20);
    assert!(votes_in_the_end(&mut bench));
    assert_eq!(bench.top(), (rank(&put(10)), Copied));
    assert!(!bench.to_clients.iter().any(|reply| matches!(reply, Reply::Vote { .. })));
}

/// The member and peers 1 and 2 accept a write in these incarnations, and then the whole group loses power.
fn state_after_a_power_cut(accepted_in: [[u32; 4]; 3], third: Option<[u32; 4]>) -> State {
    let numbers = |known: [u32; 4]| Vec::from_iter((0..).map(NodeId).zip(known));
    let mut bench = Bench::new();
    bench.member.disk.incarnations = numbers(accepted_in[0]).into_iter().collect();
    bench.start(None);
    bench.send(&put(10));
    bench.run_for(5 * MILLISECOND);
    let latest = numbers([3; 4]);
    bench.member.disk.incarnations = latest.iter().copied().collect();
    bench.each(PEERS, |peer| peer.incarnations.extend(latest.clone()));
    bench.start(Some(Unproven));
    bench.seal(PEERS, 20);
    bench.each(PEERS, |peer| peer.stance.condition = Unproven);
    for (peer, known) in PEERS.into_iter().zip(accepted_in[1..].iter().copied().chain(third)) {
        bench.peer(peer).hold(&put(10), Accepted);
        bench.peer(peer).accepted_in = numbers(known);
    }
    assert!(votes_in_the_end(&mut bench));
    assert_eq!(bench.top().0, rank(&put(10)));
    bench.top().1
}

#[test]
fn accepts_on_disks_decide_a_write_only_if_their_incarnations_fit() {
    let (first, spoiler) = ([1; 4], Some([9, 9, 9, 0]));
    assert_eq!(state_after_a_power_cut([first; 3], None), Final);
    assert_eq!(state_after_a_power_cut([first, first, [1, 1, 1, 2]], None), Final);
    assert_eq!(state_after_a_power_cut([first; 3], spoiler), Final);
    // One holder is on an old disk. Its later incarnation may have promised a rival.
    assert_eq!(state_after_a_power_cut([first, first, [1, 2, 1, 1]], None), Copied);
    assert_eq!(state_after_a_power_cut([first, first, [2, 1, 1, 1]], None), Copied);
    assert_eq!(state_after_a_power_cut([[1, 2, 1, 1], first, first], None), Copied);
}

#[test]
fn an_accept_that_a_merge_overtakes_is_of_no_incarnation() {
    let mut bench = Bench::new();
    bench.run();
    bench.send(&put(10));
    bench.member.begin_merge(Unproven, 2, false);
    bench.each(PEERS, |peer| peer.incarnations.extend([(NodeId(0), 2)]));
    bench.each([1, 2], |peer| {
        peer.hold(&put(10), Accepted);
        peer.accepted_in = peer.incarnations.clone().into_iter().take(4).collect();
    });
    bench.seal(PEERS, 20);
    assert!(votes_in_the_end(&mut bench));
    assert_eq!(bench.top(), (rank(&put(10)), Copied));
}

#[test]
fn a_merge_copies_nothing_below_its_watermark() {
    let mut bench = Bench::new();
    bench.save(&put(5));
    bench.seal(PEERS, 20);
    bench.run();
    // Peer 1 has a dead write below the watermark. The liar lists the key.
    bench.start(Some(Unproven));
    bench.peer(1).hold(&put(10), Accepted);
    bench.peer(3).hold(&put(25), Copied);
    bench.peer(3).answers_absent = true;
    bench.raise_ceiling(ballot(30));
    bench.run();
    assert_eq!(bench.top(), (rank(&put(5)), Final));
}

#[test]
fn with_too_few_voters_every_member_must_agree() {
    let mut bench = merging(Unproven, [Unproven, Unproven, Voting]);
    bench.peer(1).hold(&put(10), Accepted);
    bench.silence(1);
    assert!(!votes_in_the_end(&mut bench));
    bench.peer(1).ignores = |_| false;
    assert!(votes_in_the_end(&mut bench));
    assert_eq!(bench.top(), (rank(&put(10)), Copied));
}

#[test]
fn among_members_that_do_not_vote_it_takes_every_accept_to_decide() {
    for (is_own, state) in [(false, Copied), (true, Final)] {
        let mut bench = Bench::new();
        if is_own {
            bench.send(&put(10));
            bench.run_for(10 * MILLISECOND);
        }
        bench.start(Some(Unproven));
        bench.each(PEERS, |peer| peer.stance.condition = Unproven);
        bench.each(PEERS, |peer| peer.hold(&put(10), Accepted));
        bench.seal(PEERS, 20);
        assert!(votes_in_the_end(&mut bench));
        assert_eq!(bench.top(), (rank(&put(10)), state));
    }
}

#[test]
fn members_that_do_not_vote_count_only_if_they_know_the_latest_incarnations() {
    let mut bench = merging(Unproven, [Unproven; 3]);
    bench.peer(3).ends_listings = false;
    bench.run();
    // Peers 1 and 2 have listed. Peer 3 then turns out to have restarted, which only it knows.
    bench.peer(3).incarnations.insert(NodeId(3), 2);
    bench.peer(3).ends_listings = true;
    assert!(!votes_in_the_end(&mut bench));
    bench.each([1, 2], |peer| peer.incarnations.extend([(NodeId(3), 2)]));
    assert!(votes_in_the_end(&mut bench));
}

#[test]
fn the_answers_of_such_members_count_only_then_too() {
    let mut bench = merging(Unproven, [Unproven; 3]);
    bench.peer(3).incarnations.insert(NodeId(3), 2);
    bench.member.learn(&[(NodeId(3), 2)].into());
    bench.peer(3).hold(&put(10), Accepted);
    bench.run();
    assert_eq!(bench.top().0, Rank::ABSENT);
}

#[test]
fn a_peer_that_has_merged_is_listed_again() {
    let mut bench = merging(Lost, [Lost, Voting, Voting]);
    assert!(!votes_in_the_end(&mut bench));
    bench.peer(1).hold(&put(10), Copied);
    bench.peer(1).stance.condition = Voting;
    assert!(votes_in_the_end(&mut bench));
    assert_eq!(bench.top().0, rank(&put(10)));
}

#[test]
fn two_lost_disks_need_a_salvage() {
    let mut bench = merging(Lost, [Lost, Unproven, Voting]);
    bench.peer(2).hold(&put(10), Final);
    assert!(!votes_in_the_end(&mut bench));
    assert_eq!(bench.cause(), Some(Cause::Lost(vec![NodeId(0), NodeId(1)])));
    assert!(bench.member.passes.apply_override(&Remedy::Salvage));
    bench.run();
    assert!(votes_in_the_end(&mut bench));
    assert_eq!(bench.top(), (rank(&put(10)), Copied));
}

#[test]
fn a_salvage_takes_the_only_survivors_write_from_below_its_horizon() {
    let mut bench = merging(Lost, [Lost, Lost, Voting]);
    bench.show_horizon([3], ballot(15), 0);
    bench.peer(3).hold(&put(10), Final);
    assert!(bench.member.passes.apply_override(&Remedy::Salvage));
    assert!(votes_in_the_end(&mut bench));
    assert_eq!(bench.top(), (rank(&put(10)), Final));
}

#[test]
fn a_silent_member_may_be_declared_faulty() {
    let mut bench = merging(Lost, [Voting; 3]);
    bench.silence(3);
    bench.each([1, 2], |peer| peer.hold(&put(10), Final));
    assert!(!votes_in_the_end(&mut bench));
    assert!(!bench.member.passes.apply_override(&Remedy::Declare(vec![NodeId(2), NodeId(3)])));
    assert!(bench.member.passes.apply_override(&Remedy::Declare(vec![NodeId(3)])));
    assert!(votes_in_the_end(&mut bench));
    assert_eq!(bench.top(), (rank(&put(10)), Final));
}

#[test]
fn a_vouch_waits_until_two_peers_have_the_incarnation() {
    assert!(!merging(Lost, [Voting; 3]).member.passes.apply_override(&Remedy::Vouch));
    let mut bench = merging(Unproven, [Unproven, Lost, Unproven]);
    bench.silence(3);
    assert!(bench.member.passes.apply_override(&Remedy::Vouch));
    assert!(!votes_in_the_end(&mut bench));
    bench.peer(2).stance.condition = Unproven;
    assert!(votes_in_the_end(&mut bench));
}

#[test]
fn nobody_votes_in_a_provisional_incarnation() {
    let mut bench = merging(Lost, [Voting; 3]);
    bench.member.begin_merge(Lost, 3, true);
    bench.each(PEERS, |peer| peer.incarnations.extend([(NodeId(0), 3)]));
    assert!(!votes_in_the_end(&mut bench) && bench.member.passes.has_merged());
}

#[test]
fn under_an_override_a_last_copy_is_kept_and_offered() {
    let mut bench = Bench::new();
    bench.save(&put(10));
    bench.each(PEERS, |peer| peer.hold(&put(5), Final));
    bench.orders.is_overridden = true;
    bench.start(None);
    bench.seal(PEERS, 20);
    bench.run();
    assert_eq!((bench.top().0, bench.watermark()), (rank(&put(10)), ballot(11)));
    assert_eq!(bench.offers[0], key(1));
}

#[test]
fn only_a_lost_disk_gives_up_an_orphan_and_only_once_it_has_its_peers_facts() {
    for (condition, is_overridden) in [(Lost, false), (Lost, true), (Unproven, true)] {
        let mut bench = Bench::new();
        let writes = vec![write(key(1), 25, &[], b"v")];
        let orphan = HashedBatch::sign(&cluster(), &server(3), writes).into();
        bench.send(&orphan);
        bench.run_for(5 * MILLISECOND);
        bench.orders.is_overridden = is_overridden;
        bench.start(Some(condition));
        bench.each([1, 2], |peer| peer.hold(&put(10), Accepted));
        bench.seal(PEERS, 20);
        bench.run();
        assert_eq!(bench.top().0, rank(&orphan));
        bench.member.passes.set_informed(true);
        assert!(votes_in_the_end(&mut bench));
        assert_eq!(bench.top().0, rank(&if condition == Lost { put(10) } else { orphan }));
    }
}

pub(super) fn restore(bench: &mut Bench, floor: Ballot) -> Ballot {
    let first = Ballot::first_of(Era(2));
    (bench.orders.era, bench.orders.restore) = (Some(Era(2)), Some((Era(2), floor)));
    bench.start(None);
    bench.each(PEERS, |peer| {
        peer.stance.restored = first;
        (peer.stance.bounds.minimum, peer.stance.bounds.horizon.ballot) = (first, floor);
    });
    first
}

/// The state of key 1 that the member shows to a peer, and to a client.
fn shown_states(bench: &mut Bench) -> (State, State) {
    bench.ask(Request::Open(SlotSet::from_fn(|_| true)));
    let lookup = Request::Lookup {
        namespace: NAMESPACE,
        ids: vec![key(1).id],
        expected: None,
        is_for_old_group: false,
    };
    let Body::Answers(runs, ..) = bench.ask(lookup).body else { panic!("it gives no answer") };
    (runs[0].as_ref().unwrap()[0].1, bench.top().1)
}

#[test]
fn after_a_restore_no_older_top_is_final_until_every_key_is_compared() {
    let mut bench = Bench::new();
    bench.save(&put(10));
    bench.each(PEERS, |peer| peer.hold(&put(5), Accepted));
    bench.each(PEERS, |peer| peer.hold(&batch([write(key(2), 4, &[], b"v")]), Accepted));
    bench.each(PEERS, |peer| peer.ignores = is_lookup);
    let first = restore(&mut bench, ballot(3));
    bench.run();
    assert_eq!((shown_states(&mut bench), bench.watermark()), ((Accepted, Copied), ballot(11)));
    bench.each(PEERS, |peer| peer.ignores = |_| false);
    bench.run_for(3 * SECOND);
    bench.show_horizon([1], first, 0);
    bench.run();
    assert_eq!(shown_states(&mut bench), (Final, Copied), "two horizons complete no era");
    bench.show_horizon([2], first, 0);
    bench.run();
    assert_eq!((bench.top(), bench.watermark()), ((rank(&put(5)), Final), first));
    assert!(bench.member.disk.top(&key(2)).is_some(), "it lists below its watermark");
}

#[test]
fn a_restore_voids_older_votes_horizons_and_disks() {
    let mut bench = Bench::new();
    bench.seal(PEERS, 8);
    bench.show_horizon(PEERS, ballot(8), 0);
    bench.run();
    bench.send(&put(10));
    bench.run_for(10 * MILLISECOND);
    restore(&mut bench, ballot(3));
    bench.each(PEERS, |peer| peer.stance.restored = Ballot::ZERO);
    bench.peer(1).evidence.certificates.0 = vec![super::bench::certificate(ballot(8), 0)];
    bench.send(&put(10));
    let votes = PEERS.map(|member| vote(member, &put(10), Bitmap::all(1))).to_vec();
    bench.peer(1).give_receipt(&put(10), None);
    bench.run_for(250 * MILLISECOND);
    bench
        .member
        .passes
        .learn_votes(&NAMESPACE, &BatchVotes { root: put(10).root(), epoch: 1, votes });
    bench.run();
    assert_eq!((bench.member.acceptor().open_writes(), bench.watermark()), (1, ballot(8)));
    assert_eq!(bench.member.bounds().horizon.ballot, ballot(3));
}

#[test]
fn a_merge_makes_an_undecided_old_record_a_copy() {
    let mut bench = Bench::new();
    bench.member.disk.store(Held::Batched(put(10), 0), Final);
    let ledger = Ledger::of_unproven_tops(Voting, ballot(20));
    bench.member.disk.ledgers.insert(NAMESPACE, (ledger, Default::default()));
    bench.start(Some(Unproven));
    bench.each(PEERS, |peer| peer.stance.condition = Unproven);
    bench.seal(PEERS, 20);
    assert!(votes_in_the_end(&mut bench));
    assert_eq!((bench.top(), bench.watermark()), ((rank(&put(10)), Copied), ballot(10)));
}

pub(super) fn enter(bench: &mut Bench, epoch: u64, phase: Phase) {
    bench.member.regroup(Group { epoch, phase, ..bench.member.group.clone() });
    bench.each(PEERS, |peer| peer.epoch = epoch);
    bench.run();
}

#[test]
fn a_newcomer_reaches_the_endorsements_and_its_watermark_stops_at_the_switch() {
    let mut bench = Bench::with(4, quick());
    let is_merging = |bench: &Bench| bench.member.progress(0, NAMESPACE).is_merging;
    bench.seal(PEERS, 20);
    bench.peer(1).stance.bounds.endorsed = ballot(25);
    bench.run();
    assert!(!bench.member.passes.has_merged());
    bench.seal(PEERS, 30);
    bench.run();
    assert!(bench.member.passes.has_merged() && is_merging(&bench));
    // One may be a liar, and the other speaks of the next group.
    bench.each([2, 3], |peer| peer.stance.bounds.watermark = ballot(50));
    bench.seal([], 50);
    bench.each(PEERS, |peer| peer.hold(&put(40), Accepted));
    bench.each(PEERS, |peer| peer.stance.bounds.minimum = ballot(50));
    bench.each(PEERS, |peer| peer.ignores = |it| !matches!(it, Request::Open(_)));
    bench.peer(3).has_new_accepts = true;
    enter(&mut bench, 3, Phase::Switched { staying: vec![NodeId(3)] });
    assert!(is_merging(&bench));
    bench.each(PEERS, |peer| peer.ignores = |_| false);
    bench.run();
    assert!(!is_merging(&bench) && !bench.member.votes());
    assert_eq!((bench.top(), bench.watermark()), ((rank(&put(40)), Copied), ballot(30)));
}

#[test]
fn a_newcomer_that_comes_after_the_switch_backs_the_horizon_that_it_takes_over() {
    let mut bench = Bench::with(4, quick());
    bench.seal(PEERS, 50);
    bench.show_horizon(PEERS, ballot(30), 0);
    bench.each(PEERS, |peer| peer.hold(&put(10), Copied));
    enter(&mut bench, 2, Phase::Switched { staying: Vec::new() });
    assert!(!bench.member.passes.has_merged());
    bench.each(PEERS, |peer| peer.hold(&put(10), Final));
    bench.run_for(5 * SECOND);
    assert!(bench.member.passes.has_merged());
    assert_eq!((bench.top(), bench.watermark()), ((rank(&put(10)), Final), ballot(30)));
}

#[test]
fn a_newcomer_waits_for_a_silent_old_member_only_once() {
    let mut bench = Bench::with(4, Settings { page: 1, period: SECOND, ..quick() });
    let undecided = batch((1..=20).map(|it| write(key(it), 10, &[], b"v")));
    bench.seal(PEERS, 50);
    bench.peer(1).hold(&undecided, Accepted);
    let phase = Phase::Switched { staying: Vec::new() };
    bench.member.regroup(Group { epoch: 2, phase, ..bench.member.group.clone() });
    bench.each(PEERS, |peer| peer.epoch = 2);
    bench.run_for(SECOND);
    assert_eq!(bench.member.disk.tops().count(), 0);
    bench.run_for(SECOND);
    assert_eq!(bench.member.disk.tops().count(), 20);
}

#[test]
fn after_a_switch_no_top_is_lowered() {
    let mut bench = Bench::with(4, quick());
    bench.seal(PEERS, 50);
    bench.peer(1).hold(&put(40), Accepted);
    bench.run();
    assert_eq!(bench.top(), (rank(&put(40)), Copied));
    bench.each(PEERS, |peer| peer.hold(&put(5), Final));
    enter(&mut bench, 3, Phase::Switched { staying: Vec::new() });
    assert!(bench.member.passes.has_merged());
    assert_eq!(bench.top().0, rank(&put(40)));
}

/// A salvage in which peer 1 has a copy from before a ripe horizon, and peer 3 says that it is intact.
fn salvage_of_a_copy(copy: Condition, second: Condition) -> Bench {
    let mut bench = merging(Lost, [copy, second, Voting]);
    bench.peer(1).hold(&put(10), Final);
    bench.peer(1).stance.bounds.watermark = ballot(11);
    bench.show_horizon([3], ballot(15), SECOND);
    assert!(bench.member.passes.apply_override(&Remedy::Salvage));
    bench
}

fn judge(bench: &mut Bench, trusted: &[u32], keeps_the_rest: bool) {
    let trusted = trusted.iter().map(|it| NodeId(*it)).collect();
    let remedy = Remedy::SalvageWith(Verdict { trusted, keeps_the_rest });
    assert!(bench.member.passes.apply_override(&remedy));
    bench.run_for(20 * SECOND);
}

#[track_caller]
fn assert_doubts(bench: &mut Bench, witness: u32) {
    bench.run_for(20 * SECOND);
    assert!(!bench.member.votes() && bench.offers.is_empty());
    let cause = bench.member.progress(bench.now, NAMESPACE).cause;
    assert_eq!(cause, Some(Cause::Doubted(vec![NodeId(witness)])));
}

#[test]
fn a_salvage_keeps_a_last_copy_that_one_member_calls_dropped() {
    for copy in [Lost, Unproven] {
        let mut bench = salvage_of_a_copy(copy, Lost);
        assert_doubts(&mut bench, 3);
        judge(&mut bench, &[2], false);
        assert_doubts(&mut bench, 3);
        judge(&mut bench, &[2], true);
        assert!(votes_in_the_end(&mut bench));
        assert_eq!(bench.top().0, rank(&put(10)));
    }
}

#[test]
fn a_salvage_doubts_its_own_old_copy() {
    for (trusted, is_kept) in [(3, false), (2, true)] {
        let mut bench = Bench::new();
        bench.save(&put(10));
        bench.start(Some(Unproven));
        bench.seal(PEERS, 20);
        bench.each(PEERS, |peer| peer.tops.clear());
        bench.each([1, 2], |peer| peer.stance.condition = Lost);
        bench.each([1, 2], |peer| peer.stance.bounds.watermark = Ballot::ZERO);
        bench.show_horizon([3], ballot(15), SECOND);
        assert!(bench.member.passes.apply_override(&Remedy::Salvage));
        assert_doubts(&mut bench, 3);
        judge(&mut bench, &[trusted], true);
        assert!(bench.member.votes());
        assert_eq!(bench.top().0 == rank(&put(10)), is_kept);
    }
}

#[test]
fn a_salvage_asks_nothing_about_a_write_that_no_drop_can_have_followed() {
    let expired = batch([tombstone(key(1), 10)]);
    for (held, second_holds) in [(expired, false), (put(16), false), (put(10), true)] {
        let mut bench = salvage_of_a_copy(Unproven, Lost);
        bench.peer(1).hold(&held, Final);
        if second_holds {
            bench.peer(2).hold(&held, Final);
            bench.each([1, 2], |peer| peer.stance.bounds.watermark = ballot(15));
        }
        assert!(votes_in_the_end(&mut bench));
        assert_eq!(bench.top().0, rank(&held));
    }
}

#[test]
fn a_salvage_forgets_a_key_that_two_members_have_dropped() {
    for copy in [Lost, Unproven] {
        let mut bench = salvage_of_a_copy(copy, Voting);
        bench.show_horizon([2], ballot(15), SECOND);
        assert!(votes_in_the_end(&mut bench));
        assert!(bench.top().0.is_absent());
    }
}

#[test]
fn a_salvage_counts_a_survivor_whose_horizon_nobody_can_check() {
    let mut bench = merging(Lost, [Lost, Lost, Voting]);
    bench.peer(3).hold(&put(10), Final);
    bench.show_horizon([3], ballot(15), SECOND);
    bench.peer(3).evidence = Default::default();
    assert!(bench.member.passes.apply_override(&Remedy::Salvage));
    assert!(votes_in_the_end(&mut bench));
    assert_eq!(bench.top(), (rank(&put(10)), Final));
}

#[test]
fn an_heir_takes_from_a_lone_holder_only_what_a_writer_has_signed() {
    let forged = HashedBatch::sign(&cluster(), &server(3), vec![write(key(1), 12, &[], b"v")]);
    for (held, is_taken) in [(put(10), true), (forged.into(), false)] {
        let mut bench = Bench::with(4, quick());
        bench.seal([3], 20);
        bench.peers.insert(0, Bench::new().peers.remove(&1).unwrap());
        bench.reconnect(0);
        bench.each([0, 1, 2], |peer| (peer.epoch, peer.stance) = (2, Stance::vacant()));
        bench.peer(3).hold(&held, Final);
        bench.member.passes.set_overridden(true);
        bench.member.passes.set_informed(true);
        enter(&mut bench, 2, Phase::Switched { staying: Vec::new() });
        assert!(bench.member.passes.apply_override(&Remedy::Salvage));
        bench.run_for(5 * SECOND);
        assert_eq!(bench.top().0 == rank(&held), is_taken);
    }
}

#[test]
fn a_restore_does_not_hide_that_keys_were_dropped_before_their_slots_moved() {
    let idle = Ledger { watermark: ballot(20), ..Ledger::new(Voting) };
    let mut busy = Ledger { ripe: ballot(15), ..idle.clone() };
    (busy.horizon.ballot, busy.horizon.clock) = (ballot(15), SECOND);
    let half = |parity| SlotSet::from_fn(|slot| slot % 2 == parity);
    let mut joined = Ledger::of_parts(&[(half(0), &busy), (half(1), &idle)]);
    joined.restore(Era(2), ballot(20));
    assert_eq!((joined.ripe, joined.horizon.clock), (ballot(15), SECOND));
}

#[test]
fn a_salvage_brings_back_no_key_that_only_one_member_has_dropped() {
    let mut bench = salvage_of_a_copy(Unproven, Lost);
    assert_doubts(&mut bench, 3);
    assert!(bench.top().0.is_absent(), "the deleted key is back");
    judge(&mut bench, &[3], true);
    assert!(votes_in_the_end(&mut bench));
    assert!(bench.top().0.is_absent(), "the deleted key is back");
}

#[test]
fn a_salvage_puts_no_write_of_a_stranger_over_a_last_copy() {
    for copy in [Lost, Unproven] {
        let mut bench = salvage_of_a_copy(copy, Lost);
        let forged = HashedBatch::sign(&cluster(), &server(3), vec![write(key(1), 12, &[], b"v")]);
        bench.peer(3).hold(&forged.into(), Final);
        bench.member.passes.set_informed(true);
        assert!(!votes_in_the_end(&mut bench));
        assert!(bench.member.passes.apply_override(&Remedy::Declare(vec![NodeId(3)])));
        assert!(votes_in_the_end(&mut bench));
        assert_eq!(bench.top().0, rank(&put(10)));
    }
}

#[test]
fn a_restore_does_not_hide_that_keys_were_dropped() {
    let mut bench = Bench::new();
    bench.seal(PEERS, 20);
    bench.show_horizon(PEERS, ballot(15), SECOND);
    bench.run();
    restore(&mut bench, ballot(20));
    let shown = bench.member.bounds().ripe_horizon();
    assert_eq!((shown.ballot, shown.clock), (ballot(15), SECOND));
}

#[test]
fn one_peer_raises_a_horizons_clock_no_further_than_a_restore_and_a_writer_have_dated() {
    for signed in [SECOND, 50 * SECOND] {
        let mut bench = Bench::new();
        let first = restore(&mut bench, ballot(3));
        bench.show_horizon(PEERS, first, 0);
        let above = Ballot { counter: 20, ..first };
        bench.member.passes.raise_ceiling(bench.now, ceiling(NAMESPACE, above, signed));
        bench.peer(1).stance.bounds.horizon.clock = 90 * SECOND;
        bench.run();
        assert_eq!(bench.member.bounds().horizon.clock, signed.min(2 * SECOND));
    }
}
