//! Revocations and rotations, against a liar and a careless owner.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use quorate_member::Machine;
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::era::{Charter, EraCertificate};
use quorate_protocol::incarnation::{Override, Remedy};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Denial, Reply, Request};

use super::{as_owner, denial, holds, put, revoke, rotate, writer};
use crate::eras::{self, bounds, revoke_for_good, second_era};
use crate::group::{Group, LONG_AGO, NEVER, OPERATOR, id, key};
use crate::passes::{page, write};
use crate::writes::{self, Writer};

const LIAR: usize = 3;

#[test]
fn a_liar_plants_no_write_of_a_revoked_writer() {
    let mut group = Group::new();
    group.set_script(|_, to, _| if to == LIAR { NEVER } else { MILLISECOND });
    let thief = writer(&group, 0);
    revoke_for_good(&mut group, 0..LIAR, &thief);
    assert!(matches!(put(&mut group, &thief, LIAR, (0, 1)), Reply::Voted(_)));
    group.run(2 * LONG_AGO);
    assert!((0..LIAR).all(|member| !holds(&group, member, 0)));
}

#[test]
fn a_rival_charter_makes_no_merge_pass_over_a_chosen_write() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let charter = second_era(&group, 0, &[writer.key.public()]);
    eras::tell(&mut group, 0..3, &charter);
    let item = writes::item(id(1), Ballot::at(Era(2), 10), "v");
    (0..3).for_each(|member| assert!(write(&mut group, &writer, member, item.clone())));
    let owner = as_owner(&mut group, 1);
    group.send(owner, second_era(&group, 1, &[]));
    group.run(2 * SECOND);

    group.wipe(0);
    group.run(3 * SECOND);
    assert!(group.is_voting(0) && holds(&group, 0, 1));
}

/// Members 1 and 2 and the liar save a write. Then the owner signs a rival charter that leaves its writer out,
/// and member 1 loses its disk. The liar has kept nothing.
fn copies_a_disowned_write(mut group: Group) {
    let writer = group.writer(1);
    let charter = second_era(&group, 0, &[writer.key.public()]);
    eras::tell(&mut group, 0..4, &charter);
    group.set_script(|_, _, _| NEVER);
    let item = writes::item(id(1), Ballot::at(Era(2), 10), "v");
    (1..3).for_each(|member| assert!(write(&mut group, &writer, member, item.clone())));
    let rival = second_era(&group, 1, &[]);
    eras::tell(&mut group, 0..3, &rival);
    group.wipe(1);
    group.set_script(|_, _, _| MILLISECOND);
    group.run(20 * SECOND);
    assert!(holds(&group, 1, 1), "it lacks the write");
    assert!(bounds(&mut group, 1).is_some(), "it does not vote");
}

#[test]
fn a_rival_charter_and_a_liar_make_no_merge_pass_over_a_saved_write() {
    copies_a_disowned_write(Group::new());
}

#[test]
fn in_a_change_a_rival_charter_and_a_liar_make_no_merge_pass_over_a_saved_write() {
    copies_a_disowned_write(crate::gains::copying());
}

/// Members 1 and 2 each take a write under another charter.
#[test]
fn rival_charters_of_one_edition_stop_no_merge() {
    for allowed in [0, 1] {
        let mut group = Group::new();
        let writers = [0, 1].map(|it| writer(&group, it));
        group.set_script(|_, _, _| NEVER);
        for (writer, member) in [(&writers[allowed], 1), (&writers[1 - allowed], 2)] {
            let charter = second_era(&group, 0, &[writer.key.public()]);
            eras::tell(&mut group, member..member + 1, &charter);
            let item = writes::item(id(1), Ballot::at(Era(2), member as u64), "v");
            assert!(write(&mut group, writer, member, item));
        }
        group.wipe(0);
        group.set_script(|_, _, _| MILLISECOND);
        group.run(10 * SECOND);
        assert!(bounds(&mut group, 0).is_some() && holds(&group, 0, 1));
    }
}

/// The liar shows a charter from before the revocation as a warrant for its thief.
#[test]
fn an_earlier_charter_warrants_no_write_of_a_later_era() {
    let mut group = Group::new();
    let thief = writer(&group, 0);
    let first = eras::rotation(&group, 2, &[thief.key.public()]);
    let EraCertificate::Charter(former) = eras::sign(&group, first.clone()) else { unreachable!() };
    // No such charter exists. It only makes an honest program hold what the liar would show.
    let pretext = eras::sign(&group, first.clone().revoke(Era(3), &[]).unwrap());
    let revoked = eras::sign(&group, first.revoke(Era(3), &[thief.key.public()]).unwrap());
    let warrant = Fact::Warrant(thief.credential.grant.clone().into(), former);
    group.set_script(move |from, to, reply| {
        match reply {
            Reply::Era(_) if from == LIAR => *reply = Reply::Pong,
            Reply::Facts { facts, .. } if from == LIAR => {
                facts.retain(|fact| fact.certificate().is_none());
                facts.push(warrant.clone());
            }
            _ => {}
        }
        if to == LIAR { NEVER } else { MILLISECOND }
    });
    eras::tell(&mut group, 0..LIAR, &Request::Era(revoked));
    eras::tell(&mut group, LIAR..4, &Request::Era(pretext));
    assert!(write(&mut group, &thief, LIAR, writes::item(id(1), Ballot::at(Era(3), 10), "v")));
    group.wipe(0);
    group.run(10 * SECOND);
    assert!(!holds(&group, 0, 1));
}

