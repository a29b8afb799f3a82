//! Merges that must end, or say what they need, although no writer has a quorum.

use quorate_member::pass::{Cause, Phase, Settings};
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::formats::bounds::State::{Accepted, Copied, Final};
use quorate_protocol::formats::head_start::HeadStart;
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::pass::Request;
use quorate_protocol::incarnation::Condition::{Lost, Unproven, Voting};
use quorate_protocol::incarnation::Remedy;
use quorate_protocol::map::{NodeId, SlotSet};
use quorate_protocol::time::MILLISECOND;

use super::bench::{Bench, PEERS, is_lookup, put, rank};
use super::merges::{enter, merging, restore, votes_in_the_end};
use super::quick;
use crate::samples::*;

#[test]
fn lookups_of_undecided_keys_leave_a_listing_its_turn() {
    let (patience, lateness) = (10 * MILLISECOND, 20 * MILLISECOND);
    let mut bench = Bench::with(0, Settings { page: 1, patience, lateness, ..quick() });
    bench.start(Some(Lost));
    bench.seal(PEERS, 20);
    let many = batch((1..=100).map(|name| write(key(name), 10, &[], b"v")));
    bench.each([1, 2], |peer| peer.hold(&many, Copied));
    bench.peer(3).ends_listings = false;
    assert!(!votes_in_the_end(&mut bench));
    bench.peer(3).ends_listings = true;
    assert!(votes_in_the_end(&mut bench));
}

#[test]
fn a_listing_goes_on_though_undecided_keys_fill_half_of_its_hints() {
    let mut bench = Bench::with(0, Settings { hints: 3, ..quick() });
    bench.seal(PEERS, 20);
    let undecided = batch([1, 2].map(|name| write(key(name), 10, &[], b"v")));
    bench.each([2, 3], |peer| peer.hold(&undecided, Accepted));
    bench.peer(3).ends_listings = false;
    bench.run();
    bench.peer(3).requests.clear();
    bench.run();
    let asks_for_entries = |it: &Request| matches!(it, Request::Pull { entries: 1.., .. });
    assert!(bench.peer(3).requests.iter().any(asks_for_entries));
}

#[test]
fn a_restored_group_restarts_though_a_dead_write_is_below_its_watermarks() {
    let mut bench = Bench::new();
    bench.seal(PEERS, 20);
    bench.run();
    restore(&mut bench, ballot(3));
    bench.start(Some(Unproven));
    bench.each(PEERS, |peer| peer.absent_state = Accepted);
    bench.each([1, 2], |peer| peer.stance.bounds.watermark = ballot(30));
    bench.peer(1).stance.condition = Unproven;
    bench.peer(2).stance.bounds.endorsed = ballot(30);
    bench.peer(3).hold(&put(10), Copied);
    assert!(votes_in_the_end(&mut bench));
    assert_eq!((bench.top().0, bench.watermark()), (Rank::ABSENT, ballot(20)));
    assert_eq!(bench.member.bounds().endorsed, ballot(30));
}

#[test]
fn a_lost_disk_waits_for_no_writer_that_would_need_its_vote() {
    let mut bench = merging(Lost, [Voting; 3]);
    bench.silence(3);
    bench.each([1, 2], |peer| peer.hold(&put(10), Copied));
    bench.peer(1).stance.bounds.endorsed = ballot(15);
    assert!(bench.member.passes.apply_override(&Remedy::Declare(vec![NodeId(3)])));
    assert!(votes_in_the_end(&mut bench));
    assert_eq!((bench.watermark(), bench.member.bounds().endorsed), (ballot(10), ballot(15)));
}

#[test]
fn a_lost_disk_beside_an_unreadable_last_copy_asks_for_a_salvage() {
    let mut bench = merging(Lost, [Voting, Unproven, Voting]);
    bench.member.passes.set_informed(true);
    bench.peer(3).hold(&put(10), Accepted);
    bench.peer(3).gives_writes = false;
    assert!(!votes_in_the_end(&mut bench));
    assert_eq!(bench.cause(), Some(Cause::Lost(vec![NodeId(0), NodeId(3)])));
    assert!(bench.member.passes.apply_override(&Remedy::Salvage));
    assert!(votes_in_the_end(&mut bench));
}

