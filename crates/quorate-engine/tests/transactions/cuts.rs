//! A copy of a namespace has no write or expiry that follows a transaction which it lacks.

use std::collections::BTreeMap;

use quorate_engine::client::Times;
use quorate_engine::composite::{Copied, Decisions, Mode, Overtaken, PATIENCE, Spawner, Update};
use quorate_engine::envelope::{Content, Space};
use quorate_engine::transactions::resolve::receipt_keys;
use quorate_protocol::record::{Id, MAX_VALUE};
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::world::{Ask, World, declare, id, is_status, put};

fn user(name: &str) -> Id {
    id(Space::User, name.as_bytes())
}

/// The world as it was at one instant.
pub struct Copy(Decisions, BTreeMap<Id, Copied>);

impl Copy {
    pub fn of(world: &World) -> Self {
        let tops = world.registers.tops();
        let writes: BTreeMap<_, _> = tops
            .filter_map(|(key, top)| Some((key, (top.plaintext.clone()?, top.origin))))
            .collect();
        let mut decisions = Decisions::default();
        decisions.begin(Times { earlier: world.time, later: world.time });
        for (key, write) in &writes {
            assert!(decisions.note(write).is_ok() || is_status(*key));
        }
        let status = |name: &[u8]| Ok(writes.get(&id(Space::Status, name)).map(|it| it.0.clone()));
        decisions.find_spoiled(status).unwrap();
        let has_receipt = |of| Ok(receipt_keys(of, id).iter().any(|key| writes.contains_key(key)));
        decisions.find_receipts(has_receipt).unwrap();
        Self(decisions, writes)
    }

    pub fn content(&self, name: &str) -> Option<Content<Vec<u8>>> {
        self.0.resolve(user(name), self.1.get(&user(name))?.clone()).unwrap().content
    }

    pub fn is_unreadable(&self, name: &str) -> bool {
        let resolved = self.0.resolve(user(name), self.1[&user(name)].clone());
        resolved.is_err_and(|reason| reason.is_unreadable_record())
    }

    pub fn overtaken(&self) -> Vec<Overtaken> {
        self.0.overtaken(|key| Ok(self.1.get(&key).cloned())).unwrap()
    }

    /// Has a reader follow the overtaken attempts, with `meanwhile` just after its first look. Says whether the
    /// copy has the key, if that becomes known.
    fn has(mut self, world: &mut World, name: &str, meanwhile: fn(&mut World)) -> Option<bool> {
        let reader = world.client(false, PATIENCE);
        while !self.overtaken().is_empty() {
            let followed = reader.follow(world.deadline(), self.overtaken());
            world.pass(10 * MILLISECOND);
            meanwhile(world);
            world.wait(followed).ok()?.into_iter().for_each(|(id, state)| self.0.place(id, state));
        }
        meanwhile(world);
        Some(
            self.content(name)
                .is_some_and(|it| it.deadline.is_none_or(|it| !self.0.has_passed(it))),
        )
    }
}

/// Starts a transaction that only reads its last key, and sets the others if that is as it first found it.
fn pay(world: &mut World, client: &Spawner, keys: &str) {
    let (mut keys, mut first) = (declare(keys), None);
    keys.last_mut().unwrap().may_write = false;
    let pay = move |contents: &mut [Option<Content>]| {
        let (read, written) = contents.split_last_mut().unwrap();
        if *first.get_or_insert(read.clone()) == *read {
            written.fill(Some(Content::string(vec![1])));
        }
    };
    drop(client.transact_declared(world.time + 30 * SECOND, keys, pay));
    world.pass(20 * MILLISECOND);
}

/// A payment from `a` to `b` that has read `frozen`, which has been put since. It waits at this message, which
/// for a lock is that of `b`, and for a get is the validation.
fn overtaken_payment(step: Ask) -> World {
    let (mut world, mut has_locked) = (World::new(), false);
    let client = world.client(true, PATIENCE);
    world.hold(move |key, ask| {
        has_locked |= ask == Ask::Lock;
        has_locked && ask == step && key != user("a")
    });
    pay(&mut world, &client, "a b frozen");
    assert!(world.is_locked("a") && Copy::of(&world).overtaken().is_empty());
    world.put("frozen", vec![1]);
    world
}

#[test]
fn a_copy_has_an_overtaken_transaction_only_if_that_is_seen_to_precede_it() {
    for (step, is_followed) in [(Ask::Commit, true), (Ask::Get, true), (Ask::Lock, false)] {
        let mut world = overtaken_payment(step);
        let copy = Copy::of(&world);
        assert_eq!(copy.overtaken().len(), usize::from(is_followed), "{step:?}");
        assert_eq!(copy.has(&mut world, "a", World::heal), Some(step == Ask::Commit), "{step:?}");
    }
}

