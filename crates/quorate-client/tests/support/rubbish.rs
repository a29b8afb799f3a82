//! What a stolen writer can store.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use quorate_client::keys::{Access, Role};
use quorate_member::{Machine, Output};
use quorate_net::{Endpoint, Event};
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::{HashedBatch, MAX_ITEMS};
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::formats::write::{HashedWrite, Header, Write};
use quorate_protocol::record::{Id, Key};
use quorate_protocol::time::{Now, SECOND};
use quorate_protocol::wire::{Reply, Request};
use quorate_replica::Replica;

use super::cluster::{Meddled, Meddler, PATIENCE, TestCluster};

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

/// A liar that serves expired credentials, by setting its clock back an hour.
pub struct Backdated;

fn backdated(now: Now) -> Now {
    Now { wall: now.wall - 3600 * SECOND, ..now }
}

impl Meddler for Backdated {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: quorate_member::Event) {
        replica.handle(backdated(now), event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(backdated(now), outputs);
    }
}

/// Has the first few `servers` take a write of `k` from a credential that expired so many seconds ago.
pub fn plant_expired_in(cluster: &mut TestCluster, seconds: u64, servers: usize) -> Access {
    cluster.servers[..servers].iter_mut().for_each(|it| it.start(|it| Meddled(it, Backdated)));
    cluster.wait_until_voting();
    let expiry = SystemTime::now() - Duration::from_secs(seconds);
    let (stolen, id) = (cluster.owner.issue(Role::Writer, Some(expiry)), cluster.client().id("k"));
    cluster.admin().deliver(&Fact::Writer(stolen.credential.clone().into()), PATIENCE);
    // The members then follow each other's receipts.
    std::thread::sleep(Duration::from_secs(2));
    plant(cluster, &stolen, (id, Ballot::at(Era::FIRST, Now::read().wall)), servers);
    stolen
}