#[test]
fn a_namespace_whose_hints_are_full_of_undecided_keys_holds_up_no_other() {
    let mut bench = Bench::with(0, Settings { hints: 1, ..quick() });
    bench.start(Some(Lost));
    bench.seal(PEERS, 20);
    bench.peer(3).hold(&batch([1, 2].map(|name| write(key(name), 10, &[], b"v"))), Accepted);
    bench.peer(3).gives_writes = false;
    assert!(!votes_in_the_end(&mut bench));
    assert!(bench.member.passes.has_resumed(bench.now));
}

#[test]
fn an_unreadable_top_is_mended_though_it_is_neither_current_nor_decided() {
    let mut bench = Bench::new();
    bench.send(&put(10));
    bench.silence(3);
    bench.peer(1).hold(&put(10), Accepted);
    bench.peer(2).hold(&put(15), Accepted);
    bench.seal(PEERS, 20);
    bench.run();
    bench.member.disk.unreadable.insert(key(1));
    bench.run();
    assert_eq!((bench.top(), bench.member.disk.unreadable.len()), ((rank(&put(10)), Copied), 0));
}

#[test]
fn an_override_keeps_no_top_that_is_unreadable() {
    let mut bench = Bench::new();
    bench.save(&put(10));
    bench.each(PEERS, |peer| peer.hold(&put(5), Final));
    bench.member.disk.unreadable.insert(key(1));
    bench.orders.is_overridden = true;
    bench.start(None);
    bench.seal(PEERS, 20);
    bench.run();
    assert_eq!((bench.top().0, bench.watermark()), (rank(&put(5)), ballot(20)));
}

#[test]
fn a_merge_that_needs_a_higher_ceiling_holds_up_no_other_namespace() {
    let mut bench = Bench::new();
    bench.save(&put(10));
    bench.each(PEERS, |peer| peer.stance.bounds.endorsed = ballot(30));
    bench.start(Some(Lost));
    assert!(!votes_in_the_end(&mut bench));
    assert_eq!(bench.watermark(), bench.member.bounds().minimum);
    assert!(bench.member.passes.has_resumed(bench.now));
}

#[test]
fn a_newer_write_that_one_member_shows_puts_off_no_offer() {
    let mut bench = Bench::new();
    bench.send(&put(10));
    bench.silence(2);
    bench.peer(3).hold(&put(1000), Accepted);
    bench.peer(3).gives_writes = false;
    bench.seal(PEERS, 20);
    bench.run();
    assert!(bench.offers.contains(&key(1)));
}

#[test]
fn a_full_table_looks_up_the_writes_whose_receipts_it_has_missed() {
    let mut settings = quick();
    (settings.acceptor.open_writes, settings.acceptor.minimum_lag) = (1, 30_000 * MILLISECOND);
    let mut bench = Bench::with(0, settings);
    bench.run();
    bench.send(&put(10));
    bench.each(PEERS, |peer| peer.hold(&put(10), Accepted));
    bench.run();
    assert_eq!(bench.top(), (rank(&put(10)), Final));
}

#[test]
fn a_table_that_has_long_been_full_soon_learns_that_a_write_was_chosen() {
    let mut settings = Settings::default();
    (settings.acceptor.open_writes, settings.acceptor.minimum_lag) = (1, 100_000 * MILLISECOND);
    for wait in [30_000, 35_000, 40_000, 45_000] {
        let mut bench = Bench::with(0, settings);
        bench.run();
        bench.send(&put(10));
        bench.run_for(wait * MILLISECOND);
        bench.each(PEERS, |peer| peer.hold(&put(10), Accepted));
        bench.run_for(3500 * MILLISECOND);
        assert_eq!(bench.top(), (rank(&put(10)), Final));
    }
}

#[test]
fn the_horizon_that_a_lost_disk_has_learned_hides_no_write_from_it() {
    let mut bench = merging(Lost, [Voting, Unproven, Voting]);
    bench.show_horizon([3], ballot(15), 0);
    bench.each(PEERS, |peer| peer.hold(&put(10), Final));
    assert!(votes_in_the_end(&mut bench));
    assert_eq!(bench.top(), (rank(&put(10)), Final));
}

