//! What a copy makes of a transaction whose commit has reached one server.

use std::sync::mpsc;

use quorate_client::cut::{Cut, Settings};
use quorate_client::keys::{Access, Role};
use quorate_engine::composite::Declared;
use quorate_engine::envelope::Content;
use quorate_member::{Event, Machine, Output};
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::time::Now;
use quorate_protocol::wire::Request;
use quorate_replica::Replica;

use crate::support::{Meddled, Meddler, PATIENCE, TestCluster};
use crate::unknown::{Loses, append};

/// Ignores a crashed client, and keeps the first server from passing on what it has.
struct Aftermath {
    crashed: PublicKey,
    is_first: bool,
}

impl Meddler for Aftermath {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        match event {
            Event::Opened(_, key) if key == self.crashed => {}
            Event::Request(_, Request::Pass { .. }) if self.is_first => {}
            event => replica.handle(now, event),
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
    }
}

/// Restarts every server but `down`, which stops.
fn go_on_without(cluster: &mut TestCluster, crashed: PublicKey, down: usize) {
    cluster.servers.iter_mut().for_each(|server| server.stop());
    for (index, server) in cluster.servers.iter_mut().enumerate().filter(|it| it.0 != down) {
        server.start(move |replica| Meddled(replica, Aftermath { crashed, is_first: index == 0 }));
    }
}

/// The status record in which `request` commits a new client's transaction on `keys`.
pub fn committed_record(request: &Request, keys: &[Id]) -> Option<Id> {
    let Request::Write { batch, .. } = request else { return None };
    // The record's first write opens the entry, and its second commits it.
    batch.writes.iter().find_map(|(id, write)| {
        let has_parent = write.header.trail.iter().any(|it| *it != Fingerprint::ABSENT);
        (!keys.contains(id) && has_parent && write.header.inherited_origin.is_none()).then_some(*id)
    })
}

/// Leaves a crashed transaction that sets `a` and `b` to "new". Only the first server has its commit.
fn commit_on_one_server(cluster: &mut TestCluster, writer: &Access) {
    let keys = ["a", "b"].map(|name| cluster.client().id(name));
    let (arrive, arrival) = mpsc::channel();
    for (index, server) in cluster.servers.iter_mut().enumerate() {
        let arrive = arrive.clone();
        let loses = move |request: &Request| {
            if matches!(request, Request::Pass { .. }) {
                return index == 0;
            }
            let is_commit = committed_record(request, &keys).is_some();
            if is_commit && index == 0 {
                _ = arrive.send(());
            }
            is_commit && index != 0
        };
        server.start(move |replica| Meddled(replica, Loses(loses.clone())));
    }
    cluster.wait_until_voting();
    let client = cluster.client_with(writer).with_timeout(PATIENCE);
    let both = ["a", "b"].map(|it| Declared { name: it.into(), may_write: true, required: None });
    let _transaction =
        client.transact_declared(both.into(), |it| it.fill(Some(Content::string("new".into()))));
    arrival.recv_timeout(PATIENCE).unwrap();
}

#[test]
fn a_copy_gives_up_an_undecided_commit_that_loses_to_an_abort() {
    let mut cluster = TestCluster::start(1);
    for name in ["a", "b"] {
        cluster.client().put(name, "old").wait().unwrap();
    }
    let writer = cluster.owner.issue(Role::Writer, None);
    commit_on_one_server(&mut cluster, &writer);
    go_on_without(&mut cluster, writer.key.public(), 1);

    let reader = cluster.client_with(&cluster.owner.issue(Role::Reader, None));
    let mut rounds = 0;
    let cut = Cut::take(&reader, &Settings::new(std::env::temp_dir()), |_, _| {
        rounds += 1;
        // The second round has changed nothing.
        if rounds == 2 {
            go_on_without(&mut cluster, writer.key.public(), 0);
            let updated = cluster.client().with_timeout(PATIENCE).update("a", append).wait();
            assert_eq!(updated.unwrap().previous.unwrap(), b"old", "the transaction has aborted");
        }
    });
    let mut values =
        Vec::from_iter(cut.unwrap().unwrap().map(|it| it.unwrap().into_entry().unwrap().value));
    values.sort();
    // The copy's instant may be before the update, or after it.
    assert!(values == [b"old"; 2] || values == [&b"old"[..], b"old+"], "{values:?}");
}
