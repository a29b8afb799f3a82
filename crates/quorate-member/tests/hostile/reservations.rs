//! The reservation of the next epoch, through merges.

use std::sync::Arc;

use quorate_member::Event;
use quorate_protocol::crypto::Signed;
use quorate_protocol::map::Draft;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::group::{Group, OPERATOR, key};

fn draft(group: &Group, provider: &str, signer: u8) -> Arc<Signed<Draft>> {
    let mut body = group.map.draft_next();
    body.nodes.values_mut().next().unwrap().provider = provider.into();
    Arc::new(Signed::new(&group.map.cluster, &key(signer), Draft(body)))
}

fn agrees(group: &mut Group, member: usize, draft: &Signed<Draft>, is_trial: bool) -> bool {
    let caller = group.call(member, key(OPERATOR).public(), None);
    let signature = (!is_trial).then_some(draft.signature);
    let draft = Box::new(draft.body.clone());
    group.send(caller, Request::Reserve { request: 1, draft, signature });
    group.run(SECOND);
    match group.replies(caller).into_iter().find(|reply| reply.request().is_some()) {
        Some(Reply::Done { .. }) => true,
        Some(Reply::Reserved { .. }) => false,
        other => panic!("{other:?}"),
    }
}

/// Members 0 to 2 have reserved the first draft, and nobody the second.
fn reserved() -> (Group, [Arc<Signed<Draft>>; 2]) {
    let mut group = Group::new();
    let drafts = ["first", "second"].map(|provider| draft(&group, provider, OPERATOR));
    assert!((0..3).all(|member| agrees(&mut group, member, &drafts[0], false)));
    (group, drafts)
}

/// Which of `drafts` a member agrees to, once it has merged and then restarted.
fn choices(group: &mut Group, member: usize, drafts: &[Arc<Signed<Draft>>; 2]) -> [bool; 2] {
    group.run(5 * SECOND);
    assert!(group.is_voting(member));
    group.restart(member);
    drafts.each_ref().map(|draft| agrees(group, member, draft, true))
}

#[test]
fn a_reservation_outlives_every_disk_that_took_it() {
    let (mut group, drafts) = reserved();
    for member in 0..3 {
        group.wipe(member);
        assert_eq!(choices(&mut group, member, &drafts), [true, false]);
    }
    assert_eq!(group.lies(), 0);
}

#[test]
fn a_disk_that_is_rolled_back_regains_a_reservation() {
    let mut group = Group::new();
    let drafts = ["first", "second"].map(|provider| draft(&group, provider, OPERATOR));
    let old = group.disks[0].copy();
    assert!((0..3).all(|member| agrees(&mut group, member, &drafts[0], false)));
    group.disks[0] = old;
    group.reboot(0);
    assert_eq!(choices(&mut group, 0, &drafts), [true, false]);
}

#[test]
fn a_draft_that_lost_does_not_displace_one_that_may_be_signed() {
    let (mut group, drafts) = reserved();
    group.wipe(0);
    group.run(MILLISECOND);
    group.tell(0, Event::PeerReply(group.node(3), Reply::Draft(drafts[1].clone())));
    assert_eq!(choices(&mut group, 0, &drafts), [false, false]);
}

#[test]
fn a_liar_plants_no_forged_draft_and_none_on_a_voter() {
    let (mut group, drafts) = reserved();
    group.tell(1, Event::PeerReply(group.node(3), Reply::Draft(drafts[1].clone())));
    assert_eq!(choices(&mut group, 1, &drafts), [true, false]);

    group.wipe(0);
    group.run(MILLISECOND);
    group.tell(0, Event::PeerReply(group.node(3), Reply::Draft(draft(&group, "second", 3))));
    assert_eq!(group.lies(), 1);
    assert_eq!(choices(&mut group, 0, &drafts), [true, false]);
}

#[test]
fn a_draft_that_is_signed_past_a_reservation_is_kept_beside_it() {
    let (mut group, drafts) = reserved();
    assert!(!agrees(&mut group, 0, &drafts[1], true));
    assert_eq!(choices(&mut group, 0, &drafts), [true, false]);
    assert!(!agrees(&mut group, 0, &drafts[1], false));
    assert_eq!(choices(&mut group, 0, &drafts), [false, false]);
}

#[test]
fn a_draft_that_the_operator_did_not_sign_reserves_nothing() {
    let mut group = Group::new();
    let forged = draft(&group, "forged", 3);
    let caller = group.call(0, key(3).public(), None);
    let (draft_body, signature) = (Box::new(forged.body.clone()), Some(forged.signature));
    group.send(caller, Request::Reserve { request: 1, draft: draft_body, signature });
    group.run(SECOND);
    let genuine = draft(&group, "first", OPERATOR);
    assert!(agrees(&mut group, 0, &genuine, true));
}
