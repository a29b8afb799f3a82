//! What catching up costs, and what liars can do to it.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use quorate_member::{Machine, Output, ThreadTimes};
use quorate_protocol::formats::pass::{self, Body, Entries, MAX_PAGE, Page};
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{self, Reply};

use crate::backlog::with_room;
use crate::group::{Group, id};
use crate::passes::{body, follow, page, request};
use crate::writes;

/// Has `members` store a value of `length` under each of `keys`, in batches of 50.
fn put(group: &mut Group, members: Range<usize>, keys: Range<usize>, length: usize) {
    let (writer, ciphertext) = (group.writer(1), Bytes::from(vec![0; length]));
    let callers: Vec<_> = members.map(|member| writer.call(group, member)).collect();
    let ballot = writes::ballot(1);
    let item = |key| writes::item(id(key), ballot, ciphertext.clone());
    for batch in Vec::from_iter(keys.map(item)).chunks(50) {
        let request = writer.write_all(batch.to_vec());
        callers.iter().for_each(|&caller| group.send(caller, request.clone()));
        group.run(4 * MILLISECOND);
    }
}

/// Adds up `size` over what member 3 is sent from now on.
fn count(group: &mut Group, size: fn(&mut Reply) -> usize) -> Rc<Cell<usize>> {
    let total = Rc::new(Cell::new(0));
    let counted = total.clone();
    group.set_script(move |_, to, reply| {
        counted.set(counted.get() + if to == 3 { size(reply) } else { 0 });
        MILLISECOND
    });
    total
}

fn length(page: &Page) -> usize {
    page.entries.iter().map(|entries| entries.tops.len()).sum()
}

fn repaired(group: &Group) -> usize {
    group.replicas[3].status().counters.repaired as usize
}

/// With f = 1, the merge needs all three peers.
#[test]
fn a_false_feed_does_not_hold_up_a_merge() {
    let mut group = Group::new();
    put(&mut group, 0..4, 0..5000, 10);
    group.set_script(|from, _, reply| {
        for Entries { tops, .. } in
            page(reply).filter(|_| from == 0).into_iter().flat_map(|it| &mut it.entries)
        {
            tops.push((id(1 << 30), Fingerprint::ABSENT));
            tops.iter_mut().for_each(|top| top.1 = Fingerprint([7; 24]));
        }
        MILLISECOND
    });
    group.wipe(3);
    group.run(SECOND);
    assert!(group.is_voting(3));
    assert_eq!(repaired(&group), 5000);
}

#[test]
fn a_caught_liars_endless_feed_is_seldom_read() {
    let mut group = Group::new();
    let (namespace, pages) = (group.writer(1).namespace, Rc::new(Cell::new(0)));
    let counted = pages.clone();
    group.set_script(move |from, to, reply| {
        if let (0, 3, Some(page)) = (from, to, page(reply)) {
            counted.set(counted.get() + 1);
            if counted.get() == 2 {
                let tops = vec![(id(0), Fingerprint([7; 24]))];
                page.entries = vec![Entries { namespace, bound: writes::ballot(1), tops }];
            }
            page.has_more = true;
        }
        MILLISECOND
    });
    group.run(5 * SECOND);
    assert!(group.replicas[3].status().feeds[0].lies > 0);
    assert!((2..=21).contains(&pages.get()), "{} pages were read", pages.get());
}

#[test]
fn a_missed_batch_is_all_that_is_listed() {
    let mut group = Group::new();
    put(&mut group, 0..4, 0..50, 10);
    group.run(SECOND);
    let listed = count(&mut group, |reply| match body(reply) {
        Some(Body::Page(page)) => length(page),
        Some(Body::Batches(batches)) => batches.iter().flatten().map(|it| it.1.writes.len()).sum(),
        _ => 0,
    });
    put(&mut group, 0..4, 50..2000, 10);
    put(&mut group, 0..3, 2000..2050, 10);
    put(&mut group, 0..4, 2050..4000, 10);
    group.run(SECOND);
    assert_eq!(repaired(&group), 50);
    assert!(listed.get() <= 3 * 50, "{} records were listed", listed.get());
}

#[test]
fn a_rebuild_takes_at_most_nineteen_tenths_of_the_bytes_of_its_writes() {
    let mut group = Group::new();
    put(&mut group, 0..4, 0..5000, 360);
    let bytes = count(&mut group, |reply| {
        let mut frame = Vec::new();
        wire::write_frame(&mut frame, reply);
        frame.len()
    });
    group.wipe(3);
    group.run(2 * SECOND);
    assert_eq!(repaired(&group), 5000);
    let key = Key { namespace: group.writer(1).namespace, id: id(0) };
    let each = borsh::object_length(&(key, group.disks[3].top(&key).unwrap().signed())).unwrap();
    assert!(bytes.get() < 5000 * each * 19 / 10, "{} for {}", bytes.get(), 5000 * each);
}

