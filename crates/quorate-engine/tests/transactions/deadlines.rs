//! A key that any call has found expired stays so.

use std::cell::Cell;
use std::rc::Rc;

use quorate_engine::composite::{Keep, Mode, PATIENCE, Spawner, Update};
use quorate_engine::envelope::Content;
use quorate_protocol::record::MAX_VALUE;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use crate::world::{World, declare, names, put};

const WRITER: usize = 0;

/// A world whose key `lease` has `size` bytes and expires in a second, with a writer and a reader.
fn leased(size: usize) -> (World, Spawner, Spawner) {
    let mut world = World::new();
    let (writer, reader) = (world.client(true, PATIENCE), world.client(false, PATIENCE));
    world.start(WRITER, "lease", put("lease", vec![1; size], Some(world.time + SECOND)));
    world.finish().unwrap();
    (world, writer, reader)
}

/// Whether the key is present, unless the get fails.
fn get(world: &mut World, client: &Spawner, key: &str) -> Option<bool> {
    let seen = world.wait(client.snapshot(world.deadline(), names(key)));
    seen.ok().map(|seen| seen[0].content.is_some())
}

/// An update that gives `lease` this deadline, if it is present.
fn expire(deadline: Option<Micros>) -> Update {
    Update::new(b"lease", Mode::Modify, move |found| {
        Ok(found.content.clone().map(|old| Some(Content { deadline, ..old }).into()))
    })
}

/// Lets this many of the writes from now on through, and holds back the rest.
fn pause_after(world: &mut World, writes: usize) -> Rc<Cell<bool>> {
    let (mut left, is_paused) = (writes, Rc::new(Cell::new(false)));
    let own = is_paused.clone();
    world.hold(move |_, ask| {
        let waits = ask.saves() && left == 0;
        own.set(own.get() || waits);
        left -= usize::from(ask.saves() && !waits);
        waits
    });
    is_paused
}

#[test]
fn a_slower_clock_does_not_find_what_a_reader_has_seen_expire() {
    for lag in [50 * MILLISECOND, SECOND] {
        let (mut world, writer, reader) = leased(1);
        world.pass(SECOND);
        assert_eq!(get(&mut world, &reader, "lease"), Some(false));
        world.lag = lag;
        assert_eq!(get(&mut world, &reader, "lease"), Some(false));

        world.lag = lag + SECOND;
        world.start(WRITER, "lease", expire(None));
        assert_eq!(world.finish().unwrap().certificate, None);
        assert_eq!(get(&mut world, &writer, "lease"), Some(false));
    }
}

#[test]
fn a_reader_allows_for_right_clocks_that_differ_a_little() {
    let (mut world, _, reader) = leased(1);
    world.pass(SECOND);
    assert_eq!(get(&mut world, &reader, "lease"), Some(false));
    world.offset = 90 * MILLISECOND;
    assert_eq!(get(&mut world, &reader, "lease"), Some(false));
}

/// The writer is paused at each of its writes in turn, until long after the deadline.
#[test]
fn a_late_renewal_does_not_bring_back_what_a_reader_has_seen_expire() {
    for (size, is_transaction) in [(1, false), (MAX_VALUE, false), (1, true)] {
        let mut outcomes = Vec::new();
        for writes in 0.. {
            let (mut world, writer, reader) = leased(size);
            let is_paused = pause_after(&mut world, writes);
            let persist = |all: &mut [Option<Content>]| {
                all[0].as_mut().map(|content| content.deadline = None).is_some()
            };
            let deadline = world.time + 30 * SECOND;
            let transaction = is_transaction
                .then(|| writer.transact_declared(deadline, declare("lease"), persist));
            if !is_transaction {
                world.start(WRITER, "lease", expire(None));
            }
            world.pass(2 * SECOND);
            let before = get(&mut world, &reader, "lease");
            world.heal();
            let is_renewed = match transaction {
                Some(call) => world.wait(call).unwrap().unwrap().value,
                None => world.finish().unwrap().certificate.is_some(),
            };
            assert_eq!(get(&mut world, &reader, "lease"), Some(is_renewed));
            assert!(before != Some(false) || !is_renewed, "{size} bytes, after {writes} writes");
            outcomes.push(is_renewed);
            if !is_paused.get() {
                break;
            }
        }
        assert!(outcomes.contains(&false) && outcomes.contains(&true));
    }
}

#[test]
fn a_sweep_frees_the_readers_of_a_renewal_that_crashed() {
    for size in [1, MAX_VALUE] {
        for writes in 0..10 {
            let (mut world, _, _) = leased(size);
            pause_after(&mut world, writes);
            world.start(WRITER, "lease", expire(None));
            world.pass(SECOND / 2);
            world.crash();
            let (sweeper, reader) = (world.client(true, PATIENCE), world.client(false, PATIENCE));
            for _ in 0..2 {
                world.pass(2 * SECOND);
                world.wait(sweeper.sweep(world.deadline())).unwrap();
            }
            assert!(get(&mut world, &reader, "lease").is_some(), "{size}, after {writes} writes");
        }
    }
}

