//! What a lying peer or follower can make a member spend.

use quorate_member::pass::Settings;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::formats::bounds::State::Final;
use quorate_protocol::formats::head_start::{HeadStart, HeadStarts, MAX_HEAD_STARTS};
use quorate_protocol::formats::pass::{MAX_NAMESPACES, MAX_REPORTS, Request, Wanted};
use quorate_protocol::map::{NodeId, SlotSet};
use quorate_protocol::record::Namespace;
use quorate_protocol::time::{MILLISECOND, SECOND};

use super::bench::{Bench, PEERS, put};
use super::quick;
use crate::samples::*;

const LIAR: usize = 3;

/// One head start for each of these slots.
fn head_starts(slots: std::ops::Range<usize>, clock: u64) -> HeadStarts {
    let horizon = Horizon { ballot: ballot(5), clock };
    let start = |slot| HeadStart {
        slots: SlotSet::from_fn(|it| it == slot),
        watermark: ballot(5),
        horizon,
        ripe: ballot(5),
    };
    slots.map(start).collect()
}

/// Each look at a head start's slots makes a set of slots, so allocations stand for time here.
#[test]
fn invented_head_starts_add_no_work_to_a_tick() {
    for (has_true_one, clock) in [(false, u64::MAX), (true, u64::MAX), (false, 0)] {
        let allocations = |invented: usize| {
            let mut bench = Bench::new();
            bench.save(&put(7));
            if has_true_one {
                bench.each([1, 2], |it| it.evidence.head_starts = Some(head_starts(999..1000, 9)));
            } else {
                bench.show_horizon(PEERS, ballot(5), 9);
            }
            bench.peer(LIAR).evidence.head_starts = Some(head_starts(0..invented, clock));
            bench.run();
            allocation_counter::measure(|| bench.run()).count_total
        };
        let (one, all) = (allocations(1), allocations(MAX_HEAD_STARTS));
        assert!(all < one + one / 10, "{all} allocations against {one}");
    }
}

/// One peer has joined its sets otherwise, and shows the horizon for all of its slots.
#[test]
fn a_head_start_is_taken_on_the_word_of_one_peer_and_the_stance_of_another() {
    let mut bench = Bench::new();
    bench.seal(PEERS, 6);
    let shown = head_starts(7..8, 9);
    bench.peer(1).evidence.head_starts = Some(shown.clone());
    let taken = |bench: &mut Bench| {
        bench.run();
        let ledger = bench.member.disk.ledgers.get(&NAMESPACE);
        ledger.is_some_and(|it| it.0.has_horizon_of(&shown[0]))
    };
    assert!(!taken(&mut bench));
    let bounds = &mut bench.peer(2).stance.bounds;
    (bounds.horizon, bounds.ripe) = (shown[0].horizon, shown[0].ripe);
    assert!(taken(&mut bench));
}

#[test]
fn a_peer_rests_for_each_head_start_that_it_sends() {
    let mut bench = Bench::with(0, Settings { period: MILLISECOND, ..quick() });
    let invented = head_starts(0..MAX_HEAD_STARTS, u64::MAX);
    for _ in 0..1000 {
        bench.peer(LIAR).evidence.head_starts = Some(invented.clone());
        bench.step();
    }
    let [honest, liar] = [1, LIAR].map(|it| bench.peer(it).requests.len());
    assert!(honest > 250 && liar < 100, "{liar} requests against {honest}");
}

#[test]
fn endless_pages_of_true_reports_end_with_their_peers_ration() {
    let mut bench = Bench::with(0, Settings { least_ration: 10_000, ..Settings::default() });
    bench.peer(LIAR).has_endless_reports = true;
    let end = bench.now + 10 * SECOND;
    while bench.now < end {
        bench.member.passes.note_clients(bench.now, 0);
        bench.step();
    }
    // The ration and its refill are 110,000 keys.
    let reports = bench.peer(LIAR).requests.len() * MAX_REPORTS;
    assert!((100_000..120_000).contains(&reports), "{reports} reports");
}

