//! What a stolen writer can store.

use std::sync::Arc;
use std::time::Instant;

use quorate_client::keys::Access;
use quorate_net::{Endpoint, Event};
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::{HashedBatch, MAX_ITEMS};
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::formats::write::{HashedWrite, Header, Write};
use quorate_protocol::record::{Id, Key};
use quorate_protocol::time::Now;
use quorate_protocol::wire::{Reply, Request};

use super::{PATIENCE, TestCluster};

/// Has every server store a write that does not decrypt.
pub fn plant_rubbish(cluster: &TestCluster, thief: &Access, id: Id, era: u32) {
    plant(cluster, thief, (id, Ballot::at(Era(era), Now::read().wall)), cluster.servers.len());
}

/// The same at any ballot, on the first few `servers`.
pub fn plant(cluster: &TestCluster, thief: &Access, (id, ballot): (Id, Ballot), servers: usize) {
    plant_all(cluster, thief, (&[id], ballot), servers);
}

/// The same for many keys.
pub fn plant_all(
    cluster: &TestCluster,
    thief: &Access,
    (ids, ballot): (&[Id], Ballot),
    servers: usize,
) {
    let (namespace, signer) = (cluster.owner.namespace(), thief.key.public());
    let ceiling =
        Ceiling { namespace, signer, era: ballot.era, counter: ballot.counter + 1, clock: 0 };
    let ceiling = Request::Ceiling(Box::new(Signed::new(&thief.cluster, &thief.key, ceiling)));
    let rubbish =
        Write { header: Header { ballot, ..Header::default() }, ciphertext: vec![7; 64].into() };
    let writes = Vec::from_iter(ids.chunks(MAX_ITEMS).zip(1..).map(|(ids, request)| {
        let hash = |&id| HashedWrite::new(Key { namespace, id }, rubbish.clone());
        let batch = HashedBatch::sign(&thief.cluster, &thief.key, ids.iter().map(hash).collect());
        Request::Write { request, batch: Arc::new(batch.batch()) }
    }));
    let credential = Some(Box::new(thief.credential.clone()));
    let hello = Request::Hello { credential, epoch: cluster.map.epoch() };

    let mut endpoint = Endpoint::new(&thief.key).unwrap();
    for server in &cluster.servers[..servers] {
        endpoint.connect(cluster.map.node_with_key(&server.node.key).unwrap(), &server.node);
    }
    let (mut stored, mut events, started) = (0, Vec::new(), Instant::now());
    while stored < servers * writes.len() {
        assert!(started.elapsed() < PATIENCE, "only {stored} votes came");
        endpoint.flush();
        endpoint.poll(Some(PATIENCE), |event| events.push(event)).unwrap();
        for event in events.drain(..) {
            match event {
                Event::Connected(node) => {
                    endpoint.send(node, &hello);
                    endpoint.send(node, &ceiling);
                    writes.iter().for_each(|write| endpoint.send(node, write));
                }
                Event::Reply(node, Reply::Refused { request, .. }) => {
                    endpoint.send(node, &writes[request as usize - 1])
                }
                Event::Reply(_, Reply::Voted(_)) => stored += 1,
                _ => {}
            }
        }
    }
}
