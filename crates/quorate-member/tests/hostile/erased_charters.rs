//! A charter that comes back after a restore, and voids a writer that has written since.

use std::ops::Range;

use quorate_engine::client::Operation;
use quorate_member::Machine;
use quorate_member::Origin;
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era, Form};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::era::Charter;
use quorate_protocol::incarnation::Emergency;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::Request;

use crate::eras::{self, revoke_for_good, rotation};
use crate::group::{Group, LONG_AGO, NEVER, OPERATOR, id, key};
use crate::passes::{held, put, write};
use crate::restores::{
    REOPENED, RESTORED, ballot, close, old_recovery, order, recovery, reopening,
};
use crate::wired::Wired;
use crate::writes::{Writer, item};

fn thief(group: &Group) -> Writer {
    group.writer(1).sibling(key(50))
}

/// Whether all of `members` take a write of the first key.
fn store(
    group: &mut Group,
    (writer, era): (&Writer, u32),
    mut members: Range<usize>,
    value: &'static str,
) -> bool {
    let item = item(id(1), ballot(group, era), value);
    members.all(|member| write(group, writer, member, item.clone()))
}

/// The seed of a writer, the members that take its unfinished write, and the value.
type Unfinished = (u8, Range<usize>, &'static str);

fn first(group: &Group) -> Charter {
    Charter::first(group.writer(1).namespace)
}

fn rotated(group: &Group) -> Charter {
    rotation(group, 2, &[group.writer(1).key.public()])
}

/// The owner reopens the namespace with the charter that is `kept`, writes are left unfinished, and then an `erased`
/// charter returns. Gives what an update finds while member 3 is down. A write that `kept` voids is a liar's.
fn update_under(
    [kept, erased]: [fn(&Group) -> Charter; 2],
    writes: &[Unfinished],
) -> Option<Vec<u8>> {
    let mut group = Group::new();
    let (writer, kept) = (group.writer(1), kept(&group));
    let last = Charter { era: Era(2), ..kept.clone() };
    [recovery(&group, 1, RESTORED), reopening(&group, last, RESTORED)]
        .iter()
        .for_each(|it| order(&mut group, it));
    group.run(SECOND);
    group.set_script(|_, _, _| NEVER);
    let mut silence = 6 * SECOND;
    for (seed, members, value) in writes {
        let signer = writer.sibling(key(*seed));
        let is_allowed = kept.allows(&signer.key.public(), Era(REOPENED));
        assert_eq!(store(&mut group, (&signer, REOPENED), members.clone(), value), is_allowed);
        if !is_allowed {
            let write = signer.sign(item(id(1), ballot(&group, REOPENED), *value));
            group.disks[members.start].plant(write);
            group.restart(members.start);
            silence = SECOND;
        }
    }
    bring_back(&mut group, erased);
    update(group, &writer, silence)
}

fn bring_back(group: &mut Group, erased: fn(&Group) -> Charter) {
    // Its era is the last before the restore, whatever it has voided.
    let erased = Charter { era: Era(2), ..erased(group) };
    offer(group, erased);
}

fn offer(group: &mut Group, erased: Charter) {
    let erased = Request::Era(eras::sign(group, erased));
    eras::tell(group, 0..4, &erased);
    group.set_script(|_, _, _| MILLISECOND);
    group.run(30 * SECOND);
}

/// The same after a restore by release 0.4.1, in which the erased charter voids the writers after the fact.
fn update_after_an_old_restore(
    erased: fn(&Group) -> Charter,
    writes: &[Unfinished],
) -> Option<Vec<u8>> {
    const ERA: u32 = 5;
    let mut group = Group::new();
    let (kept, restore) = (group.writer(1), old_recovery(&group, 0, ERA));
    order(&mut group, &restore);
    group.run(SECOND);
    group.set_script(|_, _, _| NEVER);
    for (seed, members, value) in writes {
        assert!(store(&mut group, (&kept.sibling(key(*seed)), ERA), members.clone(), value));
    }
    let erased = erased(&group);
    offer(&mut group, erased);
    update(group, &kept, SECOND)
}

/// Checks what an update finds after both kinds of restore.
fn assert_finds(charters: [fn(&Group) -> Charter; 2], writes: &[Unfinished], value: Option<&str>) {
    assert_eq!(update_under(charters, writes), value.map(Into::into));
    assert_eq!(update_after_an_old_restore(charters[1], writes), value.map(Into::into));
}

/// What an update of the first key finds, while member 3 is silent for so long.
fn update(group: Group, writer: &Writer, silence: Micros) -> Option<Vec<u8>> {
    let mut wired = Wired::join(group, writer, 0);
    wired.up.speeds[3] = 0;
    wired.submit(1, Operation::update(|_| Some("updated".into())));
    wired.run(silence);
    wired.up.speeds[3] = usize::MAX;
    wired.finish(1).expect("the key is stuck").found
}

#[test]
fn a_write_that_two_members_took_before_its_signers_charter_returned_is_finished() {
    assert_finds([first, rotated], &[(50, 0..2, "taken")], Some("taken"));
}

#[test]
fn rival_writes_of_one_signer_from_before_its_charter_returned_block_no_key() {
    assert_finds([first, rotated], &[(50, 0..1, "taken"), (50, 1..2, "taken")], Some("taken"));
}

/// A liar could show it.
#[test]
fn a_void_signers_write_that_one_member_holds_is_not_finished() {
    assert_finds([rotated, rotated], &[(50, 0..1, "stolen")], None);
}

#[test]
fn rival_writes_of_two_signers_from_before_a_charter_returned_block_no_key() {
    assert_finds([first, rotated], &[(50, 0..1, "one"), (51, 1..2, "other")], Some("other"));
}

fn revoked_once(group: &Group) -> Charter {
    first(group).revoke(Era(2), &[key(50).public()]).unwrap()
}

fn revoked_in_turn(group: &Group) -> Charter {
    revoked_once(group).revoke(Era(3), &[key(51).public()]).unwrap()
}

/// The restore has kept the first revocation, and that signer's holder lies.
#[test]
fn of_two_void_signers_only_the_one_that_was_revoked_later_is_believed() {
    let mut writes = [(50, 0..1, "earlier"), (51, 1..2, "later")];
    assert_finds([revoked_once, revoked_in_turn], &writes, Some("later"));
    writes.reverse();
    assert_finds([revoked_once, revoked_in_turn], &writes, Some("later"));
}

/// It leaves out writer 50.
fn rotated_once(group: &Group) -> Charter {
    let kept = group.writer(1).key.public();
    rotation(group, 2, &[kept, key(51).public(), key(52).public()]).finish_rotation()
}

/// The second leaves out 51 and 52.
fn rotated_twice(group: &Group) -> Charter {
    let kept = [(group.writer(1).key.public(), "".into())];
    rotated_once(group).rotate(Era(3), kept.into()).unwrap().finish_rotation()
}

#[test]
fn a_signer_that_an_earlier_rotation_left_out_replaces_no_later_ones_write() {
    let writes = [(51, 1..2, "taken"), (50, 0..1, "stolen")];
    assert_finds([rotated_once, rotated_twice], &writes, Some("taken"));
}

#[test]
fn rival_writes_of_two_signers_that_a_second_rotation_left_out_block_no_key() {
    let writes = [(51, 0..1, "one"), (52, 1..2, "other")];
    assert_finds([first, rotated_twice], &writes, Some("other"));
}

#[test]
fn a_write_from_before_a_charter_returned_blocks_no_key_while_a_member_is_down() {
    // The other three have passed that write by.
    assert_eq!(update_under([first, revoked_in_turn], &[(50, 0..1, "taken")]), None);
}

fn rotated_thrice(group: &Group) -> Charter {
    let kept = [(group.writer(1).key.public(), "".into())];
    rotated_twice(group).rotate(Era(4), kept.into()).unwrap().finish_rotation()
}

#[test]
fn rival_writes_of_two_signers_that_a_charter_has_forgotten_block_no_key() {
    let found = update_under([first, rotated_thrice], &[(51, 0..1, "one"), (52, 1..2, "other")]);
    assert_eq!(found, Some("other".into()));
}

#[test]
#[should_panic(expected = "the key is stuck")]
fn known_issue_rival_writes_of_forgotten_signers_block_their_key_after_an_old_restore() {
    update_after_an_old_restore(rotated_thrice, &[(51, 0..1, "one"), (52, 1..2, "other")]);
}

#[test]
fn writes_from_after_two_recoveries_block_no_key_when_a_charter_returns() {
    let mut group = Group::new();
    let (writer, mut last) = (group.writer(1), first(&group));
    group.run(SECOND);
    group.set_script(|_, _, _| NEVER);
    for (member, era, value) in [(0, RESTORED, "one"), (1, REOPENED + 1, "other")] {
        let both = [recovery(&group, 1, era), reopening(&group, last.clone(), era)];
        both.iter().for_each(|it| order(&mut group, it));
        last = last.reopen([(Era(era), Era(era + 1))]);
        let at = Ballot::at(Era(era + 1), group.now).after(Era(era));
        let signer = writer.sibling(key(50 + member as u8));
        assert!(write(&mut group, &signer, member, item(id(1), at, value)));
    }
    bring_back(&mut group, rotated);
    assert_eq!(update(group, &writer, 6 * SECOND), Some("other".into()));
}

/// Member 3 misses a whole revocation, and the thief then shows it a recovery. With a liar it would make two holders.
#[test]
fn a_member_that_hears_of_a_recovery_from_a_client_takes_no_write_without_its_charter() {
    let mut group = Group::new();
    let (kept, thief, restore) = (group.writer(1), thief(&group), recovery(&group, 1, RESTORED));
    group.run(SECOND);
    group.set_script(|from, to, _| if from == 3 || to == 3 { NEVER } else { MILLISECOND });
    (0..3).for_each(|member| assert!(write(&mut group, &kept, member, put(0, 1))));
    revoke_for_good(&mut group, 0..3, &thief);
    let caller = thief.connect(&mut group, 3);
    group.send(caller, restore);
    group.run(SECOND);
    assert!(!store(&mut group, (&thief, RESTORED), 3..4, "stolen"));

    group.set_script(|_, _, _| MILLISECOND);
    let charter = reopening(&group, revoked_once(&group), RESTORED);
    eras::tell(&mut group, 0..3, &charter);
    group.run(30 * SECOND);
    assert!(store(&mut group, (&kept, REOPENED), 0..4, "saved"));
}

/// Member 3 hears only member 0, which takes a write in the recovery's era as a liar would.
#[test]
fn a_member_that_hears_of_a_recovery_takes_no_batch_of_its_era_from_a_peer() {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group.run(SECOND);
    group.set_script(|from, to, _| if from == 0 && to == 3 { MILLISECOND } else { NEVER });
    let (old, new) = (old_recovery(&group, 2, RESTORED), recovery(&group, 1, RESTORED));
    eras::tell(&mut group, 3..4, &new);
    eras::tell(&mut group, 0..1, &old);
    assert!(store(&mut group, (&writer, RESTORED), 0..1, "stolen"));
    group.run(2 * SECOND);
    assert_eq!(held(&group, 3, 1), None);
}

/// The rotation was made before 0.4.0, and arrives before the members have merged.
#[test]
fn a_restore_keeps_a_record_of_its_newest_copy_that_an_erased_rotation_voided() {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    let ballot = Ballot { form: Form::Record, ..Ballot::at(Era::FIRST, group.now) };
    let rotated = rotation(&group, 2, &[writer.key.public()]).finish_rotation();
    let rotated = eras::sign(&group, Charter { records_from: Era(2), ..rotated });
    group.set_script(|_, _, _| NEVER);
    order(&mut group, &Request::Era(rotated));
    group.disks[3].plant(writer.sign(item(id(1), ballot, "saved")));
    group.restore(group.disks.clone(), Origin::Restored);
    group.set_script(|_, _, _| MILLISECOND);
    group.run(30 * SECOND);
    assert!((0..4).all(|member| group.is_voting(member)));
    assert!((0..4).all(|member| held(&group, member, 1).is_some()), "the record was dropped");
}

/// The rotation was made before 0.4.0. Member 0 lies, and the restore is another group's.
fn beside_a_voided_record() -> (Group, Writer) {
    let mut group = Group::new();
    let (kept, thief, restore) = (group.writer(1), thief(&group), recovery(&group, 1, RESTORED));
    (0..4).for_each(|member| assert!(write(&mut group, &thief, member, put(0, 1))));
    let rotated = eras::rotation(&group, 2, &[kept.key.public()]).finish_rotation();
    let rotated = Charter { records_from: Era(2), ..rotated };
    [restore, reopening(&group, rotated, RESTORED)].iter().for_each(|it| order(&mut group, it));
    let ballot = Ballot { form: Form::Record, ..Ballot::at(Era::FIRST, group.now) };
    group.disks[0].plant(thief.sign(item(id(1), ballot, "stolen")));
    group.restart(0);
    (group, kept)
}

#[test]
fn a_recovery_lets_no_liar_plant_a_record_that_an_old_rotation_has_voided() {
    let (mut group, kept) = beside_a_voided_record();
    group.run(SECOND / 10);
    assert_eq!(update(group, &kept, SECOND), None);
}

#[test]
fn a_recovery_lets_no_merge_copy_a_record_that_an_old_rotation_has_voided() {
    let (mut group, _) = beside_a_voided_record();
    group.wipe(2);
    for _ in 0..100 {
        group.run(SECOND / 10);
        assert_eq!(held(&group, 2, 1), None);
    }
    assert_eq!(held(&group, 2, 0), Some(1), "it has copied the other key");
}

/// The liar was silent and declared faulty, and has come back.
#[test]
fn no_declaration_lets_a_merge_copy_a_record_that_an_old_rotation_has_voided() {
    let (mut group, _) = beside_a_voided_record();
    let emergency = Emergency { group: 0, serial: 1, absent: vec![group.node(0)] };
    let emergency = Signed::new(&group.map.cluster, &key(OPERATOR), emergency);
    order(&mut group, &Request::Learn(Fact::Emergency(emergency)));
    group.wipe(2);
    for _ in 0..300 {
        group.run(SECOND / 10);
        assert_eq!(held(&group, 2, 1), None);
    }
    assert_eq!(held(&group, 2, 0), Some(1), "it has copied the other key");
}

/// The copies are from long after a rotation that was made before 0.4.0. Member 0 lies, and member 2 has no copy.
#[test]
fn no_merge_in_a_restored_group_copies_a_record_that_was_void_on_the_copies() {
    for merges_before_the_command in [true, false] {
        let mut group = Group::new();
        let (kept, thief) = (group.writer(1), thief(&group));
        (0..4).for_each(|member| assert!(write(&mut group, &thief, member, put(0, 1))));
        let rotated = Charter { records_from: Era(2), ..rotated(&group).finish_rotation() };
        let charter = Request::Era(eras::sign(&group, rotated.clone()));
        order(&mut group, &charter);
        group.run(LONG_AGO);
        let ballot = Ballot { form: Form::Record, ..Ballot::at(Era::FIRST, group.now) };
        group.disks[0].plant(thief.sign(item(id(1), ballot, "stolen")));
        group.disks[2] = Default::default();
        group.restore(group.disks.clone(), Origin::Restored);
        group.run(if merges_before_the_command { 5 * SECOND } else { 0 });
        close(&mut group, RESTORED);
        group.set_script(|_, _, _| MILLISECOND);
        for _ in 0..100 {
            group.run(SECOND / 10);
            assert_eq!(held(&group, 2, 1), None);
        }
        let charter = reopening(&group, rotated, RESTORED);
        eras::tell(&mut group, 0..4, &charter);
        assert_eq!(update(group, &kept, SECOND), None);
    }
}

/// Member 0 has an unfinished record from before a rotation, which voided those below `records_from`.
fn rebuilds_beside_a_lone_record(records_from: Era) -> bool {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group.set_script(|_, _, _| NEVER);
    let rotated = rotation(&group, 2, &[writer.key.public()]).finish_rotation();
    let rotated = eras::sign(&group, Charter { records_from, ..rotated });
    order(&mut group, &Request::Era(rotated));
    let ballot = Ballot { form: Form::Record, ..Ballot::at(Era::FIRST, group.now) };
    group.disks[0].plant_as(writer.sign(item(id(1), ballot, "unfinished")), State::Accepted);
    [0, 2, 3].into_iter().for_each(|member| group.reboot(member));
    group.wipe(1);
    group.set_script(|_, _, _| MILLISECOND);
    let mut wired = Wired::connect(group, &writer, 0);
    wired.run(30 * SECOND);
    wired.group.is_voting(1) && wired.group.replicas[1].status().wait.is_none()
}

#[test]
fn a_lone_record_from_before_a_rotation_stalls_no_rebuild() {
    assert!(rebuilds_beside_a_lone_record(Era::FIRST));
}

#[test]
#[should_panic(expected = "the rebuild has stalled")]
fn known_issue_a_record_that_an_old_rotation_has_voided_stalls_a_rebuild() {
    assert!(rebuilds_beside_a_lone_record(Era(2)), "the rebuild has stalled");
}
