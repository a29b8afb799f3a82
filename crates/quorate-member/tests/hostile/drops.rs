//! Dead keys leave whole replicas, and what clients and liars can then make of that.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use quorate_engine::client::{Decision, Operation, Replacement, Write};
use quorate_member::{Machine, Origin, Tuning};
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::{Ceiling, State};
use quorate_protocol::formats::horizon::Certificates;
use quorate_protocol::incarnation::{Remedy, Verdict};
use quorate_protocol::map::NodeId;
use quorate_protocol::placement::{proceed, revise};
use quorate_protocol::status::{Cause, Need};
use quorate_protocol::storage::writes::{Change, Update};
use quorate_protocol::storage::{Commit, Storage};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::eras::{self, second_era};
use crate::group::{Group, LONG_AGO, NEVER, id, server};
use crate::passes::{held, write};
use crate::restores::end_wait;
use crate::wired::Wired;
use crate::{gains, writes};

const GRACE: Micros = 4 * SECOND;

fn tuning() -> Tuning {
    let mut tuning = Tuning::default();
    (tuning.passes.grace, tuning.passes.acceptor.minimum_lag) = (GRACE, SECOND);
    tuning
}

fn join(group: Group) -> Wired {
    let writer = group.writer(1);
    Wired::join(group, &writer, 0)
}

/// A write that may be dropped from `time`.
fn dying(time: Micros) -> Operation {
    let new = Replacement { discard_after: Some(time), ..Replacement::new("dead") };
    Write::new(move |_| Decision::Write(new.clone())).into()
}

/// A group in which key 1 has just been deleted.
fn deleted() -> Wired {
    let mut wired = join(Group::tuned(tuning()));
    wired.perform(1, dying(0));
    wired
}

fn holders(wired: &Wired) -> usize {
    (0..4).filter(|member| held(&wired.group, *member, 1).is_some()).count()
}

#[track_caller]
fn run_until_dropped(wired: &mut Wired) {
    let deadline = wired.group.now + 5 * GRACE;
    while holders(wired) > 0 {
        assert!(wired.group.now < deadline, "the key is never dropped");
        wired.run(SECOND / 10);
    }
}

fn rotate(group: &mut Group) {
    let charter = second_era(group, 0, &[group.writer(1).key.public()]);
    eras::tell(group, 0..4, &charter);
    eras::complete(group, 0..4, 2);
}

#[test]
fn an_era_drops_no_key_before_its_grace_is_over() {
    let mut wired = deleted();
    wired.run(GRACE);
    wired.perform(1, dying(0));
    let began = wired.group.now;
    rotate(&mut wired.group);
    wired.run(began + GRACE - wired.group.now);
    assert_eq!(holders(&wired), 4);
    run_until_dropped(&mut wired);
}

#[test]
fn the_first_put_of_a_key_learns_that_an_era_has_passed_it() {
    let mut wired = deleted();
    run_until_dropped(&mut wired);
    wired.is_lost = |_, request| matches!(request, Request::Write { .. });
    wired.submit(1, Operation::put("put".into()));
    wired.run(SECOND / 2);
    rotate(&mut wired.group);
    wired.is_lost = |_, _| false;
    wired.finish(1).unwrap();
    assert_eq!(wired.perform(1, Operation::Get), Some("put".into()));
}

#[test]
fn no_key_is_dropped_while_a_member_is_away() {
    let mut wired = join(Group::tuned(tuning()));
    wired.perform(1, Operation::put("old".into()));
    wired.group.set_script(|from, to, _| if from == 3 || to == 3 { NEVER } else { MILLISECOND });
    wired.is_lost = |member, _| member == 3;
    wired.perform(1, dying(0));
    wired.run(4 * GRACE);
    assert_eq!(holders(&wired), 4);
    wired.group.set_script(|_, _, _| MILLISECOND);
    wired.restart(3);
    run_until_dropped(&mut wired);
}

#[test]
fn a_liar_makes_discard_times_neither_finer_nor_coarser() {
    for lie in [0, u32::MAX] {
        let group = Group::tuned(tuning());
        let writer = group.writer(1);
        let mut wired = Wired::connect(group, &writer, 0);
        wired.tamper = Box::new(move |member, replies| {
            replies.retain(|_| member != 0);
            for reply in replies {
                if let (3, Reply::Standing(standing)) = (member, reply) {
                    Arc::make_mut(standing).grace = lie;
                }
            }
        });
        // Not every right clock has passed this deadline at the next multiple of the grace.
        wired.perform(1, dying(10 * GRACE - 1));
        let top = wired.group.disks[1].top(&writer.key_of(1)).unwrap();
        assert_eq!(top.header().discard.unwrap().time(), 11 * GRACE);
    }
}

