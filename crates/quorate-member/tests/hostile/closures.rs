//! A namespace that a recovery has closed, and what is left of an erased history once it is open again.

use quorate_engine::client::{Cause, Operation};
use quorate_member::{Machine, Origin};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::era::Charter;
use quorate_protocol::status;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::Request;

use crate::eras;
use crate::group::{Group, LONG_AGO, NEVER, id, key};
use crate::passes::{held, write};
use crate::restores::{
    REOPENED, RESTORED, ballot, close, old_recovery, order, recovery, reopen, reopening, save_at,
    update_beside,
};
use crate::wired::Wired;
use crate::writes::{Item, Writer, item};

/// The era of a rotation that fast clocks have numbered.
const FAST: u32 = 3600;

fn thief(group: &Group) -> Writer {
    group.writer(1).sibling(key(50))
}

fn takes(group: &mut Group, writer: &Writer, member: usize, at: Ballot) -> bool {
    write(group, writer, member, item(id(2), at, "probe"))
}

fn is_closed(group: &Group, member: usize) -> bool {
    group.replicas[member].status().stuck.iter().any(|it| it.cause == status::Cause::Closed)
}

/// A rotation that kept the thief, and a write in its era.
struct Erased {
    charter: Request,
    write: Item,
}

/// The owner's charter after a restore, which revokes the thief.
fn reopened(group: &Group, era: u32) -> Request {
    let first = Charter::first(group.writer(1).namespace);
    let charter = first.revoke(Era(REOPENED), &[key(50).public()]).unwrap();
    let charter = charter.reopen([(Era(RESTORED), Era(REOPENED))]);
    Request::Era(eras::sign(group, Charter { era: Era(era), ..charter }))
}

/// A restore has erased an era that is ahead of its own. Members 1 to 3 have since saved a write.
fn behind_an_erased_era() -> (Group, Erased) {
    let mut group = Group::new();
    let at = ballot(&group, 1);
    save_at(&mut group, 0..4, at, "copied");
    group.run(LONG_AGO);
    let copies = group.disks.iter().map(|disk| disk.copy()).collect();
    let members = [group.writer(1).key.public(), key(50).public()];
    let charter = Request::Era(eras::sign(&group, eras::rotation(&group, FAST, &members)));
    eras::tell(&mut group, 0..4, &charter);
    // The writer's clock was fast too.
    let write = item(id(1), Ballot::at(Era(FAST), group.now + 10 * SECOND), "erased");
    group.restore(copies, Origin::Restored);
    group.run(5 * SECOND);
    close(&mut group, RESTORED);
    let reopening = reopened(&group, REOPENED);
    eras::tell(&mut group, 0..4, &reopening);
    group.run(3 * SECOND);
    let at = ballot(&group, REOPENED);
    save_at(&mut group, 1..4, at, "saved");
    group.run(3 * SECOND);
    (group, Erased { charter, write })
}

fn sign_in(group: &mut Group, era: u32) {
    let charter = reopened(group, era);
    eras::tell(group, 0..4, &charter);
}

#[test]
fn an_erased_era_that_fast_clocks_numbered_replaces_no_write_of_its_restore() {
    let (mut group, erased) = behind_an_erased_era();
    eras::tell(&mut group, 0..4, &erased.charter);
    assert!((0..4).all(|member| is_closed(&group, member)));
    sign_in(&mut group, FAST + 1);
    assert_eq!(update_beside(group, erased.write, FAST + 1), Some("saved".into()));
}

#[test]
fn an_erased_write_does_not_count_once_the_owner_has_reached_or_passed_its_era() {
    for era in [FAST, FAST + 1] {
        let (mut group, erased) = behind_an_erased_era();
        sign_in(&mut group, era);
        assert_eq!(update_beside(group, erased.write, era), Some("saved".into()));
    }
}

#[test]
fn no_member_takes_a_write_that_does_not_name_the_restore() {
    let (mut group, _) = behind_an_erased_era();
    let (writer, unnamed) = (group.writer(1), Ballot::at(Era(REOPENED), group.now));
    assert!(!takes(&mut group, &writer, 0, unnamed));
    let named = ballot(&group, REOPENED);
    assert!(takes(&mut group, &writer, 0, named));
}

#[test]
fn no_merge_copies_an_erased_write() {
    let (mut group, erased) = behind_an_erased_era();
    sign_in(&mut group, FAST + 1);
    let counter = erased.write.1.header.ballot.counter;
    group.disks[3].plant(group.writer(1).sign(erased.write));
    group.restart(3);
    group.wipe(2);
    group.set_script(|_, _, _| MILLISECOND);
    for _ in 0..100 {
        group.run(SECOND / 10);
        assert_ne!(held(&group, 2, 1), Some(counter));
    }
}

