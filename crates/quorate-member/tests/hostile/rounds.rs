//! When a round gives up, and what a round that can't end costs the others.

use std::cell::RefCell;
use std::collections::BTreeMap;

use quorate_engine::client::{
    Cause, Client, Config, Event, Failure, Operation, Output, Token, Tuning,
};
use quorate_protocol::formats::messages::Ask;
use quorate_protocol::limits::Limits;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Refusal, Reply, Request};

use crate::clients::Plain;
use crate::group::{Caller, Group, NEVER, id};
use crate::passes::{put, write};
use crate::writes;

/// What a member does with a request.
enum Treatment {
    Serve,
    Refuse(Refusal),
    Ignore,
    ServeAs(Request),
}

/// A client of a group whose member 3 is down, so that each of the others is needed.
struct Scene {
    group: Group,
    client: Client<Plain>,
    callers: Vec<Caller>,
    ended: BTreeMap<Token, Result<Option<Vec<u8>>, Failure>>,
}

impl Scene {
    fn new(limits: Limits) -> Self {
        let mut group = Group::new();
        let writer = group.writer(1);
        let callers = (0..3).map(|member| writer.connect(&mut group, member)).collect();
        let (map, tuning) = (group.map.clone(), Tuning { limits, ..Tuning::default() });
        let (credential, key) = (writer.credential, writer.key);
        let client = Client::new(Config { map, credential, key, seed: [0; 32], tuning }, Plain);
        let mut scene = Self { group, client, callers, ended: BTreeMap::new() };
        scene.submit(0, 0, Operation::Get);
        let now = scene.group.clock();
        (0..3).for_each(|at| scene.client.handle(now, Event::Connected(scene.group.node(at))));
        scene.client.handle(now, Event::Disconnected(scene.group.node(3), "down".into()));
        scene.run(SECOND / 10, |_, _| Treatment::Serve);
        assert_eq!(scene.ended.remove(&0), Some(Ok(None)));
        scene
    }

    fn submit(&mut self, token: usize, key: usize, operation: Operation) {
        let now = self.group.clock();
        self.client.submit(now, token as Token, id(key), operation, now.steady + 60 * SECOND);
    }

    /// Polls the client until `time` has passed, and at least once.
    fn run(&mut self, time: Micros, treat: impl Fn(usize, &Request) -> Treatment) {
        let end = self.group.now + time.max(1);
        while self.group.now < end {
            let mut outputs = Vec::new();
            self.client.poll(self.group.clock(), &mut outputs);
            for output in outputs {
                match output {
                    Output::Send(_, Request::Hello { .. }) => {}
                    Output::Send(node, request) => {
                        let member = (0..3).find(|&at| self.group.node(at) == node).unwrap();
                        match treat(member, &request) {
                            Treatment::Refuse(why) => match writes::refusal(&request, why) {
                                Some(it) => {
                                    self.client.handle(self.group.clock(), Event::Reply(node, it))
                                }
                                None => self.group.send(self.callers[member], request),
                            },
                            Treatment::Ignore => {}
                            Treatment::ServeAs(other) => {
                                self.group.send(self.callers[member], other)
                            }
                            Treatment::Serve => self.group.send(self.callers[member], request),
                        }
                    }
                    Output::Done(token, result) => {
                        self.ended.insert(token, result.map(|success| success.found));
                    }
                    _ => {}
                }
            }
            for caller in self.callers.clone() {
                for reply in self.group.replies(caller) {
                    let event = Event::Reply(self.group.node(caller.0), reply);
                    self.client.handle(self.group.clock(), event);
                }
            }
        }
    }
}

fn refused_by(refuser: usize) -> impl Fn(usize, &Request) -> Treatment {
    move |member, _| match member == refuser {
        true => Treatment::Refuse(Refusal::Overloaded),
        false => Treatment::Serve,
    }
}

