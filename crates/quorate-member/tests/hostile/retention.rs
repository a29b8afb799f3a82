//! What a liar can make a client keep while its reads wait for a quorum.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use bytes::Bytes;
use quorate_engine::client::{Client, Decision, Event, Operation, Output, Tuning, Write};
use quorate_member::Machine;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::messages::{Ask, Body, Round, Shown, Tell};
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::incarnation::{Condition, Standing};
use quorate_protocol::limits::Limits;
use quorate_protocol::record::{Fingerprint, Id, MAX_CIPHERTEXT, MAX_VALUE};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Cell, Found, Reply, Request, RequestId};

use crate::clients::{Plain, client, exchange, first_bounds, tuned_client};
use crate::group::{Group, NEVER, id};
use crate::passes::{put, write};
use crate::writes;

const LIAR: usize = 0;

/// A client of a group in which member 0 lies, members 1 and 2 hold nothing, and member 3 is down.
struct Scene {
    group: Group,
    client: Client<Plain>,
    /// Every value that the liar sends shares this, so its count tells how many are alive.
    value: Arc<[u8]>,
    counter: u64,
    ended: usize,
}

impl Scene {
    fn new(length: usize) -> Self {
        let group = Group::new();
        let (client, value) = (client(&group), vec![7; length].into());
        let mut scene = Self { group, client, value, counter: 0, ended: 0 };
        (0..3).for_each(|member| scene.connect(member));
        scene
    }

    fn hear(&mut self, member: usize, reply: Reply) {
        self.client.handle(self.group.clock(), Event::Reply(self.group.node(member), reply));
    }

    fn stand(&mut self, member: usize, condition: Condition) {
        let standing = Standing { condition, ..self.group.replicas[member].status().standing };
        self.hear(member, Reply::Standing(standing.into()));
        self.hear(member, first_bounds());
    }

    fn connect(&mut self, member: usize) {
        self.client.handle(self.group.clock(), Event::Connected(self.group.node(member)));
        self.stand(member, Condition::Voting);
    }

    /// Lets time pass, and has the honest members answer. The liar answers no key of a lookup, so each
    /// goes on alone. Returns what the liar is then asked.
    fn step(&mut self) -> Vec<(Id, Round)> {
        self.group.now += 100 * MILLISECOND;
        let mut asked = self.poll();
        asked.extend(self.poll());
        asked
    }

    fn poll(&mut self) -> Vec<(Id, Round)> {
        let (mut outputs, mut asked) = (Vec::new(), Vec::new());
        self.client.poll(self.group.clock(), &mut outputs);
        for output in outputs {
            match output {
                Output::Send(node, Request::Lookup { request, lookup, .. }) => {
                    let member = (0..4).find(|&member| self.group.node(member) == node).unwrap();
                    let said =
                        if member == LIAR { Fingerprint::NO_ANSWER } else { Fingerprint::ABSENT };
                    let found =
                        Found { fingerprints: vec![said; lookup.reads.len()], ..Found::default() };
                    self.hear(member, Reply::Found { request, found: Box::new(found) });
                }
                Output::Send(node, Request::Ask(id, Ask::Read { round, .. })) => {
                    match (0..4).find(|&member| self.group.node(member) == node).unwrap() {
                        LIAR => asked.push((id, round)),
                        honest => self.show(honest, (id, round), Rank::ABSENT, None),
                    }
                }
                Output::Done(_, result) => {
                    assert_eq!(result.unwrap().found, None);
                    self.ended += 1;
                }
                _ => {}
            }
        }
        asked
    }

    fn show(&mut self, member: usize, (id, round): (Id, Round), top: Rank, body: Option<Body>) {
        let shown = Box::new(Shown { top, state: State::Final, body, proof: None });
        self.hear(member, Reply::Tell { id, tell: Tell::Shown(round, shown), clock: 0 });
    }

    fn invent(&mut self, id: Id) -> HashedWrite {
        self.counter += 1;
        let ciphertext = Bytes::from_owner(self.value.clone());
        self.group.writer(1).hash(writes::item(id, writes::ballot(self.counter), ciphertext))
    }

    fn lie(&mut self, read: (Id, Round)) {
        let write = self.invent(read.0);
        self.show(LIAR, read, write.rank(), Some(Body::Value(write.write())));
    }

    /// Sends the next batch, which no honest member answers. Returns its lookup's id.
    fn unanswered_lookup(&mut self) -> RequestId {
        self.group.now += 100 * MILLISECOND;
        let mut outputs = Vec::new();
        self.client.poll(self.group.clock(), &mut outputs);
        let asked = outputs.iter().filter_map(|output| match output {
            Output::Send(_, Request::Lookup { request, .. }) => Some(*request),
            _ => None,
        });
        asked.max().unwrap()
    }

    /// Has the liar answer a lookup of one key with a value.
    fn lie_in_column(&mut self, request: RequestId, id: Id) {
        let write = self.invent(id);
        let (fingerprints, cells) =
            (vec![write.rank().fingerprint], vec![(0, Cell::Value(write.write()))]);
        let found = Found { fingerprints, cells, ..Found::default() };
        self.hear(LIAR, Reply::Found { request, found: Box::new(found) });
    }

    fn kept_bytes(&self) -> usize {
        (Arc::strong_count(&self.value) - 1) * self.value.len()
    }

    fn finish(&mut self, gets: usize) {
        self.connect(3);
        (0..5).for_each(|_| drop(self.step()));
        assert_eq!((self.ended, self.kept_bytes()), (gets, 0));
    }
}

