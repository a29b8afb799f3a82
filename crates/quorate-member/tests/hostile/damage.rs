//! A record that the disk has damaged.

use quorate_member::Machine;
use quorate_protocol::formats::pass::{self, Body};
use quorate_protocol::map::SlotSet;
use quorate_protocol::record::Key;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Cell, Reply, Request};

use crate::group::{Group, LONG_AGO, NEVER, id};
use crate::passes::{body, follow, has_writes, held, put, request, write};
use crate::wired::Wired;
use crate::writes;

/// Every member has keys 0 and 1 of two namespaces. Returns key 0 of the first.
pub fn stocked() -> (Group, Key) {
    let mut group = Group::new();
    let ballot = writes::ballot(1);
    let item = |key| writes::item(id(key), ballot, "value");
    for writer in [group.writer(1), group.writer(2)] {
        for member in 0..4 {
            let caller = writer.call(&mut group, member);
            group.send(caller, writer.write_all(vec![item(0), item(1)]));
        }
    }
    group.run(LONG_AGO);
    let key = Key { namespace: group.writer(1).namespace, id: id(0) };
    (group, key)
}

/// Damages member 0's record, and keeps every fetched record from reaching it.
pub fn damage_for_long(group: &mut Group, key: Key) {
    group.set_script(|_, to, reply| if to == 0 && has_writes(reply) { NEVER } else { MILLISECOND });
    group.disks[0].damage(key);
    group.run(10 * MILLISECOND);
}

#[test]
fn a_lookup_leaves_out_only_the_unreadable_value() {
    let (mut group, key) = stocked();
    damage_for_long(&mut group, key);
    let caller = group.writer(1).call(&mut group, 0);
    group.send(caller, writes::lookup(1, vec![id(0), id(1)], 2));
    let answers = group.answers(caller);
    let [Reply::Found { found, .. }, Reply::Deferred { number: 0, write: None, .. }] = &answers[..]
    else {
        panic!("{answers:?}")
    };
    let stored = |at| group.disks[1].top(&Key { id: id(at), ..key }).unwrap().rank().fingerprint;
    assert_eq!(found.fingerprints, [0, 1].map(stored));
    assert!(matches!(found.cells[..], [(0, Cell::Deferred), (1, Cell::Value(_))]));
}

#[test]
fn no_merge_or_listing_passes_over_an_unreadable_top() {
    let (mut group, key) = stocked();
    damage_for_long(&mut group, key);
    group.wipe(1);
    group.run_until(3 * SECOND, |group| group.is_voting(1));
    assert!(group.is_voting(0) && held(&group, 1, 0) == Some(1));
    for namespace in [1, 2] {
        let caller = group.writer(namespace).call(&mut group, 0);
        let (slots, cursor) = (SlotSet::from_fn(|_| true), Default::default());
        group.send(
            caller,
            Request::List {
                request: 1,
                slots,
                cursor,
                with_fingerprints: false,
                since: Default::default(),
            },
        );
        group.run(50 * MILLISECOND);
        let listed = group.answers(caller).pop();
        assert!(
            matches!(listed, Some(Reply::Listed { ids, more: false, .. }) if ids == [id(0), id(1)])
        );
    }
    assert_eq!(group.replicas[0].status().unreadable, 1);
}

/// The liar is whoever is asked first. It gives the right contents under a signature that would never check.
#[test]
fn a_copy_with_a_false_proof_mends_nothing() {
    let (mut group, key) = stocked();
    let (record, standing) = (group.disks[0].write(&key), group.replicas[0].status().standing);
    let mut liar = None;
    group.set_script(move |from, _, reply| match body(reply) {
        Some(Body::Writes(writes)) if from == *liar.get_or_insert(from) => {
            writes.iter_mut().flatten().for_each(|write| write.proof.path.sides ^= 1);
            MILLISECOND
        }
        _ => 20 * MILLISECOND,
    });
    group.disks[0].damage(key);
    group.run(SECOND / 5);
    assert_eq!(group.disks[0].write(&key), record);
    let status = group.replicas[0].status();
    assert_eq!((status.standing, status.unreadable, status.counters.damaged), (standing, 0, 1));
    assert_eq!(group.lies(), 1);
}

#[test]
fn the_count_of_damage_keeps_a_top_that_was_mended_between_two_sweeps() {
    let mut group = Group::new();
    let writer = group.writer(1);
    assert!(write(&mut group, &writer, 0, put(0, 1)));
    for count in 1..=5 {
        group.disks[0].damage(writer.key_of(0));
        assert_eq!(group.replicas[0].status().counters.damaged, count);
        assert!(write(&mut group, &writer, 0, put(0, count + 1)));
        let status = group.replicas[0].status();
        assert_eq!((status.unreadable, status.counters.damaged), (0, count));
    }
}