/// All that a replica holds of its backlog has come from its peers and has yet to reach its disk.
#[test]
fn memory_for_a_backlog_is_bounded_however_slow_the_disk() {
    const VALUE: usize = 4096;

    for backlog in [5_000, 20_000] {
        let mut group = with_room(4 << 20);
        let tuning = group.tuning;
        put(&mut group, 0..4, 0..backlog, VALUE);
        // For each peer: the entries of its last page, and the records fetched from it.
        let seen = Rc::new(Cell::new([(0, 0); 3]));
        let counted = seen.clone();
        group.set_script(move |from, to, reply| {
            let mut counts = counted.get();
            match body(reply) {
                Some(Body::Page(page)) if to == 3 => counts[from].0 = length(page),
                Some(Body::Writes(writes)) if to == 3 => counts[from].1 += writes.len(),
                _ => {}
            }
            counted.set(counts);
            MILLISECOND
        });
        group.wipe(3);
        group.commit_time = 200 * MILLISECOND;
        while !group.is_voting(3) {
            group.run(10 * MILLISECOND);
            let fetched: usize = seen.get().iter().map(|(_, fetched)| fetched).sum();
            let held = (fetched - group.disks[3].feed_end() as usize) * VALUE;
            assert!(held <= tuning.max_staged_bytes / 4 + 3 * wire::FRAME_BUDGET, "{held} bytes");

            assert!(seen.get().iter().all(|(listed, _)| *listed <= MAX_PAGE));
            assert!(group.now < 100 * SECOND);
        }
        assert_eq!(repaired(&group), backlog);
    }
}

#[test]
fn a_peer_that_fetches_without_end_gets_only_a_share() {
    let mut group = Group::new();
    put(&mut group, 0..4, 0..1000, 10);
    let (writer, peer) = (group.writer(1), follow(&mut group, 0, 3));
    let reader = writer.call(&mut group, 3);
    let fetch = request(pass::Request::Fetch(writer.namespace, (0..1000).map(id).collect()));
    group.send(peer, fetch.clone());
    // Nothing else may speak for that peer meanwhile, and the loop turns ten times a millisecond.
    let mut fetched_in_100_ms = |is_live: bool| {
        let (mut fetched, mut outputs) = (0, Vec::new());
        for _ in 0..1000 {
            group.now += 100;
            if is_live {
                group.send(reader, writes::lookup(1, vec![id(0)], 0));
            }
            let now = group.clock();
            group.replicas[3].poll(now, &mut outputs);
            for output in outputs.drain(..) {
                if let Output::Reply(_, mut reply) = output
                    && let Some(Body::Writes(writes)) = body(&mut reply)
                {
                    fetched += writes.len();
                    group.send(peer, fetch.clone());
                }
            }
        }
        fetched
    };
    let (_, idle, live) =
        (fetched_in_100_ms(false), fetched_in_100_ms(false), fetched_in_100_ms(true));
    assert!(live > 0 && live < idle / 4, "{live} records beside clients, {idle} without");
}

#[test]
fn a_replica_that_starts_says_it_is_behind_until_it_knows_better() {
    let mut group = Group::new();
    put(&mut group, 0..4, 0..10_000, 10);
    group.wipe(3);
    let mut deadline = 100 * SECOND;
    while repaired(&group) < 10_000 {
        assert!(group.replicas[3].status().standing.behind && group.now < deadline);
        group.run(MILLISECOND);
        if repaired(&group) >= 8000 {
            deadline = deadline.min(group.now + 200 * MILLISECOND);
        }
    }
    group.run(deadline - group.now);
    assert!(!group.replicas[3].status().standing.behind);
}

#[test]
fn a_replica_that_has_just_caught_up_is_not_behind_for_a_few_new_writes() {
    let mut group = Group::new();
    group.set_script(|_, _, _| 30 * MILLISECOND);
    group.restart(3);
    let (started, is_behind) = (group.now, |it: &Group| it.replicas[3].status().standing.behind);
    group.run_until(SECOND, |group| !is_behind(group));
    assert!(group.now < started + SECOND / 2);
    for key in 0..250 {
        put(&mut group, 0..3, key..key + 1, 10);
        assert!(!is_behind(&group), "at key {key}");
    }
}

#[test]
fn a_member_catches_up_as_fast_if_its_thread_waits_for_cores() {
    fn crowded() -> Option<ThreadTimes> {
        thread_local!(static RUNNING: Cell<u64> = const { Cell::new(0) });
        let running = RUNNING.replace(RUNNING.get() + MILLISECOND);
        Some(ThreadTimes { running, waiting: 4 * running })
    }
    let [alone, beside_others] = [|| None, crowded].map(|thread_times| {
        let mut group = Group::with(|tuning| tuning.thread_times = thread_times);
        group.set_script(|_, _, _| 100 * SECOND);
        put(&mut group, 0..3, 0..20_000, 10);
        group.set_script(|_, _, _| MILLISECOND);
        group.restart(3);
        let started = group.now;
        group.run_until(100 * SECOND, |group| repaired(group) >= 20_000);
        group.now - started
    });
    assert!(beside_others <= alone + alone / 10, "{beside_others} us against {alone}");
}
