//! The real rules for deadlines, over one atomic key. Steps interleave at random, and each reading of
//! the clocks lags by as much as the tolerance allows.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_engine::client::{
    CLOCK_TOLERANCE, Decision, Found, Operation, Output, Replacement, Source, Success, Times,
    Token, Turn,
};
use quorate_engine::composite::{self, Executor, Mode, PATIENCE, Setup, Spawner, Update};
use quorate_engine::envelope::{Content, Space};
use quorate_engine::transactions::plaintext::Plaintext;
use quorate_engine::transactions::version::{Body, Change, Version};
use quorate_engine::transactions::writes::ANNOTATION_LIFE;
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::record::Id;
use quorate_protocol::register::Parent;
use quorate_protocol::time::{Micros, Now, SECOND};
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

const ID: Id = Id([0; 16]);
const READER: usize = 0;
const DAY: Micros = 24 * 3600 * SECOND;

fn executor(may_write: bool) -> Executor {
    let (namer, notify, jobs) = (Arc::new(|_, _: &[u8]| ID), Box::new(|| {}), Spawner::new().1);
    Executor::new(Setup { namer, may_write, seed: [0; 32], patience: PATIENCE, notify, jobs })
}

/// The deadline of a value.
fn life<B>(content: Option<Content<B>>) -> Option<Micros> {
    Some(content?.deadline.unwrap_or(Micros::MAX))
}

/// The one key.
#[derive(Default)]
struct Key {
    plaintext: Option<Bytes>,
    origin: Ballot,
    is_undecided: bool,
    last_write: Option<Replacement>,
}

impl Key {
    fn next_ballot(&self) -> Ballot {
        Ballot::at(Era::FIRST, self.origin.counter + 1)
    }

    fn put(&mut self, deadline: Option<Micros>, is_deadline_shared: bool) {
        self.origin = self.next_ballot();
        let content = Some(Content { deadline, ..Content::string("value") });
        let version = Version::missing(Default::default()).changed(self.origin, content.into());
        let body = Body::Plain(Version { is_deadline_shared, ..version });
        let plaintext = Plaintext { space: Space::User, name: "k", body };
        self.plaintext = Some(plaintext.encode(self.origin).into());
    }

    fn version(&self) -> Option<Version> {
        let body = Plaintext::decode(self.plaintext.as_ref()?, self.origin).unwrap().body;
        if let Body::Plain(version) = body { Some(version) } else { panic!("{body:?}") }
    }

    fn life(&self) -> Option<Micros> {
        life(self.version()?.content)
    }

    fn run(
        &mut self,
        (executor, token): (&mut Executor, Token),
        operation: Operation,
        times: Times,
    ) -> Success {
        let (origin, watermark, times) = (self.origin, Ballot::ZERO, Some(times));
        let missing_under = self.plaintext.is_none().then(Default::default);
        let rank = Rank { ballot: origin, ..Rank::ABSENT };
        let source = Some(Source {
            rank,
            origin,
            watermark,
            missing_under,
            ancestors: [0; _],
            is_decided: true,
        });
        let success = Success {
            found: self.plaintext.clone().map(Vec::from),
            source,
            times,
            ..Success::default()
        };
        if let Operation::Write(mut write) = operation.bare().0 {
            let (ballot, is_decided) = (self.next_ballot(), !self.is_undecided);
            let parent = &Parent {
                ballot,
                write: None,
                is_decided,
                is_settled: is_decided,
                watermark,
                missing_under,
            };
            let found = &self.plaintext.clone().map_or(Found::Absent, Found::Plaintext);
            let turn = Turn { parent, found, origin, is_merged: false, times, is_full: false };
            if let Decision::Write(new) = write.decide(executor, token, &turn) {
                let plaintext = Some(new.plaintext.clone());
                *self =
                    Self { plaintext, origin: ballot, is_undecided: false, last_write: Some(new) };
            }
        }
        success
    }