/// Scylla's issue 6154: a write is held back until a rival's has been deleted and dropped, and all have restarted.
#[test]
fn a_write_that_was_held_back_does_not_return_after_a_drop() {
    let mut wired = join(Group::tuned(tuning()));
    let (writer, ballot) = (wired.group.writer(1), writes::ballot(wired.group.now - 1));
    let late = writes::item(id(1), ballot, "late");
    wired.perform(1, dying(0));
    run_until_dropped(&mut wired);
    wired.group.disks[3].plant(writer.sign(late.clone()));
    (0..4).for_each(|member| wired.restart(member));
    assert!(!(0..3).any(|member| write(&mut wired.group, &writer, member, late.clone())));
    wired.is_lost = |member, _| member == 0;
    assert_eq!(wired.perform(1, Operation::Get), None);
    wired.group.wipe(0);
    wired.run(LONG_AGO);
    assert!(wired.group.is_voting(0) && held(&wired.group, 0, 1).is_none());
}

/// A store may take long over an order, and would meanwhile drop the other group's deletes too.
#[test]
fn the_order_to_drop_is_withdrawn_before_another_groups_keys_are_copied() {
    let mut wired = join(gains::beside_another(tuning()));
    wired.perform(1, dying(0));
    run_until_dropped(&mut wired);
    gains::begin_copy(&mut wired.group);
    assert_eq!(wired.group.disks[0].last_order().below, Ballot::ZERO);
}

#[test]
fn status_names_a_liar_that_stops_drops_with_a_creeping_claim() {
    let (mut wired, mut counter) = (join(Group::tuned(tuning())), 0);
    let namespace = wired.group.writer(1).namespace;
    let mut last = None;
    wired.group.set_script(move |from, to, reply| {
        if let (3, 0, Reply::Pass { message, .. }) = (from, to, reply) {
            last = message
                .reports
                .iter()
                .find(|it| it.namespace == namespace)
                .cloned()
                .or(last.take());
            counter += 1;
            message.reports = last.clone().into_iter().collect();
            message
                .reports
                .iter_mut()
                .for_each(|it| it.stance.bounds.watermark = writes::ballot(counter));
        }
        MILLISECOND
    });
    wired.perform(1, dying(0));
    wired.run(2 * GRACE);
    let causes = wired.group.replicas[0].status().stuck.into_iter().map(|it| it.cause);
    assert_eq!(Vec::from_iter(causes), [Cause::Unclaimed(vec![wired.group.node(3)])]);
}

/// That writer's ceiling stays the highest, and so does the time in it.
#[test]
fn keys_are_dropped_after_a_writers_clock_was_once_ahead() {
    let mut wired = deleted();
    let writer = wired.group.writer(1);
    let Ballot { era, counter, .. } = writes::ballot(wired.group.now + 40 * SECOND);
    let (namespace, signer) = (writer.namespace, writer.key.public());
    let body = Ceiling { namespace, signer, era, counter, clock: 1000 * GRACE };
    let signed = Signed::new(&wired.group.map.cluster, &writer.key, body);
    for member in 0..4 {
        let caller = wired.group.call(member, signer, Some(writer.credential.clone()));
        wired.group.send(caller, Request::Ceiling(signed.clone().into()));
        wired.run(10 * MILLISECOND);
        wired.group.hang_up(caller);
    }
    wired.perform(1, dying(wired.group.now + GRACE));
    run_until_dropped(&mut wired);
}

