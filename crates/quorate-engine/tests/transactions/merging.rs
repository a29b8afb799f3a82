//! What belongs to one key holds up only the members that claim it, and starves none.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::Poll;

use quorate_engine::composite::{Committed, Declared, PATIENCE, Spawned, Spawner};
use quorate_engine::envelope::{Content, Space};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use crate::world::{Ask, World, declare, id, names};

/// Gives each of `count` keys the deadline that its number maps to.
fn with_lifetimes(count: u64, deadline: impl Fn(u64) -> Micros) -> (World, Spawner) {
    let mut world = World::new();
    let (client, began) = (world.client(true, PATIENCE), world.time);
    let write = |key| world.set(&client, &format!("k{key}"), (1, Some(began + deadline(key))));
    Vec::from_iter((0..count).map(write)).into_iter().for_each(|it| _ = world.wait(it).unwrap());
    world.pass(SECOND);
    (world, client)
}

#[test]
fn members_that_each_have_an_expired_key_commit() {
    for may_write in [true, false] {
        let (mut world, client) = with_lifetimes(400, |_| SECOND);
        let mut calls = Vec::new();
        for key in 0..400 {
            let mut keys = declare(&format!("hot k{key}"));
            keys[1].may_write = may_write;
            calls.push(client.transact_declared(world.deadline(), keys, |all| all[1].clone()));
            world.pass(5 * MILLISECOND);
        }
        for call in calls {
            assert_eq!(world.wait(call).unwrap().unwrap().value, None);
        }
        world.pass(SECOND);
        assert!((0..400).all(|key| world.stored(&format!("k{key}")).is_none()), "not deleted");
    }
}

#[test]
fn a_transaction_commits_while_its_keys_keep_expiring() {
    let (mut world, client) = with_lifetimes(600, |key| SECOND + 4 * key * MILLISECOND);
    let keys = Vec::from_iter((0..600).map(|key| format!("k{key}"))).join(" ");
    world.wait(client.snapshot(world.deadline(), names("k0"))).unwrap();
    world.wait(world.set(&client, &keys, (2, None))).unwrap();
}

/// Such a transaction takes some keys for expired before they are, and a script must not then read an earlier time.
#[test]
fn a_function_is_shown_the_deadline_of_a_key_that_its_attempt_takes_for_expired() {
    let (mut world, client) = with_lifetimes(0, |_| 0);
    let deadline = world.time + SECOND;
    world.wait(world.set(&client, "k0", (1, Some(deadline)))).unwrap();
    world.pass(SECOND);
    let (call, _) =
        client.transact_revocably(world.deadline(), declare("k0"), |_, all, _, _, histories| {
            Poll::Ready((all[0].is_none(), histories[0].script_time))
        });
    assert_eq!(world.wait(call).unwrap().unwrap().value, (true, Some(deadline)));
}

#[test]
fn steady_puts_of_a_key_starve_no_member_that_does_not_claim_it() {
    let mut world = World::new();
    let (client, mut calls) = (world.client(true, PATIENCE), Vec::new());
    for turn in 0..3000 {
        if turn % 100 == 0 {
            let mut keys = declare("hot price");
            keys[1].may_write = false;
            drop(client.transact_declared(world.deadline(), keys, |all| all[0] = all[1].clone()));
            calls.push(world.set(&client, &format!("hot k{turn}"), (1, None)));
        }
        world.put("price", turn.to_string().into());
        world.pass(MILLISECOND);
    }
    calls.into_iter().for_each(|call| _ = world.wait(call).unwrap());
}

#[test]
fn a_short_lifetime_starves_no_call_that_also_reads_a_deleted_key() {
    let mut world = World::new();
    let (renewer, client) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
    world.wait(world.set(&renewer, "gone", (1, None))).unwrap();
    let delete = renewer.transact_declared(world.deadline(), declare("gone"), |all| all.fill(None));
    world.wait(delete).unwrap();
    world.lag = 1200 * MILLISECOND;
    let mut calls = Vec::new();
    for _ in 0..20 {
        drop(world.set(&renewer, "lease", (1, Some(world.time + 1000 * MILLISECOND))));
        world.pass(200 * MILLISECOND);
        let read = client.transact_declared(world.deadline(), declare("n lease gone"), |_| ());
        calls.push((read, client.snapshot(world.deadline(), names("lease gone"))));
    }
    for (read, snapshot) in calls.into_iter().take(10) {
        world.wait(read).unwrap();
        assert!(world.wait(snapshot).unwrap()[0].content.is_some());
    }
}

