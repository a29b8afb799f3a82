//! What a client with many keys in each lookup saves, and that its answers stay right.

use quorate_engine::client::Operation;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::{MANY_READS, Reply, Request};

use crate::group::id;
use crate::wired::{STEP, Wired};
use crate::writes;

const SIZE: usize = 100;
const KEYS: usize = MANY_READS;

fn keys() -> [Id; KEYS] {
    std::array::from_fn(|key| Id([key as u8 + 1; 16]))
}

fn perform_all(wired: &mut Wired, operation: fn() -> Operation) -> [Vec<u8>; KEYS] {
    let now = wired.group.clock();
    for (token, id) in (0..).zip(keys()) {
        wired.client.submit(now, token, id, operation(), now.steady + 5 * SECOND);
    }
    std::array::from_fn(|token| wired.finish(token).unwrap().found.unwrap_or_default())
}

/// A client that has written every key.
fn warmed() -> Wired {
    let mut wired = Wired::new();
    perform_all(&mut wired, || Operation::put(vec![7; SIZE]));
    wired
}

/// Two members differ on every key, in so many lookups.
fn read_split(mut lookups: usize) -> Wired {
    let mut wired = warmed();
    wired.tamper = Box::new(move |member, replies| {
        for reply in replies {
            if let (Reply::Found { found, .. }, 0..2, 1..) = (reply, member, lookups) {
                found.fingerprints.fill(Fingerprint([1; 24]));
                lookups -= member;
            }
        }
    });
    wired.is_lost = |member, request| member == 0 && matches!(request, Request::Ask(..));
    assert_eq!(perform_all(&mut wired, || Operation::Get)[0], [7; SIZE]);
    wired
}

#[test]
fn a_split_key_goes_on_alone_only_after_a_second_look() {
    assert_eq!(read_split(1).last_lost, None);
    let counters = read_split(usize::MAX).client.counters();
    assert_eq!((counters.read_rounds[2], counters.long_reads), (KEYS as u64, 0));
}

#[test]
fn a_get_that_has_timed_out_takes_no_further_looks() {
    let mut wired = read_split(usize::MAX);
    let now = wired.group.clock();
    for (token, id) in (0..).zip(keys()) {
        wired.client.submit(now, token, id, Operation::Get, now.steady + 1);
    }
    wired.run(SECOND);
    assert_eq!(wired.ended.values().filter(|result| result.is_err()).count(), KEYS);
    wired.is_lost = |_, request| matches!(request, Request::Lookup { .. });
    wired.last_lost = None;
    wired.run(SECOND);
    assert_eq!(wired.last_lost, None);
}

#[test]
fn a_get_is_not_given_the_answer_of_one_that_has_timed_out() {
    let mut wired = Wired::new_at(5 * STEP);
    wired.perform(1, Operation::put(vec![1]));
    wired.perform(2, Operation::put(vec![2]));
    let now = wired.group.clock();
    wired.client.submit(now, 1, id(1), Operation::Get, now.steady + STEP);
    wired.finish(1).unwrap_err();
    assert_eq!(wired.perform(2, Operation::Get), Some(vec![2]));
}

/// A client that paces its batches, since so many operations are under way, and signs one at every step.
struct Paced(Wired, usize);

impl Paced {
    fn new() -> Self {
        let mut paced = Self(Wired::new(), 2000);
        paced.0.perform(1, Operation::put(vec![0]));
        (1000..1300).for_each(|key| paced.0.submit(key, Operation::Sleep));
        paced.run(4);
        paced
    }

    fn run(&mut self, steps: usize) {
        for _ in 0..steps {
            self.1 += 1;
            self.0.submit(self.1, Operation::put(vec![]));
            self.0.run(STEP);
        }
    }

    fn submit(&mut self, token: u64, operation: Operation) {
        let now = self.0.group.clock();
        self.0.client.submit(now, token, id(1), operation, now.steady + 5 * SECOND);
    }
}

#[test]
fn the_updates_of_a_busy_key_join_a_write_that_has_yet_to_be_signed() {
    let mut paced = Paced::new();
    let increment = || Operation::update(|found| Some(vec![found.unwrap()[0] + 1]));
    (10..12).for_each(|token| paced.submit(token, increment()));
    let prepares = paced.0.client.counters().prepares;
    while paced.0.client.counters().prepares < prepares + 2 {
        paced.run(1);
    }
    paced.run(1);
    paced.submit(12, increment());
    paced.run(10);
    let [first, last] = [10, 12].map(|token| paced.0.finish(token).unwrap());
    assert_eq!((last.found, last.ballot), (Some(vec![2]), first.ballot));
}

#[test]
fn an_update_that_joins_a_call_sees_a_write_from_after_its_prepare() {
    for steps in 0..6 {
        let mut paced = Paced::new();
        (10..12).for_each(|token| paced.submit(token, Operation::update(|_| None)));
        paced.run(steps);
        let group = &mut paced.0.group;
        // The client's turn lapses while it is stopped.
        group.now += SECOND;
        let (rival, ballot) = (group.writer(1), writes::ballot(group.now));
        for member in 0..4 {
            let caller = rival.call(group, member);
            group.send(caller, rival.write(writes::item(id(1), ballot, "rival")));
            assert!(group.replies(caller).iter().any(writes::is_vote));
        }
        paced.submit(12, Operation::update(|_| None));
        assert_eq!(paced.0.finish(12).unwrap().found.unwrap(), b"rival", "after {steps} steps");
    }
}

#[test]
fn prepares_wait_in_their_column_for_a_late_member_that_a_liar_has_beaten() {
    let mut wired = warmed();
    let (mut held, mut steps) = (Vec::new(), 0);
    wired.tamper = Box::new(move |member, replies| {
        for reply in replies.iter_mut() {
            if let (Reply::Found { found, .. }, 0) = (reply, member) {
                found.fingerprints.fill(Fingerprint([1; 24]));
            }
        }
        if member == 3 {
            held.append(replies);
            steps += usize::from(!held.is_empty());
            if steps > 4 {
                replies.append(&mut held);
            }
        }
    });
    wired.is_lost = |_, request| matches!(request, Request::Ask(..));
    let now = wired.group.clock();
    for key in 0..1000 {
        wired.client.submit(now, key as u64, id(key), Operation::put(vec![]), now.steady + SECOND);
    }
    wired.run(SECOND / 2);
    assert_eq!(wired.last_lost, None);
    assert!((0..1000).all(|key| wired.finish(key).is_ok()));
}
