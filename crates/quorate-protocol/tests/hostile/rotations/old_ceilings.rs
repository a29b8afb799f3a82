//! A ceiling that release 0.1.0 signed names no generation, and a liar can offer it after any rotation.

use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::proposal::{Ceiling, OldCeiling};
use quorate_protocol::rotation::Extension;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};

use super::prepare;
use super::sweeps::second_generation;
use crate::group::Group;

/// Whether member 0 promises a low ballot after a rotation, a replay of the highest ceiling, and a merge.
fn promises_after_a_replay() -> bool {
    let mut group = Group::new();
    let writer = group.writer(1);
    let (namespace, signer) = (writer.namespace, writer.key.public());
    let highest = OldCeiling { namespace, signer, time: Micros::MAX };
    let highest = Fact::OldCeiling(Signed::new(&group.map.cluster, &writer.key, highest));
    let decree = second_generation(&group, true, Extension::implied(2));
    for member in 0..4 {
        let caller = writer.call(&mut group, member);
        group.send(caller, Request::Learn(Fact::Rotation(decree.clone())));
        group.run(5 * MILLISECOND);
        group.send(caller, Request::Learn(highest.clone()));
    }
    group.script = Box::new(move |from, _, reply| {
        if let (3, Reply::Facts { facts, .. }) = (from, reply)
            && facts.iter().all(|fact| fact.topic() != highest.topic())
            && facts.len() > 4
        {
            facts.push(highest.clone());
            facts.sort_by_key(Fact::topic);
        }
        MILLISECOND
    });
    group.wipe(0);
    group.run(3 * SECOND);
    let ceiling = Ceiling { namespace, signer, generation: 2, time: 20 };
    matches!(prepare(&mut group, &writer, ceiling, 10), Reply::Promised { .. })
}

#[test]
fn a_replayed_ceiling_blocks_no_update() {
    assert!(promises_after_a_replay());
}
