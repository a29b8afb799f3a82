//! A client whose thread runs late. Its gateway has then answered "unknown" in its place, and the
//! application may already be settling the key.

use std::collections::BTreeMap;

use quorate_engine::client::{Client, Decision, Failure, Operation, Output, Success, Token, Write};
use quorate_protocol::formats::messages::Tell;
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::clients::{Plain, connected_client, deliver_replies, exchange, other_client};
use crate::group::{Caller, Group, NEVER, id};
use crate::passes::write;
use crate::wired::{STEP, Wired};
use crate::writes;

const TIMEOUT: Micros = SECOND;
const LONG: Micros = 30 * SECOND;

fn is_put(request: &Request) -> bool {
    matches!(request, Request::Write { batch, .. } if batch.writes[0].1.ciphertext[..] == [1])
}

struct Scene {
    group: Group,
    client: Client<Plain>,
    callers: Vec<Caller>,
    /// While it is set, puts of `[1]` wait here.
    held: Option<Vec<(Caller, Request)>>,
    ended: BTreeMap<Token, Result<Success, Failure>>,
}

impl Scene {
    /// Key 1 holds `[0]`.
    fn new() -> Self {
        let mut group = Group::new();
        let (client, callers) = connected_client(&mut group);
        let mut scene = Self { group, client, callers, held: None, ended: [].into() };
        scene.call(Operation::put(vec![0]));
        scene
    }

    fn submit(&mut self, token: Token, operation: Operation, timeout: Micros) {
        self.client.submit(self.group.clock(), token, id(1), operation, self.group.now + timeout);
    }

    fn poll(&mut self) {
        let mut outputs = Vec::new();
        self.client.poll(self.group.clock(), &mut outputs);
        for output in outputs {
            match output {
                Output::Send(_, Request::Hello { .. }) => {}
                Output::Send(node, request) => {
                    let caller = self.callers.iter().find(|c| self.group.node(c.0) == node);
                    match (&mut self.held, *caller.unwrap()) {
                        (Some(held), caller) if is_put(&request) => held.push((caller, request)),
                        (_, caller) => self.group.send(caller, request),
                    }
                }
                Output::Done(token, result) => drop(self.ended.insert(token, result)),
                _ => {}
            }
        }
    }

    fn receive(&mut self) {
        deliver_replies(&mut self.group, &mut self.client, &self.callers);
    }

    fn run(&mut self, time: Micros) {
        let end = self.group.now + time;
        while self.group.now < end {
            self.poll();
            self.receive();
        }
    }

    /// Runs an operation and whatever follows it, and returns what it found.
    fn call(&mut self, operation: Operation) -> Option<Vec<u8>> {
        self.submit(Token::MAX, operation, LONG);
        self.run(TIMEOUT);
        self.ended.remove(&Token::MAX).expect("it has ended").unwrap().found
    }
}

/// A put's deadline passes unnoticed, and a settle follows. `meanwhile` runs just before the client
/// falls behind.
fn settle_after_a_late_put(meanwhile: fn(&mut Scene)) {
    let mut scene = Scene::new();
    scene.held = Some(Vec::new());
    scene.submit(1, Operation::put(vec![1]), TIMEOUT);
    scene.run(TIMEOUT / 2);
    meanwhile(&mut scene);
    scene.group.run(TIMEOUT);
    scene.submit(2, Operation::settle(), LONG);
    scene.receive();
    scene.run(TIMEOUT / 2);
    for (caller, put) in scene.held.take().unwrap() {
        scene.group.send(caller, put);
    }
    scene.run(TIMEOUT);
    let settled = scene.ended.remove(&2).unwrap().unwrap().found;
    assert!(scene.ended[&1].as_ref().unwrap_err().outcome_unknown);
    assert_eq!(scene.call(Operation::Get), settled);
}

#[test]
fn a_settle_covers_a_put_whose_deadline_had_passed_unnoticed() {
    settle_after_a_late_put(|_| {});
}

/// The settle's prepare begins as the update ahead of it ends, before the client looks at deadlines.
#[test]
fn a_settle_covers_a_put_whose_deadline_is_noticed_during_the_prepare() {
    settle_after_a_late_put(|scene| {
        scene.submit(3, Operation::update(|_| None), LONG);
        scene.poll();
    });
}

#[test]
fn an_update_past_its_deadline_does_not_ride_with_another() {
    let mut scene = Scene::new();
    let append = |byte| Operation::update(move |found| Some([found?, &[byte]].concat()));
    scene.submit(1, append(1), TIMEOUT);
    scene.submit(2, append(2), LONG);
    scene.poll();
    scene.group.run(2 * TIMEOUT);
    scene.receive();
    scene.run(TIMEOUT);
    assert_eq!(scene.call(Operation::Get), Some(vec![0, 2]));
    assert!(!scene.ended[&1].as_ref().unwrap_err().outcome_unknown);
}

/// The two puts share one write, which has the later one's value. Their client can't tell that it has lost,
/// since an undecided write follows the settle, and nobody has the settle's votes.
#[test]
fn a_put_that_was_given_up_and_settled_does_not_return_with_an_earlier_one() {
    let mut wired = Wired::new();
    wired.perform(1, Operation::put(vec![0]));
    wired.is_lost = |_, request| matches!(request, Request::Write { .. });
    let now = wired.group.clock();
    for (value, timeout) in [(1, LONG), (2, TIMEOUT)] {
        wired.client.submit(
            now,
            value.into(),
            id(1),
            Operation::put(vec![value]),
            now.steady + timeout,
        );
    }
    wired.run(3 * STEP);
    let late = wired.last_lost.take().unwrap();
    wired.up.speed = 0;
    assert!(wired.finish(2).unwrap_err().outcome_unknown);

    let (mut other, callers) = other_client(&mut wired.group, Operation::settle());
    let settled = (0..).find_map(|_| exchange(&mut wired.group, &mut other, &callers, |_, _| {}));
    assert_eq!(settled.unwrap().unwrap().found, Some(vec![0]));

    let writer = wired.group.writer(1);
    let mut undecided = writes::item(id(1), writes::ballot(wired.group.now), vec![3]);
    let parent = wired.group.disks[0].top(&writer.key_of(1)).unwrap();
    undecided.1.header.trail = [parent.rank().fingerprint].into_iter().collect();
    wired.group.set_script(|_, _, _| NEVER);
    assert!(write(&mut wired.group, &writer, 0, undecided));
    wired.is_lost = |member, _| member == 3;
    wired.up.speed = usize::MAX;
    wired.callers[..3].iter().for_each(|&caller| wired.group.send(caller, late.clone()));
    wired.tamper = Box::new(|_, replies| {
        replies.retain(|it| !matches!(it, Reply::Tell { tell: Tell::Certified(_), .. }));
    });
    let expected = if wired.finish(1).is_ok() { 1 } else { 3 };
    assert_eq!(wired.perform(1, Operation::Get), Some(vec![expected]));
}

#[test]
fn functions_that_have_no_answer_share_one_hold() {
    let mut wired = Wired::new();
    wired.perform(1, Operation::put(vec![0]));
    let now = wired.group.clock();
    for token in 100..120 {
        let pending = Write::new(|_| Decision::Pending).into();
        wired.client.submit(now, token, id(1), pending, now.steady + LONG);
    }
    wired.perform(1, Operation::update(|_| Some(vec![1])));
    assert!(wired.group.now - now.steady < SECOND / 4);
}
