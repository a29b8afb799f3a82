//! Erasures and drops: what goes, what stays, and that nothing comes back.

use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;

use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::write::Header;
use quorate_protocol::map::SlotSet;
use quorate_protocol::storage::writes::{Dead, WriteStore};
use quorate_protocol::storage::{Commit, Storage};
use quorate_protocol::time::SECOND;
use quorate_store::{CommitError, Opened, Options};

use super::model::Tops;
use super::{
    DELETED, churn_away, dead_at, deleted, dropping, erasing, reopen, segments, storing,
    tombstones, values,
};
use crate::author::{Author, OTHER, key};
use crate::harness::{eventually, open, options};
use crate::space::on_a_small_disk;

/// Takes out these deleted keys with `commit`, compacts their tombstones away, and restarts.
fn none_returns(commit: &Commit, keys: Range<u64>) {
    let (image, mut model, older) = deleted();
    let dir = image.restore();
    let mut store = open(dir.path());
    model.commit(&mut store, commit);
    model.settle(&store.reader);
    assert!(keys.clone().all(|number| store.reader.entry(&key(number)).is_none()));
    let mut store = reopen(store, dir.path(), &model);
    // This fills the segment that has the erasures, so that nothing that lasts goes there.
    model.commit(&mut store, &storing(values(9000..9040, 1), State::Final));
    let mut later = segments(dir.path());
    later.retain(|name| !older.contains(name));
    let lasting = values((keys.end..DELETED.end).chain(9000..9040), 30);
    model.commit(&mut store, &storing(lasting, State::Final));
    eventually(|| later.iter().all(|name| !dir.path().join(name).exists()));
    assert!(older.iter().all(|name| dir.path().join(name).exists()), "the values are gone");
    reopen(store, dir.path(), &model);
}

#[test]
fn a_dropped_keys_value_never_returns_from_an_older_segment() {
    none_returns(&dropping(dead_at(20)), DELETED);
}

#[test]
fn an_erased_keys_value_never_returns_from_an_older_segment() {
    // Too few to be worth a bitmap, and then enough.
    none_returns(&erasing(0..3), 0..3);
    none_returns(&erasing(DELETED), DELETED);
}

#[test]
fn only_tops_below_the_ballot_whose_time_has_come_are_dropped() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let (mut store, author) = (open(dir.path()), Author::default());
    let below = Ballot { writer: 9, step: 1, ..Ballot::at(Era(2), 50 * SECOND) };
    let ballots = [
        Ballot::at(Era(1), u64::MAX),
        Ballot { counter: 40 * SECOND, ..below },
        Ballot { step: 0, ..below },
        below,
        Ballot { counter: 60 * SECOND, ..below },
        Ballot::at(Era(3), 0),
    ];
    let headers = ballots.into_iter().flat_map(|ballot| {
        let discards = [Some(0), Some(70), Some(71), Some(u32::MAX), None];
        discards.map(|discard| Header { ballot, ..author.header(0, discard) })
    });
    let writes = Vec::from_iter((0..).zip(headers).map(|(number, header)| (number, header, 10)));
    for author in [&author, &Author::new(OTHER)] {
        model.commit(&mut store, &storing(author.writes(writes.clone()), State::Final));
    }
    for (clock, left) in [(71 * SECOND - 1, 54), (71 * SECOND, 51), (u64::MAX, 48)] {
        model.commit(&mut store, &dropping(Dead { below, clock }));
        assert_eq!(model.tops.len(), left);
        model.settle(&store.reader);
        store = reopen(store, dir.path(), &model);
    }
}

#[test]
fn later_orders_find_the_tops_that_earlier_ones_left() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let mut store = open(dir.path());
    let writes = (0..100).flat_map(|number| tombstones([number], 10 * (number as u32 % 5)));
    model.commit(&mut store, &storing(writes.chain(values(100..300, 1)).collect(), State::Final));
    model.commit(&mut store, &Commit::default());
    let mut store = reopen(store, dir.path(), &model);
    for second in [5, 15, 25, 35, 45] {
        model.commit(&mut store, &dropping(dead_at(second)));
        model.settle(&store.reader);
    }
    assert_eq!(model.tops.len(), 200);
}

/// Keeps the log's turn for long enough that a scan gets to its next step, and waits there.
fn commit_slowly(store: &mut Opened, model: &mut Tops, commit: &Commit) {
    let mark = || {
        std::thread::sleep(std::time::Duration::from_millis(2));
        Ok(())
    };
    store.writer.commit(commit, mark).unwrap();
    model.apply(commit);
}

/// Each round's scan races with commits that write the keys again, and with compaction.
#[test]
fn a_drop_spares_the_write_that_replaces_a_dead_top() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let mut store = open(dir.path());
    for round in 1..60 {
        let again =
            Vec::from_iter((0..6).map(|part| values(10 * part..10 * (part + 1), 10 * round + 6)));
        model.commit(&mut store, &storing(tombstones(0..100, 10 * round as u32), State::Final));
        model.commit(&mut store, &dropping(dead_at(10 * round + 5)));
        for writes in again {
            commit_slowly(&mut store, &mut model, &storing(writes, State::Accepted));
        }
        model.settle(&store.reader);
    }
    reopen(store, dir.path(), &model);
}