#[test]
fn single_refusals_by_different_members_do_not_end_a_get() {
    let mut scene = Scene::new(Limits::default());
    scene.submit(1, 1, Operation::Get);
    let delayed = std::cell::Cell::new(None);
    scene.run(0, |member, request| match member {
        1 => {
            delayed.set(request.id());
            Treatment::Ignore
        }
        _ => refused_by(0)(member, request),
    });
    scene.run(2 * SECOND, |_, _| Treatment::Serve);
    let refusal = Reply::Refused { request: delayed.get().unwrap(), why: Refusal::Overloaded };
    scene.client.handle(scene.group.clock(), Event::Reply(scene.group.node(1), refusal));
    scene.run(SECOND, |_, _| Treatment::Serve);
    assert_eq!(scene.ended.get(&1), Some(&Ok(None)));
}

/// Refuses the reads of one key for three seconds, beside gets of another key if `is_busy`. The client hears
/// nothing for a `gap` after each burst.
fn get_at_the_end_of_every_burst(is_busy: bool, gap: Micros) -> Result<Option<Vec<u8>>, Failure> {
    let mut scene = Scene::new(Limits::default());
    [1, 2].into_iter().for_each(|key| scene.submit(10 + key, key, Operation::put(vec![7])));
    scene.run(SECOND, |_, _| Treatment::Serve);
    scene.submit(1, 1, Operation::Get);
    for token in 100..130 {
        if is_busy {
            scene.submit(token, 2, Operation::Get);
        }
        scene.run(SECOND / 10, |_, asked| match asked.clone() {
            Request::Lookup { request, lookup, .. } => {
                Treatment::ServeAs(Request::Lookup { request, lookup, values: (0, 0) })
            }
            Request::Ask(key, _) if key == id(1) => Treatment::Refuse(Refusal::Overloaded),
            _ => Treatment::Serve,
        });
        scene.group.run(gap);
    }
    scene.run(2 * SECOND, |_, _| Treatment::Serve);
    scene.ended.remove(&1).expect("the get has ended")
}

/// Member 0 has an older record than the two others. Those read theirs slowly, and then have room to
/// answer only the first of the requests that have waited for it.
#[test]
fn a_get_keeps_a_record_whose_member_refuses_to_show_it_twice() {
    let mut scene = Scene::new(Limits::default());
    scene.group.set_script(|_, _, _| 60 * SECOND);
    let writer = scene.group.writer(1);
    for (member, counter) in [(0, 1), (1, 2), (2, 2)] {
        let (ballot, ciphertext) = (writes::ballot(counter), vec![counter as u8]);
        let item = writes::item(id(1), ballot, ciphertext);
        let caller = writer.call(&mut scene.group, member);
        scene.group.send(caller, writer.write(item));
    }
    scene.group.run(SECOND);
    scene.submit(1, 1, Operation::Get);
    for _ in 0..20 {
        let waiting = RefCell::new(BTreeMap::<usize, Vec<Request>>::new());
        scene.run(SECOND / 4, |member, asked| match asked.clone() {
            Request::Lookup { request, lookup, .. } if member > 0 => {
                Treatment::ServeAs(Request::Lookup { request, lookup, values: (0, 0) })
            }
            Request::Ask(_, Ask::Read { .. }) if member > 0 => {
                waiting.borrow_mut().entry(member).or_default().push(asked.clone());
                Treatment::Ignore
            }
            _ => Treatment::Serve,
        });
        for (member, requests) in waiting.take() {
            let (caller, node) = (scene.callers[member], scene.group.node(member));
            scene.group.send(caller, requests[0].clone());
            let refusals =
                requests[1..].iter().filter_map(|it| writes::refusal(it, Refusal::Overloaded));
            for reply in scene.group.replies(caller).into_iter().chain(refusals) {
                scene.client.handle(scene.group.clock(), Event::Reply(node, reply));
            }
        }
    }
    assert_eq!(scene.ended.get(&1), Some(&Ok(Some(vec![2]))));
}

#[test]
fn members_that_serve_other_reads_do_not_end_a_get_by_refusing_it() {
    assert_eq!(get_at_the_end_of_every_burst(true, 0), Ok(Some(vec![7])));
    assert_eq!(get_at_the_end_of_every_burst(true, 600 * MILLISECOND), Ok(Some(vec![7])));
    let refused = get_at_the_end_of_every_burst(false, 0).unwrap_err();
    assert!(matches!(refused.cause, Cause::Unavailable { .. }), "{refused:?}");
}