#[test]
fn a_member_with_a_fast_clock_comes_to_admit_the_ballots_that_its_peers_do() {
    let (mut bench, at) = (Bench::new(), |counter| Ballot::at(Era(2), counter));
    bench.seal(PEERS, 9000);
    bench.member.passes.acceptor_mut(&NAMESPACE).unwrap().carry_counter(Era(2), 9000);
    let mut minimum_under = |peer: usize, ceiling: u64| {
        let shown = &mut bench.peer(peer).stance.bounds;
        (shown.minimum, shown.ceiling) = (at(10), at(20));
        bench.run();
        bench.raise_ceiling(at(ceiling));
        bench.member.acceptor().unlisted_bound()
    };
    assert_eq!(minimum_under(1, 20), at(20));
    assert_eq!(minimum_under(1, 30), at(30));
    assert_eq!(minimum_under(2, 40), at(30));
}

#[test]
fn a_newcomer_waits_for_no_writer_while_too_few_of_the_old_group_vote() {
    let mut bench = Bench::with(4, quick());
    bench.peers.insert(0, Bench::new().peers.remove(&1).unwrap());
    bench.reconnect(0);
    bench.seal([0, 1, 2, 3], 50);
    bench.show_horizon([0, 1, 2, 3], ballot(30), 0);
    bench.each([0, 1, 2, 3], |peer| peer.hold(&put(10), Copied));
    bench.each([1, 2], |peer| peer.stance.condition = Unproven);
    bench.peer(0).epoch = 2;
    enter(&mut bench, 2, Phase::Switched { staying: vec![NodeId(1), NodeId(2)] });
    assert!(bench.member.passes.has_merged());
    assert_eq!((bench.top(), bench.watermark()), ((rank(&put(10)), Copied), ballot(10)));
}

/// Members 0 and 1 have left, and have since learned the new group's horizon. Member 3 needs the newcomer to merge.
#[test]
fn a_newcomer_asks_everyone_if_the_old_groups_voters_cannot_agree() {
    let mut bench = Bench::with(4, quick());
    bench.peers.insert(0, Bench::new().peers.remove(&1).unwrap());
    bench.reconnect(0);
    bench.seal([0, 1, 2, 3], 50);
    bench.show_horizon([0, 1, 2, 3], ballot(30), 0);
    bench.each([0, 1], |peer| peer.stance.bounds.watermark = ballot(8));
    bench.each([2, 3], |peer| peer.stance.bounds.watermark = ballot(30));
    bench.each([0, 2, 3], |peer| peer.hold(&put(10), Final));
    bench.peer(1).hold(&put(5), Final);
    bench.peer(3).stance.condition = Unproven;
    bench.peer(0).epoch = 2;
    enter(&mut bench, 2, Phase::Switched { staying: vec![NodeId(2), NodeId(3)] });
    bench.run_for(10_000 * MILLISECOND);
    assert!(bench.member.passes.has_merged(), "the merge never ends");
    assert_eq!(bench.top(), (rank(&put(10)), Final));
}

/// Restored members show their final tops as accepted, and the accepts of those that stay don't count.
#[test]
fn a_newcomer_waits_for_no_writer_in_a_group_that_switched_during_its_restore() {
    for is_complete in [false, true] {
        let mut bench = Bench::with(4, quick());
        bench.each(PEERS, |peer| peer.hold(&put(10), Copied));
        let first = restore(&mut bench, ballot(30));
        bench.each(PEERS, |peer| {
            let shown = &mut peer.stance.bounds;
            shown.watermark = if is_complete { first } else { ballot(30) };
            (shown.ceiling, shown.horizon.ballot) = (first, shown.watermark);
        });
        bench.peer(3).has_new_accepts = true;
        enter(&mut bench, 2, Phase::Switched { staying: vec![NodeId(3)] });
        bench.each(PEERS, |peer| peer.hold(&put(10), Accepted));
        bench.run_for(10_000 * MILLISECOND);
        // Once the restore is complete, f+1 honest members can show the top as final.
        assert_eq!(bench.member.passes.has_merged(), !is_complete);
        assert_eq!((bench.top(), bench.watermark()), ((rank(&put(10)), Copied), ballot(10)));
    }
}

