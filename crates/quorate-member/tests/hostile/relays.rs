//! Ceilings that a client passes on from another group.

use quorate_protocol::crypto::{SecretKey, Signed};
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::Request;

use crate::eras::{bounds, revoke, tell};
use crate::group::{Group, key};
use crate::writes::Writer;

fn is_taken(group: &mut Group, writer: &Writer, signer: &SecretKey) -> bool {
    let (namespace, counter) = (group.writer(1).namespace, 77 * SECOND);
    let ceiling =
        Ceiling { namespace, signer: writer.key.public(), era: Era::FIRST, counter, clock: 0 };
    let signed = Signed::new(&group.map.cluster, signer, ceiling);
    tell(group, 0..1, &Request::Relay((writer.credential.clone(), signed).into()));
    group.run(SECOND);
    bounds(group, 0).unwrap().ceiling.counter == counter
}

#[test]
fn a_relayed_ceiling_counts_only_if_its_writer_could_bring_it() {
    let mut group = Group::new();
    let (writer, stranger) = (group.writer(1), group.writer(2));
    let thief = writer.sibling(key(77));
    let revocation = revoke(&group, &thief);
    tell(&mut group, 0..4, &revocation);
    assert!(!is_taken(&mut group, &thief, &thief.key));
    assert!(!is_taken(&mut group, &writer, &thief.key));
    assert!(!is_taken(&mut group, &stranger, &stranger.key));
    assert!(is_taken(&mut group, &writer, &writer.key));
}
