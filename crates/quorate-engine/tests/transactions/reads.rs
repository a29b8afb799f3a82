//! A read of several keys shows them at one instant.

use std::sync::{Arc, Mutex};

use futures_channel::oneshot;
use futures_util::FutureExt;
use quorate_engine::composite::{
    Answer, Call, Declared, Keep, Locker, MAX_BYTES, PATIENCE, Provenance, Spawner,
};
use quorate_engine::envelope::{Content, Space};
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::world::{Ask, Fate, World, declare, id, names};

fn first_reads(world: &World, keys: &str) -> Vec<(Vec<u8>, Provenance)> {
    keys.split(' ').map(|name| (name.into(), world.provenance(name))).collect()
}

/// That of a key whose size is known, and nothing else.
fn unread(bytes: usize) -> Provenance {
    Provenance::of(&Answer { bytes_read: bytes, ..Answer::default() })
}

fn number(content: &Option<Content>) -> i64 {
    content.as_ref().map_or(0, |it| i64::from_le_bytes(it.bytes[..].try_into().unwrap()))
}

fn transfer(world: &World, client: &Spawner, keys: &str) {
    let keys =
        names(keys).into_iter().map(|name| Declared { name, may_write: true, required: None });
    drop(client.transact_declared(world.time + 60 * SECOND, keys.collect(), |contents| {
        for (content, amount) in contents.iter_mut().zip([-2, 1, 1]) {
            *content = Some(Content::string((number(content) + amount).to_le_bytes().to_vec()));
        }
    }));
}

/// Each customer pays once, so its key is not among the hot ones that the mend locks.
#[test]
fn a_mend_that_is_merged_with_transfers_sees_all_of_them_or_none() {
    let customers = Vec::from_iter((0..400).map(|customer| customer.to_string()));
    for start in 80..100 {
        let mut world = World::new();
        let (client, mut mend) = (world.client(true, PATIENCE), None);
        for (turn, customer) in customers.iter().enumerate() {
            // A slow key makes the first passes outlast an attempt, so that the mend has to lock. Slow
            // cleanups then let it join the very next attempt, with transfers on both sides of it.
            world.fate = Box::new(move |key, ask| match ask {
                Ask::Lock | Ask::Write if turn % 10 != 0 => Fate::Waits,
                _ if key == id(Space::User, b"slow") && turn < 240 && turn % 40 != 0 => Fate::Waits,
                _ => Fate::Runs,
            });
            transfer(&world, &client, &format!("{customer} shop tax"));
            world.pass(MILLISECOND);
            if turn == start {
                let reads = first_reads(&world, &format!("{} shop tax slow", customers.join(" ")));
                mend = Some(client.snapshot_after(world.time + 60 * SECOND, reads, Keep::Value));
            }
        }
        world.heal();
        let seen = world.wait(mend.unwrap()).unwrap();
        let sum: i64 = seen.iter().map(|seen| number(&seen.content)).sum();
        assert_eq!(sum, 0, "for a mend that began after transfer {start}");
    }
}

/// Of one transaction's keys, a client with a right clock has deleted `a`. By the earlier time of
/// the client that this gives, `b` has not expired yet.
fn partly_expired(may_write: bool) -> (World, Spawner) {
    let mut world = World::new();
    let writer = world.client(true, PATIENCE);
    world.wait(world.set(&writer, "a b", (1, Some(world.time + SECOND)))).unwrap();
    world.pass(SECOND);
    assert_eq!(world.wait(writer.snapshot(world.deadline(), names("a"))).unwrap()[0].content, None);
    world.lag = 300 * MILLISECOND;
    let client = world.client(may_write, PATIENCE);
    (world, client)
}

#[test]
fn a_multi_get_shows_keys_that_expire_together_alike() {
    for may_write in [false, true] {
        let (mut world, client) = partly_expired(may_write);
        let reads = first_reads(&world, "a b");
        let later =
            world.wait(client.snapshot_after(world.deadline(), reads, Keep::Value)).unwrap();
        assert!(later.iter().all(|seen| seen.content.is_none()), "{later:?}");
    }
}

#[test]
fn snapshots_and_transactions_show_keys_that_expire_together_alike() {
    for may_write in [false, true] {
        let (mut world, client) = partly_expired(may_write);
        let seen = world.wait(client.snapshot(world.deadline(), names("a b"))).unwrap();
        assert!(seen.iter().all(|seen| seen.content.is_none()));

        let (mut world, client) = partly_expired(may_write);
        let read = client
            .transact((world.deadline(), may_write), async |tx| tx.get_many(["a", "b"]).await);
        assert_eq!(world.wait(read).unwrap().value, [None, None]);
    }
    let (mut world, client) = partly_expired(true);
    let keys =
        names("a b").into_iter().map(|name| Declared { name, may_write: true, required: None });
    let read = client.transact_declared(world.deadline(), keys.collect(), |all| all.to_vec());
    assert_eq!(world.wait(read).unwrap().unwrap().value, [None, None]);
}

