//! Open proposals, against the room that namespaces and peers share.

use bytes::Bytes;
use quorate_protocol::batch::Hint;
use quorate_protocol::credential::Grant;
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::limits::Limits;
use quorate_protocol::proposal::{Ballot, Bid, Proposal, Reserve};
use quorate_protocol::record::{MAX_VALUE, Version};
use quorate_protocol::replica::{Machine, Tuning};
use quorate_protocol::rotation::REGISTER_ID;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Prepare, Refusal, Reply, Request, Want};

use crate::group::{Caller, Group, Writer, id, key};
use crate::writes;

const MIB: usize = 1 << 20;

fn limited(limits: Limits) -> Group {
    Group::tuned(Tuning { limits, ..Tuning::default() })
}

/// Whether a proposal of this length on an absent key is accepted.
fn accepts(
    group: &mut Group,
    (writer, caller): (&Writer, Caller),
    (key, length): (usize, usize),
    reserve: Option<Reserve>,
) -> bool {
    let Proposal { bid, version, ciphertext, .. } =
        writer.proposal(id(key), vec![0; length].into());
    let mut request = writer.write(writes::item(id(key), version, Some(bid), ciphertext));
    if let Request::Write { batch, .. } = &mut request {
        std::sync::Arc::make_mut(batch).hints.extend(reserve.map(|own| (0, Hint::Adopted(own))));
    }
    group.send(caller, request);
    let is_taken = |r: &Reply| matches!(r, Reply::Written { outbid, .. } if outbid.is_empty());
    group.replies(caller).iter().any(is_taken)
}

/// Has one member accept proposals on keys from `first` on, until it has no room.
fn fill(group: &mut Group, writer: &Writer, member: usize, first: usize, length: usize) {
    let caller = writer.call(group, member);
    let mut keys = first..;
    keys.find(|&key| !accepts(group, (writer, caller), (key, length), None));
}

fn open_bytes(group: &Group, member: usize, writer: &Writer) -> usize {
    let backlog = group.replicas[member].backlog(&writer.namespace);
    backlog.iter().find(|(name, _)| *name == "bytes of open proposals").unwrap().1
}

fn prepare(key: usize, time: u64) -> Request {
    let (ballot, want) = (Ballot { time, proposer: 0 }, Want::Fingerprint);
    let prepare = Prepare { id: id(key), ballot, want, turn: u32::MAX, pursuit: None };
    Request::Prepare { request: time, prepare }
}

#[test]
fn many_hoarding_namespaces_stay_within_the_total_and_leave_room_for_others() {
    let (open_proposal_bytes, total_proposal_bytes) = (MIB, 6 * MIB);
    let mut group =
        limited(Limits { open_proposal_bytes, total_proposal_bytes, ..Limits::default() });
    for namespace in 1..=40 {
        let hoarder = group.writer(namespace);
        fill(&mut group, &hoarder, 0, 0, 16 << 10);
    }
    assert!(group.disks[0].note_bytes() < total_proposal_bytes);
    let modest = group.writer(41);
    let caller = modest.call(&mut group, 0);
    assert!(accepts(&mut group, (&modest, caller), (0, 100), None));
}

#[test]
fn a_full_replica_refuses_a_new_update_at_its_prepare() {
    let mut group = limited(Limits { open_proposal_bytes: 1, ..Limits::default() });
    let writer = group.writer(1);
    fill(&mut group, &writer, 0, 0, 10);
    let caller = writer.call(&mut group, 0);
    group.send(caller, prepare(9, 5));
    group.send(caller, prepare(0, 6));
    let replies = group.replies(caller);
    assert!(replies.contains(&Reply::Refused { request: 5, why: Refusal::Unfinished }));
    // Whoever updates this key finishes its proposal, and so makes room.
    assert!(replies.iter().any(|reply| matches!(reply, Reply::Promised { request: 6, .. })));
}

