//! A crowd of operations on one large value, each of which gets its own copy.

use quorate_engine::client::{Operation, Token};
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::group::id;
use crate::wired::Wired;

const VALUE: usize = 1 << 20;
const CROWD: usize = 100;

/// Runs a crowd on one key, and returns the most bytes that were found within one round trip.
fn most_found_at_once(operation: impl Fn(u8) -> Operation, mut check: impl FnMut(u8, u8)) -> usize {
    let mut wired = Wired::new();
    wired.submit(1, Operation::put(vec![0; VALUE]));
    wired.finish(1).unwrap();
    wired.delay = 10 * MILLISECOND;
    let now = wired.group.clock();
    for turn in 0..CROWD as u8 {
        wired.client.submit(
            now,
            Token::from(turn),
            id(1),
            operation(turn),
            now.steady + 5 * SECOND,
        );
    }
    let (mut ended, mut most) = (0, 0);
    while ended < CROWD {
        wired.run(wired.delay);
        let results = std::mem::take(&mut wired.ended);
        (ended, most) = (ended + results.len(), most.max(results.len() * VALUE));
        for (turn, result) in results {
            check(turn as u8, result.unwrap().found.unwrap()[0]);
        }
    }
    most
}

#[test]
fn the_gets_of_one_read_hold_a_bounded_number_of_copies() {
    assert!(most_found_at_once(|_| Operation::Get, |_, found| assert_eq!(found, 0)) <= 32 << 20);
}

#[test]
fn the_updates_of_one_instance_hold_a_bounded_number_of_copies_and_keep_their_order() {
    let count = |turn| Operation::update(move |_| Some(vec![turn + 1; VALUE]));
    assert!(most_found_at_once(count, |turn, found| assert_eq!(found, turn)) <= 32 << 20);
}
