//! Where the checkup of `status` and of a gateway misjudges a server.

use std::time::Duration;

use quorate_client::Options;
use quorate_client::admin::{Admin, Fault};
use quorate_client::keys::{Access, Role};
use quorate_client::rotation::Rotator;
use quorate_protocol::replica::{Event, Machine, Output};
use quorate_protocol::storage::DiskFull;
use quorate_protocol::time::Now;
use quorate_protocol::wire::Request;
use quorate_replica::Replica;

use crate::support::{Meddled, Meddler, PATIENCE, TestCluster};

/// A cluster whose first server is down, and has missed a put.
fn with_a_laggard() -> (TestCluster, Access) {
    let mut cluster = TestCluster::start(1);
    let writer = cluster.owner.issue(Role::Writer, None);
    cluster.servers[0].stop();
    cluster.client_with(&writer).put("key", "value").wait().unwrap();
    (cluster, writer)
}

/// What is wrong with the first server. A busy machine may make it late, which gives no verdict.
fn verdict(cluster: &TestCluster, access: &Access) -> Option<Fault> {
    cluster.wait_until_voting();
    let first = cluster.map.node_with_key(&cluster.servers[0].node.key).unwrap();
    let mut admin = Admin::as_client(cluster.map.clone(), access).unwrap();
    let mut checkups = (0..20).map(|_| admin.checkup(Duration::from_secs(2)));
    let verdict = checkups.find_map(|checkup| match checkup.findings.get(&first)?.fault.clone() {
        Some(Fault::Failed(_) | Fault::Stalled) => None,
        fault => (checkup.keys > 0).then_some(fault),
    });
    verdict.expect("no checkup has read the key")
}

#[test]
#[should_panic(expected = "an honest server is blamed")]
fn known_issue_an_honest_server_that_lacks_an_old_record_is_stale_during_a_rotation() {
    let (mut cluster, writer) = with_a_laggard();
    let options = Options { timeout: PATIENCE, ..Options::default() };
    let mut rotator = Rotator::open(&cluster.owner, cluster.map.clone(), options, None).unwrap();
    let decree = cluster.owner.begin_rotation(None, &[writer.key.public()]).unwrap();
    rotator.agree(None, &decree).unwrap();
    rotator.deliver(&decree).unwrap();
    drop(rotator);
    cluster.servers[0].start(|replica| replica);
    assert_eq!(verdict(&cluster, &writer), None, "an honest server is blamed");
}

/// A disk that takes no record.
struct Full;

impl Meddler for Full {
    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        let adds = |it: &mut Output| matches!(it, Output::Commit(it, _) if !it.records.is_empty());
        for _ in outputs.extract_if(.., adds) {
            replica.handle(now, Event::Committed(Err(DiskFull)));
        }
    }
}

#[test]
#[should_panic(expected = "an honest server is blamed")]
fn known_issue_an_honest_server_whose_disk_is_full_is_stale() {
    let (mut cluster, writer) = with_a_laggard();
    cluster.servers[0].start(|replica| Meddled(replica, Full));
    assert_eq!(verdict(&cluster, &writer), None, "an honest server is blamed");
}

/// Ignores the requests of gets and puts, which a checkup does not make.
struct Choosy;

impl Meddler for Choosy {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        if !matches!(event, Event::Request(_, Request::Lookup { .. } | Request::Write { .. })) {
            replica.handle(now, event);
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
    }
}

#[test]
#[should_panic(expected = "a liar has passed")]
fn known_issue_a_liar_that_serves_only_checkups_passes_them() {
    let (mut cluster, writer) = with_a_laggard();
    cluster.servers[0].start(|replica| Meddled(replica, Choosy));
    // Repair may not have brought it the key at first.
    assert!((0..10).all(|_| verdict(&cluster, &writer).is_some()), "a liar has passed");
}
