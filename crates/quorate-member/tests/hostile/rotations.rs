//! The era that a rotation of the data key begins, against missed writes, old ceilings and floods.

use quorate_engine::client::Operation;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::era::EraCertificate;
use quorate_protocol::formats::messages::Verdict;
use quorate_protocol::map::SlotSet;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::clients::RUBBISH;
use crate::eras::{self, OWNER, rotation, second_era};
use crate::group::{Group, LONG_AGO, NEVER, id, key};
use crate::passes::{held, put, without_repair, write};
use crate::wired::Wired;
use crate::writes::{self, Writer};

/// Begins the second era at every member. It keeps the owner and the namespace's writer.
fn rotate(group: &mut Group) {
    let charter = second_era(group, 0, &[group.writer(1).key.public(), key(OWNER).public()]);
    eras::tell(group, 0..4, &charter);
}

#[test]
fn a_member_that_missed_a_write_of_the_last_era_gets_it() {
    for reboots in [false, true] {
        let mut group = Group::new();
        let writer = group.writer(1);
        group.set_script(|_, to, _| if to == 0 { NEVER } else { MILLISECOND });
        (1..4).for_each(|member| assert!(write(&mut group, &writer, member, put(1, 1))));
        rotate(&mut group);
        assert!(!write(&mut group, &writer, 0, put(1, 1)), "it votes in the last era");
        if reboots {
            group.reboot(0);
        }
        group.set_script(|_, _, _| MILLISECOND);
        group.run(10 * SECOND);
        assert!(group.is_voting(0) && held(&group, 0, 1) == Some(1));
    }
}

/// A counter above the time at which these tests rotate. An era's counters may begin at that time.
const LATER: Micros = 20 * SECOND;

/// Prepares a key in an era and under a ceiling, both of which count from [`LATER`]. Returns member 0's last
/// verdict, if it gives one.
fn prepare(
    group: &mut Group,
    writer: &Writer,
    (era, ceiling): (u32, Micros),
    counter: Micros,
) -> Option<Verdict> {
    let (caller, ballot) = (writer.connect(group, 0), Ballot::at(Era(era), LATER + counter));
    group.send(caller, writer.ceiling(era, LATER + ceiling));
    group.send(caller, writes::prepare(id(1), ballot, 0));
    Some(writes::verdict(&group.answers(caller).pop().unwrap())?.1)
}

#[test]
fn a_members_ceiling_from_a_closed_era_never_counts_again() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let last = prepare(&mut group, &writer, (1, Micros::MAX - LATER), Micros::MAX - LATER - 1);
    assert_eq!(last, Some(Verdict::Promised));

    rotate(&mut group);
    for member in 0..4 {
        let caller = writer.connect(&mut group, member);
        group.send(caller, writer.ceiling(1, Micros::MAX));
    }
    assert_eq!(prepare(&mut group, &writer, (2, 11), 10), Some(Verdict::Promised));

    group.reboot(0);
    group.run(10 * SECOND);
    assert_eq!(prepare(&mut group, &writer, (2, 20), 10), Some(Verdict::Preempted));
    assert_eq!(prepare(&mut group, &writer, (2, 20), 11), Some(Verdict::Promised));
}

/// A thief has signed the highest ceiling of each era, and a liar shows one to a merge after the rotation.
#[test]
fn a_replayed_ceiling_blocks_no_update() {
    for era in 1..=3 {
        let mut group = Group::new();
        let (writer, thief) = (group.writer(1), group.writer(1).sibling(key(77)));
        assert!(write(&mut group, &thief, 3, put(0, 1)));
        rotate(&mut group);
        let highest = thief.signed_ceiling(era, Micros::MAX);
        group.set_script(move |from, _, reply| {
            if let (3, Reply::Pass { message, .. }) = (from, reply) {
                message
                    .reports
                    .iter_mut()
                    .for_each(|it| it.evidence.ceiling = Some(highest.clone()));
            }
            MILLISECOND
        });
        group.wipe(0);
        group.run(3 * SECOND);
        assert_eq!(prepare(&mut group, &writer, (2, 20), 10), Some(Verdict::Promised));
    }
}

#[test]
fn a_writer_that_was_left_behind_gets_no_promise() {
    let mut group = Group::new();
    let (writer, thief) = (group.writer(1), group.writer(1).sibling(key(77)));
    rotate(&mut group);
    assert_eq!(prepare(&mut group, &writer, (2, 20), 10), Some(Verdict::Promised));
    assert_eq!(prepare(&mut group, &thief, (2, 20), 19), None);
}

/// A restart refuses every ballot below the ceiling, so the highest would block the era for good.
#[test]
fn a_writer_that_was_left_behind_raises_no_ceiling() {
    let mut group = Group::new();
    let (writer, thief) = (group.writer(1), group.writer(1).sibling(key(77)));
    rotate(&mut group);
    assert_eq!(prepare(&mut group, &thief, (2, Micros::MAX - LATER), 19), None);
    group.run(SECOND);
    group.restart(0);
    group.run(SECOND);
    assert_eq!(prepare(&mut group, &writer, (2, 20), 10), Some(Verdict::Promised));
}

#[test]
fn a_ceiling_is_a_minimum_after_a_merge_until_the_next_rotation() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let caller = writer.connect(&mut group, 1);
    group.send(caller, writer.ceiling(1, LATER + 50));
    group.run(5 * MILLISECOND);
    group.wipe(0);
    group.run_until(10 * SECOND, |group| group.is_voting(0));
    assert_eq!(prepare(&mut group, &writer, (1, 20), 10), Some(Verdict::Preempted));
    rotate(&mut group);
    assert_eq!(prepare(&mut group, &writer, (2, 20), 10), Some(Verdict::Promised));
}

