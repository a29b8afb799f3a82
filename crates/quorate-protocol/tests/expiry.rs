//! The real rules for deadlines, over one atomic key. Steps interleave at random, and each reading of
//! the clocks lags by as much as the tolerance allows.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_protocol::client::{CLOCK_TOLERANCE, Operation, Output, Success, Times, Token};
use quorate_protocol::composite::{Executor, PATIENCE, Setup, Spawner};
use quorate_protocol::envelope::{self, Content, Envelope};
use quorate_protocol::record::Id;
use quorate_protocol::time::{Micros, Now, SECOND};
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

const ID: Id = Id([0; 16]);
const READER: usize = 0;

/// The deadline of a plaintext's value, if it has a value.
fn life(plaintext: &Option<Vec<u8>>) -> Option<Micros> {
    let content = Envelope::decode(plaintext.as_deref()?).unwrap().content?;
    Some(content.deadline.unwrap_or(Micros::MAX))
}

/// When a call began, and whether the key has been absent or past its deadline at a moment since.
struct Call {
    began: Micros,
    was_absent: bool,
    was_expired: bool,
}

/// Returns how many keys were deleted.
fn run(seed: u64) -> usize {
    let mut rng = ChaCha12Rng::seed_from_u64(seed);
    let mut executors = [0, 1, 2].map(|client| {
        let (namer, notify, jobs) = (Arc::new(|_, _: &[u8]| ID), Box::new(|| {}), Spawner::new().1);
        let (may_write, seed) = (client != READER, [0; 32]);
        Executor::new(Setup { namer, may_write, seed, patience: PATIENCE, notify, jobs })
    });
    let (mut time, mut record, mut deletes) = (100 * SECOND, None::<Vec<u8>>, 0);
    let mut started: Vec<(usize, Token, Operation)> = Vec::new();
    let mut ended: Vec<(usize, Token, Success)> = Vec::new();
    let mut calls: BTreeMap<Token, Call> = BTreeMap::new();
    for token in 0..300 {
        time += rng.random_range(0..SECOND / 2);
        let (now, client) = (Now { steady: time, wall: time }, rng.random_range(0..3));
        for call in calls.values_mut() {
            call.was_absent |= life(&record).is_none();
            call.was_expired |= life(&record).is_none_or(|deadline| deadline <= time);
        }
        let mut outputs = Vec::new();
        let mut polled = client;
        match rng.random_range(0..16) {
            0 => {
                let deadline = rng.random_bool(0.9).then(|| time + rng.random_range(0..8 * SECOND));
                let content = Some(Content { deadline, ..Content::string(&b"value"[..]) });
                record = Some(Envelope { content, ..Envelope::plain(b"k", None) }.encode());
            }
            1 | 2 => {
                let writes = rng.random_bool(0.5);
                let function = move |found: Option<&[u8]>| {
                    let value = envelope::value(b"k", found).unwrap().filter(|_| writes)?;
                    Some(envelope::successor(b"k", found, Some(value)))
                };
                let mut operation = match client == READER || rng.random_bool(0.5) {
                    true => Operation::Get,
                    false => Operation::Update(Box::new(function)),
                };
                let deadline = time + 1000 * SECOND;
                executors[client].follow(now, token, (ID, &mut operation), &(deadline..=deadline));
                started.push((client, token, operation));
                calls.insert(token, Call { began: time, was_absent: false, was_expired: false });
            }
            3..10 if !started.is_empty() => {
                let (client, token, operation) =
                    started.swap_remove(rng.random_range(0..started.len()));
                let mut success = Success::default();
                success.found.clone_from(&record);
                match operation.bare().0 {
                    Operation::Clock(_) => {
                        let earlier = time - rng.random_range(0..=CLOCK_TOLERANCE);
                        success.times = Some(Box::new(Times { earlier, later: time }));
                    }
                    Operation::Update(mut function) => {
                        record = function(record.as_deref()).or(record);
                        if let (Some(deadline), None) = (life(&success.found), life(&record)) {
                            assert!(deadline <= time, "seed {seed}: a live value was deleted");
                            deletes += 1;
                        }
                    }
                    _ => {}
                }
                ended.push((client, token, success));
            }
            _ if !ended.is_empty() => {
                let (client, token, success) = ended.swap_remove(rng.random_range(0..ended.len()));
                outputs.push(Output::Done(token, Ok(success)));
                polled = client;
            }
            _ => {}
        }
        for _ in 0..2 {
            executors[polled].run(now, |token, _, it, _| started.push((polled, token, it)));
            executors[polled].sift(&mut outputs, |_| {});
            for output in outputs.drain(..) {
                let Output::Done(token, Ok(success)) = output else { panic!("{output:?}") };
                let Call { began, was_absent, was_expired } = calls.remove(&token).unwrap();
                let is_right = match life(&success.found) {
                    Some(deadline) => deadline > began - CLOCK_TOLERANCE,
                    None if polled == READER => was_expired,
                    None => was_absent,
                };
                assert!(is_right, "seed {seed}: client {polled} found {:?}", life(&success.found));
            }
        }
    }
    deletes
}

#[test]
fn no_key_expires_early_or_is_found_late_and_a_writer_deletes_before_it_answers() {
    assert!((0..2000).map(run).sum::<usize>() > 2000);
}

#[test]
fn an_update_that_finds_a_deadline_keeps_its_patience_in_line() {
    let (namer, notify, jobs) = (Arc::new(|_, _: &[u8]| ID), Box::new(|| {}), Spawner::new().1);
    let setup = Setup { namer, may_write: true, seed: [0; 32], patience: PATIENCE, notify, jobs };
    let (mut executor, now) = (Executor::new(setup), Now { steady: SECOND, wall: SECOND });
    let deadlines = 6 * SECOND..=600 * SECOND;
    executor.follow(now, 0, (ID, &mut Operation::Update(Box::new(|_| None))), &deadlines);
    executor.run(now, |_, _, _, _| {});

    let content = Some(Content { deadline: Some(900 * SECOND), ..Content::string(&b"1"[..]) });
    let found = Some(Envelope { content, ..Envelope::plain(b"k", None) }.encode());
    let mut outputs = vec![Output::Done(0, Ok(Success { found, ..Success::default() }))];
    executor.sift(&mut outputs, |_| ());
    executor.run(now, |token, _, _, _| {
        let times = Some(Box::new(Times { earlier: now.wall, later: now.wall }));
        outputs.push(Output::Done(token, Ok(Success { times, ..Success::default() })));
    });
    executor.sift(&mut outputs, |_| ());

    let mut started = Vec::new();
    executor.run(now, |_, _, operation, by| {
        started.push((matches!(operation, Operation::Update(_)), by));
    });
    assert_eq!(started, [(true, deadlines)]);
}
