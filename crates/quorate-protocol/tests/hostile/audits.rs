//! An audit convicts a replica only in the very incarnation in which it voted.

use bytes::Bytes;
use quorate_protocol::audit::{Challenge, Finding, Testimony, weigh};
use quorate_protocol::batch::Batch;
use quorate_protocol::certificate::{Certificate, Vote};
use quorate_protocol::crypto::Signed;
use quorate_protocol::record::{Key, Stamp};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::group::{Group, id};
use crate::writes;

/// A group whose first member is in its second incarnation, with a nonce that depends on `delay`.
fn rebooted(delay: u64) -> Group {
    let mut group = Group::new();
    group.run(delay * MILLISECOND);
    group.reboot(0);
    group.run(2 * SECOND);
    group
}

/// The first member's vote for a write.
fn vote(group: &mut Group) -> Certificate {
    let (writer, ciphertext) = (group.writer(1), Bytes::from_static(b"value"));
    let version = writes::version(1);
    let (stamp, key) =
        (Stamp::of(version, &ciphertext), Key { namespace: writer.namespace, id: id(0) });
    let item = writes::record(key.id, version, ciphertext);
    let path = Batch::tree(key.namespace, std::slice::from_ref(&item), &[stamp]).path(0);
    let caller = writer.call(group, 0);
    group.send(caller, writer.write(item));
    group.run(100 * MILLISECOND);
    let (mut incarnations, mut votes) = (Vec::new(), Vec::new());
    for reply in group.replies(caller) {
        match reply {
            Reply::Standing(standing) => {
                incarnations = standing.numbers(group.map.layout.members(0))
            }
            Reply::Written { path, signature, .. } => {
                let incarnations = incarnations.clone().into();
                votes.push(Vote { node: group.node(0), incarnations, path, signature });
            }
            _ => {}
        }
    }
    Certificate { epoch: 1, key, stamp, path, votes: votes.into(), map: Default::default() }
}

fn testimony(group: &mut Group, certificate: &Certificate) -> Signed<Testimony> {
    let caller = group.writer(1).call(group, 0);
    let challenges = vec![Challenge::new(certificate, &certificate.votes[0])];
    group.send(caller, Request::Audit { request: 1, challenges });
    group.run(100 * MILLISECOND);
    let Some(Reply::Audited { mut testimonies, .. }) = group.replies(caller).pop() else {
        panic!()
    };
    testimonies.pop().flatten().unwrap()
}

#[test]
fn a_restored_replica_that_repeats_its_incarnations_number_is_excused() {
    let (mut original, mut restored) = (rebooted(1), rebooted(2));
    let certificate = vote(&mut original);
    let honest = testimony(&mut restored, &certificate);
    assert_eq!(weigh(&original.map, &certificate, &honest), Finding::Excused);

    let kept = testimony(&mut original, &certificate);
    assert_eq!(weigh(&original.map, &certificate, &kept), Finding::Kept);
    let denial = Testimony { holds: Stamp::ABSENT, ..kept.body };
    let denial = Signed::new(&original.map.cluster, &original.key(0), denial);
    assert_eq!(weigh(&original.map, &certificate, &denial), Finding::Perjured);
}