#[test]
fn members_that_watch_keys_of_their_own_are_merged_and_fail_alone() {
    assert_only_these_members_fail(PATIENCE + 50 * MILLISECOND, &[7, 9, 400]);
}

#[test]
fn a_put_that_comes_during_a_members_turn_follows_that_member() {
    assert_only_these_members_fail(100 * MILLISECOND, &[7, 400]);
}

fn assert_only_these_members_fail(put_after: Micros, failing: &[usize]) {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    let mut watch = |key: usize| {
        let name = format!("k{key}").into_bytes();
        let required = Some(world.wait(client.watch(world.deadline(), name.clone())).unwrap());
        [declare("hot"), vec![Declared { name, may_write: true, required }]].concat()
    };
    // The last one watches the same key as the one before it.
    let all = Vec::from_iter((0..400).chain([399]).map(&mut watch));
    let write = |all: &mut [Option<Content>]| all.fill(Some(Content::string(vec![1])));
    let start = |keys| client.transact_declared(world.deadline(), keys, write);
    let calls = Vec::from_iter(all.into_iter().map(start));
    // One key changes before its member's read, and another between that and its lock.
    world.put("k7", vec![7]);
    world.hold(|key, ask| key == id(Space::User, b"k9") && ask == Ask::Lock);
    world.pass(put_after);
    world.put("k9", vec![9]);
    assert_eq!(world.is_putting("k9"), !failing.contains(&9));
    world.heal();
    for (key, call) in calls.into_iter().enumerate() {
        assert_eq!(world.wait(call).unwrap().is_none(), failing.contains(&key), "member {key}");
    }
    world.pass(SECOND);
    assert_eq!(["k7", "k8", "k9"].map(|key| world.stored(key).unwrap().bytes[0]), [7, 1, 9]);
}

#[test]
fn a_transaction_keeps_the_deadline_of_a_key_that_it_has_read() {
    let (mut world, client) = with_lifetimes(2, |_| 60 * SECOND);
    let before = world.stored("k0").unwrap().deadline;
    let write = client.transact((world.deadline(), true), async |tx| {
        tx.get("k0").await.map(|_| ["k0", "k1"].map(|key| tx.set(key, "new")))
    });
    world.wait(write).unwrap();
    world.pass(SECOND);
    assert_eq!(["k0", "k1"].map(|key| world.stored(key).unwrap().deadline), [before, None]);
}

#[test]
fn an_unreadable_status_record_fails_no_transaction() {
    let mut world = World::new();
    (0..=u8::MAX).for_each(|number| world.spoil(id(Space::Status, &[0, number])));
    let client = world.client(true, PATIENCE);
    world.wait(world.set(&client, "a", (1, None))).unwrap();
}

#[test]
fn a_merged_attempt_does_not_wait_for_its_clients_window() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    let first = world.set(&client, "hot a", (1, None));
    world.pass(world.round_trip);
    world.is_jammed = true;
    let merged = ["hot b", "hot c"].map(|keys| world.set(&client, keys, (1, None)));
    [first].into_iter().chain(merged).for_each(|call| _ = world.wait(call).unwrap());
}

/// Puts a watched key, whose last write has this `age`, while a transaction saves its locks.
fn count_records_after_a_race_with_a_watch(age: u64) -> usize {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    ["price", "rate"].into_iter().for_each(|name| world.put(name, vec![1]));
    world.pass(age);
    let mut keys = declare("price rate");
    keys[1].may_write = false;
    keys[1].required = world.wait(client.watch(world.deadline(), "rate".into())).ok();
    world.hold(|_, ask| ask == Ask::Lock);
    let call = client.transact_declared(world.deadline(), keys, |all| all[0] = None);
    world.pass(20 * MILLISECOND);
    world.put("rate", vec![2]);
    world.heal();
    let has_overtaken = !world.is_putting("rate");
    assert_eq!(world.wait(call).unwrap().is_none(), has_overtaken);
    world.pass(SECOND);
    world.registers.tops().filter(|(id, _)| !crate::world::is_status(*id)).count()
}