#[test]
fn a_key_that_expires_fails_a_readers_watch() {
    let mut world = World::new();
    let (writer, reader) = (world.client(true, PATIENCE), world.client(false, PATIENCE));
    world.wait(world.set(&writer, "lease", (1, Some(world.time + 2 * SECOND)))).unwrap();
    world.pass(SECOND);
    world.fate = Box::new(|_, ask| match ask {
        Ask::Get | Ask::Clock => Fate::Runs,
        _ => unreachable!("a reader writes nothing"),
    });
    let required = Some(world.wait(reader.watch(world.deadline(), "lease".into())).unwrap());
    for has_expired in [false, true] {
        let keys = vec![Declared { name: "lease".into(), may_write: false, required }];
        let committed = world.wait(reader.transact_declared(world.deadline(), keys, |_| ()));
        assert_eq!(committed.unwrap().is_none(), has_expired);
        world.pass(2 * SECOND);
    }
}

#[test]
fn a_test_of_presence_reads_few_keys_at_once_and_shows_no_half_of_a_transaction() {
    let mut world = World::new();
    let (writer, reader) = (world.client(true, PATIENCE), world.client(false, PATIENCE));
    let others = Vec::from_iter((0..100).map(|key| key.to_string()));
    others.iter().for_each(|key| world.put(key, vec![1]));
    let keys = names(&format!("a {} b", others.join(" ")));
    let gets = keys.into_iter().map(|key| (key, unread(MAX_BYTES / 2))).collect();
    let presence = reader.snapshot_after(world.deadline(), gets, Keep::Presence);
    world.pass(5 * MILLISECOND);
    assert_eq!(world.peak, 2);
    world.wait(world.set(&writer, "a b", (1, None))).unwrap();
    let seen = world.wait(presence).unwrap();
    assert!(seen.iter().all(|seen| seen.content == Some(Content::string(Vec::new()))));
}

#[test]
fn one_large_value_does_not_slow_a_test_of_many_keys_presence() {
    let mut world = World::new();
    let reader = world.client(false, PATIENCE);
    let get =
        |key: usize| (key.to_string().into_bytes(), unread(if key == 0 { 1 << 20 } else { 0 }));
    let (gets, began) = ((0..1500).map(get).collect(), world.time);
    let seen = world.wait(reader.snapshot_after(world.deadline(), gets, Keep::Presence)).unwrap();
    assert!(seen.len() == 1500 && seen.iter().all(|seen| seen.content.is_none()));
    assert!(world.time - began < 10 * MILLISECOND, "{}", world.time - began);
}

#[test]
fn a_get_of_a_key_that_has_expired_says_how_much_it_read() {
    let mut world = World::new();
    let writer = world.client(true, PATIENCE);
    let content =
        Content { deadline: Some(world.time + SECOND), ..Content::string(vec![0; 100_000]) };
    let set = move |all: &mut [_]| all.fill(Some(content.clone()));
    world.wait(writer.transact_declared(world.deadline(), declare("k"), set)).unwrap();
    world.pass(2 * SECOND);
    world.start(0, "k", Call::Get);
    let read = world.finish().unwrap();
    assert!(Provenance::of(&read).bytes_read() > 100_000 && read.content.is_none());
}

/// The transaction has found `lease` alive, so it precedes whoever has seen that deadline pass. The get
/// reads the open entry, and checks `lease` only once that has been renewed and cleaned up.
#[test]
fn a_slow_get_does_not_take_a_renewed_deadline_for_the_one_that_was_read() {
    let mut world = World::new();
    let (writer, reader) = (world.client(true, PATIENCE), world.client(false, PATIENCE));
    world.wait(world.set(&writer, "lease token", (1, Some(world.time + SECOND)))).unwrap();
    world.pass(SECOND / 2);
    let mut keys = declare("balance lease");
    keys[1].required = world.wait(writer.watch(world.deadline(), "lease".into())).ok();
    world.hold(|_, ask| ask == Ask::Commit);
    let renew = |all: &mut [Option<Content>]| {
        all[0] = Some(Content::string(vec![2]));
        all[1].as_mut().unwrap().deadline = None;
    };
    let call = writer.transact_declared(world.time + 30 * SECOND, keys, renew);
    world.pass(SECOND);
    let token = world.wait(reader.snapshot(world.deadline(), names("token"))).unwrap();
    assert!(token[0].content.is_none() && world.is_locked("balance"));

    let hold_lease = |key, ask| key == id(Space::User, b"lease") && ask == Ask::Get;
    world.hold(move |key, ask| hold_lease(key, ask) || ask == Ask::Commit);
    let get = reader.snapshot(world.deadline(), names("balance"));
    world.pass(10 * MILLISECOND);
    world.hold(hold_lease);
    assert!(world.wait(call).unwrap().is_some());
    world.pass(10 * MILLISECOND);
    world.heal();
    assert_eq!(world.wait(get).unwrap()[0].content, Some(Content::string(vec![2])));
}