#[test]
fn a_distant_copy_learns_a_decision_from_what_is_left_and_never_guesses() {
    for (step, is_replaced, expected) in [
        (Ask::Commit, false, Some(true)),
        (Ask::Commit, true, Some(true)),
        (Ask::Get, false, Some(false)),
        (Ask::Get, true, None),
    ] {
        let mut world = overtaken_payment(step);
        let copy = Copy::of(&world);
        world.heal();
        world.pass(500 * MILLISECOND);
        assert_eq!(world.entries(), []);
        if is_replaced {
            ["a", "b"].into_iter().for_each(|name| world.put(name, vec![2]));
        }
        assert_eq!(copy.has(&mut world, "a", World::heal), expected, "{step:?}, {is_replaced}");
    }
}

#[test]
fn a_readers_copy_needs_no_writer_for_an_overtaken_transaction_that_has_crashed() {
    let mut world = overtaken_payment(Ask::Commit);
    world.crash();
    assert_eq!(Copy::of(&world).has(&mut world, "a", World::heal), Some(false));
}

/// The first has read `a` before the second wrote it, so it precedes the second.
#[test]
fn a_transaction_that_joins_a_copy_overtakes_those_that_read_its_keys() {
    let mut world = World::new();
    world.hold(|_, ask| ask == Ask::Commit);
    for keys in ["first a", "a frozen"] {
        let client = world.client(true, PATIENCE);
        pay(&mut world, &client, keys);
    }
    world.put("frozen", vec![1]);
    let copy = Copy::of(&world);
    assert_eq!(copy.overtaken().len(), 1);
    assert_eq!(copy.has(&mut world, "first", World::heal), Some(true));
}

/// A world whose key `lease` expires in a second. It holds back all but so many of the writes to come.
fn leased(size: usize, mut writes: usize) -> (World, Spawner) {
    let mut world = World::new();
    let writer = world.client(true, PATIENCE);
    world.start(0, "lease", put("lease", vec![1; size], Some(world.time + SECOND)));
    world.finish().unwrap();
    world.hold(move |_, ask| {
        let waits = ask.saves() && writes == 0;
        writes -= usize::from(ask.saves() && !waits);
        waits
    });
    (world, writer)
}

#[test]
fn a_copy_has_a_key_whose_renewal_is_open_as_its_deadline_passes() {
    for (size, is_far) in [(1, false), (1, true), (MAX_VALUE, false)] {
        let mut copies = Vec::new();
        for writes in 0..6 {
            let (mut world, _) = leased(size, writes);
            let persist = Update::new(b"lease", Mode::Modify, |found| {
                Ok(found.content.clone().map(|old| Some(Content { deadline: None, ..old }).into()))
            });
            world.start(0, "lease", persist);
            world.pass(2 * SECOND);
            let copy = Copy::of(&world);
            if is_far {
                world.heal();
                world.pass(500 * MILLISECOND);
            }
            let copy = copy.has(&mut world, "lease", World::heal);
            let is_renewed = world.finish().unwrap().certificate.is_some();
            assert_eq!(copy, Some(is_renewed), "{size} bytes, after {writes} writes");
            copies.push(is_renewed);
        }
        assert!(copies.contains(&false) && copies.contains(&true));
    }
}

#[test]
fn a_copy_has_a_transaction_that_has_read_a_key_which_has_expired_since() {
    for writes in 0..6 {
        let (mut world, writer) = leased(1, writes);
        pay(&mut world, &writer, "copy lease");
        world.pass(2 * SECOND);
        let copied = Copy::of(&world).has(&mut world, "copy", World::heal);
        world.pass(SECOND);
        assert_eq!(copied, Some(world.stored("copy").is_some()), "after {writes} writes");
    }
}

/// A rate limiter has many such transactions. They can take effect after the instant.
#[test]
fn a_copy_follows_no_transaction_that_found_its_key_expired() {
    let (mut world, writer) = leased(1, 0);
    world.pass(2 * SECOND);
    world.hold(|_, ask| ask == Ask::Commit);
    drop(world.set(&writer, "lease", (2, None)));
    world.pass(50 * MILLISECOND);
    assert!(world.is_locked("lease"));
    assert_eq!(Copy::of(&world).has(&mut world, "lease", World::heal), Some(false));
}

#[test]
fn a_copy_stays_open_while_a_slower_right_clock_could_renew_a_key_that_it_lacks() {
    let mut world = World::new();
    let (_writer, deadline) = (world.client(true, PATIENCE), world.time + SECOND);
    world.start(0, "lease", put("lease", vec![1], Some(deadline)));
    world.finish().unwrap();
    world.time = deadline + MILLISECOND;
    let Copy(mut decisions, _) = Copy::of(&world);
    assert!(decisions.has_passed(deadline) && decisions.doubt() > 0);
    decisions.go_on(Times { earlier: deadline + SECOND, later: deadline + SECOND });
    assert_eq!(decisions.doubt(), 0);
}
