//! Liars in a feed.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use quorate_member::Machine;
use quorate_protocol::formats::pass::{self, Body, Entries, Receipt};
use quorate_protocol::record::{Fingerprint, Key, MAX_VALUE};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::Reply;

use crate::eras;
use crate::group::{Group, LONG_AGO, id};
use crate::passes::{body, held, put, write};
use crate::writes;

/// Followers leave a key to the peer that was asked for it last. A liar that answers promptly with
/// an old record, and lists the key again and again, is always that peer.
#[test]
fn a_liar_cannot_keep_a_key_from_being_fetched() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let key = Key { namespace: writer.namespace, id: id(1) };
    let mut put = |counter, members: std::ops::Range<usize>| {
        let ballot = writes::ballot(counter);
        for member in members {
            let caller = writer.call(&mut group, member);
            let item = writes::item(key.id, ballot, "value");
            group.send(caller, writer.write(item));
        }
        group.run(10 * MILLISECOND);
        group.disks[1].top(&key).unwrap()
    };
    let (old, new) = (put(1, 0..4), put(2, 0..4));

    let (asked, (old, replayed)) = (group.asked.clone(), (old.rank(), old.signed()));
    group.set_script(move |from, to, reply| match body(reply) {
        Some(Body::Page(page)) if (from, to) == (0, 3) => {
            if let pass::Request::Pull { entries: 1.., .. } = asked.borrow()[&(0, 3)] {
                let tops = vec![(key.id, Fingerprint([7; 24])); 1000];
                page.entries = vec![Entries { namespace: key.namespace, bound: old.ballot, tops }];
                page.ends_listing = false;
            }
            MILLISECOND
        }
        Some(Body::Writes(writes)) if from == 0 => {
            *writes = vec![Some(replayed.clone())];
            20 * MILLISECOND
        }
        _ if from == 0 => MILLISECOND,
        _ => 10 * MILLISECOND,
    });
    group.wipe(3);
    group.run(2 * SECOND);
    assert_eq!(group.disks[3].write(&key), Ok(Some(new.signed())));
}

/// A higher ceiling raises the minimum ballot, which refuses every honest writer.
#[test]
fn repair_takes_no_ceiling_that_no_writer_of_the_namespace_signed() {
    for is_forged in [true, false] {
        let mut group = Group::new();
        let (writer, mut stranger) = (group.writer(1), group.writer(2));
        assert!(write(&mut group, &stranger, 3, put(0, 1)));
        stranger.namespace = writer.namespace;
        let mut ceiling = stranger.signed_ceiling(1, u64::MAX);
        if is_forged {
            ceiling.body.signer = writer.key.public();
        }
        group.set_script(move |from, _, reply| {
            if let (0, Reply::Pass { message, .. }) = (from, reply) {
                for report in
                    message.reports.iter_mut().filter(|it| it.namespace == ceiling.body.namespace)
                {
                    report.evidence.ceiling = Some(ceiling.clone());
                }
            }
            MILLISECOND
        });
        (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
        group.run(2 * SECOND);
        assert_eq!(eras::bounds(&mut group, 3).unwrap().ceiling, writes::ballot(2 * SECOND));
        assert!(!is_forged || group.replicas[3].status().feeds[0].lies > 0);
    }
}

/// To an empty disk, every write that was ever signed looks new. The liar answers long before the others.
#[test]
fn old_writes_cannot_fill_a_rebuilding_replica() {
    let mut group = Group::new();
    let (writer, keys) = (group.writer(1), 0..100);
    for member in 0..4 {
        let caller = writer.call(&mut group, member);
        group.send(caller, writer.write_all(keys.clone().map(|key| put(key, 2)).collect()));
    }
    group.run(LONG_AGO);

    let value = Bytes::from(vec![0; MAX_VALUE]);
    for key in keys.clone() {
        group.disks[0].plant(writer.sign(writes::item(id(key), writes::ballot(1), value.clone())));
    }
    group.set_script(|from, _, _| if from == 0 { MILLISECOND } else { 100 * MILLISECOND });
    group.wipe(3);
    for _ in 0..300 {
        group.run(10 * MILLISECOND);
        assert!(group.disks[3].usage(&writer.namespace).bytes < MAX_VALUE as u64);
    }
    assert!(group.is_voting(3) && keys.into_iter().all(|key| held(&group, 3, key) == Some(2)));
}

/// The signature is valid, and is that of another namespace's writer. Voters are given its batch, and a
/// merge finds it on the liar's disk.
#[test]
fn a_fetched_write_that_a_stranger_signed_is_not_stored() {
    let mut group = Group::new();
    let (writer, mut stranger) = (group.writer(1), group.writer(2));
    for known in [&writer, &stranger] {
        (0..4).for_each(|member| assert!(write(&mut group, known, member, put(0, 1))));
    }
    group.run(SECOND);
    stranger.namespace = writer.namespace;
    let (namespace, batch) = (writer.namespace, stranger.sign_all(vec![put(1, 1)]));
    group.disks[0].plant(stranger.sign(put(1, 1)));

    let were_sent = Rc::new([Cell::new(false), Cell::new(false)]);
    let sent = were_sent.clone();
    group.set_script(move |from, _, reply| {
        match body(reply).filter(|_| from == 0) {
            Some(Body::Page(page)) => {
                page.receipts.push(Receipt { namespace, root: batch.root(), accepted: None });
            }
            Some(Body::Batches(batches)) => {
                *batches = vec![Some((batch.writer().key, batch.batch()))];
                sent[0].set(true);
            }
            Some(Body::Writes(writes)) => {
                let is_it = writes.iter().flatten().any(|it| it.proof.signer == batch.writer().key);
                sent[1].update(|was| was || is_it);
            }
            _ => {}
        }
        MILLISECOND
    });
    group.run(2 * SECOND);
    group.reboot(3);
    group.run(2 * SECOND);
    assert!(were_sent.iter().all(Cell::get) && group.lies() == 0, "no signature was found valid");
    assert!((1..4).all(|member| held(&group, member, 1).is_none()));
}
