//! Kinds of fault that other stores have shipped. journal/promises-and-tests.md says which.

use std::process::Command;
use std::time::Duration;

use quorate_client::Change;
use quorate_lab::chaos::disks;
use quorate_lab::cluster::relay::Cut;

use crate::fixture::{Fixture, PATIENCE, PROGRAMS, expect_all, name, names, put_all, value};

/// The liar and a replica that missed the deletes both offer the old values, to reads and to merges.
#[test]
fn a_delete_neither_revives_an_old_value_nor_kills_a_new_one() {
    let mut cluster = Fixture::with_stale_liar();
    let [ignorant, wiped, _] = cluster.honest_nodes().try_into().unwrap();
    let client = cluster.client();
    put_all(&client, 0..32, 0);
    cluster.kill(&[&ignorant.name]).unwrap();
    (0..32).for_each(|key| drop(client.delete(name(key)).wait().unwrap()));

    let all = names(&cluster.nodes());
    cluster.kill(&[&wiped.name]).unwrap();
    disks::empty(&wiped.data_dir).unwrap();
    all.iter().for_each(|name| cluster.revive(name).unwrap());
    cluster.wait_until_voting(PATIENCE).unwrap();
    expect_all(&cluster.client(), 0..32, None);

    put_all(&client, 0..16, 1);
    for key in 16..32 {
        assert!(client.create(name(key), value(key, 1)).wait().unwrap().wrote());
    }
    cluster.kill(&all).unwrap();
    all.iter().for_each(|name| cluster.revive(name).unwrap());
    expect_all(&cluster.client(), 0..32, Some(1));
}

fn hold_replies(cluster: &Fixture, outbound: f64) {
    for node in cluster.nodes() {
        cluster.relay(&node.name, |relay| relay.cut(Cut { outbound, ..Cut::default() })).unwrap();
    }
}

#[test]
fn a_late_reply_is_not_taken_for_that_of_a_later_request() {
    let cluster = Fixture::start(1, |args| args.rtt = Some(0));
    let client = cluster.client();
    let hasty = client.with_timeout(Duration::from_millis(200));
    put_all(&client, 0..32, 0);

    hold_replies(&cluster, 1.0);
    let abandoned: Vec<_> = (0..16).map(|key| hasty.get(name(key))).collect();
    assert!(abandoned.into_iter().all(|get| get.wait().is_err()));
    // The same sessions now carry the late replies, and then those for other keys.
    let gets: Vec<_> = (16..48).map(|key| (key, client.get(name(key)))).collect();
    hold_replies(&cluster, 0.0);
    for (key, get) in gets {
        assert_eq!(get.wait().unwrap(), (key < 32).then(|| value(key, 0)));
    }
}

/// Each client's Prepare reaches the replicas, and it gives up before it hears of that.
#[test]
fn abandoned_updates_are_not_retried_and_do_not_lock_their_key() {
    let cluster = Fixture::start(1, |args| args.rtt = Some(0));
    let append = |found: Option<&[u8]>| Change::Set([found.unwrap_or_default(), b"+"].concat());
    let clients: Vec<_> = (0..4).map(|_| cluster.client()).collect();
    clients.iter().for_each(|client| drop(client.update("key", append).wait().unwrap()));

    hold_replies(&cluster, 1.0);
    let hasty = clients.iter().map(|client| client.with_timeout(Duration::from_millis(300)));
    let updates: Vec<_> = hasty.map(|client| client.update("key", append)).collect();
    assert!(updates.into_iter().all(|update| !update.wait().unwrap_err().is_outcome_unknown()));
    hold_replies(&cluster, 0.0);

    let found = cluster.client().update("key", append).wait().unwrap().previous;
    assert_eq!(found.as_deref(), Some(&b"++++"[..]));
    assert_eq!(clients[0].get("key").wait().unwrap().as_deref(), Some(&b"+++++"[..]));
}

/// Of the three replicas that answer, one hides every key and one has just missed them all. One holder
/// decides nothing, so repair can't bring them to it.
#[test]
fn a_rotation_from_a_partial_view_loses_no_key() {
    let mut cluster = Fixture::with_liars(1, 1, "amnesiac").once_liars_vote();
    let [ignorant, down, _] = cluster.honest_nodes().try_into().unwrap();
    cluster.kill(&[&ignorant.name]).unwrap();
    put_all(&cluster.client(), 0..500, 0);
    cluster.kill(&[&down.name]).unwrap();
    cluster.revive(&ignorant.name).unwrap();

    let mut rotate = Command::new(&PROGRAMS.quorate);
    rotate.current_dir(cluster.dir.path().join("client"));
    rotate.args(["--config", "client.toml", "namespace", "rotate", "--owner", "dev.owner"]);
    let mut rotation = rotate.args(["--keep", "dev.credential"]).spawn().unwrap();
    // It may have to wait for the fourth, but may not finish without the keys.
    std::thread::sleep(Duration::from_secs(1));
    cluster.revive(&down.name).unwrap();
    assert!(rotation.wait().unwrap().success());
    expect_all(&cluster.client(), 0..500, Some(0));
}
