//! A copy of a namespace has no write that follows a transaction which it lacks.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use quorate_protocol::client::Operation;
use quorate_protocol::composite::{Copied, Decisions, Declared, PATIENCE, Round};
use quorate_protocol::envelope::{Content, Envelope, Space};
use quorate_protocol::record::{Id, Version};
use quorate_protocol::time::MILLISECOND;

use crate::world::{Fate, World, id, is_status};

fn user(name: &str) -> Id {
    id(Space::User, name.as_bytes())
}

/// Where a payment waits.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    Lock,
    Validation,
    Commit,
}

/// A payment from `a` to `b` that reads `frozen`. It waits at `step`, which for a lock is that of `b`.
fn paused_payment(step: Step) -> (World, impl Sized) {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    let (mut opens, mut reads) = (0, 0);
    world.fate = Box::new(move |key, operation| {
        let is_get = matches!(operation, Operation::Get);
        let is_decision = is_status(key) && !is_get;
        opens += usize::from(is_decision);
        reads += usize::from(key == user("frozen"));
        let waits = match step {
            Step::Lock => key == user("b") && !is_get,
            Step::Validation => key == user("frozen") && reads > 1,
            Step::Commit => is_decision && opens > 1,
        };
        if waits { Fate::Waits } else { Fate::Runs }
    });
    let declare =
        |name: &str| Declared { name: name.into(), may_write: name != "frozen", required: None };
    let keys = ["a", "b", "frozen"].map(declare).into();
    // Only its first attempt pays.
    let mut is_first = true;
    let pay = move |contents: &mut [Option<Content>]| {
        if std::mem::take(&mut is_first) {
            contents[..2].fill(Some(Content::string(vec![1])));
        }
    };
    let payment = client.transact_declared(world.deadline(), keys, pay);
    world.pass(20 * MILLISECOND);
    assert!(world.is_locked("a"));
    (world, payment)
}

/// A copy that first found the entry in round 5. A get of round `last_put` found a put of `name`.
fn copy(world: &World, put: Option<(&str, Round)>) -> (Decisions, BTreeMap<Id, Copied>) {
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
    (decisions, keys)
}

fn is_overtaken(world: &World, put: Option<(&str, Round)>) -> bool {
    let (decisions, keys) = copy(world, put);
    !decisions.overtaken(&keys).is_empty()
}

/// Takes a copy, and lets the payment go on. Says whether the copy has it, if that becomes known.
fn has_payment(
    world: &mut World,
    put: (&str, Round),
    lost: impl Fn(Id) -> bool + 'static,
) -> Option<bool> {
    let ((mut decisions, keys), a) = (copy(world, Some(put)), world.read(user("a")).found.unwrap());
    let (reader, is_on) = (world.client(false, PATIENCE), Rc::new(Cell::new(true)));
    let followed = reader.follow(world.deadline(), decisions.overtaken(&keys));
    world.pass(10 * MILLISECOND);
    let is_slow = is_on.clone();
    world.fate = Box::new(move |key, operation| {
        let waits = is_slow.get() && matches!(operation, Operation::Get) && lost(key);
        if waits { Fate::Waits } else { Fate::Runs }
    });
    world.pass(500 * MILLISECOND);
    is_on.set(false);
    decisions.include(world.wait(followed).ok()?);
    let resolved = decisions.resolve(user("a"), a).unwrap();
    Some(Envelope::decode(&resolved).unwrap().content.is_some())
}

#[test]
fn a_copy_may_not_have_a_change_to_a_key_that_an_open_transaction_has_validated() {
    let (world, _payment) = paused_payment(Step::Commit);
    assert!(!is_overtaken(&world, None));
    assert!(is_overtaken(&world, Some(("frozen", 0))));
    assert!(is_overtaken(&world, Some(("b", 4))), "the put may have erased an intent");
    assert!(!is_overtaken(&world, Some(("b", 3))), "the put came before the entry");
}

#[test]
fn a_copy_has_an_overtaken_transaction_only_if_that_is_seen_to_precede_it() {
    let (mut world, _payment) = paused_payment(Step::Commit);
    assert_eq!(has_payment(&mut world, ("frozen", 9), |_| false), Some(true));

    let (mut world, _payment) = paused_payment(Step::Commit);
    assert_eq!(has_payment(&mut world, ("frozen", 9), is_status), None, "its commit was missed");

    let (mut world, _payment) = paused_payment(Step::Lock);
    assert_eq!(has_payment(&mut world, ("frozen", 9), |_| false), Some(false));
    let (mut world, _payment) = paused_payment(Step::Lock);
    assert_eq!(has_payment(&mut world, ("frozen", 9), |key| key == user("a")), Some(false));

    let (mut world, _payment) = paused_payment(Step::Validation);
    world.put("frozen", vec![1]);
    assert_eq!(has_payment(&mut world, ("frozen", 9), |_| false), Some(false));
}
