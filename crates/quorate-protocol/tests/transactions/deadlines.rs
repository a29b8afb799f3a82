//! A key that any call has found expired stays so.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use quorate_protocol::client::{Operation, Times};
use quorate_protocol::composite::{Copied, Decisions, Keep, PATIENCE, Provenance, Spawner};
use quorate_protocol::envelope::{self, Content, Envelope, Space};
use quorate_protocol::record::MAX_VALUE;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use crate::world::{Fate, World, declare, id, names};

const WRITER: usize = 0;

/// A world whose key `lease` has `size` bytes and expires in a second, with a writer and a reader.
fn leased(size: usize) -> (World, Spawner, Spawner) {
    let mut world = World::new();
    let (writer, reader) = (world.client(true, PATIENCE), world.client(false, PATIENCE));
    let content = Content { deadline: Some(world.time + SECOND), ..Content::string(vec![1; size]) };
    let lease = Envelope { content: Some(content.borrowed()), ..Envelope::plain(b"lease", None) };
    world.start(WRITER, "lease", Operation::put(lease.encode()));
    world.finish().unwrap();
    (world, writer, reader)
}

/// Whether the key is present, unless the get fails.
fn get(world: &mut World, client: &Spawner, key: &str) -> Option<bool> {
    let seen = world.wait(client.snapshot(world.deadline(), names(key)));
    seen.ok().map(|seen| seen[0].content.is_some())
}

/// An update that gives `lease` this deadline, if it is present.
fn expire(deadline: Option<Micros>) -> Operation {
    Operation::Update(Box::new(move |found| {
        let old = Envelope::decode(found?)?;
        Some(Envelope { content: Some(Content { deadline, ..old.content? }), ..old }.encode())
    }))
}

