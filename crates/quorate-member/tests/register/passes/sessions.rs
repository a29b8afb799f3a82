//! What a follower keeps from one session to the next, and what a merge does with live writes and with liars.

use quorate_member::pass::{Phase, Settings};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::State::{self, Accepted, Final};
use quorate_protocol::formats::pass::Request;
use quorate_protocol::incarnation::Condition::{Lost, Unproven, Voting};
use quorate_protocol::incarnation::Remedy;
use quorate_protocol::map::NodeId;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::Cursor;

use super::bench::{Bench, PEERS, Puppet, is_lookup, put, rank};
use super::merges::{enter, merging};
use super::quick;
use crate::samples::*;

const CURSOR: Option<Cursor> = Some(Cursor { issuer: 1, position: 9 });
const RECEIPTED: Option<(Cursor, u64)> = Some((CURSOR.unwrap(), 4));

fn lookups(bench: &mut Bench) -> usize {
    bench.peer(1).requests.iter().filter(|it| is_lookup(it)).count()
}

#[test]
fn a_listing_that_goes_on_in_another_session_keeps_its_hints() {
    let mut bench = Bench::new();
    bench.silence(2);
    bench.peer(1).cursor = CURSOR;
    bench.peer(1).hold(&put(10), Accepted);
    bench.seal(PEERS, 20);
    bench.run();
    bench.reconnect(1);
    bench.run();
    assert!(bench.watermark() <= ballot(10));
}

#[test]
fn a_listing_goes_back_for_the_hints_that_it_has_shed() {
    let mut bench = Bench::with(0, Settings { hints: 2, ..quick() });
    let saved = batch([1, 2, 3, 4, 5].map(|it| write(key(it), 10, &[], b"v")));
    bench.each(PEERS, |peer| peer.hold(&saved, Final));
    bench.each(PEERS, |peer| peer.cursor = CURSOR);
    bench.seal(PEERS, 20);
    bench.run_for(5 * SECOND);
    assert_eq!((bench.watermark(), bench.member.disk.tops().count()), (ballot(20), 5));
}

/// Where the last listing of a peer began.
fn listed_from(bench: &mut Bench, peer: usize) -> Option<Cursor> {
    let wanted = |it: &Request| {
        if let Request::Pull { list, .. } = it { list.first().copied() } else { None }
    };
    bench.peer(peer).requests.iter().rev().find_map(wanted).unwrap().from
}

/// The member hears of a later incarnation of itself, and merges with no restart.
fn merge_again(bench: &mut Bench, number: u32) {
    bench.member.passes.begin_merge(Lost, number, false);
    bench.each(PEERS, |peer| peer.incarnations.extend([(NodeId(0), number)]));
    bench.run();
}

#[test]
fn a_listing_goes_on_from_the_last_receipts_of_a_voter() {
    let mut bench = merging(Lost, [Voting, Unproven, Voting]);
    bench.silence(3);
    bench.each(PEERS, |peer| peer.receipted = RECEIPTED);
    bench.run();
    enter(&mut bench, 2, Phase::Serving);
    assert_eq!([1, 2].map(|peer| listed_from(&mut bench, peer)), [CURSOR, None]);
}

#[test]
fn a_new_incarnation_of_either_side_lists_nothing_twice() {
    let mut bench = Bench::new();
    bench.each(PEERS, |peer| peer.receipted = RECEIPTED);
    bench.run();
    bench.each(PEERS, |peer| peer.incarnations.extend([(NodeId(1), 7)]));
    bench.run();
    assert_eq!([1, 2].map(|peer| listed_from(&mut bench, peer)), [CURSOR, None]);
    merge_again(&mut bench, 9);
    assert_eq!((listed_from(&mut bench, 2), bench.member.votes()), (CURSOR, true));
}

fn is_listing(request: &Request) -> bool {
    matches!(request, Request::Pull { list, .. } if list.iter().any(|it| it.namespace == NAMESPACE))
}

/// Every page of peer 2 has a receipt meanwhile.
fn run_beside_writers(bench: &mut Bench, duration: Micros) {
    for _ in 0..duration / (50 * MILLISECOND) {
        bench.peer(2).give_receipt(&put(1), None);
        bench.run_for(50 * MILLISECOND);
    }
}

/// A voter that has followed everyone, and whose peers' receipts are for a write that it has.
fn beside_writers() -> Bench {
    let mut bench = Bench::with(0, Settings { longest_pause: 16 * SECOND, ..quick() });
    bench.save(&put(1));
    bench.peer(2).batches = vec![put(1)];
    run_beside_writers(&mut bench, SECOND);
    bench.peer(1).requests.clear();
    bench
}

