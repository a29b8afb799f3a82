//! Credentials and incarnations that must stop counting at once.

use std::cell::Cell;
use std::rc::Rc;

use quorate_member::Machine;
use quorate_protocol::credential::Grant;
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::incarnation::{Condition, Incarnation};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Denial, Reply, Request};

use crate::eras::{revoke, second_era};
use crate::group::{Group, NEVER, OPERATOR, key};
use crate::passes::{held, put};

#[test]
fn an_open_session_writes_nothing_once_its_credential_has_expired() {
    let mut group = Group::new();
    let mut writer = group.writer(1);
    let expires = Some(group.now + 100 * MILLISECOND);
    let grant = Grant { expires, ..writer.credential.grant.body };
    writer.credential.grant = Signed::new(&group.map.cluster, &key(101), grant);
    let caller = writer.call(&mut group, 0);
    group.send(caller, writer.write(put(0, 1)));
    group.run(101 * MILLISECOND);
    group.send(caller, writer.write(put(0, 2)));
    assert_eq!(group.answers(caller).last(), Some(&Reply::Denied(Denial::Expired)));
    assert_eq!(held(&group, 0, 0), Some(1));
}

/// A restricted namespace keeps only the revocations of its charter's members.
#[test]
fn a_peer_is_sent_the_charter_before_a_revocation() {
    let mut group = Group::new();
    let (writer, revocations) = (group.writer(1), Rc::new(Cell::new(0)));
    let (counted, mut has_charter) = (revocations.clone(), false);
    group.set_script(move |from, to, reply| {
        match (from, to, reply) {
            (0, 3, Reply::Era(_)) => has_charter = true,
            (0, 3, Reply::Facts { facts, .. }) => {
                let count = facts.iter().filter(|fact| matches!(fact, Fact::Revoked(_))).count();
                assert!(count == 0 || has_charter);
                counted.update(|sum| sum + count);
            }
            _ => {}
        }
        MILLISECOND
    });
    let operator = group.call(0, key(OPERATOR).public(), None);
    group.send(operator, second_era(&group, 0, &[writer.key.public()]));
    group.send(operator, revoke(&group, &writer));
    group.run(2 * SECOND);
    assert!(revocations.get() > 0);
}

/// One nonce of 0.1.0 in 256 begins as a provisional one does.
#[test]
fn a_later_incarnation_that_may_have_voted_bars_a_vouch_and_only_a_sure_one_convicts() {
    let (random, ordinary) = (0xff2b_f2ab_a52a_2bac, 0xfe2b_f2ab_a52a_2bac);
    for (nonce, condition) in [(random, Condition::Unproven), (ordinary, Condition::Lost)] {
        let mut group = Group::new();
        let body = Incarnation { node: group.node(0), number: 9, nonce };
        let later = Signed::new(&group.map.cluster, &group.key(0), body);
        group.set_script(|_, _, _| NEVER);
        let peer = group.call(0, group.key(1).public(), None);
        group.send(peer, Request::Learn(Fact::Incarnation(later)));
        for _ in 0..2 {
            group.run(SECOND);
            let status = group.replicas[0].status();
            assert_eq!(status.standing.condition, condition);
            assert!(!status.wait.unwrap().may_vouch);
            group.reboot(0);
        }
    }
}