/// Release 0.4.0 stored three certificates without their scopes, under another name.
#[test]
fn the_certificates_of_a_released_store_are_still_passed_on() {
    const HORIZON: u8 = 14;
    let mut wired = deleted();
    run_until_dropped(&mut wired);
    let (namespace, mut group) = (wired.group.writer(1).namespace, wired.group);
    group.set_script(|_, _, _| NEVER);
    group.run(SECOND);
    let decode = |(name, note): (Vec<u8>, Vec<u8>)| {
        let first = borsh::from_slice::<Certificates>(&note).ok()?.0.pop()?;
        name.ends_with(&namespace.0).then_some((name, first))
    };
    let (name, stored) = group.disks[0].notes().unwrap().into_iter().find_map(decode).unwrap();
    let old = borsh::to_vec(&[Some(&stored.endorsements), None, None]).unwrap();
    let notes = vec![([&[HORIZON], &name[1..]].concat(), Some(old)), (name, None)];
    group.disks[0].commit(&Commit { notes, ..Commit::default() });
    group.restart(0);
    let is_shown = Rc::new(Cell::new(false));
    let seen = is_shown.clone();
    group.set_script(move |from, to, reply| {
        let Reply::Pass { message, .. } = reply else { return MILLISECOND };
        let has_it = message.reports.iter().any(|it| it.evidence.certificates.0.contains(&stored));
        seen.set(seen.get() || from == 0 && has_it);
        if to == 0 { NEVER } else { MILLISECOND }
    });
    group.run(2 * SECOND);
    assert!(is_shown.get());
}

#[test]
fn a_horizons_certificate_is_still_on_disk_after_a_change_of_the_map() {
    let mut wired = deleted();
    run_until_dropped(&mut wired);
    let (namespace, mut group) = (wired.group.writer(1).namespace, wired.group);
    group.set_script(|_, _, _| NEVER);
    group.run(SECOND);
    let stored = |group: &Group| {
        let notes = group.disks[0].notes().unwrap().into_iter();
        let own = notes.filter(|(name, _)| name.ends_with(&namespace.0));
        Vec::from_iter(own.filter_map(|it| borsh::from_slice::<Certificates>(&it.1).ok()?.0.pop()))
    };
    let [certificate] = stored(&group).try_into().unwrap();
    let body = revise(&group.map, &Vec::from_iter((0..8).map(server))).unwrap().unwrap();
    gains::install(&mut group, body);
    let switch = proceed(&group.map).unwrap();
    gains::install(&mut group, switch);
    group.restart(0);
    // One set has the slots that stay, and another those that leave.
    assert!(stored(&group) == vec![certificate; 2], "{} are left", stored(&group).len());
}

/// Member 0 has an old copy, and the liar starts on one too. No disk has a byte from after those, so no evidence of
/// any kind could tell the two histories apart.
#[test]
fn a_salvage_with_no_honest_disk_from_after_a_delete_cannot_know_of_it() {
    for is_deleted in [false, true] {
        let mut wired = join(Group::tuned(tuning()));
        wired.perform(1, Operation::put("saved".into()));
        wired.run(SECOND);
        let [old, liars] = [0, 3].map(|member| wired.group.disks[member].copy());
        if is_deleted {
            wired.perform(1, dying(0));
            run_until_dropped(&mut wired);
        }
        let mut group = wired.group;
        group.restore(vec![old, Default::default(), Default::default(), liars], Origin::Own);
        group.run(LONG_AGO);
        assert!(!group.is_voting(1));
        (0..4).for_each(|member| end_wait(&mut group, member, Remedy::Salvage));
        group.run(LONG_AGO);
        assert_eq!(join(group).perform(1, Operation::Get), Some("saved".into()));
    }
}

/// Member 0 has an old copy of keys 1 and 2, and member 3 claims to be intact. Either key 1 was deleted and member 3 is
/// honest, or key 2 was, and member 3 has swapped the two on its disk. The salvage sees the same in both runs.
#[test]
fn a_salvage_waits_alike_for_a_dropped_key_and_for_a_last_copy_that_a_liar_hides() {
    let waits = [false, true].map(|lies| {
        let mut wired = join(Group::tuned(tuning()));
        [1, 2].into_iter().for_each(|key| _ = wired.perform(key, Operation::put("saved".into())));
        wired.run(SECOND);
        let old = wired.group.disks[0].copy();
        wired.perform(if lies { 2 } else { 1 }, dying(0));
        wired.run(5 * GRACE);
        let mut group = wired.group;
        let claimed = group.disks[3].copy();
        if lies {
            let [first, second] = [1, 2].map(|key| group.writer(1).key_of(key));
            let keys = vec![(first.id, Change::Top(None, State::Final))];
            let updates = vec![(first.namespace, Update { keys, dead: None })];
            claimed.commit(&Commit { updates, ..Commit::default() });
            claimed.plant(old.top(&second).unwrap());
        }
        group.restore(vec![old, Default::default(), Default::default(), claimed], Origin::Own);
        group.run(LONG_AGO);
        let stored = [0, 3].map(|member| [1, 2].map(|key| held(&group, member, key).is_some()));
        assert_eq!(stored, [[true, true], [false, true]]);
        (0..4).for_each(|member| end_wait(&mut group, member, Remedy::Salvage));
        group.run(LONG_AGO);
        let wait = |member: usize| group.replicas[member].status().wait.map(|it| it.need);
        let waits = [0, 1, 2].map(wait);

        let trusted = Vec::from_iter((!lies).then(|| group.node(3)));
        let remedy = Remedy::SalvageWith(Verdict { trusted, keeps_the_rest: lies });
        (0..4).for_each(|member| end_wait(&mut group, member, remedy.clone()));
        group.run(LONG_AGO);
        assert_eq!(join(group).perform(1, Operation::Get), lies.then(|| "saved".into()));
        waits
    });
    assert_eq!(waits[0], waits[1]);
    assert!(waits[0].iter().all(|it| *it == Some(Need::Verdict(vec![NodeId(3)]))), "{waits:?}");
}

