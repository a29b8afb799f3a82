//! What a stolen writer can store.

use std::sync::Arc;
use std::time::Instant;

use quorate_client::keys::Access;
use quorate_net::{Endpoint, Event};
use quorate_protocol::batch::{Batch, Item};
use quorate_protocol::record::{Id, Version};
use quorate_protocol::wire::{Reply, Request};

use super::{PATIENCE, TestCluster};

/// Has every server store a record that does not decrypt, and that no put can replace.
pub fn plant_rubbish(cluster: &TestCluster, thief: &Access, id: Id, generation: u32) {
    let version = Version { generation, counter: u64::MAX, tag: 0, step: 0 };
    let item = Item { id, version, bid: None, ciphertext: vec![7; 64].into() };
    let namespace = cluster.owner.namespace();
    let batch = Arc::new(Batch::sign(&thief.cluster, &thief.key, namespace, vec![item]).0);
    let write = Request::Write { request: 1, batch };
    let credential = Some(Box::new(thief.credential.clone()));
    let hello = Request::Hello { credential, epoch: cluster.map.epoch() };

    let mut endpoint = Endpoint::new(&thief.key).unwrap();
    cluster.map.nodes.iter().for_each(|(&id, node)| endpoint.connect(id, node));
    let (mut stored, mut events, started) = (0, Vec::new(), Instant::now());
    while stored < cluster.servers.len() {
        assert!(started.elapsed() < PATIENCE, "only {stored} servers took the record");
        endpoint.flush();
        endpoint.poll(Some(PATIENCE), |event| events.push(event)).unwrap();
        for event in events.drain(..) {
            match event {
                Event::Connected(node) => {
                    endpoint.send(node, &hello);
                    endpoint.send(node, &write);
                }
                Event::Reply(node, Reply::Refused { .. }) => endpoint.send(node, &write),
                Event::Reply(_, Reply::Written { .. }) => stored += 1,
                _ => {}
            }
        }
    }
}
