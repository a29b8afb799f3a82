//! A caller that stops waiting is told the truth, whenever it does so.

use std::collections::VecDeque;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use quorate_engine::composite::PATIENCE;
use quorate_engine::envelope::{Content, Space};
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::world::{Ask, Fate, World, declare, id, names, put};

#[test]
fn a_transaction_that_is_given_up_is_not_applied_or_has_an_id_to_resolve() {
    let mut outcomes = Vec::new();
    for rounds in 0..12 {
        let mut world = World::new();
        let client = world.client(true, PATIENCE);
        let write = |_: &mut Context, all: &mut [_], _: &mut [_], _: &mut [_], _: &mut [_]| {
            all[0] = Some(Content::string(vec![1].into()));
            Poll::Ready(())
        };
        let (_call, commitment) = client.transact_revocably(world.deadline(), declare("a"), write);
        world.pass(rounds * MILLISECOND);
        let error = commitment.give_up();
        world.pass(2 * SECOND);
        let has_committed = match error.as_ref().map(|error| error.transaction()) {
            Some(Some(id)) => world.wait(client.resolve(world.deadline(), id)).unwrap(),
            Some(None) => false,
            None => true,
        };
        let seen = world.wait(client.snapshot(world.deadline(), names("a"))).unwrap();
        assert_eq!(seen[0].content.is_some(), has_committed, "after {rounds} rounds");
        outcomes.push(error.map(|error| error.is_outcome_unknown()));
    }
    outcomes.dedup();
    assert_eq!(outcomes, [Some(false), Some(true), None]);
}

#[test]
fn a_commit_that_lands_after_it_was_resolved_as_not_applied_does_nothing() {
    let mut world = World::new();
    let (owner, other) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
    world.fate =
        Box::new(
            |_, ask| {
                if matches!(ask, Ask::Commit | Ask::Edit) { Fate::Dangles } else { Fate::Runs }
            },
        );
    let id = world.wait(world.set(&owner, "a", (1, None))).unwrap_err().transaction().unwrap();
    world.pass(20 * MILLISECOND);
    world.heal();
    assert_eq!(world.wait(other.resolve(world.deadline(), id)), Ok(false));
    world.adopt();
    let seen = world.wait(other.snapshot(world.deadline(), names("a"))).unwrap();
    assert_eq!(seen[0].content, None);
}

#[test]
fn an_owner_that_is_still_trying_does_not_commit_what_was_resolved_as_not_applied() {
    let mut world = World::new();
    let (owner, other) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
    world.hold(|_, ask| ask == Ask::Commit);
    let write = |_: &mut Context, all: &mut [_], _: &mut [_], _: &mut [_], _: &mut [_]| {
        all[0] = Some(Content::string(vec![1].into()));
        Poll::Ready(())
    };
    let (_call, commitment) = owner.transact_revocably(world.deadline(), declare("a"), write);
    world.pass(20 * MILLISECOND);
    let id = commitment.give_up().unwrap().transaction().unwrap();
    assert_eq!(world.wait(other.resolve(world.deadline(), id)), Ok(false));
    world.heal();
    world.pass(SECOND);
    assert_eq!((world.stored("a"), world.entries()), (None, Vec::new()));
    assert_eq!(world.wait(other.resolve(world.deadline(), id)), Ok(false));
}

/// A gateway runs a script again after such a run, so its id must not stand for the script.
#[test]
fn a_run_that_changes_nothing_has_no_id_even_if_its_keys_share_a_deadline() {
    for (rounds, others) in (0..16).flat_map(|rounds| [(rounds, 0), (rounds, 2)]) {
        let mut world = World::new();
        let client = world.client(true, PATIENCE);
        for name in ["a", "b"] {
            world.start(0, name, put(name, "1", Some(1 << 50)));
            world.pass(20 * MILLISECOND);
        }
        // It is merged with the second of these.
        (0..others).for_each(|value| drop(world.set(&client, "a", (value, None))));
        let keep =
            |_: &mut Context, all: &mut [Option<_>], _: &mut [_], _: &mut [_], _: &mut [_]| {
                assert!(all.iter().all(Option::is_some));
                Poll::Ready(())
            };
        let (_call, commitment) = client.transact_revocably(world.deadline(), declare("a b"), keep);
        world.pass(rounds * MILLISECOND);
        assert_eq!(commitment.give_up().and_then(|error| error.transaction()), None, "{rounds}");
    }
}