#[test]
fn a_read_drops_the_values_of_a_member_whose_answers_stop_counting() {
    let mut scene = Scene::new(MAX_VALUE);
    for _ in 0..10 {
        let request = scene.step()[0];
        assert_eq!(scene.kept_bytes(), 0);
        (0..4).for_each(|_| scene.lie(request));
        assert_eq!(scene.kept_bytes(), 4 * MAX_VALUE);
        scene.stand(LIAR, Condition::Unproven);
        scene.stand(LIAR, Condition::Voting);
    }
    scene.finish(1);
}

#[test]
fn a_value_that_is_too_long_is_a_lie_and_is_not_kept() {
    let mut scene = Scene::new(MAX_CIPHERTEXT + 1);
    let request = scene.step()[0];
    scene.lie(request);
    assert_eq!(scene.kept_bytes(), 0);
    assert_eq!(scene.client.reputations()[LIAR].1.lies, 1);
}

#[test]
fn all_reads_together_keep_a_bounded_amount_from_one_member() {
    let (mut scene, limit) = (Scene::new(MAX_VALUE), Limits::default().retained_reply_bytes);
    let gets = 2 * limit / MAX_VALUE;
    for key in 1..gets {
        scene.client.submit(scene.group.clock(), key as u64, id(key), Operation::Get, 99 * SECOND);
    }
    for _ in 0..2 {
        for request in scene.step() {
            scene.lie(request);
            assert!(scene.kept_bytes() <= limit, "{} MiB", scene.kept_bytes() >> 20);
        }
    }
    assert!(scene.counter as usize >= gets);
    scene.finish(gets);
}

#[test]
fn a_lookup_without_a_quorum_keeps_a_bounded_amount_of_deferred_values() {
    let (mut scene, limit) = (Scene::new(MAX_VALUE), Limits::default().retained_reply_bytes);
    let gets = 2 * limit / MAX_VALUE;
    for key in 1..gets {
        scene.client.submit(scene.group.clock(), key as u64, id(key), Operation::Get, 99 * SECOND);
    }
    let (request, numbers) = (scene.unanswered_lookup(), 0..gets as u16);
    let cells = numbers.clone().map(|number| (number, Cell::Deferred)).collect();
    let found = Found { fingerprints: vec![Fingerprint([1; 24]); gets], cells, ..Found::default() };
    scene.hear(LIAR, Reply::Found { request, found: Box::new(found) });
    let most_kept = numbers.map(|number| {
        let write = Some(Box::new(scene.invent(id(number.into())).write()));
        scene.hear(LIAR, Reply::Deferred { request, number, write });
        scene.kept_bytes()
    });
    assert!((MAX_VALUE..=limit).contains(&most_kept.max().unwrap()));
}

#[test]
fn a_column_with_a_value_that_is_too_long_is_a_lie_and_is_not_kept() {
    let mut scene = Scene::new(MAX_CIPHERTEXT + 1);
    let request = scene.unanswered_lookup();
    scene.lie_in_column(request, id(0));
    assert_eq!(scene.kept_bytes(), 0);
    assert_eq!(scene.client.reputations()[LIAR].1.lies, 1);
}

#[test]
fn all_lookups_together_keep_a_bounded_amount_from_one_member() {
    let (mut scene, limit) = (Scene::new(MAX_VALUE), Limits::default().retained_reply_bytes);
    let most_kept = (1..=2 * limit / MAX_VALUE).map(|key| {
        let request = scene.unanswered_lookup();
        scene.lie_in_column(request, id(key - 1));
        scene.client.submit(scene.group.clock(), key as u64, id(key), Operation::Get, 99 * SECOND);
        scene.kept_bytes()
    });
    assert!((limit / 2..=limit).contains(&most_kept.max().unwrap()));
    scene.stand(LIAR, Condition::Unproven);
    scene.unanswered_lookup();
    assert_eq!(scene.kept_bytes(), 0, "its answers no longer count");
}

#[test]
fn a_get_leaves_its_room_to_the_write_that_decides_its_key() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.set_script(|_, _, _| NEVER);
    (0..2).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    let limits = Limits { retained_reply_bytes: 1, ..Limits::default() };
    let mut client = tuned_client(&group, &writer, 0, Tuning { limits, ..Tuning::default() });
    // Any round goes to the back after a second, but then the next such get would come first.
    client.submit(group.clock(), 0, id(0), Operation::Get, group.now + SECOND);
    let callers = [0, 1, 2, 3].map(|member| {
        client.handle(group.clock(), Event::Connected(group.node(member)));
        writer.connect(&mut group, member)
    });
    let mut steps =
        std::iter::repeat_with(|| exchange(&mut group, &mut client, &callers, |_, _| {}));
    steps.find_map(|ended| ended).unwrap().unwrap();
}

/// A transaction's keys wait in this way. Neither top is decided, so each call goes on alone.
#[test]
fn a_call_that_waits_with_its_turn_leaves_its_room_to_others() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.set_script(|_, _, _| NEVER);
    let limits = Limits { retained_reply_bytes: 1, ..Limits::default() };
    let mut client = tuned_client(&group, &writer, 0, Tuning { limits, ..Tuning::default() });
    let turns = Arc::new(AtomicU8::new(0));
    for key in 0..2 {
        (0..2).for_each(|member| assert!(write(&mut group, &writer, member, put(key, 1))));
        let turns = turns.clone();
        let wait = Write::new(move |_| {
            turns.fetch_or(1 << key, Relaxed);
            Decision::Pending
        });
        client.submit(group.clock(), key as u64, id(key), wait.into(), group.now + 5 * SECOND);
    }
    let callers = [0, 1, 2, 3].map(|member| {
        client.handle(group.clock(), Event::Connected(group.node(member)));
        writer.connect(&mut group, member)
    });
    while turns.load(Relaxed) != 0b11 {
        let ended = exchange(&mut group, &mut client, &callers, |_, _| {});
        assert!(ended.is_none(), "one call has never had its turn");
    }
}
