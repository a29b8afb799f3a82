//! The steps by which the first namespace's owner revokes a credential or rotates the data key.

use std::ops::Range;

use quorate_protocol::credential::Revocation;
use quorate_protocol::crypto::{PublicKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::formats::era::{Charter, EraCertificate};
use quorate_protocol::rules::eras::is_complete;
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::group::{Group, key};
use crate::writes::Writer;

/// The seed of the owner's key.
pub const OWNER: u8 = 101;

pub fn owner(group: &Group) -> Writer {
    group.writer(1).sibling(key(OWNER))
}

pub fn sign(group: &Group, charter: Charter) -> EraCertificate {
    let charter = Signed::new(&group.map.cluster, &key(OWNER), charter);
    EraCertificate::Charter(Box::new((group.writer(1).credential.admission, charter)))
}

/// The charter of a first rotation, which begins `era` and keeps only `members`.
pub fn rotation(group: &Group, era: u32, members: &[PublicKey]) -> Charter {
    let shares = members.iter().map(|&member| (member, "".into())).collect();
    Charter::first(group.writer(1).namespace).rotate(Era(era), shares).unwrap()
}

/// Offers a rotation that begins the second era.
pub fn second_era(group: &Group, serial: u64, members: &[PublicKey]) -> Request {
    Request::Era(sign(group, Charter { serial, ..rotation(group, 2, members) }))
}

/// Offers the revocation that ends a writer's sessions.
pub fn revoke(group: &Group, writer: &Writer) -> Request {
    let revocation = Revocation(writer.credential.holder());
    let revocation = Signed::new(&group.map.cluster, &key(OWNER), revocation);
    Request::Learn(Fact::Revoked(Box::new((writer.credential.admission.clone(), revocation))))
}

/// Sends `request` to `members`, as the owner.
pub fn tell(group: &mut Group, members: Range<usize>, request: &Request) {
    let callers = Vec::from_iter(members.map(|member| owner(group).connect(group, member)));
    callers.iter().for_each(|&caller| group.send(caller, request.clone()));
    group.run(5 * MILLISECOND);
    callers.into_iter().for_each(|caller| group.hang_up(caller));
}

/// A member's bounds, if it votes.
pub fn bounds(group: &mut Group, member: usize) -> Option<Bounds> {
    let caller = owner(group).connect(group, member);
    let replies = group.replies(caller);
    group.hang_up(caller);
    replies.iter().rev().find_map(|reply| match reply {
        Reply::Bounds(bounds) => Some(bounds.first()?.1),
        _ => None,
    })
}

/// Runs until `members` show that `era` is complete.
pub fn complete(group: &mut Group, members: Range<usize>, era: u32) {
    let (era, deadline) = (Era(era), group.now + 20 * SECOND);
    loop {
        let shown = members.clone().filter_map(|at| Some((at, era, bounds(group, at)?)));
        if is_complete(Faults(1), era, &Vec::from_iter(shown)) {
            return;
        }
        assert!(group.now < deadline, "the era never completed");
        group.run(SECOND / 10);
    }
}

/// Revokes a writer at `members`, and returns once the era that this begins is complete.
pub fn revoke_for_good(group: &mut Group, members: Range<usize>, writer: &Writer) {
    let charter = Charter::first(writer.namespace).revoke(Era(2), &[writer.key.public()]).unwrap();
    for request in [revoke(group, writer), Request::Era(sign(group, charter))] {
        tell(group, members.clone(), &request);
    }
    complete(group, members, 2);
}