/// The rest of an offer may turn out larger than its member thought, and differ between replicas.
#[test]
fn the_oldest_proposal_of_an_offer_has_a_place_whatever_fills_the_rest() {
    let mut group = limited(Limits { open_proposal_bytes: 1, ..Limits::default() });
    let writer = group.writer(1);
    fill(&mut group, &writer, 0, 0, 10);
    let caller = (&writer, writer.call(&mut group, 0));
    let [rest, oldest] =
        [false, true].map(|is_oldest| Reserve { member: group.node(1), is_oldest });
    assert!(accepts(&mut group, caller, (10, MIB / 2), Some(rest)));
    assert!(!accepts(&mut group, caller, (11, MIB / 2), Some(rest)));
    assert!(accepts(&mut group, caller, (12, MAX_VALUE), Some(oldest)));
    assert!(!accepts(&mut group, caller, (13, 10), Some(oldest)));

    let stranger = Reserve { member: quorate_protocol::map::NodeId(99), is_oldest: true };
    assert!(!accepts(&mut group, caller, (14, 10), Some(stranger)));
}

#[test]
fn a_crowd_on_one_key_keeps_nobody_from_another() {
    let mut group = limited(Limits { namespace_prepares: 3, ..Limits::default() });
    let writer = group.writer(1);
    let caller = writer.call(&mut group, 0);
    (1..=100).for_each(|time| group.send(caller, prepare(0, time)));
    assert!(
        group.replies(caller).contains(&Reply::Refused { request: 100, why: Refusal::Unfinished })
    );
    // The first gets its turn, and the others wait in order.
    (101..=110).for_each(|time| group.send(caller, prepare(1, time)));
    let replies = group.replies(caller);
    assert!(replies.iter().any(|reply| matches!(reply, Reply::Promised { request: 101, .. })));
    assert!(!replies.iter().any(|reply| matches!(reply, Reply::Refused { .. })));
}

/// The writer gives each member a different set, and all are rebuilt in turn.
#[test]
fn a_merge_takes_every_honest_proposal_and_leaves_room_for_other_namespaces() {
    let (open_proposal_bytes, total_proposal_bytes) = (20 * MIB, 60 * MIB);
    let mut group =
        limited(Limits { open_proposal_bytes, total_proposal_bytes, ..Limits::default() });
    let [hoarder, other] = [1, 2].map(|namespace| group.writer(namespace));
    (0..4).for_each(|member| fill(&mut group, &hoarder, member, 100 * member, MAX_VALUE));
    let all: usize = (0..4).map(|member| open_bytes(&group, member, &hoarder)).sum();
    group.reboot(0);
    group.run(2 * SECOND);
    // Member 0 now has every set, and is the first to answer.
    group.script = Box::new(|from, _, _| if from == 0 { 1 } else { 8 } * MILLISECOND);
    group.wipe(1);
    group.run(4 * SECOND);
    for member in [0, 1] {
        assert!(group.is_voting(member));
        assert_eq!(open_bytes(&group, member, &hoarder), all);
    }
    let caller = other.call(&mut group, 0);
    assert!(accepts(&mut group, (&other, caller), (0, MAX_VALUE), None));
}

/// Has member 0 answer every listing of member 3's with one more proposal that a writer has signed.
fn flood_a_merge(limits: Limits) -> (Group, Writer) {
    let mut group = limited(limits);
    let (writer, accomplice) = (group.writer(1), group.writer(1));
    // The merging replica learns the writer's credential with this proposal.
    fill(&mut group, &writer, 0, 0, 10);
    let (ciphertext, mut count) = (Bytes::from(vec![0; MAX_VALUE]), 0u128);
    group.script = Box::new(move |from, to, reply| {
        if let (0, 3, Reply::Facts { facts, more, .. }) = (from, to, reply) {
            count += 1;
            let id = quorate_protocol::record::Id((u128::MAX / 2 + count).to_be_bytes());
            facts.retain(|fact| !matches!(fact, Fact::Proposal(_)));
            facts.push(Fact::Proposal(Box::new(accomplice.proposal(id, ciphertext.clone()))));
            *more = true;
        }
        MILLISECOND
    });
    group.reboot(3);
    group.run(3 * SECOND);
    (group, writer)
}

#[test]
fn a_liar_with_a_writer_can_give_a_merge_only_so_many_proposals() {
    let (group, writer) = flood_a_merge(Limits { open_proposal_bytes: 1, ..Limits::default() });
    let taken = open_bytes(&group, 3, &writer);
    assert!((16 * MIB..24 * MIB).contains(&taken), "{taken} bytes");
    // What it did not take may have been chosen, so that peer does not count.
    assert!(!group.is_voting(3));
}