#[test]
fn a_peer_that_keeps_taking_incarnations_is_listed_only_when_the_watermark_needs_it() {
    let mut bench = beside_writers();
    for number in 2..60 {
        bench.each(PEERS, |peer| peer.incarnations.extend([(NodeId(1), number)]));
        bench.seal(PEERS, 10 * u64::from(number));
        run_beside_writers(&mut bench, 1500 * MILLISECOND);
        assert_eq!(bench.watermark(), ballot(10 * u64::from(number)));
        assert!(!bench.peer(1).requests.iter().any(is_listing), "{number}");
    }
    bench.seal([1, 2], 1000);
    run_beside_writers(&mut bench, 5 * SECOND);
    assert_eq!(bench.watermark(), ballot(1000));
}

#[test]
fn with_no_writers_a_peer_that_keeps_taking_incarnations_is_listed_once_for_each() {
    let mut bench = Bench::with(0, Settings { longest_pause: 16 * SECOND, ..quick() });
    for number in 2..12 {
        bench.peer(1).requests.clear();
        bench.each(PEERS, |peer| peer.incarnations.extend([(NodeId(1), number)]));
        bench.seal(PEERS, 10 * u64::from(number));
        bench.run();
        assert_eq!(bench.watermark(), ballot(10 * u64::from(number)));
        assert_eq!(
            bench.peer(1).requests.iter().filter(|it| is_listing(it)).count(),
            1,
            "{number}"
        );
    }
    bench.seal([1, 2], 200);
    bench.run_for(5 * SECOND);
    assert_eq!(bench.watermark(), ballot(200));
}

#[test]
fn a_spare_peer_is_listed_after_a_minute_or_once_writers_rest_or_another_peer_leaves() {
    let endings: [fn(&mut Bench); 3] = [
        |bench| run_beside_writers(bench, 6 * SECOND),
        Bench::run,
        |bench| {
            bench.member.passes.disconnected(NodeId(3));
            run_beside_writers(bench, 200 * MILLISECOND);
        },
    ];
    for end in endings {
        let mut bench = beside_writers();
        for _ in 0..12 {
            bench.reconnect(1);
            run_beside_writers(&mut bench, 5 * SECOND);
        }
        assert!(!bench.peer(1).requests.iter().any(is_listing));
        end(&mut bench);
        assert!(bench.peer(1).requests.iter().any(is_listing));
    }
}

#[test]
fn a_missed_batch_is_asked_of_one_peer_until_that_is_slow() {
    let mut bench = Bench::new();
    bench.seal(PEERS, 5);
    bench.raise_ceiling(ballot(20));
    bench.run();
    let batches = Vec::from_iter((1..=20).map(|it| batch([write(key(it), 10, &[], b"v")])));
    bench.each(PEERS, |peer| {
        batches.iter().for_each(|batch| peer.give_receipt(batch, None));
        peer.batches.clone_from(&batches);
    });
    bench.peer(1).ignores = |it| matches!(it, Request::Batches(_));
    bench.run_for(250 * MILLISECOND);
    assert_eq!(bench.member.disk.tops().count(), 20);
    let roots = |it: &Request| if let Request::Batches(roots) = it { roots.len() } else { 0 };
    let asked = PEERS.map(|peer| bench.peer(peer).requests.iter().map(roots).sum::<usize>());
    assert_eq!((asked[0], asked[1] + asked[2]), (10, 20));
}

/// The member accepts a write and begins a merge. Of the `later` peers, it hears only then that they have accepted too.
fn state_after_a_merge_begins<const N: usize>(later: [usize; N]) -> State {
    let mut bench = Bench::new();
    bench.seal(PEERS, 5);
    bench.run();
    bench.send(&put(10));
    bench.peer(1).give_receipt(&put(10), None);
    bench.run_for(150 * MILLISECOND);
    bench.member.passes.begin_merge(Lost, 9, true);
    bench.each(PEERS, |peer| peer.incarnations.extend([(NodeId(0), 9)]));
    bench.each(later, |peer| peer.give_receipt(&put(10), None));
    bench.run_for(150 * MILLISECOND);
    bench.top().1
}

#[test]
fn a_new_incarnation_keeps_its_peers_receipts_and_not_its_own() {
    assert_eq!(state_after_a_merge_begins([2]), Accepted);
    assert_eq!(state_after_a_merge_begins([2, 3]), Final);
}

