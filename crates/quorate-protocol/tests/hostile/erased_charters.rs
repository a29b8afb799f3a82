//! A charter that comes back after a restore, and voids a writer that has written since.

use std::ops::Range;

use quorate_protocol::client::Operation;
use quorate_protocol::formats::ballot::{Ballot, Era, Form};
use quorate_protocol::formats::era::Charter;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::Request;

use crate::eras::{self, revoke_for_good, second_era};
use crate::group::{Group, NEVER, id, key};
use crate::passes::{held, put, write};
use crate::restores::{order, recovery};
use crate::wired::Wired;
use crate::writes::{Writer, item};

/// The restore's era.
const RESTORED: u32 = 3;

fn thief(group: &Group) -> Writer {
    group.writer(1).sibling(key(50))
}

/// Whether all of `members` take a write of the first key.
fn store(
    group: &mut Group,
    writer: &Writer,
    mut members: Range<usize>,
    value: &'static str,
) -> bool {
    let item = item(id(1), Ballot::at(Era(RESTORED), group.now), value);
    members.all(|member| write(group, writer, member, item.clone()))
}

/// Writers with these seeds leave writes unfinished, and then an erased charter returns. Gives what an update finds.
fn update_after(writes: &[(u8, Range<usize>, &'static str)]) -> Option<Vec<u8>> {
    let mut group = Group::new();
    let (kept, restore) = (group.writer(1), recovery(&group, 0, RESTORED));
    order(&mut group, &restore);
    group.run(SECOND);
    group.set_script(|_, _, _| NEVER);
    for (seed, members, value) in writes {
        assert!(store(&mut group, &kept.sibling(key(*seed)), members.clone(), value));
    }
    let erased = second_era(&group, 0, &[kept.key.public()]);
    eras::tell(&mut group, 0..4, &erased);
    group.set_script(|_, _, _| MILLISECOND);
    group.run(30 * SECOND);
    update(group, &kept)
}

/// What an update of the first key finds, while member 3 is slow.
fn update(group: Group, writer: &Writer) -> Option<Vec<u8>> {
    let mut wired = Wired::join(group, writer, 0);
    wired.up.speeds[3] = 0;
    wired.submit(1, Operation::update(|_| Some("updated".into())));
    wired.run(SECOND);
    wired.up.speeds[3] = usize::MAX;
    wired.finish(1).expect("the key is stuck").found
}

#[test]
fn a_write_that_two_members_took_before_its_signers_charter_returned_is_finished() {
    assert_eq!(update_after(&[(50, 0..2, "taken")]), Some("taken".into()));
}

#[test]
fn rival_writes_of_one_signer_from_before_its_charter_returned_block_no_key() {
    assert_eq!(update_after(&[(50, 0..1, "taken"), (50, 1..2, "taken")]), Some("taken".into()));
}

/// A liar could show it.
#[test]
fn a_void_signers_write_that_one_member_holds_is_not_finished() {
    assert_eq!(update_after(&[(50, 0..1, "stolen")]), None);
}

#[test]
#[should_panic(expected = "the key is stuck")]
fn known_issue_rival_writes_of_two_signers_from_before_a_charter_returned_block_their_key() {
    update_after(&[(50, 0..1, "one"), (51, 1..2, "other")]);
}

/// Member 3 misses a whole revocation, and the thief then shows it a recovery. With a liar it would make two holders.
#[test]
fn a_member_that_hears_of_a_recovery_from_a_client_first_asks_its_peers_for_charters() {
    let mut group = Group::new();
    let (kept, thief, restore) = (group.writer(1), thief(&group), recovery(&group, 1, RESTORED));
    group.run(SECOND);
    group.set_script(|from, to, _| if from == 3 || to == 3 { NEVER } else { MILLISECOND });
    (0..3).for_each(|member| assert!(write(&mut group, &kept, member, put(0, 1))));
    revoke_for_good(&mut group, 0..3, &thief);
    let caller = thief.connect(&mut group, 3);
    group.send(caller, restore);
    group.run(SECOND);
    assert!(!store(&mut group, &thief, 3..4, "stolen"));

    group.set_script(|_, _, _| MILLISECOND);
    group.run(30 * SECOND);
    assert!(store(&mut group, &kept, 0..4, "saved"));
}

/// Member 3 hears only member 0, which might be a liar that has a thief's write.
#[test]
fn a_member_that_hears_of_a_recovery_from_one_peer_takes_no_batch_from_it() {
    let mut group = Group::new();
    let (writer, restore) = (group.writer(1), recovery(&group, 1, RESTORED));
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group.run(SECOND);
    group.set_script(|from, to, _| if from != 0 && to == 3 { NEVER } else { MILLISECOND });
    eras::tell(&mut group, 0..3, &restore);
    group.run(SECOND);
    group.set_script(|from, to, _| if from == 0 && to == 3 { MILLISECOND } else { NEVER });
    assert!(store(&mut group, &writer, 0..1, "stolen"));
    group.run(2 * SECOND);
    assert_eq!(held(&group, 3, 1), None);
}

#[test]
fn a_recovery_from_a_client_delays_writes_by_a_round_trip_to_the_peers() {
    let mut group = Group::new();
    let (writer, restore) = (group.writer(1), recovery(&group, 1, RESTORED));
    group.run(SECOND);
    eras::tell(&mut group, 0..1, &restore);
    assert!(store(&mut group, &writer, 0..1, "taken"));
}

/// The rotation was made before 0.4.0. Member 0 lies, and the restore is another group's.
#[test]
fn a_recovery_lets_no_liar_plant_a_record_that_an_old_rotation_has_voided() {
    let mut group = Group::new();
    let (kept, thief, restore) = (group.writer(1), thief(&group), recovery(&group, 1, RESTORED));
    (0..4).for_each(|member| assert!(write(&mut group, &thief, member, put(0, 1))));
    let rotated = eras::rotation(&group, 2, &[kept.key.public()]).finish_rotation();
    let rotated = eras::sign(&group, Charter { records_from: Era(2), ..rotated });
    [Request::Era(rotated), restore].iter().for_each(|it| order(&mut group, it));
    let ballot = Ballot { form: Form::Record, ..Ballot::at(Era::FIRST, group.now) };
    group.disks[0].plant(thief.sign(item(id(1), ballot, "stolen")));
    group.restart(0);
    group.run(SECOND / 10);
    assert_eq!(update(group, &kept), None);
}