    /// Makes the first try at an update, when all clocks show `time`.
    fn try_update(&mut self, update: Update, time: Micros) -> Option<Replacement> {
        let now = Now { steady: time, wall: time };
        let mut executor = executor(true);
        let operation = executor.begin(now, 0, ID, update.into(), &(DAY..=DAY));
        self.run((&mut executor, 0), operation, Times { earlier: time, later: time });
        self.last_write.take()
    }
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
    let mut executors = [0, 1, 2].map(|client| executor(client != READER));
    let (mut time, mut key, mut deletes) = (100 * SECOND, Key::default(), 0);
    let mut started: Vec<(usize, Token, Operation)> = Vec::new();
    let mut ended: Vec<(usize, Token, Success)> = Vec::new();
    let mut calls: BTreeMap<Token, Call> = BTreeMap::new();
    for token in 0..300 {
        time += rng.random_range(0..SECOND / 2);
        let (now, client) = (Now { steady: time, wall: time }, rng.random_range(0..3));
        for call in calls.values_mut() {
            call.was_absent |= key.life().is_none();
            call.was_expired |= key.life().is_none_or(|deadline| deadline <= time);
        }
        let mut outputs = Vec::new();
        let mut polled = client;
        match rng.random_range(0..16) {
            0 => {
                let deadline = rng.random_bool(0.9).then(|| time + rng.random_range(0..8 * SECOND));
                key.put(deadline, false);
            }
            1 | 2 => {
                let writes = rng.random_bool(0.5);
                let rewrite = Update::new(b"k", Mode::Modify, move |found| {
                    Ok(found.content.clone().filter(|_| writes).map(|it| Some(it).into()))
                });
                let is_get = client == READER || rng.random_bool(0.5);
                let call = if is_get { composite::Call::Get } else { rewrite.into() };
                let deadline = time + 1000 * SECOND;
                let operation =
                    executors[client].begin(now, token, ID, call, &(deadline..=deadline));
                started.push((client, token, operation));
                calls.insert(token, Call { began: time, was_absent: false, was_expired: false });
            }
            3..10 if !started.is_empty() => {
                let (client, token, operation) =
                    started.swap_remove(rng.random_range(0..started.len()));
                let (before, earlier) = (key.life(), time - rng.random_range(0..=CLOCK_TOLERANCE));
                let lacks_times = matches!(operation, Operation::Get) && rng.random_bool(0.5);
                let mut success = key.run(
                    (&mut executors[client], token),
                    operation,
                    Times { earlier, later: time },
                );
                success.times.take_if(|_| lacks_times);
                if let (Some(deadline), None) = (before, key.life()) {
                    assert!(deadline <= time, "seed {seed}: a live value was deleted");
                    deletes += 1;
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
            for (token, answer) in executors[polled].answers() {
                let found = life(answer.unwrap().content);
                let Call { began, was_absent, was_expired } = calls.remove(&token).unwrap();
                let is_right = match found {
                    Some(deadline) => deadline > began,
                    None if polled == READER => was_expired,
                    None => was_absent,
                };
                assert!(is_right, "seed {seed}: client {polled} found {found:?}");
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
fn an_update_decides_a_parent_that_has_a_deadline_and_keeps_its_patience_in_line() {
    let (mut executor, now) = (executor(true), Now { steady: SECOND, wall: SECOND });
    let (deadlines, mut key) =
        (6 * SECOND..=600 * SECOND, Key { is_undecided: true, ..Key::default() });
    key.put(Some(900 * SECOND), false);
    let delete = Update::new(b"k", Mode::Modify, |_| Ok(Some(Change::default())));
    let operation = executor.begin(now, 0, ID, delete.into(), &deadlines);
    executor.run(now, |_, _, _, _| {});

    let success =
        key.run((&mut executor, 0), operation, Times { earlier: now.wall, later: now.wall });
    assert!(!key.is_undecided && key.life().is_some());
    executor.sift(&mut vec![Output::Done(0, Ok(success))], |_| ());
    let mut started = Vec::new();
    executor.run(now, |_, _, operation, by| {
        started.push((matches!(operation, Operation::Write(_)), by));
    });
    assert_eq!(started, [(true, deadlines)]);
}

#[test]
fn a_deadline_that_other_keys_may_share_must_pass_by_every_right_clock() {
    for (is_shared, late, is_deleted) in
        [(false, 0, true), (true, 0, false), (true, SECOND / 10, true)]
    {
        let mut key = Key::default();
        key.put(Some(SECOND), is_shared);
        key.try_update(Update::settle(b"k"), SECOND + late);
        assert_eq!(key.life().is_none(), is_deleted, "{is_shared}, {late}");
    }
}

#[test]
fn tombstones_and_expiring_values_have_discard_times_which_spare_an_annotation_for_a_while() {
    let put =
        |deadline| Update::put(b"k", Some(Content { deadline, ..Content::string("v".into()) }));
    let mut key = Key::default();
    let mut discard = |update| key.try_update(update, SECOND).unwrap().discard_after;
    assert_eq!(discard(put(None)), None);
    assert_eq!(discard(put(Some(5))), Some(5));
    assert_eq!(discard(Update::settle(b"k")), Some(SECOND), "it deletes the expired value");
    assert_eq!(discard(Update::put(b"k", None)), Some(SECOND));

    let annotate = |_: &Version| Ok(Some(Change { annotation: "a".into(), ..Change::default() }));
    assert_eq!(discard(Update::new(b"k", Mode::Settle, annotate)), Some(SECOND + ANNOTATION_LIFE));
    assert_eq!(discard(put(None)), None);
    assert_eq!(discard(put(Some(2 * SECOND))), Some(SECOND + ANNOTATION_LIFE));
    assert_eq!(discard(put(Some(2 * DAY))), Some(2 * DAY));
}