/// No ceiling covers the peer's top, so each listing sheds it.
#[test]
fn a_voter_seldom_repeats_a_listing_that_always_fails() {
    let mut bench = Bench::new();
    bench.peer(3).hold(&put(10), Accepted);
    bench.run_for(10_000 * MILLISECOND);
    bench.peer(3).requests.clear();
    bench.run_for(5000 * MILLISECOND);
    let begins = |it: &&Request| matches!(it, Request::Pull { list, .. } if !list.is_empty());
    let listings = bench.peer(3).requests.iter().filter(begins).count();
    assert!((1..=5).contains(&listings), "{listings}");
}

/// The slots came from a restored group that has since left the map, so no certificate applies to this one.
#[test]
fn a_lost_disk_merges_slots_whose_restore_was_unfinished_when_they_moved() {
    let (mut bench, first) = (merging(Lost, [Voting; 3]), Ballot::first_of(Era(2)));
    bench.member.passes.enter_era(bench.now, &NAMESPACE, Era(2), true);
    bench.peer(1).stance.restored = first;
    assert!(!votes_in_the_end(&mut bench));
    assert!(bench.member.passes.ledgers().all(|(_, (it, _))| it.restored == Ballot::ZERO));
    bench.each(PEERS, |peer| peer.stance.restored = first);
    assert!(votes_in_the_end(&mut bench), "the merge never ends");
}

#[test]
fn a_newcomer_that_has_got_past_the_old_group_needs_no_more_from_it() {
    let mut bench = Bench::with(4, quick());
    bench.seal(PEERS, 30);
    bench.run();
    bench.seal(PEERS, 20);
    bench.each(PEERS, |peer| peer.hold(&put(10), Final));
    bench.member.passes.set_overridden(true);
    bench.member.passes.set_condition(Voting);
    enter(&mut bench, 2, Phase::Switched { staying: Vec::new() });
    assert!(!bench.member.passes.has_merged(), "it would vote with no other merge");
    bench.member.passes.set_condition(Unproven);
    bench.run();
    assert!(bench.member.passes.has_merged(), "the merge never ends");
}

#[test]
fn a_voter_stops_looking_up_the_keys_that_a_liar_has_invented() {
    let mut bench = Bench::with(0, Settings { page: 1, ..quick() });
    bench.seal(PEERS, 20);
    bench.seal([], 40);
    bench.peer(3).hold(&batch((1..=100).map(|name| write(key(name), 30, &[], b"v"))), Accepted);
    bench.peer(3).answers_absent = true;
    bench.run();
    bench.reconnect(3);
    bench.peer(1).requests.clear();
    bench.run();
    assert!(!bench.peer(1).requests.iter().any(is_lookup));
}

/// Peer 3 lies, and never ends its merge.
#[test]
fn a_lost_disk_waits_for_no_writer_while_too_few_vote() {
    let mut bench = merging(Lost, [Voting, Voting, Unproven]);
    bench.peer(1).hold(&put(10), Final);
    bench.peer(1).stance.bounds.endorsed = ballot(15);
    assert!(votes_in_the_end(&mut bench));
    assert_eq!((bench.top(), bench.watermark()), ((rank(&put(10)), Copied), ballot(10)));
    assert_eq!(bench.member.bounds().endorsed, ballot(15));
}

/// Peers 1 and 2 replace an unchosen top between its lookup and its fetch. An operator would be told to salvage
/// the group.
#[test]
fn members_that_have_replaced_a_top_are_not_called_lost() {
    let mut bench = merging(Lost, [Voting; 3]);
    bench.member.passes.set_informed(true);
    bench.each([1, 2], |peer| peer.hold(&put(15), Accepted));
    bench.peer(3).hold(&put(10), Final);
    bench.each(PEERS, |peer| peer.forged = Some(Held::Batched(put(10), 0).signed()));
    for _ in 0..300 {
        bench.step();
        assert!(!matches!(bench.cause(), Some(Cause::Lost(_))));
    }
    bench.each(PEERS, |peer| peer.hold(&put(10), Final));
    assert!(votes_in_the_end(&mut bench));
}

