//! An audit convicts a replica only in the very incarnation in which it voted.

use quorate_protocol::audit::{Challenge, Finding, Testimony, weigh};
use quorate_protocol::certificate::{Certificate, Vote};
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::certificate::VoteSet;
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

/// Every member's vote for a write.
fn vote(group: &mut Group) -> Certificate {
    let (writer, item) = (group.writer(1), writes::item(id(0), writes::ballot(1), "value"));
    let callers = [0, 1, 2, 3].map(|member| writer.call(group, member));
    callers.iter().for_each(|&caller| group.send(caller, writer.write(item.clone())));
    group.run(100 * MILLISECOND);
    let (mut incarnations, mut votes) = (Vec::new(), Vec::new());
    for caller in callers {
        for reply in group.replies(caller) {
            match reply {
                Reply::Standing(it) => incarnations = it.numbers(group.map.layout.members(0)),
                Reply::Voted(voted) => {
                    let (node, incarnations) = (group.node(caller.0), incarnations.clone().into());
                    votes.push(Vote {
                        node,
                        incarnations,
                        path: voted.path,
                        signature: voted.signature,
                    });
                }
                _ => {}
            }
        }
    }
    let write = writer.sign(item);
    let votes = VoteSet { path: write.signed().proof.path, votes: votes.into() };
    Certificate::new(1, *write.key(), write.link().clone(), vec![votes])
}

fn testimony(group: &mut Group, certificate: &Certificate) -> Signed<Testimony> {
    let caller = group.writer(1).call(group, 0);
    let challenges =
        vec![Challenge::new(&certificate.key, certificate.all_votes().next().unwrap())];
    group.send(caller, Request::Audit { request: 1, challenges });
    group.run(100 * MILLISECOND);
    let Some(Reply::Audited { mut testimonies, .. }) = group.answers(caller).pop() else {
        panic!()
    };
    testimonies.pop().flatten().unwrap()
}

#[test]
fn a_restored_replica_that_repeats_its_incarnations_number_is_excused() {
    let (mut original, mut restored) = (rebooted(1), rebooted(2));
    let certificate = vote(&mut original);
    let honest = testimony(&mut restored, &certificate);
    assert_eq!(weigh(&original.map, &certificate, &honest, &[]), Finding::Excused);

    let kept = testimony(&mut original, &certificate);
    assert_eq!(weigh(&original.map, &certificate, &kept, &[]), Finding::Kept);
    let denial = Testimony { holds: Rank::ABSENT, ..kept.body };
    let denial = Signed::new(&original.map.cluster, &original.key(0), denial);
    assert_eq!(weigh(&original.map, &certificate, &denial, &[]), Finding::Perjured);
}
