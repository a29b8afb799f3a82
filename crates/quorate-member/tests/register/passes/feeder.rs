//! What a member tells a follower.

use quorate_member::pass::{Group, Phase, Settings};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::State::{self, Accepted, Copied, Final};
use quorate_protocol::formats::pass::{Body, MAX_ASKED, Page, Reply, Request, Wanted, run_digest};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{NodeId, SlotSet, slot};
use quorate_protocol::record::Id;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::Cursor;

use super::bench::{Bench, put, rank};
use super::quick;
use crate::samples::*;

/// It holds ten keys, and its follower wants them all, or all but key 9.
fn feeding(settings: Settings, wants_all: bool) -> Bench {
    let (mut bench, all) =
        (Bench::with(0, settings), batch((0..10).map(|it| write(key(it), 5, &[], b"v"))));
    (0..10).for_each(|index| bench.member.disk.store(Held::Batched(all.clone(), index), Final));
    bench.raise_ceiling(ballot(6));
    bench.run();
    bench.ask(Request::Open(SlotSet::from_fn(|it| wants_all || it != slot(&key(9).id))));
    bench
}

fn pull(bench: &mut Bench, begins: bool, wants_entries: bool) -> (Reply, Page) {
    let list = Vec::from_iter(begins.then_some(Wanted {
        namespace: NAMESPACE,
        least: Ballot::ZERO,
        from: None,
        receipts: None,
    }));
    let reply =
        bench.ask(Request::Pull { again: Vec::new(), list, entries: 2 * u32::from(wants_entries) });
    let Body::Page(page) = reply.body.clone() else { panic!("{reply:?}") };
    (reply, page)
}

fn names(page: &Page) -> impl Iterator<Item = u8> {
    page.entries.iter().flat_map(|entries| &entries.tops).map(|(id, _)| id.0[0])
}

#[test]
fn a_listing_has_moved_and_unreadable_tops_but_none_that_a_lookup_has_shown() {
    let mut bench = feeding(Settings { page: 2, ..quick() }, false);
    let mut listed = Vec::from_iter(names(&pull(&mut bench, true, true).1));
    bench.member.disk.relocate(&key(4));
    bench.member.disk.unreadable.insert(key(5));
    let expected = Some(vec![run_digest(&[bench.member.top(&key(6)).rank.fingerprint])]);
    let reply = bench.ask(Request::Lookup {
        namespace: NAMESPACE,
        ids: vec![key(6).id],
        expected,
        is_for_old_group: false,
    });
    assert_eq!(reply.body, Body::Answers(vec![None], Vec::new()));
    loop {
        let (_, page) = pull(&mut bench, false, true);
        listed.extend(names(&page));
        if page.ends_listing {
            break;
        }
    }
    assert_eq!(listed, [0, 1, 2, 3, 5, 7, 8, 4]);
}

#[test]
fn a_listing_goes_on_from_a_cursor_unless_its_issuer_has_restarted() {
    let mut bench = feeding(quick(), true);
    let from = pull(&mut bench, true, true).1.cursor;
    for (from, first) in [(from, 2), (from.map(|it| Cursor { issuer: !it.issuer, ..it }), 0)] {
        bench.ask(Request::Open(SlotSet::from_fn(|_| true)));
        let list = vec![Wanted { namespace: NAMESPACE, least: Ballot::ZERO, from, receipts: None }];
        let reply = bench.ask(Request::Pull { again: Vec::new(), list, entries: 1 });
        assert!(matches!(reply.body, Body::Page(page) if names(&page).eq([first])));
    }
}

#[test]
fn a_lookup_confirms_only_final_tops() {
    let (mut bench, open) = (feeding(quick(), true), batch([write(key(20), 10, &[], b"v")]));
    bench.send(&open);
    bench.run_for(5 * MILLISECOND);
    let expected = Some(vec![run_digest(&[open.writes()[0].rank().fingerprint])]);
    let reply = bench.ask(Request::Lookup {
        namespace: NAMESPACE,
        ids: vec![key(20).id],
        expected,
        is_for_old_group: false,
    });
    let Body::Answers(runs, _) = reply.body else { panic!("{reply:?}") };
    assert_eq!(runs, [Some(vec![(open.writes()[0].rank(), Accepted)])]);
}

