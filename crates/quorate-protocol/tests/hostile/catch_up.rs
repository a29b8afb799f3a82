//! What catching up costs, and what liars can do to it.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::replica::{Machine, Output, Tuning};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{self, Reply, Request, Want};

use crate::group::{Group, id};
use crate::writes;

/// Has `members` store a value of `length` under each of `keys`, in batches of 50.
fn put(group: &mut Group, members: Range<usize>, keys: Range<usize>, length: usize) {
    let (writer, ciphertext) = (group.writer(1), Bytes::from(vec![0; length]));
    let callers: Vec<_> = members.map(|member| writer.call(group, member)).collect();
    let version = writes::version(1);
    let item = |key| writes::record(id(key), version, ciphertext.clone());
    for batch in Vec::from_iter(keys.map(item)).chunks(50) {
        let request = writer.write_all(batch.to_vec());
        callers.iter().for_each(|&caller| group.send(caller, request.clone()));
        group.run(4 * MILLISECOND);
    }
}

/// Adds up `size` over what member 3 is sent from now on.
fn count(group: &mut Group, size: fn(&Reply) -> usize) -> Rc<Cell<usize>> {
    let total = Rc::new(Cell::new(0));
    let counted = total.clone();
    group.script = Box::new(move |_, to, reply| {
        counted.set(counted.get() + if to == 3 { size(reply) } else { 0 });
        MILLISECOND
    });
    total
}

fn repaired(group: &Group) -> usize {
    group.replicas[3].status().counters.repaired as usize
}

/// With f = 1, the merge needs all three peers.
#[test]
fn a_false_feed_does_not_hold_up_a_merge() {
    let mut group = Group::new();
    put(&mut group, 0..4, 0..5000, 10);
    let namespace = group.writer(1).namespace;
    group.script = Box::new(move |from, _, reply| {
        if let (0, Reply::Page { page, .. }) = (from, reply) {
            page.keys.push(Key { namespace, id: id(1 << 30) });
            page.fingerprints = vec![Fingerprint([7; 24]); page.keys.len()];
        }
        MILLISECOND
    });
    group.wipe(3);
    group.run(SECOND);
    assert!(group.is_voting(3));
    assert_eq!(repaired(&group), 5000);
    assert!(group.replicas[3].status().feeds[0].lies > 0);
}

#[test]
fn a_caught_liars_endless_feed_is_seldom_read() {
    let mut group = Group::new();
    let (namespace, pages) = (group.writer(1).namespace, Rc::new(Cell::new(0)));
    let counted = pages.clone();
    group.script = Box::new(move |from, to, reply| {
        if let (0, 3, Reply::Page { page, .. }) = (from, to, reply) {
            counted.set(counted.get() + 1);
            (page.keys, page.fingerprints) = match counted.get() {
                1 => (vec![Key { namespace, id: id(0) }], vec![Fingerprint([7; 24])]),
                _ => (Vec::new(), Vec::new()),
            };
            page.remaining = 1 << 40;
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
    let listed = count(&mut group, |reply| match reply {
        Reply::Page { page, .. } => page.keys.len(),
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
fn a_rebuild_takes_fewer_bytes_than_its_records_would_one_by_one() {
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
    let record = group.disks[3].record(&key).unwrap().unwrap();
    assert!(bytes.get() < 5000 * borsh::object_length(&record).unwrap(), "{}", bytes.get());
}

/// All that a replica holds of its backlog has come from its peers and has yet to reach its disk.
#[test]
fn memory_for_a_backlog_is_bounded_however_slow_the_disk() {
    const VALUE: usize = 4096;
    let tuning = Tuning { max_staged_bytes: 4 << 20, ..Tuning::default() };
    for backlog in [5_000, 20_000] {
        let mut group = Group::tuned(tuning);
        put(&mut group, 0..4, 0..backlog, VALUE);
        // For each peer: the entries of its last page, and the records fetched from it.
        let seen = Rc::new(Cell::new([(0, 0); 3]));
        let counted = seen.clone();
        group.script = Box::new(move |from, to, reply| {
            let mut counts = counted.get();
            match reply {
                Reply::Page { page, .. } if to == 3 => counts[from].0 = page.keys.len(),
                Reply::Fetched { records, .. } if to == 3 => counts[from].1 += records.len(),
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
            let most = usize::from(wire::MAX_SPAN) * tuning.page_records;
            assert!(seen.get().iter().all(|(listed, _)| *listed <= most));
            assert!(group.now < 100 * SECOND);
        }
        assert_eq!(repaired(&group), backlog);
    }
}

#[test]
fn a_peer_that_fetches_without_end_gets_only_a_share() {
    let mut group = Group::new();
    put(&mut group, 0..4, 0..1000, 10);
    let (writer, peer) = (group.writer(1), group.call(3, group.key(0).public(), None));
    let reader = writer.call(&mut group, 3);
    let keys =
        Vec::from_iter((0..1000).map(|n| (Key { namespace: writer.namespace, id: id(n) }, None)));
    // Nothing else may speak for that peer meanwhile, and the loop turns ten times a millisecond.
    let mut fetched_in_100_ms = |is_live: bool| {
        let (mut fetched, mut outputs) = (0, Vec::new());
        group.send(peer, Request::Fetch { request: 1, keys: keys.clone() });
        for _ in 0..1000 {
            group.now += 100;
            if is_live {
                group
                    .send(reader, Request::Read { request: 1, id: id(0), want: Want::Fingerprint });
            }
            let now = group.clock();
            group.replicas[3].poll(now, &mut outputs);
            for output in outputs.drain(..) {
                if let Output::Reply(_, Reply::Fetched { records, .. }) = output {
                    fetched += records.len();
                    group.send(peer, Request::Fetch { request: 1, keys: keys.clone() });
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
    while repaired(&group) < 8000 {
        assert!(group.replicas[3].status().standing.behind);
        group.run(MILLISECOND);
    }
    group.run(200 * MILLISECOND);
    assert!(!group.replicas[3].status().standing.behind);
}