#[test]
fn an_attempt_that_all_have_given_up_frees_its_other_keys_while_it_waits_for_one() {
    let mut world = World::new();
    let client = world.client(true, PATIENCE);
    world.hold(|key, _| key == id(Space::User, b"hot"));
    let read =
        |_: &mut Context, _: &mut [_], _: &mut [_], _: &mut [_], _: &mut [_]| Poll::Ready(());
    let (_call, commitment) = client.transact_revocably(world.deadline(), declare("hot a"), read);
    world.pass(10 * MILLISECOND);
    assert!(commitment.give_up().is_some());
    world.wait(world.set(&client, "a", (1, None))).unwrap();
}

/// It has the turn at `a`, and waits for the other key.
#[test]
fn an_attempt_leaves_its_turns_as_soon_as_it_is_given_up() {
    let mut world = World::new();
    let (client, home) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
    world.hold(|key, _| key == id(Space::User, b"hot"));
    let read =
        |_: &mut Context, _: &mut [_], _: &mut [_], _: &mut [_], _: &mut [_]| Poll::Ready(());
    let (_call, commitment) = client.transact_revocably(world.deadline(), declare("hot a"), read);
    world.pass(10 * MILLISECOND);
    assert!(commitment.give_up().is_some());
    let (ended, rounds) = world.count_rounds(world.set(&home, "a", (1, None)));
    assert!(ended.is_ok() && rounds < 5, "{rounds}");
}

/// The longest timeout that fails in an attempt which waits so long for its key. Both are in milliseconds.
fn longest_failed_timeout(wait: u64) -> Option<u64> {
    let mut world = World::new();
    world.round_trip = 20 * MILLISECOND;
    let client = world.client(true, PATIENCE);
    world.wait(world.set(&client, "a b", (1, None))).unwrap();
    world.pass(SECOND);
    world.hold(|key, _| key == id(Space::User, b"shop"));
    let pay = |timeout| {
        let (keys, fill) = (declare(&format!("shop p{timeout}")), Some(Content::string(vec![1])));
        let deadline = world.time + timeout * MILLISECOND;
        (timeout, client.transact_declared(deadline, keys, move |all| all.fill(fill.clone())))
    };
    let calls = Vec::from_iter((250..1500).step_by(5).map(pay));
    world.pass(wait * MILLISECOND);
    world.heal();
    calls.into_iter().filter_map(|(it, call)| world.wait(call).err().map(|_| it)).max()
}

/// Some member's timeout ends in each of the attempt's later rounds.
#[test]
fn members_whose_time_runs_out_do_not_fail_the_others() {
    for wait in [300, 500, 700] {
        let longest = longest_failed_timeout(wait);
        assert!(longest < Some(wait + 120), "a timeout of {longest:?} ms failed after {wait} ms");
    }
}

/// Some of these timeouts pass between an attempt's locks and its commit.
#[test]
fn callers_that_keep_giving_up_do_not_starve_one_that_waits() {
    for timeout in 1..10 {
        let mut world = World::new();
        let (client, mut hurried) = (world.client(true, PATIENCE), VecDeque::new());
        let write = |_: &mut Context, all: &mut [_], _: &mut [_], _: &mut [_], _: &mut [_]| {
            all.fill(Some(Content::string(vec![1].into())));
            Poll::Ready(())
        };
        let mut patient = None;
        for round in 0..100 {
            hurried.push_back(client.transact_revocably(world.deadline(), declare("a b"), write));
            if hurried.len() > timeout {
                hurried.pop_front().unwrap().1.give_up();
            }
            if round == 10 {
                patient = Some(world.set(&client, "a c", (2, None)));
            }
            world.pass(MILLISECOND);
        }
        assert!(matches!(patient.unwrap().now_or_never(), Some(Ok(_))), "timeout {timeout}");
    }
}