/// A follower drops the hint of a listed write once the peer shows another top, and its cursor is past that write.
#[test]
fn a_lookup_never_takes_back_a_top_that_a_listing_has_shown() {
    for expected in [None, Some(vec![run_digest(&[rank(&put(20)).fingerprint])])] {
        let (mut bench, later) = (Bench::new(), put(20));
        bench.raise_ceiling(ballot(30));
        bench.send(&put(10));
        bench.run_for(5 * MILLISECOND);
        // The store shows the next commit before the member hears that it has landed.
        bench.has_disk = false;
        bench.send(&later);
        bench.run_for(5 * MILLISECOND);
        bench.member.write_commit();
        assert_eq!(bench.member.top(&key(1)).rank, rank(&put(10)));

        bench.ask(Request::Open(SlotSet::from_fn(|_| true)));
        let (_, page) = pull(&mut bench, true, true);
        assert_eq!(page.entries[0].tops, [(key(1).id, rank(&later).fingerprint)]);
        let reply = bench.ask(Request::Lookup {
            namespace: NAMESPACE,
            ids: vec![key(1).id],
            expected,
            is_for_old_group: false,
        });
        let Body::Answers(runs, _) = reply.body else { panic!("{reply:?}") };
        let (top, state) = runs[0].as_ref().unwrap()[0];
        assert_eq!((top.fingerprint, state), (rank(&later).fingerprint, Copied));
        assert!(top.ballot >= rank(&later).ballot);
    }
}

#[test]
fn a_minimum_ballot_follows_all_earlier_receipts() {
    let mut bench = feeding(Settings { page: 1, ..quick() }, true);
    (10..20).for_each(|it| bench.send(&batch([write(key(it), it.into(), &[], b"v")])));
    bench.run();
    let mut receipts = 0;
    loop {
        let (reply, page) = pull(&mut bench, false, false);
        receipts += page.receipts.len();
        if reply.reports.iter().any(|report| report.stance.bounds.minimum == ballot(20)) {
            break;
        }
    }
    assert_eq!(receipts, 10);
}

#[test]
fn a_page_names_no_place_past_its_receipts() {
    let mut bench = feeding(Settings { page: 1, ..quick() }, true);
    (10..15).for_each(|it| bench.send(&batch([write(key(it), it.into(), &[], b"v")])));
    bench.run();
    assert_eq!(pull(&mut bench, false, false).1.receipted, None);
    // The store shows this one before it has landed.
    bench.has_disk = false;
    bench.send(&batch([write(key(20), 20, &[], b"v")]));
    bench.step();
    bench.member.write_commit();
    let from = pull(&mut bench, false, false).1.receipted.map(|it| it.0);
    let list = vec![Wanted { namespace: NAMESPACE, least: Ballot::ZERO, from, receipts: None }];
    let reply = bench.ask(Request::Pull { again: Vec::new(), list, entries: 9 });
    assert!(matches!(reply.body, Body::Page(page) if names(&page).eq([20])));
}

