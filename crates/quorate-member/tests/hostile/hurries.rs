//! Horizons that a writer asks for.

use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::Request;

use crate::eras::{bounds, complete, second_era, tell};
use crate::group::{Group, LONG_AGO};
use crate::passes::{put, write};

/// A group that has just saved a write, and its ceiling.
fn written() -> (Group, Ballot) {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(1, 1))));
    let ceiling = bounds(&mut group, 0).unwrap().ceiling;
    (group, ceiling)
}

#[test]
fn a_writer_hurries_only_what_the_watermark_has_reached_and_makes_nothing_ripe() {
    let (mut group, ceiling) = written();
    for horizon in [Ballot::ZERO, ceiling] {
        tell(&mut group, 0..4, &Request::Hurry(ceiling));
        group.run(LONG_AGO);
        let shown = bounds(&mut group, 0).unwrap();
        assert_eq!((shown.horizon.ballot, shown.ripe), (horizon, Ballot::ZERO));
    }
}

#[test]
fn no_hurried_ballot_holds_up_an_era() {
    let (mut group, ceiling) = written();
    group.run(LONG_AGO);
    for ballot in [ceiling, Ballot { counter: u64::MAX, ..ceiling }, Ballot::MAX] {
        tell(&mut group, 0..4, &Request::Hurry(ballot));
        group.run(SECOND);
    }
    let era = second_era(&group, 1, &[crate::eras::owner(&group).key.public()]);
    tell(&mut group, 0..4, &era);
    complete(&mut group, 0..4, 2);
}
