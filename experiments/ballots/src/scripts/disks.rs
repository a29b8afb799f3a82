//! Disks that are lost, old, restored or salvaged, and slots that move.

use super::{A, B, C, Script, assert_only_mutation_fails, ballot};
use crate::replica::{Disk, Request, Status};
use crate::signed::{ABSENT, Ballot, Id, Write};
use crate::tally::{Answer, Claim};
use crate::variant::Variant::*;
use crate::world::Asker;

/// The member accepts the write, loses its disk and merges without it. Returns the lost disk.
fn accept_and_lose(script: &mut Script, write: Id, at: usize, peers: &[usize]) -> Disk {
    script.send(Request::Accept(write), &[at]);
    let lost = script.0.replicas[at].disk;
    script.reboot(at, Disk::default());
    script.pass(at, peers, ABSENT);
    lost
}

fn accept_behind_a_prepare(script: &mut Script, write: Id) {
    script.send(Request::Prepare(ballot(5)), &[B, C]);
    assert!(script.could_be_parent(ABSENT, &[B, C]));
    script.send(Request::Accept(write), &[A]);
}

#[test]
fn an_old_disks_accept_counts_for_nothing() {
    assert_only_mutation_fails(OldDiskKeepsAccept, |mut script| {
        let write = script.sign(1);
        let old_disk = accept_and_lose(&mut script, write, B, &[A, C]);
        accept_behind_a_prepare(&mut script, write);
        script.reboot(B, old_disk);
        script.pass(B, &[A, C], write);
        script.read(&[A, B], write).is_decided(write, &script.0.cx)
    });
}

#[test]
fn accepts_on_disks_decide_only_if_their_incarnations_fit() {
    for mutation in [OldAcceptOfAnyIncarnation, OldAcceptKnewLater] {
        assert_only_mutation_fails(mutation, |mut script| {
            let write = script.sign(1);
            let old_disk = accept_and_lose(&mut script, write, B, &[A, C]);
            accept_behind_a_prepare(&mut script, write);
            script.reboot(B, old_disk);
            script.pass(B, &[A, B, C], write);
            script.0.replicas[B].disk.claim == Claim::Final
        });
    }
}

#[test]
fn a_vote_signs_the_incarnations_that_its_member_knows() {
    assert_only_mutation_fails(VotesOmitIncarnations, |mut script| {
        let write = script.sign(1);
        let old_disk = accept_and_lose(&mut script, write, C, &[A, B]);
        accept_and_lose(&mut script, write, B, &[A, C]);
        accept_behind_a_prepare(&mut script, write);
        script.reboot(C, old_disk);
        script.0.send_receipts(C, 100);
        script.0.replicas[C].disk.claim == Claim::Final
    });
}

#[test]
fn votes_of_two_groups_make_no_quorum() {
    assert_only_mutation_fails(ReceiptsMixGroups, |mut script| {
        let (write, new_owner) = (script.sign(1), script.0.cx.members() + A);
        script.send(Request::Accept(write), &[B, new_owner]);
        script.0.send_receipts(new_owner, 100);
        script.0.replicas[new_owner].disk.claim == Claim::Final
    });
}

#[test]
fn disks_that_are_lost_in_turn_hide_no_write() {
    assert_only_mutation_fails(NonVotersAnswerEarly, |mut script| {
        let saved = script.sign(1);
        script.send(Request::Accept(saved), &[A, B]);
        script.seal(&[A, B, C], 5);
        script.reboot(C, script.0.replicas[C].disk);
        for lost in [A, B] {
            script.reboot(lost, Disk::default());
            script.0.ask(Asker::Replica(lost), C);
            script.0.ask(Asker::Replica(C), lost);
            script.pass(lost, &[A, B, C], saved);
            assert_eq!(script.0.replicas[lost].status, Status::Voting);
        }
        script.pass(C, &[C], ABSENT);
        let Disk { top, watermark, .. } = script.0.replicas[C].disk;
        top == ABSENT && watermark > ballot(1)
    });
}