#[test]
fn a_receipt_that_comes_ahead_of_its_batch_counts_while_a_listing_lasts() {
    let mut bench = Bench::new();
    bench.seal(PEERS, 5);
    bench.raise_ceiling(ballot(20));
    bench.run();
    bench.peer(1).ends_listings = false;
    bench.member.passes.begin_merge(Lost, 9, true);
    bench.each(PEERS, |peer| peer.incarnations.extend([(NodeId(0), 9)]));
    bench.run();
    bench.each(PEERS, |peer| {
        peer.give_receipt(&put(10), None);
        peer.batches = vec![put(10)];
    });
    bench.run();
    assert_eq!((bench.top(), lookups(&mut bench)), ((rank(&put(10)), Final), 0));
}

#[test]
fn a_listed_key_becomes_a_hint_only_once_its_first_lookup_has_failed() {
    let mut bench = Bench::new();
    bench.seal(PEERS, 5);
    bench.raise_ceiling(ballot(20));
    bench.run();
    (bench.peer(1).cursor, bench.peer(1).ends_listings) = (CURSOR, false);
    bench.peer(1).hold(&put(10), Accepted);
    bench.peer(3).ignores = is_lookup;
    bench.peer(2).ignores = is_lookup;
    bench.reconnect(1);
    bench.run_for(100 * MILLISECOND);
    // The key is on the agenda, and its cursor has yet to count.
    assert_eq!((lookups(&mut bench), bench.member.passes.backlog()), (1, 1));
    bench.reconnect(1);
    bench.run();
    assert_eq!((listed_from(&mut bench, 1), bench.member.passes.backlog()), (None, 2));
}

/// The member begins a merge, whose first pages repeat these peers' receipts of a write.
fn replaying<const N: usize>(holders: [usize; N], edit: impl Fn(&mut Puppet)) -> Bench {
    let mut bench = Bench::new();
    bench.seal(PEERS, 5);
    bench.raise_ceiling(ballot(20));
    bench.each(PEERS, |peer| (peer.receipted, peer.replay) = (RECEIPTED, Some(Vec::new())));
    bench.run();
    bench.each(holders, |peer| {
        peer.hold(&put(10), Accepted);
        peer.give_receipt(&put(10), None);
        (peer.replay, peer.batches) = (Some(std::mem::take(&mut peer.receipts)), vec![put(10)]);
        edit(peer);
    });
    merge_again(&mut bench, 9);
    bench
}

#[test]
fn a_merge_takes_the_writes_of_a_replay_with_no_listing_and_no_lookup() {
    let mut bench = replaying(PEERS, |_| ());
    assert_eq!((bench.top(), bench.member.votes()), ((rank(&put(10)), Final), true));
    assert_eq!(lookups(&mut bench), 0);
}

/// Peer 2 hides a write that the member may have voted for, so only one receipt shows it.
#[test]
fn a_merge_waits_for_each_write_of_a_replay() {
    let withholdings: [fn(&mut Puppet); 3] = [
        |peer| peer.gives_writes = false,
        |peer| peer.ignores = |it| matches!(it, Request::Batches(_)),
        |peer| (peer.batches, peer.ends_listings) = (Vec::new(), false),
    ];
    for withhold in withholdings {
        assert!(!replaying([1], withhold).member.votes());
    }
    let bench = replaying([1], |_| ());
    assert_eq!((bench.top().0, bench.member.votes()), (rank(&put(10)), true));
}

#[test]
fn a_merge_keeps_no_hint_of_a_live_write_that_is_soon_chosen() {
    let mut bench = merging(Lost, [Voting; 3]);
    bench.each(PEERS, |peer| peer.stance.bounds.endorsed = ballot(99));
    bench.run();
    bench.send(&put(30));
    bench.each(PEERS, |peer| peer.give_receipt(&put(30), None));
    bench.peer(3).ignores = |_| true;
    while !bench.peer(1).receipts.is_empty() || !bench.peer(2).receipts.is_empty() {
        bench.step();
    }
    bench.run_for(5 * MILLISECOND);
    assert_eq!(bench.member.passes.backlog(), 1, "it holds only the batch's tally");
    bench.peer(3).ignores = |_| false;
    bench.run();
    assert_eq!((bench.top(), lookups(&mut bench)), ((rank(&put(30)), Final), 0));
}