#[test]
fn a_race_on_a_watched_key_that_keeps_changing_leaves_no_record() {
    assert_eq!(count_records_after_a_race_with_a_watch(0), 2, "the conflict has left a record");
}

/// The record is an abort receipt, which counts towards the quota for 30 days.
#[test]
#[should_panic(expected = "the conflict has left a record")]
fn known_issue_a_conflict_on_a_watched_key_leaves_a_record_that_no_delete_frees() {
    let records = count_records_after_a_race_with_a_watch(2 * SECOND);
    assert_eq!(records, 2, "the conflict has left a record");
}

/// Starts a transaction that adds one to `hot`, and writes a key of its own.
fn count(world: &World, client: &Spawner, own: &str) -> Spawned<Option<Committed<()>>> {
    client.transact_declared(world.deadline(), declare(&format!("hot {own}")), |all| {
        let count = all[0].as_ref().map_or(0, |content| content.bytes[0]);
        all.fill(Some(Content::string(vec![count + 1])));
    })
}

#[test]
fn a_hot_key_takes_an_attempt_in_every_second_round_and_is_tidied_only_after_the_last() {
    let (mut world, client) = with_lifetimes(4, |_| 60 * SECOND);
    let asks = Rc::new(RefCell::new(Vec::new()));
    let own = asks.clone();
    world.hold(move |key, ask| {
        own.borrow_mut().extend((key == id(Space::User, b"hot")).then_some(ask));
        false
    });
    for payer in 0..120 {
        drop(count(&world, &client, &format!("k{payer}")));
        world.pass(MILLISECOND);
    }
    world.pass(SECOND);
    let times = |ask| asks.borrow().iter().filter(|it| **it == ask).count();
    assert!(times(Ask::Lock) >= 55 && times(Ask::Write) == 1, "{:?}", asks.borrow());
    assert!(world.stored("hot").unwrap().bytes == [120] && world.entries().is_empty());
}

/// The second attempt begins while the first commits, and never locks the hot key.
#[test]
fn a_key_is_tidied_although_its_next_attempt_is_declined_or_spares_it_or_never_locks() {
    for case in ["declined", "spared", "held"] {
        let (mut world, client) = with_lifetimes(4, |_| 60 * SECOND);
        world.hold(move |key, _| case == "held" && key == id(Space::User, b"k0"));
        let first = count(&world, &client, "a");
        world.pass(MILLISECOND);
        let keys = Vec::from_iter((0..40).map(|key| format!("k{key}"))).join(" ");
        let write = move |all: &mut [Option<Content>]| _ = all[1].take_if(|_| case != "declined");
        let wave = client.clone().divisible(true);
        drop(wave.transact_declared(world.deadline(), declare(&format!("hot {keys}")), write));
        world.wait(first).unwrap();
        world.pass(1400 * MILLISECOND);
        assert_eq!(world.stored("hot").unwrap().bytes, [1], "{case}");
    }
}

#[test]
fn an_attempt_that_follows_an_aborted_commit_builds_on_the_old_value() {
    let (mut world, client) = with_lifetimes(4, |_| 60 * SECOND);
    world.hold(|_, ask| ask == Ask::Commit);
    let first = count(&world, &client, "a");
    world.pass(10 * MILLISECOND);
    let second = count(&world, &client, "b");
    world.put("a", vec![9]);
    world.pass(2 * PATIENCE);
    assert!(!world.is_putting("a"), "the put has not aborted the first");
    world.heal();
    [first, second].into_iter().for_each(|call| _ = world.wait(call).unwrap());
    world.pass(SECOND);
    assert_eq!(world.stored("hot").unwrap().bytes, [2]);
}

#[test]
fn a_key_that_does_not_answer_holds_up_only_the_members_that_are_connected_to_it() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    let first = world.set(&client, "a b", (0, None));
    world.pass(MILLISECOND);
    let [stuck, tied, free, also_free] =
        ["a stuck", "a c", "b d", "b e"].map(|keys| world.set(&client, keys, (1, None)));
    world.hold(|key, _| key == id(Space::User, b"stuck"));
    assert!([first, free, also_free].into_iter().all(|call| world.wait(call).is_ok()));
    assert_eq!(world.stored("c"), None);
    world.heal();
    assert!(world.wait(stuck).is_ok() && world.wait(tied).is_ok());
}
