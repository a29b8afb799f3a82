//! Clients and peers count each kind of proof that their own sessions bring against a replica.

use std::thread;
use std::time::{Duration, Instant};

use quorate_member::{Machine, Output};
use quorate_protocol::formats::messages::{Body, Tell};
use quorate_protocol::offence::Offence;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::time::Now;
use quorate_protocol::wire::{Cell, MAX_OFFER, Reply};
use quorate_replica::Replica;

use crate::support::{Meddled, Meddler, PATIENCE, TestCluster};

struct Edits(fn(&mut Reply));

impl Meddler for Edits {
    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        for output in outputs {
            if let Output::Reply(_, reply) = output {
                self.0(reply);
            }
        }
    }
}

/// It is past a limit that decoding checks.
fn no_reply() -> Reply {
    Reply::Offer(vec![Id([0; 16]); MAX_OFFER + 1])
}

/// Gets keys until the first server, whose replies are edited, is caught.
fn offence_of(edit: fn(&mut Reply), needs_the_liar: bool) -> Offence {
    let mut cluster = TestCluster::start(1);
    let (writer, names) = (cluster.client(), (0..32).map(|it| it.to_string()));
    names.clone().for_each(|name| drop(writer.put(name, "value").wait().unwrap()));
    cluster.servers[0].start(move |replica| Meddled(replica, Edits(edit)));
    cluster.wait_until_voting();
    if needs_the_liar {
        cluster.servers[3].stop();
    }
    let liar = cluster.map.node_with_key(&cluster.servers[0].node.key).unwrap();
    let (client, began) = (cluster.client(), Instant::now());
    loop {
        for get in Vec::from_iter(names.clone().map(|name| client.get(name))) {
            assert_eq!(get.wait().unwrap().unwrap(), b"value");
        }
        let mut all = client.reputations().into_iter();
        if let Some((node, offence)) = all.find_map(|(node, it)| Some((node, it.last_offence?))) {
            assert_eq!(node, liar);
            return offence;
        }
        assert!(began.elapsed() < PATIENCE, "no lie is counted");
    }
}

#[test]
fn a_false_value_in_a_column_of_true_fingerprints_counts() {
    let forge = |reply: &mut Reply| {
        let Reply::Found { found, .. } = reply else { return };
        for (_, cell) in &mut found.cells {
            if let Cell::Value(write) = cell {
                write.header.ballot.counter += 1;
            }
        }
    };
    assert_eq!(offence_of(forge, true), Offence::ForgedRecord);
}

/// The gets leave their lookups, and can't end without the liar's next answer.
#[test]
fn a_false_write_in_a_later_round_counts() {
    let forge = |reply: &mut Reply| match reply {
        Reply::Found { found, .. } => {
            found.fingerprints.fill(Fingerprint::NO_ANSWER);
            (found.cells, found.open) = Default::default();
        }
        Reply::Tell { tell: Tell::Shown(_, shown), .. } => match &mut shown.body {
            Some(Body::Header(link)) => link.header.ballot.counter += 1,
            Some(Body::Value(write)) => write.header.ballot.counter += 1,
            None => {}
        },
        _ => {}
    };
    assert_eq!(offence_of(forge, true), Offence::ForgedRecord);
}

#[test]
fn a_frame_that_is_no_reply_counts() {
    let garble = |reply: &mut Reply| {
        if matches!(reply, Reply::Found { .. }) {
            *reply = no_reply();
        }
    };
    assert_eq!(offence_of(garble, false), Offence::UnfitReply);
}

#[test]
fn peers_convict_a_server_whose_frames_are_no_replies() {
    let garble = |reply: &mut Reply| {
        if matches!(reply, Reply::Pass { .. }) {
            *reply = no_reply();
        }
    };
    let mut cluster = TestCluster::start(1);
    cluster.servers[0].start(move |replica| Meddled(replica, Edits(garble)));
    let liar = cluster.map.node_with_key(&cluster.servers[0].node.key).unwrap();
    let (mut admin, began) = (cluster.admin(), Instant::now());
    while !admin.checkup(PATIENCE).convicts(&cluster.map, liar) {
        assert!(began.elapsed() < PATIENCE, "no lie is counted");
        thread::sleep(Duration::from_millis(20));
    }
}