#[test]
fn a_peer_is_never_told_that_an_unreadable_key_is_absent() {
    let (mut group, key) = stocked();
    damage_for_long(&mut group, key);
    let (peer, namespace) = (follow(&mut group, 1, 0), key.namespace);
    group.send(
        peer,
        request(pass::Request::Lookup {
            namespace,
            ids: vec![key.id],
            expected: None,
            is_for_old_group: false,
        }),
    );
    let mut answer = group.answers(peer).pop().unwrap();
    let Some(Body::Answers(runs, _)) = body(&mut answer) else { panic!("{answer:?}") };
    let stored = group.disks[1].top(&key).unwrap().rank();
    let (shown, _) = runs[0].as_ref().unwrap()[0];
    assert!(shown.fingerprint == stored.fingerprint && shown.ballot >= stored.ballot);
}

/// Member 3 is down, so too few answer for the record to be given up, and the key needs member 0.
#[test]
fn peers_that_lacked_an_unreadable_record_are_asked_again() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.set_script(|from, _, _| if from == 0 || from == 3 { NEVER } else { MILLISECOND });
    assert!(write(&mut group, &writer, 0, put(0, 1)));
    group.disks[0].damage(Key { namespace: writer.namespace, id: id(0) });
    group.run(10 * SECOND);
    assert_eq!(group.replicas[0].status().unreadable, 1);

    (1..3).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group.run(3 * SECOND);
    assert_eq!(group.replicas[0].status().unreadable, 0);
    assert!(group.is_voting(0) && held(&group, 0, 0) == Some(1));
}

/// Member 3 is down. Member 0 has lost its top's ballot with the top.
#[test]
fn a_replaced_write_that_is_unreadable_is_mended_while_a_member_is_down() {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group.set_script(|_, _, _| NEVER);
    group.disks[0].damage(Key { namespace: writer.namespace, id: id(0) });
    (1..3).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 2))));
    group.set_script(|from, _, _| if from == 3 { NEVER } else { MILLISECOND });
    group.run(60 * SECOND);
    assert!(group.is_voting(0));
    assert_eq!(
        group.replicas[0].status().unreadable,
        0,
        "the key waits for the member that is down"
    );
}

/// The peers no longer have the batch in memory, so member 0 can't accept it, and only a writer can decide it. A
/// later write of another key is in the segment of its top.
#[test]
fn a_write_that_was_replaced_long_ago_is_mended_while_a_member_is_down() {
    let mut group = Group::with(|it| it.passes.acceptor.batch_bytes = 0);
    group.disks[0].use_one_segment();
    let writer = group.writer(1);
    group.run(6 * SECOND);
    for member in 0..4 {
        assert!(write(&mut group, &writer, member, put(0, 1)));
        assert!(write(&mut group, &writer, member, put(1, 5 * SECOND)));
    }
    group.run(SECOND);
    group.set_script(|_, _, _| NEVER);
    group.disks[0].damage(Key { namespace: writer.namespace, id: id(0) });
    (1..3).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 3 * SECOND))));
    group.set_script(|from, to, _| if from == 3 || to == 3 { NEVER } else { MILLISECOND });
    group.run(60 * SECOND);
    let mut wired = Wired::connect(group, &writer, 0);
    wired.is_lost = |member, _| member == 3;
    wired.run(20 * SECOND);
    assert_eq!(wired.group.replicas[0].status().unreadable, 0, "the key waits for member 3");
    assert_eq!(held(&wired.group, 0, 0), Some(3 * SECOND));
}

/// A lost disk needs all three others. It finds member 0's record unreadable, and a write then replaces that,
/// before or after member 0 next reviews its damage.
#[test]
fn a_member_counts_in_merges_once_its_unreadable_top_is_overwritten() {
    for wait in [0, 1, 5, 20, 100, 600] {
        let mut group = Group::with(|it| it.passes.acceptor.batch_bytes = 0);
        let writer = group.writer(1);
        let key = writer.key_of(0);
        (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
        group.run(SECOND);
        group.set_script(
            |_, to, reply| if to == 0 && has_writes(reply) { NEVER } else { MILLISECOND },
        );
        group.disks[0].damage(key);
        (2..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 2))));
        group.wipe(1);
        group.run(wait * MILLISECOND);
        assert!(write(&mut group, &writer, 0, put(0, 2)));
        for member in [1, 0] {
            group.run(20 * SECOND);
            assert!((0..4).all(|it| group.is_voting(it) && held(&group, it, 0) == Some(2)));
            assert_eq!(group.replicas[0].status().unreadable, 0);
            group.reboot(member);
        }
    }
}