#[test]
fn a_wait_for_room_for_open_writes_does_not_count_as_overload() {
    let mut scene = Scene::new(Limits::default());
    scene.submit(1, 1, Operation::update(|_| Some(vec![1])));
    scene.run(2 * SECOND, |member, _| match member {
        0 => Treatment::Refuse(Refusal::Unfinished),
        _ => Treatment::Serve,
    });
    scene.run(SECOND / 2, refused_by(0));
    scene.run(2 * SECOND, |_, _| Treatment::Serve);
    assert_eq!(scene.ended.get(&1), Some(&Ok(None)));
}

#[test]
fn a_member_that_keeps_refusing_ends_a_get_that_needs_it() {
    let mut scene = Scene::new(Limits::default());
    scene.submit(1, 1, Operation::Get);
    scene.run(900 * MILLISECOND, refused_by(0));
    assert!(scene.ended.is_empty());
    scene.run(SECOND, refused_by(0));
    let failure = scene.ended.remove(&1).unwrap().unwrap_err();
    assert!(matches!(failure.cause, Cause::Unavailable { .. }), "{failure:?}");
}

#[test]
fn a_round_that_can_not_end_gives_up_the_room_for_replies() {
    const KEYS: usize = 20;
    let mut scene = Scene::new(Limits { retained_reply_bytes: 1, ..Limits::default() });
    (0..2 * KEYS).for_each(|key| scene.submit(key, key, Operation::put(vec![7; 100])));
    scene.run(SECOND, |_, _| Treatment::Serve);
    assert!(std::mem::take(&mut scene.ended).into_values().all(|result| result.is_ok()));

    (0..KEYS).for_each(|key| scene.submit(key, key, Operation::Get));
    scene.run(0, |member, _| if member == 2 { Treatment::Ignore } else { Treatment::Serve });
    (KEYS..2 * KEYS).for_each(|key| scene.submit(key, key, Operation::Get));
    scene.run(3 * SECOND, |_, _| Treatment::Serve);
    let found: Vec<_> = scene.ended.into_values().collect();
    assert_eq!(found, vec![Ok(Some(vec![7; 100])); KEYS]);
}

#[test]
fn a_signed_write_outwaits_an_overload() {
    for operation in [Operation::put(vec![7]), Operation::settle()] {
        let mut scene = Scene::new(Limits::default());
        scene.submit(1, 1, operation);
        scene.run(3 * SECOND, |member, request| match request {
            Request::Write { .. } if member < 2 => Treatment::Refuse(Refusal::Overloaded),
            _ => Treatment::Serve,
        });
        assert!(scene.ended.is_empty(), "{:?}", scene.ended);
        scene.run(SECOND, |_, _| Treatment::Serve);
        assert!(scene.ended[&1].is_ok());
    }
}

/// Otherwise a replica that is gone for good leaves its writer trying for ever.
#[test]
fn an_offered_key_that_cannot_be_decided_is_given_up() {
    let mut scene = Scene::new(Limits::default());
    scene.group.set_script(|_, _, _| NEVER);
    let (offerer, writer) = (scene.group.node(0), scene.group.writer(1));
    assert!(write(&mut scene.group, &writer, 0, put(1, 1)));
    scene.client.handle(scene.group.clock(), Event::Reply(offerer, Reply::Offer(vec![id(1)])));
    let (prepares, leaves) = (std::cell::Cell::new(0), std::cell::Cell::new(0));
    let count = |_, request: &Request| {
        let is_prepare = writes::prepared(request).is_some();
        prepares.update(|count| count + usize::from(is_prepare));
        leaves
            .update(|count| count + usize::from(matches!(request, Request::Ask(_, Ask::Leave(_)))));
        if is_prepare { Treatment::Ignore } else { Treatment::Serve }
    };
    scene.run(2 * SECOND, count);
    assert!(prepares.get() >= 3);

    scene.run(60 * SECOND, count);
    assert!(leaves.get() > 0);
    prepares.set(0);
    scene.run(20 * SECOND, count);
    assert_eq!(prepares.get(), 0);
}
