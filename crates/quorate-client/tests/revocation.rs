//! A revocation that does not reach every server.

mod support;

use std::time::{Duration, Instant};

use quorate_client::keys::Role;
use quorate_protocol::credential::Revocation;
use support::{PATIENCE, TestCluster};

#[test]
fn a_revocation_that_misses_a_server_outwaits_its_lease() {
    let mut cluster = TestCluster::start(1);
    let stolen = cluster.owner.issue(Role::Writer, None);
    cluster.servers[0].stop();
    let began = Instant::now();
    let answers = cluster.admin().deliver(&cluster.owner.revoke(stolen.key.public()), PATIENCE);
    assert_eq!(answers.values().filter(|answer| answer.is_ok()).count(), 3);
    assert!(began.elapsed() >= Duration::from_micros(Revocation::LEASE));
}