#[test]
fn a_large_renewal_keeps_its_value() {
    let (mut world, _, _) = leased(MAX_VALUE);
    world.start(WRITER, "lease", expire(Some(7000 * SECOND)));
    assert!(world.finish().unwrap().certificate.is_some());
    world.pass(10 * MILLISECOND);
    let content = world.stored("lease").unwrap();
    assert_eq!((content.deadline, content.bytes), (Some(7000 * SECOND), vec![1; MAX_VALUE]));
}

/// The transaction has found the lease, so it precedes whoever has seen that expire.
#[test]
fn a_get_waits_for_a_transaction_that_has_read_a_key_which_has_expired_since() {
    for writes in 0..6 {
        let (mut world, writer, reader) = leased(1);
        pause_after(&mut world, writes);
        let mut keys = declare("copy lease");
        keys[1].may_write = false;
        let copy = |all: &mut [Option<Content>]| {
            all[0] = all[1].as_ref().map(|_| Content::string(vec![1]));
        };
        let call = writer.transact_declared(world.time + 30 * SECOND, keys, copy);
        world.pass(2 * SECOND);
        assert_eq!(get(&mut world, &reader, "lease"), Some(false));
        let before = get(&mut world, &reader, "copy");
        world.heal();
        world.wait(call).unwrap();
        let after = get(&mut world, &reader, "copy");
        assert!(before.is_none() || before == after, "after {writes} writes");
    }
}

#[test]
fn a_member_does_not_find_what_an_earlier_one_wrote_with_a_past_deadline() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    drop(world.set(&client, "k", (1, None)));
    drop(world.set(&client, "k", (2, Some(world.time - 10 * SECOND))));
    let read = client.transact_declared(world.deadline(), declare("k"), |all| all[0].clone());
    assert_eq!(world.wait(read).unwrap().unwrap().value, None);
}

#[test]
fn a_key_that_already_had_a_transactions_deadline_expires_with_its_other_keys() {
    let (mut world, writer, _) = leased(1);
    let deadline = world.stored("lease").unwrap().deadline;
    world.wait(world.set(&writer, "lease other", (1, deadline))).unwrap();
    world.pass(SECOND / 2);
    let present = world.provenance("other");
    world.pass(deadline.unwrap() - world.time);
    assert_eq!(get(&mut world, &writer, "lease"), Some(false));
    world.offset = 90 * MILLISECOND;
    let reads = vec![("other".into(), present), ("lease".into(), world.provenance("lease"))];
    let later = world.wait(writer.snapshot_after(world.deadline(), reads, Keep::Value)).unwrap();
    assert!(later[0].content.is_none());
}

#[test]
fn a_writer_deletes_a_transactions_key_only_once_every_right_clock_agrees() {
    for is_transaction in [false, true] {
        let mut world = World::new();
        let writer = world.client(true, PATIENCE);
        world.wait(world.set(&writer, "a b", (1, Some(world.time + SECOND)))).unwrap();
        world.pass(SECOND);
        if is_transaction {
            let read =
                writer.transact_declared(world.deadline(), declare("a"), |all| all[0].clone());
            assert_eq!(world.wait(read).unwrap().unwrap().value, None);
        } else {
            assert_eq!(get(&mut world, &writer, "a"), Some(false));
        }
        world.offset = 90 * MILLISECOND;
        assert_eq!(get(&mut world, &writer, "b"), Some(false));
    }
}

#[test]
fn a_large_renewal_outlives_an_owner_that_stops_after_its_commit() {
    let (mut world, _, _) = leased(MAX_VALUE);
    pause_after(&mut world, 3);
    world.start(WRITER, "lease", expire(None));
    assert!(world.finish().unwrap().certificate.is_some());
    world.crash();
    world.pass(2 * SECOND);
    assert!(world.is_locked("lease"));
    let rival = world.client(true, PATIENCE);
    let swap = rival.transact_declared(world.deadline(), declare("lease"), |all| all[0].take());
    assert_eq!(world.wait(swap).unwrap().unwrap().value.unwrap().bytes.len(), MAX_VALUE);
}

#[test]
fn a_key_that_an_update_has_changed_still_expires_with_its_twin() {
    let mut world = World::new();
    let (writer, deadline) = (world.client(true, PATIENCE), Some(world.time + SECOND));
    world.wait(world.set(&writer, "a b", (1, deadline))).unwrap();
    let new = move |_: &_| Ok(Some(Some(Content { deadline, ..Content::string("new") }).into()));
    world.start(WRITER, "a", Update::new(b"a", Mode::Modify, new));
    assert!(world.finish().unwrap().certificate.is_some());
    world.pass(deadline.unwrap() - world.time);
    assert_eq!(get(&mut world, &writer, "a"), Some(false));
    world.offset = 90 * MILLISECOND;
    assert_eq!(get(&mut world, &writer, "b"), Some(false));
}
