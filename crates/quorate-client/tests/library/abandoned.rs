//! Writers die with more writes half done than a replica has room for.

use std::convert::identity;
use std::time::Duration;

use quorate_member::acceptor::Settings;
use quorate_protocol::credential::Role;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::record::Id;
use quorate_protocol::time::Now;

use crate::support::TestCluster;
use crate::support::rubbish::plant_all;

/// Two members hold the writes, so only a writer can decide them, and every quorum has a member with no room.
#[test]
#[ignore = "it fills a namespace's room for open writes"]
fn a_writer_updates_again_after_abandoned_writes_have_filled_the_room() {
    let mut cluster = TestCluster::start(1);
    let dead = cluster.owner.issue(Role::Writer, None);
    cluster.servers[2..].iter_mut().for_each(|server| server.stop());
    let ids = (0..Settings::default().open_writes as u128).map(|it| Id(it.to_le_bytes()));
    for ids in Vec::from_iter(ids).chunks(5000) {
        plant_all(&cluster, &dead, (ids, Ballot::at(Era::FIRST, Now::read().wall)), 2);
    }
    // The others would accept the batches that the holders have in memory.
    cluster.servers.iter_mut().for_each(|server| server.start(identity));
    cluster.wait_until_voting();
    let client = cluster.client().with_timeout(Duration::from_secs(600));
    assert!(client.create("fresh", "value").wait().unwrap().wrote());
    assert_eq!(client.get("fresh").wait().unwrap().unwrap(), b"value");
}
