//! A record that repair must not miss.

use quorate_lab::chaos::disks;

use super::top;
use crate::fixture::{Fixture, put_all};

fn repaired(cluster: &mut Fixture, name: &str) -> u64 {
    cluster.status(name).map_or(0, |status| status.counters.repaired)
}

/// Short pages and a slow link keep the follower in the middle of the feed for seconds.
#[test]
fn a_follower_in_mid_pass_gets_a_record_that_an_old_disk_moves_back() {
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
    put_all(&cluster.client(), 0..1, 1);

    cluster.revive(&follower.name).unwrap();
    cluster.eventually("it has begun", |cluster| repaired(cluster, &follower.name) > 50);
    cluster.kill(&[&peer.name]).unwrap();
    disks::mirror(&copy, &peer.data_dir).unwrap();
    cluster.revive(&peer.name).unwrap();
    cluster.eventually("it has every key", |it| repaired(it, &follower.name) >= KEYS.into());
    cluster.kill(&[&follower.name]).unwrap();
    let store = quorate_store::open(&follower.data_dir, Default::default()).unwrap();
    assert!(top(&store.reader, saved.key) >= Some(saved.rank()));
}
