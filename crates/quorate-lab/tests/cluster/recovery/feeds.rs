//! A record that repair must not miss.

use std::time::Duration;

use quorate::dev::operator_home;
use quorate_lab::chaos::disks;

use super::top;
use crate::fixture::{Fixture, names, put_all};

fn repaired(cluster: &mut Fixture, name: &str) -> u64 {
    cluster.status(name).map_or(0, |status| status.counters.repaired)
}

#[test]
fn a_follower_in_mid_pass_gets_a_record_that_an_old_disk_moves_back() {
    roll_a_peer_back_in_mid_pass(0);
}

/// The pass needs the peer that is rolled back. The last put's voters may not have heard of each other's votes,
/// so a writer stays connected to decide it again.
#[test]
fn a_follower_in_mid_pass_gets_that_record_although_another_member_was_down() {
    roll_a_peer_back_in_mid_pass(1);
}

/// Short pages and a slow link keep the follower in the middle of the feed for seconds. So many other members
/// are `down` until the peer has been rolled back.
fn roll_a_peer_back_in_mid_pass(down: usize) {
    const KEYS: u32 = 2000;
    let mut cluster = Fixture::start(1, |args| {
        args.rtt = Some(4);
        args.dev.replica_tuning.push("page_records=1".into());
    });
    let nodes = cluster.nodes();
    let [follower, peer] = [&nodes[0], &nodes[1]];
    let copy = cluster.dir.path().join("copy");
    cluster.kill(&[&follower.name]).unwrap();
    let saved = put_all(&cluster.client(), 0..1, 0).remove(0);
    put_all(&cluster.client(), 1..KEYS, 0);
    cluster.kill(&[&peer.name]).unwrap();
    disks::mirror(&peer.data_dir, &copy).unwrap();
    cluster.revive(&peer.name).unwrap();
    let writer = cluster.client();
    put_all(&writer, 0..1, 1);
    let _writer = (down > 0).then_some(writer);

    let down = names(&nodes[2..2 + down]);
    cluster.kill(&down).unwrap();
    cluster.revive(&follower.name).unwrap();
    cluster.eventually("it has begun", |cluster| repaired(cluster, &follower.name) > 50);
    cluster.kill(&[&peer.name]).unwrap();
    disks::mirror(&copy, &peer.data_dir).unwrap();
    cluster.revive(&peer.name).unwrap();
    down.iter().for_each(|name| cluster.revive(name).unwrap());
    let mut admin = operator_home(cluster.dir.path()).admin().unwrap();
    let id = *admin.map().nodes.iter().find(|(_, node)| node.name == follower.name).unwrap().0;
    cluster.eventually("it has every key", |_| {
        let usage = admin.usage(None, Duration::from_secs(1)).remove(&id).and_then(Result::ok);
        usage.iter().flatten().map(|it| it.keys).sum::<u64>() == u64::from(KEYS)
    });
    cluster.kill(&[&follower.name]).unwrap();
    let store = quorate_store::open(&follower.data_dir, Default::default()).unwrap();
    assert!(top(&store.reader, saved.key) >= Some(saved.rank()));
}
