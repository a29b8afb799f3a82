//! A group that gains the slots of another, whose servers the tests play.

use std::cell::Cell;
use std::rc::Rc;

use quorate_protocol::batch::Item;
use quorate_protocol::crypto::Signed;
use quorate_protocol::incarnation::{Incarnation, Standing};
use quorate_protocol::map::{Map, MapBody, NodeId, slot};
use quorate_protocol::placement::{proceed, revise};
use quorate_protocol::proposal::{Ballot, Bid};
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace, Version};
use quorate_protocol::replica::{Event, Machine, Tuning};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Cursor, Page, Reply, Request};

use crate::group::{Group, OPERATOR, id, key, server};
use crate::passes::{NEVER, put, write};

const GAINED: Id = Id([u8::MAX; 16]);

fn install(group: &mut Group, body: MapBody) {
    group.map = Map::sign(body, &key(OPERATOR)).unwrap();
    for member in 0..4 {
        let operator = group.call(member, key(OPERATOR).public(), None);
        group.send(operator, Request::Map(group.map.signed().clone()));
    }
    group.run(SECOND);
}

/// The group, while it copies the one slot of a group that is being removed.
fn copying() -> Group {
    let mut group = Group::in_map(Tuning::default(), |body| {
        body.nodes.extend((4..8).map(|i| (NodeId(i.into()), server(i))));
        body.layout.groups.insert(1, (4..8).map(NodeId).collect());
        body.layout.slots[slot(&GAINED)] = 1;
        (body.next_node, body.next_group) = (8, 2);
    });
    let body = revise(&group.map, &[0, 1, 2, 3].map(server)).unwrap().unwrap();
    install(&mut group, body);
    group
}

#[test]
fn a_rebooted_member_votes_before_it_fetches_what_its_peers_have_copied() {
    let mut group = copying();
    let key = Key { namespace: group.writer(1).namespace, id: GAINED };
    // Member 3 misses the records of each feed, in whose place the pages list that key.
    group.script = Box::new(|_, to, _| if to == 3 { NEVER } else { MILLISECOND });
    for counter in 1..3 {
        let writer = group.writer(counter);
        (0..3).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    }
    let fetches = Rc::new(Cell::new(0));
    let count = fetches.clone();
    group.script = Box::new(move |_, to, reply| match reply {
        Reply::Page { page, .. } if to == 3 && !page.keys.is_empty() => {
            (page.keys, page.fingerprints) = (vec![key], vec![Fingerprint([1; 24])]);
            MILLISECOND
        }
        Reply::Fetched { .. } if to == 3 => {
            count.update(|count| count + 1);
            NEVER
        }
        _ => MILLISECOND,
    });
    group.reboot(3);
    group.run(SECOND / 2);
    assert!(group.is_voting(3));
    group.run(SECOND);
    assert!(fetches.get() > 0, "it did not go back for the key");
}

#[test]
fn a_long_recall_does_not_hold_up_the_keys_that_move() {
    let mut group = copying();
    let body = proceed(&group.map).unwrap();
    install(&mut group, body);
    for node in (4..8).map(NodeId) {
        let body = Incarnation { node, number: 1, nonce: 0 };
        let incarnations = vec![Signed::new(&group.map.cluster, &key(node.0 as u8), body)];
        let standing = Standing { incarnations, ..group.replicas[0].status().standing };
        group.tell(3, Event::PeerConnected(node));
        group.tell(3, Event::PeerReply(node, Reply::Standing(standing.into())));
    }
    let (writer, mut serial) = (group.writer(1), 0);
    for _ in 0..40 {
        group.run(50 * MILLISECOND);
        for (_, node, request) in std::mem::take(&mut group.outgoing) {
            let reply = match request {
                Request::Facts { request, .. } => {
                    Reply::Facts { request, facts: Vec::new(), more: false }
                }
                Request::Superseded { request, .. } => {
                    serial += 1;
                    let proposals = vec![writer.proposal(id(serial), "value".into())];
                    Reply::Superseded { request, proposals, gaps: None }
                }
                Request::Pull { request, .. } => {
                    let (keys, fingerprints, next) = (Vec::new(), Vec::new(), Cursor::default());
                    let page = Page { keys, fingerprints, next, remaining: 0, facts: next };
                    Reply::Page { request, page: page.into() }
                }
                _ => continue,
            };
            group.tell(3, Event::PeerReply(node, reply));
        }
    }
    assert!(serial > 0 && !group.replicas[3].status().standing.adopting);
}

/// Has member 0 accept and supersede so many hundred proposals of a namespace.
fn supersede(group: &mut Group, namespace: u8, hundreds: usize) {
    let writer = group.writer(namespace);
    let caller = writer.call(group, 0);
    let bid = Some(Bid { base: Version::ABSENT, ballot: Ballot { time: 9 * SECOND, proposer: 0 } });
    let version = Version::ABSENT.successor(1).unwrap();
    for keys in (0..hundreds).map(|hundred| 100 * hundred..100 * (hundred + 1)) {
        let accepts = keys.clone().map(|key| Item { bid, version, ..put(key, 0) });
        group.send(caller, writer.write_all(accepts.collect()));
        group.run(5 * MILLISECOND);
        group.send(caller, writer.write_all(keys.map(|key| put(key, 1)).collect()));
        group.run(5 * MILLISECOND);
    }
}

/// The length and the gaps of the first page that member 0 gives.
fn recall(group: &mut Group) -> (usize, Option<Vec<Namespace>>) {
    let peer = group.call(0, group.key(1).public(), None);
    group.send(peer, Request::Superseded { request: 1, since: 0, after: None });
    let Some(Reply::Superseded { proposals, gaps, .. }) = group.replies(peer).pop() else {
        panic!("no page");
    };
    (proposals.len(), gaps)
}

#[test]
fn a_peer_is_given_long_pages_of_superseded_proposals() {
    let mut group = Group::new();
    supersede(&mut group, 1, 4);
    assert_eq!(recall(&mut group), (400, Some(Vec::new())));
}

#[test]
fn a_namespace_with_too_many_proposals_to_recall_is_a_gap_and_costs_no_other_its_recall() {
    let mut group = Group::new();
    group.script = Box::new(|_, _, _| NEVER);
    supersede(&mut group, 1, 100);
    supersede(&mut group, 2, 1);
    assert_eq!(recall(&mut group), (100, Some(vec![group.writer(1).namespace])));
}