/// Replies are built before the network can push back, and a namespace may have thousands of sessions.
#[test]
fn a_burst_of_charters_sends_each_session_few_replies() {
    let mut group = Group::new();
    let [listener, owner] = [group.writer(1), eras::owner(&group)].map(|it| it.call(&mut group, 0));
    group.replies(listener);
    (0..500).for_each(|serial| group.send(owner, second_era(&group, serial, &[])));
    let heard = group.replies(listener);
    assert!(heard.len() <= 6, "{} replies", heard.len());
    let is_last = |it: &Reply| matches!(it, Reply::Era(EraCertificate::Charter(it)) if it.1.body.serial == 499);
    assert!(heard.iter().any(is_last));
}

/// A finished rotation forgets whom it left out, and a restore can bring that writer's writes back.
#[test]
fn a_merge_takes_a_restored_write_whose_writer_is_no_longer_listed() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.set_script(|_, _, _| NEVER);
    let earlier = second_era(&group, 0, &[writer.key.public()]);
    let later = Request::Era(eras::sign(&group, rotation(&group, 4, &[]).finish_rotation()));
    eras::tell(&mut group, 1..4, &earlier);
    eras::tell(&mut group, 0..1, &later);
    let item = writes::item(id(1), Ballot::at(Era(2), 1), "old");
    (1..4).for_each(|member| assert!(write(&mut group, &writer, member, item.clone())));

    group.reboot(0);
    group.set_script(|_, _, _| MILLISECOND);
    group.run_until(10 * SECOND, |group| group.is_voting(0));
    assert_eq!(held(&group, 0, 1), Some(1));
}

#[test]
fn a_rotation_lists_a_key_whose_write_is_not_decided() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.set_script(|_, _, _| NEVER);
    rotate(&mut group);
    assert!(write(&mut group, &writer, 0, writes::item(id(1), Ballot::at(Era(2), 1), "old")));

    let caller = eras::owner(&group).connect(&mut group, 0);
    let (slots, cursor) = (SlotSet::from_fn(|_| true), Default::default());
    group.send(
        caller,
        Request::List {
            request: 9,
            slots,
            cursor,
            with_fingerprints: false,
            since: Default::default(),
        },
    );
    let listed = group.answers(caller).pop();
    assert!(matches!(&listed, Some(Reply::Listed { ids, .. }) if ids[..] == [id(1)]), "{listed:?}");
}

/// Rotates, and runs the owner's client until the era is complete.
fn complete_without_member_3(mut group: Group) -> Wired {
    let owner = eras::owner(&group);
    rotate(&mut group);
    let mut wired = Wired::join(group, &owner, 0);
    wired.is_lost = |member, _| member == 3;
    wired.group.set_script(|from, to, _| if from == 3 || to == 3 { NEVER } else { MILLISECOND });
    wired.run(LONG_AGO);
    eras::complete(&mut wired.group, 0..3, 2);
    wired
}

/// Two members hold each write, and have room for no other. Member 3 is silent, so either may be chosen.
#[test]
fn an_era_completes_while_undecided_writes_fill_the_room() {
    let mut group = Group::with(|it| it.passes.acceptor.open_writes = 1);
    let writer = group.writer(1);
    group.set_script(|_, _, _| NEVER);
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(1 + member / 2, 1))));
    let mut wired = complete_without_member_3(group);
    (1..3).for_each(|key| assert_eq!(wired.perform(key, Operation::Get), Some("value".into())));
}

/// If the owner's client passed over it, the era would never complete.
#[test]
fn the_owner_saves_a_write_that_does_not_decrypt() {
    let (mut group, writer) = without_repair();
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(1, 5))));
    assert!(write(&mut group, &writer, 0, writes::item(id(1), writes::ballot(6), RUBBISH)));
    let wired = complete_without_member_3(group);
    assert!((0..3).all(|member| held(&wired.group, member, 1) == Some(6)));
}

/// The put is signed, and reaches nobody until the next era is complete.
#[test]
fn a_put_that_a_rotation_has_passed_succeeds_only_if_it_is_stored() {
    for (timeout, is_new) in [SECOND, 100 * SECOND].map(|it| [(it, false), (it, true)]).concat() {
        let mut wired = Wired::new();
        let old = (!is_new).then(|| b"old".to_vec());
        old.iter().for_each(|old| _ = wired.perform(1, Operation::put(old.clone())));
        wired.is_lost = |_, request| matches!(request, Request::Write { .. });
        let now = wired.group.clock();
        wired.client.submit(now, 1, id(1), Operation::put("put".into()), now.steady + timeout);
        wired.run(2 * SECOND);
        let stranded = wired.last_lost.take().unwrap();
        rotate(&mut wired.group);
        eras::complete(&mut wired.group, 0..4, 2);

        wired.is_lost = |_, _| false;
        wired.callers.iter().for_each(|&caller| wired.group.send(caller, stranded.clone()));
        let result = wired.finish(1);
        assert_eq!(result.is_ok(), timeout > SECOND);
        assert!(result.as_ref().err().is_none_or(|failure| failure.outcome_unknown));
        assert_eq!(wired.perform(1, Operation::Get), result.map_or(old, |_| Some("put".into())));
    }
}