#[test]
fn a_voter_seldom_asks_for_facts_and_still_hears_of_a_revocation_at_once() {
    let (mut group, pages) = (Group::new(), Rc::new(Cell::new(0)));
    let counted = pages.clone();
    group.set_script(move |from, to, reply| {
        counted.update(|it| {
            it + usize::from(matches!((from, to, reply), (1, 0, Reply::Facts { .. })))
        });
        MILLISECOND
    });
    group.run(4 * SECOND);
    assert!(pages.get() <= 2, "{pages:?}");
    for serial in 0..3 {
        assert_eq!(revoke(&mut group, 1, serial..serial + 1), None);
        group.run(300 * MILLISECOND);
        assert_eq!(denial(&mut group, serial, 0), Some(Denial::Revoked));
    }
}

/// Member 0 misses a write, whose signer is then shut out. Members 2 and 3 lose their disks, and the group is
/// salvaged.
fn salvaged_after(shut_out: fn(&mut Group, &Writer)) -> Group {
    let mut group = Group::with(|tuning| tuning.limits.writers = 2);
    let signer = writer(&group, 0);
    group.set_script(|_, to, _| if to == 0 { NEVER } else { MILLISECOND });
    (1..4).for_each(|member| assert!(write(&mut group, &signer, member, crate::passes::put(1, 1))));
    shut_out(&mut group, &signer);
    (0..2).for_each(|member| group.reboot(member));
    (2..4).for_each(|member| group.wipe(member));
    group.set_script(|_, _, _| MILLISECOND);
    group.run(SECOND);
    for member in 0..4 {
        let ticket = group.replicas[member].status().wait.expect("too many are lost").ticket;
        let body = Override { node: group.node(member), ticket, remedy: Remedy::Salvage };
        let order = Signed::new(&group.map.cluster, &key(OPERATOR), body);
        let operator = group.call(member, key(OPERATOR).public(), None);
        group.send(operator, Request::Override { request: 1, order });
    }
    group.run(10 * SECOND);
    group
}

#[test]
fn a_salvage_keeps_the_last_copy_of_a_revoked_writers_write() {
    let mut group = salvaged_after(|group, signer| revoke_for_good(group, 1..4, signer));
    assert!((0..4).all(|member| holds(&group, member, 1) && bounds(&mut group, member).is_some()));
}

/// The rotation skips the key, and its end makes the members drop the signer's credential.
#[test]
fn a_salvage_passes_over_no_final_write_whose_credential_is_gone() {
    let mut group = salvaged_after(|group, _| {
        let begun = eras::rotation(group, 2, &[key(eras::OWNER).public()]);
        let finished = Charter { serial: 1, ..begun.clone().finish_rotation() };
        for charter in [begun, finished] {
            eras::tell(group, 1..4, &Request::Era(eras::sign(group, charter)));
            eras::complete(group, 1..4, 2);
        }
    });
    assert!(holds(&group, 1, 1));
    assert!((0..4).all(|member| holds(&group, member, 1) || bounds(&mut group, member).is_none()));
}

/// Member 0 has missed the write that encrypts the key again. The liar hides that write while the other two
/// are restored from before the rotation.
#[test]
fn a_liar_voids_no_key_while_its_group_is_restored_in_turn() {
    let mut group = Group::new();
    let kept = writer(&group, 0);
    let save = |group: &mut Group, members: Range<usize>, era| {
        let item = writes::item(id(0), Ballot::at(Era(era), group.now), "value");
        members.for_each(|member| assert!(write(group, &kept, member, item.clone())));
    };
    save(&mut group, 0..4, 1);
    let copies = [1, 2].map(|member| (member, group.disks[member].copy()));
    rotate(&mut group, 2, &[0]);
    group.set_script(|from, _, reply| {
        if let (LIAR, Some(page)) = (from, page(reply)) {
            (page.receipts, page.entries) = Default::default();
        }
        MILLISECOND
    });
    save(&mut group, 1..4, 2);
    for (member, copy) in copies {
        group.disks[member] = copy;
        group.reboot(member);
    }
    group.run(3 * SECOND);
    let states = [0, 1, 2].map(|member| (group.is_voting(member), holds(&group, member, 0)));
    assert_eq!(states, [(true, true); 3]);
}