/// The liar fills member 3's limit twice, and is honest from then on. Member 1 then merges.
fn merge_from_an_overfilled_peer() -> (Group, Writer) {
    let (mut group, writer) = flood_a_merge(Limits { open_proposal_bytes: 1, ..Limits::default() });
    group.restart(3);
    group.run(3 * SECOND);
    group.script = Box::new(|_, _, _| MILLISECOND);
    group.restart(3);
    group.run(3 * SECOND);
    assert!(group.is_voting(3));

    group.reboot(1);
    group.run(20 * SECOND);
    (group, writer)
}

#[test]
#[should_panic(expected = "the merge waits")]
fn known_issue_a_merge_waits_on_an_honest_peer_that_a_liar_has_overfilled() {
    assert!(merge_from_an_overfilled_peer().0.is_voting(1), "the merge waits");
}

#[test]
fn restarts_end_a_merge_from_an_overfilled_peer_with_all_of_its_proposals() {
    let (mut group, writer) = merge_from_an_overfilled_peer();
    for _ in 0..2 {
        group.restart(1);
        group.run(3 * SECOND);
    }
    assert!(group.is_voting(1));
    assert_eq!(open_bytes(&group, 1, &writer), open_bytes(&group, 3, &writer));
}

#[test]
fn merges_stop_short_of_what_the_store_can_hold() {
    let (open_proposal_bytes, max_proposal_bytes) = (1, 8 * MIB);
    let limits = Limits { open_proposal_bytes, max_proposal_bytes, ..Limits::default() };
    let (group, writer) = flood_a_merge(limits);
    let taken = open_bytes(&group, 3, &writer);
    assert!((6 * MIB..9 * MIB).contains(&taken), "{taken} bytes");
}

#[test]
fn small_updates_go_on_while_the_backlog_from_before_a_restart_drains() {
    let mut group = limited(Limits { open_proposal_bytes: 4 * MIB, ..Limits::default() });
    let writer = group.writer(1);
    (0..4).for_each(|member| fill(&mut group, &writer, member, 100 * member, MAX_VALUE));
    group.reboot(0);
    group.run(SECOND);
    assert!(open_bytes(&group, 0, &writer) > 12 * MIB);
    let caller = writer.call(&mut group, 0);
    let accepts_above_the_floor = |&key: &usize| {
        let Proposal { mut bid, version, ciphertext, .. } =
            writer.proposal(id(key), vec![0; 100 << 10].into());
        bid.ballot = Ballot::highest_at(u64::MAX);
        group.send(caller, writer.write(writes::item(id(key), version, Some(bid), ciphertext)));
        let is_taken = |r: &Reply| matches!(r, Reply::Written { outbid, .. } if outbid.is_empty());
        group.replies(caller).iter().any(is_taken)
    };
    assert_eq!((1000..1100).filter(accepts_above_the_floor).count(), 10);
}

/// These limits have about the proportions of the real ones at f = 3: a merge can take what one
/// namespace left on each peer, and not what two did.
#[test]
fn an_owner_cannot_stop_a_merge_by_filling_its_register_too() {
    let limits =
        Limits { open_proposal_bytes: MIB, max_proposal_bytes: 5 * MIB, ..Limits::default() };
    let mut group = limited(limits);
    let (writer, mut owner) = (group.writer(1), group.writer(1));
    (owner.key, owner.namespace) = (key(101), writer.namespace.register());
    let (namespace, holder) = (owner.namespace, owner.key.public());
    let grant = Grant { namespace, holder, ..owner.credential.grant.body };
    owner.credential.grant = Signed::new(&group.map.cluster, &owner.key, grant);
    for member in 1..4 {
        fill(&mut group, &writer, member, 1000 * member, MIB / 32);
        let caller = owner.call(&mut group, member);
        for tag in 0..40 {
            let base = Version { generation: 1, counter: member as u64, tag, step: 0 };
            let bid = Some(Bid { base, ballot: Ballot { time: 1, proposer: 0 } });
            let (version, ciphertext) = (base.successor(1).unwrap(), vec![0; MIB / 32]);
            group.send(caller, owner.write(writes::item(REGISTER_ID, version, bid, ciphertext)));
            group.replies(caller);
        }
        assert!(open_bytes(&group, member, &owner) > 0);
    }
    group.wipe(0);
    group.run(10 * SECOND);
    assert!(group.is_voting(0));
}
