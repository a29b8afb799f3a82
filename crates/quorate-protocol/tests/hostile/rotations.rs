//! A rotation of the data key, against a replica that had missed a write.

mod old_ceilings;
mod sweeps;

use std::sync::Arc;

use quorate_protocol::credential::Grant;
use quorate_protocol::crypto::{PublicKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::map::SlotSet;
use quorate_protocol::proposal::{Ballot, Bid, Ceiling, OldCeiling};
use quorate_protocol::record::{Key, Version};
use quorate_protocol::rotation::{Carried, Decree, Extension, Member, Rotation};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Prepare, Reply, Request, Want};

use crate::group::{Group, Writer, id, key};
use crate::writes;

/// Offers a decree that begins the second generation.
pub fn decree(group: &Group, writer: &Writer, serial: u32, members: &[PublicKey]) -> Request {
    let members =
        members.iter().map(|&key| Member { key, generation: 2, share: "".into() }).collect();
    let rotation =
        Rotation { namespace: writer.namespace, generation: 2, complete: false, serial, members };
    let rotation = Signed::new(&group.map.cluster, &key(101), rotation);
    let decree = Decree(Arc::new((writer.credential.admission.clone(), rotation)));
    Request::Learn(Fact::Rotation(decree))
}

#[test]
fn a_merge_goes_back_for_an_old_record_that_repair_passed_over() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let callers = [0, 1, 2, 3].map(|member| writer.call(&mut group, member));
    for &caller in &callers[1..] {
        let version = writes::version(1);
        let item = writes::record(id(1), version, "old");
        group.send(caller, writer.write(item));
    }
    group.run(5 * MILLISECOND);
    for caller in callers {
        group.send(caller, decree(&group, &writer, 0, &[writer.key.public()]));
    }
    let record = Key { namespace: writer.namespace, id: id(1) };
    let holds = |group: &Group| group.disks[0].record(&record).unwrap().is_some();
    group.run(10 * SECOND);
    assert!(!holds(&group), "a closed replica takes no old record");

    group.reboot(0);
    group.run(10 * SECOND);
    assert!(group.is_voting(0) && holds(&group));
}

/// Prepares a key under a ballot and a ceiling, and says how member 0 answers.
fn prepare(group: &mut Group, writer: &Writer, ceiling: Ceiling, time: Micros) -> Reply {
    let caller = group.call(0, writer.key.public(), Some(writer.credential.clone()));
    let ceiling = Signed::new(&group.map.cluster, &writer.key, ceiling);
    group.send(caller, Request::Learn(Fact::Ceiling(ceiling)));
    let (ballot, want) = (Ballot { time, proposer: 0 }, Want::Fingerprint);
    let prepare = Prepare { id: id(1), ballot, want, turn: 0, pursuit: None };
    group.send(caller, Request::Prepare { request: 1, prepare });
    group.replies(caller).into_iter().find(|reply| reply.request() == Some(1)).unwrap()
}

#[test]
fn a_members_ceiling_from_a_closed_generation_never_counts_again() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let (namespace, signer) = (writer.namespace, writer.key.public());
    let ceiling = |generation, time| Ceiling { namespace, signer, generation, time };
    let last = prepare(&mut group, &writer, ceiling(1, Micros::MAX), Micros::MAX);
    assert!(matches!(last, Reply::Promised { .. }), "{last:?}");

    // Each session offers the first generation's highest ceiling, as a liar could.
    for member in [0, 1, 2, 3, 0, 1, 2, 3] {
        let caller = writer.call(&mut group, member);
        group.send(caller, decree(&group, &writer, 0, &[writer.key.public()]));
        group.run(5 * MILLISECOND);
    }
    let first = prepare(&mut group, &writer, ceiling(2, 10), 10);
    assert!(matches!(first, Reply::Promised { .. }), "{first:?}");

    group.reboot(0);
    group.run(10 * SECOND);
    let repeated = prepare(&mut group, &writer, ceiling(2, 20), 10);
    assert!(matches!(repeated, Reply::Outbid { .. }), "{repeated:?}");
    let next = prepare(&mut group, &writer, ceiling(2, 20), 11);
    assert!(matches!(next, Reply::Promised { .. }), "{next:?}");
}