#[test]
fn no_cursor_outlasts_a_merge_under_an_override() {
    for is_declared in [false, true] {
        let mut bench = merging(Lost, [Voting; 3]);
        bench.each(PEERS, |peer| peer.hold(&put(10), Final));
        bench.each(PEERS, |peer| peer.receipted = RECEIPTED);
        let declared = Remedy::Declare(vec![NodeId(3)]);
        assert!(!is_declared || bench.member.passes.apply_override(&declared));
        bench.run();
        merge_again(&mut bench, 9);
        assert_eq!(listed_from(&mut bench, 1), CURSOR.filter(|_| !is_declared));
    }
}

#[test]
fn a_receipt_whose_batch_is_gone_holds_the_cursor_back() {
    let mut bench = Bench::new();
    bench.run();
    bench.peer(1).give_receipt(&put(10), None);
    (bench.peer(1).receipted, bench.peer(1).requests) = (RECEIPTED, Vec::new());
    bench.run();
    assert_eq!(listed_from(&mut bench, 1), None);
}

/// Peer 2 hides a saved write, so only one receipt shows it.
#[test]
fn the_merge_at_a_switch_waits_for_the_writes_that_receipts_have_shown() {
    let mut bench = Bench::with(4, quick());
    bench.seal(PEERS, 5);
    bench.raise_ceiling(ballot(20));
    bench.run();
    bench.peer(1).hold(&put(10), Accepted);
    bench.peer(1).give_receipt(&put(10), None);
    (bench.peer(1).batches, bench.peer(1).receipted) = (vec![put(10)], RECEIPTED);
    bench.peer(1).gives_writes = false;
    bench.run();
    enter(&mut bench, 2, Phase::Switched { staying: Vec::new() });
    assert!(listed_from(&mut bench, 1) == CURSOR && bench.member.passes.is_merging());
    bench.peer(1).gives_writes = true;
    bench.run();
    assert!(bench.top().0 == rank(&put(10)) && !bench.member.passes.is_merging());

    enter(&mut bench, 3, Phase::Switched { staying: Vec::new() });
    assert_eq!(listed_from(&mut bench, 1), None);
}

#[test]
fn a_peer_that_lists_for_ever_is_held_to_its_ration_while_there_are_clients() {
    let listed = |has_clients: bool| {
        let mut bench = Bench::with(0, Settings { least_ration: 1000, ..quick() });
        let held = batch((0..60).map(|it| write(key(it), 5, &[], b"v")));
        (0..60).for_each(|at| bench.member.disk.store(Held::Batched(held.clone(), at), Final));
        bench.peer(1).hold(&held, Final);
        (bench.peer(1).ends_listings, bench.peer(1).repeats) = (false, true);
        bench.raise_ceiling(ballot(6));
        for _ in 0..2000 {
            if has_clients {
                bench.member.passes.note_clients(bench.now, 0);
            }
            bench.step();
        }
        let is_listing = |it: &&Request| matches!(it, Request::Pull { entries: 1.., .. });
        120 * bench.peer(1).requests.iter().filter(is_listing).count()
    };
    assert!(listed(false) > 100_000);
    assert!((20_000..23_000).contains(&listed(true)));
}

#[test]
fn a_merge_soon_asks_a_liar_again() {
    let mut bench = Bench::new();
    bench.start(Some(Lost));
    let mut forged = Held::Batched(put(10), 0).signed();
    forged.proof.signature = Held::Batched(put(11), 0).signed().proof.signature;
    bench.each(PEERS, |peer| peer.hold(&put(10), Final));
    bench.each(PEERS, |peer| peer.forged = Some(forged.clone()));
    bench.seal(PEERS, 20);
    bench.run_for(50 * MILLISECOND);
    bench.each(PEERS, |peer| peer.forged = None);
    bench.run();
    assert!(!bench.offences.is_empty() && bench.member.votes());
}

/// Key 2 raises the bound that the store shows of key 1.
#[test]
fn a_merge_takes_live_writes_of_a_busy_key_with_no_lookup() {
    let mut bench = Bench::new();
    bench.member.disk.segment_bits = 8;
    bench.start(Some(Lost));
    bench.seal(PEERS, 1);
    bench.each(PEERS, |peer| peer.stance.bounds.endorsed = ballot(99));
    bench.run();
    let other = batch([write(key(2), 50, &[], b"v")]);
    for live in [other, put(10), put(30), put(20)] {
        bench.send(&live);
        bench.each(PEERS, |peer| peer.give_receipt(&live, None));
        bench.run();
    }
    assert!(!bench.member.votes());
    assert_eq!((bench.top(), lookups(&mut bench)), ((rank(&put(30)), Final), 0));
}