#[test]
fn a_new_session_gets_its_receipts_again_unless_the_member_has_since_merged_or_forgotten_them() {
    let changes: [fn(&mut Bench); 3] = [
        |_| (),
        |bench| {
            bench.member.passes.begin_merge(Condition::Unproven, 9, false);
            bench.member.disk.store(Held::Batched(batch([write(key(21), 5, &[], b"v")]), 0), Final);
        },
        |bench| {
            bench.member.passes.follower_left(NodeId(1));
            bench.run_for(7 * SECOND);
        },
    ];
    for (is_changed, change) in [false, true, true].into_iter().zip(changes) {
        let mut bench = feeding(quick(), true);
        let (from, receipts) = pull(&mut bench, false, false).1.receipted.unzip();
        bench.send(&batch([write(key(20), 20, &[], b"v")]));
        bench.run_for(5 * MILLISECOND);
        let (_, later) = pull(&mut bench, false, false).1.receipted.unzip();
        change(&mut bench);
        let mut list = |receipts| {
            bench.ask(Request::Open(SlotSet::from_fn(|_| true)));
            let list = vec![Wanted { namespace: NAMESPACE, least: Ballot::ZERO, from, receipts }];
            let reply = bench.ask(Request::Pull { again: Vec::new(), list, entries: 9 });
            let Body::Page(page) = reply.body else { panic!("a pull gets a page") };
            page
        };
        let page = list(receipts);
        assert_eq!((page.is_replay, page.receipts.len()), (!is_changed, usize::from(!is_changed)));
        assert_eq!((page.ends_listing, names(&page).any(|it| it == 20)), (true, is_changed));
        let has_merged = names(&page).any(|it| it == 21);
        assert_eq!(list(later).is_replay, !has_merged);
    }
}

#[test]
fn a_follower_that_falls_too_far_behind_loses_its_session() {
    let mut bench = feeding(Settings { unsent_receipts: 3, ..quick() }, true);
    (10..14).for_each(|it| bench.send(&batch([write(key(it), it.into(), &[], b"v")])));
    bench.run();
    let request = Request::Pull { again: Vec::new(), list: Vec::new(), entries: 0 };
    assert_eq!(bench.ask(request).body, Body::Closed);
}

#[test]
fn a_request_past_the_limits_is_an_offence() {
    let mut bench = feeding(quick(), true);
    bench
        .member
        .passes
        .request(NodeId(1), Request::Fetch(NAMESPACE, vec![Id([0; 16]); MAX_ASKED + 1]));
    bench.step();
    assert_eq!(bench.offences.len(), 1);
}

#[test]
fn a_member_that_serves_clients_gives_its_followers_their_share_of_its_time() {
    let served = |repair_percent: u32, has_clients: bool| {
        let mut bench = feeding(Settings { repair_percent, ..quick() }, true);
        let (end, mut writes) = (bench.now + SECOND, 0);
        while bench.now < end {
            if has_clients {
                bench.member.passes.note_clients(bench.now, 0);
            }
            let Body::Writes(given) =
                bench.ask(Request::Fetch(NAMESPACE, vec![key(1).id; 250])).body
            else {
                panic!("a fetch gets writes");
            };
            writes += given.len();
        }
        writes
    };
    // This disk takes 4 µs for a write, and sending it counts too.
    assert_eq!(served(14, false), 250_000);
    assert!((30_000..37_000).contains(&served(14, true)));
    assert!((10_000..12_500).contains(&served(5, true)));
}

/// Each of its merges has a new incarnation and a new session, and looks up 500 keys.
#[test]
fn a_follower_that_keeps_starting_again_waits_while_there_are_clients() {
    let mut bench = feeding(Settings { least_ration: 10_000, ..quick() }, true);
    let mut number = 1;
    let mut merges_in_a_second = |bench: &mut Bench, has_clients: bool| {
        let (end, mut merges) = (bench.now + SECOND, 0);
        while bench.now < end {
            if has_clients {
                bench.member.passes.note_clients(bench.now, 0);
            }
            (number, merges) = (number + 1, merges + 1);
            bench.member.passes.learn_incarnation(NodeId(1), number);
            bench.member.passes.follower_left(NodeId(1));
            bench.ask(Request::Open(SlotSet::from_fn(|_| true)));
            let (ids, expected) = (vec![key(1).id; 500], Some(vec![run_digest(&[]); 16]));
            bench.ask(Request::Lookup {
                namespace: NAMESPACE,
                ids,
                expected,
                is_for_old_group: false,
            });
            let before = bench.now;
            pull(bench, false, false);
            assert_eq!(bench.now, before + MILLISECOND, "receipts never wait");
        }
        merges
    };
    // The ration covers 20, and 20 come back in each second.
    assert!((39..=42).contains(&merges_in_a_second(&mut bench, true)));
    assert!((19..=21).contains(&merges_in_a_second(&mut bench, true)));
    assert!(merges_in_a_second(&mut bench, false) > 250);
}

