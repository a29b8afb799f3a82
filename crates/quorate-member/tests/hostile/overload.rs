//! A client that is offered more than its group can take.

use std::collections::BTreeMap;

use quorate_engine::client::{Cause, Client, Config, Failure, Operation, Output, Token, Tuning};
use quorate_protocol::formats::messages::Ask;
use quorate_protocol::map::{Map, Node};
use quorate_protocol::placement::first_map;
use quorate_protocol::record::Id;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::Request;

use crate::clients::{Plain, connected_client, deliver_replies};
use crate::group::{self, Caller, Group, id};

/// The keys that each replica takes in a second. A write counts twice, and a get a tenth.
const CAPACITY: u64 = 1500;
const TIMEOUT: Micros = 5 * SECOND;

/// A group whose replicas take in requests at [`CAPACITY`], in order.
struct Scene {
    group: Group,
    client: Client<Plain>,
    callers: Vec<Caller>,
    /// When each replica has done all that it was sent.
    busy_until: [Micros; 4],
    arriving: BTreeMap<(Micros, usize), (usize, Request)>,
    sent: usize,
    began: BTreeMap<Token, Micros>,
    /// When each operation ended, how long it took, and its failure.
    ended: Vec<(Micros, Micros, Option<Failure>)>,
}

impl Scene {
    fn new() -> Self {
        let mut group = Group::new();
        let (client, callers) = connected_client(&mut group);
        let (busy_until, arriving, sent, began, ended) = Default::default();
        let mut scene = Self { group, client, callers, busy_until, arriving, sent, began, ended };
        scene.run(SECOND / 10, 0, || Operation::Get);
        scene
    }

    fn submit(&mut self, operation: Operation) {
        let (token, now) = (self.began.len() + 1, self.group.now);
        self.began.insert(token as Token, now);
        self.client.submit(self.group.clock(), token as Token, id(token), operation, now + TIMEOUT);
    }

    fn send(&mut self, member: usize, request: Request) {
        let keys = match &request {
            Request::Lookup { lookup, .. } if lookup.prepare.is_some() => lookup.len(),
            Request::Lookup { lookup, .. } => lookup.len().div_ceil(10),
            Request::Write { batch, .. } => batch.writes.len(),
            Request::Ask(_, Ask::HandBack(_) | Ask::Leave(_)) => 0,
            Request::Ask(..) => 1,
            other => usize::from(other.id().is_some()),
        };
        let busy_until = &mut self.busy_until[member];
        *busy_until = self.group.now.max(*busy_until) + keys as u64 * SECOND / CAPACITY;
        self.sent += 1;
        self.arriving.insert((*busy_until, self.sent), (member, request));
    }

    /// Offers `rate` operations a second, for `time`.
    fn run(&mut self, time: Micros, rate: u64, operation: impl Fn() -> Operation) {
        let (start, mut offered, mut outputs) = (self.group.now, 0, Vec::new());
        while self.group.now < start + time {
            let due = (self.group.now - start) * rate / SECOND;
            (std::mem::replace(&mut offered, due)..due).for_each(|_| self.submit(operation()));
            self.client.poll(self.group.clock(), &mut outputs);
            for output in outputs.drain(..) {
                match output {
                    Output::Send(_, Request::Hello { .. }) => {}
                    Output::Send(node, request) => {
                        self.send((0..4).find(|&m| self.group.node(m) == node).unwrap(), request);
                    }
                    Output::Done(token, result) if token > 0 => {
                        let now = self.group.now;
                        self.ended.push((now, now - self.began[&token], result.err()));
                    }
                    _ => {}
                }
            }
            let later = self.arriving.split_off(&(self.group.now + 1, 0));
            for (member, request) in std::mem::replace(&mut self.arriving, later).into_values() {
                self.group.send(self.callers[member], request);
            }
            deliver_replies(&mut self.group, &mut self.client, &self.callers);
        }
    }

    fn successes(&self, from: Micros, to: Micros) -> u64 {
        self.ended
            .iter()
            .filter(|(at, _, failure)| (from..to).contains(at) && failure.is_none())
            .count() as u64
    }
}

fn put() -> Operation {
    Operation::put(vec![1])
}

fn update() -> Operation {
    Operation::update(|_| Some(vec![1]))
}

