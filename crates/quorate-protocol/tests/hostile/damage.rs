//! A record that the disk has damaged.

use std::sync::Arc;

use quorate_protocol::map::SlotSet;
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::replica::Machine;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Cell, Lookup, Reply, Request};

use crate::group::{Group, id};
use crate::passes::{NEVER, held, put, write};
use crate::writes;

/// Every member has keys 0 and 1 of two namespaces. Returns key 0 of the first.
pub fn stocked() -> (Group, Key) {
    let mut group = Group::new();
    let version = writes::version(1);
    let item = |key| writes::record(id(key), version, "value");
    for writer in [group.writer(1), group.writer(2)] {
        for member in 0..4 {
            let caller = writer.call(&mut group, member);
            group.send(caller, writer.write_all(vec![item(0), item(1)]));
        }
    }
    group.run(2 * SECOND);
    let key = Key { namespace: group.writer(1).namespace, id: id(0) };
    (group, key)
}

/// Damages member 0's record, and keeps every fetched record from reaching it.
pub fn damage_for_long(group: &mut Group, key: Key) {
    group.script = Box::new(|_, to, reply| match reply {
        Reply::Fetched { .. } if to == 0 => 1000 * SECOND,
        _ => MILLISECOND,
    });
    group.disks[0].damage(key);
    group.run(10 * MILLISECOND);
}

#[test]
fn a_lookup_leaves_out_only_the_unreadable_key() {
    let (mut group, key) = stocked();
    damage_for_long(&mut group, key);
    let caller = group.writer(1).call(&mut group, 0);
    let lookup = Lookup { reads: vec![id(0), id(1)], ..<_>::default() };
    group.send(caller, Request::Lookup { request: 1, lookup: Arc::new(lookup), values: (0, 2) });
    let Some(Reply::Found { found, .. }) = group.replies(caller).pop() else { panic!("no answer") };
    let sound = group.disks[0].fingerprint(&Key { id: id(1), ..key }).unwrap().unwrap();
    assert_eq!(found.fingerprints, [Fingerprint::NO_ANSWER, sound]);
    let cells = &found.cells[..];
    assert!(matches!(cells, [(1, Cell::Value { .. })]));
}

#[test]
fn no_merge_or_listing_ends_until_the_record_is_mended() {
    let (mut group, key) = stocked();
    let is_listed_whole = |group: &mut Group, namespace| {
        let (caller, slots) = (group.writer(namespace).call(group, 0), SlotSet::from_fn(|_| true));
        group.send(
            caller,
            Request::List {
                request: 1,
                slots,
                cursor: Default::default(),
                with_fingerprints: false,
            },
        );
        group.run(50 * MILLISECOND);
        matches!(group.replies(caller).pop(), Some(Reply::Listed { more: false, .. }))
    };
    damage_for_long(&mut group, key);
    group.reboot(1);
    group.run(SECOND / 2);
    assert!(group.is_voting(0) && !group.is_voting(1));
    assert!(!is_listed_whole(&mut group, 1));
    assert!(is_listed_whole(&mut group, 2), "another namespace's listing was held up");

    group.script = Box::new(|_, _, _| MILLISECOND);
    group.run(3 * SECOND);
    assert!(group.is_voting(1) && is_listed_whole(&mut group, 1));
}

/// The liar answers first, with the right contents under a signature that would never check.
#[test]
fn a_copy_with_a_false_proof_mends_nothing() {
    let (mut group, key) = stocked();
    let (record, standing) = (group.disks[0].record(&key), group.replicas[0].status().standing);
    group.script = Box::new(|from, _, reply| match reply {
        Reply::Fetched { records, .. } if from == 3 => {
            records.iter_mut().for_each(|record| record.proof.path.sides ^= 1);
            MILLISECOND
        }
        _ => 20 * MILLISECOND,
    });
    group.disks[0].damage(key);
    group.run(SECOND / 5);
    assert_eq!(group.disks[0].record(&key), record);
    let status = group.replicas[0].status();
    assert_eq!((status.standing, status.unreadable, status.counters.damaged), (standing, 0, 1));
    assert_eq!(group.lies(), 1);
}

/// The peer may have listed the key before it found the damage.
#[test]
fn a_fetch_is_never_told_that_an_unreadable_key_is_absent() {
    let (mut group, key) = stocked();
    damage_for_long(&mut group, key);
    let peer = group.call(0, group.key(1).public(), None);
    let mut fetch = |ids: [usize; 2]| {
        let keys = ids.map(|serial| (Key { id: id(serial), ..key }, None)).to_vec();
        group.send(peer, Request::Fetch { request: 1, keys });
        group.replies(peer).pop()
    };
    assert!(matches!(fetch([1, 0]), Some(Reply::Fetched { covered: 1, .. })));
    assert!(matches!(fetch([0, 1]), Some(Reply::Refused { .. })));
}

/// Member 3 is down, so too few answer for the record to be given up, and the key needs member 0.
#[test]
fn peers_that_lacked_an_unreadable_record_are_asked_again() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.script = Box::new(|from, _, _| if from == 0 || from == 3 { NEVER } else { MILLISECOND });
    assert!(write(&mut group, &writer, 0, put(0, 1)));
    group.disks[0].damage(Key { namespace: writer.namespace, id: id(0) });
    group.run(10 * SECOND);
    assert_eq!(group.replicas[0].status().unreadable, 1);

    (1..3).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group.run(3 * SECOND);
    assert_eq!(group.replicas[0].status().unreadable, 0);
    assert!(group.is_voting(0) && held(&group, 0, 0) == Some(1));
}

/// Member 3 is down. Member 0 has lost its record's version, so it can't tell that its peers' is higher.
#[test]
#[should_panic(expected = "the key waits for the member that is down")]
fn known_issue_a_replaced_record_stays_unreadable_while_a_member_is_down() {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group.script = Box::new(|_, _, _| NEVER);
    group.disks[0].damage(Key { namespace: writer.namespace, id: id(0) });
    (1..3).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 2))));
    group.script = Box::new(|from, _, _| if from == 3 { NEVER } else { MILLISECOND });
    group.run(60 * SECOND);
    assert!(group.is_voting(0));
    assert_eq!(
        group.replicas[0].status().unreadable,
        0,
        "the key waits for the member that is down"
    );
}