fn accept(bench: &mut Bench, names: [u8; 2], counter: u64) {
    bench.send(&batch(names.map(|name| write(key(name), counter, &[], b"v"))));
    bench.run_for(5 * MILLISECOND);
}

fn replace(bench: &mut Bench, old: &Group, epoch: u64, newcomer: u32) {
    (1..4).for_each(|peer| bench.silence(peer));
    let mut group = Group { epoch, other_scopes: vec![old.scope.clone()], ..old.clone() };
    group.scope.members[3].0 = NodeId(newcomer);
    bench.member.regroup(group);
}

fn shown(bench: &mut Bench, is_for_old_group: bool) -> Vec<State> {
    bench.ask(Request::Open(SlotSet::from_fn(|_| true)));
    let ids = (20..23).map(|name| key(name).id).collect();
    let lookup = Request::Lookup { namespace: NAMESPACE, ids, expected: None, is_for_old_group };
    let Body::Answers(runs, _) = bench.ask(lookup).body else { panic!("it gives no answer") };
    Vec::from_iter(runs[0].iter().flatten().map(|(_, state)| *state))
}

#[test]
fn a_member_that_stays_shows_the_old_group_only_its_accepts_from_before_the_switch() {
    let mut bench = feeding(quick(), true);
    let old = bench.member.group.clone();
    accept(&mut bench, [20, 21], 10);
    replace(&mut bench, &old, 2, 4);
    accept(&mut bench, [21, 22], 20);
    assert_eq!(shown(&mut bench, false), [Accepted; 3]);
    assert_eq!(shown(&mut bench, true), [Accepted, Copied, Copied]);
    replace(&mut bench, &old, 3, 5);
    assert_eq!(shown(&mut bench, true), [Accepted, Copied, Copied]);
    // It is swapped out, and then another is.
    for epoch in [4, 5] {
        let phase = Phase::Switched { staying: Vec::new() };
        bench.member.regroup(Group {
            epoch,
            phase,
            other_scopes: vec![old.scope.clone()],
            ..old.clone()
        });
        assert_eq!(shown(&mut bench, true), [Accepted, Copied, Copied]);
    }
    bench.start(None);
    assert_eq!(shown(&mut bench, true)[1..], [Copied; 2]);
}

#[test]
fn a_member_that_stays_keeps_its_old_votes_if_it_accepts_and_then_restarts() {
    let mut bench = feeding(quick(), true);
    let old = bench.member.group.clone();
    accept(&mut bench, [20, 21], 10);
    replace(&mut bench, &old, 2, 4);
    accept(&mut bench, [21, 22], 20);
    bench.start(None);
    assert_eq!(shown(&mut bench, true), [Accepted, Copied, Copied], "its vote is lost");
}

#[test]
fn a_restart_turns_no_late_accept_of_an_early_ballot_into_an_old_vote() {
    let mut settings = quick();
    settings.acceptor.minimum_lag = 10_000 * MILLISECOND;
    let mut bench = feeding(settings, true);
    let old = bench.member.group.clone();
    accept(&mut bench, [20, 23], 10);
    replace(&mut bench, &old, 2, 4);
    accept(&mut bench, [21, 24], 20);
    replace(&mut bench, &old, 3, 5);
    accept(&mut bench, [22, 25], 15);
    assert_eq!(shown(&mut bench, false), [Accepted; 3]);
    bench.start(None);
    assert_eq!(shown(&mut bench, true), [Accepted, Copied, Copied]);
}