/// A damaged disk with 200 keys, beside two voters and peer 3, which merges too.
fn comparing_with_everyone() -> Bench {
    let mut bench = Bench::with(0, Settings { page: 1, ..quick() });
    let all = batch((1..=200).map(|name| write(key(name), 10, &[], b"v")));
    (0..200).for_each(|at| bench.member.disk.store(Held::Batched(all.clone(), at), Final));
    let ledger = Ledger::of_unproven_tops(Lost, ballot(20));
    bench.member.disk.ledgers.insert(NAMESPACE, (ledger, Default::default()));
    bench.start(Some(Lost));
    bench.seal(PEERS, 20);
    bench.each(PEERS, |peer| peer.hold(&all, Final));
    bench.peer(3).stance.condition = Unproven;
    bench
}

/// Lets peer 3 answer one lookup in 50 ms.
fn step_slowly(bench: &mut Bench) {
    let is_due = bench.now.is_multiple_of(50 * MILLISECOND);
    bench.peer(3).ignores = if is_due { |_| false } else { is_lookup };
    bench.step();
}

#[test]
fn a_merge_from_everyone_goes_at_the_pace_of_the_slowest() {
    let mut bench = comparing_with_everyone();
    (0..12_000).for_each(|_| step_slowly(&mut bench));
    let lookups = bench.peer(1).requests.iter().filter(|it| is_lookup(it)).count();
    assert_eq!((bench.member.votes(), lookups), (true, 200));
}

/// It would begin its comparison again in its next incarnation, and then call itself a voter.
#[test]
fn a_lost_disk_blames_no_writer_while_its_comparison_goes_on() {
    let mut bench = comparing_with_everyone();
    bench.peer(2).hold(&batch([write(key(0), 15, &[], b"v")]), Accepted);
    bench.peer(2).gives_writes = false;
    while !bench.member.passes.is_caught_up(bench.now) {
        assert!(bench.now < 60_000 * MILLISECOND);
        step_slowly(&mut bench);
    }
    assert_eq!(bench.member.progress(bench.now, NAMESPACE).unsettled_keys, 1);
}

/// The other members that had peer 1's head start have left, or lost their disks.
#[test]
fn a_namespace_in_which_a_needed_peer_cannot_count_holds_up_no_other() {
    let mut bench = merging(Lost, [Voting; 3]);
    let (slots, horizon) =
        (SlotSet::from_fn(|it| it % 2 == 0), Horizon { ballot: ballot(15), clock: 9 });
    let start = HeadStart { slots, watermark: ballot(15), horizon, ripe: ballot(15) };
    bench.peer(1).evidence.head_starts = Some([start].into_iter().collect());
    assert!(!votes_in_the_end(&mut bench));
    assert!(bench.member.passes.has_resumed(bench.now));
}

/// Peer 3 lies. It serves its peers and turns clients away, so a writer needs the lost disk's vote after all.
#[test]
fn a_lost_disk_stops_waiting_for_a_writer_that_tries_in_vain() {
    let mut bench = merging(Lost, [Voting; 3]);
    bench.peer(1).hold(&put(10), Final);
    bench.peer(1).stance.bounds.endorsed = ballot(15);
    assert!(!votes_in_the_end(&mut bench), "no writer has tried");
    bench.raise_ceiling(ballot(30));
    assert!(!votes_in_the_end(&mut bench), "a writer has tried only once");
    bench.run();
    bench.raise_ceiling(ballot(40));
    assert!(votes_in_the_end(&mut bench), "the merge never ends");
    assert_eq!((bench.top(), bench.watermark()), ((rank(&put(10)), Copied), ballot(10)));
    assert_eq!(bench.member.bounds().endorsed, ballot(15));
}

/// The newcomer's own group was restored, from copies on which it had these slots.
#[test]
fn a_restored_newcomer_merges_from_a_group_that_was_not_restored() {
    for is_of_old_group in [false, true] {
        let (mut bench, first) = (Bench::with(4, quick()), Ballot::first_of(Era(2)));
        let mut ledger = Ledger::new(Lost);
        ledger.restore(Era(2), Ballot::ZERO);
        bench.member.disk.ledgers.insert(NAMESPACE, (ledger, Default::default()));
        bench.start(None);
        if is_of_old_group {
            bench.member.passes.restore(&NAMESPACE, Era(2), Ballot::ZERO);
        }
        bench.each(PEERS, |peer| {
            (peer.stance.bounds.ceiling, peer.stance.bounds.minimum) = (first, first);
            peer.hold(&put(10), Final);
        });
        enter(&mut bench, 2, Phase::Switched { staying: Vec::new() });
        assert_eq!(bench.member.passes.has_merged(), !is_of_old_group);
        assert_eq!(bench.top().0.is_absent(), is_of_old_group);
    }
}