#[test]
fn keys_that_are_retried_share_their_lookups() {
    let mut bench = Bench::new();
    bench.seal(PEERS, 5);
    bench.raise_ceiling(ballot(20));
    for number in 1..=20 {
        bench.peer(2).hold(&batch([write(key(number), 10, &[], b"v")]), Accepted);
        bench.reconnect(2);
        bench.run_for(70 * MILLISECOND);
    }
    bench.run_for(3 * SECOND);
    let before = lookups(&mut bench);
    bench.run_for(3 * SECOND);
    assert!((1..=4).contains(&(lookups(&mut bench) - before)));
}

/// An operator who saw it vote would take the next disk away. Peer 3 lies, and drops its session now and then.
#[test]
fn a_lost_disk_does_not_blame_a_namespace_for_a_lack_of_voters() {
    let mut bench = Bench::new();
    bench.member.disk.merging_peers.push(NodeId(3));
    bench.start(Some(Lost));
    bench.each([1, 2], |peer| peer.hold(&put(10), Final));
    bench.peer(3).hold(&put(15), Accepted);
    (bench.peer(3).stance.condition, bench.peer(3).gives_writes) = (Unproven, false);
    bench.seal(PEERS, 20);
    for _ in 0..10 {
        bench.run_for(700 * MILLISECOND);
        assert!(!bench.member.passes.has_resumed(bench.now));
        bench.member.passes.disconnected(NodeId(3));
        let before = lookups(&mut bench);
        bench.run_for(500 * MILLISECOND);
        assert_eq!(lookups(&mut bench), before, "no lookup could have a quorum");
        bench.reconnect(3);
    }
}

/// The listing's bound is above the write that has since replaced the listed one.
#[test]
fn a_key_that_is_written_between_its_listing_and_its_lookup_is_looked_up_once() {
    let mut bench = Bench::new();
    bench.each(PEERS, |peer| peer.hold(&put(10), Final));
    bench.each(PEERS, |peer| (peer.ignores, peer.least_bound) = (is_lookup, ballot(30)));
    bench.seal(PEERS, 5);
    bench.raise_ceiling(ballot(40));
    bench.run_for(50 * MILLISECOND);
    bench.each(PEERS, |peer| peer.hold(&put(20), Final));
    bench.each(PEERS, |peer| peer.ignores = |_| false);
    bench.run();
    assert_eq!((bench.top(), lookups(&mut bench)), ((rank(&put(20)), Final), 1));
}

#[test]
fn a_merge_waits_for_a_slow_voter_rather_than_ask_all_again() {
    let mut bench = Bench::new();
    bench.start(Some(Lost));
    bench.each(PEERS, |peer| peer.hold(&put(10), Final));
    bench.peer(3).ignores = is_lookup;
    bench.seal(PEERS, 20);
    bench.run_for(300 * MILLISECOND);
    bench.peer(3).ignores = |_| false;
    bench.run();
    assert_eq!((bench.member.votes(), lookups(&mut bench)), (true, 1));
}

/// Peer 2 votes, but its minimum ballot is too low for its answer to count.
#[test]
fn a_voter_waits_for_a_slow_peer_if_a_quick_ones_answer_does_not_count() {
    let mut bench = Bench::new();
    bench.seal([1, 3], 5);
    bench.run();
    assert_eq!(bench.watermark(), ballot(5));
    bench.each(PEERS, |peer| peer.hold(&put(10), Final));
    bench.peer(3).ignores = is_lookup;
    bench.seal([1, 3], 20);
    bench.reconnect(1);
    bench.run_for(150 * MILLISECOND);
    bench.peer(3).ignores = |_| false;
    bench.run();
    assert_eq!((bench.top(), lookups(&mut bench)), ((rank(&put(10)), Final), 1));
}

/// Peer 2 hides a saved write. Peer 1's listing leaves the key out, and ends while the
/// lookup still waits for peers 2 and 3.
#[test]
fn answers_are_hints_by_the_time_that_a_listing_ends() {
    let mut bench = Bench::new();
    (bench.peer(1).lists, bench.peer(1).ends_listings) = (false, false);
    bench.peer(1).hold(&put(10), Accepted);
    bench.peer(3).hold(&put(10), Accepted);
    bench.each([2, 3], |peer| peer.ignores = is_lookup);
    bench.seal(PEERS, 20);
    bench.member.passes.acceptor_mut(&NAMESPACE).unwrap().raise_minimum(ballot(20));
    bench.run_for(50 * MILLISECOND);
    bench.peer(1).ends_listings = true;
    bench.run();
    assert!(bench.watermark() <= ballot(10));
}
