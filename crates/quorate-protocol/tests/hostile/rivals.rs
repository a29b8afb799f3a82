//! Records and proposals that an honest replica holds, and its peers can't accept. And the register,
//! by which a careful owner signs no rival decrees.

use quorate_protocol::batch::Item;
use quorate_protocol::credential::{Credential, Grant};
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::proposal::{Ballot, Bid};
use quorate_protocol::record::{Key, Version};
use quorate_protocol::rotation::REGISTER_ID;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Denial, Reply, Want};

use crate::group::{Group, id, key};
use crate::rotations::decree;
use crate::writes;

/// Has member 1 take `item` under a decree that the others then see replaced, or never see.
fn rebuilds_in_spite_of(item: Item, serial: u32) {
    let mut group = Group::new();
    let tenant = group.writer(1);
    let callers = [0, 1, 2, 3].map(|member| tenant.call(&mut group, member));
    group.send(callers[1], decree(&group, &tenant, 0, &[tenant.key.public()]));
    group.run(5 * MILLISECOND);
    group.send(callers[1], tenant.ceiling(2, u64::MAX));
    group.send(callers[1], tenant.write(item));
    let is_taken =
        |reply: &Reply| matches!(reply, Reply::Written { outbid, .. } if outbid.is_empty());
    assert!(group.replies(callers[1]).iter().any(is_taken));
    for member in [0, 2, 3] {
        group.send(callers[member], decree(&group, &tenant, serial, &[]));
    }
    group.run(5 * MILLISECOND);
    check_rebuilds(group);
}

/// A write of another namespace follows in member 1's feed. Each other member must get it when it is
/// rebuilt, and nobody may be blamed.
fn check_rebuilds(mut group: Group) {
    let neighbour = group.writer(2);
    let version = writes::version(1);
    let caller = neighbour.call(&mut group, 1);
    group.send(caller, neighbour.write(writes::record(id(2), version, "v")));
    group.run(3 * SECOND);

    for member in [0, 2, 3] {
        assert_eq!(group.lies(), 0);
        group.wipe(member);
        group.run(3 * SECOND);
        let saved = Key { namespace: neighbour.namespace, id: id(2) };
        assert!(group.is_voting(member) && group.disks[member].record(&saved).unwrap().is_some());
    }
}

const BASE: Version = Version { generation: 2, counter: 1, tag: 0, step: 0 };

#[test]
fn a_record_that_a_later_or_rival_decree_disowns_stops_no_rebuild() {
    for serial in [0, 1] {
        rebuilds_in_spite_of(writes::record(id(1), BASE, "v"), serial);
    }
}

#[test]
fn a_proposal_that_a_later_or_rival_decree_disowns_stops_no_rebuild() {
    let bid = Some(Bid { base: BASE, ballot: Ballot { time: 2 * SECOND, proposer: 0 } });
    for serial in [0, 1] {
        let version = Version { step: 1, ..BASE };
        rebuilds_in_spite_of(writes::item(id(1), version, bid, "v"), serial);
    }
}

#[test]
fn a_record_whose_writers_credential_was_lost_stops_no_rebuild() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let (caller, version) = (writer.call(&mut group, 1), Version { generation: 1, ..BASE });
    group.send(caller, writer.write(writes::record(id(1), version, "v")));
    group.run(5 * MILLISECOND);
    group.disks[1].lose(&Fact::Writer(writer.credential.into()));
    group.reboot(1);
    group.run(SECOND);
    check_rebuilds(group);
}

/// So 2f+1 have it before the writer signs a record, and a damaged replica's merge brings it back.
#[test]
fn a_first_prepare_is_answered_only_once_the_credential_is_on_disk() {
    let mut group = Group::new();
    let writer = group.writer(1);
    // Its ceiling is on disk already, so only the credential can hold the promise back.
    writer.sibling(key(77)).call(&mut group, 0);
    group.run(SECOND);
    group.commit_time = SECOND;
    let caller = writer.call(&mut group, 0);
    group.send(caller, writes::prepare(1, id(1), Want::Fingerprint));
    let is_answer = |reply: &Reply| matches!(reply, Reply::Promised { .. });
    assert!(!group.replies(caller).iter().any(is_answer));
    group.run(3 * SECOND);
    assert!(group.replies(caller).iter().any(is_answer));
}

#[test]
fn only_the_owner_reaches_the_register_and_only_for_one_record() {
    let mut group = Group::new();
    let mut write = |holder, id| {
        let mut writer = group.writer(1);
        (writer.key, writer.namespace) = (key(holder), writer.namespace.register());
        let (namespace, holder) = (writer.namespace, writer.key.public());
        let grant = Grant { namespace, holder, ..writer.credential.grant.body };
        let grant = Signed::new(&group.map.cluster, &key(101), grant);
        writer.credential = Credential { grant, ..writer.credential };
        let (caller, version) = (writer.call(&mut group, 0), Version { generation: 1, ..BASE });
        group.send(caller, writer.write(writes::record(id, version, "v")));
        group.replies(caller).pop().unwrap()
    };
    let (owner, other) = (101, 201);
    assert!(matches!(write(owner, REGISTER_ID), Reply::Written { .. }));
    assert_eq!(write(owner, id(1)), Reply::Denied(Denial::Violation));
    assert_eq!(write(other, REGISTER_ID), Reply::Denied(Denial::BadCredential));
}
