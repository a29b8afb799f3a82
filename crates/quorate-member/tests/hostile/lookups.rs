//! Which of a lookup's columns count, and what may hold a lookup back.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_engine::client::{Client, Event, Operation, Output, Token};
use quorate_member::Machine;
use quorate_protocol::incarnation::Standing;
use quorate_protocol::record::Fingerprint;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Cell, Found, Lookup, MAX_LOOKUP, Refusal, Reply, Request, RequestId};

use crate::clients::{Plain, client, first_bounds};
use crate::group::{Group, id};
use crate::writes;

/// A client with one get under way, whose members say only what the test has them say.
struct Scene {
    group: Group,
    client: Client<Plain>,
    /// The operations that have ended, and what each found. None may fail.
    ended: BTreeMap<Token, Option<Vec<u8>>>,
}

impl Scene {
    fn new() -> Self {
        let group = Group::new();
        let mut scene = Self { client: client(&group), group, ended: BTreeMap::new() };
        (0..4).for_each(|member| scene.connect(member));
        scene
    }

    fn hear(&mut self, member: usize, reply: Reply) {
        self.client.handle(self.group.clock(), Event::Reply(self.group.node(member), reply));
    }

    fn standing(&self, member: usize) -> Standing {
        self.group.replicas[member].status().standing
    }

    fn connect(&mut self, member: usize) {
        self.client.handle(self.group.clock(), Event::Connected(self.group.node(member)));
        self.hear(member, Reply::Standing(self.standing(member).into()));
        self.hear(member, first_bounds());
    }

    fn submit(&mut self, token: Token, operation: Operation) {
        let (now, id) = (self.group.clock(), id(token as usize));
        self.client.submit(now, token, id, operation, now.steady + 5 * SECOND);
    }

    /// Returns the lookups that are sent, each with its member.
    fn poll(&mut self) -> Vec<(usize, RequestId, Arc<Lookup>)> {
        let (mut outputs, mut lookups) = (Vec::new(), Vec::new());
        self.client.poll(self.group.clock(), &mut outputs);
        for output in outputs {
            match output {
                Output::Send(node, Request::Lookup { request, lookup, .. }) => {
                    let member = (0..4).find(|&member| self.group.node(member) == node).unwrap();
                    lookups.push((member, request, lookup));
                }
                Output::Done(token, result) => _ = self.ended.insert(token, result.unwrap().found),
                _ => {}
            }
        }
        lookups
    }

    /// For `time`, answers every lookup as a member that holds nothing, after that member's `delay`.
    /// No other request is answered. Returns the last lookup.
    fn serve(
        &mut self,
        time: Micros,
        delay: impl Fn(usize) -> Micros,
        mut each_millisecond: impl FnMut(&mut Self),
    ) -> Option<Arc<Lookup>> {
        let (mut replies, mut last) = (BTreeMap::<_, Vec<_>>::new(), None);
        let end = self.group.now + time;
        while self.group.now < end || !replies.is_empty() {
            for (member, reply) in replies.remove(&self.group.now).into_iter().flatten() {
                self.hear(member, reply);
            }
            if self.group.now < end {
                each_millisecond(self);
                for (member, request, lookup) in self.poll() {
                    let due = replies.entry(self.group.now + delay(member)).or_default();
                    due.push((member, absent(request, lookup.reads.len())));
                    last = Some(lookup);
                }
            }
            self.group.now += MILLISECOND;
        }
        last
    }
}

fn absent(request: RequestId, reads: usize) -> Reply {
    let found = Found { fingerprints: vec![Fingerprint::ABSENT; reads], ..Found::default() };
    Reply::Found { request, found: Box::new(found) }
}

/// Member 0 answers, and then `change` happens. The get needs three other answers.
fn assert_column_is_forgotten(change: impl FnOnce(&mut Scene)) {
    let mut scene = Scene::new();
    let request = scene.poll()[0].1;
    (0..2).for_each(|member| scene.hear(member, absent(request, 1)));
    change(&mut scene);
    scene.hear(2, absent(request, 1));
    scene.poll();
    assert!(scene.ended.is_empty(), "member 0's column still counted");
    scene.hear(3, absent(request, 1));
    scene.poll();
    assert_eq!(scene.ended[&0], None);
}

#[test]
fn a_column_is_forgotten_with_its_session() {
    assert_column_is_forgotten(|scene| scene.connect(0));
}

#[test]
fn a_column_is_forgotten_when_another_member_shows_a_later_incarnation() {
    assert_column_is_forgotten(|scene| {
        let (mut standing, later) = (scene.standing(2), scene.group.incarnation(0, 9));
        standing.incarnations.retain(|known| known.body.node != later.body.node);
        standing.incarnations.push(later);
        standing.incarnations.sort_by_key(|known| known.body.node);
        scene.hear(2, Reply::Standing(standing.into()));
    });
}

#[test]
fn a_repeated_column_counts_once() {
    let mut scene = Scene::new();
    let request = scene.poll()[0].1;
    [0, 0, 0, 1].into_iter().for_each(|member| scene.hear(member, absent(request, 1)));
    scene.poll();
    assert!(scene.ended.is_empty());
}

const LARGE: usize = 300;

/// Begins a large batch of gets. Returns its request, and the members that are asked.
fn begin_large(scene: &mut Scene) -> (RequestId, Vec<usize>) {
    scene.ended.clear();
    (1..=LARGE).for_each(|token| scene.submit(token as Token, Operation::Get));
    let lookups = scene.poll();
    (lookups[0].1, lookups.iter().map(|lookup| lookup.0).collect())
}

