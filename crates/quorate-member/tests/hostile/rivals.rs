//! Writes that an honest replica holds, and its peers can't accept. And the register,
//! by which a careful owner signs no rival charters.

use quorate_protocol::credential::{Credential, Grant};
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::era::REGISTER_ID;
use quorate_protocol::record::Key;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Denial, Reply};

use crate::eras::second_era;
use crate::group::{Group, id, key};
use crate::passes::{put, write};
use crate::writes;
use crate::writes::Item;

/// Has member 1 take `item` under a charter that the others then see replaced, or never see.
fn rebuilds_in_spite_of(item: Item, serial: u64) {
    let mut group = Group::new();
    let tenant = group.writer(1);
    let callers = [0, 1, 2, 3].map(|member| tenant.call(&mut group, member));
    group.send(callers[1], second_era(&group, 0, &[tenant.key.public()]));
    group.run(5 * MILLISECOND);
    group.send(callers[1], tenant.ceiling(2, 3 * SECOND));
    group.send(callers[1], tenant.write(item));

    assert!(group.replies(callers[1]).iter().any(writes::is_vote));
    for member in [0, 2, 3] {
        group.send(callers[member], second_era(&group, serial, &[]));
    }
    group.run(5 * MILLISECOND);
    check_rebuilds(group);
}

/// A write of another namespace follows in member 1's feed. Each other member must get it when it is
/// rebuilt, and nobody may be blamed.
fn check_rebuilds(mut group: Group) {
    let neighbour = group.writer(2);
    (1..4).for_each(|member| assert!(write(&mut group, &neighbour, member, put(2, 1))));
    group.run(3 * SECOND);

    for member in [0, 2, 3] {
        assert_eq!(group.lies(), 0);
        group.wipe(member);
        group.run(3 * SECOND);
        let saved = Key { namespace: neighbour.namespace, id: id(2) };
        assert!(group.is_voting(member) && group.disks[member].top(&saved).is_some());
    }
}

#[test]
fn a_record_that_a_later_or_rival_charter_disowns_stops_no_rebuild() {
    for serial in [0, 1] {
        rebuilds_in_spite_of(writes::item(id(1), Ballot::at(Era(2), 2 * SECOND), "v"), serial);
    }
}

#[test]
fn a_record_whose_writers_credential_was_lost_stops_no_rebuild() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let (caller, ballot) = (writer.call(&mut group, 1), writes::ballot(1));
    group.send(caller, writer.write(writes::item(id(1), ballot, "v")));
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
    let caller = writer.connect(&mut group, 0);
    group.send(caller, writes::prepare(id(1), writes::ballot(1), 0));

    assert!(!group.replies(caller).iter().any(writes::is_promise));
    group.run(3 * SECOND);
    assert!(group.replies(caller).iter().any(writes::is_promise));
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
        let (caller, ballot) = (writer.call(&mut group, 0), writes::ballot(1));
        group.send(caller, writer.write(writes::item(id, ballot, "v")));
        group.answers(caller).pop().unwrap()
    };
    let (owner, other) = (101, 201);
    assert!(matches!(write(owner, REGISTER_ID), Reply::Voted(_)));
    assert_eq!(write(owner, id(1)), Reply::Denied(Denial::Violation));
    assert_eq!(write(other, REGISTER_ID), Reply::Denied(Denial::BadCredential));
}
