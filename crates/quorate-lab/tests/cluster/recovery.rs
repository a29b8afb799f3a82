//! Crashes, reboots, lost disks and time away.

mod feeds;

use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::Duration;

use quorate_lab::chaos::disks;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::record::Key;
use quorate_protocol::status::Status;
use quorate_protocol::storage::Storage;

use crate::fixture::{Fixture, PATIENCE, expect_all, name, names, put_all, value};

fn top(store: &impl Storage, key: Key) -> Option<Rank> {
    store.write(&key).unwrap().map(|held| HashedWrite::new(key, held.write).rank())
}

/// Kills every replica in the midst of writes, and finds each saved one afterwards.
fn survive_killing_everything(reboot: bool) {
    let mut cluster = Fixture::with_liars(3, 3, "stale").once_liars_vote();
    put_all(&cluster.client(), 0..100, 0);
    let (client, nodes) = (cluster.client().with_timeout(Duration::from_secs(3)), cluster.nodes());
    let saved = AtomicU32::new(0);
    thread::scope(|scope| {
        scope.spawn(|| {
            for key in (0..).take_while(|&key| client.put(name(key), value(key, 1)).wait().is_ok())
            {
                saved.store(key + 1, Ordering::Relaxed);
            }
        });
        cluster.eventually("writes are saved", |_| saved.load(Ordering::Relaxed) >= 50);
        cluster.kill(&names(&nodes)).unwrap();
    });
    drop(client);
    for node in nodes {
        if reboot {
            disks::empty(&node.runtime_dir).unwrap();
        }
        cluster.revive(&node.name).unwrap();
    }
    cluster.wait_until_voting(PATIENCE).unwrap();
    expect_all(&cluster.client(), 0..saved.into_inner(), Some(1));
}

#[test]
fn saved_writes_survive_killing_every_process() {
    survive_killing_everything(false);
}

#[test]
fn saved_writes_survive_rebooting_every_machine() {
    survive_killing_everything(true);
}

#[test]
fn with_four_of_ten_down_restarting_one_restores_service() {
    let mut cluster = Fixture::honest(3);
    let (client, down) = (cluster.client(), names(&cluster.nodes()[..4]));
    put_all(&client, 0..50, 0);
    cluster.kill(&down[..1]).unwrap();
    put_all(&client, 0..50, 1);
    cluster.kill(&down).unwrap();

    let hasty = client.with_timeout(Duration::from_millis(500));
    let error = hasty.get(name(0)).wait().unwrap_err();
    assert!(error.to_string().contains("group 0"), "{error}");
    assert!(hasty.put("other", "value").wait().is_err());

    // This is the one that missed a round.
    cluster.revive(&down[0]).unwrap();
    cluster.wait_until_voting(PATIENCE).unwrap();
    let client = cluster.client();
    expect_all(&client, 0..50, Some(1));
    put_all(&client, 0..50, 2);
    expect_all(&client, 0..50, Some(2));
}

#[test]
fn a_replica_that_was_away_converges_with_no_reads() {
    let mut cluster = Fixture::honest(1);
    let away = cluster.nodes().remove(0);
    put_all(&cluster.client(), 0..1000, 0);
    cluster.kill(&[&away.name]).unwrap();
    let missed = put_all(&cluster.client(), 500..5500, 1);
    cluster.revive(&away.name).unwrap();
    cluster.eventually("it catches up", |cluster| {
        cluster.status(&away.name).is_some_and(|Status { counters, feeds, .. }| {
            assert_eq!(counters.lookups, 0);
            counters.repaired >= 5000 && feeds.iter().all(|feed| feed.lag == 0)
        })
    });
    cluster.kill(&[&away.name]).unwrap();
    let store = quorate_store::open(&away.data_dir, Default::default()).unwrap();
    for certificate in missed {
        assert_eq!(top(&store.reader, certificate.key), Some(certificate.rank()));
    }
}

/// A write is on exactly 2f+1 replicas. One forgets it and one lies, and the fourth never had it.
#[test]
fn a_replica_with_an_old_or_empty_disk_never_helps_to_hide_a_write() {
    for (wipe, reboot) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut cluster = Fixture::with_stale_liar();
        let [forgetful, ignorant, witness] = cluster.honest_nodes().try_into().unwrap();
        let old_disk = cluster.dir.path().join("old-disk");
        put_all(&cluster.client(), 0..8, 0);
        cluster.kill(&[&forgetful.name]).unwrap();
        disks::mirror(&forgetful.data_dir, &old_disk).unwrap();
        cluster.revive(&forgetful.name).unwrap();
        cluster.wait_until_voting(PATIENCE).unwrap();
        cluster.kill(&[&ignorant.name]).unwrap();
        put_all(&cluster.client(), 0..8, 1);

        cluster.kill(&[&forgetful.name, &witness.name]).unwrap();
        disks::mirror(&old_disk, &forgetful.data_dir).unwrap();
        for (dir, emptied) in [(&forgetful.data_dir, wipe), (&forgetful.runtime_dir, reboot)] {
            if emptied {
                disks::empty(dir).unwrap();
            }
        }
        cluster.revive(&forgetful.name).unwrap();
        cluster.revive(&ignorant.name).unwrap();
        cluster.eventually("both are up", |cluster| {
            cluster.status(&forgetful.name).is_some() && cluster.status(&ignorant.name).is_some()
        });
        let hasty = cluster.client().with_timeout(Duration::from_millis(300));
        assert!(hasty.get(name(0)).wait().is_err(), "wipe {wipe}, reboot {reboot}");

        cluster.revive(&witness.name).unwrap();
        cluster.wait_until_voting(PATIENCE).unwrap();
        expect_all(&cluster.client(), 0..8, Some(1));
    }
}