/// Two of the three members that a large lookup asks give the truth, and the third does `spoil`.
fn assert_lookup_widens(spoil: impl FnOnce(&mut Scene, usize, RequestId)) {
    let mut scene = Scene::new();
    scene.serve(SECOND / 10, |_| MILLISECOND, |_| {});
    let (request, asked) = begin_large(&mut scene);
    assert_eq!(asked.len(), 3);
    asked[1..].iter().for_each(|&member| scene.hear(member, absent(request, LARGE)));
    spoil(&mut scene, asked[0], request);
    let [(fourth, again, _)] = scene.poll()[..] else { panic!("one more member is needed") };
    assert!(again == request && !asked.contains(&fourth) && scene.ended.is_empty());
    scene.hear(fourth, absent(request, LARGE));
    scene.poll();
    assert_eq!(scene.ended.len(), LARGE);
    assert_eq!(begin_large(&mut scene).1.len(), 4, "the next lookup runs the same risk");
}

#[test]
fn a_large_lookup_asks_only_a_quorum_until_one_of_those_fails_it() {
    assert_lookup_widens(|scene, _, _| scene.group.now += 20 * MILLISECOND);
    assert_lookup_widens(|scene, member, request| scene.hear(member, absent(request, LARGE - 1)));
    assert_lookup_widens(|scene, member, request| {
        scene.hear(member, Reply::Refused { request, why: Refusal::Overloaded })
    });
    assert_lookup_widens(|scene, member, request| {
        let fingerprints = vec![Fingerprint([1; 24]); LARGE];
        let found = Box::new(Found { fingerprints, ..Found::default() });
        scene.hear(member, Reply::Found { request, found })
    });
}

#[test]
fn in_a_long_column_a_fresh_record_is_volunteered_for_two_shares_of_three() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let caller = writer.call(&mut group, 0);
    let ballot = writes::ballot(1);
    let item = |key| writes::item(id(key), ballot, "value");
    group.send(caller, writer.write_all((0..150).map(item).collect()));
    assert!(group.replies(caller).iter().any(|reply| matches!(reply, Reply::Voted(_))));

    let cases = [
        (100, (0, 0), Vec::from_iter(0..100)),
        (150, (0, 0), Vec::new()),
        (150, (0, 50), Vec::from_iter(0..100)),
        (150, (100, 150), (0..50).chain(100..150).collect()),
        (150, (0, 150), Vec::from_iter(0..150)),
    ];
    for &(reads, values, _) in &cases {
        let lookup = Arc::new(Lookup { reads: (0..reads).map(id).collect(), ..Lookup::default() });
        group.send(caller, Request::Lookup { request: 2, lookup, values });
    }
    let records = |reply| {
        let Reply::Found { found, .. } = reply else { return None };
        let whole = found.cells.iter().filter(|cell| matches!(cell.1, Cell::Value(_)));
        Some(Vec::from_iter(whole.map(|cell| cell.0)))
    };
    let shown: Vec<_> = group.replies(caller).into_iter().filter_map(records).collect();
    assert_eq!(shown, cases.map(|case| case.2));
}

const DELAY: Micros = 40 * MILLISECOND;

/// Reads for two seconds. In the second, the first `slow` of the four members answer late. Returns
/// the queueing delay that the client then sees, half of which it lets a member hold a lookup for.
fn queueing(slow: usize) -> Micros {
    let (mut scene, mut token) = (Scene::new(), 0);
    let mut get = |scene: &mut Scene| {
        token += 1;
        scene.submit(token, Operation::Get);
    };
    scene.serve(SECOND, |_| MILLISECOND, &mut get);
    let last = scene.serve(SECOND, |member| if member < slow { DELAY } else { MILLISECOND }, get);
    2 * Micros::from(last.unwrap().patience)
}

#[test]
fn a_queue_counts_once_every_quorum_waits_for_it() {
    assert!(queueing(1) < MILLISECOND, "a liar could be that one");
    assert!(queueing(2) > DELAY / 2);
}

#[test]
fn puts_that_wait_for_stalled_disks_hold_back_no_get() {
    const GETS: Token = 200;
    for puts in [MAX_LOOKUP as Token, 8 * MAX_LOOKUP as Token] {
        let mut scene = Scene::new();
        scene.serve(SECOND / 10, |_| MILLISECOND, |_| {});
        (1..=puts).for_each(|token| scene.submit(token, Operation::put(vec![1])));
        scene.serve(SECOND / 2, |_| MILLISECOND, |_| {});
        (1..=GETS).for_each(|serial| scene.submit(puts + serial, Operation::Get));
        scene.serve(SECOND / 10, |_| MILLISECOND, |_| {});
        assert_eq!(scene.ended.range(puts + 1..).count() as Token, GETS, "behind {puts} puts");
    }
}

#[test]
fn a_check_gives_a_gets_fingerprint_and_fetches_no_value() {
    let mut wired = crate::wired::Wired::new();
    let mut read = |put: Option<u8>, operation| {
        if let Some(byte) = put {
            wired.perform(1, Operation::put(vec![byte; 10_000]));
            wired.run(SECOND);
        }
        let before = wired.down.carried;
        wired.submit(1, operation);
        let source = wired.finish(1).unwrap().source.unwrap();
        (source.rank.fingerprint, wired.down.carried - before > 10_000)
    };
    let (first, is_fetched) = read(Some(1), Operation::Get);
    assert!(is_fetched && read(None, Operation::Check) == (first, false));
    assert_ne!(read(Some(1), Operation::Check).0, first);
}
