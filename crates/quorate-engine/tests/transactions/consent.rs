//! A transaction that one gateway runs for another commits only with that one's consent.

use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use futures_channel::oneshot;
use futures_util::FutureExt;
use quorate_engine::composite::{Consent, Effect, PATIENCE, Spawner, Update};
use quorate_engine::transactions::attempt::Attempt;
use quorate_engine::transactions::cleanup::CleanupStep;
use quorate_engine::transactions::id::TransactionId;
use quorate_engine::transactions::status::{AttemptId, Status, StatusCopy};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::record::Namespace;
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::world::{Ask, World, declare};

/// The questions that have no answer yet.
#[derive(Clone, Default)]
struct Origin(Arc<Mutex<Vec<Question>>>);

type Question = (TransactionId, oneshot::Sender<bool>);

impl Origin {
    fn at(&self, home: &Spawner) -> Spawner {
        let own = self.clone();
        home.clone().needing(Some(Arc::new(move |effect| {
            let Effect::Attempt(id) = effect else { unreachable!("they are transactions") };
            let (sender, answer) = oneshot::channel();
            own.0.lock().unwrap().push((id, sender));
            answer.map(|answer| answer == Ok(true)).boxed()
        })))
    }

    fn question(&self, world: &mut World) -> Question {
        let next =
            |_: &mut Context| self.0.lock().unwrap().pop().map_or(Poll::Pending, Poll::Ready);
        world.wait(std::future::poll_fn(next))
    }
}

#[test]
fn consent_is_asked_once_and_while_the_intents_are_on_their_way() {
    let (mut world, origin) = (World::new(), Origin::default());
    let home = world.client(true, PATIENCE);
    world.hold(|_, ask| ask == Ask::Lock);
    let call = world.set(&origin.at(&home), "a b", (1, None));
    origin.question(&mut world).1.send(true).unwrap();
    world.heal();
    assert!(world.wait(call).is_ok() && origin.0.lock().unwrap().is_empty());
}

#[test]
fn a_refusal_ends_only_its_own_transaction_and_the_attempt_resolves_as_aborted() {
    let (mut world, [willing, unwilling]) = (World::new(), <[Origin; 2]>::default());
    let (home, other) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
    let _first = world.set(&home, "hot", (0, None));
    let kept = world.set(&willing.at(&home), "hot a", (1, None));
    let refused = world.set(&unwilling.at(&home), "hot b", (2, None));
    let [(id, yes), (same, no)] = [&willing, &unwilling].map(|it| it.question(&mut world));
    assert_eq!(id, same, "they are merged");
    yes.send(true).unwrap();
    no.send(false).unwrap();

    let (second, answer) = willing.question(&mut world);
    answer.send(true).unwrap();
    assert!(world.wait(kept).is_ok() && !world.wait(refused).unwrap_err().is_outcome_unknown());
    world.pass(SECOND);
    assert!(world.entries().is_empty());
    let stored = ["hot", "a", "b"].map(|name| world.stored(name).map(|it| it.bytes[0]));
    assert_eq!(stored, [Some(1), Some(1), None]);
    let outcomes = [id, second].map(|id| world.wait(other.resolve(world.deadline(), id)).unwrap());
    assert_eq!(outcomes, [false, true]);
}

#[test]
fn nothing_commits_while_an_origin_is_silent() {
    let (mut world, origin) = (World::new(), Origin::default());
    let home = world.client(true, PATIENCE);
    let call = world.set(&origin.at(&home), "a", (1, None));
    assert!(!world.wait(call).unwrap_err().is_outcome_unknown());
    _ = origin.question(&mut world).1.send(true);
    world.pass(SECOND);
    assert_eq!(world.stored("a"), None);
}

#[test]
fn a_settle_ends_a_write_whose_origin_died_after_consenting() {
    for is_alive in [false, true] {
        let (mut world, origin) = (World::new(), Origin::default());
        let (home, _settler) = (world.client(true, PATIENCE), world.client(true, PATIENCE));
        world.hold(|_, ask| ask == Ask::Lock);
        let call = world.set(&origin.at(&home), "a", (1, None));
        origin.question(&mut world).1.send(true).unwrap();
        world.start(1, "a", Update::settle(b"a"));
        assert_eq!(world.finish().unwrap().content, None);

        world.heal();
        world.pass(10 * MILLISECOND);
        origin.0.lock().unwrap().drain(..).for_each(|(_, answer)| _ = answer.send(is_alive));
        assert_eq!(world.wait(call).is_ok(), is_alive);
        world.pass(SECOND);
        assert_eq!(world.stored("a").is_some(), is_alive);
    }
}

#[test]
fn a_transaction_that_writes_nothing_needs_no_consent() {
    let mut world = World::new();
    let never: Consent = Arc::new(|_| unreachable!());
    let home = world.client(true, PATIENCE).needing(Some(never));
    let read = world.wait(home.transact_declared(world.deadline(), declare("a b"), |_| ()));
    assert!(read.unwrap().unwrap().certificates.is_empty());
}

/// In a full namespace, a delete of a missing key sends no intent.
#[test]
fn an_attempt_that_has_asked_leaves_a_receipt_even_if_it_sent_no_intent() {
    let (mut status, origin) = (Status::default(), Ballot::at(Era::FIRST, SECOND));
    let serial = status.open(origin, (SECOND, PATIENCE), Vec::new()).ok().unwrap().serial;
    let id = AttemptId { namespace: Namespace(Default::default()), record: 0, serial };
    let opened = StatusCopy { origin, status: status.clone().into() };
    let mut attempt = Attempt::new((id, &opened), Default::default(), Vec::new(), (None, false));
    attempt.disclosed();
    attempt.give_up();
    let mut cleanup = attempt.cleanup().unwrap();
    status.abort(serial);
    cleanup
        .saved_status(&StatusCopy { origin: origin.next_step().unwrap(), status: status.into() });
    assert_eq!(cleanup.step(), CleanupStep::SaveReceipt);
}