#[test]
fn a_writer_that_was_left_behind_gets_no_promise() {
    let mut group = Group::new();
    let (writer, mut thief) = (group.writer(1), group.writer(1));
    thief.key = key(77);
    let grant = Grant { holder: thief.key.public(), ..writer.credential.grant.body };
    thief.credential.grant = Signed::new(&group.map.cluster, &key(101), grant);
    let caller = writer.call(&mut group, 0);
    group.send(caller, decree(&group, &writer, 0, &[writer.key.public()]));
    group.run(5 * MILLISECOND);

    let (namespace, signer) = (writer.namespace, writer.key.public());
    let ceiling = Ceiling { namespace, signer, generation: 2, time: 20 };
    let member = prepare(&mut group, &writer, ceiling.clone(), 10);
    assert!(matches!(member, Reply::Promised { .. }), "{member:?}");
    let other = prepare(&mut group, &thief, ceiling, 20);
    assert!(matches!(other, Reply::Refused { .. }), "{other:?}");
}

#[test]
fn a_ceiling_that_names_no_generation_is_a_floor_until_the_next_rotation() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let (namespace, signer) = (writer.namespace, writer.key.public());
    let old =
        Signed::new(&group.map.cluster, &writer.key, OldCeiling { namespace, signer, time: 50 });
    let caller = group.call(1, signer, Some(writer.credential.clone()));
    group.send(caller, writer.ceiling(1, 1));
    group.send(caller, Request::Learn(Fact::OldCeiling(old)));
    group.run(5 * MILLISECOND);
    group.wipe(0);
    group.run(10 * SECOND);
    let ceiling = |generation| Ceiling { namespace, signer, generation, time: 20 };
    let before = prepare(&mut group, &writer, ceiling(1), 10);
    assert!(matches!(before, Reply::Outbid { .. }), "{before:?}");

    let caller = group.call(0, signer, Some(writer.credential.clone()));
    group.send(caller, decree(&group, &writer, 0, &[writer.key.public()]));
    group.run(5 * MILLISECOND);
    let after = prepare(&mut group, &writer, ceiling(2), 10);
    assert!(matches!(after, Reply::Promised { .. }), "{after:?}");
}

/// Sends `burst` as the owner, and returns what another client of the namespace is sent.
fn overheard(group: &mut Group, burst: Vec<Request>) -> Vec<Reply> {
    let mut owner = group.writer(1);
    let listener = owner.call(group, 0);
    owner.key = key(101);
    let grant = Grant { holder: owner.key.public(), ..owner.credential.grant.body };
    owner.credential.grant = Signed::new(&group.map.cluster, &owner.key, grant);
    let caller = owner.call(group, 0);
    group.replies(listener);
    burst.into_iter().for_each(|request| group.send(caller, request));
    group.replies(listener)
}

/// Replies are built before the network can push back, and a namespace may have thousands of sessions.
#[test]
fn a_burst_of_decrees_sends_each_session_few_replies() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let burst = (0..500).map(|serial| decree(&group, &writer, serial, &[])).collect();
    let heard = overheard(&mut group, burst);
    assert!(heard.len() <= 6, "{} replies", heard.len());
    let is_last = |r: &Reply| matches!(r, Reply::Rotation { decree, .. } if decree.serial == 499);
    assert!(heard.iter().any(is_last));
}

#[test]
fn a_burst_of_reports_sends_each_session_few_replies() {
    let mut group = Group::new();
    let (writer, namespace) = (group.writer(1), group.writer(1).namespace);
    let begin = vec![decree(&group, &writer, 0, &[])];
    let Some(Reply::Checkpoint { ticket, .. }) = overheard(&mut group, begin).pop() else {
        panic!("it was told no checkpoint");
    };
    let report = |slot| {
        let slots = SlotSet::from_fn(|other| other == slot);
        let carried = Some(Carried { generation: 2, slots, tickets: vec![ticket] });
        Request::Checkpoint { namespace, carried }
    };
    let heard = overheard(&mut group, (0..500).map(report).collect());
    let [Reply::Checkpoint { checkpoint, .. }] = &heard[..] else {
        panic!("{} replies", heard.len());
    };
    assert!(checkpoint.covers(&SlotSet::from_fn(|slot| slot < 500), 2));
}