/// After a restore a replica's horizon is lower, and it stores tombstones that the old one would drop.
#[test]
fn a_scan_drops_nothing_under_an_order_that_has_been_replaced() {
    let (image, model, _) = deleted();
    let restored = storing(tombstones(500..510, 10), State::Final);
    for round in 0..20 {
        let dir = image.restore();
        let (mut store, mut model) = (open(dir.path()), model.clone());
        (0..=round % 5).for_each(|_| commit_slowly(&mut store, &mut model, &dropping(dead_at(20))));
        commit_slowly(&mut store, &mut model, &dropping(dead_at(5)));
        commit_slowly(&mut store, &mut model, &restored);
        model.commit(&mut store, &storing(tombstones([600], 1), State::Final));
        model.commit(&mut store, &dropping(dead_at(5)));
        eventually(|| store.reader.entry(&key(600)).is_none());
        assert!((500..510).all(|number| store.reader.entry(&key(number)).is_some()));
    }
}

/// Scylla's issue 21090. A rebuild or a move may deliver a tombstone long before the value that it deleted, and
/// the replica refuses that value only if the tombstone is still there.
#[test]
fn a_delivered_tombstone_outlasts_compaction_and_restarts_until_an_update_drops_it() {
    for is_move in [false, true] {
        let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
        let (mut store, author) = (open(dir.path()), Author::default());
        if is_move {
            model.commit(&mut store, &storing(values(0..2, 1), State::Final));
            for is_kept in [false, true] {
                let keep_only = Some(SlotSet::from_fn(|_| is_kept));
                model.commit(&mut store, &Commit { keep_only, ..Commit::default() });
            }
        }
        for (number, state) in [(0, State::Copied), (1, State::Final)] {
            let tombstone = author.loose(key(number), tombstones([number], 10)[0].signed());
            model.commit(&mut store, &storing(vec![tombstone], state));
        }
        // The horizon's clock has passed the discard time, but the watermark has not reached the ballot.
        model.commit(&mut store, &dropping(Dead { clock: u64::MAX, ..dead_at(10) }));
        let delivered = segments(dir.path());
        churn_away(&mut store, &mut model, dir.path(), &delivered);
        let mut store = reopen(store, dir.path(), &model);
        for late in values(0..2, 1) {
            assert!(store.reader.entry(late.key()).unwrap().bound > late.rank().ballot);
        }
        model.commit(&mut store, &dropping(dead_at(11)));
        model.settle(&store.reader);
        assert!(store.reader.entry(&key(0)).or(store.reader.entry(&key(1))).is_none());
        reopen(store, dir.path(), &model);
    }
}

fn directory_bytes(dir: &Path) -> u64 {
    let files = fs::read_dir(dir).unwrap().map(Result::unwrap);
    let files = files.filter(|file| file.file_name() != "reserve");
    files.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

#[test]
fn short_lived_keys_level_off_and_their_memory_and_disk_come_back() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let small = Options { min_segment_bytes: 64 << 10, ..options() };
    let mut store = quorate_store::open(&dir, small).unwrap();
    for first in (0..1000).step_by(200) {
        model.commit(&mut store, &storing(values(first..first + 200, 1), State::Final));
    }
    let (before, segment) = (store.reader.stats(), 64 << 10);
    for grace in 1..=10 {
        for first in (2000 * grace..2000 * (grace + 1)).step_by(200) {
            let writes = tombstones(first..first + 200, 10 * grace as u32);
            model.commit(&mut store, &storing(writes, State::Final));
        }
        model.commit(&mut store, &dropping(dead_at(10 * grace)));
        eventually(|| store.reader.stats().keys == 3000);
        assert!(store.reader.stats().index_bytes <= 3000 * 53);
        eventually(|| directory_bytes(dir.path()) < 5 * before.disk_bytes);
    }
    model.commit(&mut store, &dropping(dead_at(200)));
    model.settle(&store.reader);
    assert!(store.reader.stats().index_bytes <= 1000 * 53);
    eventually(|| directory_bytes(dir.path()) < before.disk_bytes * 3 / 2 + 3 * segment);
    reopen(store, dir.path(), &model);
}

#[test]
fn drops_get_a_store_out_of_a_full_disk() {
    on_a_small_disk("size=2m", |disk| {
        let (dir, mut model) = (disk.join("store"), Tops::default());
        let small = Options { min_segment_bytes: 64 << 10, ..options() };
        let mut store = quorate_store::open(&dir, small).unwrap();
        // Every segment has keys that stay, so none is freed without moving some.
        let batch =
            |first| [values(first..first + 4, 1), tombstones(first + 4..first + 40, 10)].concat();
        let refused =
            (0..).step_by(40).map(|first| storing(batch(first), State::Final)).find(|commit| {
                let result = store.writer.commit(commit, || Ok(()));
                assert!(matches!(result, Ok(()) | Err(CommitError::Full)));
                result.inspect(|()| model.apply(commit)).is_err()
            });
        let mut ballast = File::create(disk.join("ballast")).unwrap();
        std::io::copy(&mut std::io::repeat(0), &mut ballast).unwrap_err();
        model.commit(&mut store, &Commit { is_essential: true, ..erasing(0..2) });
        model.commit(&mut store, &dropping(dead_at(20)));
        model.settle(&store.reader);
        eventually(|| store.reader.space().free_bytes > 64 << 10 && !store.reader.space().is_full);
        model.commit(&mut store, &refused.unwrap());
        model.commit(&mut store, &dropping(dead_at(20)));
        model.settle(&store.reader);
        reopen(store, &dir, &model);
    });
}