/// Offers five times `capacity`, and expects most of `goodput` to be saved.
fn survives_overload(operation: fn() -> Operation, capacity: u64, goodput: u64) {
    let mut scene = Scene::new();
    let start = scene.group.now;
    scene.run(15 * SECOND, 5 * capacity, operation);
    let end = scene.group.now;
    let saved = scene.successes(start + 5 * SECOND, end);
    assert!(saved > 10 * goodput * 85 / 100, "{saved} were saved in ten seconds");

    scene.run(3 * SECOND, capacity / 4, operation);
    for (at, took, failure) in &scene.ended {
        let refused = Failure { outcome_unknown: false, cause: Cause::Overloaded };
        assert!(failure.as_ref().is_none_or(|failure| *failure == refused), "{failure:?}");
        let is_normal = failure.is_none() && *took < 200 * MILLISECOND;
        assert!(is_normal || at - took < end + 2 * SECOND, "one took {took} µs: {failure:?}");
    }
}

#[test]
fn puts_at_five_times_capacity_keep_it_busy_and_the_rest_are_refused_unsigned() {
    survives_overload(put, CAPACITY / 2, CAPACITY / 2);
}

#[test]
fn updates_at_five_times_capacity_keep_it_busy_and_the_rest_are_refused_unsigned() {
    survives_overload(update, CAPACITY / 3, CAPACITY / 3);
}

fn saves_burst(burst: u64) {
    let mut scene = Scene::new();
    (0..burst).for_each(|_| scene.submit(put()));
    scene.run(TIMEOUT, 0, put);
    let mut failures = scene.ended.iter().filter_map(|(.., failure)| failure.as_ref());
    assert!(failures.all(|failure| !failure.outcome_unknown), "an outcome is unknown");
    assert_eq!(scene.successes(0, Micros::MAX), burst, "a part of the burst has failed");
}

#[test]
fn a_burst_that_needs_half_of_its_timeout_sees_no_error() {
    saves_burst(CAPACITY * 9 / 10);
}

/// In two rounds it needs 3 s of its 5 s.
#[test]
fn a_burst_that_fits_its_deadline_sees_no_error() {
    saves_burst(3 * CAPACITY / 2);
}

#[test]
fn a_limit_that_cheap_gets_have_raised_does_not_fill_with_updates() {
    let mut scene = Scene::new();
    scene.run(3 * SECOND, 2 * CAPACITY, update);
    scene.run(6 * SECOND, 15 * CAPACITY, || Operation::Get);
    scene.run(3 * SECOND, 10 * CAPACITY, update);
    scene.run(TIMEOUT, 0, update);
    let failures = scene.ended.iter().filter_map(|(.., failure)| failure.as_ref());
    assert_eq!(failures.filter(|failure| failure.outcome_unknown).count(), 0);
    assert_eq!(scene.ended.len(), scene.began.len());
}

#[test]
fn a_group_that_stalls_leaves_room_for_the_operations_of_another() {
    const MOST: usize = 1 << 14;
    let group = Group::new();
    let node = |i: u8| {
        let (name, address, provider) = (format!("s{i}"), format!("s{i}:1"), format!("p{}", i % 4));
        Node { provider, name, address, key: group::key(20 + i).public() }
    };
    let body = first_map(group.map.cluster, 1, &[0, 1, 2, 3, 4, 5, 6, 7].map(node)).unwrap();
    let (map, writer) = (Map::sign(body, &group::key(group::OPERATOR)).unwrap(), group.writer(1));
    let (credential, key) = (writer.credential, writer.key);
    let tuning = Tuning { max_in_flight: MOST, ..Tuning::default() };
    let config = Config { map: map.clone(), credential, key, seed: [0; 32], tuning };
    let (mut client, mut tokens) = (Client::new(config, Plain), 0..);
    let mut refusals = |target, count| {
        let ids = (0u128..).map(|serial| Id(serial.to_le_bytes()));
        for id in ids.filter(|id| map.layout.group_of(id) == target).take(count) {
            client.submit(group.clock(), tokens.next().unwrap(), id, Operation::Get, 99 * SECOND);
        }
        let mut outputs = Vec::new();
        client.poll(group.clock(), &mut outputs);
        outputs.iter().filter(|output| matches!(output, Output::Done(..))).count()
    };
    assert!(refusals(0, 2 * MOST) >= MOST);
    assert_eq!(refusals(1, MOST / 16), 0);
}