/// `document` is always written before `pointer`, and its gets are the faster.
#[test]
fn a_multi_get_shows_no_later_write_without_an_earlier_one() {
    for (may_write, turns) in
        [false, true].into_iter().flat_map(|it| (1..40u8).map(move |n| (it, n)))
    {
        let mut world = World::new();
        let client = world.client(may_write, PATIENCE);
        let others = String::from_iter((0..40 * (turns % 3)).map(|key| format!(" {key}")));
        let gets = first_reads(&world, &format!("document other pointer{others}"));
        let read = client.snapshot_after(world.time + 60 * SECOND, gets, Keep::Value);
        // One caller puts the two keys by turns, and each put waits for any lock.
        let mut puts = (1..).flat_map(|value| [("document", value), ("pointer", value)]);
        let mut delayed = Vec::new();
        for turn in 1..=turns {
            for _ in 0..2 {
                if !world.is_putting("document") && !world.is_putting("pointer") {
                    let (name, value) = puts.next().unwrap();
                    world.put(name, vec![value]);
                    delayed.extend(world.is_putting(name).then_some(value));
                    if name == "pointer" {
                        break;
                    }
                }
            }
            world.fate = Box::new(move |key, _| {
                let is_slow = key == id(Space::User, b"pointer") && turn % 2 == 1;
                if is_slow { Fate::Waits } else { Fate::Runs }
            });
            world.pass(MILLISECOND);
        }
        world.heal();
        let seen = world.wait(read).unwrap();
        let [document, pointer] =
            [0, 2].map(|at| seen[at].content.as_ref().map_or(0, |it| it.bytes[0]));
        let is_between = document == pointer + 1 && delayed.contains(&document);
        assert!(document == pointer || is_between, "{document} and {pointer} after {turns} turns");
    }
}

/// `a` and `b` change in every round. `late` changes once, while the locker first reads those.
#[test]
fn a_locker_reads_only_the_busy_keys_and_the_others_must_hold_still_around_that() {
    let mut world = World::new();
    let reader = world.client(true, PATIENCE);
    let asked = Arc::new(Mutex::new(Vec::new()));
    let read = |world: &World| {
        let (gets, asked) = (first_reads(world, "a b late c d e f g"), asked.clone());
        let locker: Locker = Box::new(move |names, _| {
            let (answer, answered) = oneshot::channel::<()>();
            let mut asked = asked.lock().unwrap();
            let held = asked.is_empty().then_some(answer);
            asked.push((names.concat(), held));
            let found = vec![Some(Content::string("locked".into())); names.len()];
            answered.map(|_| Ok(Some(found))).boxed()
        });
        reader.snapshot_with(world.time + 60 * SECOND, gets, Keep::Value, Some(locker))
    };
    let first = read(&world);
    let is_asked = |turn| {
        ["a", "b"].into_iter().for_each(|key| world.put(key, vec![turn]));
        world.pass(MILLISECOND);
        !asked.lock().unwrap().is_empty()
    };
    assert!((0..100).any(is_asked));
    world.put("late", vec![1]);
    world.pass(10 * MILLISECOND);
    asked.lock().unwrap()[0].1 = None;
    let seen = world.wait(first).unwrap();
    assert!(seen[..3].iter().all(|it| it.content == Some(Content::string("locked".into()))));
    assert!(seen[3..].iter().all(|it| it.content.is_none()));

    // The next one knows which keys are busy, although they now hold still.
    assert_eq!(world.wait(read(&world)).unwrap()[2].content, Some(Content::string(vec![1])));
    let asked = Vec::from_iter(asked.lock().unwrap().drain(..).map(|it| it.0));
    assert_eq!(asked, ["ab", "ablate", "ab"].map(str::as_bytes));
}

/// A different third of the keys changes in each round, so no part of them holds still.
#[test]
fn keys_that_all_change_now_and_then_are_locked_together_after_two_passes() {
    let mut world = World::new();
    let reader = world.client(true, PATIENCE);
    let keys = Vec::from_iter((0..30).map(|key| key.to_string()));
    let (asked, mut turn) = (Arc::new(Mutex::new(Vec::new())), 0);
    let rounds = [(); 2].map(|()| {
        let (gets, asked) = (first_reads(&world, &keys.join(" ")), asked.clone());
        let locker: Locker = Box::new(move |names, _| {
            asked.lock().unwrap().push(names.len());
            std::future::ready(Ok(Some(vec![None; names.len()]))).boxed()
        });
        let mut read = reader.snapshot_with(world.deadline(), gets, Keep::Value, Some(locker));
        (1..100).find(|_| {
            turn += 1;
            keys.iter().skip(turn % 3).step_by(3).for_each(|key| world.put(key, vec![turn as u8]));
            world.pass(MILLISECOND);
            (&mut read).now_or_never().map(Result::unwrap).is_some()
        })
    });
    assert_eq!((&asked.lock().unwrap()[..], rounds), (&[30, 30][..], [Some(3), Some(1)]));
}