/// The same, from a group that has dropped keys under a horizon from before that restore.
fn restored_newcomer_below_a_horizon() -> Bench {
    let (mut bench, first) = (Bench::with(4, quick()), Ballot::first_of(Era(2)));
    let mut ledger = Ledger::new(Lost);
    ledger.restore(Era(2), Ballot::ZERO);
    bench.member.disk.ledgers.insert(NAMESPACE, (ledger, Default::default()));
    bench.member.disk.store(Held::Batched(put(5), 0), Final);
    bench.start(None);
    bench.show_horizon(PEERS, ballot(15), 9);
    bench.each(PEERS, |peer| {
        (peer.stance.bounds.ceiling, peer.stance.bounds.minimum) = (first, first);
    });
    bench
}

#[test]
fn a_restored_newcomer_merges_from_a_group_whose_horizon_is_older_than_the_restore() {
    let mut bench = restored_newcomer_below_a_horizon();
    enter(&mut bench, 2, Phase::Switched { staying: Vec::new() });
    assert!(bench.member.passes.has_merged(), "{:?}", bench.cause());
    assert!(bench.top().0.is_absent() && bench.watermark() >= ballot(15));
}

#[test]
fn a_restored_newcomers_watermark_backs_the_horizon_that_it_cannot_take() {
    let mut bench = restored_newcomer_below_a_horizon();
    bench.each([2, 3], |peer| {
        (peer.stance.bounds.horizon, peer.stance.bounds.ripe) = Default::default();
    });
    bench.peer(1).hold(&put(10), Final);
    bench.peer(3).hold(&put(10), Copied);
    bench.peer(3).stance.bounds.watermark = ballot(10);
    enter(&mut bench, 2, Phase::Switched { staying: Vec::new() });
    bench.run_for(10_000 * MILLISECOND);
    assert_eq!((bench.member.passes.has_merged(), bench.watermark()), (false, ballot(10)));
    bench.peer(3).hold(&put(10), Final);
    bench.run_for(20_000 * MILLISECOND);
    assert!(bench.member.passes.has_merged() && bench.watermark() >= ballot(15));
}

/// Peer 3 is down and has the only sound copy of the member's top. Peer 2 has an unfinished write, which may be older.
fn unreadable_beside_a_silent_peer() -> Bench {
    let mut bench = Bench::new();
    bench.member.disk.store(Held::Batched(put(12), 0), Final);
    bench.seal([], 20);
    bench.silence(3);
    bench.peer(2).hold(&put(11), Accepted);
    bench.member.disk.unreadable.insert(key(1));
    bench.seal(PEERS, 20);
    bench.run_for(10_000 * MILLISECOND);
    bench
}

#[test]
fn a_member_that_cannot_read_an_undecided_key_names_the_silent_peer() {
    assert_eq!(unreadable_beside_a_silent_peer().cause(), Some(Cause::Following(vec![NodeId(3)])));
}

/// A dead writer's last ceiling and write reached one member, whose damage has taken the ceiling.
#[test]
fn a_top_above_every_ceiling_stalls_no_merge_from_everyone() {
    for holder in [0, 1] {
        let mut bench = Bench::new();
        bench.each([2, 3], |peer| peer.hold(&put(10), Accepted));
        if holder == 0 {
            bench.member.disk.store(Held::Batched(put(30), 0), Final);
            let ledger = Ledger::of_unproven_tops(Lost, Ballot::first_of(Era::FIRST));
            bench.member.disk.ledgers.insert(NAMESPACE, (ledger, Default::default()));
        } else {
            bench.peer(holder).hold(&put(30), Accepted);
            bench.peer(holder).lists = false;
        }
        bench.start(Some([Lost, Unproven][holder]));
        bench.peer(1).stance.condition = [Unproven, Lost][holder];
        bench.seal(PEERS, 20);
        bench.member.passes.set_informed(true);
        bench.member.passes.set_overridden(true);
        assert!(!votes_in_the_end(&mut bench), "it may be a saved write's last copy");
        bench.member.passes.set_overridden(false);
        assert!(votes_in_the_end(&mut bench), "the merge never ends");
        assert_eq!(bench.top(), (rank(&put(10)), Copied));
    }
}

