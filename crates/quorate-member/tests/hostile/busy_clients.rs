//! What a client with many keys in each lookup saves, and that its answers stay right.

use quorate_engine::client::Operation;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::{MANY_READS, Reply, Request};

use crate::group::id;
use crate::wired::{STEP, Wired};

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
