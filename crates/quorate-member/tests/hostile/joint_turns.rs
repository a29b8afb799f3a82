//! Callers that keep the turns of many keys must not wait for each other.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use quorate_engine::client::{Decision, Operation, Replacement, Write};
use quorate_engine::composite::{Declared, Executor, PATIENCE, Setup, Spawner};
use quorate_engine::envelope::{Content, Space};
use quorate_protocol::formats::messages::Ask;
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::{MAX_LOOKUP, Reply, Request};

use crate::group::id;
use crate::wired::{STEP, Wired};
use crate::writes::{ballot, prepare};

fn warmed() -> Wired {
    let mut wired = Wired::new();
    wired.perform(100_000, Operation::put(vec![]));
    wired
}

#[test]
fn joint_writes_share_a_ballot_however_many_columns_they_take() {
    for is_joint in [true, false] {
        let (mut wired, ballots) = (warmed(), Arc::new(Mutex::new(BTreeSet::new())));
        for key in 0..3000 {
            let ballots = ballots.clone();
            let write = Write::new(move |turn| {
                ballots.lock().unwrap().insert(turn.parent.ballot);
                Decision::Keep
            });
            wired.submit(key, Write { is_joint, ..write }.into());
        }
        assert!((0..3000).all(|key| wired.finish(key).is_ok()));
        assert_eq!(ballots.lock().unwrap().len() == 1, is_joint);
    }
}

#[test]
fn the_prepares_that_fill_no_column_take_no_round_of_their_own() {
    const DELAY: Micros = 10 * STEP;
    let (mut wired, offered) = (Wired::new_at(DELAY), Arc::new(Mutex::new(0)));
    wired.perform(100_000, Operation::put(vec![]));
    for key in 0..2 * MAX_LOOKUP + 1 {
        let offered = offered.clone();
        let write = Write::new(move |_| {
            *offered.lock().unwrap() += 1;
            Decision::Keep
        });
        wired.submit(key, Operation::Admitted(Box::new(Write { is_joint: true, ..write }.into())));
    }
    while *offered.lock().unwrap() == 0 {
        wired.run(STEP);
    }
    wired.run(2 * STEP);
    assert_eq!(*offered.lock().unwrap(), 2 * MAX_LOOKUP + 1);
}

/// The second either waits behind the first, or comes once that has ended.
#[test]
fn no_ballot_serves_two_calls_of_one_key() {
    let (mut wired, ballots) = (warmed(), Arc::new(Mutex::new(Vec::new())));
    let write = |last: Decision| {
        let ballots = ballots.clone();
        let write = Write::new(move |turn| match turn.is_merged {
            true => Decision::Later,
            false => {
                ballots.lock().unwrap().push(turn.parent.ballot);
                last.clone()
            }
        });
        Operation::from(Write { is_joint: true, ..write })
    };
    let (now, deadline) = (wired.group.clock(), wired.group.now + 5 * SECOND);
    wired.client.submit(now, 7, id(1), write(Decision::Keep), deadline);
    wired.run(STEP);
    wired.perform(1, write(Decision::Keep));
    wired.perform(1, write(Decision::Write(Replacement::new(vec![1]))));
    let ballots = ballots.lock().unwrap();
    assert!(ballots.len() == 3 && ballots.is_sorted_by(|a, b| a < b), "{ballots:?}");

    let mut wired = warmed();
    let (seen, now) = (Arc::new(Mutex::new(Vec::new())), wired.group.clock());
    for token in 0..2 {
        let seen = seen.clone();
        let function = move |turn: &quorate_engine::client::Turn| {
            let seen = &mut *seen.lock().unwrap();
            seen.push(turn.parent.ballot);
            if seen.len() == 2 { Decision::Later } else { Decision::Keep }
        };
        let write = Write { is_joint: true, ..Write::new(function) };
        wired.client.submit(now, token, id(1), write.into(), now.steady + 5 * SECOND);
    }
    wired.finish(1).unwrap();
    let seen = seen.lock().unwrap();
    assert!(seen.len() == 3 && seen[1] < seen[2], "{seen:?}");
}

/// The rival's prepare comes while the attempt's entry is being saved.
#[test]
fn an_attempt_locks_no_key_while_an_older_rival_has_another() {
    let mut wired = warmed();
    let (spawner, jobs) = Spawner::new();
    let number = |space, name: &[u8]| if space == Space::User { name[0].into() } else { 5000 };
    wired.executor = Some(Executor::new(Setup {
        namer: Arc::new(move |space, name| id(number(space, name))),
        may_write: true,
        seed: [0; 32],
        patience: PATIENCE,
        notify: Box::new(|| {}),
        jobs,
    }));
    let (holds_votes, held) = (Rc::new(Cell::new(true)), RefCell::new([const { Vec::new() }; 4]));
    let holds = holds_votes.clone();
    wired.tamper = Box::new(move |member, replies| {
        let held = &mut held.borrow_mut()[member];
        held.extend(replies.extract_if(.., |it| matches!(it, Reply::Voted(_))));
        replies.extend(held.extract_if(.., |_| !holds.get()));
    });
    let older = ballot(wired.group.now - STEP);
    let keys = [1, 2].map(|key| Declared { name: vec![key], may_write: true, required: None });
    let call = spawner.transact_declared(wired.group.now + 5 * SECOND, keys.into(), |all| {
        all.fill(Some(Content::string(vec![1])))
    });
    wired.run(5 * STEP);

    let writer = wired.group.writer(1);
    let rivals = Vec::from_iter((0..4).map(|member| writer.call(&mut wired.group, member)));
    rivals.iter().for_each(|it| wired.group.send(*it, prepare(id(1), older, SECOND)));
    wired.run(3 * STEP);
    holds_votes.set(false);
    wired.run(6 * STEP);
    assert_eq!(wired.client.counters().items, 2, "only the first put and the entry are signed");

    rivals.iter().for_each(|it| wired.group.send(*it, Request::Ask(id(1), Ask::Leave(older))));
    wired.run(20 * STEP);
    let ended = pin!(call).poll(&mut Context::from_waker(Waker::noop()));
    assert!(matches!(ended, Poll::Ready(Ok(Some(_)))));
}
