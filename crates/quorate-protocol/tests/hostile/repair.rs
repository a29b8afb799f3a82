//! Liars in a feed.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use quorate_protocol::batch::Batch;
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::proposal::Ceiling;
use quorate_protocol::record::{Fingerprint, Key, MAX_VALUE, Proof, Record, Version};
use quorate_protocol::replica::Machine;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::Reply;

use crate::group::{Group, id};
use crate::writes;

/// Followers leave a key to the peer that was asked for it last. A liar that answers promptly with
/// an old record, and lists the key again and again, is always that peer.
#[test]
fn a_liar_cannot_keep_a_key_from_being_fetched() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let key = Key { namespace: writer.namespace, id: id(1) };
    let mut put = |counter, members: std::ops::Range<usize>| {
        let version = writes::version(counter);
        for member in members {
            let caller = writer.call(&mut group, member);
            let item = writes::record(key.id, version, "value");
            group.send(caller, writer.write(item));
        }
        group.run(10 * MILLISECOND);
        group.disks[1].record(&key).unwrap().unwrap()
    };
    let (old, new) = (put(1, 0..4), put(2, 0..4));

    group.script = Box::new(move |from, to, reply| match reply {
        Reply::Page { page, .. } if (from, to) == (0, 3) => {
            (page.keys, page.fingerprints) = (vec![key; 1000], vec![Fingerprint([7; 24]); 1000]);
            MILLISECOND
        }
        Reply::Fetched { records, covered, .. } if from == 0 => {
            (*records, *covered) = (vec![old.clone()], 1);
            20 * MILLISECOND
        }
        _ if from == 0 => MILLISECOND,
        _ => 10 * MILLISECOND,
    });
    group.wipe(3);
    group.run(2 * SECOND);
    assert_eq!(group.disks[3].record(&key).unwrap(), Some(new));
}

/// Replayed proposals would push out the ones that clients still pursue.
#[test]
fn repair_takes_no_fact_that_only_a_merge_needs() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let ceiling = Ceiling {
        namespace: writer.namespace,
        signer: writer.key.public(),
        generation: 1,
        time: 1,
    };
    let offered = vec![
        Fact::Writer(Box::new(writer.credential.clone())),
        Fact::Ceiling(Signed::new(&group.map.cluster, &writer.key, ceiling)),
    ];
    let mut serial = 0;
    group.script = Box::new(move |from, _, reply| {
        match reply {
            Reply::Page { page, .. } if from == 0 => {
                serial += 1;
                page.facts.issuer = serial;
            }
            Reply::Facts { facts, .. } if from == 0 => facts.clone_from(&offered),
            _ => {}
        }
        MILLISECOND
    });
    group.run(2 * SECOND);
    assert!(group.replicas[3].status().feeds[0].lies > 0);
}

/// To an empty disk, every proposal that was ever made looks as if its base were current.
#[test]
fn old_proposals_cannot_fill_a_rebuilding_replica() {
    let mut group = Group::new();
    let (writer, keys) = (group.writer(1), 0..100);
    let version = writes::version(1);
    for member in 0..4 {
        let caller = writer.call(&mut group, member);
        for key in keys.clone() {
            let item = writes::record(id(key), version, "value");
            group.send(caller, writer.write(item));
        }
    }
    group.run(10 * MILLISECOND);

    let (value, credential) = (Bytes::from(vec![0; MAX_VALUE]), writer.credential.clone());
    let hoard = keys.map(move |key| Fact::Proposal(writer.proposal(id(key), value.clone()).into()));
    let mut hoard = [Fact::Writer(credential.into())].into_iter().chain(hoard);
    group.script = Box::new(move |from, to, reply| {
        if let (0, 3, Reply::Facts { facts, more, .. }) = (from, to, reply) {
            *facts = hoard.by_ref().take(4).collect();
            *more = !facts.is_empty();
        }
        if from == 0 { MILLISECOND } else { 100 * MILLISECOND }
    });
    group.wipe(3);
    for _ in 0..300 {
        group.run(10 * MILLISECOND);
        assert!(group.disks[3].note_bytes() < 80 << 20);
    }
    assert!(group.is_voting(3));
}

/// The signature is valid, and is that of another namespace's writer.
#[test]
fn a_fetched_record_that_a_stranger_signed_is_not_stored() {
    let mut group = Group::new();
    let (writer, stranger) = (group.writer(1), group.writer(2));
    let key = Key { namespace: writer.namespace, id: id(1) };
    let (version, ciphertext) = (Version::ABSENT.successor(1).unwrap(), Bytes::from("value"));
    let item = writes::record(key.id, version, ciphertext.clone());
    let (batch, tree) = Batch::sign(&group.map.cluster, &stranger.key, key.namespace, vec![item]);
    let (signer, signature) = (stranger.key.public(), batch.signature);
    let proof = Proof { signer, signature, path: tree.path(0) };
    let record = Record { key, version, ciphertext, proof };
    (0..4).for_each(|member| _ = stranger.call(&mut group, member));

    let was_sent = Rc::new(Cell::new(false));
    let sent = was_sent.clone();
    group.script = Box::new(move |from, _, reply| {
        match reply {
            Reply::Page { page, .. } if from == 0 => {
                (page.keys, page.fingerprints) = (vec![key], vec![record.fingerprint()]);
            }
            Reply::Fetched { records, .. } if from == 0 => {
                *records = vec![record.clone()];
                sent.set(true);
            }
            _ => {}
        }
        MILLISECOND
    });
    group.run(2 * SECOND);
    assert!(was_sent.get() && group.lies() == 0, "the signature was not checked and found valid");
    assert!(group.disks.iter().all(|disk| disk.record(&key) == Ok(None)));
}