/// The member keeps a charter that it replaces as a warrant, for those whom the new one disowns.
#[test]
fn an_erased_charter_lets_no_merge_copy_a_revoked_credentials_write() {
    let (mut group, erased) = behind_an_erased_era();
    sign_in(&mut group, FAST + 1);
    let (thief, at) = (thief(&group), Ballot::at(Era(FAST), group.now).after(Era(RESTORED)));
    group.disks[3].plant(thief.sign(item(id(1), at, "stolen")));
    group.restart(3);
    group.wipe(2);
    let credential = Request::Learn(Fact::Writer(thief.credential.into()));
    [credential, erased.charter].iter().for_each(|it| eras::tell(&mut group, 2..3, it));
    group.set_script(|_, _, _| MILLISECOND);
    for _ in 0..100 {
        group.run(SECOND / 10);
        assert_ne!(held(&group, 2, 1), Some(at.counter));
    }
}

#[test]
fn an_erased_charter_with_a_higher_era_lets_no_revoked_credential_in() {
    let (mut group, erased) = behind_an_erased_era();
    eras::tell(&mut group, 0..4, &erased.charter);
    (0..4).for_each(|member| group.restart(member));
    group.set_script(|_, _, _| MILLISECOND);
    group.run(5 * SECOND);
    let at = Ballot::at(Era(FAST), group.now).after(Era(RESTORED));
    for writer in [thief(&group), group.writer(1)] {
        assert!((0..4).all(|member| !takes(&mut group, &writer, member, at)));
    }
    sign_in(&mut group, FAST + 1);
    group.run(3 * SECOND);
    let at = Ballot::at(Era(FAST + 1), group.now).after(Era(RESTORED));
    let (writer, thief) = (group.writer(1), thief(&group));
    assert!(!takes(&mut group, &thief, 0, at) && takes(&mut group, &writer, 0, at));
}

/// That member has entered the erased era, and can't leave it. So the others must learn of that era too.
#[test]
fn a_member_that_hears_of_the_erased_charter_first_ends_with_the_same_certificates() {
    let (mut group, erased) = behind_an_erased_era();
    group.wipe(0);
    eras::tell(&mut group, 0..1, &erased.charter);
    group.set_script(|_, _, _| MILLISECOND);
    group.run(LONG_AGO);
    group.restart(0);
    assert!((0..4).all(|member| is_closed(&group, member)));
    sign_in(&mut group, FAST + 1);
    group.run(LONG_AGO);
    let writer = group.writer(1);
    let mut wired = Wired::join(group, &writer, 0);
    wired.up.speeds[3] = 0;
    assert_eq!(wired.perform(1, Operation::update(|_| None)), Some("saved".into()));
    assert!(wired.perform(1, Operation::update(|_| Some("updated".into()))).is_some());
}

#[test]
fn a_closed_namespace_serves_nobody_in_any_group_and_says_why() {
    for restored in [0, 1] {
        let mut group = Group::new();
        let (writer, at) = (group.writer(1), ballot(&group, 1));
        save_at(&mut group, 0..4, at, "saved");
        let restore = recovery(&group, restored, RESTORED);
        order(&mut group, &restore);
        (0..4).for_each(|member| group.restart(member));
        group.run(LONG_AGO);
        assert!((0..4).all(|member| is_closed(&group, member)));
        let mut wired = Wired::connect(group, &writer, 0);
        for operation in [Operation::Get, Operation::update(|_| Some("early".into()))] {
            wired.submit(1, operation);
            let cause: Cause = wired.finish(1).unwrap_err().cause;
            assert!(cause.to_string().contains("`quorate namespace reopen`"), "{cause}");
        }
        reopen(&mut wired.group, RESTORED);
        assert!((0..4).all(|member| !is_closed(&wired.group, member)));
        assert_eq!(wired.perform(1, Operation::Get), Some("saved".into()));
    }
}

#[test]
fn the_charter_that_ended_an_earlier_restore_reopens_no_later_one() {
    let mut group = Group::new();
    let earlier = reopening(&group, Charter::first(group.writer(1).namespace), RESTORED);
    close(&mut group, REOPENED + 1);
    eras::tell(&mut group, 0..4, &earlier);
    assert!((0..4).all(|member| is_closed(&group, member)));
}

/// The restore's own era is complete, so gets write nothing. The copies' charter let this writer sign.
#[test]
fn nothing_that_is_signed_for_an_era_in_which_the_namespace_was_closed_counts() {
    let mut group = Group::new();
    let at = ballot(&group, 1);
    save_at(&mut group, 0..4, at, "copied");
    close(&mut group, RESTORED);
    group.set_script(|_, _, _| MILLISECOND);
    eras::complete(&mut group, 0..4, RESTORED);
    group.set_script(|_, _, _| NEVER);
    let planted = item(id(1), Ballot::at(Era(RESTORED), group.now).after(Era(RESTORED)), "planted");
    reopen(&mut group, RESTORED);
    assert_eq!(update_beside(group, planted, REOPENED), Some("copied".into()));
}

#[test]
fn a_restore_by_an_earlier_release_needs_no_owner() {
    let mut group = Group::new();
    let (writer, restore) = (group.writer(1), old_recovery(&group, 0, RESTORED));
    order(&mut group, &restore);
    group.run(5 * SECOND);
    let at = ballot(&group, RESTORED);
    assert!(!is_closed(&group, 0) && takes(&mut group, &writer, 0, at));
}