/// The watermarks of f+1 holders would refute the witness, so the wait must hold those back. A reboot changes nothing.
#[test]
fn two_old_copies_do_not_outlast_the_word_of_a_member_that_has_dropped_their_key() {
    let mut wired = join(Group::tuned(tuning()));
    wired.perform(1, Operation::put("saved".into()));
    wired.run(SECOND);
    let [first, second] = [0, 1].map(|member| wired.group.disks[member].copy());
    wired.perform(1, dying(0));
    run_until_dropped(&mut wired);
    let (intact, mut group) = (wired.group.disks[3].copy(), wired.group);
    group.restore(vec![first, second, Default::default(), intact], Origin::Own);
    for _ in 0..2 {
        group.run(LONG_AGO);
        (0..4).for_each(|member| end_wait(&mut group, member, Remedy::Salvage));
        group.run(10 * GRACE);
        for member in 0..3 {
            assert_eq!(
                group.replicas[member].status().wait.unwrap().need,
                Need::Verdict(vec![NodeId(3)])
            );
        }
        (0..4).for_each(|member| group.reboot(member));
    }
    group.run(LONG_AGO);
    let verdict = Verdict { trusted: vec![NodeId(3)], keeps_the_rest: false };
    (0..4).for_each(|member| end_wait(&mut group, member, Remedy::SalvageWith(verdict.clone())));
    group.run(LONG_AGO);
    assert!((0..4).all(|member| held(&group, member, 1).is_none()));
    assert_eq!(join(group).perform(1, Operation::Get), None);
}

/// Member 0 has an old copy. Member 3 has dropped the key, and is down.
#[test]
fn a_salvage_waits_for_a_verdict_while_a_member_that_may_have_dropped_a_key_is_declared() {
    for declares_first in [true, false] {
        let mut wired = join(Group::tuned(tuning()));
        wired.perform(1, Operation::put("saved".into()));
        wired.run(SECOND);
        let old = wired.group.disks[0].copy();
        wired.perform(1, dying(0));
        run_until_dropped(&mut wired);
        let (intact, mut group) = (wired.group.disks[3].copy(), wired.group);
        group.set_script(|from, to, _| if from == 3 || to == 3 { NEVER } else { MILLISECOND });
        group.restore(vec![old, Default::default(), Default::default(), intact], Origin::Own);
        let mut remedies = [Remedy::Declare(vec![NodeId(3)]), Remedy::Salvage];
        remedies.rotate_left(usize::from(!declares_first));
        for remedy in remedies {
            group.run(LONG_AGO);
            (0..3).for_each(|member| end_wait(&mut group, member, remedy.clone()));
        }
        group.run(LONG_AGO);
        for member in 0..3 {
            let need = group.replicas[member].status().wait.map(|it| it.need);
            assert_eq!(need, Some(Need::Verdict(vec![NodeId(3)])));
        }
        assert!((1..3).all(|member| held(&group, member, 1).is_none()));
        let verdict = Verdict { trusted: Vec::new(), keeps_the_rest: true };
        (0..3)
            .for_each(|member| end_wait(&mut group, member, Remedy::SalvageWith(verdict.clone())));
        group.run(LONG_AGO);
        assert!((0..3).all(|member| group.is_voting(member) && held(&group, member, 1).is_some()));
    }
}