/// Lets this many of the writes from now on through, and holds back the rest.
fn pause_after(world: &mut World, writes: usize) -> Rc<Cell<bool>> {
    let (mut left, is_paused) = (writes, Rc::new(Cell::new(false)));
    let own = is_paused.clone();
    world.fate = Box::new(move |_, operation| match operation {
        Operation::Update(_) | Operation::Poll(_) if left == 0 => {
            own.set(true);
            Fate::Waits
        }
        Operation::Update(_) | Operation::Poll(_) => {
            left -= 1;
            Fate::Runs
        }
        _ => Fate::Runs,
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

/// Copies the world, and lets its writers go on. Says whether `name` is alive in the copy, unless the
/// copy needs another round.
fn is_in_copy(world: &mut World, reader: &Spawner, name: &str) -> Option<bool> {
    is_in_copy_from(world, reader, name, false)
}

fn is_in_copy_from(world: &mut World, reader: &Spawner, name: &str, is_far: bool) -> Option<bool> {
    let (times, key) =
        (Times { earlier: world.time, later: world.time }, id(Space::User, name.as_bytes()));
    let mut decisions = Decisions::default();
    decisions.begin(0, Times { earlier: 0, later: 0 });
    decisions.begin(1, times);
    for status in (0..=u8::MAX).map(|number| id(Space::Status, &[number])) {
        decisions.note(1, status, world.read(status).found.as_deref()).unwrap();
    }
    let copied = |key| {
        let read = world.read(key);
        let copied = |it: Vec<u8>| Copied::new(read.version.unwrap(), &it, 0);
        (key, read.found.map_or(Copied::ABSENT, copied))
    };
    let keys = BTreeMap::from_iter(decisions.open_keys().into_iter().map(copied));
    let stored = world.read(key).found;
    if is_far {
        world.heal();
        world.pass(500 * MILLISECOND);
    }
    let followed = reader.follow(world.deadline(), decisions.overtaken(&keys));
    world.pass(10 * MILLISECOND);
    world.heal();
    decisions.include(world.wait(followed).ok()?);
    let resolved = stored.and_then(|stored| decisions.resolve(key, stored));
    let content = envelope::into_content(name.as_bytes(), resolved).unwrap();
    Some(content.is_some_and(|it| it.deadline.is_none_or(|it| !times.has_passed(it))))
}

#[test]
fn a_copy_has_a_key_whose_renewal_is_open_as_its_deadline_passes() {
    for size in [1, MAX_VALUE] {
        let mut copies = Vec::new();
        for writes in 0..10 {
            let (mut world, _, reader) = leased(size);
            pause_after(&mut world, writes);
            world.start(WRITER, "lease", expire(None));
            world.pass(2 * SECOND);
            let copy = is_in_copy(&mut world, &reader, "lease");
            let is_renewed = world.finish().unwrap().certificate.is_some();
            assert!(copy.is_none_or(|it| it == is_renewed), "{size} bytes, after {writes} writes");
            copies.push(copy);
        }
        assert!(copies.contains(&Some(false)) && copies.contains(&Some(true)));
        assert_eq!(copies.contains(&None), size == MAX_VALUE);
    }
}

/// Takes a copy while a transaction has locked the expired `lease` and a key with this much time `left`, and
/// has yet to read the clocks. With `is_far`, the copy's reads come too late for its decision.
fn copy_before_the_clocks(left: Micros, is_far: bool) -> Option<bool> {
    let (mut world, writer, reader) = leased(1);
    world.pass(2 * SECOND);
    let instant = world.time + 50 * MILLISECOND;
    let content = Some(Content { deadline: Some(instant + left), ..Content::string(&[1][..]) });
    let count = Envelope { content, ..Envelope::plain(b"count", None) };
    world.start(WRITER, "count", Operation::put(count.encode()));
    world.finish().unwrap();
    world.fate = Box::new(|_, operation| match operation {
        Operation::Admitted(it) if matches!(**it, Operation::Clock(_)) => Fate::Waits,
        Operation::Clock(_) => Fate::Waits,
        _ => Fate::Runs,
    });
    let renew = |all: &mut [Option<Content>]| all[1] = Some(Content::string(vec![2]));
    let call = writer.transact_declared(world.time + 30 * SECOND, declare("count lease"), renew);
    world.pass(instant - world.time);
    assert!(world.is_locked("count") && world.is_locked("lease"));
    let copy = is_in_copy_from(&mut world, &reader, "lease", is_far);
    world.wait(call).unwrap();
    copy
}

#[test]
fn a_copy_has_no_transaction_that_may_have_seen_a_later_expiry() {
    assert_eq!(copy_before_the_clocks(SECOND, false), Some(true));
    assert_eq!(copy_before_the_clocks(2 * MILLISECOND, false), None);
}

#[test]
#[should_panic(expected = "the copy needs another round")]
fn known_issue_a_distant_copy_misses_the_decision_on_a_key_that_has_just_expired() {
    assert!(copy_before_the_clocks(SECOND, true).is_some(), "the copy needs another round");
}

/// A rate limiter has many such transactions, and a distant copy would miss their decisions.
#[test]
fn a_copy_follows_no_transaction_whose_key_had_expired_before_its_entry() {
    let (mut world, writer, _) = leased(1);
    world.pass(2 * SECOND);
    let (expired, key) = (world.time, id(Space::User, b"lease"));
    pause_after(&mut world, 2);
    let renew = |all: &mut [Option<Content>]| all[0] = Some(Content::string(vec![2]));
    let _call = writer.transact_declared(world.time + 30 * SECOND, declare("lease"), renew);
    world.pass(50 * MILLISECOND);
    assert!(world.is_locked("lease"));
    let read = world.read(key);
    let keys = BTreeMap::from([(key, Copied::new(read.version.unwrap(), &read.found.unwrap(), 0))]);
    for (found_in, followed) in [(1, 1), (2, 0)] {
        let mut decisions = Decisions::default();
        for (round, time) in [(0, 0), (1, expired), (2, world.time)] {
            decisions.begin(round, Times { earlier: time, later: time });
        }
        for status in (0..=u8::MAX).map(|number| id(Space::Status, &[number])) {
            decisions.note(found_in, status, world.read(status).found.as_deref()).unwrap();
        }
        assert_eq!(decisions.overtaken(&keys).len(), followed, "found in round {found_in}");
    }
}

#[test]
fn a_copy_has_a_transaction_that_has_read_a_key_which_has_expired_since() {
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
        let copied = is_in_copy(&mut world, &reader, "copy");
        world.wait(call).unwrap();
        assert_eq!(copied, get(&mut world, &reader, "copy"), "after {writes} writes");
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
    let found = world.read(id(Space::User, b"lease")).found;
    let content = envelope::into_content(b"lease", found).unwrap().unwrap();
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
    let read = |world: &World, name: &[u8]| world.read(id(Space::User, name));
    let content = envelope::into_content(b"lease", read(&world, b"lease").found).unwrap().unwrap();
    world.wait(world.set(&writer, "lease other", (1, content.deadline))).unwrap();
    world.pass(SECOND / 2);
    let present = Provenance::of(&read(&world, b"lease"));
    world.pass(SECOND);
    assert_eq!(get(&mut world, &writer, "other"), Some(false));
    assert_eq!(get(&mut world, &writer, "lease"), Some(false));
    let absent = Provenance::of(&read(&world, b"other"));
    let reads = vec![("lease".into(), present), ("other".into(), absent)];
    let later = world.wait(writer.snapshot_after(world.deadline(), reads, Keep::Value)).unwrap();
    assert!(later[0].content.is_none());
    let mark = |name| Envelope::decode(&read(&world, name).found.unwrap()).unwrap().mark;
    assert_eq!(mark(b"lease"), mark(b"other"));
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

/// The owner stops after its commit, just before the cleanup that writes the value.
#[test]
fn a_writer_leaves_a_large_renewal_to_its_owner_for_one_patience() {
    let (mut world, _, _) = leased(MAX_VALUE);
    let mut updates = 0;
    world.fate = Box::new(move |_, operation| {
        // The first two find the deadline and the renewal, and the third is the lock.
        updates += usize::from(matches!(operation, Operation::Update(_)));
        if updates > 3 && matches!(operation, Operation::Update(_)) {
            Fate::Waits
        } else {
            Fate::Runs
        }
    });
    world.start(WRITER, "lease", expire(None));
    world.pass(50 * MILLISECOND);
    world.crash();
    let rival = world.client(true, PATIENCE);
    let write = world.set(&rival, "lease", (2, None));
    world.pass(PATIENCE / 2);
    let found = world.read(id(Space::User, b"lease")).found.unwrap();
    assert_eq!(Envelope::decode(&found).unwrap().value().unwrap().len(), MAX_VALUE);
    world.wait(write).unwrap();
}

/// Without the mark, a writer could delete the key before every right clock has passed its twin's deadline.
#[test]
fn an_update_keeps_the_mark_of_a_key_that_expires_with_another() {
    let mut world = World::new();
    let (writer, deadline) = (world.client(true, PATIENCE), Some(world.time + 60 * SECOND));
    world.wait(world.set(&writer, "a b", (1, deadline))).unwrap();
    world.pass(SECOND);
    let content = Some(Content { deadline, ..Content::string(&b"new"[..]) });
    let new = Envelope { content, ..Envelope::plain(b"a", None) }.encode();
    world.start(WRITER, "a", Operation::Update(Box::new(move |_| Some(new.clone()))));
    assert!(world.finish().unwrap().certificate.is_some());
    let found = |name| world.read(id(Space::User, name)).found.unwrap();
    let [a, b] = [b"a", b"b"].map(|name| Envelope::decode(&found(name)).unwrap().mark);
    assert!(a.is_some() && a == b, "{a:?} and {b:?}");
}