#[test]
fn erased_votes_decide_nothing_after_a_restore() {
    assert_only_mutation_fails(VotesOutliveRestore, |mut script| {
        let (erased, early_copy) = (script.sign(1), script.0.replicas[A].disk);
        script.send(Request::Accept(erased), &[A, B, C]);
        let world = &mut script.0;
        world.cx.restored_at = Ballot::start_of(2);
        for (at, copy) in [(A, early_copy), (B, world.replicas[B].disk), (C, early_copy)] {
            world.replicas[at].restore(copy, &world.cx);
        }
        assert!(script.read(&[A, C], ABSENT).is_decided(ABSENT, &script.0.cx));

        script.reboot(A, script.0.replicas[A].disk);
        script.pass(A, &[B, C], erased);
        script.0.send_receipts(A, 100);
        script.read(&[A, B], erased).is_decided(erased, &script.0.cx)
    });
}

#[test]
fn a_disk_that_missed_the_restore_hides_no_write() {
    assert_only_mutation_fails(LateDiskCountsAsCopy, |mut script| {
        let saved = script.sign(1);
        script.send(Request::Accept(saved), &[A, B]);
        let copies = [A, B, C].map(|at| (at, script.0.replicas[at].disk));
        let tombstone = script.0.cx.signed.sign(Write {
            ballot: ballot(2),
            discard_time: Some(0),
            ..Write::default()
        });
        script.send(Request::Accept(tombstone), &[A, B, C]);
        let horizon = script.advance(&[A, B, C], 5, tombstone);
        script.show(horizon, &[A]);
        let (late_disk, world) = (script.0.replicas[A].disk, &mut script.0);
        world.cx.restored_at = Ballot::start_of(2);
        copies.into_iter().for_each(|(at, copy)| world.replicas[at].restore(copy, &world.cx));

        script.reboot(A, late_disk);
        script.pass(A, &[B, C], saved);
        assert_eq!(script.0.replicas[A].status, Status::Voting);
        script.could_be_parent(ABSENT, &[A, C])
    });
}

#[test]
fn a_lost_disks_watermark_is_not_endorsed() {
    assert_only_mutation_fails(ClaimsOutliveDisk, |mut script| {
        script.seal(&[A, B, C], 5);
        for at in [A, B, C, A, B] {
            script.pass(at, &[A, B, C], ABSENT);
        }
        script.reboot(C, Disk { is_lost: true, ..Disk::default() });
        [A, B].into_iter().for_each(|peer| script.0.ask(Asker::Replica(C), peer));
        let (low_seal, world) = (Answer { seal: ballot(1), ..script.lie(ABSENT) }, &mut script.0);
        world.replicas[C].hear(low_seal, &world.cx);
        assert_eq!(world.end_pass(C, false), Some(ballot(1)));

        [A, B].into_iter().for_each(|at| world.endorse(at));
        world
            .certify(&[A, B], true)
            .is_some_and(|horizon| horizon.ballot > world.replicas[C].disk.watermark)
    });
}

fn is_last_copy_erased(mut script: Script) -> bool {
    let saved = script.sign(1);
    script.send(Request::Accept(saved), &[A, B]);
    script.reboot(B, Disk::default());
    (script.0.replicas[B].status, script.0.cx.is_overridden) = (Status::Voting, true);
    let horizon = script.advance(&[B, C], 5, ABSENT);
    script.show(horizon, &[B, C]);

    script.pass(A, &[B, C], ABSENT);
    script.reboot(A, script.0.replicas[A].disk);
    script.pass(A, &[B, C], ABSENT);
    assert_eq!(script.0.replicas[A].status, Status::Voting);
    script.0.replicas[A].disk.top != saved
        || !script.read(&[A, B, C], ABSENT).is_current(saved, &script.0.cx)
}

#[test]
fn a_last_copy_outlives_a_salvage() {
    assert_only_mutation_fails(EndorseAfterOverride, is_last_copy_erased);
    assert_only_mutation_fails(LowerAfterOverride, is_last_copy_erased);
}