/// Release 0.1.0 took a dropped member off its decrees, and a restore can bring its records back.
#[test]
fn a_merge_takes_a_restored_record_whose_writer_is_no_longer_listed() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let callers = [1, 2, 3].map(|member| writer.call(&mut group, member));
    for caller in callers {
        group.send(caller, decree(&group, &writer, 0, &[writer.key.public()]));
    }
    group.run(5 * MILLISECOND);
    let (namespace, members) = (writer.namespace, Vec::new());
    let later = Rotation { namespace, generation: 4, complete: true, serial: 0, members };
    let later = Signed::new(&group.map.cluster, &key(101), later);
    let later = Decree(Arc::new((writer.credential.admission.clone(), later)));
    let lagging = writer.call(&mut group, 0);
    group.send(lagging, Request::Learn(Fact::Rotation(later)));
    for caller in callers {
        let version = Version { generation: 2, counter: 1, tag: 0, step: 0 };
        let item = writes::record(id(1), version, "old");
        group.send(caller, writer.write(item));
    }
    group.run(SECOND);
    let holds = |group: &Group, member: usize| {
        group.disks[member].record(&Key { namespace, id: id(1) }).unwrap().is_some()
    };
    assert_eq!([0, 1].map(|member| holds(&group, member)), [false, true]);

    group.reboot(0);
    group.run(10 * SECOND);
    assert!(group.is_voting(0) && holds(&group, 0));
}

#[test]
fn a_rotation_lists_a_key_whose_carry_was_accepted_and_never_stored() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let caller = writer.call(&mut group, 0);
    group.send(caller, decree(&group, &writer, 0, &[writer.key.public()]));
    group.run(5 * MILLISECOND);
    let (namespace, signer) = (writer.namespace, writer.key.public());
    prepare(&mut group, &writer, Ceiling { namespace, signer, generation: 2, time: 10 }, 10);
    let base = Version { generation: 2, ..Version::ABSENT };
    let bid = Some(Bid { base, ballot: Ballot { time: 10, proposer: 0 } });
    let version = Version { tag: 7, step: 1, ..base };
    group.send(caller, writer.write(writes::item(id(1), version, bid, "old")));
    group.run(5 * MILLISECOND);

    let (slots, cursor) = (SlotSet::from_fn(|_| true), Default::default());
    group.send(caller, Request::List { request: 9, slots, cursor, with_fingerprints: false });
    let listed = group.replies(caller).into_iter().find(|reply| reply.request() == Some(9));
    assert!(matches!(&listed, Some(Reply::Listed { ids, .. }) if ids[..] == [id(1)]), "{listed:?}");
}

/// The number before a generation's need not be the one that is being closed.
#[test]
fn a_report_of_a_skipped_generation_voids_nothing() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let extension = Extension { previous: 1, ..Extension::implied(10) };
    let (namespace, members) = (writer.namespace, vec![extension.entry(10)]);
    let rotation = Rotation { namespace, generation: 10, complete: false, serial: 0, members };
    let rotation = Signed::new(&group.map.cluster, &key(101), rotation);
    let decree = Decree(Arc::new((writer.credential.admission.clone(), rotation)));
    let begin = vec![Request::Learn(Fact::Rotation(decree))];
    let Some(Reply::Checkpoint { ticket, .. }) = overheard(&mut group, begin).pop() else {
        panic!("it was told no checkpoint");
    };
    for (generation, is_taken) in [(9, false), (10, true)] {
        let slots = SlotSet::from_fn(|_| true);
        let carried = Some(Carried { generation, slots, tickets: vec![ticket] });
        let heard = overheard(&mut group, vec![Request::Checkpoint { namespace, carried }]);
        assert_eq!(!heard.is_empty(), is_taken, "{generation}");
    }
}

/// The records that the owner carried are not on the restored disks, so the old ones must not be void.
#[test]
fn a_report_from_before_a_restore_voids_nothing() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let copies = Vec::from_iter(group.disks.iter().map(|disk| disk.copy()));
    let begin = |group: &mut Group| {
        let begin = vec![decree(group, &writer, 0, &[])];
        let Some(Reply::Checkpoint { ticket, .. }) = overheard(group, begin).pop() else {
            panic!("it was told no checkpoint");
        };
        ticket
    };
    let before = begin(&mut group);
    group.disks = copies;
    for member in 0..4 {
        group.reboot(member);
        group.run(5 * MILLISECOND);
    }
    group.run(SECOND);
    assert!(group.is_voting(0));
    let after = begin(&mut group);

    for (ticket, is_taken) in [(before, false), (after, true)] {
        let slots = SlotSet::from_fn(|_| true);
        let carried = Some(Carried { generation: 2, slots, tickets: vec![ticket] });
        let report = Request::Checkpoint { namespace: writer.namespace, carried };
        assert_eq!(!overheard(&mut group, vec![report]).is_empty(), is_taken);
    }
}