/// The liar answers each fetch with its first write, and just soon enough to count as prompt.
#[test]
#[should_panic(expected = "holds the keys")]
fn known_issue_a_peer_that_gives_one_write_at_a_time_holds_the_rest() {
    for liar in PEERS {
        let mut bench = Bench::new();
        let missed = batch((0..100).map(|it| write(key(it), 5, &[], b"v")));
        bench.each(PEERS, |it| it.hold(&missed, Final));
        bench.seal(PEERS, 6);
        let (began, slowest) = (bench.now, quick().patience / 2);
        bench.each([liar], |it| (it.most_writes, it.most_answers) = (1, usize::MAX));
        while bench.watermark() < ballot(6) {
            assert!(bench.now < began + 50 * slowest, "peer {liar} holds the keys");
            bench.peer(liar).ignores = |it| matches!(it, Request::Fetch(..));
            bench.run_for(slowest);
            bench.peer(liar).ignores = |_| false;
            bench.step();
        }
    }
}

/// It holds key 1, and has a session for each peer.
fn followed(settings: Settings) -> Bench {
    let mut bench = Bench::with(0, settings);
    bench.member.disk.store(Held::Batched(put(5), 0), Final);
    for peer in PEERS {
        bench.member.passes.request(NodeId(peer as u32), Request::Open(SlotSet::from_fn(|_| true)));
    }
    bench.run();
    bench.answers.clear();
    bench
}

/// This disk takes 4 µs for each write.
fn fetch(writes: usize) -> Request {
    Request::Fetch(NAMESPACE, vec![key(1).id; writes])
}

fn names(count: usize) -> impl Iterator<Item = Namespace> {
    (1000..1000 + count as u64).map(|it| Namespace(it.to_le_bytes()))
}

fn pull(again: usize, listed: usize) -> Request {
    let wanted = |namespace| Wanted { namespace, least: Ballot::ZERO, from: None, receipts: None };
    let list = names(listed).map(wanted).collect();
    Request::Pull { again: names(again).collect(), list, entries: 0 }
}

/// How many answers peer 1 and the liar get in two seconds. Each keeps eight of its request in flight.
fn answered(bench: &mut Bench, has_clients: bool, requests: [Option<Request>; 2]) -> [usize; 2] {
    let (followers, end) = ([1, LIAR].map(|it| NodeId(it as u32)), bench.now + 2 * SECOND);
    let (mut asked, mut answered) = ([0; 2], [0; 2]);
    while bench.now < end {
        for (at, request) in requests.iter().enumerate() {
            while let Some(request) = request.as_ref().filter(|_| asked[at] < answered[at] + 8) {
                bench.member.passes.request(followers[at], request.clone());
                asked[at] += 1;
            }
        }
        if has_clients {
            bench.member.passes.note_clients(bench.now, 0);
        }
        bench.step();
        let answers = bench.answers.drain(..);
        answers.for_each(|(follower, _)| answered[usize::from(follower != followers[0])] += 1);
    }
    answered
}

#[test]
#[should_panic(expected = " and ")]
fn known_issue_followers_take_turns_by_requests_and_not_by_time() {
    for has_clients in [true, false] {
        let mut bench = followed(Settings { repair_percent: 10, ..quick() });
        let [small, large] = answered(&mut bench, has_clients, [20, 250].map(fetch).map(Some));
        assert!(large > 10 && (10 * large..15 * large).contains(&small), "{small} and {large}");
    }
}

#[test]
#[should_panic(expected = "fetches against")]
fn known_issue_pages_that_never_wait_take_another_followers_share() {
    let fetches = |pulls: Option<Request>| {
        let mut bench = followed(Settings { repair_percent: 1, ..quick() });
        bench.member.disk.reading_time.set(20);
        answered(&mut bench, true, [Some(fetch(50)), pulls])[0]
    };
    let (alone, beside) = (fetches(None), fetches(Some(pull(0, 0))));
    assert!(alone > 20 && beside >= alone * 9 / 10, "{beside} fetches against {alone}");
}

#[test]
fn the_namespaces_that_a_follower_names_count_against_its_ration() {
    let mut bench = followed(Settings { least_ration: 10 * MAX_NAMESPACES as u64, ..quick() });
    let [_, listings] = answered(&mut bench, true, [None, Some(pull(0, MAX_NAMESPACES))]);
    assert!((10..=13).contains(&listings), "{listings} listings");
}

/// The others would go out in pages that never wait.
#[test]
fn a_follower_may_ask_again_for_no_more_reports_than_a_page_holds() {
    let mut bench = followed(quick());
    assert_eq!(bench.ask(pull(MAX_REPORTS, 0)).reports.len(), MAX_REPORTS);
    bench.member.passes.request(NodeId(1), pull(MAX_REPORTS + 1, 0));
    bench.step();
    assert_eq!((bench.offences.len(), bench.answers.len()), (1, 0));
}