/// Peer 1 holds a write that may be dead or saved. The watermarks that could tell are gone, but for peer 2's.
fn disputed() -> Bench {
    let mut bench = merging(Unproven, [Unproven, Voting, Lost]);
    bench.peer(1).hold(&put(10), Accepted);
    bench.show_horizon([2], ballot(15), 0);
    bench.run();
    bench
}

#[test]
#[should_panic(expected = "the merge waits for the operator")]
fn known_issue_a_liar_beside_a_lost_disk_stalls_a_merge_with_a_dead_write() {
    assert!(votes_in_the_end(&mut disputed()), "the merge waits for the operator");
}

/// If peer 1 lies, the key was deleted and dropped. If peer 2 does, peer 1 has a saved write's last copy.
#[test]
fn a_merge_names_a_key_on_which_members_cannot_agree() {
    let cause = Some(Cause::Disputed(key(1).id, vec![NodeId(1), NodeId(2)]));
    for (liar, top) in [(1, Rank::ABSENT), (2, rank(&put(10)))] {
        let mut bench = disputed();
        bench.peer(1).stance.bounds.watermark = ballot(15);
        assert!(!votes_in_the_end(&mut bench));
        assert_eq!(bench.cause(), cause);
        assert!(bench.member.passes.apply_override(&Remedy::Declare(vec![NodeId(liar)])));
        assert!(votes_in_the_end(&mut bench));
        assert_ne!(bench.cause(), cause);
        assert_eq!(bench.top().0, top);
    }
}

/// A merge that needs every member, of which one shows a ceiling that nobody has signed.
fn unverified() -> Bench {
    let mut bench = merging(Unproven, [Unproven, Voting, Voting]);
    bench.peer(3).stance.bounds.ceiling = ballot(99);
    bench
}

#[test]
#[should_panic(expected = "the merge waits for the operator")]
fn known_issue_a_liar_stalls_a_merge_from_everyone_with_a_made_up_ceiling() {
    assert!(votes_in_the_end(&mut unverified()), "the merge waits for the operator");
}

#[test]
fn a_merge_names_a_member_whose_ceiling_nobody_has_signed() {
    let mut bench = unverified();
    assert!(!votes_in_the_end(&mut bench));
    assert_eq!(bench.cause(), Some(Cause::Unverified(vec![NodeId(3)])));
    assert!(bench.member.passes.apply_override(&Remedy::Declare(vec![NodeId(3)])));
    assert!(votes_in_the_end(&mut bench));
}

#[test]
fn a_lookup_asks_a_member_again_whose_session_has_ended() {
    let mut bench = Bench::with(0, Settings { patience: 500 * MILLISECOND, ..quick() });
    bench.silence(3);
    bench.each([1, 2], |peer| peer.hold(&put(10), Final));
    bench.peer(2).ignores = is_lookup;
    bench.seal(PEERS, 20);
    bench.run();
    assert!(bench.peer(2).requests.iter().any(is_lookup));
    bench.reconnect(2);
    bench.peer(2).ignores = |_| false;
    bench.run();
    assert_eq!(bench.top(), (rank(&put(10)), Final));
}

/// Every other write that needs this member waits too.
#[test]
#[should_panic(expected = "it waits for the minimum ballot")]
fn known_issue_a_write_that_peers_had_no_room_for_keeps_a_table_full() {
    let mut settings = quick();
    (settings.acceptor.open_writes, settings.acceptor.minimum_lag) = (1, 10_000 * MILLISECOND);
    let mut bench = Bench::with(0, settings);
    bench.run();
    bench.send(&put(10));
    bench.run_for(5000 * MILLISECOND);
    assert!(!bench.member.acceptor().is_full(), "it waits for the minimum ballot");
}
