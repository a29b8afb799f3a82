//! A copy of a namespace has no write that follows a transaction which it lacks.

use std::collections::BTreeMap;

use quorate_protocol::client::Operation;
use quorate_protocol::composite::{Copied, Decisions, Declared, PATIENCE, Round};
use quorate_protocol::envelope::{Content, Envelope, Space};
use quorate_protocol::record::{Id, Version};
use quorate_protocol::time::MILLISECOND;

use crate::world::{Fate, World, id};

fn user(name: &str) -> Id {
    id(Space::User, name.as_bytes())
}

/// A payment from `a` to `b` that reads `frozen`. Its commit waits, and so does the lock of `unlocked`.
fn paused_payment(unlocked: &'static str) -> World {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    let mut opens = 0;
    world.fate = Box::new(move |key, operation| match operation {
        Operation::Update(_) if key == user(unlocked) => Fate::Waits,
        Operation::Poll(_) if key.0[0] == Space::Status as u8 => {
            opens += 1;
            if opens > 1 { Fate::Waits } else { Fate::Runs }
        }
        _ => Fate::Runs,
    });
    let declare =
        |name: &str| Declared { name: name.into(), may_write: name != "frozen", required: None };
    let keys = ["a", "b", "frozen"].map(declare).into();
    let pay = |contents: &mut [Option<Content>]| contents[..2].fill(Some(Content::string(vec![1])));
    let _payment = client.transact_declared(world.deadline(), keys, pay);
    world.pass(20 * MILLISECOND);
    assert!(world.is_locked("a"));
    world
}

/// Judges a copy that first found the entry in round 5. A get of `last_put` found a put of `put`.
fn is_overtaken(world: &World, put: Option<(&str, Round)>) -> bool {
    let mut decisions = Decisions::default();
    for round in [5, 9] {
        for status in (0..=u8::MAX).map(|number| id(Space::Status, &[number])) {
            decisions.note(round, status, world.read(status).found.as_deref()).unwrap();
        }
    }
    let copied = |key: Id| match (world.read(key), put) {
        (_, Some((name, last_put))) if key == user(name) => {
            let plaintext = Envelope::plain(name.as_bytes(), Some(b"put")).encode();
            Copied::new(Version { counter: 7, tag: 7, ..Version::ABSENT }, &plaintext, last_put)
        }
        (read, _) => {
            read.found.map_or(Copied::ABSENT, |it| Copied::new(read.version.unwrap(), &it, 0))
        }
    };
    let keys = BTreeMap::from_iter(decisions.open_keys().into_iter().map(|key| (key, copied(key))));
    assert_eq!(keys.len(), 3);
    decisions.is_overtaken(&keys)
}

#[test]
fn a_copy_may_not_have_a_change_to_a_key_that_an_open_transaction_has_validated() {
    let world = paused_payment("");
    assert!(!is_overtaken(&world, None));
    assert!(is_overtaken(&world, Some(("frozen", 0))));
    assert!(is_overtaken(&world, Some(("b", 4))), "the put may have erased an intent");
}

#[test]
fn a_transaction_that_is_known_to_lack_a_lock_does_not_hold_up_a_copy() {
    let world = paused_payment("b");
    assert!(!is_overtaken(&world, Some(("frozen", 9))), "no put has ever written the key");
    assert!(!is_overtaken(&world, Some(("b", 3))), "the put came before the entry");
}
