//! Copies and merges over round trips of 60 ms, under steady writes. Pages are a sixteenth of their usual size,
//! so each write stands for sixteen.

use quorate_member::pass::Settings;
use quorate_protocol::record::{Id, Key};
use quorate_protocol::time::{MILLISECOND, SECOND};
use rand::RngExt;

use crate::group::{Group, Request};
use crate::samples::*;

const KEYS: usize = 4000;
const BATCH: usize = 25;

struct Load {
    group: Group,
    ids: Vec<Id>,
    batches: usize,
}

impl Load {
    /// Four members that hold every key.
    fn new() -> Self {
        let mut group = Group::new(2, 1, &[], 1, Settings { page: 32, ..Settings::default() });
        group.network.least_delay = 30 * MILLISECOND;
        group.run_for(SECOND);
        let ids = (0..KEYS).map(|_| Id(group.rng.random())).collect();
        let mut load = Self { group, ids, batches: 0 };
        (0..KEYS / 500).for_each(|_| load.write_for_a_second());
        load
    }

    /// Sends the members 500 writes, which go round the keys.
    fn write_for_a_second(&mut self) {
        for number in 0..500 / BATCH {
            let (now, ids) = (self.group.now, &self.ids[self.batches * BATCH % KEYS..][..BATCH]);
            let new = |&id| write(Key { namespace: NAMESPACE, id }, now, &[], &[]);
            let batch = batch(ids.iter().map(new));
            let ceiling = (number == 0).then(|| ceiling(NAMESPACE, ballot(now + 2 * SECOND), now));
            self.group.signed.add(1, &batch);
            for node in 0..4 {
                let requests = ceiling.clone().map(Request::Ceiling).into_iter();
                for request in requests.chain([Request::Batch(batch.clone())]) {
                    self.group.member_mut(node).handle(now, u64::MAX, request);
                }
                self.group.poll_member(node);
            }
            self.batches += 1;
            self.group.run_for(SECOND * BATCH as u64 / 500);
        }
    }

    fn assert_complete(&mut self, node: usize) {
        self.group.run_for(3 * SECOND);
        let (own, peer) = (&self.group.member(node).disk, &self.group.member(1).disk);
        for (write, _) in peer.tops() {
            assert_eq!(own.top(write.key()).map(|it| it.0.rank()), Some(write.rank()));
        }
    }
}

#[test]
fn a_distant_copy_catches_up_with_steady_writes() {
    let mut load = Load::new();
    load.group.begin_move(1);
    (0..6).for_each(|_| load.write_for_a_second());
    assert!(load.group.member(4).passes.has_merged());
    load.assert_complete(4);
}

/// With f = 1 the merge needs every peer, as it needs one of f liars.
#[test]
fn a_merge_ends_though_no_session_lasts_for_a_whole_listing() {
    let mut load = Load::new();
    load.group.lose_disk(0);
    for _ in 0..15 {
        load.write_for_a_second();
        load.group.reset_peer(0, 3);
    }
    assert!(load.group.member(0).votes());
    load.assert_complete(0);
}
