//! A revoked credential, against slow and lost disks.

use quorate_protocol::credential::{Grant, Role};
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Form};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::record::Key;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Denial, Refusal, Reply, Request};

use crate::eras::{self, revoke};
use crate::group::{Group, NEVER, OPERATOR, id, key};
use crate::writes::Writer;
use crate::{passes, writes};

/// Saves a record, revokes its writer, and wipes member 3. Returns as soon as that votes again.
fn revoked_then_rebuilt() -> (Group, Writer) {
    let mut group = Group::new();
    let writer = group.writer(1);
    for member in 0..4 {
        let ballot = writes::ballot(1);
        let item = writes::item(id(1), ballot, "value");
        let caller = writer.call(&mut group, member);
        group.send(caller, writer.write(item));
    }
    group.run(10 * MILLISECOND);
    for member in 0..4 {
        let operator = group.call(member, key(OPERATOR).public(), None);
        group.send(operator, revoke(&group, &writer));
    }
    group.run(10 * MILLISECOND);

    group.wipe(3);
    let deadline = group.now + 10 * SECOND;
    while !group.is_voting(3) {
        assert!(group.now < deadline, "it never merged");
        group.run(MILLISECOND);
    }
    (group, writer)
}

#[test]
fn a_rebuilt_replica_knows_a_revocation_before_it_votes() {
    let (mut group, writer) = revoked_then_rebuilt();
    let caller = writer.connect(&mut group, 3);
    assert_eq!(group.replies(caller), [Reply::Denied(Denial::Revoked)]);
}

#[test]
fn a_rebuilt_replica_takes_what_a_revoked_writer_had_saved() {
    let (group, writer) = revoked_then_rebuilt();
    let record = group.disks[3].top(&Key { namespace: writer.namespace, id: id(1) });
    assert_eq!(record.expect("it is saved").ciphertext(), "value");
}

/// The second caller offers what is no longer news, as a command that is run again does.
#[test]
fn a_revocation_is_acknowledged_only_once_it_is_on_disk() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.commit_time = SECOND;
    let callers = [(); 2].map(|()| group.call(0, key(OPERATOR).public(), None));
    for caller in callers {
        group.send(caller, revoke(&group, &writer));
        group.send(caller, Request::Status { request: 1 });
        let refused = Reply::Refused { request: 1, why: Refusal::Overloaded };
        assert_eq!(group.answers(caller).last(), Some(&refused));
    }
    group.run(3 * SECOND);
    for caller in callers {
        group.send(caller, Request::Status { request: 2 });
        assert!(matches!(group.answers(caller).last(), Some(Reply::Status { .. })));
    }
}

/// Whether any member stores a new write of the writer, which it sends itself, and a reader passes on.
fn is_planted(mut group: Group, writer: &Writer) -> bool {
    let reader = group.writer(1).issue(key(50), Role::Reader);
    let write = writer.write(writes::item(id(1), writes::ballot(1), "planted"));
    for (member, sender) in (0..4).flat_map(|member| [(member, &reader), (member, writer)]) {
        eras::owner(&group).call(&mut group, member);
        let caller = sender.connect(&mut group, member);
        group.send(caller, Request::Learn(Fact::Writer(writer.credential.clone().into())));
        group.send(caller, write.clone());
    }
    group.run(SECOND);
    group.disks.iter().any(|disk| disk.top(&writer.key_of(1)).is_some())
}

#[test]
fn a_reader_cannot_plant_the_record_of_a_revoked_or_expired_writer() {
    let mut group = Group::new();
    let mut writer = group.writer(1);
    assert!(is_planted(Group::new(), &writer), "that of a writer in good standing is taken");

    for member in 0..4 {
        let operator = group.call(member, key(OPERATOR).public(), None);
        group.send(operator, revoke(&group, &writer));
    }
    let cluster = group.map.cluster;
    assert!(!is_planted(group, &writer));

    let expired = Grant { expires: Some(1), ..writer.credential.grant.body };
    writer.credential.grant = Signed::new(&cluster, &key(101), expired);
    assert!(!is_planted(Group::new(), &writer));
}

/// Member 3 missed a record that 0.3.0 saved, and member 0 is silent after the upgrade.
#[test]
#[should_panic(expected = "the era never completed")]
fn known_issue_a_revocation_waits_until_a_writer_repeats_each_record_that_a_member_missed() {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..4).for_each(|at| assert!(passes::write(&mut group, &writer, at, passes::put(2, 1))));
    group.set_script(|from, _, _| if from == 0 { NEVER } else { MILLISECOND });
    let ballot = Ballot { form: Form::Record, ..writes::ballot(1) };
    for member in 0..3 {
        group.disks[member]
            .plant_as(writer.sign(writes::item(id(1), ballot, "saved")), State::Accepted);
    }
    (0..4).for_each(|member| group.restart(member));
    eras::revoke_for_good(&mut group, 1..4, &writer.sibling(key(77)));
}

#[test]
fn a_new_session_is_told_of_a_revocation_that_no_charter_lists() {
    let (mut group, thief) = revoked_then_rebuilt();
    group.run(SECOND);
    let caller = thief.sibling(key(77)).connect(&mut group, 0);
    let is_told = |it: &Reply| matches!(it, Reply::Revocations(all) if all.len() == 1);
    assert!(group.replies(caller).iter().any(is_told));
}