#[test]
fn a_snapshot_that_locks_its_busy_keys_stores_nothing_for_the_missing_ones() {
    let mut world = World::new();
    let reader = world.client(true, PATIENCE);
    let gets = first_reads(&world, "a b c missing");
    let locker: Locker = Box::new(|_, _| std::future::ready(Ok(None)).boxed());
    let mut read = reader.snapshot_with(world.deadline(), gets, Keep::Value, Some(locker));
    let missing = id(Space::User, b"missing");
    world.hold(move |key, ask| {
        assert!(key != missing || !ask.saves(), "it has stored a record");
        false
    });
    let ended = (0..100).find_map(|turn| {
        ["a", "b", "c"].into_iter().for_each(|key| world.put(key, vec![turn]));
        world.pass(MILLISECOND);
        (&mut read).now_or_never()
    });
    assert_eq!(ended.unwrap().unwrap()[3].content, None);
    let mut keys = declare("a missing");
    keys[1].may_write = false;
    world.wait(reader.transact_declared(world.deadline(), keys, |all| all[0] = None)).unwrap();
}

/// A rival keeps the turn of `c`, and those that the snapshot has keep the puts of the other keys waiting.
#[test]
fn a_snapshot_that_lacks_a_turn_reads_its_keys_while_they_are_held_still() {
    for has_gets in [true, false] {
        let mut world = World::new();
        let (reader, rival) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
        world.hold(|_, ask| ask == Ask::Lock);
        let _call = world.set(&rival, "c", (1, None));
        world.pass(5 * MILLISECOND);
        let mut keys = declare("a b c");
        keys.iter_mut().for_each(|key| key.may_write = false);
        let (deadline, gets) = (world.deadline(), first_reads(&world, "a b c"));
        let are_equal = |all: &mut [Option<Content>]| all[0] == all[1];
        let mut read = match has_gets {
            true => (reader.snapshot_after(deadline, gets, Keep::Value))
                .map(|seen| seen.map(|it| it[0].content == it[1].content).unwrap())
                .boxed_local(),
            false => (reader.locking_reads(true).transact_declared(deadline, keys, are_equal))
                .map(|ended| ended.unwrap().unwrap().value)
                .boxed_local(),
        };
        let ended = (0..40).find_map(|turn| {
            ["a", "b"].into_iter().for_each(|key| world.put(key, vec![turn]));
            world.pass(MILLISECOND);
            (&mut read).now_or_never()
        });
        assert_eq!(ended, Some(true), "{has_gets}");
        assert!(world.is_putting("a"));
        world.pass(PATIENCE / 2);
        assert!(!world.is_putting("a"), "it has kept its turns");
    }
}

#[test]
fn a_snapshot_that_lacks_its_turns_takes_no_passes_that_differ() {
    let mut world = World::new();
    let (reader, rival) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
    let last = id(Space::User, b"c");
    world.hold(move |key, ask| {
        ask == Ask::Lock || ask == Ask::Prepare && key != last && key.0[0] == last.0[0]
    });
    let _call = world.set(&rival, "c", (1, None));
    world.pass(5 * MILLISECOND);
    let gets = first_reads(&world, "a b c");
    let mut read = reader.snapshot_after(world.deadline(), gets, Keep::Value);
    for turn in 0..40 {
        ["a", "b"].into_iter().for_each(|key| world.put(key, vec![turn]));
        world.pass(MILLISECOND);
        assert!((&mut read).now_or_never().is_none());
    }
    world.pass(20 * MILLISECOND);
    assert_eq!(read.now_or_never().unwrap().unwrap()[0].content, Some(Content::string(vec![39])));
}

/// `hot` changes in every round, and `warm` once.
#[test]
fn one_hot_key_starves_no_readers_multi_get() {
    let mut world = World::new();
    let reader = world.client(false, PATIENCE);
    let gets = first_reads(&world, "hot warm cold");
    let mut read = reader.snapshot_after(world.deadline(), gets, Keep::Value);
    world.put("warm", vec![1]);
    let seen = (0..20).find_map(|turn| {
        world.put("hot", vec![turn]);
        world.pass(MILLISECOND);
        (&mut read).now_or_never()
    });
    assert_eq!(seen.unwrap().unwrap()[1].content, Some(Content::string(vec![1])));
}
